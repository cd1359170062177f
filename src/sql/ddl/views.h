#pragma once

#include <memory>
#include <vector>

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

// The views that read the table, or with a `column_index` other than -1 that column.
std::vector<Oid> FindDependentViews(const CatalogSnapshot& catalog, Oid table_oid, int column_index = -1);

// Call these before a column of `table` is renamed or dropped.
void KeepColumnNameInViews(const SchemaChange& change, const Table& table, int column_index);
void RemoveColumnFromViews(const SchemaChange& change, const Table& table, int column_index);

// Makes the view's query produce the names of the view's columns, so that the query alone defines the view.
// `output_columns` have the names that it produces now.
void ApplyViewColumnNames(Table& view, std::span<const Column> output_columns);

// Appends the query's output columns to `table`, under `names` as far as those go.
void AppendOutputColumns(const BoundStatement& statement, ast::NameList names, Table& table);

}  // namespace tusker::sql
