// The binder's state for one level of query nesting. Internal to the binder.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "common/scoped_assignment.h"
#include "sql/binder/bound_query.h"
#include "sql/binder/name_bindings.h"
#include "sql/parser/ast_query.h"

namespace tusker::sql {

// What the expression being bound is part of. kClauseRules says what each may contain.
enum class Clause : uint8_t {
  kNone,  // WITH and FROM, outside any expression.
  kSelectList,
  kOrderBy,
  kGroupBy,
  kHaving,
  kWhere,
  kJoinCondition,
  kFromFunction,
  kFilter,
  kWindowDefinition,
  kWindowFrame,
  kLimit,
  kValues,
  kSingleRowValues,
  kUpdateSet,
  kReturning,
  kDefault,
  kCheck,
  kGenerated,
  kIndexKey,
  kIndexPredicate,
  kTransform,
  kCopyWhere,
  kExecuteArgument,
};

struct ClauseRules {
  std::string_view name;  // Completes "... are not allowed in".
  bool allows_aggregates = false;
  bool allows_windows = false;
  bool allows_set_functions = false;
  bool allows_subqueries = true;
};

// In the order of Clause.
inline constexpr ClauseRules kClauseRules[] = {
    {"FROM clause of their own query level"},
    {"the select list", true, true, true},
    {"ORDER BY", true, true, true},
    {"GROUP BY", false, false, true},
    {"HAVING", true},
    {"WHERE"},
    {"JOIN conditions"},
    {"functions in FROM"},
    {"FILTER"},
    {"window definitions", true},
    {"window frames"},
    {"LIMIT or OFFSET"},
    {"VALUES"},
    {"VALUES", false, false, true},
    {"UPDATE"},
    {"RETURNING"},
    {.name = "DEFAULT expressions", .allows_subqueries = false},
    {.name = "check constraints", .allows_subqueries = false},
    {.name = "column generation expressions", .allows_subqueries = false},
    {.name = "index expressions", .allows_subqueries = false},
    {.name = "index predicates", .allows_subqueries = false},
    {.name = "transform expressions", .allows_subqueries = false},
    {.name = "COPY FROM WHERE conditions", .allows_subqueries = false},
    {.name = "EXECUTE parameters", .allows_subqueries = false},
};
static_assert(std::size(kClauseRules) == static_cast<size_t>(Clause::kExecuteArgument) + 1);

struct VisibleColumn {
  std::string_view name;
  ColumnId id = 0;
  BoundExpression* merged = nullptr;  // Set instead of `id` for a column of USING or NATURAL.
  ItemColumn source;                  // Set only for BindContext::bindings.
};

// A name that FROM defines. A join hides the columns of its inputs from unqualified lookup, and shows its
// own.
struct VisibleRelation {
  std::string_view name;  // Empty for a join without an alias.
  std::span<VisibleColumn> columns;
  BoundFrom* from = nullptr;  // Null for a join.
  bool has_alias = false;
  bool shows_columns = true;
  bool is_lateral_only = false;     // While the rest of FROM is being bound.
  bool allows_lateral = true;       // False on the left of a RIGHT or FULL join, and for UPDATE's target.
  bool is_nullable = false;         // An outer join may extend it with nulls.
  const Table* row_type = nullptr;  // The table or view whose columns make up its whole row.
  const ast::FromItem* syntax = nullptr;  // Set only for BindContext::bindings.
};
using Namespace = std::vector<VisibleRelation>;

// A whole row has the current columns of its table. The text that names it selects fields by their aliases,
// or, in a view with a ViewDependency::column_count, by the names and the count that they had at its
// creation.
struct WholeRowFields {
  const Table* view;                    // Null outside views.
  const std::string_view* field_names;  // Identifies the row and its copies.
  std::span<const VisibleColumn> columns;
  bool has_fixed_names;  // `columns` also names the fields of its copies.
};

struct CteEntry {
  enum class State : uint8_t { kUnbound, kBinding, kInRecursiveTerm, kBound };

  const ast::Cte* syntax = nullptr;
  BoundCte* bound = nullptr;
  State state = State::kUnbound;
  std::span<std::string_view> column_names;
  std::span<Type> column_types;
  const BoundQuery* non_recursive_term = nullptr;  // Decides the collations of a recursive one.
  ColumnId first_work_table_column = 0;            // Of the self-reference.
  int self_reference_count = 0;
  int forward_reference_depth = 0;  // The scope's, when binding began.
};

struct PendingWindow {
  BoundWindow window;
  std::vector<BoundWindowCall> calls;
};

struct Scope {
  Scope* parent = nullptr;  // Null also for a view's query.
  uint32_t depth = 0;
  Clause clause = Clause::kNone;
  const ast::Expression* select_item = nullptr;  // The last one whose binding has begun.
  bool is_lateral_active = false;
  bool has_recursive_ctes = false;
  int forward_reference_depth = 0;  // How many of its CTEs are being bound for an earlier one.
  int non_scalar_call_count = 0;
  int nullable_side_depth = 0;  // How many outer joins have the item being bound on their nullable side.

  Namespace relations;
  const BoundQuery* left_operand = nullptr;  // Of a set operation, once it is bound.
  std::vector<CteEntry> ctes;                // Complete before the first is bound, so pointers are stable.
  std::vector<BoundCte*> bound_ctes;
  std::span<const ast::Window> named_windows;

  std::vector<BoundOutput> outputs;
  std::vector<BoundGroupKey> group_keys;
  std::vector<BoundAggregate> aggregates;
  std::vector<PendingWindow> windows;
  std::vector<BoundSetCall> set_calls;
};

enum class ColumnRole : uint8_t { kInput, kGroupKey, kAggregate, kWindow, kSetCall };

// What the binder knows of a column beyond BoundColumn.
struct ColumnOrigin {
  uint32_t depth = 0;  // Of the scope that defines it.
  ColumnRole role = ColumnRole::kInput;
  bool is_witness = false;  // See NameResolver::ReserveWitness.
  int16_t column_number = 0;
  Oid table_oid = 0;
  const BoundExpression* record_shape = nullptr;  // For a record: the kRow that has its fields.
  bool is_record_shape_used = false;
};

}  // namespace tusker::sql
