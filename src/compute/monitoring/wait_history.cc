#include "compute/monitoring/wait_history.h"

#include "sql/session/monitoring/statement_statistics.h"
#include "sql/types/text.h"

namespace tusker::compute {

void WaitHistory::AddTime(int64_t time_us, std::string_view statement_text, io::WaitEvent event,
                          double seconds) {
  const int64_t start_time_us = time_us - time_us % kPeriodUs;
  uint64_t query_id = statement_text.empty() ? 0 : sql::ComputeQueryId(statement_text);
  size_t period_row_count = 0;
  Row* row = FindRow(start_time_us, query_id, event, period_row_count);
  if (row == nullptr && period_row_count >= kMaxPeriodRowCount) {
    query_id = 0;
    row = FindRow(start_time_us, query_id, event, period_row_count);
  }
  if (row == nullptr) {
    while (rows_.size() >= kMaxRowCount || statements_.size() >= kMaxStatementCount) RemoveOldestRow();
    row = &rows_.emplace_back(Row{.start_time_us = start_time_us, .event = event});
    if (query_id != 0) {
      std::shared_ptr<Statement>& statement = statements_[query_id];
      if (statement == nullptr) {
        const std::string text = sql::NormalizeText(statement_text);
        statement = std::make_shared<Statement>(
            Statement{query_id, std::string(sql::ClipToBytes(text, kMaxTextBytes))});
      }
      ++statement->row_count;
      row->statement = statement;
    }
  }
  row->seconds += static_cast<float>(seconds);
}

int64_t WaitHistory::EstimateBytes() const {
  return static_cast<int64_t>(rows_.size() * sizeof(Row) +
                              statements_.size() * (2 * sizeof(Statement) + kMaxTextBytes));
}

WaitHistory::Row* WaitHistory::FindRow(int64_t start_time_us, uint64_t query_id, io::WaitEvent event,
                                       size_t& row_count) {
  for (auto row = rows_.rbegin(); row != rows_.rend() && row->start_time_us == start_time_us;
       ++row, ++row_count) {
    if (row->event == event && (row->statement != nullptr ? row->statement->query_id : 0) == query_id)
      return &*row;
  }
  return nullptr;
}

void WaitHistory::RemoveOldestRow() {
  if (const auto& statement = rows_.front().statement; statement != nullptr && --statement->row_count == 0)
    statements_.erase(statement->query_id);
  rows_.pop_front();
}

}  // namespace tusker::compute
