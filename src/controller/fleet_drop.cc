// Fleet: drop, undrop and purge.

#include "archive/restore_point.h"
#include "common/log.h"
#include "common/status.h"
#include "controller/copy_health.h"
#include "controller/fleet.h"
#include "controller/name_reuse.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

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

std::string DescribeCandidate(const DatabaseRecord& record) {
  const char* const state_names[] = {"creating", "ready", "dropped", "purged already"};
  return fmt::format("{}: created {}, {}",
                     FormatQualifiedName(record.assignment.database_name, record.assignment.database_id),
                     archive::FormatTime(record.create_time_us),
                     state_names[static_cast<int>(record.purge_request_time_us != 0 ? DatabaseState::kPurging
                                                                                    : record.state)]);
}

}  // namespace

std::vector<const DatabaseRecord*> Fleet::FindDatabases(const DatabaseReference& reference,
                                                        DatabaseState state) const {
  std::vector<const DatabaseRecord*> records;
  for (const control::DatabaseId id : store_.ListNameHolders(reference.name)) {
    const DatabaseRecord& record = *store_.FindDatabase(id);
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
  // In a snapshot's record, the name may be that of another database.
  const bool is_purge_by_id = purges && reference.id.has_value();
  if (!is_purge_by_id) TUSKER_RETURN_IF_ERROR(CheckRecordIsCurrent(*record));
  if (record->state == DatabaseState::kCreating) {
    // The record may be that of a backup, which predates the end of the creation.
    if (!purges && !store_.IsAudited(id)) return MakeUnauditedError();
    if (IsSeeding(record->assignment)) seeding_ids_.erase(reference.name);
    TUSKER_RETURN_IF_ERROR(MarkPurging(id, receipt, /*is_abandoned_creation=*/!is_purge_by_id));
    purges = true;
  }
  LogInfo("{} database {}", purges ? "purging" : "dropping", FormatQualifiedName(reference.name, id));
  TUSKER_RETURN_IF_ERROR(DropLocked(id, purges, receipt));
  return id;
}

std::string Fleet::GetUndecidedHost(const DatabaseRecord& record) const {
  const TentativeChange* const change = store_.FindTentativeChange(record.assignment.database_id);
  return change != nullptr && change->record.host != record.host ? change->record.host : "";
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
      dropped.undecided_host = GetUndecidedHost(current);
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
  TUSKER_RETURN_IF_ERROR(CheckRecordIsCurrent(*store_.FindDatabase(id)));
  TUSKER_RETURN_IF_ERROR(CheckNameHasNoSessions(store_, nodes_, name, id));
  TUSKER_RETURN_IF_ERROR(AbandonFailedCreations(name));
  TUSKER_RETURN_IF_ERROR(UpdateLocked(id, {receipt}, [&](DatabaseRecord& restored) -> absl::Status {
    if (std::exchange(restored.state, DatabaseState::kReady) != DatabaseState::kDropped)
      return MakeNotLeaderError();
    restored.assignment.generation = MakeGeneration(restored);
    restored.needs_fencing = false;
    TUSKER_ASSIGN_OR_RETURN(restored.host, hosts_.ChooseHost(restored.assignment));
    // Its minimum size gives way to the schedules of the host, but its own schedules would not.
    control::Assignment scheduled = restored.assignment;
    scheduled.min_units = 1;
    if (control::GetScheduledUnits(scheduled, GetWallTimeUs(), INT64_MAX) == 0) return absl::OkStatus();
    return hosts_.CheckSchedulesKeepRoom(restored.host, scheduled);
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
  if (stored == nullptr || stored->state == DatabaseState::kReady || IsSeeding(stored->assignment) ||
      stored->IsResumableSeeding())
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
  size_t remaining_count = 0;
  io::ForEachConcurrently(members.size(), members.size(), [&](size_t index) {
    if (store_.FindNode(members[index].name) != nullptr && !DeleteCopy(record, members[index]))
      ++remaining_count;
  });
  const DatabaseRecord* const stored = store_.FindDatabase(id);
  if (stored == nullptr || stored->state != DatabaseState::kPurging) return absl::OkStatus();
  if (remaining_count == 0) return store_.DeleteDatabase(id);
  // PurgeIfDue tries the remaining copies again. A compute that its agent has not stopped can commit to them.
  const bool needs_fencing =
      remaining_count >= storage::kWriteQuorum &&
      (stored->needs_fencing || (record.state == DatabaseState::kReady && !nodes_.IsUp(record.host)));
  if (needs_fencing == stored->needs_fencing) return absl::OkStatus();
  return UpdateLocked(id, {}, [&](DatabaseRecord& purged) {
    purged.needs_fencing = needs_fencing;
    return absl::OkStatus();
  });
}

}  // namespace tusker::controller
