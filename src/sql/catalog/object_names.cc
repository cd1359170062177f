#include "sql/catalog/object_names.h"

#include "sql/types/format.h"

namespace tusker::sql {

std::optional<RelationName> FindRelationName(const CatalogSnapshot& catalog, Oid relation_oid) {
  if (const Table* table = catalog.FindTable(relation_oid)) return {{table->schema_oid, table->name}};
  const IndexReference found = catalog.FindIndex(relation_oid);
  if (found.index == nullptr) return std::nullopt;
  return {{found.table->schema_oid, found.index->name}};
}

std::string FormatQualifiedName(const CatalogSnapshot& catalog, Oid schema_oid, std::string_view name) {
  return QuoteIdentifier(catalog.FindSchema(schema_oid)->name) + "." + QuoteIdentifier(name);
}

std::string FormatRelationName(const CatalogSnapshot& catalog, Oid relation_oid, SearchPath search_path) {
  const RelationName relation = *FindRelationName(catalog, relation_oid);
  if (catalog.FindRelationOid("", relation.name, search_path) == relation_oid) {
    return QuoteIdentifier(relation.name);
  }
  return FormatQualifiedName(catalog, relation.schema_oid, relation.name);
}

}  // namespace tusker::sql
