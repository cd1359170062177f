// Exact decimal numbers, with PostgreSQL's limits and result scales.
//
// A numeric whose coefficient fits int64 and whose scale is below 128 is inline (Value::FromDecimal), and its
// arithmetic allocates nothing. Any other is external: a NumericKind byte, a 16-bit scale and decimal digits.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "memory/arena.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

// The most digits before and after the decimal point.
inline constexpr int kMaxNumericMagnitude = 131'072;
inline constexpr int kMaxNumericScale = 16'383;

using Int128 = __int128;

// In ascending order.
enum class NumericKind : uint8_t { kNegativeInfinity = 0x80, kNegative, kPositive, kInfinity, kNan };

// A numeric of either form as decimal digits. Points into the value's bytes or into itself.
class NumericDigits {
 public:
  explicit NumericDigits(Value value);
  NumericDigits(const NumericDigits&) = delete;

  bool IsFinite() const { return kind == NumericKind::kNegative || kind == NumericKind::kPositive; }
  // The number of digits before the decimal point. Negative if zeros follow the point.
  int GetMagnitude() const { return static_cast<int>(digits.size()) - scale; }

  NumericKind kind;         // Zero is kPositive.
  std::string_view digits;  // Of the coefficient, without leading zeros. Empty for zero.
  int scale;

 private:
  char buffer_[20];
};

enum class Rounding : uint8_t { kHalfAwayFromZero, kTowardZero, kCeiling, kFloor };

constexpr int GetTypmodPrecision(int32_t typmod) { return ((typmod - kTypmodOffset) >> 16) & 0xffff; }
constexpr int GetTypmodScale(int32_t typmod) { return (((typmod - kTypmodOffset) & 0x7ff) ^ 1024) - 1024; }

// `kind` is an infinity or kNan.
Value MakeSpecialNumeric(NumericKind kind);
// `scale` may be negative. Throws 22003 beyond 131,072 digits before the point or 16,383 after it.
Value MakeNumeric(bool is_negative, std::string_view digits, int64_t scale, memory::Arena& arena);
Value MakeNumeric(Int128 coefficient, int scale, memory::Arena& arena);
// For intermediate results of up to twice those limits. `digits` has no leading zeros.
Value MakeUnlimitedNumeric(bool is_negative, std::string_view digits, int64_t scale, memory::Arena& arena);

NumericKind GetNumericKind(Value value);
bool IsFiniteNumeric(Value value);
inline bool IsZeroNumeric(Value value) {
  return value.GetExternalSize() == 0 ? value.GetInteger() == 0
                                      : IsFiniteNumeric(value) && NumericDigits(value).digits.empty();
}
// -1, 0 or 1. NaN is positive.
int GetNumericSign(Value value);

Value ParseNumeric(std::string_view text, memory::Arena& arena);
Value ParseNumericBinary(std::string_view bytes, memory::Arena& arena);
void FormatNumeric(Value value, std::string& output);
void FormatNumericBinary(Value value, std::string& output);

Value ConvertFloatToNumeric(double value, int significant_digits, memory::Arena& arena);
// Throws 22003 if the value is out of range.
double ConvertNumericToFloat(Value value);
// Rounds. Empty if the value is not finite or does not fit.
std::optional<int64_t> ConvertNumericToInteger(Value value, memory::Arena& arena);

// The coefficient of a finite value multiplied by 10^shift, if the sum of two such results fits 128 bits.
// Requires shift >= 0.
std::optional<Int128> TryGetWideCoefficient(Value value, int shift);

int CompareNumerics(Value left, Value right);
// Ascending, and no key is a prefix of another.
void AppendNumericKey(Value value, std::string& output);

Value ApplyNumericTypmod(Value value, int32_t typmod, memory::Arena& arena);
// To `scale` digits after the point. A negative scale rounds to tens, hundreds and so on.
Value RoundNumeric(Value value, int scale, Rounding rounding, memory::Arena& arena);
Value NegateNumeric(Value value, memory::Arena& arena);
Value AddNumerics(Value left, Value right, memory::Arena& arena);
Value SubtractNumerics(Value left, Value right, memory::Arena& arena);
Value MultiplyNumerics(Value left, Value right, memory::Arena& arena);
// left * right + addend, of finite values. The result is exact, and may exceed the limits of a numeric.
Value MultiplyAndAddExactly(Value left, Value right, Value addend, memory::Arena& arena);
// The scale of left / right: at least 16 significant digits.
int GetQuotientScale(Value left, Value right);
Value DivideNumerics(Value left, Value right, int scale, Rounding rounding, memory::Arena& arena);
inline Value DivideNumerics(Value left, Value right, memory::Arena& arena) {
  return DivideNumerics(left, right, GetQuotientScale(left, right), Rounding::kHalfAwayFromZero, arena);
}
Value ComputeNumericRemainder(Value left, Value right, memory::Arena& arena);
Value ComputeNumericGreatestCommonDivisor(Value left, Value right, memory::Arena& arena);

// Without `scale`, PostgreSQL's default for sqrt().
Value ComputeNumericSquareRoot(Value value, std::optional<int> scale, memory::Arena& arena);
Value ComputeNumericExponential(Value value, memory::Arena& arena);
Value ComputeNumericNaturalLogarithm(Value value, memory::Arena& arena);
Value ComputeNumericLogarithm(Value base, Value value, memory::Arena& arena);
Value ComputeNumericPower(Value base, Value exponent, memory::Arena& arena);

[[noreturn]] void ThrowDivisionByZero();

}  // namespace tusker::sql
