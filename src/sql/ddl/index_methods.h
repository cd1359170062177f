// Indexes that are declared with another access method than btree.
#pragma once

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

IndexMethod ParseIndexMethod(std::string_view name);
// Throws 42704 or 42804 unless the key has an operator class of `method` that accepts its type.
void CheckOperatorClass(const SchemaChange& change, IndexMethod method, const IndexKey& key);

// Checks that the index's method and operator classes accept its definition. Marks it as unbuilt, with a
// notice, unless a B-tree serves the same queries and has room for any row. Call it again when the types of
// its columns change.
void ApplyIndexMethod(const SchemaChange& change, const Table& table, Index& index);

// Throws unless the method of an exclusion constraint's index supports its types and operators.
void CheckExclusionOperators(const SchemaChange& change, const Index& index);

// Whether the operator class of the key is one of btree_gist.
bool NeedsBtreeGist(IndexMethod method, const IndexKey& key);

}  // namespace tusker::sql
