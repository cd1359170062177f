#pragma once

#include <map>

#include "control/controller_messages.h"
#include "rpc/server.h"

namespace tusker::agent {

// The storage nodes as this host sees them. Belongs to the environment's loop, and lives as long.
class StorageView {
 public:
  StorageView(const io::Environment& environment, std::string cluster_key)
      : loop_(environment.loop), channels_(environment, std::move(cluster_key)) {}

  // Both park.
  control::AccessibleVolumes ProbeVolumes(const control::ProbeVolumes& request);
  bool CanOpenVolume(const control::Assignment& assignment);

  void SetSpace(const control::StorageSpace& space);
  // See control::StorageShare. Returns nothing if the space of too few members is known.
  std::optional<int64_t> GetShareBytes(const std::vector<storage::Member>& members) const;

 private:
  struct Replies;

  void ProbeNode(const storage::Member& member, const std::vector<storage::VolumeId>& volume_ids,
                 int64_t deadline_ns, Replies& replies);

  io::EventLoop& loop_;
  rpc::ChannelPool channels_;
  std::map<std::string, int64_t> available_bytes_;
};

}  // namespace tusker::agent
