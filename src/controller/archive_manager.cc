#include "controller/archive_manager.h"

#include "archive/restore_point.h"
#include "common/checksum.h"
#include "common/log.h"
#include "controller/clone_plan.h"
#include "controller/copy_health.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr int64_t kCallTimeoutNs = 2 * kSecond;
constexpr int64_t kMaxLagNs = 10 * kSecond;
constexpr int64_t kArchiveWaitTimeoutNs = 12 * kSecond;
constexpr int64_t kPollIntervalNs = 250 * kMillisecond;

}  // namespace

ArchiveManager::Archiver ArchiveManager::ChooseArchiver(const control::Assignment& assignment) {
  const int64_t now_ns = io::GetMonotonicNs();
  const Archiver& previous = archivers_[assignment.database_id];
  std::vector<std::string> names = ListCurrentCopies(nodes_, assignment);
  if (std::ranges::count(names, previous.node_name) > 0) return {previous.node_name, now_ns};
  // A change abandons the image in progress, so a short lag causes none.
  if (nodes_.IsUp(previous.node_name) && (names.empty() || now_ns - previous.current_time_ns < kMaxLagNs))
    return previous;
  if (names.empty()) names.push_back(assignment.members[0].name);
  return {names[HashInteger(assignment.database_id) % names.size()], now_ns};
}

void ArchiveManager::AssignTasks() {
  std::map<control::DatabaseId, Archiver> archivers;
  std::map<std::string, std::vector<storage::ArchiveTask>> tasks;
  for (const auto& [id, record] : store_.GetDatabases()) {
    const bool has_volume = record.state == DatabaseState::kReady || record.state == DatabaseState::kDropped;
    if (!has_volume || record.archive_retention_seconds == 0) continue;
    archivers[id] = ChooseArchiver(record.assignment);
    tasks[archivers[id].node_name].push_back({id, record.create_time_us, record.archive_retention_seconds});
  }
  archivers_ = std::move(archivers);

  std::vector<NodeRecord> nodes;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == control::NodeRole::kStorage) nodes.push_back(node);
  }
  std::map<control::DatabaseId, storage::ArchiveLag> lags;
  io::ForEachConcurrently(nodes.size(), nodes.size(), [&](size_t index) {
    const NodeRecord& node = nodes[index];
    const storage::AssignArchiveTasksRequest request{directory_, std::move(tasks[node.name])};
    absl::StatusOr<storage::ArchiveReport> report;
    if (nodes_.IsUp(node.name)) report = nodes_.GetChannels().Call(node.address, request, kCallTimeoutNs);
    if (!report.ok()) {
      for (const storage::ArchiveTask& task : request.tasks)
        lags[task.volume_id].error = node.name + " does not answer";
      return;
    }
    gap_count_ += report->new_gap_count;
    for (const storage::ArchiveLag& lag : report->lags) lags[lag.volume_id] = lag;
  });
  lags_ = std::move(lags);
}

void ArchiveManager::SaveCatalog() {
  const absl::Status status = catalog_.SaveChanges();
  if (std::exchange(catalog_status_, status).ok() && !status.ok())
    LogWarning("cannot update the archive's list of databases: {}", GetStatusMessage(status));
}

void ArchiveManager::AddSamples(std::vector<service::Sample>& samples) const {
  const auto behind_count = std::ranges::count_if(
      lags_, [](const auto& item) { return item.second.lag_ns > kMaxLagNs || !item.second.error.empty(); });
  samples.push_back({"tusker_controller_archives_behind",
                     static_cast<double>(catalog_status_.ok() ? behind_count : std::ssize(archivers_))});
  samples.push_back({"tusker_controller_archive_gaps_total", static_cast<double>(gap_count_)});
}

absl::StatusOr<control::Assignment> ArchiveManager::FindDatabase(const std::string& name,
                                                                 int64_t time_us) const {
  if (!IsEnabled()) return absl::FailedPreconditionError("the cluster has no archive; see --archive-dir");
  return catalog_.FindDatabase(DatabaseReference::Parse(name), time_us);
}

absl::StatusOr<nlohmann::json> ArchiveManager::DescribeArchive(const std::string& name) const {
  TUSKER_ASSIGN_OR_RETURN(const control::Assignment source, FindDatabase(name, archive::kLatestTimeUs));
  const control::DatabaseId id = source.database_id;
  const auto index = archive::VolumeIndex::Load(archive::OpenVolumeStore(environment_.disk, directory_, id));
  storage::ArchiveLag lag = lags_.contains(id) ? lags_.at(id) : storage::ArchiveLag();
  if (lag.error.empty()) lag.error = GetStatusMessage(index.ok() ? catalog_status_ : index.status());
  nlohmann::json description = {{"restorable", nlohmann::json::array()}};
  if (archivers_.contains(id))
    description.update(
        {{"archive_node", archivers_.at(id).node_name}, {"archive_lag_seconds", lag.lag_ns / kSecond}});
  if (!lag.error.empty()) description["archive_error"] = lag.error;
  if (!index.ok()) return description;
  for (const auto& range : index->ListTimeRanges()) {
    description["restorable"].push_back({{"start_time", archive::FormatTime(range.start_time_us)},
                                         {"end_time", archive::FormatTime(range.end_time_us)}});
  }
  return description;
}

bool ArchiveManager::HasWholeLog(const DatabaseRecord& record) const {
  const auto volume_end = FindVolumeEnd(nodes_, record);
  if (!volume_end.ok()) return false;
  const auto index = archive::VolumeIndex::Load(
      archive::OpenVolumeStore(environment_.disk, directory_, record.assignment.database_id));
  return index.ok() && index->GetEnd() >= *volume_end && !index->GetImages().empty();
}

absl::StatusOr<SeedPlan> ArchiveManager::PlanRestore(const std::string& name, int64_t time_us) const {
  if (time_us != archive::kLatestTimeUs && time_us > environment_.GetClock().GetWallTimeUs())
    return absl::InvalidArgumentError(archive::FormatTime(time_us) + " is in the future");
  TUSKER_ASSIGN_OR_RETURN(const control::Assignment source, FindDatabase(name, time_us));
  // A purge ends when its last commits are archived.
  for (const int64_t deadline_ns = io::GetMonotonicNs() + kArchiveWaitTimeoutNs;
       time_us == archive::kLatestTimeUs && io::GetMonotonicNs() < deadline_ns;
       io::SleepFor(kPollIntervalNs)) {
    const DatabaseRecord* const record = store_.FindDatabase(source.database_id);
    if (record == nullptr || record->state != DatabaseState::kDropped || record->purge_request_time_us == 0)
      break;
  }
  const archive::ObjectStore objects =
      archive::OpenVolumeStore(environment_.disk, directory_, source.database_id);
  auto point = archive::FindRestorePoint(objects, time_us, std::nullopt);
  if (const DatabaseRecord* record = store_.FindDatabase(source.database_id);
      absl::IsOutOfRange(point.status()) && record != nullptr && record->state != DatabaseState::kPurging) {
    // No archived commit follows that time, so the volume must show that the archive lacks none.
    const auto volume_end = FindVolumeEnd(nodes_, DatabaseRecord(*record));
    for (const int64_t deadline_ns = io::GetMonotonicNs() + kArchiveWaitTimeoutNs; volume_end.ok();
         io::SleepFor(kPollIntervalNs)) {
      const auto index = archive::VolumeIndex::Load(objects);
      if (index.ok() && (index->GetEnd() < *volume_end || index->GetImages().empty()) &&
          io::GetMonotonicNs() < deadline_ns)
        continue;
      point = archive::FindRestorePoint(objects, time_us, *volume_end);
      break;
    }
  }
  if (!point.ok()) return absl::FailedPreconditionError(point.status().message());
  const std::string image_name = point->image.FormatName();
  const auto manifest = objects.ReadStruct<archive::Manifest>(image_name);
  if (!manifest.ok()) return absl::FailedPreconditionError(manifest.status().message());
  return SeedPlan{source,
                  {source.database_id,
                   manifest->lineage_id,
                   manifest->redo_version,
                   point->image.start.lsn,
                   {},
                   directory_,
                   image_name,
                   point->end_lsn},
                  manifest->stored_bytes};
}

}  // namespace tusker::controller
