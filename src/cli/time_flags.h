// Times and durations as people type them. Both functions throw std::runtime_error with the accepted forms.
#pragma once

#include <absl/time/time.h>

#include <string>

namespace tusker::cli {

// "now", "+DURATION", "-DURATION", a date, or a date and time. One without an offset is in the C library's
// local zone, and must exist exactly once there.
absl::Time ParseTimeFlag(const std::string& text, absl::Time now);

// Such as "90s", "15m", "1h30m", "2d" or "2 hours".
absl::Duration ParseDurationFlag(const std::string& text);

}  // namespace tusker::cli
