#pragma once

#include <cstdint>

namespace tusker::io {

// Thread-safe.
class Clock {
 public:
  virtual ~Clock() = default;

  // Never goes back, and includes time during which the machine was suspended.
  virtual int64_t GetMonotonicNs() const = 0;
  // Microseconds since 1970. May jump.
  virtual int64_t GetWallTimeUs() const = 0;
};

Clock& GetSystemClock();

}  // namespace tusker::io
