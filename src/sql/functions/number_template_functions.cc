// to_char of numbers, with the patterns 9, 0, ".", D, ",", G, L, S, MI and FM in the C locale.
#include <cmath>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/types/numeric.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;

struct NumberTemplate {
  // One code per output position: '9', '0', '.', ',', 'S', 'M' for MI, or '"' followed by a literal byte.
  std::string codes;
  std::string digit_codes;  // Only the 9s and 0s.
  int integer_digit_count = 0;
  bool has_point = false;
  bool is_unpadded = false;
  bool has_sign_code = false;
  bool has_leading_sign = false;  // S before the digits moves next to the first one that is printed.
};

NumberTemplate ParseTemplate(Text rest) {
  NumberTemplate result;
  const auto consume = [&rest](Text keyword) {
    if (!EqualsIgnoringCase(rest.substr(0, keyword.size()), keyword)) return false;
    rest.remove_prefix(keyword.size());
    return true;
  };
  for (bool is_quoted = false; !rest.empty();) {
    const char byte = rest[0];
    if (consume("\"")) {
      is_quoted = !is_quoted;
      continue;
    }
    if (!is_quoted) {
      for (const Text keyword : {"PL", "PR", "SG", "RN", "TH", "V", "EEEE", "B"}) {
        if (consume(keyword)) ThrowNotSupported(fmt::format("the number pattern {}", keyword));
      }
    }
    if (is_quoted) {
      result.codes += {'"', byte};
      rest.remove_prefix(1);
    } else if (consume("FM")) {
      result.is_unpadded = true;
    } else if (consume("9") || consume("0")) {
      result.codes += byte;
      result.digit_codes += byte;
      result.integer_digit_count += !result.has_point;
    } else if (consume(".") || consume("D")) {
      if (std::exchange(result.has_point, true))
        ThrowError(sqlstate::kSyntaxError, "multiple decimal points");
      result.codes += '.';
    } else if (consume(",") || consume("G")) {
      result.codes += ',';
    } else if (consume("S") || consume("MI")) {
      if (std::exchange(result.has_sign_code, true))
        ThrowError(sqlstate::kSyntaxError, "cannot use more than one sign pattern");
      result.has_leading_sign = ToUpper(byte) == 'S' && result.digit_codes.empty();
      if (!result.has_leading_sign) result.codes += ToUpper(byte);
    } else {
      result.codes += {'"', ToUpper(byte) == 'L' ? ' ' : byte};
      rest.remove_prefix(1);
    }
  }
  return result;
}

// One byte per digit code: a digit, '#' on overflow, or a space where nothing is printed.
std::string LayOutDigits(const NumberTemplate& format, const NumericDigits& number) {
  const size_t count = format.digit_codes.size();
  if (!number.IsFinite() || std::max(number.GetMagnitude(), 1) > format.integer_digit_count)
    return std::string(count, '#');  // NOLINT
  std::string digits = std::string(count - number.digits.size(), '0').append(number.digits);
  const size_t integer_count = format.integer_digit_count;
  if (format.is_unpadded) {
    for (size_t end = count;
         end > integer_count && digits[end - 1] == '0' && format.digit_codes[end - 1] != '0';)
      digits[--end] = ' ';
  }
  // The units digit of a value below 1 is printed only if no fraction digit is.
  const bool has_fraction = count > integer_count && digits[integer_count] != ' ';
  for (size_t index = 0;
       index + !has_fraction < integer_count && digits[index] == '0' && format.digit_codes[index] != '0';
       ++index)
    digits[index] = ' ';
  return digits;
}

Value ConvertToNumeric(const FunctionCall& call, Value value, int scale) {
  const Oid type = call.argument_types[0].oid;
  if (type == kNumeric) return value;
  if (IsIntegerType(type)) return Value::FromDecimal(value.GetInteger(), 0);
  return ParseNumeric(std::isnan(value.GetFloat()) ? "NaN" : fmt::format("{:.{}f}", value.GetFloat(), scale),
                      call.arena);
}

std::string FormatWithTemplate(const FunctionCall& call, Value value, Text text) {
  constexpr size_t kMaxTemplateBytes = 1000;
  if (text.size() > kMaxTemplateBytes)
    ThrowError(sqlstate::kProgramLimitExceeded, "number template is longer than {} bytes", kMaxTemplateBytes);
  const NumberTemplate format = ParseTemplate(text);
  const int scale = static_cast<int>(format.digit_codes.size()) - format.integer_digit_count;
  const NumericDigits number(
      RoundNumeric(ConvertToNumeric(call, value, scale), scale, Rounding::kHalfAwayFromZero, call.arena));
  if (number.kind == NumericKind::kNan) ThrowNotSupported("to_char of NaN");
  const bool is_negative = number.kind <= NumericKind::kNegative;
  const std::string digits = LayOutDigits(format, number);
  const Text padding = format.is_unpadded ? "" : " ";
  std::string output;
  bool has_started = false;
  const auto append_printed = [&](char byte) {
    if (!std::exchange(has_started, true) && (format.has_leading_sign || !format.has_sign_code)) {
      output += is_negative ? "-" : (format.has_leading_sign ? "+" : padding);
    }
    output += byte;
  };
  size_t digit_index = 0;
  for (size_t index = 0; index < format.codes.size(); ++index) {
    const char code = format.codes[index];
    if (code == '"') {
      output += format.codes[++index];
    } else if (code == 'S' || code == 'M') {
      output += is_negative ? "-" : (code == 'S' ? "+" : padding);
    } else if (const char byte = IsDigit(code) ? digits[digit_index++] : code;
               byte == ' ' || (byte == ',' && !has_started)) {
      output += padding;
    } else {
      append_printed(byte);
    }
  }
  if (scale == 0 && format.has_point && format.codes.back() == '.' && !format.is_unpadded) output.pop_back();
  return output;
}

constexpr Function kFunctions[] = {
    Define<FormatWithTemplate>("to_char", {kInt4, kText}, kText).Stable(),
    Define<FormatWithTemplate>("to_char", {kInt8, kText}, kText).Stable(),
    Define<FormatWithTemplate>("to_char", {kFloat8, kText}, kText).Stable(),
    Define<FormatWithTemplate>("to_char", {kNumeric, kText}, kText).Stable(),
};

}  // namespace

std::span<const Function> GetNumberTemplateFunctions() { return kFunctions; }

}  // namespace tusker::sql
