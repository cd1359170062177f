#include "storage/runs/run_store.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/status.h"
#include "page/operation.h"
#include "storage_protocol/page_piece.h"

namespace tusker::storage {
namespace {

// Between half of max_run_count and all of it, the limit of the log's rate falls from the first to the
// second.
constexpr double kMaxThrottledBytesPerSecond = 128 * kMiB;
constexpr double kMinThrottledBytesPerSecond = kMiB;

// Stores an image that the writer has compressed, and a little redo after it, without decoding the image.
std::optional<EncodedPage> CopyLoggedImage(const PageUpdate& update, int64_t max_delta_bytes) {
  if (update.records.empty() || !page::IsImageOperation(update.records.front().redo.body))
    return std::nullopt;
  const LoggedRecord& image = update.records.front();
  const std::span<const LoggedRecord> deltas = std::span(update.records).subspan(1);
  int64_t delta_bytes = 0;
  for (const LoggedRecord& record : deltas) delta_bytes += std::ssize(record.redo.body);
  if (delta_bytes > max_delta_bytes) return std::nullopt;
  EncodedPage page{update.page_id, RunEntryKind::kImage, update.records.back().lsn};
  AppendLoggedImage(page.pieces, image.lsn, image.redo.body);
  if (!deltas.empty() &&
      (deltas.front().redo.previous_lsn != image.lsn || !AppendDeltaPiece(page.pieces, deltas)))
    return std::nullopt;
  CountRarePath("logged_image_stored");
  return page;
}

bool HasIndexError(const RunFilePointer& file) { return file->HasIndexError(); }

bool IsAnyFile(const RunFilePointer&) { return true; }

// An unknown entry may be after any LSN.
bool HasEntryAfter(Lsn lsn, std::span<RunCursor* const> cursors) {
  return std::ranges::any_of(cursors, [&](const RunCursor* cursor) {
    return cursor->GetEntry().lsn > lsn || cursor->GetEntry().kind == RunEntryKind::kUnknown;
  });
}

bool HasUnknownEntry(std::span<RunCursor* const> cursors) { return HasEntryAfter(kLostLsn, cursors); }

bool HasImageEntry(std::span<RunCursor* const> cursors) {
  const RunEntryKind kind = cursors.back()->GetEntry().kind;
  return kind == RunEntryKind::kImage || kind == RunEntryKind::kBlank;
}

}  // namespace

RunStore::RunStore(RunResources& resources, VolumeId volume_id, uint64_t lineage_id, StoreRoot root,
                   std::function<std::weak_ptr<CompactionListener>()> get_listener,
                   std::shared_ptr<BottomLayer> bottom_layer)
    : PageStore(resources.store.cache),
      volume_{
          resources, volume_id, lineage_id,
          (root.runs != nullptr ? root.runs : MakeEmptyRunRoot(resources.store.options.runs))->partitioning,
          std::move(bottom_layer)},
      options_(resources.store.options),
      get_listener_(std::move(get_listener)),
      root_(std::move(root)) {}

std::shared_ptr<RunStore::State> RunStore::FindState() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

absl::StatusOr<std::shared_ptr<RunStore::State>> RunStore::LoadState() {
  const std::lock_guard lock(mutex_);
  if (is_deleted_) return absl::CancelledError("the volume was deleted");
  if (state_ == nullptr) {
    state_.reset(new State{std::make_shared<Compactor>(volume_, root_, GetCache(), get_listener_()),
                           MemoryCharge(volume_.resources.buffered_image_bytes)});
  }
  return state_;
}

absl::StatusOr<BlockPointer> RunStore::Read(page::PageId page_id, const BlockPointer& cached_image) {
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<State> state, LoadState());
  size_t delta_read_count = 0;
  absl::StatusOr<BlockPointer> image = ReadPageFromRuns(state->GetFiles().ListFilesOfPage(page_id), volume_,
                                                        page_id, cached_image, &delta_read_count);
  state->compactor->RecordDeltaReads(page_id, delta_read_count);
  return image;
}

absl::StatusOr<std::vector<page::PageId>> RunStore::ListPages(const ScanRange& range, PageFilter is_listed,
                                                              size_t max_count, FileFilter filter) {
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<State> state, LoadState());
  const RunSet& run_set = state->GetFiles();
  const Partitioning& partitioning = volume_.partitioning;
  std::vector<page::PageId> page_ids;
  const auto visit_page = [&](std::span<RunCursor* const> cursors) {
    if (is_listed(cursors)) page_ids.push_back(cursors.front()->GetEntry().page_id);
    return page_ids.size() < max_count;
  };
  // One index block of a run can cover many partitions, so the cursors outlive each.
  std::map<RunFilePointer, RunCursor> cursors_by_file;
  for (auto index = run_set.FindPartition(partitioning.GetPartitionIndex(range.first_page_id));
       index.has_value() && partitioning.GetFirstPageId(*index) < range.end_page_id &&
       page_ids.size() < max_count;
       index = run_set.FindPartition(uint64_t{*index} + 1)) {
    const std::vector<RunFilePointer> files = run_set.ListFiles(*index);
    if (std::ranges::none_of(files, filter)) continue;
    std::erase_if(cursors_by_file,
                  [&](const auto& item) { return std::ranges::count(files, item.first) == 0; });
    std::vector<RunCursor*> cursors;
    cursors.reserve(files.size());
    for (const RunFilePointer& file : files)
      cursors.push_back(&cursors_by_file.try_emplace(file, *file, range.policy, range.min_lsn).first->second);
    TUSKER_RETURN_IF_ERROR(
        ScanPages(cursors, std::max(range.first_page_id, partitioning.GetFirstPageId(*index)),
                  std::min(range.end_page_id, partitioning.GetEndPageId(*index)), visit_page));
  }
  return page_ids;
}

absl::StatusOr<std::vector<page::PageId>> RunStore::ListPagesAfter(Lsn lsn, uint64_t first_page_id,
                                                                   size_t max_count) {
  return ListPages({.first_page_id = first_page_id, .min_lsn = lsn + 1}, std::bind_front(HasEntryAfter, lsn),
                   max_count, IsAnyFile);
}

absl::StatusOr<std::vector<page::PageId>> RunStore::ListPagesWithImages(uint64_t first_page_id,
                                                                        uint64_t end_page_id) {
  return ListPages({first_page_id, end_page_id}, HasImageEntry, SIZE_MAX, IsAnyFile);
}

absl::StatusOr<std::vector<page::PageId>> RunStore::ListLostPages(uint64_t first_page_id, size_t max_count) {
  return ListPages({.first_page_id = first_page_id}, HasUnknownEntry, max_count, HasIndexError);
}

absl::Status RunStore::CheckLeafIntact(uint32_t leaf_index) {
  const ScanRange range{leaf_index * kMapFanout, (uint64_t{leaf_index} + 1) * kMapFanout};
  TUSKER_ASSIGN_OR_RETURN(const std::vector<page::PageId> lost_ids,
                          ListPages(range, HasUnknownEntry, 1, HasIndexError));
  if (lost_ids.empty()) return absl::OkStatus();
  return absl::DataLossError(fmt::format("an index block for page {} of volume {} is unreadable",
                                         lost_ids.front(), volume_.volume_id));
}

uint64_t RunStore::EstimateReclaimableBytes() {
  const std::shared_ptr<State> state = LoadState().value_or(nullptr);
  if (state == nullptr) return 0;
  const RunSet& files = state->GetFiles();
  return files.ComputeSupersededBytes() + EstimateGarbageBytes(volume_, files.CopyLayout());
}

std::optional<EncodedPage> RunStore::EncodeUpdate(const PageUpdate& update) const {
  if (auto page = CopyLoggedImage(update, options_.runs.max_inline_delta_bytes)) return page;
  const BlockPointer base =
      update.base == nullptr && update.records.front().redo.previous_lsn == 0 ? GetZeroBlock() : update.base;
  if (base == nullptr) {
    EncodedPage page{update.page_id, RunEntryKind::kDeltas, update.records.back().lsn};
    if (!AppendDeltaPiece(page.pieces, update.records)) return std::nullopt;
    return page;
  }
  Block image = *base;
  if (!ApplyRecords(image.bytes, update.records)) return std::nullopt;
  return EncodeImage(update.page_id, image, Compression::kFast);
}

absl::StatusOr<std::vector<page::PageId>> RunStore::WriteRun(std::span<const page::PageId> page_ids,
                                                             UpdateSource make_update,
                                                             WriteCallback on_written) {
  std::vector<page::PageId> damaged_ids;
  if (page_ids.empty()) return damaged_ids;
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<State> state, LoadState());
  const std::lock_guard lock(state->write_mutex);
  // An image hides all older entries, so it must not be written after redo that it lacks.
  TUSKER_RETURN_IF_ERROR(WriteBufferedPages(*state));
  double added_progress = 0;
  RunBuilder builder(state->GetFiles(), page_ids, [&](int64_t byte_count, int64_t) {
    on_written(byte_count, std::exchange(added_progress, 0));
  });
  for (const page::PageId page_id : page_ids) {
    added_progress += 1 / static_cast<double>(page_ids.size());
    const std::optional<PageUpdate> update = make_update(page_id);
    if (!update.has_value()) continue;
    if (const std::optional<EncodedPage> page = EncodeUpdate(*update)) {
      TUSKER_RETURN_IF_ERROR(builder.AddPage(*page));
    } else {
      damaged_ids.push_back(page_id);
    }
  }
  TUSKER_RETURN_IF_ERROR(FinishRun(*state, builder));
  return damaged_ids;
}

absl::StatusOr<std::vector<page::PageId>> RunStore::Update(std::span<const PageUpdate> updates, CachePolicy,
                                                           WriteCallback) {
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<State> state, LoadState());
  std::vector<page::PageId> damaged_ids;
  std::vector<EncodedPage> pages;
  for (const PageUpdate& update : updates) {
    TUSKER_CHECK(update.base != nullptr);
    if (std::optional<EncodedPage> page = EncodeUpdate(update)) {
      pages.push_back(*std::move(page));
    } else {
      damaged_ids.push_back(update.page_id);
    }
  }
  const std::lock_guard lock(state->write_mutex);
  for (EncodedPage& page : pages) {
    const auto [position, is_new] = state->buffered_pages.try_emplace(page.page_id);
    state->buffer_charge.Add(std::ssize(page.pieces) - std::ssize(position->second.pieces) +
                             (is_new ? int64_t{sizeof(EncodedPage)} : 0));
    position->second = std::move(page);
  }
  if (volume_.resources.buffered_image_bytes >= options_.runs.image_buffer_bytes ||
      std::ranges::any_of(updates, &PageUpdate::is_repair))
    TUSKER_RETURN_IF_ERROR(WriteBufferedPages(*state));
  return damaged_ids;
}

absl::Status RunStore::WriteBufferedPages(State& state) {
  if (state.buffered_pages.empty()) return absl::OkStatus();
  // Pages that stayed after a failure would block the publication that frees space on a full disk.
  const absl::Cleanup clear_buffer = [&] {
    state.buffered_pages.clear();
    state.buffer_charge.Add(-state.buffer_charge.GetBytes());
  };
  std::vector<page::PageId> page_ids;
  page_ids.reserve(state.buffered_pages.size());
  for (const auto& [page_id, page] : state.buffered_pages) page_ids.push_back(page_id);
  RunBuilder builder(state.GetFiles(), page_ids, [](int64_t, int64_t) {});
  for (const auto& [page_id, page] : state.buffered_pages) TUSKER_RETURN_IF_ERROR(builder.AddPage(page));
  return FinishRun(state, builder);
}

absl::Status RunStore::FinishRun(State& state, RunBuilder& builder) const {
  TUSKER_ASSIGN_OR_RETURN(const bool has_pages, builder.AddToRunSet());
  if (!has_pages) return absl::OkStatus();
  if (GetMaxLogBytesPerSecond() != INT64_MAX) ++volume_.resources.counters.throttled_run_count;
  state.compactor->RequestReview();
  // The limit of the log's rate does not apply to log that the other copies have committed.
  state.compactor->WaitForRunCountBelow(options_.runs.max_run_count);
  return absl::OkStatus();
}

absl::StatusOr<StoreRoot> RunStore::Flush() {
  if (!HasUnflushedChanges()) {
    const std::lock_guard lock(mutex_);
    return root_;
  }
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<State> state, LoadState());
  const std::lock_guard write_lock(state->write_mutex);
  TUSKER_RETURN_IF_ERROR(WriteBufferedPages(*state));
  uint64_t change_count = 0;
  StoreRoot root = state->GetFiles().MakeRoot(change_count);
  const StoreResources& resources = volume_.resources.store;
  if (!IsMutationEnabled("publish_before_directory_sync"))
    TUSKER_RETURN_IF_ERROR(resources.disk.SyncDirectory(resources.directory));
  const std::lock_guard lock(mutex_);
  state->GetFiles().MarkFlushed(change_count);
  return root_ = std::move(root);
}

void RunStore::FreeSupersededSpace() {
  const std::shared_ptr<State> state = FindState();
  if (state == nullptr) return;
  state->GetFiles().ReleaseSupersededFiles();
  if (state->GetFiles().HasReleasedFiles()) state->compactor->RequestReview();
}

absl::Status RunStore::VerifyMap() {
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<State> state, LoadState());
  for (const RunFilePointer& file : state->GetFiles().CopyLayout().ListAllFiles()) {
    const absl::Status status = file->VerifyIndex();
    if (!absl::IsDataLoss(status)) TUSKER_RETURN_IF_ERROR(status);
    file->needs_rewrite = !status.ok() || file->GetRecord().key_id != options_.data_keys.GetCurrentId();
  }
  if (!state->compactor->RequestDensePass(/*requires_idle=*/false)) state->compactor->RequestReview();
  return absl::OkStatus();
}

void RunStore::StopMerging() {
  if (const std::shared_ptr<State> state = LoadState().value_or(nullptr)) state->compactor->StopMerging();
}

std::vector<RunFileRecord> RunStore::CloseFiles() {
  StoreResources& resources = volume_.resources.store;
  std::unique_lock lock(mutex_);
  if (std::exchange(is_deleted_, true)) return {};
  std::shared_ptr<State> state = std::move(state_);
  std::vector<RunFileRecord> records;
  if (root_.runs != nullptr) records = root_.runs->ListFiles();
  lock.unlock();
  if (state != nullptr) {
    state->compactor->StopMerging();
    while (state.use_count() > 1) {
      if (!resources.fibers.Sleep(kDeletionPauseNs)) return {};
    }
    state->compactor->StopMerging();  // Those calls may have started further removals.
    records = state->GetFiles().ListAllRecords();
    state = nullptr;
  }
  return records;
}

void RunStore::DeleteFiles() {
  for (const RunFileRecord& record : CloseFiles())
    RemoveFileInSteps(volume_.resources.store, volume_.GetFilePath(record));
}

void RunStore::SetSpaceLow(bool is_space_low) {
  const std::shared_ptr<State> state = is_space_low ? LoadState().value_or(nullptr) : FindState();
  if (state == nullptr) return;
  state->compactor->SetSpaceLow(is_space_low);
  if (is_space_low) state->compactor->RequestReview();
}

bool RunStore::IsMerging() const {
  const std::shared_ptr<State> state = FindState();
  return state != nullptr && !state->compactor->IsIdle();
}

bool RunStore::HasUnflushedChanges() const {
  const std::shared_ptr<State> state = FindState();
  return state != nullptr && (state->buffer_charge.GetBytes() > 0 || state->GetFiles().HasUnflushedChanges());
}

bool RunStore::HasSupersededFiles() const {
  const std::shared_ptr<State> state = FindState();
  return state != nullptr && state->GetFiles().HasSupersededFiles();
}

int64_t RunStore::GetMaxLogBytesPerSecond() const {
  const std::shared_ptr<State> state = FindState();
  const size_t run_count = state != nullptr ? state->GetFiles().GetRunCount() : 0;
  const double backlog =
      2 * static_cast<double>(run_count) / static_cast<double>(options_.runs.max_run_count) - 1;
  if (backlog <= 0) return INT64_MAX;
  return static_cast<int64_t>(
      kMaxThrottledBytesPerSecond *
      std::pow(kMinThrottledBytesPerSecond / kMaxThrottledBytesPerSecond, std::min(backlog, 1.0)));
}

void RunStore::Unload() {
  std::shared_ptr<State> state;  // Freed after the lock is released.
  const std::lock_guard lock(mutex_);
  // A new reference needs `mutex_`, so counts of one cannot rise.
  if (state_.use_count() != 1 || state_->compactor.use_count() != 1) return;
  if (state_->compactor->RequestDensePass(/*requires_idle=*/true)) return;
  const RunSet& files = state_->GetFiles();
  if (state_->buffer_charge.GetBytes() == 0 && !files.HasUnflushedChanges() && !files.HasSupersededFiles())
    state = std::move(state_);
}

}  // namespace tusker::storage
