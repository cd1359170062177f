#include "storage_protocol/partitioning.h"

#include <algorithm>
#include <bit>

namespace tusker::storage {

// The limits keep every product below 2^64.
bool Partitioning::IsValid() const {
  const auto is_in_range = [](uint32_t value, uint32_t max_value) {
    return value >= 1 && value <= max_value;
  };
  return is_in_range(pages_per_partition, 1 << 20) && is_in_range(partitions_per_doubling, 1 << 16) &&
         max_doubling_count <= 8 && is_in_range(pages_per_stripe, 1 << 20) &&
         is_in_range(slice_count, 1 << 12) && slice_index < slice_count;
}

// Both directions count in units of the first partition's range of page ids.
uint32_t Partitioning::GetPartitionIndex(uint64_t page_id) const {
  const uint64_t unit_count = page_id / (uint64_t{pages_per_partition} * slice_count);
  const uint64_t doubling_count =
      std::min<uint64_t>(std::bit_width((unit_count / partitions_per_doubling + 1) / 2), max_doubling_count);
  const uint64_t earlier_unit_count = ((uint64_t{1} << doubling_count) - 1) * partitions_per_doubling;
  return doubling_count * partitions_per_doubling + ((unit_count - earlier_unit_count) >> doubling_count);
}

uint64_t Partitioning::GetFirstPageId(uint64_t partition_index) const {
  const uint64_t doubling_count =
      std::min<uint64_t>(partition_index / partitions_per_doubling, max_doubling_count);
  const uint64_t unit_count =
      ((uint64_t{1} << doubling_count) - 1) * partitions_per_doubling +
      ((partition_index - doubling_count * partitions_per_doubling) << doubling_count);
  return unit_count * pages_per_partition * slice_count;
}

uint64_t Partitioning::FindPageInSlice(uint64_t page_id) const {
  const uint64_t stripe_index = page_id / pages_per_stripe;
  const uint64_t distance = (slice_index + slice_count - stripe_index % slice_count) % slice_count;
  return distance == 0 ? page_id : (stripe_index + distance) * pages_per_stripe;
}

}  // namespace tusker::storage
