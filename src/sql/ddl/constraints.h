#pragma once

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

// Adds the constraint and, unless it is NOT VALID, verifies the table's rows.
void AddConstraint(const SchemaChange& change, Oid table_oid, const ast::Constraint& definition);

// Adds a primary key or unique constraint that `index` enforces, and builds the index. `constraint` gives the
// kind and the deferrability.
void AddKeyConstraint(const SchemaChange& change, Oid table_oid, Index index, Constraint constraint);

// Throws unless every row satisfies the constraint. A unique index verifies itself.
void VerifyConstraint(const SchemaChange& change, const Table& table, const Constraint& constraint);

// Throws unless the columns of the foreign key can be compared by their index keys.
void CheckForeignKeyTypes(const SchemaChange& change, const Table& child, const Constraint& constraint,
                          const Table& parent);

// Throws 42710.
void RequireUnusedConstraintName(const Table& table, std::string_view name);

// Sets Constraint::has_linked_char_and_text of a stored foreign key, if that applies.
void RecordForeignKeyTypes(const SchemaChange& change, const Table& child, const Constraint& constraint);

}  // namespace tusker::sql
