// The FROM and WHERE of a query, flattened into items that can be joined in any order that respects their
// column references.
#pragma once

#include <memory>
#include <vector>

#include "sql/planner/planning_context.h"

namespace tusker::sql {

inline constexpr size_t kMaxJoinItemCount = 64;

struct JoinGroup;

struct JoinItem {
  // How the item joins to the ones before it. Not kRight or kFull.
  JoinType type = JoinType::kInner;
  ColumnSet columns;
  ColumnSet outer_columns;  // Those of other items or queries that it reads, apart from `conditions`.

  // An inner item has `table` or `plan`. Until the group is complete, it may have `subquery` instead.
  const TableSource* table = nullptr;
  PlanNode* plan = nullptr;
  const BoundFrom* subquery = nullptr;

  // Any other item has `group`.
  std::unique_ptr<JoinGroup> group;
  ExpressionList conditions;
  // Whether PostgreSQL is known to pair a changed row with the same row of this item. It evaluates others
  // again, such as a subquery that is a join only here, or a lateral one that it turns into expressions.
  bool keeps_partner = false;
  bool has_row_without_scan = false;  // See HasRowWithoutScan. Also if a nested item has one.
};

struct JoinGroup {
  std::vector<JoinItem> items;      // At least one of them is inner and reads no other.
  ExpressionList conjuncts;         // Apply to the result of joining all items.
  ExpressionList pushed_conjuncts;  // Former conjuncts that the subquery of an item now applies.
  ColumnSet columns;
  std::vector<const TableSource*> locked_tables;  // Only in a query's outermost group.
};

// Merges simple subqueries, turns EXISTS and IN into semi-joins, turns outer joins into inner ones where that
// changes nothing, and plans the remaining subqueries. All expressions of the result are simplified.
JoinGroup MakeJoinGroup(PlanningContext& context, BoundQuery& query);

// Describes how to lock the current rows of `tables`, which belong to `group`. Takes each mode from the
// table's locking clause.
RowLocks MakeRowLocks(PlanningContext& context, const JoinGroup& group,
                      const std::vector<const TableSource*>& tables);

}  // namespace tusker::sql
