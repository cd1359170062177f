#include <cmath>

#include "common/checksum.h"
#include "common/error.h"
#include "io/random.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/types/numeric.h"

namespace tusker::sql {
namespace {

using namespace oid;

constexpr double kRadiansPerDegree = M_PI / 180;

// Computing in double and rounding to float gives the result of float arithmetic for these four operations.
template <Oid kLeft, Oid kRight, Oid kResult>
constexpr auto DefineArithmetic() {
  return std::to_array({
      Define("+", {kLeft, kRight}, kResult,
             [](double left, double right) {
               return CheckFloat(kResult, left + right, std::isinf(left) || std::isinf(right), true);
             }),
      Define("-", {kLeft, kRight}, kResult,
             [](double left, double right) {
               return CheckFloat(kResult, left - right, std::isinf(left) || std::isinf(right), true);
             }),
      Define("*", {kLeft, kRight}, kResult,
             [](double left, double right) {
               return CheckFloat(kResult, left * right, std::isinf(left) || std::isinf(right),
                                 left == 0 || right == 0);
             }),
      Define("/", {kLeft, kRight}, kResult,
             [](double left, double right) {
               if (right == 0 && !std::isnan(left)) ThrowDivisionByZero();
               return CheckFloat(kResult, left / right, std::isinf(left), left == 0 || std::isinf(right));
             }),
  });
}

template <Oid kType>
constexpr auto DefineType() {
  return JoinTables(DefineArithmetic<kType, kType, kType>(),
                    std::to_array({
                        Define("-", {kType}, kType, [](double value) { return -value; }),
                        Define("+", {kType}, kType, [](double value) { return value; }),
                        Define("@", {kType}, kType, [](double value) { return std::abs(value); }),
                        Define("abs", {kType}, kType, [](double value) { return std::abs(value); }),
                    }));
}

double ComputeSquareRoot(double value) {
  if (value < 0)
    ThrowError(sqlstate::kInvalidArgumentForPowerFunction, "cannot take square root of a negative number");
  return std::sqrt(value);
}

double ComputePower(double base, double exponent) {
  if (base == 0 && exponent < 0)
    ThrowError(sqlstate::kInvalidArgumentForPowerFunction, "zero raised to a negative power is undefined");
  if (base < 0 && !std::isnan(exponent) && std::floor(exponent) != exponent) {
    ThrowError(sqlstate::kInvalidArgumentForPowerFunction,
               "a negative number raised to a non-integer power yields a complex result");
  }
  const bool has_infinity = std::isinf(base) || std::isinf(exponent);
  return CheckFloat(kFloat8, std::pow(base, exponent), has_infinity, has_infinity || base == 0);
}

template <double (*kLogarithm)(double)>
double ComputeLogarithm(double value) {
  if (value <= 0)
    ThrowError(sqlstate::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
               value == 0 ? "zero" : "a negative number");
  return kLogarithm(value);
}

// Throws where the C library signals a domain error with NaN.
template <double (*kFunction)(double)>
double ComputeInDomain(double value) {
  const double result = kFunction(value);
  if (std::isnan(result) && !std::isnan(value))
    ThrowError(sqlstate::kNumericValueOutOfRange, "input is out of range");
  return result;
}

double ComputeCotangent(double value) { return 1 / std::tan(value); }

double GenerateRandom() {
  thread_local uint64_t counter = io::GetSystemRandom().GenerateUint64();
  return static_cast<double>(HashInteger(counter += 0x9e3779b97f4a7c15) >> 11) * 0x1p-53;
}

int64_t FindBucket(double value, double first_bound, double second_bound, int64_t count) {
  if (count <= 0 || std::isnan(value) || !std::isfinite(first_bound) || !std::isfinite(second_bound) ||
      first_bound == second_bound) {
    ThrowError(sqlstate::kInvalidArgumentForWidthBucketFunction,
               "width_bucket needs a number, two different finite bounds and a positive count");
  }
  const bool is_ascending = first_bound < second_bound;
  if (is_ascending ? value < first_bound : value > first_bound) return 0;
  if (is_ascending ? value >= second_bound : value <= second_bound) return CheckInteger(kInt4, count + 1);
  const double position = static_cast<double>(count) * (value - first_bound) / (second_bound - first_bound);
  return static_cast<int64_t>(CheckFloat(kFloat8, std::isnan(position) ? INFINITY : position, false, true)) +
         1;
}

template <double (*kFunction)(double)>
constexpr Function DefineUnary(std::string_view name) {
  return Define<kFunction>(name, {kFloat8}, kFloat8);
}

constexpr auto kFunctions = JoinTables(
    DefineType<kFloat4>(), DefineType<kFloat8>(), DefineArithmetic<kFloat4, kFloat8, kFloat8>(),
    DefineArithmetic<kFloat8, kFloat4, kFloat8>(),
    std::to_array({
        DefineUnary<std::ceil>("ceil"),
        DefineUnary<std::ceil>("ceiling"),
        DefineUnary<std::floor>("floor"),
        DefineUnary<std::rint>("round"),
        DefineUnary<std::trunc>("trunc"),
        DefineUnary<ComputeSquareRoot>("sqrt"),
        DefineUnary<ComputeSquareRoot>("|/"),
        DefineUnary<std::cbrt>("cbrt"),
        DefineUnary<std::cbrt>("||/"),
        DefineUnary<ComputeLogarithm<std::log>>("ln"),
        DefineUnary<ComputeLogarithm<std::log10>>("log"),
        DefineUnary<ComputeLogarithm<std::log10>>("log10"),
        DefineUnary<ComputeInDomain<std::sin>>("sin"),
        DefineUnary<ComputeInDomain<std::cos>>("cos"),
        DefineUnary<ComputeInDomain<std::tan>>("tan"),
        DefineUnary<ComputeInDomain<ComputeCotangent>>("cot"),
        DefineUnary<ComputeInDomain<std::asin>>("asin"),
        DefineUnary<ComputeInDomain<std::acos>>("acos"),
        DefineUnary<std::atan>("atan"),
        DefineUnary<std::sinh>("sinh"),
        DefineUnary<std::cosh>("cosh"),
        DefineUnary<std::tanh>("tanh"),
        DefineUnary<std::asinh>("asinh"),
        DefineUnary<ComputeInDomain<std::acosh>>("acosh"),
        DefineUnary<ComputeInDomain<std::atanh>>("atanh"),
        Define("atan2", {kFloat8, kFloat8}, kFloat8, [](double y, double x) { return std::atan2(y, x); }),
        Define("sign", {kFloat8}, kFloat8,
               [](double value) { return static_cast<double>((value > 0) - (value < 0)); }),
        Define("exp", {kFloat8}, kFloat8,
               [](double value) {
                 return CheckFloat(kFloat8, std::exp(value), std::isinf(value), std::isinf(value));
               }),
        Define("degrees", {kFloat8}, kFloat8,
               [](double value) {
                 return CheckFloat(kFloat8, value / kRadiansPerDegree, std::isinf(value), true);
               }),
        Define("radians", {kFloat8}, kFloat8,
               [](double value) { return CheckFloat(kFloat8, value * kRadiansPerDegree, true, value == 0); }),
        Define("pi", {}, kFloat8, [] { return M_PI; }),
        Define<ComputePower>("^", {kFloat8, kFloat8}, kFloat8),
        Define<ComputePower>("power", {kFloat8, kFloat8}, kFloat8),
        Define<ComputePower>("pow", {kFloat8, kFloat8}, kFloat8),
        Define<FindBucket>("width_bucket", {kFloat8, kFloat8, kFloat8, kInt4}, kInt4),
        Define<GenerateRandom>("random", {}, kFloat8).Volatile(),
    }));

}  // namespace

double CheckFloat(Oid type, double result, bool allow_infinity, bool allow_zero) {
  if (type == kFloat4) result = static_cast<float>(result);
  if (std::isinf(result) && !allow_infinity)
    ThrowError(sqlstate::kNumericValueOutOfRange, "value out of range: overflow");
  if (result == 0 && !allow_zero)
    ThrowError(sqlstate::kNumericValueOutOfRange, "value out of range: underflow");
  return result;
}

std::span<const Function> GetFloatFunctions() { return kFunctions; }

}  // namespace tusker::sql
