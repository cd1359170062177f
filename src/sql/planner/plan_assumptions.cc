#include "sql/planner/plan_assumptions.h"

#include "common/error.h"
#include "sql/expression/expression_compiler.h"
#include "sql/functions/function.h"

namespace tusker::sql {
namespace {

// An error is left for the execution, which may never evaluate the expression.
template <typename Result>
Result CallIgnoringErrors(const std::function<Result(EvaluationState&)>& function, EvaluationState& state) {
  try {
    return function(state);
  } catch (const Error& error) {
    if (error.sqlstate == sqlstate::kQueryCanceled || error.sqlstate == sqlstate::kSystemError ||
        error.sqlstate == sqlstate::kOutOfMemory)
      throw;
    state.variables = nullptr;
    return {};
  }
}

}  // namespace

bool ParameterGuard::Evaluate(EvaluationState& state) const { return CallIgnoringErrors(test, state); }

double CountEstimate::Evaluate(EvaluationState& state) const { return CallIgnoringErrors(measure, state); }

bool IsKnownBeforeExecution(const BoundExpression& expression, bool has_parameter_values) {
  return IsRowIndependent(expression) && !ContainsExpression(expression, [&](const BoundExpression& node) {
           return (node.kind == ExpressionKind::kParameter && !has_parameter_values) ||
                  (node.function != nullptr && node.function->routine != nullptr);
         });
}

}  // namespace tusker::sql
