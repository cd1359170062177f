#include "sql/planner/plan.h"

#include "common/units.h"
#include "io/fiber.h"
#include "sql/catalog/estimates.h"
#include "sql/catalog/table_access.h"
#include "sql/planner/plan_compiler.h"

namespace tusker::sql {
namespace {

// A plan is stale once a table's size has changed by this factor.
constexpr double kStaleSizeFactor = 4;

// A table is measured again no sooner than a fast load could make the plan stale.
int64_t GetCheckIntervalNs(double row_count) {
  constexpr double kFastestGrowthNsPerRow = 3 * kMicrosecond;
  return static_cast<int64_t>(
      std::clamp<double>(row_count * kFastestGrowthNsPerRow, kMillisecond, 10 * kSecond));
}

}  // namespace

Plan::Plan(std::unique_ptr<BoundStatement> statement, const BindContext& context, Catalog& catalog,
           transaction::Transaction* reader)
    : statement_(std::move(statement)) {
  PlanningContext planning{*statement_, statement_->arena, context, catalog, reader};
  tree_ = CompilePlan(planning, PlanQuery(planning, *statement_->query));

  const int64_t now_ns = io::GetMonotonicNs();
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
  return std::all_of(tree_->scans.begin(), tree_->scans.end(), [&](const ScanNode* scan) {
    return !scan->IsSecondary() || CanReadIndex(transaction, *scan->index);
  });
}

}  // namespace tusker::sql
