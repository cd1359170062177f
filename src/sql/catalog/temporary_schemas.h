// A session's temporary objects are ordinary ones in a schema of its own, pg_temp_OID.
#pragma once

#include "common/error.h"
#include "sql/catalog/catalog_snapshot.h"
#include "sql/functions/function_context.h"

namespace tusker::sql {

inline constexpr std::string_view kTemporarySchemaAlias = "pg_temp";
inline constexpr std::string_view kTemporarySchemaPrefix = "pg_temp_";

inline bool IsTemporarySchema(const CatalogSnapshot& catalog, Oid schema_oid) {
  const Schema* schema = catalog.FindSchema(schema_oid);
  return schema != nullptr && schema->name.starts_with(kTemporarySchemaPrefix);
}

inline bool IsOwnTemporarySchema(const CatalogSnapshot& catalog, Oid schema_oid, FunctionContext& session) {
  const Schema* schema = catalog.FindSchema(schema_oid);
  return schema != nullptr && schema->name == session.GetTemporarySchemaName();
}

inline bool IsForeignTemporarySchema(const CatalogSnapshot& catalog, Oid schema_oid,
                                     FunctionContext& session) {
  return IsTemporarySchema(catalog, schema_oid) && !IsOwnTemporarySchema(catalog, schema_oid, session);
}

inline void RequireNoForeignTemporarySchema(const CatalogSnapshot& catalog, Oid schema_oid,
                                            FunctionContext& session) {
  if (IsForeignTemporarySchema(catalog, schema_oid, session))
    ThrowError(sqlstate::kFeatureNotSupported, "cannot access temporary tables of other sessions");
}

}  // namespace tusker::sql
