#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/types/compare.h"
#include "sql/types/record.h"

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

// The type record says nothing about the fields, so resolution cannot check them.
void CheckRecordsAreComparable(Value left, Value right) {
  RecordReader left_reader(left);
  RecordReader right_reader(right);
  if (left_reader.GetFieldCount() != right_reader.GetFieldCount()) {
    ThrowError(sqlstate::kDatatypeMismatch, "cannot compare record types with different numbers of columns");
  }
  for (RecordField first, second; left_reader.ReadField(first) && right_reader.ReadField(second);) {
    if (first.type == second.type) continue;
    ThrowError(sqlstate::kDatatypeMismatch, "cannot compare dissimilar column types {} and {}",
               FormatTypeName(first.type), FormatTypeName(second.type));
  }
}

template <Representation kRepresentation, Comparison kComparison>
Value Compare(const FunctionCall& /*call*/, const Value* arguments) {
  if (kRepresentation == Representation::kRecord) CheckRecordsAreComparable(arguments[0], arguments[1]);
  return Value::FromBool(Satisfies<kComparison>(CompareValues(kRepresentation, arguments[0], arguments[1])));
}

template <Representation kRepresentation>
constexpr std::array<Function, 6> DefineComparisons(Oid left, Oid right) {
  const auto define = [=]<Comparison kComparison>(std::string_view name) {
    return DefineScalar(name, {left, right}, kBool, Compare<kRepresentation, kComparison>)
        .With(&Function::comparison, kComparison);
  };
  return {define.template operator()<kEqual>("="),   define.template operator()<kNotEqual>("<>"),
          define.template operator()<kLess>("<"),    define.template operator()<kLessOrEqual>("<="),
          define.template operator()<kGreater>(">"), define.template operator()<kGreaterOrEqual>(">=")};
}

// For every ordered pair of `kTypes`.
template <Representation kRepresentation, Oid... kTypes>
constexpr auto DefineFamily() {
  const auto define_row = [](Oid left) {
    return JoinTables(DefineComparisons<kRepresentation>(left, kTypes)...);
  };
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
    DefineEach<Representation::kInteger, kBool, kChar, kOid, kXid, kXid8, kCid, kDate, kTime, kTimetz,
               kTimestamp, kTimestamptz, kAnyEnum>(),
    DefineComparisons<Representation::kInteger>(kXid, kInt4),
    DefineEach<Representation::kNumeric, kNumeric>(), DefineEach<Representation::kText, kAclitem, kLtree>(),
    DefineEach<Representation::kPaddedText, kBpchar>(),
    DefineEach<Representation::kBytes, kBytea, kUuid, kInet, kPgLsn, kTid, kBit, kVarbit>(),
    DefineEach<Representation::kCaseInsensitiveText, kCitext>(),
    DefineEach<Representation::kRange, kAnyRange>(),
    DefineEach<Representation::kMultirange, kAnyMultirange>(),
    DefineEach<Representation::kInterval, kInterval>(), DefineEach<Representation::kJsonb, kJsonb, kHstore>(),
    DefineEach<Representation::kArray, kAnyArray, kOidVector>(),
    DefineEach<Representation::kRecord, kRecord>(),
    std::to_array({
        DefineScalar("num_nulls", {kAny}, kInt4, CountArguments<true>).Variadic().NonStrict(),
        DefineScalar("num_nonnulls", {kAny}, kInt4, CountArguments<false>).Variadic().NonStrict(),
    }));

}  // namespace

std::span<const Function> GetComparisonFunctions() { return kFunctions; }

}  // namespace tusker::sql
