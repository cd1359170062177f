#pragma once

#include "sql/binder/binder.h"

namespace tusker::sql {

// The types whose input depends on TypeContext::AcceptsEarlierSpellings, which only a call sets.
bool HasEarlierSpellings(Oid type);

// Returns `expression` with each call of a simple SQL function replaced by the function's body. Does not
// enter subqueries. `context` has the session's search path, with which a call would bind the body.
BoundExpression* InlineFunctions(BoundExpression* expression, const BindContext& context,
                                 BoundStatement& statement);

}  // namespace tusker::sql
