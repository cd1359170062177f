#include "cli/time_flags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <cstdlib>
#include <ctime>
#include <regex>
#include <set>
#include <stdexcept>

namespace tusker::cli {
namespace {

constexpr size_t kMaxDurationBytes = 100;  // std::regex recurses for each character.

// The C library would silently use UTC instead.
void CheckTimeZoneVariable() {
  const char* const value = std::getenv("TZ");
  if (value == nullptr) return;
  const std::string name(absl::StripPrefix(value, ":"));
  const std::regex posix_prefix("^([A-Za-z]{3,}|<[^>]+>)[-+]?[0-9]");
  if (absl::TimeZone zone;
      name.empty() || absl::LoadTimeZone(name, &zone) || std::regex_search(name, posix_prefix))
    return;
  throw std::runtime_error(fmt::format(
      "TZ is \"{}\", which is not a time zone; correct it, or add an offset such as +01:00 to the time",
      value));
}

// Unlike absl::LocalTimeZone, the C library accepts a TZ in POSIX form.
absl::Duration GetLocalOffset(absl::Time time) {
  const time_t seconds = absl::ToTimeT(time);
  tm fields{};
  localtime_r(&seconds, &fields);
  return absl::Seconds(fields.tm_gmtoff);
}

// The times at which the local clock shows what a UTC clock shows at `utc_time`.
std::set<absl::Time> FindLocalTimes(absl::Time utc_time) {
  CheckTimeZoneVariable();
  tzset();
  std::set<absl::Time> times;
  for (const absl::Time nearby_time : {utc_time - absl::Hours(24), utc_time + absl::Hours(24)}) {
    const absl::Duration offset = GetLocalOffset(nearby_time);
    if (GetLocalOffset(utc_time - offset) == offset) times.insert(utc_time - offset);
  }
  return times;
}

void CheckDurationIsUnambiguous(const std::string& text) {
  // After days or hours, or before seconds, M can only mean minutes.
  if (std::regex_search(text, std::regex(R"(^[^A-Za-z]*M(?![Ii][Nn])(?![\s.\d]+[Ss]))"))) {
    throw std::runtime_error(fmt::format(
        "\"{}\" is ambiguous, because M can mean months or minutes; use days (30d) or minutes (15min)",
        text));
  }
  if (std::regex_search(text, std::regex(R"([.\d]\s+[.\d])")))
    throw std::runtime_error(fmt::format("\"{}\" has a number without a unit", text));
}

}  // namespace

absl::Duration ParseDurationFlag(const std::string& text) {
  if (text.size() > kMaxDurationBytes)
    throw std::runtime_error(fmt::format("a duration has at most {} bytes", kMaxDurationBytes));
  CheckDurationIsUnambiguous(text);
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

std::string DescribeDuration(int64_t seconds) {
  constexpr std::pair<int64_t, const char*> kUnits[] = {
      {86400, "day"}, {3600, "hour"}, {60, "minute"}, {1, "second"}};
  std::string text;
  for (const auto& [unit_seconds, name] : kUnits) {
    if (const int64_t count = seconds / unit_seconds; count != 0)
      text += fmt::format("{}{} {}{}", text.empty() ? "" : " ", count, name, count == 1 ? "" : "s");
    seconds %= unit_seconds;
  }
  return text.empty() ? "0 seconds" : text;
}

absl::Time ParseTimeFlag(const std::string& text, absl::Time now) {
  const std::string stripped(absl::StripAsciiWhitespace(text));
  const std::string normalized = absl::StrReplaceAll(absl::AsciiStrToUpper(stripped), {{"UTC", "Z"}});
  if (normalized == "NOW") return now;
  if (normalized.starts_with('+')) return now + ParseDurationFlag(stripped.substr(1));
  if (normalized.starts_with('-')) return now - ParseDurationFlag(stripped.substr(1));
  if (absl::Time date; absl::ParseTime("%Y-%m-%d", normalized, &date, nullptr)) {
    // A day whose midnight is skipped starts with the change of the offset.
    const std::set<absl::Time> times = FindLocalTimes(date);
    return times.empty() ? date - GetLocalOffset(date - absl::Hours(24)) : *times.begin();
  }
  for (const std::string date_format : {"%Y-%m-%dT", "%Y-%m-%d "}) {
    for (const std::string time_format : {"%H:%M:%E*S", "%H:%M"}) {
      absl::Time time;
      if (absl::ParseTime(date_format + time_format + " %Ez", normalized, &time, nullptr)) return time;
      if (!absl::ParseTime(date_format + time_format, normalized, &time, nullptr)) continue;
      if (const std::set<absl::Time> times = FindLocalTimes(time); times.size() == 1) return *times.begin();
      throw std::runtime_error(fmt::format(
          "\"{}\" falls in a change of daylight saving time; add an offset such as +01:00", text));
    }
  }
  throw std::runtime_error(fmt::format(
      "\"{}\" is not a time such as now, +10m, -1h, 2027-03-01, \"2027-03-01 10:00\" or 2027-03-01T10:00:00Z",
      text));
}

}  // namespace tusker::cli
