// A compute before its promotion: it follows the writer's log, cached pages and size.
#pragma once

#include <functional>
#include <optional>

#include "buffer/cache_mirror.h"
#include "control/agent_client.h"
#include "volume/quorum_volume.h"

namespace tusker::compute {

// The writer's answer to the calls of a Standby. `pool` and `units` are the writer's.
void AnswerStandbyCall(rpc::Channel& channel, const rpc::Message& message, buffer::BufferPool& pool,
                       int units);

// Belongs to the environment's loop, which is that of `volume` and `agent`, and lives as long.
class Standby {
 public:
  // `pool` is on `volume`. `follow_size` is called periodically with the writer's units, and may park.
  Standby(const io::Environment& environment, const control::ComputeConfig& config,
          volume::ReplicaVolume& volume, buffer::BufferPool& pool, control::AgentClient& agent,
          std::function<void(int)> follow_size);

  void SetAssignment(const control::Assignment& assignment);
  const std::string& GetDatabaseName() const { return database_name_; }
  bool CanServeReads() const {
    return mirror_.IsWarm() && !volume_.IsWriterSilent() && volume_.GetLagBytes() == 0;
  }
  // The writer has at least three quarters of max_units.
  bool IsWriterNearMaximum() const { return 4 * writer_units_ >= 3 * max_units_; }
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
  const std::function<void(int)> follow_size_;
  buffer::CacheMirror mirror_;
  rpc::ChannelPool agents_;
  std::string writer_agent_address_;
  std::string database_name_;
  int max_units_ = 0;
  int writer_units_;
  bool is_writer_cache_stable_ = true;
  // At the end of the last sweep.
  std::optional<int64_t> writer_eviction_count_;
  int64_t sweep_time_ns_ = 0;
  io::Event stop_requested_;
  io::FiberGroup fibers_;
};

}  // namespace tusker::compute
