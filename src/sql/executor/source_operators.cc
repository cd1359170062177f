// Rows that come from VALUES, functions and virtual tables.
#include "sql/catalog/virtual_table.h"
#include "sql/executor/operator.h"
#include "sql/executor/row_store.h"
#include "sql/functions/function.h"

namespace tusker::sql {
namespace {

class ValuesOperator final : public Operator {
 public:
  ValuesOperator(ExecutionState& state, const ValuesNode& node)
      : Operator(state), node_(node), arena_(state) {}

  void Open() override { row_index_ = 0; }

  bool Next() override {
    if (row_index_ == node_.row_count) return false;
    state_.CheckInterruption();
    arena_.Reset();
    const PlanExpression* values = node_.values.data() + row_index_++ * node_.column_count;
    for (uint32_t index = 0; index < node_.column_count; ++index) {
      slots_[node_.first_column + index] = state_.Evaluate(values[index], arena_);
    }
    return true;
  }

 private:
  const ValuesNode& node_;
  OperatorArena arena_;
  size_t row_index_ = 0;
};

// The single row of a scalar function in FROM.
class ScalarGenerator final : public RowGenerator {
 public:
  explicit ScalarGenerator(Value value) : value_(value) {}

  bool GenerateRow(memory::Arena& /*row_arena*/, Value* columns) override {
    *columns = value_;
    return !std::exchange(is_done_, true);
  }

 private:
  Value value_;
  bool is_done_ = false;
};

class SetCallOperator final : public Operator {
 public:
  SetCallOperator(ExecutionState& state, const SetCallNode& node)
      : Operator(state),
        node_(node),
        input_(node.inputs.empty() ? nullptr : state.MakeOperator(*node.inputs[0])),
        generators_(state.NewArray<RowGenerator*>(node.calls.size())),
        call_arena_(state),
        row_arena_(state) {}

  void Open() override {
    std::fill_n(generators_, node_.calls.size(), nullptr);
    input_ != nullptr ? input_->Open() : StartCalls();
  }

  bool Next() override {
    while (!GenerateRow()) {
      if (input_ == nullptr || !input_->Next()) return false;
      StartCalls();
    }
    return true;
  }

 private:
  void StartCalls() {
    call_arena_.Reset();
    row_number_ = 0;
    for (size_t index = 0; index < node_.calls.size(); ++index)
      generators_[index] = StartCall(node_.calls[index]);
  }

  RowGenerator* StartCall(const SetCall& call) {
    const std::span<Value> arguments = call_arena_.NewArray<Value>(call.arguments.size());
    bool has_null = false;
    for (size_t index = 0; index < arguments.size(); ++index) {
      arguments[index] = state_.Evaluate(call.arguments[index], call_arena_);
      has_null |= arguments[index].IsNull();
    }
    const Function* function = call.call->function;
    if (function == nullptr) return call_arena_.New<ScalarGenerator>(arguments[0]);
    if (has_null && function->is_strict) return nullptr;
    return function->open_set(
        {state_.GetContext().functions, call_arena_, call.argument_types, call.result_type, function},
        arguments.data());
  }

  bool GenerateRow() {
    state_.CheckInterruption();
    row_arena_.Reset();
    bool has_row = false;
    for (size_t index = 0; index < node_.calls.size(); ++index) {
      const BoundSetCall& call = *node_.calls[index].call;
      if (generators_[index] != nullptr &&
          generators_[index]->GenerateRow(row_arena_, slots_ + call.first_column)) {
        has_row = true;
        if (call.has_witness) slots_[call.first_column + call.column_count - 1] = Value::FromBool(true);
      } else {
        generators_[index] = nullptr;
        std::fill_n(slots_ + call.first_column, call.column_count, Value::Null());
      }
    }
    if (node_.ordinality_column != kNoColumn)
      slots_[node_.ordinality_column] = Value::FromInteger(++row_number_);
    return has_row;
  }

  const SetCallNode& node_;
  Operator* const input_;
  RowGenerator** const generators_;  // Null once exhausted.
  OperatorArena call_arena_;
  OperatorArena row_arena_;
  int64_t row_number_ = 0;
};

// Produces the table's rows once for each execution.
class VirtualScanOperator final : public Operator, private VirtualRowSink {
 public:
  VirtualScanOperator(ExecutionState& state, const VirtualScanNode& node)
      : Operator(state), node_(node), rows_(state.GetContext().spill_space, state.GetAccountant()) {}

  void Open() override {
    const VirtualRowProducer& produce_rows = node_.from->table->produce_rows;
    if (!std::exchange(is_produced_, true) && produce_rows) {
      if (node_.relation_oid.compiled != nullptr) {
        OperatorArena arena(state_);
        const Value value = state_.Evaluate(node_.relation_oid, arena);
        relation_oid = value.IsNull() ? 0 : static_cast<Oid>(value.GetInteger());
      }
      produce_rows(state_.GetContext(), *this);
    }
    row_index_ = 0;
  }

  bool Next() override {
    if (row_index_ == rows_.GetRecordCount()) return false;
    state_.CheckInterruption();
    DecodeColumns(node_.columns, reader_.Read(row_index_++).data(), slots_);
    return true;
  }

 private:
  void AddRow(std::span<const Value> row) override {
    record_.clear();
    for (const ColumnId column : node_.columns) AppendValue(row[column - node_.from->first_column], record_);
    rows_.Append(record_);
  }

  const VirtualScanNode& node_;
  RowStore rows_;
  RowStore::Reader reader_{rows_};
  std::string record_;
  uint64_t row_index_ = 0;
  bool is_produced_ = false;
};

}  // namespace

Operator* MakeValuesOperator(ExecutionState& state, const ValuesNode& node) {
  return state.New<ValuesOperator>(state, node);
}

Operator* MakeSetCallOperator(ExecutionState& state, const SetCallNode& node) {
  return state.New<SetCallOperator>(state, node);
}

Operator* MakeVirtualScanOperator(ExecutionState& state, const VirtualScanNode& node) {
  return state.New<VirtualScanOperator>(state, node);
}

}  // namespace tusker::sql
