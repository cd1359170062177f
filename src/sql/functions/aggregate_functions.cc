// The general aggregates, and the signatures of the window functions.
#include <cmath>
#include <functional>

#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/owned_value.h"
#include "sql/types/compare.h"
#include "sql/types/numeric.h"

namespace tusker::sql {
namespace {

using namespace oid;

constexpr Value kZero = Value::FromDecimal(0, 0);

struct Count {
  void Update(const FunctionCall&, const Value*) { ++count; }
  bool Remove(const FunctionCall&, const Value*) { return --count >= 0; }
  Value Finalize(const FunctionCall&) const { return Value::FromInteger(count); }

  int64_t count;
};

// Folds integers or bools with `Operation`. The state is the result.
template <typename Operation>
struct IntegerFold {
  void Update(const FunctionCall&, const Value* arguments) {
    result = result.IsNull()
                 ? arguments[0]
                 : Value::FromInteger(Operation()(result.GetInteger(), arguments[0].GetInteger()));
  }
  Value Finalize(const FunctionCall&) const { return result; }

  Value result;
};

struct TakeMin {
  int64_t operator()(int64_t left, int64_t right) const { return std::min(left, right); }
};
struct TakeMax {
  int64_t operator()(int64_t left, int64_t right) const { return std::max(left, right); }
};

struct IntegerSum {
  void Update(const FunctionCall&, const Value* arguments) {
    const int64_t value = arguments[0].GetInteger();
    int64_t result = 0;
    sum = __builtin_add_overflow(sum, value, &result) ? CheckInteger(kInt8, Int128{sum} + value) : result;
    ++count;
  }
  bool Remove(const FunctionCall&, const Value* arguments) {
    --count;
    return !__builtin_sub_overflow(sum, arguments[0].GetInteger(), &sum);
  }
  Value Finalize(const FunctionCall&) const { return count == 0 ? Value::Null() : Value::FromInteger(sum); }

  int64_t sum;
  int64_t count;
};

// kSign is -1 for the minimum and 1 for the maximum. Of equal values, PostgreSQL keeps the first char(n) and
// the last of the other types.
template <Representation kRepresentation, int kSign>
struct Extreme {
  void Update(const FunctionCall& call, const Value* arguments) {
    const int order =
        result.Get().IsNull() ? kSign : CompareValues(kRepresentation, arguments[0], result.Get());
    if (order == 0 ? kRepresentation != Representation::kPaddedText : (order > 0) == (kSign > 0))
      result.Assign(arguments[0], call.arena);
  }
  Value Finalize(const FunctionCall&) const { return result.Get(); }

  OwnedValue result;
};

template <bool kIsAverage>
Value FinalizeNumericSum(const FunctionCall& call, Value sum, int64_t count) {
  if (count == 0) return Value::Null();
  return kIsAverage ? DivideNumerics(sum, Value::FromDecimal(count, 0), call.arena) : sum;
}

template <bool kIsAverage>
struct WideIntegerSum {
  void Update(const FunctionCall&, const Value* arguments) {
    Store<Int128>(sum, Load<Int128>(sum) + arguments[0].GetInteger());
    ++count;
  }
  bool Remove(const FunctionCall&, const Value* arguments) {
    Store<Int128>(sum, Load<Int128>(sum) - arguments[0].GetInteger());
    return --count >= 0;
  }
  Value Finalize(const FunctionCall& call) const {
    return FinalizeNumericSum<kIsAverage>(call, MakeNumeric(Load<Int128>(sum), 0, call.arena), count);
  }

  char sum[sizeof(Int128)];  // States are not aligned for Int128.
  int64_t count;
};

// Adds in 128 bits, and moves what does not fit to a numeric.
template <bool kIsAverage>
struct NumericSum {
  void Update(const FunctionCall& call, const Value* arguments) {
    const Value value = arguments[0];
    const bool is_inline = value.GetExternalSize() == 0;
    const int value_scale = is_inline ? value.GetScale() : NumericDigits(value).scale;
    if (count++ == 0) scale = value_scale;
    has_mixed_scales |= value_scale != scale;
    if (value_scale > scale) {
      FlushPartialSum(call);
      scale = value_scale;
    }
    std::optional<Int128> term = value.GetInteger();
    if (!is_inline || value_scale != scale)
      term = IsFiniteNumeric(value) ? TryGetWideCoefficient(value, scale - value_scale) : std::nullopt;
    if (!term) return AddToOverflow(call, value);
    Int128 sum = 0;
    if (__builtin_add_overflow(Load<Int128>(partial_sum), *term, &sum)) {
      FlushPartialSum(call);
      sum = *term;
    }
    Store<Int128>(partial_sum, sum);
  }
  // The sum has the largest scale of its terms, which is known afterwards only if all had the same.
  bool Remove(const FunctionCall&, const Value* arguments) {
    if (has_mixed_scales || !overflow.Get().IsNull()) return false;
    Int128 sum = 0;
    if (__builtin_sub_overflow(Load<Int128>(partial_sum), *TryGetWideCoefficient(arguments[0], 0), &sum))
      return false;
    Store<Int128>(partial_sum, sum);
    return --count >= 0;
  }
  Value Finalize(const FunctionCall& call) const {
    return FinalizeNumericSum<kIsAverage>(call, GetSum(call.arena), count);
  }

  Value GetSum(memory::Arena& arena) const {
    const Value sum = MakeNumeric(Load<Int128>(partial_sum), scale, arena);
    return overflow.Get().IsNull() ? sum : AddNumerics(overflow.Get(), sum, arena);
  }
  void AddToOverflow(const FunctionCall& call, Value value) {
    memory::Arena scratch;
    overflow.Assign(overflow.Get().IsNull() ? value : AddNumerics(overflow.Get(), value, scratch),
                    call.arena);
  }
  void FlushPartialSum(const FunctionCall& call) {
    memory::Arena scratch;
    overflow.Assign(GetSum(scratch), call.arena);
    Store<Int128>(partial_sum, 0);
  }

  char partial_sum[sizeof(Int128)];  // A coefficient at `scale`.
  OwnedValue overflow;
  int64_t count;
  int scale;  // The largest of any term.
  bool has_mixed_scales;
};

template <Oid kType, bool kIsAverage>
struct FloatSum {
  void Update(const FunctionCall&, const Value* arguments) {
    const double value = arguments[0].GetFloat();
    sum = count++ == 0 && !kIsAverage
              ? value
              : CheckFloat(kType, sum + value, std::isinf(sum) || std::isinf(value), true);
  }
  Value Finalize(const FunctionCall&) const {
    return count == 0 ? Value::Null() : Value::FromFloat(kIsAverage ? sum / static_cast<double>(count) : sum);
  }

  double sum;
  int64_t count;
};

template <bool kIsAverage>
struct IntervalSum {
  void Update(const FunctionCall&, const Value* arguments) {
    sum = AddIntervals(sum, GetInterval(arguments[0]));
    ++count;
  }
  Value Finalize(const FunctionCall& call) const {
    if (count == 0) return Value::Null();
    return MakeInterval(
        kIsAverage ? ScaleInterval(sum, static_cast<double>(count), /*is_division=*/true) : sum, call.arena);
  }

  Interval sum;
  int64_t count;
};

// Youngs and Cramer's update, whose rounding errors are then PostgreSQL's too.
template <bool kIsSample, bool kIsDeviation>
struct FloatVariance {
  void Update(const FunctionCall&, const Value* arguments) {
    const double value = arguments[0].GetFloat();
    const bool has_infinity = std::isinf(sum) || std::isinf(value);
    count += 1;
    sum = CheckFloat(kFloat8, sum + value, has_infinity, true);
    const double deviation = value * count - sum;
    if (count > 1)
      squares =
          CheckFloat(kFloat8, squares + deviation * deviation / (count * (count - 1)), has_infinity, true);
    if (!std::isfinite(sum)) squares = NAN;
  }
  Value Finalize(const FunctionCall&) const {
    if (count <= kIsSample) return Value::Null();
    const double variance = squares / (count - kIsSample);
    return Value::FromFloat(kIsDeviation ? std::sqrt(variance) : variance);
  }

  double count;
  double sum;
  double squares;
};

template <bool kIsSample, bool kIsDeviation>
struct NumericVariance {
  void Update(const FunctionCall& call, const Value* arguments) {
    memory::Arena scratch;
    const Value value = call.argument_types[0].oid == kNumeric
                            ? arguments[0]
                            : Value::FromDecimal(arguments[0].GetInteger(), 0);
    ++count;
    if (value.GetExternalSize() > 0 && IsFiniteNumeric(value)) {
      wide_sum.Assign(MultiplyAndAddExactly(value, Value::FromDecimal(1, 0), GetOrZero(wide_sum), scratch),
                      call.arena);
      wide_squares.Assign(MultiplyAndAddExactly(value, value, GetOrZero(wide_squares), scratch), call.arena);
      return;
    }
    values.Update(call, &value);
    const Value square = MultiplyNumerics(value, value, scratch);
    squares.Update(call, &square);
  }
  Value Finalize(const FunctionCall& call) const {
    if (count <= kIsSample) return Value::Null();
    memory::Arena& arena = call.arena;
    Value sum = values.GetSum(arena);
    if (!IsFiniteNumeric(sum)) return MakeSpecialNumeric(NumericKind::kNan);
    sum = MultiplyAndAddExactly(sum, Value::FromDecimal(1, 0), GetOrZero(wide_sum), arena);
    const Value negated_sum = MultiplyAndAddExactly(sum, Value::FromDecimal(-1, 0), kZero, arena);
    Value numerator = MultiplyAndAddExactly(negated_sum, sum, kZero, arena);
    for (const Value part : {squares.GetSum(arena), GetOrZero(wide_squares)})
      numerator = MultiplyAndAddExactly(Value::FromDecimal(count, 0), part, numerator, arena);
    if (GetNumericSign(numerator) <= 0) return kZero;
    const Value denominator = MakeNumeric(Int128{count} * (count - kIsSample), 0, arena);
    const Value variance = DivideNumerics(numerator, denominator, arena);
    return kIsDeviation ? ComputeNumericSquareRoot(variance, GetQuotientScale(numerator, denominator), arena)
                        : variance;
  }
  static Value GetOrZero(const OwnedValue& value) { return value.Get().IsNull() ? kZero : value.Get(); }

  int64_t count;
  NumericSum<false> values;
  NumericSum<false> squares;
  // Of the values that are not inline. These sums may exceed the limits of a numeric.
  OwnedValue wide_sum;
  OwnedValue wide_squares;
};

struct StringConcatenation {
  void Update(const FunctionCall& call, const Value* arguments) {
    if (arguments[0].IsNull()) return;
    if (has_value && !arguments[1].IsNull()) text.Append(arguments[1].GetBytes(), call.arena);
    text.Append(arguments[0].GetBytes(), call.arena);
    has_value = true;
  }
  Value Finalize(const FunctionCall&) const {
    return has_value ? Value::FromBytes(text.Get()) : Value::Null();
  }

  ArenaString text;
  bool has_value;
};

template <Representation kRepresentation, Oid... kTypes>
constexpr auto DefineExtremes() {
  constexpr bool kIsInteger = kRepresentation == Representation::kInteger;
  using Min = std::conditional_t<kIsInteger, IntegerFold<TakeMin>, Extreme<kRepresentation, -1>>;
  using Max = std::conditional_t<kIsInteger, IntegerFold<TakeMax>, Extreme<kRepresentation, 1>>;
  return std::to_array({DefineAggregate("min", {kTypes}, kTypes, kAggregate<Min>)...,
                        DefineAggregate("max", {kTypes}, kTypes, kAggregate<Max>)...});
}

template <template <bool, bool> typename State>
constexpr auto DefineVariances(Oid argument, Oid result) {
  return std::to_array({
      DefineAggregate("variance", {argument}, result, kAggregate<State<true, false>>),
      DefineAggregate("var_samp", {argument}, result, kAggregate<State<true, false>>),
      DefineAggregate("var_pop", {argument}, result, kAggregate<State<false, false>>),
      DefineAggregate("stddev", {argument}, result, kAggregate<State<true, true>>),
      DefineAggregate("stddev_samp", {argument}, result, kAggregate<State<true, true>>),
      DefineAggregate("stddev_pop", {argument}, result, kAggregate<State<false, true>>),
  });
}

constexpr auto DefineIntegerAggregates(Oid type) {
  return JoinTables(DefineVariances<NumericVariance>(type, kNumeric),
                    std::to_array({
                        DefineAggregate("avg", {type}, kNumeric, kAggregate<WideIntegerSum<true>>),
                        DefineAggregate("bit_and", {type}, type, kAggregate<IntegerFold<std::bit_and<>>>),
                        DefineAggregate("bit_or", {type}, type, kAggregate<IntegerFold<std::bit_or<>>>),
                        DefineAggregate("bit_xor", {type}, type, kAggregate<IntegerFold<std::bit_xor<>>>),
                    }));
}

constexpr Function DefineWindow(std::string_view name, std::initializer_list<Oid> arguments, Oid result) {
  return DefineSignature(FunctionKind::kWindow, name, arguments, result).NonStrict();
}

constexpr auto kFunctions = JoinTables(
    DefineExtremes<Representation::kInteger, kInt2, kInt4, kInt8, kOid, kXid8, kDate, kTime, kTimetz,
                   kTimestamp, kTimestamptz, kAnyEnum>(),
    DefineExtremes<Representation::kFloat, kFloat4, kFloat8>(),
    DefineExtremes<Representation::kNumeric, kNumeric>(), DefineExtremes<Representation::kText, kText>(),
    DefineExtremes<Representation::kPaddedText, kBpchar>(),
    DefineExtremes<Representation::kCaseInsensitiveText, kCitext>(),
    DefineExtremes<Representation::kBytes, kInet, kPgLsn, kTid>(),
    DefineExtremes<Representation::kInterval, kInterval>(),
    DefineExtremes<Representation::kArray, kAnyArray>(), DefineIntegerAggregates(kInt2),
    DefineIntegerAggregates(kInt4), DefineIntegerAggregates(kInt8),
    DefineVariances<NumericVariance>(kNumeric, kNumeric), DefineVariances<FloatVariance>(kFloat4, kFloat8),
    DefineVariances<FloatVariance>(kFloat8, kFloat8),
    std::to_array({
        DefineAggregate("count", {}, kInt8, kAggregate<Count>),
        DefineAggregate("count", {kAny}, kInt8, kAggregate<Count>),
        DefineAggregate("regr_count", {kFloat8, kFloat8}, kInt8, kAggregate<Count>),
        DefineAggregate("sum", {kInt2}, kInt8, kAggregate<IntegerSum>),
        DefineAggregate("sum", {kInt4}, kInt8, kAggregate<IntegerSum>),
        DefineAggregate("sum", {kInt8}, kNumeric, kAggregate<WideIntegerSum<false>>),
        DefineAggregate("sum", {kNumeric}, kNumeric, kAggregate<NumericSum<false>>),
        DefineAggregate("sum", {kFloat4}, kFloat4, kAggregate<FloatSum<kFloat4, false>>),
        DefineAggregate("sum", {kFloat8}, kFloat8, kAggregate<FloatSum<kFloat8, false>>),
        DefineAggregate("sum", {kInterval}, kInterval, kAggregate<IntervalSum<false>>),
        DefineAggregate("avg", {kNumeric}, kNumeric, kAggregate<NumericSum<true>>),
        DefineAggregate("avg", {kFloat4}, kFloat8, kAggregate<FloatSum<kFloat8, true>>),
        DefineAggregate("avg", {kFloat8}, kFloat8, kAggregate<FloatSum<kFloat8, true>>),
        DefineAggregate("avg", {kInterval}, kInterval, kAggregate<IntervalSum<true>>),
        DefineAggregate("bool_and", {kBool}, kBool, kAggregate<IntegerFold<std::bit_and<>>>),
        DefineAggregate("every", {kBool}, kBool, kAggregate<IntegerFold<std::bit_and<>>>),
        DefineAggregate("bool_or", {kBool}, kBool, kAggregate<IntegerFold<std::bit_or<>>>),
        DefineAggregate("string_agg", {kText, kText}, kText, kAggregate<StringConcatenation>).NonStrict(),
        DefineAggregate("string_agg", {kBytea, kBytea}, kBytea, kAggregate<StringConcatenation>).NonStrict(),
        DefineWindow("row_number", {}, kInt8),
        DefineWindow("rank", {}, kInt8),
        DefineWindow("dense_rank", {}, kInt8),
        DefineWindow("percent_rank", {}, kFloat8),
        DefineWindow("cume_dist", {}, kFloat8),
        DefineWindow("ntile", {kInt4}, kInt4),
        DefineWindow("lag", {kAnyElement}, kAnyElement),
        DefineWindow("lag", {kAnyElement, kInt4}, kAnyElement),
        DefineWindow("lag", {kAnyCompatible, kInt4, kAnyCompatible}, kAnyCompatible),
        DefineWindow("lead", {kAnyElement}, kAnyElement),
        DefineWindow("lead", {kAnyElement, kInt4}, kAnyElement),
        DefineWindow("lead", {kAnyCompatible, kInt4, kAnyCompatible}, kAnyCompatible),
        DefineWindow("first_value", {kAnyElement}, kAnyElement),
        DefineWindow("last_value", {kAnyElement}, kAnyElement),
        DefineWindow("nth_value", {kAnyElement, kInt4}, kAnyElement),
    }));

}  // namespace

std::span<const Function> GetAggregateFunctions() { return kFunctions; }

}  // namespace tusker::sql
