// Compares the expressions of a query with those of an index. Where the answer depends on the parameters, it
// is the one for the sample parameters, and the plan gets a guard.
#pragma once

#include "sql/planner/planning_context.h"

namespace tusker::sql {

// Whether `expression` of the query is `pattern` of an index.
bool MatchesIndexExpression(PlanningContext& context, BoundExpression* expression, BoundExpression* pattern);

// Whether `predicate` of an index is true whenever `condition` is.
bool ImpliesPredicate(PlanningContext& context, BoundExpression* condition, BoundExpression* predicate);

}  // namespace tusker::sql
