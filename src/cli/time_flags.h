// Times and durations as people type them. The parsers throw std::runtime_error with the accepted forms.
#pragma once

#include <absl/time/time.h>

#include <string>

namespace tusker::cli {

// "now", "+DURATION", "-DURATION", a date, or a date and time. One without an offset is in the C library's
// local zone, and must exist exactly once there.
absl::Time ParseTimeFlag(const std::string& text, absl::Time now);

// Such as "90s", "15m", "1h30m", "2d" or "2 hours". "1M" is refused, since it may mean a month.
absl::Duration ParseDurationFlag(const std::string& text);

// Such as "1 day 6 hours".
std::string DescribeDuration(int64_t seconds);

}  // namespace tusker::cli
