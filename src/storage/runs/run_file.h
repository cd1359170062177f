// An immutable file of entries that ascend by page id:
//
//   RunFileHeader, (entries, their index block)..., directory, padding, the directory again, padding
//
// BlockSealer protects each entry, index block and directory. Their stored lengths include its tag.
#pragma once

#include <absl/container/btree_set.h>

#include "storage/format/disk_format.h"
#include "storage/pages/page_cache.h"
#include "storage/runs/block_sealer.h"
#include "storage/runs/page_filter.h"
#include "storage/runs/run_index.h"
#include "storage/runs/run_resources.h"
#include "storage/scheduling/memory_charge.h"

namespace tusker::storage {

struct RunFileHeader {
  PageFileHeader common;  // Its `volume_id` is the owner's.
  uint64_t number = 0;
  char salt[16] = {};  // Zeros without encryption.
};
static_assert(sizeof(RunFileHeader) == 56);

struct IndexBlockRecord {
  page::PageId first_page_id = 0;
  page::PageId last_page_id = 0;
  Lsn max_lsn = 0;
  uint64_t offset = 0;
  uint32_t byte_count = 0;
  TUSKER_FIELDS(first_page_id, last_page_id, max_lsn, offset, byte_count)
};

// A file's entries in one partition.
struct PartitionUsage {
  uint32_t index = 0;
  uint32_t freed_page_count = 0;
  uint64_t byte_count = 0;   // With an estimate for their index entries, so never zero.
  uint32_t entry_count = 0;  // Zero in the files of releases before 0.3.0.
  TUSKER_FIELDS(index, freed_page_count, byte_count, entry_count)
};

struct RunDirectory {
  std::vector<IndexBlockRecord> index_blocks;
  std::vector<PartitionUsage> partitions;
  TUSKER_FIELDS(index_blocks, partitions)
};

// Has the pages of which no run file has an image.
class BottomLayer {
 public:
  virtual ~BottomLayer() = default;
  // See PageStore::Read.
  virtual absl::StatusOr<BlockPointer> ReadPage(page::PageId page_id, const BlockPointer& cached_image) = 0;
};

// What the files of one volume have in common.
struct RunVolume {
  RunResources& resources;
  VolumeId volume_id = 0;
  uint64_t lineage_id = 0;
  Partitioning partitioning;
  std::shared_ptr<BottomLayer> bottom_layer;  // Null unless the volume is migrating.

  std::string GetFilePath(const RunFileRecord& record) const;
};

constexpr uint64_t AlignForDirectIo(uint64_t byte_count, uint64_t alignment = io::kDirectIoAlignment) {
  return (byte_count + alignment - 1) / alignment * alignment;
}

inline uint64_t GetSecondDirectoryOffset(const RunFileRecord& record) {
  return AlignForDirectIo(record.directory_offset + record.directory_bytes);
}

inline uint64_t GetRunFileBytes(const RunFileRecord& record) {
  return GetSecondDirectoryOffset(record) + AlignForDirectIo(record.directory_bytes);
}

// The bytes that were read last.
struct ReadWindow {
  size_t read_ahead_bytes = 0;
  uint64_t read_ahead_end_offset = UINT64_MAX;
  io::AlignedBuffer buffer;
  uint64_t file_number = 0;
  uint64_t offset = 0;
  size_t byte_count = 0;
  std::string opened_block;  // See BlockSealer::OpenBlock.
};

// Thread-safe. The reads park. They fail with kDataLoss after a read error or a wrong checksum, either of
// which may pass, and with kResourceExhausted if the process has no free descriptor.
class RunFile {
 public:
  // `cache_namespace_id` is unique to the file. Without `directory`, that is read on first use.
  RunFile(const RunVolume& volume, const RunFileRecord& record, uint64_t cache_namespace_id,
          std::optional<RunDirectory> directory = std::nullopt);
  ~RunFile();

  const RunFileRecord& GetRecord() const { return record_; }
  const Partitioning& GetPartitioning() const { return volume_.partitioning; }
  size_t GetTagBytes() const { return sealer_.GetTagBytes(); }
  // The result is valid as long as the file.
  absl::StatusOr<const RunDirectory*> ReadDirectory();
  // Sets `entry` to that of the page, or to nothing. Returns false instead if that needs a read. Never parks.
  bool FindCachedEntry(page::PageId page_id, std::optional<RunEntry>& entry);
  absl::StatusOr<BlockPointer> ReadIndexBlock(const IndexBlockRecord& block, CachePolicy policy);
  // The result points into `window`, until its next use.
  absl::StatusOr<std::string_view> ReadPieces(const RunEntry& entry, ReadWindow& window);
  // Reads both directories and every index block from the disk.
  absl::Status VerifyIndex();
  // True if the last read of a directory or of an index block has failed.
  bool HasIndexError();
  // True if another volume has a hard link to it, so that replacing it would free no space.
  bool IsShared() const;

  // Does nothing if the index is unreadable, or if the node's filters would exceed a quarter of its page
  // cache. Only the compactor's review calls it.
  void BuildFilter();
  bool HasFilter() const { return has_filter_; }
  // False only if the file has no entry of the page. Never parks.
  bool MayContain(page::PageId page_id) const {
    return page_id >= record_.first_page_id && page_id <= record_.last_page_id &&
           (!has_filter_ || filter_.MayContain(page_id));
  }

  std::atomic<bool> needs_rewrite{false};
  // A journal record may list it.
  std::atomic<bool> is_published{false};

 private:
  absl::StatusOr<std::string_view> ReadBytes(uint64_t offset, uint64_t byte_count, ReadWindow& window);
  absl::StatusOr<std::string_view> ReadBlock(uint64_t offset, uint64_t byte_count, ReadWindow& window);
  absl::StatusOr<std::string_view> ReadIndexBytes(uint64_t offset, uint32_t byte_count, ReadWindow& window);
  absl::Status MakeDamageError(uint64_t offset) const;

  const RunVolume volume_;
  const RunFileRecord record_;
  const BlockSealer sealer_;
  const uint64_t cache_namespace_id_;
  MemoryCharge charge_{volume_.resources.store.cache.GetReservedBytes()};
  std::mutex mutex_;
  absl::btree_set<uint64_t> index_error_offsets_;  // Guarded by `mutex_`.
  std::optional<RunDirectory> directory_;          // Set once, under `mutex_`.
  std::atomic<bool> has_directory_;
  MemoryCharge filter_charge_{volume_.resources.counters.filter_bytes};
  PageFilter filter_;  // Set once, before `has_filter_`.
  std::atomic<bool> has_filter_{false};
};

using RunFilePointer = std::shared_ptr<RunFile>;

// Iterates over the index of a file. Where that is damaged, it yields a kUnknown entry for every page id.
class RunCursor {
 public:
  // It may skip the entries below `min_lsn`.
  RunCursor(RunFile& file, CachePolicy policy, Lsn min_lsn = 0)
      : file_(file), policy_(policy), min_lsn_(min_lsn) {}

  // Moves to the first entry from `page_id` on, and returns its page id. A result from `end_page_id` on says
  // only that no entry is before that. `page_id` must not decrease between calls. Parks.
  absl::StatusOr<uint64_t> SeekEntry(uint64_t page_id, uint64_t end_page_id);
  const RunEntry& GetEntry() const { return entry_; }
  RunFile& GetFile() const { return file_; }

 private:
  RunFile& file_;
  const CachePolicy policy_;
  const Lsn min_lsn_;
  uint64_t block_end_page_id_ = 0;
  BlockPointer block_;  // Null if the index is damaged up to `block_end_page_id_`.
  IndexBlockReader reader_;
  RunEntry entry_;
};

}  // namespace tusker::storage
