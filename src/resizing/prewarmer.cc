#include "resizing/prewarmer.h"

#include <algorithm>
#include <utility>

#include "common/error.h"
#include "common/log.h"
#include "io/fiber.h"
#include "resizing/hot_page_list.h"

namespace tusker::resizing {
namespace {

constexpr int64_t kPollIntervalNs = 200 * kMicrosecond;
// More than a chunk of the pool, which otherwise stops growing until the host has answered.
constexpr int64_t kMinGrantedBytes = 3 * kMiB;
constexpr size_t kMaxReadsPerStep = 128;
// The rate of less is mostly that of its start.
constexpr int64_t kMinMeasuredBytes = 256 * kMiB;
constexpr int64_t kSaveIntervalNs = 10 * kSecond;
// After a growth most of the hot set is new, and a crash would lose it from the list.
constexpr int64_t kWarmUpNs = 30 * kSecond;
constexpr int64_t kWarmUpSaveIntervalNs = kSecond;
// A pool that has changed by less is quick to refill on demand.
constexpr int64_t kMinChangedPageCount = 1024;
constexpr int64_t kChangedPageDivisor = 8;

}  // namespace

void Prewarmer::StartPrewarm() {
  last_growth_ns_ = loop_.GetClock().GetMonotonicNs();
  is_prewarm_requested_ = true;
  ++prewarm_request_count_;
  StartFiber();
}

void Prewarmer::SaveIfDue(int64_t now_ns, size_t max_page_count) {
  if (last_save_ns_ == 0) last_save_ns_ = now_ns;
  max_page_count_ = max_page_count;
  const int64_t interval_ns = now_ns - last_growth_ns_ < kWarmUpNs ? kWarmUpSaveIntervalNs : kSaveIntervalNs;
  if (now_ns - last_save_ns_ >= interval_ns && RequestSaveIfChanged()) last_save_ns_ = now_ns;
}

void Prewarmer::SaveNow(int64_t deadline_ns) {
  // A pool that is still being filled from the list has nothing to add to it.
  if (max_page_count_ == 0 || is_prewarm_requested_) return;
  RequestSaveIfChanged();
  while (is_running_ && io::GetMonotonicNs() < deadline_ns) io::SleepFor(kPollIntervalNs);
}

bool Prewarmer::RequestSaveIfChanged() {
  const buffer::PoolStatistics pool = pool_.GetStatistics();
  const int64_t resident_count = pool.resident_bytes / static_cast<int64_t>(page::kPageBytes);
  const int64_t used_count = resident_count - pool.scan_ring_bytes / static_cast<int64_t>(page::kPageBytes);
  min_used_page_count_ = std::min(min_used_page_count_, used_count);
  // Misses are no measure of the first: a page becomes hot at its second use, perhaps after the next save.
  if (std::max(pool.new_hot_page_count - saved_new_hot_page_count_, used_count - min_used_page_count_) <
      std::max(kMinChangedPageCount, resident_count / kChangedPageDivisor))
    return false;
  min_used_page_count_ = used_count;
  saved_new_hot_page_count_ = pool.new_hot_page_count;
  is_save_requested_ = true;
  StartFiber();
  return true;
}

void Prewarmer::StartFiber() {
  if (std::exchange(is_running_, true)) return;
  fibers_.Spawn(loop_, [this] {
    while (is_prewarm_requested_ || is_save_requested_) {
      try {
        if (is_prewarm_requested_) MeasureWarming([this] { Prewarm(); });
        if (std::exchange(is_save_requested_, false)) Save();
      } catch (const Error& error) {
        LogWarning("could not use the hot page list: {}", error.message);
        is_prewarm_requested_ = false;
      }
    }
    is_running_ = false;
  });
}

void Prewarmer::MeasureWarming(absl::FunctionRef<void()> warm) {
  const auto count_read_bytes = [this] {
    const buffer::PoolStatistics pool = pool_.GetStatistics();
    return (pool.read_count + pool.bulk_read_count) * static_cast<int64_t>(page::kPageBytes);
  };
  const int64_t start_ns = loop_.GetClock().GetMonotonicNs();
  const int64_t start_bytes = count_read_bytes();
  warm();
  const int64_t duration_ms = (loop_.GetClock().GetMonotonicNs() - start_ns) / kMillisecond;
  if (const int64_t read_bytes = count_read_bytes() - start_bytes; read_bytes >= kMinMeasuredBytes)
    bytes_per_second_ = read_bytes * 1000 / std::max<int64_t>(duration_ms, 1);
}

void Prewarmer::Prewarm() {
  const uint64_t request_count = prewarm_request_count_;
  memory::Reservation reservation(accountant_, memory::Consumer::kOperators);
  if (reservation.TryGrowOrReclaim(GetHotPageCount(pool_) * kHotPageListBytesPerPage)) {
    const std::vector<buffer::RankedPage> pages =
        LoadHotPages(pool_, pool_.GetStatistics().limit_bytes / page::kPageBytes);
    std::vector<page::PageId> page_ids;
    for (auto page = pages.begin(); page != pages.end() && is_prewarm_requested_; page_ids.clear()) {
      const size_t room = std::min(pool_.CountBulkReadRoom(), kMaxReadsPerStep);
      if (room == 0) io::SleepFor(kPollIntervalNs);
      for (; page != pages.end() && page_ids.size() < room; ++page, io::YieldIfNeeded()) {
        if (!pool_.IsCached(page->page_id)) page_ids.push_back(page->page_id);
      }
      if (page_ids.empty()) continue;
      accountant_.WaitForGrant(kMinGrantedBytes);
      if (is_prewarm_requested_ && pool_.PrewarmPages(page_ids) < page_ids.size()) break;
    }
  }
  // After another growth, more of the list fits.
  if (request_count == prewarm_request_count_) is_prewarm_requested_ = false;
}

void Prewarmer::Save() {
  const int64_t page_count =
      GetHotPageCount(pool_) + pool_.GetStatistics().resident_bytes / static_cast<int64_t>(page::kPageBytes);
  memory::Reservation reservation(accountant_, memory::Consumer::kOperators);
  if (reservation.TryGrowOrReclaim(page_count * kHotPageListBytesPerPage))
    SaveHotPages(pool_, max_page_count_, saved_since_decay_count_);
}

}  // namespace tusker::resizing
