// The views that monitoring tools read. A figure that Tusker does not count is NULL. The views of processes
// that it does not have, such as replication, are empty.
#include "sql/catalog/estimates.h"
#include "sql/system/system_scan.h"
#include "sql/system/table_layouts.h"
#include "transaction/transaction.h"

namespace tusker::sql {
namespace {

constexpr TableLayout kLayouts[] = {
    {"pg_stat_all_tables", 12142,
     "relid oid, schemaname name, relname name, seq_scan int8, seq_tup_read int8, idx_scan int8, "
     "idx_tup_fetch int8, n_tup_ins int8, n_tup_upd int8, n_tup_del int8, n_tup_hot_upd int8, n_live_tup "
     "int8, n_dead_tup int8, n_mod_since_analyze int8, n_ins_since_vacuum int8, last_vacuum timestamptz, "
     "last_autovacuum timestamptz, last_analyze timestamptz, last_autoanalyze timestamptz, vacuum_count "
     "int8, autovacuum_count int8, analyze_count int8, autoanalyze_count int8"},
    {"pg_stat_user_tables", 12161,
     "relid oid, schemaname name, relname name, seq_scan int8, seq_tup_read int8, idx_scan int8, "
     "idx_tup_fetch int8, n_tup_ins int8, n_tup_upd int8, n_tup_del int8, n_tup_hot_upd int8, n_live_tup "
     "int8, n_dead_tup int8, n_mod_since_analyze int8, n_ins_since_vacuum int8, last_vacuum timestamptz, "
     "last_autovacuum timestamptz, last_analyze timestamptz, last_autoanalyze timestamptz, vacuum_count "
     "int8, autovacuum_count int8, analyze_count int8, autoanalyze_count int8"},
    {"pg_statio_all_tables", 12170,
     "relid oid, schemaname name, relname name, heap_blks_read int8, heap_blks_hit int8, idx_blks_read "
     "int8, idx_blks_hit int8, toast_blks_read int8, toast_blks_hit int8, tidx_blks_read int8, "
     "tidx_blks_hit int8"},
    {"pg_statio_user_tables", 12179,
     "relid oid, schemaname name, relname name, heap_blks_read int8, heap_blks_hit int8, idx_blks_read "
     "int8, idx_blks_hit int8, toast_blks_read int8, toast_blks_hit int8, tidx_blks_read int8, "
     "tidx_blks_hit int8"},
    {"pg_stat_all_indexes", 12183,
     "relid oid, indexrelid oid, schemaname name, relname name, indexrelname name, idx_scan int8, "
     "idx_tup_read int8, idx_tup_fetch int8"},
    {"pg_stat_user_indexes", 12192,
     "relid oid, indexrelid oid, schemaname name, relname name, indexrelname name, idx_scan int8, "
     "idx_tup_read int8, idx_tup_fetch int8"},
    {"pg_statio_all_indexes", 12196,
     "relid oid, indexrelid oid, schemaname name, relname name, indexrelname name, idx_blks_read int8, "
     "idx_blks_hit int8"},
    {"pg_statio_user_indexes", 12205,
     "relid oid, indexrelid oid, schemaname name, relname name, indexrelname name, idx_blks_read int8, "
     "idx_blks_hit int8"},
    {"pg_stat_database_conflicts", 12271,
     "datid oid, datname name, confl_tablespace int8, confl_lock int8, confl_snapshot int8, "
     "confl_bufferpin int8, confl_deadlock int8"},
    {"pg_stat_archiver", 12285,
     "archived_count int8, last_archived_wal text, last_archived_time timestamptz, failed_count int8, "
     "last_failed_wal text, last_failed_time timestamptz, stats_reset timestamptz"},
    {"pg_stat_replication", 12227,
     "pid int4, usesysid oid, usename name, application_name text, client_addr inet, client_hostname text, "
     "client_port int4, backend_start timestamptz, backend_xmin xid, state text, sent_lsn pg_lsn, write_lsn "
     "pg_lsn, flush_lsn pg_lsn, replay_lsn pg_lsn, write_lag interval, flush_lag interval, replay_lag "
     "interval, "
     "sync_priority int4, sync_state text, reply_time timestamptz"},
    {"pg_stat_wal_receiver", 12236,
     "pid int4, status text, receive_start_lsn pg_lsn, receive_start_tli int4, written_lsn pg_lsn, "
     "flushed_lsn "
     "pg_lsn, received_tli int4, last_msg_send_time timestamptz, last_msg_receipt_time timestamptz, "
     "latest_end_lsn pg_lsn, latest_end_time timestamptz, slot_name text, sender_host text, sender_port "
     "int4, conninfo text"},
    {"pg_stat_subscription", 12244,
     "subid oid, subname name, pid int4, relid oid, received_lsn pg_lsn, last_msg_send_time timestamptz, "
     "last_msg_receipt_time timestamptz, latest_end_lsn pg_lsn, latest_end_time timestamptz"},
    {"pg_stat_progress_vacuum", 12302,
     "pid int4, datid oid, datname name, relid oid, phase text, heap_blks_total int8, heap_blks_scanned "
     "int8, heap_blks_vacuumed int8, index_vacuum_count int8, max_dead_tuples int8, num_dead_tuples int8"},
    {"pg_replication_slots", 12257,
     "slot_name name, plugin name, slot_type text, datoid oid, database name, temporary bool, active bool, "
     "active_pid int4, xmin xid, catalog_xmin xid, restart_lsn pg_lsn, confirmed_flush_lsn pg_lsn, "
     "wal_status "
     "text, safe_wal_size int8, two_phase bool"},
};

// Monitoring must not wait for a schema change, so the estimate is NULL while the table is locked.
Value EstimateRowCount(SystemScan& scan, Oid table_oid) {
  transaction::Transaction& transaction = scan.context.transaction;
  if (!transaction.LockTable(table_oid, transaction::TableLockMode::kAccessShare,
                             transaction::WaitPolicy::kSkip))
    return {};
  const std::shared_ptr<const CatalogSnapshot> catalog = scan.context.catalog.GetSnapshot();
  const Table* table = catalog->FindTable(table_oid);
  return table == nullptr
             ? Value()
             : Value::FromInteger(transaction.GetEngine().EstimateTree(table->tree_id).entry_count);
}

void ProduceTableStatistics(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    if (table.kind != TableKind::kTable) return;
    scan.AddRow({{"relid", table.oid},
                 {"schemaname", scan.GetSchemaName(table.schema_oid)},
                 {"relname", table.name},
                 {"n_live_tup", EstimateRowCount(scan, table.oid)}});
  });
}

void ProduceTableNames(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    if (table.kind != TableKind::kTable) return;
    scan.AddRow({{"relid", table.oid},
                 {"schemaname", scan.GetSchemaName(table.schema_oid)},
                 {"relname", table.name}});
  });
}

void ProduceIndexNames(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    for (const Index& index : table.indexes) {
      scan.AddRow({{"relid", table.oid},
                   {"indexrelid", index.oid},
                   {"schemaname", scan.GetSchemaName(table.schema_oid)},
                   {"relname", table.name},
                   {"indexrelname", index.name}});
    }
  });
}

// Tools expect exactly one row.
void ProduceRowOfNulls(SystemScan& scan) { scan.AddRow({}); }

constexpr SystemProducer kProducers[] = {
    {"pg_stat_all_tables", ProduceTableStatistics}, {"pg_stat_user_tables", ProduceTableStatistics},
    {"pg_statio_all_tables", ProduceTableNames},    {"pg_statio_user_tables", ProduceTableNames},
    {"pg_stat_all_indexes", ProduceIndexNames},     {"pg_stat_user_indexes", ProduceIndexNames},
    {"pg_statio_all_indexes", ProduceIndexNames},   {"pg_statio_user_indexes", ProduceIndexNames},
    {"pg_stat_archiver", ProduceRowOfNulls},
};

}  // namespace

std::span<const TableLayout> GetStatisticsLayouts() { return kLayouts; }
std::span<const SystemProducer> GetStatisticsProducers() { return kProducers; }

}  // namespace tusker::sql
