#include "sql/executor/cte_rows.h"

#include <forward_list>
#include <optional>

#include "sql/executor/key_set.h"

namespace tusker::sql {
namespace {

class CteScanOperator final : public Operator {
 public:
  CteScanOperator(ExecutionState& state, const CteScanNode& node)
      : Operator(state), node_(node), cte_(state.GetCte(*node.cte)) {}

  void Open() override {
    if (node_.kind == PlanKind::kCteScan) cte_.Open();
    rows_ = node_.kind == PlanKind::kCteScan ? &cte_.GetRows() : cte_.work_table;
    reader_.emplace(*rows_);
    row_index_ = 0;
  }

  bool Next() override {
    if (row_index_ == rows_->GetRecordCount() &&
        (node_.kind != PlanKind::kCteScan || !cte_.EnsureRow(row_index_))) {
      return false;
    }
    state_.CheckInterruption();
    const char* input = reader_->Read(row_index_++).data();
    for (uint32_t index = 0; index < node_.from->column_count; ++index) {
      input = ReadValue(input, slots_[node_.from->first_column + index]);
    }
    return true;
  }

 private:
  const CteScanNode& node_;
  CteRows& cte_;
  RowStore* rows_ = nullptr;
  std::optional<RowStore::Reader> reader_;
  uint64_t row_index_ = 0;
};

class RecursiveUnionOperator final : public Operator {
 public:
  RecursiveUnionOperator(ExecutionState& state, const RecursiveUnionNode& node)
      : Operator(state),
        node_(node),
        first_term_(state.MakeOperator(*node.inputs[0])),
        recursive_term_(state.MakeOperator(*node.inputs[1])),
        stores_{{state.GetContext().spill_space, state.GetAccountant()},
                {state.GetContext().spill_space, state.GetAccountant()}} {}

  void Open() override {
    new_rows_->Clear();
    seen_rows_.clear();
    term_ = first_term_;
    term_->Open();
  }

  bool Next() override {
    do {
      while (term_->Next()) {
        if (!node_.cte->cte->is_union_all && !IsNewRow()) continue;
        EncodeColumns(node_.cte->outputs, slots_, record_);
        new_rows_->Append(record_);
        return true;
      }
    } while (StartIteration());
    return false;
  }

 private:
  bool IsNewRow() {
    EncodeEqualityKey(node_.columns, slots_, key_);
    for (KeySet& rows : seen_rows_) {
      if (rows.Contains(key_)) return false;
    }
    if (seen_rows_.empty()) seen_rows_.emplace_front(state_);
    seen_rows_.front().Add(key_);
    if (seen_rows_.front().HasSpilled()) StartNextSet();
    return true;
  }

  // Each spilled set stays over twice as large as the next newer one, so a row is searched in few of them.
  void StartNextSet() {
    KeySet& newest = seen_rows_.front();
    for (auto older = std::next(seen_rows_.begin());
         older != seen_rows_.end() && older->GetAddedCount() <= 2 * newest.GetAddedCount();
         older = seen_rows_.erase_after(seen_rows_.begin())) {
      newest.AddAll(*older);
    }
    newest.Finish();
    seen_rows_.emplace_front(state_);
  }

  bool StartIteration() {
    if (new_rows_->GetRecordCount() == 0) return false;
    state_.GetCte(*node_.cte).work_table = new_rows_;
    new_rows_ = new_rows_ == &stores_[0] ? &stores_[1] : &stores_[0];
    new_rows_->Clear();
    slots_[node_.cte->iteration_column] = Value::FromInteger(++iteration_count_);
    term_ = recursive_term_;
    term_->Open();
    return true;
  }

  const RecursiveUnionNode& node_;
  Operator* const first_term_;
  Operator* const recursive_term_;
  Operator* term_ = nullptr;
  RowStore stores_[2];
  RowStore* new_rows_ = &stores_[0];
  std::forward_list<KeySet>
      seen_rows_;  // The first is in memory and takes new rows; the others have spilled.
  EqualityKey key_;
  std::string record_;
  int64_t iteration_count_ = 0;
};

}  // namespace

CteRows::CteRows(ExecutionState& state, const CtePlan& plan)
    : state_(state),
      plan_(plan),
      correlation_(plan.tracked_columns),
      outer_row_(state, plan.tracked_columns),
      rows_(state.GetContext().spill_space, state.GetAccountant()) {}

// A suspended plan may keep pointers to outer values, and may resume under a later row with the same values.
template <typename Action>
void CteRows::RunWithOuterCopies(Action action) {
  outer_row_.Save();
  correlation_.LoadCopies(state_.GetSlots());
  action();
  outer_row_.Restore();
}

void CteRows::Open() {
  if (!correlation_.HasChanged(state_.GetSlots())) return;
  if (root_ == nullptr) root_ = state_.MakeOperator(*plan_.root);
  rows_.Clear();
  is_exhausted_ = false;
  RunWithOuterCopies([&] { root_->Open(); });
  if (plan_.is_eager) EnsureRow(std::numeric_limits<uint64_t>::max());
}

bool CteRows::EnsureRow(uint64_t row_index) {
  while (row_index >= rows_.GetRecordCount()) {
    if (!is_exhausted_) RunWithOuterCopies([&] { is_exhausted_ = !root_->Next(); });
    if (is_exhausted_) return false;
    EncodeColumns(plan_.outputs, state_.GetSlots(), record_);
    rows_.Append(record_);
  }
  return true;
}

void CteRows::RunToEnd() {
  Open();
  // Another data-modifying CTE may still read the rows.
  if (plan_.cte->reference_count > 0) EnsureRow(std::numeric_limits<uint64_t>::max());
  while (!is_exhausted_) is_exhausted_ = !root_->Next();
}

Operator* MakeCteScanOperator(ExecutionState& state, const CteScanNode& node) {
  return state.New<CteScanOperator>(state, node);
}

Operator* MakeRecursiveUnionOperator(ExecutionState& state, const RecursiveUnionNode& node) {
  return state.New<RecursiveUnionOperator>(state, node);
}

}  // namespace tusker::sql
