#include "controller/erasure_check.h"

#include <fmt/core.h>

#include "io/parallel.h"
#include "storage_protocol/quorum.h"

namespace tusker::controller {
namespace {

using storage::Trust;

constexpr int64_t kCallTimeoutNs = 3 * kSecond;
constexpr size_t kMaxFiberCount = 64;

// By the name of each node that has answered.
using CopyTrusts = std::map<std::string, std::map<storage::VolumeId, Trust>>;

CopyTrusts ReadCopyTrusts(const StateStore& store, NodeRegistry& nodes) {
  std::vector<NodeRecord> storage_nodes;
  for (const auto& [name, node] : store.GetNodes()) {
    if (node.role == control::NodeRole::kStorage) storage_nodes.push_back(node);
  }
  CopyTrusts trusts;
  io::ForEachConcurrently(storage_nodes.size(), kMaxFiberCount, [&](size_t index) {
    const NodeRecord& node = storage_nodes[index];
    const auto status = nodes.GetChannels().Call(
        node.address, storage::NodeStatusRequest{.includes_all_volumes = true}, kCallTimeoutNs);
    if (!status.ok() || status->name != node.name) return;
    auto& copies = trusts[node.name];
    for (const storage::VolumeStatus& volume : status->volumes) copies[volume.volume_id] = volume.trust;
  });
  return trusts;
}

// Nothing if the node has not answered.
std::optional<Trust> FindTrust(const CopyTrusts& trusts, const std::string& node_name, storage::VolumeId id) {
  const auto node = trusts.find(node_name);
  if (node == trusts.end()) return std::nullopt;
  const auto copy = node->second.find(id);
  return copy != node->second.end() ? copy->second : Trust::kEmpty;
}

absl::StatusOr<std::string> FindObstacleInSet(const CopyTrusts& trusts, const std::string& node_name,
                                              const control::Assignment& assignment,
                                              const std::vector<storage::Member>& members) {
  const std::optional<Trust> own_trust = FindTrust(trusts, node_name, assignment.database_id);
  if (storage::FindMember(members, node_name) == nullptr || own_trust == Trust::kEmpty) return "";
  storage::Votes votes;
  std::string down_name;
  std::string empty_name;
  for (const storage::Member& member : members) {
    if (member.name == node_name) continue;
    const std::optional<Trust> trust = FindTrust(trusts, member.name, assignment.database_id);
    if (!trust) down_name = member.name;
    if (trust == Trust::kEmpty) empty_name = member.name;
    if (trust && trust != Trust::kEmpty) votes.push_back({1, *trust, 1});
  }
  // A node that is down may have a broken disk, and two such nodes must be replaceable.
  const size_t required_count = own_trust ? members.size() - 1 : storage::kWriteQuorum;
  if (votes.size() >= required_count &&
      storage::FindSufficientValue({members}, votes, assignment.max_rollback_nodes) != 0)
    return "";
  if (!down_name.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("database \"{}\" needs its copy on {} while {} is down; start that one first, or "
                    "delete the data directory of a node whose disk is lost",
                    assignment.database_name, node_name, down_name));
  }
  return fmt::format("database \"{}\" needs its copy on {} until {}", assignment.database_name, node_name,
                     empty_name.empty() ? "its writer has checked the others"
                                        : fmt::format("that on {} is rebuilt", empty_name));
}

}  // namespace

absl::StatusOr<std::string> FindErasureObstacle(const StateStore& store, NodeRegistry& nodes,
                                                const std::string& node_name) {
  const CopyTrusts trusts = ReadCopyTrusts(store, nodes);
  for (const auto& [id, record] : store.GetDatabases()) {
    const control::Assignment& assignment = record.assignment;
    if (!record.ListUsedNodeNames().contains(node_name)) continue;
    if (record.state == DatabaseState::kCreating)
      return fmt::format("database \"{}\" is being created on {}", assignment.database_name, node_name);
    for (const auto* members : {&assignment.members, &record.next_members}) {
      auto obstacle = FindObstacleInSet(trusts, node_name, assignment, *members);
      if (!obstacle.ok() || !obstacle->empty()) return obstacle;
    }
  }
  return "";
}

}  // namespace tusker::controller
