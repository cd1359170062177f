// What each agent and storage node keeps of etcd's state, so that a leader notices when etcd has gone back.
#pragma once

#include <optional>
#include <vector>

#include "common/codec.h"

namespace tusker::storage {

// The first rpc::Channel::GetPeerVersion whose nodes keep one.
inline constexpr uint16_t kStateMarkerPeerVersion = 5;

struct StateMarker {
  int64_t version_us = 0;  // A wall-clock time, which only rises. etcd has stored it.
  // Of each token that was valid after that: a digest of its hash.
  std::vector<uint64_t> token_digests;
  // The storage nodes, of which most get each later revocation. Empty if 0.2.1 has handled the marker.
  std::vector<std::string> storage_node_names;
  TUSKER_FIELDS(version_us, token_digests, storage_node_names)
};

// From the controller. The node stores `marker` durably, and replies with the one that it has.
struct ExchangeStateMarker {
  static constexpr uint16_t kType = 188;
  using Reply = StateMarker;

  std::optional<StateMarker> marker;  // Ignored if its version is lower than the node's.
  TUSKER_FIELDS(marker)
};

}  // namespace tusker::storage
