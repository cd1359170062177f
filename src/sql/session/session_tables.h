#pragma once

#include "sql/catalog/catalog.h"

namespace tusker::sql {

// Registers pg_stat_activity, pg_locks, pg_settings, pg_prepared_statements and pg_cursors, and the functions
// pg_blocking_pids, pg_cancel_backend and pg_terminate_backend.
void RegisterSessionTables(Catalog& catalog);

}  // namespace tusker::sql
