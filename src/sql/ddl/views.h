#pragma once

#include "sql/binder/stored_definition.h"
#include "sql/ddl/schema_change.h"

namespace tusker::sql {

ViewDefinition MakeViewDefinition(const CatalogSnapshot& catalog, CanonicalText query);

// Makes the view's query produce the names of the view's columns, so that the query alone defines the view.
void ApplyViewColumnNames(const SchemaChange& change, Table& view);

// Appends the query's output columns to `table`, under `names` as far as those go.
void AppendOutputColumns(const BoundStatement& statement, ast::NameList names, Table& table);

}  // namespace tusker::sql
