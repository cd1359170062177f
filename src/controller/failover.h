#pragma once

#include <map>
#include <span>

#include "control/pause_detector.h"
#include "controller/fleet.h"

namespace tusker::controller {

// Keeps exactly one current writer assigned to each database: moves databases off dead hosts, and confirms
// generations.
class Failover {
 public:
  Failover(const io::Environment& environment, StateStore& store, NodeRegistry& nodes, HostChooser& hosts,
           Fleet& fleet)
      : store_(store), nodes_(nodes), hosts_(hosts), fleet_(fleet), pause_detector_(environment) {}

  // Both park. The first is called periodically.
  void MoveDatabasesOffDeadHosts();
  absl::Status ConfirmGeneration(const control::ConfirmGeneration& request);
  // Parks. `request` takes the name of a silent agent, whose computes may still run. Raises the generation of
  // each of that host's databases whose compute the new agent has not found running.
  absl::Status FenceEarlierAgent(const control::RegisterNode& request);
  // Parks. Called periodically, for the databases whose records were not confirmed then.
  void RaiseSharedGenerations();

  // Called periodically. Fails over sooner, each on a fiber of its own, the databases whose standbys have
  // lost their writers too.
  void StartEarlyFailovers();

  uint64_t GetFailoverCount() const { return failover_count_; }
  // The early failovers whose host then answered within the heartbeat timeout.
  uint64_t GetPrematureFailoverCount() const { return premature_failover_count_; }

 private:
  // Of the compute of a silent or unreachable host.
  struct Probe {
    control::ComputeSummary compute;
    control::Assignment assignment;
    bool is_needed = true;  // False if most gateways cannot reach the host, whatever this controller can.
    int64_t start_time_ns = 0;
    std::string writer_address;        // That the storage nodes had then.
    bool is_host_unreachable = false;  // A connection to the compute's known address got no answer at all.
    int64_t silence_timeout_ns = control::kHeartbeatTimeoutNs;
  };
  enum class Liveness : uint8_t { kAlive, kDead, kUnknown };

  int64_t GetSilenceNs(const std::string& host) const;
  // Moves nothing before `timeout_time_ns`, when the heartbeat timeout of their hosts ends.
  void ProbeAndMove(std::span<Probe> probes, int64_t timeout_time_ns);
  Probe MakeProbe(const DatabaseRecord& record, bool is_needed) const;
  Liveness ProbeCompute(Probe& probe);
  void DetectPrematureFailover(control::DatabaseId id, const std::string& host);
  // For a compute whose volume thread answers, although its link server has not. False once that has lasted
  // too long.
  bool WaitsForLinkServer(const control::ComputeSummary& compute);
  // True if the host has not been heard from, and has no new compute, since before the probe. It does not
  // park after it has looked at the host.
  bool IsProbeCurrent(const Probe& probe, const std::string& host);
  // These two need the lock of the database's name.
  absl::Status MoveOffDeadHost(const Probe& probe);
  absl::Status FinishFailover(const Probe& probe);
  // Skips the databases whose records are unconfirmed, or that have another generation by now.
  absl::Status RaiseGenerations(DatabaseGenerations generations);
  // Also removes the generations that have ended.
  absl::Status StoreSharedGenerations(const std::string& host, const DatabaseGenerations& additions);

  StateStore& store_;
  NodeRegistry& nodes_;
  HostChooser& hosts_;
  Fleet& fleet_;
  control::PauseDetector pause_detector_;
  // Of the computes that answered although their agent does not.
  std::map<control::DatabaseId, int64_t> next_probe_times_ns_;
  // By address. True while the link server is still waited for, and false once it counts as hung.
  std::map<std::string, bool> link_server_waits_;
  int64_t term_ = 0;
  int64_t isolation_end_ns_ = 0;  // When no agent was last connected.
  uint64_t failover_count_ = 0;
  uint64_t premature_failover_count_ = 0;
  std::set<control::DatabaseId> early_failover_ids_;  // Those that are running.
  std::multiset<control::DatabaseId> suspended_ids_;  // They get no early failover, after a premature one.
};

}  // namespace tusker::controller
