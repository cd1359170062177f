#include "sql/session/monitoring/monitoring_tables.h"

#include <cmath>

#include "sql/catalog/installed_extensions.h"
#include "sql/catalog/privileges.h"
#include "sql/functions/adapter.h"
#include "sql/session/active_session.h"
#include "sql/session/database.h"
#include "sql/system/system_catalog.h"
#include "sql/system/system_scan.h"
#include "sql/types/scalar_format.h"
#include "transaction/engine.h"

namespace tusker::sql {
namespace {

constexpr TableLayout kDatabaseLayout = {
    "pg_stat_database", 12266,
    "datid oid, datname name, numbackends int4, xact_commit int8, xact_rollback int8, blks_read int8, "
    "blks_hit int8, tup_returned int8, tup_fetched int8, tup_inserted int8, tup_updated int8, tup_deleted "
    "int8, conflicts int8, temp_files int8, temp_bytes int8, deadlocks int8, checksum_failures int8, "
    "checksum_last_failure timestamptz, blk_read_time float8, blk_write_time float8, session_time float8, "
    "active_time float8, idle_in_transaction_time float8, sessions int8, sessions_abandoned int8, "
    "sessions_fatal int8, sessions_killed int8, stats_reset timestamptz"};
constexpr TableLayout kBackgroundWriterLayout = {
    "pg_stat_bgwriter", 12289,
    "checkpoints_timed int8, checkpoints_req int8, checkpoint_write_time float8, checkpoint_sync_time "
    "float8, buffers_checkpoint int8, buffers_clean int8, maxwritten_clean int8, buffers_backend int8, "
    "buffers_backend_fsync int8, buffers_alloc int8, stats_reset timestamptz"};
constexpr TableLayout kStatementLayout = {
    "pg_stat_statements", 12900,
    "userid oid, dbid oid, toplevel bool, queryid int8, query text, plans int8, total_plan_time float8, "
    "min_plan_time float8, max_plan_time float8, mean_plan_time float8, stddev_plan_time float8, calls "
    "int8, total_exec_time float8, min_exec_time float8, max_exec_time float8, mean_exec_time float8, "
    "stddev_exec_time float8, rows int8, shared_blks_hit int8, shared_blks_read int8, shared_blks_dirtied "
    "int8, shared_blks_written int8, local_blks_hit int8, local_blks_read int8, local_blks_dirtied int8, "
    "local_blks_written int8, temp_blks_read int8, temp_blks_written int8, blk_read_time float8, "
    "blk_write_time float8, temp_blk_read_time float8, temp_blk_write_time float8, wal_records int8, "
    "wal_fpi int8, wal_bytes numeric, jit_functions int8, jit_generation_time float8, jit_inlining_count "
    "int8, jit_inlining_time float8, jit_optimization_count int8, jit_optimization_time float8, "
    "jit_emission_count int8, jit_emission_time float8"};

Database& GetDatabase(FunctionContext& context) {
  return static_cast<SessionContext&>(context).GetSession().data.database;
}

void ProduceDatabaseRow(SystemScan& scan) {
  const Database& database = GetDatabase(scan.context.functions);
  const transaction::EngineStatistics statistics = database.GetEngine().GetStatistics();
  scan.AddRow({{"datid", kDatabaseOid},
               {"datname", scan.database_name},
               {"numbackends", database.GetSessionCount()},
               {"xact_commit", statistics.commit_count},
               {"xact_rollback", statistics.abort_count},
               {"blks_read", statistics.page_miss_count},
               {"blks_hit", statistics.page_hit_count},
               {"conflicts", 0},
               {"deadlocks", statistics.deadlock_count},
               {"stats_reset", UnixUsToTimestamp(database.GetStartTimeUs())}});
}

// A compute never writes a page. postgres_exporter accepts no NULL here.
void ProduceBackgroundWriterRow(SystemScan& scan) {
  scan.AddRow({{"checkpoints_timed", 0},
               {"checkpoints_req", 0},
               {"checkpoint_write_time", Value::FromFloat(0)},
               {"checkpoint_sync_time", Value::FromFloat(0)},
               {"buffers_checkpoint", 0},
               {"buffers_clean", 0},
               {"maxwritten_clean", 0},
               {"buffers_backend", 0},
               {"buffers_backend_fsync", 0},
               {"buffers_alloc", scan.context.transaction.GetEngine().GetStatistics().page_miss_count},
               {"stats_reset", UnixUsToTimestamp(GetDatabase(scan.context.functions).GetStartTimeUs())}});
}

void ProduceStatementRows(SystemScan& scan) {
  if (!FindInstalledExtension(scan.catalog, kStatementStatisticsExtensionName))
    ThrowError(sqlstate::kObjectNotInPrerequisiteState,
               "statements are counted only after CREATE EXTENSION pg_stat_statements");
  // Entries do not record their role, so only the owner sees the texts.
  const bool is_owner = scan.checker.IsOwner();
  const auto make_milliseconds = [](auto duration_us) {
    return Value::FromFloat(static_cast<double>(duration_us) / 1000);
  };
  for (const StatementStatistics::Entry& entry :
       GetDatabase(scan.context.functions).GetStatementStatistics().ListEntries()) {
    const auto call_count = static_cast<double>(entry.call_count);
    const double mean_us = static_cast<double>(entry.total_us) / call_count;
    const double variance = std::max(entry.sum_of_squares / call_count - mean_us * mean_us, 0.0);
    scan.AddRow({{"userid", kOwnerRoleOid},
                 {"dbid", kDatabaseOid},
                 {"toplevel", true},
                 {"queryid", entry.query_id},
                 {"query", is_owner ? std::string_view(entry.text) : "<insufficient privilege>"},
                 {"plans", 0},
                 {"total_plan_time", make_milliseconds(0)},
                 {"calls", entry.call_count},
                 {"total_exec_time", make_milliseconds(entry.total_us)},
                 {"min_exec_time", make_milliseconds(entry.min_us)},
                 {"max_exec_time", make_milliseconds(entry.max_us)},
                 {"mean_exec_time", make_milliseconds(mean_us)},
                 {"stddev_exec_time", make_milliseconds(std::sqrt(variance))},
                 {"rows", entry.row_count}});
  }
}

constexpr Function kFunctions[] = {
    Define("pg_postmaster_start_time", {}, oid::kTimestamptz,
           [](const FunctionCall& call) {
             return UnixUsToTimestamp(GetDatabase(call.context).GetStartTimeUs());
           })
        .Stable(),
    Define("pg_current_wal_lsn", {}, oid::kPgLsn,
           [](const FunctionCall& call) {
             return MakeLsn(GetDatabase(call.context).GetEngine().GetCommitPoint(), call.arena);
           })
        .Volatile(),
    // NULL on a server that is not a replica.
    Define("pg_last_wal_receive_lsn", {}, oid::kPgLsn, [] { return Value(); }).Volatile(),
    Define("pg_last_wal_replay_lsn", {}, oid::kPgLsn, [] { return Value(); }).Volatile(),
    Define("pg_last_xact_replay_timestamp", {}, oid::kTimestamptz, [] { return Value(); }).Volatile(),
};

}  // namespace

void RegisterMonitoringTables(Catalog& catalog) {
  RegisterFunctions(kFunctions);
  RegisterSystemTable(catalog, kPgCatalogSchemaOid, kBackgroundWriterLayout, ProduceBackgroundWriterRow);
  RegisterSystemTable(catalog, kPgCatalogSchemaOid, kDatabaseLayout, ProduceDatabaseRow);
  RegisterSystemTable(catalog, kPgCatalogSchemaOid, kStatementLayout, ProduceStatementRows);
}

}  // namespace tusker::sql
