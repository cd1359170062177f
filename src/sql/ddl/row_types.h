// A stored value of a composite type holds the names and types of its fields, so it must follow their
// changes.
#pragma once

#include <vector>

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

// Locks and returns the tables that store values of the type that `object_oid` defines, at any depth.
std::vector<TablePointer> LockTablesWithType(const SchemaChange& change, Oid object_oid, TableLockMode mode);

// Stores `table`. If the columns of a composite type change, rewrites the tables that store its values.
// Throws 0A000 if an attribute gets another type, or if the stored values have the row type of a table or
// view.
void PutRelationWithRowType(const SchemaChange& change, Table table);

}  // namespace tusker::sql
