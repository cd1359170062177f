#include "sql/planner/access_path.h"

#include "sql/expression/expression_compiler.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/datetime_bounds.h"
#include "sql/planner/expression_analysis.h"
#include "sql/planner/node_builders.h"
#include "sql/planner/selectivity.h"

namespace tusker::sql {
namespace {

using Match = KeyCondition::Match;

// A scan of at least this many rows reads ahead, and leaves the cache alone.
constexpr double kMinBulkRowCount = 50'000;
// From here on, enough rows share pages for sorting their keys to pay.
constexpr double kMinSortedFetchCount = 2000;
constexpr size_t kMaxOptionalConditionCount = 32;
// That the parameters switch an optional condition off.
constexpr double kUnrestrictedProbability = 0.01;
constexpr size_t kMaxUnionBranchCount = 100'000;

// A conjunct in the form that an index can evaluate.
struct Restriction {
  BoundExpression* conjunct;
  BoundExpression* subject = nullptr;  // Null if no index can.
  std::optional<AccessPath::Condition> condition;
  KeyBound bound;  // Without `condition`.
};

std::optional<KeyBound::Kind> GetBoundKind(Comparison comparison) {
  switch (comparison) {
    case Comparison::kLess:
      return KeyBound::Kind::kLess;
    case Comparison::kLessOrEqual:
      return KeyBound::Kind::kLessOrEqual;
    case Comparison::kGreater:
      return KeyBound::Kind::kGreater;
    case Comparison::kGreaterOrEqual:
      return KeyBound::Kind::kGreaterOrEqual;
    default:
      return std::nullopt;
  }
}

// A pattern that is known to start with a wildcard has no prefix. A literal is pinned then, so that patterns
// with a prefix get another plan.
bool MayHavePrefix(PlanningContext& context, BoundExpression* pattern) {
  const Value value = FindKnownValue(pattern).value_or(Value());
  if (value.IsNull() || !(value.GetBytes().starts_with('%') || value.GetBytes().starts_with('_')))
    return true;
  PinLiterals(context, *pattern);
  return false;
}

Restriction AnalyzeConjunct(PlanningContext& context, const ColumnSet& columns, BoundExpression* conjunct) {
  if (const std::optional<ColumnComparison> comparison = MatchComparison(conjunct, columns)) {
    if (comparison->comparison == Comparison::kEqual) {
      return {conjunct, comparison->subject, {{Match::kEqual, {comparison->operand}}}};
    }
    const std::optional<KeyBound::Kind> kind = GetBoundKind(comparison->comparison);
    return kind ? Restriction{conjunct, comparison->subject, {}, {*kind, {comparison->operand}}}
                : Restriction{conjunct};
  }
  const auto equal_to = [&](BoundExpression* subject, bool value) {
    BoundExpression* constant = MakeConstant(context.arena, oid::kBool, Value::FromBool(value));
    return Restriction{conjunct, subject, {{Match::kEqual, {constant}}}};
  };
  if (conjunct->kind == ExpressionKind::kColumn) return equal_to(conjunct, true);
  if (conjunct->arguments.empty() || IsVolatile(*conjunct)) return {conjunct};
  BoundExpression* subject = StripCasts(conjunct->arguments[0]);
  const ExpressionList operands(conjunct->arguments.begin() + 1, conjunct->arguments.end());
  for (const BoundExpression* operand : operands) {
    if (columns.IsUsedBy(*operand)) return {conjunct};
  }
  switch (conjunct->kind) {
    case ExpressionKind::kNot:
    case ExpressionKind::kIsFalse:
      return subject->kind == ExpressionKind::kColumn ? equal_to(subject, false) : Restriction{conjunct};
    case ExpressionKind::kIsNull:
      return {conjunct, subject, {{Match::kIsNull, {}}}};
    case ExpressionKind::kIsNotNull:
      return {conjunct, subject, {}, {KeyBound::Kind::kNotNull}};
    case ExpressionKind::kInList:
    case ExpressionKind::kAnyArray:
      if (conjunct->function->comparison != Comparison::kEqual) return {conjunct};
      return {conjunct,
              subject,
              {{conjunct->kind == ExpressionKind::kInList ? Match::kInList : Match::kInArray, operands}}};
    case ExpressionKind::kFunction:
      if (conjunct->function->name != "~~" || GetRepresentation(subject->type.oid) != Representation::kText)
        break;
      return {conjunct, subject, {}, {KeyBound::Kind::kLikePattern, {operands[0]}}};
    default:
      break;
  }
  return {conjunct};
}

BoundExpression* MakeDisjunction(PlanningContext& context, const ExpressionList& arms) {
  return arms.size() == 1 ? arms[0] : MakeExpression(context.arena, ExpressionKind::kOr, oid::kBool, arms);
}

bool IsSingleValue(const AccessPath::Condition& condition) {
  return condition.match == Match::kEqual || condition.match == Match::kIsNull;
}

class AccessPlanner {
 public:
  AccessPlanner(PlanningContext& context, const TableSource& table, const ExpressionList& conjuncts)
      : context_(context), table_(table), conjuncts_(conjuncts) {
    for (BoundExpression* conjunct : conjuncts)
      restrictions_.push_back(AnalyzeConjunct(context, table.columns, conjunct));
    row_count_ = table.row_count * EstimateSelectivity(context, conjuncts, table.columns);
  }

  std::optional<AccessPath> ChooseIndex(std::span<const BoundSortKey> order, double fraction) {
    std::optional<AccessPath> best;
    for (const IndexSource& index : table_.indexes) {
      std::optional<AccessPath> path = MatchIndex(index);
      if (!path || !ChooseDirection(*path, order)) continue;
      EstimatePath(*path);
      // One lookup beats any range that statistics promise to be as short.
      const auto get_rank = [&](const AccessPath& candidate) {
        return std::pair(!candidate.is_single_row, cost::GetPartialCost(candidate.estimate, fraction));
      };
      if (!best || get_rank(*path) < get_rank(*best)) best = std::move(path);
    }
    return best;
  }

  // Tries to read the arms of an OR through separate index ranges.
  void ConsiderUnions(AccessPath& best) {
    for (size_t index = 0; index < conjuncts_.size() && !best.is_single_row; ++index) {
      const BoundExpression& disjunction = *conjuncts_[index];
      if (disjunction.kind != ExpressionKind::kOr || disjunction.arguments.size() > kMaxUnionBranchCount ||
          std::any_of(conjuncts_.begin(), conjuncts_.end(),
                      [](auto* conjunct) { return IsVolatile(*conjunct); })) {
        continue;
      }
      AccessPath path{.table = &table_};
      double total_cost = cost::kHashSetup;
      for (BoundExpression* arm : disjunction.arguments) {
        ExpressionList conjuncts = GetConjunctsWithout(index);
        SplitConjuncts(arm, conjuncts);
        const AccessPath& branch =
            path.branches.emplace_back(*AccessPlanner(context_, table_, conjuncts).ChooseIndex({}, 1));
        total_cost += branch.estimate.total_cost + branch.estimate.row_count * cost::kHashInsert;
        if (total_cost >= best.estimate.total_cost) break;
      }
      path.estimate = {row_count_, total_cost, total_cost};
      if (total_cost < best.estimate.total_cost) best = std::move(path);
    }
  }

  // In `$1 IS NULL OR column = $1`, the parameter decides whether an index can help. Plans both cases.
  void ConsiderOptionalConditions(AccessPath& best) {
    std::optional<AccessPath> chosen;
    ExpressionList other_conjuncts;
    for (size_t index = 0; index < conjuncts_.size() && conjuncts_.size() <= kMaxOptionalConditionCount;
         ++index) {
      if (conjuncts_[index]->kind != ExpressionKind::kOr) continue;
      ExpressionList guards;
      ExpressionList arms;
      for (BoundExpression* arm : conjuncts_[index]->arguments)
        (IsRowIndependent(*arm) ? guards : arms).push_back(arm);
      if (guards.empty() || arms.empty()) continue;
      ExpressionList conjuncts = GetConjunctsWithout(index);
      SplitConjuncts(MakeDisjunction(context_, arms), conjuncts);
      AccessPlanner planner(context_, table_, conjuncts);
      AccessPath restricted = *planner.ChooseIndex({}, 1);
      planner.ConsiderUnions(restricted);
      const double cost_to_beat = chosen ? chosen->estimate.total_cost : best.estimate.total_cost / 2;
      if (restricted.estimate.total_cost >= cost_to_beat) continue;
      chosen = {.table = &table_,
                .branches = {restricted},
                .guard = MakeDisjunction(context_, guards),
                .estimate = restricted.estimate};
      other_conjuncts = GetConjunctsWithout(index);
    }
    if (!chosen) return;
    chosen->branches.push_back(*ChooseAccessPath(context_, table_, other_conjuncts));
    chosen->estimate.row_count = row_count_;
    chosen->estimate.total_cost += kUnrestrictedProbability * chosen->branches[1].estimate.total_cost;
    best = std::move(*chosen);
  }

 private:
  ExpressionList GetConjunctsWithout(size_t index) const {
    ExpressionList conjuncts = conjuncts_;
    conjuncts.erase(conjuncts.begin() + static_cast<ptrdiff_t>(index));
    return conjuncts;
  }

  bool Restricts(const Restriction& restriction, BoundExpression* part) {
    return restriction.subject != nullptr && MatchesIndexExpression(context_, restriction.subject, part);
  }

  // Returns false if the conjuncts do not imply the predicate. Marks those that the predicate makes
  // redundant.
  bool MatchPredicate(const IndexSource& index, std::vector<bool>& is_handled) {
    for (BoundExpression* predicate : index.predicate) {
      bool is_implied = false;
      for (size_t position = 0; position < conjuncts_.size(); ++position) {
        if (MatchesIndexExpression(context_, conjuncts_[position], predicate))
          is_handled[position] = is_implied = true;
        is_implied = is_implied || ImpliesPredicate(context_, conjuncts_[position], predicate);
      }
      if (!is_implied) return false;
    }
    return true;
  }

  // Prefers a single value to a list.
  std::optional<size_t> FindCondition(BoundExpression* part) {
    std::optional<size_t> found;
    for (size_t position = 0; position < restrictions_.size(); ++position) {
      const Restriction& restriction = restrictions_[position];
      if (!restriction.condition || !Restricts(restriction, part)) continue;
      if (IsSingleValue(*restriction.condition)) return position;
      if (!found) found = position;
    }
    return found;
  }

  void AddBounds(BoundExpression* part, AccessPath& path, std::vector<bool>& is_handled) {
    for (size_t position = 0; position < restrictions_.size(); ++position) {
      const Restriction& restriction = restrictions_[position];
      if (restriction.condition || !Restricts(restriction, part)) continue;
      const bool is_pattern = restriction.bound.kind == KeyBound::Kind::kLikePattern;
      if (is_pattern && !MayHavePrefix(context_, restriction.bound.value.bound)) continue;
      path.bounds.push_back(restriction.bound);
      path.index_conjuncts.push_back(restriction.conjunct);
      if (!is_pattern) is_handled[position] = true;
    }
  }

  std::optional<AccessPath> MatchIndex(const IndexSource& index) {
    std::vector<bool> is_handled(conjuncts_.size());
    if (!MatchPredicate(index, is_handled)) return std::nullopt;
    AccessPath path{.table = &table_, .index = &index};
    for (const IndexSource::Part& part : index.parts) {
      const std::optional<size_t> position = FindCondition(part.expression);
      if (!position) {
        AddBounds(part.expression, path, is_handled);
        break;
      }
      path.conditions.push_back(*restrictions_[*position].condition);
      path.index_conjuncts.push_back(conjuncts_[*position]);
      is_handled[*position] = true;
    }
    for (size_t position = 0; position < conjuncts_.size(); ++position) {
      if (!is_handled[position]) path.filters.push_back(conjuncts_[position]);
    }
    path.is_point = index.index != nullptr && index.index->is_unique &&
                    path.conditions.size() == index.parts.size() &&
                    std::none_of(path.conditions.begin(), path.conditions.end(),
                                 [](const auto& condition) { return condition.match == Match::kIsNull; });
    path.is_single_row =
        path.is_point && std::all_of(path.conditions.begin(), path.conditions.end(), IsSingleValue);
    return path;
  }

  bool IsConstant(BoundExpression* expression) {
    return std::any_of(restrictions_.begin(), restrictions_.end(), [&](const Restriction& restriction) {
      return restriction.condition && IsSingleValue(*restriction.condition) &&
             IsSameExpression(*restriction.subject, *StripCasts(expression));
    });
  }

  bool IsNeverNull(BoundExpression* part) const {
    if (part->kind != ExpressionKind::kColumn) return false;
    if (table_.from->table->columns[part->index - table_.from->first_column].is_not_null) return true;
    ColumnSet column;
    column.Add(part->index);
    return std::any_of(conjuncts_.begin(), conjuncts_.end(),
                       [&](const BoundExpression* conjunct) { return RejectsNulls(*conjunct, column); });
  }

  // Returns false if neither direction gives `order`.
  bool ChooseDirection(AccessPath& path, std::span<const BoundSortKey> order) {
    // Keys of other tables could differ among the rows that a join makes of one row.
    for (const BoundSortKey& key : order) {
      if (!table_.columns.ContainsColumnsOf(*key.expression)) return false;
    }
    if (path.is_single_row) return true;
    const std::vector<IndexSource::Part>& parts = path.index->parts;
    std::optional<bool> is_backward;
    size_t position = 0;
    for (const BoundSortKey& key : order) {
      if (IsConstant(key.expression)) continue;
      while (position < parts.size() && IsConstant(parts[position].expression)) ++position;
      if (position == parts.size()) {
        if (!IsUniquelyOrdered(*path.index)) return false;
        break;
      }
      const IndexSource::Part& part = parts[position++];
      if (!MatchesIndexExpression(context_, key.expression, part.expression)) return false;
      const bool is_reversed = key.is_descending != part.order.is_descending;
      if (is_reversed != is_backward.value_or(is_reversed)) return false;
      if ((key.nulls_first != part.order.nulls_first) != is_reversed && !IsNeverNull(part.expression))
        return false;
      is_backward = is_reversed;
    }
    path.is_backward = is_backward.value_or(false);
    return true;
  }

  // Whether no two rows agree on all parts of the index.
  bool IsUniquelyOrdered(const IndexSource& index) const {
    if (index.index == nullptr) return false;
    if (!index.index->is_unique) return table_.from->table->GetPrimaryIndex() != nullptr;
    return std::all_of(index.parts.begin(), index.parts.end(),
                       [&](const IndexSource::Part& part) { return IsNeverNull(part.expression); });
  }

  // An approximation: CompilePlan knows exactly which columns are needed.
  bool IsCovering(const AccessPath& path) const {
    ColumnSet needed;
    for (const ColumnId column : table_.columns.ToVector()) {
      if (context_.statement.columns[column].is_referenced) needed.Add(column);
    }
    ColumnSet predicate_columns;
    for (const BoundExpression* predicate : path.index->predicate) predicate_columns.AddColumnsOf(*predicate);
    needed.Remove(predicate_columns);
    needed.Remove(path.index->stored_columns);
    return needed.IsEmpty();
  }

  bool IsTableKeyUsed() const {
    if (context_.statement.has_modification || context_.statement.has_row_locks) return true;
    const Index* primary = table_.from->table->GetPrimaryIndex();
    return primary != nullptr &&
           context_.statement.columns[table_.from->first_column + primary->keys[0].column_index]
               .is_referenced;
  }

  void EstimatePath(AccessPath& path) {
    const IndexSource& index = *path.index;
    double range_count = 1;
    for (const AccessPath::Condition& condition : path.conditions) {
      if (condition.match == Match::kInList) range_count *= static_cast<double>(condition.values.size());
      if (condition.match == Match::kInArray) range_count *= cost::kDefaultArrayLength;
    }
    double scanned_count = table_.row_count *
                           EstimateSelectivity(context_, path.index_conjuncts, table_.columns) *
                           EstimateSelectivity(context_, index.predicate, table_.columns);
    if (path.is_point) scanned_count = std::min(scanned_count, range_count);
    const double row_count = path.is_point ? std::min(row_count_, range_count) : row_count_;
    scanned_count = std::max(scanned_count, row_count);

    const bool is_secondary = index.index != nullptr && !index.index->is_primary;
    double row_cost = cost::kScanRow + EstimateConditionCost(path.filters);
    // Without a condition, a secondary index only saves bytes. That matters in a large table; a small one
    // keeps its own order, which users expect to see. So does a table whose keys are used afterwards, because
    // locks, joins and hash tables are faster for keys in order.
    if (is_secondary && path.index_conjuncts.empty() && index.predicate.empty()) {
      row_cost += table_.row_count >= kMinBulkRowCount && !IsTableKeyUsed()
                      ? static_cast<double>(index.parts.size()) - 10
                      : 1;
    }
    path.fetches_rows = is_secondary && !IsCovering(path);
    if (path.fetches_rows) row_cost += cost::kLookup;
    const double seek_cost = path.is_point ? cost::kLookup : cost::kSeek;
    path.scanned_row_count = scanned_count;
    path.estimate = {row_count, seek_cost, range_count * seek_cost + std::max(scanned_count, 1.0) * row_cost};
  }

  PlanningContext& context_;
  const TableSource& table_;
  const ExpressionList& conjuncts_;
  std::vector<Restriction> restrictions_;  // Parallel to conjuncts_.
  double row_count_ = 0;
};

}  // namespace

std::optional<AccessPath> ChooseAccessPath(PlanningContext& context, const TableSource& table,
                                           const ExpressionList& conjuncts,
                                           std::span<const BoundSortKey> order, double fraction) {
  ExpressionList all_conjuncts = conjuncts;
  for (BoundExpression* conjunct : conjuncts) AppendDatetimeBounds(context, table, conjunct, all_conjuncts);
  AccessPlanner planner(context, table, all_conjuncts);
  std::optional<AccessPath> best = planner.ChooseIndex(order, fraction);
  if (order.empty()) {
    planner.ConsiderUnions(*best);
    planner.ConsiderOptionalConditions(*best);
  }
  if (!best) return best;
  best->scanned_row_count *= std::min(fraction, 1.0);
  best->sorts_table_keys = order.empty() && fraction >= 1 && !best->is_point &&
                           best->scanned_row_count >= kMinSortedFetchCount && best->fetches_rows;
  if (best->sorts_table_keys) best->estimate.startup_cost += best->scanned_row_count * cost::kScanRow;
  return best;
}

PlanNode* BuildAccessPath(PlanningContext& context, const AccessPath& path) {
  const TableSource& table = *path.table;
  if (path.guard != nullptr) {
    BoundExpression* is_true =
        MakeExpression(context.arena, ExpressionKind::kIsTrue, oid::kBool, {&path.guard, 1});
    BoundExpression* is_not_true =
        MakeExpression(context.arena, ExpressionKind::kNot, oid::kBool, {&is_true, 1});
    PlanNode* node = MakeAppend(
        context, {AddOneTimeFilter(context, BuildAccessPath(context, path.branches[0]), {is_not_true}),
                  AddOneTimeFilter(context, BuildAccessPath(context, path.branches[1]), {is_true})});
    node->estimate = path.estimate;
    node->estimate.row_count = cost::ClampRowCount(path.estimate.row_count);
    return node;
  }
  if (!path.branches.empty()) {
    std::vector<PlanNode*> branches;
    for (const AccessPath& branch : path.branches) branches.push_back(BuildAccessPath(context, branch));
    return AddDistinct(context, MakeAppend(context, branches), {table.key_column}, path.estimate.row_count);
  }
  auto* scan = context.MakeNode<ScanNode>();
  scan->from = table.from;
  scan->index = path.index->index;
  std::vector<KeyColumn> key_parts;
  for (const IndexSource::Part& part : path.index->parts) {
    key_parts.push_back(
        {part.expression->kind == ExpressionKind::kColumn ? part.expression->index : kNoColumn,
         GetRepresentation(part.expression->type.oid), part.order});
  }
  scan->key_parts = context.CopyArray(key_parts);
  scan->conditions = context.arena.NewArray<KeyCondition>(path.conditions.size());
  for (size_t index = 0; index < path.conditions.size(); ++index) {
    scan->conditions[index] = {path.conditions[index].match,
                               context.MakeExpressions(path.conditions[index].values)};
  }
  scan->bounds = context.CopyArray(path.bounds);
  scan->index_condition = MakeConjunction(context.arena, path.index_conjuncts);
  scan->filter.bound = context.MakeCondition(path.filters);
  scan->key_column = table.key_column;
  scan->is_backward = path.is_backward;
  scan->is_point = path.is_point;
  scan->sorts_table_keys = path.sorts_table_keys;
  scan->is_bulk = !path.is_point && path.scanned_row_count >= std::max(kMinBulkRowCount, table.row_count / 4);
  scan->estimate = path.estimate;
  scan->estimate.row_count = cost::ClampRowCount(path.estimate.row_count);
  return scan;
}

}  // namespace tusker::sql
