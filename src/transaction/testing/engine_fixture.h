// The fixture of this directory's tests: an engine with one tree, which has the rows a=1, b=2 and c=3.
#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <functional>
#include <future>
#include <memory>
#include <string>
#include <thread>

#include "common/error.h"
#include "transaction/testing/test_engine.h"
#include "transaction/testing/test_session.h"

namespace tusker::transaction {

// Returns the SQLSTATE that `body` throws, or an empty string.
inline std::string GetSqlState(absl::FunctionRef<void()> body) {
  try {
    body();
  } catch (const Error& error) {
    return std::string(error.sqlstate.GetCode());
  }
  return "";
}

// Runs `body` on another thread, and returns once `session` waits for a lock. The result is GetSqlState's.
inline std::future<std::string> StartBlocked(TestSession& session, std::function<void()> body) {
  auto result = std::async(std::launch::async, [body = std::move(body)] { return GetSqlState(body); });
  while (!session.GetState().IsWaitingForLock()) {
    if (result.wait_for(std::chrono::microseconds(100)) == std::future_status::ready) {
      ADD_FAILURE() << "the statement finished without waiting for a lock";
      break;
    }
  }
  return result;
}

inline std::string MakeNumberKey(int64_t number) { return fmt::format("{:09}", number); }

class EngineFixture : public testing::Test {
 protected:
  // Small limits, so that the tests reach the overflow map and the spilled locks.
  static constexpr EngineOptions kOptions{.max_memory_row_locks = 8,
                                          .recent_transaction_count = 16,
                                          .purge_delay_ns = 1'000'000,
                                          .deadlock_check_delay_ns = 2'000'000};

  explicit EngineFixture(const EngineOptions& options = kOptions) : test_engine_(options) {
    TestSession session(GetEngine());
    tree_ = session.CreateTree();
    session.Insert(tree_, "a", "1");
    session.Insert(tree_, "b", "2");
    session.Insert(tree_, "c", "3");
    session.Commit();
  }

  Engine& GetEngine() { return test_engine_.GetEngine(); }
  volume::MemoryVolume& GetVolume() { return test_engine_.GetVolume(); }

  // Each is a transaction of its own.
  void CommitValue(std::string_view key, std::string_view value) {
    TestSession session(GetEngine());
    if (!session.Update(tree_, key, value)) session.Insert(tree_, key, value);
    session.Commit();
  }
  void CommitDelete(std::string_view key) {
    TestSession session(GetEngine());
    session.Delete(tree_, key);
    session.Commit();
  }
  TestSession::Rows ReadAll() { return TestSession(GetEngine()).Scan(tree_); }

  const TestSession::Rows initial_rows_{{"a", "1"}, {"b", "2"}, {"c", "3"}};
  TestEngine test_engine_;
  TreeId tree_ = 0;
};

}  // namespace tusker::transaction
