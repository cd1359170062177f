// The nodes of a plan. They live in the statement's arena.
//
// An execution has one slot for each ColumnId. A node produces a row by writing slots, and leaves the slots
// of its inputs in place unless it says otherwise. Fields marked "Compiled" are set by CompilePlan.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>

#include "sql/binder/bound_query.h"
#include "sql/catalog/descriptors.h"
#include "sql/expression/compiled_expression.h"
#include "sql/types/key.h"
#include "transaction/types.h"

namespace tusker::sql {

inline constexpr ColumnId kNoColumn = std::numeric_limits<ColumnId>::max();

using ColumnList = std::span<const ColumnId>;

// Costs are nanoseconds for one run.
struct Estimate {
  double row_count = 1;
  double startup_cost = 0;  // Until the first row.
  double total_cost = 0;
};

// Absent if `bound` is null.
struct PlanExpression {
  BoundExpression* bound = nullptr;
  const CompiledExpression* compiled = nullptr;
};

struct KeyColumn {
  ColumnId column = kNoColumn;
  Representation representation = Representation::kInteger;
  KeyOrder order;
};

// Copies one field of a stored row to a slot.
struct FieldLoad {
  ColumnId column;
  uint16_t field;
  Representation representation;
  Value missing_value;
};

enum class PlanKind : uint8_t {
  kScan,
  kVirtualScan,
  kValues,
  kSetCall,
  kCteScan,
  kWorkTableScan,
  kFilter,
  kProject,
  kMaterialize,
  kNestedLoop,
  kHashJoin,
  kAggregate,
  kSort,
  kLimit,
  kAppend,
  kRecursiveUnion,
  kWindow,
  kLockRows,
  kModify,
};

struct PlanNode {
  PlanKind kind;
  uint32_t id = 0;  // Compiled. Below PlanTree::node_count.
  std::span<PlanNode*> inputs;
  Estimate estimate;

  template <typename Node>
  Node& As() {
    return static_cast<Node&>(*this);
  }
  template <typename Node>
  const Node& As() const {
    return static_cast<const Node&>(*this);
  }
};

template <PlanKind kNodeKind>
struct PlanNodeOf : PlanNode {
  PlanNodeOf() : PlanNode{kNodeKind} {}
};

// What one leading column of an index must be.
struct KeyCondition {
  enum class Match : uint8_t { kEqual, kIsNull, kInList, kInArray };

  Match match = Match::kEqual;
  std::span<PlanExpression> values;

  bool IsList() const { return match == Match::kInList || match == Match::kInArray; }
};

struct KeyBoundArm;

// Limits the index column after those with a KeyCondition. Each kind excludes NULL.
struct KeyBound {
  enum class Kind : uint8_t {
    kLess,
    kLessOrEqual,
    kGreater,
    kGreaterOrEqual,
    kEqual,
    kLikePattern,
    kNotNull,
    kEnclosing
  };
  Kind kind = Kind::kNotNull;
  PlanExpression value;
  // kEnclosing: the smallest range that contains all of these. It comes from an OR, such as that of a row
  // comparison, which a filter still has to test.
  std::span<KeyBoundArm> arms;
};

// Values for the next index columns, and a bound for the one after them.
struct KeyBoundArm {
  std::span<PlanExpression> prefix;
  KeyBound bound;
};

// A set of key ranges of one index.
struct KeyAccess {
  // The columns of an entry's key. `column` is kNoColumn for an expression.
  std::span<KeyColumn> key_parts;
  std::span<KeyCondition> conditions;
  std::span<KeyBound> bounds;
  bool is_backward = false;
  bool is_point = false;    // `conditions` give complete unique keys.
  bool is_by_ctid = false;  // The only condition has values of type tid, which contain the table's keys.

  template <typename Visit>
  void VisitExpressions(Visit visit) {
    for (KeyCondition& condition : conditions)
      std::for_each(condition.values.begin(), condition.values.end(), visit);
    for (KeyBound& bound : bounds) {
      if (bound.value.bound != nullptr) visit(bound.value);
      for (KeyBoundArm& arm : bound.arms) {
        std::for_each(arm.prefix.begin(), arm.prefix.end(), visit);
        visit(arm.bound.value);
      }
    }
  }
};

// Reads ranges of a table's tree or of a secondary index.
struct ScanNode : PlanNodeOf<PlanKind::kScan>, KeyAccess {
  const BoundFrom* from = nullptr;
  const Index* index = nullptr;  // Null for a table without a primary key, read in row id order.
  BoundExpression* index_condition = nullptr;  // For EXPLAIN: what `conditions` and `bounds` stand for.
  PlanExpression filter;
  ColumnId key_column = kNoColumn;  // Receives the table's key. Compiled: kNoColumn if nothing needs it.
  bool is_bulk = false;
  bool sorts_table_keys =
      false;  // A secondary index is read to its end, and the rows are fetched in key order.

  // Compiled. Key loads cover a prefix of the key, with kNoColumn for the parts to skip.
  std::span<KeyColumn> index_key_loads;
  std::span<KeyColumn> table_key_loads;
  std::span<FieldLoad> included_loads;
  std::span<FieldLoad> filter_loads;  // From the table's row, before the filter.
  std::span<FieldLoad> output_loads;  // From the table's row, after the filter.
  transaction::ColumnMask table_columns = 0;
  // The key is produced without reading the row, because the node above locks it and so finds out.
  bool skips_read = false;
  ColumnId version_column = kNoColumn;  // BoundFrom::version_column, if it is needed.

  bool IsSecondary() const { return index != nullptr && !index->is_primary; }
};

struct VirtualScanNode : PlanNodeOf<PlanKind::kVirtualScan> {
  const BoundFrom* from = nullptr;
  PlanExpression
      relation_oid;    // If present, a filter above keeps only rows about this relation. Uses no column.
  ColumnList columns;  // Compiled.
};

struct ValuesNode : PlanNodeOf<PlanKind::kValues> {
  ColumnId first_column = 0;
  uint32_t column_count = 0;
  uint32_t row_count = 1;
  std::span<PlanExpression> values;
};

struct SetCall {
  const BoundSetCall* call = nullptr;
  std::span<PlanExpression> arguments;
  std::span<const Type> argument_types;
  Type result_type;
};

// Runs set-returning functions in step, for each row of its input or, without an input, once.
struct SetCallNode : PlanNodeOf<PlanKind::kSetCall> {
  std::span<SetCall> calls;
  ColumnId ordinality_column = kNoColumn;
};

struct CtePlan {
  const BoundCte* cte = nullptr;
  uint32_t index = 0;  // In PlanTree::ctes.
  PlanNode* root = nullptr;
  ColumnList outputs;
  // Of a recursive CTE: the slot that changes with each iteration. Readers of the work table depend on it as
  // on an outer column.
  ColumnId iteration_column = kNoColumn;
  ColumnList outer_columns;    // Compiled.
  ColumnList tracked_columns;  // Compiled. As in BufferedInput.
  bool is_volatile = false;    // Compiled.
  // Compiled. It reads a correlated CTE that another reader may restart, so it cannot stay suspended.
  bool is_eager = false;
  bool is_compiled = false;
};

// Also for kWorkTableScan.
struct CteScanNode : PlanNodeOf<PlanKind::kCteScan> {
  const BoundFrom* from = nullptr;
  CtePlan* cte = nullptr;
};

struct FilterNode : PlanNodeOf<PlanKind::kFilter> {
  PlanExpression condition;
  bool is_one_time = false;  // Evaluated before the input is opened.
};

struct Projection {
  ColumnId column = 0;
  PlanExpression expression;
};

struct ProjectNode : PlanNodeOf<PlanKind::kProject> {
  std::span<Projection> projections;
};

// The columns that a node copies out of an input, and the outer columns on which they depend. The copies are
// reused for as long as the tracked columns keep their values.
struct BufferedInput {
  ColumnList columns;
  // The outer columns. Volatile rows must not be reused for another outer row with equal values, so they also
  // track the version of each: a slot that changes whenever the column is given a row's value.
  ColumnList tracked_columns;
};

struct MaterializeNode : PlanNodeOf<PlanKind::kMaterialize> {
  BufferedInput input;  // Compiled.
};

// kLeft keeps the unmatched rows of inputs[0], and kRight those of inputs[1].
enum class JoinType : uint8_t { kInner, kLeft, kSemi, kAnti, kRight, kFull };

struct JoinNode : PlanNode {
  JoinType type = JoinType::kInner;
  // If not empty, this is an outer join that yields each preserved row exactly once, and these are the
  // columns of the other side. Where none is needed, the preserved side replaces the join.
  ColumnList optional_columns;
};

// Opens inputs[1] for each row of inputs[0]. All conditions are inside inputs[1]. Not kRight or kFull.
struct NestedLoopNode : JoinNode {
  NestedLoopNode() : JoinNode{{PlanKind::kNestedLoop}} {}

  ColumnList inner_columns;    // Compiled.
  ColumnList version_columns;  // Compiled. Those that each outer row advances. See BufferedInput.
};

struct HashKey {
  PlanExpression probe;
  PlanExpression build;
  Representation representation = Representation::kInteger;
};

// Builds a table from inputs[1] and probes it with inputs[0]. Without keys, every pair is a candidate.
struct HashJoinNode : JoinNode {
  HashJoinNode() : JoinNode{{PlanKind::kHashJoin}} {}

  bool is_lookup = false;  // An inner join of one probe row, which is opened many times.
  std::span<HashKey> keys;
  PlanExpression condition;
  ColumnList probe_columns;  // Compiled.
  BufferedInput build;       // Compiled.
};

struct SortExpression {
  PlanExpression expression;
  int argument_index = -1;  // If not negative, the key is this argument, and `expression` is absent.
  Representation representation = Representation::kInteger;
  KeyOrder order;
};

struct AggregateCall {
  const Function* function = nullptr;
  ColumnId column = 0;
  Type result_type;
  std::span<PlanExpression> arguments;
  std::span<const Type> argument_types;
  PlanExpression filter;
  // If not empty, the arguments are sorted first. With `is_distinct`, the keys cover every argument.
  std::span<SortExpression> order;
  bool is_distinct = false;
  uint32_t state_offset = 0;  // Compiled.
};

// Produces one row per group: the aggregates, and the input's columns from the group's first row. Without
// keys there is exactly one group.
struct AggregateNode : PlanNodeOf<PlanKind::kAggregate> {
  std::span<KeyColumn> keys;
  std::span<AggregateCall> calls;
  bool is_hashed = false;  // Otherwise the rows of a group are adjacent. No call of a hashed node is sorted.

  double collected_bytes =
      0;  // An estimate for the states of all groups that keep every row, like array_agg's.

  // Compiled.
  ColumnList carried_columns;
  ColumnList input_columns;  // The carried ones, the keys, and those that the calls read.
  uint32_t state_bytes = 0;
};

struct SortNode : PlanNodeOf<PlanKind::kSort> {
  std::span<KeyColumn> keys;
  uint32_t presorted_count = 0;  // The input is already ordered by this many of the keys.
                                 // If `limit` is present, only offset + limit rows will be read.
  PlanExpression offset;
  PlanExpression limit;
  ColumnList columns;  // Compiled.
};

struct LimitNode : PlanNodeOf<PlanKind::kLimit> {
  PlanExpression offset;
  PlanExpression limit;
  std::span<KeyColumn> tie_keys;  // WITH TIES.
};

// Every input writes the same slots.
struct AppendNode : PlanNodeOf<PlanKind::kAppend> {};

// inputs[0] is the non-recursive term and inputs[1] the recursive one. Both write `columns`.
struct RecursiveUnionNode : PlanNodeOf<PlanKind::kRecursiveUnion> {
  const CtePlan* cte = nullptr;
  std::span<KeyColumn> columns;
};

struct WindowCall {
  const BoundWindowCall* call = nullptr;
  Type result_type;
  std::span<PlanExpression> arguments;
  std::span<const Type> argument_types;
  PlanExpression filter;
};

struct FrameEdge {
  const BoundFrameEdge* edge = nullptr;
  PlanExpression offset;
  PlanExpression range_limit;
};

// Its input is sorted by the partition keys and then by the order keys.
struct WindowNode : PlanNodeOf<PlanKind::kWindow> {
  const BoundWindow* window = nullptr;
  std::span<KeyColumn> partition_keys;
  std::span<KeyColumn> order_keys;
  FrameEdge start;
  FrameEdge end;
  std::span<WindowCall> calls;
  ColumnList columns;  // Compiled: those of the input.
};

// A table whose current row is locked. Its columns are then loaded from the locked version.
struct LockTarget {
  const BoundFrom* from = nullptr;
  ColumnId key_column = kNoColumn;
  transaction::RowLockMode mode = transaction::RowLockMode::kUpdate;
  RowLockWait wait = RowLockWait::kWait;
  // Those that decide its partners in the items without JoinItem::keeps_partner. A recheck finds no new
  // ones, so a change of one reruns the statement if that is possible.
  transaction::ColumnMask join_columns = 0;
  bool is_joined_by_version = false;    // Likewise, for its ctid.
  std::span<FieldLoad> loads;           // Compiled.
  ColumnId version_column = kNoColumn;  // Compiled, as in ScanNode.
};

// If a changed row no longer satisfies `condition`, the `columns` of its partner become NULL.
struct OuterJoinRecheck {
  PlanExpression condition;
  ColumnList columns;  // Compiled: only those that are needed.
};

struct RowLocks {
  std::span<LockTarget> targets;
  std::span<OuterJoinRecheck> outer_joins;  // Applied in this order, and before `recheck`.
  // Under READ COMMITTED, what a row that has changed since the snapshot must still satisfy.
  PlanExpression recheck;
  std::span<Projection> recomputed_columns;  // Of the input. They are computed again for such a row.
  // Compiled. The input is one lookup whose result nothing keeps, so the recheck also serves a snapshot
  // advance.
  bool is_single_lookup = false;
  ColumnList written_columns;  // Compiled: the slots of the input that the node overwrites.
};

struct LockRowsNode : PlanNodeOf<PlanKind::kLockRows> {
  RowLocks locks;
};

struct Assignments {
  std::span<const int> column_indexes;  // Ascending.
  std::span<PlanExpression> values;
};

// Applies a modification to each row of its input, and produces the target's new row.
struct ModifyNode : PlanNodeOf<PlanKind::kModify> {
  const BoundModification* modification = nullptr;
  bool is_outermost = false;  // Its row count is the statement's.
  // Compiled. The whole statement is an UPDATE of one key without RETURNING, and its reply is a function of
  // that row alone. See Transaction::ReplyEarly.
  bool can_reply_early = false;
  transaction::ColumnMask counter_columns = 0;  // Compiled. Not zero if such an UPDATE is an increment.
  // Compiled. A later increment could make such a condition false, so SERIALIZABLE locks the row.
  bool has_counter_condition = false;

  std::span<PlanExpression> row_sources;  // Parallel to those of `modification`.
  Assignments assignments;
  RowLocks locks;  // UPDATE and DELETE.
  Assignments conflict_assignments;
  PlanExpression insert_check;
  PlanExpression update_check;
  PlanExpression conflict_condition;
  std::span<FieldLoad> conflict_loads;  // Compiled: from the conflicting row.
};

// A subquery in an expression.
struct SubqueryPlan {
  const BoundExpression* expression = nullptr;
  PlanNode* root = nullptr;
  ColumnList outputs;
  bool is_volatile = false;
  ColumnList outer_columns;    // Compiled.
  ColumnList version_columns;  // Compiled. Those that each evaluation advances. See BufferedInput.
  bool is_compiled = false;    // False if nothing evaluates it.
};

struct PlanTree {
  PlanNode* root = nullptr;
  ColumnList outputs;
  std::span<SubqueryPlan*> subplans;
  std::span<CtePlan*> ctes;
  std::span<const ScanNode*> scans;
  uint32_t slot_count = 0;
  uint32_t cache_count = 0;
  uint32_t node_count = 0;
  bool is_modification = false;
  bool calls_routines = false;
  bool returns_rows = true;
};

}  // namespace tusker::sql
