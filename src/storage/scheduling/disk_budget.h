// Divides the free space of a node's disk among its uses, by the thresholds of disk_thresholds.h.
// Thread-safe. The calls that read the free space park. While that is unknown, every use has room.
#pragma once

#include <vector>

#include "io/disk.h"
#include "storage/options.h"
#include "storage_protocol/disk_thresholds.h"

namespace tusker::storage {

class DiskBudget {
 public:
  // `directory` is on the disk.
  DiskBudget(io::Disk& disk, std::string directory) : disk_(disk), directory_(std::move(directory)) {}

  // Zeros if it is unknown.
  io::DiskSpace ReadSpace() const { return disk_.GetSpace(directory_).value_or(io::DiskSpace()); }
  // The free space above `floor`.
  uint64_t GetAvailableBytes(const DiskShare& floor = {}) const;
  // Precedes a write. Fails like a full disk if less than `floor` is free.
  absl::Status CheckRoom(const DiskShare& floor) const;
  // Divides kGuaranteedLogShare among the volumes' unarchived logs, smallest first. Returns the size up to
  // which a log is guaranteed, or INT64_MAX if all of them are.
  int64_t ComputeGuaranteedLogBytes(const RetentionOptions& options, std::vector<int64_t> log_sizes) const;

 private:
  io::Disk& disk_;
  const std::string directory_;
};

// The available space below which a store of `stored_bytes` has room for the folds of only a few partitions.
uint64_t ComputeLowSpaceBytes(const RunOptions& options, uint64_t stored_bytes);

}  // namespace tusker::storage
