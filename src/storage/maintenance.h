// Decides, for the whole node, when volumes are checkpointed, copied forward, unloaded and scrubbed. With
// every volume idle, its only timer is that of the next scrub. Loop thread only.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "storage/replica/replica.h"

namespace tusker::storage {

using Replicas = absl::btree_map<VolumeId, std::shared_ptr<Replica>>;

class Maintenance {
 public:
  Maintenance(NodeContext& context, const Replicas& replicas) : context_(context), replicas_(replicas) {}

  void Start();
  // See NodeContext.
  void RequestReview();
  void NoteActivity();

 private:
  void RelieveMemory();
  void RelieveJournal();
  // Returns true if a later sweep may find work.
  bool SweepIdleVolumes();
  void ScrubPeriodically();

  NodeContext& context_;
  const Replicas& replicas_;
  bool is_review_scheduled_ = false;
  bool is_sweeping_ = false;
  int64_t last_copied_bytes_ = 0;
};

}  // namespace tusker::storage
