// The policies of row-level security.
#pragma once

#include "sql/ddl/schema_change.h"
#include "sql/parser/ast_role.h"

namespace tusker::sql {

void ChangePolicy(SchemaChange& change, const ast::PolicyStatement& statement);

// Also drops the policies that have no other role. Returns whether any policy named the role.
bool RemoveRoleFromPolicies(const SchemaChange& change, Oid role_oid);

}  // namespace tusker::sql
