#include "storage/pages/page_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "io/parallel.h"
#include "storage/format/data_directory.h"

namespace tusker::storage {
namespace {

using page::kPageBytes;

constexpr Location kLostLocation{.lsn = ~Lsn{0}, .slot = Location::kLostSlot};
constexpr size_t kWriteConcurrency = 8;
constexpr uint64_t kPreallocationStepBytes = 16 * kMiB;
constexpr uint64_t kMinPreallocatedFileBytes = 4 * kPreallocationStepBytes;
constexpr uint64_t kDeletionStepBytes = 4 * kMiB;
constexpr int64_t kDeletionPauseNs = 2 * kMillisecond;
static_assert(sizeof(Location) == 16);

Location GetEntry(const Block& map_block, size_t index) {
  return Load<Location>(map_block.bytes + index * sizeof(Location));
}

void SetEntry(Block& map_block, size_t index, Location location) {
  Store<Location>(map_block.bytes + index * sizeof(Location), location);
}

}  // namespace

PageStore::PageStore(StoreResources& resources, VolumeId volume_id, uint64_t lineage_id, StoreRoot root)
    : resources_(resources),
      volume_id_(volume_id),
      lineage_id_(lineage_id),
      store_id_(resources.cache.AllocateStoreId()),
      root_(std::move(root)) {}

absl::StatusOr<BlockPointer> PageStore::Read(page::PageId page_id, CachePolicy policy) {
  if (page_id >= root_.page_id_limit) return GetZeroBlock();
  const BlockCache::Key key = GetCacheKey(Level::kPage, page_id);
  if (policy != CachePolicy::kBypass) {
    if (BlockPointer block = resources_.cache.Find(key)) return block;
  }
  const UseGuard guard(*this);
  if (absl::Status status = Load(); !status.ok()) return status;

  const auto find_location = [&] { return GetEntry(*GetLeaf(page_id / kFanout), page_id % kFanout); };
  for (Location location = find_location(); location.slot != Location::kNoSlot;) {
    BlockPointer block = ReadBlock(Level::kPage, page_id, location);
    const Location current_location = find_location();
    if (!current_location.IsSameBlock(location)) {
      CountRarePath("page_moved_during_read");
      location = current_location;
      continue;
    }
    if (block == nullptr) {
      resources_.cache.Erase(key);
      return absl::DataLossError(fmt::format("page {} of volume {} is damaged", page_id, volume_id_));
    }
    if (policy == CachePolicy::kFill) resources_.cache.Insert(key, block, BlockCache::kProbationary);
    return block;
  }
  return GetZeroBlock();
}

absl::StatusOr<std::vector<page::PageId>> PageStore::ListPagesAfter(Lsn lsn, uint64_t first_page_id,
                                                                    size_t max_count) {
  std::vector<page::PageId> page_ids;
  if (first_page_id >= root_.page_id_limit) return page_ids;
  const UseGuard guard(*this);
  if (absl::Status status = Load(); !status.ok()) return status;
  for (uint32_t leaf_index = first_page_id / kFanout; leaf_index < GetLeafLimit(); ++leaf_index) {
    if (GetLeafLocation(leaf_index).lsn <= lsn) continue;
    const BlockPointer leaf = GetLeaf(leaf_index);
    for (size_t index = 0; index < kFanout; ++index) {
      const page::PageId page_id = leaf_index * kFanout + index;
      if (page_id < first_page_id || GetEntry(*leaf, index).lsn <= lsn) continue;
      page_ids.push_back(page_id);
      if (page_ids.size() == max_count) return page_ids;
    }
  }
  return page_ids;
}

absl::Status PageStore::Write(std::span<const PageImage> images, CachePolicy policy) {
  const UseGuard guard(*this);
  if (absl::Status status = PrepareForWriting(); !status.ok()) return status;
  if (static_cast<int64_t>(dirty_leaves_.size()) >= resources_.max_dirty_map_blocks) {
    if (absl::Status status = WriteDirtyLeaves(); !status.ok()) return status;
  }
  std::vector<const Block*> blocks;
  for (const PageImage& image : images) {
    root_.page_id_limit = std::max(root_.page_id_limit, uint64_t{image.page_id} + 1);
    GetDirtyLeaf(image.page_id / kFanout);
    if (page::GetPageLsn(image.block->bytes) != 0) blocks.push_back(image.block.get());
  }
  const auto slots = WriteBlocks(blocks);
  if (!slots.ok()) return slots.status();

  auto slot = slots->begin();
  for (const PageImage& image : images) {
    Location location{.lsn = page::GetPageLsn(image.block->bytes)};
    if (location.lsn != 0) {
      location.slot = *slot++;
      location.checksum = tusker::Load<uint32_t>(image.block->bytes + page::kChecksumOffset);
    }
    const uint32_t leaf_index = image.page_id / kFanout;
    Block& leaf = *dirty_leaves_.at(leaf_index);
    Supersede(GetEntry(leaf, image.page_id % kFanout));
    SetEntry(leaf, image.page_id % kFanout, location);
    Location leaf_location = GetLeafLocation(leaf_index);
    leaf_location.lsn = std::max(leaf_location.lsn, location.lsn);
    SetLeafLocation(leaf_index, leaf_location);

    const BlockCache::Key key = GetCacheKey(Level::kPage, image.page_id);
    const bool is_cached = policy == CachePolicy::kFill && location.HasSlot();
    is_cached ? resources_.cache.Insert(key, image.block, BlockCache::kProtected)
              : resources_.cache.Erase(key);
  }
  return absl::OkStatus();
}

absl::StatusOr<StoreRoot> PageStore::Flush() {
  if (!HasUnflushedChanges()) return root_;
  const UseGuard guard(*this);
  absl::Status status = PrepareForWriting();
  if (status.ok()) status = WriteDirtyLeaves();
  if (status.ok()) status = WriteDirtyDirectories();
  if (!status.ok()) return status;
  // The kernel may have dropped the data, so not even a full disk makes a failed sync worth retrying.
  if (status = file_->Sync(); !status.ok()) return absl::InternalError("fsync failed: " + status.ToString());
  is_sync_needed_ = false;
  root_.block_count = allocator_->GetUsedCount() - superseded_slots_.size();
  return root_;
}

void PageStore::FreeSupersededSlots() {
  for (const uint32_t slot : superseded_slots_) allocator_->Free(slot);
  superseded_slots_ = {};
  write_buffer_ = {};
}

absl::Status PageStore::VerifyMap() {
  if (root_.page_id_limit == 0) return absl::OkStatus();
  const UseGuard guard(*this);
  if (absl::Status status = PrepareForWriting(); !status.ok()) return status;
  if (absl::Status status = WriteFileHeader(); !status.ok()) return status;
  for (uint32_t index = 0; index < root_.directories.size(); ++index) {
    const Location location = root_.directories[index];
    if (location.HasSlot() && ReadBlock(Level::kDirectory, index, location) == nullptr) {
      dirty_directories_.insert(index);
    }
  }
  for (uint32_t leaf_index = 0; leaf_index < GetLeafLimit(); ++leaf_index) {
    const Location location = GetLeafLocation(leaf_index);
    if (location.HasSlot() && ReadBlock(Level::kLeaf, leaf_index, location) == nullptr)
      GetDirtyLeaf(leaf_index);
  }
  return absl::OkStatus();
}

void PageStore::Unload() {
  if (user_count_ > 0 || HasUnflushedChanges() || !superseded_slots_.empty()) return;
  file_ = nullptr;
  directories_ = {};
  allocator_.reset();
  write_buffer_ = {};
}

void PageStore::DeleteFile() {
  if (std::exchange(is_deleted_, true)) return;
  while (user_count_ > 0) {
    if (!resources_.fibers.Sleep(kDeletionPauseNs)) return;
  }
  file_ = nullptr;
  const std::string path = resources_.directory + "/" + GetPageFileName(volume_id_);
  // Freeing gigabytes at once can stall the disk, and with it the commits of every other volume.
  if (auto file = resources_.disk.Open(path, {}); file.ok()) {
    for (uint64_t size_bytes = (*file)->GetSize().value_or(0); size_bytes > kDeletionStepBytes;) {
      size_bytes -= kDeletionStepBytes;
      const int64_t start_ns = resources_.fibers.GetNowNs();
      if (!(*file)->Truncate(size_bytes).ok()) break;
      if (!resources_.fibers.Sleep(std::max(kDeletionPauseNs, resources_.fibers.GetNowNs() - start_ns)))
        break;
    }
  }
  resources_.disk.Remove(path).IgnoreError();
}

absl::Status PageStore::Load() {
  if (is_deleted_) return absl::CancelledError("the volume was deleted");
  if (file_ != nullptr && directories_.size() == root_.directories.size()) return absl::OkStatus();
  std::lock_guard lock(load_mutex_);
  if (file_ != nullptr) return absl::OkStatus();
  auto file = resources_.disk.Open(resources_.directory + "/" + GetPageFileName(volume_id_),
                                   {.create = true, .direct = true});
  if (!file.ok()) return file.status();
  file_ = *std::move(file);
  std::vector<std::shared_ptr<Block>> directories(root_.directories.size());
  for (uint32_t index = 0; index < directories.size(); ++index) {
    if (root_.directories[index].slot == Location::kNoSlot) continue;
    directories[index] = ReadBlock(Level::kDirectory, index, root_.directories[index]);
    if (directories[index] != nullptr) continue;
    CountRarePath("map_directory_damaged");
    LogWarning("map directory {} of volume {} is damaged", index, volume_id_);
    directories[index] = MakeLostMapBlock(Level::kDirectory, index);
    dirty_directories_.insert(index);
  }
  directories_ = std::move(directories);
  return absl::OkStatus();
}

absl::Status PageStore::PrepareForWriting() {
  absl::Status status = Load();
  if (allocator_.has_value()) return status;
  // A file that has been flushed before already has its header and a durable name.
  if (status.ok() && root_.block_count == 0) status = WriteFileHeader();
  if (!status.ok()) return status;

  SlotAllocator allocator;
  const auto mark_used = [&](Location location) {
    if (location.HasSlot()) allocator.MarkUsed(location.slot);
  };
  for (const Location& location : root_.directories) mark_used(location);
  for (uint32_t leaf_index = 0; leaf_index < GetLeafLimit(); ++leaf_index) {
    if (!GetLeafLocation(leaf_index).HasSlot()) continue;
    mark_used(GetLeafLocation(leaf_index));
    const BlockPointer leaf = GetLeaf(leaf_index);
    for (size_t index = 0; index < kFanout; ++index) mark_used(GetEntry(*leaf, index));
  }
  allocator_ = std::move(allocator);
  return absl::OkStatus();
}

absl::Status PageStore::WriteFileHeader() {
  PageFileHeader header{.volume_id = volume_id_, .lineage_id = lineage_id_};
  header.checksum = header.ComputeChecksum();
  const io::AlignedBuffer buffer(kPageBytes);
  std::memset(buffer.data(), 0, kPageBytes);
  Store<PageFileHeader>(buffer.data(), header);
  const absl::Status status = file_->Write(0, {buffer.data(), kPageBytes});
  return status.ok() ? resources_.disk.SyncDirectory(resources_.directory) : status;
}

BlockCache::Key PageStore::GetCacheKey(Level level, uint32_t index) const {
  return {store_id_, static_cast<uint64_t>(level) << 32 | index};
}

uint32_t PageStore::ComputeBlockChecksum(Level level, uint32_t index, const char* bytes) const {
  if (level == Level::kPage) return page::ComputePageChecksum(bytes, lineage_id_, index);
  return ComputeChecksum({bytes, kPageBytes}, lineage_id_ ^ HashInteger(GetCacheKey(level, index).block_id));
}

std::shared_ptr<Block> PageStore::ReadBlock(Level level, uint32_t index, Location location) {
  if (!location.HasSlot()) return nullptr;
  std::vector<io::AlignedBuffer>& buffers = resources_.read_buffers;
  io::AlignedBuffer buffer = buffers.empty() ? io::AlignedBuffer(kPageBytes) : std::move(buffers.back());
  if (!buffers.empty()) buffers.pop_back();
  ++resources_.read_block_count;
  const auto read_bytes = file_->Read(uint64_t{location.slot} * kPageBytes, {buffer.data(), kPageBytes});
  const char* bytes = buffer.data();
  const bool is_intact =
      read_bytes.value_or(0) == kPageBytes &&
      ComputeBlockChecksum(level, index, bytes) == location.checksum &&
      (level != Level::kPage || tusker::Load<uint32_t>(bytes + page::kChecksumOffset) == location.checksum);
  std::shared_ptr<Block> block = is_intact ? CopyBlock(bytes) : nullptr;
  buffers.push_back(std::move(buffer));
  return block;
}

absl::StatusOr<std::vector<uint32_t>> PageStore::WriteBlocks(std::span<const Block* const> blocks) {
  if (write_buffer_.size() < blocks.size() * kPageBytes) {
    write_buffer_ = io::AlignedBuffer(blocks.size() * kPageBytes);
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    std::memcpy(write_buffer_.data() + index * kPageBytes, blocks[index]->bytes, kPageBytes);
  }
  std::vector<uint32_t> slots;
  std::vector<std::pair<size_t, SlotAllocator::Run>> runs;  // With the index of each one's first block.
  while (slots.size() < blocks.size()) {
    const SlotAllocator::Run run = allocator_->Allocate(blocks.size() - slots.size());
    runs.emplace_back(slots.size(), run);
    for (uint32_t index = 0; index < run.slot_count; ++index) slots.push_back(run.first_slot + index);
  }

  Preallocate();
  absl::Status status;
  is_sync_needed_ = true;
  io::ForEachConcurrently(runs.size(), kWriteConcurrency, [&](size_t run_index) {
    const auto& [first_index, run] = runs[run_index];
    const absl::Status result =
        file_->Write(uint64_t{run.first_slot} * kPageBytes,
                     {write_buffer_.data() + first_index * kPageBytes, run.slot_count * kPageBytes});
    if (!result.ok() && (status.ok() || absl::IsResourceExhausted(status))) status = result;
  });
  if (!status.ok()) {
    for (const uint32_t slot : slots) allocator_->Free(slot);
    return status;
  }
  resources_.written_block_count += blocks.size();
  return slots;
}

// A direct write that extends a file locks out its reads for as long as it takes. It is only an optimization,
// so a failure is left for the write to report.
void PageStore::Preallocate() {
  const uint64_t needed_bytes = allocator_->GetSlotLimit() * kPageBytes;
  if (needed_bytes < kMinPreallocatedFileBytes) return;
  const uint64_t file_bytes = file_->GetSize().value_or(needed_bytes);
  if (file_bytes >= needed_bytes) return;
  file_->Allocate(file_bytes, needed_bytes - file_bytes + kPreallocationStepBytes).IgnoreError();
}

// The pages under a damaged map block count as damaged, and are fetched from a peer.
std::shared_ptr<Block> PageStore::MakeLostMapBlock(Level level, uint32_t index) const {
  const uint64_t child_limit = level == Level::kLeaf ? root_.page_id_limit : GetLeafLimit();
  std::shared_ptr<Block> block = CopyBlock(GetZeroBlock()->bytes);
  for (size_t child = 0; child < kFanout && uint64_t{index} * kFanout + child < child_limit; ++child) {
    SetEntry(*block, child, kLostLocation);
  }
  return block;
}

Location PageStore::GetLeafLocation(uint32_t leaf_index) const {
  const size_t index = leaf_index / kFanout;
  if (index >= directories_.size() || directories_[index] == nullptr) return {};
  return GetEntry(*directories_[index], leaf_index % kFanout);
}

void PageStore::SetLeafLocation(uint32_t leaf_index, Location location) {
  const size_t index = leaf_index / kFanout;
  if (index >= directories_.size()) {
    directories_.resize(index + 1);
    root_.directories.resize(index + 1);
  }
  if (directories_[index] == nullptr) directories_[index] = CopyBlock(GetZeroBlock()->bytes);
  SetEntry(*directories_[index], leaf_index % kFanout, location);
  dirty_directories_.insert(index);
}

BlockPointer PageStore::GetLeaf(uint32_t leaf_index) {
  const BlockCache::Key key = GetCacheKey(Level::kLeaf, leaf_index);
  while (true) {
    if (const auto dirty = dirty_leaves_.find(leaf_index); dirty != dirty_leaves_.end()) return dirty->second;
    const Location location = GetLeafLocation(leaf_index);
    if (location.slot == Location::kNoSlot) return GetZeroBlock();
    if (location.slot == Location::kLostSlot) return MakeLostMapBlock(Level::kLeaf, leaf_index);
    if (BlockPointer leaf = resources_.cache.Find(key)) return leaf;

    BlockPointer leaf = ReadBlock(Level::kLeaf, leaf_index, location);
    if (dirty_leaves_.contains(leaf_index) || !GetLeafLocation(leaf_index).IsSameBlock(location)) continue;
    if (leaf != nullptr) {
      resources_.cache.Insert(key, leaf, BlockCache::kProtected);
      return leaf;
    }
    CountRarePath("map_leaf_damaged");
    LogWarning("map leaf {} of volume {} is damaged", leaf_index, volume_id_);
    SetLeafLocation(leaf_index, kLostLocation);
  }
}

Block& PageStore::GetDirtyLeaf(uint32_t leaf_index) {
  if (!dirty_leaves_.contains(leaf_index)) {
    std::shared_ptr<Block> leaf = CopyBlock(GetLeaf(leaf_index)->bytes);
    dirty_leaves_.emplace(leaf_index, std::move(leaf));
    SetLeafLocation(leaf_index, GetLeafLocation(leaf_index));  // Marks the directory as dirty.
  }
  return *dirty_leaves_.at(leaf_index);
}

absl::Status PageStore::WriteDirtyLeaves() {
  std::vector<const Block*> blocks;
  for (const auto& [leaf_index, leaf] : dirty_leaves_) blocks.push_back(leaf.get());
  const auto slots = WriteBlocks(blocks);
  if (!slots.ok()) return slots.status();
  auto slot = slots->begin();
  for (auto& [leaf_index, leaf] : dirty_leaves_) {
    Location location{.slot = *slot++,
                      .checksum = ComputeBlockChecksum(Level::kLeaf, leaf_index, leaf->bytes)};
    for (size_t index = 0; index < kFanout; ++index) {
      location.lsn = std::max(location.lsn, GetEntry(*leaf, index).lsn);
    }
    Supersede(GetLeafLocation(leaf_index));
    SetLeafLocation(leaf_index, location);
    resources_.cache.Insert(GetCacheKey(Level::kLeaf, leaf_index), std::move(leaf), BlockCache::kProtected);
  }
  dirty_leaves_.clear();
  return absl::OkStatus();
}

absl::Status PageStore::WriteDirtyDirectories() {
  // A reader that finds a damaged leaf can change a directory during the write, so the checksums are taken
  // now.
  const absl::btree_set<uint32_t> indexes = std::exchange(dirty_directories_, {});
  std::vector<const Block*> blocks;
  std::vector<uint32_t> checksums;
  for (const uint32_t index : indexes) {
    blocks.push_back(directories_[index].get());
    checksums.push_back(ComputeBlockChecksum(Level::kDirectory, index, blocks.back()->bytes));
  }
  const auto slots = WriteBlocks(blocks);
  if (!slots.ok()) {
    dirty_directories_.insert(indexes.begin(), indexes.end());
    return slots.status();
  }
  size_t position = 0;
  for (const uint32_t index : indexes) {
    Supersede(root_.directories[index]);
    root_.directories[index] = {.slot = (*slots)[position], .checksum = checksums[position]};
    ++position;
  }
  return absl::OkStatus();
}

void PageStore::Supersede(Location location) {
  if (location.HasSlot()) superseded_slots_.push_back(location.slot);
}

}  // namespace tusker::storage
