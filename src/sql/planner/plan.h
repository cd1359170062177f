#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/binder/bound_statement.h"

namespace tusker::transaction {
class Transaction;
}  // namespace tusker::transaction

namespace tusker::sql {

class Catalog;
struct PlanTree;

// How to run one SELECT, INSERT, UPDATE or DELETE, for any parameter values. Thread-safe. Its memory is
// charged to the arena of its BoundStatement.
class Plan {
 public:
  // `context` is the one with which `statement` was bound. The caller holds the locks of
  // statement->relations. Reads a few pages of each table, so it may park. Planning may pin literals, so read
  // GetStatement().literal_template only afterwards. With `reader`, the plan uses only the indexes that its
  // current statement can read, and should not be cached.
  Plan(std::unique_ptr<BoundStatement> statement, const BindContext& context, Catalog& catalog,
       transaction::Transaction* reader = nullptr);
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

  // Whether a table has grown or shrunk so much that the statement should be planned again. Call it before
  // each execution, holding the table locks. It usually only reads the clock, but may park.
  bool IsStale(Catalog& catalog) const;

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

  std::unique_ptr<BoundStatement> statement_;
  const PlanTree* tree_ = nullptr;
  std::span<SizeAssumption> size_assumptions_;
  mutable std::atomic<int64_t> next_check_ns_{0};
  mutable std::atomic<bool> is_stale_{false};
};

}  // namespace tusker::sql
