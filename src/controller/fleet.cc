#include "controller/fleet.h"

#include <absl/strings/ascii.h>

#include "archive/restore_point.h"
#include "common/log.h"
#include "common/status.h"
#include "controller/copy_health.h"
#include "controller/handover_commit.h"
#include "io/blocking.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr size_t kMaxNameBytes = 63;
constexpr int kMaxUnits = 1024;
constexpr int kMaxCreateAttemptCount = 4;
constexpr size_t kMaxScheduleCount = 100;
constexpr size_t kMaxPrewarmBytes = 256 * kKiB;  // Of all schedules; an etcd value is at most 1.5 MiB.
constexpr size_t kMaxPreviousGenerationCount = 16;
constexpr size_t kSaltBytes = 16;
constexpr int64_t kStorageCallTimeoutNs = 10 * kSecond;
constexpr int64_t kFencingTimeoutNs = 10 * kSecond;
constexpr int64_t kPollIntervalNs = 20 * kMillisecond;
// For how long the purge of a database without an archive waits for the fencing.
constexpr int64_t kMaxPurgeDelayUs = 600 * kSecond / kMicrosecond;
// A purge that waits for longer is reported.
constexpr int64_t kExpectedPurgeDelayUs = 15 * kSecond / kMicrosecond;
// A change of leader lengthens a grace period by at most one such part.
constexpr int kGraceSaveCount = 24;
constexpr int64_t kMaxGraceTickNs = 2 * kSecond;
constexpr int64_t kMinGraceSaveIntervalNs = 10 * kSecond;
// Longer than an archiver normally lags.
constexpr int64_t kFirstReopeningDelayNs = 6 * kSecond;
constexpr int64_t kReopeningIntervalNs = 60 * kSecond;
constexpr int64_t kPurgeWarningIntervalNs = 60 * kSecond;
// A database that cannot start on its destination returns sooner, even after the longest backoff.
constexpr int64_t kMaxReturnDelayUs = 60 * kSecond / kMicrosecond;
constexpr int64_t kDescribeTimeoutNs = 3 * kSecond;
constexpr int64_t kLoginVersionTimeoutNs = 1 * kSecond;

absl::Status ApplySettings(const DatabaseSettings& settings, DatabaseRecord& record) {
  record.archive_retention_seconds =
      settings.archive_retention_seconds.value_or(record.archive_retention_seconds);
  if (record.archive_retention_seconds < 0)
    return absl::InvalidArgumentError("archive_retention_seconds is negative");
  control::Assignment& assignment = record.assignment;
  if (settings.storage_quota_mib) {
    if (*settings.storage_quota_mib < 0) return absl::InvalidArgumentError("storage_quota_mib is negative");
    assignment.storage_quota_bytes = *settings.storage_quota_mib * kMiB;
  }
  if (settings.isolation) {
    if (settings.isolation != "read committed" && settings.isolation != "repeatable read")
      return absl::InvalidArgumentError(R"(isolation must be "read committed" or "repeatable read")");
    assignment.initial_isolation = *settings.isolation;
  }
  assignment.hold_seconds = settings.hold_seconds.value_or(assignment.hold_seconds);
  if (assignment.hold_seconds < 0 || assignment.hold_seconds > 300)
    return absl::InvalidArgumentError(
        fmt::format("hold_seconds is {}, but must be from 0 to 300", assignment.hold_seconds));
  assignment.cpu_percent = settings.cpu_percent.value_or(assignment.cpu_percent);
  if (assignment.cpu_percent < 20 || assignment.cpu_percent > 90)
    return absl::InvalidArgumentError(
        fmt::format("cpu_percent is {}, but must be from 20 to 90", assignment.cpu_percent));
  const int min_units = assignment.min_units = settings.min_units.value_or(assignment.min_units);
  const int max_units = assignment.max_units = settings.max_units.value_or(assignment.max_units);
  if (1 <= min_units && min_units <= max_units && max_units <= kMaxUnits) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("min_units is {} and max_units is {}, but 1 <= min_units <= max_units <= {} is required",
                  min_units, max_units, kMaxUnits));
}

void RaiseLoginVersion(control::Assignment& assignment, int64_t time_us) {
  assignment.login_version = std::max<uint64_t>(assignment.login_version + 1, time_us);
}

std::string AppendIdToName(const std::string& name, control::DatabaseId id) {
  const std::string suffix = fmt::format("-{:016x}", id);
  return name.substr(0, kMaxNameBytes - suffix.size()) + suffix;
}

absl::Status MakeNotFoundError(const std::string& name) {
  return absl::NotFoundError(fmt::format("database \"{}\" does not exist", name));
}

std::string DescribeCandidate(const DatabaseRecord& record) {
  const char* const state_names[] = {"creating", "ready", "dropped", "purged already"};
  return fmt::format("{}: created {}, {}",
                     FormatQualifiedName(record.assignment.database_name, record.assignment.database_id),
                     archive::FormatTime(record.create_time_us),
                     state_names[static_cast<int>(record.purge_request_time_us != 0 ? DatabaseState::kPurging
                                                                                    : record.state)]);
}

}  // namespace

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

absl::Status Fleet::CheckNameIsFree(const std::string& name) const {
  // An undecided rename may yet take effect.
  const bool is_awaited = std::ranges::any_of(store_.GetTentativeChanges(), [&](const auto& entry) {
    return entry.second.record.assignment.database_name == name;
  });
  if (store_.FindLiveDatabase(name) == nullptr && !seeding_ids_.contains(name) && !is_awaited)
    return absl::OkStatus();
  return absl::AlreadyExistsError(fmt::format("database \"{}\" already exists", name));
}

absl::StatusOr<control::Assignment> Fleet::StoreNewRecord(const Creation& creation,
                                                          const control::Assignment& defaults,
                                                          const Receipt& receipt) {
  TUSKER_RETURN_IF_ERROR(ValidateDatabaseName(creation.name));
  DatabaseRecord record{.assignment = defaults, .create_time_us = GetWallTimeUs()};
  control::Assignment& assignment = record.assignment;
  assignment.max_units = std::max(assignment.max_units, creation.settings.min_units.value_or(0));
  assignment.min_units = std::clamp(creation.settings.max_units.value_or(kMaxUnits), 1, assignment.min_units);
  TUSKER_RETURN_IF_ERROR(ApplySettings(creation.settings, record));
  TUSKER_RETURN_IF_ERROR(CheckNameIsFree(creation.name));
  TUSKER_RETURN_IF_ERROR(AbandonFailedCreations(creation.name));

  record.verifier = MakeVerifier(creation.password);
  assignment.database_id = creation.id;
  assignment.database_name = creation.name;
  assignment.generation = 1;
  TUSKER_ASSIGN_OR_RETURN(assignment.members,
                          ChooseMembers(ScatterLoads(storage_loads_.ListCandidates(), creation.id)));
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
  defaults.owner_name = source.owner_name;
  defaults.min_units = source.min_units;
  defaults.max_units = source.max_units;
  defaults.storage_quota_bytes = source.storage_quota_bytes;
  defaults.hold_seconds = source.hold_seconds;
  defaults.cpu_percent = source.cpu_percent;
  const auto lock = LockName(creation.name);
  auto assignment = StoreNewRecord(creation, defaults, receipt);
  if (assignment.ok()) seeding_ids_[creation.name] = creation.id;
  return assignment;
}

bool Fleet::IsSeeding(const control::Assignment& assignment) const {
  const auto position = seeding_ids_.find(assignment.database_name);
  return position != seeding_ids_.end() && position->second == assignment.database_id;
}

absl::Status Fleet::EndSeededDatabase(const control::Assignment& assignment,
                                      const absl::Status& seeding_status) {
  const auto lock = LockName(assignment.database_name);
  if (!IsSeeding(assignment)) return absl::AbortedError("the new database was dropped");
  seeding_ids_.erase(assignment.database_name);
  return seeding_status.ok() ? MarkReady(assignment, {}) : seeding_status;
}

absl::Status Fleet::CreateVolume(const control::Assignment& assignment) {
  const storage::CreateVolumeRequest request{assignment.database_id, assignment.database_name,
                                             assignment.members};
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

absl::Status Fleet::SetPassword(const std::string& name, const std::string& password,
                                const Receipt& receipt) {
  return UpdateReadyDatabase(name, receipt, [&](DatabaseRecord& record) {
    record.verifier = MakeVerifier(password);
    RaiseLoginVersion(record.assignment, GetWallTimeUs());
    return absl::OkStatus();
  });
}

std::vector<const DatabaseRecord*> Fleet::FindDatabases(const DatabaseReference& reference,
                                                        DatabaseState state) const {
  std::vector<const DatabaseRecord*> records;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state == state && record.purge_request_time_us == 0 && reference.Matches(record))
      records.push_back(&record);
  }
  return records;
}

absl::StatusOr<const DatabaseRecord*> Fleet::FindDatabaseToDrop(const DatabaseReference& reference,
                                                                bool purges) const {
  std::vector<const DatabaseRecord*> candidates = FindDatabases(reference, DatabaseState::kCreating);
  for (const DatabaseRecord* ready : FindDatabases(reference, DatabaseState::kReady)) {
    // AbandonFailedCreations has skipped those that were not audited.
    std::erase_if(candidates,
                  [&](const auto* failed) { return failed->create_time_us < ready->create_time_us; });
    candidates.push_back(ready);
  }
  if (candidates.empty() && purges) {
    candidates = FindDatabases(reference, DatabaseState::kDropped);
    if (candidates.size() == 1) {
      // The command may be meant for a later database of the name, such as a clone that has just failed.
      for (const auto* records : {&store_.GetDatabases(), &store_.GetTombstones()}) {
        for (const auto& [id, record] : *records) {
          if (reference.Matches(record) &&
              std::max(record.purge_time_us, record.purge_request_time_us) > candidates[0]->drop_time_us)
            candidates.push_back(&record);
        }
      }
    }
  }
  if (candidates.empty()) return MakeNotFoundError(reference.name);
  if (candidates.size() == 1) return candidates[0];
  std::vector<std::string> descriptions;
  std::ranges::transform(candidates, std::back_inserter(descriptions),
                         [](const DatabaseRecord* record) { return DescribeCandidate(*record); });
  return MakeAmbiguousNameError(reference.name, descriptions);
}

absl::StatusOr<control::DatabaseId> Fleet::DropDatabase(const DatabaseReference& reference, bool purges,
                                                        const Receipt& receipt) {
  const auto lock = LockName(reference.name);
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord* const record, FindDatabaseToDrop(reference, purges));
  const control::DatabaseId id = record->assignment.database_id;
  if (record->state == DatabaseState::kCreating) {
    // The record may be that of a backup, which predates the end of the creation.
    if (!purges && !store_.IsAudited(id)) return MakeUnauditedError();
    if (IsSeeding(record->assignment)) seeding_ids_.erase(reference.name);
    TUSKER_RETURN_IF_ERROR(MarkPurging(id, receipt, /*is_abandoned_creation=*/!std::exchange(purges, true)));
  }
  LogInfo("{} database {}", purges ? "purging" : "dropping", FormatQualifiedName(reference.name, id));
  TUSKER_RETURN_IF_ERROR(DropLocked(id, purges, receipt));
  return id;
}

absl::Status Fleet::DropLocked(control::DatabaseId id, bool purges, const Receipt& receipt) {
  const DatabaseRecord current = *store_.FindDatabase(id);
  const bool is_ready = current.state == DatabaseState::kReady;
  const bool needs_fencing =
      is_ready ? IsArchived(current) || !nodes_.IsUp(current.host) : current.needs_fencing;
  if (purges && (current.state == DatabaseState::kPurging || (!needs_fencing && !IsArchived(current))))
    return PurgeLocked(id, receipt);
  TUSKER_RETURN_IF_ERROR(UpdateLocked(id, {receipt}, [&](DatabaseRecord& dropped) {
    dropped.state = DatabaseState::kDropped;
    if (is_ready) {
      dropped.drop_time_us = GetWallTimeUs();
      dropped.elapsed_grace_ns = 0;
    }
    if (purges) dropped.purge_request_time_us = GetWallTimeUs();
    dropped.needs_fencing = needs_fencing;
    dropped.assignment.opening_max_rollback_nodes.reset();
    return absl::OkStatus();
  }));
  // An agent that has not answered the change in time no longer counts as up.
  if (!is_ready || needs_fencing || nodes_.IsUp(current.host)) return absl::OkStatus();
  return UpdateLocked(id, {}, [](DatabaseRecord& dropped) {
    dropped.needs_fencing = true;
    return absl::OkStatus();
  });
}

absl::StatusOr<control::DatabaseId> Fleet::ForcePurge(const DatabaseReference& reference,
                                                      const Receipt& receipt) {
  const auto lock = LockName(reference.name);
  const DatabaseRecord* const record = reference.id ? store_.FindDatabase(*reference.id) : nullptr;
  if (record == nullptr || !reference.Matches(*record) || record->state != DatabaseState::kDropped) {
    return absl::FailedPreconditionError(
        "--accept-data-loss needs the NAME.ID of a dropped database; \"tusker db list\" prints it for a "
        "purge that waits");
  }
  LogWarning("purging database {} without its unarchived commits",
             FormatQualifiedName(reference.name, *reference.id));
  TUSKER_RETURN_IF_ERROR(PurgeLocked(*reference.id, receipt));
  return *reference.id;
}

bool Fleet::IsPasswordDelivered(const DatabaseRecord& record) {
  const control::DatabaseId id = record.assignment.database_id;
  if (nodes_.IsUp(record.host) &&
      nodes_.CallAgent(record.host, control::DescribeCompute{id}, kDescribeTimeoutNs).ok())
    return true;
  const control::ComputeSummary compute = nodes_.GetComputeSummary(id);
  return !compute.address.empty() &&
         nodes_.ProbeCompute(compute, kLoginVersionTimeoutNs) == NodeRegistry::ProbeResult::kAnswered;
}

bool Fleet::WaitUntilFenced(control::DatabaseId id) const {
  for (const int64_t deadline_ns = io::GetMonotonicNs() + kFencingTimeoutNs;
       io::GetMonotonicNs() < deadline_ns; io::SleepFor(kPollIntervalNs)) {
    const DatabaseRecord* const record = store_.FindDatabase(id);
    if (record == nullptr || !record->needs_fencing || nodes_.IsUp(record->host)) return true;
  }
  return false;
}

absl::StatusOr<control::DatabaseId> Fleet::UndropDatabase(const DatabaseReference& reference,
                                                          const Receipt& receipt) {
  const std::string& name = reference.name;
  const auto lock = LockName(name);
  if (!CheckNameIsFree(name).ok())
    return absl::AlreadyExistsError(fmt::format("database \"{}\" exists and is not dropped", name));
  const std::vector<const DatabaseRecord*> records = FindDatabases(reference, DatabaseState::kDropped);
  if (records.empty()) return absl::NotFoundError(fmt::format("no dropped database is named \"{}\"", name));
  const control::DatabaseId id =
      std::ranges::max(records, {}, &DatabaseRecord::drop_time_us)->assignment.database_id;
  TUSKER_RETURN_IF_ERROR(AbandonFailedCreations(name));
  TUSKER_RETURN_IF_ERROR(UpdateLocked(id, {receipt}, [&](DatabaseRecord& restored) -> absl::Status {
    if (std::exchange(restored.state, DatabaseState::kReady) != DatabaseState::kDropped)
      return MakeNotLeaderError();
    restored.assignment.generation = MakeGeneration(restored);
    restored.needs_fencing = false;
    TUSKER_ASSIGN_OR_RETURN(restored.host, hosts_.ChooseHost(restored.assignment));
    return absl::OkStatus();
  }));
  return id;
}

absl::Status Fleet::AbandonFailedCreations(const std::string& name) {
  while (true) {
    std::vector<const DatabaseRecord*> records = FindDatabases({name}, DatabaseState::kCreating);
    std::erase_if(records,
                  [&](const auto* record) { return !store_.IsAudited(record->assignment.database_id); });
    if (records.empty()) return absl::OkStatus();
    TUSKER_RETURN_IF_ERROR(
        MarkPurging(records[0]->assignment.database_id, {}, /*is_abandoned_creation=*/true));
  }
}

absl::Status Fleet::MarkPurging(control::DatabaseId id, const Receipt& receipt, bool is_abandoned_creation) {
  return UpdateLocked(id, {receipt}, [&](DatabaseRecord& purged) {
    purged.state = DatabaseState::kPurging;
    purged.purge_time_us = GetWallTimeUs();
    purged.is_abandoned_creation = is_abandoned_creation;
    return absl::OkStatus();
  });
}

void Fleet::AdvanceGraceTimer(const DatabaseRecord& record) {
  const control::DatabaseId id = record.assignment.database_id;
  const int64_t now_ns = io::GetMonotonicNs();
  if (!pending_purges_.contains(id) || pending_purges_.at(id).drop_time_us != record.drop_time_us)
    pending_purges_[id] = {record.drop_time_us, now_ns, now_ns};
  PendingPurge& pending = pending_purges_.at(id);
  // In a longer interval this controller did not lead, or was paused, so an undrop may have been impossible.
  if (const int64_t interval_ns = now_ns - std::exchange(pending.tick_time_ns, now_ns);
      interval_ns > kMaxGraceTickNs)
    pending.grace_start_ns += interval_ns - kMaxGraceTickNs;
  pending.grace_start_ns = std::min(pending.grace_start_ns, now_ns - record.elapsed_grace_ns);
}

void Fleet::MeasureGracePeriod(const DatabaseRecord& record) {
  AdvanceGraceTimer(record);
  const control::DatabaseId id = record.assignment.database_id;
  const int64_t elapsed_ns = io::GetMonotonicNs() - pending_purges_.at(id).grace_start_ns;
  if (record.purge_request_time_us != 0 || !store_.IsAudited(id) ||
      record.elapsed_grace_ns >= options_.drop_grace_period_ns ||
      elapsed_ns - record.elapsed_grace_ns <
          std::max(options_.drop_grace_period_ns / kGraceSaveCount, kMinGraceSaveIntervalNs))
    return;
  UpdateDatabase(id, [&](DatabaseRecord& dropped) {
    dropped.elapsed_grace_ns = elapsed_ns;
    return dropped.version == record.version ? absl::OkStatus()
                                             : absl::AbortedError("the record has changed");
  }).IgnoreError();  // The next round tries again.
}

int64_t Fleet::GetPurgeWaitTimeUs(const DatabaseRecord& record) const {
  const auto pending = pending_purges_.find(record.assignment.database_id);
  if (pending == pending_purges_.end() || pending->second.drop_time_us != record.drop_time_us) return -1;
  const int64_t wait_time_us =
      record.purge_request_time_us != 0
          ? std::max<int64_t>(GetWallTimeUs() - record.purge_request_time_us, 0)
          : (io::GetMonotonicNs() - pending->second.grace_start_ns - options_.drop_grace_period_ns) /
                kMicrosecond;
  // The time before this leader's term does not count, because the cluster may have been down.
  return std::min(wait_time_us, (io::GetMonotonicNs() - nodes_.GetLeadershipStartNs()) / kMicrosecond);
}

std::string Fleet::DescribePurgeDelay(const DatabaseRecord& record) const {
  if (record.state != DatabaseState::kDropped || !IsArchived(record) ||
      GetPurgeWaitTimeUs(record) < kExpectedPurgeDelayUs)
    return "";
  const std::string& reason = pending_purges_.at(record.assignment.database_id).reason;
  return fmt::format(
      "its purge waits until the last commits are archived: {}; \"tusker db drop {} --purge "
      "--accept-data-loss\" discards them",
      !reason.empty() ? reason : "the archive or the storage nodes do not answer",
      FormatQualifiedName(record.assignment.database_name, record.assignment.database_id));
}

void Fleet::RecordArchiveCheck(const DatabaseRecord& record, const absl::Status& status) {
  const auto position = pending_purges_.find(record.assignment.database_id);
  if (position == pending_purges_.end() || position->second.drop_time_us != record.drop_time_us) return;
  PendingPurge& pending = position->second;
  pending.was_archived = status.ok();
  pending.reason = GetStatusMessage(status);
  const int64_t now_ns = io::GetMonotonicNs();
  if (const std::string delay = DescribePurgeDelay(record);
      !status.ok() && !delay.empty() && now_ns >= pending.next_warning_ns) {
    pending.next_warning_ns = now_ns + kPurgeWarningIntervalNs;
    LogWarning("database {}: {}", record.assignment.database_name, delay);
  }
  if (!absl::IsFailedPrecondition(status)) return;
  if (pending.next_opening_ns == 0) pending.next_opening_ns = now_ns + kFirstReopeningDelayNs;
  if (now_ns < pending.next_opening_ns) return;
  pending.next_opening_ns = now_ns + kReopeningIntervalNs;
  UpdateDatabase(record.assignment.database_id, [&](DatabaseRecord& dropped) {
    dropped.needs_fencing = true;
    return dropped.version == record.version ? absl::OkStatus()
                                             : absl::AbortedError("the record has changed");
  }).IgnoreError();  // A later round tries again.
}

absl::Status Fleet::PurgeIfDue(control::DatabaseId id, ArchiveCheck check_archive) {
  const DatabaseRecord* stored = store_.FindDatabase(id);
  if (stored != nullptr && stored->state == DatabaseState::kDropped)
    MeasureGracePeriod(DatabaseRecord(*stored));
  stored = store_.FindDatabase(id);
  if (stored == nullptr || stored->state == DatabaseState::kReady || IsSeeding(stored->assignment))
    return absl::OkStatus();
  const bool is_requested = stored->state == DatabaseState::kPurging || stored->purge_request_time_us != 0;
  // The record may predate the end of the creation, or an undrop.
  if (!is_requested && !store_.IsAudited(id)) return absl::OkStatus();
  const bool is_dropped = stored->state == DatabaseState::kDropped;
  if (is_dropped && GetPurgeWaitTimeUs(*stored) < 0) {
    // A restore in the grace period needs the last commit too.
    if (const auto pending = pending_purges_.find(id);
        IsArchived(*stored) && pending != pending_purges_.end() && !pending->second.was_archived) {
      const DatabaseRecord record = *stored;
      RecordArchiveCheck(record, check_archive(record));
    }
    return absl::OkStatus();
  }
  const DatabaseRecord record = *stored;
  if (is_dropped && IsArchived(record)) {
    // The copies hold the only instance of the unarchived commits, so this wait has no timeout.
    if (const absl::Status status = check_archive(record); !status.ok()) {
      RecordArchiveCheck(record, status);
      return absl::OkStatus();
    }
    // This excludes an undrop, so the next round can mark the archive's end as final.
    if (!is_requested) {
      return UpdateDatabase(id, [&](DatabaseRecord& dropped) {
        dropped.purge_request_time_us = GetWallTimeUs();
        return dropped.version == record.version ? absl::OkStatus()
                                                 : absl::AbortedError("the record has changed");
      });
    }
  } else if (is_dropped && record.needs_fencing && GetPurgeWaitTimeUs(record) < kMaxPurgeDelayUs) {
    return absl::OkStatus();
  }
  stored = store_.FindDatabase(id);
  if (stored == nullptr || stored->version != record.version ||
      name_mutex_.IsLocked(record.assignment.database_name))
    return absl::OkStatus();
  const auto lock = LockName(record.assignment.database_name);
  if (record.state == DatabaseState::kCreating)
    TUSKER_RETURN_IF_ERROR(MarkPurging(id, {}, /*is_abandoned_creation=*/true));
  return PurgeLocked(id, {});
}

bool Fleet::DeleteCopy(const DatabaseRecord& record, const storage::Member& member) {
  const control::DatabaseId id = record.assignment.database_id;
  if (!nodes_.IsUp(member.name)) return false;
  if (record.is_abandoned_creation) {
    const auto status = nodes_.GetChannels().Call(
        member.address, storage::NodeStatusRequest{.volume_ids = {id}}, kStorageCallTimeoutNs);
    if (!status.ok() || std::ranges::any_of(status->volumes, IsUsedCopy)) return false;
  }
  return nodes_.GetChannels()
      .Call(member.address, storage::DeleteVolumeRequest{id}, kStorageCallTimeoutNs)
      .ok();
}

absl::Status Fleet::PurgeLocked(control::DatabaseId id, const Receipt& receipt) {
  DatabaseRecord record = *store_.FindDatabase(id);
  if (record.purge_time_us == 0)
    TUSKER_RETURN_IF_ERROR(MarkPurging(id, receipt, /*is_abandoned_creation=*/false));
  pending_purges_.erase(id);
  const std::vector<storage::Member> members = record.ListAllMembers();
  bool is_deleted = true;
  io::ForEachConcurrently(members.size(), members.size(), [&](size_t index) {
    if (store_.FindNode(members[index].name) != nullptr && !DeleteCopy(record, members[index]))
      is_deleted = false;
  });
  // Otherwise the record stays, and PurgeIfDue tries the remaining copies again.
  const DatabaseRecord* const stored = store_.FindDatabase(id);
  return is_deleted && stored != nullptr && stored->state == DatabaseState::kPurging
             ? store_.DeleteDatabase(id)
             : absl::OkStatus();
}

absl::Status Fleet::ChangeSettings(const std::string& name, const DatabaseSettings& settings,
                                   const Receipt& receipt) {
  return UpdateReadyDatabase(name, receipt, [&](DatabaseRecord& record) {
    control::Assignment& assignment = record.assignment;
    const int previous_min_units = assignment.min_units;
    TUSKER_RETURN_IF_ERROR(ApplySettings(settings, record));
    if (assignment.min_units > previous_min_units)
      TUSKER_RETURN_IF_ERROR(hosts_.CheckSchedulesKeepRoom(record.host, assignment));
    for (const control::Schedule& schedule : assignment.schedules) {
      if (schedule.units > assignment.max_units && schedule.end_time_us > GetWallTimeUs()) {
        return absl::FailedPreconditionError(fmt::format("schedule {} needs {} units, more than max_units {}",
                                                         schedule.id, schedule.units, assignment.max_units));
      }
    }
    return absl::OkStatus();
  });
}

absl::Status Fleet::CheckPrewarmSql(const std::string& name, const std::string& sql) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, GetReadyDatabase(name));
  const bool is_old_agent = nodes_.IsUp(record.host) && !nodes_.CanReconcile(record.host);
  if (sql.empty() || sql.size() > kMaxPrewarmBytes || is_old_agent) return absl::OkStatus();
  const control::CheckPrewarmSql request{record.assignment.database_id, sql};
  absl::Status status = nodes_.CallAgent(record.host, request, kStorageCallTimeoutNs).status();
  if (status.ok() || absl::IsUnimplemented(status)) return absl::OkStatus();
  if (absl::IsInvalidArgument(status)) return status;
  return absl::UnavailableError("the prewarm statements cannot be checked: " + GetStatusMessage(status));
}

absl::StatusOr<uint64_t> Fleet::AddSchedule(const std::string& name, control::Schedule schedule,
                                            const Receipt& receipt) {
  if (schedule.end_time_us <= std::max(schedule.start_time_us, GetWallTimeUs())) {
    return absl::InvalidArgumentError("the schedule ends before it starts, or in the past");
  }
  TUSKER_RETURN_IF_ERROR(CheckPrewarmSql(name, schedule.prewarm_sql));
  const std::lock_guard lock(schedule_mutex_);
  TUSKER_RETURN_IF_ERROR(UpdateReadyDatabase(name, receipt, [&](DatabaseRecord& record) {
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
    return hosts_.CheckHostHasRoom(record.host, assignment);
  }));
  return schedule.id;
}

absl::Status Fleet::RemoveSchedule(const std::string& name, uint64_t schedule_id, const Receipt& receipt) {
  return UpdateReadyDatabase(name, receipt, [&](DatabaseRecord& record) {
    if (std::erase_if(record.assignment.schedules,
                      [&](const auto& schedule) { return schedule.id == schedule_id; }) > 0) {
      return absl::OkStatus();
    }
    return absl::NotFoundError(fmt::format("database \"{}\" has no schedule {}", name, schedule_id));
  });
}

absl::Status Fleet::StartRecovery(const std::string& name, int max_rollback_nodes, const Receipt& receipt) {
  return UpdateReadyDatabase(name, receipt, [&](DatabaseRecord& record) {
    if (max_rollback_nodes < 0 || max_rollback_nodes >= record.assignment.max_rollback_nodes) {
      return absl::InvalidArgumentError(
          fmt::format("max_rollback_nodes must be from 0 to {}", record.assignment.max_rollback_nodes - 1));
    }
    // A compute that serves gets no confirmation of its generation, and so no write quorum, before the audit.
    if (store_.IsAudited(record.assignment.database_id) &&
        DescribeCompute(record, false).waiting_for.empty()) {
      const std::string stall = DescribeStall(record);
      return absl::FailedPreconditionError(
          stall.empty() ? "the database serves already"
                        : "a recovery cannot help, because the volume is open: " + stall);
    }
    LogWarning("database {} may open with max_rollback_nodes {}", name, max_rollback_nodes);
    record.assignment.opening_max_rollback_nodes = max_rollback_nodes;
    return absl::OkStatus();
  });
}

void Fleet::ClearOpeningSettings() {
  std::vector<DatabaseRecord> records;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state == DatabaseState::kReady &&
        (record.assignment.opening_max_rollback_nodes || !record.assignment.initial_isolation.empty()))
      records.push_back(record);
  }
  for (const DatabaseRecord& record : records) {
    if (!store_.IsAudited(record.assignment.database_id) ||
        !DescribeCompute(record, false).waiting_for.empty() ||
        (record.assignment.opening_max_rollback_nodes && !DescribeStall(record).empty()))
      continue;
    UpdateDatabase(record.assignment.database_id, [&](DatabaseRecord& recovered) {
      if (recovered.version != record.version) return absl::AbortedError("the record has changed");
      recovered.assignment.opening_max_rollback_nodes.reset();
      recovered.assignment.initial_isolation.clear();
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
  const control::DescribeCompute request{record.assignment.database_id, includes_history};
  if (auto description = nodes_.CallAgent(record.host, request, kDescribeTimeoutNs); description.ok())
    return *std::move(description);
  return {.waiting_for = fmt::format("the agent of host {} does not answer", record.host)};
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
  if (is_audited && current_count >= storage::kWriteQuorum) return "";
  return fmt::format("commits need {} current copies, and there are {}{}", storage::kWriteQuorum,
                     current_count,
                     is_audited ? "" : "; start more storage nodes, or see \"tusker db recover\"");
}

absl::Status Fleet::UpdateReadyDatabase(const std::string& name, const Receipt& receipt,
                                        const Mutation& mutate) {
  const auto lock = LockName(name);
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, GetReadyDatabase(name));
  return UpdateLocked(record.assignment.database_id, {receipt}, mutate);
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

absl::Status Fleet::ReleaseOutdatedName(const DatabaseRecord& newer_record) {
  const control::DatabaseId id = newer_record.assignment.database_id;
  const DatabaseRecord* stored = store_.FindDatabase(id);
  if (stored == nullptr) return absl::OkStatus();
  const std::string name = stored->assignment.database_name;
  const auto lock = LockName(name);
  stored = store_.FindDatabase(id);
  if (stored == nullptr || stored->assignment.database_name != name ||
      stored->version >= newer_record.version)
    return absl::OkStatus();
  DatabaseRecord record = *stored;
  record.assignment.database_name = AppendIdToName(name, id);
  return store_.PutDatabase(std::move(record), {});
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
  if (std::vector<uint64_t>& generations = record.previous_generations;
      record.assignment.generation != previous.assignment.generation) {
    generations.push_back(previous.assignment.generation);
    if (generations.size() > kMaxPreviousGenerationCount) generations.erase(generations.begin());
  }
  if (record.assignment.database_name != previous.assignment.database_name)
    RaiseLoginVersion(record.assignment, GetWallTimeUs());
  // Another controller may have changed the record while `mutate` was parked.
  if (term != store_.GetTerm()) return MakeNotLeaderError();
  // A change to what may be an old backup must not outrank the changes that followed the backup.
  record.version = std::max<uint64_t>(record.version + 1, store_.IsAudited(id) ? GetWallTimeUs() : 0);
  return StoreAndPublish(record, update);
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
  absl::Status status = needs_commit
                            ? store_.PutTentativeDatabase({record, update.receipt, update.handover.id})
                            : store_.PutDatabase(record, update.receipt);
  if (status.ok() && needs_commit) {
    status = update.decide_failover ? update.decide_failover()
                                    : CommitHandover(store_, nodes_, id, update.handover, refusal);
  }
  add_pending_loads(-1);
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
