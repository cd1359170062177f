#include "storage/runs/run_builder.h"

#include <algorithm>

#include "common/fault_injection.h"
#include "common/status.h"

namespace tusker::storage {
namespace {

// Fewer new pages than this fraction of the first partition are not worth a file.
constexpr uint32_t kMinNewPageDivisor = 8;

}  // namespace

RunBuilder::RunBuilder(RunSet& run_set, std::span<const page::PageId> page_ids, RunWriter::PaceFunction pace)
    : run_set_(run_set), pace_(std::move(pace)), file_sequence_(run_set.GetLastSequence() + 1) {
  // No file has an entry from here on, so such pages may be placed below all runs.
  const uint64_t page_id_limit = run_set.GetPageIdLimit();
  const int64_t new_page_count = page_ids.end() - std::ranges::lower_bound(page_ids, page_id_limit);
  if (new_page_count > run_set.GetVolume().partitioning.pages_per_partition / kMinNewPageDivisor)
    file_end_page_id_ = page_id_limit;
}

RunBuilder::~RunBuilder() {
  const RunVolume& volume = run_set_.GetVolume();
  for (const RunFilePointer& file : files_)
    volume.resources.store.disk.Remove(volume.GetFilePath(file->GetRecord())).IgnoreError();
}

absl::Status RunBuilder::AddPage(const EncodedPage& page) {
  if (page.page_id >= file_end_page_id_) {
    TUSKER_RETURN_IF_ERROR(FinishFile());
    CountRarePath("base_file_written_directly");
    const Partitioning& partitioning = run_set_.GetVolume().partitioning;
    file_sequence_ = 0;
    file_end_page_id_ = partitioning.GetEndPageId(partitioning.GetPartitionIndex(page.page_id));
  }
  if (!writer_.has_value()) writer_.emplace(run_set_.GetVolume(), pace_);
  return writer_->AddPage(page);
}

absl::Status RunBuilder::FinishFile() {
  if (!writer_.has_value()) return absl::OkStatus();
  TUSKER_ASSIGN_OR_RETURN(RunFilePointer file, writer_->FinishFile(file_sequence_, Compression::kFast));
  files_.push_back(std::move(file));
  std::ranges::copy(writer_->GetImagePartitions(), std::back_inserter(image_partitions_));
  writer_.reset();
  return absl::OkStatus();
}

absl::StatusOr<bool> RunBuilder::AddToRunSet() {
  TUSKER_RETURN_IF_ERROR(FinishFile());
  if (files_.empty()) return false;
  run_set_.AddFiles(std::exchange(files_, {}), image_partitions_);
  return true;
}

}  // namespace tusker::storage
