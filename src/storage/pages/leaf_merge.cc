#include "storage/pages/leaf_merge.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/status.h"

namespace tusker::storage {
namespace {

using page::kPageBytes;
using page::PageId;
using Run = DeltaLocation::Run;

// The pages whose blocks are in memory at once, in units of pages_per_transfer.
constexpr size_t kTransfersPerSlice = 4;

// A page that gets new redo or a new base, or whose delta moves with its run.
struct MergedPage {
  PageId page_id = 0;
  PageEntry entry;
  BlockPointer base;
  std::span<const LoggedRecord> records;
  bool is_folded = false;
  // Unless it is folded: its delta in the run that is written.
  std::string delta_records;
  Lsn delta_base_lsn = 0;
  bool is_damaged = false;
  BlockPointer cached_image;

  Lsn GetEndLsn() const { return records.empty() ? entry.GetLsn() : records.back().lsn; }
};

class LeafMerge {
 public:
  LeafMerge(const MergeTarget& target, uint32_t leaf_index, MapLeaves leaves)
      : target_(target),
        options_(target.file.GetResources().options),
        leaf_index_(leaf_index),
        old_leaves_(std::move(leaves)) {}

  absl::StatusOr<std::vector<PageId>> Execute(std::span<const PageUpdate> updates) {
    for (const PageUpdate& update : updates) AddUpdate(update);
    ChooseOutputRun();
    const absl::Status status = WritePagesAndLeaves();
    if (!status.ok()) {
      target_.file.FreeSlots(written_slots_);
      return status;
    }
    std::vector<PageId> damaged_page_ids;
    for (const MergedPage& page : pages_) {
      if (page.is_damaged) damaged_page_ids.push_back(page.page_id);
    }
    return damaged_page_ids;
  }

 private:
  struct PendingDeltaBlock {
    DeltaBlockBuilder builder;
    std::vector<const MergedPage*> pages;
  };

  void AddUpdate(const PageUpdate& update) {
    MergedPage page{update.page_id, old_leaves_.GetEntry(update.page_id), update.base, update.records};
    page.delta_base_lsn = page.entry.GetLsn();
    page.is_folded = page.base != nullptr;
    // The retry of a failed checkpoint or page copy must not take a further slot for each page.
    if (page.is_folded && !update.is_repair && page.delta_base_lsn != kLostLsn &&
        page.delta_base_lsn >= update.GetEndLsn()) {
      return;
    }
    if (!page.is_folded && page.delta_base_lsn == kLostLsn) {
      page.is_damaged = true;
    } else if (!page.is_folded) {
      page.records = {std::ranges::upper_bound(page.records, page.delta_base_lsn, {}, &LoggedRecord::lsn),
                      page.records.end()};
      if (page.records.empty()) return;
      std::string delta_records;
      page.is_damaged = !AppendDeltaRecords(delta_records, page.delta_base_lsn, page.records);
      page.is_folded = !page.is_damaged && std::ssize(delta_records) > options_.max_delta_bytes;
      if (!page.is_damaged && !page.is_folded) page.delta_records = std::move(delta_records);
    }
    pages_.push_back(std::move(page));
  }

  size_t CountBlocks(Run run) const {
    absl::btree_set<uint32_t> slots{Location::kNoSlot, Location::kLostSlot};
    for (PageId index = 0; index < kMapFanout; ++index)
      slots.insert(old_leaves_.GetEntry(index).deltas.slots[run]);
    return slots.size() - 2;
  }

  void ChooseOutputRun() {
    size_t page_count = 0;
    size_t new_bytes = 0;
    for (const MergedPage& page : pages_) {
      page_count += page.delta_records.empty() ? 0 : 1;
      new_bytes += page.delta_records.size();
    }
    if (page_count == 0) return;
    // With few changed pages, their images are fewer blocks than the run.
    const size_t newer_count = CountBlocks(Run::kNewerRun);
    if (page_count <= newer_count + 1) {
      for (MergedPage& page : pages_) page.is_folded = true;
      return;
    }
    // A newer run that grows by n blocks a merge has cost size^2 / 2n in rewrites. The runs are merged when
    // that equals the cost of rewriting the older one. The jitter keeps the leaves from all doing so in one
    // checkpoint.
    const double new_count = std::max(1.0, static_cast<double>(new_bytes) / kPageBytes);
    const double size = static_cast<double>(newer_count) + new_count;
    const double jitter = 0.5 + static_cast<double>(HashInteger(pages_.back().GetEndLsn()) % 1024) / 1024;
    const bool merges_runs = newer_count > 1 && size * size / (2 * new_count) >=
                                                    jitter * static_cast<double>(CountBlocks(Run::kOlderRun));
    output_run_ = merges_runs ? Run::kOlderRun : Run::kNewerRun;
    CountRarePath(merges_runs ? "delta_runs_merged" : "delta_run_written");
    AddUnchangedPages();
  }

  // The slots of the runs that are replaced, older first.
  std::span<const uint32_t> GetInputSlots(const PageEntry& entry) const {
    return std::span(entry.deltas.slots).subspan(output_run_);
  }

  void AddUnchangedPages() {
    std::vector<MergedPage> changed_pages = std::exchange(pages_, {});
    auto changed = changed_pages.begin();
    for (size_t index = 0; index < kMapFanout; ++index) {
      const PageId page_id = leaf_index_ * kMapFanout + index;
      const PageEntry entry = old_leaves_.GetEntry(page_id);
      if (changed != changed_pages.end() && changed->page_id == page_id) {
        pages_.push_back(std::move(*changed++));
      } else if (entry.GetLsn() != kLostLsn && std::ranges::max(GetInputSlots(entry)) != Location::kNoSlot) {
        pages_.push_back({.page_id = page_id, .entry = entry, .delta_base_lsn = entry.GetLsn()});
      }
    }
  }

  absl::Status WritePagesAndLeaves() {
    const size_t slice_size = kTransfersPerSlice * options_.pages_per_transfer;
    for (size_t start = 0; start < pages_.size(); start += slice_size) {
      const std::span slice = std::span(pages_).subspan(start, std::min(slice_size, pages_.size() - start));
      PageBlocks blocks(target_.file, leaf_index_);
      TUSKER_RETURN_IF_ERROR(MergeDeltas(slice, blocks));
      TUSKER_RETURN_IF_ERROR(FoldPages(slice, blocks));
    }
    TUSKER_RETURN_IF_ERROR(WriteDeltaBlocks());
    TUSKER_RETURN_IF_ERROR(WriteImages());
    TUSKER_RETURN_IF_ERROR(target_.map.WriteLeaves(leaf_index_, {new_leaves_[0], new_leaves_[1]}));

    MapLeaves leaves = old_leaves_;
    for (const MapLayer layer : {kImageLayer, kDeltaLayer}) {
      if (new_leaves_[layer] != nullptr) leaves.blocks[layer] = new_leaves_[layer];
    }
    std::vector<uint32_t> superseded_slots;
    std::ranges::set_difference(old_leaves_.ListSlots(), leaves.ListSlots(),
                                std::back_inserter(superseded_slots));
    target_.file.SupersedeSlots(superseded_slots);
    return absl::OkStatus();
  }

  absl::Status MergeDeltas(std::span<MergedPage> pages, PageBlocks& blocks) {
    for (const MergedPage& page : pages) {
      if (page.is_folded || page.is_damaged) continue;
      for (const uint32_t slot : GetInputSlots(page.entry)) blocks.RequestSlot(slot);
    }
    blocks.Read();
    for (MergedPage& page : pages) {
      if (page.is_folded || page.is_damaged) continue;
      page.is_damaged = !PrependStoredDeltas(page, blocks);
      page.is_folded = std::ssize(page.delta_records) > options_.max_delta_bytes;
      if (!page.is_damaged && !page.is_folded) TUSKER_RETURN_IF_ERROR(AddDelta(page));
      std::string().swap(page.delta_records);
    }
    return absl::OkStatus();
  }

  bool PrependStoredDeltas(MergedPage& page, PageBlocks& blocks) const {
    const std::span<const uint32_t> slots = GetInputSlots(page.entry);
    for (auto slot = slots.rbegin(); slot != slots.rend(); ++slot) {
      if (*slot == Location::kNoSlot) continue;
      const std::optional<PageDelta> delta = blocks.FindDelta(page.page_id, *slot);
      if (!delta.has_value() || delta->end_lsn != page.delta_base_lsn) return false;
      page.delta_records.insert(0, delta->records);
      page.delta_base_lsn = delta->base_lsn;
    }
    return true;
  }

  // First fit. The map names each page's block, so the order within one write does not matter.
  absl::Status AddDelta(const MergedPage& page) {
    ++unreported_page_count_;
    const PageDelta delta{page.page_id, page.delta_base_lsn, page.GetEndLsn(), page.delta_records};
    for (size_t index = 0;; ++index) {
      if (std::cmp_equal(index, options_.pages_per_transfer)) {
        TUSKER_RETURN_IF_ERROR(WriteDeltaBlocks());
        index = 0;
      }
      if (index == delta_blocks_.size()) delta_blocks_.emplace_back();
      if (!delta_blocks_[index].builder.TryAdd(delta)) continue;
      delta_blocks_[index].pages.push_back(&page);
      return absl::OkStatus();
    }
  }

  absl::Status WriteDeltaBlocks() {
    std::vector<BlockPointer> blocks;
    for (const PendingDeltaBlock& pending : delta_blocks_) {
      Block& block = *pending.builder.GetBlock();
      const std::string_view content = block.GetView().substr(kDeltaChecksumBytes);
      Store<uint32_t>(block.bytes,
                      target_.file.ComputeBlockChecksum(BlockKind::kDeltas, leaf_index_, content));
      blocks.push_back(pending.builder.GetBlock());
    }
    TUSKER_ASSIGN_OR_RETURN(const std::vector<uint32_t> slots, WriteBlocks(blocks));
    for (size_t index = 0; index < slots.size(); ++index) {
      for (const MergedPage* page : delta_blocks_[index].pages) {
        DeltaLocation location{page->GetEndLsn(),
                               {page->entry.deltas.slots[Run::kOlderRun], Location::kNoSlot}};
        location.slots[output_run_] = slots[index];
        SetEntry(kDeltaLayer, page->page_id, location);
      }
    }
    delta_blocks_.clear();
    return absl::OkStatus();
  }

  absl::Status FoldPages(std::span<MergedPage> pages, PageBlocks& blocks) {
    for (MergedPage& page : pages) {
      if (!page.is_folded || page.is_damaged || page.base != nullptr) continue;
      page.cached_image = target_.cache.Find(page.page_id);
      blocks.RequestPage(page.entry, page.cached_image);
    }
    blocks.Read();
    for (MergedPage& page : pages) {
      if (!page.is_folded || page.is_damaged) continue;
      const BlockPointer cached_image = std::move(page.cached_image);
      const std::shared_ptr<Block> image = page.base != nullptr
                                               ? CopyBlock(page.base->bytes)
                                               : blocks.BuildPage(page.page_id, page.entry, cached_image);
      page.is_damaged = image == nullptr || !ApplyRecords(image->bytes, page.records);
      if (page.is_damaged) continue;
      if (page.entry.deltas.lsn != 0) SetEntry(kDeltaLayer, page.page_id, DeltaLocation{});
      TUSKER_RETURN_IF_ERROR(AddImage(page.page_id, image, cached_image != nullptr));
    }
    return absl::OkStatus();
  }

  absl::Status AddImage(PageId page_id, const std::shared_ptr<Block>& image, bool was_cached) {
    ++unreported_page_count_;
    if (IsBlank(*image)) {
      SetEntry(kImageLayer, page_id, Location{.lsn = page::GetPageLsn(image->bytes)});
      return absl::OkStatus();
    }
    page::SetPageChecksum(image->bytes, target_.file.GetLineageId(), page_id);
    if (target_.cache_policy == CachePolicy::kFill) target_.cache.Insert(page_id, image, was_cached);
    images_.push_back(image);
    image_page_ids_.push_back(page_id);
    return std::ssize(images_) < options_.pages_per_transfer ? absl::OkStatus() : WriteImages();
  }

  absl::Status WriteImages() {
    TUSKER_ASSIGN_OR_RETURN(const std::vector<uint32_t> slots, WriteBlocks(images_));
    for (size_t index = 0; index < slots.size(); ++index) {
      const char* const image = images_[index]->bytes;
      SetEntry(
          kImageLayer, image_page_ids_[index],
          Location{page::GetPageLsn(image), slots[index], Load<uint32_t>(image + page::kChecksumOffset)});
    }
    images_.clear();
    image_page_ids_.clear();
    return absl::OkStatus();
  }

  absl::StatusOr<std::vector<uint32_t>> WriteBlocks(std::span<const BlockPointer> blocks) {
    if (blocks.empty()) return std::vector<uint32_t>();
    TUSKER_ASSIGN_OR_RETURN(std::vector<uint32_t> slots, target_.file.WriteBlocks(blocks));
    written_slots_.insert(written_slots_.end(), slots.begin(), slots.end());
    target_.on_written(
        static_cast<int64_t>(blocks.size() * kPageBytes),
        static_cast<double>(std::exchange(unreported_page_count_, 0)) / static_cast<double>(pages_.size()));
    return slots;
  }

  template <typename Entry>
  void SetEntry(MapLayer layer, PageId page_id, const Entry& entry) {
    if (new_leaves_[layer] == nullptr) new_leaves_[layer] = CopyBlock(old_leaves_.blocks[layer]->bytes);
    Store<Entry>(new_leaves_[layer]->bytes + page_id % kMapFanout * sizeof entry, entry);
  }

  const MergeTarget& target_;
  const StorageNodeOptions& options_;
  const uint32_t leaf_index_;
  const MapLeaves old_leaves_;
  std::array<std::shared_ptr<Block>, 2> new_leaves_;  // Null while a layer is unchanged.
  std::vector<MergedPage> pages_;                     // Ascending.
  Run output_run_ = Run::kNewerRun;
  std::vector<uint32_t> written_slots_;
  size_t unreported_page_count_ = 0;

  // Images and deltas are written apart, because a run's blocks are freed together and then leave no small
  // gaps.
  std::vector<PendingDeltaBlock> delta_blocks_;
  std::vector<BlockPointer> images_;
  std::vector<PageId> image_page_ids_;
};

}  // namespace

bool IsBlank(const Block& image) {
  return image.GetView().substr(page::kTypeOffset) == GetZeroBlock()->GetView().substr(page::kTypeOffset);
}

absl::StatusOr<std::vector<PageId>> MergeLeaf(const MergeTarget& target,
                                              std::span<const PageUpdate> updates) {
  target.map.RaisePageIdLimit(uint64_t{updates.back().page_id} + 1);
  const uint32_t leaf_index = updates.front().page_id / kMapFanout;
  MapLeaves leaves = target.map.ReadLeaves(leaf_index);
  if (leaves.has_read_error && std::ranges::any_of(updates, &PageUpdate::has_peer_image)) {
    TUSKER_ASSIGN_OR_RETURN(leaves, target.map.RereadOrDiscardLeaves(leaf_index));
  }
  if (!leaves.has_read_error) return LeafMerge(target, leaf_index, std::move(leaves)).Execute(updates);
  std::vector<PageId> damaged_page_ids;
  for (const PageUpdate& update : updates) damaged_page_ids.push_back(update.page_id);
  return damaged_page_ids;
}

}  // namespace tusker::storage
