#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/owned_value.h"
#include "sql/types/numeric.h"

namespace tusker::sql {
namespace {

using namespace oid;

template <Value (*kFunction)(Value, memory::Arena&)>
constexpr Function DefineUnary(std::string_view name) {
  return Define(name, {kNumeric}, kNumeric,
                [](const FunctionCall& call, Value value) { return kFunction(value, call.arena); });
}

template <Value (*kFunction)(Value, Value, memory::Arena&)>
constexpr Function DefineBinary(std::string_view name) {
  return Define(name, {kNumeric, kNumeric}, kNumeric, [](const FunctionCall& call, Value left, Value right) {
    return kFunction(left, right, call.arena);
  });
}

template <Rounding kRounding>
Value Round(const FunctionCall& call, Value value, std::optional<int> scale) {
  return RoundNumeric(value, scale.value_or(0), kRounding, call.arena);
}

Value ComputeAbsolute(Value value, memory::Arena& arena) {
  return GetNumericSign(value) < 0 ? NegateNumeric(value, arena) : value;
}
Value ComputeSquareRoot(Value value, memory::Arena& arena) {
  return ComputeNumericSquareRoot(value, {}, arena);
}
Value ComputeCommonLogarithm(Value value, memory::Arena& arena) {
  return ComputeNumericLogarithm(Value::FromDecimal(10, 0), value, arena);
}
Value DivideToInteger(Value left, Value right, memory::Arena& arena) {
  return DivideNumerics(left, right, 0, Rounding::kTowardZero, arena);
}

Value ComputeLeastCommonMultiple(Value left, Value right, memory::Arena& arena) {
  const Value divisor = ComputeNumericGreatestCommonDivisor(left, right, arena);
  if (IsZeroNumeric(divisor)) return divisor;
  const Value multiple =
      ComputeAbsolute(MultiplyNumerics(DivideToInteger(left, divisor, arena), right, arena), arena);
  return RoundNumeric(multiple, NumericDigits(divisor).scale, Rounding::kTowardZero, arena);
}

std::optional<int> GetMinScale(Value value) {
  const NumericDigits number(value);
  if (!number.IsFinite()) return {};
  return number.digits.empty()
             ? 0
             : std::max(static_cast<int>(number.digits.find_last_not_of('0')) + 1 - number.GetMagnitude(), 0);
}

Value TrimScale(Value value, memory::Arena& arena) {
  return RoundNumeric(value, GetMinScale(value).value_or(0), Rounding::kTowardZero, arena);
}

Value ComputeFactorial(const FunctionCall& call, int64_t count) {
  if (count < 0) ThrowError(sqlstate::kNumericValueOutOfRange, "factorial of a negative number is undefined");
  if (count > 32'177) ThrowError(sqlstate::kNumericValueOutOfRange, "value overflows numeric format");
  OwnedValue product;
  product.Assign(Value::FromDecimal(1, 0), call.arena);
  for (int64_t factor = 2; factor <= count; ++factor) {
    call.context.CheckInterrupts();
    memory::Arena scratch;
    product.Assign(MultiplyNumerics(product.Get(), Value::FromDecimal(factor, 0), scratch), call.arena);
  }
  return product.Get();
}

int64_t FindBucket(const FunctionCall& call, Value value, Value first_bound, Value second_bound,
                   int64_t count) {
  const int direction = CompareNumerics(second_bound, first_bound);
  if (count <= 0 || GetNumericKind(value) == NumericKind::kNan || !IsFiniteNumeric(first_bound) ||
      !IsFiniteNumeric(second_bound) || direction == 0) {
    ThrowError(sqlstate::kInvalidArgumentForWidthBucketFunction,
               "width_bucket needs a number, two different finite bounds and a positive count");
  }
  if (CompareNumerics(value, first_bound) * direction < 0) return 0;
  if (CompareNumerics(value, second_bound) * direction >= 0) return CheckInteger(kInt4, count + 1);
  const Value offset = MultiplyNumerics(SubtractNumerics(value, first_bound, call.arena),
                                        Value::FromDecimal(count, 0), call.arena);
  return DivideToInteger(offset, SubtractNumerics(second_bound, first_bound, call.arena), call.arena)
             .GetInteger() +
         1;
}

std::string FormatSize(const FunctionCall& call, Value size) {
  constexpr const char* kUnits[] = {"bytes", "kB", "MB", "GB", "TB", "PB"};
  if (call.argument_types[0].oid == kInt8) size = Value::FromDecimal(size.GetInteger(), 0);
  Value count = size;
  size_t index = 0;
  while (index + 1 < std::size(kUnits) &&
         CompareNumerics(ComputeAbsolute(count, call.arena), Value::FromDecimal(10'240, 0)) >= 0) {
    count = DivideNumerics(size, Value::FromDecimal(int64_t{1} << (10 * ++index), 0), 0,
                           Rounding::kHalfAwayFromZero, call.arena);
  }
  std::string text;
  FormatNumeric(count, text);
  return text + ' ' + kUnits[index];
}

RowGenerator* OpenSeries(const FunctionCall& call, const Value* arguments) {
  if (!std::all_of(arguments, arguments + call.argument_types.size(), IsFiniteNumeric)) {
    ThrowError(sqlstate::kInvalidParameterValue,
               "the arguments of generate_series cannot be NaN or infinity");
  }
  const Value step = call.argument_types.size() > 2 ? arguments[2] : Value::FromDecimal(1, 0);
  if (IsZeroNumeric(step)) ThrowError(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  OwnedValue next;
  next.Assign(arguments[0], call.arena);
  return MakeGenerator(call.arena, [next, last = arguments[1], step, &arena = call.arena](
                                       memory::Arena& row_arena, Value* columns) mutable {
    if (CompareNumerics(next.Get(), last) * GetNumericSign(step) > 0) return false;
    columns[0] = next.Get().CopyTo(row_arena);
    next.Assign(AddNumerics(next.Get(), step, row_arena), arena);
    return true;
  });
}

constexpr Function kFunctions[] = {
    DefineBinary<AddNumerics>("+"),
    DefineBinary<SubtractNumerics>("-"),
    DefineBinary<MultiplyNumerics>("*"),
    DefineBinary<DivideNumerics>("/"),
    DefineBinary<ComputeNumericRemainder>("%"),
    DefineBinary<ComputeNumericRemainder>("mod"),
    DefineBinary<DivideToInteger>("div"),
    DefineBinary<ComputeNumericGreatestCommonDivisor>("gcd"),
    DefineBinary<ComputeLeastCommonMultiple>("lcm"),
    DefineBinary<ComputeNumericPower>("^"),
    DefineBinary<ComputeNumericPower>("power"),
    DefineBinary<ComputeNumericPower>("pow"),
    DefineBinary<ComputeNumericLogarithm>("log"),
    DefineUnary<NegateNumeric>("-"),
    DefineUnary<ComputeAbsolute>("@"),
    DefineUnary<ComputeAbsolute>("abs"),
    DefineUnary<ComputeSquareRoot>("sqrt"),
    DefineUnary<ComputeNumericExponential>("exp"),
    DefineUnary<ComputeNumericNaturalLogarithm>("ln"),
    DefineUnary<ComputeCommonLogarithm>("log"),
    DefineUnary<ComputeCommonLogarithm>("log10"),
    DefineUnary<TrimScale>("trim_scale"),
    Define("+", {kNumeric}, kNumeric, [](Value value) { return value; }),
    Define("sign", {kNumeric}, kNumeric,
           [](Value value) {
             return GetNumericKind(value) == NumericKind::kNan ? value
                                                               : Value::FromDecimal(GetNumericSign(value), 0);
           }),
    Define("scale", {kNumeric}, kInt4,
           [](Value value) {
             return IsFiniteNumeric(value) ? std::optional(NumericDigits(value).scale) : std::nullopt;
           }),
    Define<GetMinScale>("min_scale", {kNumeric}, kInt4),
    Define<Round<Rounding::kHalfAwayFromZero>>("round", {kNumeric}, kNumeric),
    Define<Round<Rounding::kHalfAwayFromZero>>("round", {kNumeric, kInt4}, kNumeric),
    Define<Round<Rounding::kTowardZero>>("trunc", {kNumeric}, kNumeric),
    Define<Round<Rounding::kTowardZero>>("trunc", {kNumeric, kInt4}, kNumeric),
    Define<Round<Rounding::kCeiling>>("ceil", {kNumeric}, kNumeric),
    Define<Round<Rounding::kCeiling>>("ceiling", {kNumeric}, kNumeric),
    Define<Round<Rounding::kFloor>>("floor", {kNumeric}, kNumeric),
    Define<ComputeFactorial>("factorial", {kInt8}, kNumeric),
    Define<FindBucket>("width_bucket", {kNumeric, kNumeric, kNumeric, kInt4}, kInt4),
    Define<FormatSize>("pg_size_pretty", {kInt8}, kText),
    Define<FormatSize>("pg_size_pretty", {kNumeric}, kText),
    DefineSet("generate_series", {kNumeric, kNumeric}, kNumeric, OpenSeries),
    DefineSet("generate_series", {kNumeric, kNumeric, kNumeric}, kNumeric, OpenSeries),
};

}  // namespace

std::span<const Function> GetNumericFunctions() { return kFunctions; }

}  // namespace tusker::sql
