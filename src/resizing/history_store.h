// The resize history and the counters, kept in the volume so that they survive a restart and a move.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "buffer/buffer_pool.h"
#include "control/assignment.h"

namespace tusker::resizing {

inline constexpr size_t kMaxHistoryEventCount = 512;

// Totals since the database was created.
struct UsageTotals {
  int64_t time_us = 0;  // Wall time.
  int64_t units = 0;    // The size from `time_us` on.
  double unit_seconds = 0;
  int64_t page_hits = 0;
  int64_t page_misses = 0;
  // The size of an earlier compute whose sessions may not have resumed yet, or zero.
  int64_t resumable_units = 0;
};

// Identifies the database whose history it is. A clone has its source's pages, but another id and name. A
// rename keeps the id, and a restore in place keeps the name.
struct HistoryOwner {
  control::DatabaseId database_id = 0;  // Zero if release 0.2.0 or an earlier one has saved the history.
  uint64_t name_hash = 0;

  bool operator==(const HistoryOwner&) const = default;
};

// One fiber at a time may use a volume's history. The functions may park and throw like MiniTransaction.

HistoryOwner LoadHistoryOwner(buffer::BufferPool& pool);
// Empty if nothing has been saved. Of another database's totals, only the sizes are returned.
std::optional<UsageTotals> LoadUsageTotals(buffer::BufferPool& pool, const HistoryOwner& owner);
// Oldest first. Empty if the history is another database's.
std::vector<control::ResizeEvent> LoadHistory(buffer::BufferPool& pool, const HistoryOwner& owner);

// Stores `totals`, and `event` too unless it is null. Requests a flush, but does not wait for it.
void SaveHistory(buffer::BufferPool& pool, const HistoryOwner& owner, const UsageTotals& totals,
                 const control::ResizeEvent* event);

}  // namespace tusker::resizing
