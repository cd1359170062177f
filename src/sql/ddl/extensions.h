#pragma once

#include "sql/catalog/routine.h"
#include "sql/ddl/schema_change.h"
#include "sql/parser/ast_extension.h"

namespace tusker::sql {

void ChangeExtensions(SchemaChange& change, const ast::ExtensionStatement& statement);

// Throws 2BP01 if the routine belongs to an extension.
void RequireNoExtensionMember(const Routine& routine);

}  // namespace tusker::sql
