#include "storage/copy/stored_volume.h"

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "io/fiber.h"

namespace tusker::storage {
namespace {

// Frames that the log thread frees between two iterations of its loop.
constexpr size_t kReleasesPerStep = 64;
constexpr size_t kMaxUnreleasedCheckpointCount = 64;

}  // namespace

StoredVolume::StoredVolume(NodeContext& context, VolumeId volume_id, ReplayedVolume replayed,
                           std::function<void()> on_flushed)
    : context_(context),
      volume_id_(volume_id),
      on_flushed_(std::move(on_flushed)),
      record_(*std::move(replayed.record)),
      log_(record_.checkpoint, context.redo_bytes),
      retained_log_(context.retention, volume_id),
      shard_(context,
             {.store_id = volume_id,
              .lineage_id = record_.identity.lineage_id,
              .publish_pages = [this] { return PublishPages(); }},
             {record_.checkpoint.end_lsn, record_.root, record_.page_copy_progress}),
      known_commit_point_(record_.checkpoint.end_lsn),
      record_batch_number_(replayed.earlier_copy_batch_number != 0 ? replayed.earlier_copy_batch_number
                                                                   : replayed.record_batch_number) {
  if (record_.required_log.has_value()) retained_log_.RequireFrom(GetRequiredLsn());
  if (!HasWholePages()) pages_->DisablePages();
  for (auto& [start_lsn, replayed_frame] : replayed.frames) {
    if (start_lsn != log_.GetEndLsn() ||
        replayed_frame.record.previous_epoch != GetEpochAt(log_.GetHistory(), start_lsn)) {
      CountRarePath("replayed_frame_skipped");
      continue;
    }
    const Frame& frame = log_.Append(SharedBytes::Take(std::move(replayed_frame.bytes)));
    log_.MarkFlushed(frame.sequence, replayed_frame.batch_number);
    RaiseCommitPoint(std::min(replayed_frame.record.commit_point, frame.GetEndLsn()));
  }
}

uint64_t StoredVolume::ComputeRunFileBytes() const {
  if (record_.root.runs == nullptr) return 0;
  uint64_t file_bytes = 0;
  for (const RunFileRecord& file : record_.root.runs->ListFiles()) file_bytes += GetRunFileBytes(file);
  return file_bytes;
}

Lsn StoredVolume::FindMatchingEnd(const History& history) const {
  // Pruned histories may share no epoch, but the committed log is part of every later writer's.
  return std::max(GetCommitPoint(), FindCommonPrefix(log_.GetHistory(), log_.GetEndLsn(), history));
}

Lsn StoredVolume::FindFirstReadableLsn() {
  const RetainedLog::Range range = retained_log_.GetRange();
  const Lsn lsn = log_.GetFirstLsn();
  // A gap after a part of the required log does not make that part useless.
  return range.end_lsn >= lsn || (record_.required_log.has_value() && range.end_lsn > GetRequiredLsn())
             ? std::min(range.first_lsn, lsn)
             : lsn;
}

Lsn StoredVolume::FindHighestCommittedLsn() {
  Lsn lsn = retained_log_.GetRange().end_lsn;
  for (const auto* directories : {&record_.root.image_directories, &record_.root.delta_directories}) {
    for (const Location& directory : *directories) {
      if (directory.lsn != kLostLsn) lsn = std::max(lsn, directory.lsn);
    }
  }
  if (record_.root.runs != nullptr) lsn = std::max(lsn, record_.root.runs->max_lsn);
  return std::max({lsn, known_commit_point_, record_.page_copy_progress.GetMaxLsn()});
}

absl::StatusOr<std::vector<SharedBytes>> StoredVolume::ReadLog(Lsn start_lsn, Lsn end_lsn, size_t max_bytes) {
  if (start_lsn >= std::min(end_lsn, log_.GetFirstLsn())) return log_.Read(start_lsn, end_lsn, max_bytes);
  absl::StatusOr<std::string> entries = retained_log_.Read(start_lsn, max_bytes);
  if (absl::IsOutOfRange(entries.status()) && record_.required_log.has_value() &&
      start_lsn >= GetRequiredLsn()) {
    has_unreadable_log_ = true;
    context_.start_repair(volume_id_);
  }
  TUSKER_ASSIGN_OR_RETURN(std::string bytes, std::move(entries));
  bytes.resize(std::min<size_t>(bytes.size(), end_lsn - start_lsn));
  return std::vector{SharedBytes::Take(std::move(bytes))};
}

void StoredVolume::SaveRecord() { JournalMetadata(RecordType::kVolume, EncodeVolumeRecord(record_)); }

void StoredVolume::Promise(const Epoch& epoch) {
  TUSKER_CHECK(epoch > record_.promised_epoch);
  record_.promised_epoch = epoch;
  SaveRecord();
}

void StoredVolume::MarkRebuilt() {
  record_.is_empty = false;
  record_.is_root_current = true;
  SaveRecord();
}

void StoredVolume::RaiseCheckedEpoch(const Epoch& epoch) {
  if (epoch <= record_.checked_epoch) return;
  record_.checked_epoch = epoch;
  SaveRecord();
}

void StoredVolume::SaveCatalogEntry(const CatalogEntry& entry) {
  if (entry.version <= record_.catalog_entry.version) return;
  record_.catalog_entry = entry;
  SaveRecord();
}

void StoredVolume::Truncate(Lsn end_lsn) {
  TUSKER_CHECK(end_lsn >= GetCommitPoint());
  CountRarePath("log_truncated");
  log_.Truncate(end_lsn);
  std::string payload;
  Append<Lsn>(payload, end_lsn);
  JournalMetadata(RecordType::kTruncate, std::move(payload));
}

void StoredVolume::AppendFrame(SharedBytes bytes) {
  TUSKER_CHECK(!is_deleted_);
  const Frame& frame = log_.Append(std::move(bytes));
  context_.counters.appended_log_bytes += frame.bytes.view.size();
  JournalFrame(frame, [this, sequence = frame.sequence](uint64_t batch_number) {
    log_.MarkFlushed(sequence, batch_number);
    FeedPageService();
    on_flushed_();
  });
}

void StoredVolume::RaiseCommitPoint(Lsn lsn) {
  known_commit_point_ = std::max(known_commit_point_, lsn);
  FeedPageService();
}

void StoredVolume::FeedPageService() {
  const Lsn end_lsn = std::min(known_commit_point_, log_.GetFlushedLsn());
  if (end_lsn <= pages_->GetEndLsn() || is_deleted_) return;
  pages_->AddCommittedLog(log_.Read(pages_->GetEndLsn(), end_lsn, SIZE_MAX));
  if (log_.HasSliceMapAt(end_lsn)) log_committed_.NotifyAll();
}

void StoredVolume::WaitForCommittedLog(Lsn lsn, int64_t deadline_ns) {
  while (pages_->GetEndLsn() < lsn && !context_.fibers.IsStopping() &&
         log_committed_.WaitUntil(deadline_ns)) {
  }
}

void StoredVolume::JournalFrame(const Frame& frame, Journal::DurableCallback on_durable) {
  const std::string_view compressed = frame.bytes.GetCompressedFrame();
  const FrameRecord record{frame.start_lsn, GetEpochAt(log_.GetHistory(), frame.start_lsn),
                           std::min(known_commit_point_, frame.GetEndLsn()), !compressed.empty()};
  context_.journal->Append(RecordType::kFrame, volume_id_, Encode(record),
                           {frame.bytes.owner, record.is_compressed ? compressed : frame.bytes.view},
                           std::move(on_durable));
}

void StoredVolume::JournalMetadata(RecordType type, std::string payload) {
  if (is_deleted_ && type != RecordType::kDelete) return;
  ++change_count_;
  if (type == RecordType::kVolume) {
    ++unpaired_record_count_;
    record_bytes_ = std::ssize(payload);
  }
  context_.journal->Append(type, volume_id_, std::move(payload), {}, [this, type](uint64_t batch_number) {
    if (type == RecordType::kVolume) JournalSecondRecord(batch_number);
    ++saved_change_count_;
    metadata_saved_.NotifyAll();
    on_flushed_();
  });
}

// A volume that lost its only record would lose its page file's root, and copy every page from its peers.
// With each record in two batches, one damaged batch costs only frames.
void StoredVolume::JournalSecondRecord(uint64_t first_batch_number) {
  if (record_batch_number_ == 0) record_batch_number_ = first_batch_number;
  if (is_deleted_) return;
  context_.journal->Append(RecordType::kVolume, volume_id_, EncodeVolumeRecord(record_), {},
                           [this, first_batch_number](uint64_t) {
                             record_batch_number_ = first_batch_number;
                             --unpaired_record_count_;
                             metadata_saved_.NotifyAll();
                             context_.request_maintenance();
                           });
}

bool StoredVolume::WaitForSecondRecord() {
  while (unpaired_record_count_ > 0 && !is_deleted_ && !context_.fibers.IsStopping()) metadata_saved_.Wait();
  return !is_deleted_ && !context_.fibers.IsStopping();
}

bool StoredVolume::WaitForMetadata(int64_t deadline_ns) {
  const uint64_t change_count = change_count_;
  while (saved_change_count_ < change_count && !context_.fibers.IsStopping()) {
    if (!metadata_saved_.WaitUntil(deadline_ns)) break;
  }
  return saved_change_count_ >= change_count && !context_.fibers.IsStopping();
}

int64_t StoredVolume::GetCheckpointableBytes() const {
  const Lsn boundary = log_.FindFrameBoundary(pages_->GetEndLsn());
  return boundary == 0 ? 0 : static_cast<int64_t>(boundary - log_.GetPendingFrames().front().start_lsn);
}

bool StoredVolume::NeedsCheckpoint() const {
  return !is_deleted_ && (GetCheckpointableBytes() > 0 || pages_->GetDamagedPages().GetMemoryBytes() > 0 ||
                          (HasWholePages() && pages_->GetStore().HasUnflushedChanges()));
}

uint64_t StoredVolume::GetOldestBatchNumber() const {
  // What is not durable yet will be in a batch after every one that can be released.
  uint64_t batch_number = record_batch_number_ != 0 ? record_batch_number_ : UINT64_MAX;
  const std::deque<Frame>& frames = log_.GetPendingFrames();
  if (!frames.empty() && frames.front().batch_number != 0) {
    batch_number =
        std::min(batch_number, std::max(frames.front().batch_number, copied_forward_batch_number_));
  }
  return batch_number;
}

int64_t StoredVolume::GetPinnedJournalBytes() const {
  return 2 * record_bytes_ + static_cast<int64_t>(log_.GetEndLsn() - log_.GetFirstLsn()) -
         GetCheckpointableBytes();
}

void StoredVolume::CopyForward() {
  // The last copy releases its predecessors only once its record is in two batches.
  if (is_deleted_ || unpaired_record_count_ > 0 || std::exchange(is_copying_forward_, true)) return;
  const int64_t queued_bytes_before = context_.journal->GetQueuedBytes();
  auto first_batch_number = std::make_shared<uint64_t>(0);
  context_.journal->Append(
      RecordType::kNothing, volume_id_, {}, {},
      [first_batch_number](uint64_t batch_number) { *first_batch_number = batch_number; });
  for (const Frame& frame : log_.GetPendingFrames()) {
    // A checkpoint whose record is already in the journal may still be releasing its frames.
    if (frame.start_lsn < record_.checkpoint.end_lsn) continue;
    CountRarePath("frame_copied_forward");

    JournalFrame(frame, nullptr);
  }
  SaveRecord();
  context_.journal->Append(RecordType::kNothing, volume_id_, {}, {}, [this, first_batch_number](uint64_t) {
    copied_forward_batch_number_ = *first_batch_number;
    is_copying_forward_ = false;
    context_.request_maintenance();
  });
  context_.counters.copied_forward_bytes += context_.journal->GetQueuedBytes() - queued_bytes_before;
}

void StoredVolume::ReleaseIdleResources() { pages_->GetStore().Unload(); }

absl::Status StoredVolume::Checkpoint() {
  if (!WaitForSecondRecord()) return absl::CancelledError("the checkpoint was interrupted");
  if (context_.reserve.IsLent()) return absl::ResourceExhaustedError("a volume is freeing its pages");
  const Lsn frozen_lsn = shard_.FreezeRedo();
  const Lsn lsn = std::max(record_.checkpoint.end_lsn, log_.FindFrameBoundary(frozen_lsn));
  const CheckpointPacer pacer(context_);
  if (log_.HasSliceMapAt(lsn)) StartRequiringLog();
  absl::Status log_status;
  io::FiberGroup log_writer;
  log_writer.Spawn(context_.environment.loop, [&] {
    // Only slices and the archive need the retained log, but a failed write of it stops the node like any
    // other.
    log_status = RetainFrames(lsn, pacer);
    if (!log_status.ok() && !IsRecoverableStoreError(log_status)) context_.fail(log_status);
  });
  const absl::Status page_status = shard_.StoreFrozenRedo(pacer);
  log_writer.Join();
  TUSKER_RETURN_IF_ERROR(page_status);
  if (record_.required_log.has_value() && !IsMutationEnabled("checkpoint_without_required_log"))
    TUSKER_RETURN_IF_ERROR(log_status);
  // The journal keeps the log until the archive or the retained log has it.
  if (retained_log_.IsGuaranteed() && context_.retention.FindArchivedLsn(volume_id_) < lsn)
    TUSKER_RETURN_IF_ERROR(log_status);
  TUSKER_RETURN_IF_ERROR(Publish(log_.Summarize(lsn)));

  ReleaseFrames(record_.checkpoint);
  if (unreleased_checkpoints_.size() == kMaxUnreleasedCheckpointCount) unreleased_checkpoints_.pop_back();
  if (record_.required_log.has_value()) unreleased_checkpoints_.push_back(record_.checkpoint);
  ++context_.counters.checkpoint_count;
  return absl::OkStatus();
}

absl::Status StoredVolume::RetainFrames(Lsn end_lsn, const CheckpointPacer& pacer) {
  if (context_.options.retention.max_bytes == 0 && !record_.required_log.has_value()) return absl::OkStatus();
  const Lsn first_lsn = record_.checkpoint.end_lsn;
  // Chunks are padded to whole blocks. With less than a block in each, a copy that catches up in small frames
  // would write more than its peers, and never gain on them.
  const size_t chunk_bytes = std::max<size_t>(context_.options.fetch_log_bytes, io::kDirectIoAlignment);
  for (Lsn lsn = first_lsn; lsn < end_lsn && !context_.fibers.IsStopping();) {
    std::vector<SharedBytes> frames = log_.Read(lsn, end_lsn, chunk_bytes);
    const Lsn start_lsn = lsn;
    for (const SharedBytes& frame : frames) lsn += frame.view.size();
    TUSKER_RETURN_IF_ERROR(retained_log_.Append(start_lsn, std::move(frames)));
    pacer.Pace(static_cast<int64_t>(lsn - start_lsn),
               static_cast<double>(lsn - first_lsn) / static_cast<double>(end_lsn - first_lsn));
  }
  if (context_.fibers.IsStopping()) return absl::CancelledError("the checkpoint was interrupted");
  return retained_log_.Sync();
}

void StoredVolume::ReleaseFrames(const LogSummary& checkpoint) {
  while (!log_.AdvanceCheckpoint(checkpoint, kReleasesPerStep)) io::Yield();
}

absl::Status StoredVolume::SkipTo(const LogSummary& summary) {
  TUSKER_CHECK(summary.end_lsn > log_.GetEndLsn());
  // Only the whole pages cover the skipped log, so they must stay until the slices have passed it.
  if (record_.required_log.has_value() && HasWholePages()) record_.required_log = RequiredLog{summary};
  if (absl::Status status = Publish(summary); !status.ok()) return status;
  shard_.SkipToCheckpoint();
  log_.Reset(record_.checkpoint);
  RaiseCommitPoint(summary.end_lsn);
  return absl::OkStatus();
}

absl::Status StoredVolume::SkipToReleased(const LogSummary& released, uint64_t sliced_bytes) {
  // Publish does not park before it journals these together with the checkpoint.
  record_.required_log = RequiredLog{
      .start = released, .is_start_released = true, .has_whole_pages = false, .sliced_bytes = sliced_bytes};
  pages_->DisablePages();
  TUSKER_RETURN_IF_ERROR(SkipTo(released));
  retained_log_.RequireFrom(released.end_lsn);
  return absl::OkStatus();
}

void StoredVolume::StartRequiringLog() {
  if (record_.required_log.has_value()) return;
  record_.required_log = RequiredLog{record_.checkpoint};
  retained_log_.RequireFrom(GetRequiredLsn());
}

void StoredVolume::SetSlicedBytes(uint64_t sliced_bytes) {
  if (record_.required_log.has_value()) record_.required_log->sliced_bytes = sliced_bytes;
}

void StoredVolume::ReleaseLog(Lsn release_point) {
  if (!record_.required_log.has_value()) {
    // A checkpoint in progress may have dropped log that the disk refused.
    const std::lock_guard lock(GetStoreMutex());
    StartRequiringLog();
  }
  RequiredLog& required = *record_.required_log;
  const LogSummary* start = &required.start;
  for (const LogSummary& checkpoint : unreleased_checkpoints_) {
    if (start->end_lsn < checkpoint.end_lsn && checkpoint.end_lsn <= release_point) start = &checkpoint;
  }
  if (start->end_lsn < record_.checkpoint.end_lsn && record_.checkpoint.end_lsn <= release_point)
    start = &record_.checkpoint;
  const Lsn lsn = start->end_lsn;
  if (lsn > release_point || (start == &required.start && required.is_start_released)) return;
  CountRarePath("log_released");
  required.start = LogSummary(*start);
  required.is_start_released = true;
  std::erase_if(unreleased_checkpoints_,
                [&](const LogSummary& checkpoint) { return checkpoint.end_lsn <= lsn; });
  SaveRecord();
  if (!WaitForSecondRecord()) return;
  retained_log_.RequireFrom(lsn);
  context_.note_activity();
}

void StoredVolume::DeleteWholePagesIfReleased() {
  if (are_page_files_deleted_) return;
  std::unique_lock lock(GetStoreMutex());
  if (!record_.required_log.has_value() || !record_.required_log->is_start_released) return;
  if (HasWholePages()) {
    CountRarePath("whole_pages_deleted");
    LogInfo("volume {}: deleting the whole pages, which the slices now hold", volume_id_);
    record_.required_log->sliced_bytes = GetStoredBytes();
    record_.required_log->has_whole_pages = false;
    pages_->DisablePages();
    if (!PublishPages().ok()) return;
  }
  if (!WaitForSecondRecord()) return;
  // The removal is paced, and checkpoints must not wait for it.
  lock.unlock();
  are_page_files_deleted_ = true;
  context_.background_workers.Run([&] { pages_->DropRedo(); });
  pages_->GetStore().DeleteFiles();
}

absl::Status StoredVolume::Publish(LogSummary checkpoint) {
  return shard_.Publish(checkpoint.end_lsn, [&](const PublishedPages& pages) {
    History& history = checkpoint.history;
    if (std::ssize(history) > context_.options.max_history_length) {
      CountRarePath("history_pruned");
      history.erase(history.begin(), history.end() - context_.options.max_history_length);
    }
    record_.checkpoint = std::move(checkpoint);
    record_.root = pages.root;
    record_.page_copy_progress = pages.copy_progress;
    SaveRecord();
    return WaitForSecondRecord() ? absl::OkStatus() : absl::CancelledError("the checkpoint was interrupted");
  });
}

void StoredVolume::Delete() {
  is_deleted_ = true;
  pages_->Cancel();
  // On a full disk, the journal may need this space to record the deletion.
  if (context_.journal->IsDiskFull()) {
    CountRarePath("files_deleted_before_record");
    pages_->GetStore().DeleteFiles();
  }
  JournalMetadata(RecordType::kDelete, {});
  if (!WaitForMetadata()) return;
  std::lock_guard lock(GetStoreMutex());
  pages_->GetStore().DeleteFiles();
  if (const absl::Status status = retained_log_.Delete(); !status.ok()) context_.fail(status);
  if (context_.fibers.IsStopping()) return;
  // The destructor would free all of this in one iteration of the log thread.
  context_.background_workers.Run([&] { pages_->DropRedo(); });
  ReleaseFrames({.end_lsn = log_.GetFlushedLsn()});
}

}  // namespace tusker::storage
