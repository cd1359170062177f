// Logical facts about simplified expressions.
#pragma once

#include <optional>

#include "sql/functions/function.h"
#include "sql/planner/planning_context.h"

namespace tusker::sql {

// Appends conditions that are all true exactly when `condition` is true. Accepts null.
void SplitConjuncts(BoundExpression* condition, ExpressionList& conjuncts);

// Removes the casts that change neither the value nor its representation.
BoundExpression* StripCasts(BoundExpression* expression);

inline bool IsUpperBound(Comparison comparison) {
  return comparison == Comparison::kLess || comparison == Comparison::kLessOrEqual;
}

// `subject` compared with `operand`. Only `subject` uses the columns that were asked for.
struct ColumnComparison {
  BoundExpression* subject;
  Comparison comparison;
  BoundExpression* operand;
};
// Recognizes a comparison that an index or a hash table can evaluate. Both sides are stripped of casts.
std::optional<ColumnComparison> MatchComparison(BoundExpression* condition, const ColumnSet& columns);

// The number of calls that evaluating `expression` makes for each row, apart from comparisons and LIKE. If it
// is zero, the evaluation cannot fail on a row's values.
int CountRowCalls(BoundExpression& expression);

// Whether `condition` cannot be true when all of `columns` are NULL.
bool RejectsNulls(const BoundExpression& condition, const ColumnSet& columns);

// The value of a constant, or the sample value of a literal.
std::optional<Value> FindKnownValue(BoundExpression* expression);
// Makes the plan specific to the current values of the literals in `expression`.
void PinLiterals(PlanningContext& context, const BoundExpression& expression);

}  // namespace tusker::sql
