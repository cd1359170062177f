#include "sql/catalog/catalog.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/catalog/earlier_definitions.h"
#include "sql/catalog/estimates.h"
#include "sql/catalog/installed_extensions.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/stored_catalog.h"

namespace tusker::sql {
namespace {

int64_t EstimateMemoryBytes(const CatalogSnapshot& snapshot) {
  int64_t bytes = 0;
  for (const auto& [oid, routine] : snapshot.GetRoutines()) bytes += routine->EstimateMemoryBytes();
  for (const auto& [oid, role] : snapshot.GetRoles()) bytes += 2 * sizeof(Role) + Encode(*role).size();
  for (const auto& [oid, privileges] : snapshot.GetPrivileges())
    bytes +=
        2 * sizeof(ObjectPrivileges) + (privileges->grants ? privileges->grants->size() * sizeof(Grant) : 0);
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

// True if the change concerns an object that its transaction has both created and dropped.
bool IsTransient(const CatalogChange& change, const CatalogSnapshot& before, const CatalogSnapshot& after) {
  using enum CatalogChange::Kind;
  const auto is_absent = [&](const CatalogSnapshot& snapshot) {
    return snapshot.FindTable(change.oid) == nullptr && snapshot.FindRoutine(change.oid) == nullptr &&
           snapshot.FindPrivileges(change.oid) == nullptr;
  };
  return (change.kind == kTable || change.kind == kStatistics || change.kind == kRoutine ||
          change.kind == kPrivileges) &&
         is_absent(before) && is_absent(after);
}

struct CachedVersion : Catalog::CommittedVersion {
  uint64_t number = 0;
  bool is_durable = false;  // Spares loading the commit point, which changes all the time.
};

// Not inlined, so that the address is computed again after the fiber has parked.
[[gnu::noinline]] CachedVersion& GetThreadCachedVersion() {
  thread_local CachedVersion cached;
  return cached;
}

}  // namespace

Catalog::Catalog(transaction::Engine& engine, memory::Accountant& accountant)
    : engine_(engine), accountant_(accountant), reservation_(accountant, memory::Consumer::kCatalog) {
  std::vector<CatalogChange> loaded = LoadCatalog(engine, accountant, virtual_tables_);
  Publish({UpgradeDefinitions(*CatalogSnapshot(virtual_tables_).Apply(loaded), loaded)});
  version_ = versions_.back().snapshot->GetVersion();
}

void Catalog::ReplaceLoadedObjects(std::span<const CatalogChange> changes) {
  if (changes.empty()) return;
  Publish({versions_.back().snapshot->Apply(changes), versions_.back().commit_lsn});
  version_ = versions_.back().snapshot->GetVersion();
}

const Catalog::CommittedVersion& Catalog::FindVersion(uint64_t max_lsn) {
  if (CachedVersion& cached = GetThreadCachedVersion();
      cached.snapshot != nullptr && cached.number == version_.load(std::memory_order_acquire)) {
    cached.is_durable = cached.is_durable || cached.commit_lsn <= engine_.GetCommitPoint();
    if (cached.is_durable || cached.commit_lsn <= max_lsn) return cached;
  }
  const CommittedVersion found = SearchVersions(std::max(max_lsn, engine_.GetCommitPoint()));
  // Each thread wraps the shared pointer in one with a reference count of its own.
  const auto owner = std::make_shared<std::shared_ptr<const CatalogSnapshot>>(found.snapshot);
  return GetThreadCachedVersion() = {{{owner, found.snapshot.get()}, found.commit_lsn},
                                     found.snapshot->GetVersion()};
}

void Catalog::ReleaseThreadCache() { GetThreadCachedVersion() = {}; }

Catalog::CommittedVersion Catalog::SearchVersions(uint64_t max_lsn) {
  if (version_ == kPublishing && max_lsn > publishing_lsn_) {
    const std::lock_guard wait_for_commit(commit_mutex_);
  }
  const std::lock_guard lock(versions_mutex_);
  // The commit point may have moved since the caller read it, so the first version is used whatever its LSN.
  return *std::find_if(versions_.rbegin(), versions_.rend() - 1,
                       [&](const CommittedVersion& version) { return version.commit_lsn <= max_lsn; });
}

uint64_t Catalog::CommitAndPublish(std::span<const CatalogChange> changes,
                                   absl::FunctionRef<uint64_t()> commit) {
  const std::lock_guard lock(commit_mutex_);
  std::shared_ptr<const CatalogSnapshot> next = versions_.back().snapshot->Apply(changes);
  // A new version would invalidate the plans of every session.
  if (std::ranges::all_of(changes, [&](const auto& change) {
        return IsTransient(change, *versions_.back().snapshot, *next);
      }))
    return commit();
  // The commit releases the locks. Whoever gets one of them then waits for commit_mutex_ to learn the
  // version.
  publishing_lsn_ = engine_.GetAppendedLsn();
  version_ = kPublishing;
  const absl::Cleanup restore_version = [this] { version_ = versions_.back().snapshot->GetVersion(); };
  const uint64_t lsn = commit();
  Publish({std::move(next), lsn});
  return lsn;
}

void Catalog::Publish(CommittedVersion version) {
  has_statement_statistics_ =
      FindInstalledExtension(*version.snapshot, kStatementStatisticsExtensionName).has_value();
  const int64_t growth_bytes = EstimateMemoryBytes(*version.snapshot) - reservation_.GetBytes();
  {
    const std::lock_guard lock(versions_mutex_);
    versions_.push_back(std::move(version));
    while (versions_.size() > 1 && versions_[1].commit_lsn <= engine_.GetCommitPoint()) {
      versions_.erase(versions_.begin());
    }
  }
  if (growth_bytes > 0) reservation_.ForceGrow(growth_bytes);
  if (growth_bytes < 0) reservation_.Shrink(-growth_bytes);
}

SizeEstimate EstimateTableSize(Catalog& catalog, const Table& table) {
  if (table.kind != TableKind::kTable) return {.row_count = 100, .page_count = 1};
  const transaction::TreeEstimate estimate = catalog.GetEngine().EstimateTree(table.tree_id);
  return {static_cast<double>(estimate.entry_count), static_cast<double>(estimate.page_count)};
}

}  // namespace tusker::sql
