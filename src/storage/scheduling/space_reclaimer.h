// Returns the space of removed files to the file system in small, paced steps. Freeing blocks occupies the
// disk, with the mount option `discard` for about 0.3 ms for each MiB, and the journal's writes wait
// meanwhile. Log thread only.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "io/disk.h"
#include "storage/options.h"
#include "storage/scheduling/fiber_scope.h"

namespace tusker::storage {

class SpaceReclaimer {
 public:
  SpaceReclaimer(io::Disk& disk, FiberScope& fibers, const StorageNodeOptions& options)
      : disk_(disk), fibers_(fibers), options_(options) {}

  // Removes the name at once, and frees the blocks in the background. The caller must have closed the file.
  // Parks.
  absl::Status RemoveFile(const std::string& path, uint64_t size_bytes);

 private:
  struct RemovedFile {
    std::unique_ptr<io::File> file;
    uint64_t size_bytes = 0;
  };

  bool IsUrgent() const;
  void TruncateRemovedFiles();

  io::Disk& disk_;
  FiberScope& fibers_;
  const StorageNodeOptions& options_;
  std::deque<RemovedFile> removed_files_;  // A fiber truncates the first one.
};

}  // namespace tusker::storage
