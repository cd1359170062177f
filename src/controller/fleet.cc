#include "controller/fleet.h"

#include <absl/strings/ascii.h>

#include "common/crypto.h"
#include "common/log.h"
#include "common/status.h"
#include "io/blocking.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr size_t kMaxNameBytes = 63;
constexpr int kMaxUnits = 1024;
constexpr int kMaxCreateAttemptCount = 4;
constexpr size_t kMaxScheduleCount = 100;
constexpr size_t kMaxPrewarmBytes = 256 * kKiB;  // Of all schedules; an etcd value is at most 1.5 MiB.
constexpr size_t kSecretBytes = 16;
constexpr int64_t kStorageCallTimeoutNs = 10 * kSecond;
constexpr int64_t kDescribeTimeoutNs = 3 * kSecond;

absl::Status ValidateName(const std::string& name) {
  const bool is_valid = !name.empty() && name.size() <= kMaxNameBytes && name[0] != '-' &&
                        std::all_of(name.begin(), name.end(), [](char character) {
                          return absl::ascii_isalnum(character) || character == '_' || character == '-';
                        });
  if (is_valid) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "a database name has 1 to {} ASCII letters, digits, \"_\" and \"-\", and does not start with \"-\"",
      kMaxNameBytes));
}

absl::Status ValidateBounds(int min_units, int max_units) {
  if (1 <= min_units && min_units <= max_units && max_units <= kMaxUnits) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("min_units is {} and max_units is {}, but 1 <= min_units <= max_units <= {} is required",
                  min_units, max_units, kMaxUnits));
}

absl::Status MakeNotFoundError(const std::string& name) {
  return absl::NotFoundError(fmt::format("database \"{}\" does not exist", name));
}

}  // namespace

Fleet::NameLock::NameLock(Fleet& fleet, std::string name) : fleet_(fleet), name_(std::move(name)) {
  while (!fleet_.locked_names_.insert(name_).second) fleet_.name_unlocked_.Wait();
}

Fleet::NameLock::~NameLock() {
  fleet_.locked_names_.erase(name_);
  fleet_.name_unlocked_.NotifyAll();
}

std::string Fleet::SetNewPassword(DatabaseRecord& record) {
  std::string password = EncodeHex(environment_.random.GenerateBytes(kSecretBytes));
  io::RunBlocking([&] {
    record.verifier = pgwire::MakeScramVerifier(password, environment_.random.GenerateBytes(kSecretBytes));
  });
  return password;
}

absl::StatusOr<std::string> Fleet::CreateDatabase(const std::string& name, int min_units, int max_units) {
  TUSKER_RETURN_IF_ERROR(ValidateName(name));
  TUSKER_RETURN_IF_ERROR(ValidateBounds(min_units, max_units));
  const NameLock lock(*this, name);
  if (store_.FindLiveDatabase(name) != nullptr)
    return absl::AlreadyExistsError(fmt::format("database \"{}\" already exists", name));

  DatabaseRecord record{.assignment = options_.defaults, .create_time_us = GetWallTimeUs()};
  std::string password = SetNewPassword(record);
  control::Assignment& assignment = record.assignment;
  assignment.database_id = environment_.random.GenerateUint64() | 1;
  assignment.database_name = name;
  assignment.generation = 1;
  assignment.min_units = min_units;
  assignment.max_units = max_units;
  TUSKER_ASSIGN_OR_RETURN(assignment.members, ChooseMembers(ListCandidates(control::NodeRole::kStorage)));
  TUSKER_ASSIGN_OR_RETURN(record.host, ChooseHost(assignment));

  TUSKER_RETURN_IF_ERROR(StoreAndPublish(record));
  store_.MarkAudited(assignment.database_id);
  TUSKER_RETURN_IF_ERROR(CreateVolume(assignment));
  TUSKER_RETURN_IF_ERROR(UpdateLocked(assignment.database_id, [](DatabaseRecord& created) {
    created.state = DatabaseState::kReady;
    return absl::OkStatus();
  }));
  LogInfo("created database {} on {}", name, record.host);
  return password;
}

absl::Status Fleet::CreateVolume(const control::Assignment& assignment) {
  const storage::CreateVolumeRequest request{assignment.database_id, assignment.database_name,
                                             assignment.members};
  size_t created_count = 0;
  std::string failures;
  io::ForEachConcurrently(request.members.size(), request.members.size(), [&](size_t index) {
    const storage::Member& member = request.members[index];
    const int64_t timeout_ns = nodes_.IsUp(member.name) ? kStorageCallTimeoutNs : kSecond;
    absl::Status status;
    // A node whose disk is slow answers kUnavailable.
    for (int attempt = 0; attempt < kMaxCreateAttemptCount; ++attempt) {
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

absl::StatusOr<std::string> Fleet::RotatePassword(const std::string& name) {
  std::string password;
  TUSKER_RETURN_IF_ERROR(UpdateReadyDatabase(name, [&](DatabaseRecord& record) {
    password = SetNewPassword(record);
    return absl::OkStatus();
  }));
  return password;
}

absl::Status Fleet::DropDatabase(const std::string& name, bool purges) {
  const NameLock lock(*this, name);
  const DatabaseRecord* record = store_.FindLiveDatabase(name);
  if (record == nullptr && purges) record = FindDroppedDatabase(name);
  if (record == nullptr) return MakeNotFoundError(name);
  const control::DatabaseId id = record->assignment.database_id;
  LogInfo("{} database {}", purges ? "purging" : "dropping", name);
  if (purges) return PurgeLocked(id);
  return UpdateLocked(id, [&](DatabaseRecord& dropped) {
    dropped.state = DatabaseState::kDropped;
    dropped.drop_time_us = GetWallTimeUs();
    return absl::OkStatus();
  });
}

const DatabaseRecord* Fleet::FindDroppedDatabase(const std::string& name) const {
  const DatabaseRecord* latest = nullptr;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state != DatabaseState::kDropped || record.assignment.database_name != name) continue;
    if (latest == nullptr || record.drop_time_us > latest->drop_time_us) latest = &record;
  }
  return latest;
}

absl::Status Fleet::UndropDatabase(const std::string& name) {
  const NameLock lock(*this, name);
  if (store_.FindLiveDatabase(name) != nullptr) {
    return absl::AlreadyExistsError(fmt::format("database \"{}\" exists and is not dropped", name));
  }
  const DatabaseRecord* const record = FindDroppedDatabase(name);
  if (record == nullptr) return absl::NotFoundError(fmt::format("no dropped database is named \"{}\"", name));
  return UpdateLocked(record->assignment.database_id, [&](DatabaseRecord& restored) -> absl::Status {
    restored.state = DatabaseState::kReady;
    restored.assignment.generation = MakeGeneration(restored);
    TUSKER_ASSIGN_OR_RETURN(restored.host, ChooseHost(restored.assignment));
    return absl::OkStatus();
  });
}

absl::Status Fleet::PurgeIfDue(control::DatabaseId id) {
  const DatabaseRecord* record = store_.FindDatabase(id);
  if (record == nullptr || locked_names_.contains(record->assignment.database_name)) return absl::OkStatus();
  const bool is_in_grace_period =
      record->state == DatabaseState::kDropped &&
      GetWallTimeUs() - record->drop_time_us < options_.drop_grace_period_ns / kMicrosecond;
  if (record->state == DatabaseState::kReady || is_in_grace_period) return absl::OkStatus();
  // The record may predate the end of the creation, or an undrop.
  if (record->state != DatabaseState::kPurging && !store_.IsAudited(id)) return absl::OkStatus();
  const NameLock lock(*this, record->assignment.database_name);
  return PurgeLocked(id);
}

absl::Status Fleet::PurgeLocked(control::DatabaseId id) {
  DatabaseRecord record = *store_.FindDatabase(id);
  if (record.state != DatabaseState::kPurging) {
    TUSKER_RETURN_IF_ERROR(UpdateLocked(id, [](DatabaseRecord& purged) {
      purged.state = DatabaseState::kPurging;
      return absl::OkStatus();
    }));
  }
  const std::vector<storage::Member> members = record.ListAllMembers();
  bool is_deleted = true;
  io::ForEachConcurrently(members.size(), members.size(), [&](size_t index) {
    const storage::Member& member = members[index];
    if (store_.FindNode(member.name) == nullptr) return;
    if (!nodes_.IsUp(member.name) ||
        !nodes_.GetChannels()
             .Call(member.address, storage::DeleteVolumeRequest{id}, kStorageCallTimeoutNs)
             .ok()) {
      is_deleted = false;
    }
  });
  // Otherwise the record stays, and PurgeIfDue tries the remaining copies again.
  return is_deleted ? store_.DeleteDatabase(id) : absl::OkStatus();
}

absl::Status Fleet::ResizeDatabase(const std::string& name, std::optional<int> min_units,
                                   std::optional<int> max_units) {
  return UpdateReadyDatabase(name, [&](DatabaseRecord& record) {
    control::Assignment& assignment = record.assignment;
    assignment.min_units = min_units.value_or(assignment.min_units);
    assignment.max_units = max_units.value_or(assignment.max_units);
    for (const control::Schedule& schedule : assignment.schedules) {
      if (schedule.units > assignment.max_units && schedule.end_time_us > GetWallTimeUs()) {
        return absl::FailedPreconditionError(fmt::format("schedule {} needs {} units, more than max_units {}",
                                                         schedule.id, schedule.units, assignment.max_units));
      }
    }
    return ValidateBounds(assignment.min_units, assignment.max_units);
  });
}

absl::StatusOr<control::Schedule> Fleet::AddSchedule(const std::string& name, control::Schedule schedule) {
  if (schedule.end_time_us <= std::max(schedule.start_time_us, GetWallTimeUs())) {
    return absl::InvalidArgumentError("the schedule ends before it starts, or in the past");
  }
  const std::lock_guard lock(schedule_mutex_);
  TUSKER_RETURN_IF_ERROR(UpdateReadyDatabase(name, [&](DatabaseRecord& record) {
    control::Assignment& assignment = record.assignment;
    if (schedule.units < 1 || schedule.units > assignment.max_units) {
      return absl::InvalidArgumentError(
          fmt::format("units is {}, but must be from 1 to the database's max_units, {}", schedule.units,
                      assignment.max_units));
    }
    std::erase_if(assignment.schedules,
                  [&](const control::Schedule& old) { return old.end_time_us <= GetWallTimeUs(); });
    schedule.id = ++record.last_schedule_id;
    assignment.schedules.push_back(schedule);
    size_t prewarm_bytes = 0;
    for (const control::Schedule& each : assignment.schedules) prewarm_bytes += each.prewarm_sql.size();
    if (assignment.schedules.size() > kMaxScheduleCount || prewarm_bytes > kMaxPrewarmBytes) {
      return absl::ResourceExhaustedError(
          fmt::format("a database has at most {} schedules, with {} bytes of prewarm statements",
                      kMaxScheduleCount, kMaxPrewarmBytes));
    }
    return CheckHostHasRoom(record.host, assignment);
  }));
  return schedule;
}

absl::Status Fleet::RemoveSchedule(const std::string& name, uint64_t schedule_id) {
  return UpdateReadyDatabase(name, [&](DatabaseRecord& record) {
    if (std::erase_if(record.assignment.schedules,
                      [&](const auto& schedule) { return schedule.id == schedule_id; }) > 0) {
      return absl::OkStatus();
    }
    return absl::NotFoundError(fmt::format("database \"{}\" has no schedule {}", name, schedule_id));
  });
}

absl::Status Fleet::MoveDatabase(const std::string& name, const std::string& host) {
  const NameLock lock(*this, name);
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord current, GetReadyDatabase(name));
  TUSKER_ASSIGN_OR_RETURN(const std::string new_host,
                          host.empty() ? ChooseHost(current.assignment) : absl::StatusOr<std::string>(host));
  if (new_host == current.host) return absl::OkStatus();
  const NodeRecord* const destination = store_.FindNode(new_host);
  if (destination == nullptr || destination->role != control::NodeRole::kAgent) {
    return absl::NotFoundError(fmt::format("host \"{}\" does not exist", new_host));
  }
  if (!nodes_.IsUp(new_host) || destination->is_draining || !nodes_.IsUp(current.host)) {
    return absl::FailedPreconditionError(
        fmt::format("hosts {} and {} must be up, and the latter not draining", current.host, new_host));
  }
  TUSKER_RETURN_IF_ERROR(CheckHostHasRoom(new_host, current.assignment));

  const control::DatabaseId id = current.assignment.database_id;
  if (!store_.IsAudited(id)) return MakeUnauditedError();
  control::Handover handover;
  const auto hand_over = [&](DatabaseRecord& record) -> absl::Status {
    TUSKER_ASSIGN_OR_RETURN(handover,
                            nodes_.GetChannels().Call(store_.FindNode(record.host)->address,
                                                      control::HandOverSessions{id}, kStorageCallTimeoutNs));
    LogInfo("database {} moves from {} to {}", name, record.host, new_host);
    handover.exited_generation = std::exchange(record.assignment.generation, MakeGeneration(record));
    record.host = new_host;
    return absl::OkStatus();
  };
  return UpdateLocked(id, hand_over, handover);
}

absl::Status Fleet::StartRecovery(const std::string& name, int max_rollback_nodes) {
  return UpdateReadyDatabase(name, [&](DatabaseRecord& record) {
    if (max_rollback_nodes < 0 || max_rollback_nodes >= record.assignment.max_rollback_nodes) {
      return absl::InvalidArgumentError(
          fmt::format("max_rollback_nodes must be from 0 to {}", record.assignment.max_rollback_nodes - 1));
    }
    if (DescribeCompute(record, false).waiting_for.empty())
      return absl::FailedPreconditionError("the database serves already");
    LogWarning("database {} may open with max_rollback_nodes {}", name, max_rollback_nodes);
    record.assignment.opening_max_rollback_nodes = max_rollback_nodes;
    return absl::OkStatus();
  });
}

void Fleet::EndFinishedRecoveries() {
  std::vector<DatabaseRecord> records;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state == DatabaseState::kReady && record.assignment.opening_max_rollback_nodes)
      records.push_back(record);
  }
  for (const DatabaseRecord& record : records) {
    if (!DescribeCompute(record, false).waiting_for.empty()) continue;
    UpdateDatabase(record.assignment.database_id, [](DatabaseRecord& recovered) {
      recovered.assignment.opening_max_rollback_nodes.reset();
      return absl::OkStatus();
    }).IgnoreError();  // The next round tries again.
  }
}

absl::StatusOr<DatabaseRecord> Fleet::GetReadyDatabase(const std::string& name) const {
  const DatabaseRecord* const record = store_.FindLiveDatabase(name);
  if (record == nullptr) return MakeNotFoundError(name);
  return *record;
}

control::ComputeDescription Fleet::DescribeCompute(const DatabaseRecord& record, bool includes_history) {
  const NodeRecord* const host = store_.FindNode(record.host);
  if (host != nullptr) {
    const control::DescribeCompute request{record.assignment.database_id, includes_history};
    if (auto description = nodes_.GetChannels().Call(host->address, request, kDescribeTimeoutNs);
        description.ok()) {
      return *std::move(description);
    }
  }
  return {.waiting_for = fmt::format("the agent of host {} does not answer", record.host)};
}

absl::Status Fleet::UpdateReadyDatabase(const std::string& name, const Mutation& mutate) {
  const NameLock lock(*this, name);
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, GetReadyDatabase(name));
  return UpdateLocked(record.assignment.database_id, mutate);
}

absl::Status Fleet::UpdateDatabase(control::DatabaseId id, const Mutation& mutate,
                                   const control::Handover& handover) {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  if (record == nullptr) return absl::NotFoundError("the database was purged");
  const NameLock lock(*this, record->assignment.database_name);
  return UpdateLocked(id, mutate, handover);
}

absl::Status Fleet::AdoptRecord(DatabaseRecord record) {
  const control::DatabaseId id = record.assignment.database_id;
  const std::string name = record.assignment.database_name;
  const NameLock lock(*this, name);
  if (const DatabaseRecord* stored = store_.FindDatabase(id); stored && stored->version >= record.version)
    return absl::OkStatus();
  const auto append_id_to_name = [&](DatabaseRecord& renamed) {
    const std::string suffix = fmt::format("-{:016x}", renamed.assignment.database_id);
    renamed.assignment.database_name = name.substr(0, kMaxNameBytes - suffix.size()) + suffix;
    renamed.assignment.generation = MakeGeneration(renamed);
    LogWarning("two databases are named {}; the older is now {}", name, renamed.assignment.database_name);
    return absl::OkStatus();
  };
  const DatabaseRecord* const other = store_.FindLiveDatabase(name);
  if (record.state == DatabaseState::kReady && other != nullptr && other->assignment.database_id != id) {
    if (other->version < record.version) {
      TUSKER_RETURN_IF_ERROR(UpdateLocked(other->assignment.database_id, append_id_to_name));
    } else {
      TUSKER_RETURN_IF_ERROR(append_id_to_name(record));
      ++record.version;
    }
  }
  LogWarning("restoring the record of database {} from its storage nodes", record.assignment.database_name);
  return StoreAndPublish(record);
}

uint64_t Fleet::MakeGeneration(const DatabaseRecord& record) const {
  return std::max<uint64_t>(record.GetMaxGeneration() + 1, std::max<int64_t>(GetWallTimeUs() / 1000, 0));
}

absl::Status Fleet::UpdateLocked(control::DatabaseId id, const Mutation& mutate,
                                 const control::Handover& handover) {
  const DatabaseRecord* const stored = store_.FindDatabase(id);
  if (stored == nullptr) return absl::NotFoundError("the database was purged");
  const int64_t term = store_.GetTerm();
  DatabaseRecord record = *stored;
  TUSKER_RETURN_IF_ERROR(mutate(record));
  // Another controller may have changed the record while `mutate` was parked.
  if (term != store_.GetTerm()) return MakeNotLeaderError();
  // A change to what may be an old backup must not outrank the changes that followed the backup.
  record.version = std::max<uint64_t>(record.version + 1, store_.IsAudited(id) ? GetWallTimeUs() : 0);
  return StoreAndPublish(record, handover);
}

absl::Status Fleet::StoreAndPublish(const DatabaseRecord& record, const control::Handover& handover) {
  const control::DatabaseId id = record.assignment.database_id;
  const DatabaseRecord* const stored = store_.FindDatabase(id);
  const std::string previous_host = stored != nullptr ? stored->host : record.host;
  std::vector<std::string> newly_used_nodes;
  if (stored == nullptr || stored->host != record.host) newly_used_nodes.push_back(record.host);
  for (const storage::Member& member : record.ListAllMembers()) {
    if (stored == nullptr || FindMember(stored->ListAllMembers(), member.name) == nullptr)
      newly_used_nodes.push_back(member.name);
  }
  for (const std::string& name : newly_used_nodes) ++pending_loads_[name];
  absl::Status status = store_.PutDatabase(record);
  for (const std::string& name : newly_used_nodes) --pending_loads_[name];
  if (!status.ok() || record.state == DatabaseState::kCreating) return status;
  nodes_.PublishDatabase(id, previous_host, handover);
  nodes_.SaveCatalogEntry(record);
  return absl::OkStatus();
}

std::vector<Candidate> Fleet::ListCandidates(control::NodeRole role) const {
  std::map<std::string, int64_t> loads = pending_loads_;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (role == control::NodeRole::kStorage) {
      for (const storage::Member& member :
           record.next_members.empty() ? record.assignment.members : record.next_members)
        ++loads[member.name];
    } else if (record.state <= DatabaseState::kReady) {
      loads[record.host] += std::max(record.assignment.min_units, nodes_.GetComputeSummary(id).granted_units);
    }
  }
  std::vector<Candidate> candidates;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == role) candidates.push_back({node, nodes_.IsUp(name), loads[name]});
  }
  return candidates;
}

absl::Status Fleet::CheckHostHasRoom(const std::string& host, const control::Assignment& assignment) const {
  std::vector<const control::Assignment*> assignments = {&assignment};
  int64_t database_count = 1;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state > DatabaseState::kReady || id == assignment.database_id || record.host != host) continue;
    ++database_count;
    if (record.assignment.min_units > 1 || !record.assignment.schedules.empty())
      assignments.push_back(&record.assignment);
  }
  const NodeRecord* const node = store_.FindNode(host);
  const int budget_units = node != nullptr ? node->budget_units : 0;
  if (const int peak_units = GetPeakReservedUnits(assignments, GetWallTimeUs()); peak_units > budget_units) {
    return absl::ResourceExhaustedError(fmt::format(
        "minimum sizes and schedules would need {} units of host {} at once, and its budget is {}",
        peak_units, host, budget_units));
  }
  const int64_t budget_bytes = nodes_.GetLastHeartbeat(host).budget_bytes;  // Zero if it is not known.
  const int64_t peak_bytes =
      GetPeakScheduledBytes(assignments, GetWallTimeUs()) + database_count * control::kInitialMemoryBytes;
  if (budget_bytes == 0 || peak_bytes <= budget_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "idle databases and schedules would need {} MiB of host {} at once, and its budget is {} MiB",
      peak_bytes / kMiB, host, budget_bytes / kMiB));
}

absl::StatusOr<std::string> Fleet::ChooseHost(const control::Assignment& assignment) const {
  std::optional<std::pair<bool, double>> best_rank;
  std::string best_host;
  for (const Candidate& candidate : ListCandidates(control::NodeRole::kAgent)) {
    if (!candidate.is_up || candidate.node.is_draining) continue;
    // Without room anywhere the database still runs, and shows its growth as delayed.
    const std::pair rank(!CheckHostHasRoom(candidate.node.name, assignment).ok(),
                         static_cast<double>(candidate.load) / std::max(candidate.node.budget_units, 1));
    if (best_rank && *best_rank <= rank) continue;
    best_rank = rank;
    best_host = candidate.node.name;
  }
  if (!best_rank) return absl::UnavailableError("no compute host is up");
  return best_host;
}

}  // namespace tusker::controller
