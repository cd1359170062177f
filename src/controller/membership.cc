#include "controller/membership.h"

#include "common/log.h"
#include "common/status.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "volume/quorum_volume.h"

namespace tusker::controller {
namespace {

constexpr size_t kMaxConcurrentChangeCount = 32;
constexpr size_t kMaxAbsentMemberCount = 12;  // The storage nodes' copy of a record has a limited size.
constexpr int64_t kCallTimeoutNs = 2 * kSecond;
// The nodes go on copying between attempts.
constexpr int64_t kAttemptTimeoutNs = 15 * kSecond;
constexpr int64_t kPollIntervalNs = 100 * kMillisecond;

bool HasCopies(const DatabaseRecord& record) {
  return record.state == DatabaseState::kReady || record.state == DatabaseState::kDropped;
}

void AdoptNextMembers(const NodeRegistry& nodes, DatabaseRecord& record) {
  std::vector<std::string>& absent_names = record.absent_member_names;
  for (const storage::Member& member : record.assignment.members) {
    std::erase(absent_names, member.name);
    if (FindMember(record.next_members, member.name) == nullptr && !nodes.IsUp(member.name))
      absent_names.push_back(member.name);
  }
  while (absent_names.size() > kMaxAbsentMemberCount) absent_names.erase(absent_names.begin());
  record.assignment.members = std::exchange(record.next_members, {});
}

}  // namespace

bool Membership::MustLeave(const std::string& node_name) const {
  const NodeRecord* const node = store_.FindNode(node_name);
  return node == nullptr || node->is_draining ||
         (!nodes_.IsUp(node_name) && nodes_.GetSilenceNs(node_name) > replace_delay_ns_);
}

std::optional<std::vector<storage::Member>> Membership::PlanReplacement(
    const std::vector<storage::Member>& members, const std::vector<storage::Member>& kept_members) const {
  for (size_t index = 0; index < members.size(); ++index) {
    const storage::Member& member = members[index];
    const bool must_leave = MustLeave(member.name);
    const bool may_leave = kept_members.empty() && IsZoneOverfull(members, member.zone);
    if ((!must_leave && !may_leave) || FindMember(kept_members, member.name) != nullptr) continue;
    if (auto newcomer = ChooseReplacement(fleet_.GetStorageLoads().ListCandidates(), members, index);
        newcomer && (must_leave || GetZoneKey(newcomer->zone) != GetZoneKey(member.zone))) {
      std::vector<storage::Member> next_members = members;
      next_members[index] = *std::move(newcomer);
      return next_members;
    }
  }
  return std::nullopt;
}

void Membership::ReplaceMembers() {
  std::map<std::string, std::vector<std::string>> usable_names_by_zone;
  std::set<std::string> leaving_names;
  std::set<std::string> spellings;
  std::set<std::string> zone_keys;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role != control::NodeRole::kStorage) continue;
    if (MustLeave(name)) {
      leaving_names.insert(name);
    } else if (nodes_.IsUp(name)) {
      usable_names_by_zone[GetZoneKey(node.zone)].push_back(name);
    }
    spellings.insert(node.zone);
    zone_keys.insert(GetZoneKey(node.zone));
  }
  // Only a member whose zone has a spare can be replaced.
  const auto has_replaceable_member = [&](const std::vector<storage::Member>& members) {
    return std::ranges::any_of(members, [&](const storage::Member& member) {
      return leaving_names.contains(member.name) &&
             std::ranges::any_of(usable_names_by_zone[GetZoneKey(member.zone)], [&](const std::string& name) {
               return FindMember(members, name) == nullptr;
             });
    });
  };
  // Only two spellings of a zone can have led to more than two copies in it.
  const auto has_misplaced_member = [&](const std::vector<storage::Member>& members) {
    return spellings.size() > zone_keys.size() &&
           std::ranges::any_of(
               members,
               [&](const storage::Member& member) { return IsZoneOverfull(members, member.zone); }) &&
           PlanReplacement(members, {}).has_value();
  };

  std::vector<control::DatabaseId> ids;
  std::vector<control::DatabaseId> waiting_ids;
  size_t active_count = 0;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (!HasCopies(record) || record.is_rebuilding) continue;
    const std::vector<storage::Member>& members = record.assignment.members;
    if (!record.next_members.empty()) {
      ids.push_back(id);
      // A change whose newcomer is down does not keep others from starting.
      active_count +=
          std::all_of(record.next_members.begin(), record.next_members.end(), [&](const auto& member) {
            return nodes_.IsUp(member.name) || FindMember(members, member.name) != nullptr;
          });
    } else if (store_.IsAudited(id) && ((!leaving_names.empty() && has_replaceable_member(members)) ||
                                        has_misplaced_member(members))) {
      waiting_ids.push_back(id);
    }
  }
  for (size_t index = 0; index < waiting_ids.size() && active_count + index < kMaxConcurrentChangeCount;
       ++index)
    ids.push_back(waiting_ids[index]);
  io::ForEachConcurrently(ids.size(), kMaxConcurrentChangeCount, [&](size_t index) {
    const absl::Status status = AdvanceChange(ids[index]);
    if (!status.ok()) LogDebug("membership of {:016x}: {}", ids[index], GetStatusMessage(status));
  });
}

// When a volume returns to an earlier membership, an empty copy or one that lags reports that membership too.
// Three trusted copies include one that has the change away from it.
bool Membership::IsCommitted(control::DatabaseId id, const std::vector<storage::Member>& members) {
  const auto reports_members = [&](const storage::Member& member) {
    if (!nodes_.IsUp(member.name)) return false;
    const auto status = nodes_.GetChannels().Call(
        member.address, storage::NodeStatusRequest{.volume_ids = {id}}, kCallTimeoutNs);
    if (!status.ok() || status->volumes.empty()) return false;
    const storage::VolumeStatus& volume = status->volumes[0];
    return volume.trust == storage::Trust::kTrusted && volume.is_membership_committed &&
           std::is_permutation(members.begin(), members.end(), volume.members.begin(), volume.members.end());
  };
  return static_cast<size_t>(std::count_if(members.begin(), members.end(), reports_members)) >=
         storage::kReadQuorum;
}

absl::Status Membership::AdvanceChange(control::DatabaseId id) {
  const DatabaseRecord* const stored = store_.FindDatabase(id);
  if (stored == nullptr) return absl::OkStatus();
  const std::vector<storage::Member> members = stored->assignment.members;
  const storage::ChangeMembersRequest request{id, stored->next_members};
  const auto update_if_unchanged = [&](const Fleet::Mutation& mutate) {
    return fleet_.UpdateDatabase(id, [&](DatabaseRecord& record) {
      const bool is_unchanged =
          record.assignment.members == members && record.next_members == request.members;
      return is_unchanged ? mutate(record) : absl::AbortedError("the membership has changed");
    });
  };
  if (!request.members.empty() && IsCommitted(id, request.members)) {
    return update_if_unchanged([&](DatabaseRecord& record) {
      LogInfo("database {} has its new storage node", record.assignment.database_name);
      AdoptNextMembers(nodes_, record);
      return absl::OkStatus();
    });
  }
  // A newcomer that must leave before it has joined is replaced too.
  if (const auto next_members = request.members.empty() ? PlanReplacement(members, {})
                                                        : PlanReplacement(request.members, members)) {
    return update_if_unchanged([&](DatabaseRecord& record) {
      record.next_members = *next_members;
      return absl::OkStatus();
    });
  }
  for (const storage::Member& member : request.members) {
    if (nodes_.IsUp(member.name) && nodes_.GetChannels().Call(member.address, request, kCallTimeoutNs).ok())
      return absl::OkStatus();
  }
  return absl::UnavailableError("no storage node can take the copy, or no writer is attached to the volume");
}

absl::Status Membership::StartRebuild(const std::string& name, const Receipt& receipt) {
  // A node may have stopped or started since the periodic poll.
  nodes_.PollStorageNodes();
  const auto lock = fleet_.LockName(name);
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord current, fleet_.GetReadyDatabase(name));
  return fleet_.UpdateLocked(
      current.assignment.database_id, {receipt}, [&](DatabaseRecord& record) -> absl::Status {
        const std::vector<storage::Member>& members = record.assignment.members;
        const auto is_up = [&](const storage::Member& member) { return nodes_.IsUp(member.name); };
        const size_t survivor_count = std::ranges::count_if(members, is_up);
        // During a change, a commit may need a quorum of the next members too.
        const bool lacks_next_quorum =
            !record.next_members.empty() &&
            static_cast<size_t>(std::ranges::count_if(record.next_members, is_up)) == storage::kReadQuorum;
        // A rebuild whose new nodes have failed is planned again, with the members that have returned since.
        if (survivor_count < storage::kReadQuorum ||
            (survivor_count > storage::kReadQuorum && !record.is_rebuilding && !lacks_next_quorum)) {
          return absl::FailedPreconditionError(fmt::format(
              "{} of the 6 storage nodes of database \"{}\" are up, and a rebuild needs exactly {}: with "
              "more, "
              "\"tusker node drain\" replaces the others; with fewer, acknowledged commits may be missing",
              survivor_count, name, storage::kReadQuorum));
        }
        if (!store_.IsRecordCurrent(record.assignment.database_id)) return MakeUnauditedError();
        TUSKER_ASSIGN_OR_RETURN(record.next_members,
                                ReplaceDownMembers(fleet_.GetStorageLoads().ListCandidates(), members));
        record.is_rebuilding = true;
        LogWarning("rebuilding database {} from {} copies", name, survivor_count);
        return absl::OkStatus();
      });
}

bool Membership::AreCopiesTrusted(control::DatabaseId id, const std::vector<storage::Member>& members) {
  return std::all_of(members.begin(), members.end(), [&](const storage::Member& member) {
    if (!nodes_.IsUp(member.name)) return true;
    const auto status = nodes_.GetChannels().Call(
        member.address, storage::NodeStatusRequest{.volume_ids = {id}}, kCallTimeoutNs);
    return status.ok() && !status->volumes.empty() && status->volumes[0].trust == storage::Trust::kTrusted;
  });
}

void Membership::SetSlicesChanging(control::DatabaseId id, bool is_changing) {
  slice_change_ids_.erase(id);
  if (is_changing) slice_change_ids_.insert(id);
}

bool Membership::MustOpenVolume(const DatabaseRecord& record) const {
  if (record.is_rebuilding) return HasCopies(record);
  return record.state == DatabaseState::kDropped &&
         (record.needs_fencing || !record.next_members.empty() ||
          repair_ids_.contains(record.assignment.database_id) ||
          slice_change_ids_.contains(record.assignment.database_id));
}

void Membership::ChangeVolumesWithoutWriters() {
  std::erase_if(repair_ids_, [&](control::DatabaseId id) {
    const DatabaseRecord* const record = store_.FindDatabase(id);
    return record == nullptr || record->state != DatabaseState::kDropped;
  });
  // Fences and rebuilds have slots of their own, so they never wait for copying. Within each kind, the volume
  // that has waited longest goes first.
  std::vector<std::tuple<int64_t, control::DatabaseId, bool>> waiting_volumes;
  std::erase_if(attempt_times_ns_,
                [&](const auto& entry) { return store_.FindDatabase(entry.first) == nullptr; });
  for (const auto& [id, record] : store_.GetDatabases()) {
    // Opening a volume under an old record would fence the writer of a database that was undropped since.
    if (MustOpenVolume(record) &&
        (record.is_rebuilding ? store_.IsRecordCurrent(id) : store_.IsAudited(id)) &&
        !open_volumes_.contains(id))
      waiting_volumes.emplace_back(attempt_times_ns_[id], id, record.is_rebuilding || record.needs_fencing);
  }
  std::ranges::sort(waiting_volumes);
  for (const auto& [attempt_time_ns, id, is_urgent] : waiting_volumes) {
    if (static_cast<size_t>(std::ranges::count(open_volumes_, is_urgent, [](const auto& entry) {
          return entry.second;
        })) >= kMaxConcurrentChangeCount)
      continue;
    open_volumes_[id] = is_urgent;
    attempt_times_ns_[id] = io::GetMonotonicNs();
    environment_.loop.SpawnFiber([this, id = id] {
      const absl::Status status = ChangeWithoutWriter(id);
      if (!status.ok()) LogWarning("membership of {:016x}: {}", id, GetStatusMessage(status));
      open_volumes_.erase(id);
    });
  }
}

std::string Membership::DescribeRebuild(control::DatabaseId id) const {
  const auto status = rebuild_statuses_.find(id);
  return "its volume is being rebuilt from three copies" +
         (status != rebuild_statuses_.end() ? ": " + status->second : "");
}

absl::Status Membership::ChangeWithoutWriter(control::DatabaseId id) {
  DatabaseRecord initial;
  TUSKER_RETURN_IF_ERROR(fleet_.UpdateDatabase(id, [&](DatabaseRecord& record) {
    if (!MustOpenVolume(record)) return absl::AbortedError("the change has ended");
    record.controller_generation = fleet_.MakeGeneration(record);
    initial = record;
    return absl::OkStatus();
  }));
  volume::QuorumVolumeOptions options{
      .volume_id = id,
      .generation = initial.controller_generation,
      .members = initial.is_rebuilding ? initial.next_members : initial.assignment.members,
      .cluster_key = cluster_key_,
      .max_rollback_nodes = initial.assignment.max_rollback_nodes,
      .opening_max_rollback_nodes = initial.assignment.opening_max_rollback_nodes};
  if (initial.is_rebuilding)
    options.on_opening_status = [this, id](const std::string& status) { rebuild_statuses_[id] = status; };
  absl::Status status =
      initial.is_rebuilding
          ? volume::RebuildVolume(environment_, options, io::GetMonotonicNs() + kAttemptTimeoutNs)
          : OpenUntilSettled(options, initial.next_members);

  const DatabaseRecord* const stored = store_.FindDatabase(id);
  if (status.ok() || stored == nullptr) rebuild_statuses_.erase(id);
  if (store_.IsLeader() && (stored == nullptr || stored->state == DatabaseState::kPurging)) {
    // The open volume may have created copies again after the purge had deleted them.
    for (const storage::Member& member : initial.ListAllMembers())
      nodes_.GetChannels()
          .Call(member.address, storage::DeleteVolumeRequest{id}, kCallTimeoutNs)
          .IgnoreError();
    return absl::OkStatus();
  }
  // AdvanceChange records the end of an ordinary change.
  if (!status.ok() || !initial.is_rebuilding) return status;
  return fleet_.UpdateDatabase(id, [&](DatabaseRecord& record) {
    if (record.next_members != options.members) return absl::AbortedError("other members were chosen");
    LogInfo("database {} is rebuilt", record.assignment.database_name);
    AdoptNextMembers(nodes_, record);
    record.assignment.generation = fleet_.MakeGeneration(record);
    record.is_rebuilding = false;
    return absl::OkStatus();
  });
}

absl::Status Membership::OpenUntilSettled(const volume::QuorumVolumeOptions& options,
                                          const std::vector<storage::Member>& next_members) {
  const int64_t deadline_ns = io::GetMonotonicNs() + kAttemptTimeoutNs;
  memory::Accountant accountant;
  volume::QuorumVolumeOptions writer_options = options;
  writer_options.max_redo_version =
      page::kOldestRedoVersion;  // The next writer may be of an earlier release.
  TUSKER_ASSIGN_OR_RETURN(const auto volume,
                          volume::QuorumVolume::Open(environment_, accountant, writer_options, deadline_ns));
  fleet_
      .UpdateDatabase(options.volume_id,
                      [&](DatabaseRecord& record) {
                        const bool is_current = record.GetMaxGeneration() == options.generation;
                        return is_current && std::exchange(record.needs_fencing, false)
                                   ? absl::OkStatus()
                                   : absl::AbortedError("nothing has changed");
                      })
      .IgnoreError();  // The next round opens the volume again.
  if (!next_members.empty()) volume->ChangeMembers(next_members);
  bool is_changing = true;
  while (is_changing && io::GetMonotonicNs() < deadline_ns) {
    io::SleepFor(kPollIntervalNs);
    if (AreCopiesTrusted(options.volume_id, options.members)) repair_ids_.erase(options.volume_id);
    const DatabaseRecord* const record = store_.FindDatabase(options.volume_id);
    is_changing = record != nullptr && MustOpenVolume(*record) && record->next_members == next_members;
  }
  volume->Close();
  return is_changing ? absl::DeadlineExceededError("a storage node is still copying") : absl::OkStatus();
}

}  // namespace tusker::controller
