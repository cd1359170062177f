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

}  // namespace tusker::sql
