#include "storage/pages/space_reclamation.h"

#include <absl/cleanup/cleanup.h>

#include "common/fault_injection.h"
#include "common/status.h"

namespace tusker::storage {
namespace {

constexpr uint64_t kLowSpacePartitionCount = 8;

}  // namespace

uint64_t ComputeLowSpaceBytes(const RunOptions& options, uint64_t stored_bytes) {
  return kLowSpacePartitionCount * std::max(uint64_t{options.pages_per_partition} * page::kPageBytes,
                                            stored_bytes / options.partitions_per_doubling);
}

absl::StatusOr<bool> ReclaimStoreSpace(NodeContext& context, PageService& pages, uint64_t low_space_bytes,
                                       absl::FunctionRef<absl::Status()> publish) {
  CountRarePath("space_reclaimed");
  PageStore& store = pages.GetStore();
  const std::atomic<uint64_t>& failure_count = context.run_resources.counters.failed_merge_count;
  const uint64_t earlier_failure_count = failure_count;
  store.SetSpaceLow(true);
  const absl::Cleanup end_reclaiming = [&] { store.SetSpaceLow(false); };
  while (store.IsMerging() || store.HasSupersededFiles()) {
    TUSKER_RETURN_IF_ERROR(pages.CheckRunning());
    if (store.HasSupersededFiles()) TUSKER_RETURN_IF_ERROR(publish());
    if (context.reserve.GetFreeBytes() >= low_space_bytes) return true;
    context.fibers.Sleep(context.options.retry_delay_ns / 4);
  }
  return failure_count != earlier_failure_count;
}

}  // namespace tusker::storage
