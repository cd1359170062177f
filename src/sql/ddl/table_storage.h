// Replaces the trees of tables and indexes.
#pragma once

#include "sql/ddl/schema_change.h"
#include "sql/table/table_builder.h"

namespace tusker::sql {

// Gives `index` a new, empty tree, and records which snapshots may read through it once it is filled.
void CreateIndexTree(const SchemaChange& change, Index& index);
// Fills the empty trees of these secondary indexes of `table`, which is the catalog's current descriptor.
void FillIndexes(const SchemaChange& change, const Table& table, std::span<const Oid> index_oids);
// For a change after which a name may stand for other data, as at the end of "add a column, fill it, drop the
// old one". An older snapshot would miss the filling, so this transaction and every later user must advance
// or fail.
void ExcludeOlderSnapshots(const SchemaChange& change, Table& table);

void DropTrees(const SchemaChange& change, const Table& table);
void DropTrees(const SchemaChange& change, const Index& index);

struct ComputedColumn {
  int column_index;
  const BoundExpression* expression;  // Reads the old row.
};

// These require ACCESS EXCLUSIVE, and return the new descriptor.
TablePointer EmptyTable(const SchemaChange& change, const Table& table);
// Stores `definition`, an edited copy of `table`, and copies the rows into new trees.
TablePointer RewriteTable(const SchemaChange& change, const Table& table, Table definition,
                          const std::vector<ComputedColumn>& computed_columns);
// The same, for a `definition` with the same columns.
TablePointer RewriteTable(const SchemaChange& change, const Table& table, Table definition);

}  // namespace tusker::sql
