// Writes the files of one checkpoint, or of one buffer of pages from peers. Those are a run and, if the
// volume grows by many pages, base files with the new pages. So a bulk load passes through no merge.
#pragma once

#include "storage/runs/run_set.h"

namespace tusker::storage {

// Every call parks, as does the destructor, which removes the files unless AddToRunSet has succeeded. Only
// one may exist for a volume at a time.
class RunBuilder {
 public:
  // `page_ids` ascend, and include those that will be added.
  RunBuilder(RunSet& run_set, std::span<const page::PageId> page_ids, RunWriter::PaceFunction pace);
  RunBuilder(const RunBuilder&) = delete;
  RunBuilder& operator=(const RunBuilder&) = delete;
  ~RunBuilder();

  absl::Status AddPage(const EncodedPage& page);
  // Returns false if no page was added.
  absl::StatusOr<bool> AddToRunSet();

 private:
  absl::Status FinishFile();

  RunSet& run_set_;
  const RunWriter::PaceFunction pace_;
  uint64_t file_sequence_;                    // Of the file that `writer_` writes.
  uint64_t file_end_page_id_ = kPageIdLimit;  // A page from here on starts another base file.
  std::optional<RunWriter> writer_;
  std::vector<RunFilePointer> files_;
  std::vector<uint32_t> image_partitions_;
};

}  // namespace tusker::storage
