#include "volume/read/bulk_window.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace tusker::volume {
namespace {

// The excess over 1 is the queue at the bottleneck, in round trips, and the growth in each round.
constexpr double kGain = 1.5;
// The last rounds of each cycle have this fraction of the window, which measures the latency without a queue.
constexpr int64_t kProbeDivisor = 3;
constexpr int64_t kRoundsPerCycle = 32;
constexpr int64_t kProbeRoundCount = 2;
constexpr int64_t kLatencySmoothing = 32;
// A stall counts as at most this multiple of the mean.
constexpr int64_t kMaxSampleFactor = 4;
// Misses and commits may take this many times their undisturbed latency, plus the slack.
constexpr double kMaxForegroundFactor = 1.25;
constexpr double kForegroundSlackNs = 200'000;
constexpr int64_t kMinForegroundSampleCount = 8;
constexpr int64_t kForegroundSmoothing = 256;
constexpr double kLimitDecrease = 0.8;
constexpr double kLimitIncrease = 1.03;  // In each round without a decrease.

}  // namespace

BulkWindow::Ticket BulkWindow::StartBatch(int64_t page_count, int64_t now_ns) {
  const std::lock_guard lock(lock_);
  const bool is_unloaded = in_flight_count_ < std::max(kMinPageCount, target_page_count_ / kProbeDivisor);
  in_flight_count_ += page_count;
  round_max_in_flight_count_ = std::max(round_max_in_flight_count_, in_flight_count_);
  return {page_count, now_ns, finished_count_, is_unloaded};
}

void BulkWindow::FinishBatch(const Ticket& ticket, bool is_delivered, int64_t now_ns) {
  const std::lock_guard lock(lock_);
  in_flight_count_ -= ticket.page_count;
  if (!is_delivered) return;
  finished_count_ += ticket.page_count;
  const int64_t latency_ns = std::max<int64_t>(now_ns - ticket.send_time_ns, 1);
  const int64_t mean_ns = GetLatencyNs() > 0 ? GetLatencyNs() : latency_ns;
  const int64_t sample_ns = std::min(latency_ns, kMaxSampleFactor * mean_ns);
  latency_ns_.store(mean_ns + (sample_ns - mean_ns) / kLatencySmoothing, std::memory_order_relaxed);
  if (ticket.is_unloaded) {
    unloaded_latency_ns_ += (static_cast<double>(sample_ns) - unloaded_latency_ns_) /
                            static_cast<double>(std::min(++unloaded_sample_count_, kLatencySmoothing));
  }
  // A batch that was faster than the mean spans too few arrivals for a rate.
  round_pages_per_ns_ =
      std::max(round_pages_per_ns_, static_cast<double>(finished_count_ - ticket.earlier_finished_count) /
                                        static_cast<double>(std::max(latency_ns, mean_ns)));
  if (ticket.earlier_finished_count >= round_start_count_) FinishRound();
}

void BulkWindow::RecordForegroundLatency(Foreground kind, int64_t latency_ns) {
  const std::unique_lock lock(lock_, std::try_to_lock);
  if (!lock) return;
  ForegroundLatency& latency = foreground_latencies_[static_cast<size_t>(kind)];
  auto sample_ns = static_cast<double>(latency_ns);
  const bool has_mean = latency.undisturbed_count >= kMinForegroundSampleCount;
  if (has_mean)
    sample_ns = std::min(sample_ns, kMaxSampleFactor * (latency.undisturbed_ns + kForegroundSlackNs));
  if (in_flight_count_ == 0) {
    latency.undisturbed_ns +=
        (sample_ns - latency.undisturbed_ns) /
        static_cast<double>(std::min(++latency.undisturbed_count, kForegroundSmoothing));
  } else if (has_mean) {
    latency.total_ns += sample_ns;
    ++latency.sample_count;
  }
}

void BulkWindow::AdjustForegroundLimit() {
  bool is_disturbed = false;
  for (ForegroundLatency& latency : foreground_latencies_) {
    if (latency.sample_count < kMinForegroundSampleCount) continue;
    const double mean_ns =
        std::exchange(latency.total_ns, 0) / static_cast<double>(std::exchange(latency.sample_count, 0));
    is_disturbed |= mean_ns > kMaxForegroundFactor * latency.undisturbed_ns + kForegroundSlackNs;
  }
  foreground_limit_ =
      std::clamp<double>(is_disturbed ? kLimitDecrease * static_cast<double>(target_page_count_)
                                      : kLimitIncrease * foreground_limit_,
                         kMinPageCount, kMaxPageCount);
}

void BulkWindow::FinishRound() {
  AdjustForegroundLimit();
  // A low rate says nothing about the path if the readers did not ask for more.
  if (round_max_in_flight_count_ >= target_page_count_ / 2 ||
      round_pages_per_ns_ > std::ranges::max(pages_per_ns_))
    pages_per_ns_[rate_count_++ % pages_per_ns_.size()] = round_pages_per_ns_;
  target_page_count_ = static_cast<int64_t>(std::clamp<double>(
      kGain * std::ranges::max(pages_per_ns_) * unloaded_latency_ns_, kMinPageCount, foreground_limit_));
  const bool is_probe = ++round_index_ % kRoundsPerCycle >= kRoundsPerCycle - kProbeRoundCount;
  window_page_count_.store(std::max(kMinPageCount, target_page_count_ / (is_probe ? kProbeDivisor : 1)),
                           std::memory_order_relaxed);
  round_start_count_ = finished_count_;
  round_max_in_flight_count_ = in_flight_count_;
  round_pages_per_ns_ = 0;
}

}  // namespace tusker::volume
