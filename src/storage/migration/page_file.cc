#include "storage/migration/page_file.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/checksum.h"
#include "common/status.h"
#include "storage/format/data_directory.h"
#include "storage/pages/page_store.h"

namespace tusker::storage {
namespace {

// These seed the checksums of the blocks that are not pages. The values are part of the format.
constexpr std::array<uint8_t, 2> kLeafKinds = {1, 3};
constexpr std::array<uint8_t, 2> kDirectoryKinds = {2, 4};
constexpr uint8_t kDeltaBlockKind = 5;
constexpr uint8_t kBitmapKind = 6;

// A larger hole locks out the file's reads for milliseconds.
constexpr size_t kMaxHoleSlots = 512;
constexpr size_t kSlotsPerBitmapBlock = sizeof(Block) * 8;

// An entry of the delta layer. The chain of LSNs from the image to `lsn` takes the place of checksums.
struct DeltaEntry {
  Lsn lsn = 0;                      // Of the page's last record, or zero if it has no deltas.
  std::array<uint32_t, 2> slots{};  // Of its older and its newer delta, or kNoSlot.
};
static_assert(sizeof(Location) * kMapFanout == sizeof(Block) && sizeof(DeltaEntry) == sizeof(Location));

template <typename Entry>
Entry GetEntry(const BlockPointer& map_block, uint64_t index) {
  return Load<Entry>(map_block->bytes + index % kMapFanout * sizeof(Entry));
}

Lsn GetStoredLsn(const std::array<BlockPointer, 2>& leaves, uint64_t page_id) {
  return std::max(GetEntry<Location>(leaves[0], page_id).lsn, GetEntry<DeltaEntry>(leaves[1], page_id).lsn);
}

}  // namespace

PageFile::PageFile(RunResources& resources, VolumeId volume_id, uint64_t lineage_id, const StoreRoot& root)
    : resources_(resources),
      volume_id_(volume_id),
      lineage_id_(lineage_id),
      namespace_id_(resources.store.cache.AllocateNamespaceId()),
      directories_{root.image_directories, root.delta_directories},
      bitmap_blocks_(root.bitmap_blocks),
      progress_(root.GetMigrationProgress()),
      converted_limit_(progress_.converted_limit) {}

void PageFile::UpdateRoot(StoreRoot& root) const {
  const bool is_needed = converted_limit_ < GetPageIdLimit();
  const std::vector<Location> no_locations;
  root.image_directories = is_needed ? directories_[kImageLayer] : no_locations;
  root.delta_directories = is_needed ? directories_[kDeltaLayer] : no_locations;
  root.bitmap_blocks = is_needed ? bitmap_blocks_ : no_locations;
  root.migration.reset();
  if (!is_needed) return;
  root.migration = {progress_.page_id_limit, progress_.block_count, converted_limit_};
  root.block_count = std::max(root.block_count, progress_.block_count);
}

std::string PageFile::GetPath() const {
  return resources_.store.directory + "/" + GetPageFileName(volume_id_);
}

absl::StatusOr<std::shared_ptr<io::File>> PageFile::Open() {
  return resources_.open_files.OpenFile(namespace_id_, [&] { return GetPath(); });
}

absl::Status PageFile::MakeDamageError(uint32_t slot) const {
  return absl::DataLossError(fmt::format("{} is unreadable or damaged at slot {}", GetPath(), slot));
}

uint32_t PageFile::ComputeBlockChecksum(uint8_t kind, uint32_t index, std::string_view bytes) const {
  return ComputeChecksum(bytes, lineage_id_ ^ HashInteger(uint64_t{kind} << 32 | index));
}

absl::StatusOr<BlockPointer> PageFile::ReadSlot(uint32_t slot) {
  if (slot == Location::kLostSlot) return MakeDamageError(slot);
  const auto file = Open();
  if (!file.ok()) return absl::IsResourceExhausted(file.status()) ? file.status() : MakeDamageError(slot);
  const auto buffer = std::make_shared<io::AlignedBuffer>(sizeof(Block));
  resources_.store.CountRead(sizeof(Block));
  if ((*file)->Read(slot * sizeof(Block), {buffer->data(), sizeof(Block)}).value_or(0) != sizeof(Block))
    return MakeDamageError(slot);
  return BlockPointer(buffer, reinterpret_cast<const Block*>(buffer->data()));
}

absl::StatusOr<BlockPointer> PageFile::ReadMapBlock(uint8_t kind, uint32_t index, Location location,
                                                    CachePolicy policy) {
  if (location.slot == Location::kNoSlot) return GetZeroBlock();
  BlockCache& cache = resources_.store.cache;
  const BlockCache::Key key{namespace_id_, uint64_t{location.slot} << 32 | location.checksum};
  if (BlockPointer cached = policy != CachePolicy::kBypass ? cache.Find(key) : nullptr) return cached;
  const FiberScope& fibers = resources_.store.fibers;
  if (const std::lock_guard lock(mutex_); location.slot == failed_slot_ && fibers.GetNowNs() < retry_time_ns_)
    return MakeDamageError(location.slot);
  absl::StatusOr<BlockPointer> block = ReadSlot(location.slot);
  if (block.ok() && ComputeBlockChecksum(kind, index, (*block)->GetView()) != location.checksum)
    block = MakeDamageError(location.slot);
  if (absl::IsDataLoss(block.status())) {
    const std::lock_guard lock(mutex_);
    failed_slot_ = location.slot;
    retry_time_ns_ = fibers.GetNowNs() + resources_.store.options.retry_delay_ns;
  }
  if (block.ok() && policy == CachePolicy::kFill)
    cache.Insert(key, CopyBlock((*block)->bytes), BlockCache::kProtected);
  return block;
}

absl::StatusOr<Location> PageFile::LocateLeaf(MapLayer layer, uint32_t leaf_index, CachePolicy policy) {
  const uint32_t index = leaf_index / kMapFanout;
  if (index >= directories_[layer].size()) return Location();
  TUSKER_ASSIGN_OR_RETURN(const BlockPointer directory,
                          ReadMapBlock(kDirectoryKinds[layer], index, directories_[layer][index], policy));
  return GetEntry<Location>(directory, leaf_index);
}

absl::StatusOr<PageFile::Leaves> PageFile::ReadLeaves(uint32_t leaf_index, CachePolicy policy) {
  Leaves leaves;
  for (const MapLayer layer : {kImageLayer, kDeltaLayer}) {
    TUSKER_ASSIGN_OR_RETURN(const Location location, LocateLeaf(layer, leaf_index, policy));
    absl::StatusOr<BlockPointer> leaf = ReadMapBlock(kLeafKinds[layer], leaf_index, location, policy);
    if (absl::IsDataLoss(leaf.status())) {
      const std::lock_guard lock(mutex_);
      damaged_leaf_indexes_.insert(leaf_index);
    }
    TUSKER_ASSIGN_OR_RETURN(leaves[layer], std::move(leaf));
  }
  const std::lock_guard lock(mutex_);
  damaged_leaf_indexes_.erase(leaf_index);
  return leaves;
}

bool PageFile::IsLeafDamaged(uint32_t leaf_index) {
  const std::lock_guard lock(mutex_);
  return damaged_leaf_indexes_.contains(leaf_index);
}

absl::StatusOr<BlockPointer> PageFile::ReadImage(page::PageId page_id, Location location) {
  if (location.slot == Location::kNoSlot) {
    std::shared_ptr<Block> blank = CopyBlock(GetZeroBlock()->bytes);
    page::SetPageLsn(blank->bytes, location.lsn);
    return blank;
  }
  TUSKER_ASSIGN_OR_RETURN(BlockPointer image, ReadSlot(location.slot));
  if (Load<uint32_t>(image->bytes + page::kChecksumOffset) != location.checksum ||
      !page::VerifyPageChecksum(image->bytes, lineage_id_, page_id))
    return MakeDamageError(location.slot);
  return image;
}

absl::Status PageFile::ApplyStoredDelta(page::PageId page_id, uint32_t slot, Block& image) {
  if (slot == Location::kNoSlot) return absl::OkStatus();
  TUSKER_ASSIGN_OR_RETURN(const BlockPointer block, ReadSlot(slot));
  const std::string_view content = block->GetView().substr(kDeltaChecksumBytes);
  if (Load<uint32_t>(block->bytes) != ComputeBlockChecksum(kDeltaBlockKind, page_id / kMapFanout, content))
    return MakeDamageError(slot);
  const std::optional<PageDelta> delta = FindDelta(content, page_id);
  return delta.has_value() && ApplyDelta(image.bytes, *delta) ? absl::OkStatus() : MakeDamageError(slot);
}

absl::StatusOr<BlockPointer> PageFile::ReadPage(page::PageId page_id, const BlockPointer& cached_image) {
  BlockPointer base = cached_image != nullptr ? cached_image : GetZeroBlock();
  if (page_id < converted_limit_ || page_id >= GetPageIdLimit()) return base;
  TUSKER_ASSIGN_OR_RETURN(const Leaves leaves, ReadLeaves(page_id / kMapFanout));
  const auto location = GetEntry<Location>(leaves[kImageLayer], page_id);
  const Lsn lsn = GetStoredLsn(leaves, page_id);
  if (page::GetPageLsn(base->bytes) >= lsn) return base;
  if (page::GetPageLsn(base->bytes) < location.lsn) {
    TUSKER_ASSIGN_OR_RETURN(base, ReadImage(page_id, location));
  }
  std::shared_ptr<Block> image = CopyBlock(base->bytes);
  if (page::GetPageLsn(image->bytes) < lsn) {
    for (const uint32_t slot : GetEntry<DeltaEntry>(leaves[kDeltaLayer], page_id).slots)
      TUSKER_RETURN_IF_ERROR(ApplyStoredDelta(page_id, slot, *image));
  }
  // After a lost write, a slot can hold an intact but older delta of the same page.
  if (page::GetPageLsn(image->bytes) != lsn) return MakeDamageError(location.slot);
  page::SetPageChecksum(image->bytes, lineage_id_, page_id);
  return image;
}

absl::StatusOr<std::vector<page::PageId>> PageFile::ListPagesAfter(Lsn lsn, uint64_t first_page_id,
                                                                   size_t max_count,
                                                                   HiddenPageLister list_hidden_pages) {
  std::vector<page::PageId> page_ids;
  for (uint64_t page_id = std::max<uint64_t>(first_page_id, converted_limit_); page_id < GetPageIdLimit();) {
    const uint32_t leaf_index = page_id / kMapFanout;
    const uint64_t end_page_id = std::min((uint64_t{leaf_index} + 1) * kMapFanout, GetPageIdLimit());
    const auto is_unchanged = [&](MapLayer layer) {
      const absl::StatusOr<Location> location = LocateLeaf(layer, leaf_index, CachePolicy::kFill);
      return location.ok() && location->lsn <= lsn;
    };
    // The directory's LSN does not show that a leaf has become unreadable.
    const bool has_lost_pages = lsn == kLostLsn - 1 && IsLeafDamaged(leaf_index);
    if (!has_lost_pages && is_unchanged(kImageLayer) && is_unchanged(kDeltaLayer)) {
      page_id = end_page_id;
      continue;
    }
    const absl::StatusOr<Leaves> leaves = ReadLeaves(leaf_index);
    if (!absl::IsDataLoss(leaves.status())) TUSKER_RETURN_IF_ERROR(leaves.status());
    std::optional<std::vector<page::PageId>> hidden_ids;
    for (; page_id < end_page_id; ++page_id) {
      const Lsn stored_lsn = leaves.ok() ? GetStoredLsn(*leaves, page_id) : kLostLsn;
      if (stored_lsn <= lsn) continue;
      if (stored_lsn == kLostLsn) {
        if (!hidden_ids.has_value()) {
          TUSKER_ASSIGN_OR_RETURN(hidden_ids, list_hidden_pages(page_id, end_page_id));
        }
        if (std::ranges::binary_search(*hidden_ids, page_id)) continue;
      }
      page_ids.push_back(page_id);
      if (page_ids.size() == max_count) return page_ids;
    }
  }
  return page_ids;
}

absl::Status PageFile::CheckLeafIntact(uint32_t leaf_index) {
  uint64_t page_id = std::max<uint64_t>(leaf_index * kMapFanout, converted_limit_);
  const uint64_t end_page_id = std::min((uint64_t{leaf_index} + 1) * kMapFanout, GetPageIdLimit());
  if (page_id >= end_page_id) return absl::OkStatus();
  TUSKER_ASSIGN_OR_RETURN(const Leaves leaves, ReadLeaves(leaf_index, CachePolicy::kBypass));
  for (; page_id < end_page_id; ++page_id) {
    if (GetStoredLsn(leaves, page_id) == kLostLsn)
      return absl::DataLossError(fmt::format("{} has lost the location of page {}", GetPath(), page_id));
  }
  return absl::OkStatus();
}

// The map stays, so that a node can repeat this after a restart.
void PageFile::PunchPages(uint64_t first_page_id, uint64_t end_page_id) {
  std::vector<uint32_t> slots;
  for (uint64_t leaf_index = first_page_id / kMapFanout; leaf_index * kMapFanout < end_page_id;
       ++leaf_index) {
    const absl::StatusOr<Leaves> leaves = ReadLeaves(leaf_index);
    if (!leaves.ok() || *leaves == Leaves{GetZeroBlock(), GetZeroBlock()}) continue;
    const uint64_t leaf_end_page_id = (leaf_index + 1) * kMapFanout;
    for (uint64_t page_id = leaf_index * kMapFanout; page_id < leaf_end_page_id; ++page_id) {
      if (page_id >= first_page_id && page_id < end_page_id)
        slots.push_back(GetEntry<Location>((*leaves)[kImageLayer], page_id).slot);
      // The pages of a leaf share its delta blocks.
      if (leaf_end_page_id <= end_page_id)
        std::ranges::copy(GetEntry<DeltaEntry>((*leaves)[kDeltaLayer], page_id).slots,
                          std::back_inserter(slots));
    }
  }
  PunchSlots(std::move(slots));
}

void PageFile::PunchFreeSlots() {
  const auto file = Open();
  // Format 1 has no bitmap.
  if (!file.ok() || bitmap_blocks_.empty()) return;
  const uint64_t slot_limit = (*file)->GetSize().value_or(0) / sizeof(Block);
  for (uint32_t index = 0; index * kSlotsPerBitmapBlock < slot_limit; ++index) {
    const auto bitmap =
        ReadMapBlock(kBitmapKind, index, index < bitmap_blocks_.size() ? bitmap_blocks_[index] : Location(),
                     CachePolicy::kBypass);
    if (!bitmap.ok()) continue;
    std::vector<uint32_t> slots;
    const uint64_t first_slot = index * kSlotsPerBitmapBlock;
    for (size_t bit = 0; bit < std::min(kSlotsPerBitmapBlock, slot_limit - first_slot); ++bit) {
      if (((*bitmap)->bytes[bit / 8] >> bit % 8 & 1) == 0) slots.push_back(first_slot + bit);
    }
    PunchSlots(std::move(slots));
  }
}

void PageFile::PunchSlots(std::vector<uint32_t> slots) {
  std::erase_if(slots, [](uint32_t slot) { return !Location{.slot = slot}.HasSlot(); });
  std::ranges::sort(slots);
  slots.erase(std::unique(slots.begin(), slots.end()), slots.end());
  const auto file = Open();
  FiberScope& fibers = resources_.store.fibers;
  for (size_t first = 0, count = 0; file.ok() && first < slots.size(); first += count) {
    count = 1;
    while (count < kMaxHoleSlots && first + count < slots.size() &&
           slots[first + count] == slots[first] + count)
      ++count;
    const int64_t start_ns = fibers.GetNowNs();
    if (!(*file)->PunchHole(slots[first] * sizeof(Block), count * sizeof(Block)).ok()) return;
    // Freeing extents stalls the disk, so it takes at most half of the time.
    if (!fibers.Sleep(fibers.GetNowNs() - start_ns)) return;
  }
}

void PageFile::Remove() {
  Close();
  RemoveFileInSteps(resources_.store, GetPath());
}

}  // namespace tusker::storage
