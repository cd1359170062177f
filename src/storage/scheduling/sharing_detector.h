#pragma once

#include <atomic>
#include <cstdint>

#include "storage_protocol/types.h"

namespace tusker::storage {

// Tells whether more than one volume has used a resource within the last `interval_ns`. Thread-safe.
class SharingDetector {
 public:
  explicit SharingDetector(int64_t interval_ns) : interval_ns_(interval_ns) {}

  void RecordUse(VolumeId volume_id, int64_t now_ns) {
    // The first test keeps a volume that is alone from writing the cache line.
    if (last_volume_id_ != volume_id && last_volume_id_.exchange(volume_id) != 0)
      shared_until_ns_ = now_ns + interval_ns_;
  }
  bool IsShared(int64_t now_ns) const { return now_ns < shared_until_ns_; }

 private:
  const int64_t interval_ns_;
  std::atomic<VolumeId> last_volume_id_{0};
  std::atomic<int64_t> shared_until_ns_{0};
};

}  // namespace tusker::storage
