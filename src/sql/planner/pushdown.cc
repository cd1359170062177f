#include "sql/planner/pushdown.h"

#include <algorithm>
#include <array>

#include "sql/expression/expression_compiler.h"
#include "sql/planner/expression_analysis.h"
#include "sql/planner/from_planner.h"
#include "sql/planner/simplifier.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxDerivedArmCount = 1000;

// A derived condition is evaluated twice, and on rows that the OR would not have evaluated it on.
bool CanDerive(BoundExpression* term) { return CountRowCalls(*term) == 0 && !IsVolatile(*term); }

// Null if an arm says nothing about `columns` alone.
BoundExpression* RestrictArms(PlanningContext& context, const std::vector<ExpressionList>& arms,
                              const ColumnSet& columns) {
  ExpressionList restricted_arms;
  for (const ExpressionList& terms : arms) {
    ExpressionList local_terms;
    std::copy_if(terms.begin(), terms.end(), std::back_inserter(local_terms),
                 [&](const BoundExpression* term) {
                   return columns.IsUsedBy(*term) && columns.ContainsColumnsOf(*term);
                 });
    if (local_terms.empty()) return nullptr;
    restricted_arms.push_back(MakeConjunction(context.arena, local_terms));
  }
  return Simplify(context, MakeExpression(context.arena, ExpressionKind::kOr, oid::kBool, restricted_arms));
}

// OFFSET plus LIMIT. Each is capped so that the sum cannot overflow, and the cap also stands for NULL.
BoundExpression* MakeTotalRowCount(PlanningContext& context, const BoundQuery& query) {
  if (query.offset == nullptr) return query.limit;
  BoundExpression* cap = MakeConstant(context.arena, oid::kInt8, Value::FromInteger(INT64_MAX / 2));
  const auto apply_cap = [&](BoundExpression* count) {
    return MakeExpression(context.arena, ExpressionKind::kLeast, oid::kInt8, std::array{count, cap});
  };
  return context.MakeOperatorCall("+", apply_cap(query.offset), apply_cap(query.limit));
}

}  // namespace

void DeriveConditionsFromDisjunctions(PlanningContext& context, JoinGroup& group) {
  if (group.items.size() < 2) return;
  ExpressionList derived;
  for (const BoundExpression* conjunct : group.conjuncts) {
    const auto is_used = [&](const JoinItem& item) { return item.columns.IsUsedBy(*conjunct); };
    if (conjunct->kind != ExpressionKind::kOr || conjunct->arguments.size() > kMaxDerivedArmCount ||
        std::count_if(group.items.begin(), group.items.end(), is_used) < 2)
      continue;
    std::vector<ExpressionList> arms;
    for (BoundExpression* arm : conjunct->arguments) {
      SplitConjuncts(arm, arms.emplace_back());
      std::erase_if(arms.back(), [](BoundExpression* term) { return !CanDerive(term); });
    }
    for (BoundExpression* term : ExpressionList(arms[0])) {
      const auto is_same = [&](const BoundExpression* other) { return IsSameExpression(*term, *other); };
      const auto contains_term = [&](const ExpressionList& terms) {
        return std::any_of(terms.begin(), terms.end(), is_same);
      };
      if (!std::all_of(arms.begin(), arms.end(), contains_term)) continue;
      derived.push_back(term);
      for (ExpressionList& terms : arms) std::erase_if(terms, is_same);
    }
    for (const JoinItem& item : group.items) {
      if (item.type == JoinType::kInner) SplitConjuncts(RestrictArms(context, arms, item.columns), derived);
    }
  }
  group.conjuncts.insert(group.conjuncts.end(), derived.begin(), derived.end());
}

void ReduceFullJoins(BoundQuery& query) {
  if (query.where == nullptr) return;
  const auto is_required = [&](BoundFrom* side) {
    ColumnSet columns;
    VisitFromItems(side,
                   [&](const BoundFrom& item) { columns.AddRange(item.first_column, item.column_count); });
    return RejectsNulls(*query.where, columns);
  };
  VisitFromItems(query.from, [&](BoundFrom& item) {
    if (item.kind != FromKind::kJoin || item.join_kind != JoinKind::kFull) return;
    if (is_required(item.left)) {
      item.join_kind = JoinKind::kLeft;
    } else if (is_required(item.right)) {
      item.join_kind = JoinKind::kRight;
    }
  });
}

void LimitByRowNumber(PlanningContext& context, const JoinItem& item, BoundExpression* condition) {
  BoundQuery* query = FindInlinedQuery(*item.subquery);
  // Otherwise the subquery's rows are not those of the window, in its order.
  if (query == nullptr || query->windows.size() != 1 || !query->windows[0].partition_by.empty() ||
      !query->order_by.empty() || query->is_distinct || !query->set_calls.empty() || query->limit != nullptr)
    return;
  const std::optional<ColumnComparison> bound = MatchComparison(condition, item.columns);
  if (!bound || bound->subject->kind != ExpressionKind::kColumn || !IsRowIndependent(*bound->operand) ||
      !(IsUpperBound(bound->comparison) || bound->comparison == Comparison::kEqual))
    return;
  const BoundExpression& output =
      *query->outputs[bound->subject->index - item.subquery->first_column].expression;
  for (const BoundWindowCall& call : query->windows[0].calls) {
    if (call.kind != WindowFunctionKind::kRowNumber || output.kind != ExpressionKind::kColumn ||
        output.index != call.column)
      continue;
    query->limit = MakeExpression(
        context.arena, ExpressionKind::kGreatest, oid::kInt8,
        std::array{bound->operand, MakeConstant(context.arena, oid::kInt8, Value::FromInteger(0))});
  }
}

void PushLimit(PlanningContext& context, const BoundQuery& query, const BoundFrom& item) {
  const auto can_repeat = [](const BoundExpression* count) {
    return count == nullptr || IsRowIndependent(*count);
  };
  if (query.limit == nullptr || query.with_ties || !can_repeat(query.limit) || !can_repeat(query.offset))
    return;
  if (query.is_grouped || !query.windows.empty() || !query.set_calls.empty() || query.is_distinct ||
      query.distinct_on_count > 0)
    return;
  if (item.kind == FromKind::kSetOperation && (item.set_operator != SetOperator::kUnion || !item.is_all))
    return;
  std::vector<BoundOutputKey> order;
  for (const BoundOutputKey& key : query.order_by) {
    const BoundExpression* column = StripCasts(Simplify(context, query.outputs[key.output_index].expression));
    if (column->kind != ExpressionKind::kColumn || column->index - item.first_column >= item.column_count)
      return;
    order.push_back({column->index - item.first_column, key.is_descending, key.nulls_first});
  }
  for (BoundQuery* nested : {FindInlinedQuery(item), item.left_query, item.right_query}) {
    if (nested == nullptr || nested->limit != nullptr || nested->offset != nullptr) continue;
    if (!order.empty()) {
      if (!nested->order_by.empty() || nested->has_row_locks || IsVolatile(*nested)) continue;
      nested->order_by = context.CopyArray(order);
    }
    nested->limit = MakeTotalRowCount(context, query);
  }
}

}  // namespace tusker::sql
