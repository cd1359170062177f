#include "storage/shard/page_shard.h"

#include <absl/cleanup/cleanup.h>

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/status.h"
#include "storage/pages/page_verification.h"

namespace tusker::storage {

PageShard::PageShard(NodeContext& context, ShardOptions options, PublishedPages published)
    : context_(context),
      options_(std::move(options)),
      pages_(std::make_shared<PageService>(context, options_.store_id,
                                           VolumeRecord{.identity = {.lineage_id = options_.lineage_id},
                                                        .checkpoint = {published.checkpoint_lsn},
                                                        .root = published.root},
                                           options_.redo_bytes)),
      checkpoint_lsn_(published.checkpoint_lsn),
      root_(std::move(published.root)),
      copy_progress_(std::move(published.copy_progress)) {
  TUSKER_CHECK(options_.slice_index < options_.slice_count);
  pages_->GetDamagedPages().RaiseStoredLsn(copy_progress_.GetMaxLsn());
}

uint64_t PageShard::GetLowSpaceBytes() const {
  return ComputeLowSpaceBytes(context_.options.runs, root_.block_count * page::kPageBytes);
}

bool PageShard::IsSpaceLow() const { return GetAvailableBytes() < GetLowSpaceBytes(); }

Lsn PageShard::FreezeRedo() {
  // An image that is built from this redo would hide a newer one from a peer.
  if (pages_->GetEndLsn() > checkpoint_lsn_) copy_progress_ = {};
  if (!pages_->HasPages()) return pages_->GetEndLsn();
  return context_.background_workers.Call([&] { return pages_->FreezeRedo(); });
}

absl::Status PageShard::StoreFrozenRedo(const CheckpointPacer& pacer) {
  if (!pages_->HasPages()) return absl::OkStatus();
  absl::Status status = context_.disk_budget.CheckRoom(options_.disk_floor);
  if (status.ok()) status = context_.background_workers.Call([&] { return pages_->StoreFrozenRedo(pacer); });
  // The inputs of finished merges may take the space that the checkpoint lacks.
  if (absl::IsResourceExhausted(status) && pages_->GetStore().HasSupersededFiles())
    TUSKER_RETURN_IF_ERROR(options_.publish_pages());
  return status;
}

absl::StatusOr<StoreRoot> PageShard::FlushPages() {
  if (!pages_->HasPages()) return StoreRoot();
  return context_.background_workers.Call([&] { return pages_->GetStore().Flush(); });
}

absl::Status PageShard::Publish(Lsn checkpoint_lsn, RootWriter write_root) {
  TUSKER_CHECK(checkpoint_lsn >= checkpoint_lsn_);
  TUSKER_ASSIGN_OR_RETURN(StoreRoot root, FlushPages());
  TUSKER_RETURN_IF_ERROR(write_root({checkpoint_lsn, root, copy_progress_}));
  checkpoint_lsn_ = checkpoint_lsn;
  root_ = std::move(root);
  pages_->GetStore().FreeSupersededSpace();
  return absl::OkStatus();
}

absl::Status PageShard::StoreImages(std::span<const PageImage> images, Lsn min_lsn) {
  if (!images.empty()) TUSKER_RETURN_IF_ERROR(context_.disk_budget.CheckRoom(options_.disk_floor));
  return context_.background_workers.Call([&] { return pages_->StorePeerImages(images, min_lsn); });
}

void PageShard::SkipToCheckpoint() {
  copy_progress_ = {};
  pages_->SkipTo(checkpoint_lsn_);
}

absl::Status PageShard::ReclaimSpace() {
  CountRarePath("space_reclaimed");
  PageStore& store = pages_->GetStore();
  const uint64_t low_space_bytes = GetLowSpaceBytes();
  const std::atomic<uint64_t>& failure_count = context_.run_resources.counters.failed_merge_count;
  const uint64_t earlier_failure_count = failure_count;
  store.SetSpaceLow(true);
  const absl::Cleanup end_reclaiming = [&] { store.SetSpaceLow(false); };
  while (store.IsMerging() || store.HasSupersededFiles()) {
    TUSKER_RETURN_IF_ERROR(pages_->CheckRunning());
    if (store.HasSupersededFiles()) TUSKER_RETURN_IF_ERROR(options_.publish_pages());
    if (GetAvailableBytes() >= low_space_bytes) {
      may_have_replaced_pages_ = true;
      return absl::OkStatus();
    }
    context_.fibers.Sleep(context_.options.retry_delay_ns / 4);
  }
  may_have_replaced_pages_ = failure_count != earlier_failure_count;
  return absl::OkStatus();
}

absl::Status PageShard::VerifyMap() {
  const std::lock_guard lock(store_mutex_);
  TUSKER_RETURN_IF_ERROR(pages_->CheckRunning());
  return context_.background_workers.Call([&] { return pages_->GetStore().VerifyMap(); });
}

absl::Status PageShard::Scrub(absl::FunctionRef<void()> repair_pages) {
  WorkerPool& workers = context_.background_workers;
  absl::Status status = VerifyMap();
  workers.Run([&] { ReportLostPages(*pages_, 0); });
  repair_pages();
  if (status.ok()) status = workers.Call([&] { return ScrubPages(context_, *pages_); });
  repair_pages();
  return status;
}

absl::StatusOr<PageHashes> PageShard::ComputePageHashes(page::PageId first_page_id) {
  // The hashes would otherwise rest on cached blocks of the map. A full disk only postpones their repair.
  if (first_page_id == 0) {
    const absl::Status status = VerifyMap();
    if (!absl::IsResourceExhausted(status)) TUSKER_RETURN_IF_ERROR(status);
  }
  return context_.background_workers.Call([&] { return HashPages(context_, *pages_, first_page_id); });
}

}  // namespace tusker::storage
