// The API's routes for nodes.
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "common/status.h"
#include "controller/api_call.h"
#include "controller/erasure_check.h"

namespace tusker::controller {

using control::NodeRole;
using nlohmann::json;

namespace {

absl::Status MakeUnknownNodeError(const std::string& name) {
  return absl::NotFoundError(fmt::format("node \"{}\" does not exist", name));
}

}  // namespace

Api::Result Api::ConfirmLeader(const Call& /*call*/) {
  return MakeEmptyReply(store_.IsLeader() ? absl::OkStatus() : MakeNotLeaderError());
}

Api::Result Api::ListNodes(const Call& call) {
  constexpr const char* kRoleNames[] = {"storage", "agent", "gateway", "controller"};
  std::map<std::string, int> database_counts;
  std::map<std::string, int> slice_only_counts;  // The databases of which a node has slices, but not the log.
  for (const auto& [id, record] : store_.GetDatabases()) {
    std::set<std::string> names = record.ListUsedNodeNames();
    for (const std::string& name : slices_.ListHolderNames(id))
      slice_only_counts[name] += names.insert(name).second;
    for (const std::string& name : names) ++database_counts[name];
    // A drain is not over while the move may yet be called off.
    const NodeRecord* const source = store_.FindNode(record.move_source_host);
    if (source != nullptr && source->is_draining && nodes_.IsUp(source->name) &&
        fleet_.IsMoveUnsettled(record))
      ++database_counts[source->name];
  }
  std::map<std::string, std::string> drain_errors;  // One for each host.
  for (const auto& [id, error] : mover_.GetDrainErrors()) {
    if (const DatabaseRecord* const record = store_.FindDatabase(id);
        record != nullptr && !error.empty() && call.token.CoversDatabase(record->assignment.database_name))
      drain_errors.emplace(record->host,
                           fmt::format("database {}: {}", record->assignment.database_name, error));
  }
  json nodes = json::array();
  for (const auto& [name, node] : store_.GetNodes()) {
    json& entry = nodes.emplace_back(json{{"name", name},
                                          {"role", kRoleNames[static_cast<int>(node.role)]},
                                          {"zone", node.zone},
                                          {"address", node.address},
                                          {"state", nodes_.IsUp(name) ? "up" : "down"},
                                          {"is_draining", node.is_draining}});
    if (node.role != NodeRole::kGateway) entry["database_count"] = database_counts[name];
    if (slice_only_counts[name] > 0) entry["slice_only_database_count"] = slice_only_counts[name];
    if (const int count = slices_.CountIncompleteDatabases(name); count > 0)
      entry["incomplete_slice_database_count"] = count;
    if (node.is_draining && drain_errors.contains(name)) entry["waiting_for"] = drain_errors[name];
    if (node.role == NodeRole::kAgent) {
      const control::Heartbeat& heartbeat = nodes_.GetLastHeartbeat(name);
      entry.update({{"budget_units", node.budget_units},
                    {"faulty_database_count", heartbeat.faults.size()},
                    {"has_unreported_usage", nodes_.IsUp(name) ? heartbeat.has_unreported_usage
                                                               : nodes_.IsFirstAnswerPending(name)}});
      if (nodes_.IsUnreachable(name)) entry["state"] = "unreachable";
    }
    if (const storage::NodeStatus* status = nodes_.FindStorageStatus(name);
        status != nullptr && nodes_.IsUp(name)) {
      entry.update({{"trusted_volume_count", status->trusted_volume_count},
                    {"stored_bytes", status->stored_bytes},
                    {"journal_bytes", status->journal_bytes},
                    {"is_disk_full", status->is_disk_full}});
    }
  }
  constexpr const char* kEtcdStateNames[] = {"up", "down", "diverged"};
  json etcd_members = json::array();
  for (const EtcdMembers::Member& member : etcd_members_.GetAll())
    etcd_members.push_back(
        {{"url", member.client.GetUrl()}, {"state", kEtcdStateNames[static_cast<int>(member.state)]}});
  json reply = {{"nodes", nodes}, {"etcd_members", etcd_members}};
  reply.update(archives_.DescribeLocation());
  return reply;
}

Api::Result Api::AddStorageNode(const Call& call) {
  const auto get_text = [&](const char* field) {
    return std::string(absl::StripAsciiWhitespace(call.body.at(field).get<std::string>()));
  };
  NodeRecord node{get_text("name"), NodeRole::kStorage, get_text("zone"), get_text("address")};
  std::unique_lock lock(store_.GetNodeMutex());
  // Another spelling of a zone would count as another zone, and get two more copies of a volume.
  for (const auto& [name, other] : store_.GetNodes()) {
    if (other.role != NodeRole::kStorage || GetZoneKey(other.zone) != GetZoneKey(node.zone)) continue;
    node.zone = other.zone;
    if (name == node.name) break;
  }
  if (node.name.empty() || node.zone.empty() || node.address.find(':') == std::string::npos) {
    return absl::InvalidArgumentError(
        "a storage node needs a name, a zone, and an address of the form host:port");
  }
  if (const NodeRecord* existing = store_.FindNode(node.name)) {
    if (existing->role != node.role || existing->zone != node.zone || existing->address != node.address) {
      return absl::AlreadyExistsError(
          fmt::format("node \"{}\" exists with another role, zone or address", node.name));
    }
  } else {
    TUSKER_RETURN_IF_ERROR(store_.PutNode(node));
  }
  lock.unlock();
  nodes_.PollStorageNode(node.name);
  // If etcd has lost their records, the node's databases get their names back before another can take one.
  auditor_.WaitForInventory({{node.name, node.address, node.zone}});
  rollbacks_.PublishStorageNodes();
  return json{{"state", nodes_.IsUp(node.name) ? "up" : "down"}};
}

Api::Result Api::DrainNode(const Call& call) {
  const std::lock_guard lock(store_.GetNodeMutex());
  const NodeRecord* const stored = store_.FindNode(call.arguments[0]);
  if (stored == nullptr) return MakeUnknownNodeError(call.arguments[0]);
  if (stored->role == NodeRole::kGateway) return absl::InvalidArgumentError("SIGUSR1 drains a gateway");
  if (call.body.at("is_draining") && stored->role == NodeRole::kStorage) {
    const std::vector<Candidate> candidates = fleet_.GetStorageLoads().ListCandidates();
    const size_t other_count =
        std::count_if(candidates.begin(), candidates.end(), [&](const Candidate& other) {
          return GetZoneKey(other.node.zone) == GetZoneKey(stored->zone) && other.node.name != stored->name &&
                 !other.node.is_draining;
        });
    if (other_count < kCopiesPerZone) {
      return absl::FailedPreconditionError(
          fmt::format("zone {} needs {} other storage nodes and has {}; add one first", stored->zone,
                      kCopiesPerZone, other_count));
    }
  }
  NodeRecord node = *stored;
  node.is_draining = call.body.at("is_draining");
  return MakeEmptyReply(store_.PutNode(node, call.receipt));
}

Api::Result Api::RemoveNode(const Call& call) {
  const std::string& name = call.arguments[0];
  if (store_.FindNode(name) == nullptr) return MakeUnknownNodeError(name);
  TUSKER_RETURN_IF_ERROR(slices_.CheckRemoval(name));
  return MakeEmptyReply(nodes_.RemoveNode(name, call.receipt));
}

Api::Result Api::CheckErasure(const Call& call) {
  TUSKER_ASSIGN_OR_RETURN(std::string waiting_for, FindErasureObstacle(store_, nodes_, call.arguments[0]));
  if (waiting_for.empty()) waiting_for = slices_.FindErasureObstacle(call.arguments[0]);
  return waiting_for.empty() ? json::object() : json{{"waiting_for", waiting_for}};
}

}  // namespace tusker::controller
