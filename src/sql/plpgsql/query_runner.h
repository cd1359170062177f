// Runs the statements of one call that execute SQL or use a cursor. Internal to this directory.
#pragma once

#include <map>
#include <memory>

#include "sql/plpgsql/frame.h"

namespace tusker::sql::plpgsql {

// Keeps FOUND and ROW_COUNT up to date.
class QueryRunner {
 public:
  QueryRunner(const Program& program, Host& host, Frame& frame)
      : program_(program), host_(host), frame_(frame) {}

  // Any statement from StatementKind::kQuery on, other than kDiagnostics.
  void RunCommand(const Statement& statement);
  // For kForQuery and kOpen. Running the query to its end first leaves no cursor of the engine open, which
  // would keep later statements from advancing the snapshot.
  std::unique_ptr<StoredResult> StoreRows(const Statement& statement);
  void AddRows(const Query& query, ResultSet& result_set);
  // Returns false if there is no row. `row` is in the scratch arena.
  bool ReadFirstRow(const Query& query, Row& row);

  int64_t GetRowCount() const { return row_count_; }

 private:
  StatementResult ExecuteForRows(const Query& query, RowSink& sink);
  void SetOutcome(int64_t row_count);
  void RunQuery(const Statement& statement);
  void RunCall(const Statement& statement);
  void RunFetch(const Statement& statement);
  StoredResult& GetOpenCursor(Slot slot);

  const Program& program_;
  Host& host_;
  Frame& frame_;
  int64_t row_count_ = 0;
  std::map<Slot, std::unique_ptr<StoredResult>> open_cursors_;
};

}  // namespace tusker::sql::plpgsql
