#pragma once

#include <span>

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

// Creates the sequence of a serial or identity column, and returns its OID.
Oid CreateOwnedSequence(const SchemaChange& change, const Table& table, int column_index,
                        std::span<const ast::Option> options);

// Applies the options of ALTER SEQUENCE, and `new_type` unless it is 0.
void ChangeSequence(const SchemaChange& change, Oid sequence_oid, std::span<const ast::Option> options,
                    Oid new_type = 0);

void RestartSequence(const SchemaChange& change, Oid sequence_oid);

// The sequences that belong to a column of the table, or with -1 to any of its columns.
std::vector<Oid> FindOwnedSequences(const CatalogSnapshot& catalog, Oid table_oid, int column_index = -1);

}  // namespace tusker::sql
