// Fleet: reading, updating and publishing records.

#include "controller/fleet.h"

#include <absl/strings/ascii.h>

#include "common/log.h"
#include "common/status.h"
#include "controller/copy_health.h"
#include "controller/handover_commit.h"
#include "controller/standby_manager.h"
#include "io/blocking.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr size_t kMaxNameBytes = 63;
constexpr size_t kMaxPreviousGenerationCount = 16;
constexpr size_t kSaltBytes = 16;
// A database that cannot start on its destination returns sooner, even after the longest backoff.
constexpr int64_t kMaxReturnDelayUs = 60 * kSecond / kMicrosecond;
constexpr int64_t kDescribeTimeoutNs = 3 * kSecond;
constexpr int64_t kLoginVersionTimeoutNs = 1 * kSecond;

void RaiseLoginVersion(control::Assignment& assignment, int64_t time_us) {
  assignment.login_version = std::max<uint64_t>(assignment.login_version + 1, time_us);
}

std::string AppendIdToName(const std::string& name, control::DatabaseId id) {
  const std::string suffix = fmt::format("-{:016x}", id);
  return name.substr(0, kMaxNameBytes - suffix.size()) + suffix;
}

// A schedule never changes, so an older record may still have its statements.
void RestorePrewarmStatements(const DatabaseRecord& older, DatabaseRecord& record) {
  for (const control::Schedule& schedule : older.assignment.schedules) {
    const auto lost = std::ranges::find(record.assignment.schedules, schedule.id, &control::Schedule::id);
    if (lost != record.assignment.schedules.end() && lost->start_time_us == schedule.start_time_us &&
        !schedule.GetPrewarmSql().empty() && std::erase(record.lost_prewarm_schedule_ids, schedule.id) > 0)
      *lost = schedule;
  }
}

}  // namespace

absl::Status MakeNotFoundError(const std::string& name) {
  return absl::NotFoundError(fmt::format("database \"{}\" does not exist", name));
}

absl::Status ValidateDatabaseName(const std::string& name) {
  const bool is_valid = !name.empty() && name.size() <= kMaxNameBytes && name[0] != '-' &&
                        std::all_of(name.begin(), name.end(), [](char character) {
                          return absl::ascii_isalnum(character) || character == '_' || character == '-';
                        });
  if (is_valid) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "a database name has 1 to {} ASCII letters, digits, \"_\" and \"-\", and does not start with \"-\"",
      kMaxNameBytes));
}

pgwire::ScramVerifier Fleet::MakeVerifier(const std::string& password) const {
  pgwire::ScramVerifier verifier;
  io::RunBlocking(
      [&] { verifier = pgwire::MakeScramVerifier(password, environment_.random.GenerateBytes(kSaltBytes)); });
  return verifier;
}

absl::Status Fleet::SetPassword(const std::string& name, const std::string& password,
                                const Receipt& receipt) {
  return UpdateReadyDatabase(name, receipt, [&](DatabaseRecord& record) {
    // After a restore of etcd, any read quorum confirms a record, and must then include the change.
    const std::vector<storage::Member>& members = record.assignment.members;
    io::ForEachConcurrently(members.size(), members.size(), [&](size_t index) {
      if (nodes_.IsUp(members[index].name)) nodes_.PollStorageNode(members[index].name);
    });
    const size_t up_count = std::ranges::count_if(
        members, [&](const storage::Member& member) { return nodes_.IsUp(member.name); });
    if (up_count < storage::kWriteQuorum) {
      return absl::FailedPreconditionError(
          fmt::format("a new password must be stored on {} of the database's storage nodes, and {} are up",
                      storage::kWriteQuorum, up_count));
    }
    record.verifier = MakeVerifier(password);
    RaiseLoginVersion(record.assignment, GetWallTimeUs());
    return absl::OkStatus();
  });
}

bool Fleet::IsPasswordDelivered(const DatabaseRecord& record) {
  const control::Assignment& assignment = record.assignment;
  if (nodes_.SaveCatalogEntry(record) < storage::kWriteQuorum) return false;
  // Only a compute that serves proves that the read lease of each earlier writer has ended.
  if (nodes_.IsUp(record.host)) {
    const auto description =
        nodes_.CallAgent(record.host, control::DescribeCompute{assignment.database_id}, kDescribeTimeoutNs);
    if (description.ok() && description->waiting_for.empty() &&
        description->stored_login_version.value_or(UINT64_MAX) >= assignment.login_version)
      return true;
  }
  const control::ComputeSummary compute = nodes_.GetComputeSummary(assignment.database_id);
  if (compute.address.empty()) return false;
  const control::StoreLoginVersion request{assignment.database_id, assignment.generation,
                                           assignment.login_version};
  return nodes_.CallCompute(compute, request, kLoginVersionTimeoutNs).ok();
}

absl::StatusOr<DatabaseRecord> Fleet::GetReadyDatabase(const std::string& name) const {
  const DatabaseRecord* const record = store_.FindLiveDatabase(name);
  if (record == nullptr) return MakeNotFoundError(name);
  return *record;
}

control::ComputeDescription Fleet::DescribeCompute(const DatabaseRecord& record, bool includes_history) {
  const control::DescribeCompute request{.database_id = record.assignment.database_id,
                                         .includes_history = includes_history,
                                         .includes_space_usage = true};
  auto description = nodes_.CallAgent(record.host, request, kDescribeTimeoutNs);
  if (!description.ok())
    return {.waiting_for = fmt::format("the agent of host {} does not answer", record.host)};
  // The agent may lack the assignment until the audit.
  if (const std::string error = store_.GetAuditError(request.database_id).message;
      !error.empty() && description->pid == 0)
    description->waiting_for += ", but " + error;
  return *std::move(description);
}

bool Fleet::IsMoveUnsettled(const DatabaseRecord& record) const {
  // A new generation is the wall-clock time in milliseconds.
  const int64_t age_us = GetWallTimeUs() - static_cast<int64_t>(record.assignment.generation) * 1000;
  return record.state == DatabaseState::kReady && record.host != record.move_source_host &&
         std::abs(age_us) < kMaxReturnDelayUs &&
         nodes_.GetComputeSummary(record.assignment.database_id).address.empty();
}

std::string Fleet::DescribeStall(const DatabaseRecord& record) const {
  const control::Assignment& assignment = record.assignment;
  const bool lacks_quorum = std::ranges::any_of(
      nodes_.GetLastHeartbeat(record.host).faults, [&](const control::ComputeFault& fault) {
        return fault.database_id == assignment.database_id && fault.generation == assignment.generation &&
               fault.kind == control::ComputeFault::Kind::kNoQuorum;
      });
  if (!lacks_quorum) return "";
  const size_t current_count = ListCurrentCopies(nodes_, assignment).size();
  const bool is_audited = store_.IsAudited(assignment.database_id);
  if (is_audited && current_count >= storage::kWriteQuorum)
    return fmt::format("its compute on host {} reaches fewer than {} of its storage nodes", record.host,
                       storage::kWriteQuorum);
  return fmt::format("commits need {} current copies, and there are {}{}", storage::kWriteQuorum,
                     current_count,
                     is_audited ? "" : "; start more storage nodes, or see \"tusker db recover\"");
}

absl::Status Fleet::CheckRecordIsCurrent(const DatabaseRecord& record) const {
  const control::Assignment& assignment = record.assignment;
  if (store_.IsIdentityCurrent(assignment.database_id)) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("{}; if they are lost for good, purge it as {}", GetStatusMessage(MakeUnauditedError()),
                  FormatQualifiedName(assignment.database_name, assignment.database_id)));
}

absl::Status Fleet::UpdateReadyDatabase(const std::string& name, const Receipt& receipt,
                                        const Mutation& mutate) {
  const auto lock = LockName(name);
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, GetReadyDatabase(name));
  const control::DatabaseId id = record.assignment.database_id;
  return UpdateLocked(id, {receipt}, [&](DatabaseRecord& changed) {
    TUSKER_RETURN_IF_ERROR(mutate(changed));
    // The rest of the record, which may be from a snapshot, would be published with the change.
    const bool is_repair = changed.assignment.opening_max_rollback_nodes.has_value();
    return (is_repair ? store_.IsRecordCurrent(id) : store_.IsAudited(id)) ? absl::OkStatus()
                                                                           : MakeUnauditedError();
  });
}

absl::Status Fleet::UpdateDatabase(control::DatabaseId id, const Mutation& mutate,
                                   const control::Handover& handover) {
  return RunLocked(id, [&] { return UpdateLocked(id, {.handover = handover}, mutate); });
}

absl::Status Fleet::RunLocked(control::DatabaseId id, absl::FunctionRef<absl::Status()> work) {
  while (const DatabaseRecord* record = store_.FindDatabase(id)) {
    const std::string name = record->assignment.database_name;
    const auto lock = LockName(name);
    // The lock's previous holder may have renamed the database.
    record = store_.FindDatabase(id);
    if (record != nullptr && record->assignment.database_name == name) return work();
  }
  return absl::NotFoundError("the database was purged");
}

uint64_t Fleet::GetStoredVersion(control::DatabaseId id) const {
  const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(id);
  if (record == nullptr || record->is_abandoned_creation) return 0;
  return store_.GetTombstones().contains(id) ? UINT64_MAX : record->version;
}

absl::Status Fleet::ReleaseOutdatedName(control::DatabaseId id, uint64_t newer_version) {
  const DatabaseRecord* stored = store_.FindDatabase(id);
  if (stored == nullptr) return absl::OkStatus();
  const std::string name = stored->assignment.database_name;
  const auto lock = LockName(name);
  stored = store_.FindDatabase(id);
  if (stored == nullptr || stored->assignment.database_name != name || stored->version >= newer_version)
    return absl::OkStatus();
  DatabaseRecord record = *stored;
  record.assignment.database_name = AppendIdToName(name, id);
  record.has_unpublished_name = true;
  UpdateNameHistory(*stored, record, GetWallTimeUs());
  return store_.PutDatabase(std::move(record), {});
}

absl::Status Fleet::StoreUnconfirmedRecord(DatabaseRecord record) {
  const control::DatabaseId id = record.assignment.database_id;
  const std::string name = record.assignment.database_name;
  const auto lock = LockName(name);
  const DatabaseRecord* const holder = store_.FindLiveDatabase(name);
  const bool has_name =
      record.state != DatabaseState::kReady ||
      (holder != nullptr ? holder->assignment.database_id == id : CheckNameIsFree(name).ok());
  if (!has_name || GetStoredVersion(id) >= record.version || store_.GetTombstones().contains(id))
    return absl::OkStatus();
  std::set<std::string> hosts = {record.host};
  if (const DatabaseRecord* stored = store_.FindDatabase(id)) {
    hosts.insert(stored->host);
    RestorePrewarmStatements(*stored, record);
  }
  LogWarning("restoring the unconfirmed record of database {}", name);
  store_.ForgetAudit(id);
  TUSKER_RETURN_IF_ERROR(store_.PutDatabase(std::move(record)));
  for (const std::string& host : hosts) nodes_.ResendAssignments(host);
  return absl::OkStatus();
}

absl::Status Fleet::AdoptRecord(DatabaseRecord record) {
  const control::DatabaseId id = record.assignment.database_id;
  const std::string name = record.assignment.database_name;
  const auto lock = LockName(name);
  if (GetStoredVersion(id) >= record.version) return absl::OkStatus();
  if (store_.GetTombstones().contains(id)) TUSKER_RETURN_IF_ERROR(store_.DeleteTombstone(id));
  if (const DatabaseRecord* stored = store_.FindDatabase(id);
      stored != nullptr && stored->is_abandoned_creation)
    store_.ForgetAudit(id);
  const auto append_id_to_name = [&](DatabaseRecord& renamed) {
    renamed.assignment.database_name = AppendIdToName(name, renamed.assignment.database_id);
    renamed.assignment.generation = MakeGeneration(renamed);
    LogWarning("two databases are named {}; the older is now {}", name, renamed.assignment.database_name);
    return absl::OkStatus();
  };
  const DatabaseRecord* const other = store_.FindLiveDatabase(name);
  if (record.state == DatabaseState::kReady && other != nullptr && other->assignment.database_id != id) {
    if (other->version < record.version) {
      TUSKER_RETURN_IF_ERROR(UpdateLocked(other->assignment.database_id, {}, append_id_to_name));
    } else {
      const DatabaseRecord previous = record;
      TUSKER_RETURN_IF_ERROR(append_id_to_name(record));
      UpdateNameHistory(previous, record, GetWallTimeUs());
      ++record.version;
    }
  }
  if (const DatabaseRecord* stored = store_.FindDatabase(id)) RestorePrewarmStatements(*stored, record);
  if (!record.lost_prewarm_schedule_ids.empty())
    LogWarning("schedules of database {} have lost their prewarm statements",
               record.assignment.database_name);
  LogWarning("restoring the record of database {} from its storage nodes", record.assignment.database_name);
  return StoreAndPublish(record, {});
}

uint64_t Fleet::MakeGeneration(const DatabaseRecord& record) const {
  const TentativeChange* const change = store_.FindTentativeChange(record.assignment.database_id);
  const uint64_t generation =
      std::max(record.GetMaxGeneration(), change != nullptr ? change->record.assignment.generation : 0);
  return std::max<uint64_t>(generation + 1, std::max<int64_t>(GetWallTimeUs() / 1000, 0));
}

void Fleet::StartMembershipChange(const DatabaseRecord& planned, std::vector<storage::Member> next_members) {
  UpdateDatabase(planned.assignment.database_id, [&, version = planned.version](DatabaseRecord& record) {
    record.next_members = next_members;
    return record.version == version ? absl::OkStatus() : absl::AbortedError("the record has changed");
  }).IgnoreError();  // The caller's next round plans again.
}

absl::Status Fleet::UpdateLocked(control::DatabaseId id, const Update& update, const Mutation& mutate) {
  const DatabaseRecord* const stored = store_.FindDatabase(id);
  if (stored == nullptr) return absl::NotFoundError("the database was purged");
  const int64_t term = store_.GetTerm();
  const DatabaseRecord previous = *stored;
  DatabaseRecord record = previous;
  TUSKER_RETURN_IF_ERROR(mutate(record));
  // Its destination may serve already. Only a drop, which fences every compute, can replace it, or the repair
  // of a volume with too few copies for the audit, without which no failover would decide it.
  const bool is_repair = !store_.IsAudited(id) &&
                         (record.assignment.opening_max_rollback_nodes.has_value() || record.is_rebuilding);
  if (store_.FindTentativeChange(id) != nullptr && record.state == DatabaseState::kReady && !is_repair) {
    return absl::UnavailableError(fmt::format("host {} has not confirmed a handover of database \"{}\" yet",
                                              previous.host, previous.assignment.database_name));
  }
  UpdateNameHistory(previous, record, GetWallTimeUs());
  const bool has_new_reservation = record.assignment.min_units > previous.assignment.min_units ||
                                   record.last_schedule_id != previous.last_schedule_id;
  // StandbyManager then places the standby on another host.
  const bool displaces_schedule = has_new_reservation && !record.standby.host.empty() &&
                                  !hosts_.CheckSchedulesKeepRoom(record.standby.host, record.assignment).ok();
  if (record.state != DatabaseState::kReady || record.standby.host == record.host || displaces_schedule)
    ReplaceStandby(record, "", GetWallTimeUs());
  RemoveReadReplicas(record, GetWallTimeUs(), [&](const std::string& host) {
    return record.state != DatabaseState::kReady || host == record.host ||
           (has_new_reservation && !hosts_.CheckSchedulesKeepRoom(host, record.assignment).ok());
  });
  if (std::vector<uint64_t>& generations = record.previous_generations;
      record.assignment.generation != previous.assignment.generation) {
    generations.push_back(previous.assignment.generation);
    if (generations.size() > kMaxPreviousGenerationCount) generations.erase(generations.begin());
  }
  if (record.assignment.database_name != previous.assignment.database_name)
    RaiseLoginVersion(record.assignment, GetWallTimeUs());
  // Another controller may have changed the record while `mutate` was parked.
  if (term != store_.GetTerm()) return MakeNotLeaderError();
  RaiseVersion(record);
  return StoreAndPublish(record, update);
}

void Fleet::RaiseVersion(DatabaseRecord& record) const {
  // A change to what may be an old backup must not outrank the changes that followed the backup.
  record.version = std::max<uint64_t>(record.version + 1,
                                      store_.IsAudited(record.assignment.database_id) ? GetWallTimeUs() : 0);
}

absl::Status Fleet::StoreAndPublish(const DatabaseRecord& record, const Update& update) {
  const control::DatabaseId id = record.assignment.database_id;
  const DatabaseRecord* const stored = store_.FindDatabase(id);
  const std::string previous_host = stored != nullptr ? stored->host : record.host;
  const bool is_new_host = stored == nullptr || stored->host != record.host;
  const auto previous_members = stored != nullptr ? stored->ListAllMembers() : std::vector<storage::Member>();
  const auto add_pending_loads = [&](int count) {
    if (is_new_host) hosts_.AddPendingLoad(record.host, count);
    for (const storage::Member& member : record.ListAllMembers()) {
      if (FindMember(previous_members, member.name) == nullptr)
        storage_loads_.AddPendingCopies(member.name, count);
    }
  };
  const bool has_new_login = stored != nullptr &&
                             stored->assignment.generation == record.assignment.generation &&
                             stored->assignment.login_version != record.assignment.login_version;
  const bool needs_commit = update.handover.id != 0;
  // An agent that refuses goes on trying, and reports the fault in its heartbeats.
  absl::Status refusal;
  // The write calls off a change that is still undecided.
  if (const TentativeChange* change = store_.FindTentativeChange(id);
      change != nullptr && change->record.host != previous_host && change->record.host != record.host)
    nodes_.WithdrawAssignment(id, change->record.host);
  add_pending_loads(1);
  std::list<HostChooser::PendingPlacement> placements;
  if (record.state <= DatabaseState::kReady &&
      (record.assignment.min_units > 1 || !record.assignment.schedules.empty())) {
    placements.emplace_back(hosts_, record.host, record.assignment);
    for (const StandbyRecord* replica : record.ListReplicas())
      placements.emplace_back(hosts_, replica->host, record.assignment);
  }
  absl::Status status = needs_commit
                            ? store_.PutTentativeDatabase({record, update.receipt, update.handover.id})
                            : store_.PutDatabase(record, update.receipt);
  if (status.ok() && needs_commit) {
    status = update.decide_failover ? update.decide_failover()
                                    : CommitHandover(store_, nodes_, id, update.handover, refusal);
  }
  add_pending_loads(-1);
  placements.clear();
  if (!status.ok() || record.state == DatabaseState::kCreating || record.is_abandoned_creation) return status;
  if (!needs_commit) refusal = nodes_.PublishDatabase(id, previous_host, update.handover);
  // The probe tells the compute to refuse the old password, even if its agent and a gateway have missed the
  // change.
  if (const control::ComputeSummary compute = nodes_.GetComputeSummary(id);
      has_new_login && !compute.address.empty())
    nodes_.ProbeCompute(compute, kLoginVersionTimeoutNs);
  if (update.agent_refusal != nullptr) *update.agent_refusal = refusal;
  nodes_.SaveCatalogEntry(record);
  return absl::OkStatus();
}

}  // namespace tusker::controller
