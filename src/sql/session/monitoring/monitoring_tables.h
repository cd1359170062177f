#pragma once

#include "sql/catalog/catalog.h"

namespace tusker::sql {

// pg_stat_statements, pg_stat_database, and the functions that monitoring tools call with them.
void RegisterMonitoringTables(Catalog& catalog);

}  // namespace tusker::sql
