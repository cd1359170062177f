// The types that are not built in: enums, the types of extensions, row types, domains, and their array types.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/catalog_snapshot.h"
#include "sql/catalog/object_names.h"

namespace tusker::sql {

// Returns the OID that pg_type shows, or 0. An empty `schema_name` searches `search_path`.
Oid FindUserTypeOid(const CatalogSnapshot& catalog, std::string_view schema_name, std::string_view name,
                    SearchPath search_path);
// The name of the type, or of the elements of an array type.
std::optional<RelationName> FindTypeName(const CatalogSnapshot& catalog, Oid type);
// The same as SQL text, qualified unless `search_path` finds it.
std::optional<std::string> FormatUserTypeName(const CatalogSnapshot& catalog, Oid type,
                                              SearchPath search_path);

// The table, view, composite type or domain that defines `type` or its elements, or null.
const Table* FindTypeRelation(const CatalogSnapshot& catalog, Oid type);
// Turns the OID of a domain, or of its array type, into its base type with Type::domain.
Type ResolveType(const CatalogSnapshot& catalog, Oid type);
// Whether a value of `type` is or contains one of the type that the catalog object `object_oid` defines.
bool ContainsType(const CatalogSnapshot& catalog, Type type, Oid object_oid);
// Includes those of the domains that `domain` is based on.
bool HasDomainConstraints(const CatalogSnapshot& catalog, Oid domain);

// Lives as long as `table`.
std::span<const CompositeField> GetCompositeFields(const Table& table);

}  // namespace tusker::sql
