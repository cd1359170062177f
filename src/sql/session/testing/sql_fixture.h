#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <string_view>

#include "sql/session/testing/test_database.h"

namespace tusker::sql {

// Runs SQL against an empty database.
class SqlFixture : public testing::Test {
 protected:
  std::string Query(std::string_view text) { return RunSql(session_, text); }
  void Execute(std::string_view text) { session_.RunAndDiscard(text); }
  std::string Explain(std::string_view text) { return Query("EXPLAIN (COSTS OFF) " + std::string(text)); }

  TestDatabase database_;
  LocalSession session_{database_.GetDatabase()};
};

}  // namespace tusker::sql
