// An index block of a run file: up to 32 groups of 256 bytes, which describe consecutive entries.
//
//   group: uint32 first page id, uint8 entry count, varint offset of the first entry, entries, zeros
//   entry: varint page id - the previous one, varint (length << 2 | kind), zigzag varint LSN - the previous
//   one
//
// An entry takes about 8 bytes.
#pragma once

#include "storage/runs/run_entry.h"

namespace tusker::storage {

inline constexpr uint64_t kEstimatedIndexEntryBytes = 8;

class IndexBlockBuilder {
 public:
  // Returns false if the block is full. `entry` must follow the previous one, by page id and in the file.
  bool TryAdd(const RunEntry& entry);
  std::string_view GetBytes() const { return bytes_; }

 private:
  std::string bytes_;
  size_t used_bytes_ = 0;
  RunEntry previous_;
};

// Memory-safe for any bytes, which must outlive it.
class IndexBlockReader {
 public:
  explicit IndexBlockReader(std::string_view bytes = {}) : later_groups_(bytes) {}

  // The first entry from `page_id` on, which must not be below that of the previous call.
  std::optional<RunEntry> SeekEntry(page::PageId page_id);

 private:
  void OpenGroup(size_t group_index);
  bool ReadEntry();

  std::string_view later_groups_;
  ByteReader group_{{}};
  size_t remaining_count_ = 0;  // In `group_`.
  bool has_entry_ = false;
  RunEntry entry_;
};

}  // namespace tusker::storage
