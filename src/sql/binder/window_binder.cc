#include "sql/binder/window_binder.h"

#include "io/fiber.h"
#include "sql/binder/collation.h"
#include "sql/binder/statement_binder.h"

namespace tusker::sql {
namespace {

WindowFunctionKind GetWindowFunctionKind(const Function& function) {
  // In the order of WindowFunctionKind, after kAggregate.
  static constexpr std::string_view kNames[] = {"row_number",  "rank",       "dense_rank", "percent_rank",
                                                "cume_dist",   "ntile",      "lag",        "lead",
                                                "first_value", "last_value", "nth_value"};
  if (function.kind == FunctionKind::kAggregate) return WindowFunctionKind::kAggregate;
  const auto* name = std::find(std::begin(kNames), std::end(kNames), function.name);
  TUSKER_CHECK(name != std::end(kNames));
  return static_cast<WindowFunctionKind>(name - kNames + 1);
}

// The type to which RANGE converts an offset from a sort key of type `key`, or kInvalid.
Oid GetRangeOffsetType(Oid key) {
  if (IsIntegerType(key)) return oid::kInt8;
  if (key == oid::kNumeric) return oid::kNumeric;
  if (key == oid::kFloat4 || key == oid::kFloat8) return oid::kFloat8;
  const bool is_temporal =
      key == oid::kDate || key == oid::kTimestamp || key == oid::kTimestamptz || key == oid::kInterval;
  return is_temporal ? oid::kInterval : oid::kInvalid;
}

}  // namespace

// Replaces references to the first `visible_window_count` windows of the WINDOW clause by their contents.
ast::Window WindowBinder::ExpandWindow(const ast::Window& syntax, size_t visible_window_count) {
  const std::span<const ast::Window> windows = scope_->named_windows;
  const bool is_definition = visible_window_count < windows.size();
  const bool is_plain_reference = !is_definition && !syntax.name.empty();
  const std::string_view name = is_plain_reference ? syntax.name : syntax.base_name;
  if (name.empty()) return syntax;
  size_t index = 0;
  while (index < visible_window_count && windows[index].name != name) ++index;
  if (index == visible_window_count) {
    ThrowAt(syntax.location, sqlstate::kUndefinedObject, "window \"{}\" does not exist", name);
  }
  io::CheckStackDepth();
  const ast::Window base = ExpandWindow(windows[index], index);
  if (is_plain_reference) return base;
  if (!syntax.partition_by.empty() || (!syntax.order_by.empty() && !base.order_by.empty())) {
    ThrowAt(syntax.location, sqlstate::kWindowingError, "cannot override {} clause of window \"{}\"",
            syntax.partition_by.empty() ? "ORDER BY" : "PARTITION BY", name);
  }
  if (base.has_frame) {
    ThrowAt(syntax.location, sqlstate::kWindowingError,
            "cannot copy window \"{}\" because it has a frame clause", name);
  }
  ast::Window window = syntax;
  window.partition_by = base.partition_by;
  if (window.order_by.empty()) window.order_by = base.order_by;
  return window;
}

BoundFrameEdge WindowBinder::BindFrameEdge(const ast::FrameEdge& syntax, BoundWindow& window) {
  BoundFrameEdge edge{syntax.kind};
  if (syntax.offset == nullptr) return edge;
  const int location = syntax.offset->location;
  BoundExpression* offset = binder_.expressions.BindIn(Clause::kWindowFrame, *syntax.offset);
  if (window.frame_mode != FrameMode::kRange) {
    edge.offset =
        binder_.types.ConvertToCount(offset, window.frame_mode == FrameMode::kRows ? "ROWS" : "GROUPS");
    return edge;
  }
  if (window.order_by.size() != 1) {
    ThrowAt(location, sqlstate::kWindowingError,
            "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  }
  BoundSortKey& key = window.order_by[0];
  const Oid offset_type = GetRangeOffsetType(key.expression->type.oid);
  if (offset_type != oid::kInvalid)
    edge.offset = binder_.types.TryConvert(offset, offset_type, CastContext::kImplicit);
  if (edge.offset == nullptr) {
    ThrowAt(location, sqlstate::kFeatureNotSupported,
            "RANGE with offset PRECEDING/FOLLOWING is not supported for column type {} and offset type {}",
            GetTypeName(key.expression->type.oid), GetTypeName(offset->type.oid));
  }
  if (UsesColumn(*edge.offset, *scope_)) {
    ThrowAt(location, sqlstate::kInvalidColumnReference, "argument of RANGE must not contain variables");
  }
  if (ContainsExpression(*edge.offset,
                         [](const BoundExpression& node) { return node.subquery != nullptr; })) {
    ThrowNotSupported("a subquery in the offset of RANGE");
  }
  // In numeric, the limit of an integer key cannot overflow.
  if (key.expression->type.oid == oid::kInt8)
    key.expression = binder_.types.Convert(key.expression, oid::kNumeric);
  const bool subtracts = (syntax.kind == FrameEdgeKind::kPreceding) != key.is_descending;
  edge.range_limit =
      binder_.operators.MakeOperator(subtracts ? "-" : "+", key.expression, edge.offset, location);
  const Oid limit_type = edge.range_limit->type.oid;
  key.expression = binder_.types.Convert(key.expression, limit_type);
  edge.range_less = binder_.operators.FindOperator("<", limit_type, limit_type, location).function;
  edge.range_greater = binder_.operators.FindOperator(">", limit_type, limit_type, location).function;
  return edge;
}

BoundWindow WindowBinder::BindWindow(const ast::Window& syntax) {
  const ScopedAssignment clause(scope_->clause, Clause::kWindowDefinition);
  BoundWindow window;
  window.order_by = binder_.calls.BindSortKeys(syntax.order_by);
  window.partition_by = CopyArray(binder_.expressions.BindAll(syntax.partition_by));
  for (BoundExpression*& key : window.partition_by)
    binder_.types.CheckComparable(*(key = binder_.types.ResolveUnknown(key)), "equality");
  if (syntax.frame_mode == FrameMode::kGroups && window.order_by.empty()) {
    ThrowAt(syntax.location, sqlstate::kWindowingError, "GROUPS mode requires an ORDER BY clause");
  }
  window.frame_mode = syntax.frame_mode;
  window.frame_exclusion = syntax.frame_exclusion;
  const BoundSortKey first_key = window.order_by.empty() ? BoundSortKey() : window.order_by[0];
  window.frame_start = BindFrameEdge(syntax.frame_start, window);
  // Each edge with a RANGE offset converts the key in the same way, starting from its own type.
  if (syntax.frame_end.offset != nullptr && !window.order_by.empty()) window.order_by[0] = first_key;
  window.frame_end = BindFrameEdge(syntax.frame_end, window);
  return window;
}

BoundExpression* WindowBinder::BindWindowCall(const ast::Expression& syntax, const ResolvedCall& call) {
  const ast::CallOptions& options = *syntax.call;
  const Function& function = *call.resolved.function;
  if (options.is_distinct) ThrowNotSupported("DISTINCT in a window function");
  if (!options.order_by.empty()) ThrowNotSupported("aggregate ORDER BY in a window function");
  BoundWindowCall bound{.kind = GetWindowFunctionKind(function), .arguments = CopyArray(call.arguments)};
  if (bound.kind == WindowFunctionKind::kAggregate) bound.aggregate = &function;
  if (options.filter != nullptr && bound.aggregate == nullptr)
    ThrowNotSupported("FILTER on a non-aggregate window function");
  bound.filter = binder_.expressions.BindCondition(Clause::kFilter, options.filter, "FILTER");
  for (const BoundExpression* argument : bound.arguments) {
    if (UsesColumn(*argument, *scope_, ColumnRole::kWindow)) {
      ThrowAt(argument->location, sqlstate::kWindowingError, "window function calls cannot be nested");
    }
    binder_.expressions.RejectSetCalls(*argument, "window function calls");
  }
  if (const ClauseRules& rules = GetRules(*scope_); !rules.allows_windows) {
    ThrowAt(syntax.location, sqlstate::kWindowingError, "window functions are not allowed in {}", rules.name);
  }

  const BoundWindow window = BindWindow(ExpandWindow(*options.over, scope_->named_windows.size()));
  const auto is_same_edge = [&](const BoundFrameEdge& left, const BoundFrameEdge& right) {
    return left.kind == right.kind && IsEquivalent(left.offset, right.offset);
  };
  std::vector<PendingWindow>& windows = scope_->windows;
  auto pending = std::find_if(windows.begin(), windows.end(), [&](const PendingWindow& candidate) {
    const BoundWindow& other = candidate.window;
    return other.frame_mode == window.frame_mode && other.frame_exclusion == window.frame_exclusion &&
           IsEquivalent(other.partition_by, window.partition_by) &&
           IsEquivalent(other.order_by, window.order_by) &&
           is_same_edge(other.frame_start, window.frame_start) &&
           is_same_edge(other.frame_end, window.frame_end);
  });
  if (pending == windows.end()) pending = windows.insert(windows.end(), {window, {}});
  for (const BoundWindowCall& other : pending->calls) {
    if (other.kind == bound.kind && other.aggregate == bound.aggregate &&
        IsEquivalent(other.filter, bound.filter) && IsEquivalent(other.arguments, bound.arguments)) {
      return MakeReference(other.column, syntax.location);
    }
  }
  bound.column = AddColumn(function.name, call.resolved.result_type, ColumnRole::kWindow);
  statement_.columns[bound.column].has_ascii_collation = HasAsciiCollation(statement_, bound.arguments);
  pending->calls.push_back(bound);
  return MakeReference(bound.column, syntax.location);
}

}  // namespace tusker::sql
