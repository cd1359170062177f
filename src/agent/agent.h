#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/host_budget.h"
#include "agent/slot_limiter.h"
#include "agent/storage_view.h"
#include "agent/supervised_process.h"
#include "agent/usage_reporter.h"
#include "control/controller_client.h"
#include "control/pause_detector.h"
#include "control/replica_messages.h"
#include "rpc/server.h"
#include "service/metrics.h"
#include "storage_protocol/state_marker_file.h"

namespace tusker::agent {

struct AgentOptions {
  std::string name;
  std::string zone;
  std::string address;
  std::vector<std::string> controller_addresses;
  std::string cluster_key;
  std::string data_directory;
  std::string compute_program;
  int budget_units = 0;
  int64_t budget_memory_mib = 0;
  int usage_report_seconds = 60;
  // Zero: computes listen on ports that the system assigns.
  int first_compute_port = 0;
  int last_compute_port = 0;
};

// Runs the computes of one host from the assignments on its disk, which the controller updates. Lives as long
// as its loop.
class Agent {
 public:
  Agent(const io::Environment& environment, ProcessLauncher& launcher, AgentOptions options);

  // These run on a fiber.
  absl::Status Start();
  // Before the process exits. The computes may end too, and their counters with them.
  absl::Status SaveUsage() { return usage_ ? usage_->SaveTotals() : absl::OkStatus(); }
  std::vector<service::Sample> CollectMetrics();
  // Fails if this host cannot run one of its databases, or no controller answers its heartbeats.
  absl::Status CheckHealth() const;

 private:
  struct Compute {
    control::ComputeConfig config;
    std::unique_ptr<SupervisedProcess> process;
    std::shared_ptr<rpc::Channel> channel;
    control::ComputeReport report;
    int64_t earliest_start_ns = 0;
    uint64_t handover_id = 0;      // Not zero while the controller can still commit the last handover.
    bool is_load_stalled = false;  // It has no room to load the catalog or the sessions.
    int64_t shrink_request_ns = 0;

    bool has_served = false;
    uint64_t counted_exit_count = 0;
    uint64_t serving_generation = 0;  // Of the last process, if that has served.
    int start_attempt_count = 0;      // Since it last served.
    std::string start_error;          // Of the last attempt, if it failed before the process was spawned.
    int64_t start_time_ns = 0;
    bool is_configuring = false;  // The last attempt is still writing its start configuration.
    int64_t next_check_ns = 0;
    int64_t page_access_count = 0;    // At the last check.
    bool is_restart_blocked = false;  // It hangs, and this host cannot open its volume.
    std::optional<int64_t> kill_time_ns;
    std::string restart_request_id;           // Of the last RestartCompute.
    uint64_t activity_version = 0;            // At the last check or scrape.
    std::optional<int64_t> activity_time_ns;  // When that last changed.
    // From the last check, while the database is idle. A scrape uses it, and does not wake the compute.
    std::unique_ptr<control::ComputeDescription> idle_description;
  };

  // The controller's latest word on a database, until it has been applied.
  struct PendingUpdate {
    std::optional<control::Assignment> assignment;  // Nothing: remove the database.
    control::Handover handover;
    int call_count = 0;
    std::optional<int64_t> start_time_ns;  // Of the attempt that is running.
    std::string error;                     // Of the last attempt.
    io::FiberMutex mutex;                  // Serializes changes to the database's compute and files.
  };

  // A handover that this agent has committed.
  struct Departure {
    control::Successor successor;
    int64_t forwarding_time_ns = 0;  // Until then, its publication is left to the controller.
  };

  std::string GetComputesDirectory() const { return options_.data_directory + "/computes"; }
  std::string GetComputeDirectory(control::DatabaseId id) const;
  Compute* FindCompute(control::DatabaseId id);

  // In agent_assignments.cc.
  absl::Status LoadAssignments();
  absl::Status PrepareCompute(const control::PrepareCompute& request);
  [[noreturn]] void RetryFailedUpdatesPeriodically();
  absl::Status ApplyUpdate(const control::HostUpdate& update);
  absl::Status ApplyPendingUpdates(const std::vector<control::DatabaseId>& ids);
  absl::Status ApplyPendingUpdate(control::DatabaseId id);
  absl::Status ApplyAssignment(const control::Assignment& assignment, PendingUpdate& pending);
  static void SendAssignment(const Compute& compute);
  absl::StatusOr<std::string> ChooseListenAddress() const;
  void StartCompute(control::ComputeConfig config);
  bool PrepareStart(Compute& compute);
  absl::Status ConfigureStart(Compute& compute);
  // Parks. Bills the counter that the compute has left in its directory.
  void RecordUnreportedUsage(const std::string& database_name, const std::string& directory);
  // After it succeeds, no compute of that assignment runs again.
  absl::Status RemoveCompute(control::DatabaseId id);

  void HandleMessage(rpc::Channel& channel, const rpc::Message& message);
  void AnswerControllerCall(rpc::Channel& channel, const rpc::Message& message);
  void HandleReport(rpc::Channel& channel, const control::ComputeReport& report);
  void HandleClose(rpc::Channel& channel);
  absl::StatusOr<control::ComputeDescription> DescribeCompute(const control::DescribeCompute& request);
  control::ComputeSummary MakeSummary(const Compute& compute) const;
  control::Heartbeat MakeHeartbeat(bool is_first);
  std::vector<storage::Member> ListStorageNodes() const;

  // In agent_handover.cc.
  absl::StatusOr<control::Handover> HandOverSessions(const control::HandOverSessions& request);
  control::HandoverDecision CommitHandover(const control::CommitHandover& request);
  void RecordDeparture(const control::Successor& successor);
  absl::Status AcceptForwardedAssignment(const control::ForwardAssignment& request);
  // The controller's update overrides what this agent expects of the handovers of its databases.
  void CancelHandovers(const control::HostUpdate& update);
  absl::StatusOr<control::ComputeLocation> LocateCompute(const control::LocateCompute& request);

  // In agent_replicas.cc. The first three park.
  // For control::OpenReplicaStream and control::OpenReadService.
  template <typename Request>
  absl::StatusOr<control::ReplicaStreamLocation> OpenComputePort(Request request);
  // Delays the restart of a writer that has crashed, if the controller promotes its standby instead.
  void CountExit(Compute& compute);
  void AddExitSamples(std::vector<service::Sample>& samples);
  void RequestPromotionAfterCrash(Compute& compute);
  absl::Status PromoteStandby(Compute& compute, const control::Assignment& assignment,
                              PendingUpdate& pending);
  void DescribeReplicas(control::Heartbeat& heartbeat) const;

  // In agent_sessions.cc.
  void AnswerSessionCall(rpc::Channel& channel, const rpc::Message& message);
  // Parks until the process has exited.
  absl::Status RestartCompute(control::DatabaseId id, const std::string& request_id);

  // In agent_metrics.cc.
  static void RecordActivity(Compute& compute, const control::ComputeDescription& description);
  static bool WasActiveWithin(const Compute& compute, int64_t period_ns);
  control::ComputeDescription DescribeForScrape(control::DatabaseId id);

  // In agent_health.cc.
  [[noreturn]] void CheckComputesPeriodically();
  Compute* FindRunningCompute(control::DatabaseId id, int pid);
  // Parks until the process answers or has been replaced. Returns true if the database is idle.
  bool CheckCompute(control::DatabaseId id, int pid);
  void DetectStalledLoad(Compute& compute);
  void KillHungCompute(Compute& compute, std::string_view reason);
  void SendStorageShare(const Compute& compute) const;
  static std::optional<control::ComputeFault> FindFault(const Compute& compute);
  static bool IsHung(const PendingUpdate& pending);
  static std::string DescribeError(const PendingUpdate& pending);
  std::vector<control::ComputeFault> ListFaults() const;
  // Why a database does not serve.
  std::string DescribeWait(control::DatabaseId id);

  // In agent_budget.cc.
  void UpdateReservation(const control::Assignment& assignment);
  void ScheduleDistribution();
  void DistributeGrants();
  std::string GetLedgerDirectory() const { return options_.data_directory + "/budget"; }
  // Starts writing the ledger if it has changed.
  void UpdateLedger();
  std::string DescribeShortage(const HostBudget::Share& share) const;
  void HandleCpuSlotRequest(rpc::Channel& channel, const control::CpuSlotRequest& request);
  void ReviewBudgetPeriodically();
  void RequestShrinks(Resources shortage);
  void SurveyNeighbors();
  // Parks. See control::PrepareCompute::required_units.
  absl::Status CheckRoomForSessions(const control::Assignment& assignment, int required_units);
  void DescribeBudget(control::Heartbeat& heartbeat);

  io::EventLoop& loop_;
  ProcessLauncher& launcher_;
  const io::Environment environment_;
  const AgentOptions options_;
  storage::StateMarkerFile state_marker_{environment_.disk, options_.data_directory};
  // The exits of each database's writers, apart from handovers. An entry outlives its compute, which the
  // promotion of a standby can remove before the next scrape.
  struct ExitCount {
    std::string database_name;
    uint64_t count = 0;
    int64_t time_ns = 0;
  };
  std::map<control::DatabaseId, ExitCount> exit_counts_;
  StorageView storage_;
  uint64_t hung_compute_count_ = 0;
  std::unique_ptr<rpc::Server> server_;
  std::unique_ptr<control::ControllerClient> controller_;
  std::optional<UsageReporter> usage_;
  control::PauseDetector pause_detector_{environment_};
  rpc::ChannelPool other_agents_{environment_, options_.cluster_key};
  std::map<control::DatabaseId, std::shared_ptr<const Departure>> departures_;
  // The generation from which each database of a PrepareCompute may come here.
  std::map<control::DatabaseId, uint64_t> prepared_generations_;
  // See control::ComputeFault::handover_id. An id is valid until the controller answers the fault.
  std::map<control::DatabaseId, uint64_t> fault_ids_;
  std::map<control::DatabaseId, PendingUpdate> pending_updates_;
  std::map<control::DatabaseId, Compute> computes_;
  std::map<const rpc::Channel*, control::DatabaseId> channel_owners_;
  std::set<control::DatabaseId> unreported_ids_;
  SlotLimiter start_limiter_;
  SlotLimiter cpu_limiter_;  // For the long statements of databases of one unit.

  HostBudget budget_;  // Has a share for each of `computes_`.
  // Nothing is granted before this time, while running computes report what they hold.
  int64_t first_grant_ns_ = 0;
  std::optional<control::HostLedger> published_ledger_;  // Without its version.
  bool is_publishing_ledger_ = false;
  std::set<control::DatabaseId> unanswered_ids_;
  uint64_t delayed_request_count_ = 0;
  bool is_distribution_scheduled_ = false;
  int64_t shortage_start_ns_ = 0;  // Zero while the host is not short.
  io::ConditionVariable shortage_began_;
  bool is_surveying_ = false;
  std::set<control::DatabaseId> busy_ids_;
  std::vector<control::DatabaseId> movable_ids_;
};

}  // namespace tusker::agent
