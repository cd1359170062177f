#pragma once

#include <atomic>
#include <cstdint>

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
  // Throws 53100 while the pages in use exceed either.
  void RequireSpace() const;

  // For the allocator, which holds its page's latch. The free list's length is not stored, so the count is
  // unknown until the volume first grows, which it does only when that list is empty.
  void RecordGrowth(int64_t allocated_page_count);
  void AddUsedPages(int64_t page_count);

 private:
  std::atomic<int64_t> quota_bytes_{INT64_MAX};
  std::atomic<int64_t> share_bytes_{INT64_MAX};
  std::atomic<int64_t> used_page_count_{0};  // Zero while it is unknown.
};

SpaceLimit& GetSpaceLimit(BufferPool& pool);

}  // namespace tusker::buffer
