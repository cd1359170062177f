#include "storage/maintenance.h"

#include <algorithm>
#include <vector>

#include "common/fault_injection.h"
#include "common/log.h"
#include "storage/copy/held_log.h"

namespace tusker::storage {
namespace {

constexpr int64_t kVolumesPerDelay = 1000;

}  // namespace

void Maintenance::Start() {
  is_review_scheduled_ = false;
  RequestReview();
  RecordActivity();
  context_.fibers.Start([this] { AllocateReserve(); });
  for (const auto& [volume_id, volume_copy] : volume_copies_) volume_copy->StartSliceMonitor();
}

void Maintenance::RequestReview() {
  if (std::exchange(is_review_scheduled_, true)) return;
  context_.fibers.Start([this] {
    // A review visits every volume.
    const int64_t delay_ns =
        context_.options.retry_delay_ns * (1 + std::ssize(volume_copies_) / kVolumesPerDelay);
    if (!context_.fibers.Sleep(delay_ns)) return;
    is_review_scheduled_ = false;
    if (context_.journal->IsDiskFull() || context_.reserve.IsDepleted())
      RequestDiskSpace(DiskShortage::kSpaceLow);
    ReclaimRedoMemory();
    ReclaimJournalSpace();
    StartTrimmingRetainedLogs();
  });
}

void Maintenance::RecordActivity() {
  if (std::exchange(is_sweeping_, true)) return;
  context_.fibers.Start([this] {
    while (context_.fibers.Sleep(context_.options.idle_timeout_ns) && SweepIdleVolumes())
      RemoveExpiredLogFiles();
    is_sweeping_ = false;
  });
}

void Maintenance::ReclaimRedoMemory() {
  std::vector<std::pair<int64_t, VolumeId>> candidates;
  int64_t excess_bytes = context_.redo_bytes - context_.options.redo_memory_bytes / 2;
  for (const auto& [volume_id, volume_copy] : volume_copies_) {
    if (volume_copy->IsWaitingForMemory()) volume_copy->Advance();
    if (excess_bytes <= 0) continue;
    volume_copy->StartSettlingTail();
    const StoredVolume& stored = volume_copy->GetStored();
    if (volume_copy->IsCheckpointing()) {
      excess_bytes -= stored.GetRedoBytes();
    } else if (stored.NeedsCheckpoint()) {
      candidates.emplace_back(stored.GetRedoBytes(), volume_id);
    }
  }
  std::sort(candidates.rbegin(), candidates.rend());
  for (const auto& [redo_bytes, volume_id] : candidates) {
    if (excess_bytes <= 0) return;
    CountRarePath("checkpoint_for_memory");
    VolumeCopy& volume_copy = *volume_copies_.at(volume_id);
    volume_copy.StartCheckpoint();
    if (volume_copy.IsCheckpointing()) excess_bytes -= redo_bytes;
  }
}

void Maintenance::ReclaimJournalSpace() {
  Journal& journal = *context_.journal;
  uint64_t oldest_batch_number = UINT64_MAX;
  for (const auto& [volume_id, volume_copy] : volume_copies_) {
    oldest_batch_number = std::min(oldest_batch_number, volume_copy->GetStored().GetOldestBatchNumber());
  }
  journal.Release(oldest_batch_number);
  for (const auto& [volume_id, volume_copy] : volume_copies_) volume_copy->HandleJournalRelease();

  const JournalOptions& options = context_.options.journal;
  context_.is_journal_over_target = oldest_batch_number <= journal.FindLastBatchBeyond(options.target_bytes);
  if (oldest_batch_number > journal.FindLastBatchBeyond(options.target_bytes * 3 / 4) ||
      context_.IsDiskFull() || context_.reserve.IsLent())
    return;

  // What no checkpoint can release raises the limit. Otherwise each copy would cause the next one. After a
  // restart every volume has a tail that is not known to be committed, until its writer returns.
  int64_t pinned_bytes = 0;
  for (const auto& [volume_id, volume_copy] : volume_copies_) {
    const StoredVolume& stored = volume_copy->GetStored();
    if (volume_copy->IsCheckpointBlocked()) {
      pinned_bytes += stored.GetPinnedJournalBytes() + stored.GetCheckpointableBytes();
    } else if (!volume_copy
                    ->IsCheckpointing()) {  // Otherwise its tail is about to commit, and is not copied.
      pinned_bytes += stored.GetPinnedJournalBytes();
    }
  }
  const int64_t limit_bytes =
      std::max({options.target_bytes * 3 / 4, 3 * last_copied_bytes_, 3 * pinned_bytes});
  if (oldest_batch_number > journal.FindLastBatchBeyond(limit_bytes)) return;

  const uint64_t last_batch_to_release = journal.FindLastBatchBeyond(limit_bytes / 2);
  const uint64_t copied_bytes_before = context_.counters.copied_forward_bytes;
  for (const auto& [volume_id, volume_copy] : volume_copies_) {
    StoredVolume& stored = volume_copy->GetStored();
    if (stored.GetOldestBatchNumber() > last_batch_to_release) continue;
    if (stored.GetCheckpointableBytes() >= context_.options.copy_forward_bytes &&
        !volume_copy->IsCheckpointBlocked()) {
      volume_copy->StartCheckpoint();
      if (volume_copy->IsCheckpointing()) continue;
    }
    stored.CopyForward();
  }
  if (context_.counters.copied_forward_bytes > copied_bytes_before || !context_.is_journal_over_target) {
    last_copied_bytes_ = static_cast<int64_t>(context_.counters.copied_forward_bytes - copied_bytes_before);
  }
}

void Maintenance::StartTrimmingRetainedLogs() {
  if (std::exchange(is_trimming_, true)) return;
  context_.fibers.Start([this] {
    UpdateRoomForHolds();
    while (context_.retention.file_bytes > context_.options.retention.max_bytes &&
           RemoveRetainedLogFile(KeptLog::kGuaranteed)) {
    }
    is_trimming_ = false;
  });
}

void Maintenance::RequestDiskSpace(DiskShortage shortage) {
  // A loan refuses the other volumes' writes whatever the free space, which must not cause the next one.
  if (shortage == DiskShortage::kWriteRefused && !context_.reserve.IsLent()) has_pending_refusal_ = true;
  if (std::exchange(is_reclaiming_disk_space_, true)) return;
  context_.fibers.Start([this] {
    do {
      ReclaimDiskSpace(has_pending_refusal_ || context_.IsDiskFull());
      has_pending_refusal_ = false;  // A write that was refused meanwhile may succeed now.
      if (context_.reserve.IsDepleted()) {
        context_.reserve.Replenish();
        RequestReview();  // Resumes the appends.
      }
    } while (context_.fibers.Sleep(context_.options.journal.disk_full_retry_ns) &&
             (has_pending_refusal_ || context_.journal->IsDiskFull() || context_.reserve.IsDepleted()));
    is_reclaiming_disk_space_ = false;
  });
}

void Maintenance::ReclaimDiskSpace(bool was_write_refused) {
  const uint64_t low_space_bytes = ComputeLowSpaceBytes(context_.options.runs, 0);
  const int64_t earlier_file_bytes = context_.retention.file_bytes;
  while (context_.disk_budget.GetAvailableBytes() < low_space_bytes &&
         RemoveRetainedLogFile(KeptLog::kUnarchived)) {
  }
  if (!was_write_refused ||
      earlier_file_bytes - context_.retention.file_bytes >= context_.options.reserve_bytes)
    return;
  for (const auto& [volume_id, volume_copy] : volume_copies_) volume_copy->StartFreeingPages();
  UpdateRoomForHolds();
  // Less than `file_bytes` would make little room.
  if (context_.retention.has_room_for_holds ||
      ComputeRemovableLogBytes() < context_.options.retention.file_bytes)
    return;
  // Without its oldest file a log is of no use to the archive, so one volume gives up all of them.
  const std::shared_ptr<VolumeCopy> largest = FindLargestRetainedLog(KeptLog::kNothing);
  // If the peers' disks are full too, the write waits for space, or for the expiry of log without a
  // guarantee.
  if (largest == nullptr || !IsRetainedLogRedundant(*largest)) return;
  CountRarePath("unarchived_log_removed");
  LogWarning("volume {}: the disk is full, so this copy gives up the log that it keeps for the archive",
             largest->GetStored().GetId());
  while (largest->GetStored().GetRetainedLog().RemoveOldestFile(/*min_age_ns=*/0, /*is_redundant=*/true)) {
  }
}

void Maintenance::FoldReplacedPages() {
  VisitVolumeCopies([](VolumeCopy& volume_copy) { volume_copy.FoldReplacedPages(); });
}

void Maintenance::AllocateReserve() {
  if (context_.reserve.IsAllocated()) return;
  uint64_t stored_bytes = 0;
  for (const auto& [volume_id, volume_copy] : volume_copies_) {
    stored_bytes += volume_copy->GetStored().GetStoredBytes();
    if (std::cmp_greater(stored_bytes, 2 * context_.options.reserve_bytes))
      return context_.reserve.Allocate();
  }
}

int64_t Maintenance::ComputeRemovableLogBytes() const {
  int64_t byte_count = 0;
  for (const auto& [volume_id, volume_copy] : volume_copies_) {
    const RetainedLog& log = volume_copy->GetStored().GetRetainedLog();
    if (log.CanRemoveOldestFile(0, /*is_redundant=*/true)) byte_count += log.GetFileBytes();
  }
  return byte_count;
}

std::shared_ptr<VolumeCopy> Maintenance::FindLargestRetainedLog(KeptLog kept_log) const {
  std::shared_ptr<VolumeCopy> largest;
  int64_t largest_bytes = 0;
  for (const auto& [volume_id, volume_copy] : volume_copies_) {
    const RetainedLog& log = volume_copy->GetStored().GetRetainedLog();
    if (log.GetFileBytes() <= largest_bytes ||
        !log.CanRemoveOldestFile(0, /*is_redundant=*/kept_log == KeptLog::kNothing) ||
        (kept_log == KeptLog::kUnarchived && log.IsOldestFileUnarchived()))
      continue;
    largest = volume_copy;
    largest_bytes = log.GetFileBytes();
  }
  return largest;
}

// The largest log gives way, so that a bulk load does not displace the log of its neighbors.
bool Maintenance::RemoveRetainedLogFile(KeptLog kept_log) {
  const std::shared_ptr<VolumeCopy> largest = FindLargestRetainedLog(kept_log);
  if (largest != nullptr) largest->GetStored().GetRetainedLog().RemoveOldestFile(0);
  return largest != nullptr;
}

void Maintenance::UpdateRoomForHolds() {
  RetentionResources& retention = context_.retention;
  if (retention.archived_lsns.empty() && retention.idle_archived_lsns.empty() &&
      context_.fibers.GetNowNs() >= retention.startup_hold_deadline_ns)
    return;
  retention.has_room_for_holds = context_.disk_budget.CheckRoom(kHeldLogFloor).ok();
  std::vector<int64_t> log_sizes;
  for (const auto& [volume_id, volume_copy] : volume_copies_) {
    const RetainedLog& log = volume_copy->GetStored().GetRetainedLog();
    if (log.GetFileBytes() > 0 && log.IsOldestFileUnarchived()) log_sizes.push_back(log.GetFileBytes());
  }
  retention.guaranteed_log_bytes =
      context_.disk_budget.ComputeGuaranteedLogBytes(retention.options, std::move(log_sizes));
}

void Maintenance::RemoveExpiredLogFiles() {
  UpdateRoomForHolds();
  // The margin lets a busy volume recycle its files instead.
  const int64_t min_age_ns = context_.options.retention.max_age_ns + context_.options.idle_timeout_ns;
  VisitVolumeCopies([&](VolumeCopy& volume_copy) {
    while (volume_copy.GetStored().GetRetainedLog().RemoveOldestFile(min_age_ns)) {
    }
  });
}

void Maintenance::VisitVolumeCopies(absl::FunctionRef<void(VolumeCopy&)> visit) {
  for (auto position = volume_copies_.begin();
       position != volume_copies_.end() && !context_.fibers.IsStopping();) {
    const auto [volume_id, volume_copy] = *position;
    visit(*volume_copy);
    position = volume_copies_.upper_bound(volume_id);
  }
}

bool Maintenance::SweepIdleVolumes() {
  bool has_more_work = context_.retention.file_bytes > 0;
  for (const auto& [volume_id, volume_copy] : volume_copies_) {
    StoredVolume& stored = volume_copy->GetStored();
    if (volume_copy->TakeActivityFlag() || volume_copy->IsCheckpointing()) {
      volume_copy->StartCheckpointIfRedoIsOld();
      has_more_work = true;
    } else if (stored.NeedsCheckpoint()) {
      volume_copy->StartCheckpoint();
      has_more_work = true;
    } else {
      if (!stored.HoldsIdleResources()) continue;
      CountRarePath("idle_volume_unloaded");
      stored.ReleaseIdleResources();
      has_more_work = has_more_work || stored.HoldsIdleResources();
    }
  }
  return has_more_work;
}

void Maintenance::ScrubVolumes(ShardFilter is_selected) {
  VisitVolumeCopies([&](VolumeCopy& volume_copy) {
    if (is_selected(volume_copy.GetStored().GetId())) volume_copy.Scrub();
  });
}

}  // namespace tusker::storage
