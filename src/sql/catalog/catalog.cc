#include "sql/catalog/catalog.h"

#include <absl/cleanup/cleanup.h>

#include "sql/catalog/estimates.h"
#include "sql/catalog/stored_catalog.h"

namespace tusker::sql {
namespace {

int64_t EstimateMemoryBytes(const CatalogSnapshot& snapshot) {
  int64_t bytes = 0;
  for (const auto& [oid, table] : snapshot.GetTables()) {
    bytes += table->EstimateMemoryBytes();
    const TableStatistics* statistics = snapshot.FindStatistics(oid);
    if (statistics == nullptr) continue;
    for (const ColumnStatistics& column : statistics->columns) {
      bytes += sizeof column + (column.common_values.size() + column.histogram_bounds.size()) * 48;
    }
  }
  return bytes;
}

}  // namespace

Catalog::Catalog(transaction::Engine& engine, memory::Accountant& accountant)
    : engine_(engine), accountant_(accountant), reservation_(accountant, memory::Consumer::kCatalog) {
  Publish(CatalogSnapshot(virtual_tables_).Apply(LoadCatalog(engine, virtual_tables_)));
  version_ = snapshot_->GetVersion();
}

uint64_t Catalog::GetVersion() {
  const uint64_t version = version_.load(std::memory_order_acquire);
  if (version != kPublishing) return version;
  const std::lock_guard lock(mutex_);
  return snapshot_->GetVersion();
}

std::shared_ptr<const CatalogSnapshot> Catalog::GetSnapshot() {
  // Each thread wraps the shared pointer in one with a reference count of its own.
  thread_local std::shared_ptr<const CatalogSnapshot> cached;
  if (cached != nullptr && cached->GetVersion() == version_.load(std::memory_order_acquire)) return cached;
  const std::lock_guard lock(mutex_);
  cached = {std::make_shared<std::shared_ptr<const CatalogSnapshot>>(snapshot_), snapshot_.get()};
  return cached;
}

uint64_t Catalog::CommitAndPublish(std::span<const CatalogChange> changes,
                                   absl::FunctionRef<uint64_t()> commit) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<const CatalogSnapshot> next = snapshot_->Apply(changes);
  // The commit releases the locks. Whoever gets one of them then waits for mutex_ to learn the version.
  version_ = kPublishing;
  const absl::Cleanup restore_version = [this] { version_ = snapshot_->GetVersion(); };
  const uint64_t lsn = commit();
  commit_lsn_ = lsn;
  Publish(std::move(next));
  return lsn;
}

void Catalog::Publish(std::shared_ptr<const CatalogSnapshot> snapshot) {
  snapshot_ = std::move(snapshot);
  const int64_t growth_bytes = EstimateMemoryBytes(*snapshot_) - reservation_.GetBytes();
  if (growth_bytes > 0) reservation_.ForceGrow(growth_bytes);
  if (growth_bytes < 0) reservation_.Shrink(-growth_bytes);
}

SizeEstimate EstimateTableSize(Catalog& catalog, const Table& table) {
  if (table.kind != TableKind::kTable) return {.row_count = 100, .page_count = 1};
  const transaction::TreeEstimate estimate = catalog.GetEngine().EstimateTree(table.tree_id);
  return {static_cast<double>(estimate.entry_count), static_cast<double>(estimate.page_count)};
}

}  // namespace tusker::sql
