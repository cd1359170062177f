// A compute's connection to the agent of its host.
#pragma once

#include <unistd.h>

#include <functional>
#include <optional>
#include <string>

#include "control/reconnecting_channel.h"
#include "control/replica_messages.h"
#include "control/session_messages.h"

namespace tusker::control {

// Construct and destroy it on the environment's loop, where the handlers also run. The other methods are
// thread-safe. It reconnects by itself; while the agent does not answer, the compute may use the whole cap
// of its size, and takes more units from the host's ledger (host_ledger.h).
class AgentClient {
 public:
  // Each is optional.
  struct Handlers {
    std::function<void()> on_connect;
    std::function<void(const Assignment&)> on_assignment;
    // The compute may now use `units`. `shortage` says why that is less than it requested.
    std::function<void(int units, const std::string& shortage)> on_grant;
    // The memory grant is now `bytes`, or kWholeCap.
    std::function<void(int64_t bytes)> on_memory_grant;
    // See UnitGrant::max_cap_bytes.
    std::function<void(int64_t bytes)> on_max_cap;
    std::function<void()> on_cpu_slot;
    // Why RequestMemory or RequestCpuSlot is not granted yet, or nothing once they are.
    std::function<void(const std::string& shortage)> on_shortage;
    std::function<void(const ShrinkRequest&)> on_shrink_request;
    std::function<void(int64_t limit_bytes)> on_storage_share;
    // These two are for a replica. The first is called instead of on_assignment.
    std::function<void(const Assignment&, const Handover&)> on_promotion;
    std::function<int64_t()> get_lag_bytes;
    std::function<void(ReplicaDescription&)> fill_read_counts;
    std::function<absl::StatusOr<std::string>(const std::string& address)> listen_for_reads;
    // These are called only after ReportServing, the first two on a fiber.
    std::function<absl::StatusOr<Handover>(const HandOverSessions&)> hand_over;
    std::function<absl::Status(const CheckPrewarmSql&)> check_prewarm_sql;
    std::function<absl::StatusOr<std::string>(const std::string& address)> listen_for_replicas;
    std::function<int64_t()> probe_worker;      // Returns ComputeDescription::worker_stall_ns.
    std::function<ComputeStatus()> get_status;  // Also after ReportReplicaState.
    std::function<std::vector<ResizeEvent>()> get_history;
    std::function<std::vector<FormerLogins>()> list_former_logins;
    std::function<SpaceUsage()> get_space_usage;
    std::function<uint64_t()> get_activity_version;
    std::function<ComputeActivity()> get_activity;
    // These two run on a fiber.
    std::function<SessionList(size_t max_count)> list_sessions;
    std::function<absl::Status(uint32_t pid, bool terminates)> signal_session;
  };

  // Create it before opening the volume, so that status output can say what the compute waits for.
  AgentClient(const io::Environment& environment, const ComputeConfig& config, Handlers handlers,
              int pid = getpid());
  ~AgentClient();

  void ReportWaiting(std::string waiting_for);
  // `address` is that of the listener for gateway links.
  void ReportServing(std::string address);
  void ReportQuorum(bool has_quorum);
  // Loop thread only. Ignored after the promotion.
  void ReportReplicaState(const ReplicaState& state);

  // Replaces the previous call. The compute gives back its grant above `held_units`, which must not exceed
  // its last grant, and asks for `requested_units` if that is larger. on_grant answers, possibly in several
  // steps. See ComputeReport for `required_units`.
  void SetUnits(int held_units, int requested_units, int required_units = 0);
  void SetStateUnits(int units);
  void SetUnitDemand(const UnitDemand& demand);

  // Asks for a larger memory grant. on_memory_grant answers.
  void RequestMemory();
  // Lowers the memory grant to `held_bytes`, unless the size has left `units` or more memory is requested.
  void ReturnMemory(int units, int64_t held_bytes);

  // on_cpu_slot answers, also if the agent does not.
  void RequestCpuSlot();
  void ReleaseCpuSlot();

  // Loop thread only. Call it when the agent's watchdog timer expires. An idle compute is checked so rarely
  // that it could otherwise end before it has saved its usage.
  void HandleAgentPause() { ScheduleUsageSave(0); }

  // Parks the calling fiber, which may be on any loop. See QuorumVolumeOptions::confirm_generation.
  bool ConfirmGeneration();

 private:
  void OnMessage(rpc::Channel& channel, const rpc::Message& message);
  void AnswerSessionCall(rpc::Channel& channel, const rpc::Message& message);
  void ApplyAssignment(const AssignmentUpdate& update);
  void StartMetering();
  void ApplyGrant(const UnitGrant& grant);
  bool IsAgentUnresponsive() const;
  void ScheduleUnitClaim(int64_t delay_ns);
  void StartUnitClaim();
  void FinishUnitClaim(uint64_t request_sequence, int units);
  void SetMemoryGrant(int64_t bytes);
  void WatchMemoryRequest(int unanswered_seconds);
  void GrantCpuSlot();
  void SetShortage(std::string& field, const std::string& shortage);
  void AccumulateUnitSeconds();
  void RecordAgentContact();
  void ScheduleUsageSave(int64_t delay_ns);
  void SendRequest();
  void SendReport();

  io::EventLoop& loop_;
  io::Disk& disk_;
  const std::string usage_path_;
  io::TimerId usage_timer_;
  bool is_agent_silent_ = false;
  // Shared with the fiber that writes, which may outlive this object.
  const std::shared_ptr<bool> is_saving_usage_ = std::make_shared<bool>(false);
  const std::string ledger_directory_;
  const UnitScale scale_;
  io::TimerId claim_timer_;
  bool is_claim_scheduled_ = false;  // Or running.
  // When the oldest request for units was made that no message of the agent has followed.
  std::optional<int64_t> unanswered_since_ns_;
  int64_t last_contact_ns_ = loop_.GetClock().GetMonotonicNs();
  bool has_used_ledger_ = false;  // Since the agent's last message.
  const std::shared_ptr<AgentClient*> self_ = std::make_shared<AgentClient*>(this);  // For the claim's fiber.
  const Handlers handlers_;
  const int pid_;
  const bool is_billed_replica_;
  ComputeReport report_;
  int64_t accumulated_through_ns_ = 0;
  bool is_memory_request_answered_ = false;
  io::TimerId memory_request_timer_;
  bool needs_cpu_slot_ = false;
  io::TimerId cpu_request_timer_;
  std::string memory_shortage_;
  std::string cpu_shortage_;
  ReconnectingChannel connection_;
};

}  // namespace tusker::control
