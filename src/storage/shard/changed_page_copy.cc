#include "storage/shard/changed_page_copy.h"

#include "common/fault_injection.h"
#include "common/status.h"
#include "storage_protocol/slice_map.h"

namespace tusker::storage {
namespace {

// The store takes concurrent updates of different leaves.
static_assert(kPagesPerStripe == kMapFanout);

constexpr uint64_t kStripeBytes = kPagesPerStripe * page::kPageBytes;
// A page copy publishes after this many bytes, or this fraction of the available space.
constexpr uint64_t kMaxStepBytes = kGiB;
constexpr uint64_t kStepSpaceDivisor = 8;
constexpr int kMaxFullDiskCount = 3;  // Of consecutive steps.

// Redo after `target_lsn` which an image already includes is skipped when it arrives. Several fibers each
// take the shard's next stripe of page ids. The copy proceeds in steps, each of which is published, so that
// the replaced pages return their space and a later attempt does not fetch the same ones again.
class PageCopy {
 public:
  PageCopy(PageShard& shard, PageSource& source, Lsn target_lsn)
      : shard_(shard), context_(shard.GetContext()), source_(source), target_lsn_(target_lsn) {}

  absl::Status Run() {
    for (int full_disk_count = 0;;) {
      SkipOtherSlices();
      const uint64_t first_page_id = next_stripe_start_;
      absl::Status status = CopyNextStep(/*was_disk_full=*/full_disk_count > 0);
      if (absl::IsResourceExhausted(status) && ++full_disk_count <= kMaxFullDiskCount) {
        next_stripe_start_ = first_page_id;
        status_ = absl::OkStatus();
        continue;
      }
      if (status.ok() && next_stripe_start_ >= kPageIdLimit) return status;
      // The stripes before the first unfinished one are complete, unless the store has dropped its buffer.
      if (has_store_failed_) return status;
      const uint64_t end_page_id = std::min(next_stripe_start_, first_missing_page_id_);
      if (end_page_id > first_page_id && shard_.GetPages()->CheckRunning().ok()) {
        TUSKER_RETURN_IF_ERROR(shard_.FlushPages().status());
        shard_.GetCopyProgress().Record(end_page_id, target_lsn_);
        TUSKER_RETURN_IF_ERROR(shard_.GetOptions().publish_pages());
      }
      TUSKER_RETURN_IF_ERROR(status);
      full_disk_count = 0;
    }
  }

 private:
  void SkipOtherSlices() {
    const ShardOptions& options = shard_.GetOptions();
    while (next_stripe_start_ < kPageIdLimit &&
           GetSliceIndex(next_stripe_start_, options.slice_count) != options.slice_index)
      next_stripe_start_ = GetStripeEnd(next_stripe_start_);
  }

  absl::Status CopyNextStep(bool was_disk_full) {
    if (was_disk_full || shard_.IsSpaceLow()) {
      context_.request_disk_space(was_disk_full ? DiskShortage::kWriteRefused : DiskShortage::kSpaceLow);
      TUSKER_RETURN_IF_ERROR(ReclaimSpace());
    }
    // The stripes that are in progress at the step's end take as much again.
    const uint64_t step_bytes = std::min(kMaxStepBytes, shard_.GetAvailableBytes() / kStepSpaceDivisor);
    const auto fiber_count = static_cast<int>(
        std::clamp<uint64_t>(step_bytes / kStripeBytes, 1, context_.options.page_fetches_per_volume));
    step_byte_count_ = 0;
    has_store_failed_ = false;
    first_missing_page_id_ = kPageIdLimit;
    context_.fetch_helpers.Repeat(fiber_count, [&] {
      SkipOtherSlices();
      if (!status_.ok() || next_stripe_start_ >= kPageIdLimit || step_byte_count_ > step_bytes) return false;
      CopyNextStripe();
      return true;
    });
    return status_;
  }

  // A fold fails until the store has the replacements of its damaged pages, and no checkpoint stores them
  // during a page copy.
  absl::Status ReclaimSpace() {
    PageService& pages = *shard_.GetPages();
    const DamagedPages& damaged_pages = pages.GetDamagedPages();
    context_.fold_replaced_pages();
    while (true) {
      TUSKER_RETURN_IF_ERROR(shard_.ReclaimSpace());
      if (!shard_.IsSpaceLow()) return absl::OkStatus();
      const int64_t deadline_ns = context_.fibers.GetNowNs() + context_.options.peer_timeout_ns;
      while (damaged_pages.GetDamagedCount() > 0 && damaged_pages.GetMemoryBytes() == 0 &&
             context_.fibers.GetNowNs() < deadline_ns &&
             context_.fibers.Sleep(context_.options.retry_delay_ns)) {
      }
      if (damaged_pages.GetMemoryBytes() == 0) return absl::OkStatus();
      CountRarePath("page_copy_stores_repairs");
      context_.reserve.Release();
      TUSKER_RETURN_IF_ERROR(context_.background_workers.Call([&] { return pages.StoreReplacements(); }));
    }
  }

  void CopyNextStripe() {
    uint64_t page_id = next_stripe_start_;
    const uint64_t end_page_id = next_stripe_start_ = GetStripeEnd(page_id);
    while (page_id < end_page_id) {
      const auto [copied_end_page_id, copied_lsn] = shard_.GetCopyProgress().Find(page_id);
      const FetchPagesRequest request{.min_lsn = target_lsn_,
                                      .first_page_id = static_cast<page::PageId>(page_id),
                                      .changed_after_lsn = std::max(copied_lsn, shard_.GetCheckpointLsn()),
                                      .end_page_id = std::min(end_page_id, copied_end_page_id)};
      const auto images = status_.ok() ? source_.FetchPages(request, page_id) : std::nullopt;
      if (!images.has_value()) {
        CountRarePath("page_copy_abandoned");
        first_missing_page_id_ = std::min<uint64_t>(first_missing_page_id_, request.first_page_id);
        return status_.Update(absl::CancelledError("no peer supplies the pages"));
      }
      // The reply skips the pages that have not changed since the request's LSN, which may not apply further
      // on.
      page_id = std::min(page_id, copied_end_page_id);
      StoreImages(*images);
    }
    next_stripe_start_ = std::max(next_stripe_start_, page_id);
  }

  void StoreImages(const std::vector<PageImage>& images) {
    if (has_store_failed_) return;
    step_byte_count_ += images.size() * page::kPageBytes;
    // The copies of several shards would otherwise take the space that their folds need.
    const bool is_space_low = !images.empty() && shard_.IsSpaceLow();
    std::unique_lock lock(is_space_low ? context_.low_space_mutex : context_.image_store_slots);
    if (is_space_low) context_.fold_replaced_pages();
    absl::Status status = shard_.StoreImages(images, target_lsn_);
    if (is_space_low && status.ok()) status = shard_.ReclaimSpace();
    lock.unlock();
    has_store_failed_ = has_store_failed_ || !status.ok();
    if (!status.ok() && (status_.ok() || IsRecoverableStoreError(status_))) status_ = status;
    context_.counters.fetched_page_count += images.size();
    context_.repair_rate.Pace(images.size() * page::kPageBytes);
  }

  PageShard& shard_;
  NodeContext& context_;
  PageSource& source_;
  const Lsn target_lsn_;
  uint64_t next_stripe_start_ = 0;
  absl::Status status_;
  // Of the current step.
  uint64_t step_byte_count_ = 0;
  uint64_t first_missing_page_id_ = kPageIdLimit;  // Of the stripes that have been given up.
  bool has_store_failed_ = false;
};

}  // namespace

absl::Status CopyChangedPages(PageShard& shard, PageSource& source, Lsn target_lsn) {
  absl::Status status = PageCopy(shard, source, target_lsn).Run();
  shard.MarkPagesReplaced();
  return status;
}

}  // namespace tusker::storage
