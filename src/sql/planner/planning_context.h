// The state that the parts of the planner share while they plan one statement.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <initializer_list>
#include <memory>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/catalog/catalog.h"
#include "sql/planner/column_set.h"
#include "sql/planner/plan.h"
#include "sql/planner/plan_node.h"

namespace tusker::transaction {
class Transaction;
}  // namespace tusker::transaction

namespace tusker::sql {

using ExpressionList = std::vector<BoundExpression*>;

struct IndexSource {
  struct Part {
    BoundExpression* expression;
    KeyOrder order;
  };

  const Index* index = nullptr;  // Null for row id order.
  // The declared keys and then, unless the index is unique, those of the primary key.
  std::vector<Part> parts;
  ExpressionList predicate;  // Conjuncts.
  ColumnSet stored_columns;  // Those that an entry alone can provide.
};

// What a few descents of an index tell about its first column.
struct IndexSample {
  double distinct_count = 0;  // 0: only NULLs were found.
  double null_fraction = 0;
};

struct MeasuredRange {
  const IndexSource* index;
  ExpressionList conjuncts;
  double entry_count;
};

// One appearance of a stored table in FROM.
struct TableSource {
  const BoundFrom* from = nullptr;
  double row_count = 0;
  const TableStatistics* statistics = nullptr;
  bool has_automatic_statistics = false;  // They come from a smaller sample than that of ANALYZE.
  ColumnId key_column = kNoColumn;
  ExpressionList policy_conjuncts;  // Of row-level security.
  ColumnSet columns;
  std::vector<IndexSource> indexes;  // The table's own tree comes first.
  std::vector<IndexSource> inverted_indexes;
  mutable absl::flat_hash_map<size_t, IndexSample>
      samples;  // By column index, once an estimate has needed it.
  mutable std::vector<MeasuredRange> measured_ranges;
};

struct PlanningContext {
  struct Substitution {
    BoundExpression* expression;
    bool is_simplified = false;
  };

  BoundStatement& statement;
  memory::Arena& arena;
  const BindContext& bind_context;
  Catalog& catalog;
  const PlanOptions& options;
  EvaluationState& sample;  // Evaluates with options.parameters.

  std::vector<ParameterGuard> guards;
  std::vector<CountEstimate> count_estimates;
  // The outcomes of tests that may have added guards, by the expressions of the query and of the index.
  using Outcomes = absl::flat_hash_map<std::pair<const BoundExpression*, const BoundExpression*>, bool>;
  Outcomes constant_matches;
  Outcomes implications;

  // The outputs of subqueries that were merged into their parents.
  absl::flat_hash_map<ColumnId, Substitution> substitutions;
  // For estimates: the column that an output of an unmerged subquery copies.
  absl::flat_hash_map<ColumnId, ColumnId> column_origins;
  absl::flat_hash_map<const BoundFrom*, std::unique_ptr<TableSource>> table_sources;
  std::vector<std::pair<const Table*, double>> table_sizes;
  absl::flat_hash_map<const BoundQuery*, BoundExpression*> planned_subqueries;
  std::vector<SubqueryPlan*> subplans;
  std::vector<CtePlan*> ctes;

  const TableSource& GetTableSource(const BoundFrom& from);
  // A stored index key or predicate over the columns of `from`, simplified.
  BoundExpression* BindIndexExpression(const BoundFrom& from, std::string_view text, ExpressionUsage usage);
  // The stored table of which `column` is a column or a copy, or null. Sets `column_index`.
  const TableSource* FindOrigin(ColumnId column, size_t& column_index) const;

  bool IsKnown(const BoundExpression& expression) const {
    return IsKnownBeforeExecution(expression, !options.parameters.empty());
  }
  // Returns the outcome of `test` for the sample parameters. Unless `input`, its only part that comes from
  // the query, is constant, restricts the plan to parameters with that outcome.
  bool TestParameters(const BoundExpression& input, std::function<bool(EvaluationState&)> test);
  // Returns the count for the sample parameters, and records that the plan was chosen for it.
  double MeasureCount(CountEstimate estimate);

  BoundExpression* MakeColumnReference(ColumnId column) {
    return MakeColumn(arena, statement.columns[column].type, column);
  }
  BoundExpression* MakeCall(const Function* function, Type type,
                            std::initializer_list<BoundExpression*> arguments);
  // Requires an operator that takes the types of `left` and `right` without casts.
  BoundExpression* MakeOperatorCall(std::string_view name, BoundExpression* left, BoundExpression* right);
  KeyColumn MakeKeyColumn(ColumnId column, KeyOrder order = {}) const {
    return {column, GetRepresentation(statement.columns[column].type.oid), order};
  }
  // Orders cheap conjuncts first. Null if there are none.
  BoundExpression* MakeCondition(ExpressionList conjuncts);
  // Evaluates `condition`, which may be null, only for a row that the policies of `table` accept.
  BoundExpression* GuardWithPolicies(const TableSource& table, BoundExpression* condition);

  template <typename T>
  std::span<T> CopyArray(const std::vector<T>& elements) {
    const std::span<T> copy = arena.NewArray<T>(elements.size());
    std::copy(elements.begin(), elements.end(), copy.begin());
    return copy;
  }
  std::span<PlanExpression> MakeExpressions(std::span<BoundExpression* const> expressions);
  std::span<const Type> GetTypes(std::span<const PlanExpression> expressions);

  // The node starts with the estimate of its first input.
  template <typename Node>
  Node* MakeNode(const std::vector<PlanNode*>& inputs = {}) {
    Node* node = arena.New<Node>();
    node->inputs = CopyArray(inputs);
    if (!inputs.empty()) node->estimate = inputs[0]->estimate;
    return node;
  }
};

}  // namespace tusker::sql
