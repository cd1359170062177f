#include "sql/planner/planning_context.h"

#include "sql/catalog/estimates.h"
#include "sql/catalog/outdated_indexes.h"
#include "sql/catalog/table_access.h"
#include "sql/expression/expression_compiler.h"
#include "sql/functions/resolve.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/expression_analysis.h"
#include "sql/planner/simplifier.h"
#include "sql/table/key_codec.h"

namespace tusker::sql {
namespace {

double GetTableRowCount(PlanningContext& context, const Table& table) {
  for (const auto& [known_table, row_count] : context.table_sizes) {
    if (known_table == &table) return row_count;
  }
  const double row_count =
      std::max(EstimateTableSize(context.catalog, table).row_count, cost::kMinTableRowCount);
  context.table_sizes.emplace_back(&table, row_count);
  return row_count;
}

IndexSource MakeIndexSource(PlanningContext& context, const BoundFrom& from, const Index& index) {
  IndexSource source{&index};
  const auto add_keys = [&](const Index& keyed_index, bool is_part_of_key) {
    for (const IndexKey& key : keyed_index.keys) {
      const ColumnId column = from.first_column + key.column_index;
      if (key.column_index >= 0 && IsKeyDecodable(GetRepresentation(key.type_oid))) {
        source.stored_columns.Add(column);
      }
      if (!is_part_of_key) continue;
      source.parts.push_back({key.column_index >= 0 ? context.MakeColumnReference(column)
                                                    : context.BindIndexExpression(from, key.expression,
                                                                                  ExpressionUsage::kIndexKey),
                              GetKeyOrder(key)});
    }
  };
  add_keys(index, true);
  if (const Index* primary_index = from.table->GetPrimaryIndex();
      primary_index != nullptr && !index.is_primary) {
    add_keys(*primary_index, !index.is_unique);
  }
  for (const int column_index : index.included_columns)
    source.stored_columns.Add(from.first_column + column_index);
  if (!index.predicate.empty()) {
    SplitConjuncts(context.BindIndexExpression(from, index.predicate, ExpressionUsage::kIndexPredicate),
                   source.predicate);
  }
  return source;
}

}  // namespace

BoundExpression* PlanningContext::BindIndexExpression(const BoundFrom& from, std::string_view text,
                                                      ExpressionUsage usage) {
  // Binding marks columns as referenced, which would hide that an index covers the query.
  std::vector<bool> was_referenced(from.column_count);
  for (uint32_t index = 0; index < from.column_count; ++index) {
    was_referenced[index] = statement.columns[from.first_column + index].is_referenced;
  }
  BoundExpression* expression =
      BindExpression(text, {.usage = usage, .table = from.table, .first_column = from.first_column},
                     bind_context, statement);
  for (uint32_t index = 0; index < from.column_count; ++index) {
    statement.columns[from.first_column + index].is_referenced = was_referenced[index];
  }
  return Simplify(*this, expression);
}

const TableSource& PlanningContext::GetTableSource(const BoundFrom& from) {
  if (const auto known = table_sources.find(&from); known != table_sources.end()) return *known->second;
  const Table& table = *from.table;
  auto source = std::make_unique<TableSource>();
  source->from = &from;
  source->row_count = GetTableRowCount(*this, table);
  source->statistics = statement.catalog->FindStatistics(table.oid);
  for (const auto& statistics : options.statistics) {
    if (statistics->table_oid != table.oid) continue;
    source->statistics = statistics.get();
    source->has_automatic_statistics = true;
  }
  source->key_column =
      from.key_column.has_value() ? *from.key_column : statement.AddColumn("key", oid::kBytea);
  if (from.key_column.has_value()) source->columns.Add(*from.key_column);
  if (from.version_column.has_value()) source->columns.Add(*from.version_column);
  SplitConjuncts(Simplify(*this, from.condition), source->policy_conjuncts);
  source->columns.AddRange(from.first_column, from.column_count);
  if (table.GetPrimaryIndex() == nullptr) source->indexes.emplace_back();
  for (const Index& index : table.indexes) {
    if (index.is_primary || (index.is_valid && !IsIndexOutdated(*statement.catalog, index) &&
                             (options.reader == nullptr || CanReadIndex(*options.reader, index)))) {
      source->indexes.push_back(MakeIndexSource(*this, from, index));
    }
  }
  return *(table_sources[&from] = std::move(source));
}

const TableSource* PlanningContext::FindOrigin(ColumnId column, size_t& column_index) const {
  for (auto origin = column_origins.find(column); origin != column_origins.end();
       origin = column_origins.find(column)) {
    column = origin->second;
  }
  const auto source = table_sources.find(statement.columns[column].from);
  if (source == table_sources.end() || column - source->first->first_column >= source->first->column_count)
    return nullptr;
  column_index = column - source->first->first_column;
  return source->second.get();
}

bool PlanningContext::TestParameters(const BoundExpression& input,
                                     std::function<bool(EvaluationState&)> test) {
  ParameterGuard guard{std::move(test)};
  const bool outcome = guard.expected_outcome = guard.Evaluate(sample);
  // A cast that was not folded may depend on the session's settings.
  const auto may_vary = [](const BoundExpression& node) {
    return node.kind == ExpressionKind::kParameter || node.kind == ExpressionKind::kCast;
  };
  if (ContainsExpression(input, may_vary)) guards.push_back(std::move(guard));
  return outcome;
}

double PlanningContext::MeasureCount(CountEstimate estimate) {
  const double count = estimate.planned_count = estimate.Evaluate(sample);
  count_estimates.push_back(std::move(estimate));
  return count;
}

BoundExpression* PlanningContext::MakeCall(const Function* function, Type type,
                                           std::initializer_list<BoundExpression*> arguments) {
  BoundExpression* call =
      MakeExpression(arena, ExpressionKind::kFunction, type, {arguments.begin(), arguments.size()});
  call->function = function;
  return call;
}

BoundExpression* PlanningContext::MakeOperatorCall(std::string_view name, BoundExpression* left,
                                                   BoundExpression* right) {
  const ResolvedFunction resolved = ResolveOperator(name, left->type.oid, right->type.oid);
  return MakeCall(resolved.function, resolved.result_type, {left, right});
}

BoundExpression* PlanningContext::MakeCondition(ExpressionList conjuncts) {
  // Applications rely on this order, which is PostgreSQL's too: in `value::int > 5 AND kind = 'number'` the
  // test of `kind` guards the cast.
  std::vector<std::pair<double, BoundExpression*>> ranked;
  for (BoundExpression* conjunct : conjuncts) {
    const bool is_last = ContainsExpression(*conjunct, IsSubquery) || IsVolatile(*conjunct);
    ranked.emplace_back(is_last ? std::numeric_limits<double>::max() : CountRowCalls(*conjunct), conjunct);
  }
  std::stable_sort(ranked.begin(), ranked.end(),
                   [](const auto& left, const auto& right) { return left.first < right.first; });
  for (size_t index = 0; index < ranked.size(); ++index) conjuncts[index] = ranked[index].second;
  return MakeConjunction(arena, conjuncts);
}

BoundExpression* PlanningContext::GuardWithPolicies(const TableSource& table, BoundExpression* condition) {
  if (table.policy_conjuncts.empty()) return condition;
  BoundExpression* policies = MakeConjunction(arena, table.policy_conjuncts);
  // AND would go on to `condition` after a NULL.
  return MakeConjunction(
      arena,
      std::array{MakeExpression(arena, ExpressionKind::kIsTrue, oid::kBool, {&policies, 1}), condition});
}

std::span<PlanExpression> PlanningContext::MakeExpressions(std::span<BoundExpression* const> expressions) {
  const std::span<PlanExpression> result = arena.NewArray<PlanExpression>(expressions.size());
  for (size_t index = 0; index < result.size(); ++index) result[index].bound = expressions[index];
  return result;
}

std::span<const Type> PlanningContext::GetTypes(std::span<const PlanExpression> expressions) {
  const std::span<Type> types = arena.NewArray<Type>(expressions.size());
  for (size_t index = 0; index < types.size(); ++index) types[index] = expressions[index].bound->type;
  return types;
}

}  // namespace tusker::sql
