#include "resizing/prewarm_window.h"

#include <algorithm>

#include "common/units.h"

namespace tusker::resizing {
namespace {

// The latency target is 1.5 times the minimum, plus this.
constexpr int64_t kLatencySlackNs = 500 * kMicrosecond;
constexpr int64_t kIncreaseDivisor = 16;
constexpr int64_t kDecreaseDivisor = 8;
// Misses wait once a quarter of the pool's frames are being read.
constexpr int64_t kPoolShareDivisor = 8;

}  // namespace

int64_t PrewarmWindow::CountAllowedReads(const buffer::PoolStatistics& pool) {
  const int64_t read_count = pool.read_count - pool.reads_in_flight - finished_read_count_;
  if (read_count >= window_read_count_) {
    const int64_t latency_ns = (pool.read_time_ns - read_time_ns_) / read_count;
    finished_read_count_ += read_count;
    read_time_ns_ = pool.read_time_ns;
    min_latency_ns_ = std::min(min_latency_ns_, latency_ns);
    const bool has_queue = latency_ns > min_latency_ns_ * 3 / 2 + kLatencySlackNs;
    window_read_count_ +=
        has_queue ? -window_read_count_ / kDecreaseDivisor : window_read_count_ / kIncreaseDivisor;
    const int64_t frame_count = pool.allocated_bytes / static_cast<int64_t>(page::kPageBytes);
    window_read_count_ = std::max(
        std::min({window_read_count_, kMaxReadCount, frame_count / kPoolShareDivisor}), kMinReadCount);
  }
  return window_read_count_ - pool.reads_in_flight;
}

}  // namespace tusker::resizing
