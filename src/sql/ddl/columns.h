#pragma once

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

// Appends a column to `table`, which need not be in the catalog yet, and creates its sequence. Leaves out the
// generation expression and the constraints other than NOT NULL.
void AppendColumn(const SchemaChange& change, Table& table, const ast::ColumnDefinition& definition);
// Checks the column's name and type, and the number of columns.
void AppendColumn(Table& table, Column column);

void SetGenerationExpression(const SchemaChange& change, Table& table, int column_index,
                             const ast::Expression& expression);
// Call it when all generation expressions are set.
void RejectNestedGeneration(const SchemaChange& change, const Table& table);

void MakeIdentity(const SchemaChange& change, Table& table, int column_index, ast::Identity identity,
                  std::span<const ast::Option> options);

// Returns the collation's OID, or 0 for an empty name or the default. Throws 0A000 unless it orders like "C".
Oid ResolveCollation(const SchemaChange& change, std::string_view name, Oid type);

// Throws 42P16 for a pseudo-type, such as record.
void RequireStorableType(std::string_view column_name, Oid type);

// ALTER TABLE ... ADD COLUMN, without the constraints other than NOT NULL. May rewrite the table. Returns
// false if IF NOT EXISTS skips it.
bool AddColumn(const SchemaChange& change, const Table& table, const ast::AlterTableAction& action);

// Throws 23502 if the column is NULL in some row.
void VerifyNotNull(const SchemaChange& change, const Table& table, int column_index);

}  // namespace tusker::sql
