// Regression aggregates, and ordered-set aggregates. The binder passes the latter their sorted value as a
// last argument.
#include <cmath>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/owned_value.h"
#include "sql/types/array.h"
#include "sql/types/compare.h"
#include "sql/types/value_list.h"

namespace tusker::sql {
namespace {

using namespace oid;
using OptionalFloat = std::optional<double>;

// The sum of one variable, and of its squared deviations from the mean.
struct Moments {
  // Youngs and Cramer's update. Returns `count` times the value's deviation.
  double Add(double value, double count) {
    const bool has_infinity = std::isinf(sum) || std::isinf(value);
    sum = CheckFloat(kFloat8, sum + value, has_infinity, true);
    const double deviation = value * count - sum;
    if (count > 1)
      squares = CheckFloat(kFloat8, squares + deviation * deviation * (1 / (count * (count - 1))),
                           has_infinity, true);
    if (!std::isfinite(sum)) squares = NAN;
    return deviation;
  }

  double sum;
  double squares;
};

struct PairSums {
  void Update(const FunctionCall&, const Value* arguments) {
    count += 1;
    const double product = x.Add(arguments[1].GetFloat(), count) * y.Add(arguments[0].GetFloat(), count);
    if (count > 1) products += product * (1 / (count * (count - 1)));
    if (std::isnan(x.squares) || std::isnan(y.squares)) products = NAN;
  }

  double count;
  Moments x;
  Moments y;
  double products;
};

OptionalFloat DivideUnlessByZero(double dividend, double divisor) {
  return divisor == 0 ? OptionalFloat() : dividend / divisor;
}

template <typename Formula>
struct Regression : PairSums {
  Value Finalize(const FunctionCall& call) const {
    return count == 0 ? Value() : adapter_internal::MakeResult(call, Formula()(*this));
  }
};

template <typename Formula>
constexpr Function DefineRegression(std::string_view name, Formula) {
  return DefineAggregate(name, {kFloat8, kFloat8}, kFloat8, kAggregate<Regression<Formula>>);
}

Value Interpolate(const FunctionCall& call, Value lower, Value upper, double proportion) {
  if (call.argument_types[1].oid == kFloat8)
    return Value::FromFloat(lower.GetFloat() + proportion * (upper.GetFloat() - lower.GetFloat()));
  const Interval difference = AddIntervals(GetInterval(upper), NegateInterval(GetInterval(lower)));
  return MakeInterval(
      AddIntervals(GetInterval(lower), ScaleInterval(difference, proportion, /*is_division=*/false)),
      call.arena);
}

template <bool kIsContinuous>
struct Percentile {
  void Update(const FunctionCall& call, const Value* arguments) {
    if (fractions.IsNull()) fractions = arguments[0].CopyTo(call.arena);
    values.Append(arguments[1].CopyTo(call.arena), call.arena);
  }

  Value Finalize(const FunctionCall& call) const {
    if (fractions.IsNull() || call.argument_types[0].oid == kFloat8) return Select(call, fractions);
    const ArrayView array(fractions);
    const std::span<Value> results = array.GetElements(call.arena);
    for (Value& result : results) result = Select(call, result);
    return MakeArray(call.argument_types[1].oid, results, array.GetDimensions(), call.arena);
  }

  Value Select(const FunctionCall& call, Value optional_fraction) const {
    if (optional_fraction.IsNull()) return {};
    const double fraction = optional_fraction.GetFloat();
    if (!(fraction >= 0 && fraction <= 1))
      ThrowError(sqlstate::kNumericValueOutOfRange, "percentile value {:g} is not between 0 and 1", fraction);
    const std::span<Value> sorted = values.GetValues();
    const auto count = static_cast<double>(sorted.size());
    const double position =
        kIsContinuous ? fraction * (count - 1) : std::max(std::ceil(fraction * count) - 1, 0.0);
    const auto index = static_cast<size_t>(position);
    const double proportion = position - std::floor(position);
    return proportion == 0 ? sorted[index] : Interpolate(call, sorted[index], sorted[index + 1], proportion);
  }

  Value fractions;  // One, or an array.
  ValueList values;
};

// The first of the longest runs of equal values.
struct Mode {
  void Update(const FunctionCall& call, const Value* arguments) {
    if (run_length == 0 ||
        CompareValues(GetRepresentation(call.argument_types[0].oid), arguments[0], run_value.Get()) != 0) {
      run_value.Assign(arguments[0], call.arena);
      run_length = 0;
    }
    if (++run_length <= max_run_length) return;
    max_run_length = run_length;
    result.Assign(run_value.Get(), call.arena);
  }
  Value Finalize(const FunctionCall&) const { return result.Get(); }

  OwnedValue run_value;
  OwnedValue result;
  int64_t run_length;
  int64_t max_run_length;
};

constexpr Function kFunctions[] = {
    DefineRegression("regr_avgx", [](const PairSums& sums) { return sums.x.sum / sums.count; }),
    DefineRegression("regr_avgy", [](const PairSums& sums) { return sums.y.sum / sums.count; }),
    DefineRegression("regr_sxx", [](const PairSums& sums) { return sums.x.squares; }),
    DefineRegression("regr_syy", [](const PairSums& sums) { return sums.y.squares; }),
    DefineRegression("regr_sxy", [](const PairSums& sums) { return sums.products; }),
    DefineRegression("covar_pop", [](const PairSums& sums) { return sums.products / sums.count; }),
    DefineRegression("covar_samp",
                     [](const PairSums& sums) { return DivideUnlessByZero(sums.products, sums.count - 1); }),
    DefineRegression("regr_slope",
                     [](const PairSums& sums) { return DivideUnlessByZero(sums.products, sums.x.squares); }),
    DefineRegression("corr",
                     [](const PairSums& sums) {
                       return sums.x.squares == 0 || sums.y.squares == 0
                                  ? OptionalFloat()
                                  : sums.products / std::sqrt(sums.x.squares * sums.y.squares);
                     }),
    DefineRegression("regr_intercept",
                     [](const PairSums& sums) {
                       return sums.x.squares == 0
                                  ? OptionalFloat()
                                  : (sums.y.sum - sums.x.sum * sums.products / sums.x.squares) / sums.count;
                     }),
    DefineRegression("regr_r2",
                     [](const PairSums& sums) -> OptionalFloat {
                       if (sums.x.squares == 0) return {};
                       return sums.y.squares == 0
                                  ? 1
                                  : sums.products * sums.products / (sums.x.squares * sums.y.squares);
                     }),
    DefineAggregate("percentile_cont", {kFloat8, kFloat8}, kFloat8, kAggregate<Percentile<true>>),
    DefineAggregate("percentile_cont", {kFloat8, kInterval}, kInterval, kAggregate<Percentile<true>>),
    DefineAggregate("percentile_cont", {kFloat8Array, kFloat8}, kFloat8Array, kAggregate<Percentile<true>>),
    DefineAggregate("percentile_disc", {kFloat8, kAnyElement}, kAnyElement, kAggregate<Percentile<false>>),
    DefineAggregate("percentile_disc", {kFloat8Array, kAnyElement}, kAnyArray, kAggregate<Percentile<false>>),
    DefineAggregate("mode", {kAnyElement}, kAnyElement, kAggregate<Mode>),
};

}  // namespace

std::span<const Function> GetStatisticalFunctions() { return kFunctions; }

}  // namespace tusker::sql
