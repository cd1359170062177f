#include <algorithm>

#include "io/fiber.h"
#include "sql/binder/routine_uses.h"
#include "sql/catalog/expression_references.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/stored_expression.h"
#include "sql/functions/unsupported_names.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxTriggerCount = 1000;

auto FindTrigger(auto& table, std::string_view name) {
  return std::ranges::find(table.triggers, name, &Trigger::name);
}

std::string DescribeMissingTrigger(const Table& table, std::string_view name) {
  return fmt::format("trigger \"{}\" for table \"{}\" does not exist", name, table.name);
}

void AddTrigger(Table& table, Trigger trigger) {
  if (FindTrigger(table, trigger.name) != table.triggers.end())
    ThrowError(sqlstate::kDuplicateObject, "trigger \"{}\" for relation \"{}\" already exists", trigger.name,
               table.name);
  if (table.triggers.size() == kMaxTriggerCount)
    ThrowError(sqlstate::kProgramLimitExceeded, "a table can have at most {} triggers", kMaxTriggerCount);
  const auto position = std::ranges::lower_bound(table.triggers, trigger.name, {}, &Trigger::name);
  table.triggers.insert(position, std::move(trigger));
}

bool IsNewRow(const BoundExpression& node) {
  return node.kind == ExpressionKind::kParameter && node.index == 1;
}

// Those are computed after the BEFORE triggers.
bool ReadsNewGeneratedColumn(const Table& table, const BoundExpression& node) {
  io::CheckStackDepth();
  const bool is_field = node.function != nullptr && node.function->routine == nullptr &&
                        node.function->name == "record_field" && IsNewRow(*node.arguments[0]);
  if (!is_field && !IsNewRow(node)) {
    return std::ranges::any_of(node.arguments, [&](const BoundExpression* argument) {
      return ReadsNewGeneratedColumn(table, *argument);
    });
  }
  int64_t position = 0;
  return std::ranges::any_of(table.columns, [&](const Column& column) {
    return !column.is_dropped && (!is_field || position++ == node.arguments[1]->value.GetInteger()) &&
           !column.generation_expression.empty();
  });
}

std::string StoreCondition(const SchemaChange& change, const Table& table,
                           const ast::CreateTriggerStatement& statement) {
  const TriggerRowVariables rows(table);
  const BindContext context = change.MakeBindContext();
  const auto is_unavailable_row = [&](const BoundExpression& node) {
    const uint8_t event_without_row = node.index == 0 ? trigger_type::kInsert : trigger_type::kDelete;
    return node.kind == ExpressionKind::kParameter &&
           (statement.type & (trigger_type::kRow | event_without_row)) != trigger_type::kRow;
  };
  const std::unique_ptr<BoundStatement> owner = MakeExpressionStatement(nullptr, context);
  const BoundExpression& condition =
      *BindExpression(*statement.condition, rows.MakeRequest(), context, *owner);
  // A dump can have such a trigger of an earlier release.
  if ((statement.type & trigger_type::kBefore) != 0 && !context.functions.IsRestoringDump() &&
      ReadsNewGeneratedColumn(table, condition)) {
    ThrowError(sqlstate::kInvalidObjectDefinition,
               "the WHEN condition of a BEFORE trigger cannot use a generated column of NEW");
  }
  if (ContainsExpression(condition, is_unavailable_row)) {
    ThrowError(
        sqlstate::kInvalidObjectDefinition,
        "a WHEN condition cannot use OLD for INSERT, NEW for DELETE, or either in a statement trigger");
  }
  return StoreExpression(change, *statement.condition, rows.MakeRequest()).text;
}

}  // namespace

void CreateTrigger(SchemaChange& change, const ast::CreateTriggerStatement& statement) {
  if (change.OpenRelation(statement.table, TableLockMode::kShareRowExclusive)->kind == TableKind::kView)
    ThrowNotSupported("a trigger on a view");
  const TablePointer table = change.OpenTable(statement.table, TableLockMode::kShareRowExclusive);
  if ((statement.type & trigger_type::kRow) != 0 && (statement.type & trigger_type::kTruncate) != 0)
    ThrowNotSupported("a TRUNCATE trigger FOR EACH ROW");
  const std::string_view function_name = statement.function.name;
  if (function_name.find("_trigger") != std::string_view::npos &&
      FindRoutines(*change.GetCatalog(), statement.function.schema, function_name,
                   change.GetContext().functions.GetSearchPathOids())
          .empty())
    RejectUnsupportedFunction(function_name);
  const Routine function =
      OpenRoutine(change, {.name = statement.function, .parameters = std::span<ast::RoutineParameter>()},
                  TableLockMode::kAccessShare)
          .value();
  if (function.result_type.oid != oid::kTrigger)
    ThrowError(sqlstate::kInvalidObjectDefinition, "function {} must return type trigger", function.name);
  Trigger trigger{.oid = change.AllocateOid(),
                  .name = std::string(statement.name),
                  .routine_oid = function.oid,
                  .type = statement.type,
                  .arguments = {statement.arguments.begin(), statement.arguments.end()}};
  for (const std::string_view name : statement.columns) {
    if (Contains(trigger.columns, table->GetColumnIndex(name)))
      ThrowError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
    trigger.columns.push_back(table->GetColumnIndex(name));
  }
  if (statement.condition != nullptr) trigger.condition = StoreCondition(change, *table, statement);
  change.EditTable(table->oid, [&](Table& edited) {
    if (const auto existing = FindTrigger(edited, trigger.name);
        statement.or_replace && existing != edited.triggers.end()) {
      trigger.oid = existing->oid;
      trigger.comment = existing->comment;
      edited.triggers.erase(existing);
    }
    AddTrigger(edited, trigger);
  });
}

void AlterTrigger(SchemaChange& change, const ast::AlterTriggerStatement& statement) {
  const bool is_comment = statement.action == ast::ObjectAction::kComment;
  const TablePointer table = change.OpenRelation(
      statement.table, is_comment ? TableLockMode::kShareUpdateExclusive : TableLockMode::kAccessExclusive,
      statement.if_exists);
  if (table == nullptr) return;
  if (FindTrigger(*table, statement.name) == table->triggers.end())
    return change.ThrowOrSkip(statement.if_exists, sqlstate::kUndefinedObject,
                              DescribeMissingTrigger(*table, statement.name));
  change.EditTable(table->oid, [&](Table& edited) {
    const auto position = FindTrigger(edited, statement.name);
    Trigger trigger = std::move(*position);
    edited.triggers.erase(position);
    if (statement.action == ast::ObjectAction::kDrop) return;
    (is_comment ? trigger.comment : trigger.name) = statement.value;
    AddTrigger(edited, std::move(trigger));
  });
}

void SetTriggerMode(const SchemaChange& change, const Table& table, const ast::AlterTableAction& action) {
  if (!action.name.empty() && FindTrigger(table, action.name) == table.triggers.end())
    throw Error(sqlstate::kUndefinedObject, DescribeMissingTrigger(table, action.name));
  change.EditTable(table.oid, [&](Table& edited) {
    for (Trigger& trigger : edited.triggers) {
      if (action.name.empty() || trigger.name == action.name) trigger.mode = action.trigger_mode;
    }
  });
}

bool DoesTriggerUseColumn(const CatalogSnapshot& catalog, const Table& table, const Trigger& trigger,
                          int column_index) {
  return Contains(trigger.columns, column_index) ||
         Contains(FindReferences(catalog, trigger.condition).column_names, table.columns[column_index].name);
}

}  // namespace tusker::sql
