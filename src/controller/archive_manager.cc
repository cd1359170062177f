#include "controller/archive_manager.h"

#include "archive/s3/s3_client.h"
#include "common/checksum.h"
#include "common/log.h"
#include "controller/copy_health.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr int64_t kCallTimeoutNs = 2 * kSecond;
constexpr int64_t kMaxLagNs = 10 * kSecond;
constexpr int64_t kArchiveWaitTimeoutNs = 12 * kSecond;
constexpr int64_t kMaxEntryDelayUs = 3 * kSecond / kMicrosecond;
constexpr int64_t kPollIntervalNs = 250 * kMillisecond;

bool NeedsArchiver(const DatabaseRecord& record) {
  const bool has_volume = record.state == DatabaseState::kReady || record.state == DatabaseState::kDropped;
  return has_volume && record.archive_retention_seconds != 0;
}

}  // namespace

ArchiveManager::Archiver ArchiveManager::ChooseArchiver(const control::Assignment& assignment) {
  const int64_t now_ns = io::GetMonotonicNs();
  const Archiver& previous = archivers_[assignment.database_id];
  std::vector<std::string> names = ListCurrentCopies(nodes_, assignment);
  if (std::ranges::count(names, previous.node_name) > 0) return {previous.node_name, now_ns};
  // A change abandons the image in progress, so a short lag causes none.
  if (FindMember(assignment.members, previous.node_name) != nullptr && nodes_.IsUp(previous.node_name) &&
      (names.empty() || now_ns - previous.current_time_ns < kMaxLagNs))
    return previous;
  if (names.empty()) names.push_back(assignment.members[0].name);
  return {names[HashInteger(assignment.database_id) % names.size()], now_ns};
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

std::map<std::string, std::vector<storage::LogHold>> ArchiveManager::GroupHoldsByNode() const {
  std::map<std::string, std::vector<storage::LogHold>> holds_by_node;
  for (const storage::LogHold& hold : holds_) {
    if (const DatabaseRecord* const record = store_.FindDatabase(hold.volume_id)) {
      for (const storage::Member& member : record->ListAllMembers())
        holds_by_node[member.name].push_back(hold);
    }
  }
  return holds_by_node;
}

void ArchiveManager::AssignTasks() {
  auto holds_by_node = GroupHoldsByNode();
  holds_.clear();
  const bool keeps_holds = std::exchange(holds_term_, store_.GetTerm()) != store_.GetTerm();
  const int64_t now_ns = environment_.GetClock().GetMonotonicNs();
  std::map<control::DatabaseId, std::optional<int64_t>> entry_wait_times_ns;
  std::map<control::DatabaseId, storage::ArchiveLag> lags;
  std::map<control::DatabaseId, Archiver> archivers;
  std::map<std::string, std::vector<storage::ArchiveTask>> tasks;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state == DatabaseState::kCreating) entry_wait_times_ns[id] = std::nullopt;
    if (!IsEnabled() || !NeedsArchiver(record)) continue;
    archivers[id] = ChooseArchiver(record.assignment);
    // After the loss of the cluster, objects without an entry would make every name ambiguous.
    if (WaitsForEntry(record)) {
      const int64_t start_time_ns = entry_wait_times_ns_[id].value_or(now_ns);
      entry_wait_times_ns[id] = start_time_ns;
      lags[id] = {.volume_id = id, .lag_ns = now_ns - start_time_ns};
      holds_.push_back({id});
      continue;
    }
    tasks[archivers[id].node_name].push_back(
        {id, record.create_time_us, record.archive_retention_seconds, listing_versions_[id]});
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
    const storage::AssignArchiveTasksRequest request{
        location_.path, std::move(tasks[node.name]),         environment_.GetClock().GetWallTimeUs(),
        location_.s3,   std::move(holds_by_node[node.name]), keeps_holds};
    absl::StatusOr<storage::ArchiveReport> report;
    if (nodes_.IsUp(node.name)) report = nodes_.GetChannels().Call(node.address, request, kCallTimeoutNs);
    if (!report.ok()) {
      for (const storage::ArchiveTask& task : request.tasks) {
        lags[task.volume_id].error = node.name + " does not answer";
        holds_.push_back({task.volume_id});
      }
      return;
    }
    holds_.insert(holds_.end(), report->holds.begin(), report->holds.end());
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

absl::StatusOr<ArchiveCatalog::Source> ArchiveManager::FindDatabase(const std::string& name,
                                                                    const TokenRecord& token,
                                                                    int64_t time_us) const {
  if (!IsEnabled())
    return absl::FailedPreconditionError("the cluster has no archive; see --archive-dir and --archive-url");
  return catalog_.FindDatabase(DatabaseReference::Parse(name), token, time_us);
}

absl::StatusOr<nlohmann::json> ArchiveManager::DescribeArchive(const std::string& name,
                                                               const TokenRecord& token) {
  const DatabaseRecord* const live_record = store_.FindLiveDatabase(name);
  const std::string reference =
      live_record != nullptr ? FormatQualifiedName(name, live_record->assignment.database_id) : name;
  TUSKER_ASSIGN_OR_RETURN(const ArchiveCatalog::Source source,
                          FindDatabase(reference, token, archive::kLatestTimeUs));
  const control::DatabaseId id = source.assignment.database_id;
  const auto index = archive::VolumeIndex::Load(archive::OpenVolumeStore(backend_, id));
  storage::ArchiveLag lag = lags_.contains(id) ? lags_.at(id) : storage::ArchiveLag();
  if (lag.error.empty()) lag.error = GetStatusMessage(index.ok() ? catalog_status_ : index.status());
  nlohmann::json description = {{"restorable", nlohmann::json::array()}};
  if (const DatabaseRecord* record = store_.FindDatabase(id);
      record != nullptr && NeedsArchiver(*record) && !archivers_.contains(id))
    archivers_[id] = ChooseArchiver(record->assignment);
  if (archivers_.contains(id))
    description.update(
        {{"archive_node", archivers_.at(id).node_name}, {"archive_lag_seconds", lag.lag_ns / kSecond}});
  if (!lag.error.empty()) description["archive_error"] = lag.error;
  if (!index.ok()) return description;
  if (archivers_.contains(id)) CheckObjects(id, *index);
  for (const auto& range : index->ListTimeRanges()) {
    description["restorable"].push_back({{"start_time", archive::FormatTime(range.start_time_us)},
                                         {"end_time", archive::FormatTime(range.end_time_us)}});
  }
  return description;
}

void ArchiveManager::RequestListing(control::DatabaseId id) {
  listing_versions_[id] = environment_.random.GenerateUint64();
}

bool ArchiveManager::CheckObjects(control::DatabaseId id, const archive::VolumeIndex& index) {
  const std::optional<archive::ImageObject> image = index.FindBaseImage();
  const bool is_whole = image.has_value() &&
                        index.HasWholeImage(archive::OpenVolumeStore(backend_, id), *image).value_or(false);
  // An idle archiver does not notice a loss by itself.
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
  const bool was_purged = index->FindPurgeEnd(0).has_value() || catalog_.HasExpired(id);
  if (was_purged && CountPossibleCopies(store_, nodes_, record) < storage::kReadQuorum)
    return absl::OkStatus();
  if (record.needs_fencing) return absl::UnavailableError("too few of its storage nodes can open the volume");
  TUSKER_ASSIGN_OR_RETURN(const archive::Position volume_end, ReadVolumeEnd(nodes_, record));
  if (!CheckObjects(id, *index) || index->GetEnd() < volume_end) {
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

Abandonment ArchiveManager::FindAbandonment(control::DatabaseId id,
                                            const archive::RestorePoint& latest_point) const {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  if (latest_point.is_abandoned) return Abandonment::kCertain;
  if (record == nullptr) return Abandonment::kNone;
  return controller::FindAbandonment(nodes_, DatabaseRecord(*record), latest_point.end);
}

std::optional<archive::Position> ArchiveManager::WaitForArchive(control::DatabaseId id) const {
  const int64_t deadline_ns = io::GetMonotonicNs() + kArchiveWaitTimeoutNs;
  const DatabaseRecord* record = store_.FindDatabase(id);
  // A purge itself waits for the archive.
  for (; record != nullptr && record->state == DatabaseState::kDropped &&
         (record->needs_fencing || record->purge_request_time_us != 0) && io::GetMonotonicNs() < deadline_ns;
       record = store_.FindDatabase(id)) {
    io::SleepFor(kPollIntervalNs);
  }
  if (record == nullptr || record->state == DatabaseState::kPurging) return std::nullopt;
  const bool is_archived = record->archive_retention_seconds != 0;
  const auto volume_end = FindVolumeEnd(nodes_, DatabaseRecord(*record));
  if (!volume_end.ok()) return std::nullopt;
  for (const int64_t log_deadline_ns =
           std::min(io::GetMonotonicNs() + kArchiveWaitTimeoutNs, deadline_ns + kArchiveWaitTimeoutNs);
       is_archived && io::GetMonotonicNs() < log_deadline_ns; io::SleepFor(kPollIntervalNs)) {
    const auto index = archive::VolumeIndex::Load(archive::OpenVolumeStore(backend_, id));
    if (!index.ok() ||
        (index->GetEnd() >= *volume_end && !index->GetImages().empty() && !index->FindOpenGap()))
      break;
  }
  return *volume_end;
}

absl::StatusOr<std::optional<control::DatabaseId>> ArchiveManager::FindServingPredecessor(
    const ArchiveCatalog::Source& source, const std::string& name, int64_t time_us) const {
  if (source.name_history.empty()) return std::nullopt;
  const auto& [first_name, swap_time_us, end_time_us] = source.name_history.front();
  if (first_name != name || time_us < swap_time_us || time_us >= end_time_us) return std::nullopt;
  // The caller authorizes the result. A refusal here would select the wrong database.
  const auto predecessor = FindDatabase(name, TokenRecord(), swap_time_us - 1);
  if (absl::IsUnavailable(predecessor.status())) return predecessor.status();
  if (!predecessor.ok()) return std::nullopt;
  const std::vector<NameInterval>& history = predecessor->name_history;
  const auto interval = std::ranges::find(history, swap_time_us, &NameInterval::end_time_us);
  if (interval == history.end()) return std::nullopt;
  const int64_t undrop_time_us = interval + 1 != history.end() ? (interval + 1)->start_time_us : INT64_MAX;
  const control::DatabaseId id = predecessor->assignment.database_id;
  WaitForArchive(id);
  TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index,
                          archive::VolumeIndex::Load(archive::OpenVolumeStore(backend_, id)));
  return index.HasCommitBetween(time_us, undrop_time_us) ? std::optional(id) : std::nullopt;
}

absl::StatusOr<SeedPlan> ArchiveManager::PlanRestore(const std::string& name, const TokenRecord& token,
                                                     int64_t time_us) const {
  const bool is_latest = time_us == archive::kLatestTimeUs;
  if (!is_latest && time_us > environment_.GetClock().GetWallTimeUs())
    return absl::InvalidArgumentError(archive::FormatTime(time_us) + " is in the future");
  TUSKER_ASSIGN_OR_RETURN(const ArchiveCatalog::Source found, FindDatabase(name, token, time_us));
  const control::Assignment& source = found.assignment;
  const archive::ObjectStore objects = archive::OpenVolumeStore(backend_, source.database_id, data_keys_);
  const DatabaseRecord* const record = store_.FindDatabase(source.database_id);
  const bool has_record = record != nullptr;
  const bool is_dropped = has_record && record->state == DatabaseState::kDropped;
  auto point = archive::FindRestorePoint(objects, time_us, std::nullopt);
  const auto find_abandonment = [&] {
    return is_latest && point.ok() ? FindAbandonment(source.database_id, *point) : Abandonment::kNone;
  };
  Abandonment abandonment = find_abandonment();
  std::optional<archive::Position> volume_end;
  // If no archived commit follows the time, the volume must show that the archive lacks none.
  if ((has_record && (abandonment != Abandonment::kNone || absl::IsOutOfRange(point.status()))) ||
      (is_latest && is_dropped)) {
    const std::optional<archive::Position> abandoned_end =
        abandonment == Abandonment::kCertain ? std::optional(point->end) : std::nullopt;
    volume_end = WaitForArchive(source.database_id);
    point = archive::FindRestorePoint(objects, time_us, is_latest ? std::nullopt : volume_end);
    abandonment = point.ok() && point->end == abandoned_end ? Abandonment::kCertain : find_abandonment();
  }
  if (!point.ok()) return absl::FailedPreconditionError(point.status().message());
  if (point->precedes_first_commit) {
    TUSKER_ASSIGN_OR_RETURN(const auto predecessor_id, FindServingPredecessor(found, name, time_us));
    if (predecessor_id) return PlanRestore(FormatQualifiedName(name, *predecessor_id), token, time_us);
  }
  if (abandonment == Abandonment::kUnknown) {
    return absl::FailedPreconditionError(fmt::format(
        "\"db recover\" may have abandoned the commits that the archive ends in, and too few of the "
        "database's "
        "storage nodes answer to show that; start them, or restore the end of the archive with --at {}",
        archive::FormatTime(point->time_us)));
  }
  if (abandonment == Abandonment::kCertain) {
    return absl::FailedPreconditionError(
        fmt::format("the archive ends in commits that \"db recover\" abandoned, and has no image of the "
                    "recovered database yet; "
                    "retry later, or restore the abandoned commits with --at {}",
                    archive::FormatTime(point->time_us)));
  }
  // A restore of a dropped database is expected to have its last commit, so that needs a proof.
  const bool may_lack_commits = volume_end.has_value()
                                    ? point->end < *volume_end
                                    : (is_dropped || found.is_purged) && !point->reaches_purge_end;
  const std::string image_name = point->image.FormatName();
  const auto manifest = objects.ReadStruct<archive::Manifest>(image_name);
  if (!manifest.ok()) return absl::FailedPreconditionError(manifest.status().message());
  return SeedPlan{source,
                  {source.database_id,
                   manifest->lineage_id,
                   manifest->redo_version,
                   point->image.start.lsn,
                   {},
                   location_.path,
                   image_name,
                   point->end_lsn,
                   {},
                   location_.s3},
                  manifest->stored_bytes,
                  RestoredMoment{point->time_us, point->precedes_gap || (is_latest && may_lack_commits)}};
}

}  // namespace tusker::controller
