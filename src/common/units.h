// Constants for sizes and durations, and the resources that a size in units grants.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tusker {

inline constexpr int64_t kKiB = 1024;
inline constexpr int64_t kMiB = 1024 * kKiB;
inline constexpr int64_t kGiB = 1024 * kMiB;

// Durations and monotonic times are int64_t nanoseconds, in variables whose names end in _ns.
inline constexpr int64_t kMicrosecond = 1000;
inline constexpr int64_t kMillisecond = 1000 * kMicrosecond;
inline constexpr int64_t kSecond = 1000 * kMillisecond;

struct UnitScale {
  int64_t pool_bytes_per_unit = 16 * kMiB;

  static constexpr double GetCpuCores(int units) { return units / 4.0; }
  constexpr int64_t GetPoolLimitBytes(int units) const { return std::max(2, units) * pool_bytes_per_unit; }
  constexpr int64_t GetMemoryCapBytes(int units) const {
    return GetPoolLimitBytes(units) + 16 * kMiB + units * (pool_bytes_per_unit / 4);
  }
};

}  // namespace tusker
