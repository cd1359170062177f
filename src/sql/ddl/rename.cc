// RENAME, SET SCHEMA and COMMENT.
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_storage.h"
#include "sql/ddl/type_relations.h"
#include "sql/ddl/views.h"

namespace tusker::sql {
namespace {

using ast::ObjectKind;

// The table of the index that `name` names, or null. Stores the index's OID.
TablePointer LockIndexedTable(const SchemaChange& change, const ast::QualifiedName& name, TableLockMode mode,
                              Oid& index_oid) {
  index_oid = change.LockRelation(name, mode);
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  const Table* table = catalog->FindIndex(index_oid).table;
  return table == nullptr ? nullptr : change.FindTable(table->oid);
}

// ALTER TABLE accepts any relation, and the other commands only their own kind. Null for a type that is an
// enum or missing.
TablePointer OpenObject(const SchemaChange& change, const ast::ObjectName& object, TableLockMode mode,
                        bool if_exists) {
  if (object.kind == ObjectKind::kDomain || object.kind == ObjectKind::kDomainConstraint)
    return FindAndLockTypeRelation(change, object.name, ObjectKind::kDomain, mode);
  if (object.kind == ObjectKind::kType)
    return FindAndLockTypeRelation(change, object.name, object.kind, mode);
  if (object.kind == ObjectKind::kColumn) {
    if (TablePointer table = change.FindTable(change.LockRelation(object.name, mode));
        table != nullptr && table->IsType())
      return table;
  }
  if (object.kind == ObjectKind::kView)
    return change.OpenTable(object.name, mode, TableKind::kView, if_exists);
  if (object.kind == ObjectKind::kSequence)
    return change.OpenTable(object.name, mode, TableKind::kSequence, if_exists);
  return change.OpenRelation(object.name, mode, if_exists);
}

// A constraint has the name of its index.
void RenameIndex(const SchemaChange& change, const Table& table, Oid index_oid, std::string_view name) {
  change.ClaimRelationName(table.schema_oid, name);
  EditTableAndDefinitions(change, table.oid, [&](Table& edited) {
    GetByOid(edited.indexes, index_oid).name = name;
    for (Constraint& constraint : edited.constraints) {
      if (constraint.kind == ConstraintKind::kForeignKey || constraint.index_oid != index_oid) continue;
      RequireUnusedConstraintName(edited, name);
      constraint.name = name;
    }
  });
}

void RenameConstraint(const SchemaChange& change, const Table& table, std::string_view old_name,
                      std::string_view name) {
  const Constraint& constraint = GetConstraint(table, old_name);
  if (constraint.kind <= ConstraintKind::kUnique || constraint.kind == ConstraintKind::kExclusion)
    return RenameIndex(change, table, constraint.index_oid, name);
  RequireUnusedConstraintName(table, name);
  change.EditTable(table.oid,
                   [&](Table& edited) { GetByOid(edited.constraints, constraint.oid).name = name; });
}

void RenameColumn(const SchemaChange& change, const Table& table, std::string_view old_name,
                  std::string_view name) {
  const int column_index = table.GetColumnIndex(old_name);
  if (table.kind == TableKind::kSequence)
    ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not a table", table.name);
  if (table.FindColumn(name) >= 0 || (table.kind == TableKind::kTable && IsSystemColumnName(name))) {
    ThrowError(sqlstate::kDuplicateColumn, "column \"{}\" of relation \"{}\" already exists", name,
               table.name);
  }
  EditTableAndDefinitions(change, table.oid, [&](Table& edited) {
    ExcludeOlderSnapshots(change, edited);
    edited.columns[column_index].name = name;
  });
  if (table.view.has_value())
    change.EditTable(table.oid, [&](Table& edited) { ApplyViewColumnNames(change, edited); });
}

void MoveRelation(const SchemaChange& change, const Table& table, Oid schema_oid, std::string_view name) {
  if (table.kind != TableKind::kDomain) change.ClaimRelationName(schema_oid, name);
  if (table.kind != TableKind::kSequence) change.RequireUnusedTypeName(schema_oid, name);
  if (schema_oid != table.schema_oid) {
    for (const Index& index : table.indexes) change.ClaimRelationName(schema_oid, index.name);
    for (const Oid oid : change.GetCatalog()->FindOwnedSequences(table.oid)) {
      const TablePointer sequence = change.LockTable(oid, TableLockMode::kAccessExclusive);
      MoveRelation(change, *sequence, schema_oid, sequence->name);
    }
  }
  EditTableAndDefinitions(change, table.oid, [&](Table& edited) {
    ExcludeOlderSnapshots(change, edited);
    edited.schema_oid = schema_oid;
    edited.name = name;
  });
}

void MoveUserType(const SchemaChange& change, UserType type, Oid schema_oid, std::string_view name) {
  change.RequireUnusedTypeName(schema_oid, name);
  type.schema_oid = schema_oid;
  type.name = name;
  UpdateDefinitions(change, type);
  change.GetContext().catalog.PutUserType(std::move(type));
}

void RenameSchema(const SchemaChange& change, std::string_view old_name, std::string_view name) {
  Schema schema = change.OpenSchema(old_name, TableLockMode::kAccessExclusive);
  if (schema.oid == kPgCatalogSchemaOid || schema.oid == kInformationSchemaOid) {
    ThrowError(sqlstate::kInsufficientPrivilege, "must be owner of schema {}", old_name);
  }
  ClaimSchemaName(change, name, /*if_not_exists=*/false);
  // Waits for the transactions that are storing the old name in a definition.
  const std::shared_ptr<const CatalogSnapshot> members = change.GetCatalog();
  for (const auto& [oid, table] : members->GetTables()) {
    if (table->schema_oid != schema.oid) continue;
    change.Lock(oid, TableLockMode::kAccessExclusive);
    if (table->kind == TableKind::kTable && change.FindTable(oid) != nullptr)
      change.EditTable(oid, [&](Table& edited) { ExcludeOlderSnapshots(change, edited); });
  }
  for (const auto& [oid, type] : members->GetUserTypes()) {
    if (type->schema_oid == schema.oid) change.Lock(oid, TableLockMode::kAccessExclusive);
  }
  for (const auto& [oid, routine] : members->GetRoutines()) {
    if (routine->schema_oid == schema.oid) change.Lock(oid, TableLockMode::kAccessExclusive);
  }
  schema.name = name;
  UpdateDefinitions(change, schema);
  change.GetContext().catalog.PutSchema(std::move(schema));
}

}  // namespace

void Rename(SchemaChange& change, const ast::RenameStatement& statement) {
  constexpr TableLockMode kMode = TableLockMode::kAccessExclusive;
  const ast::ObjectName& object = statement.object;
  if (object.kind == ObjectKind::kDatabase) ThrowNotSupported("renaming a database");
  if (object.kind == ObjectKind::kSchema) return RenameSchema(change, object.name.name, statement.new_name);
  if (object.kind == ObjectKind::kType && OpenObject(change, object, kMode, false) == nullptr) {
    const UserType type = change.OpenUserType(object.name, kMode);
    return MoveUserType(change, type, type.schema_oid, statement.new_name);
  }
  if (object.kind == ObjectKind::kIndex || object.kind == ObjectKind::kTable) {
    Oid index_oid = 0;
    const TableLockMode mode =
        object.kind == ObjectKind::kIndex ? TableLockMode::kShareUpdateExclusive : kMode;
    if (const TablePointer table = LockIndexedTable(change, object.name, mode, index_oid)) {
      return RenameIndex(change, *table, index_oid, statement.new_name);
    }
  }
  const TablePointer table = OpenObject(change, object, kMode, statement.if_exists);
  if (table == nullptr) return;
  if (object.kind == ObjectKind::kColumn)
    return RenameColumn(change, *table, object.member, statement.new_name);
  if (object.kind == ObjectKind::kConstraint || object.kind == ObjectKind::kDomainConstraint)
    return RenameConstraint(change, *table, object.member, statement.new_name);
  MoveRelation(change, *table, table->schema_oid, statement.new_name);
}

void SetSchema(SchemaChange& change, const ast::SetSchemaStatement& statement) {
  const ast::ObjectName& object = statement.object;
  const ast::QualifiedName new_name{.schema = statement.new_schema, .name = object.name.name};
  if (object.kind == ObjectKind::kType &&
      OpenObject(change, object, TableLockMode::kAccessExclusive, false) == nullptr) {
    const UserType type = change.OpenUserType(object.name, TableLockMode::kAccessExclusive);
    const Oid schema_oid = change.OpenCreationSchema(new_name);
    change.RequirePermanentSchemas(type.schema_oid, schema_oid);
    if (schema_oid != type.schema_oid) MoveUserType(change, type, schema_oid, type.name);
    return;
  }
  const TablePointer table = OpenObject(change, object, TableLockMode::kAccessExclusive, statement.if_exists);
  if (table == nullptr) return;
  if (table->sequence.has_value() && table->sequence->owner_table_oid != 0) {
    ThrowError(sqlstate::kFeatureNotSupported, "cannot move an owned sequence into another schema");
  }
  const Oid schema_oid = change.OpenCreationSchema(new_name);
  change.RequirePermanentSchemas(table->schema_oid, schema_oid);
  if (schema_oid != table->schema_oid) MoveRelation(change, *table, schema_oid, table->name);
}

void SetComment(SchemaChange& change, const ast::CommentStatement& statement) {
  constexpr TableLockMode kMode = TableLockMode::kShareUpdateExclusive;
  const ast::ObjectName& object = statement.object;
  CatalogTransaction& catalog = change.GetContext().catalog;
  if (object.kind == ObjectKind::kDatabase) ThrowNotSupported("COMMENT ON DATABASE");
  if (object.kind == ObjectKind::kSchema) {
    Schema schema = change.OpenSchema(object.name.name, kMode);
    schema.comment = statement.comment;
    return catalog.PutSchema(std::move(schema));
  }
  if (object.kind == ObjectKind::kType && OpenObject(change, object, kMode, false) == nullptr) {
    UserType type = change.OpenUserType(object.name, kMode);
    type.comment = statement.comment;
    return catalog.PutUserType(std::move(type));
  }
  Oid index_oid = 0;
  TablePointer table;
  if (object.kind == ObjectKind::kIndex) {
    table = LockIndexedTable(change, object.name, kMode, index_oid);
    if (table == nullptr) {
      ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not an index",
                 change.OpenRelation(object.name, kMode)->name);
    }
  } else {
    table = object.kind == ObjectKind::kTable ? change.OpenTable(object.name, kMode)
                                              : OpenObject(change, object, kMode, false);
  }
  change.EditTable(table->oid, [&](Table& edited) {
    std::string* comment = &edited.comment;
    if (object.kind == ObjectKind::kIndex) comment = &GetByOid(edited.indexes, index_oid).comment;
    if (object.kind == ObjectKind::kColumn)
      comment = &edited.columns[edited.GetColumnIndex(object.member)].comment;
    if (object.kind == ObjectKind::kConstraint || object.kind == ObjectKind::kDomainConstraint) {
      comment = &GetByOid(edited.constraints, GetConstraint(edited, object.member).oid).comment;
    }
    *comment = statement.comment;
  });
}

}  // namespace tusker::sql
