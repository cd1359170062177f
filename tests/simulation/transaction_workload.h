// Concurrent random transactions on a small pool that is resized all the time.
#pragma once

#include <map>

#include "tests/simulation/checked_transaction.h"
#include "tests/simulation/workload.h"

namespace tusker::simulation {

struct TransactionWorkloadOptions {
  DatabaseOptions database;
  size_t client_count = 4;
  int64_t max_think_time_ns = 50 * kMillisecond;
};

TransactionWorkloadOptions DrawTransactionWorkloadOptions(Generator& generator);

class TransactionWorkload final : public Workload {
 public:
  explicit TransactionWorkload(Cluster& cluster, const TransactionWorkloadOptions& options = {})
      : Workload(cluster), options_(options) {}

  // The writer must have opened.
  Database& GetDatabase(const Writer& writer) { return databases_.at(writer.index); }

  void VerifyCleanup(Writer& writer) override;

 private:
  void PrepareWriter(Writer& writer) override {
    earlier_transaction_ids_[writer.index] = record_.transaction_ids;
  }
  bool Recover(Writer& writer, CommitId required) override;
  void StartClients(Writer& writer) override;

  void RunClient(Database& database, transaction::SessionState& session);
  bool LockWithRetries(Database& database, transaction::SessionState& session);
  bool RunTransaction(CheckedTransaction& transaction, transaction::SessionState& session);
  void RunRandomStatement(CheckedTransaction& transaction, bool is_read_only);
  void ReadAroundSavepoint(CheckedTransaction& transaction);
  void RunResizer(Database& database);

  const TransactionWorkloadOptions options_;
  DatabaseRecord record_;
  bool has_loaded_after_faults_ = false;
  // By writer index.
  std::map<size_t, std::set<transaction::TransactionId>> earlier_transaction_ids_;
  std::map<size_t, Database> databases_;
  std::deque<transaction::SessionState> sessions_;
};

}  // namespace tusker::simulation
