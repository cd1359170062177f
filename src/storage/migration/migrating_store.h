// The store of a volume that still has a page file of format 1 or 2. New redo goes to run files, and the page
// file is the read-only layer below them. Its pages are converted in the order of their ids: each is written
// to a run as an image, which hides it. See journal/storage-migration.md.
#pragma once

#include "storage/migration/page_file.h"
#include "storage/runs/run_store.h"

namespace tusker::storage {

class MigratingStore final : public RunStore {
 public:
  // `page_file` is that of `root`.
  MigratingStore(RunResources& resources, VolumeId volume_id, uint64_t lineage_id, const StoreRoot& root,
                 std::function<std::weak_ptr<CompactionListener>()> get_listener,
                 const std::shared_ptr<PageFile>& page_file);

  absl::StatusOr<BlockPointer> Read(page::PageId page_id, const BlockPointer& cached_image) override;
  absl::StatusOr<std::vector<page::PageId>> ListPagesAfter(Lsn lsn, uint64_t first_page_id,
                                                           size_t max_count) override;
  absl::StatusOr<std::vector<page::PageId>> ListLostPages(uint64_t first_page_id, size_t max_count) override;
  absl::Status CheckLeafIntact(uint32_t leaf_index) override;
  absl::StatusOr<StoreRoot> Flush() override;
  void DeleteFiles() override;
  void Unload() override;

  PageFile& GetPageFile() const { return *page_file_; }
  // Converts the next `max_count` pages, or those before the first that is unreadable, and returns their
  // number. Needs the writer's role. Parks.
  absl::StatusOr<size_t> ConvertPages(size_t max_count, absl::FunctionRef<void(page::PageId)> report_damage);

 private:
  // A lost map directory covers 262,144 ids. Once they are repaired, they need neither listing nor
  // conversion.
  absl::StatusOr<std::vector<page::PageId>> ListUnconvertedPages(Lsn lsn, uint64_t first_page_id,
                                                                 size_t max_count);

  const std::shared_ptr<PageFile> page_file_;
  const size_t pages_per_transfer_;
};

}  // namespace tusker::storage
