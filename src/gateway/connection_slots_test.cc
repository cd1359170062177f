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
  EXPECT_EQ(count_admitted_queries(kSecond), 180);
}

TEST(ConnectionSlotsTest, LoginsPastTheLimitShareTwentyQueriesASecond) {
  ConnectionSlots slots(0);
  std::vector<std::shared_ptr<SharedVerifiers>> waiting_logins;
  int query_count = 0;
  for (int64_t now_ns = 0; now_ns < 2 * kSecond; now_ns += kMillisecond) {
    for (int index = 0; index < 300; ++index) {
      std::shared_ptr<SharedVerifiers> verifiers =
          ConnectionSlots::Slot(slots, 0).ChargeLoginQuery(1, now_ns);
      if (verifiers == nullptr) continue;
      query_count += verifiers->TryBeginQuery(now_ns);
      waiting_logins = {verifiers};
    }
  }
  EXPECT_EQ(query_count, 39);
  SharedVerifiers& verifiers = *waiting_logins.at(0);
  verifiers.StoreReply(20, {{"app", "new"}});
  verifiers.StoreReply(10, {{"app", "old"}});
  EXPECT_EQ(verifiers.FindVerifier("app"), "new");
  EXPECT_TRUE(verifiers.HasReplyAfter(19));
  EXPECT_FALSE(verifiers.HasReplyAfter(20));
}

}  // namespace
}  // namespace tusker::gateway
