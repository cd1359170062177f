// The background work on one volume's run files: merges, page counts and removals. It has a fiber only while
// there is work. It never holds the store's writer role, so no checkpoint waits for it. Thread-safe.
#pragma once

#include "storage/runs/merge_policy.h"

namespace tusker::storage {

// Called on background threads.
class CompactionListener {
 public:
  virtual void HandleDamagedPage(page::PageId page_id) = 0;
  // The background work or a long step of it has ended, and may have left changes to publish.
  virtual void HandleCompaction() = 0;

 protected:
  ~CompactionListener() = default;
};

class Compactor : public std::enable_shared_from_this<Compactor> {
 public:
  Compactor(const RunVolume& volume, const StoreRoot& root, const PageCache& cache,
            std::weak_ptr<CompactionListener> listener)
      : resources_(volume.resources), cache_(cache), listener_(std::move(listener)), files_(volume, root) {}

  RunSet& GetFiles() { return files_; }

  // Follows a change of the files. Merges that have failed are tried again. Never parks.
  void RequestReview();
  // Counts the reads of a miss toward the fold of its partition. Never parks.
  void RecordDeltaReads(page::PageId page_id, size_t read_count);
  // Starts a dense pass (see MergeConstraints) and returns true, unless that is not worthwhile. With
  // `requires_idle`, the pass ends at the next checkpoint, and is not repeated before it. Never parks.
  bool RequestDensePass(bool requires_idle);
  // See MergeConstraints. It applies from the next review on.
  void SetSpaceLow(bool is_space_low) { is_space_low_ = is_space_low; }
  bool IsIdle() const { return request_count_ == 0; }
  // These park.
  // Returns when the volume has fewer than `run_count` runs, or no work is left that could succeed.
  void WaitForRunCountBelow(size_t run_count);
  // Cancels the merges for good, and waits for the remaining work.
  void StopMerging();
  void RemoveReleasedFiles();

 private:
  void ReviewUntilIdle();
  // Returns false if a merge waits for a free slot of the node.
  bool StartMerges();
  void BuildFilters();
  // Returns true if it has started one.
  bool UpdateDensePass();
  absl::Status ExecuteMerge(const MergePlan& plan);
  // Returns false if no partition was counted.
  bool CountNextPartition();
  bool HasBacklog() const { return files_.GetRunCount() >= resources_.store.options.runs.max_run_count / 4; }
  bool IsCancelled() const { return is_stopped_ || resources_.store.fibers.IsStopping(); }

  RunResources& resources_;
  const PageCache cache_;
  const std::weak_ptr<CompactionListener> listener_;
  RunSet files_;
  std::atomic<bool> is_stopped_{false};
  std::atomic<bool> is_space_low_{false};
  // Unless zero, a dense pass is to start, and to last while this is at least the last sequence.
  std::atomic<uint64_t> requested_pass_sequence_{0};
  std::atomic<uint64_t> idle_pass_sequence_{
      files_.GetLastSequence()};            // At the last request that required idleness.
  std::atomic<uint64_t> request_count_{0};  // Zero while ReviewUntilIdle is not running.

  // Only for the thread of ReviewUntilIdle.
  MergeConstraints constraints_;
  uint64_t pass_sequence_ = 0;  // The `requested_pass_sequence_` of the current pass, or zero.
  std::vector<std::pair<std::list<MergePlan>::iterator, absl::Status>> finished_merges_;
  io::ConditionVariable merge_finished_;
};

}  // namespace tusker::storage
