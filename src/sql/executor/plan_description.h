// A plan in the words of EXPLAIN, independent of the output format.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "sql/executor/expression_printer.h"
#include "sql/planner/plan_node.h"

namespace tusker::sql {

struct NodeDescription {
  const PlanNode* node = nullptr;
  std::string type;        // "Index Scan"
  std::string index_name;  // May be empty, like the next three.
  std::string relation_name;
  std::string alias;
  std::string subplan_name;                                  // "SubPlan 1" or "CTE name".
  std::vector<std::pair<std::string, std::string>> details;  // {"Filter", "(a > 1)"}
  std::vector<NodeDescription> children;
};

// The subplans and CTEs are the last children of the root.
NodeDescription DescribePlan(const PlanTree& tree, const ExpressionPrinter& printer);

}  // namespace tusker::sql
