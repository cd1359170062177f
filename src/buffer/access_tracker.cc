#include "buffer/access_tracker.h"

#include <algorithm>

#include "common/units.h"
#include "io/fiber.h"

namespace tusker::buffer {
namespace {

// Most accesses are to inner nodes, so an average leaf is counted about 8 times in an epoch.
constexpr size_t kEpochAccessesPerFrame = 32;

}  // namespace

void AccessTracker::SetFrameCount(size_t frame_count) {
  const size_t tick_count = std::max<size_t>(frame_count * kEpochAccessesPerFrame / kAccessesPerTick, 16);
  ticks_per_epoch_.store(static_cast<uint32_t>(tick_count), std::memory_order_relaxed);
}

void AccessTracker::AssignThreadIndex() {
  static std::atomic<uint32_t> last_thread_index{0};
  thread_index_ = ++last_thread_index;
}

void AccessTracker::AdvanceTick() {
  const uint32_t tick = tick_.fetch_add(1, std::memory_order_relaxed) + 1;
  uint32_t start_tick = epoch_start_tick_.load(std::memory_order_relaxed);
  if (static_cast<int32_t>(tick - start_tick) >=
          static_cast<int32_t>(ticks_per_epoch_.load(std::memory_order_relaxed)) &&
      epoch_start_tick_.compare_exchange_strong(start_tick, tick, std::memory_order_relaxed)) {
    epoch_.fetch_add(1, std::memory_order_relaxed);
  }
}

PageUsage AccessTracker::MakeUsage(uint8_t frequency, bool is_unused) const {
  return {.tick = tick_.load(std::memory_order_relaxed),
          .epoch = epoch_.load(std::memory_order_relaxed),
          .frequency = frequency,
          .is_unused = is_unused};
}

uint8_t AccessTracker::GetFrequency(PageUsage usage) const {
  const auto age = static_cast<uint16_t>(epoch_.load(std::memory_order_relaxed) - usage.epoch);
  return age < 8 ? usage.frequency >> age : 0;
}

void AccessTracker::RecordScanAccess(Frame& frame, page::PageId page_id) {
  // Scans do not advance the tick, or one large scan would decay every frequency. So they use the clock.
  const int64_t now_ns = io::GetMonotonicNs();
  if (estimator_.IsSampled(page_id)) repeated_scan_count_ += estimator_.RecordScanAccess(page_id, now_ns);
  PageUsage usage = frame.usage.load(std::memory_order_relaxed);
  const auto second = static_cast<uint8_t>(now_ns / kSecond % 8);
  if (usage.scan_count > 0 && usage.scan_second == second) return;
  usage.scan_second = second;
  ++usage.scan_count;
  frame.usage.store(usage, std::memory_order_relaxed);
}

void AccessTracker::UpdateUsage(Frame& frame, page::PageId page_id, PageUsage usage) {
  const uint8_t frequency = GetFrequency(usage);
  if (estimator_.IsSampled(page_id)) {
    estimator_.RecordAccess(page_id, io::GetMonotonicNs());
  } else if (frequency == UINT8_MAX && usage.references == PageUsage::kMaxReferences) {
    return;
  }
  // A page that was evicted recently comes back with its frequency.
  if (frequency + 1 == kMinHotFrequency || (usage.is_unused && frequency >= kMinHotFrequency))
    new_hot_page_count_.fetch_add(1, std::memory_order_relaxed);
  PageUsage new_usage = MakeUsage(frequency == UINT8_MAX ? frequency : frequency + 1, /*is_unused=*/false);
  new_usage.scan_second = usage.scan_second;
  new_usage.scan_count = usage.scan_count;
  // The access that a page was loaded for is not a reuse, unless the page was known to be hot before.
  const bool is_first_use = usage.is_unused && usage.frequency == 0;
  new_usage.references = is_first_use ? 0 : std::min<int>(usage.references + 1, PageUsage::kMaxReferences);
  frame.usage.store(new_usage, std::memory_order_relaxed);
}

int64_t AccessTracker::GetAccessCount(AccessHint hint) const {
  int64_t access_count = 0;
  for (const ThreadCounters& counters : thread_counters_) {
    access_count += (hint == AccessHint::kScan ? counters.scan_access_count : counters.access_count)
                        .load(std::memory_order_relaxed);
  }
  return access_count;
}

MissRatioCurve AccessTracker::GetMissRatioCurve() {
  return estimator_.GetCurve(io::GetMonotonicNs(),
                             GetAccessCount(AccessHint::kNormal) + GetRepeatedScanCount());
}

}  // namespace tusker::buffer
