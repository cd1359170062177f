#pragma once

#include <optional>

#include "common/units.h"
#include "io/environment.h"

namespace tusker::control {

// Notices that this process has not run, and so has unread messages and outdated timers. Lives as long as its
// loop.
class PauseDetector {
 public:
  explicit PauseDetector(const io::Environment& environment) : environment_(environment) { Tick(); }

  // The time since this process started, or since its last pause of more than a second ended.
  int64_t GetRunningNs() const {
    const int64_t now_ns = environment_.GetClock().GetMonotonicNs();
    return now_ns - tick_time_ns_ > kMaxTickGapNs ? 0 : now_ns - running_since_ns_;
  }

  // The last tick before the latest pause, or nothing if there was none.
  std::optional<int64_t> GetPauseStartNs() const {
    const int64_t now_ns = environment_.GetClock().GetMonotonicNs();
    return now_ns - tick_time_ns_ > kMaxTickGapNs ? tick_time_ns_ : pause_start_ns_;
  }

 private:
  static constexpr int64_t kTickIntervalNs = 250 * kMillisecond;
  static constexpr int64_t kMaxTickGapNs = kSecond + kTickIntervalNs;

  void Tick() {
    const int64_t now_ns = environment_.GetClock().GetMonotonicNs();
    if (now_ns - tick_time_ns_ > kMaxTickGapNs) {
      pause_start_ns_ = tick_time_ns_;
      running_since_ns_ = now_ns;
    }
    tick_time_ns_ = now_ns;
    environment_.loop.RunAfter(kTickIntervalNs, [this] { Tick(); });
  }

  const io::Environment environment_;
  int64_t tick_time_ns_ = environment_.GetClock().GetMonotonicNs();
  int64_t running_since_ns_ = tick_time_ns_;
  std::optional<int64_t> pause_start_ns_;
};

}  // namespace tusker::control
