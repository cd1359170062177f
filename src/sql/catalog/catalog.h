#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>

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
  // Reads the stored catalog, so it may park. Both arguments outlive the catalog.
  Catalog(transaction::Engine& engine, memory::Accountant& accountant);

  // Call before the first session.
  void RegisterVirtualTable(VirtualTableDefinition definition) {
    virtual_tables_.Register(std::move(definition));
  }

  VirtualTableRegistry& GetVirtualTables() { return virtual_tables_; }

  // The version of the latest committed snapshot. One atomic load, unless a schema change is committing.
  uint64_t GetVersion();
  // Writes no cache line that another thread uses.
  std::shared_ptr<const CatalogSnapshot> GetSnapshot();

  transaction::Engine& GetEngine() { return engine_; }
  memory::Accountant& GetAccountant() { return accountant_; }

 private:
  friend class CatalogTransaction;

  static constexpr uint64_t kPublishing = 0;

  uint64_t CommitAndPublish(std::span<const CatalogChange> changes, absl::FunctionRef<uint64_t()> commit);
  void Publish(std::shared_ptr<const CatalogSnapshot> snapshot);

  transaction::Engine& engine_;
  memory::Accountant& accountant_;
  VirtualTableRegistry virtual_tables_;

  std::atomic<uint64_t> version_{kPublishing};
  std::atomic<uint64_t> commit_lsn_{0};  // Of the latest version. Stored before version_.
  io::FiberMutex mutex_;
  std::shared_ptr<const CatalogSnapshot> snapshot_;  // Guarded by mutex_.
  memory::Reservation reservation_;                  // Guarded by mutex_.
};

}  // namespace tusker::sql
