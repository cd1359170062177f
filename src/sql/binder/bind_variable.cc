// References to the variables of the routine that runs the statement.
#include "io/fiber.h"
#include "sql/binder/collation.h"
#include "sql/binder/routine_binder.h"
#include "sql/binder/statement_binder.h"

namespace tusker::sql {
namespace {

// Of a StatementVariable or a RowField.
CollationKind GetCollationKind(const auto& variable) {
  if (variable.has_ascii_collation) return CollationKind::kImplicitAscii;
  return variable.has_default_collation ? CollationKind::kImplicitDefault : CollationKind::kDefault;
}

}  // namespace

// The queries of views and the expressions of tables have a root scope of their own.
bool RoutineBinder::AreVariablesVisible() const {
  const Scope* root = scope_;
  while (root->parent != nullptr) root = root->parent;
  return root->depth == 0 && state_.views.empty();
}

BoundExpression* RoutineBinder::FindVariable(std::string_view label, std::string_view name, int location) {
  const std::span<const StatementVariable> variables = options_.variables->variables;
  for (uint32_t index = 0; index < variables.size(); ++index) {
    if (variables[index].label != label || variables[index].name != name) continue;
    BoundExpression* parameter = MakeNode(ExpressionKind::kParameter, variables[index].type, {});
    parameter->index = variables[index].alias_of_index >= 0 ? variables[index].alias_of_index : index;
    if (!context_.IgnoresRoutineCollations()) parameter->collate_clause = GetCollationKind(variables[index]);
    parameter->location = location;
    return parameter;
  }
  return nullptr;
}

bool RoutineBinder::IsColumn(const ast::Expression& syntax) {
  const ast::NameList names = syntax.names;
  if (syntax.kind == ast::ExpressionKind::kColumn && names.size() > 1) {
    const VisibleRelation* relation =
        binder_.names.FindRelation(names.first(names.size() - 1), syntax.location);
    return relation != nullptr &&
           binder_.names.FindColumnInRelation(*relation, names.back(), syntax.location) != nullptr;
  }
  for (const Scope* scope = scope_; scope != nullptr && syntax.kind == ast::ExpressionKind::kColumn;
       scope = scope->parent) {
    if (binder_.names.FindColumnInScope(*scope, names[0], syntax.location) != nullptr) return true;
  }
  return binder_.names.FindRelation(names, syntax.location) != nullptr;
}

BoundExpression* RoutineBinder::BindVariable(const ast::Expression& syntax) {
  if (options_.variables == nullptr) return binder_.set_functions.BindParameter(syntax);
  if (!AreVariablesVisible()) return nullptr;
  const int location = syntax.location;
  if (syntax.kind == ast::ExpressionKind::kParameter)
    return FindVariable("", fmt::format("${}", syntax.integer), location);
  const ast::NameList names = syntax.names;
  if (names.empty()) return nullptr;
  BoundExpression* variable = names.size() > 1 ? FindVariable(names[0], names[1], location) : nullptr;
  const ast::NameList field_names = names.subspan(variable != nullptr ? 2 : 1);
  if (variable == nullptr) variable = FindVariable("", names[0], location);
  const bool needs_fields = !field_names.empty() || syntax.kind == ast::ExpressionKind::kStar;
  if (variable == nullptr || field_names.size() > 1 || (needs_fields && !IsRowType(variable->type.oid)))
    return nullptr;

  const VariableConflict conflict = options_.variables->conflict;
  if (conflict != VariableConflict::kUseVariable && IsColumn(syntax)) {
    if (conflict == VariableConflict::kUseColumn) return nullptr;
    throw Error(sqlstate::kAmbiguousColumn, fmt::format("column reference \"{}\" is ambiguous", names.back()))
        .WithDetail("Both a PL/pgSQL variable and a table column have this name.");
  }
  if (context_.bindings != nullptr)
    context_.bindings->variables[&syntax] = options_.variables->variables[variable->index].name;
  if (!needs_fields) return variable;
  const std::string_view record_name = names[names.size() - field_names.size() - 1];
  const BoundExpression* shape = binder_.names.FindRecordShape(*variable);
  if (shape == nullptr)
    ThrowError(sqlstate::kObjectNotInPrerequisiteState, "record \"{}\" is not assigned yet", record_name);
  if (field_names.empty()) return variable;
  for (size_t index = 0; index < shape->arguments.size(); ++index) {
    if (shape->field_names[index] != field_names[0]) continue;
    binder_.names.RecordField(syntax, *shape, index);
    return binder_.names.MakeField(variable, *shape, index);
  }
  ThrowError(sqlstate::kUndefinedColumn, "record \"{}\" has no field \"{}\"", record_name, field_names[0]);
}

const BoundExpression* RoutineBinder::FindRecordShape(const BoundExpression& expression) {
  RowShape fields;
  if (expression.kind == ExpressionKind::kParameter && options_.variables != nullptr) {
    fields = options_.variables->variables[expression.index].fields;
  } else if (expression.kind == ExpressionKind::kFunction && expression.function->routine != nullptr) {
    fields = expression.function->routine->result_fields;
  }
  return MakeRecordShape(fields);
}

RowField RoutineBinder::DescribeField(std::string_view name, BoundExpression* value) {
  const RowShape nested =
      DescribeRecordShape(value->type.oid == oid::kRecord ? binder_.names.FindRecordShape(*value) : nullptr);
  const bool is_ascii = HasAsciiCollation(statement_, {&value, 1});
  return {
      name, value->type, is_ascii, 0, nested.data(), nested.size(), !is_ascii && IsNameType(value->type.oid)};
}

RowShape RoutineBinder::DescribeRecordShape(const BoundExpression* shape) {
  if (shape == nullptr) return {};
  io::CheckStackDepth();
  const Table* table = binder_.names.FindRowTable(*shape);
  const std::span<RowField> fields = arena_.NewArray<RowField>(shape->arguments.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    fields[index] = DescribeField(arena_.Copy(shape->field_names[index]), shape->arguments[index]);
    fields[index].table_oid = table != nullptr ? table->oid : 0;
  }
  return fields;
}

const BoundExpression* RoutineBinder::MakeRecordShape(RowShape fields) {
  io::CheckStackDepth();
  std::vector<BoundOutput> outputs;
  for (const RowField& field : fields) {
    const BoundExpression* nested =
        IsCompositeType(field.type.oid) ? nullptr : MakeRecordShape(field.GetNestedFields());
    BoundExpression* value = nested != nullptr ? CopyNode(*nested) : MakeConstant(arena_, field.type, {});
    if (!context_.IgnoresRoutineCollations()) value->collate_clause = GetCollationKind(field);
    outputs.push_back({arena_.Copy(field.name), value});
  }
  if (outputs.empty()) return nullptr;
  const BoundExpression* shape = binder_.names.MakeRow(outputs);
  if (fields[0].table_oid != 0)
    binder_.names.SetRowTable(*shape, context_.catalog->FindTable(fields[0].table_oid));
  return shape;
}

}  // namespace tusker::sql
