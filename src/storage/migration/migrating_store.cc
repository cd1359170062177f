#include "storage/migration/migrating_store.h"

#include "common/fault_injection.h"
#include "common/status.h"
#include "io/parallel.h"
#include "storage/pages/page_id_list.h"

namespace tusker::storage {
namespace {

constexpr size_t kReadConcurrency = 8;

}  // namespace

MigratingStore::MigratingStore(RunResources& resources, VolumeId volume_id, uint64_t lineage_id,
                               const StoreRoot& root,
                               std::function<std::weak_ptr<CompactionListener>()> get_listener,
                               const std::shared_ptr<PageFile>& page_file)
    : RunStore(resources, volume_id, lineage_id, root, std::move(get_listener), page_file),
      page_file_(page_file),
      pages_per_transfer_(resources.store.options.pages_per_transfer) {}

absl::StatusOr<BlockPointer> MigratingStore::Read(page::PageId page_id, const BlockPointer& cached_image) {
  const bool was_converted = page_id < page_file_->GetConvertedLimit();
  absl::StatusOr<BlockPointer> image = RunStore::Read(page_id, cached_image);
  if (was_converted || page_id >= page_file_->GetConvertedLimit()) return image;
  // The read may have listed the runs before the conversion, and reached the page file after it.
  CountRarePath("page_converted_during_read");
  return RunStore::Read(page_id, cached_image);
}

absl::StatusOr<std::vector<page::PageId>> MigratingStore::ListUnconvertedPages(Lsn lsn,
                                                                               uint64_t first_page_id,
                                                                               size_t max_count) {
  return page_file_->ListPagesAfter(lsn, first_page_id, max_count,
                                    std::bind_front(&MigratingStore::ListPagesWithImages, this));
}

absl::StatusOr<std::vector<page::PageId>> MigratingStore::ListPagesAfter(Lsn lsn, uint64_t first_page_id,
                                                                         size_t max_count) {
  // Pages move from the page file to the runs, so this order misses none.
  TUSKER_ASSIGN_OR_RETURN(const auto unconverted_ids, ListUnconvertedPages(lsn, first_page_id, max_count));
  TUSKER_ASSIGN_OR_RETURN(const auto run_ids, RunStore::ListPagesAfter(lsn, first_page_id, max_count));
  return MergePageIds(unconverted_ids, run_ids, max_count);
}

absl::StatusOr<std::vector<page::PageId>> MigratingStore::ListLostPages(uint64_t first_page_id,
                                                                        size_t max_count) {
  TUSKER_ASSIGN_OR_RETURN(const auto lost_ids, ListUnconvertedPages(kLostLsn - 1, first_page_id, max_count));
  TUSKER_ASSIGN_OR_RETURN(const auto run_ids, RunStore::ListLostPages(first_page_id, max_count));
  return MergePageIds(lost_ids, run_ids, max_count);
}

absl::Status MigratingStore::CheckLeafIntact(uint32_t leaf_index) {
  TUSKER_RETURN_IF_ERROR(RunStore::CheckLeafIntact(leaf_index));
  return page_file_->CheckLeafIntact(leaf_index);
}

absl::StatusOr<StoreRoot> MigratingStore::Flush() {
  TUSKER_ASSIGN_OR_RETURN(StoreRoot root, RunStore::Flush());
  page_file_->UpdateRoot(root);
  return root;
}

void MigratingStore::DeleteFiles() {
  RunStore::DeleteFiles();
  page_file_->Remove();
}

void MigratingStore::Unload() {
  RunStore::Unload();
  page_file_->Close();
}

absl::StatusOr<size_t> MigratingStore::ConvertPages(size_t max_count,
                                                    absl::FunctionRef<void(page::PageId)> report_damage) {
  TUSKER_ASSIGN_OR_RETURN(const std::vector<page::PageId> page_ids, ListUnconvertedPages(0, 0, max_count));
  uint64_t converted_limit = page_ids.size() < max_count ? kPageIdLimit : uint64_t{page_ids.back()} + 1;
  std::vector<absl::StatusOr<BlockPointer>> images(pages_per_transfer_);
  size_t next_index = 0;
  absl::Status read_status;
  const auto make_update = [&](page::PageId page_id) -> std::optional<PageUpdate> {
    if (next_index % images.size() == 0) {
      io::ForEachConcurrently(
          std::min(images.size(), page_ids.size() - next_index), kReadConcurrency,
          [&](size_t index) { images[index] = Read(page_ids[next_index + index], nullptr); });
    }
    const absl::StatusOr<BlockPointer>& image = images[next_index++ % images.size()];
    // The reads go on after an error, so that all damaged pages are repaired together.
    if (absl::IsDataLoss(image.status())) report_damage(page_id);
    read_status.Update(image.status());
    if (read_status.ok()) return PageUpdate{page_id, *image};
    converted_limit = std::min<uint64_t>(converted_limit, page_id);
    return std::nullopt;
  };
  TUSKER_RETURN_IF_ERROR(WriteRun(page_ids, make_update, [](int64_t, double) {}).status());
  page_file_->SetConvertedLimit(converted_limit);
  TUSKER_RETURN_IF_ERROR(read_status);
  return page_ids.size();
}

}  // namespace tusker::storage
