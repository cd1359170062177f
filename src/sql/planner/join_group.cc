#include "sql/planner/join_group.h"

#include <absl/container/flat_hash_set.h>

#include "common/error.h"
#include "common/scoped_assignment.h"
#include "io/fiber.h"
#include "sql/catalog/virtual_table.h"
#include "sql/expression/expression_compiler.h"
#include "sql/planner/expression_analysis.h"
#include "sql/planner/from_planner.h"
#include "sql/planner/join_search.h"
#include "sql/planner/node_builders.h"
#include "sql/planner/postgresql_pull_up.h"
#include "sql/planner/pushdown.h"
#include "sql/planner/query_planner.h"
#include "sql/planner/selectivity.h"
#include "sql/planner/simplifier.h"

namespace tusker::sql {
namespace {

// A group with this many items absorbs no further subqueries.
constexpr size_t kMaxMergingItemCount = 20;

// Merging copies an output into each of its uses, which can multiply the size of expressions at every level.
constexpr int kMaxComputedDepth = 4;

bool HasComputedOutput(const BoundQuery& query) {
  return std::any_of(query.outputs.begin(), query.outputs.end(),
                     [](const BoundOutput& output) { return !output.expression->arguments.empty(); });
}

bool HasOnlyFromAndWhere(const BoundQuery& query) {
  return query.modification == nullptr && !query.is_grouped && query.windows.empty() &&
         query.set_calls.empty() && query.offset == nullptr;
}

bool IsSimpleQuery(const BoundQuery& query) {
  return HasOnlyFromAndWhere(query) && !query.is_distinct && query.order_by.empty() && query.limit == nullptr;
}

// Pins the literals, which are otherwise parameters of the plan.
BoundExpression* ReplaceLiteralsByConstants(PlanningContext& context, const BoundExpression& expression) {
  io::CheckStackDepth();
  if (expression.is_literal) {
    PinLiterals(context, expression);
    return MakeConstant(context.arena, expression.type, expression.value);
  }
  auto* copy = context.arena.New<BoundExpression>(expression);
  copy->arguments = context.arena.NewArray<BoundExpression*>(expression.arguments.size());
  for (size_t index = 0; index < expression.arguments.size(); ++index)
    copy->arguments[index] = ReplaceLiteralsByConstants(context, *expression.arguments[index]);
  return copy;
}

// Whether `output` is NULL, and evaluates no failing call, if the columns of its `query` are NULL.
bool IsStrictOutput(const BoundExpression& output, const BoundQuery& query) {
  ColumnSet columns;
  columns.AddColumnsOf(output);
  const auto is_unsafe = [&](const BoundExpression& node) {
    if (node.kind == ExpressionKind::kColumn)
      return std::ranges::binary_search(query.outer_columns, node.index);
    return IsSubquery(node) || (!node.arguments.empty() && node.kind != ExpressionKind::kCast &&
                                (node.kind != ExpressionKind::kFunction || !node.function->is_strict));
  };
  return !ContainsExpression(output, is_unsafe) && RejectsNulls(output, columns);
}

ColumnSet GetGroupOuterColumns(const JoinGroup& group) {
  ColumnSet columns;
  for (const BoundExpression* conjunct : group.conjuncts) columns.AddColumnsOf(*conjunct);
  for (const JoinItem& item : group.items) {
    columns.Add(item.outer_columns);
    for (const BoundExpression* condition : item.conditions) columns.AddColumnsOf(*condition);
  }
  columns.Remove(group.columns);
  return columns;
}

void AddItem(JoinGroup& group, JoinItem item) {
  if (group.items.size() == kMaxJoinItemCount) {
    ThrowError(sqlstate::kStatementTooComplex, "a query may join at most {} tables", kMaxJoinItemCount);
  }
  group.columns.Add(item.columns);
  group.items.push_back(std::move(item));
}

// The columns on which the partners depend that a recheck cannot keep.
ColumnSet GetReevaluatedColumns(const JoinGroup& group) {
  ColumnSet columns;
  std::vector<const JoinItem*> remaining;
  for (const JoinItem& item : group.items) remaining.push_back(&item);
  const auto add_if_reevaluated = [&](const JoinItem* item) {
    // A recheck may set the columns of a left join to NULL.
    if (item->keeps_partner && !item->has_row_without_scan &&
        (item->type != JoinType::kLeft || !item->columns.Intersects(columns)))
      return false;
    for (const ExpressionList* conjuncts : {&group.conjuncts, &group.pushed_conjuncts}) {
      for (const BoundExpression* conjunct : *conjuncts) {
        if (item->has_row_without_scan && item->columns.IsUsedBy(*conjunct)) columns.AddColumnsOf(*conjunct);
      }
    }
    columns.Add(item->outer_columns);
    for (const BoundExpression* condition : item->conditions) columns.AddColumnsOf(*condition);
    return true;
  };
  while (std::erase_if(remaining, add_if_reevaluated) > 0) {
  }
  return columns;
}

// An equality of two expressions that can stand for each other.
struct Equality {
  BoundExpression* left;
  BoundExpression* right;
};

std::optional<Equality> MatchEquality(BoundExpression* conjunct) {
  if (conjunct->kind != ExpressionKind::kFunction || conjunct->function->comparison != Comparison::kEqual ||
      IsVolatile(*conjunct)) {
    return std::nullopt;
  }
  return Equality{StripCasts(conjunct->arguments[0]), StripCasts(conjunct->arguments[1])};
}

// Replaces a = b by b = c if a = c for a constant c, so that each table can use an index on its own.
void PropagateConstants(PlanningContext& context, JoinGroup& group) {
  if (group.items.size() < 2) return;
  absl::flat_hash_map<ColumnId, BoundExpression*> constants;
  const auto is_own_column = [&](const BoundExpression* side) {
    return side->kind == ExpressionKind::kColumn && group.columns.Contains(side->index);
  };
  for (BoundExpression* conjunct : group.conjuncts) {
    const std::optional<ColumnComparison> match = MatchComparison(conjunct, group.columns);
    if (match && match->comparison == Comparison::kEqual && is_own_column(match->subject)) {
      constants.emplace(match->subject->index, match->operand);
    }
  }
  // Returns the column of `targets` that got a constant, with the constant.
  const auto substitute =
      [&](BoundExpression*& conjunct,
          const ColumnSet& targets) -> std::optional<std::pair<ColumnId, BoundExpression*>> {
    std::optional<Equality> equality = MatchEquality(conjunct);
    if (!equality || !is_own_column(equality->left) || !is_own_column(equality->right)) return std::nullopt;
    if (!constants.contains(equality->left->index)) std::swap(equality->left, equality->right);
    if (!constants.contains(equality->left->index) || constants.contains(equality->right->index) ||
        !targets.Contains(equality->right->index)) {
      return std::nullopt;
    }
    BoundExpression* constant = constants[equality->left->index];
    conjunct = context.MakeCall(conjunct->function, oid::kBool, {equality->right, constant});
    return std::pair(equality->right->index, constant);
  };
  for (size_t known_count = 0; known_count < constants.size();) {
    known_count = constants.size();
    for (BoundExpression*& conjunct : group.conjuncts) {
      if (const auto derived = substitute(conjunct, group.columns)) constants.insert(*derived);
    }
  }
  // A join condition may use the constants, but it does not hold for the group's rows and so gives no new
  // ones.
  for (JoinItem& item : group.items) {
    for (BoundExpression*& condition : item.conditions) substitute(condition, item.columns);
  }
}

// Makes a left join inner if a condition above it discards the rows that it pads with NULLs.
void ReduceOuterJoins(JoinGroup& group, const ExpressionList& enclosing_conditions) {
  for (size_t index = 0; index < group.items.size(); ++index) {
    JoinItem& item = group.items[index];
    if (item.type != JoinType::kLeft || group.items.size() + item.group->items.size() > kMaxJoinItemCount)
      continue;
    const auto rejects = [&](const BoundExpression* conjunct) {
      return RejectsNulls(*conjunct, item.columns);
    };
    if (std::none_of(group.conjuncts.begin(), group.conjuncts.end(), rejects) &&
        std::none_of(enclosing_conditions.begin(), enclosing_conditions.end(), rejects)) {
      continue;
    }
    const JoinItem removed = std::move(item);
    group.items.erase(group.items.begin() + static_cast<ptrdiff_t>(index));
    for (JoinItem& nested : removed.group->items) group.items.push_back(std::move(nested));
    group.conjuncts.insert(group.conjuncts.end(), removed.conditions.begin(), removed.conditions.end());
    group.conjuncts.insert(group.conjuncts.end(), removed.group->conjuncts.begin(),
                           removed.group->conjuncts.end());
    return ReduceOuterJoins(group, enclosing_conditions);
  }
}

bool ContainsLockingClause(BoundQuery& query) {
  io::CheckStackDepth();
  bool is_found = query.has_locking_clause;
  VisitFromItems(query.from, [&](BoundFrom& item) {
    is_found = is_found || (item.kind == FromKind::kSubquery && ContainsLockingClause(*item.query));
  });
  return is_found;
}

// A join condition inside such a subquery would test the versions that its rows have before they are locked.
bool LocksOwnRows(const BoundFrom& from) {
  BoundQuery* query = FindInlinedQuery(from);
  return query != nullptr && ContainsLockingClause(*query);
}

// A subquery is planned once, before the join search. It becomes lateral if a table with few selected rows
// joins it on an indexed column, so that each of those rows does a lookup. Returns that equality, or null.
const BoundExpression* FindLookupCondition(PlanningContext& context, const JoinGroup& group,
                                           const JoinItem& item, const ExpressionList& conditions) {
  constexpr double kMinValuesPerLookup = 10;
  if (LocksOwnRows(*item.subquery)) return nullptr;
  for (BoundExpression* conjunct : conditions) {
    const std::optional<ColumnComparison> match = MatchComparison(conjunct, item.columns);
    if (!match || match->comparison != Comparison::kEqual ||
        match->subject->kind != ExpressionKind::kColumn || match->operand->kind != ExpressionKind::kColumn) {
      continue;
    }
    const auto outer = std::find_if(group.items.begin(), group.items.end(), [&](const JoinItem& other) {
      return other.table != nullptr && other.columns.Contains(match->operand->index);
    });
    if (outer == group.items.end()) continue;
    ExpressionList filters;
    std::copy_if(group.conjuncts.begin(), group.conjuncts.end(), std::back_inserter(filters),
                 [&](const BoundExpression* filter) { return outer->columns.ContainsColumnsOf(*filter); });
    const double lookup_count =
        outer->table->row_count * EstimateSelectivity(context, filters, outer->columns);
    if (lookup_count * kMinValuesPerLookup <
        EstimateIndexedValueCount(context, *item.subquery, match->subject->index))
      return conjunct;
  }
  return nullptr;
}

// Drivers describe one table at a time, which should not cost a listing of all.
void RestrictVirtualScan(const JoinGroup& group, const JoinItem& item) {
  auto& scan = item.plan->As<VirtualScanNode>();
  for (BoundExpression* conjunct : group.conjuncts) {
    const std::optional<ColumnComparison> match = MatchComparison(conjunct, item.columns);
    if (match && match->comparison == Comparison::kEqual && match->subject->kind == ExpressionKind::kColumn &&
        IsRelationColumn(*scan.from->table, match->subject->index - scan.from->first_column) &&
        ColumnSet().ContainsColumnsOf(*match->operand) && !ContainsExpression(*match->operand, IsSubquery)) {
      scan.relation_oid.bound = match->operand;
    }
  }
}

// Whether a join condition or a lateral item is volatile. The other volatile items are materialized.
bool HasVolatileJoin(const BoundFrom& from) {
  io::CheckStackDepth();
  const auto is_volatile = [](const BoundExpression* expression) {
    return expression != nullptr && IsVolatile(*expression);
  };
  if (from.kind == FromKind::kJoin)
    return is_volatile(from.condition) || HasVolatileJoin(*from.left) || HasVolatileJoin(*from.right);
  if (!from.is_lateral) return false;
  return (from.query != nullptr && IsVolatile(*from.query)) ||
         std::ranges::any_of(from.values, is_volatile) ||
         std::ranges::any_of(from.calls, [&](const BoundSetCall& call) {
           return (call.function != nullptr && call.function->volatility == Volatility::kVolatile) ||
                  std::ranges::any_of(call.arguments, is_volatile);
         });
}

class GroupBuilder {
 public:
  GroupBuilder(PlanningContext& context, const BoundQuery& query)
      : context_(context),
        can_lock_rows_(HasOnlyFromAndWhere(query) && !query.is_distinct && query.distinct_on_count == 0),
        may_recheck_rows_(
            context.statement.has_row_locks ||
            (query.modification != nullptr && query.modification->kind != ModificationKind::kInsert)) {}

  JoinGroup Build(BoundQuery& query) {
    JoinGroup group;
    AddQuery(group, query, Position::kOutermost);
    Complete(group, {}, &query);
    group.locked_tables = std::move(locked_tables_);
    return group;
  }

 private:
  enum class Position : uint8_t { kOutermost, kInSemiJoin, kNullable };

  void AddQuery(JoinGroup& group, BoundQuery& query, Position position) {
    AddQuery(group, query, query.where, position);
  }

  void AddQuery(JoinGroup& group, BoundQuery& query, BoundExpression* where, Position position) {
    const ScopedAssignment<const BoundQuery*> current_query(query_, &query);
    const ScopedAssignment<const BoundFrom*> outer_join(outer_join_, nullptr);
    ReduceFullJoins(query);
    if (query.from != nullptr) AddFrom(group, *query.from, position);
    AddCondition(group, where);
  }

  void AddFrom(JoinGroup& group, const BoundFrom& from, Position position) {
    io::CheckStackDepth();
    if (from.kind == FromKind::kJoin) {
      ++join_depth_;
      AddJoin(group, from, position);
      --join_depth_;
      return;
    }
    BoundQuery* query = FindInlinedQuery(from);
    const bool is_scan =
        may_recheck_rows_ && IsScanInPostgresql(from, *query_, outer_join_, *context_.statement.catalog);
    // A recheck would compute the outputs of a merged subquery from the changed row.
    if (query != nullptr && (!is_scan || query->outer_columns.empty()) &&
        CanMerge(group, *query, from.first_column, position)) {
      const int computed_count = HasComputedOutput(*query) ? 1 : 0;
      computed_depth_ += computed_count;
      const size_t first_item_index = group.items.size();
      AddQuery(group, *query, position);
      computed_depth_ -= computed_count;
      // PostgreSQL may not merge a lateral subquery that has such an item.
      for (JoinItem& merged : std::span(group.items).subspan(first_item_index)) {
        merged.keeps_partner &= !from.is_lateral || merged.type == JoinType::kInner;
        merged.has_row_without_scan &= !is_scan;
      }
      for (uint32_t index = 0; index < from.column_count; ++index) {
        context_.substitutions[from.first_column + index] = {query->outputs[index].expression};
      }
      return;
    }
    // So that a recheck computes the only row again.
    if (from.kind == FromKind::kValues && may_recheck_rows_ && !is_scan && position == Position::kOutermost &&
        !query_->outer_columns.empty() && computed_depth_ < kMaxComputedDepth) {
      for (uint32_t index = 0; index < from.column_count; ++index)
        context_.substitutions[from.first_column + index] = {from.values[index]};
      return;
    }
    JoinItem item;
    item.columns.AddRange(from.first_column, from.column_count);
    if (from.kind == FromKind::kTable && from.table->kind == TableKind::kTable) {
      item.table = &context_.GetTableSource(from);
      item.columns = item.table->columns;
      if (from.lock_strength != RowLockStrength::kNone) locked_tables_.push_back(item.table);
    } else if (query != nullptr || from.kind == FromKind::kSetOperation) {
      item.subquery = &from;
      for (const BoundQuery* nested : {query, from.left_query, from.right_query}) {
        if (nested != nullptr) item.outer_columns.Add(GetOuterColumns(context_, *nested));
      }
    } else {
      item.plan = PlanLeafItem(context_, from, item.outer_columns);
    }
    item.keeps_partner = item.outer_columns.IsEmpty() || is_scan;
    item.has_row_without_scan = may_recheck_rows_ && !is_scan && HasRowWithoutScan(from);
    AddItem(group, std::move(item));
  }

  bool CanMerge(const JoinGroup& group, BoundQuery& query, ColumnId first_column, Position position) const {
    if (!IsSimpleQuery(query) || group.items.size() >= kMaxMergingItemCount) return false;
    if (computed_depth_ == kMaxComputedDepth && HasComputedOutput(query)) return false;
    // Its rows are locked before they are joined, so the join sees their newest versions.
    if (query.has_locking_clause) return false;
    if (query.has_row_locks && (position != Position::kOutermost || !can_lock_rows_)) return false;
    if (query.where != nullptr && IsVolatile(*query.where)) return false;
    // Every row of the join's other side must meet the same rows of the subquery.
    if (join_depth_ > 0 && query.from != nullptr && HasVolatileJoin(*query.from)) return false;
    // Its items could otherwise be joined in an order that repeats a volatile one for the same outer row.
    if (!query.outer_columns.empty() && IsVolatile(query)) return false;
    for (uint32_t index = 0; index < query.visible_count; ++index) {
      const BoundExpression& output = *query.outputs[index].expression;
      if (IsVolatile(output)) return false;
      // A recheck keeps the row of a lateral subquery only if that is merged.
      if (may_recheck_rows_ && !query.outer_columns.empty() && IsStrictOutput(output, query)) continue;
      // Only a column of the subquery's own tables becomes NULL when an outer join finds no match.
      if (position == Position::kNullable && context_.statement.columns[first_column + index].is_referenced &&
          (output.kind != ExpressionKind::kColumn ||
           std::binary_search(query.outer_columns.begin(), query.outer_columns.end(), output.index))) {
        return false;
      }
    }
    return true;
  }

  void AddJoin(JoinGroup& group, const BoundFrom& join, Position position) {
    const ScopedAssignment outer_join(outer_join_, join.join_kind == JoinKind::kInner ? outer_join_ : &join);
    if (join.join_kind == JoinKind::kFull) return AddFullJoin(group, join);
    if (join.join_kind == JoinKind::kInner) {
      AddFrom(group, *join.left, position);
      AddFrom(group, *join.right, position);
      return AddCondition(group, join.condition);
    }
    const bool is_left = join.join_kind == JoinKind::kLeft;
    AddFrom(group, is_left ? *join.left : *join.right, position);
    JoinItem item{.type = JoinType::kLeft, .group = std::make_unique<JoinGroup>()};
    AddFrom(*item.group, is_left ? *join.right : *join.left, Position::kNullable);
    SplitConjuncts(Simplify(context_, join.condition), item.conditions);
    AddNestedGroup(group, std::move(item));
    JoinItem& added = group.items.back();
    added.keeps_partner =
        added.outer_columns.IsEmpty() || std::ranges::all_of(added.group->items, [](const JoinItem& nested) {
          return nested.type == JoinType::kInner && nested.keeps_partner;
        });
  }

  void AddFullJoin(JoinGroup& group, const BoundFrom& join) {
    JoinGroup left;
    JoinGroup right;
    AddFrom(left, *join.left, Position::kNullable);
    AddFrom(right, *join.right, Position::kNullable);
    ExpressionList conditions;
    SplitConjuncts(Simplify(context_, join.condition), conditions);
    JoinItem item;
    for (JoinGroup* side : {&left, &right}) {
      Complete(*side, {});
      item.columns.Add(side->columns);
      item.outer_columns.Add(GetGroupOuterColumns(*side));
    }
    for (const BoundExpression* condition : conditions) item.outer_columns.AddColumnsOf(*condition);
    item.outer_columns.Remove(item.columns);
    item.plan = PlanFullJoin(context_, left, right, conditions);
    item.keeps_partner = item.outer_columns.IsEmpty();
    AddItem(group, std::move(item));
  }

  // The conjuncts of the nested group that read outer columns become join conditions.
  static void AddNestedGroup(JoinGroup& group, JoinItem item) {
    item.columns = item.group->columns;
    std::erase_if(item.group->conjuncts, [&](BoundExpression* conjunct) {
      const bool is_correlated = !item.columns.ContainsColumnsOf(*conjunct);
      if (is_correlated) item.conditions.push_back(conjunct);
      return is_correlated;
    });
    item.outer_columns = GetGroupOuterColumns(*item.group);
    item.has_row_without_scan = item.type != JoinType::kAnti &&
                                std::ranges::any_of(item.group->items, &JoinItem::has_row_without_scan);
    AddItem(group, std::move(item));
  }

  void AddCondition(JoinGroup& group, BoundExpression* condition) {
    ExpressionList conjuncts;
    SplitConjuncts(condition, conjuncts);
    const ExpressionList written_conjuncts = ListWrittenConjuncts(condition);
    const absl::flat_hash_set<const BoundExpression*> written(written_conjuncts.begin(),
                                                              written_conjuncts.end());
    for (BoundExpression* conjunct : conjuncts) {
      const bool is_written_conjunct = written.contains(conjunct);
      if (group.items.size() >= kMaxMergingItemCount ||
          !TryAddSemiJoin(group, *conjunct, is_written_conjunct)) {
        SplitConjuncts(Simplify(context_, conjunct), group.conjuncts);
      }
    }
  }

  bool TryAddSemiJoin(JoinGroup& group, const BoundExpression& conjunct, bool is_written_conjunct) {
    const bool is_negated = conjunct.kind == ExpressionKind::kNot;
    const BoundExpression& test = is_negated ? *conjunct.arguments[0] : conjunct;
    const bool is_exists = test.kind == ExpressionKind::kExists;
    if (!is_exists && (is_negated || test.kind != ExpressionKind::kAnySubquery)) return false;
    BoundQuery& query = *test.subquery;
    if (context_.planned_subqueries.contains(&query)) return false;
    if (may_recheck_rows_ && is_exists && query.limit != nullptr && !FindKnownValue(query.limit) &&
        !ContainsExpression(*query.limit, IsSubquery) && ColumnSet().ContainsColumnsOf(*query.limit)) {
      query.limit = Simplify(context_, ReplaceLiteralsByConstants(context_, *query.limit));
    }
    JoinItem item{.type = is_negated ? JoinType::kAnti : JoinType::kSemi,
                  .group = std::make_unique<JoinGroup>()};
    const bool is_join_in_postgresql =
        may_recheck_rows_ && is_written_conjunct && IsJoinInPostgresql(conjunct, *query_);
    // Only a join keeps the partner of a changed row.
    if (IsVolatile(test) && (is_exists || !is_join_in_postgresql)) return false;
    if (is_exists) {
      if (!IsPlainExistsQuery(query) || !GetOuterColumns(context_, query).Intersects(group.columns) ||
          !IgnoreLimit(query)) {
        return false;
      }
      BoundExpression* where =
          is_join_in_postgresql && !is_negated ? HoistSemiJoins(group, query) : query.where;
      AddQuery(*item.group, query, where, Position::kInSemiJoin);
    } else {
      const ExpressionList outputs = AddSemiJoinInput(*item.group, query);
      for (size_t index = 0; index < test.arguments.size(); ++index) {
        item.conditions.push_back(context_.MakeCall(
            test.functions[index], oid::kBool, {Simplify(context_, test.arguments[index]), outputs[index]}));
      }
    }
    AddNestedGroup(group, std::move(item));
    JoinItem& added = group.items.back();
    // An anti-join has no partner, so nothing inside it is evaluated again.
    added.keeps_partner = is_join_in_postgresql && (is_negated || added.outer_columns.IsEmpty());
    return true;
  }

  // As PostgreSQL does, adds to `group` the subqueries in the WHERE of the EXISTS `query` that read none of
  // its own columns. Returns the rest of that WHERE.
  BoundExpression* HoistSemiJoins(JoinGroup& group, const BoundQuery& query) {
    ColumnSet outer_columns;
    outer_columns.Add(query.outer_columns);
    ExpressionList conjuncts = ListWrittenConjuncts(query.where);
    std::erase_if(conjuncts, [&](const BoundExpression* conjunct) {
      return group.items.size() < kMaxMergingItemCount && outer_columns.ContainsColumnsOf(*conjunct) &&
             IsJoinInPostgresql(*conjunct, *query_) && TryAddSemiJoin(group, *conjunct, true);
    });
    return MakeConjunction(context_.arena, conjuncts);
  }

  // Whether the LIMIT of an EXISTS, if any, lets a row through.
  bool IgnoreLimit(const BoundQuery& query) {
    if (query.limit == nullptr) return true;
    const std::optional<Value> limit = FindKnownValue(query.limit);
    if (limit) PinLiterals(context_, *query.limit);
    return limit && (limit->IsNull() || limit->GetInteger() > 0);
  }

  // Returns the expressions for the outputs of `query`.
  ExpressionList AddSemiJoinInput(JoinGroup& group, BoundQuery& query) {
    ExpressionList outputs;
    if (IsSimpleQuery(query) && !query.has_row_locks && !query.has_locking_clause && !IsVolatile(query)) {
      AddQuery(group, query, Position::kInSemiJoin);
      for (const BoundOutput& output : query.outputs)
        outputs.push_back(Simplify(context_, output.expression));
      return outputs;
    }
    JoinItem item{.outer_columns = GetOuterColumns(context_, query)};
    const auto first_column = static_cast<ColumnId>(context_.statement.columns.size());
    for (const BoundOutput& output : query.outputs.first(query.visible_count)) {
      outputs.push_back(
          context_.MakeColumnReference(context_.statement.AddColumn(output.name, output.expression->type)));
    }
    item.columns.AddRange(first_column, query.visible_count);
    item.plan = AddMaterialize(context_, PlanQueryInto(context_, query, first_column));
    AddItem(group, std::move(item));
    return outputs;
  }

  // `conditions` are those under which the enclosing group joins this one. `consumer`, if not null, is the
  // query whose outermost group it is.
  void Complete(JoinGroup& group, const ExpressionList& conditions, const BoundQuery* consumer = nullptr) {
    io::CheckStackDepth();
    ReduceOuterJoins(group, conditions);
    DeriveConditionsFromDisjunctions(context_, group);
    PropagateConstants(context_, group);
    for (JoinItem& item : group.items) {
      ColumnSet other_columns = group.columns;
      other_columns.Remove(item.columns);
      if (item.group != nullptr) {
        // A lateral subquery runs for each outer row anyway. With the join conditions inside, it can use an
        // index or a hash table.
        const bool has_lateral_subquery =
            std::any_of(item.group->items.begin(), item.group->items.end(), [&](const JoinItem& nested) {
              return nested.subquery != nullptr &&
                     (nested.outer_columns.Intersects(other_columns) ||
                      FindLookupCondition(context_, group, nested, item.conditions) != nullptr);
            });
        std::erase_if(item.conditions, [&](BoundExpression* condition) {
          if (!has_lateral_subquery && other_columns.IsUsedBy(*condition)) return false;
          item.group->conjuncts.push_back(condition);
          item.outer_columns.AddColumnsOf(*condition);
          return true;
        });
        item.outer_columns.Remove(item.columns);
        Complete(*item.group, item.conditions);
      }
      if (item.plan != nullptr && item.plan->kind == PlanKind::kVirtualScan) RestrictVirtualScan(group, item);
      if (item.subquery == nullptr) continue;
      const BoundExpression* lookup = FindLookupCondition(context_, group, item, group.conjuncts);
      const bool locks_own_rows = LocksOwnRows(*item.subquery);
      for (const JoinItem& other : group.items) {
        if (!locks_own_rows && item.outer_columns.Intersects(other.columns))
          other_columns.Remove(other.columns);
      }
      std::erase_if(group.conjuncts, [&](BoundExpression* conjunct) {
        const bool is_pushed = item.columns.IsUsedBy(*conjunct) &&
                               (!other_columns.IsUsedBy(*conjunct) || conjunct == lookup) &&
                               TryPushCondition(context_, *item.subquery, conjunct);
        if (!is_pushed) return false;
        item.outer_columns.AddColumnsOf(*conjunct);
        group.pushed_conjuncts.push_back(conjunct);
        return true;
      });
      item.outer_columns.Remove(item.columns);
      for (BoundExpression* conjunct : group.conjuncts) LimitByRowNumber(context_, item, conjunct);
      if (consumer != nullptr && group.items.size() == 1 && group.conjuncts.empty())
        PushLimit(context_, *consumer, *item.subquery);
      item.plan = PlanSubqueryItem(context_, *std::exchange(item.subquery, nullptr));
    }
    const auto can_be_first = [&](const JoinItem& item) {
      return item.type == JoinType::kInner && !item.outer_columns.Intersects(group.columns);
    };
    if (std::none_of(group.items.begin(), group.items.end(), can_be_first))
      AddItem(group, {.plan = MakeSingleRow(context_), .keeps_partner = true});
  }

  PlanningContext& context_;
  const bool can_lock_rows_;  // A row of the query is still a row of its tables.
  const bool may_recheck_rows_;
  const BoundQuery* query_ = nullptr;  // Whose FROM or WHERE is being added.
  const BoundFrom* outer_join_ =
      nullptr;  // The innermost one of `query_` around the item that is being added.
  std::vector<const TableSource*> locked_tables_;
  int join_depth_ = 0;      // How many joins enclose the item that is being added.
  int computed_depth_ = 0;  // How many of the subqueries that are being merged have computed outputs.
};

transaction::RowLockMode GetLockMode(RowLockStrength strength) {
  switch (strength) {
    case RowLockStrength::kKeyShare:
      return transaction::RowLockMode::kKeyShare;
    case RowLockStrength::kShare:
      return transaction::RowLockMode::kShare;
    case RowLockStrength::kNoKeyUpdate:
      return transaction::RowLockMode::kNoKeyUpdate;
    default:
      return transaction::RowLockMode::kUpdate;
  }
}

void AddConditionsThatUse(const ColumnSet& columns, const ExpressionList& conditions,
                          ExpressionList& output) {
  std::ranges::copy_if(conditions, std::back_inserter(output),
                       [&](const BoundExpression* condition) { return columns.IsUsedBy(*condition); });
}

// Returns the conditions of `group` that depend on `changed_columns`. Adds the left joins that do to
// `outer_joins`, and their columns to `changed_columns`. As in PostgreSQL, the new version of a row is paired
// with the same rows of the other items, so an anti-join has none to test.
ExpressionList ListRechecks(PlanningContext& context, const JoinGroup& group, ColumnSet& changed_columns,
                            std::vector<OuterJoinRecheck>& outer_joins) {
  io::CheckStackDepth();
  ExpressionList conditions;
  for (const JoinItem& item : group.items) {
    if (item.type != JoinType::kLeft && item.type != JoinType::kSemi) continue;
    ExpressionList item_conditions = ListRechecks(context, *item.group, changed_columns, outer_joins);
    AddConditionsThatUse(changed_columns, item.conditions, item_conditions);
    if (item.type == JoinType::kSemi) {
      conditions.insert(conditions.end(), item_conditions.begin(), item_conditions.end());
    } else if (!item_conditions.empty()) {
      outer_joins.push_back(
          {{context.MakeCondition(item_conditions)}, context.CopyArray(item.columns.ToVector())});
      changed_columns.Add(item.columns);
    }
  }
  ExpressionList conjuncts;
  AddConditionsThatUse(changed_columns, group.conjuncts, conjuncts);
  AddConditionsThatUse(changed_columns, group.pushed_conjuncts, conjuncts);
  conjuncts.insert(conjuncts.end(), conditions.begin(), conditions.end());
  return conjuncts;
}

}  // namespace

JoinGroup MakeJoinGroup(PlanningContext& context, BoundQuery& query) {
  return GroupBuilder(context, query).Build(query);
}

RowLocks MakeRowLocks(PlanningContext& context, const JoinGroup& group,
                      const std::vector<const TableSource*>& tables) {
  RowLocks locks;
  ColumnSet columns;
  std::vector<LockTarget> targets;
  for (const TableSource* table : tables) {
    columns.Add(table->columns);
    targets.push_back(
        {table->from, table->key_column, GetLockMode(table->from->lock_strength), table->from->lock_wait});
  }
  const ColumnSet join_columns = GetReevaluatedColumns(group);
  for (LockTarget& target : targets) {
    target.is_joined_by_version = join_columns.Contains(target.from->version_column.value_or(kNoColumn));
    for (size_t index = 0; index < target.from->column_count; ++index) {
      if (join_columns.Contains(target.from->first_column + index))
        target.join_columns |= transaction::GetColumnBit(index);
    }
  }
  locks.targets = context.CopyArray(targets);
  std::vector<OuterJoinRecheck> outer_joins;
  locks.recheck.bound = context.MakeCondition(ListRechecks(context, group, columns, outer_joins));
  for (const TableSource* table : tables) {
    locks.recheck.bound = context.GuardWithPolicies(*table, locks.recheck.bound);
    for (OuterJoinRecheck& join : outer_joins)
      join.condition.bound = context.GuardWithPolicies(*table, join.condition.bound);
  }
  locks.outer_joins = context.CopyArray(outer_joins);
  return locks;
}

}  // namespace tusker::sql
