// The constructors, operators and functions of ranges.

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/types/range.h"

namespace tusker::sql {
namespace {

using namespace oid;

Value ConstructRange(const FunctionCall& call, Value lower, Value upper,
                     std::optional<std::string_view> written_flags) {
  if (call.argument_types.size() == 3 && !written_flags)
    ThrowError(sqlstate::kDataException, "range constructor flags argument must not be null");
  const std::string_view flags = written_flags.value_or("[)");
  if (flags != "[)" && flags != "[]" && flags != "(]" && flags != "()")
    ThrowError(sqlstate::kSyntaxError, "invalid range bound flags \"{}\"", flags);
  return MakeRange(call.result_type.oid, {lower, flags[0] == '['}, {upper, flags[1] == ']'}, call.arena);
}

int CompareLowerBounds(const RangeView& left, const RangeView& right) {
  return left.CompareBounds(left.lower, right.lower);
}

int CompareUpperBounds(const RangeView& left, const RangeView& right) {
  return left.CompareBounds(left.upper, right.upper);
}

bool ContainsRange(const RangeView& outer, const RangeView& inner) {
  return inner.is_empty ||
         (!outer.is_empty && CompareLowerBounds(outer, inner) <= 0 && CompareUpperBounds(outer, inner) >= 0);
}

bool ContainsElement(const RangeView& range, Value element) {
  const RangeBound point{element, /*is_inclusive=*/true};
  return !range.is_empty && range.CompareBounds(range.lower, point) <= 0 &&
         range.CompareBounds(range.upper, point) >= 0;
}

Value MergeRanges(const FunctionCall& call, const RangeView& left, const RangeView& right) {
  if (left.is_empty && right.is_empty) return MakeEmptyRange();
  const RangeView& first = left.is_empty ? right : left;
  const RangeView& second = right.is_empty ? left : right;
  return MakeRange(call.result_type.oid, (CompareLowerBounds(first, second) < 0 ? first : second).lower,
                   (CompareUpperBounds(first, second) > 0 ? first : second).upper, call.arena);
}

Value UniteRanges(const FunctionCall& call, const RangeView& left, const RangeView& right) {
  if (!left.is_empty && !right.is_empty && !DoRangesOverlap(left, right) && !AreRangesAdjacent(left, right))
    ThrowError(sqlstate::kDataException, "result of range union would not be contiguous");
  return MergeRanges(call, left, right);
}

Value IntersectRanges(const FunctionCall& call, const RangeView& left, const RangeView& right) {
  if (!DoRangesOverlap(left, right)) return MakeEmptyRange();
  return MakeRange(call.result_type.oid, (CompareLowerBounds(left, right) >= 0 ? left : right).lower,
                   (CompareUpperBounds(left, right) <= 0 ? left : right).upper, call.arena);
}

Value SubtractRanges(const FunctionCall& call, const RangeView& left, const RangeView& right) {
  const Oid type = call.result_type.oid;
  if (left.is_empty) return MakeEmptyRange();
  if (!DoRangesOverlap(left, right)) return MakeRange(type, left.lower, left.upper, call.arena);
  const bool keeps_start = CompareLowerBounds(left, right) < 0;
  const bool keeps_end = CompareUpperBounds(left, right) > 0;
  if (keeps_start && keeps_end)
    ThrowError(sqlstate::kDataException, "result of range difference would not be contiguous");
  if (keeps_start) return MakeRange(type, left.lower, right.lower.GetComplement(), call.arena);
  return keeps_end ? MakeRange(type, right.upper.GetComplement(), left.upper, call.arena) : MakeEmptyRange();
}

constexpr auto DefineConstructors(std::string_view name, Oid type) {
  return DefineOptionalArguments<1>(
      Define<ConstructRange>(name, {GetRangeSubtype(type), GetRangeSubtype(type), kText}, type).NonStrict());
}

constexpr auto kFunctions = JoinTables(
    DefineConstructors("int4range", kInt4Range), DefineConstructors("numrange", kNumericRange),
    DefineConstructors("tsrange", kTimestampRange), DefineConstructors("tstzrange", kTimestamptzRange),
    DefineConstructors("daterange", kDateRange), DefineConstructors("int8range", kInt8Range),
    std::to_array({
        Define("lower", {kAnyRange}, kAnyElement, [](const RangeView& range) { return range.lower.value; }),
        Define("upper", {kAnyRange}, kAnyElement, [](const RangeView& range) { return range.upper.value; }),
        Define("isempty", {kAnyRange}, kBool, [](const RangeView& range) { return range.is_empty; }),
        Define("lower_inc", {kAnyRange}, kBool,
               [](const RangeView& range) { return range.lower.is_inclusive; }),
        Define("upper_inc", {kAnyRange}, kBool,
               [](const RangeView& range) { return range.upper.is_inclusive; }),
        Define("lower_inf", {kAnyRange}, kBool,
               [](const RangeView& range) { return !range.is_empty && range.lower.value.IsNull(); }),
        Define("upper_inf", {kAnyRange}, kBool,
               [](const RangeView& range) { return !range.is_empty && range.upper.value.IsNull(); }),
        Define<MergeRanges>("range_merge", {kAnyRange, kAnyRange}, kAnyRange),
        Define<UniteRanges>("+", {kAnyRange, kAnyRange}, kAnyRange),
        Define<IntersectRanges>("*", {kAnyRange, kAnyRange}, kAnyRange),
        Define<SubtractRanges>("-", {kAnyRange, kAnyRange}, kAnyRange),
        Define<DoRangesOverlap>("&&", {kAnyRange, kAnyRange}, kBool),
        Define<AreRangesAdjacent>("-|-", {kAnyRange, kAnyRange}, kBool),
        Define<ContainsRange>("@>", {kAnyRange, kAnyRange}, kBool),
        Define<ContainsElement>("@>", {kAnyRange, kAnyElement}, kBool),
        Define("<@", {kAnyRange, kAnyRange}, kBool,
               [](const RangeView& inner, const RangeView& outer) { return ContainsRange(outer, inner); }),
        Define("<@", {kAnyElement, kAnyRange}, kBool,
               [](Value element, const RangeView& range) { return ContainsElement(range, element); }),
        Define<IsRangeBefore>("<<", {kAnyRange, kAnyRange}, kBool),
        Define(
            ">>", {kAnyRange, kAnyRange}, kBool,
            [](const RangeView& later, const RangeView& earlier) { return IsRangeBefore(earlier, later); }),
        Define("&<", {kAnyRange, kAnyRange}, kBool,
               [](const RangeView& left, const RangeView& right) {
                 return !left.is_empty && !right.is_empty && CompareUpperBounds(left, right) <= 0;
               }),
        Define("&>", {kAnyRange, kAnyRange}, kBool,
               [](const RangeView& left, const RangeView& right) {
                 return !left.is_empty && !right.is_empty && CompareLowerBounds(left, right) >= 0;
               }),
    }));

}  // namespace

std::span<const Function> GetRangeFunctions() { return kFunctions; }

}  // namespace tusker::sql
