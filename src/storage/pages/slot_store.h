// The page store of format 2: a file of copy-on-write slots with images, deltas and the page map. A page
// takes up to three disk reads.
#pragma once

#include "storage/pages/page_store.h"

namespace tusker::storage {

class SlotStore final : public PageStore {
 public:
  SlotStore(StoreResources& resources, VolumeId volume_id, uint64_t lineage_id, StoreRoot root);

  absl::StatusOr<BlockPointer> Read(page::PageId page_id, const BlockPointer& cached_image) override;
  absl::StatusOr<std::vector<page::PageId>> ListPagesAfter(Lsn lsn, uint64_t first_page_id,
                                                           size_t max_count) override;
  absl::StatusOr<std::vector<page::PageId>> ListLostPages(uint64_t first_page_id, size_t max_count) override {
    return ListPagesAfter(kLostLsn - 1, first_page_id, max_count);
  }
  absl::Status CheckLeafIntact(uint32_t leaf_index) override;
  bool IsHeaderIntact() override;

  absl::StatusOr<std::vector<page::PageId>> Update(std::span<const PageUpdate> updates, CachePolicy policy,
                                                   WriteCallback on_written) override;
  absl::StatusOr<StoreRoot> Flush() override;
  void FreeSupersededSpace() override;
  absl::Status VerifyMap() override;
  std::optional<uint64_t> PunchNextHole(uint64_t first_slot) override;
  void DeleteFiles() override;

  bool HasUnflushedChanges() const override;
  uint64_t GetReclaimableBytes() const override;
  bool IsLoaded() const override { return FindOpenFile() != nullptr; }
  void Unload() override;

 private:
  struct OpenFile {
    OpenFile(SlotStore& store, std::unique_ptr<io::File> handle);
    absl::Status RebuildFreeSpace();

    BlockFile file;
    PageMap map;
  };

  std::string GetPath() const;
  std::shared_ptr<OpenFile> FindOpenFile() const;
  // The file stays open while the result is held. It is null, and no file is created, if no page from
  // `first_page_id` on is stored.
  absl::StatusOr<std::shared_ptr<OpenFile>> OpenForReading(uint64_t first_page_id);
  absl::StatusOr<std::shared_ptr<OpenFile>> OpenForWriting();
  absl::StatusOr<std::shared_ptr<OpenFile>> Open();

  StoreResources& resources_;
  const VolumeId volume_id_;
  const uint64_t lineage_id_;
  const uint64_t leaf_namespace_id_;
  io::FiberMutex open_mutex_;
  io::FiberMutex free_space_mutex_;

  mutable std::mutex mutex_;  // Guards the members below.
  StoreRoot root_;            // As of the last Flush.
  std::shared_ptr<OpenFile> open_file_;
  bool is_deleted_ = false;
};

}  // namespace tusker::storage
