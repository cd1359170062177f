#include "storage/copy/freed_pages.h"

#include "absl/cleanup/cleanup.h"
#include "common/fault_injection.h"
#include "common/status.h"
#include "storage/copy/peer_fetch.h"
#include "storage/copy/volume_copy.h"

namespace tusker::storage {
namespace {

// Removes those that an earlier attempt has stored: their folds would take space and free none. `images` are
// of one leaf, and ascend.
void RemoveStoredBlanks(StoredVolume& stored, Lsn checkpoint_lsn, std::vector<PageImage>& images) {
  PageStore& store = stored.GetPages().GetStore();
  const std::vector<page::PageId> newer_ids =
      store.ListPagesAfter(checkpoint_lsn, images.front().page_id, kMapFanout)
          .value_or(std::vector<page::PageId>());
  std::erase_if(images, [&](const PageImage& image) {
    if (!std::ranges::binary_search(newer_ids, image.page_id)) return false;
    const absl::StatusOr<BlockPointer> block = store.Read(image.page_id, nullptr);
    return block.ok() && IsBlank(**block) &&
           page::GetPageLsn((*block)->bytes) >= page::GetPageLsn(image.block->bytes);
  });
}

// Needs the store's writer role.
absl::Status StoreFreedPages(VolumeCopy& volume_copy, const Source& source) {
  StoredVolume& stored = volume_copy.GetStored();
  NodeContext& context = volume_copy.GetContext();
  // An image hides the redo that this copy has stored.
  FetchPagesRequest request{
      .min_lsn = std::max(source.range.committed.end_lsn, stored.GetPages().GetEndLsn()),
      .changed_after_lsn = stored.GetRecord().checkpoint.end_lsn};
  // Each leaf of the map takes up to two new slots until the next publication.
  const int64_t leaves_per_publication =
      std::max<int64_t>(1, context.options.reserve_bytes / (8 * page::kPageBytes));
  int64_t leaf_count = 0;
  stored.GetShard().GetCopyProgress() = {};  // This source may be behind that of an earlier page copy.
  for (uint64_t page_id = 0; page_id < kPageIdLimit;) {
    std::vector<PageImage> freed_pages;
    for (request.end_page_id = (page_id | (kMapFanout - 1)) + 1; page_id < request.end_page_id;) {
      // Only the writer's history shows whether a recovery has abandoned the peer's.
      if (!volume_copy.IsAttached()) return absl::CancelledError("the copy has no writer");
      request.credentials = volume_copy.MakePeerCredentials();
      request.first_page_id = page_id;
      const auto images = FetchPages(volume_copy, source.peer, request, page_id);
      if (!images.has_value() || volume_copy.IsShuttingDown())
        return absl::CancelledError("the peer does not supply the pages");
      std::ranges::copy_if(*images, std::back_inserter(freed_pages),
                           [](const PageImage& image) { return IsBlank(*image.block); });
      context.repair_rate.Pace(images->size() * page::kPageBytes);
    }
    if (freed_pages.empty()) continue;
    volume_copy.SetPageCopyLsn(request.min_lsn);
    context.background_workers.Run(
        [&] { RemoveStoredBlanks(stored, request.changed_after_lsn, freed_pages); });
    if (freed_pages.empty()) continue;
    TUSKER_RETURN_IF_ERROR(stored.GetShard().StoreImages(freed_pages, request.min_lsn));
    if (++leaf_count % leaves_per_publication != 0) continue;
    TUSKER_RETURN_IF_ERROR(stored.PublishPages());
    if (!context.reserve.HasFreeSpace(1)) TUSKER_RETURN_IF_ERROR(stored.GetShard().ReclaimSpace());
  }
  return leaf_count == 0 ? absl::OkStatus() : stored.PublishPages();
}

// The other volumes go on as soon as there is room. If they fill it before the folds have ended, the copy
// borrows the reserve again. Without a `source`, it only folds.
absl::Status FreePages(VolumeCopy& volume_copy, const std::optional<Source>& source) {
  StoredVolume& stored = volume_copy.GetStored();
  NodeContext& context = volume_copy.GetContext();
  // The loan comes first, because the holder of the store's writer role may be waiting for the journal.
  if (!context.reserve.TryLend()) return absl::OkStatus();
  const absl::Cleanup end_loan = [&] {
    context.reserve.EndLoan();
    context.request_maintenance();
  };
  CountRarePath("freed_pages_fetched");
  // The writer's attachment may be waiting for the journal too.
  const int64_t deadline_ns = context.fibers.GetNowNs() + context.options.peer_timeout_ns;
  while (source.has_value() && !volume_copy.IsAttached() && context.fibers.GetNowNs() < deadline_ns &&
         context.fibers.Sleep(context.options.retry_delay_ns)) {
  }
  const std::lock_guard store_lock(stored.GetStoreMutex());
  TUSKER_RETURN_IF_ERROR(stored.GetPages().CheckRunning());
  context.reserve.AssignLoan(stored.GetId());
  const absl::Status status = source.has_value() ? StoreFreedPages(volume_copy, *source) : absl::OkStatus();
  return status.ok() || IsRecoverableStoreError(status) ? stored.GetShard().ReclaimSpace() : status;
}

std::optional<Source> FindSmallerCopy(VolumeCopy& volume_copy) {
  const StoredVolume& stored = volume_copy.GetStored();
  NodeContext& context = volume_copy.GetContext();
  if (!volume_copy.IsAttached() && !context.journal->IsDiskFull()) return std::nullopt;
  // While a record waits for the full disk, a new writer cannot inspect this copy, and so does not fence it.
  const bool may_lack_promise = !stored.IsMetadataDurable();
  for (const Source& source :
       FindSources(volume_copy, stored.GetRecord().checkpoint.end_lsn, may_lack_promise)) {
    if (source.range.stored_bytes.has_value() &&
        *source.range.stored_bytes + context.options.reserve_bytes < stored.GetStoredBytes())
      return source;
  }
  return std::nullopt;
}

// A restart or another volume's writes may have come between the publication of freed pages and their folds.
bool HasReclaimableSpace(VolumeCopy& volume_copy) {
  NodeContext& context = volume_copy.GetContext();
  PageStore& store = volume_copy.GetStored().GetPages().GetStore();
  return std::cmp_greater(context.background_workers.Call([&] { return store.EstimateReclaimableBytes(); }),
                          context.options.reserve_bytes);
}

}  // namespace

void FetchFreedPages(VolumeCopy& volume_copy) {
  StoredVolume& stored = volume_copy.GetStored();
  NodeContext& context = volume_copy.GetContext();
  const auto has_pages = [&] {
    return stored.HasWholePages() && !volume_copy.LacksPageFile() && !volume_copy.IsShuttingDown();
  };
  if (has_pages() && (volume_copy.IsOutOfSpace() || stored.GetShard().IsSpaceLow())) {
    const std::optional<Source> source = FindSmallerCopy(volume_copy);
    if (source.has_value() || HasReclaimableSpace(volume_copy)) {
      while (context.reserve.IsLent() && context.fibers.Sleep(context.options.journal.disk_full_retry_ns)) {
      }
      const absl::Status status = has_pages() ? FreePages(volume_copy, source) : absl::OkStatus();
      if (!status.ok() && !IsRecoverableStoreError(status)) context.fail(status);
    }
  }
  context.fibers.Sleep(context.options.peer_timeout_ns);  // Delays the next call.
}

}  // namespace tusker::storage
