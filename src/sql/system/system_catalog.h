#pragma once

#include "sql/catalog/catalog.h"
#include "sql/system/system_scan.h"
#include "sql/system/table_layouts.h"

namespace tusker::sql {

// Registers the tables of pg_catalog and information_schema that describe the schema, and the functions that
// go with them. Call it before the first session. The tables that describe sessions (pg_settings,
// pg_stat_activity, pg_locks, pg_prepared_statements, pg_cursors) are the compute's.
void RegisterSystemCatalog(Catalog& catalog);
// For a table whose rows come from a later layer. Without `produce`, the table is empty.
void RegisterSystemTable(Catalog& catalog, Oid schema_oid, const TableLayout& layout,
                         SystemProducer::Function produce);

}  // namespace tusker::sql
