#include "sql/planner/access_path.h"

#include <functional>

#include "io/fiber.h"
#include "sql/expression/expression_compiler.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/datetime_bounds.h"
#include "sql/planner/expression_analysis.h"
#include "sql/planner/index_matching.h"
#include "sql/planner/node_builders.h"
#include "sql/planner/range_measurement.h"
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
constexpr size_t kMaxBoundArmCount = 64;
constexpr double kSeeksPerSkippedValue = 5;
// Estimates cannot tell a filter that accepts every row from one that rejects this share.
constexpr double kMinRejectedFraction = 0.2;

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

// An arm of an OR may rely on the earlier arms to keep it from being evaluated.
bool IsSafeToEvaluate(const BoundExpression* operand) {
  while (operand->kind == ExpressionKind::kCast) operand = operand->arguments[0];
  return operand->arguments.empty() && !IsSubquery(*operand);
}

bool IsSingleValue(const AccessPath::Condition& condition) {
  return condition.match == Match::kEqual || condition.match == Match::kIsNull;
}

// Like ChooseAccessPath, for conjuncts that already include the implicit ones.
std::optional<AccessPath> ChooseForConjuncts(PlanningContext& context, const TableSource& table,
                                             const ExpressionList& conjuncts,
                                             std::span<const BoundSortKey> order, double fraction);

class AccessPlanner {
 public:
  AccessPlanner(PlanningContext& context, const TableSource& table, const ExpressionList& conjuncts)
      : context_(context), table_(table), conjuncts_(conjuncts) {
    for (BoundExpression* conjunct : conjuncts)
      restrictions_.push_back(AnalyzeConjunct(context, table.columns, conjunct));
    for (const IndexSource& index : table.indexes) {
      if (std::optional<AccessPath> path = MatchIndex(index)) paths_.push_back(std::move(*path));
      // Nothing beats a lookup in the table's own tree, and matching other indexes could add guards.
      if (paths_[0].is_single_row) break;
    }
    if (table.from->version_column.has_value() && !paths_[0].is_single_row) AddCtidLookups();
    EstimateRowCount();
  }

  std::optional<AccessPath> ChooseIndex(std::span<const BoundSortKey> order, double fraction) {
    std::optional<AccessPath> best;
    for (AccessPath path : paths_) {
      if (!ChooseDirection(path, order)) continue;
      EstimatePath(path);
      // One lookup beats any range that statistics promise to be as short.
      const auto get_rank = [&](const AccessPath& candidate) {
        return std::pair(!candidate.is_single_row, cost::GetPartialCost(candidate.estimate, fraction));
      };
      if (!best || get_rank(path) < get_rank(*best)) best = std::move(path);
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
    chosen->branches.push_back(*ChooseForConjuncts(context_, table_, other_conjuncts, {}, 1));
    chosen->estimate.row_count = row_count_;
    chosen->estimate.total_cost += kUnrestrictedProbability * chosen->branches[1].estimate.total_cost;
    best = std::move(*chosen);
  }

 private:
  // A ctid has its row's key. The conjunct stays a filter, which compares the version.
  void AddCtidLookups() {
    for (const Restriction& restriction : restrictions_) {
      if (!restriction.condition || restriction.condition->match == Match::kIsNull ||
          restriction.subject->kind != ExpressionKind::kFunction || restriction.subject->arguments.empty())
        continue;
      const BoundExpression& version = *restriction.subject->arguments[0];
      if (version.kind != ExpressionKind::kColumn || version.index != table_.from->version_column) continue;
      paths_.push_back({.table = &table_,
                        .index = table_.indexes.data(),
                        .conditions = {*restriction.condition},
                        .index_conjuncts = {restriction.conjunct},
                        .filters = conjuncts_,
                        .is_point = true,
                        .is_by_ctid = true,
                        .is_single_row = IsSingleValue(*restriction.condition)});
    }
  }

  // The smallest measured range is the best evidence. Column statistics cover the remaining conjuncts.
  void EstimateRowCount() {
    const AccessPath* smallest = nullptr;
    if (std::none_of(paths_.begin(), paths_.end(),
                     [](const AccessPath& path) { return path.is_single_row; })) {
      for (AccessPath& path : paths_) {
        path.measured_entry_count = MeasureRanges(context_, path);
        if (!path.measured_entry_count) continue;
        ++measured_path_count_;
        if (smallest == nullptr || path.measured_entry_count < smallest->measured_entry_count)
          smallest = &path;
      }
    }
    if (smallest == nullptr) {
      row_count_ = table_.row_count * EstimateSelectivity(context_, conjuncts_, table_.columns);
      return;
    }
    ExpressionList remaining = smallest->filters;
    for (BoundExpression* conjunct : smallest->index_conjuncts) std::erase(remaining, conjunct);
    row_count_ = std::max(smallest->measured_entry_count.value_or(0), 1.0) *
                 EstimateSelectivity(context_, remaining, table_.columns);
  }

  // A few rows that decide between ranges that are all short now, in favor of the one that stays short with
  // other values: before a sale, no seat is held, and none is in a given cart.
  double EstimateGrowthMargin(const AccessPath& path) {
    if (measured_path_count_ < 2) return 0;
    ExpressionList keys;
    for (size_t index = 0; index < path.conditions.size(); ++index)
      keys.push_back(path.index->parts[index].expression);
    return std::log2(table_.row_count / EstimateGroupCount(context_, keys, table_.row_count));
  }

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
        if (!ImpliesPredicate(context_, conjuncts_[position], predicate)) continue;
        is_implied = true;
        if (MatchesIndexExpression(context_, conjuncts_[position], predicate)) is_handled[position] = true;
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

  // Appends ranges of `parts`, after the values in `prefix`, that together contain all rows of `condition`.
  // Returns
  // false, and appends nothing, if there are none.
  bool CollectBoundArms(BoundExpression* condition, std::span<const IndexSource::Part> parts,
                        const ExpressionList& prefix, std::vector<KeyBoundArm>& arms) {
    io::CheckStackDepth();
    const size_t initial_count = arms.size();
    if (prefix.size() == parts.size() || initial_count >= kMaxBoundArmCount) return false;
    const auto collect = [&](BoundExpression* term) { return CollectBoundArms(term, parts, prefix, arms); };
    if (condition->kind == ExpressionKind::kOr) {
      if (std::all_of(condition->arguments.begin(), condition->arguments.end(), collect)) return true;
      arms.resize(initial_count);
      return false;
    }
    ExpressionList terms;
    SplitConjuncts(condition, terms);
    for (BoundExpression* term : terms) {
      const std::optional<ColumnComparison> match = MatchComparison(term, table_.columns);
      if (!match || match->comparison == Comparison::kNotEqual || !IsSafeToEvaluate(match->operand) ||
          !MatchesIndexExpression(context_, match->subject, parts[prefix.size()].expression))
        continue;
      ExpressionList longer_prefix = prefix;
      longer_prefix.push_back(match->operand);
      if (match->comparison != Comparison::kEqual ||
          !CollectBoundArms(condition, parts, longer_prefix, arms)) {
        arms.push_back(
            {context_.MakeExpressions(prefix),
             {GetBoundKind(match->comparison).value_or(KeyBound::Kind::kEqual), {match->operand}}});
      }
      return true;
    }
    return std::any_of(terms.begin(), terms.end(), [&](BoundExpression* term) {
      return term->kind == ExpressionKind::kOr && collect(term);
    });
  }

  // For keyset pagination: a > $1 OR (a = $1 AND b > $2) is one range of an index on (a, b).
  void AddEnclosingBounds(AccessPath& path) {
    for (BoundExpression* conjunct : conjuncts_) {
      std::vector<KeyBoundArm> arms;
      const auto continues_range = [](const KeyBoundArm& arm) {
        return !arm.prefix.empty() && arm.bound.kind != KeyBound::Kind::kEqual;
      };
      if (conjunct->kind != ExpressionKind::kOr ||
          !CollectBoundArms(conjunct, std::span(path.index->parts).subspan(path.conditions.size()), {},
                            arms) ||
          std::none_of(arms.begin(), arms.end(), continues_range))
        continue;
      path.bounds.push_back({KeyBound::Kind::kEnclosing, {}, context_.CopyArray(arms)});
      path.index_conjuncts.push_back(conjunct);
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
        AddEnclosingBounds(path);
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
    if (path.is_by_ctid) return order.empty();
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
    if (path.is_point && path.measured_entry_count) range_count = std::max(*path.measured_entry_count, 1.0);
    // Empty combinations of several lists are skipped, so about as many seeks remain as the lists have
    // values.
    if (std::count_if(path.conditions.begin(), path.conditions.end(), std::not_fn(IsSingleValue)) > 1)
      range_count = std::min(range_count, kSeeksPerSkippedValue * std::sqrt(range_count));
    double scanned_count = path.measured_entry_count
                               ? *path.measured_entry_count + EstimateGrowthMargin(path)
                               : table_.row_count *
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
    if (!path.filters.empty())
      cost::AddRejectionRisk(path.estimate,
                             std::max(kMinRejectedFraction, 1 - row_count / std::max(scanned_count, 1.0)),
                             context_.options.observed_cost);
  }

  PlanningContext& context_;
  const TableSource& table_;
  const ExpressionList& conjuncts_;
  std::vector<Restriction> restrictions_;  // Parallel to conjuncts_.
  std::vector<AccessPath> paths_;          // One for each usable index, without direction and estimate.
  int measured_path_count_ = 0;
  double row_count_ = 0;
};

std::optional<AccessPath> ChooseForConjuncts(PlanningContext& context, const TableSource& table,
                                             const ExpressionList& conjuncts,
                                             std::span<const BoundSortKey> order, double fraction) {
  AccessPlanner planner(context, table, conjuncts);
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

}  // namespace

std::optional<AccessPath> ChooseAccessPath(PlanningContext& context, const TableSource& table,
                                           const ExpressionList& conjuncts,
                                           std::span<const BoundSortKey> order, double fraction) {
  ExpressionList all_conjuncts = conjuncts;
  for (BoundExpression* conjunct : table.policy_conjuncts) {
    if (!IsVolatile(*conjunct) && std::ranges::count(conjuncts, conjunct) == 0)
      all_conjuncts.push_back(conjunct);
  }
  for (BoundExpression* conjunct : conjuncts) AppendDatetimeBounds(context, table, conjunct, all_conjuncts);
  return ChooseForConjuncts(context, table, all_conjuncts, order, fraction);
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
  static_cast<KeyAccess&>(*scan) = MakeKeyAccess(context, path);
  scan->index_condition = MakeConjunction(context.arena, path.index_conjuncts);
  ExpressionList filters = path.filters;
  for (BoundExpression* conjunct : table.policy_conjuncts) std::erase(filters, conjunct);
  scan->filter.bound = context.GuardWithPolicies(table, context.MakeCondition(std::move(filters)));
  scan->key_column = table.key_column;
  scan->sorts_table_keys = path.sorts_table_keys;
  scan->is_bulk = !path.is_point && path.scanned_row_count >= std::max(kMinBulkRowCount, table.row_count / 4);
  scan->estimate = path.estimate;
  scan->estimate.row_count = cost::ClampRowCount(path.estimate.row_count);
  return scan;
}

}  // namespace tusker::sql
