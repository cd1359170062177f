// Fleet: a restored database that takes the name and the settings of one that serves.

#include "common/log.h"
#include "common/status.h"
#include "controller/fleet.h"
#include "controller/name_reuse.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr size_t kMaxConcurrentCheckCount = 64;

}  // namespace

absl::StatusOr<control::Assignment> Fleet::StoreReplacementRecord(const Creation& creation,
                                                                  const Receipt& receipt) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord replaced, GetReplacedDatabase(creation));
  // A new leader may not have resumed the earlier one yet.
  if (seeding_ids_.contains(creation.name) ||
      std::ranges::any_of(
          FindDatabases({creation.name}, DatabaseState::kCreating), [&](const DatabaseRecord* other) {
            return other->IsResumableSeeding() && other->seeding->replaced_id == creation.replaced_id;
          }))
    return absl::AlreadyExistsError(
        fmt::format("database \"{}\" is already being restored in place", creation.name));
  TUSKER_RETURN_IF_ERROR(store_.GetElection().CheckStandbysAreUpgraded("a restore in place"));
  // It reserves no more of the host's budget than the minimum, until it inherits the replaced one's share.
  DatabaseRecord record{.assignment = options_.defaults,
                        .host = replaced.host,
                        .create_time_us = GetWallTimeUs(),
                        .archive_retention_seconds = replaced.archive_retention_seconds};
  record.assignment.database_id = creation.id;
  record.assignment.database_name = creation.name;
  record.assignment.generation = 1;
  record.seeding = creation.seeding;
  TUSKER_ASSIGN_OR_RETURN(record.assignment.members, ChooseAnsweringMembers(creation.id));
  TUSKER_RETURN_IF_ERROR(StoreAndPublish(record, {receipt}));
  store_.MarkAudited(creation.id);
  return record.assignment;
}

absl::StatusOr<DatabaseRecord> Fleet::GetReplacedDatabase(const Creation& creation) const {
  const DatabaseRecord* const record = store_.FindLiveDatabase(creation.name);
  if (record != nullptr && record->assignment.database_id == creation.replaced_id) return *record;
  return absl::FailedPreconditionError(
      fmt::format("database \"{}\" was dropped or renamed during its restore", creation.name));
}

absl::Status Fleet::ReplaceDatabase(const Creation& creation) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord replaced, GetReplacedDatabase(creation));
  const DatabaseRecord* const seeded = store_.FindDatabase(creation.id);
  // The name's lock does not exclude a controller that led in between.
  if (seeded == nullptr || seeded->state != DatabaseState::kCreating) return MakeNotLeaderError();
  const int64_t time_us = GetWallTimeUs();

  DatabaseRecord dropped = replaced;
  dropped.state = DatabaseState::kDropped;
  dropped.drop_time_us = time_us;
  dropped.elapsed_grace_ns = 0;
  dropped.needs_fencing = true;
  dropped.undecided_host = GetUndecidedHost(replaced);
  dropped.assignment.opening_max_rollback_nodes.reset();
  UpdateNameHistory(replaced, dropped, time_us);
  RaiseVersion(dropped);

  // The settings are copied only now, because they may have changed during the restore.
  DatabaseRecord ready = *seeded;
  ready.state = DatabaseState::kReady;
  ready.seeding.reset();
  ready.assignment = dropped.assignment;
  ready.assignment.database_id = creation.id;
  ready.assignment.generation = seeded->assignment.generation;
  ready.assignment.members = seeded->assignment.members;
  ready.host = replaced.host;
  ready.verifier = replaced.verifier;
  ready.last_schedule_id = replaced.last_schedule_id;
  ready.archive_retention_seconds = replaced.archive_retention_seconds;
  ready.replaced_id = creation.replaced_id;
  ready.is_assignment_withheld = true;
  UpdateNameHistory(*seeded, ready, time_us);
  RaiseVersion(ready);

  // The write calls off a move that is still undecided.
  if (!dropped.undecided_host.empty())
    nodes_.WithdrawAssignment(creation.replaced_id, dropped.undecided_host);
  const std::vector<DatabaseRecord> records = {dropped, ready};
  TUSKER_RETURN_IF_ERROR(store_.PutDatabases(records));
  LogInfo("restored database {} in place of {}", creation.name,
          FormatQualifiedName(creation.name, creation.replaced_id));
  // Both updates are sent before either reply is awaited, so that the gateways keep a route for the name.
  io::ForEachConcurrently(records.size(), records.size(), [&](size_t index) {
    // An agent that refuses goes on trying, and reports the fault in its heartbeats.
    nodes_.PublishDatabase(records[index].assignment.database_id, replaced.host, {}).IgnoreError();
    nodes_.SaveCatalogEntry(records[index]);
  });
  return absl::OkStatus();
}

void Fleet::ReleaseWithheldAssignments() {
  std::vector<DatabaseRecord> records;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state == DatabaseState::kReady && record.is_assignment_withheld && store_.IsRecordCurrent(id))
      records.push_back(record);
  }
  io::ForEachConcurrently(records.size(), kMaxConcurrentCheckCount, [&](size_t index) {
    const DatabaseRecord& record = records[index];
    if (!CheckDroppedWritersHaveEnded(store_, nodes_, record.assignment.database_name).ok()) return;
    UpdateDatabase(record.assignment.database_id, [&](DatabaseRecord& released) {
      released.is_assignment_withheld = false;
      return released.version == record.version ? absl::OkStatus()
                                                : absl::AbortedError("the record has changed");
    }).IgnoreError();  // The next round tries again.
  });
}

}  // namespace tusker::controller
