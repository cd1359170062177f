#include "sql/executor/subquery_evaluator.h"

#include <vector>

#include "common/error.h"
#include "sql/executor/key_set.h"
#include "sql/executor/operator.h"
#include "sql/executor/row_store.h"
#include "sql/functions/function.h"
#include "sql/types/array.h"
#include "sql/types/compare.h"

namespace tusker::sql {
namespace {

// EXISTS, scalar and ARRAY subqueries. The value is kept while the outer columns are unchanged.
class ValueEvaluator final : public SubqueryEvaluator {
 public:
  ValueEvaluator(ExecutionState& state, const SubqueryPlan& plan)
      : state_(state),
        plan_(plan),
        root_(state.MakeOperator(*plan.root)),
        correlation_(plan.outer_columns),
        arena_(state) {}

  Value Evaluate(const Value* /*operands*/, memory::Arena& arena) override {
    const bool is_correlated = !plan_.outer_columns.empty();
    if (correlation_.HasChanged(state_.GetSlots()) ||
        (is_correlated && (plan_.is_volatile || state_.GetEvaluationState().HasSessionChanged()))) {
      arena_.Reset();
      AdvanceVersions(plan_.version_columns, state_.GetSlots());
      root_->Open();
      value_ = Compute();
    }
    return is_correlated ? value_.CopyTo(arena) : value_;
  }

 private:
  Value CopyOutput() { return state_.GetSlots()[plan_.outputs[0]].CopyTo(arena_); }

  Value Compute() {
    if (plan_.expression->kind == ExpressionKind::kExists) return Value::FromBool(root_->Next());
    if (plan_.expression->kind == ExpressionKind::kArraySubquery) return CollectArray();
    if (!root_->Next()) return Value::Null();
    const Value value = CopyOutput();
    if (root_->Next()) {
      ThrowError(sqlstate::kCardinalityViolation,
                 "more than one row returned by a subquery used as an expression");
    }
    return value;
  }

  Value CollectArray() {
    std::span<Value> elements;
    size_t element_count = 0;
    while (root_->Next()) {
      if (element_count == elements.size()) {
        const std::span<Value> larger = arena_.NewArray<Value>(2 * element_count + 8);
        std::copy(elements.begin(), elements.end(), larger.begin());
        elements = larger;
      }
      elements[element_count++] = CopyOutput();
    }
    elements = elements.first(element_count);
    const Oid type = plan_.expression->type.oid;
    const bool is_nested = plan_.expression->subquery->outputs[0].expression->type.oid == type;
    return is_nested ? MakeNestedArray(GetElementType(type), elements, arena_)
                     : MakeArray(GetElementType(type), elements, arena_);
  }

  ExecutionState& state_;
  const SubqueryPlan& plan_;
  Operator* const root_;
  CorrelationTracker correlation_;
  OperatorArena arena_;
  Value value_;
};

// ANY and ALL. A correlated subquery runs for each evaluation. Any other runs once, into a set of keys if the
// test is for membership.
class QuantifierEvaluator final : public SubqueryEvaluator {
 public:
  QuantifierEvaluator(ExecutionState& state, const SubqueryPlan& plan)
      : state_(state),
        plan_(plan),
        root_(state.MakeOperator(*plan.root)),
        is_all_(plan.expression->kind == ExpressionKind::kAllSubquery),
        arena_(state),
        rows_(state.GetContext().spill_space, state.GetAccountant()),
        keys_(state) {
    const BoundExpression& expression = *plan.expression;
    for (size_t index = 0; index < expression.arguments.size(); ++index) {
      const Function* function = is_all_ ? expression.function : expression.functions[index];
      const Type operand_type = expression.arguments[index]->type;
      tests_.push_back({function,
                        {operand_type, expression.subquery->outputs[index].expression->type},
                        GetRepresentation(operand_type.oid)});
      is_hashed_ =
          is_hashed_ && function->comparison == (is_all_ ? Comparison::kNotEqual : Comparison::kEqual);
    }
    row_.resize(tests_.size());
  }

  Value Evaluate(const Value* operands, memory::Arena& /*arena*/) override {
    if (!plan_.outer_columns.empty()) {
      AdvanceVersions(plan_.version_columns, state_.GetSlots());
      root_->Open();
      return TestEachRow(operands, [&] { return ReadFromPlan(); });
    }
    if (!std::exchange(is_stored_, true)) StoreRows();
    if (is_hashed_ && rows_.GetRecordCount() > 0) {
      const bool has_null_operand = !EncodeKey(operands);
      if (!has_null_operand && keys_.Contains(key_)) return Value::FromBool(!is_all_);
      if (!has_null_operand && !has_null_row_) return Value::FromBool(is_all_);
      if (tests_.size() == 1) return Value::Null();
    }
    uint64_t row_index = 0;
    return TestEachRow(operands,
                       [&] { return row_index < rows_.GetRecordCount() && ReadFromStore(row_index++); });
  }

 private:
  struct ColumnTest {
    const Function* function;
    std::array<Type, 2> argument_types;
    Representation representation;
  };

  bool ReadFromPlan() {
    if (!root_->Next()) return false;
    for (size_t index = 0; index < row_.size(); ++index)
      row_[index] = state_.GetSlots()[plan_.outputs[index]];
    return true;
  }

  bool ReadFromStore(uint64_t row_index) {
    state_.CheckInterruption();
    const char* input = reader_.Read(row_index).data();
    for (Value& value : row_) input = ReadValue(input, value);
    return true;
  }

  // Returns false if a value is NULL.
  bool EncodeKey(const Value* values) {
    key_.Clear();
    for (size_t index = 0; index < tests_.size(); ++index) {
      if (values[index].IsNull()) return false;
      key_.Append(tests_[index].representation, values[index]);
    }
    return true;
  }

  // Of the rows of an ordering test, only the lowest, the highest and a NULL can decide it.
  void StoreExtremeRows() {
    std::string lowest;
    std::string highest;
    const auto keep_if_beyond = [&](std::string& extreme, int sign) {
      Value value;
      if (!extreme.empty()) ReadValue(extreme.data(), value);
      if (!value.IsNull() && sign * CompareValues(tests_[0].representation, row_[0], value) <= 0) return;
      EncodeColumns(plan_.outputs, state_.GetSlots(), extreme);
    };
    for (root_->Open(); ReadFromPlan();) {
      has_null_row_ |= row_[0].IsNull();
      if (row_[0].IsNull()) continue;
      keep_if_beyond(lowest, -1);
      keep_if_beyond(highest, 1);
    }
    std::string null_row;
    if (has_null_row_) AppendValue(Value::Null(), null_row);
    for (const std::string* record : {&lowest, &highest, &null_row}) {
      if (!record->empty()) rows_.Append(*record);
    }
  }

  void StoreRows() {
    if (!is_hashed_ && tests_.size() == 1 && tests_[0].function->comparison != Comparison::kNone)
      return StoreExtremeRows();
    std::string record;
    for (root_->Open(); ReadFromPlan();) {
      EncodeColumns(plan_.outputs, state_.GetSlots(), record);
      rows_.Append(record);
      if (!is_hashed_) continue;
      if (EncodeKey(row_.data())) {
        keys_.Add(key_);
      } else {
        has_null_row_ = true;
      }
    }
    keys_.Finish();
  }

  // The AND of the tests of all columns.
  Value TestRow(const Value* operands) {
    arena_.Reset();
    bool has_null = false;
    for (size_t index = 0; index < tests_.size(); ++index) {
      const ColumnTest& test = tests_[index];
      const Value arguments[] = {operands[index], row_[index]};
      const Value result = test.function->is_strict && (arguments[0].IsNull() || arguments[1].IsNull())
                               ? Value::Null()
                               : test.function->scalar({state_.GetContext().functions, arena_,
                                                        test.argument_types, oid::kBool, test.function},
                                                       arguments);
      if (!result.IsNull() && !result.GetBool()) return result;
      has_null |= result.IsNull();
    }
    return has_null ? Value::Null() : Value::FromBool(true);
  }

  template <typename ReadRow>
  Value TestEachRow(const Value* operands, ReadRow read_row) {
    bool has_null = false;
    while (read_row()) {
      const Value result = TestRow(operands);
      if (!result.IsNull() && result.GetBool() != is_all_) return result;
      has_null |= result.IsNull();
    }
    return has_null ? Value::Null() : Value::FromBool(is_all_);
  }

  ExecutionState& state_;
  const SubqueryPlan& plan_;
  Operator* const root_;
  const bool is_all_;
  std::vector<ColumnTest> tests_;
  std::vector<Value> row_;
  OperatorArena arena_;

  bool is_stored_ = false;
  bool is_hashed_ = true;
  bool has_null_row_ = false;
  RowStore rows_;
  RowStore::Reader reader_{rows_};
  KeySet keys_;
  EqualityKey key_;
};

}  // namespace

SubqueryEvaluator* MakeSubqueryEvaluator(ExecutionState& state, const SubqueryPlan& plan) {
  if (plan.expression->arguments.empty()) return state.New<ValueEvaluator>(state, plan);
  return state.New<QuantifierEvaluator>(state, plan);
}

}  // namespace tusker::sql
