// How many pages bulk reads should keep in flight. See journal/bulk-reads.md.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "common/spin_lock.h"

namespace tusker::volume {

// The window is a multiple of the recent best rate times the latency without a queue. That latency is the
// mean over the batches that were sent into a nearly empty window. A minimum would make jitter look like a
// queue. The window is smaller while misses or commits take longer than without bulk reads. Thread-safe, and
// reads no clock.
class BulkWindow {
 public:
  static constexpr int64_t kMinPageCount = 256;
  static constexpr int64_t kMaxPageCount = 8192;

  enum class Foreground : uint8_t { kMiss, kCommit };

  struct Ticket {
    int64_t page_count = 0;
    int64_t send_time_ns = 0;
    int64_t earlier_finished_count = 0;  // Pages that had arrived before it was sent.
    bool is_unloaded = false;
  };

  int64_t GetPageCount() const { return window_page_count_.load(std::memory_order_relaxed); }
  // The mean latency of recent batches. Zero before the first.
  int64_t GetLatencyNs() const { return latency_ns_.load(std::memory_order_relaxed); }

  Ticket StartBatch(int64_t page_count, int64_t now_ns);
  // Only a batch that `is_delivered` is a sample.
  void FinishBatch(const Ticket& ticket, bool is_delivered, int64_t now_ns);
  // Drops the sample if another thread is using the window.
  void RecordForegroundLatency(Foreground kind, int64_t latency_ns);

 private:
  struct ForegroundLatency {
    double undisturbed_ns = 0;  // The mean while no batch is in flight.
    int64_t undisturbed_count = 0;
    // Of the other samples since the last adjustment.
    double total_ns = 0;
    int64_t sample_count = 0;
  };

  // These need `lock_`.
  void FinishRound();
  void AdjustForegroundLimit();

  std::atomic<int64_t> window_page_count_{kMinPageCount};
  std::atomic<int64_t> latency_ns_{0};

  SpinLock lock_;  // Guards the members below.
  int64_t in_flight_count_ = 0;
  int64_t finished_count_ = 0;
  int64_t target_page_count_ = kMinPageCount;  // The window, except during a probe.
  double unloaded_latency_ns_ = 0;
  int64_t unloaded_sample_count_ = 0;
  // A round ends with the first batch that was sent during it.
  int64_t round_index_ = 0;
  int64_t round_start_count_ = 0;  // Of finished pages.
  int64_t round_max_in_flight_count_ = 0;
  double round_pages_per_ns_ = 0;
  std::array<double, 8> pages_per_ns_{};  // The best rate in each of the last rounds that filled the window.
  size_t rate_count_ = 0;
  std::array<ForegroundLatency, 2> foreground_latencies_;
  double foreground_limit_ = kMaxPageCount;  // In pages.
};

}  // namespace tusker::volume
