#pragma once

#include <memory>
#include <vector>

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

// The views that read the table, or with a `column_index` other than -1 that column.
std::vector<Oid> FindDependentViews(const CatalogSnapshot& catalog, Oid table_oid, int column_index = -1);

// Appends the query's output columns to `table`, under `names` as far as those go.
void AppendOutputColumns(const BoundStatement& statement, ast::NameList names, Table& table);

}  // namespace tusker::sql
