#include "sql/session/routines/routine_call.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "io/fiber.h"
#include "memory/account.h"
#include "sql/parser/ast_routine.h"
#include "sql/session/database.h"
#include "sql/session/portal_runner.h"
#include "sql/session/query_planning.h"
#include "sql/session/replica_eligibility.h"
#include "sql/session/routines/routine_cache.h"
#include "sql/session/routines/routine_statements.h"
#include "sql/session/sandbox.h"
#include "sql/session/session_roles.h"
#include "sql/session/statement_rerun.h"
#include "sql/session/utility_statements.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"
#include "transaction/nested_statement.h"

namespace tusker::sql {
namespace {

using Kind = ast::StatementKind;
using plpgsql::StatementResult;

using ColumnList = absl::InlinedVector<RowField, 8>;

ColumnList GetRowFields(std::span<const ResultColumn> columns) {
  ColumnList fields;
  for (const ResultColumn& column : columns) fields.push_back({column.name, column.type});
  return fields;
}

// They need the client, or a portal that outlives the statement.
bool IsRefusedInRoutine(Kind kind) {
  return kind == Kind::kTransaction || kind == Kind::kCopy || kind == Kind::kPrepare ||
         kind == Kind::kExecute || kind == Kind::kDeallocate || kind == Kind::kDeclareCursor ||
         kind == Kind::kFetch || kind == Kind::kCloseCursor;
}

}  // namespace

RoutineCall::RoutineCall(ActiveSession& session, bool allows_transaction_control, const Table* trigger_table)
    : session_(session),
      caller_(session.routine_call),
      trigger_table_(trigger_table),
      depth_(caller_ != nullptr ? caller_->depth_ + 1 : 1),
      trigger_depth_((caller_ != nullptr ? caller_->trigger_depth_ : 0) + (trigger_table != nullptr ? 1 : 0)),
      allows_transaction_control_(allows_transaction_control) {
  // A lock holder does not wait for memory, but must not take an unbounded amount that way.
  constexpr int kMaxUnthrottledDepth = 4;
  // Planning calls immutable routines before the plan is checked, and their handlers would catch a refusal.
  if (session.data.database.GetEngine().IsReplica()) ThrowNeedsWriter();
  RequireEvaluationAllowed(session);
  io::CheckStackDepth();
  if (depth_ > kMaxDepth)
    ThrowError(sqlstate::kStatementTooComplex,
               "stack depth limit exceeded: more than {} nested routine calls", kMaxDepth);
  session.data.engine_state.CheckInterruption();
  if (depth_ > kMaxUnthrottledDepth) io::YieldIfNeeded();
  workspace_ = session.data.database.GetWorkspacePool().Acquire(session.IsLockHolder() &&
                                                                depth_ <= kMaxUnthrottledDepth);
  session.routine_call = this;
}

RoutineCall::~RoutineCall() {
  session_.routine_call = caller_;
  ReleaseWorkspace(session_.data.database.GetWorkspacePool(), workspace_);
}

const plpgsql::Program& RoutineCall::LoadProgram(const RoutineSignature& signature,
                                                 std::span<const Type> argument_types) {
  rules_ = signature.rules;
  program_entry_ = AcquireProgram(session_, signature.oid,
                                  {.argument_types = argument_types,
                                   .has_ascii_collation = signature.has_ascii_collation,
                                   .has_default_collation = signature.has_default_collation,
                                   .trigger_table = trigger_table_,
                                   .rules = rules_},
                                  workspace_->scanned.key);
  return *program_entry_->program;
}

void RoutineCall::RestoreSettings(const SettingsPointer& settings) {
  session_.block.ChangeSettings([&](const Settings&) { return settings; }, /*is_local=*/true);
}

Value RoutineCall::Run(const plpgsql::Program& program, const plpgsql::Invocation& invocation) {
  if (program.is_strict && trigger_table_ == nullptr &&
      std::any_of(invocation.arguments, invocation.arguments + program.input_slots.size(),
                  [](Value value) { return value.IsNull(); })) {
    return Value::Null();
  }
  is_volatile_ = program.is_volatile;
  accepts_earlier_spellings_ = !program.has_current_spellings;
  is_in_security_definer_ |= program.is_security_definer;
  allows_transaction_control_ &= program.settings.empty() && !program.is_sql && !program.is_security_definer;
  GetContext().transaction.ForbidEarlyReply();
  const bool switches_role = program.is_security_definer && !session_.context.IsOwnerCurrent();
  const bool has_own_settings = switches_role || !program.settings.empty();
  if (has_own_settings) initial_settings_ = session_.data.settings;
  TransactionBlock& block = session_.block;
  const size_t first_name_index = program.settings.empty() ? 0 : block.EditRoutineSettingNames().size();
  const uint32_t caller_version = GetContext().session_version;
  try {
    if (switches_role) SetOwnerRights(session_, true);
    for (const auto& [name, value] : program.settings) {
      session_.context.SetSetting(name, value, /*is_local=*/true);
      block.EditRoutineSettingNames().push_back(ToLowerCase(name));
    }
    const uint32_t body_version = GetContext().session_version;
    const Value result = plpgsql::RunProgram(program, *this, invocation);
    if (!has_own_settings) return result;
    const bool has_body_changed_session = GetContext().session_version != body_version;
    RestoreOwnSettings(program, first_name_index);
    if (switches_role) SetOwnerRights(session_, false);
    if (!has_body_changed_session) GetContext().session_version = caller_version;
    return result;
  } catch (...) {
    if (!program.settings.empty()) block.EditRoutineSettingNames().resize(first_name_index);
    if (initial_settings_ != nullptr) RestoreSettings(initial_settings_);
    throw;
  }
}

// As in PostgreSQL, a SET without LOCAL in the body outlasts the call.
void RoutineCall::RestoreOwnSettings(const plpgsql::Program& program, size_t first_name_index) {
  if (program.settings.empty()) return;
  size_t name_index = first_name_index;
  for (const auto& [name, value] : program.settings) {
    if (!session_.block.EditRoutineSettingNames()[name_index++].empty())
      session_.context.SetSetting(name, initial_settings_->Find(name), /*is_local=*/true);
  }
  session_.block.EditRoutineSettingNames().resize(first_name_index);
}

// After COMMIT or ROLLBACK, the first statement that needs a snapshot takes it, so that SET TRANSACTION and
// LOCK TABLE can come first.
void RoutineCall::RequireSnapshot() {
  if (GetContext().transaction.HasTakenSnapshot()) return;
  EndEngineStatement(*session_.running_portal);
  BeginEngineStatement(session_, *session_.running_portal, {.is_rerunnable = false});
}

// A routine that is not volatile reads as a part of the statement that calls it.
void RoutineCall::RunAsStatement(bool allows_stackless_wait, absl::FunctionRef<void()> attempt) {
  if (!is_volatile_) return attempt();
  TransactionScope& scope = session_.block.GetScope();
  const transaction::NestedStatement nested(scope.transaction,
                                            {.lock_timeout_ns = session_.data.settings->lock_timeout_ns,
                                             .allows_stackless_wait = allows_stackless_wait});
  const TransactionBlock::NestedFrame frame(session_.block);
  RunWithReruns(session_, frame, attempt);
}

void RoutineCall::LockRowType(Oid table_oid) {
  if (table_oid < kFirstUserObjectOid) return;
  RequireSnapshot();
  RunAsStatement(/*allows_stackless_wait=*/true, [&] {
    GetContext().transaction.LockTable(table_oid, transaction::TableLockMode::kAccessShare);
  });
}

void RoutineCall::TryRerunOutermost() {
  transaction::Transaction& transaction = GetContext().transaction;
  const Portal* portal = session_.running_portal;
  if (portal != nullptr && transaction.IsCurrentStatement(portal->statement))
    transaction.TryRerun(transaction::RerunReason::kSchemaChange);
}

void RoutineCall::RequireVolatile(std::string_view command) const {
  if (!is_volatile_)
    ThrowError(sqlstate::kFeatureNotSupported, "{} is not allowed in a non-volatile function", command);
}

StatementResult RoutineCall::Execute(const plpgsql::StatementRequest& request, plpgsql::RowSink& sink) {
  const absl::Cleanup end_request = [this, was_allowed = allows_transaction_control_] {
    allows_transaction_control_ = was_allowed;
  };
  allows_transaction_control_ &= request.allows_transaction_control;
  StatementResult result;
  plpgsql::StatementRequest own_request = request;
  own_request.variables.rules = rules_;
  for (const auto& statement : PrepareRoutineStatements(session_, own_request, workspace_->scanned.key)) {
    if (statement->syntax == nullptr) {
      result = RunQuery(*statement, request.values, sink);
      continue;
    }
    if (statement->syntax->kind != Kind::kUnsupported) RequireVolatile(statement->syntax->command_tag);
    if (statement->syntax->kind == Kind::kDo) {
      RunAnonymousBlock(session_, statement->syntax->As<ast::DoStatement>(), allows_transaction_control_);
      result = {};
    } else if (statement->syntax->kind == Kind::kCall) {
      result = RunProcedure(*statement, request.values, sink);
    } else {
      result = RunUtility(statement, request.values, sink);
    }
  }
  return result;
}

StatementResult RoutineCall::RunQuery(PreparedStatement& statement, std::span<const Value> values,
                                      plpgsql::RowSink& sink) {
  StatementResult result{.is_query = true};
  RequireSnapshot();
  RunAsStatement(/*allows_stackless_wait=*/true, [&] {
    plan_ = AcquirePreparedPlan(session_, statement, values);
    const BoundStatement& bound = plan_->plan.GetStatement();
    if (bound.has_modification || bound.has_row_locks)
      RequireVolatile("a statement that changes or locks rows");
    RequirePlanAllowed(session_, *plan_);
    result.returns_rows = plan_->plan.ReturnsRows();
    result.is_modification = bound.query->modification != nullptr;
    if (result.returns_rows) sink.Start(bound.result_fields);
    Execution& execution = workspace_->execution.emplace(plan_->plan, GetContext(), values);
    const absl::Cleanup end_execution = [this] { workspace_->execution.reset(); };
    while (const Value* row = execution.Next()) {
      if (!sink.AddRow(row) && !bound.has_modification) break;
    }
    result.row_count = execution.GetRowCount();
  });
  return result;
}

StatementResult RoutineCall::RunProcedure(PreparedStatement& statement, std::span<const Value> values,
                                          plpgsql::RowSink& sink) {
  memory::Arena& arena = GetScratchArena();
  plpgsql::FirstRowSink argument_sink(arena, 2);
  RunQuery(statement, values, argument_sink);
  const Function* procedure = plan_->plan.GetStatement().procedure;
  if (argument_sink.GetRowCount() != 1) ThrowNotSupported("a set-returning function in an argument of CALL");
  const plpgsql::Row arguments = plpgsql::UnpackRecord(argument_sink.GetRow().values[0], arena);
  const std::span<Type> types = arena.NewArray<Type>(arguments.fields.size());
  std::ranges::transform(arguments.fields, types.begin(), &RowField::type);

  const RoutineSignature& signature = *procedure->routine;
  // A single output parameter is converted like a scalar result.
  RowShape result_fields = signature.result_fields;
  if (result_fields.size() == 1) {
    RowField* scalar = arena.New<RowField>(result_fields[0]);
    scalar->name = {};
    result_fields = {scalar, 1};
  }
  RoutineCall call(session_, allows_transaction_control_);
  const Value outputs =
      call.Run(call.LoadProgram(signature, types), {arguments.values.data(), result_fields});
  if (signature.result_fields.empty()) return {};
  sink.SetOutputArguments(signature.output_argument_indexes);
  sink.Start(signature.result_fields);
  sink.AddRow(outputs.IsNull() ? arena.NewArray<Value>(signature.result_fields.size()).data()
                               : plpgsql::UnpackRecord(outputs, arena).values.data());
  return {.row_count = 1, .returns_rows = true};
}

std::vector<Oid> RoutineCall::ListRelationsInUse() const {
  std::vector<Oid> oids;
  const auto add_relations = [&](const CachedPlan& plan) {
    for (const BoundRelation& relation : plan.plan.GetStatement().relations)
      oids.push_back(relation.table->oid);
  };
  for (const RoutineCall* call = this; call != nullptr; call = call->caller_) {
    if (call->trigger_table_ != nullptr) oids.push_back(call->trigger_table_->oid);
    if (call->workspace_->execution.has_value()) add_relations(*call->plan_);
  }
  if (session_.running_portal->plan != nullptr) add_relations(*session_.running_portal->plan);
  for (const auto& portal : session_.named_portals) {
    if (portal->is_producing) add_relations(*portal->plan);
  }
  return oids;
}

StatementResult RoutineCall::RunUtility(const std::shared_ptr<PreparedStatement>& statement,
                                        std::span<const Value> values, plpgsql::RowSink& sink) {
  const ast::Statement& syntax = *statement->syntax;
  if (IsRefusedInRoutine(syntax.kind))
    ThrowNotSupported(fmt::format("{} as an SQL statement in a routine", syntax.command_tag));
  if (initial_settings_ == nullptr) initial_settings_ = session_.data.settings;
  if (NeedsSnapshot(syntax.kind)) RequireSnapshot();
  Database& database = session_.data.database;
  CatalogTransaction& catalog = GetContext().catalog;
  const size_t change_count = catalog.GetChanges().size();
  std::optional<Portal> portal;
  is_changing_schema_ = true;
  const absl::Cleanup end_change = [this] { is_changing_schema_ = false; };
  RunAsStatement(/*allows_stackless_wait=*/false, [&] {
    portal.emplace(database.GetWorkspacePool(), database.GetAccountant());
    portal->prepared = statement;
    portal->syntax = &syntax;
    portal->parameters.assign(values.begin(), values.end());
    StartUtilityStatement(session_, *portal);
  });

  // The statements around this one would go on with descriptors that are out of date.
  for (const CatalogChange& change : catalog.GetChanges().subspan(change_count)) {
    if (change.kind != CatalogChange::Kind::kTable) continue;
    const ast::Statement* outermost = session_.running_portal->syntax;
    bool is_in_use = outermost != nullptr &&
                     (outermost->kind == Kind::kCopy || outermost->kind == Kind::kExplain ||
                      (outermost->kind >= Kind::kCreateTable && outermost->kind <= Kind::kReindex));
    for (const RoutineCall* call = caller_; call != nullptr; call = call->caller_)
      is_in_use |= call->is_changing_schema_;
    if (is_in_use || std::ranges::count(ListRelationsInUse(), change.oid) > 0) {
      ThrowError(sqlstate::kObjectInUse,
                 "cannot run {} because an enclosing statement may be using the relation",
                 syntax.command_tag);
    }
  }
  if (!portal->returns_rows) return {.row_count = portal->row_count.value_or(0)};
  const ColumnList columns = GetRowFields(portal->columns);
  sink.Start(columns);
  for (uint64_t index = 0; index < portal->produced_count && sink.AddRow(portal->stored_rows->Read(index));)
    ++index;
  return {.row_count = portal->produced_count, .returns_rows = true};
}

std::optional<Error> RoutineCall::RunSubtransaction(absl::FunctionRef<void()> body,
                                                    absl::FunctionRef<bool(SqlState)> is_handled) {
  session_.block.BeginSubtransaction();
  const absl::Cleanup end_subtransaction = [this,
                                            was_allowed = std::exchange(allows_transaction_control_, false)] {
    allows_transaction_control_ = was_allowed;
    session_.block.EndSubtransaction();
  };
  std::optional<Error> handled_error;
  try {
    const memory::ErrorHandlerScope handler(is_handled);
    body();
    return std::nullopt;
  } catch (Error& error) {
    if (!is_handled(error.sqlstate)) throw;
    handled_error = std::move(error);
  }
  // As a nested statement, the rollback keeps the outermost statement's reads apart from earlier ones.
  const transaction::NestedStatement nested(GetContext().transaction, {});
  session_.block.RollbackSubtransaction();
  return handled_error;
}

void RoutineCall::EndTransaction(bool is_commit, bool is_chained) {
  if (!allows_transaction_control_) {
    throw Error(sqlstate::kInvalidTransactionTermination, "invalid transaction termination")
        .WithHint(
            "Only a procedure or DO block outside a transaction block and outside a block with EXCEPTION can "
            "end the transaction.");
  }
  for (const RoutineCall* call = this; call != nullptr; call = call->caller_) {
    if (!call->is_in_modifying_loop) continue;
    ThrowError(sqlstate::kObjectNotInPrerequisiteState,
               "cannot perform transaction commands inside a cursor loop that is not read-only");
  }
  TransactionBlock& block = session_.block;
  const ast::TransactionModes modes{block.GetIsolationLevel(),
                                    block.IsReadOnly() ? ast::Choice::kYes : ast::Choice::kNo};
  is_commit ? block.Commit() : block.Rollback();
  if (is_chained) block.SetModes(modes);
  Portal& portal = *session_.running_portal;
  portal.state = Portal::State::kReady;  // The end of the transaction has closed it.
  BeginEngineStatement(session_, portal, {.is_rerunnable = false, .needs_snapshot = false});
  session_.transaction_start_us = io::GetSystemClock().GetWallTimeUs();
  initial_settings_ = nullptr;
}

void RoutineCall::SendNotice(std::string_view severity, const Error& notice) {
  const Settings& settings = *session_.data.settings;
  const std::string_view level = *settings.Find("client_min_messages");
  if (severity == "INFO" || level.starts_with("debug") || (severity == "LOG" && level == "log") ||
      (severity == "NOTICE" && settings.sends_notices) ||
      (severity == "WARNING" && settings.sends_warnings)) {
    // Output cannot leave before the statement can no longer be rerun, so it accumulates.
    ReserveScratchMemory(session_.data.client.GetOutputMark() + notice.message.size());
    session_.data.client.SendNotice(severity, notice);
  }
}

}  // namespace tusker::sql
