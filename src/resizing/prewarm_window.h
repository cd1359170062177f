// Limits prewarming to the reads in flight that cause almost no queue. See journal/prewarming.md.
#pragma once

#include <cstdint>

#include "buffer/buffer_pool.h"

namespace tusker::resizing {

// A query's miss would wait behind a queue of prewarming reads, whether that is in the compute, the network
// or a storage node. So the window grows only while the mean read latency stays near its minimum. Misses
// count toward the window but never wait for it. Reads no clock, and is not thread-safe.
class PrewarmWindow {
 public:
  static constexpr int64_t kMinReadCount = 64;
  static constexpr int64_t kMaxReadCount = 1024;

  explicit PrewarmWindow(const buffer::PoolStatistics& pool)
      : finished_read_count_(pool.read_count - pool.reads_in_flight), read_time_ns_(pool.read_time_ns) {}

  // Adjusts the window, and returns how many more reads may start. The result can be negative.
  int64_t CountAllowedReads(const buffer::PoolStatistics& pool);

 private:
  int64_t window_read_count_ = kMinReadCount;
  int64_t min_latency_ns_ = INT64_MAX;
  // The pool's counters at the last adjustment.
  int64_t finished_read_count_;
  int64_t read_time_ns_;
};

}  // namespace tusker::resizing
