#include "storage/scheduling/disk_budget.h"

#include <fmt/core.h>

#include "page/page.h"

namespace tusker::storage {
namespace {

constexpr uint64_t kLowSpacePartitionCount = 8;

}  // namespace

uint64_t DiskBudget::GetAvailableBytes(const DiskShare& floor) const {
  const io::DiskSpace space = ReadSpace();
  if (space.total_bytes == 0) return UINT64_MAX;
  return space.free_bytes - std::min(space.free_bytes, floor.ComputeBytes(space.total_bytes));
}

absl::Status DiskBudget::CheckRoom(const DiskShare& floor) const {
  if (floor.max_bytes == 0) return absl::OkStatus();
  const io::DiskSpace space = ReadSpace();
  const uint64_t floor_bytes = floor.ComputeBytes(space.total_bytes);
  if (space.free_bytes >= floor_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the disk has only {} MiB free, and {} MiB are reserved for commits",
                  space.free_bytes / kMiB, floor_bytes / kMiB));
}

int64_t DiskBudget::ComputeGuaranteedLogBytes(const RetentionOptions& options,
                                              std::vector<int64_t> log_sizes) const {
  // The other half of the node's bound is for the log that lagging copies read.
  int64_t remaining_bytes = std::min(
      options.max_bytes / 2, static_cast<int64_t>(kGuaranteedLogShare.ComputeBytes(ReadSpace().total_bytes)));
  std::ranges::sort(log_sizes);
  int64_t largest_bytes = 0;
  for (const int64_t size_bytes : log_sizes) {
    // Logs of equal size have the same outcome.
    if (size_bytes > remaining_bytes)
      return std::min(size_bytes - 1, std::max(largest_bytes, remaining_bytes));
    largest_bytes = size_bytes;
    remaining_bytes -= size_bytes;
  }
  return INT64_MAX;
}

uint64_t ComputeLowSpaceBytes(const RunOptions& options, uint64_t stored_bytes) {
  return kLowSpacePartitionCount * std::max(uint64_t{options.pages_per_partition} * page::kPageBytes,
                                            stored_bytes / options.partitions_per_doubling);
}

}  // namespace tusker::storage
