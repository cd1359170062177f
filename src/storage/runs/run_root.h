// The run files of one volume, as its journal record lists them.
#pragma once

#include <vector>

#include "common/codec.h"
#include "page/page.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

struct RunFileRecord {
  uint64_t number = 0;    // In the file's name.
  uint64_t sequence = 0;  // Orders the runs: that of the newest one that it includes. Zero for a base file.
  page::PageId first_page_id = 0;
  page::PageId last_page_id = 0;
  uint64_t directory_offset = 0;
  uint32_t directory_bytes = 0;
  uint32_t directory_checksum = 0;
  TUSKER_FIELDS(number, sequence, first_page_id, last_page_id, directory_offset, directory_bytes,
                directory_checksum)
};

// A range of page ids in which some page has been stored.
struct PartitionRecord {
  uint32_t index = 0;
  std::optional<RunFileRecord> base;
  uint64_t folded_sequence = 0;     // The runs through this one have nothing that `base` lacks.
  uint32_t page_count = 0;          // Without blank pages.
  uint64_t uncounted_sequence = 0;  // Of the last run that may have outdated `page_count`, or zero.
  TUSKER_FIELDS(index, base, folded_sequence, page_count, uncounted_sequence)
};

struct RunRoot {
  uint32_t pages_per_partition = 0;
  uint64_t last_file_number = 0;
  uint64_t last_sequence = 0;
  Lsn max_lsn = 0;                          // Of every page that has been stored.
  std::vector<RunFileRecord> runs;          // Oldest first.
  std::vector<PartitionRecord> partitions;  // Ascending.
  TUSKER_FIELDS(pages_per_partition, last_file_number, last_sequence, max_lsn, runs, partitions)

  std::vector<RunFileRecord> ListFiles() const {
    std::vector<RunFileRecord> files = runs;
    for (const PartitionRecord& partition : partitions) {
      if (partition.base.has_value()) files.push_back(*partition.base);
    }
    return files;
  }
};

}  // namespace tusker::storage
