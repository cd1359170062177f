// Dates, times, timestamps and intervals, in the proleptic Gregorian calendar, with PostgreSQL's ranges.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/encoding.h"
#include "memory/arena.h"
#include "sql/types/type.h"
#include "sql/types/type_context.h"
#include "sql/types/value.h"

namespace tusker::sql {

inline constexpr int64_t kUsPerSecond = 1'000'000;
inline constexpr int64_t kUsPerMinute = 60 * kUsPerSecond;
inline constexpr int64_t kUsPerHour = 60 * kUsPerMinute;
inline constexpr int64_t kUsPerDay = 24 * kUsPerHour;
inline constexpr int64_t kDaysPerMonth = 30;  // In intervals.
inline constexpr int64_t kEpochJulianDay = 2'451'545;
inline constexpr int32_t kMaxZoneOffsetSeconds = 16 * 3600 - 1;

inline constexpr std::string_view kMonthNames[] = {"January",   "February", "March",    "April",
                                                   "May",       "June",     "July",     "August",
                                                   "September", "October",  "November", "December"};
inline constexpr std::string_view kDayNames[] = {"Sunday",   "Monday", "Tuesday", "Wednesday",
                                                 "Thursday", "Friday", "Saturday"};

// The infinities are the extremes of int32 for dates, and of int64 for timestamps.
constexpr bool IsFiniteDate(int64_t date) { return date != INT32_MIN && date != INT32_MAX; }
constexpr bool IsFiniteTimestamp(int64_t timestamp) {
  return timestamp != INT64_MIN && timestamp != INT64_MAX;
}

// Both require a positive divisor.
constexpr int64_t DivideFloor(int64_t dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0);
}
constexpr int64_t ModuloFloor(int64_t dividend, int64_t divisor) {
  return (dividend % divisor + divisor) % divisor;
}

// Both return their argument, or throw 22008 if it is out of the finite range.
int64_t CheckDate(int64_t date);
int64_t CheckTimestamp(__int128 timestamp);

struct CivilDate {
  int64_t year;  // 0 is 1 BC.
  int month;
  int day;
};

// Normalizes a month or day that is out of range.
int64_t ConvertCivilToDate(CivilDate civil);
CivilDate ConvertDateToCivil(int64_t date);
int GetDaysInMonth(int64_t year, int month);
constexpr int GetDayOfWeek(int64_t date) {
  return static_cast<int>(ModuloFloor(date + 6, 7));
}  // Sunday is 0.
constexpr int64_t GetMondayOfWeek(int64_t date) { return date - ModuloFloor(date + 5, 7); }

struct IsoWeek {
  int64_t year;
  int week;
};
IsoWeek GetIsoWeek(int64_t date);

// These keep infinities.
int64_t ConvertDateToTimestamp(int64_t date);
int64_t ConvertTimestampToDate(int64_t timestamp);
int64_t ConvertLocalToUtc(int64_t timestamp, TimeZone zone);
int64_t ConvertUtcToLocal(int64_t timestamp, TimeZone zone);

// To `precision` digits of a second, half away from zero.
int64_t RoundMicroseconds(int64_t time_us, int precision);

struct Timetz {
  int64_t time_us;
  int32_t offset_seconds;  // East of Greenwich.
};

// One integer that sorts by UTC time, and then from east to west.
constexpr int64_t PackTimetz(Timetz time) {
  return (time.time_us - time.offset_seconds * kUsPerSecond) * (1 << 21) + (1 << 20) - time.offset_seconds;
}
constexpr Timetz UnpackTimetz(int64_t packed) {
  const auto offset_seconds = static_cast<int32_t>((1 << 20) - (packed & ((1 << 21) - 1)));
  return {(packed >> 21) + offset_seconds * kUsPerSecond, offset_seconds};
}

// Returns its argument, or throws 22009 if a timetz cannot have that offset.
int32_t CheckTimetzOffset(int32_t offset_seconds);

// Its bytes are the stored form.
struct Interval {
  int64_t time_us = 0;
  int32_t days = 0;
  int32_t months = 0;
};

// An interval's typmod has a mask of these fields in its high half, and the precision in its low half.
inline constexpr int kIntervalMonth = 1 << 1;
inline constexpr int kIntervalYear = 1 << 2;
inline constexpr int kIntervalDay = 1 << 3;
inline constexpr int kIntervalHour = 1 << 10;
inline constexpr int kIntervalMinute = 1 << 11;
inline constexpr int kIntervalSecond = 1 << 12;
inline constexpr int kIntervalAllFields = 0x7fff;
inline constexpr int kIntervalFullPrecision = 0xffff;

inline Interval GetInterval(Value value) { return Load<Interval>(value.GetBytes().data()); }
inline Value MakeInterval(Interval interval, memory::Arena& arena) {
  return CopyBytes(arena, {reinterpret_cast<const char*>(&interval), sizeof interval});
}
// Throws 22008 if a field does not fit.
Interval CheckInterval(__int128 time_us, int64_t days, int64_t months);
// What intervals are compared by.
constexpr __int128 GetIntervalSpanUs(Interval interval) {
  return static_cast<__int128>(interval.months * kDaysPerMonth + interval.days) * kUsPerDay +
         interval.time_us;
}
Interval ApplyIntervalTypmod(Interval interval, int32_t typmod);
Interval AddIntervals(Interval left, Interval right);
Interval NegateInterval(Interval interval);
// Multiplies by `factor`, or divides. Fractions of months become days, and fractions of days become time.
Interval ScaleInterval(Interval interval, double factor, bool is_division);
// Adds months and days to the local time in `zone`, and then the time.
int64_t AddIntervalToTimestamp(int64_t timestamp, Interval interval, TimeZone zone);

// `type` is date, time, timetz, timestamp or timestamptz. Ambiguous dates are read as month, day, year.
int64_t ParseDatetime(Oid type, std::string_view text, TypeContext& context);
// The typmod decides the unit of a number that has none.
Interval ParseInterval(std::string_view text, int32_t typmod, bool accepts_iso_plus_sign = false);

// kJson has a T before the time, and always the minutes of an offset.
enum class DatetimeStyle : uint8_t { kIso, kJson };
void FormatDatetime(Oid type, int64_t value, TypeContext& context, DatetimeStyle style, std::string& output);
void AppendZoneOffset(int32_t offset_seconds, DatetimeStyle style, std::string& output);
void FormatInterval(Interval interval, IntervalStyle style, std::string& output);

enum class TimeUnit : uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
  // Only for extract().
  kDayOfWeek,
  kIsoDayOfWeek,
  kDayOfYear,
  kIsoYear,
  kEpoch,
  kJulian,
  kTimezone,
  kTimezoneHour,
  kTimezoneMinute,
};
// `word` is in lower case: "day", "days", "d" and so on.
std::optional<TimeUnit> FindTimeUnit(std::string_view word);

}  // namespace tusker::sql
