#include "compute/cpu_limiter.h"

#include <algorithm>
#include <chrono>
#include <ctime>
#include <mutex>
#include <numeric>
#include <thread>

#include "common/units.h"
#include "io/clock.h"

namespace tusker::compute {
namespace {

// Reading the process's CPU time is a system call that visits every thread. With more than half of the burst
// left, 20 threads cannot overdraw the bucket by much between two slow samples.
constexpr int64_t kSlowSampleIntervalNs = 5 * kMillisecond;
constexpr int64_t kFastSampleIntervalNs = 500 * kMicrosecond;
// A pause is taken in slices, so that growth ends it at once.
constexpr int64_t kMaxPauseSliceNs = 2 * kMillisecond;
// Sleeping and sampling cost each thread up to 50 us of CPU time. A pause that repaid only the debt could
// cost more than it earns, and then the threads would do nothing else.
constexpr double kPauseSurplusNs = 500 * kMicrosecond;
constexpr int64_t kPressureReportIntervalNs = 20 * kMillisecond;
// Leaves a point of the promised 110% for what is used between two samples.
constexpr double kMaxWindowUtilization = 1.09;

}  // namespace

void CpuWindow::Update(int64_t now_ns, int64_t elapsed_ns, double cores, int64_t used_ns) {
  const double rate =
      kMaxWindowUtilization * cores - static_cast<double>(used_ns) / static_cast<double>(elapsed_ns);
  const int64_t start_ns = now_ns - elapsed_ns;
  const int64_t last_slot = now_ns / kSlotNs;
  for (int64_t slot = std::max(start_ns / kSlotNs, last_slot - kSlotCount + 1); slot <= last_slot; ++slot) {
    double& balance_ns = balances_ns_[slot % kSlotCount];
    if (slot > start_ns / kSlotNs) balance_ns = 0;
    balance_ns += rate * static_cast<double>(std::min(now_ns, (slot + 1) * kSlotNs) -
                                             std::max(start_ns, slot * kSlotNs));
  }
  age_ns_ += elapsed_ns;
  if (age_ns_ < (kSlotCount - 1) * kSlotNs) return;
  // The oldest slot is partly outside the window, so only its debt counts.
  remaining_ns_ = std::reduce(balances_ns_.begin(), balances_ns_.end()) -
                  std::max(balances_ns_[(last_slot + 1) % kSlotCount], 0.0);
}

TokenBucket::TokenBucket(double cores, int64_t now_ns, int64_t cpu_time_ns)
    : cores_(cores),
      tokens_ns_(GetCapacityNs()),
      full_level_ns_(tokens_ns_),
      last_update_ns_(now_ns),
      last_cpu_time_ns_(cpu_time_ns) {}

void TokenBucket::SetCores(double cores) {
  const double old_capacity_ns = GetCapacityNs();
  cores_ = cores;
  if (GetCapacityNs() > old_capacity_ns) {
    const double added_ns = (GetCapacityNs() - old_capacity_ns) / 3;
    tokens_ns_ = std::max(tokens_ns_, 0.0) + added_ns;
    // The bucket must not look drained by the old size, or the autoscaler would grow again.
    full_level_ns_ = std::min(full_level_ns_ + added_ns, tokens_ns_ / 0.75);
  }
  tokens_ns_ = std::min(GetCapacityNs(), tokens_ns_);
  full_level_ns_ = std::min(GetCapacityNs(), full_level_ns_);
}

void TokenBucket::Update(int64_t now_ns, int64_t cpu_time_ns) {
  if (now_ns <= last_update_ns_) return;
  window_.Update(now_ns, now_ns - last_update_ns_, cores_, cpu_time_ns - last_cpu_time_ns_);
  tokens_ns_ += static_cast<double>(now_ns - last_update_ns_) * cores_;
  tokens_ns_ = std::min(GetCapacityNs(), tokens_ns_ - static_cast<double>(cpu_time_ns - last_cpu_time_ns_));
  full_level_ns_ = std::max(full_level_ns_, tokens_ns_);
  last_update_ns_ = now_ns;
  last_cpu_time_ns_ = cpu_time_ns;
}

int64_t TokenBucket::GetPauseNs() const {
  const double balance_ns = std::min(tokens_ns_, window_.GetRemainingNs());
  return balance_ns < 0 ? static_cast<int64_t>((kPauseSurplusNs - balance_ns) / cores_) : 0;
}

BurstLevel TokenBucket::GetLevel() const {
  const double fraction = tokens_ns_ / full_level_ns_;
  if (fraction < 0.05) return BurstLevel::kSpent;
  if (fraction < 0.25) return BurstLevel::kReserve;
  if (fraction < 0.5) return BurstLevel::kDraining;
  return fraction < 0.9 ? BurstLevel::kNormal : BurstLevel::kFull;
}

int64_t GetProcessCpuTimeNs() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

CpuLimiter::CpuLimiter(double cores)
    : bucket_(cores, io::GetSystemClock().GetMonotonicNs(), GetProcessCpuTimeNs()) {}

void CpuLimiter::SetCores(double cores) {
  const std::lock_guard lock(lock_);
  bucket_.SetCores(cores);
  level_.store(bucket_.GetLevel(), std::memory_order_relaxed);
  spent_burst_ns_.store(bucket_.GetSpentNs(), std::memory_order_relaxed);
}

void CpuLimiter::SampleAndPause(int64_t now_ns) {
  // The threads that are not throttled, such as the volume's, can keep the bucket in debt by themselves. The
  // bound lets the caller, which may be the autoscaler's loop, make progress nevertheless.
  const int64_t deadline_ns = now_ns + 50 * kMillisecond;
  while (now_ns < deadline_ns) {
    const int64_t pause_ns = Sample(now_ns);
    if (pause_ns == 0) return;
    std::this_thread::sleep_for(std::chrono::nanoseconds(pause_ns));
    now_ns = io::GetSystemClock().GetMonotonicNs();
  }
}

int64_t CpuLimiter::Sample(int64_t now_ns) {
  const int64_t cpu_time_ns = GetProcessCpuTimeNs();
  std::unique_lock lock(lock_);
  bucket_.Update(now_ns, cpu_time_ns);
  const int64_t pause_ns = std::min(bucket_.GetPauseNs(), kMaxPauseSliceNs);
  const bool is_draining = bucket_.IsDraining();
  level_.store(bucket_.GetLevel(), std::memory_order_relaxed);
  spent_burst_ns_.store(bucket_.GetSpentNs(), std::memory_order_relaxed);
  const int64_t interval_ns = is_draining ? kFastSampleIntervalNs : kSlowSampleIntervalNs;
  next_sample_ns_.store(pause_ns > 0 ? 0 : now_ns + interval_ns, std::memory_order_relaxed);
  if (pause_ns > 0 && now_ns + pause_ns > paused_until_ns_) {
    throttled_ns_.fetch_add(now_ns + pause_ns - std::max(now_ns, paused_until_ns_),
                            std::memory_order_relaxed);
    paused_until_ns_ = now_ns + pause_ns;
  }
  if (is_draining && pressure_handler_ && now_ns - last_report_ns_ >= kPressureReportIntervalNs) {
    last_report_ns_ = now_ns;
    lock.unlock();
    pressure_handler_();
  }
  return pause_ns;
}

}  // namespace tusker::compute
