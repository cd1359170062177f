// Finds pages, and reads the missing ones from the volume.
#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <cstdint>
#include <string_view>
#include <vector>

#include "buffer/buffer_pool.h"
#include "volume/volume.h"

namespace tusker::buffer {

class BufferPool;

struct PageRequest {
  page::PageId page_id = page::kNoPage;
  AccessHint hint = AccessHint::kNormal;
  // The caller will overwrite the page, so a missing one gets a frame without a read.
  bool is_overwritten = false;
  // False: retry a failed read instead of throwing.
  bool may_throw = true;
  int64_t held_latch_count = 0;
  BufferPool* pool_for_miss_scope = nullptr;  // If set, a wait for storage notifies the MissScope.
};

// A page has its frame, latched and in the page table, before its read starts. That merges the misses on one
// page, which all wait for the latch, and no reply can ever be older than the cached page. Thread-safe.
class PageLoader {
 public:
  explicit PageLoader(PoolState& pool) : pool_(pool) {}

  // Does not count as an access. If `is_overwritten` got a new frame, that is latched for the caller already,
  // which the result's version shows by Frame::kLatchedBit.
  OptimisticPage WaitForPage(const PageRequest& request);
  // Never parks. Returns false if the page is missing and could not be requested.
  bool Prefetch(page::PageId page_id, AccessHint hint);
  // See BufferPool for these two.
  size_t CountBulkReadRoom() const;
  size_t GetMaxReadAheadCount() const;
  // For a missing page that the caller will overwrite. Returns its latched frame, or null if none is unused.
  Frame* TryInstallUnusedFrame(page::PageId page_id);

  // Parks while mini-transactions that are parked hold a large part of the pool. Returns true if it did.
  bool WaitForLatchRoom() {
    return parked_latch_count_.load(std::memory_order_relaxed) > 0 && WaitForParkedLatches();
  }

  void FillStatistics(PoolStatistics& statistics) const;

 private:
  friend class BulkLoad;

  // Latches the empty `frame` and enters it for the page. Frees it and returns false if the page has one.
  bool InstallFrame(Frame& frame, page::PageId page_id, AccessHint hint, PageUsage usage);
  page::Lsn GetMinReadLsn(page::PageId page_id) const;
  volume::Volume::PageRead PrepareBulkRead(Frame& frame);
  void StartRead(Frame& frame);
  void FinishRead(Frame& frame, const absl::StatusOr<std::string_view>& content);
  Frame* TryAcquireFrame(const PageRequest& request);
  void WaitForFrame(const PageRequest& request);
  bool WaitForParkedLatches();
  int64_t GetMaxPrefetchCount() const;
  int64_t GetMaxBulkReadCount() const;
  int64_t GetBulkWindow() const;

  PoolState& pool_;
  alignas(64) std::atomic<int64_t> parked_latch_count_{0};
  alignas(64) std::atomic<int64_t> reads_in_flight_{0};
  std::atomic<int64_t> read_count_{0};
  std::atomic<int64_t> read_time_ns_{0};
  std::atomic<int64_t> failed_read_count_{0};
  std::atomic<int64_t> miss_count_{0};
  std::atomic<int64_t> scan_miss_count_{0};
  alignas(64) std::atomic<int64_t> bulk_reads_in_flight_{0};
  std::atomic<int64_t> bulk_read_count_{0};
};

// Gives missing pages their frames, and requests them together when it is destroyed. Its owner must not park,
// since misses on those pages wait meanwhile. The methods return false if the page is missing and has not
// been added.
class BulkLoad {
 public:
  explicit BulkLoad(PageLoader& loader) : loader_(loader) {}
  BulkLoad(const BulkLoad&) = delete;
  BulkLoad& operator=(const BulkLoad&) = delete;
  ~BulkLoad();

  // May evict a page.
  bool AddForReadAhead(page::PageId page_id, AccessHint hint);
  // Takes only an unused frame.
  bool AddForPrewarm(page::PageId page_id);
  size_t GetReadCount() const { return reads_.size(); }

 private:
  bool AddRead(Frame* frame, page::PageId page_id, AccessHint hint, uint8_t frequency);

  PageLoader& loader_;
  std::vector<volume::Volume::PageRead> reads_;
};

}  // namespace tusker::buffer
