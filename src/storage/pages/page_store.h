// The stored pages of one volume, under a root that the journal holds.
//
// Thread-safe. Reads run concurrently with each other and with the one holder of the writer's role.
#pragma once

#include "storage/pages/page_cache.h"
#include "storage/pages/page_update.h"
#include "storage/pages/store_resources.h"
#include "storage/pages/stored_page.h"

namespace tusker::storage {

class PageStore {
 public:
  explicit PageStore(BlockCache& cache) : cache_(cache) {}
  virtual ~PageStore() = default;

  const PageCache& GetCache() const { return cache_; }

  // These park.

  // The version that is current at the call, or a later one, with its checksum set unless it is at LSN 0.
  // `cached_image`, which may be null, saves the disk reads that it makes unnecessary. Fails with kDataLoss
  // if the page is damaged.
  virtual absl::StatusOr<BlockPointer> Read(page::PageId page_id, const BlockPointer& cached_image) = 0;
  // Like Read for each of the ascending `page_ids`, without decoding. It has nothing for a page that only
  // Read can supply or report as damaged.
  virtual std::vector<std::optional<StoredPage>> ReadStoredPages(std::span<const page::PageId> page_ids,
                                                                 DiskReadScheduler schedule_read) = 0;
  // Up to `max_count` ids from `first_page_id` on, ascending, of pages newer than `lsn` or of unknown age.
  virtual absl::StatusOr<std::vector<page::PageId>> ListPagesAfter(Lsn lsn, uint64_t first_page_id,
                                                                   size_t max_count) = 0;
  // The same for pages whose locations were in a damaged map block.
  virtual absl::StatusOr<std::vector<page::PageId>> ListLostPages(uint64_t first_page_id,
                                                                  size_t max_count) = 0;
  // Fails with kDataLoss unless the disk now yields the locations of the leaf's kMapFanout pages.
  virtual absl::Status CheckLeafIntact(uint32_t leaf_index) = 0;
  // The space that a publication and the merges of SetSpaceLow would return: that of freed pages, and of
  // entries that merges have replaced.
  virtual uint64_t EstimateReclaimableBytes() = 0;

  // These park, and need the writer's role. Update makes changes current, and Flush makes them durable. Once
  // the journal holds its result, FreeSupersededSpace gives up the old versions. After kResourceExhausted
  // each can be retried.

  // `updates` ascend by page id. Returns the pages whose redo does not apply. The writer may update different
  // leaves at once.
  virtual absl::StatusOr<std::vector<page::PageId>> Update(std::span<const PageUpdate> updates,
                                                           CachePolicy policy, WriteCallback on_written) = 0;
  virtual absl::StatusOr<StoreRoot> Flush() = 0;
  virtual void FreeSupersededSpace() = 0;
  // Reads the whole map from the disk, and arranges for its damaged blocks and the free space to be
  // rewritten.
  virtual absl::Status VerifyMap() = 0;
  // Ends the store's own changes for good, and waits for its background work.
  virtual void StopMerging() {}
  // Waits for the calls in progress, and makes later ones fail. Nothing reads the files afterwards.
  virtual void Close() = 0;
  // Closes the store first. A file that survives a crash is removed at the next start.
  virtual void DeleteFiles() = 0;

  // These never park.
  // While it is set, merges favor free space over the cost of their writes. Setting it starts them.
  virtual void SetSpaceLow(bool is_space_low) = 0;
  virtual bool IsMerging() const = 0;
  virtual bool HasUnflushedChanges() const = 0;
  // Whether a publication would return whole files to the file system.
  virtual bool HasSupersededFiles() const { return false; }
  // Below INT64_MAX while the store has a backlog of merges.
  virtual int64_t GetMaxLogBytesPerSecond() const { return INT64_MAX; }
  virtual bool IsLoaded() const = 0;
  // Closes the files and forgets the map, unless they are in use or hold unpublished changes.
  virtual void Unload() = 0;

 private:
  const PageCache cache_;
};

inline constexpr int64_t kDeletionPauseNs = 2 * kMillisecond;

// Freeing gigabytes at once can stall the disk, and with it the commits of every other volume. Parks.
void RemoveFileInSteps(StoreResources& resources, const std::string& path);

}  // namespace tusker::storage
