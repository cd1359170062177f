#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "controller/reachability_monitor.h"
#include "controller/state_store.h"
#include "rpc/server.h"
#include "storage_protocol/admin.h"

namespace tusker::controller {

// The leading controller's connections to agents, gateways and storage nodes, and what it has heard from
// them.
class NodeRegistry {
 public:
  struct Handlers {
    // Runs on a fiber before the node is sent the state.
    std::function<void(const control::RegisterNode&)> on_registration;
    // Runs on a fiber before an agent's name passes to another address. The earlier agent gets no further
    // update. An error refuses the registration.
    std::function<absl::Status(const control::RegisterNode&)> on_takeover;
    // Receives the messages that are not about registration.
    std::function<void(rpc::Channel&, const rpc::Message&)> on_message;
  };

  NodeRegistry(const io::Environment& environment, StateStore& store, const std::string& cluster_key);

  absl::Status Listen(const std::string& address, Handlers handlers);
  // Drops all connections, so that the nodes register with the new leader.
  void HandleLeadershipChange();

  int64_t GetLeadershipStartNs() const { return leadership_start_ns_; }
  // The time since the node last answered, or since this controller began to lead.
  int64_t GetSilenceNs(const std::string& name) const;
  bool IsUp(const std::string& name) const;
  // This controller has only just begun to lead, and the node, which may be running, has yet to answer it.
  bool IsFirstAnswerPending(const std::string& name) const;
  // The node was silent already before this controller began to lead, and has not answered since.
  bool WasSilentBeforeTerm(const std::string& name) const;
  // The agent sends heartbeats, but at the address that it has registered it does not answer this controller,
  // or most gateways.
  bool IsUnreachable(const std::string& name) const;
  bool IsUnreachableFromGateways(const std::string& name) const;
  // Some gateway has had no answer from its agent for several seconds, but reaches at least half of the
  // hosts.
  bool IsCutOffFromSomeGateway(const std::string& name) const;
  // False for an agent of release 0.1.0.
  bool CanReconcile(const std::string& name) const;
  // Null if the node has never answered.
  const storage::NodeStatus* FindStorageStatus(const std::string& name) const;
  // The last report of the database's agent, or an empty one.
  control::ComputeSummary GetComputeSummary(control::DatabaseId id) const;
  // For an address that does not come from the compute's agent. One of another generation is ignored.
  void RecordComputeAddress(const control::ComputeSummary& summary);
  // Without `changed_computes`. The reference does not survive a park.
  const control::Heartbeat& GetLastHeartbeat(const std::string& name) const;

  // Refuses an agent or gateway that is connected. One that only seems to be down has to register again.
  absl::Status RemoveNode(const std::string& name, const Receipt& receipt);
  // Stores a record for a host that has not registered with this etcd.
  absl::Status AddHostIfUnknown(const std::string& name);
  // Sends the stored record to its agent and the gateways, and parks until those that are up have applied it.
  // The others get it when they register. `previous_host` stops its compute if the database has moved.
  // Fails only if the database's agent has answered that it cannot apply the record.
  absl::Status PublishDatabase(control::DatabaseId id, const std::string& previous_host,
                               control::Handover handover = {});
  // An unaudited record may be from a snapshot, and would bring back a password or a dropped database. So its
  // hosts keep what they have. This sends the records that have been audited since, without waiting.
  void PublishAuditedRecords();
  // Sends an agent that is connected what it gets when it registers.
  void ResendAssignments(const std::string& host);
  // Tells a host, without waiting, that a database which it may expect does not come. A standby stays.
  void WithdrawAssignment(control::DatabaseId id, const std::string& host);
  control::Route MakeRoute(const DatabaseRecord& record);
  // Copies the record to its storage nodes, and parks until a write quorum has it or a timeout has passed.
  // Returns how many have it by then.
  size_t SaveCatalogEntry(const DatabaseRecord& record);
  // Asks one storage node, or all of them, for its status.
  void PollStorageNode(const std::string& name);
  void PollStorageNodes();

  // An agent may serve a generation that a restored etcd lacks. It is retained until its storage nodes have
  // had the chance to supply the record. These are the storage nodes of such agents.
  std::vector<storage::Member> ListNodesOfRetainedDatabases() const;
  bool IsRetained(control::DatabaseId id) const;
  // Follows an inventory of those, to which `answering_names` replied.
  void ReleaseRetainedDatabases(const std::set<std::string>& answering_names);

  // Called periodically. Tells the gateways where the computes of agents that are down listen.
  void PublishComputeAddresses();

  enum class ProbeResult : uint8_t {
    kAnswered,
    kSlow,     // Its host has accepted the connection.
    kRefused,  // Also by a compute in a handover, or by that of another database which has taken the address.
    kUnreachable,
  };
  ProbeResult ProbeCompute(const control::ComputeSummary& compute, int64_t timeout_ns);

  template <typename Request>
  absl::StatusOr<typename Request::Reply> CallCompute(const control::ComputeSummary& compute,
                                                      const Request& request, int64_t timeout_ns) {
    // An open link would keep a handover waiting.
    rpc::ChannelPool link(environment_, cluster_key_);
    const absl::Cleanup close_link = [&] { link.CloseChannels(); };
    return link.Call(compute.address, request, timeout_ns);
  }

  const ReachabilityMonitor& GetMonitor() const { return monitor_; }
  rpc::ChannelPool& GetChannels() { return channels_; }
  template <typename Request>
  absl::StatusOr<typename Request::Reply> CallAgent(const std::string& host, const Request& request,
                                                    int64_t timeout_ns) {
    const NodeRecord* const node = store_.FindNode(host);
    if (node == nullptr) return absl::UnavailableError("the host is not registered");
    return channels_.Call(node->address, request, timeout_ns);
  }
  // For a long call under a database's lock, which its failover needs: gives up once the agent is silent.
  template <typename Request>
  absl::StatusOr<typename Request::Reply> CallLiveAgent(const std::string& host, const Request& request,
                                                        int64_t timeout_ns) {
    const auto reply = std::make_shared<absl::StatusOr<typename Request::Reply>>();
    if (RunWhileAgentAnswers(host, [=, this] { *reply = CallAgent(host, request, timeout_ns); }))
      return *reply;
    return absl::AbortedError("the agent of host " + host + " does not answer");
  }

 private:
  struct NodeState {
    std::shared_ptr<rpc::Channel> channel;  // Of an agent or gateway that has been sent the whole state.
    int64_t last_answer_ns = 0;
    bool is_answering = false;
    std::optional<storage::NodeStatus> storage_status;
    control::Heartbeat heartbeat;
    int64_t responsive_since_ns = 0;  // No heartbeat has been late since then.
    bool is_gateway = false;
    bool are_compute_addresses_published = false;
    std::map<control::DatabaseId, uint64_t> retained_generations;
    std::vector<storage::Member> storage_nodes;  // Of an agent with `retained_generations`.
  };

  // Runs `work` on another fiber. Returns false, without waiting for its end, once the agent is silent.
  bool RunWhileAgentAnswers(const std::string& host, std::function<void()> work);
  void HandleMessage(rpc::Channel& channel, const rpc::Message& message);
  void RecordHeartbeat(const rpc::Channel& channel, const control::Heartbeat& heartbeat);
  absl::Status TakeOverNameIfNeeded(const control::RegisterNode& request);
  absl::Status Register(const std::shared_ptr<rpc::Channel>& channel, const control::RegisterNode& request);
  void SendAssignments(rpc::Channel& channel, const std::string& host);
  control::Assignment MakeReplicaAssignment(const DatabaseRecord& record, const std::string& host) const;
  // Updates the hosts of the present and the previous replicas, without waiting for them.
  void PublishReplicas(control::DatabaseId id);
  void SendStorageSpace() const;
  // For how long `gateway` has had no answer from the agent of `host`, which is up.
  int64_t GetGatewaySilenceNs(const NodeState& gateway, const NodeRecord& host) const;
  void SetComputeSummary(const control::ComputeSummary& summary);
  NodeState* FindState(const rpc::Channel& channel);
  control::RouteUpdate MakeRouteUpdate(bool includes_all_routes);
  bool HasStorageNodes() const;
  // If not, PublishAuditedRecords sends the record later.
  bool CheckIsAudited(control::DatabaseId id);
  // A volume that is under repair has too few copies for an audit, so a current record is enough.
  bool CheckIsAuditedOrInRepair(const DatabaseRecord& record);
  // False if the record is missing, or predates the compute that serves under `generation`.
  bool HasRecord(control::DatabaseId id, uint64_t generation) const;
  void SendToGateways(const control::RouteUpdate& update);

  const io::Environment environment_;
  StateStore& store_;
  const std::string cluster_key_;
  Handlers handlers_;
  std::unique_ptr<rpc::Server> server_;
  rpc::ChannelPool channels_;
  ReachabilityMonitor monitor_;
  std::map<std::string, int64_t> inherited_silence_starts_ns_;  // From the monitor, when the term began.
  std::multiset<std::string> registering_names_;
  std::map<std::string, std::string> takeover_addresses_;  // By the name of an agent.
  int64_t leadership_start_ns_ = 0;
  // Every live agent has had time to register, and so to reveal the databases that etcd lacks.
  bool are_routes_complete_ = false;
  std::map<std::string, NodeState> states_;
  std::map<control::DatabaseId, std::set<std::string>> replica_hosts_;  // As last published.
  std::set<control::DatabaseId> unaudited_ids_;  // Of the records that a node has yet to get as audited.
  std::map<control::DatabaseId, control::ComputeSummary> computes_;
};

}  // namespace tusker::controller
