// Grouping and aggregation, of adjacent rows or through a hash table.
#include <memory>
#include <vector>

#include "sql/executor/key_table.h"
#include "sql/executor/operator.h"
#include "sql/executor/operator_sorter.h"
#include "sql/functions/function.h"

namespace tusker::sql {
namespace {

// Feeds rows to the aggregates of a node. The states of one group are AggregateNode::state_bytes of zeroed
// memory, and allocate from `group_arena`.
class Accumulator {
 public:
  Accumulator(ExecutionState& state, const AggregateNode& node)
      : state_(state), node_(node), row_arena_(state) {
    size_t max_argument_count = 0;
    for (const AggregateCall& call : node.calls) {
      max_argument_count = std::max(max_argument_count, call.arguments.size());
      if (!call.order.empty()) sorters_.push_back(std::make_unique<OperatorSorter>(state));
    }
    arguments_ = state.NewArray<Value>(max_argument_count);
  }

  [[gnu::always_inline]] void Update(char* states, memory::Arena& group_arena) {
    row_arena_.Reset();
    size_t sorter_index = 0;
    for (const AggregateCall& call : node_.calls) {
      const bool is_included = EvaluateArguments(call);
      if (call.order.empty()) {
        if (is_included) UpdateCall(call, states, group_arena);
      } else {
        OperatorSorter& sorter = *sorters_[sorter_index++];
        if (is_included) AddToSorter(call, sorter);
      }
    }
  }

  // Writes the results to their slots. They stay valid until the next call of either method.
  void Finalize(char* states, memory::Arena& group_arena) {
    row_arena_.Reset();
    size_t sorter_index = 0;
    for (const AggregateCall& call : node_.calls) {
      if (!call.order.empty()) UpdateFromSorter(call, *sorters_[sorter_index++], states, group_arena);
      state_.GetSlots()[call.column] =
          call.function->aggregate->finalize(MakeCall(call, row_arena_), states + call.state_offset);
    }
  }

 private:
  FunctionCall MakeCall(const AggregateCall& call, memory::Arena& arena) const {
    return {state_.GetContext().functions, arena, call.argument_types, call.result_type};
  }

  // Returns false if the call skips the row.
  bool EvaluateArguments(const AggregateCall& call) {
    if (!state_.Test(call.filter, row_arena_)) return false;
    bool has_null = false;
    for (size_t index = 0; index < call.arguments.size(); ++index) {
      arguments_[index] = state_.Evaluate(call.arguments[index], row_arena_);
      has_null |= arguments_[index].IsNull();
    }
    return !has_null || !call.function->is_strict;
  }

  void UpdateCall(const AggregateCall& call, char* states, memory::Arena& group_arena) {
    call.function->aggregate->update(MakeCall(call, group_arena), states + call.state_offset, arguments_);
  }

  void AddToSorter(const AggregateCall& call, OperatorSorter& sorter) {
    key_.clear();
    for (const SortExpression& key : call.order) {
      const Value value = key.argument_index >= 0 ? arguments_[key.argument_index]
                                                  : state_.Evaluate(key.expression, row_arena_);
      AppendKey(key.representation, value, key.order, key_);
    }
    payload_.clear();
    for (size_t index = 0; index < call.arguments.size(); ++index) AppendValue(arguments_[index], payload_);
    sorter.Add(key_, payload_);
  }

  void UpdateFromSorter(const AggregateCall& call, OperatorSorter& sorter, char* states,
                        memory::Arena& group_arena) {
    key_.clear();
    for (sorter.Finish(); sorter.Next();) {
      state_.CheckInterruption();
      if (call.is_distinct) {
        if (sorter.GetKey() == key_) continue;
        key_ = sorter.GetKey();
      }
      const char* input = sorter.GetPayload().data();
      for (size_t index = 0; index < call.arguments.size(); ++index)
        input = ReadValue(input, arguments_[index]);
      UpdateCall(call, states, group_arena);
    }
    sorter.Clear();
  }

  ExecutionState& state_;
  const AggregateNode& node_;
  OperatorArena row_arena_;
  Value* arguments_;
  std::vector<std::unique_ptr<OperatorSorter>> sorters_;  // One for each call that has an order.
  std::string key_;
  std::string payload_;
};

// Passes on the first of adjacent rows with equal keys.
class UniqueOperator final : public Operator {
 public:
  UniqueOperator(ExecutionState& state, const AggregateNode& node, Operator* input)
      : Operator(state), node_(node), input_(input) {}

  void Open() override {
    input_->Open();
    group_key_.Clear();
  }

  bool Next() override {
    while (input_->Next()) {
      EncodeEqualityKey(node_.keys, slots_, key_);
      if (key_ == group_key_) continue;
      group_key_ = key_;
      return true;
    }
    return false;
  }

 private:
  const AggregateNode& node_;
  Operator* const input_;
  EqualityKey group_key_;  // Empty before the first row; no key is.
  EqualityKey key_;
};

class AdjacentAggregateOperator final : public Operator {
 public:
  AdjacentAggregateOperator(ExecutionState& state, const AggregateNode& node, Operator* input)
      : Operator(state),
        node_(node),
        input_(input),
        accumulator_(state, node),
        states_(state.NewArray<char>(node.state_bytes)),
        group_arena_(state),
        next_row_(state, node.carried_columns) {}

  void Open() override {
    input_->Open();
    next_row_.Discard();
    has_row_ = input_->Next();
    has_group_ = has_row_ || node_.keys.empty();
    if (has_row_) EncodeEqualityKey(node_.keys, slots_, key_);
  }

  bool Next() override {
    if (!has_group_) return false;
    next_row_.Restore();
    group_arena_.Reset();
    std::fill_n(states_, node_.state_bytes, 0);
    if (node_.keys.empty()) {
      for (; has_row_; has_row_ = input_->Next()) accumulator_.Update(states_, group_arena_);
    } else {
      ReadGroup();
    }
    has_group_ = has_row_;
    accumulator_.Finalize(states_, group_arena_);
    return true;
  }

 private:
  void ReadGroup() {
    group_key_ = key_;
    EncodeColumns(node_.carried_columns, slots_, first_row_);
    do {
      accumulator_.Update(states_, group_arena_);
      has_row_ = input_->Next();
      if (has_row_) EncodeEqualityKey(node_.keys, slots_, key_);
    } while (has_row_ && key_ == group_key_);
    next_row_.Save();
    DecodeColumns(node_.carried_columns, first_row_.data(), slots_);
  }

  const AggregateNode& node_;
  Operator* const input_;
  Accumulator accumulator_;
  char* const states_;
  OperatorArena group_arena_;
  SlotBackup next_row_;
  bool has_row_ = false;  // The input is at a row that no group has taken.
  bool has_group_ = false;
  EqualityKey key_;
  EqualityKey group_key_;
  std::string first_row_;
};

Operator* MakeAdjacentOperator(ExecutionState& state, const AggregateNode& node, Operator* input) {
  if (node.calls.empty() && !node.keys.empty()) return state.New<UniqueOperator>(state, node, input);
  return state.New<AdjacentAggregateOperator>(state, node, input);
}

// The rows of the groups that did not fit in the hash table, sorted by key.
class OverflowOperator final : public Operator {
 public:
  OverflowOperator(ExecutionState& state, const AggregateNode& node)
      : Operator(state), node_(node), sorter_(state) {}

  void Clear() { sorter_.Clear(); }
  void AddRow(std::string_view key) {
    EncodeColumns(node_.input_columns, slots_, payload_);
    sorter_.Add(key, payload_);
  }

  void Open() override { sorter_.Finish(); }

  bool Next() override {
    if (!sorter_.Next()) return false;
    state_.CheckInterruption();
    DecodeColumns(node_.input_columns, sorter_.GetPayload().data(), slots_);
    return true;
  }

 private:
  const AggregateNode& node_;
  OperatorSorter sorter_;
  std::string payload_;
};

// Once the table exceeds the operator budget, it keeps its groups and takes no new ones. States that
// grow with their rows would go on growing, so if they are not expected to fit, the table takes no group at
// all.
class HashAggregateOperator final : public Operator {
 public:
  HashAggregateOperator(ExecutionState& state, const AggregateNode& node)
      : Operator(state),
        node_(node),
        input_(state.MakeOperator(*node.inputs[0])),
        accumulator_(state, node),
        table_(state.GetAccountant(), sizeof(Group) + node.state_bytes) {}

  void Open() override {
    if (table_.GetFirst() != nullptr) table_.Clear();
    is_full_ = false;
    is_reading_overflow_ = false;
    if (node_.collected_bytes > 0 &&
        node_.collected_bytes > static_cast<double>(GetOperatorLimitBytes(state_.GetAccountant(), 0)))
      StartOverflow();
    for (input_->Open(); input_->Next();) {
      EncodeEqualityKey(node_.keys, slots_, key_);
      if (KeyTable::Entry* entry = is_full_ ? table_.Find(key_) : FindOrAddGroup()) {
        accumulator_.Update(GetGroup(entry).GetStates(), table_.GetArena());
      } else {
        overflow_->AddRow(key_.GetBytes());
      }
    }
    next_entry_ = table_.GetFirst();
  }

  bool Next() override {
    if (next_entry_ == nullptr) return is_full_ && ReadOverflow();
    state_.CheckInterruption();
    Group& group = GetGroup(std::exchange(next_entry_, next_entry_->next));
    DecodeColumns(node_.carried_columns, group.first_row, slots_);
    accumulator_.Finalize(group.GetStates(), table_.GetArena());
    return true;
  }

 private:
  // The states follow it in memory.
  struct Group {
    const char* first_row;

    char* GetStates() { return reinterpret_cast<char*>(this + 1); }
  };

  static Group& GetGroup(KeyTable::Entry* entry) { return *reinterpret_cast<Group*>(entry->GetValue()); }

  KeyTable::Entry* FindOrAddGroup() {
    bool is_new = false;
    KeyTable::Entry* entry = table_.FindOrInsert(key_, is_new);
    if (!is_new) return entry;
    EncodeColumns(node_.carried_columns, slots_, first_row_);
    GetGroup(entry).first_row = table_.GetArena().Copy(first_row_).data();
    if (table_.IsOverBudget()) StartOverflow();
    return entry;
  }

  void StartOverflow() {
    is_full_ = true;
    if (overflow_ == nullptr) {
      overflow_ = state_.New<OverflowOperator>(state_, node_);
      overflow_groups_ = MakeAdjacentOperator(state_, node_, overflow_);
    }
    overflow_->Clear();
  }

  bool ReadOverflow() {
    if (!std::exchange(is_reading_overflow_, true)) {
      table_.Clear();
      overflow_groups_->Open();
    }
    return overflow_groups_->Next();
  }

  const AggregateNode& node_;
  Operator* const input_;
  Accumulator accumulator_;
  KeyTable table_;
  KeyTable::Entry* next_entry_ = nullptr;
  EqualityKey key_;
  std::string first_row_;
  bool is_full_ = false;
  bool is_reading_overflow_ = false;
  OverflowOperator* overflow_ = nullptr;
  Operator* overflow_groups_ = nullptr;
};

}  // namespace

Operator* MakeAggregateOperator(ExecutionState& state, const AggregateNode& node) {
  if (node.is_hashed) return state.New<HashAggregateOperator>(state, node);
  return MakeAdjacentOperator(state, node, state.MakeOperator(*node.inputs[0]));
}

}  // namespace tusker::sql
