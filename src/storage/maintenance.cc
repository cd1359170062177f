#include "storage/maintenance.h"

#include <algorithm>
#include <vector>

#include "common/fault_injection.h"

namespace tusker::storage {
namespace {

constexpr int64_t kVolumesPerDelay = 1000;

}  // namespace

void Maintenance::Start() {
  is_review_scheduled_ = false;
  RequestReview();
  RecordActivity();
  if (context_.options.scrub_interval_ns > 0) context_.fibers.Start([this] { ScrubPeriodically(); });
}

void Maintenance::RequestReview() {
  if (std::exchange(is_review_scheduled_, true)) return;
  context_.fibers.Start([this] {
    // A review visits every volume.
    const int64_t delay_ns = context_.options.retry_delay_ns * (1 + std::ssize(replicas_) / kVolumesPerDelay);
    if (!context_.fibers.Sleep(delay_ns)) return;
    is_review_scheduled_ = false;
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
  for (const auto& [volume_id, replica] : replicas_) {
    if (replica->IsWaitingForMemory()) replica->Advance();
    if (excess_bytes <= 0) continue;
    replica->StartSettlingTail();
    const StoredVolume& stored = replica->GetStored();
    if (replica->IsCheckpointing()) {
      excess_bytes -= stored.GetRedoBytes();
    } else if (stored.NeedsCheckpoint()) {
      candidates.emplace_back(stored.GetRedoBytes(), volume_id);
    }
  }
  std::sort(candidates.rbegin(), candidates.rend());
  for (const auto& [redo_bytes, volume_id] : candidates) {
    if (excess_bytes <= 0) return;
    CountRarePath("checkpoint_for_memory");
    Replica& replica = *replicas_.at(volume_id);
    replica.StartCheckpoint();
    if (replica.IsCheckpointing()) excess_bytes -= redo_bytes;
  }
}

void Maintenance::ReclaimJournalSpace() {
  Journal& journal = *context_.journal;
  uint64_t oldest_batch_number = UINT64_MAX;
  for (const auto& [volume_id, replica] : replicas_) {
    oldest_batch_number = std::min(oldest_batch_number, replica->GetStored().GetOldestBatchNumber());
  }
  journal.Release(oldest_batch_number);
  for (const auto& [volume_id, replica] : replicas_) replica->HandleJournalRelease();

  const JournalOptions& options = context_.options.journal;
  context_.is_journal_over_target = oldest_batch_number <= journal.FindLastBatchBeyond(options.target_bytes);
  if (oldest_batch_number > journal.FindLastBatchBeyond(options.target_bytes * 3 / 4)) return;

  // What no checkpoint can release raises the limit. Otherwise each copy would cause the next one. After a
  // restart every volume has a tail that is not known to be committed, until its writer returns.
  int64_t pinned_bytes = 0;
  for (const auto& [volume_id, replica] : replicas_) {
    // The tail of a volume that is checkpointing is about to commit, and is not copied.
    if (!replica->IsCheckpointing()) pinned_bytes += replica->GetStored().GetPinnedJournalBytes();
  }
  const int64_t limit_bytes =
      std::max({options.target_bytes * 3 / 4, 3 * last_copied_bytes_, 3 * pinned_bytes});
  if (oldest_batch_number > journal.FindLastBatchBeyond(limit_bytes)) return;

  const uint64_t last_batch_to_release = journal.FindLastBatchBeyond(limit_bytes / 2);
  const uint64_t copied_bytes_before = context_.counters.copied_forward_bytes;
  for (const auto& [volume_id, replica] : replicas_) {
    StoredVolume& stored = replica->GetStored();
    if (stored.GetOldestBatchNumber() > last_batch_to_release) continue;
    // A checkpoint that fails for a damaged page must not hold the journal for good.
    if (stored.GetCheckpointableBytes() >= context_.options.copy_forward_bytes &&
        stored.GetPages().GetDamagedPages().GetDamagedCount() == 0) {
      replica->StartCheckpoint();
      if (replica->IsCheckpointing()) continue;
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
    while (const std::shared_ptr<Replica> replica = FindLargestRetainedLog())
      replica->GetStored().GetRetainedLog().RemoveOldestFile(0);
    is_trimming_ = false;
  });
}

// The largest log gives way, so that a bulk load does not displace the log of its neighbors.
std::shared_ptr<Replica> Maintenance::FindLargestRetainedLog() const {
  if (context_.retention.file_bytes <= context_.options.retention.max_bytes) return nullptr;
  std::shared_ptr<Replica> largest;
  int64_t largest_bytes = 0;
  for (const auto& [volume_id, replica] : replicas_) {
    const RetainedLog& log = replica->GetStored().GetRetainedLog();
    if (log.GetFileBytes() <= largest_bytes || !log.CanRemoveOldestFile(0)) continue;
    largest = replica;
    largest_bytes = log.GetFileBytes();
  }
  return largest;
}

void Maintenance::RemoveExpiredLogFiles() {
  // The margin lets a busy volume recycle its files instead.
  const int64_t min_age_ns = context_.options.retention.max_age_ns + context_.options.idle_timeout_ns;
  VisitReplicas([&](Replica& replica) {
    while (replica.GetStored().GetRetainedLog().RemoveOldestFile(min_age_ns)) {
    }
  });
}

void Maintenance::VisitReplicas(absl::FunctionRef<void(Replica&)> visit) {
  for (auto position = replicas_.begin(); position != replicas_.end() && !context_.fibers.IsStopping();) {
    const auto [volume_id, replica] = *position;
    visit(*replica);
    position = replicas_.upper_bound(volume_id);
  }
}

bool Maintenance::SweepIdleVolumes() {
  bool has_more_work = context_.retention.file_bytes > 0;
  for (const auto& [volume_id, replica] : replicas_) {
    StoredVolume& stored = replica->GetStored();
    if (replica->TakeActivityFlag() || replica->IsCheckpointing() || replica->IsPunchingHoles()) {
      has_more_work = true;
    } else if (stored.NeedsCheckpoint()) {
      replica->StartCheckpoint();
      has_more_work = true;
    } else {
      replica->StartPunchingHoles(context_.options.idle_free_space_bytes);
      if (replica->IsPunchingHoles() || !stored.HoldsIdleResources()) continue;
      CountRarePath("idle_volume_unloaded");
      stored.ReleaseIdleResources();
      has_more_work = has_more_work || stored.HoldsIdleResources();
    }
  }
  return has_more_work;
}

void Maintenance::ScrubPeriodically() {
  const int64_t interval_ns = context_.options.scrub_interval_ns;
  // A random start keeps the nodes apart, and lets a node that restarts often still scrub.
  int64_t delay_ns = static_cast<int64_t>(context_.environment.random.GenerateUint64() % interval_ns);
  for (; context_.fibers.Sleep(delay_ns); delay_ns = interval_ns)
    VisitReplicas([](Replica& replica) { replica.Scrub(); });
}

}  // namespace tusker::storage
