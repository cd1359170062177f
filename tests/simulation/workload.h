#pragma once

#include "tests/simulation/cluster.h"
#include "tests/simulation/commit_history.h"

namespace tusker::simulation {

// What runs in each writer, with a model that outlives the writers. It is never destroyed.
class Workload {
 public:
  explicit Workload(Cluster& cluster) : cluster_(cluster) {}
  virtual ~Workload() = default;

  // Returns at once. The writer opens the volume, verifies all of it, and starts its clients if
  // `has_clients`.
  Writer& StartWriter(HostId host, volume::QuorumVolumeOptions options, bool has_clients = true) {
    Writer& started = cluster_.StartWriter(
        host, std::move(options), [this, has_clients, required = history_.GetAcknowledged()](Writer& writer) {
          if (Recover(writer, required) && has_clients) StartClients(writer);
        });
    PrepareWriter(started);
    return started;
  }

  const CommitHistory& GetHistory() const { return history_; }
  // Clients start nothing new while the workload is suspended.
  void SetSuspended(bool is_suspended) { is_suspended_ = is_suspended; }
  // The driver now waits for a commit, so no client may abandon work that takes much of that time.
  void ExpectCommit() { is_commit_expected_ = true; }

  // For a suspended workload without faults, on a writer that has opened: waits for its background work, and
  // verifies the data again.
  virtual void VerifyCleanup(Writer& /*writer*/) {}

 protected:
  // Runs before the writer does.
  virtual void PrepareWriter(Writer& /*writer*/) {}
  // Ends with CommitHistory::RecordOpening. Returns false if the writer is fenced first.
  virtual bool Recover(Writer& writer, CommitId required) = 0;
  virtual void StartClients(Writer& writer) = 0;

  Cluster& cluster_;
  CommitHistory history_;
  bool is_suspended_ = false;
  bool is_commit_expected_ = false;
};

}  // namespace tusker::simulation
