#include "buffer/space_limit.h"

#include "buffer/allocator_page.h"
#include "buffer/pool_state.h"
#include "common/error.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::buffer {

void SpaceLimit::SetQuota(int64_t bytes) {
  quota_bytes_.store(bytes != 0 ? bytes : INT64_MAX, std::memory_order_relaxed);
}

// The list is a stack, and only its first page changes. So a page is as it was at the start of the walk,
// unless all pages before it may have been removed.
void SpaceLimit::CountUsedPages(BufferPool& pool) {
  MiniTransaction mini_transaction(pool);
  const LatchedPage allocator = mini_transaction.Latch(kAllocatorPage);
  const uint64_t version = count_version_;
  const uint64_t removal_count = list_removal_count_;
  int64_t correction = Load<uint32_t>(allocator.data + kAllocatedCountOffset) - used_page_count_;
  auto page_id = Load<page::PageId>(allocator.data + kFreeListHeadOffset);
  for (uint64_t index = 0; page_id != page::kNoPage; ++index) {
    char header[kListEntriesOffset];
    pool.ReadBytes(page_id, 0, header, AccessHint::kScan);
    if (index == 0) {
      mini_transaction.Commit();
    } else if (list_removal_count_ - removal_count >= index) {
      return;
    }
    correction -= 1 + int64_t{Load<uint32_t>(header + kListCountOffset)};
    page_id = Load<page::PageId>(header + kNextListOffset);
    io::YieldIfNeeded();
  }
  mini_transaction.Latch(kAllocatorPage);
  if (version != count_version_) return;
  RecordGrowth(used_page_count_ + correction);
}

int64_t SpaceLimit::MeasureUsedBytes(BufferPool& pool, int64_t limit_bytes) {
  constexpr auto kPageBytes = int64_t{page::kPageBytes};
  while (!is_count_known_) {
    const int64_t bytes = GetAllocatedPageCount(pool) * kPageBytes;
    if (allocated_bytes_ != bytes) allocated_bytes_ = bytes;  // Keeps the cache line shared.
    if (bytes <= limit_bytes) return bytes;
    CountUsedPages(pool);
  }
  return used_page_count_.load(std::memory_order_relaxed) * kPageBytes;
}

std::optional<int64_t> SpaceLimit::GetUsedBytes() const {
  if (is_count_known_) return used_page_count_ * int64_t{page::kPageBytes};
  return allocated_bytes_ != 0 ? std::optional(allocated_bytes_.load()) : std::nullopt;
}

void SpaceLimit::ThrowDiskFull(std::string message, std::string hint) const {
  Error error(sqlstate::kDiskFull, std::move(message));
  error.hint = std::move(hint);
  if (annotate_error_) annotate_error_(error);
  throw Error(std::move(error));
}

void SpaceLimit::RequireSpace(BufferPool& pool) {
  const int64_t limit_bytes =
      std::min(quota_bytes_.load(std::memory_order_relaxed), share_bytes_.load(std::memory_order_relaxed));
  if (MeasureUsedBytes(pool, limit_bytes) <= limit_bytes) return;
  FreeAbandonedOverflow(pool);
  const int64_t used_bytes = MeasureUsedBytes(pool, limit_bytes);
  if (const int64_t quota_bytes = quota_bytes_.load(std::memory_order_relaxed); used_bytes > quota_bytes) {
    ThrowDiskFull(
        fmt::format("the database has reached its storage quota of {} MiB", quota_bytes / kMiB),
        "Delete rows or drop tables, or raise the quota with \"tusker db resize --storage-quota-mib\".");
  }
  if (const int64_t share_bytes = share_bytes_.load(std::memory_order_relaxed); used_bytes > share_bytes) {
    ThrowDiskFull(fmt::format("the storage nodes have too little free disk for a database above {} MiB",
                              share_bytes / kMiB),
                  "Delete rows or drop tables, or add storage nodes.");
  }
}

void SpaceLimit::RecordGrowth(int64_t allocated_page_count) {
  used_page_count_.store(allocated_page_count, std::memory_order_relaxed);
  is_count_known_.store(true, std::memory_order_release);
  ++count_version_;
}

void SpaceLimit::ForgetUsedPages() {
  is_count_known_ = false;
  ++count_version_;
}

SpaceLimit& GetSpaceLimit(BufferPool& pool) { return pool.GetState().space_limit; }

}  // namespace tusker::buffer
