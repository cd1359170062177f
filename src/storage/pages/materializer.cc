#include "storage/pages/materializer.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "io/parallel.h"

namespace tusker::storage {
namespace {

constexpr size_t kReadConcurrency = 8;
constexpr size_t kHashesPerTransfer = 8;
constexpr size_t kUnwrittenPagesPerTransfer = 256;
constexpr size_t kLostPagesPerRepair = 4096;

absl::Status MakeCancelledError() {
  return absl::CancelledError("the volume was deleted or the node is stopping");
}

// Every write of a checkpoint lengthens the journal's next fsync, so a checkpoint is as slow as memory
// allows. The limit on its rate rises smoothly, and is gone when three quarters of the redo memory are in
// use.
void PaceCheckpoint(NodeContext& context, size_t written_bytes) {
  const double used_fraction = static_cast<double>(context.redo_bytes) / context.options.redo_memory_bytes;
  const double slack = context.is_journal_short ? 0 : std::clamp((0.75 - used_fraction) / 0.4, 0.0, 1.0);
  context.checkpoint_rate.Pace(static_cast<int64_t>(written_bytes * slack * slack));
}

}  // namespace

Materializer::Materializer(NodeContext& context, VolumeId volume_id, const VolumeRecord& record,
                           std::function<void()> on_damage)
    : context_(context),
      volume_id_(volume_id),
      lineage_id_(record.identity.lineage_id),
      on_damage_(std::move(on_damage)),
      store_(context.store_resources, volume_id, lineage_id_, record.root),
      index_(context.options, context.redo_bytes),
      fold_limit_(record.checkpoint.end_lsn) {}

absl::StatusOr<BlockPointer> Materializer::BuildPage(page::PageId page_id, Lsn lsn, CachePolicy policy) {
  if (IsCancelled()) return MakeCancelledError();
  BlockPointer base = index_.FindBase(page_id, lsn);
  if (base == nullptr) {
    absl::StatusOr<BlockPointer> stored = store_.Read(page_id, policy);
    // The page may have been folded or repaired during the read.
    base = index_.FindBase(page_id, lsn);
    if (base == nullptr) {
      if (!stored.ok()) return absl::IsDataLoss(stored.status()) ? ReportDamage(page_id) : stored.status();
      base = *std::move(stored);
    }
  }
  BlockPointer image = index_.ApplyRecords(page_id, std::move(base), lsn, lineage_id_);
  if (image != nullptr) return image;
  CountRarePath("redo_does_not_apply");
  return ReportDamage(page_id);
}

std::vector<absl::StatusOr<BlockPointer>> Materializer::BuildPages(const std::vector<page::PageId>& page_ids,
                                                                   Lsn lsn, CachePolicy policy) {
  std::vector<absl::StatusOr<BlockPointer>> images(page_ids.size());
  io::ForEachConcurrently(page_ids.size(), kReadConcurrency, [&](size_t index) {
    context_.fibers.YieldToForeground();
    images[index] = BuildPage(page_ids[index], lsn, policy);
  });
  return images;
}

absl::StatusOr<std::vector<page::PageId>> Materializer::ListPagesAfter(Lsn lsn, uint64_t first_page_id,
                                                                       size_t max_count) {
  if (IsCancelled()) return MakeCancelledError();
  // Pages move from the index to the store, so this order misses none.
  const std::vector<page::PageId> pending_ids = index_.ListPagesAfter(lsn, first_page_id, max_count);
  const auto stored_ids = store_.ListPagesAfter(lsn, first_page_id, max_count);
  if (!stored_ids.ok()) return stored_ids.status();
  std::vector<page::PageId> page_ids;
  std::set_union(pending_ids.begin(), pending_ids.end(), stored_ids->begin(), stored_ids->end(),
                 std::back_inserter(page_ids));
  page_ids.resize(std::min(page_ids.size(), max_count));
  return page_ids;
}

void Materializer::FoldPages() {
  while (!IsCancelled()) {
    context_.fibers.YieldToForeground();
    const std::optional<page::PageId> page_id = index_.TakePageToFold(fold_limit_);
    if (!page_id.has_value()) return;
    auto image = BuildPage(*page_id, fold_limit_, CachePolicy::kNoFill);
    if (image.ok()) SetFoldedImage({*page_id, *std::move(image)});
  }
}

absl::Status Materializer::ScrubPages() {
  for (uint64_t next_page_id = 0; !IsCancelled();) {
    const auto page_ids = store_.ListPagesAfter(0, next_page_id, context_.options.pages_per_transfer);
    if (!page_ids.ok() || page_ids->empty()) return page_ids.status();
    size_t read_count = 0;
    io::ForEachConcurrently(page_ids->size(), kReadConcurrency / 2, [&](size_t index) {
      const page::PageId page_id = (*page_ids)[index];
      if (index_.HasFoldedImage(page_id)) return;  // The next checkpoint replaces the stored image.
      ++read_count;
      if (absl::IsDataLoss(store_.Read(page_id, CachePolicy::kBypass).status())) {
        CountRarePath("scrub_found_damage");
        ReportDamage(page_id).IgnoreError();
      }
    });
    next_page_id = uint64_t{page_ids->back()} + 1;
    context_.counters.scrubbed_page_count += page_ids->size();
    context_.scrub_rate.Pace(read_count * page::kPageBytes);
    context_.fibers.YieldToForeground();
  }
  return MakeCancelledError();
}

absl::StatusOr<PageHashes> Materializer::HashPages(page::PageId first_page_id) {
  const size_t max_count = kHashesPerTransfer * context_.options.pages_per_transfer;
  PageHashes hashes{.lsn = fold_limit_,
                    .next_page_id = kPageIdLimit,
                    .repaired_page_count = damage_count_ - damaged_pages_.size()};
  const auto page_ids = ListPagesAfter(0, first_page_id, max_count);
  if (!page_ids.ok()) return page_ids.status();
  if (page_ids->size() == max_count) hashes.next_page_id = uint64_t{page_ids->back()} + 1;
  const auto images = BuildPages(*page_ids, hashes.lsn, CachePolicy::kBypass);
  for (size_t index = 0; index < images.size(); ++index) {
    if (!images[index].ok()) return images[index].status();
    const Block& image = **images[index];
    const Lsn page_lsn = page::GetPageLsn(image.bytes);
    if (page_lsn != 0) hashes.pages.push_back({(*page_ids)[index], page_lsn, HashBytes(image.GetView())});
  }
  context_.repair_rate.Pace(images.size() * page::kPageBytes);
  return hashes;
}

absl::Status Materializer::WritePagesThrough(Lsn lsn) {
  absl::Status first_error;
  for (uint64_t next_page_id = 0; !IsCancelled();) {
    RedoIndex::CheckpointPages pages;
    const std::vector<page::PageId>& page_ids = pages.page_ids;
    while (next_page_id < kPageIdLimit && std::ssize(page_ids) < context_.options.pages_per_transfer &&
           pages.unwritten_page_ids.size() < kUnwrittenPagesPerTransfer) {
      context_.fibers.YieldToForeground();
      next_page_id =
          index_.CollectPagesThrough(lsn, next_page_id, context_.options.pages_per_transfer, pages);
    }
    if (page_ids.empty() && pages.unwritten_page_ids.empty()) return first_error;
    // Newer committed redo is folded too, which spares the next checkpoint a write if the page then cools.
    auto blocks = BuildPages(page_ids, fold_limit_, CachePolicy::kNoFill);
    std::vector<PageImage> images;
    for (size_t index = 0; index < blocks.size(); ++index) {
      first_error.Update(blocks[index].status());
      if (blocks[index].ok()) images.push_back({page_ids[index], *std::move(blocks[index])});
    }
    for (const page::PageId page_id : pages.unwritten_page_ids) images.push_back({page_id, GetZeroBlock()});
    if (IsCancelled()) break;
    if (absl::Status status = StoreImages(images, CachePolicy::kFill); !status.ok()) return status;
    const auto is_written = [](const PageImage& image) { return image.block != GetZeroBlock(); };
    PaceCheckpoint(context_, std::count_if(images.begin(), images.end(), is_written) * page::kPageBytes);
  }
  return MakeCancelledError();
}

absl::Status Materializer::StorePeerImages(std::span<const PageImage> images, Lsn min_lsn) {
  if (IsCancelled()) return MakeCancelledError();
  base_limit_ = std::max(base_limit_, min_lsn);
  return StoreImages(images, CachePolicy::kNoFill);
}

absl::Status Materializer::StoreImages(std::span<const PageImage> images, CachePolicy policy) {
  if (images.empty()) return absl::OkStatus();
  if (absl::Status status = store_.Write(images, policy); !status.ok()) return status;
  for (const PageImage& image : images) {
    base_limit_ = std::max(base_limit_, page::GetPageLsn(image.block->bytes));
    index_.MarkStored(image.page_id, page::GetPageLsn(image.block->bytes));
    damaged_pages_.erase(image.page_id);
  }
  return absl::OkStatus();
}

uint64_t Materializer::ReportLostPages(uint64_t first_page_id) {
  const auto page_ids = store_.ListLostPages(first_page_id, kLostPagesPerRepair);
  if (!page_ids.ok() || page_ids->empty()) return kPageIdLimit;
  for (const page::PageId page_id : *page_ids) {
    if (!index_.HasFoldedImage(page_id)) ReportDamage(page_id).IgnoreError();
  }
  return uint64_t{page_ids->back()} + 1;
}

void Materializer::RepairPage(const PageImage& image, Lsn included_lsn) {
  const auto damaged = damaged_pages_.find(image.page_id);
  if (damaged == damaged_pages_.end() || included_lsn < damaged->second) return;
  SetFoldedImage(image);
  ++context_.counters.repaired_page_count;
  if (page::GetPageLsn(image.block->bytes) != 0) CountRarePath("page_repaired");
}

void Materializer::SetFoldedImage(const PageImage& image) {
  base_limit_ = std::max(base_limit_, page::GetPageLsn(image.block->bytes));
  index_.SetFoldedImage(image.page_id, image.block);
  damaged_pages_.erase(image.page_id);
}

absl::Status Materializer::ReportDamage(page::PageId page_id) {
  absl::Status error =
      absl::DataLossError(fmt::format("page {} of volume {} is damaged on this node", page_id, volume_id_));
  // The index may have dropped the page's records up to either LSN.
  if (damaged_pages_.try_emplace(page_id, std::max(fold_limit_, base_limit_)).second) {
    CountRarePath("page_found_damaged");
    if (std::has_single_bit(++damage_count_)) {
      LogWarning("{}; fetching it from a peer ({} so far)", std::string(error.message()), damage_count_);
    }
    on_damage_();
  }
  return error;
}

}  // namespace tusker::storage
