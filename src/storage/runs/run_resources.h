// What the run stores of a node share. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "io/random.h"
#include "storage/pages/store_resources.h"
#include "storage/scheduling/rate_limiter.h"
#include "storage/scheduling/space_reclaimer.h"
#include "storage/scheduling/worker_pool.h"

namespace tusker::storage {

// Bounds the descriptors of run files: the least recently used one is closed once its reads have ended.
class OpenFileCache {
 public:
  OpenFileCache(io::Disk& disk, size_t capacity) : disk_(disk), capacity_(capacity) {}

  // `key` identifies the file. Parks.
  absl::StatusOr<std::shared_ptr<io::File>> OpenFile(uint64_t key, absl::FunctionRef<std::string()> get_path);
  void CloseFile(uint64_t key);

 private:
  using Files = std::list<std::pair<uint64_t, std::shared_ptr<io::File>>>;

  io::Disk& disk_;
  const size_t capacity_;
  std::mutex mutex_;  // Guards the members below.
  Files files_;       // Most recently used first.
  absl::flat_hash_map<uint64_t, Files::iterator> positions_;
};

struct RunCounters {
  // The names and values of the node's metrics.
  std::vector<std::pair<std::string, uint64_t>> ListValues() const;

  std::atomic<uint64_t> run_count{0};  // Of the loaded volumes.
  std::atomic<uint64_t> merge_count{0};
  std::atomic<uint64_t> merge_written_bytes{0};
  std::atomic<uint64_t> fold_count{0};
  std::atomic<uint64_t> fold_written_bytes{0};
  std::atomic<int> overdue_fold_count{0};  // Running now. See MergePlan::IsOverdue.
  std::atomic<int64_t> filter_bytes{0};
  std::atomic<uint64_t> failed_merge_count{0};
  std::atomic<uint64_t> throttled_run_count{0};   // Written while a backlog limited their volume's log.
  std::atomic<uint64_t> page_read_count{0};       // Of pages that were read from the disk one by one.
  std::atomic<uint64_t> entry_read_count{0};      // For those pages.
  std::atomic<uint64_t> long_page_read_count{0};  // Of those that took more than three.
};

struct RunResources {
  StoreResources& store;
  WorkerPool& workers;
  io::Random& random;
  // Stops the node after a failed write. Any thread may call it.
  std::function<void(const absl::Status&)> fail;
  OpenFileCache open_files{store.disk, store.options.runs.max_open_file_count};
  RunCounters counters;
  RateLimiter merge_rate{store.fibers, store.options.runs.merge_bytes_per_second};
  // Log thread only.
  SpaceReclaimer reclaimer{store.disk, store.fibers, store.directory, store.options.runs.reclaim_step_bytes,
                           store.options.runs.reclaim_bytes_per_second};
  std::atomic<int> merge_count{0};
  std::atomic<int> review_count{0};  // Of compactors that have a fiber.
  std::atomic<int64_t> buffered_image_bytes{0};
};

}  // namespace tusker::storage
