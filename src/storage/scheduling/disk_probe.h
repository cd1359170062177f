// Finds a disk that hangs although the journal has no write pending, as on a node with only slices. A
// checkpoint or a fetch can rightly take long, so a slow one only causes a small write that must end. Log
// thread only.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "io/disk.h"
#include "storage/options.h"
#include "storage/scheduling/fiber_scope.h"

namespace tusker::storage {

// A disk on which one write takes this long counts as failed.
inline constexpr int64_t kHungWriteNs = 30 * kSecond;

class DiskProbe {
 public:
  DiskProbe(io::Disk& disk, FiberScope& fibers, const StorageNodeOptions& options)
      : disk_(disk), fibers_(fibers), options_(options) {}

  // The work lasts until the result is destroyed, and is slow from `slow_after_ns` on.
  [[nodiscard]] auto TrackWork(int64_t slow_after_ns) {
    const auto position = slow_times_ns_.insert(fibers_.GetNowNs() + slow_after_ns);
    return absl::Cleanup([this, position] { slow_times_ns_.erase(position); });
  }

  // Starts a probe if one is due. `on_failure` gets an error other than that of a full disk. Never parks.
  void StartIfDue(std::function<void(const absl::Status&)> on_failure);
  bool IsHung() const {
    return start_time_ns_.has_value() && fibers_.GetNowNs() - *start_time_ns_ > kHungWriteNs;
  }

 private:
  io::Disk& disk_;
  FiberScope& fibers_;
  const StorageNodeOptions& options_;
  std::multiset<int64_t> slow_times_ns_;
  std::optional<int64_t> start_time_ns_;  // Of the probe in progress.
  int64_t next_time_ns_ = 0;
};

}  // namespace tusker::storage
