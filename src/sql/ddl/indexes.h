#pragma once

#include <span>

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

// Throws 42704 if the type has no order.
IndexKey MakeColumnKey(const SchemaChange& change, const Table& table, int column_index);
void RequireComparable(const SchemaChange& change, Oid type);
// Throws 42703.
std::vector<int> ResolveIndexColumns(const Table& table, std::span<const std::string_view> names);

// Names `index` as PostgreSQL does, unless it has a name, which it then claims.
void NameIndex(const SchemaChange& change, const Table& table, Index& index, std::string_view suffix);

// Adds `index`, which is named, to the table and fills it. A primary index rewrites the table and needs
// ACCESS EXCLUSIVE; the others need SHARE. Returns the index's OID.
Oid AddIndex(const SchemaChange& change, Oid table_oid, Index index);

// For a secondary index. Needs ACCESS EXCLUSIVE.
void RebuildIndex(const SchemaChange& change, Oid table_oid, Oid index_oid);

// The index of an exclusion constraint, without an OID.
Index MakeExclusionIndex(const SchemaChange& change, const Table& table, const ast::Constraint& definition);

// For an index that the current statement fills.
void MarkIndexBuilt(Index& index);
// Builds an index for which NeedsInvertedBuild holds, without blocking writers. Commits.
void BuildRecordedIndex(SchemaChange& change, Oid table_oid, Oid index_oid);

}  // namespace tusker::sql
