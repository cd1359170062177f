// The base of all operators, and small tools for them. Internal to this directory.
#pragma once

#include <string>

#include "sql/executor/equality_key.h"
#include "sql/executor/execution_state.h"
#include "sql/executor/row_codec.h"
#include "sql/types/stored.h"
#include "transaction/cursor.h"

namespace tusker::sql {

// Runs one plan node. ExecutionState::New creates and destroys operators.
class Operator {
 public:
  // Starts from the first row, with the current values of the outer columns. May be called at any time.
  virtual void Open() = 0;
  // Writes the next row to the slots, or returns false; Open must then come before another call. The values
  // stay valid until the next call. Whoever overwrites those slots meanwhile must restore them first.
  virtual bool Next() = 0;
  // After Next has returned true. Visits stored rows of a table that are likely to come next, for read-ahead.
  virtual void PeekTableRows(transaction::Cursor::EntryVisitor /*visit*/) {}

 protected:
  explicit Operator(ExecutionState& state) : state_(state), slots_(state.GetSlots()) {}
  ~Operator() = default;

  ExecutionState& state_;
  Value* const slots_;
};

class OperatorArena : public memory::Arena {
 public:
  explicit OperatorArena(ExecutionState& state)
      : Arena(state.GetAccountant(), memory::Consumer::kOperators) {}
};

// Saves the slots of an input's current row while its consumer overwrites them.
class SlotBackup {
 public:
  SlotBackup(ExecutionState& state, ColumnList columns)
      : slots_(state.GetSlots()), columns_(columns), values_(state.NewArray<Value>(columns.size())) {}

  void Save() {
    for (size_t index = 0; index < columns_.size(); ++index) values_[index] = slots_[columns_[index]];
    is_saved_ = true;
  }
  // Does nothing unless Save came last.
  void Restore() {
    if (!std::exchange(is_saved_, false)) return;
    for (size_t index = 0; index < columns_.size(); ++index) slots_[columns_[index]] = values_[index];
  }
  void Discard() { is_saved_ = false; }

 private:
  Value* slots_;
  ColumnList columns_;
  Value* values_;
  bool is_saved_ = false;
};

// Tells when results that depend on outer columns must be computed again.
class CorrelationTracker {
 public:
  explicit CorrelationTracker(ColumnList outer_columns) : outer_columns_(outer_columns) {}

  // True on the first call, and when a value differs from that of the previous call.
  bool HasChanged(const Value* slots) {
    if (is_known_ && outer_columns_.empty()) return false;
    EncodeColumns(outer_columns_, slots, current_);
    if (std::exchange(is_known_, true) && current_ == previous_) return false;
    current_.swap(previous_);
    return true;
  }

  // Points the outer slots to copies of their values, which are valid until HasChanged returns true.
  void LoadCopies(Value* slots) const { DecodeColumns(outer_columns_, previous_.data(), slots); }

 private:
  ColumnList outer_columns_;
  bool is_known_ = false;
  std::string previous_;
  std::string current_;
};

// See BufferedInput.
inline void AdvanceVersions(ColumnList version_columns, Value* slots) {
  for (const ColumnId column : version_columns)
    slots[column] = Value::FromInteger(slots[column].GetInteger() + 1);
}

// Always inlined: passing the row through memory costs a scan more than decoding it does.
[[gnu::always_inline]] inline void LoadFields(std::span<const FieldLoad> loads, transaction::RowView row,
                                              Value* slots) {
  for (const FieldLoad& load : loads) {
    if (load.field >= row.GetColumnCount()) {
      slots[load.column] = load.missing_value;
    } else {
      slots[load.column] =
          row.IsNull(load.field) ? Value() : DecodeStored(load.representation, row.GetColumn(load.field));
    }
  }
}

inline transaction::ReadScope GetReadScope(ColumnId version_column) {
  return version_column != kNoColumn ? transaction::ReadScope::kVersion : transaction::ReadScope::kColumns;
}

inline void SetToNull(ColumnList columns, Value* slots) {
  for (const ColumnId column : columns) slots[column] = Value::Null();
}

inline void EncodeEqualityKey(std::span<const KeyColumn> keys, const Value* slots, EqualityKey& output) {
  output.Clear();
  for (const KeyColumn& key : keys) output.Append(key.representation, slots[key.column]);
}

// Each is defined in the file of its operator.
Operator* MakeScanOperator(ExecutionState& state, const ScanNode& node);
Operator* MakeVirtualScanOperator(ExecutionState& state, const VirtualScanNode& node);
Operator* MakeValuesOperator(ExecutionState& state, const ValuesNode& node);
Operator* MakeSetCallOperator(ExecutionState& state, const SetCallNode& node);
Operator* MakeCteScanOperator(ExecutionState& state, const CteScanNode& node);
Operator* MakeRecursiveUnionOperator(ExecutionState& state, const RecursiveUnionNode& node);
Operator* MakeFilterOperator(ExecutionState& state, const FilterNode& node);
Operator* MakeProjectOperator(ExecutionState& state, const ProjectNode& node);
Operator* MakeLimitOperator(ExecutionState& state, const LimitNode& node);
Operator* MakeAppendOperator(ExecutionState& state, const PlanNode& node);
Operator* MakeNestedLoopOperator(ExecutionState& state, const NestedLoopNode& node);
Operator* MakeMaterializeOperator(ExecutionState& state, const MaterializeNode& node);
Operator* MakeSortOperator(ExecutionState& state, const SortNode& node);
Operator* MakeHashJoinOperator(ExecutionState& state, const HashJoinNode& node);
Operator* MakeAggregateOperator(ExecutionState& state, const AggregateNode& node);
Operator* MakeWindowOperator(ExecutionState& state, const WindowNode& node);
Operator* MakeLockRowsOperator(ExecutionState& state, const LockRowsNode& node);
Operator* MakeModifyOperator(ExecutionState& state, const ModifyNode& node);

}  // namespace tusker::sql
