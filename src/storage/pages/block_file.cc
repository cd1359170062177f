#include "storage/pages/block_file.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/status.h"
#include "io/parallel.h"

namespace tusker::storage {
namespace {

using page::kPageBytes;

constexpr size_t kMaxConcurrentTransfers = 8;
constexpr uint64_t kPreallocationStepBytes = 16 * kMiB;
constexpr uint64_t kMinPreallocatedFileBytes = 4 * kPreallocationStepBytes;
// Smaller holes would fragment the file for little gain. Larger ones lock out its reads for milliseconds.
constexpr uint32_t kMinHoleSlots = 8;
constexpr uint32_t kMaxHoleSlots = 512;

// Calls `transfer(first_index, count)` for each run of consecutive slots, several at once.
void TransferRuns(std::span<const uint32_t> slots, absl::FunctionRef<void(size_t, size_t)> transfer) {
  std::vector<size_t> bounds;
  for (size_t index = 0; index < slots.size(); ++index) {
    if (index == 0 || slots[index] != slots[index - 1] + 1) bounds.push_back(index);
  }
  if (bounds.size() == 1) return transfer(0, slots.size());
  bounds.push_back(slots.size());
  io::ForEachConcurrently(bounds.size() - 1, kMaxConcurrentTransfers,
                          [&](size_t run) { transfer(bounds[run], bounds[run + 1] - bounds[run]); });
}

}  // namespace

BlockFile::BlockFile(StoreResources& resources, std::unique_ptr<io::File> file, uint64_t lineage_id,
                     const StoreRoot& root)
    : resources_(resources),
      file_(std::move(file)),
      lineage_id_(lineage_id),
      bitmap_blocks_(root.bitmap_blocks),
      reclaimable_slot_count_(root.reclaimable_slot_count) {}

uint32_t BlockFile::ComputeBlockChecksum(BlockKind kind, uint32_t index, std::string_view bytes) const {
  return ComputeChecksum(bytes, lineage_id_ ^ HashInteger(static_cast<uint64_t>(kind) << 32 | index));
}

std::vector<BlockPointer> BlockFile::ReadBlocks(std::span<const uint32_t> slots) {
  std::vector<BlockPointer> blocks(slots.size());
  TransferRuns(slots, [&](size_t first_index, size_t count) {
    const auto buffer = std::make_shared<io::AlignedBuffer>(count * kPageBytes);
    resources_.CountRead(buffer->size());
    const size_t read_bytes =
        file_->Read(uint64_t{slots[first_index]} * kPageBytes, {buffer->data(), buffer->size()}).value_or(0);
    for (size_t index = 0; index < read_bytes / kPageBytes; ++index)
      blocks[first_index + index] = {buffer, reinterpret_cast<const Block*>(buffer->data()) + index};
  });
  return blocks;
}

BlockPointer BlockFile::ReadVerifiedBlock(BlockKind kind, uint32_t index, Location location) {
  if (!location.HasSlot()) return nullptr;
  const BlockPointer block = ReadBlocks({&location.slot, 1}).front();
  const bool is_intact =
      block != nullptr && ComputeBlockChecksum(kind, index, block->GetView()) == location.checksum;
  return is_intact ? block : nullptr;
}

io::AlignedBuffer BlockFile::EncodeHeader(VolumeId volume_id) const {
  PageFileHeader header{.volume_id = volume_id, .lineage_id = lineage_id_};
  header.checksum = header.ComputeChecksum();
  io::AlignedBuffer buffer(kPageBytes);
  std::memset(buffer.data(), 0, kPageBytes);
  Store<PageFileHeader>(buffer.data(), header);
  return buffer;
}

absl::Status BlockFile::WriteHeader(VolumeId volume_id) {
  const io::AlignedBuffer buffer = EncodeHeader(volume_id);
  TUSKER_RETURN_IF_ERROR(file_->Write(0, {buffer.data(), kPageBytes}));
  return resources_.disk.SyncDirectory(resources_.directory);
}

bool BlockFile::IsHeaderIntact(VolumeId volume_id) {
  const BlockPointer block = ReadBlocks(std::array{uint32_t{0}}).front();
  return block != nullptr && std::memcmp(block->bytes, EncodeHeader(volume_id).data(), kPageBytes) == 0;
}

bool BlockFile::LoadFreeSpace() {
  std::unique_lock lock(mutex_);
  if (allocator_.has_value()) return true;
  const std::vector<Location> locations = bitmap_blocks_;
  lock.unlock();
  SlotAllocator allocator;
  bool is_intact = !locations.empty();
  io::ForEachConcurrently(locations.size(), kMaxConcurrentTransfers, [&](size_t index) {
    const BlockPointer block = ReadVerifiedBlock(BlockKind::kBitmap, index, locations[index]);
    is_intact = is_intact && block != nullptr;
    if (is_intact) allocator.LoadBitmapBlock(index, *block);
  });
  lock.lock();
  if (is_intact) allocator_ = std::move(allocator);
  return is_intact;
}

absl::Status BlockFile::RebuildFreeSpace(SlotAllocator map_slots, bool is_complete) {
  TUSKER_ASSIGN_OR_RETURN(const uint64_t file_bytes, file_->GetSize());
  const std::lock_guard lock(mutex_);
  if (!allocator_.has_value()) {
    for (uint32_t slot = 0; !is_complete && slot < file_bytes / kPageBytes; ++slot)
      map_slots.MarkReferenced(slot);
    // The slots of the damaged bitmap may be overwritten at once: no root can use what is left of it.
    if (!bitmap_blocks_.empty()) CountRarePath("free_space_damaged");
    bitmap_blocks_.clear();
    allocator_ = std::move(map_slots);
    return absl::OkStatus();
  }
  if (!is_complete) return absl::OkStatus();
  // Rewriting the bitmap, a 65,536th of the file, is as cheap as verifying it.
  for (uint32_t index = 0; index < bitmap_blocks_.size(); ++index) {
    map_slots.MarkReferenced(bitmap_blocks_[index].slot);
    allocator_->GetDirtyBitmapBlocks().insert(index);
  }
  // This frees the slots under map blocks that were lost.
  if (allocator_->Reconcile(map_slots) > 0) CountRarePath("free_space_damaged");
  return absl::OkStatus();
}

absl::StatusOr<std::vector<uint32_t>> BlockFile::WriteBlocks(std::span<const BlockPointer> blocks) {
  std::vector<uint32_t> slots;
  std::unique_lock lock(mutex_);
  const uint64_t old_slot_limit = allocator_->GetSlotLimit();
  while (slots.size() < blocks.size()) {
    const SlotAllocator::Run run = allocator_->Allocate(blocks.size() - slots.size());
    for (uint32_t index = 0; index < run.slot_count; ++index) slots.push_back(run.first_slot + index);
  }
  const uint64_t slot_limit = allocator_->GetSlotLimit();
  const uint64_t reused_count = slots.size() - (slot_limit - old_slot_limit);
  reclaimable_slot_count_ -= std::min(reclaimable_slot_count_, reused_count);
  lock.unlock();

  if (slot_limit > old_slot_limit) Preallocate(slot_limit * kPageBytes);
  if (absl::Status status = WriteSlots(slots, blocks); !status.ok()) {
    FreeSlots(slots);
    return status;
  }
  return slots;
}

// A direct write that extends a file locks out its reads for as long as it takes. It is only an optimization,
// so a failure is left for the write to report.
void BlockFile::Preallocate(uint64_t needed_bytes) {
  if (needed_bytes < kMinPreallocatedFileBytes) return;
  const uint64_t file_bytes = file_->GetSize().value_or(needed_bytes);
  if (file_bytes >= needed_bytes) return;
  file_->Allocate(file_bytes, needed_bytes - file_bytes + kPreallocationStepBytes).IgnoreError();
}

absl::Status BlockFile::WriteSlots(std::span<const uint32_t> slots, std::span<const BlockPointer> blocks) {
  absl::Status status;
  TransferRuns(slots, [&](size_t first_index, size_t count) {
    const io::AlignedBuffer buffer(count * kPageBytes);
    for (size_t index = 0; index < count; ++index)
      std::memcpy(buffer.data() + index * kPageBytes, blocks[first_index + index]->bytes, kPageBytes);
    const absl::Status result =
        file_->Write(uint64_t{slots[first_index]} * kPageBytes, {buffer.data(), buffer.size()});
    if (result.ok()) resources_.CountWrite(buffer.size());
    // A full disk must not hide an error that stops the node.
    if (!result.ok() && (status.ok() || absl::IsResourceExhausted(status))) status = result;
  });
  return status;
}

void BlockFile::FreeSlots(std::span<const uint32_t> slots) {
  const std::lock_guard lock(mutex_);
  for (const uint32_t slot : slots) allocator_->Free(slot);
}

void BlockFile::SupersedeSlots(std::span<const uint32_t> slots) {
  const std::lock_guard lock(mutex_);
  for (const uint32_t slot : slots) allocator_->Supersede(slot);
}

void BlockFile::FreeSupersededSlots() {
  const std::lock_guard lock(mutex_);
  if (allocator_.has_value()) reclaimable_slot_count_ += allocator_->FreeSupersededSlots();
}

std::pair<std::vector<uint32_t>, std::vector<BlockPointer>> BlockFile::RelocateBitmapBlocks() {
  const std::lock_guard lock(mutex_);
  absl::btree_set<uint32_t>& dirty_indexes = allocator_->GetDirtyBitmapBlocks();
  // The bitmap covers its own slots, so a move can change further blocks. Each one moves only once.
  absl::btree_set<uint32_t> moved_indexes;
  while (moved_indexes.size() < dirty_indexes.size()) {
    for (; bitmap_blocks_.size() <= *dirty_indexes.rbegin(); bitmap_blocks_.emplace_back())
      dirty_indexes.insert(bitmap_blocks_.size());
    for (const uint32_t index : std::vector(dirty_indexes.begin(), dirty_indexes.end())) {
      if (!moved_indexes.insert(index).second) continue;
      if (bitmap_blocks_[index].HasSlot()) allocator_->Supersede(bitmap_blocks_[index].slot);
      bitmap_blocks_[index].slot = allocator_->Allocate(1).first_slot;
    }
  }
  std::vector<uint32_t> slots;
  std::vector<BlockPointer> blocks;
  for (const uint32_t index : moved_indexes) {
    slots.push_back(bitmap_blocks_[index].slot);
    blocks.push_back(allocator_->EncodeBitmapBlock(index));
    bitmap_blocks_[index].checksum =
        ComputeBlockChecksum(BlockKind::kBitmap, index, blocks.back()->GetView());
  }
  return {std::move(slots), std::move(blocks)};
}

absl::Status BlockFile::Flush(StoreRoot& root) {
  const auto [slots, blocks] = RelocateBitmapBlocks();
  TUSKER_RETURN_IF_ERROR(WriteSlots(slots, blocks));
  // The kernel may have dropped the data, so not even a full disk makes a failed sync worth retrying.
  if (const absl::Status status = file_->Sync(); !status.ok())
    return absl::InternalError("fsync failed: " + status.ToString());
  const std::lock_guard lock(mutex_);
  allocator_->GetDirtyBitmapBlocks().clear();
  root.bitmap_blocks = bitmap_blocks_;
  root.block_count = allocator_->GetReferencedCount();
  // A restart from this root finds the superseded slots free.
  root.reclaimable_slot_count = reclaimable_slot_count_ + allocator_->GetSupersededCount();
  return absl::OkStatus();
}

std::optional<uint64_t> BlockFile::PunchNextHole(uint64_t first_slot) {
  std::unique_lock lock(mutex_);
  SlotAllocator::Run run = allocator_->FindFreeRunFrom(first_slot, kMinHoleSlots, kMaxHoleSlots);
  // After the bitmap is loaded, free slots at the file's end lie beyond the allocator's limit.
  if (run.slot_count == 0)
    run = {static_cast<uint32_t>(std::max(first_slot, allocator_->GetSlotLimit())), kMaxHoleSlots};
  lock.unlock();
  const uint64_t offset = uint64_t{run.first_slot} * kPageBytes;
  // A file system without holes keeps the space, which the volume reuses.
  if (offset < file_->GetSize().value_or(0) && file_->PunchHole(offset, run.slot_count * kPageBytes).ok())
    return uint64_t{run.first_slot} + run.slot_count;
  lock.lock();
  reclaimable_slot_count_ = 0;
  return std::nullopt;
}

bool BlockFile::HasUnflushedChanges() {
  const std::lock_guard lock(mutex_);
  return allocator_.has_value() && !allocator_->GetDirtyBitmapBlocks().empty();
}

bool BlockFile::HasSupersededSlots() {
  const std::lock_guard lock(mutex_);
  return allocator_.has_value() && allocator_->HasSupersededSlots();
}

uint64_t BlockFile::GetReclaimableSlotCount() {
  const std::lock_guard lock(mutex_);
  return reclaimable_slot_count_;
}

}  // namespace tusker::storage
