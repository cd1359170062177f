#include "sql/planner/range_measurement.h"

#include <algorithm>

#include "sql/catalog/catalog.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/key_ranges.h"
#include "transaction/engine.h"

namespace tusker::sql {
namespace {

// Bounds the planning time of a long OR.
constexpr size_t kMaxMeasurementsPerTable = 32;
// Of a longer list, these first ranges stand for the others.
constexpr int kMaxMeasuredRangeCount = 6;

double CountEntries(Catalog& catalog, transaction::TreeId tree, const KeyAccess& access,
                    EvaluationState state) {
  KeyRanges ranges(access, state, catalog.GetAccountant());
  ranges.Open();
  double entry_count = 0;
  int measured_count = 0;
  for (; measured_count < kMaxMeasuredRangeCount && ranges.Next(); ++measured_count) {
    entry_count += access.is_point
                       ? 1
                       : catalog.GetEngine().EstimateEntryCount(tree, {ranges.GetLower(), ranges.GetUpper()});
  }
  return measured_count == 0 ? 0 : std::max(entry_count, 1.0) * ranges.GetRangeCount() / measured_count;
}

}  // namespace

KeyAccess MakeKeyAccess(PlanningContext& context, const AccessPath& path) {
  KeyAccess access{.is_backward = path.is_backward, .is_point = path.is_point, .is_by_ctid = path.is_by_ctid};
  std::vector<KeyColumn> key_parts;
  for (const IndexSource::Part& part : path.index->parts) {
    key_parts.push_back(
        {part.expression->kind == ExpressionKind::kColumn ? part.expression->index : kNoColumn,
         GetRepresentation(part.expression->type.oid), part.order});
  }
  access.key_parts = context.CopyArray(key_parts);
  access.conditions = context.arena.NewArray<KeyCondition>(path.conditions.size());
  for (size_t index = 0; index < path.conditions.size(); ++index) {
    access.conditions[index] = {path.conditions[index].match,
                                context.MakeExpressions(path.conditions[index].values)};
  }
  access.bounds = context.CopyArray(path.bounds);
  // Each access compiles its expressions in place, so none may share them with the path.
  for (KeyBound& bound : access.bounds) {
    bound.arms = context.CopyArray(std::vector(bound.arms.begin(), bound.arms.end()));
    for (KeyBoundArm& arm : bound.arms)
      arm.prefix = context.CopyArray(std::vector(arm.prefix.begin(), arm.prefix.end()));
  }
  return access;
}

std::optional<double> MeasureRanges(PlanningContext& context, const AccessPath& path) {
  const TableSource& table = *path.table;
  if (table.row_count < cost::kMinMeasuredRowCount || path.is_by_ctid ||
      (path.index_conjuncts.empty() && path.index->predicate.empty()))
    return std::nullopt;
  for (const MeasuredRange& range : table.measured_ranges) {
    if (range.index == path.index &&
        std::equal(range.conjuncts.begin(), range.conjuncts.end(), path.index_conjuncts.begin(),
                   path.index_conjuncts.end(),
                   [](const auto* left, const auto* right) { return IsSameExpression(*left, *right); }))
      return range.entry_count;
  }
  const auto is_local = [&](const BoundExpression* conjunct) {
    return table.columns.ContainsColumnsOf(*conjunct);
  };
  if (table.measured_ranges.size() == kMaxMeasurementsPerTable ||
      !std::all_of(path.index_conjuncts.begin(), path.index_conjuncts.end(), is_local))
    return std::nullopt;

  auto* access = context.arena.New<KeyAccess>(MakeKeyAccess(context, path));
  bool is_known = true;
  access->VisitExpressions([&](PlanExpression& value) {
    is_known = is_known && context.IsKnown(*value.bound);
    if (is_known) value.compiled = CompileExpression(*value.bound, context.arena);
  });
  if (!is_known) return std::nullopt;
  const Index* index = path.index->index;
  const auto measure = [&catalog = context.catalog, index, access,
                        row_count = table.row_count](EvaluationState& state) {
    return std::min(CountEntries(catalog, index->tree_id, *access, state), row_count);
  };
  const double entry_count = context.MeasureCount({measure, table.from, index});
  table.measured_ranges.push_back({path.index, path.index_conjuncts, entry_count});
  return entry_count;
}

}  // namespace tusker::sql
