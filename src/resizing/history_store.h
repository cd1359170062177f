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

// One fiber at a time may use a volume's history. The functions may park and throw like MiniTransaction.

// Empty if nothing has been saved.
std::optional<UsageTotals> LoadUsageTotals(buffer::BufferPool& pool);
// Oldest first.
std::vector<control::ResizeEvent> LoadHistory(buffer::BufferPool& pool);

// Stores `totals`, and `event` too unless it is null. Requests a flush, but does not wait for it.
void SaveHistory(buffer::BufferPool& pool, const UsageTotals& totals, const control::ResizeEvent* event);

}  // namespace tusker::resizing
