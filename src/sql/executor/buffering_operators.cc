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
      : Operator(state), node_(node), input_(state.MakeOperator(*node.inputs[0])), sorter_(state) {}

  void Open() override {
    sorter_.Clear();
    if (node_.limit.compiled != nullptr) {
      const RowCountClause clause = EvaluateRowCountClause(state_, node_.offset, node_.limit);
      sorter_.SetLimit(clause.limit + std::min(clause.offset, RowCountClause::kAllRows - clause.limit));
    }
    for (input_->Open(); input_->Next();) {
      key_.clear();
      for (const KeyColumn& key : node_.keys)
        AppendKey(key.representation, slots_[key.column], key.order, key_);
      if (!sorter_.IsWithinLimit(key_)) continue;
      EncodeColumns(node_.columns, slots_, payload_);
      sorter_.Add(key_, payload_);
    }
    sorter_.Finish();
  }

  bool Next() override {
    if (!sorter_.Next()) return false;
    state_.CheckInterruption();
    DecodeColumns(node_.columns, sorter_.GetPayload().data(), slots_);
    return true;
  }

 private:
  const SortNode& node_;
  Operator* const input_;
  OperatorSorter sorter_;
  std::string key_;
  std::string payload_;
};

class MaterializeOperator final : public Operator {
 public:
  MaterializeOperator(ExecutionState& state, const MaterializeNode& node)
      : Operator(state),
        columns_(node.input.columns),
        input_(state.MakeOperator(*node.inputs[0])),
        correlation_(node.input.outer_columns),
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
