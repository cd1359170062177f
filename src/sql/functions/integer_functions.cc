#include <numeric>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/types/numeric.h"

namespace tusker::sql {
namespace {

using namespace oid;

template <Oid kType>
int64_t Add(int64_t left, int64_t right) {
  return CheckInteger(kType, Int128{left} + right);
}

template <Oid kType>
int64_t Subtract(int64_t left, int64_t right) {
  return CheckInteger(kType, Int128{left} - right);
}

template <Oid kType>
int64_t Multiply(int64_t left, int64_t right) {
  return CheckInteger(kType, Int128{left} * right);
}

template <Oid kType>
int64_t Divide(int64_t left, int64_t right) {
  if (right == 0) ThrowDivisionByZero();
  return right == -1 ? Subtract<kType>(0, left) : left / right;
}

int64_t ComputeRemainder(int64_t left, int64_t right) {
  if (right == 0) ThrowDivisionByZero();
  return right == -1 ? 0 : left % right;
}

uint64_t GetMagnitude(int64_t value) { return value < 0 ? -static_cast<uint64_t>(value) : value; }

int64_t ComputeGreatestCommonDivisor(const FunctionCall& call, int64_t left, int64_t right) {
  return CheckInteger(call.result_type.oid, std::gcd(GetMagnitude(left), GetMagnitude(right)));
}

int64_t ComputeLeastCommonMultiple(const FunctionCall& call, int64_t left, int64_t right) {
  if (left == 0 || right == 0) return 0;
  return CheckInteger(
      call.result_type.oid,
      Int128{GetMagnitude(left) / std::gcd(GetMagnitude(left), GetMagnitude(right))} * GetMagnitude(right));
}

RowGenerator* OpenSeries(const FunctionCall& call, const Value* arguments) {
  const int64_t step = call.argument_types.size() > 2 ? arguments[2].GetInteger() : 1;
  if (step == 0) ThrowError(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  return MakeGenerator(call.arena, [next = arguments[0].GetInteger(), last = arguments[1].GetInteger(), step,
                                    has_overflowed = false](memory::Arena&, Value* columns) mutable {
    if (has_overflowed || (step > 0 ? next > last : next < last)) return false;
    columns[0] = Value::FromInteger(next);
    has_overflowed = __builtin_add_overflow(next, step, &next);
    return true;
  });
}

template <Oid kLeft, Oid kRight, Oid kResult>
constexpr auto DefineArithmetic() {
  return std::to_array({
      Define<Add<kResult>>("+", {kLeft, kRight}, kResult),
      Define<Subtract<kResult>>("-", {kLeft, kRight}, kResult),
      Define<Multiply<kResult>>("*", {kLeft, kRight}, kResult),
      Define<Divide<kResult>>("/", {kLeft, kRight}, kResult),
  });
}

template <Oid kNarrow, Oid kWide>
constexpr auto DefineMixedArithmetic() {
  return JoinTables(DefineArithmetic<kNarrow, kWide, kWide>(), DefineArithmetic<kWide, kNarrow, kWide>());
}

// The shift count wraps around, as it does in PostgreSQL on x86-64.
template <Oid kType, typename Integer>
constexpr auto DefineType() {
  constexpr int kShiftMask = kType == kInt8 ? 63 : 31;
  const auto compute_absolute = [](int64_t value) { return CheckInteger(kType, GetMagnitude(value)); };
  return JoinTables(
      DefineArithmetic<kType, kType, kType>(),
      std::to_array({
          Define<ComputeRemainder>("%", {kType, kType}, kType),
          Define<ComputeRemainder>("mod", {kType, kType}, kType),
          Define("-", {kType}, kType, [](int64_t value) { return Subtract<kType>(0, value); }),
          Define("+", {kType}, kType, [](int64_t value) { return value; }),
          Define("@", {kType}, kType, compute_absolute),
          Define("abs", {kType}, kType, compute_absolute),
          Define("~", {kType}, kType, [](int64_t value) { return ~value; }),
          Define("&", {kType, kType}, kType, [](int64_t left, int64_t right) { return left & right; }),
          Define("|", {kType, kType}, kType, [](int64_t left, int64_t right) { return left | right; }),
          Define("#", {kType, kType}, kType, [](int64_t left, int64_t right) { return left ^ right; }),
          Define("<<", {kType, kInt4}, kType,
                 [](int64_t value, int64_t count) {
                   return static_cast<Integer>(value << (count & kShiftMask));
                 }),
          Define(">>", {kType, kInt4}, kType,
                 [](int64_t value, int64_t count) { return value >> (count & kShiftMask); }),
      }));
}

template <Oid kType, typename Unsigned>
constexpr auto DefineWideType() {
  return std::to_array({
      Define<ComputeGreatestCommonDivisor>("gcd", {kType, kType}, kType),
      Define<ComputeLeastCommonMultiple>("lcm", {kType, kType}, kType),
      Define("to_hex", {kType}, kText,
             [](int64_t value) { return fmt::format("{:x}", static_cast<Unsigned>(value)); }),
      DefineSet("generate_series", {kType, kType}, kType, OpenSeries),
      DefineSet("generate_series", {kType, kType, kType}, kType, OpenSeries),
  });
}

constexpr auto kFunctions =
    JoinTables(DefineType<kInt2, int16_t>(), DefineType<kInt4, int32_t>(), DefineType<kInt8, int64_t>(),
               DefineMixedArithmetic<kInt2, kInt4>(), DefineMixedArithmetic<kInt2, kInt8>(),
               DefineMixedArithmetic<kInt4, kInt8>(), DefineWideType<kInt4, uint32_t>(),
               DefineWideType<kInt8, uint64_t>());

}  // namespace

void ThrowIntegerOverflow(Oid type) {
  ThrowError(sqlstate::kNumericValueOutOfRange, "{} out of range", FormatTypeName(type));
}

std::span<const Function> GetIntegerFunctions() { return kFunctions; }

}  // namespace tusker::sql
