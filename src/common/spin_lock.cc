#include "common/spin_lock.h"

#include <immintrin.h>

#include <algorithm>
#include <chrono>
#include <thread>

namespace tusker {

void SpinBackoff::Pause() {
  constexpr int kSpinCount = 1024;  // 20 to 50 us, about the cost of a sleep.
  constexpr int kMaxSleepShift = 4;
  constexpr std::chrono::microseconds kFirstSleep{20};
  if (attempt_count_ < kSpinCount) {
    _mm_pause();
  } else {
    std::this_thread::sleep_for(kFirstSleep * (1 << (attempt_count_ - kSpinCount)));
  }
  attempt_count_ = std::min(attempt_count_ + 1, kSpinCount + kMaxSleepShift);
}

constinit thread_local int held_lock_count = 0;

void SpinLock::LockContended() {
  SpinBackoff backoff;
  do {
    backoff.Pause();
  } while (!try_lock());
}

}  // namespace tusker
