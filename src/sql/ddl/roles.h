// Statements about roles and privileges, and the privileges that the other schema changes need.
#pragma once

#include "sql/catalog/privileges.h"
#include "sql/ddl/schema_change.h"
#include "sql/parser/ast_role.h"

namespace tusker::sql {

// roles.cc
void ChangeRole(SchemaChange& change, const ast::RoleStatement& statement);
void GrantRole(SchemaChange& change, const ast::GrantRoleStatement& statement);
// ALTER DATABASE ... CONNECTION LIMIT.
void SetDatabaseOptions(SchemaChange& change, const ast::AlterDatabaseSetStatement& statement);
// One lock orders all changes of roles and privileges. Authorizes `statement` again once it is held.
void LockRoles(const SchemaChange& change, const ast::Statement& statement);
// For a name as the syntax tree has it, other than PUBLIC.
Oid GetWrittenRoleOid(const SchemaChange& change, std::string_view name);

// grants.cc
void GrantPrivileges(SchemaChange& change, const ast::GrantStatement& statement);
// Applies ALTER DEFAULT PRIVILEGES to the objects that the statement has created since `before`.
void ApplyDefaultPrivileges(const SchemaChange& change, const CatalogSnapshot& before,
                            size_t first_change_index);

// authorization.cc
// Throws 42501 unless the session's current role may run this kind of statement.
void AuthorizeSchemaChange(const SchemaChange& change, const ast::Statement& statement);

}  // namespace tusker::sql
