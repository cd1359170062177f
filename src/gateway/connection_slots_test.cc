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
      logins.emplace_back(slots, id).ChargeLoginQuery(kDatabaseId, 0);
    for (ConnectionSlots::Slot& login : logins) login.AssignToDatabase(kDatabaseId);
  }
  const auto count_admitted_queries = [&](int64_t now_ns) {
    int count = 0;
    try {
      for (; count < 2000; ++count) ConnectionSlots::Slot(slots, count).ChargeLoginQuery(kDatabaseId, now_ns);
    } catch (const Error& error) {
      EXPECT_TRUE(error.sqlstate == sqlstate::kTooManyConnections);
    }
    return count;
  };
  EXPECT_EQ(count_admitted_queries(0), 1257);
  EXPECT_EQ(count_admitted_queries(kSecond), 200);
}

}  // namespace
}  // namespace tusker::gateway
