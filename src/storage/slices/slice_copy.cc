#include "storage/slices/slice_copy.h"

#include "absl/cleanup/cleanup.h"
#include "absl/container/btree_set.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "storage/copy/peer_service.h"
#include "storage/format/data_directory.h"
#include "storage/log/frame_log.h"
#include "storage/shard/changed_page_copy.h"
#include "storage/slices/slice_fetch.h"
#include "storage_protocol/forced_openings.h"

namespace tusker::storage {
namespace {

constexpr int kFetchAttemptCount = 4;
// Between two checkpoints.
constexpr int kMaxRepairRoundCount = 4;
// A copy is checkpointed after this multiple of checkpoint_bytes of the volume's log, which that releases.
constexpr int64_t kLogBytesPerCheckpointFactor = 4;
// Of idle_timeout_ns.
constexpr int64_t kCheckpointAgeFactor = 2;
// Of peer_timeout_ns.
constexpr int64_t kReviewIntervalDivisor = 4;
constexpr int64_t kLsnWaitDivisor = 8;
constexpr int64_t kMinLsnPollIntervalNs = 250 * kMicrosecond;

bool HoldsAbandonedCommits(const Epoch& epoch, Lsn lsn, Lsn max_fetched_lsn, const History& history) {
  return HasDiverged({{epoch}}, lsn, history) ||
         std::ranges::any_of(ListForcedOpenings(history), [&](const ForcedOpening& forced) {
           return forced.epoch > epoch && max_fetched_lsn > forced.start_lsn;
         });
}

absl::btree_set<std::string> ListFileNames(const RunRoot& root) {
  absl::btree_set<std::string> names;
  for (const RunFileRecord& file : root.ListFiles()) names.insert(GetRunFileName(file.owner_id, file.number));
  return names;
}

}  // namespace

absl::Status WaitForAppliedLsn(NodeContext& context, const PageService& pages, Lsn lsn) {
  const int64_t start_ns = context.fibers.GetNowNs();
  while (pages.GetEndLsn() < lsn) {
    const int64_t waited_ns = context.fibers.GetNowNs() - start_ns;
    if (waited_ns >= context.options.peer_timeout_ns / kLsnWaitDivisor ||
        !context.fibers.Sleep(std::max(kMinLsnPollIntervalNs, waited_ns / 4)))
      return absl::FailedPreconditionError("this copy of the slice is behind");
  }
  return absl::OkStatus();
}

SliceCopy::SliceCopy(SliceContext& context, std::shared_ptr<const SlicedVolume> volume,
                     std::shared_ptr<RecoveryPromise> promise, uint32_t slice_index)
    : context_(context),
      node_(context.node),
      volume_(std::move(volume)),
      promise_(std::move(promise)),
      id_{volume_->volume_id, slice_index},
      slice_count_(volume_->GetMap().slices.size()),
      total_redo_bytes_(IsMutationEnabled("share_redo_memory_with_slices") ? node_.redo_bytes
                                                                           : context.redo_bytes),
      frame_charge_(total_redo_bytes_) {}

bool SliceCopy::IsAssigned() const {
  // The count differs only if a forced opening has abandoned the first map.
  return !volume_->is_purged && volume_->GetMap().slices.size() == slice_count_ &&
         id_.slice_index < slice_count_ &&
         volume_->GetMap().slices[id_.slice_index].HasHolder(node_.options.name);
}

bool SliceCopy::HasDivergedFrom(const History& history) const {
  return HoldsAbandonedCommits(GetAppliedEpoch(), pages_->GetEndLsn(), max_fetched_lsn_, history);
}

absl::StatusOr<std::shared_ptr<PageShard>> SliceCopy::GetUsableShard() const {
  if (IsComplete() && !HasDivergedFrom(volume_->known_log.history)) return shard_;
  return absl::DataLossError("this copy of the slice is being rebuilt");
}

SliceCopyReport SliceCopy::MakeReport() const {
  // A copy whose disk hangs must not make the log members keep their log for ever.
  const bool is_progressing = node_.fibers.GetNowNs() - progress_time_ns_ <
                              kSliceProgressTimeoutFactor * node_.options.peer_timeout_ns;
  SliceCopyReport report{.slice_index = id_.slice_index,
                         .held_lsn = is_progressing ? held_lsn_ : 0,
                         .fetched_bytes = fetched_bytes_};
  if (!GetUsableShard().ok()) return report;
  report.checkpoint_lsn = record_.checkpoint_lsn;
  report.applied_lsn = pages_->GetEndLsn();
  report.stored_bytes = record_.root.block_count * page::kPageBytes;
  return report;
}

std::optional<Lsn> SliceCopy::FindCheckpointWithin(const History& history) const {
  if (!IsComplete() || !IsAssigned() || is_record_uncertain_ ||
      HoldsAbandonedCommits(record_.checkpoint_epoch, record_.checkpoint_lsn, record_.max_fetched_lsn,
                            history))
    return std::nullopt;
  return record_.checkpoint_lsn;
}

bool SliceCopy::HasLargeShareOf(int64_t total_bytes) const {
  return total_redo_bytes_ >= total_bytes && GetRedoBytes() * context_.copy_count >= total_bytes;
}

bool SliceCopy::CanTakeLog() const {
  return GetUsableShard().ok() && !needs_pages_ && !is_fetching_pages_ &&
         !HasLargeShareOf(node_.options.redo_memory_bytes) &&
         pages_->GetEndLsn() < record_.checkpoint_lsn + kMaxRedoMemoryBytes;
}

bool SliceCopy::IsCheckpointDue() const {
  const StorageNodeOptions& options = node_.options;
  const Lsn applied_lsn = pages_->GetEndLsn();
  const Lsn map_lsn = volume_->known_log.slice_map_lsn;
  if (pages_->GetDamagedPages().GetMemoryBytes() > 0) return true;
  if (applied_lsn == record_.checkpoint_lsn) return false;
  const bool has_leaving_copy =
      IsAssigned() && !volume_->GetMap().slices[id_.slice_index].leaving_names.empty();
  return is_checkpoint_requested_ || HasLargeShareOf(options.checkpoint_bytes) ||
         applied_lsn >= record_.checkpoint_lsn + kLogBytesPerCheckpointFactor * options.checkpoint_bytes ||
         (has_leaving_copy && record_.checkpoint_lsn < map_lsn && map_lsn <= applied_lsn) ||
         node_.fibers.GetNowNs() >= oldest_redo_time_ns_ + kCheckpointAgeFactor * options.idle_timeout_ns;
}

void SliceCopy::ApplyFrame(Lsn start_lsn, std::string frame, const FetchSliceLogReply& reply) {
  if (!GetUsableShard().ok() || is_fetching_pages_ || pages_->GetEndLsn() != start_lsn ||
      reply.end_lsn <= start_lsn)
    return;
  for (const EpochStart& marker : reply.markers) {
    if (marker.start_lsn >= start_lsn) history_.push_back({marker.epoch, marker.start_lsn});
  }
  // This comes first, so that the previous writer gets no page with its successor's redo. Until the log
  // reaches the fetched pages, their epochs are unknown.
  pages_->SetReaderEpoch(reply.end_lsn >= max_fetched_lsn_ ? std::optional(GetAppliedEpoch()) : std::nullopt);
  if (start_lsn == record_.checkpoint_lsn) oldest_redo_time_ns_ = node_.fibers.GetNowNs();
  const Frame applied{start_lsn, SharedBytes::Take(std::move(frame))};
  frame_charge_.Add(applied.GetMemoryBytes());
  pages_->AddCommittedLog({applied.bytes}, reply.end_lsn);
  if (reply.end_lsn >= reply.committed.end_lsn) held_lsn_ = 0;
  progress_time_ns_ = node_.fibers.GetNowNs();
  if (HasLargeShareOf(node_.options.checkpoint_bytes)) RequestReview();
}

void SliceCopy::RaiseMaxFetchedLsn(const std::vector<PageImage>& images) {
  for (const PageImage& image : images)
    max_fetched_lsn_ = std::max(max_fetched_lsn_, page::GetPageLsn(image.block->bytes));
  if (max_fetched_lsn_ > pages_->GetEndLsn()) pages_->SetReaderEpoch(std::nullopt);
}

void SliceCopy::HandleReleasedLog() {
  needs_pages_ = true;
  RequestReview();
}

void SliceCopy::Run() {
  ++context_.copy_count;
  const absl::Cleanup uncount_copy = [this] { --context_.copy_count; };
  while (!node_.fibers.IsStopping()) {
    const bool is_assigned = IsAssigned();
    absl::StatusOr<bool> has_worked = true;
    if (is_assigned) {
      has_worked = RunStep();
    } else if (const absl::Status status = RemoveFiles(); !status.ok()) {
      has_worked = status;
    } else {
      return CountRarePath("slice_copy_removed");
    }
    if (!has_worked.ok()) {
      if (!IsRecoverableStoreError(has_worked.status())) return node_.fail(has_worked.status());
      if (absl::IsResourceExhausted(has_worked.status()))
        node_.request_disk_space(DiskShortage::kWriteRefused);
      held_lsn_ = 0;
      node_.fibers.Sleep(node_.options.journal.disk_full_retry_ns);
    } else if (!*has_worked && !node_.fibers.IsStopping()) {
      review_requested_.WaitUntil(node_.fibers.GetNowNs() +
                                  node_.options.peer_timeout_ns / kReviewIntervalDivisor);
    }
  }
}

absl::StatusOr<bool> SliceCopy::RunStep() {
  const auto work = node_.disk_probe.TrackWork(node_.options.peer_timeout_ns);
  if (pages_ == nullptr || HasDivergedFrom(volume_->known_log.history)) {
    TUSKER_RETURN_IF_ERROR(OpenPages());
    return true;
  }
  if (IsComplete()) {
    const absl::Status status = promise_->Allocate();
    if (!IsRecoverableStoreError(status)) TUSKER_RETURN_IF_ERROR(status);
  }
  const bool has_repaired = RepairPages();
  const std::lock_guard store_lock(shard_->GetStoreMutex());
  // Another copy may need the space, long after this one's fetch.
  if (shard_->MayHaveReplacedPages() && IsComplete() && shard_->IsSpaceLow()) {
    const absl::Status status = shard_->ReclaimSpace();
    if (!IsRecoverableStoreError(status)) TUSKER_RETURN_IF_ERROR(status);
  }
  if (needs_pages_ || !IsComplete()) {
    TUSKER_RETURN_IF_ERROR(FetchPages());
  } else if (IsCheckpointDue()) {
    TUSKER_RETURN_IF_ERROR(Checkpoint());
  } else if (pages_->GetStore().HasUnflushedChanges()) {
    TUSKER_RETURN_IF_ERROR(PublishPages());
  } else {
    return has_repaired;
  }
  return true;
}

bool SliceCopy::RepairPages() {
  if (!repair_.has_value()) {
    if (pages_->GetDamagedPages().GetDamagedCount() == 0) return false;
    repair_.emplace(*shard_);
  }
  SliceFetcher fetcher(node_, *volume_, id_.slice_index, /*attempt_count=*/1, [this](const auto& images) {
    RaiseMaxFetchedLsn(images);
    return true;
  });
  bool has_progressed = false;
  for (int count = 0; count < kMaxRepairRoundCount && repair_.has_value(); ++count) {
    const PageRepair::Round round = repair_->RepairNextPages(fetcher);
    if (round.range_count == 0) repair_.reset();
    if (!round.has_progressed) break;
    has_progressed = true;
  }
  return has_progressed;
}

std::string SliceCopy::GetRecordPath() const {
  return GetSlicesDirectory(node_.options.data_directory) + "/" + id_.GetFileName();
}

absl::StatusOr<SliceRecord> SliceCopy::ReadRecord() const {
  io::Disk& disk = node_.environment.disk;
  TUSKER_ASSIGN_OR_RETURN(const std::string bytes, io::ReadFile(disk, GetRecordPath()));
  TUSKER_ASSIGN_OR_RETURN(SliceRecord record, DecodeSliceRecord(id_, bytes));
  if (record.known_log.slice_map->slices.size() != slice_count_ ||
      HoldsAbandonedCommits(record.checkpoint_epoch, record.checkpoint_lsn, record.max_fetched_lsn,
                            volume_->known_log.history))
    return absl::AbortedError("it holds commits that a recovery has abandoned");
  if (record.root.runs == nullptr) return record;
  const auto names = disk.ListDirectory(node_.store_resources.directory);
  if (!names.ok() || !std::ranges::includes(*names, ListFileNames(*record.root.runs)))
    return absl::DataLossError("one of its run files is missing");
  return record;
}

absl::Status SliceCopy::OpenPages() {
  ClosePages();
  // The files that a record has superseded may go only once its name is durable.
  if (is_record_uncertain_)
    TUSKER_RETURN_IF_ERROR(
        node_.environment.disk.SyncDirectory(GetSlicesDirectory(node_.options.data_directory)));
  absl::StatusOr<SliceRecord> record = ReadRecord();
  if (!record.ok() && !absl::IsNotFound(record.status())) {
    // A fault that passes may affect every node, so the files stay unless enough other copies exist.
    const size_t required_count = absl::IsAborted(record.status()) ? 1 : kReadQuorum;
    if (!IsAssigned() ||
        SliceFetcher(node_, *volume_, id_.slice_index).CountCurrentSources() < required_count)
      return absl::CancelledError("too few peers have the slice to rebuild it");
    CountRarePath("slice_copy_discarded");
    LogError("volume {}: slice {} will be rebuilt: {}", id_.volume_id, id_.slice_index,
             GetStatusMessage(record.status()));
    TUSKER_RETURN_IF_ERROR(RemoveFiles());
  }
  RemovePageFiles(record.ok() ? &record->root : nullptr);
  record_ = record.value_or(SliceRecord{.lineage_id = volume_->lineage_id});
  if (!record.ok()) record_.root.runs = MakeEmptyRunRoot(node_.options.runs, slice_count_, id_.slice_index);
  history_ = {{record_.checkpoint_epoch}};
  max_fetched_lsn_ = record_.max_fetched_lsn;
  shard_ = std::make_shared<PageShard>(
      node_,
      ShardOptions{.store_id = id_.GetStoreId(),
                   .lineage_id = record_.lineage_id,
                   .slice_count = static_cast<uint32_t>(slice_count_),
                   .slice_index = id_.slice_index,
                   .disk_floor = kSlicePagesFloor,
                   .redo_bytes = &total_redo_bytes_,
                   .publish_pages = [this] { return PublishPages(); }},
      PublishedPages{record_.checkpoint_lsn, record_.root, record_.copy_progress});
  pages_ = shard_->GetPages();
  if (!IsComplete()) return absl::OkStatus();
  if (record_.checkpoint_lsn >= max_fetched_lsn_) pages_->SetReaderEpoch(GetAppliedEpoch());
  context_.services.SetService(id_, slice_count_, pages_);
  return absl::OkStatus();
}

void SliceCopy::ClosePages() {
  repair_.reset();
  const std::shared_ptr<PageShard> shard = std::move(shard_);
  const std::shared_ptr<PageService> pages = std::move(pages_);
  if (pages == nullptr) return;
  context_.services.SetService(id_, slice_count_, nullptr);
  pages->Cancel();
  const std::lock_guard store_lock(shard->GetStoreMutex());
  // A scrub or a read may still hold `pages`, and would take the removal of their files for damage.
  pages->GetStore().Close();
  node_.background_workers.Run([&] { pages->DropRedo(); });
  frame_charge_.Add(-frame_charge_.GetBytes());
  frozen_frame_bytes_.reset();
}

absl::Status SliceCopy::RemoveFiles() {
  ClosePages();
  io::Disk& disk = node_.environment.disk;
  const absl::Status status = disk.Remove(GetRecordPath());
  if (!absl::IsNotFound(status)) TUSKER_RETURN_IF_ERROR(status);
  // Also if the record was absent: this step may have failed in an earlier call.
  const absl::Status sync_status = disk.SyncDirectory(GetSlicesDirectory(node_.options.data_directory));
  if (!absl::IsNotFound(sync_status)) TUSKER_RETURN_IF_ERROR(sync_status);
  RemovePageFiles(nullptr);
  return absl::OkStatus();
}

void SliceCopy::RemovePageFiles(const StoreRoot* root) {
  if (root != nullptr && root->runs == nullptr) return;
  const auto used_names = root != nullptr ? ListFileNames(*root->runs) : absl::btree_set<std::string>();
  const std::string& directory = node_.store_resources.directory;
  const VolumeId store_id = id_.GetStoreId();
  const auto names = node_.background_workers.Call([&] {
    auto listed_names = node_.environment.disk.ListDirectory(directory).value_or(std::vector<std::string>());
    std::erase_if(listed_names, [&](const std::string& name) {
      return ParseRunFileVolume(name) != store_id || used_names.contains(name);
    });
    return listed_names;
  });
  for (const std::string& name : names)
    RemoveFileInSteps(node_.store_resources, fmt::format("{}/{}", directory, name));
}

// A start refuses page files without an intact journal batch. With two, one may be damaged.
absl::Status SliceCopy::WriteFirstJournalBatches() {
  if (context_.has_journal_batches) return absl::OkStatus();
  io::Disk& disk = node_.environment.disk;
  TUSKER_RETURN_IF_ERROR(disk.CreateDirectories(GetSlicesDirectory(node_.options.data_directory)));
  node_.journal->Append(
      RecordType::kNothing, id_.volume_id, {}, {}, [&context = context_, id = id_](uint64_t) {
        context.node.journal->Append(RecordType::kNothing, id.volume_id, {}, {},
                                     [&context](uint64_t) { context.has_journal_batches = true; });
      });
  while (!context_.has_journal_batches && node_.fibers.Sleep(node_.options.retry_delay_ns)) {
  }
  return pages_->CheckRunning();
}

absl::Status SliceCopy::FetchPages() {
  const std::lock_guard slot(context_.fetch_slots);
  is_fetching_pages_ = true;
  // After a failure the copy asks for log again, which another member may still have.
  const absl::Cleanup end_fetch = [this] {
    is_fetching_pages_ = needs_pages_ = false;
    fetched_bytes_ = 0;
    if (pages_->GetEndLsn() >= max_fetched_lsn_) pages_->SetReaderEpoch(GetAppliedEpoch());
  };
  TUSKER_RETURN_IF_ERROR(node_.disk_budget.CheckRoom(kSlicePagesFloor));
  TUSKER_RETURN_IF_ERROR(WriteFirstJournalBatches());
  if (!IsAssigned()) return absl::CancelledError("the copy has been removed");
  const Lsn target_lsn = volume_->known_log.end_lsn;
  const Epoch target_epoch = volume_->known_log.GetLastEpoch();
  // The new checkpoint's epoch would hide that the copy has diverged.
  if (target_lsn <= pages_->GetEndLsn() || HasDivergedFrom(volume_->known_log.history))
    return absl::OkStatus();
  CountRarePath(IsComplete() ? "slice_pages_refreshed" : "slice_copy_built");
  held_lsn_ = target_lsn;
  progress_time_ns_ = node_.fibers.GetNowNs();
  pages_->SetReaderEpoch(std::nullopt);
  SliceFetcher fetcher(node_, *volume_, id_.slice_index, kFetchAttemptCount, [this](const auto& images) {
    progress_time_ns_ = node_.fibers.GetNowNs();
    RaiseMaxFetchedLsn(images);
    fetched_bytes_ += images.size() * page::kPageBytes;
    return IsAssigned();
  });
  TUSKER_RETURN_IF_ERROR(CopyChangedPages(*shard_, fetcher, target_lsn));
  TUSKER_RETURN_IF_ERROR(Publish(target_lsn, target_epoch));
  history_ = {{target_epoch}};
  shard_->SkipToCheckpoint();
  frame_charge_.Add(-frame_charge_.GetBytes());
  frozen_frame_bytes_.reset();
  context_.services.SetService(id_, slice_count_, pages_);
  return absl::OkStatus();
}

absl::Status SliceCopy::Checkpoint() {
  const std::lock_guard slot(context_.checkpoint_slots);
  if (!frozen_frame_bytes_.has_value()) frozen_frame_bytes_ = frame_charge_.GetBytes();
  const Lsn lsn = shard_->FreezeRedo();
  const CheckpointPacer pacer(node_, node_.checkpoint_rate, &total_redo_bytes_);
  TUSKER_RETURN_IF_ERROR(shard_->StoreFrozenRedo(pacer));
  // Frames that arrived just before the freeze stay charged until the next checkpoint, if there will be one.
  frame_charge_.Add(-(lsn == pages_->GetEndLsn() ? frame_charge_.GetBytes() : *frozen_frame_bytes_));
  frozen_frame_bytes_.reset();
  TUSKER_RETURN_IF_ERROR(Publish(lsn, GetEpochAt(history_, lsn)));
  is_checkpoint_requested_ = false;
  while (history_.size() > 1 && history_[1].start_lsn < lsn) history_.erase(history_.begin());
  oldest_redo_time_ns_ = node_.fibers.GetNowNs();
  if (held_lsn_ != 0) held_lsn_ = lsn;
  ++node_.counters.checkpoint_count;
  return absl::OkStatus();
}

absl::Status SliceCopy::Publish(Lsn checkpoint_lsn, const Epoch& checkpoint_epoch) {
  TUSKER_RETURN_IF_ERROR(promise_->Load());
  return shard_->Publish(checkpoint_lsn,
                         [&](const PublishedPages& pages) { return WriteRecord(pages, checkpoint_epoch); });
}

absl::Status SliceCopy::WriteRecord(const PublishedPages& pages, const Epoch& checkpoint_epoch) {
  const Lsn checkpoint_lsn = pages.checkpoint_lsn;
  // A recovery that abandons the log before this LSN outdates the progress.
  max_fetched_lsn_ = std::max(max_fetched_lsn_, pages.copy_progress.GetMaxLsn());
  SliceRecord record{.lineage_id = record_.lineage_id,
                     .known_log = volume_->known_log,
                     .checkpoint_lsn = checkpoint_lsn,
                     .checkpoint_epoch = checkpoint_epoch,
                     .max_fetched_lsn = max_fetched_lsn_,
                     .root = pages.root,
                     .copy_progress = pages.copy_progress};
  // The runs keep the redo of a checkpoint that was not published.
  if (const auto& runs = record.root.runs; runs != nullptr && runs->max_lsn > checkpoint_lsn &&
                                           !IsMutationEnabled("ignore_unpublished_slice_redo"))
    record.max_fetched_lsn = std::max(record.max_fetched_lsn, runs->max_lsn);
  if (const History& recovery = promise_->GetHistory();
      !recovery.empty() && recovery.back().epoch > volume_->known_log.GetLastEpoch() &&
      HoldsAbandonedCommits(checkpoint_epoch, checkpoint_lsn, record.max_fetched_lsn, recovery) &&
      !IsMutationEnabled("checkpoint_slices_during_recovery"))
    return absl::CancelledError("a recovery relies on the previous checkpoint");
  is_record_uncertain_ = true;
  TUSKER_RETURN_IF_ERROR(node_.background_workers.Call([&]() -> absl::Status {
    // After a failed sync, the node is stopping and the files of the root may not be durable.
    TUSKER_RETURN_IF_ERROR(pages_->CheckRunning());
    return io::ReplaceFile(node_.environment.disk, GetRecordPath(), EncodeSliceRecord(id_, record));
  }));
  is_record_uncertain_ = false;
  record_ = std::move(record);
  record_.known_log = {};
  return absl::OkStatus();
}

absl::Status SliceCopy::CheckHistory(const PageShard& shard, const History& history) const {
  if (&shard != shard_.get() || HasDivergedFrom(history) ||
      HasLaterForcedOpening(volume_->known_log.history, history))
    return absl::FailedPreconditionError("this copy's log has diverged from the requester's");
  return absl::OkStatus();
}

absl::StatusOr<FetchPagesReply> SliceCopy::ServeFetchPages(const FetchPagesRequest& request) {
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<PageShard> shard, GetUsableShard());
  TUSKER_RETURN_IF_ERROR(WaitForAppliedLsn(node_, *shard->GetPages(), request.min_lsn));
  absl::StatusOr<FetchPagesReply> reply = CollectIntactPages(node_, *shard->GetPages(), request);
  // Only now is it known which log the pages can include.
  TUSKER_RETURN_IF_ERROR(CheckHistory(*shard, request.credentials.history));
  return reply;
}

absl::StatusOr<PublishedPages> SliceCopy::PinRoot(VolumeId owner_id, Lsn min_lsn, const History& history) {
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<PageShard> shard, GetUsableShard());
  // The root of a copy that stays behind needs more log.
  WaitForAppliedLsn(node_, *shard->GetPages(), min_lsn).IgnoreError();
  return shard->PinRoot(owner_id, min_lsn, [&]() -> absl::StatusOr<bool> {
    TUSKER_RETURN_IF_ERROR(CheckHistory(*shard, history));
    if (record_.checkpoint_lsn >= std::min(min_lsn, pages_->GetEndLsn()) || is_fetching_pages_) return false;
    is_checkpoint_requested_ = true;
    RequestReview();
    return true;
  });
}

absl::StatusOr<PageHashes> SliceCopy::ServePageHashes(page::PageId first_page_id) {
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<PageShard> shard, GetUsableShard());
  return shard->ComputePageHashes(first_page_id);
}

void SliceCopy::Scrub() {
  // A key rotation scrubs just after the start, before the copies have opened.
  const int64_t deadline_ns = node_.fibers.GetNowNs() + node_.options.peer_timeout_ns;
  while (shard_ == nullptr && node_.fibers.GetNowNs() < deadline_ns &&
         node_.fibers.Sleep(node_.options.retry_delay_ns)) {
  }
  // Run repairs the damage, and the next scrub repeats one that has failed.
  if (const auto shard = GetUsableShard(); shard.ok())
    (*shard)->Scrub([this] { RequestReview(); }).IgnoreError();
}

}  // namespace tusker::storage
