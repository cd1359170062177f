// The result of the join search, from which join_builder.cc makes plan nodes.
#pragma once

#include <memory>
#include <optional>

#include "sql/planner/access_path.h"
#include "sql/planner/expression_analysis.h"
#include "sql/planner/join_search.h"

namespace tusker::sql {

// One way to read an item, with some conditions applied.
struct InputPath {
  const JoinItem* item = nullptr;
  std::optional<AccessPath> access;  // Of a table.
  JoinChoice group;                  // Of a nested group.
  ExpressionList filters;            // Of an item that has a plan.
  Estimate estimate;
  bool is_single_row = false;
};

enum class JoinMethod : uint8_t {
  kFirst,
  kFirstDistinct,  // The inner side of a semi-join, without duplicates. Its conditions become inner joins.
  kNestedLoop,
  kHashItem,    // Builds the table from the item.
  kHashPrefix,  // Builds the table from the earlier steps.
};

// A left-deep plan: joins one more item to the rows of `previous`.
struct JoinStep {
  std::shared_ptr<const JoinStep> previous;
  JoinMethod method = JoinMethod::kFirst;
  std::shared_ptr<const InputPath> input;
  ExpressionList conditions;  // Of a hash join, or the keys of kFirstDistinct.
  ExpressionList filters;     // After the join.
  Estimate estimate;          // Before `filters`.
  double row_count = 0;       // After `filters`.

  bool is_item_unique = false;  // At most one row of the item matches.
  uint64_t item_mask = 0;
  int distinct_item = -1;                 // The index of the item that was kFirstDistinct.
  ColumnId clustered_column = kNoColumn;  // For estimates: the rows probably follow the order of this column.
  bool is_ordered = false;
  bool is_single_row = false;
};

struct GroupPath {
  std::shared_ptr<const JoinStep> last_step;
  ExpressionList one_time_filters;  // They use no column of the group.
};

// Recognizes a condition that is a hash key between `item_columns`, the subject, and `other_columns`.
std::optional<ColumnComparison> MatchHashKey(BoundExpression* condition, const ColumnSet& item_columns,
                                             const ColumnSet& other_columns);

}  // namespace tusker::sql
