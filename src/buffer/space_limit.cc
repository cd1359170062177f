#include "buffer/space_limit.h"

#include "buffer/pool_state.h"
#include "common/error.h"
#include "common/units.h"

namespace tusker::buffer {

void SpaceLimit::SetQuota(int64_t bytes) {
  quota_bytes_.store(bytes != 0 ? bytes : INT64_MAX, std::memory_order_relaxed);
}

void SpaceLimit::RequireSpace() const {
  const int64_t used_bytes = used_page_count_.load(std::memory_order_relaxed) * int64_t{page::kPageBytes};
  if (const int64_t quota_bytes = quota_bytes_.load(std::memory_order_relaxed); used_bytes > quota_bytes) {
    throw Error(sqlstate::kDiskFull,
                fmt::format("the database has reached its storage quota of {} MiB", quota_bytes / kMiB))
        .WithHint(
            "Delete rows or drop tables, or raise the quota with \"tusker db resize --storage-quota-mib\".");
  }
  if (const int64_t share_bytes = share_bytes_.load(std::memory_order_relaxed); used_bytes > share_bytes) {
    throw Error(sqlstate::kDiskFull,
                fmt::format("the storage nodes have too little free disk for a database above {} MiB",
                            share_bytes / kMiB))
        .WithHint("Delete rows or drop tables, or add storage nodes.");
  }
}

void SpaceLimit::RecordGrowth(int64_t allocated_page_count) {
  used_page_count_.store(allocated_page_count, std::memory_order_relaxed);
}

void SpaceLimit::AddUsedPages(int64_t page_count) {
  if (const int64_t used_count = used_page_count_.load(std::memory_order_relaxed); used_count > 0)
    used_page_count_.store(used_count + page_count, std::memory_order_relaxed);
}

SpaceLimit& GetSpaceLimit(BufferPool& pool) { return pool.GetState().space_limit; }

}  // namespace tusker::buffer
