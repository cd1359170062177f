#pragma once

#include <memory>

#include "sql/catalog/catalog_snapshot.h"
#include "sql/catalog/virtual_table.h"

namespace tusker::sql {

// A catalog without storage, with these tables in schema public:
//   a (id int4 PRIMARY KEY, name varchar(10), price numeric, sold_at timestamptz)
//   b (id int8, a_id int4, tags text[], body jsonb DEFAULT '{}')
inline std::shared_ptr<const CatalogSnapshot> MakeSampleCatalog() {
  static const VirtualTableRegistry virtual_tables;
  Table a{.oid = 20000, .schema_oid = kPublicSchemaOid, .name = "a"};
  a.columns = {{"id", oid::kInt4},
               {"name", oid::kVarchar, 14},
               {"price", oid::kNumeric},
               {"sold_at", oid::kTimestamptz}};
  a.indexes = {
      {.oid = 20001, .name = "a_pkey", .keys = {{.column_index = 0}}, .is_primary = true, .is_unique = true}};
  Table b{.oid = 20002, .schema_oid = kPublicSchemaOid, .name = "b"};
  b.columns = {{"id", oid::kInt8}, {"a_id", oid::kInt4}, {"tags", oid::kTextArray}, {"body", oid::kJsonb}};
  b.columns[3].default_expression = "'{}'";
  const CatalogChange changes[] = {{CatalogChange::Kind::kSchema, kPublicSchemaOid, "",
                                    std::make_shared<Schema>(Schema{kPublicSchemaOid, "public"})},
                                   {CatalogChange::Kind::kTable, a.oid, "", std::make_shared<Table>(a)},
                                   {CatalogChange::Kind::kTable, b.oid, "", std::make_shared<Table>(b)}};
  return CatalogSnapshot(virtual_tables).Apply(changes);
}

}  // namespace tusker::sql
