// Returns the space of removed files to the file system in small, paced steps. Freeing blocks occupies the
// disk, with the mount option `discard` for about 0.3 ms for each MiB, and the journal's writes wait
// meanwhile. Log thread only.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "io/disk.h"
#include "storage/options.h"
#include "storage/scheduling/disk_budget.h"
#include "storage/scheduling/fiber_scope.h"

namespace tusker::storage {

class SpaceReclaimer {
 public:
  SpaceReclaimer(io::Disk& disk, FiberScope& fibers, const StorageNodeOptions& options)
      : SpaceReclaimer(disk, fibers, options.data_directory, options.reclaim_step_bytes,
                       options.reclaim_bytes_per_second) {}
  // `directory` is on the file system of the files.
  SpaceReclaimer(io::Disk& disk, FiberScope& fibers, std::string directory, int64_t step_bytes,
                 int64_t bytes_per_second)
      : disk_(disk),
        fibers_(fibers),
        budget_(disk, std::move(directory)),
        step_bytes_(step_bytes),
        bytes_per_second_(bytes_per_second) {}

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
  const DiskBudget budget_;
  const int64_t step_bytes_;
  const int64_t bytes_per_second_;
  std::deque<RemovedFile> removed_files_;  // A fiber truncates the first one.
};

}  // namespace tusker::storage
