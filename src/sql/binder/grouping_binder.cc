#include "sql/binder/grouping_binder.h"

#include "io/fiber.h"
#include "sql/binder/collation.h"
#include "sql/binder/statement_binder.h"

namespace tusker::sql {

// A set-returning function that is grouped by runs before the grouping, as a lateral item of FROM.
void GroupingBinder::MoveSetCallToFrom(BoundQuery& query) {
  if (scope_->set_calls.size() != 1) ThrowNotSupported("GROUP BY with several set-returning functions");
  const BoundSetCall call = scope_->set_calls[0];
  BoundFrom* item = binder_.from_items.NewFrom(FromKind::kFunctions, call.function->name);
  item->calls = CopyArray(std::exchange(scope_->set_calls, {}));
  item->first_column = call.first_column;
  item->column_count = call.column_count;
  for (const BoundExpression* argument : call.arguments) item->is_lateral |= UsesColumn(*argument, *scope_);
  for (ColumnId id = call.first_column; id < call.first_column + call.column_count; ++id) {
    origins_[id].role = ColumnRole::kInput;
    statement_.columns[id].from = item;
  }
  query.from = binder_.from_items.MakeJoin(query.from, item);
}

void GroupingBinder::BindGroupBy(const ast::Query& syntax, BoundQuery& query) {
  query.is_grouped = syntax.has_empty_grouping_set || !syntax.group_by.empty();
  const size_t output_count = scope_->outputs.size();
  std::vector<uint32_t> key_outputs;
  bool has_set_call = false;
  for (const ast::Expression* key : syntax.group_by) {
    const uint32_t index = binder_.queries.FindOrAddOutput(*key, Clause::kGroupBy, "GROUP BY", query);
    if (std::count(key_outputs.begin(), key_outputs.end(), index) > 0) continue;
    key_outputs.push_back(index);
    BoundExpression* expression = scope_->outputs[index].expression;
    if (UsesColumn(*expression, *scope_, ColumnRole::kAggregate)) {
      ThrowAt(key->location, sqlstate::kGroupingError, "aggregate functions are not allowed in GROUP BY");
    }
    if (UsesColumn(*expression, *scope_, ColumnRole::kWindow)) {
      ThrowAt(key->location, sqlstate::kWindowingError, "window functions are not allowed in GROUP BY");
    }
    has_set_call |= UsesColumn(*expression, *scope_, ColumnRole::kSetCall);
    const auto is_same_key = [&](const BoundGroupKey& other) {
      return IsSameExpression(*other.expression, *expression);
    };
    if (std::any_of(scope_->group_keys.begin(), scope_->group_keys.end(), is_same_key)) continue;
    const bool is_input =
        expression->kind == Kind::kColumn && origins_[expression->index].depth == scope_->depth;
    const ColumnId column =
        is_input ? expression->index
                 : AddColumn(scope_->outputs[index].name, expression->type, ColumnRole::kGroupKey);
    if (!is_input)
      statement_.columns[column].has_ascii_collation = HasAsciiCollation(statement_, {&expression, 1});
    scope_->group_keys.push_back({expression, column});
  }
  scope_->outputs.resize(output_count);
  if (has_set_call) MoveSetCallToFrom(query);
}

// A column that depends on a grouped primary key becomes a key itself.
void GroupingBinder::CheckGrouped(ColumnId id, int location, bool is_in_subquery) {
  const auto is_key = [&](ColumnId column) {
    return std::any_of(scope_->group_keys.begin(), scope_->group_keys.end(),
                       [&](const BoundGroupKey& key) { return key.column == column; });
  };
  if (origins_[id].depth != scope_->depth || origins_[id].role != ColumnRole::kInput || is_key(id)) return;
  const BoundColumn& column = statement_.columns[id];
  const BoundFrom& item = *column.from;
  const Index* primary = item.kind == FromKind::kTable ? item.table->GetPrimaryIndex() : nullptr;
  if (primary != nullptr && std::all_of(primary->keys.begin(), primary->keys.end(), [&](const IndexKey& key) {
        return is_key(item.first_column + key.column_index);
      })) {
    scope_->group_keys.push_back({MakeReference(id), id});
    if (context_.bindings != nullptr) context_.bindings->grouped_table_oids.insert(item.table->oid);
    return;
  }
  if (is_in_subquery) {
    ThrowAt(location, sqlstate::kGroupingError, "subquery uses ungrouped column \"{}.{}\" from outer query",
            item.alias, column.name);
  }
  ThrowAt(location, sqlstate::kGroupingError,
          "column \"{}.{}\" must appear in the GROUP BY clause or be used in an aggregate function",
          item.alias, column.name);
}

BoundExpression* GroupingBinder::RewriteGrouped(BoundExpression* expression) {
  if (expression == nullptr || expression->kind == Kind::kConstant || expression->kind == Kind::kParameter) {
    return expression;
  }
  if (expression->kind == Kind::kColumn) {
    CheckGrouped(expression->index, expression->location, /*is_in_subquery=*/false);
    return expression;
  }
  io::CheckStackDepth();
  context_.functions.CheckInterrupts();
  for (const BoundGroupKey& key : scope_->group_keys) {
    if (IsEquivalent(key.expression, expression)) return MakeReference(key.column, expression->location);
  }
  if (expression->subquery != nullptr) {
    for (const ColumnId id : expression->subquery->outer_columns)
      CheckGrouped(id, expression->location, true);
  }
  BoundExpression* copy = CopyNode(*expression);
  copy->arguments = arena_.NewArray<BoundExpression*>(expression->arguments.size());
  for (size_t index = 0; index < copy->arguments.size(); ++index) {
    copy->arguments[index] = RewriteGrouped(expression->arguments[index]);
  }
  return copy;
}

void GroupingBinder::ApplyGrouping(BoundQuery& query) {
  BoundQuery later_clauses{.having = query.having,
                           .windows = query.windows,
                           .set_calls = query.set_calls,
                           .outputs = query.outputs};
  VisitQueryExpressions(later_clauses,
                        [&](BoundExpression*& expression) { expression = RewriteGrouped(expression); });
  query.having = later_clauses.having;
  query.group_keys = CopyArray(scope_->group_keys);
}

}  // namespace tusker::sql
