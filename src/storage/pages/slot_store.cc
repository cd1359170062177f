#include "storage/pages/slot_store.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/fault_injection.h"
#include "common/status.h"
#include "storage/format/data_directory.h"

namespace tusker::storage {

SlotStore::OpenFile::OpenFile(SlotStore& store, std::unique_ptr<io::File> handle)
    : file(store.resources_, std::move(handle), store.lineage_id_, store.root_),
      map(file, store.volume_id_, store.leaf_namespace_id_, store.root_) {}

absl::Status SlotStore::OpenFile::RebuildFreeSpace() {
  SlotAllocator slots;
  const bool is_complete = map.CollectSlots(slots);
  return file.RebuildFreeSpace(std::move(slots), is_complete);
}

SlotStore::SlotStore(StoreResources& resources, VolumeId volume_id, uint64_t lineage_id, StoreRoot root)
    : PageStore(resources.cache),
      resources_(resources),
      volume_id_(volume_id),
      lineage_id_(lineage_id),
      leaf_namespace_id_(resources.cache.AllocateNamespaceId()),
      root_(std::move(root)) {}

absl::StatusOr<BlockPointer> SlotStore::Read(page::PageId page_id, const BlockPointer& cached_image) {
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<OpenFile> open, OpenForReading(page_id));
  if (open == nullptr) return cached_image != nullptr ? cached_image : GetZeroBlock();
  const uint32_t leaf_index = page_id / kMapFanout;
  while (true) {
    const MapLeaves leaves = open->map.ReadLeaves(leaf_index);
    const PageEntry entry = leaves.GetEntry(page_id);
    if (cached_image != nullptr && page::GetPageLsn(cached_image->bytes) >= entry.GetLsn())
      return cached_image;
    if (entry.GetLsn() == 0) return GetZeroBlock();
    PageBlocks blocks(open->file, leaf_index);
    blocks.RequestPage(entry, cached_image);
    blocks.Read();
    if (std::shared_ptr<Block> image = blocks.BuildPage(page_id, entry, cached_image)) {
      if (entry.deltas.lsn != 0 || !entry.image.HasSlot())
        page::SetPageChecksum(image->bytes, lineage_id_, page_id);
      return image;
    }
    // A slot is overwritten only after its leaf has been replaced.
    if (open->map.GetLeafLocations(leaf_index) == leaves.locations)
      return absl::DataLossError(fmt::format("page {} of volume {} is damaged", page_id, volume_id_));
    CountRarePath("page_moved_during_read");
  }
}

absl::StatusOr<std::vector<page::PageId>> SlotStore::ListPagesAfter(Lsn lsn, uint64_t first_page_id,
                                                                    size_t max_count) {
  std::vector<page::PageId> page_ids;
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<OpenFile> open, OpenForReading(first_page_id));
  if (open == nullptr) return page_ids;
  for (uint32_t leaf_index = first_page_id / kMapFanout; leaf_index < open->map.GetLeafLimit();
       ++leaf_index) {
    if (std::ranges::max(open->map.GetLeafLocations(leaf_index), {}, &Location::lsn).lsn <= lsn) continue;
    const MapLeaves leaves = open->map.ReadLeaves(leaf_index);
    for (size_t index = 0; index < kMapFanout; ++index) {
      const page::PageId page_id = leaf_index * kMapFanout + index;
      if (page_id < first_page_id || leaves.GetEntry(page_id).GetLsn() <= lsn) continue;
      page_ids.push_back(page_id);
      if (page_ids.size() == max_count) return page_ids;
    }
  }
  return page_ids;
}

absl::Status SlotStore::CheckLeafIntact(uint32_t leaf_index) {
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<OpenFile> open, OpenForReading(0));
  if (open == nullptr || open->map.IsLeafIntact(leaf_index)) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("map leaf {} of volume {} is unreadable or has lost entries", leaf_index, volume_id_));
}

bool SlotStore::IsHeaderIntact() {
  const std::shared_ptr<OpenFile> open = FindOpenFile();
  return open == nullptr || open->file.IsHeaderIntact(volume_id_);
}

absl::StatusOr<std::vector<page::PageId>> SlotStore::Update(std::span<const PageUpdate> updates,
                                                            CachePolicy policy, WriteCallback on_written) {
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<OpenFile> open, OpenForWriting());
  return MergeLeaf({open->file, open->map, GetCache(), policy, on_written}, updates);
}

absl::StatusOr<StoreRoot> SlotStore::Flush() {
  if (!HasUnflushedChanges()) {
    const std::lock_guard lock(mutex_);
    return root_;
  }
  TUSKER_ASSIGN_OR_RETURN(const std::shared_ptr<OpenFile> open, OpenForWriting());
  StoreRoot root;
  TUSKER_RETURN_IF_ERROR(open->map.Flush(root));
  TUSKER_RETURN_IF_ERROR(open->file.Flush(root));
  const std::lock_guard lock(mutex_);
  return root_ = std::move(root);
}

void SlotStore::FreeSupersededSpace() {
  if (const std::shared_ptr<OpenFile> open = FindOpenFile()) open->file.FreeSupersededSlots();
}

absl::Status SlotStore::VerifyMap() {
  TUSKER_ASSIGN_OR_RETURN(std::shared_ptr<OpenFile> open, OpenForReading(0));
  if (open == nullptr) return absl::OkStatus();
  TUSKER_ASSIGN_OR_RETURN(open, OpenForWriting());
  TUSKER_RETURN_IF_ERROR(open->file.WriteHeader(volume_id_));
  TUSKER_RETURN_IF_ERROR(open->map.RewriteDamagedBlocks());
  return open->RebuildFreeSpace();
}

std::optional<uint64_t> SlotStore::PunchNextHole(uint64_t first_slot) {
  const auto open = OpenForWriting();
  return open.ok() ? (*open)->file.PunchNextHole(first_slot) : std::nullopt;
}

bool SlotStore::HasUnflushedChanges() const {
  const std::shared_ptr<OpenFile> open = FindOpenFile();
  return open != nullptr && (open->file.HasUnflushedChanges() || open->map.HasUnflushedChanges());
}

uint64_t SlotStore::GetReclaimableBytes() const {
  const std::lock_guard lock(mutex_);
  return page::kPageBytes *
         (open_file_ != nullptr ? open_file_->file.GetReclaimableSlotCount() : root_.reclaimable_slot_count);
}

void SlotStore::Unload() {
  const std::lock_guard lock(mutex_);
  // A new reference needs `mutex_`, so a count of one cannot rise.
  if (open_file_.use_count() != 1) return;
  BlockFile& file = open_file_->file;
  if (file.HasUnflushedChanges() || file.HasSupersededSlots() || open_file_->map.HasUnflushedChanges())
    return;
  root_.reclaimable_slot_count = file.GetReclaimableSlotCount();
  open_file_ = nullptr;
}

void SlotStore::DeleteFiles() {
  std::shared_ptr<OpenFile> open;
  {
    // `open_mutex_` waits for an opening in progress, which would create the file again.
    const std::lock_guard open_lock(open_mutex_);
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_deleted_, true)) return;
    open = std::move(open_file_);
  }
  while (open.use_count() > 1) {
    if (!resources_.fibers.Sleep(kDeletionPauseNs)) return;
  }
  open = nullptr;
  RemoveFileInSteps(resources_, GetPath());
}

std::string SlotStore::GetPath() const { return resources_.directory + "/" + GetPageFileName(volume_id_); }

std::shared_ptr<SlotStore::OpenFile> SlotStore::FindOpenFile() const {
  const std::lock_guard lock(mutex_);
  return open_file_;
}

absl::StatusOr<std::shared_ptr<SlotStore::OpenFile>> SlotStore::OpenForReading(uint64_t first_page_id) {
  {
    const std::lock_guard lock(mutex_);
    if (!is_deleted_ && (open_file_ != nullptr || first_page_id >= root_.page_id_limit)) return open_file_;
  }
  return Open();
}

absl::StatusOr<std::shared_ptr<SlotStore::OpenFile>> SlotStore::Open() {
  const std::lock_guard open_lock(open_mutex_);
  std::unique_lock lock(mutex_);
  if (is_deleted_) return absl::CancelledError("the volume was deleted");
  if (open_file_ != nullptr) return open_file_;
  lock.unlock();
  TUSKER_ASSIGN_OR_RETURN(std::unique_ptr<io::File> handle,
                          resources_.disk.Open(GetPath(), {.create = true, .direct = true}));
  lock.lock();
  return open_file_ = std::make_shared<OpenFile>(*this, std::move(handle));
}

absl::StatusOr<std::shared_ptr<SlotStore::OpenFile>> SlotStore::OpenForWriting() {
  TUSKER_ASSIGN_OR_RETURN(std::shared_ptr<OpenFile> open, Open());
  const std::lock_guard lock(free_space_mutex_);
  if (open->file.LoadFreeSpace()) return open;
  // The file is new, of format 1, or damaged.
  TUSKER_RETURN_IF_ERROR(open->file.WriteHeader(volume_id_));
  TUSKER_RETURN_IF_ERROR(open->RebuildFreeSpace());
  return open;
}

}  // namespace tusker::storage
