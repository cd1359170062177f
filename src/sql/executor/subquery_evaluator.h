#pragma once

#include "sql/executor/execution_state.h"

namespace tusker::sql {

// Computes the value of one subquery expression.
class SubqueryEvaluator {
 public:
  // `operands` are the expression's arguments. The result stays valid as long as allocations of `arena`.
  virtual Value Evaluate(const Value* operands, memory::Arena& arena) = 0;

 protected:
  ~SubqueryEvaluator() = default;
};

SubqueryEvaluator* MakeSubqueryEvaluator(ExecutionState& state, const SubqueryPlan& plan);

}  // namespace tusker::sql
