#pragma once

#include <algorithm>
#include <cstdint>

#include "common/units.h"

namespace tusker::io {

// Decides whether a loop that has run out of work polls before it sleeps. Waking a sleeping thread costs both
// threads CPU time and delays the work, so polling is cheaper while idle periods are short
// (journal/wake-ups.md). Reads no clock. Not thread-safe.
class PollPolicy {
 public:
  // Polls while the mean idle period is shorter than `max_mean_idle_ns`. Zero disables polling.
  void SetMaxMeanIdleNs(int64_t max_mean_idle_ns) { max_mean_idle_ns_ = max_mean_idle_ns; }
  bool IsEnabled() const { return max_mean_idle_ns_ > 0; }

  // How long to poll in the idle period that starts at `now_ns`.
  int64_t GetPollDurationNs(int64_t now_ns) const {
    return mean_idle_ns_ < max_mean_idle_ns_ && now_ns >= suspended_until_ns_ ? GetMaxPollNs() : 0;
  }

  // An idle period has ended with work, while the loop polled or slept.
  void RecordIdlePeriod(int64_t duration_ns) {
    // The bounds keep one long pause from ending polling, and a long idle time from delaying its start.
    const int64_t max_duration_ns = GetMaxPollNs();
    mean_idle_ns_ = std::min(mean_idle_ns_, max_duration_ns);
    mean_idle_ns_ += (std::min(duration_ns, max_duration_ns) - mean_idle_ns_) / kMeanPeriodCount;
  }

  // Another thread has used this CPU for `duration_ns` during a poll. A sleeping loop would have been woken
  // on an idle CPU or ahead of that thread, so polling stops for long enough to make such delays rare.
  void RecordPreemption(int64_t now_ns, int64_t duration_ns) {
    // A preemption soon after the last suspension means that the CPUs are still oversubscribed.
    const bool is_repeated = now_ns - duration_ns - suspended_until_ns_ < kRepetitionWindowNs;
    suspension_factor_ =
        is_repeated ? std::min(4 * suspension_factor_, kMaxSuspensionFactor) : kMinSuspensionFactor;
    suspended_until_ns_ = now_ns + std::min(duration_ns * suspension_factor_, kMaxSuspensionNs);
  }

 private:
  static constexpr int64_t kMeanPeriodCount = 16;
  static constexpr int64_t kMinSuspensionFactor = 100;
  static constexpr int64_t kMaxSuspensionFactor = 1600;
  static constexpr int64_t kRepetitionWindowNs = 20 * kMillisecond;
  static constexpr int64_t kMaxSuspensionNs = 5 * kSecond;

  int64_t GetMaxPollNs() const { return 3 * max_mean_idle_ns_; }

  int64_t max_mean_idle_ns_ = 0;
  int64_t mean_idle_ns_ = INT64_MAX;
  int64_t suspended_until_ns_ = 0;
  int64_t suspension_factor_ = kMinSuspensionFactor;
};

}  // namespace tusker::io
