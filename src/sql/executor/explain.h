#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/expression/execution_context.h"
#include "sql/planner/plan.h"

namespace tusker::sql {

struct ExplainOptions {
  bool is_analyze = false;  // Runs the plan, under the preconditions of Execution, and discards its rows.
  bool shows_costs = true;
  bool shows_timing = true;   // With is_analyze.
  bool shows_summary = true;  // With is_analyze: the total execution time.
  bool is_json = false;       // The result is then one element.
};

// Returns the rows of the column "QUERY PLAN".
std::vector<std::string> ExplainPlan(const Plan& plan, const ExplainOptions& options,
                                     ExecutionContext& context, std::span<const Value> parameters);

}  // namespace tusker::sql
