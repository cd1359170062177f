#include "sql/ddl/type_relations.h"

#include <algorithm>

#include "sql/catalog/type_lookup.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/row_types.h"
#include "sql/ddl/stored_expression.h"
#include "sql/table/domain_check.h"
#include "sql/table/table_builder.h"

namespace tusker::sql {
namespace {

using Action = ast::AlterTableAction;

Column MakeAttribute(const SchemaChange& change, const ast::ColumnDefinition& definition) {
  Column column{.name = std::string(definition.name), .dimension_count = definition.type.dimension_count};
  column.SetType(change.OpenType(definition.type));
  column.collation_oid = ResolveCollation(change, definition.collation, column.type_oid);
  return column;
}

// Whether the values of `column` have `domain` itself, or a domain that is based on it.
bool HasDomainType(const CatalogSnapshot& catalog, const Column& column, const Table& domain) {
  for (Oid type = column.domain_oid; type != 0 && !IsArrayType(type);
       type = FindTypeRelation(catalog, type)->columns[0].domain_oid) {
    if (type == GetRelationType(domain.oid)) return true;
  }
  return false;
}

// Throws `state` unless `is_valid` holds for each stored value of the domain. Excludes their writers.
void VerifyDomainValues(const SchemaChange& change, const Table& domain, SqlState state,
                        absl::FunctionRef<bool(Value)> is_valid) {
  const std::vector<TablePointer> tables = LockTablesWithType(change, domain.oid, TableLockMode::kShare);
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  for (const TablePointer& table : tables) {
    for (size_t index = 0; index < table->columns.size(); ++index) {
      const Column& column = table->columns[index];
      if (!ContainsType(*catalog, column.GetType(), domain.oid)) continue;
      if (!HasDomainType(*catalog, column, domain)) {
        ThrowError(sqlstate::kFeatureNotSupported,
                   "cannot alter type \"{}\" because column \"{}.{}\" uses it", domain.name, table->name,
                   column.name);
      }
      ScanLatestRows(change.GetContext(), *table, [&](std::string_view, std::span<const Value> row) {
        if (is_valid(row[index])) return;
        ThrowError(
            state, "column \"{}\" of table \"{}\" contains {}", column.name, table->name,
            state == sqlstate::kNotNullViolation ? "null values" : "values that violate the new constraint");
      });
    }
  }
}

void VerifyDomainCheck(const SchemaChange& change, Oid domain_oid, Oid constraint_oid) {
  const TablePointer domain = change.FindTable(domain_oid);
  VerifyDomainValues(change, *domain, sqlstate::kCheckViolation, [&](Value value) {
    return SatisfiesDomainCheck(change.GetContext(), *domain, constraint_oid, value);
  });
}

// Returns the OID of the constraint.
Oid AddDomainCheck(const SchemaChange& change, const Table& domain, const ast::Constraint& definition) {
  const Constraint constraint{
      .oid = change.AllocateOid(),
      .name = definition.name.empty() ? change.ChooseConstraintName(domain, "", "check")
                                      : std::string(definition.name),
      .check_expression = StoreExpression(change, *definition.check, {ExpressionUsage::kCheck, &domain}).text,
      .is_validated = !definition.is_not_valid};
  RequireUnusedConstraintName(domain, constraint.name);
  change.EditTable(domain.oid, [&](Table& edited) { edited.constraints.push_back(constraint); });
  return constraint.oid;
}

void AlterDomain(const SchemaChange& change, const Table& domain, const Action& action) {
  switch (action.kind) {
    case Action::Kind::kSetDefault:
      change.EditTable(
          domain.oid, [&](Table& edited) { SetColumnDefault(change, edited.columns[0], action.expression); });
      return;
    case Action::Kind::kSetNotNull:
      VerifyDomainValues(change, domain, sqlstate::kNotNullViolation,
                         [](Value value) { return !value.IsNull(); });
      [[fallthrough]];
    case Action::Kind::kDropNotNull:
      change.EditTable(domain.oid, [&](Table& edited) {
        edited.columns[0].is_not_null = action.kind == Action::Kind::kSetNotNull;
      });
      return;
    case Action::Kind::kAddConstraint:
      if (const Oid oid = AddDomainCheck(change, domain, *action.constraint);
          !action.constraint->is_not_valid)
        VerifyDomainCheck(change, domain.oid, oid);
      return;
    default:
      break;
  }
  const Constraint* constraint = domain.FindConstraint(action.name);
  if (constraint == nullptr) {
    return change.ThrowOrSkip(
        action.is_conditional, sqlstate::kUndefinedObject,
        fmt::format("constraint \"{}\" of domain \"{}\" does not exist", action.name, domain.name));
  }
  if (action.kind == Action::Kind::kDropConstraint)
    return ObjectDropper(change, action.is_cascade).DropConstraint(domain.oid, constraint->oid);
  VerifyDomainCheck(change, domain.oid, constraint->oid);
  change.EditTable(domain.oid,
                   [&](Table& edited) { GetByOid(edited.constraints, constraint->oid).is_validated = true; });
}

void AlterAttribute(const SchemaChange& change, const Table& type, const Action& action) {
  if (action.kind == Action::Kind::kAddColumn) {
    const Column column = MakeAttribute(change, *action.column);
    return EditTableAndDefinitions(change, type.oid, [&](Table& edited) { AppendColumn(edited, column); });
  }
  const int index = type.FindColumn(action.name);
  if (index < 0) {
    return change.ThrowOrSkip(
        action.is_conditional, sqlstate::kUndefinedColumn,
        fmt::format("column \"{}\" of relation \"{}\" does not exist", action.name, type.name));
  }
  if (action.kind == Action::Kind::kDropColumn)
    return ObjectDropper(change, action.is_cascade).DropColumn(type.oid, index);
  std::vector<StoredDefinition> unbound_definitions;
  const auto uses_attribute = [&](const ViewDependency& dependency) {
    return Contains(dependency.used_columns, index);
  };
  if (!FindDependentDefinitions(change.MakeBindContext(), type.oid, type.name, uses_attribute,
                                unbound_definitions)
           .empty())
    ThrowError(sqlstate::kFeatureNotSupported,
               "cannot alter type of attribute \"{}\", which a view or an expression uses", action.name);
  Column column = MakeAttribute(change, *action.column);
  column.name = action.name;
  column.comment = type.columns[index].comment;
  RequireStorableType(column.name, column.type_oid);
  change.EditTable(type.oid, [&](Table& edited) { edited.columns[index] = column; });
}

}  // namespace

void CreateType(SchemaChange& change, const ast::CreateTypeStatement& statement) {
  Table type{.schema_oid = change.OpenCreationSchema(statement.type),
             .name = std::string(statement.type.name),
             .kind = statement.is_domain ? TableKind::kDomain : TableKind::kCompositeType};
  if (change.IsTemporary(type.schema_oid)) ThrowNotSupported("a temporary composite type or domain");
  change.RequireUnusedTypeName(type.schema_oid, type.name);
  if (!statement.is_domain) change.ClaimRelationName(type.schema_oid, type.name);
  const Oid oid = type.oid = change.AllocateOid();
  for (const ast::ColumnDefinition& definition : statement.columns) {
    const Column column = MakeAttribute(change, definition);
    if (statement.is_domain && GetTypeCategory(column.type_oid) == 'P')
      ThrowError(sqlstate::kDatatypeMismatch, "\"{}\" is not a valid base type for a domain",
                 FormatTypeName(column.type_oid));
    AppendColumn(type, column);
  }
  if (!statement.is_domain) {
    change.PutTable(std::move(type));
    return;
  }
  const ast::ColumnDefinition& definition = statement.columns[0];
  Column& value = type.columns[0];
  if (value.collation_oid != 0) ThrowNotSupported("a domain with a collation");
  value.is_not_null = definition.is_not_null;
  SetColumnDefault(change, value, definition.default_value);
  if (definition.default_value == nullptr && value.domain_oid != 0 && !IsArrayType(value.domain_oid)) {
    const Column inherited = change.FindTable(GetTypeObjectOid(value.domain_oid))->columns[0];
    value.default_expression = inherited.default_expression;
    value.default_sequence_oid = inherited.default_sequence_oid;
    value.default_oid = inherited.default_oid == 0 ? 0 : change.AllocateOid();
  }
  change.PutTable(std::move(type));
  for (const ast::Constraint& constraint : definition.constraints)
    AddDomainCheck(change, *change.FindTable(oid), constraint);
}

void AlterType(SchemaChange& change, const ast::AlterTableStatement& statement) {
  constexpr TableLockMode kMode = TableLockMode::kAccessExclusive;
  if (statement.object_kind == ast::ObjectKind::kDomain)
    return AlterDomain(change,
                       *FindAndLockTypeRelation(change, statement.table, ast::ObjectKind::kDomain, kMode),
                       statement.actions[0]);
  const Oid oid = change.LockRelation(statement.table, kMode);
  if (oid == 0)
    ThrowError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist",
               FormatWrittenName(statement.table));
  if (const TablePointer type = change.FindTable(oid);
      type == nullptr || type->kind != TableKind::kCompositeType)
    ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not a composite type", statement.table.name);
  for (const Action::Kind kind :
       {Action::Kind::kDropColumn, Action::Kind::kSetType, Action::Kind::kAddColumn}) {
    for (const Action& action : statement.actions) {
      if (action.kind == kind) AlterAttribute(change, *change.FindTable(oid), action);
    }
  }
}

TablePointer FindAndLockTypeRelation(const SchemaChange& change, const ast::QualifiedName& name,
                                     ast::ObjectKind kind, TableLockMode mode, bool if_exists) {
  Oid type = 0;
  TablePointer table;
  change.RepeatUntilStable([&] {
    type = FindUserTypeOid(*change.GetCatalog(), name.schema, name.name, change.GetSearchPath());
    table = IsCompositeType(type) ? change.FindTable(GetTypeObjectOid(type)) : nullptr;
    if (table == nullptr) return;
    change.Authorize(*table);
    change.Lock(table->oid, mode);
  });
  if (kind == ast::ObjectKind::kDomain && type == 0 && !if_exists)
    ThrowError(sqlstate::kUndefinedObject, "type \"{}\" does not exist", FormatWrittenName(name));
  if (kind == ast::ObjectKind::kDomain && type != 0 &&
      (table == nullptr || table->kind != TableKind::kDomain))
    ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not a domain", name.name);
  if (table != nullptr && !table->IsType())
    ThrowError(sqlstate::kWrongObjectType, "\"{}\" is the row type of a {}", name.name,
               GetKindName(table->kind));
  return table;
}

}  // namespace tusker::sql
