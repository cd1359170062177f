// Fleet: new databases, empty or seeded.

#include "common/log.h"
#include "common/status.h"
#include "controller/fleet.h"
#include "controller/name_reuse.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr int kMaxCreateAttemptCount = 4;
constexpr int64_t kProbeTimeoutNs = kSecond;

}  // namespace

absl::Status Fleet::CheckNameIsFree(const std::string& name) const {
  // An undecided rename may yet take effect.
  const bool is_awaited = std::ranges::any_of(store_.GetTentativeChanges(), [&](const auto& entry) {
    return entry.second.record.assignment.database_name == name;
  });
  if (store_.FindLiveDatabase(name) == nullptr && !seeding_ids_.contains(name) && !is_awaited)
    return absl::OkStatus();
  return absl::AlreadyExistsError(fmt::format("database \"{}\" already exists", name));
}

absl::StatusOr<std::vector<storage::Member>> Fleet::ChooseAnsweringMembers(control::DatabaseId id) {
  std::vector<Candidate> candidates = ScatterLoads(storage_loads_.ListCandidates(), id);
  for (bool has_silent_member = true;;) {
    TUSKER_ASSIGN_OR_RETURN(std::vector<storage::Member> members, ChooseMembers(candidates));
    if (!std::exchange(has_silent_member, false) || candidates.size() == members.size()) return members;
    io::ForEachConcurrently(members.size(), members.size(), [&](size_t index) {
      Candidate& candidate = *std::ranges::find(candidates, members[index].name,
                                                [](const Candidate& each) { return each.node.name; });
      if (!candidate.is_up) return;
      candidate.is_up = nodes_.GetChannels()
                            .Call(candidate.node.address, storage::NodeStatusRequest(), kProbeTimeoutNs)
                            .ok();
      has_silent_member = has_silent_member || !candidate.is_up;
    });
  }
}

absl::StatusOr<control::Assignment> Fleet::StoreNewRecord(const Creation& creation,
                                                          const control::Assignment& defaults,
                                                          const Receipt& receipt) {
  TUSKER_RETURN_IF_ERROR(ValidateDatabaseName(creation.name));
  DatabaseRecord record{.assignment = defaults, .create_time_us = GetWallTimeUs()};
  record.seeding = creation.seeding;
  control::Assignment& assignment = record.assignment;
  assignment.max_units = std::max(assignment.max_units, creation.settings.min_units.value_or(0));
  assignment.min_units = std::clamp(creation.settings.max_units.value_or(kMaxUnits), 1, assignment.min_units);
  TUSKER_RETURN_IF_ERROR(ApplySettings(creation.settings, record));
  TUSKER_RETURN_IF_ERROR(CheckNameIsFree(creation.name));
  TUSKER_RETURN_IF_ERROR(CheckNameHasNoSessions(store_, nodes_, creation.name, creation.id));
  TUSKER_RETURN_IF_ERROR(AbandonFailedCreations(creation.name));

  record.verifier = MakeVerifier(creation.password);
  assignment.database_id = creation.id;
  assignment.database_name = creation.name;
  assignment.generation = 1;
  record.branch_root_id = creation.branch_root_id;
  if (creation.branch_root_id == 0) {
    TUSKER_ASSIGN_OR_RETURN(assignment.members, ChooseAnsweringMembers(creation.id));
  }
  TUSKER_ASSIGN_OR_RETURN(record.host, hosts_.ChooseHost(assignment));
  TUSKER_RETURN_IF_ERROR(hosts_.CheckSchedulesKeepRoom(record.host, assignment));
  TUSKER_RETURN_IF_ERROR(StoreAndPublish(record, {receipt}));
  store_.MarkAudited(creation.id);
  return assignment;
}

absl::Status Fleet::MarkReady(const control::Assignment& assignment, const Receipt& receipt) {
  std::string host;
  TUSKER_RETURN_IF_ERROR(UpdateLocked(assignment.database_id, {receipt}, [&](DatabaseRecord& created) {
    host = created.host;
    created.seeding.reset();
    // The name's lock does not exclude a controller that led in between.
    if (std::exchange(created.state, DatabaseState::kReady) != DatabaseState::kCreating)
      return MakeNotLeaderError();
    return CheckNameIsFree(assignment.database_name);
  }));
  LogInfo("created database {} on {}", assignment.database_name, host);
  return absl::OkStatus();
}

absl::Status Fleet::CreateDatabase(const std::string& name, const DatabaseSettings& settings,
                                   const std::string& password, const Receipt& receipt) {
  const auto lock = LockName(name);
  const Creation creation{environment_.random.GenerateUint64() | 1, name, settings, password};
  TUSKER_ASSIGN_OR_RETURN(const control::Assignment assignment,
                          StoreNewRecord(creation, options_.defaults, {}));
  TUSKER_RETURN_IF_ERROR(CreateVolume(assignment));
  return MarkReady(assignment, receipt);
}

absl::StatusOr<control::Assignment> Fleet::BeginSeededDatabase(const Creation& creation,
                                                               const control::Assignment& source,
                                                               const Receipt& receipt) {
  control::Assignment defaults = options_.defaults;
  if (!source.owner_name.empty()) defaults.owner_name = source.owner_name;
  defaults.min_units = source.min_units;
  defaults.max_units = source.max_units;
  defaults.storage_quota_bytes = source.storage_quota_bytes;
  defaults.hold_seconds = source.hold_seconds;
  defaults.cpu_percent = source.cpu_percent;
  if (creation.branch_root_id != 0) defaults.members = source.members;
  const auto lock = LockName(creation.name);
  auto assignment = creation.replaced_id != 0 ? StoreReplacementRecord(creation, receipt)
                                              : StoreNewRecord(creation, defaults, receipt);
  if (assignment.ok()) seeding_ids_[creation.name] = creation.id;
  return assignment;
}

bool Fleet::ResumeSeededDatabase(const control::Assignment& assignment) {
  return seeding_ids_.emplace(assignment.database_name, assignment.database_id).second;
}

absl::Status Fleet::SaveSeedingState(control::DatabaseId id, const SeedingState& state) {
  return UpdateDatabase(id, [&](DatabaseRecord& record) {
    if (!record.IsResumableSeeding()) return absl::AbortedError("the new database was dropped");
    record.seeding = state;
    return absl::OkStatus();
  });
}

bool Fleet::IsSeeding(const control::Assignment& assignment) const {
  const auto position = seeding_ids_.find(assignment.database_name);
  return position != seeding_ids_.end() && position->second == assignment.database_id;
}

absl::Status Fleet::EndSeededDatabase(const Creation& creation, const control::Assignment& assignment,
                                      const absl::Status& seeding_status, int64_t term) {
  const auto lock = LockName(assignment.database_name);
  if (!IsSeeding(assignment)) return absl::AbortedError("the new database was dropped");
  seeding_ids_.erase(assignment.database_name);
  absl::Status status = seeding_status;
  if (status.ok()) status = creation.replaced_id != 0 ? ReplaceDatabase(creation) : MarkReady(assignment, {});
  if (const DatabaseRecord* const record = store_.FindDatabase(creation.id);
      term == store_.GetTerm() && record != nullptr && record->IsResumableSeeding())
    TUSKER_RETURN_IF_ERROR(MarkPurging(creation.id, {}, /*is_abandoned_creation=*/true));
  return status;
}

absl::Status Fleet::CreateVolume(const control::Assignment& assignment) {
  const storage::CreateVolumeRequest request{assignment.database_id, assignment.database_name,
                                             assignment.members, /*holds_log=*/options_.has_archive};
  size_t created_count = 0;
  std::string failures;
  io::ForEachConcurrently(request.members.size(), request.members.size(), [&](size_t index) {
    const storage::Member& member = request.members[index];
    absl::Status status;
    // A node whose disk is slow answers kUnavailable.
    for (int attempt = 0; attempt < kMaxCreateAttemptCount; ++attempt) {
      const int64_t timeout_ns = nodes_.IsUp(member.name) ? kStorageCallTimeoutNs : kSecond;
      status = nodes_.GetChannels().Call(member.address, request, timeout_ns).status();
      if (!absl::IsUnavailable(status)) break;
    }
    created_count += status.ok();
    if (!status.ok()) failures += fmt::format("; {}: {}", member.name, GetStatusMessage(status));
  });
  if (created_count >= storage::kWriteQuorum) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} storage nodes created the volume, and {} are required{}", created_count,
                  storage::kWriteQuorum, failures));
}

}  // namespace tusker::controller
