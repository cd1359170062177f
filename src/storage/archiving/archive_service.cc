#include "storage/archiving/archive_service.h"

namespace tusker::storage {
namespace {

constexpr int64_t kFirstImagePollTimeoutNs = 15 * kSecond;
// By then, the node that takes over an archive counts it, or its database has an error.
constexpr int64_t kHandoverNs = 5 * kSecond;
constexpr int64_t kCheckIntervalNs = 10 * kSecond;

}  // namespace

ArchiveReport ArchiveService::AssignTasks(const AssignArchiveTasksRequest& request) {
  ArchiveReport report{.new_gap_count = std::exchange(resources_.new_gap_count, 0)};
  if (request.wall_time_us != 0)
    resources_.controller_clock_offset_us =
        request.wall_time_us - resources_.context.fibers.GetNowNs() / kMicrosecond;
  resources_.confirmed_time_us = request.confirmed_time_us;
  auto old_archivers = std::exchange(archivers_, {});
  const ArchiveLocation location{request.archive_path, request.s3};
  const bool is_same_location = std::exchange(task_location_, location) == location;
  for (const ArchiveTask& task : request.tasks) {
    std::shared_ptr<VolumeArchiver>& archiver = archivers_[task.volume_id];
    if (is_same_location) archiver = std::move(old_archivers[task.volume_id]);
    if (archiver == nullptr)
      archiver = std::make_shared<VolumeArchiver>(resources_, GetBackend(location), task);
    archiver->SetTask(task);
    if (ArchiveLag lag = archiver->GetLag(); lag.lag_ns > 0 || !lag.error.empty())
      report.lags.push_back(std::move(lag));
    (archiver->IsIdle() ? report.idle_holds : report.holds).push_back(archiver->GetHold());
  }
  for (const auto& [volume_id, archiver] : old_archivers) {
    if (archiver == nullptr) continue;
    if (archiver->NeedsImageWithKey())
      handover_deadline_ns_ = resources_.context.fibers.GetNowNs() + kHandoverNs;
    archiver->Cancel();
  }
  if (!is_same_location) reencrypters_.clear();
  if (resources_.context.options.data_keys.GetCurrentId() != 0)
    AssignStoppedVolumes(request.stopped_volume_ids, report);
  has_tasks_ = true;
  RetentionResources& retention = resources_.context.retention;
  if (!request.keeps_holds) {
    retention.archived_lsns.clear();
    for (const LogHold& hold : request.holds) retention.archived_lsns[hold.volume_id] = hold.archived_lsn;
    retention.idle_archived_lsns.clear();
    for (const LogHold& hold : request.idle_holds)
      retention.idle_archived_lsns[hold.volume_id] = hold.archived_lsn;
    retention.startup_hold_deadline_ns = 0;
    // The controller may have made this list before their creation.
    for (const VolumeId volume_id : std::exchange(new_volume_ids_, {})) {
      if (!retention.FindArchivedLsn(volume_id).has_value()) retention.archived_lsns[volume_id] = 0;
    }
  }
  UpdateOwnHolds();
  if (!archivers_.empty()) StartPolling();
  return report;
}

void ArchiveService::HoldNewVolume(VolumeId volume_id) {
  new_volume_ids_.insert(volume_id);
  resources_.context.retention.archived_lsns.emplace(volume_id, 0);
}

void ArchiveService::AssignStoppedVolumes(const std::vector<VolumeId>& volume_ids, ArchiveReport& report) {
  auto old_reencrypters = std::exchange(reencrypters_, {});
  for (const VolumeId volume_id : volume_ids) {
    auto& reencrypter = reencrypters_[volume_id] = std::move(old_reencrypters[volume_id]);
    if (reencrypter == nullptr)
      reencrypter = std::make_shared<ArchiveReencrypter>(resources_, GetBackend(task_location_), volume_id);
    reencrypter->Advance();
    if (!reencrypter->GetStatus().ok())
      report.lags.push_back({.volume_id = volume_id, .error = GetStatusMessage(reencrypter->GetStatus())});
  }
  for (const auto& [volume_id, reencrypter] : old_reencrypters) {
    if (reencrypter != nullptr && !reencrypter->IsComplete())
      handover_deadline_ns_ = resources_.context.fibers.GetNowNs() + kHandoverNs;
  }
}

std::shared_ptr<archive::Backend> ArchiveService::GetBackend(const ArchiveLocation& location) {
  if (std::exchange(backend_location_, location) != location || backend_ == nullptr)
    backend_ = archive::OpenBackend(resources_.context.environment.disk, location);
  return backend_;
}

void ArchiveService::UpdateOwnHolds() {
  RetentionResources& retention = resources_.context.retention;
  for (const auto& [volume_id, archiver] : archivers_) {
    retention.archived_lsns.erase(volume_id);
    (archiver->IsIdle() ? retention.idle_archived_lsns : retention.archived_lsns)[volume_id] =
        archiver->GetHold().archived_lsn;
  }
  if (retention.file_bytes > retention.options.max_bytes) resources_.context.request_maintenance();
}

std::optional<FirstImageProgress> ArchiveService::PollFirstImage(const FirstImageTask& task) {
  auto& [archiver, poll_time_ns] = first_images_[task.task.volume_id];
  poll_time_ns = resources_.context.fibers.GetNowNs();
  if (archiver == nullptr)
    archiver =
        std::make_shared<VolumeArchiver>(resources_, GetBackend({task.archive_path, task.s3}), task.task);
  std::optional<FirstImageProgress> progress;
  if (!archiver->HasImage()) {
    progress = {archiver->GetImagePageCount(), archiver->GetLag().error};
    archiver->Advance(volumes_.Find(task.task.volume_id));
  }
  StartPolling();
  return progress;
}

uint64_t ArchiveService::CountArchivesWithOldKey() const {
  const NodeContext& context = resources_.context;
  if (context.options.data_keys.GetCurrentId() == 0) return 0;
  const auto count =
      std::ranges::count_if(archivers_, [](const auto& item) { return item.second->NeedsImageWithKey(); }) +
      std::ranges::count_if(reencrypters_, [](const auto& item) { return !item.second->IsComplete(); });
  const bool is_unknown = !has_tasks_ || context.fibers.GetNowNs() < handover_deadline_ns_;
  return std::max<uint64_t>(count, is_unknown ? 1 : 0);
}

uint64_t ArchiveService::MeasureReleasableBytes() const {
  const RetentionResources& retention = resources_.context.retention;
  const int64_t excess_bytes = retention.file_bytes - retention.options.max_bytes;
  if (excess_bytes <= 0) return 0;
  int64_t held_bytes = 0;
  for (const auto& [volume_id, archived_lsn] : retention.archived_lsns) {
    if (const auto volume_copy = volumes_.Find(volume_id))
      held_bytes += volume_copy->GetStored().GetRetainedLog().GetHeldBytes();
  }
  return std::min(held_bytes, excess_bytes);
}

void ArchiveService::StartPolling() {
  if (!std::exchange(is_polling_, true)) resources_.context.fibers.Start([this] { PollVolumes(); });
}

void ArchiveService::StartNextCheck() {
  const int64_t now_ns = resources_.context.fibers.GetNowNs();
  if (archivers_.empty() || now_ns < next_check_ns_) return;
  next_check_ns_ = now_ns + kCheckIntervalNs;
  auto next = archivers_.upper_bound(checked_volume_id_);
  if (next == archivers_.end()) next = archivers_.begin();
  checked_volume_id_ = next->first;
  next->second->StartCheck();
}

// Polling keeps the archive out of the path of an append.
void ArchiveService::PollVolumes() {
  while ((!archivers_.empty() || !first_images_.empty()) && resources_.context.fibers.Sleep(kSecond)) {
    absl::erase_if(first_images_, [&](const auto& item) {
      const bool is_abandoned =
          resources_.context.fibers.GetNowNs() - item.second.poll_time_ns > kFirstImagePollTimeoutNs;
      if (is_abandoned) item.second.archiver->Cancel();
      return is_abandoned;
    });
    for (const auto& [volume_id, archiver] : archivers_) archiver->Advance(volumes_.Find(volume_id));
    UpdateOwnHolds();
    StartNextCheck();
  }
  is_polling_ = false;
}

}  // namespace tusker::storage
