// Names of objects as SQL text: quoted where needed, and qualified unless the search path finds the object.
#pragma once

#include <optional>
#include <string>

#include "sql/catalog/catalog_snapshot.h"

namespace tusker::sql {

// The schema and the name of a table, view, sequence or index.
struct RelationName {
  Oid schema_oid;
  std::string_view name;
};

std::optional<RelationName> FindRelationName(const CatalogSnapshot& catalog, Oid relation_oid);

// Always qualified.
std::string FormatQualifiedName(const CatalogSnapshot& catalog, Oid schema_oid, std::string_view name);
// Requires that the relation exists.
std::string FormatRelationName(const CatalogSnapshot& catalog, Oid relation_oid, SearchPath search_path);

}  // namespace tusker::sql
