// Gets a replica the writer's snapshots, and tells the writer which are still in use.
#pragma once

#include <atomic>
#include <deque>

#include "io/fiber.h"
#include "transaction/replica/messages.h"
#include "volume/replica/replica_volume.h"

namespace tusker::transaction {

// The replica's pages have its versions for as long as a reference to it exists.
struct ImportedSnapshot : ExportedSnapshot {
  uint64_t stream_number = 0;  // Snapshots with equal numbers are from one writer.
  // The replica applies no further log until the references have been dropped.
  std::atomic<bool> is_revoked{false};
};

// Belongs to the volume's loop, and lives as long.
class SnapshotImporter {
 public:
  // Gets null if the writer does not answer, or if the replica lags. Must not park.
  using Callback = absl::AnyInvocable<void(const std::shared_ptr<const ImportedSnapshot>&)>;

  // `interrupt_readers` is called repeatedly while revoked snapshots are in use.
  SnapshotImporter(volume::ReplicaVolume& volume, std::function<void()> interrupt_readers);

  // The snapshot has every commit that was acknowledged before this call, and the volume has applied its LSN.
  void Import(Callback callback);
  // Parks until no snapshot is in use. The volume must have no connection to its writer.
  void RevokeSnapshots();

 private:
  struct Entry {
    uint64_t number;
    std::weak_ptr<ImportedSnapshot> snapshot;
  };

  void ServeWaitingCallbacks();
  std::shared_ptr<ImportedSnapshot> RequestSnapshot();
  uint64_t FindOldestUsedNumber();
  void ReleasePeriodically();

  volume::ReplicaVolume& volume_;
  const std::function<void()> interrupt_readers_;
  std::vector<Callback> waiting_callbacks_;
  std::deque<Entry> entries_;  // Oldest first.
  uint64_t next_number_ = 1;
  uint64_t stream_number_ = 0;
  bool is_requesting_ = false;
  bool is_releasing_ = false;
};

}  // namespace tusker::transaction
