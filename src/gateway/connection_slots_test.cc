#include "gateway/connection_slots.h"

#include <gtest/gtest.h>

#include <deque>

#include "common/error.h"

namespace tusker::gateway {
namespace {

// Returns the number of sessions that were admitted before the first refusal.
int OpenSessions(ConnectionSlots& slots, std::deque<ConnectionSlots::Slot>& sessions,
                 control::DatabaseId database_id, bool is_owner, int max_count = 1000) {
  for (int count = 0; count < max_count; ++count) {
    try {
      sessions.emplace_back(slots, 0).AssignToDatabase(database_id, is_owner);
    } catch (const Error&) {
      sessions.pop_back();
      return count;
    }
  }
  return max_count;
}

TEST(ConnectionSlotsTest, RolesLeaveAReserveBesideTheOpenSessionsOfTheOwner) {
  ConnectionSlots slots(90);
  std::deque<ConnectionSlots::Slot> sessions;
  EXPECT_EQ(OpenSessions(slots, sessions, 1, /*is_owner=*/true, 10), 10);
  EXPECT_EQ(OpenSessions(slots, sessions, 1, /*is_owner=*/false), 67);
  EXPECT_EQ(OpenSessions(slots, sessions, 1, /*is_owner=*/true), 3);
}

TEST(ConnectionSlotsTest, RolesOfOtherDatabasesDoNotTakeTheReserve) {
  ConnectionSlots slots(90);
  std::deque<ConnectionSlots::Slot> sessions;
  for (control::DatabaseId id = 1; id < 20; ++id) OpenSessions(slots, sessions, id, /*is_owner=*/false);
  EXPECT_EQ(OpenSessions(slots, sessions, 1, /*is_owner=*/true), 2);
  sessions.pop_back();
  EXPECT_EQ(OpenSessions(slots, sessions, 1, /*is_owner=*/true), 1);
  EXPECT_EQ(OpenSessions(slots, sessions, 2, /*is_owner=*/true), 1);
  EXPECT_EQ(OpenSessions(slots, sessions, 3, /*is_owner=*/true), 0);
}

TEST(ConnectionSlotsTest, AnApplicationWithTheOwnersLoginLeavesOneSlotForAnother) {
  ConnectionSlots slots(90);
  std::deque<ConnectionSlots::Slot> sessions;
  EXPECT_EQ(OpenSessions(slots, sessions, 1, /*is_owner=*/true), 80);
  for (int round = 0; round < 2; ++round) {
    ConnectionSlots::Slot slot(slots, 0);
    slot.AssignToDatabase(1, /*is_owner=*/true, "psql");
    EXPECT_THROW(ConnectionSlots::Slot(slots, 0).AssignToDatabase(1, /*is_owner=*/true, "psql"), Error);
  }
}

TEST(ConnectionSlotsTest, OnlyFailedLoginsCountTowardTheLimitOfLoginQueries) {
  constexpr control::DatabaseId kDatabaseId = 1;
  ConnectionSlots slots(1000);
  for (int round = 0; round < 10; ++round) {
    std::deque<ConnectionSlots::Slot> logins;
    for (pgwire::SessionId id = 0; id < 800; ++id)
      ASSERT_EQ(logins.emplace_back(slots, id).ChargeLoginQuery(kDatabaseId, 0), nullptr);
    for (ConnectionSlots::Slot& login : logins) login.AssignToDatabase(kDatabaseId, /*is_owner=*/false);
  }
  const auto count_admitted_queries = [&](int64_t now_ns) {
    int count = 0;
    while (count < 2000 &&
           ConnectionSlots::Slot(slots, count).ChargeLoginQuery(kDatabaseId, now_ns) == nullptr)
      ++count;
    return count;
  };
  EXPECT_EQ(count_admitted_queries(0), 1257);
  EXPECT_EQ(count_admitted_queries(kSecond), 200);
}

TEST(ConnectionSlotsTest, LoginsPastTheLimitShareAllOfItsQueries) {
  for (const auto& [role_count, expected_count] : {std::pair(10, 400), std::pair(990, 40)}) {
    ConnectionSlots slots(0);
    std::shared_ptr<SharedVerifiers> verifiers;
    while (verifiers == nullptr) verifiers = ConnectionSlots::Slot(slots, 0).ChargeLoginQuery(1, 0);
    slots.SetRoleCount(1, role_count);
    int query_count = 0;
    for (int64_t now_ns = kMillisecond; now_ns <= 2 * kSecond; now_ns += kMillisecond) {
      for (int index = 0; index < 30; ++index) {
        ConnectionSlots::Slot slot(slots, 0);
        ASSERT_EQ(slot.ChargeLoginQuery(1, now_ns), verifiers);
        query_count += slot.TryBeginSharedQuery(1, now_ns);
      }
    }
    EXPECT_EQ(query_count, expected_count);
  }
}

TEST(ConnectionSlotsTest, ALoginUsesOnlyASharedQueryThatBeganAfterIt) {
  SharedVerifiers verifiers;
  verifiers.StoreReply(20, {{"app", "new"}});
  verifiers.StoreReply(10, {{"app", "old"}});
  EXPECT_EQ(verifiers.FindVerifier("app"), "new");
  EXPECT_TRUE(verifiers.HasReplyAfter(19));
  EXPECT_FALSE(verifiers.HasReplyAfter(20));
}

}  // namespace
}  // namespace tusker::gateway
