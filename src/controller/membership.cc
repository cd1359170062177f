#include "controller/membership.h"

#include "common/log.h"
#include "common/status.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr size_t kMaxConcurrentChangeCount = 32;
constexpr int64_t kCallTimeoutNs = 2 * kSecond;

}  // namespace

bool Membership::MustLeave(const std::string& node_name) const {
  const NodeRecord* const node = store_.FindNode(node_name);
  return node == nullptr || node->is_draining || nodes_.GetDowntimeNs(node_name) > replace_delay_ns_;
}

std::optional<std::vector<storage::Member>> Membership::PlanReplacement(
    const std::vector<storage::Member>& members) const {
  for (size_t index = 0; index < members.size(); ++index) {
    if (!MustLeave(members[index].name)) continue;
    if (auto newcomer =
            ChooseReplacement(fleet_.ListCandidates(control::NodeRole::kStorage), members, index)) {
      std::vector<storage::Member> next_members = members;
      next_members[index] = *std::move(newcomer);
      return next_members;
    }
  }
  return std::nullopt;
}

void Membership::ReplaceMembers() {
  // Only a node whose zone has a spare can be replaced.
  std::map<std::string, size_t> usable_counts;
  for (const auto& [name, node] : store_.GetNodes()) {
    usable_counts[node.zone] +=
        node.role == control::NodeRole::kStorage && !node.is_draining && nodes_.IsUp(name);
  }
  std::set<std::string> leaving_names;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (MustLeave(name) && usable_counts[node.zone] >= kCopiesPerZone) leaving_names.insert(name);
  }

  std::vector<control::DatabaseId> ids;
  std::vector<control::DatabaseId> waiting_ids;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state != DatabaseState::kReady) continue;
    const std::vector<storage::Member>& members = record.assignment.members;
    if (!record.next_members.empty()) {
      ids.push_back(id);
    } else if (!leaving_names.empty() && std::any_of(members.begin(), members.end(), [&](const auto& member) {
                 return leaving_names.contains(member.name);
               })) {
      waiting_ids.push_back(id);
    }
  }
  for (size_t index = 0; index < waiting_ids.size() && ids.size() < kMaxConcurrentChangeCount; ++index)
    ids.push_back(waiting_ids[index]);
  io::ForEachConcurrently(ids.size(), kMaxConcurrentChangeCount, [&](size_t index) {
    const absl::Status status = AdvanceChange(ids[index]);
    if (!status.ok()) LogDebug("membership of {:016x}: {}", ids[index], GetStatusMessage(status));
  });
}

bool Membership::IsCommitted(control::DatabaseId id, const std::vector<storage::Member>& members) {
  return std::any_of(members.begin(), members.end(), [&](const storage::Member& member) {
    if (!nodes_.IsUp(member.name)) return false;
    const auto status = nodes_.GetChannels().Call(
        member.address, storage::NodeStatusRequest{.volume_ids = {id}}, kCallTimeoutNs);
    if (!status.ok() || status->volumes.empty()) return false;
    const storage::VolumeStatus& volume = status->volumes[0];
    return volume.is_membership_committed &&
           std::is_permutation(members.begin(), members.end(), volume.members.begin(), volume.members.end());
  });
}

absl::Status Membership::AdvanceChange(control::DatabaseId id) {
  const DatabaseRecord* const stored = store_.FindDatabase(id);
  if (stored == nullptr) return absl::OkStatus();
  if (stored->next_members.empty()) {
    return fleet_.UpdateDatabase(id, [&](DatabaseRecord& record) {
      auto next_members = PlanReplacement(record.assignment.members);
      if (!next_members) return absl::UnavailableError("no storage node can take the copy");
      record.next_members = *std::move(next_members);
      return absl::OkStatus();
    });
  }

  const storage::ChangeMembersRequest request{id, stored->next_members};
  if (IsCommitted(id, request.members)) {
    return fleet_.UpdateDatabase(id, [&](DatabaseRecord& record) {
      LogInfo("database {} has its new storage node", record.assignment.database_name);
      record.assignment.members = request.members;
      record.next_members.clear();
      return absl::OkStatus();
    });
  }
  for (const storage::Member& member : request.members) {
    if (nodes_.IsUp(member.name) && nodes_.GetChannels().Call(member.address, request, kCallTimeoutNs).ok())
      return absl::OkStatus();
  }
  return absl::UnavailableError("no writer is attached to the volume");
}

}  // namespace tusker::controller
