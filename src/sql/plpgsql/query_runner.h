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

  // A block that is rolled back closes the cursors that were opened since it took its mark.
  uint64_t GetCursorMark() const { return opened_cursor_count_; }
  void CloseCursorsSince(uint64_t mark);

 private:
  struct OpenCursor {
    std::unique_ptr<StoredResult> rows;
    uint64_t mark;  // Before it was opened.
  };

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
  std::map<Slot, OpenCursor> open_cursors_;
  uint64_t opened_cursor_count_ = 0;
};

}  // namespace tusker::sql::plpgsql
