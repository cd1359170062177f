// Counts page accesses, and keeps each page's PageUsage.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "buffer/frame.h"
#include "buffer/working_set_estimator.h"

namespace tusker::buffer {

// Time is measured in accesses. Accesses to a page within one tick count once, so that the several touches of
// one operation do not make a cold page look hot. Thread-safe.
class AccessTracker {
 public:
  // The frequency from which a page belongs in the hot page list.
  static constexpr uint8_t kMinHotFrequency = 2;

  explicit AccessTracker(size_t expected_frame_count) : estimator_(expected_frame_count) {}

  // Frequencies are halved after a number of accesses that is proportional to `frame_count`.
  void SetFrameCount(size_t frame_count);

  // Writes no shared memory for a page whose counters are saturated.
  void RecordAccess(Frame& frame, page::PageId page_id, AccessHint hint) {
    if (thread_index_ == 0) AssignThreadIndex();
    ThreadCounters& counters = thread_counters_[thread_index_ % thread_counters_.size()];
    if (hint == AccessHint::kScan &&
        frame.usage.load(std::memory_order_relaxed).scan_count < PageUsage::kRepeatedScanCount) {
      Increment(counters.scan_access_count);
      return RecordScanAccess(frame, page_id);
    }
    if (Increment(counters.access_count) % kAccessesPerTick == 0) AdvanceTick();
    const PageUsage usage = frame.usage.load(std::memory_order_relaxed);
    if (usage.tick != tick_.load(std::memory_order_relaxed) || usage.is_unused)
      UpdateUsage(frame, page_id, usage);
  }

  // The usage of a page that enters the pool.
  PageUsage MakeUsage(uint8_t frequency, bool is_unused) const;
  // With the decay that is due.
  uint8_t GetFrequency(PageUsage usage) const;

  int64_t GetAccessCount(AccessHint hint) const;
  int64_t GetNewHotPageCount() const { return new_hot_page_count_.load(std::memory_order_relaxed); }
  int64_t GetRepeatedScanCount() const { return repeated_scan_count_.load(std::memory_order_relaxed); }
  MissRatioCurve GetMissRatioCurve();

 private:
  static constexpr int64_t kAccessesPerTick = 256;

  struct alignas(64) ThreadCounters {
    std::atomic<int64_t> access_count{0};
    std::atomic<int64_t> scan_access_count{0};
  };

  // Not an atomic addition: two threads rarely share counters, and then lose only a few counts.
  static int64_t Increment(std::atomic<int64_t>& counter) {
    const int64_t value = counter.load(std::memory_order_relaxed) + 1;
    counter.store(value, std::memory_order_relaxed);
    return value;
  }
  static void AssignThreadIndex();
  void AdvanceTick();
  void RecordScanAccess(Frame& frame, page::PageId page_id);
  void UpdateUsage(Frame& frame, page::PageId page_id, PageUsage usage);

  static constinit inline thread_local uint32_t thread_index_ = 0;

  std::array<ThreadCounters, 64> thread_counters_;
  alignas(64) std::atomic<uint32_t> tick_{0};
  std::atomic<uint16_t> epoch_{0};
  std::atomic<uint32_t> epoch_start_tick_{0};
  std::atomic<uint32_t> ticks_per_epoch_{1};
  alignas(64) std::atomic<int64_t> repeated_scan_count_{0};
  std::atomic<int64_t> new_hot_page_count_{0};
  alignas(64) WorkingSetEstimator estimator_;
};

}  // namespace tusker::buffer
