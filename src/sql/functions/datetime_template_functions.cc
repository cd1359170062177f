// to_char of timestamps and intervals, to_date and to_timestamp.
#include <charconv>
#include <map>
#include <vector>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;

enum class Field : uint8_t {
  kLiteral,
  kHour12,
  kHour24,
  kMinute,
  kSecond,
  kFraction,
  kSecondOfDay,
  kYear,
  kIsoYear,
  kCentury,
  kQuarter,
  kMonth,
  kDay,
  kDayOfYear,
  kDayOfWeek,
  kIsoDayOfWeek,
  kIsoDayOfYear,
  kWeekOfMonth,
  kWeekOfYear,
  kIsoWeek,
  kJulianDay,
  kZoneHour,
  kZoneMinute,
  // These are words, in the letter case of their pattern.
  kMonthName,
  kDayName,
  kRomanMonth,
  kMeridiem,
  kEra,
  kZoneName,
  kZoneOffset,
};
using enum Field;

struct Pattern {
  Text name;
  Field field;
  int width;  // Digits of a number, or letters of a name.
};

// A pattern precedes those that are its prefixes.
constexpr Pattern kPatterns[] = {
    {"HH24", kHour24, 2},
    {"HH12", kHour12, 2},
    {"HH", kHour12, 2},
    {"MI", kMinute, 2},
    {"SSSSS", kSecondOfDay, 1},
    {"SSSS", kSecondOfDay, 1},
    {"SS", kSecond, 2},
    {"MS", kFraction, 3},
    {"US", kFraction, 6},
    {"FF1", kFraction, 1},
    {"FF2", kFraction, 2},
    {"FF3", kFraction, 3},
    {"FF4", kFraction, 4},
    {"FF5", kFraction, 5},
    {"FF6", kFraction, 6},
    {"YYYY", kYear, 4},
    {"YYY", kYear, 3},
    {"YY", kYear, 2},
    {"Y", kYear, 1},
    {"IYYY", kIsoYear, 4},
    {"IYY", kIsoYear, 3},
    {"IY", kIsoYear, 2},
    {"IW", kIsoWeek, 2},
    {"IDDD", kIsoDayOfYear, 3},
    {"ID", kIsoDayOfWeek, 1},
    {"I", kIsoYear, 1},
    {"CC", kCentury, 2},
    {"Q", kQuarter, 1},
    {"MONTH", kMonthName, 9},
    {"MON", kMonthName, 3},
    {"MM", kMonth, 2},
    {"DAY", kDayName, 9},
    {"DY", kDayName, 3},
    {"DDD", kDayOfYear, 3},
    {"DD", kDay, 2},
    {"D", kDayOfWeek, 1},
    {"WW", kWeekOfYear, 2},
    {"W", kWeekOfMonth, 1},
    {"J", kJulianDay, 1},
    {"RM", kRomanMonth, 4},
    {"AM", kMeridiem, 2},
    {"PM", kMeridiem, 2},
    {"A.M.", kMeridiem, 4},
    {"P.M.", kMeridiem, 4},
    {"AD", kEra, 2},
    {"BC", kEra, 2},
    {"A.D.", kEra, 4},
    {"B.C.", kEra, 4},
    {"TZH", kZoneHour, 2},
    {"TZM", kZoneMinute, 2},
    {"TZ", kZoneName, 0},
    {"OF", kZoneOffset, 0},
};

constexpr Text kRomanMonths[] = {"I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"};

struct Token {
  Field field = kLiteral;
  int width = 0;
  Text spelling;  // Of the pattern, or one literal character.
  bool is_unpadded = false;
  Text ordinal_suffix;  // "TH", "th" or empty.
};

bool ConsumeKeyword(Text& rest, Text keyword) {
  if (rest.empty() || ToUpper(rest[0]) != keyword[0]) return false;
  if (!rest.starts_with(keyword) && !rest.starts_with(ToLowerCase(keyword))) return false;
  rest.remove_prefix(keyword.size());
  return true;
}

class Tokenizer {
 public:
  explicit Tokenizer(Text text) : rest_(text) {}

  bool ReadToken(Token& token) {
    token = {};
    for (; rest_.starts_with('"'); rest_.remove_prefix(1)) is_quoted_ = !is_quoted_;
    if (!is_quoted_) {
      if (ConsumeKeyword(rest_, "FX")) return ReadLiteral(token, 0);
      token.is_unpadded = ConsumeKeyword(rest_, "FM") || ConsumeKeyword(rest_, "TM");
      if (rest_.starts_with("Y,YYY")) ThrowNotSupported("the template pattern Y,YYY");
      if (ReadPattern(token)) return true;
    }
    if (rest_.empty()) return false;
    if (rest_.size() > 1 && rest_[0] == '\\' && (is_quoted_ || rest_[1] == '"')) rest_.remove_prefix(1);
    return ReadLiteral(token, GetPrefixSize(rest_, 1));
  }

 private:
  bool ReadLiteral(Token& token, size_t size) {
    token.spelling = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return true;
  }

  bool ReadPattern(Token& token) {
    if (rest_.empty() || !IsLetter(rest_[0])) return false;
    const char initial = ToUpper(rest_[0]);
    for (const Pattern& pattern : kPatterns) {
      if (pattern.name[0] != initial) continue;
      const Text spelling = rest_.substr(0, pattern.name.size());
      if (!EqualsIgnoringCase(spelling, pattern.name)) continue;
      const bool is_name = pattern.field == kMonthName || pattern.field == kDayName;
      if (spelling != pattern.name && spelling.substr(is_name) != ToLowerCase(pattern.name.substr(is_name)))
        continue;
      token.field = pattern.field;
      token.width = pattern.width;
      ReadLiteral(token, spelling.size());
      if (const Text suffix = rest_.substr(0, 2); ConsumeKeyword(rest_, "TH")) token.ordinal_suffix = suffix;
      return true;
    }
    return false;
  }

  Text rest_;
  bool is_quoted_ = false;
};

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

int64_t ComputePowerOfTen(int exponent) { return exponent <= 0 ? 1 : 10 * ComputePowerOfTen(exponent - 1); }

int64_t GetNumber(const Moment& moment, const Token& token) {
  const auto get_year = [&](int64_t year) {
    if (moment.date && year <= 0) year = 1 - year;
    return token.width == 4 ? year : year % ComputePowerOfTen(token.width);
  };
  const auto get_day_of_year = [&] {
    return RequireDate(moment) - ConvertCivilToDate({moment.civil.year, 1, 1}) + 1;
  };
  const auto get_iso_day = [&] { return RequireDate(moment) - GetMondayOfWeek(*moment.date) + 1; };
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
      return get_year(moment.civil.year);
    case kIsoYear:
      return get_year(GetIsoWeek(RequireDate(moment)).year);
    case kCentury:
      return moment.date ? DivideFloor(moment.civil.year - 1, 100) + (moment.civil.year > 0)
                         : moment.civil.year / 100;
    case kQuarter:
      return (moment.civil.month + 2) / 3;
    case kMonth:
      return moment.civil.month;
    case kDay:
      return moment.civil.day;
    case kDayOfYear:
      return get_day_of_year();
    case kDayOfWeek:
      return GetDayOfWeek(RequireDate(moment)) + 1;
    case kIsoDayOfWeek:
      return get_iso_day();
    case kIsoDayOfYear:
      return (GetIsoWeek(RequireDate(moment)).week - 1) * 7 + get_iso_day();
    case kWeekOfMonth:
      return (moment.civil.day - 1) / 7 + 1;
    case kWeekOfYear:
      return (get_day_of_year() - 1) / 7 + 1;
    case kIsoWeek:
      return GetIsoWeek(RequireDate(moment)).week;
    case kJulianDay:
      return RequireDate(moment) + kEpochJulianDay;
    case kZoneHour:
      return std::abs(moment.offset_seconds) / 3600;
    default:
      return std::abs(moment.offset_seconds) / 60 % 60;
  }
}

// The two spellings of kMeridiem or kEra, the usual one first.
std::array<Text, 2> GetIndicators(const Token& token) {
  if (token.field == kMeridiem)
    return token.width == 2 ? std::array<Text, 2>{"AM", "PM"} : std::array<Text, 2>{"A.M.", "P.M."};
  return token.width == 2 ? std::array<Text, 2>{"AD", "BC"} : std::array<Text, 2>{"A.D.", "B.C."};
}

std::string GetWord(const Moment& moment, const Token& token) {
  if (token.field == kMeridiem)
    return std::string(GetIndicators(token)[moment.time_us % kUsPerDay >= kUsPerDay / 2]);
  const int64_t date = RequireDate(moment);
  if (token.field == kMonthName)
    return std::string(kMonthNames[moment.civil.month - 1].substr(0, token.width));
  if (token.field == kDayName) return std::string(kDayNames[GetDayOfWeek(date)].substr(0, token.width));
  if (token.field == kRomanMonth) return std::string(kRomanMonths[moment.civil.month - 1]);
  if (token.field == kEra) return std::string(GetIndicators(token)[moment.civil.year <= 0]);
  if (token.field == kZoneName) return moment.zone_name;
  std::string offset;
  AppendZoneOffset(moment.offset_seconds / 60 * 60, DatetimeStyle::kIso, offset);
  return offset;
}

std::string FormatToken(const Moment& moment, const Token& token) {
  if (token.field == kLiteral) return std::string(token.spelling);
  if (token.field >= kMonthName) {
    std::string word = GetWord(moment, token);
    if (!token.is_unpadded && std::ssize(word) < token.width) word.resize(token.width, ' ');
    if (ToLower(token.spelling[0]) == token.spelling[0]) return ToLowerCase(word);
    return token.spelling == ToUpperCase(token.spelling) ? ToUpperCase(word) : word;
  }
  const int64_t number = GetNumber(moment, token);
  std::string text = number < 0 || (token.field == kZoneHour && moment.offset_seconds < 0)
                         ? "-"
                         : (token.field == kZoneHour ? "+" : "");
  const bool is_sign_in_width = number < 0 && (token.field == kDay || token.field == kFraction);
  AppendPaddedInteger(std::abs(number),
                      token.is_unpadded && token.field != kFraction ? 0 : token.width - is_sign_in_width,
                      text);
  if (token.ordinal_suffix.empty()) return text;
  const int64_t last_digit = std::abs(number) % 100 / 10 == 1 ? 0 : std::abs(number) % 10;
  const Text suffix = Text("thstndrd").substr(last_digit <= 3 ? 2 * last_digit : 0, 2);
  return text + (token.ordinal_suffix == "TH" ? ToUpperCase(suffix) : std::string(suffix));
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
      moment.zone_name = call.context.GetTimeZone().GetAbbreviationAtUtc(value.GetInteger());
    }
    const int64_t local = value.GetInteger() + moment.offset_seconds * kUsPerSecond;
    moment.date = DivideFloor(local, kUsPerDay);
    moment.civil = ConvertDateToCivil(*moment.date);
    moment.time_us = ModuloFloor(local, kUsPerDay);
  }
  std::string text;
  Tokenizer tokenizer(format);
  for (Token token; tokenizer.ReadToken(token);) text += FormatToken(moment, token);
  return text;
}

class TemplateParser {
 public:
  TemplateParser(Text text, Text format) : text_(text), rest_(text) {
    Tokenizer tokenizer(format);
    Token next;
    for (bool has_token = tokenizer.ReadToken(next); has_token && !rest_.empty();) {
      const Token token = next;
      has_token = tokenizer.ReadToken(next);
      if (token.field == kLiteral) {
        SkipLiteral(token.spelling, has_token && next.field == kZoneHour);
        continue;
      }
      rest_ = TrimSpace(rest_);
      if (token.field >= kMonthName) {
        ReadWord(token);
      } else {
        ReadNumber(token,
                   has_token && !token.is_unpadded && next.field != kLiteral && next.field < kZoneHour);
      }
      rest_ = TrimSpace(rest_);
    }
  }

  int64_t GetDate() const {
    int64_t year = Get(kYear, 0);
    if (Get(kEra, 0) == 1) year = -year;
    if (year < 0) ++year;
    if (fields_.contains(kJulianDay)) return CheckDate(Get(kJulianDay, 0) - kEpochJulianDay);
    if (fields_.contains(kIsoYear)) {
      const int64_t first_monday = GetMondayOfWeek(ConvertCivilToDate({Get(kIsoYear, 0), 1, 4}));
      return CheckDate(first_monday + Get(kIsoDayOfYear, (Get(kIsoWeek, 1) - 1) * 7 + Get(kIsoDayOfWeek, 1)) -
                       1);
    }
    const int64_t day_of_year = Get(kDayOfYear, (Get(kWeekOfYear, 1) - 1) * 7 + 1);
    const int64_t month = std::max<int64_t>(Get(kMonth, 1), 1);
    const int64_t day = std::max<int64_t>(Get(kDay, (Get(kWeekOfMonth, 1) - 1) * 7 + 1), 1);
    if (month > 12 || day > GetDaysInMonth(year, static_cast<int>(month)) ||
        day_of_year > 337 + GetDaysInMonth(year, 2))
      FailRange();
    const int64_t date = ConvertCivilToDate({year, static_cast<int>(month), static_cast<int>(day)});
    return CheckDate(month == 1 && day == 1 ? date + day_of_year - 1 : date);
  }

  int64_t GetTimeUs() const {
    int64_t hour = Get(kHour24, Get(kHour12, 0));
    if (fields_.contains(kHour12) || fields_.contains(kMeridiem)) {
      if (hour < 1 || hour > 12)
        ThrowError(sqlstate::kInvalidDatetimeFormat, "hour \"{}\" is invalid for the 12-hour clock", hour);
      hour = hour % 12 + 12 * Get(kMeridiem, 0);
    }
    const int64_t seconds = Get(kSecondOfDay, hour * 3600 + Get(kMinute, 0) * 60 + Get(kSecond, 0));
    if (seconds >= 86'400 || Get(kMinute, 0) > 59 || Get(kSecond, 0) > 59 ||
        Get(kFraction, 0) >= kUsPerSecond)
      FailRange();
    return seconds * kUsPerSecond + Get(kFraction, 0);
  }

  std::optional<TimeZone> GetZone() const {
    if (!fields_.contains(kZoneHour)) return {};
    if (Get(kZoneHour, 0) > 15 || Get(kZoneMinute, 0) > 59) {
      ThrowError(sqlstate::kInvalidTimeZoneDisplacementValue, "time zone displacement out of range: \"{}\"",
                 text_);
    }
    return TimeZone::FromOffset(
        static_cast<int32_t>(zone_sign_ * (Get(kZoneHour, 0) * 3600 + Get(kZoneMinute, 0) * 60)));
  }

 private:
  [[noreturn]] void FailRange() const {
    ThrowError(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"", text_);
  }
  [[noreturn]] void FailValue(const Token& token) const {
    ThrowError(sqlstate::kInvalidDatetimeFormat, "invalid value \"{}\" for \"{}\"",
               ClipToBytes(rest_, token.width), token.spelling);
  }

  int64_t Get(Field field, int64_t default_value) const {
    return fields_.contains(field) ? fields_.at(field) : default_value;
  }

  void Set(Field field, int64_t value, const Token& token) {
    if (Get(field, value) != value) {
      ThrowError(sqlstate::kInvalidDatetimeFormat, "conflicting values for \"{}\" field in formatting string",
                 token.spelling);
    }
    fields_[field] = value;
  }

  // A separator skips any one separator. Another character skips any one character.
  void SkipLiteral(Text literal, bool precedes_sign) {
    const auto is_separator = [](char byte) {
      return (byte & 0x80) == 0 && !IsLetter(byte) && !IsDigit(byte);
    };
    if (literal.empty() || (precedes_sign && (rest_[0] == '-' || rest_[0] == '+'))) return;
    if (!is_separator(literal[0]) || is_separator(rest_[0])) rest_.remove_prefix(GetPrefixSize(rest_, 1));
  }

  int64_t ReadName(const Token& token, std::span<const Text> names) {
    std::optional<size_t> match;
    size_t match_size = 0;
    for (size_t index = 0; index < names.size(); ++index) {
      const Text name = names[index].substr(0, token.width);
      if (name.size() > match_size && EqualsIgnoringCase(rest_.substr(0, name.size()), name)) {
        match = index;
        match_size = name.size();
      }
    }
    if (!match) FailValue(token);
    rest_.remove_prefix(match_size);
    return static_cast<int64_t>(*match);
  }

  void ReadWord(const Token& token) {
    if (token.field >= kZoneName)
      ThrowNotSupported(fmt::format("the pattern \"{}\" outside to_char", token.spelling));
    if (token.field == kDayName) {
      ReadName(token, kDayNames);
    } else if (token.field >= kMeridiem) {
      Set(token.field, ReadName(token, GetIndicators(token)), token);
    } else {
      Set(kMonth, ReadName(token, token.field == kMonthName ? kMonthNames : kRomanMonths) + 1, token);
    }
  }

  void ReadNumber(const Token& token, bool has_fixed_width) {
    if (token.field == kCentury) ThrowNotSupported("the pattern \"CC\" outside to_char");
    const bool is_negative = rest_.starts_with('-') && (token.field == kYear || token.field == kZoneHour);
    if (is_negative || rest_.starts_with('+')) rest_.remove_prefix(1);
    if (token.field == kZoneHour) zone_sign_ = is_negative ? -1 : 1;
    const Text digits = has_fixed_width ? rest_.substr(0, token.width) : rest_;
    uint32_t parsed = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), parsed);
    const auto digit_count = static_cast<int>(end - digits.begin());
    if (error == std::errc::result_out_of_range) FailRange();
    if (error != std::errc() || (has_fixed_width && digit_count < token.width)) FailValue(token);
    rest_.remove_prefix(std::min(rest_.size(), digit_count + token.ordinal_suffix.size()));
    int64_t value = parsed;
    if (token.field == kFraction)
      value *= ComputePowerOfTen(6 - std::min(digit_count, token.width == 3 ? 3 : 6));
    if ((token.field == kYear || token.field == kIsoYear) && token.width < 4 && digit_count < 4) {
      // The nearest to 2020.
      value += value < 70 || (value >= 100 && value < 520) ? 2000 : (value < 100 ? 1900 : 1000);
    }
    Set(token.field, is_negative && token.field == kYear ? -value : value, token);
  }

  const Text text_;
  Text rest_;
  std::map<Field, int64_t> fields_;
  int zone_sign_ = 1;
};

int64_t ParseWithTemplate(const FunctionCall& call, Text text, Text format) {
  const TemplateParser parser(text, format);
  const int64_t time_us = parser.GetTimeUs();
  if (call.result_type.oid == kDate) return parser.GetDate();
  return ConvertLocalToUtc(ConvertDateToTimestamp(parser.GetDate()) + time_us,
                           parser.GetZone().value_or(call.context.GetTimeZone()));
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
