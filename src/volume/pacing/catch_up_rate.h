// Estimates the rate of the log at which the slowest of the lagging copies, slices and archive still gains.
// See journal/storage-rate-control.md. It reads no clock, and is not thread-safe.
#pragma once

#include <algorithm>

#include "common/units.h"
#include "volume/catch_up_monitor.h"

namespace tusker::volume {

class CatchUpRate {
 public:
  explicit CatchUpRate(int64_t interval_ns) : interval_ns_(interval_ns) {}

  bool IsSampleDue(int64_t now_ns) const { return now_ns - sample_time_ns_ >= interval_ns_; }

  // `lagging_lsns` has the progress of the members that lag. Without any, the estimate follows the log's own
  // rate, so that a new lag slows it by a quarter at first.
  void AddSample(int64_t now_ns, storage::Lsn commit_point, CatchUpMonitor::LsnsByMember lagging_lsns) {
    const double elapsed_seconds = static_cast<double>(now_ns - sample_time_ns_) / kSecond;
    const double log_rate =
        commit_point_ == 0 ? 0 : static_cast<double>(commit_point - commit_point_) / elapsed_seconds;
    std::optional<double> rate;
    for (const auto& [name, lsn] : lagging_lsns) {
      const auto previous = lagging_lsns_.find(name);
      if (previous == lagging_lsns_.end() || lsn < previous->second) continue;
      // A page copy ends with a jump of the LSN.
      rate = std::min(rate.value_or(kMaxSampleFactor * std::max(log_rate, progress_rate_)),
                      static_cast<double>(lsn - previous->second) / elapsed_seconds);
    }
    // A mean, because the archive advances in bursts.
    if (rate.has_value() || lagging_lsns.empty())
      progress_rate_ += (rate.value_or(log_rate) - progress_rate_) * kSampleWeight;
    sample_time_ns_ = now_ns;
    commit_point_ = commit_point;
    lagging_lsns_ = std::move(lagging_lsns);
  }

  int64_t GetBytesPerSecond() const { return static_cast<int64_t>(kLogShare * progress_rate_); }

 private:
  static constexpr double kLogShare = 0.75;  // The rest of the progress closes the gap.
  static constexpr double kSampleWeight = 0.5;
  static constexpr double kMaxSampleFactor = 4;

  const int64_t interval_ns_;
  int64_t sample_time_ns_ = 0;
  storage::Lsn commit_point_ = 0;
  CatchUpMonitor::LsnsByMember lagging_lsns_;
  double progress_rate_ = 0;  // In bytes a second.
};

}  // namespace tusker::volume
