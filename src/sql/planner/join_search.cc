#include "sql/planner/join_search.h"

#include <bit>
#include <map>

#include "common/check.h"
#include "io/fiber.h"
#include "sql/planner/join_path.h"
#include "sql/planner/selectivity.h"

namespace tusker::sql {
namespace {

// The search is exhaustive while no join size has more partial plans than this, which holds up to 8 items.
constexpr size_t kMaxPartialPlanCount = 80;
// Larger groups form a cross product only when nothing else is left.
constexpr size_t kMaxCrossProductItemCount = 6;
// Each level of nested groups doubles the search, so deeper ones are hashed if they can be.
constexpr int kMaxNestedLoopHeight = 5;

using StepPointer = std::shared_ptr<const JoinStep>;
using InputPointer = std::shared_ptr<const InputPath>;

constexpr uint64_t GetBit(size_t item_index) { return uint64_t{1} << item_index; }

bool StopsAtMatch(const JoinItem& item) {
  return item.type == JoinType::kSemi || item.type == JoinType::kAnti;
}

int GetNestingHeight(const JoinGroup& group) {
  int height = 0;
  for (const JoinItem& item : group.items) {
    if (item.group != nullptr) height = std::max(height, 1 + GetNestingHeight(*item.group));
  }
  return height;
}

ColumnId GetColumnId(BoundExpression* expression) {
  expression = StripCasts(expression);
  return expression->kind == ExpressionKind::kColumn ? expression->index : kNoColumn;
}

ColumnId FindClusteredColumn(const InputPath& input) {
  if (!input.access || input.access->index == nullptr || input.access->sorts_table_keys) return kNoColumn;
  const std::vector<IndexSource::Part>& parts = input.access->index->parts;
  const size_t position = input.access->conditions.size();
  return position < parts.size() ? GetColumnId(parts[position].expression) : kNoColumn;
}

// Seeks in the order of their keys descend the tree once for each leaf, as a merge join would.
Estimate EstimateLoopedInput(const JoinStep& prefix, const InputPath& input) {
  Estimate estimate = input.estimate;
  if (prefix.clustered_column == kNoColumn || !input.access || input.access->conditions.empty())
    return estimate;
  const AccessPath::Condition& condition = input.access->conditions[0];
  if (condition.match != KeyCondition::Match::kEqual ||
      GetColumnId(condition.values[0]) != prefix.clustered_column)
    return estimate;
  const double descent_fraction =
      std::min(1.0, input.access->table->row_count / cost::kRowsPerLeaf / prefix.row_count);
  const double saved_cost = (1 - descent_fraction) *
                            std::max(0.0, std::min(estimate.startup_cost, cost::kSeek) - cost::kNearbySeek);
  estimate.startup_cost -= saved_cost;
  estimate.total_cost -= saved_cost;
  return estimate;
}

// Dynamic programming over sets of items, one join size at a time.
class JoinSearch {
 public:
  JoinSearch(PlanningContext& context, const JoinGroup& group, const ExpressionList& extra_conjuncts)
      : context_(context),
        group_(group),
        required_masks_(group.items.size()),
        neighbor_masks_(group.items.size()) {
    for (BoundExpression* conjunct : group.conjuncts) AddConjunct(conjunct, -1);
    for (BoundExpression* conjunct : extra_conjuncts) AddConjunct(conjunct, -1);
    for (size_t index = 0; index < group.items.size(); ++index) {
      for (BoundExpression* condition : group.items[index].conditions)
        AddConjunct(condition, static_cast<int>(index));
      const uint64_t lateral_mask = GetMask(group.items[index].outer_columns);
      required_masks_[index] |= lateral_mask;
      neighbor_masks_[index] |= lateral_mask;
    }
  }

  JoinChoice Choose(const JoinGoal& goal) {
    StepPointer best = Search();
    TUSKER_CHECK(best != nullptr);
    const double row_count = best->row_count;
    bool is_ordered = best->is_single_row;
    if (!is_ordered && (!goal.order.empty() || goal.row_limit < row_count)) {
      order_ = goal.order;
      fraction_ = goal.row_limit / row_count;
      double best_cost = cost::GetPartialCost(best->estimate, order_.empty() ? fraction_ : 1);
      if (!order_.empty()) {
        best_cost += goal.can_hash ? cost::kHashSetup + row_count * cost::kHashProbe
                                   : cost::GetSortCost(row_count, goal.row_limit);
      }
      if (StepPointer other = Search(); other != nullptr && GetCost(*other) <= best_cost) {
        best = std::move(other);
        is_ordered = true;
      }
    }
    Estimate estimate = best->estimate;
    estimate.row_count = best->row_count;
    return {std::make_shared<GroupPath>(GroupPath{best, one_time_filters_}), estimate, is_ordered};
  }

 private:
  struct Conjunct {
    BoundExpression* expression;
    uint64_t item_mask;
    int owner;  // The item whose join condition it is, or -1.
  };

  // What applies when an item is joined to some others.
  struct Conditions {
    ExpressionList local;  // On the item alone.
    ExpressionList join;
    ExpressionList after;  // On the result of an outer join.
  };

  // The ways to join an item to some others.
  struct Candidate {
    Conditions conditions;
    InputPointer hashed_input;
    InputPointer looped_input;
    double match_count = 0;           // Rows of the item for each row of the others.
    double hash_key_selectivity = 1;  // Of the join conditions that are hash keys.
    double after_selectivity = 1;
  };

  using Level = std::map<std::tuple<uint64_t, int, bool>, StepPointer>;

  uint64_t GetMask(const ColumnSet& columns) const {
    uint64_t mask = 0;
    for (size_t index = 0; index < group_.items.size(); ++index) {
      if (group_.items[index].columns.Intersects(columns)) mask |= GetBit(index);
    }
    return mask;
  }

  void AddConjunct(BoundExpression* expression, int owner) {
    ColumnSet columns;
    columns.AddColumnsOf(*expression);
    uint64_t mask = GetMask(columns);
    if (owner >= 0) {
      required_masks_[owner] |= mask & ~GetBit(owner);
      mask |= GetBit(owner);
    } else if (mask == 0) {
      if (!IsVolatile(*expression)) return one_time_filters_.push_back(expression);
      mask = ~uint64_t{0} >> (64 - group_.items.size());
    }
    conjuncts_.push_back({expression, mask, owner});
    for (uint64_t rest = mask; rest != 0; rest &= rest - 1) neighbor_masks_[std::countr_zero(rest)] |= mask;
  }

  Conditions GetConditions(uint64_t prefix_mask, int item_index, int distinct_item) const {
    const uint64_t item_bit = GetBit(item_index);
    const bool is_inner = group_.items[item_index].type == JoinType::kInner;
    Conditions conditions;
    for (const Conjunct& conjunct : conjuncts_) {
      if ((conjunct.item_mask & item_bit) == 0 || (conjunct.item_mask & ~(prefix_mask | item_bit)) != 0)
        continue;
      if (conjunct.owner == item_index || is_inner) {
        TUSKER_CHECK(conjunct.owner < 0 || conjunct.owner == item_index || conjunct.owner == distinct_item);
        (conjunct.item_mask == item_bit ? conditions.local : conditions.join).push_back(conjunct.expression);
      } else {
        conditions.after.push_back(conjunct.expression);
      }
    }
    return conditions;
  }

  // Null if the item cannot give `order`. `fraction` is for a table, and `row_limit` for a nested group.
  InputPointer MakeInput(const JoinItem& item, const ExpressionList& conjuncts,
                         std::span<const BoundSortKey> order = {}, double fraction = 1,
                         double row_limit = cost::kNoRowLimit) {
    auto input = std::make_shared<InputPath>();
    input->item = &item;
    if (item.table != nullptr) {
      input->access = ChooseAccessPath(context_, *item.table, conjuncts, order, fraction);
      if (!input->access) return nullptr;
      input->estimate = input->access->estimate;
      input->is_single_row = input->access->is_single_row;
    } else if (!order.empty()) {
      return nullptr;
    } else if (item.group != nullptr) {
      input->group = ChooseJoinPlan(context_, *item.group, {.row_limit = row_limit}, conjuncts);
      input->estimate = input->group.estimate;
      input->is_single_row = input->group.path->last_step->is_single_row;
    } else {
      input->filters = conjuncts;
      input->estimate = item.plan->estimate;
      input->estimate.total_cost += input->estimate.row_count * EstimateConditionCost(conjuncts);
      input->estimate.row_count *= EstimateSelectivity(context_, conjuncts, item.columns);
    }
    return input;
  }

  static ExpressionList Concatenate(ExpressionList first, const ExpressionList& second) {
    first.insert(first.end(), second.begin(), second.end());
    return first;
  }

  const Candidate& GetCandidate(uint64_t prefix_mask, int item_index, int distinct_item) {
    prefix_mask &= neighbor_masks_[item_index];
    const auto [position, is_new] = candidates_.try_emplace({prefix_mask, item_index});
    Candidate& candidate = position->second;
    if (!is_new) return candidate;
    const JoinItem& item = group_.items[item_index];
    const Conditions& conditions = candidate.conditions =
        GetConditions(prefix_mask, item_index, distinct_item);
    InputPointer& local_input = local_inputs_[item_index];
    if (local_input == nullptr) local_input = MakeInput(item, conditions.local);
    const bool is_lateral = item.outer_columns.Intersects(group_.columns);
    if (!is_lateral) candidate.hashed_input = local_input;
    if (conditions.join.empty()) {
      candidate.looped_input = local_input;
    } else if (is_lateral ||
               (item.plan == nullptr &&
                (item.group == nullptr || GetNestingHeight(*item.group) < kMaxNestedLoopHeight))) {
      candidate.looped_input = MakeInput(item, Concatenate(conditions.local, conditions.join), {}, 1,
                                         StopsAtMatch(item) ? 1 : cost::kNoRowLimit);
    }
    candidate.match_count =
        local_input->estimate.row_count * EstimateSelectivity(context_, conditions.join, item.columns);
    const ExpressionList hash_keys = GetHashKeys(item, conditions.join);
    candidate.hash_key_selectivity = EstimateSelectivity(context_, hash_keys, item.columns);
    // IS NULL usually looks for the rows without a match, about which column statistics say nothing.
    candidate.after_selectivity =
        std::max(EstimateSelectivity(context_, conditions.after, item.columns), 0.1);
    return candidate;
  }

  ExpressionList GetHashKeys(const JoinItem& item, const ExpressionList& conditions) const {
    ColumnSet other_columns = group_.columns;
    other_columns.Remove(item.columns);
    ExpressionList keys;
    for (BoundExpression* condition : conditions) {
      if (MatchHashKey(condition, item.columns, other_columns)) keys.push_back(condition);
    }
    return keys;
  }

  double GetCost(const JoinStep& step) const {
    return cost::GetPartialCost(step.estimate, step.is_single_row ? 1 : fraction_);
  }

  // Returns where to store `step` if it is the best of its kind so far, or null.
  StepPointer* FindImprovedEntry(Level& level, const JoinStep& step) const {
    StepPointer& best = level[{step.item_mask, step.distinct_item, step.is_single_row}];
    return best == nullptr || GetCost(step) < GetCost(*best) ? &best : nullptr;
  }

  void AddFirstStep(Level& level, int item_index) {
    const JoinItem& item = group_.items[item_index];
    if (item.type == JoinType::kSemi && order_.empty()) return AddDistinctStep(level, item_index);
    if (item.type != JoinType::kInner || required_masks_[item_index] != 0) return;
    const Candidate& candidate = GetCandidate(0, item_index, -1);
    JoinStep step{.input = candidate.looped_input, .item_mask = GetBit(item_index)};
    const bool can_defer_order = step.input->is_single_row;
    if (!order_.empty() || fraction_ < 1) {
      const InputPointer input = MakeInput(item, candidate.conditions.local, order_, fraction_);
      if (input == nullptr && !can_defer_order) return;
      if (!can_defer_order) step.input = input;
      step.is_ordered = input != nullptr;
    }
    step.estimate = step.input->estimate;
    step.row_count = cost::ClampRowCount(step.estimate.row_count);
    step.is_single_row = step.input->is_single_row;
    step.clustered_column = FindClusteredColumn(*step.input);
    *FindImprovedEntry(level, step) = std::make_shared<JoinStep>(step);
  }

  void AddDistinctStep(Level& level, int item_index) {
    const JoinItem& item = group_.items[item_index];
    if (item.outer_columns.Intersects(group_.columns) || required_masks_[item_index] == 0) return;
    const Candidate& candidate = GetCandidate(required_masks_[item_index], item_index, -1);
    const ExpressionList& conditions = candidate.conditions.join;
    if (GetHashKeys(item, conditions).size() != conditions.size()) return;
    JoinStep step{.method = JoinMethod::kFirstDistinct, .input = candidate.hashed_input};
    for (BoundExpression* condition : conditions) {
      step.conditions.push_back(MatchComparison(condition, item.columns)->subject);
    }
    const Estimate& input = step.input->estimate;
    const double total_cost = input.total_cost + cost::kHashSetup + input.row_count * cost::kHashInsert;
    step.row_count = EstimateGroupCount(context_, step.conditions, input.row_count);
    step.estimate = {step.row_count, total_cost, total_cost};
    step.item_mask = GetBit(item_index);
    step.distinct_item = item_index;
    *FindImprovedEntry(level, step) = std::make_shared<JoinStep>(step);
  }

  static double GetRowsPerOuterRow(JoinType type, double match_count) {
    switch (type) {
      case JoinType::kLeft:
        return std::max(match_count, 1.0);
      case JoinType::kSemi:
        return std::min(match_count, 1.0);
      case JoinType::kAnti:
        return std::max(1 - match_count, 0.1);
      default:
        return match_count;
    }
  }

  static Estimate EstimateNestedLoop(const JoinStep& prefix, const Estimate& inner, bool stops_at_match,
                                     double match_count) {
    const double inner_cost =
        cost::GetPartialCost(inner, stops_at_match ? 1 / std::max(match_count, 1.0) : 1);
    return {0, prefix.estimate.startup_cost + inner.startup_cost,
            prefix.estimate.total_cost + prefix.row_count * (inner_cost + cost::kRow)};
  }

  static Estimate EstimateHashJoin(const Estimate& probe, const Estimate& build, double pair_count) {
    const double miss_cost = cost::GetHashMissCost(build.row_count);
    const double build_cost =
        build.total_cost + cost::kHashSetup + build.row_count * (cost::kHashInsert + miss_cost);
    return {0, build_cost + probe.startup_cost,
            build_cost + probe.total_cost + probe.row_count * (cost::kHashProbe + miss_cost) +
                pair_count * 2 * cost::kRow};
  }

  void AddJoinSteps(Level& level, const StepPointer& prefix, int item_index) {
    const JoinItem& item = group_.items[item_index];
    const Candidate& candidate = GetCandidate(prefix->item_mask, item_index, prefix->distinct_item);
    const bool stops_at_match = StopsAtMatch(item);
    const double row_count = prefix->row_count * GetRowsPerOuterRow(item.type, candidate.match_count);

    const auto consider = [&](JoinMethod method, const InputPointer& input, Estimate estimate,
                              bool is_ordered) {
      JoinStep step{.method = method, .estimate = estimate};
      step.estimate.row_count = cost::ClampRowCount(row_count);
      step.estimate.total_cost += row_count * EstimateConditionCost(candidate.conditions.after);
      step.row_count = cost::ClampRowCount(row_count * candidate.after_selectivity);
      cost::AddRejectionRisk(step.estimate, 1 - step.row_count / prefix->row_count,
                             context_.options.observed_cost);
      step.item_mask = prefix->item_mask | GetBit(item_index);
      step.distinct_item = prefix->distinct_item;
      step.is_ordered = is_ordered;
      step.clustered_column =
          method == JoinMethod::kHashPrefix ? FindClusteredColumn(*input) : prefix->clustered_column;
      step.is_single_row = prefix->is_single_row && (stops_at_match || input->is_single_row);
      if (!order_.empty() && !step.is_ordered && !step.is_single_row) return;
      StepPointer* entry = FindImprovedEntry(level, step);
      if (entry == nullptr) return;
      step.previous = prefix;
      step.input = input;
      step.is_item_unique = candidate.looped_input != nullptr && candidate.looped_input->is_single_row;
      if (method != JoinMethod::kNestedLoop) step.conditions = candidate.conditions.join;
      step.filters = candidate.conditions.after;
      *entry = std::make_shared<JoinStep>(std::move(step));
    };
    const auto consider_loop = [&](const InputPointer& input, bool is_ordered) {
      if (input == nullptr) return;
      consider(JoinMethod::kNestedLoop, input,
               EstimateNestedLoop(*prefix, EstimateLoopedInput(*prefix, *input), stops_at_match,
                                  candidate.match_count),
               is_ordered);
    };
    consider_loop(candidate.looped_input, prefix->is_ordered);
    if (!order_.empty() && prefix->is_single_row && item.type == JoinType::kInner) {
      consider_loop(MakeInput(item, Concatenate(candidate.conditions.local, candidate.conditions.join),
                              order_, fraction_),
                    true);
    }
    if (candidate.hashed_input == nullptr) return;
    // A hash join that spills loses the order of its input, so neither method counts as ordered.
    const Estimate& item_rows = candidate.hashed_input->estimate;
    const Estimate prefix_rows = {prefix->row_count, prefix->estimate.startup_cost,
                                  prefix->estimate.total_cost};
    const double pair_count = prefix->row_count * item_rows.row_count * candidate.hash_key_selectivity;
    consider(JoinMethod::kHashItem, candidate.hashed_input,
             EstimateHashJoin(prefix_rows, item_rows, pair_count), false);
    if (!stops_at_match) {
      consider(JoinMethod::kHashPrefix, candidate.hashed_input,
               EstimateHashJoin(item_rows, prefix_rows, pair_count), false);
    }
  }

  void ExtendPlan(Level& level, const StepPointer& prefix) {
    uint64_t ready_mask = 0;
    uint64_t connected_mask = 0;
    for (size_t index = 0; index < group_.items.size(); ++index) {
      if ((prefix->item_mask & GetBit(index)) != 0 || (required_masks_[index] & ~prefix->item_mask) != 0)
        continue;
      ready_mask |= GetBit(index);
      if ((neighbor_masks_[index] & prefix->item_mask) != 0) connected_mask |= GetBit(index);
    }
    if (connected_mask != 0 && group_.items.size() > kMaxCrossProductItemCount) ready_mask = connected_mask;
    for (; ready_mask != 0; ready_mask &= ready_mask - 1)
      AddJoinSteps(level, prefix, std::countr_zero(ready_mask));
  }

  std::vector<StepPointer> SelectBest(const Level& level) const {
    std::vector<StepPointer> steps;
    for (const auto& [key, step] : level) steps.push_back(step);
    std::stable_sort(steps.begin(), steps.end(), [&](const StepPointer& left, const StepPointer& right) {
      return GetCost(*left) + left->row_count * cost::kRow < GetCost(*right) + right->row_count * cost::kRow;
    });
    if (steps.size() > kMaxPartialPlanCount) steps.resize(kMaxPartialPlanCount);
    return steps;
  }

  // Null if no plan gives order_.
  StepPointer Search() {
    Level level;
    for (size_t index = 0; index < group_.items.size(); ++index) AddFirstStep(level, static_cast<int>(index));
    for (size_t joined_count = 1; joined_count < group_.items.size(); ++joined_count) {
      const std::vector<StepPointer> prefixes = SelectBest(level);
      level.clear();
      for (const StepPointer& prefix : prefixes) {
        ExtendPlan(level, prefix);
        io::YieldIfNeeded();
      }
    }
    StepPointer best;
    for (const auto& [key, step] : level) {
      if (best == nullptr || GetCost(*step) < GetCost(*best)) best = step;
    }
    return best;
  }

  PlanningContext& context_;
  const JoinGroup& group_;
  std::vector<Conjunct> conjuncts_;
  ExpressionList one_time_filters_;
  std::vector<uint64_t> required_masks_;  // The items that must come before each item.
  std::vector<uint64_t> neighbor_masks_;  // The items that share a condition with each item.
  std::map<int, InputPointer> local_inputs_;
  std::map<std::pair<uint64_t, int>, Candidate> candidates_;

  // What the current search optimizes for.
  std::span<const BoundSortKey> order_;
  double fraction_ = 1;
};

}  // namespace

std::optional<ColumnComparison> MatchHashKey(BoundExpression* condition, const ColumnSet& item_columns,
                                             const ColumnSet& other_columns) {
  const std::optional<ColumnComparison> match = MatchComparison(condition, item_columns);
  if (!match || match->comparison != Comparison::kEqual || other_columns.IsUsedBy(*match->subject))
    return std::nullopt;
  return match;
}

JoinChoice ChooseJoinPlan(PlanningContext& context, const JoinGroup& group, const JoinGoal& goal,
                          const ExpressionList& extra_conjuncts) {
  io::CheckStackDepth();
  context.bind_context.functions.CheckInterrupts();
  return JoinSearch(context, group, extra_conjuncts).Choose(goal);
}

}  // namespace tusker::sql
