// Gives a writer's snapshots to its replicas, and keeps purge behind them.
#pragma once

#include <functional>
#include <list>

#include "rpc/channel.h"
#include "transaction/engine.h"
#include "transaction/replica/messages.h"
#include "transaction/snapshot/snapshot_registry.h"
#include "volume/lifetime.h"

namespace tusker::transaction {

// It revokes a replica's snapshots by closing the connection before it releases them. So the redo of a purge
// never arrives on a connection whose snapshots need the purged versions. For the volume's loop only.
class SnapshotExporter {
 public:
  // Returns ExportedSnapshot::catalog_version for an LSN, or nothing if that is no longer known. May park.
  using CatalogVersionFinder = std::function<std::optional<uint64_t>(Lsn)>;

  // `engine` outlives the exporter.
  SnapshotExporter(Engine& engine, CatalogVersionFinder find_catalog_version);

  // Ignores messages of other types than those of messages.h.
  void HandleMessage(rpc::Channel& channel, const rpc::Message& message);
  int64_t GetRevocationCount() const { return revocation_count_; }

 private:
  // Protects the exports up to `last_number`, from its own on.
  struct Hold {
    explicit Hold(SnapshotRegistry& registry) : snapshot(registry) {}

    ScopedSnapshot snapshot;
    uint64_t last_number = 0;
    int64_t start_ns = 0;
  };
  struct Replica {
    std::list<Hold> holds;  // Oldest first.
    ExportedSnapshot last_export;
    int64_t message_time_ns = 0;
  };

  Replica& ReleaseHolds(rpc::Channel& channel, uint64_t oldest_used_number);
  ExportedSnapshot TakeSnapshot(Replica& replica, uint64_t number);
  absl::StatusOr<ExportedSnapshot> Export(rpc::Channel& channel, const ExportSnapshot& request);
  void ScheduleReview();
  void RevokeExpiredHolds();

  EngineCore& core_;
  const CatalogVersionFinder find_catalog_version_;
  std::list<std::pair<std::shared_ptr<rpc::Channel>, Replica>> replicas_;
  int64_t revocation_count_ = 0;
  volume::Lifetime lifetime_;
};

}  // namespace tusker::transaction
