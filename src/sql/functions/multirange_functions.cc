// The constructors, operators, functions and aggregates of multiranges.

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/owned_value.h"
#include "sql/types/multirange.h"
#include "sql/types/value_list.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Ranges = std::span<Value>;  // As in a multirange.

// `value` is a range or a multirange.
Ranges ConvertToRanges(Oid type, Value value, memory::Arena& arena) {
  if (!IsRangeType(type)) return ListRanges(value, arena);
  return RangeView(value).is_empty ? Ranges() : Ranges(arena.New<Value>(value), 1);
}

Ranges ReadRanges(const FunctionCall& call, const Value* arguments, size_t index) {
  return ConvertToRanges(call.argument_types[index].oid, arguments[index], call.arena);
}

// The smallest range that contains all of them.
RangeView GetExtent(Ranges ranges) {
  if (ranges.empty()) return RangeView(MakeEmptyRange());
  RangeView extent(ranges.front());
  extent.upper = RangeView(ranges.back()).upper;
  return extent;
}

// The ranges that overlap the values from `lower` to `upper`.
Ranges FindOverlapping(Ranges ranges, const RangeBound& lower, const RangeBound& upper) {
  return {std::ranges::partition_point(ranges,
                                       [&](Value value) {
                                         const RangeView range(value);
                                         return range.CompareBounds(range.upper, lower) < 0;
                                       }),
          std::ranges::partition_point(ranges, [&](Value value) {
            const RangeView range(value);
            return range.CompareBounds(range.lower, upper) <= 0;
          })};
}

// The parts of `left` that are inside `right`, or those that are outside it.
Ranges SplitRanges(const FunctionCall& call, Ranges left, Ranges right, bool keeps_inside) {
  ValueList parts;
  for (const Value value : left) {
    call.context.CheckInterrupts();
    const RangeView range(value);
    const auto add_part = [&](RangeBound lower, RangeBound upper) {
      if (range.CompareBounds(range.lower, lower) >= 0) lower = range.lower;
      if (range.CompareBounds(range.upper, upper) <= 0) upper = range.upper;
      if (range.CompareBounds(lower, upper) <= 0)
        parts.Append(MakeRange(FindRangeType(call.argument_types[0].oid)->oid, lower, upper, call.arena),
                     call.arena);
    };
    std::optional<RangeBound> gap_start = range.lower;
    for (const Value other_value : FindOverlapping(right, range.lower, range.upper)) {
      const RangeView other(other_value);
      if (keeps_inside) {
        add_part(other.lower, other.upper);
      } else if (gap_start && !other.lower.value.IsNull()) {
        add_part(*gap_start, other.lower.GetComplement());
      }
      gap_start = other.upper.value.IsNull() ? std::nullopt : std::optional(other.upper.GetComplement());
    }
    if (!keeps_inside && gap_start) add_part(*gap_start, range.upper);
  }
  return parts.GetValues();
}

template <bool kKeepsInside>
Value SplitMultirange(const FunctionCall& call, const Value* arguments) {
  return MakeMultirange(
      call.result_type.oid,
      SplitRanges(call, ReadRanges(call, arguments, 0), ReadRanges(call, arguments, 1), kKeepsInside),
      call.arena);
}

Value UniteArguments(const FunctionCall& call, const Value* arguments) {
  ValueList ranges;
  for (size_t index = 0; index < call.argument_types.size(); ++index) {
    if (arguments[index].IsNull()) {
      if (call.argument_types.size() == 1) return Value::Null();
      ThrowError(sqlstate::kNullValueNotAllowed, "multirange values cannot contain null members");
    }
    for (const Value range : ReadRanges(call, arguments, index)) ranges.Append(range, call.arena);
  }
  return MakeMultirange(call.result_type.oid, ranges.GetValues(), call.arena);
}

template <size_t kOuterIndex>
Value TestContainment(const FunctionCall& call, const Value* arguments) {
  return Value::FromBool(SplitRanges(call, ReadRanges(call, arguments, 1 - kOuterIndex),
                                     ReadRanges(call, arguments, kOuterIndex), /*keeps_inside=*/false)
                             .empty());
}

template <size_t kOuterIndex>
Value TestElement(const FunctionCall& call, const Value* arguments) {
  const RangeBound point{arguments[1 - kOuterIndex], /*is_inclusive=*/true};
  return Value::FromBool(!FindOverlapping(ReadRanges(call, arguments, kOuterIndex), point, point).empty());
}

Value TestOverlap(const FunctionCall& call, const Value* arguments) {
  return Value::FromBool(!SplitRanges(call, ReadRanges(call, arguments, 0), ReadRanges(call, arguments, 1),
                                      /*keeps_inside=*/true)
                              .empty());
}

// For two multiranges, and for a multirange and a range in either order.
constexpr std::array<Function, 3> DefinePredicate(std::string_view name, ScalarFunction function) {
  return {DefineScalar(name, {kAnyMultirange, kAnyMultirange}, kBool, function),
          DefineScalar(name, {kAnyMultirange, kAnyRange}, kBool, function),
          DefineScalar(name, {kAnyRange, kAnyMultirange}, kBool, function)};
}

template <typename Predicate>
constexpr auto DefineExtentPredicate(std::string_view name, Predicate /*predicate*/) {
  return DefinePredicate(name, [](const FunctionCall& call, const Value* arguments) {
    const RangeView left = GetExtent(ReadRanges(call, arguments, 0));
    const RangeView right = GetExtent(ReadRanges(call, arguments, 1));
    return Value::FromBool(!left.is_empty && !right.is_empty && Predicate()(left, right));
  });
}

template <typename Getter>
constexpr Function DefineExtentProperty(std::string_view name, Oid result_type, Getter /*getter*/) {
  return Define(name, {kAnyMultirange}, result_type, [](const FunctionCall& call, Value value) {
    return Getter()(GetExtent(ListRanges(value, call.arena)));
  });
}

Value MergeMultirange(const FunctionCall& call, Value multirange) {
  const RangeView extent = GetExtent(ListRanges(multirange, call.arena));
  return extent.is_empty ? MakeEmptyRange()
                         : MakeRange(call.result_type.oid, extent.lower, extent.upper, call.arena);
}

template <bool kIntersects>
struct RangeAccumulation {
  void Update(const FunctionCall& call, const Value* arguments) {
    inputs.Append(arguments[0].CopyTo(call.arena), call.arena);
  }
  Value Finalize(const FunctionCall& call) const {
    if (inputs.GetValues().empty()) return Value::Null();
    Ranges common = ReadRanges(call, inputs.GetValues().data(), 0);
    ValueList all;
    for (const Value input : inputs.GetValues()) {
      const Ranges ranges = ReadRanges(call, &input, 0);
      if (kIntersects) common = SplitRanges(call, common, ranges, /*keeps_inside=*/true);
      for (const Value range : kIntersects ? Ranges() : ranges) all.Append(range, call.arena);
    }
    if (IsRangeType(call.result_type.oid)) return common.empty() ? MakeEmptyRange() : common[0];
    return MakeMultirange(call.result_type.oid, kIntersects ? common : all.GetValues(), call.arena);
  }

  ValueList inputs;
};

constexpr std::array<Function, 2> DefineConstructors(std::string_view name, Oid range, Oid multirange) {
  return {DefineScalar(name, {}, multirange, UniteArguments),
          DefineScalar(name, {range}, multirange, UniteArguments).Variadic().NonStrict()};
}

constexpr auto kFunctions = JoinTables(
    DefineConstructors("int4multirange", kInt4Range, kInt4Multirange),
    DefineConstructors("nummultirange", kNumericRange, kNumericMultirange),
    DefineConstructors("tsmultirange", kTimestampRange, kTimestampMultirange),
    DefineConstructors("tstzmultirange", kTimestamptzRange, kTimestamptzMultirange),
    DefineConstructors("datemultirange", kDateRange, kDateMultirange),
    DefineConstructors("int8multirange", kInt8Range, kInt8Multirange),
    DefinePredicate("@>", TestContainment<0>), DefinePredicate("<@", TestContainment<1>),
    DefinePredicate("&&", TestOverlap),
    DefineExtentPredicate(
        "<<", [](const RangeView& left, const RangeView& right) { return IsRangeBefore(left, right); }),
    DefineExtentPredicate(
        ">>", [](const RangeView& later, const RangeView& earlier) { return IsRangeBefore(earlier, later); }),
    DefineExtentPredicate(
        "-|-", [](const RangeView& left, const RangeView& right) { return AreRangesAdjacent(left, right); }),
    DefineExtentPredicate("&<",
                          [](const RangeView& left, const RangeView& right) {
                            return left.CompareBounds(left.upper, right.upper) <= 0;
                          }),
    DefineExtentPredicate("&>",
                          [](const RangeView& left, const RangeView& right) {
                            return left.CompareBounds(left.lower, right.lower) >= 0;
                          }),
    std::to_array({
        DefineExtentProperty("lower", kAnyElement, [](const RangeView& range) { return range.lower.value; }),
        DefineExtentProperty("upper", kAnyElement, [](const RangeView& range) { return range.upper.value; }),
        DefineExtentProperty("isempty", kBool, [](const RangeView& range) { return range.is_empty; }),
        DefineExtentProperty("lower_inc", kBool,
                             [](const RangeView& range) { return range.lower.is_inclusive; }),
        DefineExtentProperty("upper_inc", kBool,
                             [](const RangeView& range) { return range.upper.is_inclusive; }),
        DefineExtentProperty(
            "lower_inf", kBool,
            [](const RangeView& range) { return !range.is_empty && range.lower.value.IsNull(); }),
        DefineExtentProperty(
            "upper_inf", kBool,
            [](const RangeView& range) { return !range.is_empty && range.upper.value.IsNull(); }),
        Define<MergeMultirange>("range_merge", {kAnyMultirange}, kAnyRange),
        DefineScalar("multirange", {kAnyRange}, kAnyMultirange, UniteArguments),
        DefineScalar("+", {kAnyMultirange, kAnyMultirange}, kAnyMultirange, UniteArguments),
        DefineScalar("*", {kAnyMultirange, kAnyMultirange}, kAnyMultirange, SplitMultirange<true>),
        DefineScalar("-", {kAnyMultirange, kAnyMultirange}, kAnyMultirange, SplitMultirange<false>),
        DefineScalar("@>", {kAnyMultirange, kAnyElement}, kBool, TestElement<0>),
        DefineScalar("<@", {kAnyElement, kAnyMultirange}, kBool, TestElement<1>),
        DefineSet("unnest", {kAnyMultirange}, kAnyRange,
                  [](const FunctionCall& call, const Value* arguments) {
                    return MakeListGenerator(call.arena, ReadRanges(call, arguments, 0));
                  }),
        DefineAggregate("range_agg", {kAnyRange}, kAnyMultirange, kAggregate<RangeAccumulation<false>>),
        DefineAggregate("range_agg", {kAnyMultirange}, kAnyMultirange, kAggregate<RangeAccumulation<false>>),
        DefineAggregate("range_intersect_agg", {kAnyRange}, kAnyRange, kAggregate<RangeAccumulation<true>>),
        DefineAggregate("range_intersect_agg", {kAnyMultirange}, kAnyMultirange,
                        kAggregate<RangeAccumulation<true>>),
    }));

}  // namespace

std::span<const Function> GetMultirangeFunctions() { return kFunctions; }

}  // namespace tusker::sql
