// A file that only takes space. Freeing pages takes some, for the page map and the journal, so a node whose
// disk is full gives this up for that purpose. Log thread only.
#pragma once

#include <mutex>
#include <string>
#include <utility>

#include "io/disk.h"
#include "storage/options.h"
#include "storage/scheduling/semaphore.h"

namespace tusker::storage {

// Every call parks.
class DiskReserve {
 public:
  DiskReserve(io::Disk& disk, const StorageNodeOptions& options) : disk_(disk), options_(options) {}

  // Of the whole disk. UINT64_MAX if that is unknown.
  uint64_t GetFreeBytes() const {
    const absl::StatusOr<io::DiskSpace> space = disk_.GetSpace(options_.data_directory);
    return space.ok() ? space->free_bytes : UINT64_MAX;
  }
  // True if the disk has this multiple of the reserve's size free.
  bool HasFreeSpace(int64_t multiple) const {
    return std::cmp_greater_equal(GetFreeBytes(), multiple * options_.reserve_bytes);
  }

  // Does nothing while the disk has little room.
  void Allocate() {
    const std::lock_guard lock(mutex_);
    if (is_allocated_ || !HasFreeSpace(2)) return;
    const auto file = disk_.Open(GetPath(), {.create = true});
    is_allocated_ = file.ok() && (*file)->Allocate(0, options_.reserve_bytes).ok();
  }

  void Release() {
    const std::lock_guard lock(mutex_);
    disk_.Remove(GetPath()).IgnoreError();
    is_allocated_ = false;
  }

 private:
  std::string GetPath() const { return options_.data_directory + "/reserve"; }

  io::Disk& disk_;
  const StorageNodeOptions& options_;
  Semaphore mutex_{1};  // Keeps the removal from overtaking an allocation.
  bool is_allocated_ = false;
};

}  // namespace tusker::storage
