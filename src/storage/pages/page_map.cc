#include "storage/pages/page_map.h"

#include <algorithm>

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"

namespace tusker::storage {
namespace {

constexpr std::array kLayers = {kImageLayer, kDeltaLayer};
constexpr std::array kLeafKinds = {BlockKind::kImageLeaf, BlockKind::kDeltaLeaf};
constexpr std::array kDirectoryKinds = {BlockKind::kImageDirectory, BlockKind::kDeltaDirectory};
constexpr Location kLostLocation{.lsn = kLostLsn, .slot = Location::kLostSlot};

Location GetLocation(const Block& map_block, size_t index) {
  return Load<Location>(map_block.bytes + index % kMapFanout * sizeof(Location));
}

// `child_limit` is above every child that can exist.
BlockPointer MakeLostMapBlock(uint32_t index, uint64_t child_limit) {
  std::shared_ptr<Block> block = CopyBlock(GetZeroBlock()->bytes);
  for (size_t child = 0; child < kMapFanout && uint64_t{index} * kMapFanout + child < child_limit; ++child)
    Store<Location>(block->bytes + child * sizeof(Location), kLostLocation);
  return block;
}

Lsn FindMaxLsn(const Block& leaf) {
  Lsn lsn = 0;
  for (size_t index = 0; index < kMapFanout; ++index) lsn = std::max(lsn, GetLocation(leaf, index).lsn);
  return lsn;
}

}  // namespace

std::vector<uint32_t> MapLeaves::ListSlots() const {
  std::vector<uint32_t> slots;
  for (page::PageId index = 0; index < kMapFanout; ++index) {
    const PageEntry entry = GetEntry(index);
    for (const uint32_t slot : {entry.image.slot, entry.deltas.slots[0], entry.deltas.slots[1]}) {
      if (Location{.slot = slot}.HasSlot()) slots.push_back(slot);
    }
  }
  std::sort(slots.begin(), slots.end());
  slots.erase(std::unique(slots.begin(), slots.end()), slots.end());
  return slots;
}

PageMap::PageMap(BlockFile& file, VolumeId volume_id, uint64_t cache_namespace_id, const StoreRoot& root)
    : file_(file),
      volume_id_(volume_id),
      cache_namespace_id_(cache_namespace_id),
      page_id_limit_(root.page_id_limit) {
  for (const Location& location : root.image_directories) directories_[kImageLayer].push_back({location});
  for (const Location& location : root.delta_directories) directories_[kDeltaLayer].push_back({location});
  RaisePageIdLimit(root.page_id_limit);
}

void PageMap::RaisePageIdLimit(uint64_t page_id_limit) {
  const std::lock_guard lock(mutex_);
  page_id_limit_ = std::max<uint64_t>(page_id_limit_, page_id_limit);
  for (std::vector<Directory>& directories : directories_)
    directories.resize((GetLeafLimit() + kMapFanout - 1) / kMapFanout);
}

std::unique_lock<std::mutex> PageMap::LoadDirectories(uint32_t leaf_index, ReadErrorPolicy policy) {
  const uint32_t index = leaf_index / kMapFanout;
  std::unique_lock lock(mutex_);
  for (const MapLayer layer : kLayers) {
    if (directories_[layer][index].block != nullptr) continue;
    const Location location = directories_[layer][index].location;
    lock.unlock();
    BlockPointer block = location.slot == Location::kNoSlot
                             ? GetZeroBlock()
                             : file_.ReadVerifiedBlock(kDirectoryKinds[layer], index, location);
    lock.lock();
    // A directory moves only once it is in memory. So unless it is now, the read was of its current slot.
    Directory& directory = directories_[layer][index];
    if (directory.block != nullptr || (block == nullptr && policy == ReadErrorPolicy::kKeepBlock)) continue;
    if (block == nullptr) {
      CountRarePath("map_directory_damaged");
      LogWarning("map directory {} of volume {} is damaged", index, volume_id_);
      block = MakeLostMapBlock(index, GetLeafLimit());
      directory.is_dirty = true;
    }
    directory.block = std::move(block);
  }
  return lock;
}

void PageMap::LocateLeaves(uint32_t leaf_index, ReadErrorPolicy policy, MapLeaves& leaves) {
  leaves = {};
  if (leaf_index >= GetLeafLimit()) return;
  const std::unique_lock lock = LoadDirectories(leaf_index, policy);
  for (const MapLayer layer : kLayers) {
    const BlockPointer& directory = directories_[layer][leaf_index / kMapFanout].block;
    leaves.locations[layer] = directory != nullptr ? GetLocation(*directory, leaf_index) : kLostLocation;
    leaves.has_read_error = leaves.has_read_error || directory == nullptr;
  }
}

std::array<Location, 2> PageMap::GetLeafLocations(uint32_t leaf_index) {
  MapLeaves leaves;
  LocateLeaves(leaf_index, ReadErrorPolicy::kKeepBlock, leaves);
  return leaves.locations;
}

// Blocks are immutable, so that Flush can write them without the lock.
Location PageMap::SetLeafLocation(MapLayer layer, uint32_t leaf_index, Location location) {
  Directory& directory = directories_[layer][leaf_index / kMapFanout];
  const Location previous_location = GetLocation(*directory.block, leaf_index);
  std::shared_ptr<Block> block = CopyBlock(directory.block->bytes);
  Store<Location>(block->bytes + leaf_index % kMapFanout * sizeof(Location), location);
  directory.block = std::move(block);
  directory.is_dirty = true;
  return previous_location;
}

// The key names the content, so a reader that races with a write cannot cache a stale leaf as the current
// one.
BlockCache::Key PageMap::GetCacheKey(Location location) const {
  return {cache_namespace_id_, uint64_t{location.slot} << 32 | location.checksum};
}

MapLeaves PageMap::ReadLeaves(uint32_t leaf_index, ReadErrorPolicy policy) {
  MapLeaves leaves;
  while (leaves.blocks[kImageLayer] == nullptr || leaves.blocks[kDeltaLayer] == nullptr) {
    LocateLeaves(leaf_index, policy, leaves);
    for (const MapLayer layer : kLayers) {
      absl::StatusOr<BlockPointer> leaf = ReadLeaf(layer, leaf_index, leaves.locations[layer], policy);
      leaves.has_read_error = leaves.has_read_error || !leaf.ok();
      leaves.blocks[layer] = leaf.ok() ? *std::move(leaf) : MakeLostMapBlock(leaf_index, page_id_limit_);
    }
  }
  return leaves;
}

// The peer's page does not suffice: that peer may be about to discard its own block, on the strength of a
// page from this node. The header is written first, so that it is no bad sector itself.
absl::StatusOr<MapLeaves> PageMap::RereadOrDiscardLeaves(uint32_t leaf_index) {
  // If reads fail at random, each round is passed with a probability of at most 1/4.
  constexpr int kConfirmationCount = 12;
  TUSKER_RETURN_IF_ERROR(file_.WriteHeader(volume_id_));
  for (int count = 0; count < kConfirmationCount; ++count) {
    MapLeaves leaves = ReadLeaves(leaf_index);
    if (!leaves.has_read_error || !file_.IsHeaderIntact(volume_id_)) return leaves;
  }
  CountRarePath("map_block_unreadable");
  return ReadLeaves(leaf_index, ReadErrorPolicy::kDiscardBlock);
}

absl::StatusOr<BlockPointer> PageMap::ReadLeaf(MapLayer layer, uint32_t leaf_index, Location location,
                                               ReadErrorPolicy policy) {
  if (location.slot == Location::kNoSlot) return GetZeroBlock();
  if (location.slot == Location::kLostSlot) return MakeLostMapBlock(leaf_index, page_id_limit_);
  BlockCache& cache = file_.GetResources().cache;
  if (BlockPointer leaf = cache.Find(GetCacheKey(location))) return leaf;
  if (BlockPointer leaf = file_.ReadVerifiedBlock(kLeafKinds[layer], leaf_index, location)) {
    cache.Insert(GetCacheKey(location), leaf, BlockCache::kProtected);
    return leaf;
  }
  const std::lock_guard lock(mutex_);
  // A checkpoint may have reused the slot.
  if (GetLocation(*directories_[layer][leaf_index / kMapFanout].block, leaf_index) != location)
    return nullptr;
  if (policy == ReadErrorPolicy::kKeepBlock) return absl::DataLossError("the map leaf is unreadable");
  CountRarePath("map_leaf_damaged");
  LogWarning("map leaf {} of volume {} is damaged", leaf_index, volume_id_);
  SetLeafLocation(layer, leaf_index, kLostLocation);
  return nullptr;
}

Location PageMap::GetDirectoryLocation(MapLayer layer, uint32_t index) {
  const std::lock_guard lock(mutex_);
  return index < directories_[layer].size() ? directories_[layer][index].location : Location();
}

bool PageMap::IsLeafIntact(uint32_t leaf_index) {
  const auto is_intact = [&](BlockKind kind, uint32_t index, absl::FunctionRef<Location()> locate) {
    Location location = locate();
    while (location.HasSlot() && file_.ReadVerifiedBlock(kind, index, location) == nullptr) {
      // A checkpoint may have reused the slot.
      const Location previous_location = std::exchange(location, locate());
      if (location == previous_location) return false;
    }
    return location.slot != Location::kLostSlot;
  };
  const MapLeaves leaves = ReadLeaves(leaf_index);
  const uint32_t directory_index = leaf_index / kMapFanout;
  return !leaves.has_read_error && std::ranges::all_of(kLayers, [&](MapLayer layer) {
    return FindMaxLsn(*leaves.blocks[layer]) != kLostLsn &&
           is_intact(kDirectoryKinds[layer], directory_index,
                     [&] { return GetDirectoryLocation(layer, directory_index); }) &&
           is_intact(kLeafKinds[layer], leaf_index, [&] { return GetLeafLocations(leaf_index)[layer]; });
  });
}

absl::Status PageMap::WriteLeaves(uint32_t leaf_index, const std::array<BlockPointer, 2>& blocks) {
  std::array<Location, 2> locations;
  std::vector<BlockPointer> stored_blocks;
  for (const MapLayer layer : kLayers) {
    if (blocks[layer] != nullptr) locations[layer].lsn = FindMaxLsn(*blocks[layer]);
    if (locations[layer].lsn != 0) stored_blocks.push_back(blocks[layer]);
  }
  TUSKER_ASSIGN_OR_RETURN(const std::vector<uint32_t> slots, file_.WriteBlocks(stored_blocks));
  BlockCache& cache = file_.GetResources().cache;
  auto slot = slots.begin();
  for (const MapLayer layer : kLayers) {
    if (locations[layer].lsn == 0) continue;
    locations[layer].slot = *slot++;
    locations[layer].checksum =
        file_.ComputeBlockChecksum(kLeafKinds[layer], leaf_index, blocks[layer]->GetView());
    cache.Insert(GetCacheKey(locations[layer]), blocks[layer], BlockCache::kProtected);
  }

  std::array<Location, 2> previous_locations;
  std::unique_lock lock = LoadDirectories(leaf_index);
  for (const MapLayer layer : kLayers) {
    if (blocks[layer] != nullptr)
      previous_locations[layer] = SetLeafLocation(layer, leaf_index, locations[layer]);
  }
  lock.unlock();
  for (const Location& location : previous_locations) {
    if (!location.HasSlot()) continue;
    cache.Erase(GetCacheKey(location));
    file_.SupersedeSlots({&location.slot, 1});
  }
  return absl::OkStatus();
}

bool PageMap::HasUnflushedChanges() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(directories_, [](const std::vector<Directory>& directories) {
    return std::ranges::any_of(directories, &Directory::is_dirty);
  });
}

absl::Status PageMap::Flush(StoreRoot& root) {
  std::vector<std::pair<MapLayer, uint32_t>> positions;
  std::vector<BlockPointer> blocks;
  std::unique_lock lock(mutex_);
  for (const MapLayer layer : kLayers) {
    for (uint32_t index = 0; index < directories_[layer].size(); ++index) {
      if (!directories_[layer][index].is_dirty) continue;
      positions.emplace_back(layer, index);
      blocks.push_back(directories_[layer][index].block);
    }
  }
  lock.unlock();
  TUSKER_ASSIGN_OR_RETURN(const std::vector<uint32_t> slots, file_.WriteBlocks(blocks));

  lock.lock();
  for (size_t position = 0; position < positions.size(); ++position) {
    const auto [layer, index] = positions[position];
    Directory& directory = directories_[layer][index];
    if (directory.location.HasSlot()) file_.SupersedeSlots({&directory.location.slot, 1});
    directory.location = {
        .slot = slots[position],
        .checksum = file_.ComputeBlockChecksum(kDirectoryKinds[layer], index, blocks[position]->GetView())};
    // A reader that found a damaged leaf may have changed the directory during the write.
    directory.is_dirty = directory.block != blocks[position];
  }
  root.page_id_limit = page_id_limit_;
  for (const MapLayer layer : kLayers) {
    std::vector<Location>& locations = layer == kImageLayer ? root.image_directories : root.delta_directories;
    locations.clear();
    for (const Directory& directory : directories_[layer]) locations.push_back(directory.location);
  }
  return absl::OkStatus();
}

absl::Status PageMap::RewriteDamagedBlocks() {
  const auto is_damaged = [&](BlockKind kind, uint32_t index, Location location) {
    return location.HasSlot() && file_.ReadVerifiedBlock(kind, index, location) == nullptr;
  };
  for (const MapLayer layer : kLayers) {
    for (uint32_t index = 0; index * kMapFanout < GetLeafLimit(); ++index) {
      std::unique_lock lock = LoadDirectories(index * kMapFanout);
      const Location location = directories_[layer][index].location;
      lock.unlock();
      if (!is_damaged(kDirectoryKinds[layer], index, location)) continue;
      lock.lock();
      if (directories_[layer][index].block != nullptr) directories_[layer][index].is_dirty = true;
    }
    for (uint32_t leaf_index = 0; leaf_index < GetLeafLimit(); ++leaf_index) {
      if (!is_damaged(kLeafKinds[layer], leaf_index, GetLeafLocations(leaf_index)[layer])) continue;
      const MapLeaves leaves = ReadLeaves(leaf_index);
      if (!leaves.has_read_error) TUSKER_RETURN_IF_ERROR(WriteLeaves(leaf_index, leaves.blocks));
    }
  }
  return absl::OkStatus();
}

bool PageMap::CollectSlots(SlotAllocator& slots) {
  bool is_complete = true;
  for (uint32_t leaf_index = 0; leaf_index < GetLeafLimit(); ++leaf_index) {
    const MapLeaves leaves = ReadLeaves(leaf_index);
    is_complete = is_complete && !leaves.has_read_error;
    if (std::ranges::none_of(leaves.locations, &Location::HasSlot)) continue;
    for (const uint32_t slot : leaves.ListSlots()) slots.MarkReferenced(slot);
    for (const Location& location : leaves.locations) {
      if (location.HasSlot()) slots.MarkReferenced(location.slot);
    }
  }
  const std::lock_guard lock(mutex_);
  for (const std::vector<Directory>& directories : directories_) {
    for (const Directory& directory : directories) {
      if (directory.location.HasSlot()) slots.MarkReferenced(directory.location.slot);
    }
  }
  return is_complete;
}

}  // namespace tusker::storage
