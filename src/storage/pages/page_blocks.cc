#include "storage/pages/page_blocks.h"

#include <algorithm>

namespace tusker::storage {
namespace {

bool Includes(const BlockPointer& image, Lsn lsn) {
  return image != nullptr && page::GetPageLsn(image->bytes) >= lsn;
}

}  // namespace

void PageBlocks::RequestSlot(uint32_t slot) {
  if (Location{.slot = slot}.HasSlot() && blocks_.try_emplace(slot).second) requested_slots_.push_back(slot);
}

void PageBlocks::RequestPage(const PageEntry& entry, const BlockPointer& cached_image) {
  if (!Includes(cached_image, entry.image.lsn)) RequestSlot(entry.image.slot);
  if (Includes(cached_image, entry.deltas.lsn)) return;
  for (const uint32_t slot : entry.deltas.slots) RequestSlot(slot);
}

void PageBlocks::Read() {
  std::vector<uint32_t> slots = std::exchange(requested_slots_, {});
  std::ranges::sort(slots);
  std::vector<BlockPointer> blocks = file_.ReadBlocks(slots);
  for (size_t index = 0; index < slots.size(); ++index)
    blocks_[slots[index]].block = std::move(blocks[index]);
}

std::optional<PageDelta> PageBlocks::FindDelta(page::PageId page_id, uint32_t slot) {
  auto& [block, is_verified] = blocks_.at(slot);
  if (block == nullptr) return std::nullopt;
  const std::string_view content = block->GetView().substr(kDeltaChecksumBytes);
  if (!is_verified &&
      Load<uint32_t>(block->bytes) != file_.ComputeBlockChecksum(BlockKind::kDeltas, leaf_index_, content)) {
    return std::nullopt;
  }
  is_verified = true;
  return storage::FindDelta(content, page_id);
}

std::shared_ptr<Block> PageBlocks::CopyImage(page::PageId page_id, Location location) const {
  if (location.slot == Location::kNoSlot) {
    std::shared_ptr<Block> image = CopyBlock(GetZeroBlock()->bytes);
    page::SetPageLsn(image->bytes, location.lsn);
    return image;
  }
  const BlockPointer& block = blocks_.at(location.slot).block;
  const bool is_intact = block != nullptr &&
                         Load<uint32_t>(block->bytes + page::kChecksumOffset) == location.checksum &&
                         page::VerifyPageChecksum(block->bytes, file_.GetLineageId(), page_id);
  return is_intact ? CopyBlock(block->bytes) : nullptr;
}

std::shared_ptr<Block> PageBlocks::BuildPage(page::PageId page_id, const PageEntry& entry,
                                             const BlockPointer& cached_image) {
  if (entry.GetLsn() == kLostLsn) return nullptr;
  std::shared_ptr<Block> image = Includes(cached_image, entry.image.lsn) ? CopyBlock(cached_image->bytes)
                                                                         : CopyImage(page_id, entry.image);
  if (image == nullptr || page::GetPageLsn(image->bytes) >= entry.deltas.lsn) return image;
  for (const uint32_t slot : entry.deltas.slots) {
    if (slot == Location::kNoSlot) continue;
    const std::optional<PageDelta> delta = FindDelta(page_id, slot);
    if (!delta.has_value() || !ApplyDelta(image->bytes, *delta)) return nullptr;
  }
  // After a lost write, a slot can hold an intact but older delta of the same page.
  return page::GetPageLsn(image->bytes) == entry.deltas.lsn ? image : nullptr;
}

}  // namespace tusker::storage
