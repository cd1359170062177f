// The templates of to_char, to_date and to_timestamp.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "sql/functions/function.h"
#include "sql/types/interruption.h"

namespace tusker::sql::datetime_template {

enum class Field : uint8_t {
  kLiteral,
  kSeparator,  // White space or ASCII punctuation outside quotes.
  kFixedFormat,
  kHour12,
  kHour24,
  kMinute,
  kSecond,
  kFraction,
  kSecondOfDay,
  kYear,
  kGroupedYear,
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
struct Token {
  Field field = Field::kLiteral;
  int width = 0;
  std::string_view spelling;  // Of the pattern, or one literal character.
  bool is_unpadded = false;
  std::string_view ordinal_suffix;  // "TH", "th" or empty.
};

class Tokenizer {
 public:
  explicit Tokenizer(std::string_view text) : rest_(text) {}

  // Returns false at the end.
  bool ReadToken(Token& token);

 private:
  bool ReadPattern(Token& token);

  std::string_view rest_;
  bool is_quoted_ = false;
  InterruptionCounter interruption_;
};

bool IsSeparator(char byte);
// The values of a field from kMonthName to kEra, which the token's width may abbreviate.
std::span<const std::string_view> GetWords(const Token& token);

constexpr int64_t ComputePowerOfTen(int exponent) {
  return exponent <= 0 ? 1 : 10 * ComputePowerOfTen(exponent - 1);
}

// to_date or to_timestamp, according to the call's result type.
int64_t ParseWithTemplate(const FunctionCall& call, std::string_view text, std::string_view format);

}  // namespace tusker::sql::datetime_template
