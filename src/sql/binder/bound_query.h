// Queries and data modifications with every name and type resolved. Nodes live in the statement's arena.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "sql/binder/bound_expression.h"
#include "sql/parser/clause_kinds.h"

namespace tusker::sql {

struct Table;
struct Index;

struct BoundSortKey {
  BoundExpression* expression = nullptr;
  bool is_descending = false;
  bool nulls_first = false;
};

// A call of a set-returning function, or, in FROM, of a scalar expression that gives one row.
struct BoundSetCall {
  const Function* function = nullptr;  // Null: arguments[0] is the only value of the only row.
  std::span<BoundExpression*> arguments;
  ColumnId first_column = 0;
  uint32_t column_count = 1;
  // The last column is not the function's. It is NULL only in the rows that pad it beside a longer set.
  bool has_witness = false;
};

struct BoundCte {
  std::string_view name;
  // If `is_recursive`, the non-recursive term. May be a data modification, which runs to its end even if
  // nothing reads it; those occur only in the statement's outermost query.
  BoundQuery* query = nullptr;
  BoundQuery* recursive_query = nullptr;  // Reads the previous iteration through a kWorkTable.
  bool is_recursive = false;
  bool is_union_all = false;
  Materialization materialization = Materialization::kDefault;
  uint32_t reference_count = 0;  // Of kCte items.
};

enum class FromKind : uint8_t {
  kTable,  // Stored or virtual. Views arrive as kSubquery.
  kSubquery,
  kCte,
  kWorkTable,
  kValues,
  kFunctions,
  kSetOperation,
  kJoin,
};

struct BoundFrom {
  FromKind kind = FromKind::kTable;
  std::string_view alias;  // For EXPLAIN.
  // The item defines the ids [first_column, first_column + column_count); a kJoin defines none. For kTable
  // they are parallel to Table::columns, dropped ones included; for a query, to its visible outputs.
  ColumnId first_column = 0;
  uint32_t column_count = 0;
  // kSubquery, kValues, kFunctions: refers to columns of items to its left. Such an item is never on the
  // right of a RIGHT or FULL join whose left side it refers to.
  bool is_lateral = false;

  // kTable. A locking clause is pushed down to the tables that it covers, and also sets
  // BoundQuery::has_row_locks of the query whose FROM holds the table.
  const Table* table = nullptr;  // Also set for the kSubquery of a view, to the view.
  RowLockStrength lock_strength = RowLockStrength::kNone;
  RowLockWait lock_wait = RowLockWait::kWait;
  std::optional<ColumnId> key_column;      // The key of the row in its tree, if an expression reads it.
  std::optional<ColumnId> version_column;  // Likewise, RowBuffer::GetVersion.

  BoundQuery* query = nullptr;  // kSubquery.
  BoundCte* cte = nullptr;      // kCte, kWorkTable.

  std::span<BoundExpression*> values;  // kValues: `row_count` rows of `column_count` expressions.
  uint32_t row_count = 0;

  std::span<BoundSetCall> calls;  // kFunctions: run in step, the shorter ones padded with nulls.
  bool has_ordinality = false;    // The last column counts rows from 1, as int8.

  // kSetOperation. The outputs of both sides already have the item's column types.
  SetOperator set_operator = SetOperator::kUnion;
  bool is_all = false;
  bool has_converted_side = false;  // A side's query gives another type than its column has.
  BoundQuery* left_query = nullptr;
  BoundQuery* right_query = nullptr;

  // kJoin. A comma is an inner join. A null condition is true.
  JoinKind join_kind = JoinKind::kInner;
  BoundFrom* left = nullptr;
  BoundFrom* right = nullptr;
  // Also of a kTable: its policies, which a row passes before any other expression reads it.
  BoundExpression* condition = nullptr;
};

struct BoundGroupKey {
  BoundExpression* expression = nullptr;
  ColumnId column = 0;  // Names the key after grouping. A key that is a plain column keeps that column's id.
};

struct BoundAggregate {
  const Function* function = nullptr;
  std::span<BoundExpression*> arguments;  // Empty for count(*).
  BoundExpression* filter = nullptr;
  std::span<BoundSortKey> order_by;
  bool is_distinct = false;  // Then every key of `order_by` is one of `arguments`.
  ColumnId column = 0;       // Its type is the result's.
};

struct BoundFrameEdge {
  FrameEdgeKind kind = FrameEdgeKind::kCurrentRow;
  // kPreceding, kFollowing; refers to no column of this query. int8 for ROWS and GROUPS.
  BoundExpression* offset = nullptr;
  // RANGE with an offset: the value of the only sort key at which the frame ends, computed from the current
  // row, in the key's type or one that is compared by `range_less`(key, limit) and `range_greater`.
  BoundExpression* range_limit = nullptr;
  const Function* range_less = nullptr;
  const Function* range_greater = nullptr;
};

enum class WindowFunctionKind : uint8_t {
  kAggregate,
  kRowNumber,
  kRank,
  kDenseRank,
  kPercentRank,
  kCumeDist,
  kNtile,
  kLag,  // Value [, int4 offset [, default]].
  kLead,
  kFirstValue,
  kLastValue,
  kNthValue,
};

struct BoundWindowCall {
  WindowFunctionKind kind = WindowFunctionKind::kAggregate;
  const Function* aggregate = nullptr;
  std::span<BoundExpression*> arguments;
  BoundExpression* filter = nullptr;
  ColumnId column = 0;
};

struct BoundWindow {
  std::span<BoundExpression*> partition_by;
  std::span<BoundSortKey> order_by;
  FrameMode frame_mode = FrameMode::kRange;
  BoundFrameEdge frame_start{FrameEdgeKind::kUnboundedPreceding};
  BoundFrameEdge frame_end;
  FrameExclusion frame_exclusion = FrameExclusion::kNone;
  std::span<BoundWindowCall> calls;
};

struct BoundOutput {
  std::string_view name;
  BoundExpression* expression = nullptr;
  // For RowDescription: the table column that this output copies, or zeros.
  uint32_t table_oid = 0;
  int16_t column_number = 0;
};

struct BoundOutputKey {
  uint32_t output_index = 0;
  bool is_descending = false;
  bool nulls_first = false;
};

struct BoundAssignment {
  uint32_t column_index = 0;              // Into Table::columns.
  BoundExpression* expression = nullptr;  // Has the column's type and typmod.
};

// The subquery of SET (a, b) = (SELECT ...). It returns a record, whose fields the assignments read.
struct BoundRowSource {
  BoundExpression* expression = nullptr;
  ColumnId column = 0;
};

struct BoundOnConflict {
  // The unique indexes that have the target's keys. Without a target, all of them. The planner removes the
  // partial ones whose predicates `index_predicate` does not imply.
  std::span<const Index*> arbiters;
  bool has_target = false;
  BoundExpression* index_predicate = nullptr;
  bool is_update = false;
  // DO UPDATE: the target's columns are the existing row, and the ids from here, parallel to them, are
  // EXCLUDED.
  ColumnId first_excluded_column = 0;
  std::span<BoundAssignment> assignments;
  BoundExpression* condition = nullptr;
};

enum class ModificationKind : uint8_t { kInsert, kUpdate, kDelete };

// Applied to each row that the query's `from` and `where` give. The query's outputs are RETURNING, in which
// the target's columns are the new row (for DELETE, the old one). The other clauses are empty.
struct BoundModification {
  ModificationKind kind = ModificationKind::kInsert;
  // A kTable. For UPDATE and DELETE it is the leftmost leaf of `from`, under inner joins only. For INSERT it
  // is not in `from`, which is the source of rows: null for one row of VALUES, else a kValues or kSubquery.
  BoundFrom* target = nullptr;
  // INSERT: every column that is neither dropped nor generated, in order, defaults included.
  std::span<BoundAssignment> assignments;
  BoundOnConflict* on_conflict = nullptr;
  // Of UPDATE or DO UPDATE. Each is evaluated once for each updated row, before the assignments.
  std::span<BoundRowSource> row_sources;
  bool has_returning = false;
  // Of row-level security. They read the new row from the target's columns, and throw if a policy refuses it.
  BoundExpression* insert_check = nullptr;
  BoundExpression* update_check = nullptr;
};

// The clauses are listed in the order of their evaluation. VALUES and set operations are FROM items.
struct BoundQuery {
  std::span<BoundCte*> ctes;
  BoundFrom* from = nullptr;  // Null: one row without columns.
  BoundExpression* where = nullptr;
  BoundModification* modification = nullptr;

  // If `is_grouped`, the later clauses refer only to the columns of keys and aggregates, and to outer
  // columns. Columns that depend on a grouped primary key are added as keys.
  bool is_grouped = false;
  std::span<BoundGroupKey> group_keys;
  std::span<BoundAggregate> aggregates;
  BoundExpression* having = nullptr;

  std::span<BoundWindow> windows;
  // Set-returning functions of the select list. They run in step, the shorter ones padded with nulls.
  std::span<BoundSetCall> set_calls;
  bool defers_set_calls = false;  // They run after ORDER BY and DISTINCT ON instead.

  // The first `visible_count` are the result. The rest exist for `order_by` and `distinct_on`.
  std::span<BoundOutput> outputs;
  uint32_t visible_count = 0;

  std::span<BoundOutputKey> order_by;
  bool is_distinct = false;  // Over all outputs; there is no hidden one.
  // DISTINCT ON: keeps the first of the rows that agree on this many leading keys of `order_by`.
  uint32_t distinct_on_count = 0;
  bool has_row_locks = false;
  bool has_locking_clause = false;  // Its own, not that of an enclosing query.

  // int8, and refer to no column of this query. A null value is the same as none.
  BoundExpression* offset = nullptr;
  BoundExpression* limit = nullptr;
  bool with_ties = false;

  // Sorted ids of the columns that this query, or one nested in it, uses and that are defined outside it.
  // Those used by a CTE that it reads count too.
  std::span<ColumnId> outer_columns;
};

// Calls `visit` with `from`, which may be null, and with every item under its joins, children first.
void VisitFromItems(BoundFrom* from, absl::FunctionRef<void(BoundFrom&)> visit);

// Calls `visit` with each non-null root expression of `query` and of its FROM items. Does not enter nested
// queries.
void VisitQueryExpressions(BoundQuery& query, absl::FunctionRef<void(BoundExpression*&)> visit);

// Calls `visit` with each query directly nested in `query`: CTEs, FROM items and subquery expressions.
void VisitNestedQueries(BoundQuery& query, absl::FunctionRef<void(BoundQuery&)> visit);

// Whether `query`, or a query nested in it, calls a volatile function.
bool IsVolatile(BoundQuery& query);
// The same, without the functions that only read the clock or a source of random bytes.
bool HasSideEffects(BoundQuery& query);
// The same, for user-defined functions only.
bool CallsVolatileRoutine(BoundQuery& query);
// Whether one of its functions may sleep or wait for a lock.
bool CallsWaitingFunction(BoundQuery& query);
// Whether it calls a volatile function, other than one that only sleeps or takes a transaction-level advisory
// lock.
bool CallsUnrepeatableFunction(BoundQuery& query);
// Whether it calls only immutable functions.
bool IsImmutable(BoundQuery& query);
bool CallsMatchingFunction(BoundQuery& query, bool (*is_match)(const Function&));

}  // namespace tusker::sql
