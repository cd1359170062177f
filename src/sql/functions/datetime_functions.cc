// Arithmetic on dates, times and intervals, their constructors, and the current time.
#include <cmath>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/types/numeric.h"

namespace tusker::sql {
namespace {

using namespace oid;

int64_t AddDays(int64_t date, int64_t days) { return IsFiniteDate(date) ? CheckDate(date + days) : date; }

int64_t SubtractDates(int64_t left, int64_t right) {
  if (!IsFiniteDate(left) || !IsFiniteDate(right))
    ThrowError(sqlstate::kDatetimeFieldOverflow, "cannot subtract infinite dates");
  return left - right;
}

// The first argument is of `kType`, which is date, time, timetz, timestamp or timestamptz.
template <Oid kType>
int64_t AddInterval(const FunctionCall& call, int64_t value, Interval interval) {
  if (kType == kTime) return ModuloFloor(value + interval.time_us % kUsPerDay, kUsPerDay);
  if (kType == kTimetz) {
    return PackTimetz({AddInterval<kTime>(call, UnpackTimetz(value).time_us, interval),
                       UnpackTimetz(value).offset_seconds});
  }
  return AddIntervalToTimestamp(kType == kDate ? ConvertDateToTimestamp(value) : value, interval,
                                kType == kTimestamptz ? call.context.GetTimeZone() : TimeZone());
}

template <Oid kType, Oid kResult = kType>
constexpr auto DefineIntervalArithmetic() {
  auto functions = std::to_array({
      Define<AddInterval<kType>>("+", {kType, kInterval}, kResult),
      Define("+", {kInterval, kType}, kResult,
             [](const FunctionCall& call, Interval interval, int64_t value) {
               return AddInterval<kType>(call, value, interval);
             }),
      Define("-", {kType, kInterval}, kResult,
             [](const FunctionCall& call, int64_t value, Interval interval) {
               return AddInterval<kType>(call, value, NegateInterval(interval));
             }),
  });
  for (Function& function : functions) function = kType == kTimestamptz ? function.Stable() : function;
  return functions;
}

int64_t CombineDateAndTime(int64_t date, int64_t time_us) {
  return AddIntervalToTimestamp(ConvertDateToTimestamp(date), {time_us}, {});
}

int64_t CombineDateAndTimetz(int64_t date, int64_t packed) {
  const Timetz time = UnpackTimetz(packed);
  return CombineDateAndTime(date, time.time_us - time.offset_seconds * kUsPerSecond);
}

// Moves one `unit` between `large` and `small` if their signs differ.
void AlignSigns(int64_t& large, int64_t& small, int64_t unit) {
  const int sign = (large > 0 && small < 0) - (large < 0 && small > 0);
  large -= sign;
  small += sign * unit;
}

template <bool kJustifiesHours, bool kJustifiesDays>
Interval Justify(Interval interval) {
  int64_t time_us = interval.time_us;
  int64_t days = interval.days;
  int64_t months = interval.months;
  if (kJustifiesHours) {
    days += time_us / kUsPerDay;
    time_us %= kUsPerDay;
  }
  if (kJustifiesDays) {
    months += days / kDaysPerMonth;
    days %= kDaysPerMonth;
    const int64_t rest = days != 0 || !kJustifiesHours ? days : time_us;
    const int sign = (months > 0 && rest < 0) - (months < 0 && rest > 0);
    months -= sign;
    days += sign * kDaysPerMonth;
  }
  if (kJustifiesHours) AlignSigns(days, time_us, kUsPerDay);
  return CheckInterval(time_us, days, months);
}

Interval SubtractTimestamps(int64_t left, int64_t right) {
  if (!IsFiniteTimestamp(left) || !IsFiniteTimestamp(right))
    ThrowError(sqlstate::kDatetimeFieldOverflow, "cannot subtract infinite timestamps");
  return Justify<true, false>(CheckInterval(Int128{left} - right, 0, 0));
}

// Subtracts field by field, borrowing the length of the earlier timestamp's month.
Interval ComputeAge(const FunctionCall& call, int64_t left, std::optional<int64_t> optional_right) {
  const TimeZone zone = call.argument_types[0].oid == kTimestamptz ? call.context.GetTimeZone() : TimeZone();
  int64_t right = CheckTimestamp(ConvertUtcToLocal(optional_right.value_or(left), zone));
  if (optional_right) {
    left = CheckTimestamp(ConvertUtcToLocal(left, zone));
  } else {
    left = ConvertDateToTimestamp(ConvertTimestampToDate(
        ConvertUtcToLocal(call.context.GetTransactionTimestamp(), call.context.GetTimeZone())));
  }
  const bool is_negative = left < right;
  if (is_negative) std::swap(left, right);
  const CivilDate later = ConvertDateToCivil(DivideFloor(left, kUsPerDay));
  const CivilDate earlier = ConvertDateToCivil(DivideFloor(right, kUsPerDay));
  const int64_t time_us = ModuloFloor(left, kUsPerDay) - ModuloFloor(right, kUsPerDay);
  const int days = later.day - earlier.day - (time_us < 0);
  const Interval age = CheckInterval(
      ModuloFloor(time_us, kUsPerDay), days < 0 ? days + GetDaysInMonth(earlier.year, earlier.month) : days,
      (later.year - earlier.year) * 12 + later.month - earlier.month - (days < 0));
  return is_negative ? NegateInterval(age) : age;
}

int64_t MakeDate(int64_t year, int64_t month, int64_t day) {
  const int64_t astronomical_year = year < 0 ? year + 1 : year;
  if (year == 0 || month < 1 || month > 12 || day < 1 ||
      day > GetDaysInMonth(astronomical_year, static_cast<int>(month))) {
    ThrowError(sqlstate::kDatetimeFieldOverflow, "date field value out of range: {}-{:02}-{:02}", year, month,
               day);
  }
  return CheckDate(ConvertCivilToDate({astronomical_year, static_cast<int>(month), static_cast<int>(day)}));
}

int64_t MakeTime(int64_t hour, int64_t minute, double second) {
  if (hour >= 0 && minute >= 0 && minute < 60 && second >= 0 && second <= 60) {
    const int64_t time_us = hour * kUsPerHour + minute * kUsPerMinute + std::llrint(second * kUsPerSecond);
    if (time_us <= kUsPerDay) return time_us;
  }
  ThrowError(sqlstate::kDatetimeFieldOverflow, "time field value out of range: {}:{:02}:{:02}", hour, minute,
             second);
}

int64_t MakeTimestamp(const FunctionCall& call, int64_t year, int64_t month, int64_t day, int64_t hour,
                      int64_t minute, double second, std::optional<std::string_view> zone) {
  const int64_t local = CombineDateAndTime(MakeDate(year, month, day), MakeTime(hour, minute, second));
  if (call.result_type.oid == kTimestamp) return local;
  if (zone && (zone->starts_with('+') || zone->starts_with('-'))) {
    return CombineDateAndTimetz(0, ParseDatetime(kTimetz, fmt::format("00:00{}", *zone), call.context)) +
           local;
  }
  return ConvertLocalToUtc(local, zone ? ResolveTimeZone(*zone) : call.context.GetTimeZone());
}

using OptionalCount = std::optional<int64_t>;

Interval MakeIntervalFromFields(OptionalCount years, OptionalCount months, OptionalCount weeks,
                                OptionalCount days, OptionalCount hours, OptionalCount minutes,
                                std::optional<double> seconds) {
  const double seconds_us = std::rint(seconds.value_or(0) * kUsPerSecond);
  if (!(std::abs(seconds_us) < 1e30)) ThrowError(sqlstate::kDatetimeFieldOverflow, "interval out of range");
  return CheckInterval(
      Int128{hours.value_or(0) * 60 + minutes.value_or(0)} * kUsPerMinute + static_cast<Int128>(seconds_us),
      weeks.value_or(0) * 7 + days.value_or(0), years.value_or(0) * 12 + months.value_or(0));
}

int64_t ConvertUnixSeconds(double seconds) {
  if (std::isinf(seconds)) return seconds < 0 ? INT64_MIN : INT64_MAX;
  return CheckTimestamp(std::abs(seconds) < 1e20
                            ? static_cast<Int128>(std::rint((seconds - kEpochUnixSeconds) * kUsPerSecond))
                            : INT64_MAX);
}

// AT TIME ZONE.
int64_t ConvertTimeZone(const FunctionCall& call, Value zone_argument, int64_t value) {
  if (!IsFiniteTimestamp(value)) return value;
  TimeZone zone;
  if (call.argument_types[0].oid == kInterval) {
    const Interval offset = GetInterval(zone_argument);
    if (offset.days != 0 || offset.months != 0 || std::abs(offset.time_us / kUsPerDay) >= 7) {
      ThrowError(sqlstate::kInvalidParameterValue, "interval time zone must not include months or days");
    }
    zone = TimeZone::FromOffset(static_cast<int32_t>(offset.time_us / kUsPerSecond));
  } else {
    zone = ResolveTimeZone(zone_argument.GetBytes());
  }
  if (call.result_type.oid == kTimestamp) return ConvertUtcToLocal(value, zone);
  if (call.result_type.oid == kTimestamptz) return ConvertLocalToUtc(value, zone);
  const Timetz time = UnpackTimetz(value);
  const int32_t offset_seconds =
      CheckTimetzOffset(zone.GetOffsetSecondsAtUtc(call.context.GetTransactionTimestamp()));

  return PackTimetz(
      {ModuloFloor(time.time_us + (offset_seconds - time.offset_seconds) * kUsPerSecond, kUsPerDay),
       offset_seconds});
}

// The start of the transaction, as the call's result type.
int64_t GetNow(const FunctionCall& call) {
  const int64_t now = call.context.GetTransactionTimestamp();
  const Oid type = call.result_type.oid;
  if (type == kTimestamptz) return now;
  const int64_t local = ConvertUtcToLocal(now, call.context.GetTimeZone());
  if (type == kTimestamp) return local;
  if (type == kDate) return ConvertTimestampToDate(local);
  const int64_t time_us = ModuloFloor(local, kUsPerDay);
  return type == kTime ? time_us : PackTimetz({time_us, static_cast<int32_t>((local - now) / kUsPerSecond)});
}

int64_t FindBin(Interval stride, int64_t timestamp, int64_t origin) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  CheckTimestamp(origin);
  if (stride.months != 0) ThrowNotSupported("binning timestamps into intervals of months or years");
  const Int128 stride_us = GetIntervalSpanUs(stride);
  if (stride_us <= 0) ThrowError(sqlstate::kDatetimeFieldOverflow, "stride must be greater than zero");
  return CheckTimestamp(timestamp - ((Int128{timestamp} - origin) % stride_us + stride_us) % stride_us);
}

// (start, end) OVERLAPS (start, end). An end may be an interval, and a missing bound is unknown.
Value Overlaps(const FunctionCall& call, const Value* arguments) {
  using Bound = std::optional<int64_t>;
  const auto get_period = [&](size_t index) {
    Bound start = arguments[index].IsNull() ? Bound() : arguments[index].GetInteger();
    Bound end = arguments[index + 1].IsNull() ? Bound() : arguments[index + 1].GetInteger();
    if (call.argument_types[index + 1].oid == kInterval && end) {
      const Oid type = call.argument_types[index].oid;
      const auto add = type == kTime
                           ? AddInterval<kTime>
                           : (type == kTimestamp ? AddInterval<kTimestamp> : AddInterval<kTimestamptz>);
      end = start ? Bound(add(call, *start, GetInterval(arguments[index + 1]))) : Bound();
    }
    if (!start || (end && *end < *start)) std::swap(start, end);
    return std::pair(start, end);
  };
  auto first = get_period(0);
  auto second = get_period(2);
  if (!first.first || !second.first) return Value::Null();
  if (*second.first < *first.first) std::swap(first, second);
  if (*first.first == *second.first)
    return first.second && second.second ? Value::FromBool(true) : Value::Null();
  if (first.second && *second.first < *first.second) return Value::FromBool(true);
  return first.second && second.second ? Value::FromBool(false) : Value::Null();
}

constexpr auto DefineOverlaps(Oid type) {
  return std::to_array({
      DefineScalar("overlaps", {type, type, type, type}, kBool, Overlaps).NonStrict(),
      DefineScalar("overlaps", {type, kInterval, type, type}, kBool, Overlaps).NonStrict().Stable(),
      DefineScalar("overlaps", {type, type, type, kInterval}, kBool, Overlaps).NonStrict().Stable(),
      DefineScalar("overlaps", {type, kInterval, type, kInterval}, kBool, Overlaps).NonStrict().Stable(),
  });
}

RowGenerator* OpenSeries(const FunctionCall& call, const Value* arguments) {
  const Interval step = GetInterval(arguments[2]);
  if (GetIntervalSpanUs(step) == 0)
    ThrowError(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  const TimeZone zone = call.argument_types[0].oid == kTimestamptz ? call.context.GetTimeZone() : TimeZone();
  return MakeGenerator(call.arena, [next = arguments[0].GetInteger(), last = arguments[1].GetInteger(), step,
                                    zone](memory::Arena&, Value* columns) mutable {
    if (GetIntervalSpanUs(step) > 0 ? next > last : next < last) return false;
    columns[0] = Value::FromInteger(std::exchange(next, AddIntervalToTimestamp(next, step, zone)));
    return true;
  });
}

constexpr auto DefineTimestampFunctions(Oid type, Oid other_type, Volatility volatility) {
  return JoinTables(DefineOverlaps(type),
                    std::to_array({
                        Define<SubtractTimestamps>("-", {type, type}, kInterval),
                        Define<ComputeAge>("age", {type, type}, kInterval),
                        Define<ComputeAge>("age", {type}, kInterval).Stable(),
                        Define<IsFiniteTimestamp>("isfinite", {type}, kBool),
                        Define<FindBin>("date_bin", {kInterval, type, type}, type),
                        Define<ConvertTimeZone>("timezone", {kText, type}, other_type),
                        Define<ConvertTimeZone>("timezone", {kInterval, type}, other_type),
                        DefineSet("generate_series", {type, type, kInterval}, type, OpenSeries)
                            .With(&Function::volatility, volatility),
                    }));
}

constexpr auto kFunctions = JoinTables(
    DefineIntervalArithmetic<kDate, kTimestamp>(), DefineIntervalArithmetic<kTime>(),
    DefineIntervalArithmetic<kTimetz>(), DefineIntervalArithmetic<kTimestamp>(),
    DefineIntervalArithmetic<kTimestamptz>(),
    DefineOptionalArguments<7>(Define<MakeIntervalFromFields>(
        "make_interval", {kInt4, kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}, kInterval)),
    DefineOverlaps(kTime), DefineTimestampFunctions(kTimestamp, kTimestamptz, Volatility::kImmutable),
    DefineTimestampFunctions(kTimestamptz, kTimestamp, Volatility::kStable),
    std::to_array({
        DefineScalar("overlaps", {kTimetz, kTimetz, kTimetz, kTimetz}, kBool, Overlaps).NonStrict(),
        Define<AddDays>("+", {kDate, kInt4}, kDate),
        Define("+", {kInt4, kDate}, kDate, [](int64_t days, int64_t date) { return AddDays(date, days); }),
        Define("-", {kDate, kInt4}, kDate, [](int64_t date, int64_t days) { return AddDays(date, -days); }),
        Define<SubtractDates>("-", {kDate, kDate}, kInt4),
        Define<CombineDateAndTime>("+", {kDate, kTime}, kTimestamp),
        Define("+", {kTime, kDate}, kTimestamp,
               [](int64_t time, int64_t date) { return CombineDateAndTime(date, time); }),
        Define<CombineDateAndTimetz>("+", {kDate, kTimetz}, kTimestamptz),
        Define("+", {kTimetz, kDate}, kTimestamptz,
               [](int64_t time, int64_t date) { return CombineDateAndTimetz(date, time); }),
        Define("-", {kTime, kTime}, kInterval,
               [](int64_t left, int64_t right) { return Interval{left - right}; }),
        Define<AddIntervals>("+", {kInterval, kInterval}, kInterval),
        Define("-", {kInterval, kInterval}, kInterval,
               [](Interval left, Interval right) {
                 return CheckInterval(__int128{left.time_us} - right.time_us, int64_t{left.days} - right.days,
                                      int64_t{left.months} - right.months);
               }),
        Define<NegateInterval>("-", {kInterval}, kInterval),
        Define("*", {kInterval, kFloat8}, kInterval,
               [](Interval interval, double factor) {
                 return ScaleInterval(interval, factor, /*is_division=*/false);
               }),
        Define("*", {kFloat8, kInterval}, kInterval,
               [](double factor, Interval interval) {
                 return ScaleInterval(interval, factor, /*is_division=*/false);
               }),
        Define("/", {kInterval, kFloat8}, kInterval,
               [](Interval interval, double divisor) {
                 return ScaleInterval(interval, divisor, /*is_division=*/true);
               }),
        Define<Justify<true, false>>("justify_hours", {kInterval}, kInterval),
        Define<Justify<false, true>>("justify_days", {kInterval}, kInterval),
        Define<Justify<true, true>>("justify_interval", {kInterval}, kInterval),
        Define<IsFiniteDate>("isfinite", {kDate}, kBool),
        Define("isfinite", {kInterval}, kBool, [] { return true; }),
        Define<MakeDate>("make_date", {kInt4, kInt4, kInt4}, kDate),
        Define<MakeTime>("make_time", {kInt4, kInt4, kFloat8}, kTime),
        Define<MakeTimestamp>("make_timestamp", {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}, kTimestamp),
        Define<MakeTimestamp>("make_timestamptz", {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}, kTimestamptz)
            .Stable(),
        Define<MakeTimestamp>("make_timestamptz", {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8, kText},
                              kTimestamptz)
            .Stable(),
        Define<ConvertUnixSeconds>("to_timestamp", {kFloat8}, kTimestamptz),
        Define<ConvertTimeZone>("timezone", {kText, kTimetz}, kTimetz).Stable(),
        Define<ConvertTimeZone>("timezone", {kInterval, kTimetz}, kTimetz),
        Define<GetNow>("now", {}, kTimestamptz).Stable(),
        Define<GetNow>("transaction_timestamp", {}, kTimestamptz).Stable(),
        Define<GetNow>("current_timestamp", {}, kTimestamptz).Stable(),
        Define<GetNow>("localtimestamp", {}, kTimestamp).Stable(),
        Define<GetNow>("current_date", {}, kDate).Stable(),
        Define<GetNow>("current_time", {}, kTimetz).Stable(),
        Define<GetNow>("localtime", {}, kTime).Stable(),
        Define("statement_timestamp", {}, kTimestamptz,
               [](const FunctionCall& call) { return call.context.GetStatementTimestamp(); })
            .Stable(),
        Define("clock_timestamp", {}, kTimestamptz,
               [](const FunctionCall& call) { return call.context.GetClockTimestamp(); })
            .Volatile(),
    }));

}  // namespace

TimeZone ResolveTimeZone(std::string_view name) {
  // A query usually names the same zone for each of its rows.
  thread_local std::optional<std::pair<std::string, TimeZone>> last_resolved;
  if (last_resolved && last_resolved->first == name) return last_resolved->second;
  std::optional<TimeZone> zone = TimeZone::FindAbbreviation(name);
  // Unlike in SET TIME ZONE, a bare number is a POSIX offset here, and counts hours west of Greenwich.
  if (!zone)
    zone = TimeZone::Find(name.empty() || IsLetter(name[0]) || name[0] == '<' ? std::string(name)
                                                                              : fmt::format("UTC{}", name));
  if (!zone) ThrowError(sqlstate::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
  last_resolved.emplace(name, *zone);
  return *zone;
}

std::span<const Function> GetDatetimeFunctions() { return kFunctions; }

}  // namespace tusker::sql
