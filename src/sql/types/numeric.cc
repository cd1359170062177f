// The forms, formats and order of numerics. The arithmetic is in numeric_arithmetic.cc.
#include "sql/types/numeric.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "common/encoding.h"
#include "common/error.h"
#include "sql/types/scalar_format.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr int kMaxInlineScale = 127;
constexpr size_t kHeaderBytes = 3;

constexpr uint16_t kWirePositive = 0x0000;
constexpr uint16_t kWireNegative = 0x4000;
constexpr uint16_t kWireNan = 0xc000;
constexpr uint16_t kWireInfinity = 0xd000;
constexpr uint16_t kWireNegativeInfinity = 0xf000;
constexpr uint16_t kWireInfinityScale = 32;  // Meaningless, but what PostgreSQL sends.

std::string_view TrimTrailingZeros(std::string_view digits) {
  return digits.substr(0, digits.find_last_not_of('0') + 1);
}

std::optional<Value> ParseSpecial(std::string_view text) {
  if (EqualsIgnoringCase(text, "nan")) return MakeSpecialNumeric(NumericKind::kNan);
  const bool is_negative = text.starts_with('-');
  if (is_negative || text.starts_with('+')) text.remove_prefix(1);
  if (!EqualsIgnoringCase(text, "infinity") && !EqualsIgnoringCase(text, "inf")) return {};
  return MakeSpecialNumeric(is_negative ? NumericKind::kNegativeInfinity : NumericKind::kInfinity);
}

std::string_view ConsumeDigits(std::string_view& text) {
  const std::string_view digits =
      text.substr(0, std::find_if_not(text.begin(), text.end(), IsDigit) - text.begin());
  text.remove_prefix(digits.size());
  return digits;
}

// Returns whether the sign is a minus.
bool ConsumeSign(std::string_view& text) {
  const bool is_negative = text.starts_with('-');
  if (is_negative || text.starts_with('+')) text.remove_prefix(1);
  return is_negative;
}

}  // namespace

NumericDigits::NumericDigits(Value value) : kind(GetNumericKind(value)) {
  if (value.GetExternalSize() != 0) {
    scale = Load<uint16_t>(value.GetBytes().data() + 1);
    digits = value.GetBytes().substr(kHeaderBytes);
    return;
  }
  scale = value.GetScale();
  const auto bits = static_cast<uint64_t>(value.GetInteger());
  if (bits == 0) return;
  const char* end =
      std::to_chars(buffer_, buffer_ + sizeof buffer_, value.GetInteger() < 0 ? -bits : bits).ptr;
  digits = std::string_view(buffer_, end - buffer_);
}

Value MakeSpecialNumeric(NumericKind kind) {
  const char* bytes = "\x84\0\0";
  if (kind == NumericKind::kInfinity) bytes = "\x83\0\0";
  if (kind == NumericKind::kNegativeInfinity) bytes = "\x80\0\0";
  return Value::FromBytes({bytes, kHeaderBytes});
}

Value MakeNumeric(bool is_negative, std::string_view digits, int64_t scale, memory::Arena& arena) {
  digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size()));
  if (scale > kMaxNumericScale ||
      (!digits.empty() && static_cast<int64_t>(digits.size()) - scale > kMaxNumericMagnitude)) {
    ThrowError(sqlstate::kNumericValueOutOfRange, "value overflows numeric format");
  }
  return MakeUnlimitedNumeric(is_negative, digits, scale, arena);
}

Value MakeUnlimitedNumeric(bool is_negative, std::string_view digits, int64_t scale, memory::Arena& arena) {
  const size_t zero_count = scale < 0 && !digits.empty() ? -scale : 0;
  scale = std::max<int64_t>(scale, 0);
  if (scale <= kMaxInlineScale && digits.size() + zero_count <= 19) {
    uint64_t coefficient = 0;
    for (const char digit : digits) coefficient = coefficient * 10 + (digit - '0');
    for (size_t index = 0; index < zero_count; ++index) coefficient *= 10;
    if (coefficient <= INT64_MAX) {
      return Value::FromDecimal(static_cast<int64_t>(is_negative ? -coefficient : coefficient), scale);
    }
  }
  const size_t size = kHeaderBytes + digits.size() + zero_count;
  char* bytes = arena.Allocate(size);
  bytes[0] =
      static_cast<char>(is_negative && !digits.empty() ? NumericKind::kNegative : NumericKind::kPositive);
  Store<uint16_t>(bytes + 1, scale);
  std::fill_n(std::copy(digits.begin(), digits.end(), bytes + kHeaderBytes), zero_count, '0');
  return Value::FromBytes({bytes, size});
}

Value MakeNumeric(Int128 coefficient, int scale, memory::Arena& arena) {
  if (coefficient == static_cast<int64_t>(coefficient) && scale >= 0 && scale <= kMaxInlineScale) {
    return Value::FromDecimal(static_cast<int64_t>(coefficient), scale);
  }
  // One 128-bit division splits the digits into two words.
  constexpr uint64_t kWordLimit = 10'000'000'000'000'000'000U;
  constexpr int kWordDigitCount = 19;
  const auto bits = static_cast<unsigned __int128>(coefficient);
  const unsigned __int128 magnitude = coefficient < 0 ? -bits : bits;
  const auto high = static_cast<uint64_t>(magnitude / kWordLimit);
  auto low = static_cast<uint64_t>(magnitude - static_cast<unsigned __int128>(high) * kWordLimit);
  char buffer[40];
  char* const low_begin = std::to_chars(buffer, buffer + sizeof buffer, high).ptr;
  char* const end = low_begin + kWordDigitCount;
  for (char* digit = end; digit != low_begin; low /= 10) *--digit = static_cast<char>('0' + low % 10);
  return MakeNumeric(coefficient < 0, std::string_view(buffer, end - buffer), scale, arena);
}

NumericKind GetNumericKind(Value value) {
  if (value.GetExternalSize() != 0) return static_cast<NumericKind>(value.GetBytes()[0]);
  return value.GetInteger() < 0 ? NumericKind::kNegative : NumericKind::kPositive;
}

bool IsFiniteNumeric(Value value) {
  const NumericKind kind = GetNumericKind(value);
  return kind == NumericKind::kNegative || kind == NumericKind::kPositive;
}

int GetNumericSign(Value value) {
  if (GetNumericKind(value) <= NumericKind::kNegative) return -1;
  return IsZeroNumeric(value) ? 0 : 1;
}

Value ParseNumeric(std::string_view text, memory::Arena& arena) {
  std::string_view rest = TrimSpace(text);
  const bool is_negative = ConsumeSign(rest);
  std::string digits(ConsumeDigits(rest));
  int64_t scale = 0;
  if (rest.starts_with('.')) {
    rest.remove_prefix(1);
    const std::string_view fraction = ConsumeDigits(rest);
    digits += fraction;
    scale = static_cast<int64_t>(fraction.size());
  }
  if (digits.empty()) {
    if (const std::optional<Value> special = ParseSpecial(TrimSpace(text))) return *special;
    ThrowInvalidSyntax("numeric", text);
  }
  if (!rest.empty() && ToLower(rest[0]) == 'e') {
    rest.remove_prefix(1);
    const bool is_exponent_negative = ConsumeSign(rest);
    const std::string_view exponent_digits = ConsumeDigits(rest);
    if (exponent_digits.empty()) ThrowInvalidSyntax("numeric", text);
    int64_t exponent = 0;
    for (const char digit : exponent_digits)
      exponent = std::min<int64_t>(exponent * 10 + (digit - '0'), INT32_MAX);
    scale += is_exponent_negative ? exponent : -exponent;
  }
  if (!rest.empty()) ThrowInvalidSyntax("numeric", text);
  return MakeNumeric(is_negative, digits, scale, arena);
}

void FormatNumeric(Value value, std::string& output) {
  const NumericDigits number(value);
  if (number.kind <= NumericKind::kNegative) output += '-';
  if (!number.IsFinite()) {
    output += number.kind == NumericKind::kNan ? "NaN" : "Infinity";
    return;
  }
  const int magnitude = number.GetMagnitude();
  output += magnitude > 0 ? number.digits.substr(0, magnitude) : "0";
  if (number.scale == 0) return;
  output += '.';
  output.append(std::max(-magnitude, 0), '0');
  output += number.digits.substr(std::max(magnitude, 0));
}

// On the wire: group count, weight of the first group, sign, scale, and groups of four decimal digits.
Value ParseNumericBinary(std::string_view bytes, memory::Arena& arena) {
  ByteReader reader(bytes);
  const int group_count = reader.ReadBigEndian<uint16_t>();
  const int weight = reader.ReadBigEndian<int16_t>();
  const auto sign = reader.ReadBigEndian<uint16_t>();
  const int scale = reader.ReadBigEndian<uint16_t>();
  std::string digits;
  for (int index = 0; index < group_count && reader.IsValid(); ++index) {
    const auto group = reader.ReadBigEndian<uint16_t>();
    if (group > 9999) reader.Invalidate();
    AppendPaddedInteger(group, 4, digits);
  }
  if (!reader.IsValid() || !reader.IsAtEnd()) ThrowInvalidBinary("numeric");
  if (sign == kWireNan) return MakeSpecialNumeric(NumericKind::kNan);
  if (sign == kWireInfinity) return MakeSpecialNumeric(NumericKind::kInfinity);
  if (sign == kWireNegativeInfinity) return MakeSpecialNumeric(NumericKind::kNegativeInfinity);
  if ((sign != kWirePositive && sign != kWireNegative) || scale > kMaxNumericScale)
    ThrowInvalidBinary("numeric");
  digits.resize(std::max((weight + 1) * 4 + scale, 0), '0');
  return MakeNumeric(sign == kWireNegative, digits, scale, arena);
}

void FormatNumericBinary(Value value, std::string& output) {
  constexpr uint16_t kSigns[] = {kWireNegativeInfinity, kWireNegative, kWirePositive, kWireInfinity,
                                 kWireNan};
  const NumericDigits number(value);
  const std::string_view digits = TrimTrailingZeros(number.digits);
  const int weight = digits.empty() ? 0 : (number.GetMagnitude() - 1) >> 2;
  const int padding = digits.empty() ? 0 : (weight + 1) * 4 - number.GetMagnitude();
  const int digit_count = static_cast<int>(digits.size());
  const int group_count = (padding + digit_count + 3) / 4;
  AppendBigEndian<uint16_t>(output, group_count);
  AppendBigEndian<int16_t>(output, weight);
  AppendBigEndian<uint16_t>(output, kSigns[static_cast<int>(number.kind) & 0x7f]);
  const bool is_infinite = !number.IsFinite() && number.kind != NumericKind::kNan;
  AppendBigEndian<uint16_t>(output, is_infinite ? kWireInfinityScale : number.scale);
  for (int start = -padding; start < digit_count; start += 4) {
    int group = 0;
    for (int index = start; index < start + 4; ++index) {
      group = group * 10 + (index >= 0 && index < digit_count ? digits[index] - '0' : 0);
    }
    AppendBigEndian<uint16_t>(output, group);
  }
}

Value ConvertFloatToNumeric(double value, int significant_digits, memory::Arena& arena) {
  if (std::isnan(value)) return MakeSpecialNumeric(NumericKind::kNan);
  char buffer[40];
  const char* end =
      std::to_chars(buffer, buffer + sizeof buffer, value, std::chars_format::general, significant_digits)
          .ptr;
  return ParseNumeric(std::string_view(buffer, end - buffer), arena);
}

double ConvertNumericToFloat(Value value) {
  std::string text;
  FormatNumeric(value, text);
  return ParseFloat(oid::kFloat8, text);
}

std::optional<int64_t> ConvertNumericToInteger(Value value, memory::Arena& arena) {
  const Value rounded = RoundNumeric(value, 0, Rounding::kHalfAwayFromZero, arena);
  if (rounded.GetExternalSize() == 0) return rounded.GetInteger();
  if (CompareNumerics(rounded, Value::FromDecimal(INT64_MIN, 0)) == 0) return INT64_MIN;
  return {};
}

int CompareNumerics(Value left, Value right) {
  if ((left.GetExternalSize() | right.GetExternalSize()) == 0 && left.GetScale() == right.GetScale()) {
    return (left.GetInteger() > right.GetInteger()) - (left.GetInteger() < right.GetInteger());
  }
  const NumericDigits first(left);
  const NumericDigits second(right);
  if (first.kind != second.kind) return first.kind < second.kind ? -1 : 1;
  if (first.digits.empty() || second.digits.empty()) return !first.digits.empty() - !second.digits.empty();
  int order = first.GetMagnitude() - second.GetMagnitude();
  if (order == 0) order = TrimTrailingZeros(first.digits).compare(TrimTrailingZeros(second.digits));
  order = (order > 0) - (order < 0);
  return first.kind == NumericKind::kNegative ? -order : order;
}

void AppendNumericKey(Value value, std::string& output) {
  const NumericDigits number(value);
  const std::string_view digits = TrimTrailingZeros(number.digits);
  // Zero has an even tag between those of the negative and the positive numbers.
  output += static_cast<char>((static_cast<int>(number.kind) & 0x7f) * 2 + 4 - digits.empty());
  if (digits.empty()) return;
  const size_t start = output.size();
  const uint32_t biased_magnitude = number.GetMagnitude() + 0x404040;
  for (const int shift : {16, 8, 0}) output += static_cast<char>(biased_magnitude >> shift);
  for (size_t index = 0; index < digits.size(); index += 2) {
    const int low_digit = index + 1 < digits.size() ? digits[index + 1] - '0' : 0;
    output += static_cast<char>(3 + (digits[index] - '0') * 10 + low_digit);
  }
  output += '\x02';
  if (number.kind != NumericKind::kNegative) return;
  for (size_t index = start; index < output.size(); ++index)
    output[index] = static_cast<char>(~output[index]);
}

Value ApplyNumericTypmod(Value value, int32_t typmod, memory::Arena& arena) {
  if (typmod < kTypmodOffset || GetNumericKind(value) == NumericKind::kNan) return value;
  const int precision = GetTypmodPrecision(typmod);
  const int scale = GetTypmodScale(typmod);
  const Value rounded = RoundNumeric(value, scale, Rounding::kHalfAwayFromZero, arena);
  const NumericDigits number(rounded);
  if (!number.IsFinite() || (!number.digits.empty() && number.GetMagnitude() > precision - scale)) {
    throw Error(sqlstate::kNumericValueOutOfRange, "numeric field overflow")
        .WithDetail(fmt::format("The absolute value of a numeric({},{}) must be below 10^{} after rounding.",
                                precision, scale, precision - scale));
  }
  return rounded;
}

}  // namespace tusker::sql
