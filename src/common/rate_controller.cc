#include "common/rate_controller.h"

#include <algorithm>

namespace tusker {
namespace {

constexpr int64_t kIntervalNs = 20 * kMillisecond;
constexpr double kRateAveragingNs = 200 * kMillisecond;
constexpr double kTargetPerBaseline = 1.5;
// The rate is steady when one interval in seven misses the target.
constexpr double kIncreaseFactor = 1.05;
constexpr double kDecreaseFactor = 0.75;
// A rate that the background work has not used is untested.
constexpr double kMaxRatePerUsedRate = 2;
// Background work within this factor of its minimum rate is not the cause of the latency.
constexpr double kUndisturbedRateFactor = 1.5;
constexpr double kUndisturbedBaselineWeight = 1.0 / 16;
constexpr double kDisturbedBaselineWeight = 1.0 / 256;
// Keeps one stall from raising the baseline by much.
constexpr double kMaxSamplePerBaseline = 3;

}  // namespace

void RateController::RecordForeground(int64_t now_ns, int64_t byte_count) {
  FinishIntervalIfDue(now_ns);
  foreground_end_ns_ = now_ns + options_.foreground_timeout_ns;
  interval_.foreground_bytes += byte_count;
}

void RateController::RecordBackground(int64_t now_ns, int64_t byte_count) {
  FinishIntervalIfDue(now_ns);
  interval_.background_bytes += byte_count;
}

void RateController::RecordLatency(int64_t now_ns, int64_t latency_ns) {
  interval_.max_latency_ns = std::max({interval_.max_latency_ns, latency_ns, int64_t{1}});
  FinishIntervalIfDue(now_ns);
}

int64_t RateController::GetTargetLatencyNs() const {
  return static_cast<int64_t>(kTargetPerBaseline * baseline_latency_ns_) + options_.latency_slack_ns;
}

double RateController::GetMinBytesPerSecond() const {
  return std::max(static_cast<double>(options_.min_bytes_per_second), foreground_bytes_per_second_);
}

void RateController::FinishIntervalIfDue(int64_t now_ns) {
  if (now_ns - interval_.start_ns < kIntervalNs) return;
  const auto elapsed_ns = static_cast<double>(now_ns - interval_.start_ns);
  const auto update_average = [&](double& average, int64_t byte_count) {
    const double bytes_per_second = static_cast<double>(byte_count) * kSecond / elapsed_ns;
    average += (bytes_per_second - average) * std::min(1.0, elapsed_ns / kRateAveragingNs);
  };
  update_average(foreground_bytes_per_second_, interval_.foreground_bytes);
  update_average(background_bytes_per_second_, interval_.background_bytes);
  if (!IsForegroundActive(now_ns)) {
    bytes_per_second_ = static_cast<double>(options_.initial_bytes_per_second);
    if (interval_.max_latency_ns != 0 && background_bytes_per_second_ == 0) UpdateBaseline();
  } else if (interval_.max_latency_ns != 0) {
    UpdateBaseline();
    UpdateRate();
  }
  interval_ = {.start_ns = now_ns};
}

void RateController::UpdateBaseline() {
  const auto sample_ns = static_cast<double>(interval_.max_latency_ns);
  if (background_bytes_per_second_ > kUndisturbedRateFactor * GetMinBytesPerSecond()) {
    baseline_latency_ns_ += std::min(sample_ns - baseline_latency_ns_, 0.0) * kDisturbedBaselineWeight;
    return;
  }
  const double max_sample_ns =
      kMaxSamplePerBaseline * baseline_latency_ns_ + static_cast<double>(options_.latency_slack_ns);
  baseline_latency_ns_ +=
      (std::min(sample_ns, max_sample_ns) - baseline_latency_ns_) * kUndisturbedBaselineWeight;
}

void RateController::UpdateRate() {
  const bool is_congested = interval_.has_backlog || interval_.max_latency_ns > GetTargetLatencyNs();
  const double max_bytes_per_second = std::max(static_cast<double>(options_.initial_bytes_per_second),
                                               kMaxRatePerUsedRate * background_bytes_per_second_);
  bytes_per_second_ *= is_congested ? kDecreaseFactor : kIncreaseFactor;
  bytes_per_second_ = std::max(std::min(bytes_per_second_, max_bytes_per_second), GetMinBytesPerSecond());
}

}  // namespace tusker
