#include "storage_protocol/slice_rules.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/fault_injection.h"
#include "common/status.h"

namespace tusker::storage {
namespace {

absl::Status CheckPlacementChange(const SliceStatus& status, const SliceMap& next_map, uint32_t index) {
  const SlicePlacement& current = status.map->slices[index];
  const SlicePlacement& next = next_map.slices[index];
  for (const std::string& name : next.member_names) {
    const bool is_new = std::ranges::count(current.member_names, name) == 0;
    const bool starts_serving = next_map.is_serving && !status.map->is_serving;
    if (is_new ? !IsCopyComplete(status, name, index)
               : starts_serving && FindCopyReport(status, name, index).checkpoint_lsn == 0)
      return absl::FailedPreconditionError(
          fmt::format("node {} has no complete copy of slice {}", name, index));
  }
  const auto is_removed = [&](const std::string& name) {
    return std::ranges::count(next.member_names, name) + std::ranges::count(next.leaving_names, name) == 0;
  };
  if (std::ranges::any_of(current.member_names, is_removed) ||
      (!CanRemoveLeavingCopies(status, index) && std::ranges::any_of(current.leaving_names, is_removed))) {
    return absl::FailedPreconditionError(fmt::format(
        "the change removes a copy of slice {} on whose checkpoint log may have been released", index));
  }
  return absl::OkStatus();
}

}  // namespace

SliceCopyReport FindCopyReport(const SliceStatus& status, std::string_view node_name, uint32_t slice_index) {
  const auto node = std::ranges::find(status.reports, node_name, &SliceNodeReport::node_name);
  if (node == status.reports.end()) return {};
  const auto copy = std::ranges::find(node->copies, slice_index, &SliceCopyReport::slice_index);
  return copy == node->copies.end() ? SliceCopyReport() : *copy;
}

Lsn FindSliceReleasePoint(const SliceStatus& status, uint32_t slice_index) {
  const SlicePlacement& slice = status.map->slices[slice_index];
  std::vector<Lsn> lsns;
  for (const std::string& name :
       IsMutationEnabled("count_joining_slice_copy") ? slice.ListHolderNames() : slice.member_names)
    lsns.push_back(FindCopyReport(status, name, slice_index).checkpoint_lsn);
  std::ranges::sort(lsns, std::greater());
  return lsns[(IsMutationEnabled("release_at_three_slice_copies") ? 3 : kWriteQuorum) - 1];
}

Lsn FindReleasePoint(const SliceStatus& status) {
  // Beyond the commit point, the log may have another map.
  Lsn lsn = status.commit_point;
  for (uint32_t index = 0; index < status.map->slices.size(); ++index)
    lsn = std::min(lsn, FindSliceReleasePoint(status, index));
  return lsn;
}

std::optional<uint64_t> SumStoredBytes(const SliceStatus& status) {
  uint64_t stored_bytes = 0;
  for (uint32_t index = 0; index < status.map->slices.size(); ++index) {
    SliceCopyReport newest;
    for (const std::string& name : status.map->slices[index].member_names) {
      const SliceCopyReport copy = FindCopyReport(status, name, index);
      if (copy.checkpoint_lsn > newest.checkpoint_lsn) newest = copy;
    }
    if (newest.checkpoint_lsn == 0) return std::nullopt;
    stored_bytes += newest.stored_bytes;
  }
  return stored_bytes;
}

bool IsCopyComplete(const SliceStatus& status, std::string_view node_name, uint32_t slice_index) {
  const SliceCopyReport copy = FindCopyReport(status, node_name, slice_index);
  return copy.checkpoint_lsn != 0 && copy.applied_lsn >= status.required_lsn;
}

// Such a release point is below the LSN of the current map.
bool CanRemoveLeavingCopies(const SliceStatus& status, uint32_t slice_index) {
  return FindSliceReleasePoint(status, slice_index) >= status.slice_map_lsn ||
         IsMutationEnabled("remove_leaving_slice_copy_early");
}

absl::Status CheckSliceMapChange(const SliceStatus& status, const SliceMap& next_map) {
  TUSKER_RETURN_IF_ERROR(ValidateSliceMap(next_map));
  if (!status.map.has_value()) {
    return next_map.is_serving ? absl::InvalidArgumentError("the first slice map must not set is_serving")
                               : absl::OkStatus();
  }
  if (next_map.slices.size() != status.map->slices.size() || (status.map->is_serving && !next_map.is_serving))
    return absl::InvalidArgumentError("a slice map cannot change the slice count or clear is_serving");
  for (uint32_t index = 0; index < next_map.slices.size(); ++index)
    TUSKER_RETURN_IF_ERROR(CheckPlacementChange(status, next_map, index));
  return absl::OkStatus();
}

}  // namespace tusker::storage
