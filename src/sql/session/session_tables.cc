#include "sql/session/session_tables.h"

#include <algorithm>

#include "common/units.h"
#include "io/fiber.h"
#include "page/page.h"
#include "sql/functions/function.h"
#include "sql/session/active_session.h"
#include "sql/session/database.h"
#include "sql/session/monitoring/session_activity.h"
#include "sql/session/routines/routine_call.h"
#include "sql/session/sandbox.h"
#include "sql/session/session_roles.h"
#include "sql/session/setting_definition.h"
#include "sql/types/array.h"
#include "transaction/engine.h"

namespace tusker::sql {
namespace {

ActiveSession& GetSession(FunctionContext& context) {
  return static_cast<SessionContext&>(context).GetSession();
}

Value MakeText(std::string_view text) { return Value::FromBytes(text); }
Value MakeTextOrNull(std::string_view text) { return text.empty() ? Value::Null() : MakeText(text); }
Value MakeInteger(int64_t integer) { return Value::FromInteger(integer); }
Value MakeXidOrNull(uint64_t id) { return id == 0 ? Value::Null() : MakeInteger(static_cast<uint32_t>(id)); }
Value MakeTimestampOrNull(int64_t unix_us) {
  return unix_us == 0 ? Value::Null() : MakeInteger(UnixUsToTimestamp(unix_us));
}

void ProduceActivityRows(ExecutionContext& context, VirtualRowSink& sink) {
  Database& database = GetSession(context.functions).data.database;
  const auto cached_texts = database.GetPlanCache().ListTexts(kMaxQueryTextBytes + 1);
  std::vector<uint32_t> process_ids = database.ListProcessIds();
  std::sort(process_ids.begin(), process_ids.end());
  auto horizons = context.transaction.GetEngine().ListSessionHorizons();
  for (const uint32_t process_id : process_ids) {
    context.functions.CheckInterrupts();
    std::optional<ActivityRow> activity = database.FindActivity(process_id);
    if (!activity) continue;
    ActivityRow& row = *activity;
    const auto cached_text = cached_texts.find(row.statement_id);
    if (row.statement_text.empty() && !row.is_request_queued && cached_text != cached_texts.end()) {
      row.statement_text = TruncateQuery(cached_text->second);
    }
    const io::WaitEventName wait =
        row.wait_event == io::WaitEvent::kNone ? io::WaitEventName() : io::GetWaitEventName(row.wait_event);
    const Oid role_oid = row.settings->session_role_oid;
    const std::string user_name = GetRoleName(GetSession(context.functions), role_oid);
    if (!CanInspectSessionsOf(GetSession(context.functions), role_oid))
      row.statement_text = "<insufficient privilege>";
    sink.AddRow({MakeInteger(kDatabaseOid),
                 MakeText(database.GetName()),
                 MakeInteger(process_id),
                 Value::Null(),
                 MakeInteger(role_oid),
                 user_name.empty() ? Value::Null() : MakeText(user_name),
                 MakeText(*row.settings->Find("application_name")),
                 Value::Null(),
                 Value::Null(),
                 Value::Null(),
                 MakeTimestampOrNull(row.backend_start_us),
                 MakeTimestampOrNull(row.transaction_start_us),
                 MakeTimestampOrNull(row.statement_start_us),
                 MakeTimestampOrNull(row.state_change_us),
                 MakeTextOrNull(wait.type),
                 MakeTextOrNull(wait.name),
                 MakeText(GetStateName(row.state)),
                 MakeXidOrNull(horizons[process_id].transaction_id),
                 MakeXidOrNull(horizons[process_id].snapshot_id),
                 Value::Null(),
                 MakeText(row.statement_text),
                 MakeText("client backend")});
  }
}

void ProduceLockRows(ExecutionContext& context, VirtualRowSink& sink) {
  using transaction::LockKind;
  constexpr std::string_view kKindNames[] = {"relation", "tuple", "transactionid", "advisory", "advisory"};
  constexpr std::string_view kTableModeNames[] = {
      "AccessShareLock", "RowShareLock",          "RowExclusiveLock", "ShareUpdateExclusiveLock",
      "ShareLock",       "ShareRowExclusiveLock", "ExclusiveLock",    "AccessExclusiveLock"};
  constexpr std::string_view kRowModeNames[] = {"AccessShareLock", "RowShareLock", "ExclusiveLock",
                                                "AccessExclusiveLock", "RowExclusiveLock"};
  for (const transaction::LockDescription& lock : context.transaction.ListLocks()) {
    const auto get_if = [](bool condition, uint64_t value) {
      return condition ? MakeInteger(static_cast<uint32_t>(value)) : Value::Null();
    };
    const bool has_key = lock.kind != LockKind::kTable && lock.kind != LockKind::kTransaction;
    sink.AddRow(
        {MakeText(kKindNames[static_cast<size_t>(lock.kind)]),
         get_if(lock.kind != LockKind::kTransaction, kDatabaseOid),
         get_if(lock.kind == LockKind::kTable, lock.key), Value::Null(), Value::Null(), Value::Null(),
         get_if(lock.kind == LockKind::kTransaction, lock.key), get_if(has_key, lock.key >> 32),
         get_if(has_key, lock.key), get_if(has_key, lock.kind == LockKind::kAdvisoryPair ? 2 : 1),
         Value::Null(), MakeInteger(lock.session_id),
         MakeText(lock.kind == LockKind::kRow ? kRowModeNames[lock.mode] : kTableModeNames[lock.mode]),
         Value::FromBool(lock.is_granted), Value::FromBool(false), Value::Null()});
  }
}

void ProduceSettingRows(ExecutionContext& context, VirtualRowSink& sink) {
  constexpr std::string_view kTypeNames[] = {"bool", "integer", "integer", "integer",
                                             "real", "enum",    "string"};
  ActiveSession& session = GetSession(context.functions);
  for (const SettingDefinition& definition : GetSettingDefinitions()) {
    const std::string_view unit = definition.type == SettingType::kMilliseconds ? "ms"
                                  : definition.type == SettingType::kKilobytes  ? "kB"
                                                                                : "";
    const auto in_base_unit = [&](std::string_view value) {
      return unit.empty() ? std::string(value) : std::to_string(GetSettingInteger(definition, value));
    };
    const std::string value = in_base_unit(*session.context.FindSetting(definition.name));
    const std::string boot_value = in_base_unit(definition.default_value);
    const std::string reset_value = in_base_unit(*session.data.settings->FindResetValue(definition.name));
    sink.AddRow({MakeText(definition.name), MakeText(value), MakeTextOrNull(unit), MakeText("Tusker"),
                 MakeText(definition.description), Value::Null(),
                 MakeText(definition.access == SettingAccess::kReadOnly ? "internal" : "user"),
                 MakeText(kTypeNames[static_cast<size_t>(definition.type)]),
                 MakeText(value != reset_value  ? "session"
                          : value != boot_value ? "client"
                                                : "default"),
                 Value::Null(), Value::Null(), Value::Null(), MakeText(boot_value), MakeText(reset_value),
                 Value::Null(), Value::Null(), Value::FromBool(false)});
  }
}

void ProducePreparedStatementRows(ExecutionContext& context, VirtualRowSink& sink) {
  memory::Arena arena(context.accountant, memory::Consumer::kOperators);
  for (const NamedStatement* named : GetSession(context.functions).data.statements.GetAll()) {
    if (named->IsDeferred()) continue;
    arena.Reset();
    std::vector<Value> types;
    for (const Oid type : named->statement->parameter_types) types.push_back(MakeInteger(type));
    sink.AddRow({MakeText(named->name), MakeText(named->statement->text), Value::Null(),
                 MakeArray(oid::kRegtype, types, arena), Value::FromBool(named->is_from_sql), Value::Null(),
                 Value::Null()});
  }
}

void ProduceCursorRows(ExecutionContext& context, VirtualRowSink& sink) {
  for (const auto& portal : GetSession(context.functions).named_portals) {
    if (portal->state == Portal::State::kClosed) continue;
    sink.AddRow({MakeText(portal->name), MakeText(TruncateQuery(portal->text)),
                 Value::FromBool(portal->is_holdable),
                 Value::FromBool(portal->is_declared && !portal->formats.empty()),
                 Value::FromBool(portal->is_scrollable), Value::Null()});
  }
}

Value GetBlockingPids(const FunctionCall& call, const Value* arguments) {
  std::vector<Value> process_ids;
  transaction::Engine& engine = GetSession(call.context).data.database.GetEngine();
  for (const uint32_t process_id : engine.GetBlockingSessionIds(arguments[0].GetInteger())) {
    process_ids.push_back(MakeInteger(process_id));
  }
  return MakeArray(oid::kInt4, process_ids, call.arena);
}

Value SignalBackend(const FunctionCall& call, int64_t process_id, bool terminates) {
  ActiveSession& session = GetSession(call.context);
  RequireNoSandbox(session, "a function that signals a session");
  if (process_id != session.data.engine_state.GetSessionId())
    RequireNoReadOnlyLogin(session, "signal another session");
  const SettingsPointer settings =
      session.data.database.FindActivity(process_id).value_or(ActivityRow()).settings;
  if (settings != nullptr && !CanInspectSessionsOf(session, settings->session_role_oid))
    ThrowError(sqlstate::kInsufficientPrivilege,
               "permission denied to signal PID {}, which belongs to another role", process_id);
  Database& database = session.data.database;
  // The role of a session that has yet to resume after a crash is not known.
  const bool is_permitted =
      settings != nullptr || (process_id > 0 && CanInspectSessionsOf(session, kOwnerRoleOid));
  const bool is_found = is_permitted && (terminates ? database.TerminateAndMarkSession(process_id)
                                                    : database.CancelStatement(process_id));
  if (is_found && terminates && session.running_portal != nullptr)
    session.running_portal->has_terminated_session = true;
  if (!is_found)
    session.SendWarning(sqlstate::kWarning, fmt::format("PID {} is not a Tusker session", process_id));
  session.context.CheckInterrupts();
  return Value::FromBool(is_found);
}

Value CancelBackend(const FunctionCall& call, const Value* arguments) {
  return SignalBackend(call, arguments[0].GetInteger(), /*terminates=*/false);
}

Value TerminateBackend(const FunctionCall& call, const Value* arguments) {
  return SignalBackend(call, arguments[0].GetInteger(), /*terminates=*/true);
}

Value TerminateBackendAndWait(const FunctionCall& call, const Value* arguments) {
  constexpr int64_t kPollIntervalMs = 5;
  const int64_t timeout_ms = arguments[1].GetInteger();
  if (timeout_ms < 0) ThrowError(sqlstate::kNumericValueOutOfRange, "\"timeout\" must not be negative");
  const Value is_found = TerminateBackend(call, arguments);
  if (!is_found.GetBool() || timeout_ms == 0) return is_found;
  Database& database = GetSession(call.context).data.database;
  for (int64_t waited_ms = 0; waited_ms < timeout_ms; waited_ms += kPollIntervalMs) {
    call.context.Sleep(kPollIntervalMs * kMillisecond);
    if (!database.VisitSession(arguments[0].GetInteger(), [](SessionData&) {})) return is_found;
  }
  return Value::FromBool(false);
}

Value GetTriggerDepth(const FunctionCall& call, const Value* /*arguments*/) {
  const RoutineCall* routine = static_cast<SessionContext&>(call.context).GetSession().routine_call;
  return Value::FromInteger((routine != nullptr ? routine->GetTriggerDepth() : 0) +
                            static_cast<CatalogFunctionContext&>(call.context).referential_action_depth);
}

constexpr Function kFunctions[] = {
    DefineScalar("pg_trigger_depth", {}, oid::kInt4, GetTriggerDepth).Stable(),
    DefineScalar("pg_blocking_pids", {oid::kInt4}, oid::kInt4Array, GetBlockingPids).Volatile(),
    DefineScalar("pg_cancel_backend", {oid::kInt4}, oid::kBool, CancelBackend).Volatile(),
    DefineScalar("pg_terminate_backend", {oid::kInt4}, oid::kBool, TerminateBackend).Volatile(),
    DefineScalar("pg_terminate_backend", {oid::kInt4, oid::kInt8}, oid::kBool, TerminateBackendAndWait)
        .Volatile(),
};

void ProduceTransactionRow(ExecutionContext& context, VirtualRowSink& sink) {
  const transaction::EngineStatistics statistics = context.transaction.GetEngine().GetStatistics();
  sink.AddRow({MakeInteger(statistics.commit_count), MakeInteger(statistics.abort_count),
               MakeInteger(statistics.snapshot_advance_count),
               MakeInteger(statistics.serialization_failure_count), MakeInteger(statistics.deadlock_count),
               MakeInteger(statistics.undo_page_count * page::kPageBytes),
               MakeInteger(statistics.oldest_snapshot_lag_bytes)});
}

}  // namespace

void RegisterSessionTables(Catalog& catalog) {
  RegisterFunctions(kFunctions);
  catalog.RegisterVirtualTable(
      {"pg_stat_activity",
       "datid oid, datname name, pid int4, leader_pid int4, usesysid oid, usename name, application_name "
       "text, "
       "client_addr inet, client_hostname text, client_port int4, backend_start timestamptz, "
       "xact_start timestamptz, query_start timestamptz, state_change timestamptz, wait_event_type text, "
       "wait_event text, state text, backend_xid xid, backend_xmin xid, query_id int8, query text, "
       "backend_type text",
       ProduceActivityRows});
  catalog.RegisterVirtualTable(
      {"pg_locks",
       "locktype text, database oid, relation oid, page int4, tuple int2, virtualxid text, transactionid "
       "xid, "
       "classid oid, objid oid, objsubid int2, virtualtransaction text, pid int4, mode text, granted bool, "
       "fastpath bool, waitstart timestamptz",
       ProduceLockRows});
  catalog.RegisterVirtualTable(
      {"tusker_transactions",
       "write_commits int8, write_aborts int8, snapshot_advances int8, serialization_failures int8, "
       "deadlocks int8, undo_bytes int8, oldest_snapshot_lag_bytes int8",
       ProduceTransactionRow});
  catalog.RegisterVirtualTable(
      {"pg_settings",
       "name text, setting text, unit text, category text, short_desc text, extra_desc text, context text, "
       "vartype text, source text, min_val text, max_val text, enumvals text[], boot_val text, reset_val "
       "text, "
       "sourcefile text, sourceline int4, pending_restart bool",
       ProduceSettingRows});
  catalog.RegisterVirtualTable(
      {"pg_prepared_statements",
       "name text, statement text, prepare_time timestamptz, parameter_types regtype[], "
       "from_sql bool, generic_plans int8, custom_plans int8",
       ProducePreparedStatementRows});
  catalog.RegisterVirtualTable(
      {"pg_cursors",
       "name text, statement text, is_holdable bool, is_binary bool, is_scrollable bool, "
       "creation_time timestamptz",
       ProduceCursorRows});
}

}  // namespace tusker::sql
