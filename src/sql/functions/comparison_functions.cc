#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/types/compare.h"

namespace tusker::sql {
namespace {

using namespace oid;
using enum Comparison;

template <Comparison kComparison>
bool Satisfies(int order) {
  if (kComparison == kEqual || kComparison == kNotEqual) return (order == 0) == (kComparison == kEqual);
  if (kComparison == kLess || kComparison == kGreaterOrEqual) return (order < 0) == (kComparison == kLess);
  return (order > 0) == (kComparison == kGreater);
}

template <Representation kRepresentation, Comparison kComparison>
Value Compare(const FunctionCall& /*call*/, const Value* arguments) {
  return Value::FromBool(Satisfies<kComparison>(CompareValues(kRepresentation, arguments[0], arguments[1])));
}

template <Representation kRepresentation>
constexpr std::array<Function, 6> DefineComparisons(Oid left, Oid right) {
  const auto define = [=]<Comparison kComparison>(std::string_view name) {
    return DefineScalar(name, {left, right}, kBool, Compare<kRepresentation, kComparison>).With(&Function::comparison, kComparison);
  };
  return {define.template operator()<kEqual>("="),   define.template operator()<kNotEqual>("<>"),
          define.template operator()<kLess>("<"),    define.template operator()<kLessOrEqual>("<="),
          define.template operator()<kGreater>(">"), define.template operator()<kGreaterOrEqual>(">=")};
}

// For every ordered pair of `kTypes`.
template <Representation kRepresentation, Oid... kTypes>
constexpr auto DefineFamily() {
  const auto define_row = [](Oid left) { return JoinTables(DefineComparisons<kRepresentation>(left, kTypes)...); };
  return JoinTables(define_row(kTypes)...);
}

// For each of `kTypes` with itself.
template <Representation kRepresentation, Oid... kTypes>
constexpr auto DefineEach() {
  return JoinTables(DefineComparisons<kRepresentation>(kTypes, kTypes)...);
}

template <bool kCountsNulls>
Value CountArguments(const FunctionCall& call, const Value* arguments) {
  return Value::FromInteger(std::count_if(arguments, arguments + call.argument_types.size(),
                                          [](Value value) { return value.IsNull() == kCountsNulls; }));
}

constexpr auto kFunctions = JoinTables(
    DefineFamily<Representation::kInteger, kInt2, kInt4, kInt8>(),
    DefineFamily<Representation::kFloat, kFloat4, kFloat8>(),
    DefineFamily<Representation::kText, kText, kName>(),
    DefineEach<Representation::kInteger, kBool, kChar, kOid, kXid, kXid8, kCid, kDate, kTime, kTimetz, kTimestamp, kTimestamptz, kAnyEnum>(),
    DefineComparisons<Representation::kInteger>(kXid, kInt4),
    DefineEach<Representation::kNumeric, kNumeric>(), DefineEach<Representation::kText, kAclitem>(),
    DefineEach<Representation::kPaddedText, kBpchar>(), DefineEach<Representation::kBytes, kBytea, kUuid, kInet>(),
    DefineEach<Representation::kInterval, kInterval>(), DefineEach<Representation::kJsonb, kJsonb>(),
    DefineEach<Representation::kArray, kAnyArray, kOidVector>(), DefineEach<Representation::kRecord, kRecord>(),
    std::to_array({
        DefineScalar("num_nulls", {kAny}, kInt4, CountArguments<true>).Variadic().NonStrict(),
        DefineScalar("num_nonnulls", {kAny}, kInt4, CountArguments<false>).Variadic().NonStrict(),
    }));

}  // namespace

std::span<const Function> GetComparisonFunctions() { return kFunctions; }

}  // namespace tusker::sql
