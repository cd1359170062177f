#include "volume/slice_recovery.h"

#include <fmt/format.h>

#include "common/fault_injection.h"
#include "io/parallel.h"
#include "rpc/server.h"
#include "storage_protocol/slice_recovery.h"

namespace tusker::volume {

absl::Status PrepareSliceRecovery(const io::Environment& environment, const QuorumVolumeOptions& options,
                                  const Opening& opening) {
  // Until `is_serving` is set, the log members have every page.
  if (!IsForcedOpening(options) || !opening.log.HasValidSliceMap() || !opening.log.slice_map->is_serving ||
      IsMutationEnabled("recover_without_checking_slices"))
    return absl::OkStatus();
  rpc::ChannelPool channels(environment, options.cluster_key);
  const auto log_status = channels.Call(
      opening.log_holder.address, storage::SliceStatusRequest{options.volume_id}, options.node_timeout_ns);
  if (!log_status.ok() || !log_status->map.has_value()) {
    return absl::UnavailableError(fmt::format("volume {} is waiting for node {} to report its unreleased log",
                                              options.volume_id, opening.log_holder.name));
  }
  const storage::SliceMap& map = *opening.log.slice_map;
  const storage::PrepareSliceRecoveryRequest request{options.volume_id, MakeOpenedHistory(options, opening)};
  std::vector<int> copy_counts(map.slices.size());
  io::ForEachConcurrently(map.nodes.size(), map.nodes.size(), [&](size_t node_index) {
    const storage::Member& node = map.nodes[node_index];
    const auto reply = channels.Call(ResolveAddress(options, node).address, request, options.node_timeout_ns);
    if (!reply.ok() || reply->node_name != node.name) return;
    for (const storage::SlicePosition& checkpoint : reply->positions) {
      if (checkpoint.slice_index < map.slices.size() && checkpoint.lsn >= log_status->required_lsn &&
          map.slices[checkpoint.slice_index].HasHolder(node.name))
        ++copy_counts[checkpoint.slice_index];
    }
  });
  const auto missing = std::ranges::find(copy_counts, 0);
  if (missing == copy_counts.end()) return absl::OkStatus();
  CountRarePath("recovery_refused_for_slice");
  return absl::FailedPreconditionError(fmt::format(
      "volume {} cannot be recovered at LSN {}: no reachable copy of slice {} has a checkpoint that this log "
      "continues; start the storage nodes that are down, free space on those that are full, or restore from "
      "the archive",
      options.volume_id, opening.log.end_lsn, missing - copy_counts.begin()));
}

}  // namespace tusker::volume
