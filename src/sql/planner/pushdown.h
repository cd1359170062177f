// Rewrites that let an item of FROM do less work for the query above it.
#pragma once

#include "sql/planner/join_group.h"

namespace tusker::sql {

// Adds to the group what each of its ORs implies about single items, and what all arms of an OR have in
// common. So (a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4) can use an index on a.x.
void DeriveConditionsFromDisjunctions(PlanningContext& context, JoinGroup& group);

// Turns each FULL JOIN of `query` into a LEFT or RIGHT one if WHERE discards the rows that it pads on one
// side.
void ReduceFullJoins(BoundQuery& query);

// If `condition` bounds a row_number() of `item`, a subquery that is not planned yet, gives it that LIMIT.
void LimitByRowNumber(PlanningContext& context, const JoinItem& item, BoundExpression* condition);

// `item`, a subquery or set operation that is not planned yet, is the only input of `query`, and no condition
// applies to it. Gives the ORDER BY and LIMIT of `query` to the queries of `item` too, where that keeps the
// result.
void PushLimit(PlanningContext& context, const BoundQuery& query, const BoundFrom& item);

}  // namespace tusker::sql
