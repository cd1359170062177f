// The operators that copy all rows of their input.
#include "sql/executor/operator.h"
#include "sql/executor/operator_sorter.h"
#include "sql/executor/row_count_clause.h"
#include "sql/executor/row_store.h"

namespace tusker::sql {
namespace {

class SortOperator final : public Operator {
 public:
  SortOperator(ExecutionState& state, const SortNode& node)
      : Operator(state),
        node_(node),
        input_(state.MakeOperator(*node.inputs[0])),
        input_row_(state, node.columns),
        sorter_(state) {}

  void Open() override {
    if (node_.limit.compiled != nullptr) {
      const RowCountClause clause = EvaluateRowCountClause(state_, node_.offset, node_.limit);
      row_limit_ = clause.limit + std::min(clause.offset, RowCountClause::kAllRows - clause.limit);
    }
    input_row_.Discard();
    input_->Open();
    has_input_row_ = input_->Next();
    SortBatch();
  }

  bool Next() override {
    while (!sorter_.Next()) {
      if (!has_input_row_) return false;
      SortBatch();
    }
    state_.CheckInterruption();
    DecodeColumns(node_.columns, sorter_.GetPayload().data(), slots_);
    return true;
  }

 private:
  // Sorts the rows that agree on the presorted keys: all rows, if there are none.
  void SortBatch() {
    sorter_.Clear();
    sorter_.SetLimit(row_limit_);
    input_row_.Restore();
    const auto presorted_keys = node_.keys.first(node_.presorted_count);
    if (has_input_row_) EncodeEqualityKey(presorted_keys, slots_, batch_key_);
    while (has_input_row_) {
      AddRow();
      has_input_row_ = input_->Next();
      if (!has_input_row_ || presorted_keys.empty()) continue;
      EncodeEqualityKey(presorted_keys, slots_, next_key_);
      if (next_key_ == batch_key_) continue;
      input_row_.Save();
      break;
    }
    sorter_.Finish();
  }

  void AddRow() {
    key_.clear();
    for (const KeyColumn& key : node_.keys.subspan(node_.presorted_count)) {
      AppendKey(key.representation, slots_[key.column], key.order, key_);
    }
    if (!sorter_.IsWithinLimit(key_)) return;
    EncodeColumns(node_.columns, slots_, payload_);
    sorter_.Add(key_, payload_);
  }

  const SortNode& node_;
  Operator* const input_;
  SlotBackup input_row_;
  bool has_input_row_ = false;
  int64_t row_limit_ = ExternalSorter::kNoLimit;
  OperatorSorter sorter_;
  EqualityKey batch_key_;
  EqualityKey next_key_;
  std::string key_;
  std::string payload_;
};

class MaterializeOperator final : public Operator {
 public:
  MaterializeOperator(ExecutionState& state, const MaterializeNode& node)
      : Operator(state),
        columns_(node.input.columns),
        input_(state.MakeOperator(*node.inputs[0])),
        correlation_(node.input.tracked_columns),
        rows_(state.GetContext().spill_space, state.GetAccountant()) {}

  void Open() override {
    row_index_ = 0;
    if (!correlation_.HasChanged(slots_)) return;
    rows_.Clear();
    for (input_->Open(); input_->Next();) {
      EncodeColumns(columns_, slots_, record_);
      rows_.Append(record_);
    }
  }

  bool Next() override {
    if (row_index_ == rows_.GetRecordCount()) return false;
    state_.CheckInterruption();
    DecodeColumns(columns_, reader_.Read(row_index_++).data(), slots_);
    return true;
  }

 private:
  const ColumnList columns_;
  Operator* const input_;
  CorrelationTracker correlation_;
  RowStore rows_;
  RowStore::Reader reader_{rows_};
  std::string record_;
  uint64_t row_index_ = 0;
};

}  // namespace

Operator* MakeSortOperator(ExecutionState& state, const SortNode& node) {
  return state.New<SortOperator>(state, node);
}

Operator* MakeMaterializeOperator(ExecutionState& state, const MaterializeNode& node) {
  return state.New<MaterializeOperator>(state, node);
}

}  // namespace tusker::sql
