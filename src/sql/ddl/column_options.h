// ALTER COLUMN ... SET (...) and RESET (...).
#pragma once

#include "sql/catalog/descriptors.h"
#include "sql/parser/ast_ddl.h"

namespace tusker::sql {

// True for such an action that has no effect, because it names only PostgreSQL's hints for ANALYZE.
bool IsColumnHint(const ast::AlterTableAction& action);

void ChangeColumnOptions(const ast::AlterTableAction& action, Table& table, int column_index);

// Throws 42804 if `column` is a counter without an integer type.
void ValidateCounterType(const Column& column);

}  // namespace tusker::sql
