// Assembles a compute from its parts.
#pragma once

#include <absl/status/status.h>

#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "buffer/buffer_pool.h"
#include "compute/cpu_slot.h"
#include "compute/link_server.h"
#include "compute/login_version_file.h"
#include "compute/monitoring/wait_sampler.h"
#include "compute/read_service.h"
#include "compute/scheduler.h"
#include "compute/session_load.h"
#include "compute/standby.h"
#include "control/agent_client.h"
#include "control/assignment.h"
#include "io/system_loop.h"
#include "io/watchdog_timer.h"
#include "resizing/replica_sizer.h"
#include "resizing/resizer.h"
#include "sql/session/database.h"
#include "sql/table/spill_file.h"
#include "transaction/engine.h"
#include "transaction/replica/snapshot_exporter.h"
#include "volume/quorum_volume.h"

namespace tusker::compute {

// A compute holds no durable state and has no orderly shutdown: it runs until it is killed, or exits when it
// is fenced. So this object is never destroyed.
class ComputeNode final : private resizing::ResizeHost, private volume::VolumeListener {
 public:
  // The caller holds the assignment's file lock. Purge, timeouts and resizing run on `background_loop`.
  ComputeNode(control::ComputeConfig config, io::SystemLoop& background_loop);

  // Opens the volume, recovers the engine and starts serving. A standby first waits for its promotion. Call
  // it on a fiber of the background loop.
  absl::Status Start();

 private:
  void ConnectToAgent();
  void AddMonitoringHandlers(control::AgentClient::Handlers& handlers);
  // On the volume's thread. Parks until `config_` is that of a writer.
  void RunAsStandby();
  volume::QuorumVolumeOptions MakeVolumeOptions();
  absl::Status OpenVolume();
  void AnswerReplicaCall(rpc::Channel& channel, const rpc::Message& message);
  absl::StatusOr<control::Handover> HandOver(const control::HandOverSessions& request);
  void ApplyAssignment(const control::Assignment& assignment);
  absl::Status StoreLoginVersion(const control::StoreLoginVersion& request);
  void StoreInitialIsolation();
  // Returns for how long the first worker has not run the task that an earlier call posted.
  int64_t ProbeWorker();

  resizing::CpuCounters GetCpuCounters() override;
  void SetCpuCores(double cpu_cores) override;
  int64_t GetSessionCount() override { return database_ ? database_->GetSessionCount() : 0; }
  autoscaler::SessionLoad MeasureSessionLoad(int64_t period_ns) override {
    return database_ ? compute::MeasureSessionLoad(*database_, *volume_, period_ns)
                     : autoscaler::SessionLoad();
  }
  void ReleaseIdleMemory() override;
  void SpillPausedStatement() override {
    if (link_server_) link_server_->SpillPausedStatement();
  }
  void RequestUnits(int held_units, int requested_units, int required_units) override {
    agent_->SetUnits(held_units, requested_units, required_units);
  }
  void ReportStateUnits(int units) override { agent_->SetStateUnits(units); }
  void ReportUnitDemand(const control::UnitDemand& demand) override { agent_->SetUnitDemand(demand); }
  void ReturnMemory(int units, int64_t held_bytes) override { agent_->ReturnMemory(units, held_bytes); }
  void RunPrewarmSql(const control::Schedule& schedule, std::stop_token stop_token) override;

  void OnQuorumState(volume::QuorumState state) override;

  control::ComputeConfig config_;  // Constant once the volume is open.
  io::SystemLoop& background_loop_;
  // Does the volume's and the agent's I/O. The CPU limit never pauses it, since commits and growth depend on
  // it.
  io::LoopThread volume_thread_;
  std::list<io::LoopThread> volume_threads_;  // Started by the volume when it reads or writes much.
  memory::Accountant accountant_;
  Scheduler scheduler_;
  sql::SpillSpace spill_space_;

  // Used only on the volume's thread. The agent's messages are kept until there is a Resizer.
  resizing::Resizer* started_resizer_ = nullptr;  // Takes grants while the catalog is loaded.
  resizing::Resizer* ready_resizer_ = nullptr;
  std::optional<control::Assignment> pending_assignment_;
  std::optional<int> pending_grant_units_;
  std::optional<io::WatchdogObserver> agent_watchdog_;
  int64_t worker_probe_time_ns_ = 0;
  int64_t worker_stall_ns_ = 0;
  std::weak_ptr<void> worker_probe_;

  std::optional<control::AgentClient> agent_;
  std::unique_ptr<volume::QuorumVolume> volume_;
  std::optional<CpuSlot> cpu_slot_;
  std::optional<buffer::BufferPool> pool_;
  // Null unless the process has started as a standby. The sizer exists only until there is a Resizer.
  std::unique_ptr<volume::ReplicaVolume> replica_volume_;
  std::unique_ptr<resizing::ReplicaSizer> replica_sizer_;  // Used only on the volume's thread.
  std::unique_ptr<Standby> standby_;
  std::unique_ptr<ReadService> read_service_;
  std::unique_ptr<transaction::SnapshotExporter> snapshot_exporter_;  // Null until a replica connects.
  io::Event promoted_;
  std::optional<resizing::Resizer> resizer_;
  std::optional<transaction::Engine> engine_;
  std::optional<sql::Catalog> catalog_;
  std::optional<sql::Database> database_;
  std::optional<WaitSampler> wait_sampler_;
  LoginVersionFile login_version_file_{config_.directory};
  std::optional<LinkServer> link_server_;
};

}  // namespace tusker::compute
