// to_char of timestamps and intervals, to_date and to_timestamp.
#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/templates/datetime_template.h"
#include "sql/functions/templates/number_template.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;

using namespace datetime_template;
using enum Field;

// A local timestamp, or the fields of an interval.
struct Moment {
  CivilDate civil;
  int64_t time_us;
  std::optional<int64_t> date;  // Empty for an interval.
  int32_t offset_seconds = 0;
  std::string zone_name;
};

int64_t RequireDate(const Moment& moment) {
  if (!moment.date)
    ThrowError(sqlstate::kInvalidDatetimeFormat, "invalid format specification for an interval value");
  return *moment.date;
}

int64_t GetNumber(const Moment& moment, const Token& token) {
  const auto get_year = [&](int64_t year) {
    if (moment.date && year <= 0) year = 1 - year;
    return token.width == 4 ? year : year % ComputePowerOfTen(token.width);
  };
  const auto get_date = [&] {
    if (!moment.date) ThrowNotSupported(fmt::format("the pattern \"{}\" for an interval", token.spelling));
    return *moment.date;
  };
  const auto get_day_of_year = [&] {
    return moment.date ? *moment.date - ConvertCivilToDate({moment.civil.year, 1, 1}) + 1
                       : (moment.civil.year * 12 + moment.civil.month) * kDaysPerMonth + moment.civil.day;
  };
  const auto get_iso_day = [](int64_t date) { return date - GetMondayOfWeek(date) + 1; };
  const int64_t hour = moment.time_us / kUsPerHour;
  switch (token.field) {
    case kHour12:
      return hour % 12 == 0 ? 12 : hour % 12;
    case kHour24:
      return hour;
    case kMinute:
      return moment.time_us / kUsPerMinute % 60;
    case kSecond:
      return moment.time_us / kUsPerSecond % 60;
    case kFraction:
      return moment.time_us % kUsPerSecond / ComputePowerOfTen(6 - token.width);
    case kSecondOfDay:
      return moment.time_us / kUsPerSecond;
    case kYear:
    case kGroupedYear:
      return get_year(moment.civil.year);
    case kIsoYear:
      return get_year(GetIsoWeek(get_date()).year);
    case kCentury:
      return moment.date ? DivideFloor(moment.civil.year - 1, 100) + (moment.civil.year > 0)
                         : moment.civil.year / 100;
    case kQuarter:
      return (moment.civil.month - 1) / 3 + 1;
    case kMonth:
      return moment.civil.month;
    case kDay:
      return moment.civil.day;
    case kDayOfYear:
      return get_day_of_year();
    case kDayOfWeek:
      return GetDayOfWeek(RequireDate(moment)) + 1;
    case kIsoDayOfWeek:
      return get_iso_day(RequireDate(moment));
    case kIsoDayOfYear:
      return (GetIsoWeek(get_date()).week - 1) * 7 + get_iso_day(get_date());
    case kWeekOfMonth:
      return (moment.civil.day - 1) / 7 + 1;
    case kWeekOfYear:
      return (get_day_of_year() - 1) / 7 + 1;
    case kIsoWeek:
      return GetIsoWeek(get_date()).week;
    case kJulianDay:
      return get_date() + kEpochJulianDay;
    case kZoneHour:
      return std::abs(moment.offset_seconds) / 3600;
    default:
      return std::abs(moment.offset_seconds) / 60 % 60;
  }
}

std::string GetWord(const Moment& moment, const Token& token) {
  const auto select_word = [&](int64_t index) {
    return std::string(GetWords(token)[index].substr(0, token.width));
  };
  const CivilDate& civil = moment.civil;
  if (token.field == kMeridiem) return select_word(moment.time_us % kUsPerDay >= kUsPerDay / 2);
  if (token.field == kRomanMonth) {
    if (civil.month != 0) return select_word(civil.month + (civil.month < 0 ? 12 : -1));
    return civil.year == 0 ? "" : select_word(civil.year > 0 ? 11 : 0);
  }
  const int64_t date = RequireDate(moment);
  if (token.field == kMonthName) return select_word(civil.month - 1);
  if (token.field == kDayName) return select_word(GetDayOfWeek(date));
  if (token.field == kEra) return select_word(civil.year <= 0);
  if (token.field == kZoneName) return moment.zone_name;
  std::string offset;
  AppendZoneOffset(moment.offset_seconds / 60 * 60, DatetimeStyle::kIso, offset);
  if (token.is_unpadded && offset[1] == '0') offset.erase(1, 1);
  return offset;
}

std::string FormatToken(const Moment& moment, const Token& token) {
  if (token.field <= kSeparator) return std::string(token.spelling);
  if (token.field == kFixedFormat || (token.field == kQuarter && moment.civil.month == 0)) return "";
  if (token.field >= kMonthName) {
    std::string word = GetWord(moment, token);
    if (!token.is_unpadded && !word.empty() && std::ssize(word) < token.width) word.resize(token.width, ' ');
    if (ToLower(token.spelling[0]) == token.spelling[0]) return ToLowerCase(word);
    return token.spelling == ToUpperCase(token.spelling) ? ToUpperCase(word) : word;
  }
  const int64_t number = GetNumber(moment, token);
  std::string text = number < 0 || (token.field == kZoneHour && moment.offset_seconds < 0)
                         ? "-"
                         : (token.field == kZoneHour ? "+" : "");
  const bool is_sign_in_width = number < 0 && (token.field == kDay || token.field == kFraction ||
                                               token.field == kDayOfYear || token.field == kWeekOfYear);
  // The hour 12 of a negative interval has a zero in place of the sign.
  if (token.field == kHour12 && number == 12 && moment.time_us <= -kUsPerHour && !token.is_unpadded)
    text = "0";
  const bool is_zone = token.field >= kZoneHour;
  AppendPaddedInteger(
      std::abs(number),
      token.is_unpadded && token.field != kFraction && !is_zone ? 0 : token.width - is_sign_in_width, text);
  if (token.field == kGroupedYear) text = fmt::format("{},{:03}", number / 1000, number % 1000);
  return token.ordinal_suffix.empty() || is_zone
             ? text
             : text + GetOrdinalSuffix(text, token.ordinal_suffix == "TH");
}

std::optional<std::string> FormatWithTemplate(const FunctionCall& call, Value value, Text format) {
  if (format.empty()) return {};
  Moment moment{};
  if (call.argument_types[0].oid == kInterval) {
    const Interval interval = GetInterval(value);
    moment = {{interval.months / 12, interval.months % 12, interval.days}, interval.time_us};
  } else {
    if (!IsFiniteTimestamp(value.GetInteger())) return {};
    if (call.argument_types[0].oid == kTimestamptz) {
      moment.offset_seconds = call.context.GetTimeZone().GetOffsetSecondsAtUtc(value.GetInteger());
      moment.zone_name = call.context.GetTimeZone().GetAbbreviationAtUtc(
          value.GetInteger(), call.context.FindSetting("timezone").value_or("UTC"));
    }
    const int64_t local = value.GetInteger() + moment.offset_seconds * kUsPerSecond;
    moment.date = DivideFloor(local, kUsPerDay);
    moment.civil = ConvertDateToCivil(*moment.date);
    moment.time_us = ModuloFloor(local, kUsPerDay);
  }
  std::string text;
  Tokenizer tokenizer(format);
  for (Token token; tokenizer.ReadToken(token);) {
    text += FormatToken(moment, token);
    ReserveScratchMemory(text.size());
  }
  return text;
}

constexpr Function kFunctions[] = {
    Define<FormatWithTemplate>("to_char", {kTimestamp, kText}, kText).Stable(),
    Define<FormatWithTemplate>("to_char", {kTimestamptz, kText}, kText).Stable(),
    Define<FormatWithTemplate>("to_char", {kInterval, kText}, kText).Stable(),
    Define<ParseWithTemplate>("to_date", {kText, kText}, kDate).Stable(),
    Define<ParseWithTemplate>("to_timestamp", {kText, kText}, kTimestamptz).Stable(),
};

}  // namespace

std::span<const Function> GetDatetimeTemplateFunctions() { return kFunctions; }

}  // namespace tusker::sql
