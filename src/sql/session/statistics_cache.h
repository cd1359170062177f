#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "common/spin_lock.h"
#include "sql/expression/execution_context.h"

namespace tusker::sql {

// Column statistics that the planner samples for itself, for tables that were never analyzed or have changed
// since. They are not stored. Only the planning of an expensive statement takes a sample, so there is no
// background work, and sampling costs a fraction of the executions that need it. Thread-safe.
class StatisticsCache {
 public:
  // Null if the catalog's statistics are the best that is known.
  std::shared_ptr<const TableStatistics> Find(const CatalogSnapshot& catalog, Oid table_oid);

  // Samples the table, for about `budget_ns` if its pages are cached, unless the last sample is recent.
  // Returns true if Find now has new statistics. The caller holds a lock on the table. May park.
  bool Refresh(ExecutionContext& context, const CatalogSnapshot& catalog, const Table& table,
               double budget_ns);

  void Clear();

 private:
  struct Entry {
    uint64_t catalog_version = 0;  // Any schema change or ANALYZE invalidates the entry.
    int64_t sample_time_ns = 0;
    std::shared_ptr<const TableStatistics> statistics;
  };

  SpinLock lock_;
  absl::flat_hash_map<Oid, Entry> entries_;  // Guarded by lock_.
};

}  // namespace tusker::sql
