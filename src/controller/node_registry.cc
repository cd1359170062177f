#include "controller/node_registry.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "control/state_file.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "pgwire/link.h"
#include "storage_protocol/disk_thresholds.h"
#include "storage_protocol/messages.h"

namespace tusker::controller {
namespace {

using control::NodeRole;

constexpr int64_t kPublishTimeoutNs = 5 * kSecond;
constexpr int64_t kPollTimeoutNs = 2 * kSecond;
constexpr int64_t kGatewaySilenceTimeoutNs = 2 * kSecond;
constexpr int64_t kCutOffTimeoutNs = 5 * kSecond;
constexpr int64_t kMaxHeartbeatIntervalNs = 2 * control::kHeartbeatIntervalNs;
constexpr int64_t kProbePollIntervalNs = 10 * kMillisecond;
constexpr int64_t kSilenceCheckIntervalNs = 100 * kMillisecond;
constexpr size_t kMaxFiberCount = 64;
constexpr size_t kMaxUpdateBytes = 8 * kMiB;
// A storage node rewrites the entry with each checkpoint of the volume.
constexpr size_t kMaxCatalogEntryBytes = 4 * kKiB;

template <typename Update>
void SendWithoutWaiting(rpc::Channel& channel, const Update& update) {
  channel.StartCall(Update::kType, Encode(update), kPublishTimeoutNs,
                    [](absl::StatusOr<std::string_view>) {});
}

absl::Status MakeAgentRunningError(const std::string& address) {
  return absl::AlreadyExistsError("an agent of this name may be running at " + address);
}

bool HasAllCopiesAdmitted(const StateStore& store, const storage::NodeStatus& node) {
  const auto copy_count = std::ranges::count_if(store.GetDatabases(), [&](const auto& entry) {
    return FindMember(entry.second.assignment.members, node.name) != nullptr;
  });
  return node.trusted_volume_count == node.volume_count &&
         std::cmp_greater_equal(node.volume_count, copy_count);
}

}  // namespace

NodeRegistry::NodeRegistry(const io::Environment& environment, StateStore& store,
                           const std::string& cluster_key)
    : environment_(environment),
      store_(store),
      cluster_key_(cluster_key),
      channels_(environment, cluster_key),
      monitor_(environment, store, cluster_key) {}

absl::Status NodeRegistry::Listen(const std::string& address, Handlers handlers) {
  handlers_ = std::move(handlers);
  monitor_.Start();
  const auto on_close = [this](rpc::Channel& channel, const absl::Status&) {
    if (NodeState* state = FindState(channel)) state->is_answering = false;
  };
  TUSKER_ASSIGN_OR_RETURN(
      server_, rpc::Server::Listen(environment_, address, cluster_key_,
                                   {.on_message = std::bind_front(&NodeRegistry::HandleMessage, this),
                                    .on_close = on_close}));
  return absl::OkStatus();
}

void NodeRegistry::HandleLeadershipChange() {
  leadership_start_ns_ = io::GetMonotonicNs();
  inherited_silence_starts_ns_ = monitor_.ListSilentNodes();
  for (const auto& [name, state] : std::exchange(states_, {})) {
    if (state.channel != nullptr) server_->CloseChannel(*state.channel);
  }
  are_routes_complete_ = false;
  replica_hosts_.clear();
  unaudited_ids_.clear();
  if (!store_.IsLeader()) return;
  // An address from an earlier term may be the only one, if the compute's agent has stopped since.
  std::erase_if(computes_, [&](const auto& entry) {
    const DatabaseRecord* const record = store_.FindDatabase(entry.first);
    store_.MarkChanged(entry.first);
    return record == nullptr || record->assignment.generation != entry.second.generation;
  });
  for (const control::ComputeSummary& summary : monitor_.TakeComputes()) {
    const DatabaseRecord* const record = store_.FindDatabase(summary.database_id);
    if (record != nullptr && record->assignment.generation == summary.generation) SetComputeSummary(summary);
  }
  environment_.loop.SpawnFiber([this, term = store_.GetTerm()] {
    do io::SleepFor(control::kHeartbeatTimeoutNs);
    while (!registering_names_.empty());
    if (term != store_.GetTerm()) return;
    are_routes_complete_ = true;
    SendToGateways(MakeRouteUpdate(true));
  });
}

bool NodeRegistry::IsUp(const std::string& name) const {
  const auto entry = states_.find(name);
  if (entry == states_.end() || !entry->second.is_answering) return false;
  return entry->second.channel == nullptr ||
         io::GetMonotonicNs() - entry->second.last_answer_ns < control::kHeartbeatTimeoutNs;
}

int64_t NodeRegistry::GetSilenceNs(const std::string& name) const {
  if (registering_names_.contains(name)) return 0;
  if (WasSilentBeforeTerm(name)) return io::GetMonotonicNs() - inherited_silence_starts_ns_.at(name);
  const auto entry = states_.find(name);
  return io::GetMonotonicNs() -
         std::max(leadership_start_ns_, entry == states_.end() ? 0 : entry->second.last_answer_ns);
}

bool NodeRegistry::IsFirstAnswerPending(const std::string& name) const {
  const auto entry = states_.find(name);
  return (entry == states_.end() || entry->second.last_answer_ns == 0) &&
         GetSilenceNs(name) < control::kHeartbeatTimeoutNs;
}

bool NodeRegistry::WasSilentBeforeTerm(const std::string& name) const {
  const auto entry = states_.find(name);
  return inherited_silence_starts_ns_.contains(name) &&
         monitor_.GetSilenceNs(name) > io::GetMonotonicNs() - leadership_start_ns_ &&
         (entry == states_.end() || entry->second.last_answer_ns == 0);
}

int64_t NodeRegistry::GetGatewaySilenceNs(const NodeState& gateway, const NodeRecord& host) const {
  const NodeState& agent = states_.at(host.name);
  for (const control::SilentHost& silent_host : gateway.heartbeat.silent_hosts) {
    if (silent_host.agent_address != host.address) continue;
    // Only the time for which the agent is known to have run counts. Its own pause harms no session.
    return std::min(gateway.last_answer_ns, agent.last_answer_ns) -
           std::max(gateway.last_answer_ns - silent_host.silence_ns, agent.responsive_since_ns);
  }
  return 0;
}

// It takes a majority, because a failover closes the sessions of the gateways that do reach the host.
bool NodeRegistry::IsUnreachableFromGateways(const std::string& name) const {
  const NodeRecord* const host = store_.FindNode(name);
  if (host == nullptr || !IsUp(name)) return false;
  int gateway_count = 0;
  int report_count = 0;
  for (const auto& [node_name, node] : states_) {
    if (!node.is_gateway || !IsUp(node_name)) continue;
    ++gateway_count;
    report_count += GetGatewaySilenceNs(node, *host) >= kGatewaySilenceTimeoutNs;
  }
  return 2 * report_count > gateway_count;
}

bool NodeRegistry::IsCutOffFromSomeGateway(const std::string& name) const {
  const NodeRecord* const host = store_.FindNode(name);
  if (host == nullptr || !IsUp(name)) return false;
  const auto is_live_host = [&](const NodeRecord& node) {
    return node.role == NodeRole::kAgent && IsUp(node.name);
  };
  return std::ranges::any_of(states_, [&](const auto& entry) {
    const NodeState& gateway = entry.second;
    if (!gateway.is_gateway || !IsUp(entry.first) || GetGatewaySilenceNs(gateway, *host) < kCutOffTimeoutNs)
      return false;
    // Otherwise the fault is the gateway's, and the few hosts that it reaches would get every database.
    int balance = 0;
    for (const auto& [node_name, node] : store_.GetNodes()) {
      if (is_live_host(node))
        balance += GetGatewaySilenceNs(gateway, node) >= kGatewaySilenceTimeoutNs ? -1 : 1;
    }
    return balance >= 0;
  });
}

bool NodeRegistry::IsUnreachable(const std::string& name) const {
  if (IsUnreachableFromGateways(name)) return true;
  return IsUp(name) && states_.at(name).channel != nullptr &&
         std::min(monitor_.GetSilenceNs(name), io::GetMonotonicNs() - states_.at(name).responsive_since_ns) >
             2 * control::kHeartbeatTimeoutNs;
}

bool NodeRegistry::CanReconcile(const std::string& name) const {
  const auto entry = states_.find(name);
  return entry != states_.end() && entry->second.channel != nullptr &&
         entry->second.channel->GetPeerVersion() >= control::kReconcilingPeerVersion;
}

const storage::NodeStatus* NodeRegistry::FindStorageStatus(const std::string& name) const {
  const auto entry = states_.find(name);
  return entry != states_.end() && entry->second.storage_status ? &*entry->second.storage_status : nullptr;
}

control::ComputeSummary NodeRegistry::GetComputeSummary(control::DatabaseId id) const {
  const auto entry = computes_.find(id);
  return entry == computes_.end() ? control::ComputeSummary() : entry->second;
}

void NodeRegistry::SetComputeSummary(const control::ComputeSummary& summary) {
  computes_[summary.database_id] = summary;
  store_.MarkChanged(summary.database_id);
}

const control::Heartbeat& NodeRegistry::GetLastHeartbeat(const std::string& name) const {
  static const control::Heartbeat kEmpty;
  const auto entry = states_.find(name);
  return entry == states_.end() ? kEmpty : entry->second.heartbeat;
}

NodeRegistry::NodeState* NodeRegistry::FindState(const rpc::Channel& channel) {
  for (auto& [name, state] : states_) {
    if (state.channel.get() == &channel) return &state;
  }
  return nullptr;
}

void NodeRegistry::HandleMessage(rpc::Channel& channel, const rpc::Message& message) {
  if (!store_.IsLeader()) return server_->CloseChannel(channel);
  if (message.type == control::RegisterNode::kType) {
    const auto request = Decode<control::RegisterNode>(message.payload);
    if (!request) return server_->CloseChannel(channel);
    // Heartbeats wait until the node is registered.
    channel.SetReading(false);
    environment_.loop.StartFiber([this, shared = channel.shared_from_this(), request = *request] {
      const auto position = registering_names_.insert(request.name);
      const int64_t term = store_.GetTerm();
      handlers_.on_registration(request);
      absl::Status status = TakeOverNameIfNeeded(request);
      // A deposed leader's state would undo what its successor has told the node.
      if (status.ok()) status = store_.GetElection().ConfirmLeadership();
      if (status.ok()) status = term == store_.GetTerm() ? Register(shared, request) : MakeNotLeaderError();
      if (const auto takeover = takeover_addresses_.find(request.name);
          takeover != takeover_addresses_.end() && takeover->second == request.address)
        takeover_addresses_.erase(takeover);
      registering_names_.erase(position);
      if (status.ok()) return shared->SetReading(true);
      LogWarning("cannot register {}: {}", request.name, GetStatusMessage(status));
      server_->CloseChannel(*shared);
    });
    return;
  }
  rpc::AnswerCall<control::Heartbeat>(channel, message, [&](const control::Heartbeat& heartbeat) {
    RecordHeartbeat(channel, heartbeat);
    return control::HeartbeatReply{environment_.GetClock().GetWallTimeUs()};
  });
  handlers_.on_message(channel, message);
}

void NodeRegistry::RecordHeartbeat(const rpc::Channel& channel, const control::Heartbeat& heartbeat) {
  NodeState* const state = FindState(channel);
  if (state == nullptr) return;
  const int64_t now_ns = io::GetMonotonicNs();
  if (now_ns - std::exchange(state->last_answer_ns, now_ns) > kMaxHeartbeatIntervalNs)
    state->responsive_since_ns = now_ns;
  state->heartbeat = heartbeat;
  state->heartbeat.changed_computes = {};
  state->heartbeat.linked_computes = {};
  for (const control::ComputeSummary& summary : heartbeat.changed_computes) {
    // A host that returns after a failover first reports the assignments that it has lost.
    const DatabaseRecord* const record = store_.FindDatabase(summary.database_id);
    if (record != nullptr && &states_[record->host] == state) SetComputeSummary(summary);
  }
  for (const control::ComputeSummary& summary : heartbeat.linked_computes) RecordComputeAddress(summary);
}

void NodeRegistry::RecordComputeAddress(const control::ComputeSummary& summary) {
  const DatabaseRecord* const record = store_.FindDatabase(summary.database_id);
  if (record == nullptr || record->assignment.generation != summary.generation) return;
  control::ComputeSummary& known = computes_[summary.database_id];
  if (known.address == summary.address && known.generation == summary.generation) return;
  known = {summary.database_id, summary.address, known.granted_units, summary.generation};
  states_[record->host].are_compute_addresses_published = false;
}

bool NodeRegistry::RunWhileAgentAnswers(const std::string& host, std::function<void()> work) {
  const auto finished = std::make_shared<io::Event>();
  environment_.loop.StartFiber([finished, work = std::move(work)] {
    work();
    finished->Set();
  });
  while (!finished->WaitUntil(io::GetMonotonicNs() + kSilenceCheckIntervalNs)) {
    if (GetSilenceNs(host) >= control::kHeartbeatTimeoutNs) return false;
  }
  return true;
}

void NodeRegistry::PublishComputeAddresses() {
  std::set<std::string> hosts;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role != NodeRole::kAgent) continue;
    const bool is_down = !IsUp(name);
    if (!std::exchange(states_[name].are_compute_addresses_published, is_down) && is_down) hosts.insert(name);
  }
  if (hosts.empty()) return;
  control::RouteUpdate update = MakeRouteUpdate(false);
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state != DatabaseState::kReady || !hosts.contains(record.host)) continue;
    if (control::Route route = MakeRoute(record); !route.compute_address.empty())
      update.routes.push_back(std::move(route));
  }
  if (!update.routes.empty()) SendToGateways(update);
}

// Two agents of one name would run each database twice, under one generation.
absl::Status NodeRegistry::TakeOverNameIfNeeded(const control::RegisterNode& request) {
  {
    // No registration of the earlier agent is then half done.
    const std::lock_guard lock(store_.GetNodeMutex());
    const NodeRecord* const stored = store_.FindNode(request.name);
    if (stored == nullptr || stored->role != NodeRole::kAgent || request.role != NodeRole::kAgent ||
        stored->address.empty() || stored->address == request.address)
      return absl::OkStatus();
    // A new leader may not have heard from the earlier one yet.
    if (IsUp(request.name) || io::GetMonotonicNs() - leadership_start_ns_ < control::kHeartbeatTimeoutNs ||
        !takeover_addresses_.emplace(request.name, request.address).second)
      return MakeAgentRunningError(stored->address);
    NodeState& state = states_[request.name];
    state.is_answering = false;
    if (const auto channel = std::exchange(state.channel, nullptr)) server_->CloseChannel(*channel);
  }
  return handlers_.on_takeover(request);
}

absl::Status NodeRegistry::Register(const std::shared_ptr<rpc::Channel>& channel,
                                    const control::RegisterNode& request) {
  const std::lock_guard lock(store_.GetNodeMutex());
  const NodeRecord* const stored = store_.FindNode(request.name);
  if (stored != nullptr && stored->role != request.role)
    return absl::AlreadyExistsError("another kind of node has this name");
  if (stored != nullptr && request.role == NodeRole::kAgent && !stored->address.empty()) {
    const auto takeover = takeover_addresses_.find(request.name);
    const std::string& address = takeover != takeover_addresses_.end() ? takeover->second : stored->address;
    if (address != request.address) return MakeAgentRunningError(address);
  }
  NodeRecord record = stored != nullptr ? *stored : NodeRecord{request.name, request.role};
  record.zone = request.zone;
  record.address = request.address;
  record.budget_units = request.budget_units;
  record.budget_bytes = request.budget_bytes;
  record.protocol_version = channel->GetPeerVersion();
  record.supports_replicas = request.supports_replicas;
  record.channel_binding_address = request.channel_binding_address;
  if (stored == nullptr && request.role == NodeRole::kGateway) {
    std::set<uint32_t> used_indexes;
    for (const control::GatewayPeer& peer : MakeRouteUpdate(false).gateways) used_indexes.insert(peer.index);
    if (!used_indexes.contains(request.gateway_index.value_or(0)))
      record.gateway_index = request.gateway_index.value_or(0);
    while (used_indexes.contains(record.gateway_index)) ++record.gateway_index;
    if (record.gateway_index >= control::kMaxGatewayCount)
      return absl::ResourceExhaustedError("too many gateways");
  }
  if (stored == nullptr || *stored != record) {
    TUSKER_RETURN_IF_ERROR(store_.PutNode(record));
    // Routes name the agents, and every gateway knows the others.
    SendToGateways(MakeRouteUpdate(request.role == NodeRole::kAgent));
    // So do the assignments of standbys.
    for (const auto& [id, database] : store_.GetDatabases()) {
      if (database.host == request.name) PublishReplicas(id);
    }
  }
  if (!store_.IsLeader()) return MakeNotLeaderError();

  NodeState& state = states_[request.name];
  if (state.channel != nullptr) server_->CloseChannel(*state.channel);
  state = {.channel = channel, .last_answer_ns = io::GetMonotonicNs(), .is_answering = true};
  state.responsive_since_ns = state.last_answer_ns;
  state.is_gateway = request.role == NodeRole::kGateway;
  state.heartbeat.has_unreported_usage = true;  // Until its first heartbeat says otherwise.
  if (request.role == NodeRole::kGateway) {
    SendWithoutWaiting(*channel, MakeRouteUpdate(true));
    return absl::OkStatus();
  }
  for (const auto& [id, generation] : request.serving_generations) {
    if (!HasRecord(id, generation)) state.retained_generations[id] = generation;
  }
  if (!state.retained_generations.empty()) state.storage_nodes = request.storage_nodes;
  SendAssignments(*channel, request.name);
  return absl::OkStatus();
}

control::Assignment NodeRegistry::MakeReplicaAssignment(const DatabaseRecord& record,
                                                        const std::string& host) const {
  const StandbyRecord& replica = *record.FindReplica(host);
  const NodeRecord* const writer_host = store_.FindNode(record.host);
  control::Assignment assignment = record.assignment;
  assignment.replica = {replica.id, std::exchange(assignment.generation, 0),
                        writer_host != nullptr ? writer_host->address : "", replica.is_billed};
  assignment.members.clear();
  assignment.opening_max_rollback_nodes.reset();
  for (control::Schedule& schedule : assignment.schedules) schedule.ClearPrewarmSql();
  return assignment;
}

void NodeRegistry::PublishReplicas(control::DatabaseId id) {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  const bool is_served = record != nullptr && record->state == DatabaseState::kReady;
  if (const auto previous = replica_hosts_.extract(id);
      previous && !IsMutationEnabled("keep_replaced_standby")) {
    for (const std::string& host : previous.mapped()) {
      if (!is_served || (host != record->host && record->FindReplica(host) == nullptr))
        WithdrawAssignment(id, host);
    }
  }
  if (!is_served) return;
  for (const StandbyRecord* replica : record->ListReplicas()) {
    const std::string& host = replica->host;
    if (states_[host].retained_generations.contains(id)) continue;
    replica_hosts_[id].insert(host);
    if (const auto& agent = states_[host].channel; agent != nullptr && CheckIsAudited(id)) {
      SendWithoutWaiting(*agent,
                         control::HostUpdate{.replica_assignments = {MakeReplicaAssignment(*record, host)}});
    }
  }
}

bool NodeRegistry::CheckIsAudited(control::DatabaseId id) {
  if (!store_.IsAudited(id)) unaudited_ids_.insert(id);
  return store_.IsAudited(id);
}

bool NodeRegistry::CheckIsAuditedOrInRepair(const DatabaseRecord& record) {
  const control::DatabaseId id = record.assignment.database_id;
  const bool is_in_repair = record.is_rebuilding || record.assignment.opening_max_rollback_nodes.has_value();
  return (is_in_repair && store_.IsRecordCurrent(id)) || CheckIsAudited(id);
}

void NodeRegistry::PublishAuditedRecords() {
  control::RouteUpdate update = MakeRouteUpdate(false);
  for (const control::DatabaseId id : std::exchange(unaudited_ids_, {})) {
    const DatabaseRecord* const record = store_.FindDatabase(id);
    if (record == nullptr || record->state != DatabaseState::kReady || !CheckIsAuditedOrInRepair(*record))
      continue;
    // Such an update would undo a handover that its agent has committed, or stop a newer compute.
    if (store_.FindTentativeChange(id) != nullptr || IsRetained(id)) {
      unaudited_ids_.insert(id);
      continue;
    }
    update.routes.push_back(MakeRoute(*record));
    if (const auto& agent = states_[record->host].channel;
        agent != nullptr && !record->is_assignment_withheld)
      SendWithoutWaiting(*agent, control::HostUpdate{.assignments = {record->assignment}});
    PublishReplicas(id);
  }
  if (!update.routes.empty()) SendToGateways(update);
}

void NodeRegistry::ResendAssignments(const std::string& host) {
  if (const auto& agent = states_[host].channel) SendAssignments(*agent, host);
}

void NodeRegistry::SendAssignments(rpc::Channel& channel, const std::string& host) {
  // An etcd without storage nodes has lost its state, and none of the agent's storage nodes has answered.
  control::HostUpdate update{.is_complete = HasStorageNodes()};
  const auto& retained_generations = states_.at(host).retained_generations;
  size_t update_bytes = 0;
  for (const auto& [id, database] : store_.GetDatabases()) {
    if (database.state != DatabaseState::kReady || retained_generations.contains(id)) continue;
    if (database.FindReplica(host) != nullptr) {
      if (CheckIsAudited(id)) {
        update.replica_assignments.push_back(MakeReplicaAssignment(database, host));
      } else {
        update.retained_database_ids.push_back(id);
      }
      replica_hosts_[id].insert(host);
    }
    if (database.host != host || database.is_assignment_withheld) continue;
    // An older agent would skip the retained id.
    if (CanReconcile(host) && !CheckIsAuditedOrInRepair(database)) {
      update.retained_database_ids.push_back(id);
      continue;
    }
    update.assignments.push_back(database.assignment);
    update_bytes += Encode(database.assignment).size();
    if (update_bytes < kMaxUpdateBytes) continue;
    for (const control::Assignment& sent : update.assignments)
      update.retained_database_ids.push_back(sent.database_id);
    SendWithoutWaiting(channel, control::HostUpdate{.assignments = std::exchange(update.assignments, {})});
    update_bytes = 0;
    // An older agent would skip the retained ids, and remove those databases.
    update.is_complete &= CanReconcile(host);
  }
  for (const auto& [id, generation] : retained_generations) update.retained_database_ids.push_back(id);
  SendWithoutWaiting(channel, update);
}

bool NodeRegistry::HasRecord(control::DatabaseId id, uint64_t generation) const {
  const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(id);
  return record != nullptr && record->state != DatabaseState::kCreating && !record->is_abandoned_creation &&
         (record->state == DatabaseState::kPurging || record->assignment.generation >= generation);
}

std::vector<storage::Member> NodeRegistry::ListNodesOfRetainedDatabases() const {
  std::vector<storage::Member> nodes;
  for (const auto& [name, state] : states_) {
    if (!state.retained_generations.empty())
      std::ranges::copy(state.storage_nodes, std::back_inserter(nodes));
  }
  return nodes;
}

bool NodeRegistry::IsRetained(control::DatabaseId id) const {
  return std::ranges::any_of(
      states_, [&](const auto& entry) { return entry.second.retained_generations.contains(id); });
}

void NodeRegistry::ReleaseRetainedDatabases(const std::set<std::string>& answering_names) {
  for (auto& [name, state] : states_) {
    const size_t silent_count = std::ranges::count_if(state.storage_nodes, [&](const storage::Member& node) {
      return !answering_names.contains(node.name);
    });
    const size_t released_count = std::erase_if(state.retained_generations, [&](const auto& entry) {
      return silent_count < storage::kReadQuorum || HasRecord(entry.first, entry.second);
    });
    if (released_count == 0) continue;
    SendAssignments(*state.channel, name);
    SendToGateways(MakeRouteUpdate(true));
  }
}

void NodeRegistry::SendStorageSpace() const {
  control::StorageSpace space;
  for (const auto& [name, state] : states_) {
    if (!state.is_answering || !state.storage_status || state.storage_status->disk_total_bytes == 0) continue;
    const storage::NodeStatus& status = *state.storage_status;
    const uint64_t reserved_bytes =
        std::min(storage::kDatabaseGrowthFloor.ComputeBytes(status.disk_total_bytes), status.disk_free_bytes);
    space.available_bytes.emplace_back(name, status.disk_free_bytes - reserved_bytes);
  }
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == NodeRole::kAgent && CanReconcile(name) && IsUp(name))
      states_.at(name).channel->Send(space);
  }
}

absl::Status NodeRegistry::RemoveNode(const std::string& name, const Receipt& receipt) {
  const std::lock_guard lock(store_.GetNodeMutex());
  if (IsUp(name) && states_.at(name).channel != nullptr) {
    return absl::FailedPreconditionError(fmt::format(
        "node \"{}\" is running, and would register itself again; drain it and stop it first", name));
  }
  if (store_.FindNode(name) != nullptr && IsFirstAnswerPending(name))
    return absl::UnavailableError(
        fmt::format("the new leader does not know yet whether node \"{}\" is running", name));
  // A pending purge can archive the last commits only from the nodes that are up.
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.purge_request_time_us != 0 && IsUp(name) && record.ListUsedNodeNames().contains(name)) {
      return absl::FailedPreconditionError(fmt::format(
          "node \"{}\" is needed by the purge of database \"{}\", which waits until the last commits "
          "are archived; retry later, or see \"tusker db list\"",
          name, record.assignment.database_name));
    }
  }
  TUSKER_RETURN_IF_ERROR(store_.DeleteNode(name, receipt));
  if (const auto state = states_.extract(name); state && state.mapped().channel != nullptr)
    server_->CloseChannel(*state.mapped().channel);
  SendToGateways(MakeRouteUpdate(false));
  return absl::OkStatus();
}

absl::Status NodeRegistry::AddHostIfUnknown(const std::string& name) {
  const std::lock_guard lock(store_.GetNodeMutex());
  return store_.FindNode(name) == nullptr ? store_.PutNode({name, NodeRole::kAgent}) : absl::OkStatus();
}

bool NodeRegistry::HasStorageNodes() const {
  return std::any_of(store_.GetNodes().begin(), store_.GetNodes().end(),
                     [](const auto& entry) { return entry.second.role == NodeRole::kStorage; });
}

void NodeRegistry::SendToGateways(const control::RouteUpdate& update) {
  for (const control::GatewayPeer& peer : update.gateways) {
    if (const auto& gateway = states_[peer.name].channel) SendWithoutWaiting(*gateway, update);
  }
}

control::Route NodeRegistry::MakeRoute(const DatabaseRecord& record) {
  const control::Assignment& assignment = record.assignment;
  const NodeRecord* const host = store_.FindNode(record.host);
  const control::ComputeSummary compute = GetComputeSummary(assignment.database_id);
  std::vector<std::string> replica_agent_addresses;
  for (const StandbyRecord* replica : record.ListReplicas()) {
    const NodeRecord* const node = store_.FindNode(replica->host);
    if (node != nullptr && replica->is_billed) replica_agent_addresses.push_back(node->address);
  }
  return {assignment.database_id,
          assignment.database_name,
          assignment.owner_name,
          record.verifier,
          host != nullptr ? host->address : "",
          assignment.generation,
          !IsUp(record.host) && compute.generation == assignment.generation ? compute.address : "",
          assignment.login_version,
          std::move(replica_agent_addresses),
          !CheckIsAudited(assignment.database_id)};
}

control::RouteUpdate NodeRegistry::MakeRouteUpdate(bool includes_all_routes) {
  control::RouteUpdate update{.is_complete =
                                  includes_all_routes && are_routes_complete_ && HasStorageNodes()};
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == NodeRole::kGateway) update.gateways.push_back({name, node.gateway_index, node.address});
    if (node.role == NodeRole::kAgent && !node.address.empty())
      update.agent_addresses.push_back(node.address);
  }
  if (!includes_all_routes) return update;
  for (const auto& [name, state] : states_) {
    for (const auto& [id, generation] : state.retained_generations)
      update.retained_database_ids.push_back(id);
  }
  for (const auto& [id, database] : store_.GetDatabases()) {
    if (std::ranges::count(update.retained_database_ids, id) > 0) continue;
    if (database.state == DatabaseState::kReady) {
      update.routes.push_back(MakeRoute(database));
    } else if (store_.IsAudited(id)) {
      update.removed_database_ids.push_back(id);
    }
  }
  return update;
}

absl::Status NodeRegistry::PublishDatabase(control::DatabaseId id, const std::string& previous_host,
                                           control::Handover handover) {
  // The new compute need not wait out the old one's read lease if the old agent will never start that again.
  // One that has committed the handover has removed it already.
  if (handover.exited_generation != 0 && handover.id == 0) {
    const std::shared_ptr<rpc::Channel> old_agent = states_[previous_host].channel;
    if (old_agent == nullptr ||
        !old_agent->Call(control::HostUpdate{.removed_database_ids = {id}}, kSecond).ok()) {
      handover.exited_generation = 0;
    }
  }
  const DatabaseRecord* const record = store_.FindDatabase(id);
  const bool is_served = record != nullptr && record->state == DatabaseState::kReady;
  io::Event answered;
  int pending_count = 0;
  absl::Status refusal;
  // Sent without parking, so that updates reach each node in the order in which they were stored.
  const auto send_update = [&](const std::string& name, const auto& update) {
    const auto entry = states_.find(name);
    if (entry == states_.end() || entry->second.channel == nullptr) return;
    if (!IsUp(name)) return SendWithoutWaiting(*entry->second.channel, update);
    ++pending_count;
    entry->second.channel->StartCall(
        update.kType, Encode(update), kPublishTimeoutNs,
        [&, is_host = is_served && name == record->host](absl::StatusOr<std::string_view> reply) {
          if (is_host && absl::IsFailedPrecondition(reply.status())) refusal = reply.status();
          if (--pending_count == 0) answered.Set();
        });
  };

  control::RouteUpdate route_update = MakeRouteUpdate(false);
  if (is_served) {
    route_update.routes.push_back(MakeRoute(*record));
    if (!record->is_assignment_withheld)
      send_update(record->host,
                  control::HostUpdate{.assignments = {record->assignment}, .handover = handover});
  } else {
    route_update.removed_database_ids.push_back(id);
  }
  for (const control::GatewayPeer& peer : route_update.gateways) send_update(peer.name, route_update);
  if (!is_served || record->host != previous_host) {
    computes_.erase(id);
    store_.MarkChanged(id);
    send_update(previous_host, control::HostUpdate{.removed_database_ids = {id}});
  }
  PublishReplicas(id);
  if (pending_count > 0) answered.Wait();
  return refusal;
}

void NodeRegistry::WithdrawAssignment(control::DatabaseId id, const std::string& host) {
  control::HostUpdate update{.removed_database_ids = {id}};
  if (const DatabaseRecord* record = store_.FindDatabase(id);
      record != nullptr && record->state == DatabaseState::kReady && record->FindReplica(host) != nullptr)
    update.replica_assignments.push_back(MakeReplicaAssignment(*record, host));
  if (const auto& agent = states_[host].channel) SendWithoutWaiting(*agent, update);
}

size_t NodeRegistry::SaveCatalogEntry(const DatabaseRecord& record) {
  storage::SaveCatalogEntryRequest request{record.assignment.database_id,
                                           {record.version, control::EncodeState(record)}};
  if (request.entry.contents.size() > kMaxCatalogEntryBytes) {
    DatabaseRecord shortened = record;
    for (control::Schedule& schedule : shortened.assignment.schedules) {
      if (!schedule.GetPrewarmSql().empty()) shortened.lost_prewarm_schedule_ids.push_back(schedule.id);
      schedule.ClearPrewarmSql();
    }
    request.entry.contents = control::EncodeState(shortened);
  }
  struct Progress {
    size_t pending_count = 0;
    size_t saved_count = 0;
    io::Event finished;
  };
  const auto progress = std::make_shared<Progress>();
  const std::string payload = Encode(request);
  // The auditor sends it again to the nodes that miss it.
  for (const storage::Member& member : record.assignment.members) {
    if (!IsUp(member.name)) continue;
    ++progress->pending_count;
    channels_.GetChannel(member.address)
        ->StartCall(request.kType, payload, kPollTimeoutNs,
                    [progress](absl::StatusOr<std::string_view> reply) {
                      progress->saved_count += reply.ok();
                      if (--progress->pending_count == 0 || progress->saved_count == storage::kWriteQuorum)
                        progress->finished.Set();
                    });
  }
  if (progress->pending_count > 0) progress->finished.Wait();
  return progress->saved_count;
}

NodeRegistry::ProbeResult NodeRegistry::ProbeCompute(const control::ComputeSummary& compute,
                                                     int64_t timeout_ns) {
  const int64_t deadline_ns = io::GetMonotonicNs() + timeout_ns;
  io::Event finished;
  const auto channel =
      rpc::Channel::Connect(environment_, compute.address, cluster_key_,
                            {.on_ready = [&](rpc::Channel&) { finished.Set(); },
                             .on_close = [&](rpc::Channel&, const absl::Status&) { finished.Set(); }});
  finished.WaitUntil(deadline_ns);
  if (channel->IsClosed()) return ProbeResult::kRefused;
  if (!channel->IsReady()) return channel->IsConnecting() ? ProbeResult::kUnreachable : ProbeResult::kSlow;
  // The compute of another database closes the channel before it reads the ping.
  const DatabaseRecord* const record = store_.FindDatabase(compute.database_id);
  channel->Send(pgwire::LinkHello{.database_id = compute.database_id,
                                  .login_version = record != nullptr ? record->assignment.login_version : 0});
  channel->SendPing();
  while (channel->IsReady() && channel->HasUnansweredPing() && io::GetMonotonicNs() < deadline_ns)
    io::SleepFor(kProbePollIntervalNs);
  return channel->IsReady() ? ProbeResult::kAnswered : ProbeResult::kRefused;
}

void NodeRegistry::PollStorageNode(const std::string& name) {
  const NodeRecord* const node = store_.FindNode(name);
  if (node == nullptr) return;
  absl::StatusOr<storage::NodeStatus> status =
      channels_.Call(node->address, storage::NodeStatusRequest(), kPollTimeoutNs);
  NodeState& state = states_[name];
  state.is_answering = status.ok() && status->name == name;
  if (!state.is_answering) return;
  state.last_answer_ns = io::GetMonotonicNs();
  // A new leader knows no boot ids, and must not wake every idle writer of the fleet for that.
  const bool has_restarted = state.storage_status ? state.storage_status->boot_id != status->boot_id
                                                  : !HasAllCopiesAdmitted(store_, *status);
  state.storage_status = *std::move(status);
  if (!has_restarted) return;
  // A node with an empty disk does not know its peers, through which it would wake the idle writers of its
  // volumes.
  for (const auto& [peer_name, peer] : store_.GetNodes()) {
    if (peer.role == NodeRole::kStorage && peer_name != name && IsUp(peer_name)) {
      channels_.GetChannel(peer.address)->Send(storage::NodeRestartedMessage{name});
    }
  }
}

void NodeRegistry::PollStorageNodes() {
  std::vector<std::string> names;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == NodeRole::kStorage) names.push_back(name);
  }
  io::ForEachConcurrently(names.size(), kMaxFiberCount, [&](size_t index) { PollStorageNode(names[index]); });
  SendStorageSpace();
}

}  // namespace tusker::controller
