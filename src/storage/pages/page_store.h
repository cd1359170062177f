// The stored pages of one volume: a file of copy-on-write slots with images, deltas and the page map, under a
// root that the journal holds.
//
// Thread-safe. Reads run concurrently with each other and with the one holder of the writer's role.
#pragma once

#include "storage/pages/leaf_merge.h"

namespace tusker::storage {

class PageStore {
 public:
  PageStore(StoreResources& resources, VolumeId volume_id, uint64_t lineage_id, StoreRoot root);

  const PageCache& GetCache() const { return cache_; }

  // These park.

  // The version that is current at the call, or a later one, with its checksum set unless it is at LSN 0. It
  // takes up to three disk reads. `cached_image`, which may be null, saves those that it makes unnecessary.
  // Fails with kDataLoss if the page is damaged.
  absl::StatusOr<BlockPointer> Read(page::PageId page_id, const BlockPointer& cached_image = nullptr);
  // Up to `max_count` ids from `first_page_id` on, ascending, of pages newer than `lsn` or of unknown age.
  absl::StatusOr<std::vector<page::PageId>> ListPagesAfter(Lsn lsn, uint64_t first_page_id, size_t max_count);
  // The same for pages whose locations were in a damaged map block.
  absl::StatusOr<std::vector<page::PageId>> ListLostPages(uint64_t first_page_id, size_t max_count) {
    return ListPagesAfter(kLostLsn - 1, first_page_id, max_count);
  }
  // Fails with kDataLoss unless PageMap::IsLeafIntact.
  absl::Status CheckLeafIntact(uint32_t leaf_index);

  // False if the file's header is not read correctly now, as when the whole device fails.
  bool IsHeaderIntact();

  // These park, and need the writer's role. Update makes changes current, and Flush makes them durable. Once
  // the journal holds its result, FreeSupersededSlots lets the old versions be overwritten. After
  // kResourceExhausted each can be retried.

  // See MergeLeaf. The writer may update different leaves at once.
  absl::StatusOr<std::vector<page::PageId>> Update(std::span<const PageUpdate> updates, CachePolicy policy,
                                                   WriteCallback on_written);
  absl::StatusOr<StoreRoot> Flush();
  void FreeSupersededSlots();
  // Reads the whole map from the disk, and arranges for its damaged blocks and the free space to be
  // rewritten.
  absl::Status VerifyMap();
  // See BlockFile.
  std::optional<uint64_t> PunchNextHole(uint64_t first_slot);
  // Waits for the calls in progress, and makes later ones fail. A file that survives a crash is removed at
  // the next start.
  void DeleteFile();

  // These never park.
  bool HasUnflushedChanges() const;
  uint64_t GetReclaimableBytes() const;
  bool IsLoaded() const { return FindOpenFile() != nullptr; }
  // Closes the file and forgets the map, unless they are in use or hold unpublished changes.
  void Unload();

 private:
  struct OpenFile {
    OpenFile(PageStore& store, std::unique_ptr<io::File> handle);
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
  const PageCache cache_;
  const uint64_t leaf_namespace_id_;
  io::FiberMutex open_mutex_;
  io::FiberMutex free_space_mutex_;

  mutable std::mutex mutex_;  // Guards the members below.
  StoreRoot root_;            // As of the last Flush.
  std::shared_ptr<OpenFile> open_file_;
  bool is_deleted_ = false;
};

}  // namespace tusker::storage
