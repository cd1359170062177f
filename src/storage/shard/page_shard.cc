#include "storage/shard/page_shard.h"

#include <absl/cleanup/cleanup.h>

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/status.h"
#include "storage/pages/page_verification.h"
#include "storage/shard/root_links.h"

namespace tusker::storage {
namespace {

// Of peer_timeout_ns.
constexpr int64_t kCheckpointTimeoutFactor = 4;
// Of retry_delay_ns.
constexpr int64_t kCheckpointPollDivisor = 4;

}  // namespace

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
  can_free_superseded_files_ = false;
  if (!pages_->HasPages()) return StoreRoot();
  return context_.background_workers.Call([&] { return pages_->GetStore().Flush(); });
}

absl::Status PageShard::Publish(Lsn checkpoint_lsn, RootWriter write_root) {
  TUSKER_CHECK(checkpoint_lsn >= checkpoint_lsn_);
  TUSKER_ASSIGN_OR_RETURN(StoreRoot root, FlushPages());
  TUSKER_RETURN_IF_ERROR(write_root({checkpoint_lsn, root, copy_progress_}));
  checkpoint_lsn_ = checkpoint_lsn;
  root_ = std::move(root);
  can_free_superseded_files_ = true;
  FreeSupersededFiles();
  return absl::OkStatus();
}

void PageShard::FreeSupersededFiles() {
  if (linker_count_ > 0 && !IsMutationEnabled("free_files_while_linking")) return;
  if (std::exchange(can_free_superseded_files_, false)) pages_->GetStore().FreeSupersededSpace();
}

absl::StatusOr<PublishedPages> PageShard::PinRoot(
    VolumeId owner_id, Lsn min_lsn, absl::FunctionRef<absl::StatusOr<bool>()> request_checkpoint) {
  const StorageNodeOptions& options = context_.options;
  const int64_t deadline_ns = context_.fibers.GetNowNs() + kCheckpointTimeoutFactor * options.peer_timeout_ns;
  while (true) {
    TUSKER_RETURN_IF_ERROR(pages_->CheckRunning());
    TUSKER_ASSIGN_OR_RETURN(const bool is_checkpointing, request_checkpoint());
    if (checkpoint_lsn_ >= min_lsn || !is_checkpointing || context_.fibers.GetNowNs() >= deadline_ns) break;
    ++context_.checkpoint_waiter_count;
    context_.fibers.Sleep(options.retry_delay_ns / kCheckpointPollDivisor);
    --context_.checkpoint_waiter_count;
  }
  if (root_.HasPageFile())
    return absl::FailedPreconditionError("the pages are still being converted to run files");
  PublishedPages pinned{checkpoint_lsn_, root_};
  ++linker_count_;
  absl::StatusOr<StoreRoot> root = context_.background_workers.Call(
      [&] { return LinkRootFiles(context_.store_resources, pinned.root, owner_id); });
  --linker_count_;
  if (pages_->CheckRunning().ok()) FreeSupersededFiles();
  TUSKER_ASSIGN_OR_RETURN(pinned.root, std::move(root));
  return pinned;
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
