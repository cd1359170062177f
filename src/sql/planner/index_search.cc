#include "sql/planner/index_search.h"

#include "sql/planner/expression_analysis.h"
#include "sql/planner/index_matching.h"
#include "sql/types/array.h"

namespace tusker::sql {

std::optional<IndexSearch> MatchIndexSearch(PlanningContext& context, const TableSource& table,
                                            const IndexSource& index, BoundExpression* conjunct) {
  const bool is_list =
      conjunct->kind == ExpressionKind::kInList || conjunct->kind == ExpressionKind::kAnyArray;
  if ((!is_list && (conjunct->kind != ExpressionKind::kFunction || conjunct->arguments.size() != 2)) ||
      IsVolatile(*conjunct))
    return std::nullopt;
  const auto uses_table = [&](const BoundExpression* each) { return table.columns.IsUsedBy(*each); };
  const bool is_commuted = !is_list && !uses_table(conjunct->arguments[0]);
  BoundExpression* subject = StripCasts(conjunct->arguments[is_commuted ? 1 : 0]);
  const auto operands = is_commuted ? conjunct->arguments.first(1) : conjunct->arguments.subspan(1);
  if (!uses_table(subject) || std::ranges::any_of(operands, uses_table)) return std::nullopt;
  for (size_t position = 0; position < index.index->keys.size(); ++position) {
    const TermSource source = TermSource::ForKey(*index.index, position);
    if (IsSearchOperator(source.kind, *conjunct->function, is_commuted) &&
        MatchesIndexExpression(context, subject, index.parts[position].expression)) {
      return IndexSearch{source, is_commuted, conjunct->kind == ExpressionKind::kAnyArray, conjunct->function,
                         context.MakeExpressions(operands)};
    }
  }
  return std::nullopt;
}

TermQuery EvaluateSearches(std::span<const IndexSearch> searches, EvaluationState state,
                           memory::Accountant& accountant, memory::Reservation& reservation) {
  memory::Arena arena(accountant, memory::Consumer::kOperators);
  state.arena = &arena;
  std::vector<TermQuery> conjuncts;
  for (const IndexSearch& search : searches) {
    std::vector<TermQuery> arms;
    for (const PlanExpression& operand : search.operands) {
      Value value = operand.compiled->Evaluate(state);
      for (const Value each : search.has_array_operand && !value.IsNull()
                                  ? ArrayView(value).GetElements(arena)
                                  : std::span(&value, 1)) {
        if (each.IsNull() || (!arms.empty() && arms.back().MatchesAll())) continue;
        TermQuery arm = MakeTermQuery(search.source, *search.function, search.is_commuted, each,
                                      state.functions, reservation);
        if (!arm.MatchesNone()) arms.push_back(std::move(arm));
      }
    }
    conjuncts.push_back(TermQuery::MakeOr(std::move(arms)));
  }
  return TermQuery::MakeAnd(std::move(conjuncts));
}

}  // namespace tusker::sql
