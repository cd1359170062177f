// Keeps a node without the cluster's data key from receiving data, which it would store and archive
// unencrypted, or under a key that no other node has. Log thread only.
#pragma once

#include "storage/volume_table.h"

namespace tusker::storage {

// The counter of NodeStatus that has the id of a node's current key. An earlier release lacks it.
inline constexpr char kDataKeyCounterName[] = "data_key_id";

class KeyGuard {
 public:
  KeyGuard(NodeContext& context, const VolumeTable& volumes) : context_(context), volumes_(volumes) {}

  // Call it before taking data of a volume with `members`. Fails with kUnavailable if this node has no log
  // yet, and fewer than three other members answer, or most of those encrypt with a key that it lacks. A node
  // with log is not checked: its start has verified the keys of its files, and it gets a new key in a rolling
  // restart. Parks.
  absl::Status CheckKey(const std::vector<Member>& members);

 private:
  absl::Status CompareWithPeers(const std::vector<Member>& members);

  NodeContext& context_;
  const VolumeTable& volumes_;
  Semaphore mutex_{1};
  bool has_passed_ = false;
  absl::Status refusal_;  // It is repeated until `refusal_deadline_ns_`.
  int64_t refusal_deadline_ns_ = 0;
};

}  // namespace tusker::storage
