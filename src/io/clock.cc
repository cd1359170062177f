#include "io/clock.h"

#include <ctime>

#include "common/units.h"

namespace tusker::io {
namespace {

int64_t ReadClockNs(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

class SystemClock final : public Clock {
 public:
  int64_t GetMonotonicNs() const override { return ReadClockNs(CLOCK_BOOTTIME); }
  int64_t GetWallTimeUs() const override { return ReadClockNs(CLOCK_REALTIME) / kMicrosecond; }
};

}  // namespace

Clock& GetSystemClock() {
  static auto* const clock = new SystemClock;
  return *clock;
}

}  // namespace tusker::io
