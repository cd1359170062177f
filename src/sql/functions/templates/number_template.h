// The templates of to_char for numbers and of to_number, in the C locale.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tusker::sql {

struct NumberTemplate {
  enum class Code : uint8_t {
    kLiteral,
    kDigit,
    kZeroDigit,
    kPoint,
    kGroupSeparator,
    kCurrency,
    kAnchoredSign,
    kMinus,
    kPlus,
    kSign,
    kBrackets,
    kRoman,
    kOrdinal,
    kShift,
    kExponent,
    kUnpadded,
    kBlank
  };

  struct Element {
    Code code;
    std::string_view spelling;  // Points into the template's text.
  };

  // Throws 42601 for patterns that exclude each other.
  explicit NumberTemplate(std::string_view text);

  template <typename... Codes>
  bool HasAny(Codes... codes) const {
    return (((code_mask_ >> static_cast<int>(codes)) & 1) || ...);
  }

  std::vector<Element> elements;
  int integer_digit_count = 0;
  int fraction_digit_count = 0;
  int shift_digit_count = 0;  // After V.
  // Among the digits: the index of the first 0 before the point, and the index after the last 0.
  std::optional<int> first_zero_index;
  int zero_end_index = 0;
  // The number of digits before an S that precedes the point.
  std::optional<int> sign_index;

 private:
  bool ConflictsWithEarlierCodes(Code code) const;
  void AddPattern(Element element);

  uint32_t code_mask_ = 0;
};

// "st", "nd", "rd" or "th" for the number whose text is `digits`. Throws 22P02 unless that ends with a digit.
std::string GetOrdinalSuffix(std::string_view digits, bool is_upper_case);

}  // namespace tusker::sql
