#include "sql/table/violations.h"

#include <fmt/format.h>

#include "sql/catalog/identifiers.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/row_security.h"
#include "sql/expression/execution_context.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

std::string FormatValue(ExecutionContext& context, Oid type, Value value) {
  if (value.IsNull()) return "null";
  std::string text;
  FormatText(type, value, context.functions, text);
  return text;
}

std::string FormatKey(const std::vector<std::string>& names, const std::vector<std::string>& values) {
  return fmt::format("Key ({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

std::string DescribeFailingRow(ExecutionContext& context, const Table& table, std::span<const Value> row) {
  constexpr size_t kMaxFieldBytes = 64;
  std::vector<std::string> fields;
  for (size_t index = 0; index < table.columns.size(); ++index) {
    if (table.columns[index].is_dropped) continue;
    const std::string text = FormatValue(context, table.columns[index].type_oid, row[index]);
    fields.emplace_back(TruncateUtf8(text, kMaxFieldBytes));
    if (text.size() > kMaxFieldBytes) fields.back() += "...";
  }
  return fmt::format("Failing row contains ({}).", fmt::join(fields, ", "));
}

std::string FormatKeyExpression(std::string_view text) {
  memory::Arena arena;
  ast::Expression& root = *ParseExpression(text, arena);
  VisitExpression(root, RemoveAnnotation);
  return DeparseExpression(root);
}

std::vector<Value> EvaluateKeys(ExecutionContext& context, const IndexProgram& program,
                                std::span<const Value> row, memory::Arena& arena) {
  EvaluationState state{context.functions, &arena, row.data()};
  std::vector<Value> keys;
  for (const IndexProgram::Key& key : program.keys) keys.push_back(key.expression->Evaluate(state));
  return keys;
}

std::string FormatIndexKeys(ExecutionContext& context, const Table& table, const Index& index,
                            std::span<const Value> values) {
  std::vector<std::string> names(values.size());
  std::vector<std::string> texts(values.size());
  for (size_t position = 0; position < values.size(); ++position) {
    const IndexKey& key = index.keys[position];
    const size_t shown_position = index.IsExclusion() ? key.declared_position : position;
    names[shown_position] = key.column_index < 0 ? FormatKeyExpression(key.expression)
                                                 : QuoteIdentifier(table.columns[key.column_index].name);
    texts[shown_position] = FormatValue(context, key.type_oid, values[position]);
  }
  return FormatKey(names, texts);
}

}  // namespace

Error MakeConstraintError(ExecutionContext& context, SqlState state, const Table& table,
                          std::string_view constraint_name, std::string message, std::string detail) {
  Error error(state, std::move(message));
  // The detail shows values of a row. A referential action runs as the owner, but its error goes to its
  // caller.
  const Oid role_oid = context.functions.referential_action_depth > 0
                           ? context.functions.referential_action_caller_oid
                           : GetCurrentRoleOid(context.functions);
  if (PrivilegeChecker(*context.catalog.GetSnapshot(), context.functions, role_oid).CanRead(table) &&
      !IsRowSecurityActive(*context.catalog.GetSnapshot(), table, role_oid, context.functions))
    error.detail = std::move(detail);
  if (const Schema* schema = context.catalog.GetSnapshot()->FindSchema(table.schema_oid)) {
    error.schema_name = schema->name;
  }
  error.table_name = table.name;
  error.constraint_name = constraint_name;
  return error;
}

std::string DescribeKey(ExecutionContext& context, const Table& table, std::span<const int> columns,
                        std::span<const Value> values) {
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (size_t position = 0; position < columns.size(); ++position) {
    const Column& column = table.columns[columns[position]];
    names.push_back(column.name);
    texts.push_back(FormatValue(context, column.type_oid, values[position]));
  }
  return FormatKey(names, texts);
}

std::string DescribeIndexKey(ExecutionContext& context, const Table& table, const IndexProgram& program,
                             std::span<const Value> row) {
  memory::Arena arena;
  return FormatIndexKeys(context, table, *program.index, EvaluateKeys(context, program, row, arena));
}

void ThrowNotNullViolation(ExecutionContext& context, const Table& table, int column_index,
                           std::span<const Value> row) {
  const std::string& column_name = table.columns[column_index].name;
  Error error = MakeConstraintError(
      context, sqlstate::kNotNullViolation, table, "",
      fmt::format("null value in column \"{}\" of relation \"{}\" violates not-null constraint", column_name,
                  table.name),
      DescribeFailingRow(context, table, row));
  error.column_name = column_name;
  throw error;
}

void ThrowCheckViolation(ExecutionContext& context, const Table& table, const Constraint& constraint,
                         std::span<const Value> row) {
  throw MakeConstraintError(context, sqlstate::kCheckViolation, table, constraint.name,
                            fmt::format("new row for relation \"{}\" violates check constraint \"{}\"",
                                        table.name, constraint.name),
                            DescribeFailingRow(context, table, row));
}

void ThrowUniqueViolation(ExecutionContext& context, const Table& table, const IndexProgram& program,
                          std::span<const Value> row) {
  if (program.index->IsExclusion()) {
    memory::Arena arena;
    const std::vector<Value> keys = EvaluateKeys(context, program, row, arena);
    throw MakeExclusionViolation(context, table, *program.index, keys, keys);
  }
  throw MakeConstraintError(
      context, sqlstate::kUniqueViolation, table, program.index->name,
      fmt::format("duplicate key value violates unique constraint \"{}\"", program.index->name),
      DescribeIndexKey(context, table, program, row) + " already exists.");
}

void ThrowTriggeredDataChange() {
  throw Error(sqlstate::kTriggeredDataChangeViolation,
              "the row to be changed was already modified by a function or trigger that the statement called")
      .WithHint("Use an AFTER trigger to change other rows of the same table.");
}

Error MakeExclusionViolation(ExecutionContext& context, const Table& table, const Index& index,
                             std::span<const Value> keys, std::span<const Value> existing_keys) {
  return MakeConstraintError(
      context, sqlstate::kExclusionViolation, table, index.name,
      fmt::format("conflicting key value violates exclusion constraint \"{}\"", index.name),
      fmt::format("{} conflicts with existing k{}.", FormatIndexKeys(context, table, index, keys),
                  FormatIndexKeys(context, table, index, existing_keys).substr(1)));
}

}  // namespace tusker::sql
