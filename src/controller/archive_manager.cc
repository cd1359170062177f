#include "controller/archive_manager.h"

#include <absl/strings/cord.h>

#include "archive/s3/s3_client.h"
#include "common/checksum.h"
#include "common/log.h"
#include "controller/copy_health.h"
#include "controller/restore_planner.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr int64_t kCallTimeoutNs = 2 * kSecond;
constexpr int64_t kMaxLagNs = 10 * kSecond;
// Both are below the command line's timeouts for such requests.
constexpr int64_t kDescriptionPollTimeoutNs = 8 * kSecond;
constexpr int64_t kRestorePollTimeoutNs = 15 * kSecond;
constexpr int64_t kRecoveryMarkerTimeoutNs = 8 * kSecond;
constexpr int64_t kRecoveryMarkerRetryNs = 100 * kMillisecond;
// Nothing expires with it.
constexpr int64_t kUnlimitedRetentionSeconds = INT32_MAX;
constexpr char kProgressPayload[] = "tusker/progress";
// Longer than the controller takes to find that the archive itself fails.
constexpr int64_t kMaxFailureNs = 15 * kSecond;
constexpr int64_t kMaxEntryDelayUs = 3 * kSecond / kMicrosecond;

bool HasVolume(const DatabaseRecord& record) {
  return record.state == DatabaseState::kReady || record.state == DatabaseState::kDropped;
}

bool NeedsArchiver(const DatabaseRecord& record) {
  return HasVolume(record) && record.archive_retention_seconds != 0;
}

std::vector<archive::VolumeIndex::TimeRange> IntersectWithName(
    const std::vector<archive::VolumeIndex::TimeRange>& ranges, const std::vector<NameInterval>& history,
    const std::string& name) {
  std::vector<archive::VolumeIndex::TimeRange> parts;
  for (const NameInterval& interval : history) {
    for (archive::VolumeIndex::TimeRange range : ranges) {
      range = {std::max(range.start_time_us, interval.start_time_us),
               std::min(range.end_time_us, interval.end_time_us - 1)};
      if (interval.name == name && range.start_time_us <= range.end_time_us) parts.push_back(range);
    }
  }
  return parts;
}

nlohmann::json FormatRanges(const std::vector<archive::VolumeIndex::TimeRange>& ranges) {
  nlohmann::json items = nlohmann::json::array();
  for (const auto& range : ranges)
    items.push_back({{"start_time", archive::FormatTime(range.start_time_us)},
                     {"end_time", archive::FormatTime(range.end_time_us)}});
  return items;
}

absl::Status MakeNoArchiveError() {
  return absl::FailedPreconditionError("the cluster has no archive; see --archive-dir and --archive-url");
}

}  // namespace

absl::Status MakeProgressError(const std::string& reason) {
  absl::Status status = absl::UnavailableError(reason);
  status.SetPayload(kProgressPayload, absl::Cord());
  return status;
}

bool IsProgressError(const absl::Status& status) { return status.GetPayload(kProgressPayload).has_value(); }

ArchiveManager::Archiver ArchiveManager::ChooseArchiver(const control::Assignment& assignment) {
  const int64_t now_ns = io::GetMonotonicNs();
  const Archiver& previous = archivers_[assignment.database_id];
  std::vector<std::string> names = ListCurrentCopies(nodes_, assignment);
  if (const auto position = std::ranges::find(names, previous.node_name); position != names.end()) {
    // A node may lack the credentials or the mount that this controller and the other nodes have.
    const auto lag = lags_.find(assignment.database_id);
    if (lag == lags_.end() || lag->second.error.empty() || lag->second.lag_ns < kMaxLagNs ||
        !catalog_status_.ok())
      return {previous.node_name, now_ns};
    if (now_ns - previous.success_time_ns < kMaxFailureNs)
      return {.node_name = previous.node_name,
              .current_time_ns = now_ns,
              .success_time_ns = previous.success_time_ns};
    return {names[(position - names.begin() + 1) % names.size()], now_ns};
  }
  // A change abandons the image in progress, so a short lag causes none.
  if (FindMember(assignment.members, previous.node_name) != nullptr && nodes_.IsUp(previous.node_name) &&
      (names.empty() || now_ns - previous.current_time_ns < kMaxLagNs))
    return previous;
  if (names.empty()) names.push_back(assignment.members[0].name);
  return {names[HashInteger(assignment.database_id) % names.size()], now_ns};
}

std::string ArchiveManager::ChooseReencryptingNode(const control::Assignment& assignment) const {
  std::vector<storage::Member> members = assignment.members;
  std::erase_if(members, [&](const storage::Member& member) { return !nodes_.IsUp(member.name); });
  return members.empty() ? "" : members[HashInteger(assignment.database_id) % members.size()].name;
}

bool ArchiveManager::WaitsForEntry(const DatabaseRecord& record) const {
  const control::DatabaseId id = record.assignment.database_id;
  if (catalog_.HasEntry(id)) return false;
  if (std::abs(environment_.GetClock().GetWallTimeUs() - record.create_time_us) < kMaxEntryDelayUs)
    return true;
  // The storage nodes may be able to write to an archive that fails or hangs for this controller.
  return entry_wait_times_ns_.contains(id) && catalog_status_.ok() &&
         environment_.GetClock().GetMonotonicNs() - catalog_.GetProgressTimeNs() < kMaxLagNs;
}

std::map<std::string, std::vector<storage::LogHold>> ArchiveManager::GroupHoldsByNode(
    const std::vector<storage::LogHold>& holds) const {
  std::map<std::string, std::vector<storage::LogHold>> holds_by_node;
  for (const storage::LogHold& hold : holds) {
    if (const DatabaseRecord* const record = store_.FindDatabase(hold.volume_id)) {
      for (const storage::Member& member : record->ListAllMembers())
        holds_by_node[member.name].push_back(hold);
    }
  }
  return holds_by_node;
}

storage::ClockSkew ArchiveManager::GetWriterSkew(const DatabaseRecord& record,
                                                 uint64_t previous_generation) const {
  storage::ClockSkew skew;
  const auto add_host = [&](const std::string& host) {
    // A slow round trip widens the range around zero, which shows no skew.
    const control::Heartbeat& heartbeat = nodes_.GetLastHeartbeat(host);
    if (heartbeat.min_clock_offset_us > storage::kClockToleranceUs)
      skew.Merge({.ahead_us = heartbeat.max_clock_offset_us});
    if (heartbeat.max_clock_offset_us < -storage::kClockToleranceUs)
      skew.Merge({.behind_us = -heartbeat.min_clock_offset_us});
  };
  add_host(record.host);
  if (record.assignment.generation != previous_generation) add_host(record.move_source_host);
  return skew;
}

void ArchiveManager::HoldUnreportedVolumes() {
  std::set<control::DatabaseId> held_ids;
  for (const auto* holds : {&holds_, &idle_holds_}) {
    for (const storage::LogHold& hold : *holds) held_ids.insert(hold.volume_id);
  }
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.archive_retention_seconds != 0 && record.state != DatabaseState::kPurging &&
        !held_ids.contains(id))
      holds_.push_back({id});
  }
}

void ArchiveManager::AssignTasks() {
  if (IsEnabled()) HoldUnreportedVolumes();
  auto holds_by_node = GroupHoldsByNode(std::exchange(holds_, {}));
  auto idle_holds_by_node = GroupHoldsByNode(std::exchange(idle_holds_, {}));
  const bool keeps_holds = std::exchange(holds_term_, store_.GetTerm()) != store_.GetTerm();
  const int64_t now_ns = environment_.GetClock().GetMonotonicNs();
  std::map<control::DatabaseId, std::optional<int64_t>> entry_wait_times_ns;
  std::map<control::DatabaseId, storage::ArchiveLag> lags;
  std::map<control::DatabaseId, Archiver> archivers;
  std::map<std::string, std::vector<storage::ArchiveTask>> tasks;
  std::map<std::string, std::vector<storage::VolumeId>> stopped_ids;
  const int64_t elapsed_ns = now_ns - std::exchange(lags_time_ns_, now_ns);
  if (keeps_holds) lags_.clear();  // They are from an earlier term.
  const int64_t confirmed_time_us = GetConfirmedTimeUs();
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state == DatabaseState::kCreating) entry_wait_times_ns[id] = std::nullopt;
    if (!IsEnabled()) continue;
    // The record may be from an etcd snapshot, with a shorter retention than the database has.
    const bool is_audited = store_.IsAudited(id);
    if (!NeedsArchiver(record)) {
      if (!is_audited && record.state == DatabaseState::kReady) holds_.push_back({id});
      // Until the catalog has been listed, any database may have objects.
      if (HasVolume(record) && (catalog_.HasEntry(id) || !catalog_.IsLoaded()))
        stopped_ids[ChooseReencryptingNode(record.assignment)].push_back(id);
      continue;
    }
    const storage::ClockSkew writer_skew = GetWriterSkew(record, archivers_[id].generation);
    archivers[id] = ChooseArchiver(record.assignment);
    archivers[id].generation = record.assignment.generation;
    // After the loss of the cluster, objects without an entry would make every name ambiguous.
    if (WaitsForEntry(record)) {
      const int64_t start_time_ns = entry_wait_times_ns_[id].value_or(now_ns);
      entry_wait_times_ns[id] = start_time_ns;
      lags[id] = {.volume_id = id, .lag_ns = now_ns - start_time_ns};
      holds_.push_back({id});
      continue;
    }
    const storage::ArchiveLag lag = lags_.contains(id) ? lags_.at(id) : storage::ArchiveLag();
    tasks[archivers[id].node_name].push_back(
        {id, record.create_time_us,
         is_audited ? record.archive_retention_seconds : kUnlimitedRetentionSeconds, listing_versions_[id],
         writer_skew, lag.lag_ns > 0 ? lag.lag_ns + elapsed_ns : 0, lag.error});
  }
  archivers_ = std::move(archivers);
  entry_wait_times_ns_ = std::move(entry_wait_times_ns);
  std::erase_if(listing_versions_, [&](const auto& item) { return !archivers_.contains(item.first); });

  std::vector<NodeRecord> nodes;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == control::NodeRole::kStorage) nodes.push_back(node);
  }
  io::ForEachConcurrently(nodes.size(), nodes.size(), [&](size_t index) {
    const NodeRecord& node = nodes[index];
    const storage::AssignArchiveTasksRequest request{location_.path,
                                                     std::move(tasks[node.name]),
                                                     environment_.GetClock().GetWallTimeUs(),
                                                     location_.s3,
                                                     std::move(holds_by_node[node.name]),
                                                     keeps_holds,
                                                     std::move(idle_holds_by_node[node.name]),
                                                     confirmed_time_us,
                                                     std::move(stopped_ids[node.name])};
    absl::StatusOr<storage::ArchiveReport> report;
    if (nodes_.IsUp(node.name)) report = nodes_.GetChannels().Call(node.address, request, kCallTimeoutNs);
    if (!report.ok()) {
      for (const storage::ArchiveTask& task : request.tasks) {
        lags[task.volume_id] = {task.volume_id, task.lag_ns, node.name + " does not answer"};
        holds_.push_back({task.volume_id});
      }
      return;
    }
    holds_.insert(holds_.end(), report->holds.begin(), report->holds.end());
    idle_holds_.insert(idle_holds_.end(), report->idle_holds.begin(), report->idle_holds.end());
    gap_count_ += report->new_gap_count;
    for (const storage::ArchiveLag& lag : report->lags) lags[lag.volume_id] = lag;
  });
  lags_ = std::move(lags);
}

int64_t ArchiveManager::GetConfirmedTimeUs() const {
  const int64_t now_us = environment_.GetClock().GetWallTimeUs();
  std::vector<int64_t> times_us;
  for (const auto& [name, node] : store_.GetNodes()) {
    // A node of an earlier release reports no time.
    if (const storage::NodeStatus* status = nodes_.FindStorageStatus(name);
        status != nullptr && nodes_.IsUp(name))
      times_us.push_back(status->wall_time_us != 0 ? status->wall_time_us : now_us);
  }
  std::ranges::sort(times_us);
  return times_us.empty() ? 0 : std::min(now_us, times_us[times_us.size() / 2]);
}

void ArchiveManager::SaveCatalog() {
  const absl::Status status = catalog_.SaveChanges(GetConfirmedTimeUs());
  for (const control::DatabaseId id : catalog_.TakeAddedIds()) RequestListing(id);
  if (std::exchange(catalog_status_, status).ok() && !status.ok())
    LogWarning("cannot update the archive's list of databases: {}", GetStatusMessage(status));
}

nlohmann::json ArchiveManager::DescribeLocation() const {
  nlohmann::json description = {{"archive", IsEnabled() ? nlohmann::json(location_.path) : nullptr}};
  if (!catalog_status_.ok()) description["archive_error"] = GetStatusMessage(catalog_status_);
  return description;
}

void ArchiveManager::AddSamples(std::vector<service::Sample>& samples) const {
  const auto behind_count = std::ranges::count_if(
      lags_, [](const auto& item) { return item.second.lag_ns > kMaxLagNs || !item.second.error.empty(); });
  if (store_.IsLeader())
    samples.push_back({"tusker_controller_archives_behind",
                       static_cast<double>(catalog_status_.ok() ? behind_count : std::ssize(archivers_))});
  samples.push_back({"tusker_controller_archive_gaps_total", static_cast<double>(gap_count_)});
  archive::AddS3Samples(samples);
}

std::string ArchiveManager::MakeJobKey(const std::string& request_key) const {
  // A job that began in another term may have seen no records.
  return fmt::format(
      "{} {}", store_.GetTerm(),
      request_key.empty() ? std::to_string(environment_.random.GenerateUint64()) : request_key);
}

absl::StatusOr<nlohmann::json> ArchiveManager::DescribeArchive(const std::string& name,
                                                               const TokenRecord& token,
                                                               const std::string& request_key) {
  if (!IsEnabled()) return MakeNoArchiveError();
  for (const std::string key = MakeJobKey(request_key);;) {
    auto poll = description_jobs_.PollJob(
        key, kDescriptionPollTimeoutNs,
        [this, name, token](const auto& backend) { return ReadDescription(backend, name, token); });
    if (poll.result.has_value()) return *std::move(poll.result);
    if (!poll.has_progressed) return absl::UnavailableError("the archive does not answer");
    if (!request_key.empty()) return MakeProgressError("the archive is being listed");
  }
}

absl::StatusOr<nlohmann::json> ArchiveManager::ReadDescription(
    const std::shared_ptr<archive::Backend>& backend, const std::string& name, const TokenRecord& token) {
  DatabaseReference reference = DatabaseReference::Parse(name);
  if (const DatabaseRecord* const record = store_.FindLiveDatabase(name))
    reference.id = record->assignment.database_id;
  catalog_.CreateIfNew().IgnoreError();  // The reads below fail too.
  const CatalogReader reader(environment_.GetClock(), store_, backend);
  TUSKER_ASSIGN_OR_RETURN(const CatalogReader::Source source,
                          reader.FindDatabase(reference, token, archive::kLatestTimeUs));
  const control::DatabaseId id = source.assignment.database_id;
  if (const DatabaseRecord* record = store_.FindDatabase(id);
      record != nullptr && NeedsArchiver(*record) && !archivers_.contains(id))
    archivers_[id] = ChooseArchiver(record->assignment);
  const auto own_ranges = ListRestorableRanges(backend, id);
  const auto ranges = own_ranges.ok() && name == reference.name
                          ? ListRangesOfName(backend, name, id, *own_ranges)
                          : own_ranges;
  absl::Status status = ranges.status();
  if (status.ok() && store_.FindDatabase(id) != nullptr) status = catalog_.CheckEntry(id);
  status.Update(catalog_status_);
  storage::ArchiveLag lag = lags_.contains(id) ? lags_.at(id) : storage::ArchiveLag();
  if (lag.error.empty()) lag.error = GetStatusMessage(status);
  nlohmann::json description = {{"restorable", nlohmann::json::array()}};
  if (archivers_.contains(id))
    description.update(
        {{"archive_node", archivers_.at(id).node_name}, {"archive_lag_seconds", lag.lag_ns / kSecond}});
  if (!lag.error.empty()) description["archive_error"] = lag.error;
  if (!ranges.ok()) return description;
  description["restorable"] = FormatRanges(*ranges);
  if (FormatRanges(*own_ranges) != description["restorable"])
    description["restorable_by_id"] = FormatRanges(*own_ranges);
  return description;
}

absl::StatusOr<ArchiveManager::TimeRanges> ArchiveManager::ListRestorableRanges(
    const std::shared_ptr<archive::Backend>& backend, control::DatabaseId id) {
  const archive::ObjectStore objects = archive::OpenVolumeStore(backend, id);
  TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index, archive::VolumeIndex::Load(objects));
  if (archivers_.contains(id)) TUSKER_RETURN_IF_ERROR(CheckObjects(id, objects, index).status());
  return index.ListRestorableRanges(objects);
}

absl::StatusOr<ArchiveManager::TimeRanges> ArchiveManager::ListRangesOfName(
    const std::shared_ptr<archive::Backend>& backend, const std::string& name, control::DatabaseId id,
    TimeRanges ranges) {
  const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(id);
  // A name that no other database has had finds this one at any time.
  if (record == nullptr || !catalog_.IsNameShared(name, id)) return ranges;
  const std::vector<NameInterval> history = GetNameHistory(*record);
  ranges = IntersectWithName(ranges, history, name);
  const DatabaseRecord* const replaced = store_.FindDatabaseOrTombstone(record->replaced_id);
  if (replaced == nullptr || history.empty() || history.front().name != name) return ranges;
  const control::DatabaseId replaced_id = record->replaced_id;
  TUSKER_ASSIGN_OR_RETURN(TimeRanges replaced_ranges, ListRestorableRanges(backend, replaced_id));
  TUSKER_ASSIGN_OR_RETURN(const TimeRanges earlier_ranges,
                          ListRangesOfName(backend, name, replaced_id, std::move(replaced_ranges)));
  ranges.insert(ranges.end(), earlier_ranges.begin(), earlier_ranges.end());
  std::ranges::sort(ranges, {}, &archive::VolumeIndex::TimeRange::start_time_us);
  return ranges;
}

absl::StatusOr<SeedPlan> ArchiveManager::PlanRestore(const RestoreRequest& request,
                                                     const std::string& request_key) {
  if (!IsEnabled()) return MakeNoArchiveError();
  const auto make_plan = [this, request](const auto& backend) -> absl::StatusOr<SeedPlan> {
    const auto get_archiver_state = [this](control::DatabaseId id) {
      const auto hold = std::ranges::find(holds_, id, &storage::LogHold::volume_id);
      return RestorePlanner::ArchiverState{hold != holds_.end() ? hold->archived_lsn : 0,
                                           lags_.contains(id) ? lags_.at(id).error : ""};
    };
    catalog_.CreateIfNew().IgnoreError();  // The reads below fail too.
    TUSKER_ASSIGN_OR_RETURN(SeedPlan plan, RestorePlanner(environment_.GetClock(), store_, nodes_, location_,
                                                          data_keys_, backend, get_archiver_state)
                                               .PlanRestore(request.name, request.token, request.time_us));
    plan.replaced_id = request.replaced_id;
    // NAME.ID also names a lost database that is itself to be replaced. A snapshot of etcd may lack its
    // record.
    const DatabaseReference reference = DatabaseReference::Parse(request.name);
    if (request.replaced_id != 0 && reference.id && plan.settings.database_name != reference.name &&
        store_.FindDatabaseOrTombstone(*reference.id) == nullptr && !catalog_.IsPurged(*reference.id)) {
      return absl::FailedPreconditionError(fmt::format(
          "\"{0}\" is now another database; {1} was last named \"{2}\", and etcd has no record of it, so "
          "restore it with --to {2}",
          reference.name, request.name, plan.settings.database_name));
    }
    return plan;
  };
  const int64_t term = store_.GetTerm();
  for (const std::string key = MakeJobKey(request_key);;) {
    auto result = restore_jobs_.PollJob(key, kRestorePollTimeoutNs, make_plan).result;
    if (term != store_.GetTerm()) return MakeNotLeaderError();
    if (!result.has_value() && request_key.empty()) continue;
    if (!result.has_value()) return MakeProgressError("the archive is being read, or is catching up");
    const absl::Status& status = result->status();
    // These are the request's fault. Any other is final too, because the job has waited for an outage.
    if (status.ok() || absl::IsInvalidArgument(status) || absl::IsNotFound(status) ||
        absl::IsPermissionDenied(status))
      return *std::move(result);
    return absl::FailedPreconditionError(status.message());
  }
}

bool ArchiveManager::HasArchive(const DatabaseRecord& record) const {
  return NeedsArchiver(record) || (HasVolume(record) && catalog_.HasEntry(record.assignment.database_id));
}

absl::Status ArchiveManager::AnnounceRecovery(const DatabaseRecord& record,
                                              const archive::RecoveryMarker& marker) {
  if (!IsEnabled()) return absl::OkStatus();
  const int64_t deadline_ns = io::GetMonotonicNs() + kRecoveryMarkerTimeoutNs;
  while (!NeedsArchiver(record) && !catalog_.IsLoaded()) {
    if (io::GetMonotonicNs() >= deadline_ns)
      return absl::DeadlineExceededError("the archive's databases cannot be listed");
    io::SleepFor(kRecoveryMarkerRetryNs);
  }
  if (!HasArchive(record)) return absl::OkStatus();
  struct Write {
    absl::Status status = absl::DeadlineExceededError("the archive does not answer");
    bool is_abandoned = false;
    io::Event finished;
  };
  const auto write = std::make_shared<Write>();
  environment_.loop.SpawnFiber([write,
                                objects = archive::OpenVolumeStore(backend_, record.assignment.database_id),
                                name = marker.FormatName()] {
    // A new archive has no catalog until the leader's first SaveCatalog.
    while (absl::IsNotFound(write->status = objects.WriteObject(name, "")) && !write->is_abandoned)
      io::SleepFor(kRecoveryMarkerRetryNs);
    write->finished.Set();
    // A marker without a recovery only makes a restore ask for the time of the archive's end.
    if (write->is_abandoned || !write->status.ok()) objects.RemoveObject(name).IgnoreError();
  });
  write->is_abandoned = !write->finished.WaitUntil(deadline_ns);
  return write->status;
}

void ArchiveManager::WithdrawRecovery(control::DatabaseId id, const archive::RecoveryMarker& marker) {
  environment_.loop.SpawnFiber([objects = archive::OpenVolumeStore(backend_, id),
                                name = marker.FormatName()] { objects.RemoveObject(name).IgnoreError(); });
}

void ArchiveManager::MarkRecoveries() {
  std::erase_if(marked_recoveries_, [&](const auto& item) { return !store_.FindDatabase(item.first); });
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.recovery_history.has_value() && HasArchive(record)) ids.push_back(id);
  }
  // The next call tries again, and the archivers report an archive that fails.
  for (const control::DatabaseId id : ids) MarkRecovery(id).IgnoreError();
}

absl::Status ArchiveManager::MarkRecovery(control::DatabaseId id) {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  // A record from an etcd snapshot may have the outcome of an earlier recovery.
  if (record == nullptr || !record->recovery_history.has_value() ||
      (!record->IsRecoveryOutcomeUnknown() && !store_.IsAudited(id)))
    return absl::OkStatus();
  const storage::History history = *record->recovery_history;
  const bool is_outcome_known = !history.empty();
  if (marked_recoveries_.contains(id) && marked_recoveries_.at(id) == is_outcome_known)
    return absl::OkStatus();
  marked_recoveries_.erase(id);
  const archive::ObjectStore objects = archive::OpenVolumeStore(backend_, id);
  const uint64_t nonce = environment_.random.GenerateUint64();
  if (!is_outcome_known) {
    TUSKER_RETURN_IF_ERROR(objects.WriteObject(archive::RecoveryMarker{nonce}.FormatName(), ""));
  } else {
    TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index, archive::VolumeIndex::Load(objects));
    const archive::Position end = index.GetEnd();
    const storage::Epoch& epoch = history.back().epoch;
    // `history` says nothing about later epochs.
    if (std::pair(end.generation, end.counter) < std::pair(epoch.generation, epoch.counter) &&
        archive::IsAbandoned(end, history) && index.GetAbandonedEnd() < end)
      TUSKER_RETURN_IF_ERROR(objects.WriteObject(archive::AbandonmentMarker{end, nonce}.FormatName(), ""));
    for (const std::string& name : index.GetNames()) {
      if (archive::RecoveryMarker::ParseName(name)) TUSKER_RETURN_IF_ERROR(objects.RemoveObject(name));
    }
  }
  marked_recoveries_[id] = is_outcome_known;
  return absl::OkStatus();
}

void ArchiveManager::RequestListing(control::DatabaseId id) {
  listing_versions_[id] = environment_.random.GenerateUint64();
}

absl::StatusOr<bool> ArchiveManager::CheckObjects(control::DatabaseId id, const archive::ObjectStore& objects,
                                                  const archive::VolumeIndex& index) {
  bool is_whole = false;
  if (const std::optional<archive::ImageObject> image = index.FindBaseImage()) {
    TUSKER_ASSIGN_OR_RETURN(is_whole, index.HasWholeImage(objects, *image));
  }
  // An idle archiver takes long to notice a loss by itself.
  if (!is_whole || index.GetEnd() < index.GetKnownEnd()) RequestListing(id);
  return is_whole;
}

absl::Status ArchiveManager::PreparePurge(const DatabaseRecord& record) {
  const control::DatabaseId id = record.assignment.database_id;
  const archive::ObjectStore objects = archive::OpenVolumeStore(backend_, id);
  const auto index = archive::VolumeIndex::Load(objects);
  if (!index.ok()) return absl::UnavailableError(index.status().message());
  // A restore of etcd can list a purged database again, and a node that missed the purge still has its copy.
  if (catalog_.IsPurged(id)) return absl::OkStatus();
  // Missing copies alone may be unmounted disks, and an empty archive may never have been reachable. Enough
  // copies may have later commits, if their nodes missed the earlier purge.
  const absl::StatusOr<bool> has_expired = catalog_.HasExpired(id);
  if (!has_expired.ok()) return absl::UnavailableError(has_expired.status().message());
  const bool was_purged = index->FindPurgeEnd(0).has_value() || *has_expired;
  if (was_purged && CountPossibleCopies(store_, nodes_, record) < storage::kReadQuorum)
    return absl::OkStatus();
  if (record.needs_fencing) return absl::UnavailableError("too few of its storage nodes can open the volume");
  TUSKER_ASSIGN_OR_RETURN(const archive::Position volume_end, ReadVolumeEnd(nodes_, record));
  const absl::StatusOr<bool> is_whole = CheckObjects(id, objects, *index);
  if (!is_whole.ok()) return absl::UnavailableError(is_whole.status().message());
  if (!*is_whole || index->GetEnd() < volume_end) {
    if (lags_.contains(id) && !lags_.at(id).error.empty()) return absl::UnavailableError(lags_.at(id).error);
    return absl::FailedPreconditionError("the archive is behind");
  }
  // Until a purge is requested, an undrop can still lead to more commits.
  if (record.purge_request_time_us == 0) return absl::OkStatus();
  // A purge may be meant to free a full disk, so it does not depend on the marker.
  objects.WriteObject(archive::PurgeMarker{volume_end, archive::kLatestTimeUs}.FormatName(), "")
      .IgnoreError();
  return absl::OkStatus();
}

}  // namespace tusker::controller
