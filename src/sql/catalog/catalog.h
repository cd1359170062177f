#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "io/sync.h"
#include "memory/accountant.h"
#include "sql/catalog/catalog_snapshot.h"
#include "sql/catalog/virtual_table.h"

namespace tusker::transaction {
class Engine;
}  // namespace tusker::transaction

namespace tusker::sql {

// The committed catalog of a database. Thread-safe. Statements use it through a CatalogTransaction.
class Catalog {
 public:
  struct CommittedVersion {
    std::shared_ptr<const CatalogSnapshot> snapshot;
    uint64_t commit_lsn = 0;
  };

  // Reads the stored catalog, so it may park. Both arguments outlive the catalog.
  Catalog(transaction::Engine& engine, memory::Accountant& accountant);

  // Call before the first session.
  void RegisterVirtualTable(VirtualTableDefinition definition) {
    virtual_tables_.Register(std::move(definition));
  }

  // Replaces loaded descriptors in memory, as UpgradeDefinitions does. Call before the first session.
  void ReplaceLoadedObjects(std::span<const CatalogChange> changes);

  VirtualTableRegistry& GetVirtualTables() { return virtual_tables_; }

  // The newest version that is durable or was committed by `max_lsn`. Valid until the fiber parks or calls
  // this again. Unless a schema change is in flight, it writes no cache line that another thread uses.
  const CommittedVersion& FindVersion(uint64_t max_lsn);
  // The latest committed version, which may not be durable yet.
  std::shared_ptr<const CatalogSnapshot> GetSnapshot() { return FindVersion(UINT64_MAX).snapshot; }
  std::shared_ptr<const CatalogSnapshot> GetDurableSnapshot() { return FindVersion(0).snapshot; }
  // Drops the version that the calling thread has used last, which may have objects that are gone since.
  static void ReleaseThreadCache();

  // Whether the latest version has the extension pg_stat_statements. Cheap enough for every statement.
  bool HasStatementStatistics() const { return has_statement_statistics_.load(std::memory_order_relaxed); }

  transaction::Engine& GetEngine() { return engine_; }
  memory::Accountant& GetAccountant() { return accountant_; }

 private:
  friend class CatalogTransaction;

  static constexpr uint64_t kPublishing = 0;

  uint64_t CommitAndPublish(std::span<const CatalogChange> changes, absl::FunctionRef<uint64_t()> commit);
  void Publish(CommittedVersion version);
  CommittedVersion SearchVersions(uint64_t max_lsn);

  transaction::Engine& engine_;
  memory::Accountant& accountant_;
  VirtualTableRegistry virtual_tables_;

  std::atomic<uint64_t> version_{kPublishing};  // The number of the latest.
  std::atomic<uint64_t> publishing_lsn_{0};     // The commit that is being published lies above it.
  std::atomic<bool> has_statement_statistics_{false};
  io::FiberMutex commit_mutex_;
  memory::Reservation reservation_;  // Guarded by commit_mutex_.
  // From a durable one to the latest. Changed under both mutexes, since a commit may park for a long time.
  std::mutex versions_mutex_;
  std::vector<CommittedVersion> versions_;
};

}  // namespace tusker::sql
