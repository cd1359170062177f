#include "cli/time_flags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <stdexcept>

namespace tusker::cli {

absl::Duration ParseDurationFlag(const std::string& text) {
  const std::string normalized = absl::StrReplaceAll(absl::AsciiStrToLower(text), {{" ", ""},
                                                                                   {"days", "d"},
                                                                                   {"day", "d"},
                                                                                   {"hours", "h"},
                                                                                   {"hour", "h"},
                                                                                   {"minutes", "m"},
                                                                                   {"minute", "m"},
                                                                                   {"mins", "m"},
                                                                                   {"min", "m"},
                                                                                   {"seconds", "s"},
                                                                                   {"second", "s"},
                                                                                   {"secs", "s"},
                                                                                   {"sec", "s"}});
  // Abseil's largest unit is the hour.
  const size_t days_end = normalized.find('d') + 1;
  double day_count = 0;
  absl::Duration duration;
  const bool is_parsed =
      (days_end == 0 ||
       (absl::SimpleAtod(normalized.substr(0, days_end - 1), &day_count) && day_count >= 0)) &&
      (days_end == normalized.size() || absl::ParseDuration(normalized.substr(days_end), &duration));
  if (is_parsed) duration += absl::Hours(24 * day_count);
  if (!is_parsed || duration <= absl::ZeroDuration() || duration == absl::InfiniteDuration()) {
    throw std::runtime_error(fmt::format("\"{}\" is not a duration such as 90s, 15m, 1h30m or 2d", text));
  }
  return duration;
}

absl::Time ParseTimeFlag(const std::string& text, absl::Time now, absl::TimeZone local_zone) {
  const std::string normalized =
      absl::StrReplaceAll(absl::AsciiStrToUpper(absl::StripAsciiWhitespace(text)), {{"UTC", "Z"}});
  if (normalized == "NOW") return now;
  if (normalized.starts_with('+')) return now + ParseDurationFlag(normalized.substr(1));
  if (normalized.starts_with('-')) return now - ParseDurationFlag(normalized.substr(1));
  if (absl::Time date; absl::ParseTime("%Y-%m-%d", normalized, &date, nullptr))
    return absl::FromCivil(absl::ToCivilDay(date, absl::UTCTimeZone()), local_zone);
  for (const std::string date_format : {"%Y-%m-%dT", "%Y-%m-%d "}) {
    for (const std::string time_format : {"%H:%M:%E*S", "%H:%M"}) {
      absl::Time time;
      if (absl::ParseTime(date_format + time_format + " %Ez", normalized, &time, nullptr)) return time;
      if (!absl::ParseTime(date_format + time_format, normalized, &time, nullptr)) continue;
      const absl::TimeZone::TimeInfo local = local_zone.At(absl::ToCivilSecond(time, absl::UTCTimeZone()));
      if (local.kind == absl::TimeZone::TimeInfo::UNIQUE)
        return local.pre + absl::UTCTimeZone().At(time).subsecond;
      throw std::runtime_error(fmt::format(
          "\"{}\" falls in a change of daylight saving time; add an offset such as +01:00", text));
    }
  }
  throw std::runtime_error(fmt::format(
      "\"{}\" is not a time such as now, +10m, -1h, 2027-03-01, \"2027-03-01 10:00\" or 2027-03-01T10:00:00Z",
      text));
}

}  // namespace tusker::cli
