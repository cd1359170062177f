// Arithmetic on numerics: in 128 bits where the operands and the result fit, otherwise with GMP.
#include <absl/container/fixed_array.h>
#include <gmpxx.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "common/error.h"
#include "sql/types/interruption.h"
#include "sql/types/numeric.h"

namespace tusker::sql {
namespace {

constexpr int kMinSignificantDigits = 16;
constexpr int kMaxComputedScale = 1000;
constexpr double kMaxExponentialArgument = 6000;
constexpr Value kZero = Value::FromDecimal(0, 0);
constexpr Value kOne = Value::FromDecimal(1, 0);

// A product of an int64 and one of these fits 128 bits.
constexpr auto kPowersOfTen = [] {
  std::array<Int128, 20> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
  return powers;
}();

bool IsSmallShift(int digit_count) { return std::abs(digit_count) < static_cast<int>(kPowersOfTen.size()); }
bool AreInline(Value left, Value right) { return (left.GetExternalSize() | right.GetExternalSize()) == 0; }
bool IsNan(Value value) { return GetNumericKind(value) == NumericKind::kNan; }
Value MakeNan() { return MakeSpecialNumeric(NumericKind::kNan); }
Value MakeInfinity(int sign) {
  return MakeSpecialNumeric(sign < 0 ? NumericKind::kNegativeInfinity : NumericKind::kInfinity);
}
int GetScale(Value value) {
  return value.GetExternalSize() == 0 ? value.GetScale() : NumericDigits(value).scale;
}

[[noreturn]] void ThrowOverflow() {
  ThrowError(sqlstate::kNumericValueOutOfRange, "value overflows numeric format");
}

mpz_class ComputePowerOfTen(int exponent) {
  mpz_class power;
  mpz_ui_pow_ui(power.get_mpz_t(), 10, exponent);
  return power;
}

constexpr size_t kWordDigitCount = 18;

uint64_t ParseWord(std::string_view digits) {
  uint64_t word = 0;
  for (const char digit : digits) word = word * 10 + (digit - '0');
  return word;
}

// The coefficient of a finite value, multiplied by 10^shift.
mpz_class GetCoefficient(Value value, int shift = 0) {
  // Up to this length, quadratic conversion beats the setup of GMP's.
  constexpr size_t kMaxQuadraticDigitCount = 200;
  const NumericDigits number(value);
  mpz_class coefficient;
  if (number.digits.size() > kMaxQuadraticDigitCount) {
    coefficient.set_str(std::string(number.digits), 10);
  } else {
    mpz_realloc2(coefficient.get_mpz_t(), 4 * (number.digits.size() + std::max(shift, 0)) + 128);
    for (size_t offset = 0; offset < number.digits.size(); offset += kWordDigitCount) {
      const std::string_view digits = number.digits.substr(offset, kWordDigitCount);
      coefficient *= static_cast<uint64_t>(kPowersOfTen[digits.size()]);
      coefficient += ParseWord(digits);
    }
  }
  if (number.kind == NumericKind::kNegative) coefficient = -coefficient;
  if (shift > 0 && IsSmallShift(shift)) {
    coefficient *= static_cast<uint64_t>(kPowersOfTen[shift]);
  } else if (shift > 0) {
    coefficient *= ComputePowerOfTen(shift);
  }
  return coefficient;
}

Value MakeNumeric(const mpz_class& coefficient, int scale, memory::Arena& arena) {
  absl::FixedArray<char, 128> text(mpz_sizeinbase(coefficient.get_mpz_t(), 10) + 2);
  mpz_get_str(text.data(), 10, coefficient.get_mpz_t());
  const bool is_negative = coefficient < 0;
  return sql::MakeNumeric(is_negative, text.data() + (is_negative ? 1 : 0), scale, arena);
}

template <typename Integer>
Integer DivideRounded(const Integer& dividend, const Integer& divisor, Rounding rounding) {
  Integer quotient = dividend / divisor;
  Integer remainder = dividend - quotient * divisor;
  if (remainder == 0) return quotient;
  const bool is_negative = (dividend < 0) != (divisor < 0);
  bool is_away_from_zero = rounding == (is_negative ? Rounding::kFloor : Rounding::kCeiling);
  if (rounding == Rounding::kHalfAwayFromZero) {
    if ((remainder < 0) != (divisor < 0)) remainder = -remainder;
    is_away_from_zero = divisor < 0 ? remainder <= divisor - remainder : remainder >= divisor - remainder;
  }
  if (is_away_from_zero) quotient += is_negative ? -1 : 1;
  return quotient;
}

// PostgreSQL derives result scales from the first group of four digits and its power of 10,000.
struct LeadingGroup {
  int weight = 0;
  int value = 0;
};

LeadingGroup GetLeadingGroup(Value value) {
  const NumericDigits number(value);
  if (number.digits.empty()) return {};
  LeadingGroup group{.weight = (number.GetMagnitude() - 1) >> 2};
  const size_t digit_count = number.GetMagnitude() - group.weight * 4;
  for (size_t index = 0; index < digit_count; ++index) {
    group.value = group.value * 10 + (index < number.digits.size() ? number.digits[index] - '0' : 0);
  }
  return group;
}

// The scale of a result of about 10^result_exponent.
int ChooseScale(int result_exponent, Value left, Value right = kZero) {
  return std::min(std::max({kMinSignificantDigits - result_exponent, GetScale(left), GetScale(right)}),
                  kMaxComputedScale);
}

// Transcendental functions work in binary floating point, with guard digits beyond the result's.
mp_bitcnt_t GetPrecisionBits(int digit_count) { return std::max(digit_count, 0) * 4 + 256; }

mpf_class ConvertToReal(Value value, mp_bitcnt_t bits) {
  mpf_class real(GetCoefficient(value), bits);
  real /= mpf_class(ComputePowerOfTen(GetScale(value)), bits);
  return real;
}

Value ConvertFromReal(mpf_class real, int scale, memory::Arena& arena) {
  real *= mpf_class(ComputePowerOfTen(scale), real.get_prec());
  real += real < 0 ? -0.5 : 0.5;
  return MakeNumeric(mpz_class(real), scale, arena);
}

int64_t GetBinaryExponent(const mpf_class& real) {
  int64_t exponent = 0;
  mpf_get_d_2exp(&exponent, real.get_mpf_t());
  return real == 0 ? INT32_MIN : exponent;
}

// Halves the argument until the Taylor series converges quickly, then squares the sum as often.
mpf_class ComputeExponential(mpf_class real) {
  const auto bits = static_cast<int64_t>(real.get_prec());
  const int64_t halving_count = std::max<int64_t>(GetBinaryExponent(real) + 32, 0);
  real >>= halving_count;
  mpf_class sum(1, bits);
  mpf_class term(1, bits);
  InterruptionCounter interruption;
  for (int index = 1; GetBinaryExponent(term) > -bits; ++index) {
    interruption.AddSteps(bits);
    term *= real;
    term /= index;
    sum += term;
  }
  for (int64_t index = 0; index < halving_count; ++index) sum *= sum;
  return sum;
}

// Takes square roots until the argument is near 1, then sums the series of 2 atanh((x - 1) / (x + 1)).
mpf_class ComputeLogarithm(mpf_class real) {
  const auto bits = static_cast<int64_t>(real.get_prec());
  int root_count = 0;
  for (; abs(real - 1) > 1e-2; ++root_count) real = sqrt(real);
  mpf_class power((real - 1) / (real + 1), bits);
  const mpf_class square(power * power, bits);
  mpf_class sum(power, bits);
  InterruptionCounter interruption;
  for (int index = 3; GetBinaryExponent(power) > -bits; index += 2) {
    interruption.AddSteps(bits);
    power *= square;
    sum += power / index;
  }
  sum <<= root_count + 1;
  return sum;
}

// Of a finite value that is not zero: log10 of its absolute value, which a double may not hold.
double EstimateDecimalLogarithm(Value value) {
  const NumericDigits number(value);
  return std::log10(std::stod("0." + std::string(number.digits.substr(0, 17)))) + number.GetMagnitude();
}

// About log10(abs(ln(value))).
int EstimateLogarithmExponent(Value value, memory::Arena& arena) {
  if (CompareNumerics(value, Value::FromDecimal(9, 1)) >= 0 &&
      CompareNumerics(value, Value::FromDecimal(11, 1)) <= 0) {
    const NumericDigits difference(SubtractNumerics(value, kOne, arena));
    return difference.digits.empty() ? 0 : difference.GetMagnitude() - 1;
  }
  return static_cast<int>(std::log10(std::abs(EstimateDecimalLogarithm(value) * M_LN10)));
}

void CheckLogarithmArgument(Value value) {
  if (GetNumericSign(value) > 0) return;
  ThrowError(sqlstate::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
             IsZeroNumeric(value) ? "zero" : "a negative number");
}

Value ComputeIntegerPower(Value base, int64_t exponent, memory::Arena& arena) {
  const int scale = ChooseScale(0, base);
  if (exponent == 0 || IsZeroNumeric(base))
    return RoundNumeric(exponent == 0 ? kOne : kZero, scale, Rounding::kTowardZero, arena);
  const double magnitude = EstimateDecimalLogarithm(base) * static_cast<double>(exponent);
  if (magnitude > kMaxNumericMagnitude + 1) ThrowOverflow();
  if (magnitude < -scale - 2) return sql::MakeNumeric(false, "", scale, arena);
  const int64_t count = std::abs(exponent);
  if (count * static_cast<int64_t>(NumericDigits(base).digits.size() + GetScale(base)) < kMaxNumericScale) {
    mpz_class numerator;
    mpz_pow_ui(numerator.get_mpz_t(), GetCoefficient(base).get_mpz_t(), count);
    mpz_class denominator = ComputePowerOfTen(GetScale(base) * count);
    if (exponent < 0) std::swap(numerator, denominator);
    numerator *= ComputePowerOfTen(scale);
    return MakeNumeric(DivideRounded(numerator, denominator, Rounding::kHalfAwayFromZero), scale, arena);
  }
  const mp_bitcnt_t bits = GetPrecisionBits(static_cast<int>(magnitude) + scale);
  const mpf_class factor = ConvertToReal(base, bits);
  mpf_class real(factor, bits);
  // Unlike mpf_pow_ui, this can be interrupted.
  InterruptionCounter interruption;
  for (uint64_t bit = std::bit_floor(static_cast<uint64_t>(count)) / 2; bit != 0; bit /= 2) {
    interruption.AddSteps(bits);
    real *= real;
    if ((count & bit) != 0) real *= factor;
  }
  if (exponent < 0) real = 1 / real;
  return ConvertFromReal(real, scale, arena);
}

}  // namespace

std::optional<Int128> TryGetWideCoefficient(Value value, int shift) {
  if (!IsSmallShift(shift)) return std::nullopt;
  if (value.GetExternalSize() == 0) return value.GetInteger() * kPowersOfTen[shift];
  const NumericDigits number(value);
  if (number.digits.size() + shift > 2 * kWordDigitCount) return std::nullopt;
  const size_t high_count = number.digits.size() - std::min(number.digits.size(), kWordDigitCount);
  const Int128 magnitude = ParseWord(number.digits.substr(0, high_count)) * kPowersOfTen[kWordDigitCount] +
                           ParseWord(number.digits.substr(high_count));
  return (number.kind == NumericKind::kNegative ? -magnitude : magnitude) * kPowersOfTen[shift];
}

void ThrowDivisionByZero() { ThrowError(sqlstate::kDivisionByZero, "division by zero"); }

Value RoundNumeric(Value value, int scale, Rounding rounding, memory::Arena& arena) {
  if (!IsFiniteNumeric(value) || GetScale(value) == scale) return value;
  return DivideNumerics(value, kOne, std::clamp(scale, -kMaxNumericMagnitude - 1, kMaxNumericScale), rounding,
                        arena);
}

Value NegateNumeric(Value value, memory::Arena& arena) { return SubtractNumerics(kZero, value, arena); }

namespace {

Value AddWithSign(Value left, Value right, int right_sign, memory::Arena& arena) {
  if (AreInline(left, right) && IsSmallShift(left.GetScale() - right.GetScale())) {
    const int scale = std::max(left.GetScale(), right.GetScale());
    return sql::MakeNumeric(left.GetInteger() * kPowersOfTen[scale - left.GetScale()] +
                                right.GetInteger() * kPowersOfTen[scale - right.GetScale()] * right_sign,
                            scale, arena);
  }
  if (IsNan(left) || IsNan(right)) return MakeNan();
  if (!IsFiniteNumeric(right)) {
    const int sign = GetNumericSign(right) * right_sign;
    return !IsFiniteNumeric(left) && GetNumericSign(left) != sign ? MakeNan() : MakeInfinity(sign);
  }
  if (!IsFiniteNumeric(left)) return left;
  const int scale = std::max(GetScale(left), GetScale(right));
  const std::optional<Int128> wide_left = TryGetWideCoefficient(left, scale - GetScale(left));
  const std::optional<Int128> wide_right = TryGetWideCoefficient(right, scale - GetScale(right));
  if (wide_left && wide_right) return sql::MakeNumeric(*wide_left + *wide_right * right_sign, scale, arena);
  const mpz_class sum = GetCoefficient(left, scale - GetScale(left)) +
                        GetCoefficient(right, scale - GetScale(right)) * right_sign;
  return MakeNumeric(sum, scale, arena);
}

}  // namespace

Value AddNumerics(Value left, Value right, memory::Arena& arena) {
  return AddWithSign(left, right, 1, arena);
}

Value SubtractNumerics(Value left, Value right, memory::Arena& arena) {
  return AddWithSign(left, right, -1, arena);
}

Value MultiplyNumerics(Value left, Value right, memory::Arena& arena) {
  const int scale = GetScale(left) + GetScale(right);
  if (AreInline(left, right))
    return sql::MakeNumeric(Int128{left.GetInteger()} * right.GetInteger(), scale, arena);
  if (!IsFiniteNumeric(left) || !IsFiniteNumeric(right)) {
    const int sign = GetNumericSign(left) * GetNumericSign(right);
    return IsNan(left) || IsNan(right) || sign == 0 ? MakeNan() : MakeInfinity(sign);
  }
  mpz_class product = GetCoefficient(left) * GetCoefficient(right);
  if (scale > kMaxNumericScale)
    product =
        DivideRounded(product, ComputePowerOfTen(scale - kMaxNumericScale), Rounding::kHalfAwayFromZero);
  return MakeNumeric(product, std::min(scale, kMaxNumericScale), arena);
}

Value MultiplyAndAddExactly(Value left, Value right, Value addend, memory::Arena& arena) {
  const int product_scale = GetScale(left) + GetScale(right);
  const int scale = std::max(product_scale, GetScale(addend));
  const mpz_class sum = GetCoefficient(left, scale - product_scale) * GetCoefficient(right) +
                        GetCoefficient(addend, scale - GetScale(addend));
  return MakeUnlimitedNumeric(sum < 0, sum == 0 ? "" : mpz_class(abs(sum)).get_str(), scale, arena);
}

int GetQuotientScale(Value left, Value right) {
  const LeadingGroup dividend = GetLeadingGroup(left);
  const LeadingGroup divisor = GetLeadingGroup(right);
  return ChooseScale((dividend.weight - divisor.weight - (dividend.value <= divisor.value)) * 4, left, right);
}

Value DivideNumerics(Value left, Value right, int scale, Rounding rounding, memory::Arena& arena) {
  if (IsNan(left) || IsNan(right)) return MakeNan();
  if (IsZeroNumeric(right)) ThrowDivisionByZero();
  if (!IsFiniteNumeric(right)) return IsFiniteNumeric(left) ? kZero : MakeNan();
  if (!IsFiniteNumeric(left)) return MakeInfinity(GetNumericSign(left) * GetNumericSign(right));
  const int shift = scale - GetScale(left) + GetScale(right);
  const std::optional<Int128> dividend = TryGetWideCoefficient(left, std::max(shift, 0));
  const std::optional<Int128> divisor = TryGetWideCoefficient(right, std::max(-shift, 0));
  if (dividend && divisor)
    return sql::MakeNumeric(DivideRounded(*dividend, *divisor, rounding), scale, arena);
  return MakeNumeric(DivideRounded(GetCoefficient(left, shift), GetCoefficient(right, -shift), rounding),
                     scale, arena);
}

Value ComputeNumericRemainder(Value left, Value right, memory::Arena& arena) {
  if (IsFiniteNumeric(left) && !IsFiniteNumeric(right) && !IsNan(right)) return left;
  const Value quotient = DivideNumerics(left, right, 0, Rounding::kTowardZero, arena);
  return SubtractNumerics(left, MultiplyNumerics(quotient, right, arena), arena);
}

Value ComputeNumericGreatestCommonDivisor(Value left, Value right, memory::Arena& arena) {
  if (!IsFiniteNumeric(left) || !IsFiniteNumeric(right)) return MakeNan();
  const int scale = std::max(GetScale(left), GetScale(right));
  const mpz_class divisor =
      gcd(GetCoefficient(left, scale - GetScale(left)), GetCoefficient(right, scale - GetScale(right)));
  return MakeNumeric(divisor, scale, arena);
}

Value ComputeNumericSquareRoot(Value value, std::optional<int> scale, memory::Arena& arena) {
  if (GetNumericSign(value) < 0) {
    ThrowError(sqlstate::kInvalidArgumentForPowerFunction, "cannot take square root of a negative number");
  }
  if (!IsFiniteNumeric(value)) return value;
  if (!scale) scale = ChooseScale(GetLeadingGroup(value).weight * 2 + 1, value);
  const int working_scale = std::max(*scale + 1, GetScale(value));
  const mpz_class root = sqrt(GetCoefficient(value, 2 * working_scale - GetScale(value)));
  return MakeNumeric(
      DivideRounded(root, ComputePowerOfTen(working_scale - *scale), Rounding::kHalfAwayFromZero), *scale,
      arena);
}

Value ComputeNumericExponential(Value value, memory::Arena& arena) {
  if (!IsFiniteNumeric(value)) return GetNumericSign(value) < 0 ? kZero : value;
  const Value limit = Value::FromDecimal(static_cast<int64_t>(kMaxExponentialArgument), 0);
  if (CompareNumerics(value, limit) >= 0) ThrowOverflow();
  if (CompareNumerics(value, NegateNumeric(limit, arena)) <= 0)
    return sql::MakeNumeric(false, "", kMaxComputedScale, arena);
  const int exponent = static_cast<int>(ConvertToReal(value, 64).get_d() * M_LOG10E);
  const int scale = ChooseScale(exponent, value);
  return ConvertFromReal(ComputeExponential(ConvertToReal(value, GetPrecisionBits(exponent + scale))), scale,
                         arena);
}

Value ComputeNumericNaturalLogarithm(Value value, memory::Arena& arena) {
  CheckLogarithmArgument(value);
  if (!IsFiniteNumeric(value)) return value;
  const int scale = ChooseScale(EstimateLogarithmExponent(value, arena), value);
  return ConvertFromReal(ComputeLogarithm(ConvertToReal(value, GetPrecisionBits(scale))), scale, arena);
}

Value ComputeNumericLogarithm(Value base, Value value, memory::Arena& arena) {
  if (IsNan(base) || IsNan(value)) return MakeNan();
  CheckLogarithmArgument(base);
  CheckLogarithmArgument(value);
  if (!IsFiniteNumeric(base)) return IsFiniteNumeric(value) ? kZero : MakeNan();
  if (!IsFiniteNumeric(value)) return value;
  if (CompareNumerics(base, kOne) == 0) ThrowDivisionByZero();
  const int base_exponent = EstimateLogarithmExponent(base, arena);
  const int scale = ChooseScale(EstimateLogarithmExponent(value, arena) - base_exponent, base, value);
  const mp_bitcnt_t bits = GetPrecisionBits(scale + 2 * std::abs(base_exponent));
  const mpf_class quotient(
      ComputeLogarithm(ConvertToReal(value, bits)) / ComputeLogarithm(ConvertToReal(base, bits)), bits);
  return ConvertFromReal(quotient, scale, arena);
}

Value ComputeNumericPower(Value base, Value exponent, memory::Arena& arena) {
  if (IsNan(base) || IsNan(exponent))
    return IsZeroNumeric(exponent) || CompareNumerics(base, kOne) == 0 ? kOne : MakeNan();
  if (IsZeroNumeric(base) && GetNumericSign(exponent) < 0) {
    ThrowError(sqlstate::kInvalidArgumentForPowerFunction, "zero raised to a negative power is undefined");
  }
  const bool is_integer =
      CompareNumerics(RoundNumeric(exponent, 0, Rounding::kTowardZero, arena), exponent) == 0;
  const bool is_base_negative = GetNumericSign(base) < 0;
  if (is_base_negative && !is_integer) {
    ThrowError(sqlstate::kInvalidArgumentForPowerFunction,
               "a negative number raised to a non-integer power yields a complex result");
  }
  const Value absolute = is_base_negative ? NegateNumeric(base, arena) : base;
  const bool is_result_negative =
      is_base_negative && IsFiniteNumeric(exponent) &&
      !IsZeroNumeric(ComputeNumericRemainder(exponent, Value::FromDecimal(2, 0), arena));
  if (!IsFiniteNumeric(base) || !IsFiniteNumeric(exponent)) {
    const int growth = CompareNumerics(absolute, kOne) * GetNumericSign(exponent);
    if (growth > 0) return MakeInfinity(is_result_negative ? -1 : 1);
    return growth == 0 ? kOne : kZero;
  }
  const std::optional<int64_t> count = ConvertNumericToInteger(exponent, arena);
  if (is_integer && count && *count == static_cast<int32_t>(*count))
    return ComputeIntegerPower(base, *count, arena);
  if (IsZeroNumeric(base)) return Value::FromDecimal(0, kMinSignificantDigits);

  const auto compute_logarithm = [&](int digit_count) {
    const mp_bitcnt_t bits = GetPrecisionBits(
        std::max(digit_count, 0) + std::clamp(NumericDigits(exponent).GetMagnitude(), 0, kMaxNumericScale));
    return mpf_class(ComputeLogarithm(ConvertToReal(absolute, bits)) * ConvertToReal(exponent, bits), bits);
  };
  const mpf_class estimate = compute_logarithm(0);
  if (estimate >= kMaxExponentialArgument) ThrowOverflow();
  if (estimate <= -kMaxExponentialArgument) return sql::MakeNumeric(false, "", kMaxComputedScale, arena);
  double rounded_estimate = estimate.get_d();
  // PostgreSQL estimates with eight digits, which decides the scale when the result is a power of ten. A base
  // that is nearer to 1 has so many digits that the result gets the largest scale anyway.
  if (const int estimate_scale = std::max(8 - EstimateLogarithmExponent(absolute, arena), 0);
      estimate_scale <= 2 * kMaxComputedScale) {
    const Value logarithm = ConvertFromReal(
        ComputeLogarithm(ConvertToReal(absolute, GetPrecisionBits(estimate_scale))), estimate_scale, arena);
    const Value product = RoundNumeric(MultiplyNumerics(logarithm, exponent, arena), estimate_scale,
                                       Rounding::kHalfAwayFromZero, arena);
    rounded_estimate = ConvertToReal(product, 64).get_d();
  }
  const int result_exponent = static_cast<int>(rounded_estimate * M_LOG10E);
  const int scale = ChooseScale(result_exponent, base, exponent);
  const Value result =
      ConvertFromReal(ComputeExponential(compute_logarithm(result_exponent + scale)), scale, arena);
  return is_result_negative ? NegateNumeric(result, arena) : result;
}

}  // namespace tusker::sql
