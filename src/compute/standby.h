// A compute before its promotion: it follows the writer's log, cached pages and size.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>

#include "buffer/cache_mirror.h"
#include "control/agent_client.h"
#include "volume/quorum_volume.h"

namespace tusker::compute {

// The writer's answer to the calls of a Standby. `pool` and `units` are the writer's.
// `exchange_size` gets the replica's demand, and returns the writer's units.
void AnswerStandbyCall(rpc::Channel& channel, const rpc::Message& message, buffer::BufferPool& pool,
                       absl::FunctionRef<int(const control::CacheDemand&)> exchange_size);

// Belongs to the environment's loop, which is that of `volume` and `agent`, and lives as long.
// Replicas start to take the ordinary URL's reads at three quarters of max_units. That shrinks the writer, so
// they stop only at a size where the load of all computes together would need half of max_units.
bool ShouldShareLoad(const control::Assignment& assignment, int writer_units, bool is_sharing_load);

class Standby {
 public:
  // `pool` is on `volume`. `follow_size` is called periodically with the writer's units. It may park, and
  // returns what this replica's reads need.
  Standby(const io::Environment& environment, const control::ComputeConfig& config,
          volume::ReplicaVolume& volume, buffer::BufferPool& pool, control::AgentClient& agent,
          std::function<control::CacheDemand(int)> follow_size);

  void SetAssignment(const control::Assignment& assignment);
  const std::string& GetDatabaseName() const { return assignment_.database_name; }
  bool CanServeReads() const {
    return mirror_.IsWarm() && !volume_.IsWriterSilent() && volume_.GetLagBytes() == 0;
  }
  // Whether sessions of the ordinary URL are served.
  bool IsSharingLoad() const { return is_sharing_load_; }
  bool CanWriterGrow() const { return writer_units_ < assignment_.max_units; }
  // Parks until `follow_size` is no longer called.
  void StopFollowing();
  // After StopFollowing. Parks. Makes the cached pages current, and moves the pool to `successor`.
  void Promote(volume::QuorumVolume& successor);

 private:
  absl::StatusOr<std::string> LocateWriter();
  void MirrorCachePeriodically();
  // Returns the number of reads that it has started.
  int64_t MirrorPages(const control::CacheListing& listing);
  void FinishSweep(int64_t writer_eviction_count);
  void ReportStatePeriodically();

  const control::DatabaseId database_id_;
  volume::ReplicaVolume& volume_;
  buffer::BufferPool& pool_;
  control::AgentClient& agent_;
  const std::function<control::CacheDemand(int)> follow_size_;
  buffer::CacheMirror mirror_;
  rpc::ChannelPool agents_;
  std::string writer_agent_address_;
  control::Assignment assignment_;
  bool is_sharing_load_ = false;
  int writer_units_;
  bool is_writer_cache_stable_ = true;
  // At the end of the last sweep.
  std::optional<int64_t> writer_eviction_count_;
  int64_t sweep_time_ns_ = 0;
  std::unique_ptr<io::Listener> port_reservation_;
  io::Event stop_requested_;
  io::FiberGroup fibers_;
};

}  // namespace tusker::compute
