// Storage options and the replica identity. They have no effect, but the catalog keeps them, so that schema
// comparisons see what was declared and pg_dump hands it back to PostgreSQL.
#pragma once

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

// Each replaces the options of the same names. Throws 22023 for an unknown name, and 0A000 for a view, whose
// options would change results.
void SetStorageOptions(std::span<const ast::Option> options, Table& table);
void SetStorageOptions(std::span<const ast::Option> options, Index& index);
void ResetStorageOptions(std::span<const ast::Option> options, std::vector<std::string>& stored_options);

void SetReplicaIdentity(const ast::AlterTableAction& action, Table& table);

// These clauses are validated, but not kept.
void CheckStorageHint(const ast::AlterTableAction& action, const Table& table);
void CheckClusteringIndex(const CatalogSnapshot& catalog, const Table& table, std::string_view index_name);

}  // namespace tusker::sql
