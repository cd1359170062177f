#include "storage/copy/page_copy.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "storage/copy/held_log.h"
#include "storage/copy/volume_copy.h"

namespace tusker::storage {
namespace {

constexpr uint64_t kStripeBytes = kMapFanout * page::kPageBytes;
// A page copy publishes after this many bytes, or this fraction of the free space.
constexpr uint64_t kMaxStepBytes = kGiB;
constexpr uint64_t kStepSpaceDivisor = 8;
constexpr int kMaxFullDiskCount = 3;  // Of consecutive steps.

// Copies the pages that changed after the copy's checkpoint, each as of `target_lsn` or later. Redo after
// that LSN which an image already includes is skipped when it arrives. Several fibers each take the next
// stripe of page ids, and ask the sources in turn. The copy proceeds in steps, each of which is published, so
// that the replaced pages return their space and a later attempt does not fetch the same ones again.
class PageCopy {
 public:
  PageCopy(VolumeCopy& volume_copy, std::vector<Source> sources, Lsn target_lsn)
      : volume_copy_(volume_copy),
        context_(volume_copy.GetContext()),
        sources_(std::move(sources)),
        target_lsn_(target_lsn) {}

  absl::Status Run() {
    StoredVolume& stored = volume_copy_.GetStored();
    for (int full_disk_count = 0;;) {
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
      if (end_page_id > first_page_id && !volume_copy_.IsShuttingDown()) {
        TUSKER_RETURN_IF_ERROR(stored.PublishPages());
        stored.GetPageCopyProgress().Record(end_page_id, target_lsn_);
        stored.SaveRecord();
      }
      TUSKER_RETURN_IF_ERROR(status);
      full_disk_count = 0;
    }
  }

 private:
  absl::Status CopyNextStep(bool was_disk_full) {
    StoredVolume& stored = volume_copy_.GetStored();
    if (was_disk_full || stored.IsSpaceLow()) {
      context_.request_disk_space(was_disk_full ? DiskShortage::kWriteRefused : DiskShortage::kSpaceLow);
      TUSKER_RETURN_IF_ERROR(ReclaimSpace());
    }
    // The stripes that are in progress at the step's end take as much again.
    const uint64_t step_bytes = std::min(kMaxStepBytes, context_.reserve.GetFreeBytes() / kStepSpaceDivisor);
    const auto fiber_count = static_cast<int>(
        std::clamp<uint64_t>(step_bytes / kStripeBytes, 1, context_.options.page_fetches_per_volume));
    step_byte_count_ = 0;
    has_store_failed_ = false;
    first_missing_page_id_ = kPageIdLimit;
    context_.fetch_helpers.Repeat(fiber_count, [&] {
      if (!status_.ok() || next_stripe_start_ >= kPageIdLimit || step_byte_count_ > step_bytes) return false;
      CopyNextStripe();
      return true;
    });
    return status_;
  }

  // A fold fails until the store has the replacements of its damaged pages, and no checkpoint stores them
  // during a page copy.
  absl::Status ReclaimSpace() {
    StoredVolume& stored = volume_copy_.GetStored();
    PageService& pages = stored.GetPages();
    const DamagedPages& damaged_pages = pages.GetDamagedPages();
    context_.fold_replaced_pages();
    while (true) {
      TUSKER_RETURN_IF_ERROR(stored.ReclaimSpace());
      if (!stored.IsSpaceLow()) return absl::OkStatus();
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
    StoredVolume& stored = volume_copy_.GetStored();
    uint64_t page_id = next_stripe_start_;
    // The store takes concurrent updates of different leaves.
    const uint64_t end_page_id = (page_id | (kMapFanout - 1)) + 1;
    next_stripe_start_ = end_page_id;
    for (int failure_count = 0; page_id < end_page_id;) {
      const std::optional<Member> peer = ChoosePeer();
      if (!peer.has_value() || failure_count > kMaxFailureCount * static_cast<int>(kMemberCount)) {
        CountRarePath("page_copy_abandoned");
        first_missing_page_id_ = std::min(first_missing_page_id_, page_id);
        return status_.Update(absl::CancelledError("no peer supplies the pages"));
      }
      const auto [copied_end_page_id, copied_lsn] = stored.GetPageCopyProgress().Find(page_id);
      const FetchPagesRequest request{volume_copy_.MakePeerCredentials(), target_lsn_,
                                      static_cast<page::PageId>(page_id),
                                      std::max(copied_lsn, stored.GetRecord().checkpoint.end_lsn),
                                      std::min(end_page_id, copied_end_page_id)};
      const auto images = FetchPages(volume_copy_, *peer, request, page_id);
      // The reply skips the pages that have not changed since the request's LSN, which may not apply further
      // on.
      page_id = std::min(page_id, copied_end_page_id);
      if (!images.has_value()) {
        ++failure_count;
        std::erase_if(sources_, [&](const Source& source) { return source.peer.name == peer->name; });
        continue;
      }
      failure_count = 0;
      StoreImages(*images);
    }
    next_stripe_start_ = std::max(next_stripe_start_, page_id);
  }

  // Returns nothing if the copy has failed, or no peer answers.
  std::optional<Member> ChoosePeer() {
    std::lock_guard lock(survey_mutex_);
    for (int failure_count = 1; status_.ok() && !volume_copy_.IsShuttingDown(); ++failure_count) {
      if (!sources_.empty()) return sources_[turn_++ % sources_.size()].peer;
      if (failure_count > kMaxFailureCount) break;
      SleepAfterFailure(context_, failure_count);
      sources_ = FindSources(volume_copy_, volume_copy_.GetStored().GetLog().GetEndLsn());
    }
    return std::nullopt;
  }

  void StoreImages(const std::vector<PageImage>& images) {
    if (has_store_failed_) return;
    step_byte_count_ += images.size() * page::kPageBytes;
    StoredVolume& stored = volume_copy_.GetStored();
    // The copies of several volumes would otherwise take the space that their folds need.
    const bool is_space_low = !images.empty() && stored.IsSpaceLow();
    std::unique_lock lock(is_space_low ? context_.low_space_mutex : context_.image_store_slots);
    if (is_space_low) context_.fold_replaced_pages();
    absl::Status status = context_.background_workers.Call(
        [&] { return stored.GetPages().StorePeerImages(images, target_lsn_); });
    if (is_space_low && status.ok()) status = stored.ReclaimSpace();
    lock.unlock();
    has_store_failed_ = has_store_failed_ || !status.ok();
    if (!status.ok() && (status_.ok() || IsRecoverableStoreError(status_))) status_ = status;
    context_.counters.fetched_page_count += images.size();
    context_.repair_rate.Pace(images.size() * page::kPageBytes);
  }

  VolumeCopy& volume_copy_;
  NodeContext& context_;
  std::vector<Source> sources_;
  const Lsn target_lsn_;
  size_t turn_ = 0;
  uint64_t next_stripe_start_ = 0;
  absl::Status status_;
  // Of the current step.
  uint64_t step_byte_count_ = 0;
  uint64_t first_missing_page_id_ = kPageIdLimit;  // Of the stripes that have been given up.
  bool has_store_failed_ = false;
  Semaphore survey_mutex_{1};
};

}  // namespace

bool CopyPages(VolumeCopy& volume_copy, std::vector<Source> sources) {
  StoredVolume& stored = volume_copy.GetStored();
  const LogSummary target =
      std::max_element(sources.begin(), sources.end(), [](const Source& left, const Source& right) {
        return left.range.committed.end_lsn < right.range.committed.end_lsn;
      })->range.committed;
  NodeContext& context = volume_copy.GetContext();
  const auto work = context.disk_probe.TrackWork(context.options.peer_timeout_ns);
  std::lock_guard store_lock(stored.GetStoreMutex());
  if (!volume_copy.NeedsLog() || !stored.HasWholePages() || target.end_lsn <= stored.GetLog().GetEndLsn())
    return false;

  CountRarePath("pages_fetched_from_peer");
  LogInfo("volume {}: copying the pages that changed between LSN {} and {}", stored.GetId(),
          stored.GetRecord().checkpoint.end_lsn, target.end_lsn);
  stored.RaiseCommitPoint(target.end_lsn);
  volume_copy.SetCopyingPages(true);
  CopyHeldLog(volume_copy, sources, target.end_lsn);
  volume_copy.GetSpool().Start(target.end_lsn);
  absl::Status status = PageCopy(volume_copy, std::move(sources), target.end_lsn).Run();
  if (status.ok()) status = stored.SkipTo(target);
  volume_copy.SetCopyingPages(false);
  stored.MarkPagesReplaced();
  if (!status.ok()) volume_copy.GetSpool().Stop();
  if (!status.ok() && !IsRecoverableStoreError(status)) volume_copy.GetContext().fail(status);
  volume_copy.RecordActivity();
  volume_copy.GetContext().request_maintenance();
  volume_copy.Advance();
  if (absl::IsResourceExhausted(status)) volume_copy.HandleFullDisk();
  if (status.ok()) volume_copy.HandlePublication();
  return status.ok();
}

}  // namespace tusker::storage
