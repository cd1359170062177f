#include "sql/planner/plan.h"

#include "common/units.h"
#include "io/fiber.h"
#include "sql/catalog/estimates.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/table_access.h"
#include "sql/planner/plan_compiler.h"

namespace tusker::sql {
namespace {

// A plan is stale once a table's size has changed by this factor.
constexpr double kStaleSizeFactor = 4;

// An execution below this cost for each of its estimates teaches nothing, so the checks, at two descents of
// an index each, never take more than a few percent of the cost that enabled them.
constexpr double kNegligibleCostPerEstimate = 30 * kMicrosecond;
constexpr size_t kMaxCheckedEstimateCount = 8;
// A plan stays in use while each count, plus the margin, is within this factor of the one it was chosen for.
constexpr double kCountToleranceFactor = 2;
constexpr double kCountToleranceMargin = 32;
// An execution that costs this many times what was expected makes the plan stale. The next plan expects the
// observed cost, so a statement without a better plan is planned again only a logarithmic number of times.
constexpr double kStaleCostFactor = 2;
// A plan with executions of this cost expires, to benefit from new statistics. Planning then takes at most a
// hundredth of the time.
constexpr double kMinExpiringCost = 500 * kMicrosecond;
constexpr int64_t kMinLifetimeNs = 500 * kMillisecond;
constexpr int64_t kLifetimePerPlanningTime = 100;
// A plan that once was 1,000 times slower than its replacement is tried again after ten half-lives.
constexpr double kObservationHalfLifeNs = 10 * kSecond;

double GetTotalCost(const PlanTree& tree) {
  double total_cost = tree.root->estimate.total_cost;
  for (const CtePlan* cte : tree.ctes) total_cost += cte->root->estimate.total_cost;
  for (const SubqueryPlan* subplan : tree.subplans) {
    const Estimate& estimate = subplan->root->estimate;
    total_cost += cost::GetPartialCost(estimate, subplan->outputs.empty() ? 1 / estimate.row_count : 1);
  }
  return total_cost;
}

bool HaveSameOperators(const PlanNode* left, const PlanNode* right) {
  io::CheckStackDepth();
  if (left->kind != right->kind) return false;
  const auto get_access = [](const ScanNode& scan) {
    return std::tuple(scan.from->first_column, scan.index, scan.conditions.size(), scan.bounds.size(),
                      scan.is_backward, scan.is_bulk, scan.sorts_table_keys);
  };
  if (left->kind == PlanKind::kScan)
    return get_access(left->As<ScanNode>()) == get_access(right->As<ScanNode>());
  return std::equal(left->inputs.begin(), left->inputs.end(), right->inputs.begin(), right->inputs.end(),
                    HaveSameOperators);
}

template <typename Subplan>
bool HaveSameRoots(std::span<Subplan*> left, std::span<Subplan*> right) {
  return std::equal(left.begin(), left.end(), right.begin(), right.end(),
                    [](const Subplan* first, const Subplan* second) {
                      return HaveSameOperators(first->root, second->root);
                    });
}

// A table is measured again no sooner than a fast load could make the plan stale.
int64_t GetCheckIntervalNs(double row_count) {
  constexpr double kFastestGrowthNsPerRow = 3 * kMicrosecond;
  return static_cast<int64_t>(
      std::clamp<double>(row_count * kFastestGrowthNsPerRow, kMillisecond, 10 * kSecond));
}

}  // namespace

Plan::Plan(std::unique_ptr<BoundStatement> statement, const BindContext& context, Catalog& catalog,
           const PlanOptions& options)
    : statement_(std::move(statement)),
      accountant_(catalog.GetAccountant()),
      observed_cost_(options.observed_cost),
      observation_ns_(io::GetMonotonicNs()) {
  for (const BoundRelation& relation : statement_->relations) {
    if (relation.table->kind == TableKind::kView && relation.table->oid >= kFirstUserObjectOid &&
        AreViewsRestricted(context.functions.FindSetting("restrict_nonsystem_relation_kind").value_or(""))) {
      ThrowError(sqlstate::kObjectNotInPrerequisiteState, "access to non-system view \"{}\" is restricted",
                 relation.table->name);
    }
  }
  memory::Arena scratch(accountant_, memory::Consumer::kPlans);
  EvaluationState sample{context.functions, &scratch, nullptr, options.parameters.data()};
  PlanningContext planning{*statement_, statement_->arena, context, catalog, options, sample};
  tree_ = CompilePlan(planning, PlanQuery(planning, *statement_->query));

  guards_ = std::move(planning.guards);
  count_estimates_ = std::move(planning.count_estimates);
  if (count_estimates_.size() > kMaxCheckedEstimateCount) count_estimates_.resize(kMaxCheckedEstimateCount);
  count_estimates_.shrink_to_fit();
  expected_cost_ = std::max(GetTotalCost(*tree_), options.observed_cost);
  negligible_cost_ = kNegligibleCostPerEstimate * static_cast<double>(count_estimates_.size() + 1);
  checks_estimates_ = expected_cost_ > negligible_cost_;
  WidenEstimates();

  const int64_t now_ns = io::GetMonotonicNs();
  expiration_ns_ = now_ns + std::max(kMinLifetimeNs, kLifetimePerPlanningTime * (now_ns - observation_ns_));
  int64_t next_check_ns = std::numeric_limits<int64_t>::max();
  size_assumptions_ = statement_->arena.NewArray<SizeAssumption>(planning.table_sizes.size());
  for (size_t index = 0; index < size_assumptions_.size(); ++index) {
    SizeAssumption& assumption = size_assumptions_[index];
    std::tie(assumption.table, assumption.row_count) = planning.table_sizes[index];
    assumption.next_check_ns = now_ns + GetCheckIntervalNs(assumption.row_count);
    next_check_ns = std::min(next_check_ns, assumption.next_check_ns.load());
  }
  next_check_ns_ = next_check_ns;
}

Plan::~Plan() = default;

void Plan::WidenEstimates() {
  for (CountEstimate& estimate : count_estimates_) {
    estimate.min_count =
        (estimate.planned_count + kCountToleranceMargin) / kCountToleranceFactor - kCountToleranceMargin;
    estimate.max_count = (estimate.planned_count + kCountToleranceMargin) * kCountToleranceFactor;
    const auto uses_index = [&](const ScanNode* scan) {
      return scan->from == estimate.from && scan->index == estimate.index;
    };
    if (estimate.from == nullptr || std::any_of(tree_->scans.begin(), tree_->scans.end(), uses_index))
      continue;
    // An index that lost can win only by shrinking until it costs less than the whole plan.
    estimate.min_count = std::min(estimate.min_count, expected_cost_ / cost::kScanRow);
    estimate.max_count = cost::kNoRowLimit;
  }
}

bool Plan::CheckGuards(std::span<const Value> parameters, FunctionContext& functions) const {
  memory::Arena scratch(accountant_, memory::Consumer::kOperators);
  EvaluationState state{functions, &scratch, nullptr, parameters.data()};
  return std::all_of(guards_.begin(), guards_.end(), [&](const ParameterGuard& guard) {
    return guard.Evaluate(state) == guard.expected_outcome;
  });
}

bool Plan::AreEstimatesCurrent(std::span<const Value> parameters, FunctionContext& functions) const {
  memory::Arena scratch(accountant_, memory::Consumer::kOperators);
  EvaluationState state{functions, &scratch, nullptr, parameters.data()};
  return std::all_of(count_estimates_.begin(), count_estimates_.end(), [&](const CountEstimate& estimate) {
    return estimate.Accepts(estimate.Evaluate(state));
  });
}

void Plan::TryAbsorb(const Plan& other) {
  if (count_estimates_.size() != other.count_estimates_.size() ||
      !HaveSameOperators(tree_->root, other.tree_->root) || !HaveSameRoots(tree_->ctes, other.tree_->ctes) ||
      !HaveSameRoots(tree_->subplans, other.tree_->subplans))
    return;
  // A plan that is best for two sizes of one range is best between them. With two ranges that does not
  // follow.
  std::optional<size_t> differing_index;
  for (size_t index = 0; index < count_estimates_.size(); ++index) {
    if (count_estimates_[index].index != other.count_estimates_[index].index) return;
    if (other.count_estimates_[index].Accepts(count_estimates_[index].planned_count)) continue;
    if (std::exchange(differing_index, index)) return;
  }
  if (!differing_index) return;
  CountEstimate& estimate = count_estimates_[*differing_index];
  estimate.min_count = std::min(estimate.min_count, other.count_estimates_[*differing_index].min_count);
  estimate.max_count = std::max(estimate.max_count, other.count_estimates_[*differing_index].max_count);
  expected_cost_ = std::max(expected_cost_, other.expected_cost_);
  other.is_stale_ = true;
}

void Plan::RecordCostlyExecution(double read_cost, bool were_estimates_checked) const {
  EnableEstimateChecks();
  // Other parameters or changed data are the likely cause, and the checks will now notice both.
  if (!were_estimates_checked && !count_estimates_.empty()) return;
  const int64_t now_ns = io::GetMonotonicNs();
  if (read_cost > kStaleCostFactor * expected_cost_) {
    observed_cost_ = read_cost;
    observation_ns_ = now_ns;
    is_stale_ = true;
  } else if (read_cost > kMinExpiringCost && now_ns > expiration_ns_) {
    is_stale_ = true;
  }
}

double Plan::GetObservedCost() const {
  return observed_cost_ *
         std::exp2(static_cast<double>(observation_ns_ - io::GetMonotonicNs()) / kObservationHalfLifeNs);
}

bool Plan::IsStale(Catalog& catalog) const {
  if (size_assumptions_.empty()) return false;
  if (is_stale_.load(std::memory_order_relaxed)) return true;
  const int64_t now_ns = io::GetMonotonicNs();
  int64_t due_ns = next_check_ns_.load(std::memory_order_relaxed);
  // The exchange elects one caller to measure.
  return now_ns >= due_ns && next_check_ns_.compare_exchange_strong(due_ns, now_ns + kMillisecond) &&
         CheckSizes(catalog, now_ns);
}

bool Plan::CheckSizes(Catalog& catalog, int64_t now_ns) const {
  int64_t next_check_ns = std::numeric_limits<int64_t>::max();
  for (SizeAssumption& assumption : size_assumptions_) {
    if (now_ns >= assumption.next_check_ns) {
      const double row_count =
          std::max(EstimateTableSize(catalog, *assumption.table).row_count, cost::kMinTableRowCount);
      if (row_count > assumption.row_count * kStaleSizeFactor ||
          row_count * kStaleSizeFactor < assumption.row_count) {
        is_stale_ = true;
        return true;
      }
      assumption.next_check_ns = now_ns + GetCheckIntervalNs(assumption.row_count);
    }
    next_check_ns = std::min(next_check_ns, assumption.next_check_ns.load());
  }
  next_check_ns_ = next_check_ns;
  return false;
}

bool Plan::CanRunIn(transaction::Transaction& transaction) const {
  // The plan may also rely on a unique index that it does not scan, for example to leave out a join.
  for (const BoundRelation& relation : statement_->relations) {
    for (const Index& index : relation.table->indexes) {
      if (index.is_unique && index.is_valid && !CanReadIndex(transaction, index)) return false;
    }
  }
  return std::all_of(tree_->scans.begin(), tree_->scans.end(), [&](const ScanNode* scan) {
    return !scan->IsSecondary() || CanReadIndex(transaction, *scan->index);
  });
}

}  // namespace tusker::sql
