// The rows of tusker_wait_history.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <string_view>

#include "io/wait_event.h"

namespace tusker::compute {

// Session time by period, statement and wait event. The oldest rows make room for new ones. Not thread-safe.
class WaitHistory {
 public:
  static constexpr int64_t kPeriodUs = 5'000'000;
  static constexpr size_t kMaxRowCount = 8192;
  static constexpr size_t kMaxStatementCount = 256;
  // A period's further time is recorded without its statement.
  static constexpr size_t kMaxPeriodRowCount = 96;
  static constexpr size_t kMaxTextBytes = 512;

  struct Statement {
    uint64_t query_id = 0;
    std::string text;  // Without its constants.
    size_t row_count = 0;
  };
  struct Row {
    int64_t start_time_us = 0;
    std::shared_ptr<Statement> statement;  // Null if it is unknown.
    float seconds = 0;
    io::WaitEvent event = io::WaitEvent::kNone;
  };

  // `statement_text` is empty if it is unknown.
  void AddTime(int64_t time_us, std::string_view statement_text, io::WaitEvent event, double seconds);
  const std::deque<Row>& GetRows() const { return rows_; }
  int64_t EstimateBytes() const;

 private:
  // Adds the number of that period's rows to `row_count` if there is no such row.
  Row* FindRow(int64_t start_time_us, uint64_t query_id, io::WaitEvent event, size_t& row_count);
  void RemoveOldestRow();

  std::deque<Row> rows_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Statement>> statements_;
};

}  // namespace tusker::compute
