// What the run stores of a node share. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "io/random.h"
#include "storage/pages/block_file.h"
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

struct RunResources {
  StoreResources& store;
  WorkerPool& workers;
  io::Random& random;
  // Stops the node after a failed write. Any thread may call it.
  std::function<void(const absl::Status&)> fail;
  OpenFileCache open_files{store.disk, store.options.runs.max_open_file_count};
  std::atomic<int> merge_count{0};
  std::atomic<int> review_count{0};  // Of compactors that have a fiber.
  std::atomic<int64_t> buffered_image_bytes{0};
};

}  // namespace tusker::storage
