// A connection on which pages can be requested from one storage node.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "common/checksum.h"
#include "page/page.h"
#include "rpc/channel.h"
#include "storage_protocol/partitioning.h"
#include "storage_protocol/slice_map.h"
#include "storage_protocol/types.h"

namespace tusker::volume {

// What the commit connection knows about a node, for the readers on every loop. It only routes reads: a stale
// value costs a retry, because the node checks its own trust, epoch and log end.
struct ReadTarget {
  explicit ReadTarget(storage::Member node) : member(std::move(node)), routing_seed(HashBytes(member.name)) {}

  bool HasPage(page::PageId page_id) const {
    return slice_count == 1 || (slice_mask >> storage::GetSliceIndex(page_id, slice_count) & 1) != 0;
  }

  // A page should be read from the target with the highest rank, which is the same for a whole partition: a
  // node folds the partitions that it is asked for, and leaves the redo of the others in its runs. It is only
  // a hint, since any copy serves any page.
  uint64_t GetRoutingRank(page::PageId page_id) const {
    const storage::Partitioning partitioning{
        .pages_per_partition = storage::kDefaultPagesPerPartition,
        .partitions_per_doubling = storage::kDefaultPartitionsPerDoubling,
        .slice_count = static_cast<uint32_t>(slice_count)};
    return HashInteger(partitioning.GetPartitionIndex(page_id) ^ routing_seed);
  }

  const storage::Member member;
  const uint64_t routing_seed;
  size_t slice_count = 1;  // Set before the target is shared.
  std::atomic<uint64_t> slice_mask{1};
  std::atomic<bool> is_trusted{false};
  std::atomic<page::Lsn> received_lsn{0};
  std::atomic<int64_t> min_round_trip_ns{INT64_MAX};  // INT64_MAX until it has been measured.
};

// Belongs to the loop of the one PageReader that uses it.
class ReadLink {
 public:
  explicit ReadLink(std::shared_ptr<ReadTarget> read_target) : target(std::move(read_target)) {}
  virtual ~ReadLink() = default;

  // Null unless a request can be sent now.
  virtual rpc::Channel* GetReadChannel() = 0;
  // Closes the connection, which is opened again after a delay.
  virtual void Disconnect() = 0;

  const std::shared_ptr<ReadTarget> target;
  int read_in_flight_count = 0;       // In pages.
  int64_t read_progress_time_ns = 0;  // Of the last reply, or of a request to an unloaded node.
  // A BatchReader avoids the node while a batch is late, and for a while after it has refused one.
  int late_batch_count = 0;
  int64_t refusal_end_ns = 0;
};

using ReadTargets = std::vector<std::shared_ptr<ReadTarget>>;
using ReadLinks = std::vector<std::shared_ptr<ReadLink>>;

}  // namespace tusker::volume
