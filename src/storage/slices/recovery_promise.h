// A node's promise that its slices of one volume checkpoint no commit which a forced opening abandons.
//
// slices/VOLUME_ID.recovery has two halves of equal size, each a checksum and the opening's history. The file
// is allocated in advance and overwritten one half at a time, so a promise needs no free space.
#pragma once

#include "storage/node_context.h"

namespace tusker::storage {

// Log thread only. Every method that is not const parks.
class RecoveryPromise {
 public:
  RecoveryPromise(NodeContext& context, VolumeId volume_id) : context_(context), volume_id_(volume_id) {}

  // Of the latest opening, or empty. Requires a successful Load.
  const History& GetHistory() const { return history_; }

  // Reads the file, unless an earlier call has. Fails with kCancelled while it is unreadable.
  absl::Status Load();
  // Creates the file if it is missing.
  absl::Status Allocate();
  // Makes the promise durable. Fails with kCancelled if an opening with a higher epoch has one.
  absl::Status Save(const History& history);
  // Later calls of Allocate and Save fail.
  void Remove();

 private:
  std::string GetPath() const;
  // These need `mutex_`.
  // Returns false if the file exists, but has no intact half.
  bool ReadFile();
  absl::Status WriteFile();

  NodeContext& context_;
  const VolumeId volume_id_;
  Semaphore mutex_{1};
  History history_;
  bool is_loaded_ = false;
  bool is_removed_ = false;
  std::optional<int64_t> damage_deadline_ns_;
  size_t half_bytes_ = 0;  // Zero while there is no usable file.
  size_t older_half_index_ = 0;
};

}  // namespace tusker::storage
