// Composite types and domains. Each is described by a Table without rows, so that its names, defaults and
// checks are stored, rewritten and dropped as those of tables are.
#pragma once

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

void CreateType(SchemaChange& change, const ast::CreateTypeStatement& statement);
// ALTER DOMAIN, and ALTER TYPE with actions on attributes.
void AlterType(SchemaChange& change, const ast::AlterTableStatement& statement);

// Authorizes and locks the composite type or domain that `name` names. Returns null if it is another type or
// none, unless `kind` is kDomain: then only a missing type with `if_exists` gives null.
TablePointer FindAndLockTypeRelation(const SchemaChange& change, const ast::QualifiedName& name,
                                     ast::ObjectKind kind, TableLockMode mode, bool if_exists = false);

}  // namespace tusker::sql
