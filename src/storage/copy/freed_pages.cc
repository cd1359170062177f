#include "storage/copy/freed_pages.h"

#include "absl/cleanup/cleanup.h"
#include "common/fault_injection.h"
#include "common/status.h"
#include "storage/copy/peer_fetch.h"
#include "storage/copy/volume_copy.h"

namespace tusker::storage {
namespace {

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
  stored.GetPageCopyProgress() = {};  // This source may be behind that of an earlier page copy.
  for (uint64_t page_id = 0; page_id < kPageIdLimit;) {
    std::vector<PageImage> freed_pages;
    for (request.end_page_id = (page_id | (kMapFanout - 1)) + 1; page_id < request.end_page_id;) {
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
    volume_copy.SetNeedsPageCopy(request.min_lsn > stored.GetLog().GetEndLsn());
    TUSKER_RETURN_IF_ERROR(context.background_workers.Call(
        [&] { return stored.GetPages().StorePeerImages(freed_pages, request.min_lsn); }));
    if (++leaf_count % leaves_per_publication != 0) continue;
    TUSKER_RETURN_IF_ERROR(stored.PublishPages());
    if (!context.reserve.HasFreeSpace(1)) TUSKER_RETURN_IF_ERROR(stored.ReclaimSpace());
  }
  return leaf_count == 0 ? absl::OkStatus() : stored.PublishPages();
}

// Runs `body` with the disk reserve and the store's writer role. The loan comes first, because the holder of
// that role may be waiting for the journal.
absl::Status RunWithReserve(VolumeCopy& volume_copy, absl::FunctionRef<absl::Status()> body) {
  NodeContext& context = volume_copy.GetContext();
  while (!context.reserve.TryLend(volume_copy.GetStored().GetId())) {
    if (!context.fibers.Sleep(context.options.journal.disk_full_retry_ns))
      return absl::CancelledError("the node is stopping");
  }
  const absl::Cleanup end_loan = [&] {
    context.reserve.EndLoan();
    context.request_maintenance();
  };
  const std::lock_guard store_lock(volume_copy.GetStored().GetStoreMutex());
  TUSKER_RETURN_IF_ERROR(volume_copy.GetStored().GetPages().CheckRunning());
  return body();
}

// The other volumes go on as soon as there is room. They may fill it before the folds have ended.
// Without a `source`, it only folds.
absl::Status FreePages(VolumeCopy& volume_copy, const Source* source) {
  StoredVolume& stored = volume_copy.GetStored();
  NodeContext& context = volume_copy.GetContext();
  bool has_room = false;
  const auto reclaim_space = [&] {
    absl::Status status = stored.ReclaimSpace();
    has_room = !stored.IsSpaceLow();
    return status;
  };
  TUSKER_RETURN_IF_ERROR(RunWithReserve(volume_copy, [&] {
    const absl::Status status = source != nullptr ? StoreFreedPages(volume_copy, *source) : absl::OkStatus();
    return status.ok() || IsRecoverableStoreError(status) ? reclaim_space() : status;
  }));
  while (has_room) {
    while (stored.GetPages().GetStore().IsMerging() && context.fibers.Sleep(context.options.retry_delay_ns)) {
    }
    if (!context.fibers.Sleep(context.options.peer_timeout_ns) || !stored.IsSpaceLow()) break;
    TUSKER_RETURN_IF_ERROR(RunWithReserve(volume_copy, reclaim_space));
  }
  return absl::OkStatus();
}

}  // namespace

void FetchFreedPages(VolumeCopy& volume_copy) {
  StoredVolume& stored = volume_copy.GetStored();
  NodeContext& context = volume_copy.GetContext();
  // While the journal is full, no failing checkpoint starts this again.
  do {
    const std::vector<Source> sources = FindSources(volume_copy, stored.GetRecord().checkpoint.end_lsn);
    const auto smaller = std::ranges::find_if(sources, [&](const Source& source) {
      return source.range.stored_bytes.has_value() &&
             *source.range.stored_bytes + context.options.reserve_bytes < stored.GetStoredBytes();
    });
    const Source* const source = smaller != sources.end() && volume_copy.IsAttached() ? &*smaller : nullptr;
    // A restart may have come between the publication of freed pages and their folds.
    if ((!stored.TakeUnfoldedFlag() && source == nullptr) || !stored.HasWholePages() ||
        volume_copy.LacksPageFile() || volume_copy.IsShuttingDown())
      continue;
    CountRarePath("freed_pages_fetched");
    const absl::Status status = FreePages(volume_copy, source);
    if (!status.ok() && !IsRecoverableStoreError(status)) context.fail(status);
  } while (context.fibers.Sleep(context.options.peer_timeout_ns) && context.journal->IsDiskFull() &&
           !volume_copy.IsShuttingDown());
}

}  // namespace tusker::storage
