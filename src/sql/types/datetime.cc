#include "sql/types/datetime.h"

#include <absl/time/civil_time.h>

#include <algorithm>
#include <cmath>

#include "common/error.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

// From 4714-11-24 BC to the end of 5874897 for dates, and to the end of 294276 for timestamps.
constexpr int64_t kMinDate = -kEpochJulianDay;
constexpr int64_t kEndDate = 2'147'483'494 - kEpochJulianDay;
constexpr int64_t kEndTimestampDate = 109'203'528 - kEpochJulianDay;
constexpr absl::CivilDay kEpochDay(2000, 1, 1);

// Days from 0000-03-01, where a 400-year cycle starts and leap days come last, to 2000-01-01.
constexpr int64_t kEpochCycleDay = 730'425;
constexpr int64_t kDaysPerCycle = 146'097;

void AppendTwoDigits(char separator, int64_t value, std::string& output) {
  output += {separator, static_cast<char>('0' + value / 10), static_cast<char>('0' + value % 10)};
}

void AppendTime(uint64_t time_us, std::string& output) {
  AppendPaddedInteger(static_cast<int64_t>(time_us / kUsPerHour), 2, output);
  const auto rest_us = static_cast<int64_t>(time_us % kUsPerHour);
  AppendTwoDigits(':', rest_us / kUsPerMinute, output);
  AppendTwoDigits(':', rest_us / kUsPerSecond % 60, output);
  if (rest_us % kUsPerSecond == 0) return;
  output += '.';
  AppendPaddedInteger(rest_us % kUsPerSecond, 6, output);
  while (output.back() == '0') output.pop_back();
}

}  // namespace

int64_t CheckDate(int64_t date) {
  if (date < kMinDate || date >= kEndDate) ThrowError(sqlstate::kDatetimeFieldOverflow, "date out of range");
  return date;
}

int64_t CheckTimestamp(Int128 timestamp) {
  if (timestamp < kMinDate * kUsPerDay || timestamp >= kEndTimestampDate * kUsPerDay) {
    ThrowError(sqlstate::kDatetimeFieldOverflow, "timestamp out of range");
  }
  return static_cast<int64_t>(timestamp);
}

int32_t CheckTimetzOffset(int32_t offset_seconds) {
  if (std::abs(offset_seconds) >= 1 << 20)  // See PackTimetz.
    ThrowError(sqlstate::kInvalidTimeZoneDisplacementValue, "time zone displacement out of range");
  return offset_seconds;
}

int64_t ConvertCivilToDate(CivilDate civil) {
  return absl::CivilDay(civil.year, civil.month, civil.day) - kEpochDay;
}

// Abseil steps through years and months to do this, and it runs for every timestamp that is printed.
CivilDate ConvertDateToCivil(int64_t date) {
  const int64_t cycle = DivideFloor(date + kEpochCycleDay, kDaysPerCycle);
  const int64_t day_of_cycle = date + kEpochCycleDay - cycle * kDaysPerCycle;
  const int64_t century = (4 * day_of_cycle + 3) / kDaysPerCycle;
  const int64_t day_of_century = day_of_cycle - century * (kDaysPerCycle / 4);
  const int64_t year_of_century = (4 * day_of_century + 3) / 1461;
  const auto days_since_march = static_cast<int>(day_of_century - 1461 * year_of_century / 4);
  const int months_since_march = (5 * days_since_march + 2) / 153;
  return {cycle * 400 + century * 100 + year_of_century + (months_since_march >= 10),
          (months_since_march + 2) % 12 + 1, days_since_march - (153 * months_since_march + 2) / 5 + 1};
}

int GetDaysInMonth(int64_t year, int month) {
  constexpr int kDays[] = {31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31};
  return kDays[month - 1] + (month == 2 && year % 4 == 0 && (year % 100 != 0 || year % 400 == 0));
}

IsoWeek GetIsoWeek(int64_t date) {
  const int64_t thursday = GetMondayOfWeek(date) + 3;
  const int64_t year = ConvertDateToCivil(thursday).year;
  return {year, static_cast<int>((thursday - ConvertCivilToDate({year, 1, 1})) / 7 + 1)};
}

int64_t ConvertDateToTimestamp(int64_t date) {
  if (!IsFiniteDate(date)) return date < 0 ? INT64_MIN : INT64_MAX;
  return CheckTimestamp(Int128{date} * kUsPerDay);
}

int64_t ConvertTimestampToDate(int64_t timestamp) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp < 0 ? INT32_MIN : INT32_MAX;
  return DivideFloor(timestamp, kUsPerDay);
}

int64_t ConvertLocalToUtc(int64_t timestamp, TimeZone zone) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  return CheckTimestamp(Int128{timestamp} - Int128{zone.GetOffsetSecondsAtLocal(timestamp)} * kUsPerSecond);
}

int64_t ConvertUtcToLocal(int64_t timestamp, TimeZone zone) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  return CheckTimestamp(Int128{timestamp} + Int128{zone.GetOffsetSecondsAtUtc(timestamp)} * kUsPerSecond);
}

int64_t RoundMicroseconds(int64_t time_us, int precision) {
  int64_t unit = 1;
  for (; precision < 6; ++precision) unit *= 10;
  return CheckInterval((Int128{time_us} + (time_us < 0 ? -unit : unit) / 2) / unit * unit, 0, 0).time_us;
}

Interval CheckInterval(Int128 time_us, int64_t days, int64_t months) {
  const Interval interval{static_cast<int64_t>(time_us), static_cast<int32_t>(days),
                          static_cast<int32_t>(months)};
  if (interval.time_us != time_us || interval.days != days || interval.months != months) {
    ThrowError(sqlstate::kDatetimeFieldOverflow, "interval out of range");
  }
  return interval;
}

Interval ApplyIntervalTypmod(Interval interval, int32_t typmod) {
  const int mask = typmod >> 16;
  if ((mask & kIntervalSecond) != 0) {
    interval.time_us = RoundMicroseconds(interval.time_us, typmod & 0xffff);
  } else if ((mask & (kIntervalMinute | kIntervalHour)) != 0) {
    interval.time_us -= interval.time_us % ((mask & kIntervalMinute) != 0 ? kUsPerMinute : kUsPerHour);
  } else {
    interval.time_us = 0;
    if ((mask & kIntervalDay) == 0) interval.days = 0;
    if (mask == kIntervalYear) interval.months -= interval.months % 12;
  }
  return interval;
}

Interval AddIntervals(Interval left, Interval right) {
  return CheckInterval(Int128{left.time_us} + right.time_us, int64_t{left.days} + right.days,
                       int64_t{left.months} + right.months);
}

Interval NegateInterval(Interval interval) {
  return CheckInterval(-Int128{interval.time_us}, -int64_t{interval.days}, -int64_t{interval.months});
}

Interval ScaleInterval(Interval interval, double factor, bool is_division) {
  if (is_division && factor == 0) ThrowDivisionByZero();
  const auto scale = [&](double value) { return is_division ? value / factor : value * factor; };
  const auto round_to_microseconds = [](double value) { return std::rint(value * 1e6) / 1e6; };
  const double months = scale(interval.months);
  const double days = scale(interval.days);
  const double days_of_months = round_to_microseconds((months - std::trunc(months)) * kDaysPerMonth);
  double seconds =
      round_to_microseconds((days - std::trunc(days) + days_of_months - std::trunc(days_of_months)) * 86'400);
  const double whole_days = std::trunc(days) + std::trunc(days_of_months) + std::trunc(seconds / 86'400);
  seconds -= std::trunc(seconds / 86'400) * 86'400;
  const double time_us = std::rint(scale(static_cast<double>(interval.time_us)) + seconds * 1e6);
  if (!(std::abs(months) < 1e18 && std::abs(whole_days) < 1e18 && std::abs(time_us) < 1e30)) {
    ThrowError(sqlstate::kDatetimeFieldOverflow, "interval out of range");
  }
  return CheckInterval(static_cast<Int128>(time_us), static_cast<int64_t>(whole_days),
                       static_cast<int64_t>(months));
}

int64_t AddIntervalToTimestamp(int64_t timestamp, Interval interval, TimeZone zone) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  if (interval.months != 0) {
    const int64_t local = ConvertUtcToLocal(timestamp, zone);
    CivilDate civil = ConvertDateToCivil(DivideFloor(local, kUsPerDay));
    const int64_t months = civil.year * 12 + civil.month - 1 + interval.months;
    civil.year = DivideFloor(months, 12);
    civil.month = static_cast<int>(ModuloFloor(months, 12)) + 1;
    civil.day = std::min(civil.day, GetDaysInMonth(civil.year, civil.month));
    timestamp = ConvertLocalToUtc(
        CheckTimestamp(Int128{ConvertCivilToDate(civil)} * kUsPerDay + ModuloFloor(local, kUsPerDay)), zone);
  }
  if (interval.days != 0) {
    timestamp = ConvertLocalToUtc(
        CheckTimestamp(ConvertUtcToLocal(timestamp, zone) + Int128{interval.days} * kUsPerDay), zone);
  }
  return CheckTimestamp(Int128{timestamp} + interval.time_us);
}

void AppendZoneOffset(int32_t offset_seconds, DatetimeStyle style, std::string& output) {
  const int32_t seconds = std::abs(offset_seconds);
  output += offset_seconds < 0 ? '-' : '+';
  AppendPaddedInteger(seconds / 3600, 2, output);
  if (seconds % 3600 != 0 || style == DatetimeStyle::kJson) AppendTwoDigits(':', seconds / 60 % 60, output);
  if (seconds % 60 != 0) AppendTwoDigits(':', seconds % 60, output);
}

void FormatDatetime(Oid type, int64_t value, TypeContext& context, DatetimeStyle style, std::string& output) {
  if (type == oid::kTime) return AppendTime(value, output);
  if (type == oid::kTimetz) {
    AppendTime(UnpackTimetz(value).time_us, output);
    return AppendZoneOffset(UnpackTimetz(value).offset_seconds, DatetimeStyle::kIso, output);
  }
  if (type == oid::kDate ? !IsFiniteDate(value) : !IsFiniteTimestamp(value)) {
    output += value < 0 ? "-infinity" : "infinity";
    return;
  }
  const int32_t offset_seconds =
      type == oid::kTimestamptz ? context.GetTimeZone().GetOffsetSecondsAtUtc(value) : 0;
  value += offset_seconds * kUsPerSecond;
  const CivilDate civil = ConvertDateToCivil(type == oid::kDate ? value : DivideFloor(value, kUsPerDay));
  AppendPaddedInteger(civil.year > 0 ? civil.year : 1 - civil.year, 4, output);
  AppendTwoDigits('-', civil.month, output);
  AppendTwoDigits('-', civil.day, output);
  if (type != oid::kDate) {
    output += style == DatetimeStyle::kJson ? 'T' : ' ';
    AppendTime(ModuloFloor(value, kUsPerDay), output);
  }
  if (type == oid::kTimestamptz) AppendZoneOffset(offset_seconds, style, output);
  if (civil.year <= 0) output += " BC";
}

namespace {

void FormatIsoDuration(Interval interval, std::string& output) {
  const auto append_field = [&](int64_t count, char designator) {
    if (count != 0) output += fmt::format("{}{}", count, designator);
  };
  output += 'P';
  append_field(interval.months / 12, 'Y');
  append_field(interval.months % 12, 'M');
  append_field(interval.days, 'D');
  if (interval.time_us == 0 && output.back() != 'P') return;
  output += 'T';
  append_field(interval.time_us / kUsPerHour, 'H');
  append_field(interval.time_us / kUsPerMinute % 60, 'M');
  const int64_t rest_us = interval.time_us % kUsPerMinute;
  if (rest_us == 0 && interval.time_us != 0) return;
  output += fmt::format("{}{}.{:06}", rest_us < 0 ? "-" : "", std::abs(rest_us) / kUsPerSecond,
                        std::abs(rest_us) % kUsPerSecond);
  output.resize(output.find_last_not_of('0') + 1);
  if (output.back() == '.') output.pop_back();
  output += 'S';
}

}  // namespace

void FormatInterval(Interval interval, IntervalStyle style, std::string& output) {
  if (style == IntervalStyle::kIso8601) return FormatIsoDuration(interval, output);
  const size_t start = output.size();
  bool is_after_negative = false;
  const auto begin_field = [&](bool is_negative) {
    if (output.size() > start) output += ' ';
    if (is_after_negative && !is_negative) output += '+';
    is_after_negative = is_negative;
  };
  const std::pair<int32_t, const char*> fields[] = {
      {interval.months / 12, " year"}, {interval.months % 12, " mon"}, {interval.days, " day"}};
  for (const auto& [count, unit] : fields) {
    if (count == 0) continue;
    begin_field(count < 0);
    AppendInteger(count, output);
    output += unit;
    if (count != 1) output += 's';
  }
  if (interval.time_us == 0 && output.size() > start) return;
  begin_field(interval.time_us < 0);
  if (interval.time_us < 0) output += '-';
  const auto bits = static_cast<uint64_t>(interval.time_us);
  AppendTime(interval.time_us < 0 ? -bits : bits, output);
}

std::optional<TimeUnit> FindTimeUnit(std::string_view word) {
  using enum TimeUnit;
  using Spelling = std::pair<std::string_view, TimeUnit>;
  static constexpr Spelling kSpellings[] = {{"c", kCentury},
                                            {"cent", kCentury},
                                            {"centuries", kCentury},
                                            {"century", kCentury},
                                            {"d", kDay},
                                            {"day", kDay},
                                            {"days", kDay},
                                            {"dec", kDecade},
                                            {"decade", kDecade},
                                            {"decades", kDecade},
                                            {"decs", kDecade},
                                            {"dow", kDayOfWeek},
                                            {"doy", kDayOfYear},
                                            {"epoch", kEpoch},
                                            {"h", kHour},
                                            {"hour", kHour},
                                            {"hours", kHour},
                                            {"hr", kHour},
                                            {"hrs", kHour},
                                            {"isodow", kIsoDayOfWeek},
                                            {"isoyear", kIsoYear},
                                            {"j", kJulian},
                                            {"julian", kJulian},
                                            {"m", kMinute},
                                            {"microsecond", kMicrosecond},
                                            {"microseconds", kMicrosecond},
                                            {"mil", kMillennium},
                                            {"millennia", kMillennium},
                                            {"millennium", kMillennium},
                                            {"millenniums", kMillennium},
                                            {"millisecond", kMillisecond},
                                            {"milliseconds", kMillisecond},
                                            {"mils", kMillennium},
                                            {"min", kMinute},
                                            {"mins", kMinute},
                                            {"minute", kMinute},
                                            {"minutes", kMinute},
                                            {"mon", kMonth},
                                            {"mons", kMonth},
                                            {"month", kMonth},
                                            {"months", kMonth},
                                            {"ms", kMillisecond},
                                            {"msec", kMillisecond},
                                            {"msecond", kMillisecond},
                                            {"mseconds", kMillisecond},
                                            {"msecs", kMillisecond},
                                            {"qtr", kQuarter},
                                            {"quarter", kQuarter},
                                            {"s", kSecond},
                                            {"sec", kSecond},
                                            {"second", kSecond},
                                            {"seconds", kSecond},
                                            {"secs", kSecond},
                                            {"timezone", kTimezone},
                                            {"timezone_h", kTimezoneHour},
                                            {"timezone_hour", kTimezoneHour},
                                            {"timezone_m", kTimezoneMinute},
                                            {"timezone_minute", kTimezoneMinute},
                                            {"us", kMicrosecond},
                                            {"usec", kMicrosecond},
                                            {"usecond", kMicrosecond},
                                            {"useconds", kMicrosecond},
                                            {"usecs", kMicrosecond},
                                            {"w", kWeek},
                                            {"week", kWeek},
                                            {"weeks", kWeek},
                                            {"y", kYear},
                                            {"year", kYear},
                                            {"years", kYear},
                                            {"yr", kYear},
                                            {"yrs", kYear}};
  static_assert(std::is_sorted(std::begin(kSpellings), std::end(kSpellings)));
  const Spelling* match =
      std::partition_point(std::begin(kSpellings), std::end(kSpellings),
                           [&](const Spelling& spelling) { return spelling.first < word; });
  if (match != std::end(kSpellings) && match->first == word) return match->second;
  return {};
}

}  // namespace tusker::sql
