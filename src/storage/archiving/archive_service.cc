#include "storage/archiving/archive_service.h"

namespace tusker::storage {
namespace {

constexpr int64_t kFirstImagePollTimeoutNs = 15 * kSecond;

}  // namespace

ArchiveReport ArchiveService::AssignTasks(const AssignArchiveTasksRequest& request) {
  ArchiveReport report{.new_gap_count = std::exchange(resources_.new_gap_count, 0)};
  if (request.wall_time_us != 0)
    resources_.controller_clock_offset_us =
        request.wall_time_us - resources_.context.fibers.GetNowNs() / kMicrosecond;
  auto old_archivers = std::exchange(archivers_, {});
  const bool is_same_directory = std::exchange(directory_, request.directory) == request.directory;
  for (const ArchiveTask& task : request.tasks) {
    std::shared_ptr<VolumeArchiver>& archiver = archivers_[task.volume_id];
    if (is_same_directory) archiver = std::move(old_archivers[task.volume_id]);
    if (archiver == nullptr) archiver = std::make_shared<VolumeArchiver>(resources_, directory_, task);
    archiver->SetTask(task);
    if (ArchiveLag lag = archiver->GetLag(); lag.lag_ns > 0 || !lag.error.empty())
      report.lags.push_back(std::move(lag));
  }
  for (const auto& [volume_id, archiver] : old_archivers) {
    if (archiver != nullptr) archiver->Cancel();
  }
  if (!archivers_.empty()) StartPolling();
  return report;
}

std::optional<FirstImageProgress> ArchiveService::PollFirstImage(const FirstImageTask& task) {
  auto& [archiver, poll_time_ns] = first_images_[task.task.volume_id];
  poll_time_ns = resources_.context.fibers.GetNowNs();
  if (archiver == nullptr) archiver = std::make_shared<VolumeArchiver>(resources_, task.directory, task.task);
  std::optional<FirstImageProgress> progress;
  if (!archiver->HasImage()) {
    progress = {archiver->GetImagePageCount(), archiver->GetLag().error};
    archiver->Advance(volumes_.Find(task.task.volume_id));
  }
  StartPolling();
  return progress;
}

void ArchiveService::StartPolling() {
  if (!std::exchange(is_polling_, true)) resources_.context.fibers.Start([this] { PollVolumes(); });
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
  }
  is_polling_ = false;
}

}  // namespace tusker::storage
