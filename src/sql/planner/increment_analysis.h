#pragma once

#include "sql/planner/planning_context.h"

namespace tusker::sql {

// For an UPDATE with ModifyNode::can_reply_early. Returns the table's counter columns if the statement only
// adds to counters, and meets the requirements of transaction::IncrementEvaluator. Otherwise returns zero.
// Also sets node.has_counter_condition.
transaction::ColumnMask FindIncrementCounters(PlanningContext& context, ModifyNode& node);

}  // namespace tusker::sql
