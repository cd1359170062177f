#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "agent/start_limiter.h"
#include "agent/supervised_process.h"
#include "agent/unit_budget.h"
#include "control/controller_client.h"
#include "rpc/server.h"
#include "service/metrics.h"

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
  // Zero: computes listen on ports that the system assigns.
  int first_compute_port = 0;
  int last_compute_port = 0;
};

// Runs the computes of one host from the assignments on its disk, which the controller updates. Lives as long
// as its loop.
class Agent {
 public:
  Agent(io::SystemLoop& loop, AgentOptions options);

  // Both run on a fiber.
  absl::Status Start();
  std::vector<service::Sample> CollectMetrics();

 private:
  struct Compute {
    control::ComputeConfig config;
    std::unique_ptr<SupervisedProcess> process;
    std::shared_ptr<rpc::Channel> channel;
    control::ComputeReport report;
    int64_t earliest_start_ns = 0;
  };

  std::string GetComputesDirectory() const { return options_.data_directory + "/computes"; }
  Compute* FindCompute(control::DatabaseId id);

  absl::Status ApplyUpdate(const control::HostUpdate& update);
  absl::Status ApplyAssignment(const control::Assignment& assignment, const control::Handover& handover);
  absl::StatusOr<std::string> ChooseListenAddress() const;
  absl::Status SaveConfig(const control::ComputeConfig& config);
  void StartCompute(control::ComputeConfig config);
  // After it succeeds, no compute of that assignment runs again.
  absl::Status RemoveCompute(control::DatabaseId id);

  void HandleMessage(rpc::Channel& channel, const rpc::Message& message);
  void HandleReport(rpc::Channel& channel, const control::ComputeReport& report);
  void HandleClose(rpc::Channel& channel);
  absl::StatusOr<control::ComputeDescription> DescribeCompute(const control::DescribeCompute& request);
  absl::StatusOr<control::Handover> HandOverSessions(const control::HandOverSessions& request);
  control::Heartbeat MakeHeartbeat(bool is_first);

  void UpdateReservation(const control::Assignment& assignment);
  void DistributeUnits(control::DatabaseId requester_id);
  void ReviewBudgetPeriodically();

  io::SystemLoop& loop_;
  const io::Environment environment_;
  const AgentOptions options_;
  std::unique_ptr<rpc::Server> server_;
  std::unique_ptr<control::ControllerClient> controller_;
  io::FiberMutex update_mutex_;  // Serializes changes to `computes_` and to the files.
  std::map<control::DatabaseId, Compute> computes_;
  std::map<const rpc::Channel*, control::DatabaseId> channel_owners_;
  std::set<control::DatabaseId> unreported_ids_;
  UnitBudget budget_;
  StartLimiter start_limiter_;
  // Nothing is granted before this time, while running computes report what they hold.
  int64_t first_grant_ns_ = 0;
};

}  // namespace tusker::agent
