#pragma once

#include "sql/executor/operator.h"
#include "sql/executor/row_store.h"

namespace tusker::sql {

// The rows of a CTE, shared by its readers. They are computed as far as a reader asks.
class CteRows {
 public:
  CteRows(ExecutionState& state, const CtePlan& plan);

  // Starts again if the outer columns have changed.
  void Open();
  // Returns false if the CTE has no row at `row_index`.
  bool EnsureRow(uint64_t row_index);
  // For a data-modifying CTE, when the statement completes.
  void RunToEnd();

  RowStore& GetRows() { return rows_; }

  RowStore* work_table = nullptr;  // Of a recursive CTE: the previous iteration's rows.

 private:
  template <typename Action>
  void RunWithOuterCopies(Action action);

  ExecutionState& state_;
  const CtePlan& plan_;
  Operator* root_ = nullptr;
  CorrelationTracker correlation_;
  SlotBackup outer_row_;
  RowStore rows_;
  std::string record_;
  bool is_exhausted_ = false;
};

}  // namespace tusker::sql
