// The current files of a loaded volume, and the replaced ones until they can be removed. Thread-safe. Never
// parks.
#pragma once

#include <absl/container/btree_map.h>

#include "storage/runs/run_merge.h"

namespace tusker::storage {

struct Partition {
  // As in PartitionRecord.
  std::vector<RunFilePointer> bases;
  uint64_t folded_sequence = 0;
  uint32_t page_count = 0;
  uint64_t uncounted_sequence = 0;
  uint64_t delta_read_count = 0;  // Of the misses since the last fold. It is not stored.

  // The bytes that a fold reads and writes, apart from the redo.
  uint64_t EstimateFoldBytes(const RunOptions& options) const;
};

struct RunLayout {
  // Those that may have current entries of the partition, newest first.
  // With `page_id`, only those that may have one of that page.
  std::vector<RunFilePointer> ListFiles(const RunVolume& volume, uint32_t partition_index,
                                        std::optional<page::PageId> page_id = std::nullopt) const;
  std::vector<RunFilePointer> ListAllFiles() const;

  std::vector<RunFilePointer> runs;  // Oldest first.
  absl::btree_map<uint32_t, Partition> partitions;
  uint64_t last_sequence = 0;
};

class RunSet {
 public:
  RunSet(const RunVolume& volume, const StoreRoot& root);
  ~RunSet();

  const RunVolume& GetVolume() const { return volume_; }
  RunLayout CopyLayout() const;
  std::vector<RunFilePointer> ListFiles(uint32_t partition_index) const;
  std::vector<RunFilePointer> ListFilesOfPage(page::PageId page_id) const;
  // Returns true each time that the partition's count passes a multiple of the least that makes a fold due.
  bool AddDeltaReads(uint32_t partition_index, uint64_t read_count);
  // The first partition from `partition_index` on.
  std::optional<uint32_t> FindPartition(uint64_t partition_index) const;
  size_t GetRunCount() const { return run_count_; }
  uint64_t GetLastSequence() const;
  // Above every stored page.
  uint64_t GetPageIdLimit() const;

  // Each of `files` is a run with the next sequence, or a base file from GetPageIdLimit on. They ascend. See
  // RunWriter for `image_partitions`.
  void AddFiles(std::span<const RunFilePointer> files, std::span<const uint32_t> image_partitions);
  // `output` is null if nothing of the inputs remains.
  void ApplyMerge(const MergePlan& plan, const RunFilePointer& output);

  // The index and `uncounted_sequence` of a partition whose pages must be counted. They take turns.
  std::optional<std::pair<uint32_t, uint64_t>> FindUncountedPartition();
  void SetPageCount(uint32_t partition_index, uint64_t uncounted_sequence, uint32_t page_count);

  // A publication takes three steps: MakeRoot, MarkFlushed with its `change_count` once the files' names are
  // durable, and ReleaseSupersededFiles once the journal holds the root.
  StoreRoot MakeRoot(uint64_t& change_count);
  void MarkFlushed(uint64_t change_count);
  void ReleaseSupersededFiles();
  bool HasUnflushedChanges() const { return change_count_ != flushed_change_count_; }
  // Whether a publication would release a file.
  bool HasSupersededFiles() const;
  uint64_t ComputeSupersededBytes() const;

  // Forgets the released files that nothing reads any more, and returns their records.
  std::vector<RunFileRecord> TakeRemovableFiles();
  bool HasReleasedFiles() const;
  // The current, superseded and released ones.
  std::vector<RunFileRecord> ListAllRecords() const;

 private:
  // These need `mutex_`.
  void UpdateRunCount();
  void SupersedeFile(RunFilePointer file);

  const RunVolume volume_;
  // These change under `mutex_`.
  std::atomic<size_t> run_count_{0};
  std::atomic<uint64_t> change_count_{0};
  std::atomic<uint64_t> flushed_change_count_{0};

  mutable std::mutex mutex_;  // Guards the members below.
  RunLayout layout_;
  uint64_t page_id_limit_;
  Lsn max_lsn_ = 0;
  uint32_t last_counted_index_ = 0;
  std::vector<std::pair<uint64_t, RunFilePointer>> superseded_files_;  // With the change that replaced each.
  std::vector<RunFilePointer> released_files_;
};

}  // namespace tusker::storage
