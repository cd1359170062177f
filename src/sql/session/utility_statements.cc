#include "sql/session/utility_statements.h"

#include "sql/catalog/temporary_schemas.h"
#include "sql/catalog/type_lookup.h"
#include "sql/copy/copy_target.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/temporary_tables.h"
#include "sql/executor/explain.h"
#include "sql/expression/compiled_expression.h"
#include "sql/functions/unsupported_names.h"
#include "sql/session/catalog_migration.h"
#include "sql/session/cursor_statements.h"
#include "sql/session/database.h"
#include "sql/session/notifications/pending_notifications.h"
#include "sql/session/portal_runner.h"
#include "sql/session/query_planning.h"
#include "sql/session/routines/routine_statements.h"
#include "sql/session/sandbox.h"
#include "sql/session/session_roles.h"
#include "sql/session/session_undo.h"
#include "sql/session/setting_definition.h"
#include "sql/session/temporary_schema_reaper.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

using Kind = ast::StatementKind;

class SchemaChangeSession final : public DdlSession {
 public:
  SchemaChangeSession(ActiveSession& session, Portal& portal) : session_(session), portal_(portal) {}

  Parameters GetParameters() const override {
    return {GetInnerBindOptions(portal_).parameter_types, portal_.parameters,
            GetInnerBindOptions(portal_).variables};
  }
  bool IsInTransactionBlock() const override { return session_.IsInTransactionBlock(); }
  bool IsOnlyStatement() const override { return session_.IsOnlyStatement(); }
  void SetRowCount(uint64_t row_count) override { portal_.row_count = row_count; }
  bool IsReadByCursor(Oid table_oid) const override {
    return std::ranges::any_of(session_.named_portals, [&](const std::unique_ptr<Portal>& portal) {
      return portal.get() != &portal_ && portal->state != Portal::State::kClosed && portal->plan != nullptr &&
             (portal->is_declared ? portal->savepoint_serial >= 0
                                  : portal->state == Portal::State::kRunning) &&
             std::ranges::any_of(
                 portal->plan->plan.GetStatement().relations,
                 [&](const BoundRelation& relation) { return relation.table->oid == table_oid; });
    });
  }
  void SendNotice(Error notice) override { session_.SendNotice(notice); }

  ExecutionContext& CommitAndBegin() override {
    session_.block.Commit();
    has_committed_ = true;
    portal_.state = Portal::State::kReady;  // The commit has closed it.
    BeginEngineStatement(session_, portal_, {.is_rerunnable = false, .allows_stackless_wait = false});
    return session_.block.GetScope().context;
  }

  std::string ValidateSetting(const std::string& name, const std::string& value) override {
    SettingValues values;
    Settings::Assign(values, name, value);
    return values[0].first;
  }

  const InternalChange* FindInternalChange() override {
    if (session_.routine_call != nullptr) return nullptr;
    return session_.data.database.GetCatalogMigration().FindChange(session_.data.engine_state.GetSessionId());
  }

  bool HasCommitted() const { return has_committed_; }

 private:
  ActiveSession& session_;
  Portal& portal_;
  bool has_committed_ = false;
};

void StartStoredRows(ActiveSession& session, Portal& portal) {
  Database& database = session.data.database;
  portal.SetOwnColumns(*DescribeUtilityStatement(session, *portal.syntax));
  portal.stored_rows =
      std::make_unique<StoredRows>(database.GetSpillSpace(), database.GetAccountant(), portal.columns.size());
  portal.source = Portal::Source::kRows;
  portal.returns_rows = portal.is_exhausted = true;
}

void AddStoredRow(Portal& portal, std::initializer_list<std::string_view> texts) {
  std::vector<Value> row;
  for (const std::string_view text : texts) row.push_back(Value::FromBytes(text));
  portal.stored_rows->Append(row.data());
  ++portal.produced_count;
}

std::string GetSetting(ActiveSession& session, std::string_view name) {
  if (std::optional<std::string> value = session.context.FindSetting(name)) return *std::move(value);
  ThrowUnknownSetting(name);
}

void WarnOutsideBlock(ActiveSession& session, std::string_view command) {
  if (session.IsInTransactionBlock()) return;
  session.SendWarning(sqlstate::kNoActiveSqlTransaction,
                      fmt::format("{} can only be used in transaction blocks", command));
}

void ResetAllSettings(ActiveSession& session) {
  session.block.OverrideRoutineSetting("");
  if (session.data.settings->GetValues().empty() && !session.block.IsExplicit()) return;
  session.block.ChangeSettings([](const Settings& settings) { return settings.WithAllReset(); },
                               /*is_local=*/false);
}

void ExecuteSet(ActiveSession& session, const ast::SetStatement& statement) {
  using Action = ast::SetStatement::Action;
  if (statement.is_local) WarnOutsideBlock(session, "SET LOCAL");
  if (statement.action == Action::kResetAll) {
    ResetAllSettings(session);
  } else if (statement.action == Action::kReset) {
    session.context.SetSetting(statement.name, std::nullopt, statement.is_local);
  } else if (statement.action == Action::kFromCurrent) {
    session.context.SetSetting(statement.name, GetSetting(session, statement.name), statement.is_local);
  } else if (statement.values.size() > 1 && statement.name != "search_path" &&
             statement.name != "datestyle") {
    ThrowError(sqlstate::kInvalidParameterValue, "SET {} takes only one argument", statement.name);
  } else {
    session.context.SetSetting(statement.name, statement.value, statement.is_local);
  }
}

void ExecuteSetTransaction(ActiveSession& session, const ast::SetTransactionStatement& statement) {
  const ast::TransactionModes& modes = statement.modes;
  if (!statement.is_session_default) {
    WarnOutsideBlock(session, "SET TRANSACTION");
    session.block.SetModes(modes);
    return;
  }
  if (modes.isolation != ast::IsolationLevel::kUnspecified) {
    session.context.SetSetting("default_transaction_isolation", GetIsolationLevelName(modes.isolation),
                               false);
  }
  if (modes.read_only != ast::Choice::kUnspecified) {
    session.context.SetSetting("default_transaction_read_only",
                               modes.read_only == ast::Choice::kYes ? "on" : "off", false);
  }
  if (modes.deferrable != ast::Choice::kUnspecified) {
    session.context.SetSetting("default_transaction_deferrable",
                               modes.deferrable == ast::Choice::kYes ? "on" : "off", false);
  }
}

void StartShow(ActiveSession& session, Portal& portal) {
  const std::string_view name = portal.syntax->As<ast::ShowStatement>().name;
  StartStoredRows(session, portal);
  if (name != "all") {
    AddStoredRow(portal, {GetSetting(session, name)});
    return;
  }
  for (const SettingDefinition& definition : GetSettingDefinitions()) {
    AddStoredRow(portal, {definition.name, GetSetting(session, definition.name), definition.description});
  }
}

void ExecuteDiscard(ActiveSession& session, Portal& portal, ast::DiscardStatement::Scope scope) {
  using Scope = ast::DiscardStatement::Scope;
  if (scope == Scope::kAll) {
    if (!session.IsOnlyStatement()) {
      ThrowError(sqlstate::kActiveSqlTransaction, "DISCARD ALL cannot run inside a transaction block");
    }
    CloseCursor(session, "");
    ResetAllSettings(session);
    session.data.RemoveAllStatements();
    session.context.ReleaseAllAdvisoryLocks();
    QueueNotificationCommand(session, PendingNotifications::Action::kUnlisten, "");
    if (session.data.settings->Find("role") != "none") SetCurrentRole(session, "none", /*is_local=*/false);
  }
  std::string unconfirmed_schema_name;
  if ((scope == Scope::kAll || scope == Scope::kTemporary) &&
      !session.data.settings->temporary_schema.empty()) {
    BeginEngineStatement(session, portal, {.allows_stackless_wait = false});
    const std::string schema_name(session.data.settings->temporary_schema);
    if (!DropTemporarySchema(session.block.GetScope().context)) unconfirmed_schema_name = schema_name;
  }
  if (scope == Scope::kAll || scope == Scope::kSequences) {
    if (!session.data.sequence_values.empty()) session.data.RecordLastingChange();
    session.block.EditSequenceValues() = std::vector<SequenceValue>();
  }
  if (scope != Scope::kAll) return;
  // No later statement of a pipeline may roll it back.
  session.block.Commit();
  // Not for DISCARD TEMP, whose rollback returns the schema to the session.
  if (!unconfirmed_schema_name.empty())
    session.data.database.GetTemporarySchemaReaper().ScheduleDrop(std::move(unconfirmed_schema_name));
}

void ExecutePrepare(ActiveSession& session, Portal& portal) {
  const auto& statement = portal.syntax->As<ast::PrepareStatement>();
  const SessionBindContext bind(session);
  std::vector<Oid> types;
  for (const ast::TypeName& name : statement.parameter_types)
    types.push_back(BindTypeName(name, bind.context).GetDeclared().oid);
  if (session.script && portal.prepared == nullptr) {
    portal.text_offset = static_cast<int>(statement.query_text.data() - session.script->text.data());
  }
  std::shared_ptr<PreparedStatement> prepared = PrepareClientStatement(
      session, statement.query_text, types, /*is_unnamed=*/false, [&](const TableLockList& locks) {
        BeginEngineStatement(session, portal, {.needs_snapshot = false});
        AcquireTableLocks(session, locks);
        return true;
      });
  EndEngineStatement(portal);  // A rerun would not undo AddStatement.
  if (prepared->kind != PreparedStatement::Kind::kQuery) ThrowNotSupported("PREPARE of a utility statement");
  session.data.AddStatement(statement.name, std::move(prepared),
                            /*is_from_sql=*/true);
}

void ExecuteDeallocate(ActiveSession& session, std::string_view name) {
  if (name.empty()) {
    session.data.RemoveAllStatements();
  } else {
    if (session.data.statements.Find(name) == nullptr) session.data.statements.Get(name);
    session.data.RecordLastingChange();
    session.data.RemoveStatement(name);
  }
}

PlanWithParameters PlanExecute(ActiveSession& session, Portal& portal,
                               const ast::ExecuteStatement& statement) {
  PreparedStatement& prepared = *session.data.statements.Get(statement.name).statement;
  if (prepared.kind != PreparedStatement::Kind::kQuery) ThrowNotSupported("EXECUTE of a utility statement");
  const size_t parameter_count = prepared.parameter_types.size();
  if (parameter_count > 0 && statement.arguments.size() != parameter_count) {
    throw Error(sqlstate::kSyntaxError,
                fmt::format("wrong number of parameters for prepared statement \"{}\"", statement.name))
        .WithDetail(
            fmt::format("Expected {} parameters but got {}.", parameter_count, statement.arguments.size()));
  }
  memory::Arena& arena = portal.GetWorkspace(session.IsLockHolder()).arena;
  const std::span<Value> parameters = arena.NewArray<Value>(parameter_count);
  const SessionBindContext bind(session);
  const std::unique_ptr<BoundStatement> arguments = MakeExpressionStatement(nullptr, bind.context);
  for (size_t index = 0; index < parameter_count; ++index) {
    // Only `declared_types` names a parameter's domain.
    const Type declared_type = prepared.declared_types.empty()
                                   ? Type()
                                   : ResolveType(*bind.context.catalog, prepared.declared_types[index]);
    const Type type = declared_type.domain != oid::kInvalid ? declared_type : prepared.parameter_types[index];
    const BoundExpression* argument = BindExpression(
        *statement.arguments[index], {.usage = ExpressionUsage::kExecuteArgument, .target_type = type},
        bind.context, *arguments);
    RequireEvaluationAllowed(session);
    parameters[index] = EvaluateOnce(*argument, session.context, arena).CopyTo(arena);
  }
  try {
    return {AcquirePreparedPlan(session, prepared, parameters), parameters};
  } catch (Error& error) {
    error.query_offset = -1;  // It is an offset into the prepared text.
    throw;
  }
}

ExplainOptions ParseExplainOptions(const ast::ExplainStatement& statement) {
  ExplainOptions options;
  for (const ast::Option& option : statement.options) {
    if (option.name == "analyze") {
      options.is_analyze = ast::GetBooleanOption(option);
    } else if (option.name == "costs") {
      options.shows_costs = ast::GetBooleanOption(option);
    } else if (option.name == "timing") {
      options.shows_timing = ast::GetBooleanOption(option);
    } else if (option.name == "summary") {
      options.shows_summary = ast::GetBooleanOption(option);
    } else if (option.name == "format") {
      const std::string format = ToLowerCase(option.value);
      if (format != "text" && format != "json")
        ThrowNotSupported(fmt::format("EXPLAIN (FORMAT {})", option.value));
      options.is_json = format == "json";
    } else if (option.name == "verbose" || option.name == "buffers" || option.name == "settings" ||
               option.name == "wal") {
      ast::GetBooleanOption(option);
    } else {
      ThrowError(sqlstate::kSyntaxError, "unrecognized EXPLAIN option \"{}\"", option.name);
    }
  }
  return options;
}

void StartExplain(ActiveSession& session, Portal& portal) {
  const auto& statement = portal.syntax->As<ast::ExplainStatement>();
  const ExplainOptions options = ParseExplainOptions(statement);
  BeginEngineStatement(session, portal);
  RequireCurrentUtilityParameterTypes(session, portal);
  PlanWithParameters explained;
  if (statement.statement->kind == Kind::kQuery) {
    explained = {BuildPlan(session, *statement.statement->As<ast::QueryStatement>().query,
                           GetInnerBindOptions(portal), portal.parameters),
                 portal.parameters};
  } else if (statement.statement->kind == Kind::kExecute) {
    explained = PlanExecute(session, portal, statement.statement->As<ast::ExecuteStatement>());
  } else {
    ThrowNotSupported(fmt::format("EXPLAIN of {}", statement.statement->command_tag));
  }
  if (options.is_analyze) RequirePlanAllowed(session, *explained.plan);
  const std::vector<std::string> lines =
      ExplainPlan(explained.plan->plan, options, session.block.GetScope().context, explained.parameters);
  portal.ReleaseExecution();
  EndEngineStatement(portal);
  StartStoredRows(session, portal);
  for (const std::string& line : lines) AddStoredRow(portal, {line});
}

void StartCopy(ActiveSession& session, Portal& portal) {
  const auto& statement = portal.syntax->As<ast::CopyStatement>();
  if (statement.query != nullptr && session.block.IsReadOnly()) {
    BeginEngineStatement(session, portal);
    RequirePlanAllowed(session, *BuildPlan(session, *statement.query, {}));
  }
  BeginEngineStatement(session, portal);
  ExecutionContext& context = session.block.GetScope().context;
  if (statement.is_from) {
    if (session.block.IsReadOnly()) {
      const CopyTarget target = OpenCopyTarget(context, statement);
      if (!IsTemporarySchema(*target.catalog, target.table->schema_oid))
        session.block.RequireWritable("COPY FROM");
    }
    portal.copy_in = std::make_unique<CopyIn>(context, statement);
    context.transaction.ForbidRerun();
    portal.source = Portal::Source::kCopyIn;
    session.data.client.SendCopyInResponse(portal.copy_in->IsBinary(), portal.copy_in->GetColumnCount());
  } else {
    portal.copy_out = std::make_unique<CopyOut>(context, statement);
    portal.source = Portal::Source::kCopyOut;
    session.data.client.SendCopyOutResponse(portal.copy_out->IsBinary(), portal.copy_out->GetColumnCount());
  }
}

void ExecuteSchemaChange(ActiveSession& session, Portal& portal) {
  const Kind kind = portal.syntax->kind;
  const bool needs_snapshot = NeedsSnapshot(kind);
  if (needs_snapshot && kind != Kind::kVacuum) session.block.RequireWritable(portal.syntax->command_tag);
  BeginEngineStatement(session, portal, {.allows_stackless_wait = false, .needs_snapshot = needs_snapshot});
  RequireCurrentUtilityParameterTypes(session, portal);
  SchemaChangeSession ddl_session(session, portal);
  portal.command_tag =
      portal.arena.Copy(ExecuteDdl(session.block.GetScope().context, ddl_session, *portal.syntax));
  ++session.block.GetScope().context.session_version;
  // No later statement of a pipeline may roll back the last of several steps.
  if (ddl_session.HasCommitted()) session.block.Commit();
}

}  // namespace

bool NeedsSnapshot(ast::StatementKind kind) {
  return kind != Kind::kLockTable && kind != Kind::kSetConstraints && kind != Kind::kSet &&
         kind != Kind::kSetTransaction && kind != Kind::kShow && kind != Kind::kListen;
}

void StartUtilityStatement(ActiveSession& session, Portal& portal) {
  const ast::Statement& statement = *portal.syntax;
  CheckSandboxedStatement(session, statement);
  if (statement.kind == Kind::kLockTable && statement.As<ast::LockTableStatement>().mode - 1 !=
                                                static_cast<int>(transaction::TableLockMode::kAccessShare))
    RequireNoReadOnlyLogin(session, "lock a table above ACCESS SHARE mode");
  // Without the owner's rights, ANALYZE skips every table.
  if (statement.kind == Kind::kVacuum && session.context.IsOwnerCurrent())
    RequireNoReadOnlyLogin(session, "analyze a table");
  switch (statement.kind) {
    case Kind::kUnsupported:
      ThrowNotSupported(statement.As<ast::UnsupportedStatement>().feature);
    case Kind::kTransaction:
      portal.command_tag = session.block.Execute(statement.As<ast::TransactionStatement>());
      return;
    case Kind::kSet:
      return ExecuteSet(session, statement.As<ast::SetStatement>());
    case Kind::kSetTransaction:
      return ExecuteSetTransaction(session, statement.As<ast::SetTransactionStatement>());
    case Kind::kShow:
      return StartShow(session, portal);
    case Kind::kDiscard:
      return ExecuteDiscard(session, portal, statement.As<ast::DiscardStatement>().scope);
    case Kind::kPrepare:
      return ExecutePrepare(session, portal);
    case Kind::kExecute: {
      BeginEngineStatement(session, portal);
      PlanWithParameters executed = PlanExecute(session, portal, statement.As<ast::ExecuteStatement>());
      return StartExecution(session, portal, std::move(executed.plan), executed.parameters);
    }
    case Kind::kDeallocate:
      return ExecuteDeallocate(session, statement.As<ast::DeallocateStatement>().name);
    case Kind::kDeclareCursor:
      return DeclareCursor(session, portal);
    case Kind::kFetch:
      return StartFetch(session, portal);
    case Kind::kCloseCursor:
      return CloseCursor(session, statement.As<ast::CloseCursorStatement>().name);
    case Kind::kExplain:
      return StartExplain(session, portal);
    case Kind::kListen: {
      const auto& command = statement.As<ast::ListenStatement>();
      return QueueNotificationCommand(session, command.action, command.channel, command.payload);
    }
    case Kind::kDo:
      return ExecuteDo(session, portal);
    case Kind::kCall:
      return StartCall(session, portal);
    case Kind::kCheckpoint:
      return;  // Every acknowledged commit is already durable.
    case Kind::kCopy:
      return StartCopy(session, portal);
    default:
      return ExecuteSchemaChange(session, portal);
  }
}

std::optional<std::vector<ResultColumn>> DescribeUtilityStatement(ActiveSession& session,
                                                                  const ast::Statement& statement) {
  using Columns = std::vector<ResultColumn>;
  if (statement.kind == Kind::kShow) {
    const std::string_view name = statement.As<ast::ShowStatement>().name;
    if (name == "all")
      return Columns{{"name", oid::kText}, {"setting", oid::kText}, {"description", oid::kText}};
    const SettingDefinition* definition = FindSettingDefinition(name);
    return Columns{{std::string(definition != nullptr ? definition->name : name), oid::kText}};
  }
  if (statement.kind == Kind::kExplain) {
    const bool is_json = ParseExplainOptions(statement.As<ast::ExplainStatement>()).is_json;
    return Columns{{"QUERY PLAN", is_json ? oid::kJson : oid::kText}};
  }
  if (statement.kind == Kind::kExecute) {
    const NamedStatement* named = session.data.statements.Find(statement.As<ast::ExecuteStatement>().name);
    if (named != nullptr && named->statement->returns_rows) return named->statement->columns;
  }
  if (statement.kind == Kind::kFetch && !statement.As<ast::FetchStatement>().is_move) {
    if (const Portal* cursor = session.FindPortal(statement.As<ast::FetchStatement>().name)) {
      return cursor->prepared != nullptr ? cursor->prepared->columns
                                         : Columns(cursor->columns.begin(), cursor->columns.end());
    }
  }
  return std::nullopt;
}

}  // namespace tusker::sql
