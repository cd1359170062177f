#include "sql/binder/routine_uses.h"

#include <algorithm>

#include "sql/binder/statement_binder.h"
#include "sql/parser/parser.h"

namespace tusker::sql {
namespace {

// Also true if only a view that the statement reads calls it.
bool CallsRoutine(const BoundStatement& statement, Oid routine_oid) {
  return std::ranges::count(statement.routine_calls, routine_oid, &BoundRoutineCall::routine_oid) > 0;
}

}  // namespace

std::vector<RoutineUse> FindRoutineUses(const Routine& routine, const BindContext& context) {
  using Kind = RoutineUse::Kind;
  const BindContext stored_context{context.catalog, {}, context.functions, context.accountant};
  // Only text with the name is bound. Quoting doubles a quotation mark in it.
  const std::string_view name_prefix = std::string_view(routine.name).substr(0, routine.name.find('"'));
  const auto has_name = [&](const std::string& text) {
    return !text.empty() && text.find(name_prefix) != std::string::npos;
  };
  const auto calls_routine = [&](const std::string& text, const ExpressionRequest& request) {
    if (!has_name(text)) return false;
    const std::unique_ptr<BoundStatement> statement = MakeExpressionStatement(request.table, stored_context);
    BindExpression(text, request, stored_context, *statement);
    return CallsRoutine(*statement, routine.oid);
  };
  std::vector<RoutineUse> uses;
  for (const auto& entry : context.catalog->GetTables()) {
    const Table& table = *entry.second;
    const auto is_used_by = [&](const std::string& text) {
      return calls_routine(text, {.usage = ExpressionUsage::kTransform, .table = &table});
    };
    const auto add_uses = [&](Kind kind, const auto& members, auto is_user) {
      for (size_t index = 0; index < members.size(); ++index) {
        if (is_user(members[index])) uses.push_back({kind, &table, index});
      }
    };
    if (table.view.has_value() && has_name(table.view->query)) {
      memory::Arena arena = MakeSyntaxArena(context);
      if (CallsRoutine(*BindQuery(*ParseQuery(table.view->query, arena), stored_context), routine.oid))
        uses.push_back({Kind::kView, &table});
    }
    add_uses(Kind::kDefault, table.columns,
             [&](const Column& column) { return is_used_by(column.default_expression); });
    add_uses(Kind::kGeneratedColumn, table.columns,
             [&](const Column& column) { return is_used_by(column.generation_expression); });
    add_uses(Kind::kConstraint, table.constraints,
             [&](const Constraint& constraint) { return is_used_by(constraint.check_expression); });
    add_uses(Kind::kIndex, table.indexes, [&](const Index& index) {
      return is_used_by(index.predicate) ||
             std::any_of(index.keys.begin(), index.keys.end(),
                         [&](const IndexKey& key) { return is_used_by(key.expression); });
    });
    add_uses(Kind::kTrigger, table.triggers, [&](const Trigger& trigger) {
      return trigger.routine_oid == routine.oid ||
             calls_routine(trigger.condition, TriggerRowVariables(table).MakeRequest());
    });
  }
  return uses;
}

Type BindVariableType(const ast::TypeName& name, const BindContext& context, const Table*& table) {
  const ast::QualifiedName& written = name.name;
  const bool is_other_type =
      name.is_array ||
      ((written.schema.empty() || written.schema == "pg_catalog") &&
       FindBuiltinType(written.name) != nullptr) ||
      context.catalog->FindEnum(written.schema, written.name, context.search_path) != nullptr;
  table =
      is_other_type ? nullptr : context.catalog->FindTable(written.schema, written.name, context.search_path);
  return table != nullptr ? oid::kRecord : BindTypeName(name, context);
}

}  // namespace tusker::sql
