#pragma once

#include <algorithm>
#include <array>
#include <numeric>

#include "storage_protocol/messages.h"

namespace tusker::storage {

// Times the latest period in which a copy did not append received frames at once.
class LogWaitTimer {
 public:
  // `reason` applies from `now_ns` on. The copy has received frames through `received_lsn`.
  void Update(LogWaitReason reason, int64_t now_ns, Lsn received_lsn) {
    if (reason_ != LogWaitReason::kNone) {
      durations_ns_[static_cast<size_t>(reason_)] += now_ns - update_time_ns_;
      end_lsn_ = received_lsn;
    } else if (reason != LogWaitReason::kNone) {
      durations_ns_ = {};
    }
    reason_ = reason;
    update_time_ns_ = now_ns;
  }

  // Sets the wait of `load`, if it has delayed any log above `acknowledged_lsn`.
  void DescribeWait(Lsn acknowledged_lsn, NodeLoad& load) const {
    if (acknowledged_lsn >= end_lsn_) return;
    load.wait_reason =
        static_cast<LogWaitReason>(std::ranges::max_element(durations_ns_) - durations_ns_.begin());
    load.wait_ns = std::reduce(durations_ns_.begin(), durations_ns_.end());
  }

 private:
  LogWaitReason reason_ = LogWaitReason::kNone;
  int64_t update_time_ns_ = 0;
  Lsn end_lsn_ = 0;  // Of the frames that have waited.
  std::array<int64_t, static_cast<size_t>(LogWaitReason::kRateLimit) + 1> durations_ns_{};
};

}  // namespace tusker::storage
