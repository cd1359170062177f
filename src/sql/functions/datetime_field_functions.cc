// extract, date_part and date_trunc.
#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/types/numeric.h"

namespace tusker::sql {
namespace {

using namespace oid;
using enum TimeUnit;

// A field's value, count * 10^-scale.
struct Field {
  Int128 count;
  int scale = 0;
};

TimeUnit ResolveUnit(const FunctionCall& call, std::string_view name, bool is_truncation = false) {
  const std::optional<TimeUnit> unit = FindTimeUnit(ToLowerCase(name));
  if (!unit || (is_truncation && *unit >= kDayOfWeek && *unit <= kJulian)) {
    ThrowError(sqlstate::kInvalidParameterValue, "unit \"{}\" not recognized for type {}", name,
               FormatTypeName(call.argument_types[1].oid));
  }
  return *unit;
}

[[noreturn]] void ThrowUnsupportedUnit(const FunctionCall& call, std::string_view name) {
  ThrowError(sqlstate::kFeatureNotSupported, "unit \"{}\" not supported for type {}", name,
             FormatTypeName(call.argument_types[1].oid));
}

std::optional<Field> GetTimeField(TimeUnit unit, int64_t time_us) {
  if (unit <= kSecond) return Field{time_us % kUsPerMinute, 3 * static_cast<int>(unit)};
  if (unit == kMinute) return Field{time_us / kUsPerMinute % 60};
  if (unit == kHour) return Field{time_us / kUsPerHour};
  return {};
}

std::optional<Field> GetZoneField(TimeUnit unit, int64_t offset_seconds) {
  if (unit == kTimezone) return Field{offset_seconds};
  if (unit == kTimezoneHour) return Field{offset_seconds / 3600};
  if (unit == kTimezoneMinute) return Field{offset_seconds / 60 % 60};
  return {};
}

// The number of the period of `length` years that contains `year`. As with years, there is no period 0.
int64_t GetPeriod(int64_t year, int64_t length) { return DivideFloor(year - 1, length) + (year > 0); }

std::optional<Field> GetDateField(TimeUnit unit, int64_t date) {
  const CivilDate civil = ConvertDateToCivil(date);
  switch (unit) {
    case kDay:
      return Field{civil.day};
    case kWeek:
      return Field{GetIsoWeek(date).week};
    case kMonth:
      return Field{civil.month};
    case kQuarter:
      return Field{(civil.month + 2) / 3};
    case kYear:
      return Field{GetPeriod(civil.year, 1)};
    case kDecade:
      return Field{DivideFloor(civil.year, 10)};
    case kCentury:
      return Field{GetPeriod(civil.year, 100)};
    case kMillennium:
      return Field{GetPeriod(civil.year, 1000)};
    case kDayOfWeek:
      return Field{GetDayOfWeek(date)};
    case kIsoDayOfWeek:
      return Field{date - GetMondayOfWeek(date) + 1};
    case kDayOfYear:
      return Field{date - ConvertCivilToDate({civil.year, 1, 1}) + 1};
    case kIsoYear:
      return Field{GetPeriod(GetIsoWeek(date).year, 1)};
    case kEpoch:
      return Field{date * 86'400 + kEpochUnixSeconds};
    case kJulian:
      return Field{date + kEpochJulianDay};
    default:
      return {};
  }
}

std::optional<Field> GetIntervalField(TimeUnit unit, Interval interval) {
  const int64_t years = interval.months / 12;
  const int64_t months = interval.months % 12;
  switch (unit) {
    case kDay:
      return Field{interval.days};
    case kMonth:
      return Field{months};
    case kQuarter:
      return Field{months / 3 + 1};
    case kYear:
      return Field{years};
    case kDecade:
      return Field{years / 10};
    case kCentury:
      return Field{years / 100};
    case kMillennium:
      return Field{years / 1000};
    case kEpoch:  // A year has 365.25 days.
      return Field{Int128{years * 1461 + (months * kDaysPerMonth + interval.days) * 4} * (kUsPerDay / 4) +
                       interval.time_us,
                   6};
    default:
      return GetTimeField(unit, interval.time_us);
  }
}

std::optional<Field> GetField(const FunctionCall& call, TimeUnit unit, Value value) {
  const Oid type = call.argument_types[1].oid;
  if (type == kInterval) return GetIntervalField(unit, GetInterval(value));
  const int64_t integer = value.GetInteger();
  if (type == kDate && call.result_type.oid == kNumeric) return GetDateField(unit, integer);
  if (type == kTime) return unit == kEpoch ? Field{integer, 6} : GetTimeField(unit, integer);
  if (type == kTimetz) {
    const Timetz time = UnpackTimetz(integer);
    if (unit == kEpoch) return Field{time.time_us - time.offset_seconds * kUsPerSecond, 6};
    return unit >= kTimezone ? GetZoneField(unit, time.offset_seconds) : GetTimeField(unit, time.time_us);
  }
  const int64_t timestamp = type == kDate ? ConvertDateToTimestamp(integer) : integer;
  if (unit == kEpoch) return Field{Int128{timestamp} + Int128{kEpochUnixSeconds} * kUsPerSecond, 6};
  const int64_t local =
      type == kTimestamptz ? ConvertUtcToLocal(timestamp, call.context.GetTimeZone()) : timestamp;
  if (unit >= kTimezone)
    return type == kTimestamptz ? GetZoneField(unit, (local - timestamp) / kUsPerSecond) : std::nullopt;
  if (unit == kJulian) {
    const Value fraction = DivideNumerics(Value::FromDecimal(ModuloFloor(local, kUsPerDay), 0),
                                          Value::FromDecimal(kUsPerDay, 0), call.arena);
    const NumericDigits digits(fraction);
    Int128 count = DivideFloor(local, kUsPerDay) + kEpochJulianDay;
    for (int index = digits.GetMagnitude(); index < static_cast<int>(digits.digits.size()); ++index) {
      count = count * 10 + (index < 0 ? 0 : digits.digits[index] - '0');
    }
    return Field{count, digits.scale};
  }
  return unit <= kHour ? GetTimeField(unit, ModuloFloor(local, kUsPerDay))
                       : GetDateField(unit, DivideFloor(local, kUsPerDay));
}

// The result is numeric for extract and float8 for date_part.
Value Extract(const FunctionCall& call, std::string_view name, Value value) {
  const TimeUnit unit = ResolveUnit(call, name);
  const Oid type = call.argument_types[1].oid;
  const bool is_infinite = type == kDate ? !IsFiniteDate(value.GetInteger())
                                         : type != kInterval && !IsFiniteTimestamp(value.GetInteger());
  const bool is_date_field = type == kDate && call.result_type.oid == kNumeric;
  if (is_infinite && unit >= kTimezone && !is_date_field) return Value::Null();
  const std::optional<Field> field = GetField(call, unit, is_infinite ? Value::FromInteger(0) : value);
  if (!field) ThrowUnsupportedUnit(call, name);
  Value result = MakeNumeric(field->count, field->scale, call.arena);
  if (is_infinite) {
    const bool is_monotonic = (unit >= kYear && unit <= kMillennium) || (unit >= kIsoYear && unit <= kJulian);
    if (!is_monotonic) return Value::Null();
    result =
        MakeSpecialNumeric(value.GetInteger() < 0 ? NumericKind::kNegativeInfinity : NumericKind::kInfinity);
  }
  return call.result_type.oid == kNumeric ? result : Value::FromFloat(ConvertNumericToFloat(result));
}

constexpr int64_t kUnitUs[] = {1, 1000, kUsPerSecond, kUsPerMinute, kUsPerHour};
constexpr int kUnitMonths[] = {1, 3, 12, 120, 1200, 12'000};

int GetUnitMonths(TimeUnit unit) { return kUnitMonths[static_cast<int>(unit) - static_cast<int>(kMonth)]; }

int64_t TruncateTimestamp(const FunctionCall& call, std::string_view name, int64_t timestamp,
                          std::optional<std::string_view> zone_name) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  TimeZone zone;
  if (call.result_type.oid == kTimestamptz)
    zone = zone_name ? ResolveTimeZone(*zone_name) : call.context.GetTimeZone();
  const TimeUnit unit = ResolveUnit(call, name, /*is_truncation=*/true);
  if (unit > kMillennium) ThrowUnsupportedUnit(call, name);
  const int64_t local = ConvertUtcToLocal(timestamp, zone);
  if (unit <= kHour) return timestamp - ModuloFloor(local, kUnitUs[static_cast<int>(unit)]);
  int64_t date = DivideFloor(local, kUsPerDay);
  if (unit == kWeek) date = GetMondayOfWeek(date);
  if (unit >= kMonth) {
    // Centuries and millennia start with year 1.
    const CivilDate civil = ConvertDateToCivil(date);
    int64_t months = civil.year * 12 + civil.month - 1;
    months -= ModuloFloor(months - (unit >= kCentury ? 12 : 0), GetUnitMonths(unit));
    date = ConvertCivilToDate({DivideFloor(months, 12), static_cast<int>(ModuloFloor(months, 12)) + 1, 1});
  }
  return ConvertLocalToUtc(ConvertDateToTimestamp(date), zone);
}

Interval TruncateInterval(const FunctionCall& call, std::string_view name, Interval interval) {
  const TimeUnit unit = ResolveUnit(call, name, /*is_truncation=*/true);
  if (unit > kMillennium || unit == kWeek) ThrowUnsupportedUnit(call, name);
  if (unit >= kMonth) return {.months = interval.months - interval.months % GetUnitMonths(unit)};
  interval.time_us = unit == kDay ? 0 : interval.time_us - interval.time_us % kUnitUs[static_cast<int>(unit)];
  return interval;
}

constexpr auto DefineExtract(Oid type) {
  const Volatility volatility = type == kTimestamptz ? Volatility::kStable : Volatility::kImmutable;
  return std::to_array(
      {Define<Extract>("extract", {kText, type}, kNumeric).With(&Function::volatility, volatility),
       Define<Extract>("date_part", {kText, type}, kFloat8).With(&Function::volatility, volatility)});
}

constexpr auto kFunctions = JoinTables(
    DefineExtract(kDate), DefineExtract(kTime), DefineExtract(kTimetz), DefineExtract(kTimestamp),
    DefineExtract(kTimestamptz), DefineExtract(kInterval),
    std::to_array({
        Define<TruncateTimestamp>("date_trunc", {kText, kTimestamp}, kTimestamp),
        Define<TruncateTimestamp>("date_trunc", {kText, kTimestamptz}, kTimestamptz).Stable(),
        Define<TruncateTimestamp>("date_trunc", {kText, kTimestamptz, kText}, kTimestamptz).Stable(),
        Define<TruncateInterval>("date_trunc", {kText, kInterval}, kInterval),
    }));

}  // namespace

std::span<const Function> GetDatetimeFieldFunctions() { return kFunctions; }

}  // namespace tusker::sql
