#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/binder/bound_statement.h"
#include "sql/planner/plan_assumptions.h"

namespace tusker::transaction {
class Transaction;
}  // namespace tusker::transaction

namespace tusker::sql {

class Catalog;
struct PlanTree;
struct TableStatistics;

struct PlanOptions {
  // If not null, the plan uses only the indexes that its current statement can read, and should not be
  // cached.
  transaction::Transaction* reader = nullptr;
  std::span<const Value> parameters;  // Those of the first execution, or empty if they are unknown.
  std::span<const std::shared_ptr<const TableStatistics>> statistics;  // They replace those of the catalog.
  double observed_cost = 0;  // Plan::GetObservedCost of the plan that this one replaces.
};

// How to run one SELECT, INSERT, UPDATE or DELETE, for any parameter values that it accepts. Thread-safe. Its
// memory is charged to the arena of its BoundStatement.
class Plan {
 public:
  // `context` is the one with which `statement` was bound. The caller holds the locks of
  // statement->relations. Reads a few pages of each table, so it may park. Planning may pin literals, so read
  // GetStatement().literal_template only afterwards.
  Plan(std::unique_ptr<BoundStatement> statement, const BindContext& context, Catalog& catalog,
       const PlanOptions& options);
  ~Plan();

  // Has the parameter types, the relations to lock, and the catalog snapshot that the plan is valid for.
  const BoundStatement& GetStatement() const { return *statement_; }
  // The name, type (expression->type) and origin of each result column.
  std::span<const BoundOutput> GetOutputs() const {
    return statement_->query->outputs.first(statement_->query->visible_count);
  }
  // False for a modification without RETURNING.
  bool ReturnsRows() const {
    return statement_->query->modification == nullptr || statement_->query->modification->has_returning;
  }

  // Whether the plan is right for `parameters`.
  bool AcceptsParameters(std::span<const Value> parameters, FunctionContext& functions) const {
    return guards_.empty() || CheckGuards(parameters, functions);
  }
  // Whether the plan costs enough, by its estimate or in some execution, for AreEstimatesCurrent to be worth
  // calling before each execution.
  bool ChecksEstimates() const { return checks_estimates_.load(std::memory_order_relaxed); }
  void EnableEstimateChecks() const {
    if (!ChecksEstimates()) checks_estimates_.store(true, std::memory_order_relaxed);
  }
  // Whether the index ranges of `parameters` have about the sizes that the plan was chosen for. May park.
  bool AreEstimatesCurrent(std::span<const Value> parameters, FunctionContext& functions) const;

  // `other` is a plan of the same statement that accepts the same parameters. If it has the same operators
  // and was
  // chosen for another size of one range, this plan takes over the sizes of both, and `other` becomes stale.
  // So a statement keeps only plans that differ. Call it before the plan is shared.
  void TryAbsorb(const Plan& other);

  // Learns from an execution that spent `read_cost` on stored tables. Never parks or throws.
  void RecordExecution(double read_cost, bool were_estimates_checked) const {
    if (read_cost > negligible_cost_) RecordCostlyExecution(read_cost, were_estimates_checked);
  }
  // The cost of an execution that its estimates did not explain, or zero. It decays over time.
  double GetObservedCost() const;
  double GetExpectedCost() const { return expected_cost_; }

  // Whether the statement should be planned again, because of RecordExecution or a table's size. Call it
  // before each execution, holding the table locks. It usually only reads the clock, but may park.
  bool IsStale(Catalog& catalog) const;
  bool IsMarkedStale() const { return is_stale_.load(std::memory_order_relaxed); }

  // False if the plan uses an index that is newer than the snapshot of the transaction's current statement.
  // Then plan the statement again, with `reader`.
  bool CanRunIn(transaction::Transaction& transaction) const;

  const PlanTree& GetTree() const { return *tree_; }

 private:
  struct SizeAssumption {
    const Table* table;
    double row_count;
    std::atomic<int64_t> next_check_ns;
  };

  bool CheckSizes(Catalog& catalog, int64_t now_ns) const;
  void WidenEstimates();
  bool CheckGuards(std::span<const Value> parameters, FunctionContext& functions) const;
  void RecordCostlyExecution(double read_cost, bool were_estimates_checked) const;

  std::unique_ptr<BoundStatement> statement_;
  const PlanTree* tree_ = nullptr;
  std::span<SizeAssumption> size_assumptions_;
  memory::Accountant& accountant_;
  std::vector<ParameterGuard> guards_;
  std::vector<CountEstimate> count_estimates_;
  double expected_cost_ = 0;
  double negligible_cost_ = 0;
  int64_t expiration_ns_ = 0;  // For an expensive plan.
  mutable std::atomic<double> observed_cost_{0};
  mutable std::atomic<int64_t> observation_ns_{0};
  mutable std::atomic<bool> checks_estimates_{false};
  mutable std::atomic<int64_t> next_check_ns_{0};
  mutable std::atomic<bool> is_stale_{false};
};

}  // namespace tusker::sql
