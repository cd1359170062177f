#include "gateway/connection_slots.h"

#include <gtest/gtest.h>

#include <deque>

#include "common/error.h"

namespace tusker::gateway {
namespace {

TEST(ConnectionSlotsTest, OnlyFailedLoginsCountTowardTheLimitOfLoginQueries) {
  constexpr control::DatabaseId kDatabaseId = 1;
  ConnectionSlots slots(1000);
  for (int round = 0; round < 10; ++round) {
    std::deque<ConnectionSlots::Slot> logins;
    for (pgwire::SessionId id = 0; id < 800; ++id)
      ASSERT_EQ(logins.emplace_back(slots, id).ChargeLoginQuery(kDatabaseId, 0), nullptr);
    for (ConnectionSlots::Slot& login : logins) login.AssignToDatabase(kDatabaseId);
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
