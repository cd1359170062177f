#include "sql/functions/templates/datetime_template.h"

#include "sql/types/datetime.h"
#include "sql/types/text.h"

namespace tusker::sql::datetime_template {
namespace {

using Text = std::string_view;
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
    {"FX", kFixedFormat, 0},
    {"Y,YYY", kGroupedYear, 4},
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

constexpr Text kMeridiems[] = {"AM", "PM", "A.M.", "P.M."};
constexpr Text kEras[] = {"AD", "BC", "A.D.", "B.C."};

bool ConsumeKeyword(Text& rest, Text keyword) {
  if (rest.empty() || ToUpper(rest[0]) != keyword[0]) return false;
  if (!rest.starts_with(keyword) && !rest.starts_with(ToLowerCase(keyword))) return false;
  rest.remove_prefix(keyword.size());
  return true;
}

}  // namespace

bool Tokenizer::ReadToken(Token& token) {
  for (;; is_quoted_ = !is_quoted_) {
    interruption_.AddSteps(std::size(kPatterns));
    token = {};
    if (!is_quoted_) {
      token.is_unpadded = ConsumeKeyword(rest_, "FM");
      const bool is_translated = !token.is_unpadded && ConsumeKeyword(rest_, "TM");
      if (ReadPattern(token)) {
        token.is_unpadded |= is_translated && (token.field == kMonthName || token.field == kDayName);
        return true;
      }
    }
    if (!ConsumePrefix(rest_, "\"")) break;
  }
  if (rest_.empty()) return false;
  if (rest_.size() > 1 && rest_[0] == '\\' && (is_quoted_ || rest_[1] == '"')) rest_.remove_prefix(1);
  if (!is_quoted_ && IsSeparator(rest_[0])) token.field = kSeparator;
  token.spelling = rest_.substr(0, GetPrefixSize(rest_, 1));
  rest_.remove_prefix(token.spelling.size());
  return true;
}

bool Tokenizer::ReadPattern(Token& token) {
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
    token.spelling = spelling;
    rest_.remove_prefix(spelling.size());
    if (const Text suffix = rest_.substr(0, 2); ConsumeKeyword(rest_, "TH")) token.ordinal_suffix = suffix;
    return true;
  }
  return false;
}

bool IsSeparator(char byte) {
  return IsSpace(byte) || (byte > ' ' && byte <= '~' && !IsLetter(byte) && !IsDigit(byte));
}

std::span<const Text> GetWords(const Token& token) {
  if (token.field == kMonthName) return kMonthNames;
  if (token.field == kDayName) return kDayNames;
  if (token.field == kRomanMonth) return kRomanMonths;
  return std::span(token.field == kMeridiem ? kMeridiems : kEras).subspan(token.width - 2, 2);
}

}  // namespace tusker::sql::datetime_template
