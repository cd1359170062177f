// Connections to storage nodes that carry nothing but page reads.
#pragma once

#include "volume/options.h"
#include "volume/read/read_link.h"

namespace tusker::volume {

// Belongs to `environment.loop`, except for IsConnected.
class ReadConnections {
 public:
  // A node whose protocol version is below `min_peer_version` gets no read.
  ReadConnections(const io::Environment& environment, const QuorumVolumeOptions& options,
                  uint16_t min_peer_version = 0)
      : environment_(environment), options_(options), min_peer_version_(min_peer_version) {}

  // Opens the missing connections to the trusted nodes among `targets`, and closes those to other nodes.
  void SetTargets(const ReadTargets& targets);
  const ReadLinks& GetLinks() const { return links_; }
  // True once every connection has been established or has had an interval to try, and one of them works.
  bool IsConnected() const { return is_connected_.load(std::memory_order_relaxed); }

 private:
  class Connection;

  void UpdateConnectedFlag();

  const io::Environment environment_;
  const QuorumVolumeOptions& options_;
  const uint16_t min_peer_version_;
  std::vector<std::shared_ptr<Connection>> connections_;
  ReadLinks links_;  // The same objects.
  std::atomic<bool> is_connected_{false};
};

}  // namespace tusker::volume
