// The page store of format 3. A checkpoint writes its redo as one run, sorted by page, and reads nothing. The
// compactor folds runs into one base file for each partition, and merges them in tiers if they are many.
#pragma once

#include "storage/pages/page_store.h"
#include "storage/runs/compactor.h"
#include "storage/runs/run_builder.h"
#include "storage/runs/run_lookup.h"
#include "storage/scheduling/memory_charge.h"

namespace tusker::storage {

class RunStore : public PageStore {
 public:
  RunStore(RunResources& resources, VolumeId volume_id, uint64_t lineage_id, StoreRoot root,
           std::function<std::weak_ptr<CompactionListener>()> get_listener,
           std::shared_ptr<BottomLayer> bottom_layer = nullptr);

  // Returns nothing for a page that is to be left out. It is called for one page after the other, and may
  // park.
  using UpdateSource = absl::FunctionRef<std::optional<PageUpdate>(page::PageId)>;
  // Like Update, for ascending `page_ids` of the whole volume.
  absl::StatusOr<std::vector<page::PageId>> WriteRun(std::span<const page::PageId> page_ids,
                                                     UpdateSource make_update, WriteCallback on_written);

  absl::StatusOr<BlockPointer> Read(page::PageId page_id, const BlockPointer& cached_image) override;
  // In run_batch_lookup.cc.
  std::vector<std::optional<StoredPage>> ReadStoredPages(std::span<const page::PageId> page_ids,
                                                         DiskReadScheduler schedule_read) override;
  absl::StatusOr<std::vector<page::PageId>> ListPagesAfter(Lsn lsn, uint64_t first_page_id,
                                                           size_t max_count) override;
  absl::StatusOr<std::vector<page::PageId>> ListLostPages(uint64_t first_page_id, size_t max_count) override;
  absl::Status CheckLeafIntact(uint32_t leaf_index) override;
  uint64_t EstimateReclaimableBytes() override;

  // Each update must have a base. Unless one is a repair, they are sorted in a buffer, and may become current
  // only with the next WriteRun or Flush. An error of any of the three discards the whole buffer, so the
  // caller must then start its copy of pages again.
  absl::StatusOr<std::vector<page::PageId>> Update(std::span<const PageUpdate> updates, CachePolicy policy,
                                                   WriteCallback on_written) override;
  absl::StatusOr<StoreRoot> Flush() override;
  void FreeSupersededSpace() override;
  absl::Status VerifyMap() override;
  void StopMerging() override;
  void Close() override { CloseFiles(); }
  void DeleteFiles() override;

  void SetSpaceLow(bool is_space_low) override;
  bool IsMerging() const override;
  bool HasUnflushedChanges() const override;
  bool HasSupersededFiles() const override;
  int64_t GetMaxLogBytesPerSecond() const override;
  bool IsLoaded() const override { return FindState() != nullptr; }
  void Unload() override;

 protected:
  // The pages in the range whose reads do not reach the bottom layer.
  absl::StatusOr<std::vector<page::PageId>> ListPagesWithImages(uint64_t first_page_id, uint64_t end_page_id);

 private:
  // What an idle volume does not have.
  struct State {
    RunSet& GetFiles() const { return compactor->GetFiles(); }

    const std::shared_ptr<Compactor> compactor;
    MemoryCharge buffer_charge;
    io::FiberMutex write_mutex;  // Held while a run is added. Guards `buffered_pages`.
    absl::btree_map<page::PageId, EncodedPage> buffered_pages;
  };
  using FileFilter = absl::FunctionRef<bool(const RunFilePointer&)>;
  using PageFilter = absl::FunctionRef<bool(std::span<RunCursor* const>)>;  // See PageVisitor.

  // Returns the files that the store had, or none if it was already closed or the node is stopping.
  std::vector<RunFileRecord> CloseFiles();
  std::shared_ptr<State> FindState() const;
  absl::StatusOr<std::shared_ptr<State>> LoadState();
  // Up to `max_count` pages in `range` whose entries pass `is_listed`. It skips the partitions
  // in which no file passes `filter`.
  absl::StatusOr<std::vector<page::PageId>> ListPages(const ScanRange& range, PageFilter is_listed,
                                                      size_t max_count, FileFilter filter);
  std::optional<EncodedPage> EncodeUpdate(const PageUpdate& update) const;
  // These need `write_mutex`.
  absl::Status WriteBufferedPages(State& state);
  absl::Status FinishRun(State& state, RunBuilder& builder) const;

  const RunVolume volume_;
  const StorageNodeOptions& options_;
  const std::function<std::weak_ptr<CompactionListener>()> get_listener_;

  mutable std::mutex mutex_;  // Guards the members below.
  StoreRoot root_;            // As of the last Flush.
  std::shared_ptr<State> state_;
  bool is_deleted_ = false;
};

}  // namespace tusker::storage
