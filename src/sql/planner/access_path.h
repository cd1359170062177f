// Chooses how to read one stored table.
#pragma once

#include <optional>
#include <vector>

#include "sql/planner/planning_context.h"

namespace tusker::sql {

struct AccessPath {
  struct Condition {
    KeyCondition::Match match;
    ExpressionList values;
  };

  const TableSource* table = nullptr;
  const IndexSource* index = nullptr;
  std::vector<Condition> conditions;
  std::vector<KeyBound> bounds;
  ExpressionList index_conjuncts;
  ExpressionList filters;
  // If not empty, the path is the union of these, one for each arm of an OR, and has no index of its own.
  std::vector<AccessPath> branches;
  // If not null, only one of two branches runs: the second if this is true, and otherwise the first.
  BoundExpression* guard = nullptr;
  bool is_backward = false;
  bool is_point = false;
  bool is_by_ctid = false;  // See KeyAccess.
  bool is_single_row = false;
  bool fetches_rows = false;
  bool sorts_table_keys = false;
  double scanned_row_count = 0;
  std::optional<double> measured_entry_count;
  Estimate estimate;  // Its row count may be below one.
};

// The cheapest way to read `fraction` of the rows that satisfy `conjuncts`, in `order`. Empty only if no
// index gives that order. The columns of other tables count as constants.
std::optional<AccessPath> ChooseAccessPath(PlanningContext& context, const TableSource& table,
                                           const ExpressionList& conjuncts,
                                           std::span<const BoundSortKey> order = {}, double fraction = 1);

PlanNode* BuildAccessPath(PlanningContext& context, const AccessPath& path);

}  // namespace tusker::sql
