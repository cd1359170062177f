#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "common/codec.h"
#include "transaction/types.h"

namespace tusker::transaction {

// A snapshot of the writer that needs no TransactionTable. Valid for pages at `lsn` or later.
struct ExportedSnapshot {
  bool IsVisible(TransactionId writer) const {
    const auto range = std::ranges::partition_point(
        invisible_ranges, [writer](const auto& candidate) { return candidate.second <= writer; });
    return writer < id_limit && (range == invisible_ranges.end() || writer < range->first);
  }
  // Every id below the result is visible.
  TransactionId GetVisibleLimit() const {
    return invisible_ranges.empty() ? id_limit : invisible_ranges.front().first;
  }

  Lsn lsn = 0;
  TransactionId id_limit = 0;
  std::vector<std::pair<TransactionId, TransactionId>> invisible_ranges;  // Half-open and ascending.
  uint64_t catalog_version = 0;  // Equal for two snapshots of one writer only if they see the same catalog.
  // The writer's clock, for now(). By a replica's own, a row that has been saved could lie in the future.
  int64_t wall_time_us = 0;
  std::vector<uint32_t> locked_partitions;  // See TableLocks::ListStrongPartitions.
  TUSKER_FIELDS(lsn, id_limit, invisible_ranges, catalog_version, wall_time_us, locked_partitions)
};

}  // namespace tusker::transaction
