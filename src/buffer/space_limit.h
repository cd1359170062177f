#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>

#include "common/error.h"

namespace tusker::buffer {

class BufferPool;

// Counts the volume's pages that are in use, and bounds them. The allocator itself never refuses, because
// deletes, rollbacks and drops need pages too: the code that adds rows calls RequireSpace. Thread-safe.
class SpaceLimit {
 public:
  // The operator's limit. Zero means none.
  void SetQuota(int64_t bytes);
  // The database's share of its storage nodes' free space.
  void SetShare(int64_t bytes) { share_bytes_.store(bytes, std::memory_order_relaxed); }
  // Throws 53100 while the pages in use exceed either. May park. Hold no latch.
  void RequireSpace(BufferPool& pool);
  // `annotate` adds what occupies the space to that error. Call it before a limit is set.
  void SetErrorAnnotator(std::function<void(Error&)> annotate) { annotate_error_ = std::move(annotate); }
  // No value before the first write of this process. Includes free pages while their count is unknown. Never
  // parks.
  std::optional<int64_t> GetUsedBytes() const;

  // Exact, so it may walk the free list. May park. Hold no latch.
  int64_t CountUsedBytes(BufferPool& pool) { return MeasureUsedBytes(pool, 0); }

  // For the allocator, which holds its page's latch. The free list's length is not stored. So the count is
  // unknown until the volume grows, which it does only when that list is empty, or until a limit needs it.
  void RecordGrowth(int64_t allocated_page_count);
  void AddUsedPages(int64_t page_count) { used_page_count_.fetch_add(page_count, std::memory_order_relaxed); }
  // Follows the removal of the free list's first page.
  void RecordListRemoval() { ++list_removal_count_; }
  void ForgetUsedPages();

  // The count includes overflow values without an owner. The flag says that there may be some.
  void RecordAbandonedValue() { may_have_abandoned_value_ = true; }
  bool TakeAbandonedValueFlag() {
    return may_have_abandoned_value_ && may_have_abandoned_value_.exchange(false);
  }

 private:
  // Makes the count known, unless the free list changes too much meanwhile.
  void CountUsedPages(BufferPool& pool);
  // An upper bound, which is exact if it exceeds `limit_bytes`.
  int64_t MeasureUsedBytes(BufferPool& pool, int64_t limit_bytes);

  [[noreturn]] void ThrowDiskFull(std::string message, std::string hint) const;

  std::function<void(Error&)> annotate_error_;
  std::atomic<int64_t> allocated_bytes_{0};  // The latest upper bound from MeasureUsedBytes, or zero.
  std::atomic<int64_t> quota_bytes_{INT64_MAX};
  std::atomic<int64_t> share_bytes_{INT64_MAX};
  std::atomic<bool> may_have_abandoned_value_{true};
  // These change under the allocator's latch. While the count is unknown, it is off by a constant.
  std::atomic<int64_t> used_page_count_{0};
  std::atomic<bool> is_count_known_{false};
  std::atomic<uint64_t> list_removal_count_{0};
  uint64_t count_version_ = 0;  // Rises when that constant changes.
};

SpaceLimit& GetSpaceLimit(BufferPool& pool);

}  // namespace tusker::buffer
