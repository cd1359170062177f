// The CPU limit of a compute: a token bucket over the measured CPU time of the whole process.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>

#include "common/spin_lock.h"

namespace tusker::compute {

// How much of the burst is left.
enum class BurstLevel : uint8_t {
  kSpent,     // Under 5%: the load exceeds the limit, and pauses are being taken.
  kReserve,   // Under a quarter. Long statements slow down, so that short ones need not pause.
  kDraining,  // Under half. Without growth, a pause will follow.
  kNormal,
  kFull,  // Over 90%. Optional work, such as polling, cannot cause a pause.
};

// What is left of the CPU time that the sizes of the last 5 s allow. Not thread-safe.
class CpuWindow {
 public:
  // The last `elapsed_ns` before `now_ns` had a limit of `cores`, and used `used_ns`.
  void Update(int64_t now_ns, int64_t elapsed_ns, double cores, int64_t used_ns);
  double GetRemainingNs() const { return remaining_ns_; }

 private:
  static constexpr int64_t kSlotNs = 100'000'000;
  static constexpr int64_t kSlotCount = 51;  // The present one, and those of 5 s before it.

  std::array<double, kSlotCount> balances_ns_{};
  double remaining_ns_ = 0;
  int64_t age_ns_ = 0;
};

// The arithmetic of the limit, without clocks. Not thread-safe.
class TokenBucket {
 public:
  // The bucket holds this many seconds of the limit, which is 6% of 5 s. The rest of the 10% by which any 5 s
  // may exceed the limit is for debt.
  static constexpr double kBurstSeconds = 0.3;

  TokenBucket(double cores, int64_t now_ns, int64_t cpu_time_ns);

  // Growth ends a pause and adds a third of the difference in capacity. With all of it, sizes that alternate
  // would exceed the limit. A shrink discards the tokens that no longer fit.
  void SetCores(double cores);
  // `cpu_time_ns` is cumulative.
  void Update(int64_t now_ns, int64_t cpu_time_ns);

  // How long all threads must pause to repay the debt, with a small surplus. Zero if there is no debt.
  // Just after a large growth, the window allows less than the burst of the new size.
  int64_t GetPauseNs() const;
  BurstLevel GetLevel() const;
  int64_t GetSpentNs() const { return static_cast<int64_t>(full_level_ns_ - tokens_ns_); }
  bool IsDraining() const { return GetLevel() <= BurstLevel::kDraining; }

 private:
  double GetCapacityNs() const { return cores_ * kBurstSeconds * 1e9; }

  CpuWindow window_;
  double cores_;
  double tokens_ns_;
  double
      full_level_ns_;  // What GetLevel compares with: the capacity, or less until a grown bucket has filled.
  int64_t last_update_ns_;
  int64_t last_cpu_time_ns_;
};

int64_t GetProcessCpuTimeNs();

// Thread-safe.
class CpuLimiter {
 public:
  explicit CpuLimiter(double cores);

  void SetCores(double cores);
  // Called, on any thread and at most every 20 ms, while the burst is being spent. Set it before Throttle.
  void SetPressureHandler(std::function<void()> handler) { pressure_handler_ = std::move(handler); }

  // Blocks the calling thread while the process is in debt. Costs one comparison between samples.
  void Throttle(int64_t now_ns) {
    if (now_ns >= next_sample_ns_.load(std::memory_order_relaxed)) SampleAndPause(now_ns);
  }

  // Cumulative wall time during which the process was in debt.
  int64_t GetThrottledNs() const { return throttled_ns_.load(std::memory_order_relaxed); }
  int64_t GetSpentBurstNs() const { return spent_burst_ns_.load(std::memory_order_relaxed); }
  BurstLevel GetLevel() const { return level_.load(std::memory_order_relaxed); }
  bool IsDraining() const { return GetLevel() <= BurstLevel::kDraining; }

 private:
  void SampleAndPause(int64_t now_ns);
  int64_t Sample(int64_t now_ns);

  std::function<void()> pressure_handler_;
  std::atomic<int64_t> next_sample_ns_{0};
  std::atomic<int64_t> throttled_ns_{0};
  std::atomic<int64_t> spent_burst_ns_{0};
  std::atomic<BurstLevel> level_{BurstLevel::kFull};

  SpinLock lock_;
  TokenBucket bucket_;           // Guarded by lock_.
  int64_t paused_until_ns_ = 0;  // Guarded by lock_.
  int64_t last_report_ns_ = 0;   // Guarded by lock_.
};

}  // namespace tusker::compute
