// to_char of numbers, and to_number.
#include <cfloat>
#include <cmath>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/templates/number_template.h"
#include "sql/types/numeric.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;
using enum NumberTemplate::Code;

class NumberWriter {
 public:
  // `number` is rounded and in decimal notation, or NaN or an infinity.
  NumberWriter(const NumberTemplate& format, Text number)
      : format_(format),
        padding_(format.HasAny(kUnpadded) ? "" : " "),
        is_negative_(ConsumePrefix(number, "-")),
        digits_(number) {
    const int width = format.integer_digit_count + format.shift_digit_count;
    const auto integer_size = static_cast<int>(std::min(number.find('.'), number.size()));
    if (integer_size > width)
      digits_ = std::string(width, '#') + '.' + std::string(format.fraction_digit_count, '#');
    blank_count_ = std::max(width - integer_size, 0);
    const size_t point = digits_.find('.');
    if (point != Text::npos && format.HasAny(kUnpadded) && format.HasAny(kPoint)) {
      last_printed_index_ =
          std::max<int64_t>(digits_.find_last_not_of('0'), format.zero_end_index - blank_count_);
      is_fraction_omitted_ = last_printed_index_ == point;
    }
    const int fraction_size = point == Text::npos ? 0 : static_cast<int>(digits_.size() - point) - 1;
    hides_units_zero_ = !format.first_zero_index && digits_[0] == '0' && fraction_size > 0;
    ChooseSigns(width);
    // PostgreSQL counts one position fewer if it writes nothing before the digits.
    last_position_ =
        width + fraction_size + format.HasAny(kPoint) - (leading_sign_ || blank_count_ > 0 ? 1 : 2);
  }

  std::string Write(Text roman_numeral) && {
    for (const auto& [code, spelling] : format_.elements) {
      const bool is_upper_case = ToLower(spelling[0]) != spelling[0];
      if (code == kDigit || code == kZeroDigit || code == kPoint) {
        if (!format_.HasAny(kRoman) && !WritePosition(code == kZeroDigit)) break;
      } else if (code == kLiteral || code == kCurrency) {
        output_ += code == kLiteral ? spelling : " ";
      } else if (code == kGroupSeparator) {
        output_ += follows_digit_ ? "," : padding_;
      } else if (code == kMinus || code == kPlus || code == kSign) {
        output_ += code == (is_negative_ ? kPlus : kMinus) ? padding_ : GetSign();
      } else if (code == kRoman) {
        output_ +=
            fmt::format("{:>{}}", is_upper_case ? std::string(roman_numeral) : ToLowerCase(roman_numeral),
                        padding_.size() * kRomanWidth);
      } else if (code == kOrdinal && !format_.HasAny(kRoman, kPoint) && !is_negative_ && digits_[0] != '#') {
        output_ += GetOrdinalSuffix(digits_, is_upper_case);
      }
    }
    return std::move(output_);
  }

  static constexpr size_t kRomanWidth = 15;

 private:
  Text GetSign() const { return is_negative_ ? "-" : "+"; }

  void ChooseSigns(int width) {
    if (format_.HasAny(kAnchoredSign)) {
      const bool is_leading = format_.sign_index && format_.sign_index != width;
      leading_sign_ = is_leading ? GetSign() : "";
      trailing_sign_ = is_leading ? "" : GetSign();
      return;
    }
    if (format_.HasAny(kBrackets)) trailing_sign_ = is_negative_ ? ">" : padding_;
    if (!format_.HasAny(kMinus, kSign))
      leading_sign_ = is_negative_ ? (format_.HasAny(kBrackets) ? "<" : "-") : padding_;
  }

  // Writes a digit or the point. Returns false if the number has no more of them, which ends the output.
  bool WritePosition(bool keeps_zero) {
    const bool is_blank =
        position_ < blank_count_ && position_ < format_.first_zero_index.value_or(INT32_MAX);
    const bool is_hidden_zero = hides_units_zero_ && position_ == blank_count_;
    if (leading_sign_ && !is_blank && (!is_hidden_zero || is_fraction_omitted_))
      output_ += *std::exchange(leading_sign_, std::nullopt);
    follows_digit_ = false;
    const size_t index = position_ - blank_count_;
    if (is_blank || is_hidden_zero) {
      output_ += is_hidden_zero && is_fraction_omitted_ ? "0" : padding_;
    } else if (position_ < blank_count_ || index <= last_printed_index_ || keeps_zero) {
      if (position_ >= blank_count_ && index >= digits_.size()) return false;
      output_ += position_ < blank_count_ ? '0' : digits_[index];
      follows_digit_ = output_.back() != '.';
    }
    if (position_++ == last_position_) output_ += trailing_sign_;
    return true;
  }

  const NumberTemplate& format_;
  const Text padding_;
  const bool is_negative_;
  std::string digits_;  // With the point.
  int blank_count_;     // The positions before the first of digits_.
  int last_position_;
  size_t last_printed_index_ = SIZE_MAX;  // FM drops the zeros after it.
  bool is_fraction_omitted_ = false;
  bool hides_units_zero_;
  std::optional<Text> leading_sign_;  // Until it is written.
  Text trailing_sign_;
  int position_ = 0;
  bool follows_digit_ = false;
  std::string output_;
};

bool IsFloatArgument(const FunctionCall& call) {
  return GetRepresentation(call.argument_types[0].oid) == Representation::kFloat;
}

Value GetExactArgument(const FunctionCall& call, Value value) {
  return call.argument_types[0].oid == kNumeric ? value : Value::FromDecimal(value.GetInteger(), 0);
}

// Multiplies by 10^shift and rounds. A float has no fraction digits beyond its precision.
std::string FormatDecimal(const FunctionCall& call, Value value, int shift, int& scale) {
  std::string text;
  if (!IsFloatArgument(call)) {
    value = GetExactArgument(call, value);
    if (shift > 0) value = MultiplyNumerics(value, MakeNumeric(false, "1", -shift, call.arena), call.arena);
    FormatNumeric(RoundNumeric(value, scale, Rounding::kHalfAwayFromZero, call.arena), text);
    return text;
  }
  const bool is_single = call.argument_types[0].oid == kFloat4;
  double real = value.GetFloat() * std::pow(10, shift);
  if (is_single) real = static_cast<float>(real);
  text =
      std::isfinite(real) ? fmt::format("{:.0f}", std::abs(real)) : (std::isnan(real) ? "NaN" : "Infinity");
  scale = std::clamp((is_single ? FLT_DIG : DBL_DIG) - static_cast<int>(text.size()), 0, scale);
  return std::isfinite(real) ? fmt::format("{:.{}f}", real, scale) : (real < 0 ? "-" : "") + text;
}

std::string FormatScientific(const FunctionCall& call, Value value, const NumberTemplate& format) {
  const int scale = format.fraction_digit_count;
  const bool is_float = IsFloatArgument(call);
  if (!is_float) value = GetExactArgument(call, value);
  if (is_float ? !std::isfinite(value.GetFloat()) : !IsFiniteNumeric(value))
    return ' ' + std::string(format.integer_digit_count, '#') + '.' + std::string(scale + 4, '#');
  if (is_float) return fmt::format("{: .{}e}", value.GetFloat(), scale);
  // PostgreSQL rounds an int4, unlike an int8, as a float: half to even.
  if (call.argument_types[0].oid == kInt4)
    return fmt::format("{: .{}e}", static_cast<double>(value.GetInteger()), scale);
  const NumericDigits number(value);
  const int exponent = number.digits.empty() ? 0 : number.GetMagnitude() - 1;
  const Text digits = number.digits.substr(0, scale + 2);
  const bool is_negative = number.kind == NumericKind::kNegative;
  std::string text = is_negative ? "" : " ";
  FormatNumeric(RoundNumeric(MakeNumeric(is_negative, digits, std::ssize(digits) - 1, call.arena), scale,
                             Rounding::kHalfAwayFromZero, call.arena),
                text);
  return text + fmt::format("e{:+03}", exponent);
}

std::string FormatRomanNumeral(const std::string& integer) {
  constexpr std::pair<int, Text> kSymbols[] = {{1000, "M"}, {900, "CM"}, {500, "D"}, {400, "CD"}, {100, "C"},
                                               {90, "XC"},  {50, "L"},   {40, "XL"}, {10, "X"},   {9, "IX"},
                                               {5, "V"},    {4, "IV"},   {1, "I"}};
  int rest = integer.size() <= 4 && IsDigit(integer[0]) ? std::stoi(integer) : 0;
  std::string numeral;
  if (rest < 1 || rest > 3999) return numeral.assign(NumberWriter::kRomanWidth, '#');
  for (const auto& [amount, symbol] : kSymbols) {
    for (; rest >= amount; rest -= amount) numeral += symbol;
  }
  return numeral;
}

std::string FormatWithTemplate(const FunctionCall& call, Value value, Text text) {
  NumberTemplate format(text);
  if (format.HasAny(kExponent)) return FormatScientific(call, value, format);
  if (int scale = 0; format.HasAny(kRoman)) {
    if (format.HasAny(kMinus, kPlus, kSign)) ThrowNotSupported("a sign pattern together with RN");
    if (call.argument_types[0].oid == kNumeric && !IsFiniteNumeric(value))
      ThrowNotSupported("RN for NaN or an infinity");
    return NumberWriter(format, "0").Write(FormatRomanNumeral(FormatDecimal(call, value, 0, scale)));
  }
  const std::string number =
      FormatDecimal(call, value, format.shift_digit_count, format.fraction_digit_count);
  return NumberWriter(format, number).Write("");
}

class NumberReader {
 public:
  NumberReader(const NumberTemplate& format, Text text) : format_(format), rest_(text) {}

  Value Read(memory::Arena& arena) {
    for (const auto& [code, spelling] : format_.elements) {
      if (code == kDigit || code == kZeroDigit || code == kPoint) {
        ReadPosition(code == kPoint);
      } else if (code == kLiteral) {
        rest_.remove_prefix(GetPrefixSize(rest_, 1));
      } else if (code == kGroupSeparator && !format_.HasAny(kUnpadded)) {
        ConsumePrefix(rest_, ",");
      } else if (code == kMinus || code == kPlus || code == kSign) {
        if (!ReadSign(code == kSign ? "+-" : (code == kPlus ? "+" : "-"))) SkipDecoration(1);
      } else if (code == kCurrency || (code == kOrdinal && !format_.HasAny(kPoint))) {
        SkipDecoration(spelling.size());
      }
    }
    const Value value = ParseNumeric((sign_ == '-' || sign_ == '<' ? "-" : " ") + digits_, arena);
    if (!IsZeroNumeric(value) &&
        NumericDigits(value).GetMagnitude() > format_.integer_digit_count + format_.shift_digit_count)
      ThrowError(sqlstate::kNumericValueOutOfRange, "numeric field overflow");
    if (!format_.HasAny(kShift)) return value;
    return MultiplyNumerics(value,
                            ComputeNumericPower(Value::FromDecimal(10, 0),
                                                Value::FromDecimal(-format_.shift_digit_count, 0), arena),
                            arena);
  }

 private:
  bool IsAtAny(Text bytes) const { return !rest_.empty() && bytes.find(rest_[0]) != Text::npos; }

  bool ReadSign(Text signs) {
    if (!IsAtAny(signs)) return false;
    sign_ = static_cast<char>(ConsumeCodePoint(rest_));
    return true;
  }

  void SkipDecoration(size_t character_count) {
    for (; character_count > 0 && !IsAtAny("0123456789.,+-"); --character_count)
      rest_.remove_prefix(GetPrefixSize(rest_, 1));
  }

  // Takes one byte, whatever it is, with a space before it and a sign next to it.
  void ReadPosition(bool is_point_pattern) {
    ConsumePrefix(rest_, " ");
    if (sign_ == 0 && !is_point_pattern && !has_digit_) ReadSign(format_.HasAny(kBrackets) ? "+-<" : "+-");
    if (rest_.empty()) return;
    const char byte = rest_[0];
    rest_.remove_prefix(1);
    const size_t point = digits_.find('.');
    if (IsDigit(byte) && point != Text::npos &&
        static_cast<int>(digits_.size() - point) > format_.fraction_digit_count)
      return;
    const bool is_data = IsDigit(byte) || (byte == '.' && point == Text::npos && format_.HasAny(kPoint));
    if (is_data) digits_ += byte;
    has_digit_ |= IsDigit(byte);
    if (sign_ != 0 || !has_digit_) return;
    if (is_data && format_.HasAny(kAnchoredSign)) ReadSign("+-");
    if ((byte == '+' || byte == '-') && format_.HasAny(kMinus, kPlus, kSign)) sign_ = byte;
  }

  const NumberTemplate& format_;
  Text rest_;
  std::string digits_;  // With the point.
  bool has_digit_ = false;
  char sign_ = 0;
};

Value ParseWithTemplate(const FunctionCall& call, Text text, Text template_text) {
  if (template_text.empty()) return Value::Null();
  const NumberTemplate format(template_text);
  if (format.HasAny(kRoman, kExponent)) ThrowNotSupported("the pattern RN or EEEE in to_number");
  return NumberReader(format, text).Read(call.arena);
}

constexpr Function kFunctions[] = {
    Define<FormatWithTemplate>("to_char", {kInt4, kText}, kText).Stable(),
    Define<FormatWithTemplate>("to_char", {kInt8, kText}, kText).Stable(),
    Define<FormatWithTemplate>("to_char", {kFloat4, kText}, kText).Stable(),
    Define<FormatWithTemplate>("to_char", {kFloat8, kText}, kText).Stable(),
    Define<FormatWithTemplate>("to_char", {kNumeric, kText}, kText).Stable(),
    Define<ParseWithTemplate>("to_number", {kText, kText}, kNumeric).Stable(),
};

}  // namespace

std::span<const Function> GetNumberTemplateFunctions() { return kFunctions; }

}  // namespace tusker::sql
