// The collation and operator class that a key of ON CONFLICT may name.
#pragma once

#include "sql/catalog/descriptors.h"
#include "sql/parser/ast_query.h"

namespace tusker::sql {

// Throws 42704 for an unknown name.
void ValidateConflictKey(const ast::IndexElement& element);
// For a `key` of `table` with the element's column or expression.
bool HasConflictKeyOptions(const Table& table, const IndexKey& key, const ast::IndexElement& element);

}  // namespace tusker::sql
