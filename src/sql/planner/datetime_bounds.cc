#include "sql/planner/datetime_bounds.h"

#include "sql/planner/expression_analysis.h"
#include "sql/types/datetime.h"

namespace tusker::sql {
namespace {

// The lowest (kSign -1) or highest (kSign 1) date or timestamp that can be cast to the argument. Around a
// change of the zone's offset the cast is not monotonic, so this takes the extreme of the offsets nearby.
template <int kSign>
Value ComputeLocalBound(const FunctionCall& call, const Value* arguments) {
  int64_t bound_us = arguments[0].GetInteger();
  const bool is_date = call.result_type.oid == oid::kDate;
  if (!IsFiniteTimestamp(bound_us)) {
    return is_date ? Value::FromInteger(bound_us < 0 ? INT32_MIN : INT32_MAX) : arguments[0];
  }
  if (call.argument_types[0].oid == oid::kTimestamptz) {
    const TimeZone zone = call.context.GetTimeZone();
    int64_t signed_offset_seconds = INT32_MIN;
    for (const int64_t distance_us : {-2 * kUsPerDay, int64_t{0}, 2 * kUsPerDay}) {
      signed_offset_seconds = std::max<int64_t>(signed_offset_seconds,
                                                kSign * zone.GetOffsetSecondsAtUtc(bound_us + distance_us));
    }
    bound_us += kSign * signed_offset_seconds * kUsPerSecond;
  }
  return Value::FromInteger(is_date ? bound_us / kUsPerDay - (bound_us % kUsPerDay < 0 ? 1 : 0) : bound_us);
}

constexpr Function kLowerBound =
    DefineScalar("local_lower_bound", {oid::kAny}, oid::kAny, ComputeLocalBound<-1>).Stable();
constexpr Function kUpperBound =
    DefineScalar("local_upper_bound", {oid::kAny}, oid::kAny, ComputeLocalBound<1>).Stable();

bool IsIndexKey(const TableSource& table, const BoundExpression& column) {
  return std::any_of(table.indexes.begin(), table.indexes.end(), [&](const IndexSource& index) {
    return std::any_of(index.parts.begin(), index.parts.end(), [&](const IndexSource::Part& part) {
      return IsSameExpression(*part.expression, column);
    });
  });
}

}  // namespace

void AppendDatetimeBounds(PlanningContext& context, const TableSource& table, BoundExpression* conjunct,
                          ExpressionList& conjuncts) {
  const std::optional<ColumnComparison> match = MatchComparison(conjunct, table.columns);
  if (!match || match->subject->kind != ExpressionKind::kCast || match->subject->type.typmod >= 0) return;
  BoundExpression* column = match->subject->arguments[0];
  const Oid source = column->type.oid;
  const Oid target = match->subject->type.oid;
  const bool is_widening =
      (source == oid::kDate && target == oid::kTimestamp) ||
      ((source == oid::kDate || source == oid::kTimestamp) && target == oid::kTimestamptz);
  if (!is_widening || !IsIndexKey(table, *column)) return;
  const auto append_bound = [&](std::string_view name, const Function& bound) {
    conjuncts.push_back(
        context.MakeOperatorCall(name, column, context.MakeCall(&bound, source, {match->operand})));
  };
  const Comparison comparison = match->comparison;
  if (comparison == Comparison::kNotEqual) return;
  if (comparison != Comparison::kLess && comparison != Comparison::kLessOrEqual)
    append_bound(">=", kLowerBound);
  if (comparison != Comparison::kGreater && comparison != Comparison::kGreaterOrEqual)
    append_bound("<=", kUpperBound);
}

}  // namespace tusker::sql
