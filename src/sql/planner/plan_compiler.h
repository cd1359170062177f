#pragma once

#include "sql/planner/query_planner.h"

namespace tusker::sql {

// The last step of planning. Works out which columns each node must read, copy or load, removes the work that
// nothing needs, and compiles the expressions.
const PlanTree* CompilePlan(PlanningContext& context, const QueryPlan& plan);

}  // namespace tusker::sql
