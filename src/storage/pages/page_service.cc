#include "storage/pages/page_service.h"

#include <algorithm>
#include <bit>

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "io/parallel.h"
#include "storage/migration/migrating_store.h"
#include "storage/pages/page_id_list.h"

namespace tusker::storage {
namespace {

constexpr size_t kReadConcurrency = 8;
// Waking another thread for each frame would cost the log thread more than indexing it. A read that needs the
// newest redo indexes up to this much itself, in about 50 us.
constexpr int64_t kMaxUnindexedBytes = 64 * kKiB;

// Returns null if a record does not apply.
BlockPointer ApplyToCopy(const BlockPointer& base, std::span<const LoggedRecord> records,
                         uint64_t lineage_id) {
  if (records.empty() || records.back().lsn <= page::GetPageLsn(base->bytes)) return base;
  std::shared_ptr<Block> image = CopyBlock(base->bytes);
  if (!ApplyRecords(image->bytes, records)) {
    CountRarePath("redo_does_not_apply");
    return nullptr;
  }
  page::SetPageChecksum(image->bytes, lineage_id, records.front().redo.page_id);
  return image;
}

// The writer changes most pages that it reads. Their next read would otherwise need deltas from the disk,
// although the image is cached.
void RefreshCachedImage(const PageCache& cache, const PageUpdate& update, uint64_t lineage_id) {
  if (update.base != nullptr || update.records.empty()) return;
  const BlockPointer cached_image = cache.Peek(update.page_id);
  if (cached_image == nullptr ||
      page::GetPageLsn(cached_image->bytes) < update.records.front().redo.previous_lsn)
    return;
  CountRarePath("cached_image_refreshed");
  if (BlockPointer image = ApplyToCopy(cached_image, update.records, lineage_id))
    cache.Replace(update.page_id, cached_image, std::move(image));
}

}  // namespace

absl::Status MakeCannotServeError() {
  return absl::FailedPreconditionError("this node is not trusted, not in the reader's epoch, or behind");
}

PageService::PageService(NodeContext& context, VolumeId volume_id, const VolumeRecord& record,
                         std::atomic<int64_t>* redo_bytes)
    : context_(context),
      volume_id_(volume_id),
      lineage_id_(record.identity.lineage_id),
      store_(MakeStore(record.root)),
      index_(record.checkpoint.end_lsn, redo_bytes != nullptr ? *redo_bytes : context.redo_bytes),
      damaged_pages_(record.checkpoint.end_lsn, redo_bytes != nullptr ? *redo_bytes : context.redo_bytes),
      end_lsn_(record.checkpoint.end_lsn) {}

std::unique_ptr<PageStore> PageService::MakeStore(const StoreRoot& root) {
  RunResources& resources = context_.run_resources;
  const auto get_listener = [this] { return weak_from_this(); };
  if (!root.HasPageFile())
    return std::make_unique<RunStore>(resources, volume_id_, lineage_id_, root, get_listener);
  return std::make_unique<MigratingStore>(
      resources, volume_id_, lineage_id_, root, get_listener,
      std::make_shared<PageFile>(resources, volume_id_, lineage_id_, root));
}

void PageService::HandleDamagedPage(page::PageId page_id) {
  if (damaged_pages_.GetState(page_id).replacement == nullptr) ReportDamage(page_id).IgnoreError();
}

void PageService::HandleCompaction() {
  context_.fibers.StartOn(context_.environment.loop, std::bind_front(context_.start_publication, volume_id_));
}

absl::Status PageService::CheckRunning() const {
  if (!is_cancelled_ && !context_.fibers.IsStopping()) return absl::OkStatus();
  return absl::CancelledError("the volume was deleted or the node is stopping");
}

void PageService::AddCommittedLog(std::vector<SharedBytes> frames) {
  Lsn end_lsn = end_lsn_;
  for (const SharedBytes& frame : frames) end_lsn += frame.view.size();
  AddCommittedLog(std::move(frames), end_lsn);
}

void PageService::AddCommittedLog(std::vector<SharedBytes> frames, Lsn end_lsn) {
  if (!has_pages_) {
    end_lsn_ = end_lsn;
    return;
  }
  // In this order, a reader that sees the new end finds its frames.
  index_.QueueFrames(std::move(frames));
  end_lsn_ = end_lsn;
  if (end_lsn < index_.GetIndexedLsn() + kMaxUnindexedBytes || is_indexing_.exchange(true)) return;
  context_.fibers.StartOn(context_.background_workers.GetLoop(volume_id_), [service = shared_from_this()] {
    service->index_.IndexThrough(service->end_lsn_);
    service->is_indexing_ = false;
  });
}

void PageService::DisablePages() {
  has_pages_ = false;
  Cancel();
  damaged_pages_.Close();
}

void PageService::SkipTo(Lsn lsn) {
  damaged_pages_.RaiseStoredLsn(lsn);
  index_.Reset(lsn);
  end_lsn_ = lsn;
}

void PageService::SetReaderEpoch(std::optional<Epoch> epoch) {
  const std::lock_guard lock(reader_mutex_);
  reader_epoch_ = epoch;
}

bool PageService::IsReader(const Epoch& epoch) {
  const std::lock_guard lock(reader_mutex_);
  return reader_epoch_ == epoch || IsMutationEnabled("serve_pages_in_any_epoch");
}

absl::StatusOr<BlockPointer> PageService::BuildPage(page::PageId page_id, Lsn lsn, CachePolicy policy) {
  TUSKER_RETURN_IF_ERROR(CheckRunning());
  // Records and replacements are dropped only after the store has them. So whatever the snapshot lacks is in
  // a base that is looked up after it.
  index_.IndexThrough(lsn);
  const RedoIndex::Snapshot snapshot = index_.TakeSnapshot(page_id);
  BlockPointer base =
      damaged_pages_.GetMemoryBytes() > 0 ? damaged_pages_.GetState(page_id).replacement : nullptr;
  const BlockPointer cached_image =
      base == nullptr && policy != CachePolicy::kBypass ? store_->GetCache().Find(page_id) : nullptr;
  const std::vector<LoggedRecord> records =
      snapshot.CollectRecordsAfter(cached_image != nullptr ? page::GetPageLsn(cached_image->bytes) : 0);
  if (!records.empty() && records.front().redo.InitializesPage()) {
    base = GetZeroBlock();
  } else if (base == nullptr) {
    absl::StatusOr<BlockPointer> stored = store_->Read(page_id, cached_image);
    if (!stored.ok()) return absl::IsDataLoss(stored.status()) ? ReportDamage(page_id) : stored.status();
    base = *std::move(stored);
  }
  // A deletion drops the index without storing it.
  TUSKER_RETURN_IF_ERROR(CheckRunning());
  BlockPointer image = ApplyToCopy(base, records, lineage_id_);
  if (image == nullptr) return ReportDamage(page_id);
  if (policy == CachePolicy::kFill && image != cached_image && image != GetZeroBlock())
    store_->GetCache().Insert(page_id, image, cached_image != nullptr);
  return image;
}

std::vector<absl::StatusOr<BlockPointer>> PageService::BuildPages(const std::vector<page::PageId>& page_ids,
                                                                  Lsn lsn, CachePolicy policy) {
  std::vector<absl::StatusOr<BlockPointer>> images(page_ids.size());
  io::ForEachConcurrently(page_ids.size(), kReadConcurrency,
                          [&](size_t index) { images[index] = BuildPage(page_ids[index], lsn, policy); });
  return images;
}

absl::Status PageService::StartServing(const Epoch& epoch, size_t page_count) {
  if (!IsReader(epoch)) return MakeCannotServeError();
  context_.counters.served_page_count += page_count;
  if (!was_read_ && !was_read_.exchange(true))
    context_.fibers.StartOn(context_.environment.loop, context_.note_activity);
  return absl::OkStatus();
}

std::vector<std::vector<LoggedRecord>> PageService::FindTailRecords(std::span<const page::PageId> page_ids,
                                                                    Lsn tail_lsn,
                                                                    std::span<const SharedBytes> tail) {
  std::vector<std::vector<LoggedRecord>> records(page_ids.size());
  for (const SharedBytes& frame : tail) {
    FrameReader frame_reader(std::exchange(tail_lsn, tail_lsn + frame.view.size()), frame.view);
    for (LogEntry entry; frame_reader.ReadEntry(entry);) {
      page::RedoReader reader(entry.kind == EntryKind::kRedo ? entry.body : std::string_view());
      for (page::RedoRecord record; reader.ReadRecord(record);) {
        for (const page::PageId& page_id : std::ranges::equal_range(page_ids, record.page_id))
          records[&page_id - page_ids.data()].push_back({entry.end_lsn, record});
      }
    }
  }
  return records;
}

absl::StatusOr<BlockPointer> PageService::ServePage(const GetPageRequest& request, Lsn tail_lsn,
                                                    std::span<const SharedBytes> tail) {
  TUSKER_RETURN_IF_ERROR(StartServing(request.epoch, 1));
  TUSKER_ASSIGN_OR_RETURN(const BlockPointer base, BuildPage(request.page_id, tail_lsn, CachePolicy::kFill));
  // After a change of epoch, the page may include commits that the reader must not see.
  if (!IsReader(request.epoch)) return MakeCannotServeError();
  BlockPointer image =
      ApplyToCopy(base, FindTailRecords({&request.page_id, 1}, tail_lsn, tail).front(), lineage_id_);
  if (image == nullptr) return ReportDamage(request.page_id);
  return image;
}

absl::StatusOr<std::vector<page::PageId>> PageService::ListPagesAfter(Lsn lsn, uint64_t first_page_id,
                                                                      size_t max_count) {
  // Pages move from the index and the replacements to the store, so this order misses none.
  index_.IndexThrough(end_lsn_);
  std::vector<page::PageId> page_ids = index_.ListPagesAfter(lsn, first_page_id, max_count);
  page_ids = MergePageIds(page_ids, damaged_pages_.ListReplacedPages(lsn + 1, first_page_id, max_count));
  TUSKER_ASSIGN_OR_RETURN(const auto stored_ids, store_->ListPagesAfter(lsn, first_page_id, max_count));
  TUSKER_RETURN_IF_ERROR(CheckRunning());
  return MergePageIds(page_ids, stored_ids, max_count);
}

Lsn PageService::FreezeRedo() {
  index_.IndexThrough(end_lsn_);
  const Lsn lsn = index_.Freeze();
  damaged_pages_.RaiseStoredLsn(lsn);
  return lsn;
}

absl::Status PageService::StoreFrozenRedo(const CheckpointPacer& pacer) {
  std::vector<page::PageId> page_ids =
      MergePageIds(index_.ListFrozenPages(), damaged_pages_.ListReplacedPages());
  TUSKER_RETURN_IF_ERROR(StoreRedoAsRun(std::move(page_ids), pacer));
  index_.DropFrozenRecords();
  return absl::OkStatus();
}

std::optional<PageUpdate> PageService::MakeFrozenUpdate(page::PageId page_id) const {
  const DamagedPages::PageState state = damaged_pages_.GetState(page_id);
  PageUpdate update{page_id, state.replacement, index_.TakeFrozenSnapshot(page_id).CollectRecordsAfter(0)};
  update.is_repair = state.is_damaged || state.replacement != nullptr;
  if (!update.records.empty() && update.records.front().redo.InitializesPage()) {
    update.base = GetZeroBlock();
  } else if (state.is_damaged) {
    // The replacement that is being fetched may be older than these records, so the index must keep them.
    return std::nullopt;
  }
  return update;
}

absl::Status PageService::StoreRedoAsRun(std::vector<page::PageId> page_ids, const CheckpointPacer& pacer) {
  absl::Status damage;
  // A checkpoint that is bound to fail stores only the replacements, or each retry would add all its redo
  // again.
  if (damaged_pages_.GetDamagedCount() > 0) {
    const auto damaged_id = std::ranges::find_if(
        page_ids, [&](page::PageId page_id) { return !MakeFrozenUpdate(page_id).has_value(); });
    if (damaged_id != page_ids.end()) {
      damage = MakeDamageError(*damaged_id);
      page_ids = damaged_pages_.ListReplacedPages();
    }
  }
  absl::btree_map<page::PageId, Lsn> repaired_lsns;
  const auto make_update = [&](page::PageId page_id) {
    std::optional<PageUpdate> update = MakeFrozenUpdate(page_id);
    if (!update.has_value()) damage = MakeDamageError(page_id);
    if (update.has_value() && update->is_repair) repaired_lsns[page_id] = update->GetEndLsn();
    if (update.has_value()) RefreshCachedImage(store_->GetCache(), *update, lineage_id_);
    return update;
  };
  double progress = 0;
  const auto pace = [&](int64_t written_bytes, double added_progress) {
    pacer.Pace(written_bytes, progress += added_progress);
  };
  TUSKER_RETURN_IF_ERROR(CheckRunning());
  TUSKER_ASSIGN_OR_RETURN(const std::vector<page::PageId> damaged_ids,
                          static_cast<RunStore&>(*store_).WriteRun(page_ids, make_update, pace));
  for (const page::PageId page_id : damaged_ids) {
    repaired_lsns.erase(page_id);
    damage = ReportDamage(page_id);
  }
  for (const auto& [page_id, lsn] : repaired_lsns) damaged_pages_.MarkStored(page_id, lsn);
  return damage;
}

absl::Status PageService::StorePeerImages(std::span<const PageImage> images, Lsn min_lsn) {
  TUSKER_RETURN_IF_ERROR(CheckRunning());
  damaged_pages_.RaiseStoredLsn(min_lsn);
  std::vector<PageUpdate> updates;
  for (const PageImage& image : images) {
    const DamagedPages::PageState state = damaged_pages_.GetState(image.page_id);
    updates.push_back({.page_id = image.page_id,
                       .base = image.block,
                       .is_repair = state.is_damaged || state.replacement != nullptr});
  }
  return StoreUpdates(updates, CachePolicy::kNoFill, [](int64_t, double) {});
}

absl::Status PageService::StoreReplacements() {
  TUSKER_RETURN_IF_ERROR(CheckRunning());
  std::vector<PageUpdate> updates;
  for (const page::PageId page_id : damaged_pages_.ListReplacedPages(0, 0, kMapFanout)) {
    if (!updates.empty() && page_id / kMapFanout != updates.front().page_id / kMapFanout) break;
    if (BlockPointer image = damaged_pages_.GetState(page_id).replacement)
      updates.push_back({.page_id = page_id, .base = std::move(image), .is_repair = true});
  }
  return StoreUpdates(updates, CachePolicy::kNoFill, [](int64_t, double) {});
}

absl::Status PageService::StoreUpdates(std::span<const PageUpdate> updates, CachePolicy policy,
                                       WriteCallback on_written) {
  if (updates.empty()) return absl::OkStatus();
  TUSKER_ASSIGN_OR_RETURN(std::vector<page::PageId> damaged_ids, store_->Update(updates, policy, on_written));
  absl::Status status;
  for (const PageUpdate& update : updates) {
    if (std::ranges::binary_search(damaged_ids, update.page_id)) {
      status = MakeDamageError(update.page_id);
    } else if (update.base != nullptr && update.is_repair) {
      damaged_pages_.MarkStored(update.page_id, update.GetEndLsn());
    }
  }
  for (const page::PageId page_id : damaged_ids) ReportDamage(page_id).IgnoreError();
  return status;
}

absl::Status PageService::MakeDamageError(page::PageId page_id) const {
  return absl::DataLossError(
      fmt::format("page {} of volume {} is damaged on this node", page_id, volume_id_));
}

absl::Status PageService::ReportDamage(page::PageId page_id) {
  absl::Status error = MakeDamageError(page_id);
  if (!damaged_pages_.Add(page_id, end_lsn_)) return error;
  CountRarePath("page_found_damaged");
  if (const uint64_t count = damaged_pages_.GetFoundCount(); std::has_single_bit(count))
    LogWarning("{}; fetching it from a peer ({} so far)", GetStatusMessage(error), count);
  // A damaged map block yields thousands of reports at once.
  if (is_repair_requested_.exchange(true)) return error;
  context_.fibers.StartOn(context_.environment.loop, [service = shared_from_this()] {
    service->is_repair_requested_ = false;
    service->context_.start_repair(service->volume_id_);
  });
  return error;
}

}  // namespace tusker::storage
