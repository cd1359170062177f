// to_date and to_timestamp. As in PostgreSQL, a field whose value is 0 counts as absent.
#include <array>
#include <charconv>

#include "common/error.h"
#include "sql/functions/templates/datetime_template.h"
#include "sql/types/datetime.h"
#include "sql/types/text.h"

namespace tusker::sql::datetime_template {
namespace {

using Text = std::string_view;
using enum Field;

enum class Calendar : uint8_t { kEither, kGregorian, kIsoWeeks };

Calendar GetCalendar(Field field) {
  switch (field) {
    case kIsoYear:
    case kIsoWeek:
    case kIsoDayOfWeek:
    case kIsoDayOfYear:
      return Calendar::kIsoWeeks;
    case kYear:
    case kGroupedYear:
    case kMonth:
    case kMonthName:
    case kRomanMonth:
    case kDay:
    case kDayOfYear:
    case kDayOfWeek:
    case kWeekOfMonth:
    case kWeekOfYear:
      return Calendar::kGregorian;
    default:
      return Calendar::kEither;
  }
}

struct ParsedFields {
  int64_t operator[](Field field) const { return values[static_cast<size_t>(field)]; }
  int64_t& operator[](Field field) { return values[static_cast<size_t>(field)]; }

  [[noreturn]] void FailRange() const {
    ThrowError(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"", text);
  }

  Text text;
  // ISO fields and names are stored under the numeric Gregorian field. kFraction is in microseconds.
  std::array<int64_t, static_cast<size_t>(kZoneName)> values{};
  int64_t milliseconds = 0;
  Calendar calendar = Calendar::kEither;
  bool has_12_hour_clock = false;
  int year_width = 0;
  int precision = 6;
  int zone_sign = 0;
};

class FieldReader {
 public:
  explicit FieldReader(Text text) : fields_{text}, rest_(text) {}

  ParsedFields Read(Text format) {
    Tokenizer tokenizer(format);
    bool has_token = tokenizer.ReadToken(next_token_);
    for (bool is_first = true; has_token && !rest_.empty(); is_first = false) {
      token_ = next_token_;
      has_token = tokenizer.ReadToken(next_token_);
      is_fixed_format_ |= token_.field == kFixedFormat;
      if (is_first || token_.field > kFixedFormat) SkipSpace();
      if (token_.field < kFixedFormat) SkipLiteral();
      if (token_.field <= kFixedFormat) continue;
      ReadField();
      surplus_skip_count_ = 0;
      SkipSpace();
    }
    return fields_;
  }

 private:
  [[noreturn]] void FailValue() const {
    ThrowError(sqlstate::kInvalidDatetimeFormat, "invalid value \"{}\" for \"{}\"",
               ClipToBytes(rest_, token_.width), token_.spelling);
  }

  void SkipSpace() {
    for (; !is_fixed_format_ && !rest_.empty() && IsSpace(rest_[0]); ++surplus_skip_count_)
      rest_.remove_prefix(1);
  }

  // Even with FX.
  void SkipSpaceBeforeNumber() {
    while (!rest_.empty() && IsSpace(rest_[0])) rest_.remove_prefix(1);
  }

  // A separator skips one separator. Another character skips any character, unless skipped space stands for
  // it.
  void SkipLiteral() {
    const bool is_skipped =
        is_fixed_format_ ||
        (token_.field == kSeparator ? !rest_.empty() && IsSeparator(rest_[0]) : surplus_skip_count_ <= 0);
    rest_.remove_prefix(GetPrefixSize(rest_, is_skipped));
    surplus_skip_count_ -= !is_skipped;
  }

  int64_t& Assign(int64_t& field, int64_t value) const {
    if (field != 0 && field != value) {
      ThrowError(sqlstate::kInvalidDatetimeFormat, "conflicting values for \"{}\" field in formatting string",
                 token_.spelling);
    }
    return field = value;
  }

  // Reads an optional sign and digits, within the first `max_bytes`.
  int64_t ReadInteger(size_t max_bytes) {
    const Text text = rest_.substr(0, max_bytes);
    const bool is_negative = text.starts_with('-');
    uint32_t magnitude = 0;
    const auto [end, error] =
        std::from_chars(text.begin() + (is_negative || text.starts_with('+')), text.end(), magnitude);
    if (error == std::errc::invalid_argument) FailValue();
    if (error != std::errc() || magnitude > INT32_MAX) fields_.FailRange();
    rest_.remove_prefix(end - text.begin());
    return is_negative ? -int64_t{magnitude} : magnitude;
  }

  // The number has exactly its pattern's width if a digit is to follow it.
  int64_t ReadNumber() {
    const bool precedes_digit = next_token_.field == kLiteral
                                    ? !next_token_.spelling.empty() && IsDigit(next_token_.spelling[0])
                                    : next_token_.field > kFixedFormat && next_token_.field < kMonthName &&
                                          next_token_.field != kZoneHour;
    SkipSpaceBeforeNumber();
    if (!precedes_digit || token_.is_unpadded || !token_.ordinal_suffix.empty())
      return ReadInteger(Text::npos);
    const size_t width = token_.field == kSecondOfDay ? token_.spelling.size() : token_.width;
    const Text start = rest_;
    const int64_t value = ReadInteger(width);
    if (start.size() - rest_.size() == width) return value;
    rest_ = start;
    FailValue();
  }

  // Returns the index of the longest word that is next.
  int64_t ReadWord() {
    const std::span<const Text> words = GetWords(token_);
    int64_t match = 0;
    size_t match_size = 0;
    for (int64_t index = 0; index < std::ssize(words); ++index) {
      const Text word = words[index].substr(0, token_.width);
      if (word.size() <= match_size || !EqualsIgnoringCase(rest_.substr(0, word.size()), word)) continue;
      match = index;
      match_size = word.size();
    }
    if (match_size == 0) FailValue();
    rest_.remove_prefix(match_size);
    return match;
  }

  void ReadZoneSign() {
    const bool has_sign = ConsumePrefix(rest_, "+") || ConsumePrefix(rest_, "-") || ConsumePrefix(rest_, " ");
    // A separator of the template may have skipped the sign.
    fields_.zone_sign = (has_sign || surplus_skip_count_ > 0) && rest_.data()[-1] == '-' ? -1 : 1;
  }

  void ReadField() {
    const Field field = token_.field;
    if (field >= kZoneName)
      ThrowNotSupported(fmt::format("the pattern \"{}\" outside to_char", token_.spelling));
    if (const Calendar calendar = GetCalendar(field); calendar != Calendar::kEither) {
      if (fields_.calendar != Calendar::kEither && fields_.calendar != calendar)
        ThrowError(sqlstate::kInvalidDatetimeFormat,
                   "a template cannot mix Gregorian and ISO week date patterns");
      fields_.calendar = calendar;
    }
    fields_.has_12_hour_clock |= field == kHour12 || field == kMeridiem;
    if (field >= kMeridiem) {
      Assign(fields_[field], ReadWord());
    } else if (field >= kMonthName) {
      Assign(fields_[field == kDayName ? kDayOfWeek : kMonth], ReadWord() + 1);
    } else if (field >= kZoneHour) {
      if (fields_.zone_sign == 0) fields_.zone_sign = 1;
      if (field == kZoneHour) ReadZoneSign();
      Assign(fields_[field], ReadNumber());
    } else {
      const size_t start_size = rest_.size();
      const int64_t value = field == kGroupedYear ? ReadGroupedYear() : ReadNumber();
      StoreNumber(value, static_cast<int>(start_size - rest_.size()));
      rest_.remove_prefix(GetPrefixSize(rest_, token_.ordinal_suffix.size()));
    }
  }

  int64_t ReadGroupedYear() {
    SkipSpaceBeforeNumber();
    const int64_t thousands = ReadInteger(Text::npos);
    if (!ConsumePrefix(rest_, ",")) FailValue();
    SkipSpaceBeforeNumber();
    return thousands * 1000 + ReadInteger(3);
  }

  void StoreNumber(int64_t value, int digit_count) {
    switch (token_.field) {
      case kQuarter:
        break;
      case kFraction:
        if (ToUpper(token_.spelling[0]) == 'F') fields_.precision = token_.width;
        if (ToUpper(token_.spelling[0]) == 'M') {
          Assign(fields_.milliseconds, value) *= ComputePowerOfTen(3 - digit_count);
        } else {
          Assign(fields_[kFraction], value) *= ComputePowerOfTen(6 - digit_count);
        }
        break;
      case kYear:
      case kGroupedYear:
      case kIsoYear:
        Assign(fields_[kYear], value);
        fields_.year_width = token_.width;
        // A partial year is the nearest to 2020.
        if (token_.width < 4 && digit_count < 4)
          fields_[kYear] += value < 70 || (value >= 100 && value < 520) ? 2000 : (value < 100 ? 1900 : 1000);
        break;
      case kIsoDayOfWeek:
        Assign(fields_[kDayOfWeek], value >= 7 ? 1 : value + 1);
        break;
      case kIsoDayOfYear:
        Assign(fields_[kDayOfYear], value);
        break;
      case kIsoWeek:
        Assign(fields_[kWeekOfYear], value);
        break;
      default:
        Assign(fields_[token_.field == kHour12 ? kHour24 : token_.field], value);
    }
  }

  ParsedFields fields_;
  Text rest_;
  Token token_;
  Token next_token_;
  bool is_fixed_format_ = false;
  // Since the last field: the characters skipped in the input, minus those in the template.
  int64_t surplus_skip_count_ = 0;
};

// 0 is 1 BC.
int64_t ComputeYear(const ParsedFields& fields) {
  const int64_t era_sign = fields[kEra] == 0 ? 1 : -1;
  const int64_t century = fields[kCentury] * era_sign;
  if (century == 0 || (fields[kYear] != 0 && fields.year_width > 2)) {
    const int64_t year = fields[kYear] * era_sign;
    return year + (year < 0);
  }
  if (fields[kYear] == 0) return (century - (century > 0)) * 100 + 1;
  const int64_t year_of_century = fields[kYear] % 100 == 0 ? 100 : fields[kYear] % 100;
  return century > 0 ? (century - 1) * 100 + year_of_century : (century + 1) * 100 - year_of_century + 1;
}

CivilDate ConvertIsoDayOfYear(int64_t year, int64_t day_of_year) {
  return ConvertDateToCivil(GetMondayOfWeek(ConvertCivilToDate({year, 1, 4})) + day_of_year - 1);
}

void ApplyDayOfYear(const ParsedFields& fields, int64_t day_of_year, CivilDate& civil) {
  if (civil.year == 0 && fields[kEra] == 0)
    ThrowError(sqlstate::kInvalidDatetimeFormat, "a day of the year needs a year");
  if (fields.calendar == Calendar::kIsoWeeks) {
    civil = ConvertIsoDayOfYear(civil.year, day_of_year);
    return;
  }
  const int64_t date = ConvertCivilToDate({civil.year, 1, 1}) + day_of_year - 1;
  // The month of a day just after the year is 13, which is an error only if no other month was given.
  const int64_t surplus_days = date - ConvertCivilToDate({civil.year, 12, 31});
  if (day_of_year < 1 || surplus_days > 31) fields.FailRange();
  CivilDate day = ConvertDateToCivil(date);
  if (surplus_days > 0) day.month = 13;
  if (civil.month <= 1) civil.month = day.month;
  if (civil.day <= 1) civil.day = day.day;
}

int64_t ComputeDate(const ParsedFields& fields) {
  CivilDate civil{ComputeYear(fields), 1, 1};
  if (fields[kJulianDay] != 0) civil = ConvertDateToCivil(CheckDate(fields[kJulianDay] - kEpochJulianDay));
  int64_t day_of_year = fields[kDayOfYear];
  if (fields[kWeekOfYear] != 0) {
    const int64_t first_day = (fields[kWeekOfYear] - 1) * 7 + 1;
    if (fields.calendar == Calendar::kIsoWeeks) {
      const int64_t day_of_week = fields[kDayOfWeek] == 0 ? 2 : fields[kDayOfWeek];  // Sunday is 1.
      civil = ConvertIsoDayOfYear(civil.year, first_day + (day_of_week > 1 ? day_of_week - 2 : 6));
    } else {
      day_of_year = first_day;
    }
  }
  const int64_t day = fields[kWeekOfMonth] != 0 ? (fields[kWeekOfMonth] - 1) * 7 + 1 : fields[kDay];
  if (day != 0) civil.day = static_cast<int>(std::clamp<int64_t>(day, INT32_MIN, INT32_MAX));
  if (fields[kMonth] != 0) civil.month = static_cast<int>(fields[kMonth]);
  if (day_of_year != 0 && (civil.month <= 1 || civil.day <= 1)) ApplyDayOfYear(fields, day_of_year, civil);
  // Without a year, PostgreSQL carries a day beyond the end of its month over to the next.
  const bool has_year = civil.year != 0 || fields[kYear] != 0;
  if (civil.month < 1 || civil.month > 12 || civil.day < 1 ||
      civil.day > (has_year ? GetDaysInMonth(civil.year, civil.month) : 31))
    fields.FailRange();
  return ConvertCivilToDate(civil);
}

int64_t ComputeHour(const ParsedFields& fields) {
  const int64_t hour = fields[kHour24] != 0 ? fields[kHour24] : fields[kSecondOfDay] / 3600;
  if (!fields.has_12_hour_clock) return hour;
  if (hour < 1 || hour > 12)
    ThrowError(sqlstate::kInvalidDatetimeFormat, "hour \"{}\" is invalid for the 12-hour clock", hour);
  return hour % 12 + 12 * fields[kMeridiem];
}

int64_t ComputeTimeUs(const ParsedFields& fields, int64_t hour) {
  const int64_t minute = fields[kMinute] != 0 ? fields[kMinute] : fields[kSecondOfDay] / 60 % 60;
  const int64_t second = fields[kSecond] != 0 ? fields[kSecond] : fields[kSecondOfDay] % 60;
  const int64_t fraction_us = fields.milliseconds * 1000 + fields[kFraction];
  if (std::min({hour, minute, second, fraction_us}) < 0 || hour > 23 || minute > 59 || second > 59 ||
      fraction_us >= kUsPerSecond)
    fields.FailRange();
  return hour * kUsPerHour + minute * kUsPerMinute + second * kUsPerSecond + fraction_us;
}

std::optional<TimeZone> ComputeZone(const ParsedFields& fields) {
  if (fields.zone_sign == 0) return {};
  if (fields[kZoneHour] < 0 || fields[kZoneHour] > 15 || fields[kZoneMinute] < 0 || fields[kZoneMinute] > 59)
    ThrowError(sqlstate::kInvalidTimeZoneDisplacementValue, "time zone displacement out of range: \"{}\"",
               fields.text);
  return TimeZone::FromOffset(
      static_cast<int32_t>(fields.zone_sign * (fields[kZoneHour] * 3600 + fields[kZoneMinute] * 60)));
}

}  // namespace

int64_t ParseWithTemplate(const FunctionCall& call, Text text, Text format) {
  const ParsedFields fields = FieldReader(text).Read(format);
  const int64_t hour = ComputeHour(fields);
  const int64_t date = ComputeDate(fields);
  const int64_t time_us = ComputeTimeUs(fields, hour);
  const std::optional<TimeZone> zone = ComputeZone(fields);
  CheckDate(date);
  if (call.result_type.oid == oid::kDate) return date;
  return RoundMicroseconds(
      ConvertLocalToUtc(ConvertDateToTimestamp(date) + time_us, zone.value_or(call.context.GetTimeZone())),
      fields.precision);
}

}  // namespace tusker::sql::datetime_template
