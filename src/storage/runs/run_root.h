// The run files of one volume, as its journal record lists them.
#pragma once

#include <memory>
#include <vector>

#include "common/codec.h"
#include "page/page.h"
#include "storage/runs/run_options.h"
#include "storage_protocol/partitioning.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

// It suffices to read the file, so several roots can list one file.
struct RunFileRecord {
  // These two are the file's name. The owner is the volume that wrote it, and may no longer exist.
  VolumeId owner_id = 0;
  uint64_t number = 0;    // Random, so that a copy that is rebuilt or rolled back reuses no name.
  uint64_t sequence = 0;  // Orders the runs: that of the newest one that it includes. Zero for a base file.
  page::PageId first_page_id = 0;
  page::PageId last_page_id = 0;
  uint64_t directory_offset = 0;
  uint32_t directory_bytes = 0;
  // Copies of the header's fields, so that reads do not depend on it. Zero and empty without encryption.
  uint32_t key_id = 0;
  std::string salt;
  bool is_dense = false;  // It has only images, all with Compression::kDense.
  TUSKER_FIELDS(owner_id, number, sequence, first_page_id, last_page_id, directory_offset, directory_bytes,
                key_id, salt, is_dense)
};

// A range of page ids in which some page has been stored.
struct PartitionRecord {
  uint32_t index = 0;
  std::vector<RunFileRecord> bases;  // Of ascending, disjoint ranges of page ids.
  uint64_t folded_sequence = 0;      // The runs through this one have nothing that `bases` lack.
  uint32_t page_count = 0;           // Without blank pages.
  uint64_t uncounted_sequence = 0;   // Of the last run that may have outdated `page_count`, or zero.
  TUSKER_FIELDS(index, bases, folded_sequence, page_count, uncounted_sequence)
};

struct RunRoot {
  // A later release sets a bit here if it stores something that this one must not ignore.
  uint32_t required_features = 0;
  Partitioning partitioning;
  uint64_t last_sequence = 0;
  Lsn max_lsn = 0;                          // Of every page that has been stored.
  std::vector<RunFileRecord> runs;          // Oldest first.
  std::vector<PartitionRecord> partitions;  // Ascending.
  TUSKER_FIELDS(required_features, partitioning, last_sequence, max_lsn, runs, partitions)

  bool IsReadable() const { return required_features == 0 && partitioning.IsValid(); }

  std::vector<RunFileRecord> ListFiles() const {
    std::vector<RunFileRecord> files = runs;
    for (const PartitionRecord& partition : partitions)
      files.insert(files.end(), partition.bases.begin(), partition.bases.end());
    return files;
  }
};

// The root of a new copy of one slice, or by default of a whole volume.
inline std::shared_ptr<const RunRoot> MakeEmptyRunRoot(const RunOptions& options, uint32_t slice_count = 1,
                                                       uint32_t slice_index = 0) {
  return std::make_shared<const RunRoot>(
      RunRoot{.partitioning = {.pages_per_partition = options.pages_per_partition,
                               .partitions_per_doubling = options.partitions_per_doubling,
                               .slice_count = slice_count,
                               .slice_index = slice_index}});
}

}  // namespace tusker::storage
