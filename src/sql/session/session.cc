#include "sql/session/session.h"

#include <absl/cleanup/cleanup.h>

#include <mutex>

#include "common/check.h"
#include "common/log.h"
#include "common/units.h"
#include "io/clock.h"
#include "io/fiber.h"
#include "memory/account.h"
#include "sql/parser/parser.h"
#include "sql/session/cursor_statements.h"
#include "sql/session/database.h"
#include "sql/session/portal_runner.h"
#include "sql/session/query_planning.h"
#include "sql/session/session_roles.h"
#include "sql/session/session_undo.h"
#include "sql/session/setting_definition.h"
#include "sql/session/startup_options.h"
#include "sql/session/temporary_schema_reaper.h"
#include "sql/session/utility_statements.h"
#include "sql/types/format.h"
#include "sql/types/scratch_memory.h"
#include "transaction/engine.h"

namespace tusker::sql {
namespace {

using BlockState = TransactionBlock::State;

// The Session inside its protocol object, and its slots in the database's and the link's hash tables.
constexpr size_t kFixedSessionBytes = 256 + 2 * 28;
// Up to this size, text and parameters are copied to the heap without a charge of their own.
constexpr size_t kMaxUnchargedBytes = 1024;
constexpr size_t kMaxCachedUtilityBytes = 128;
constexpr size_t kMaxLoggedTextBytes = 1024;

// Simple-protocol statements that clients repeat, and that are worth a place in the plan cache.
bool IsRepeatedUtility(const ast::Statement& statement) {
  using enum ast::StatementKind;
  return statement.kind == kTransaction || statement.kind == kSet || statement.kind == kSetTransaction ||
         statement.kind == kDiscard;
}

// Starts the portal without parsing if the plan cache can recognize its text.
bool RecognizeText(ActiveSession& session, Portal& portal) {
  Workspace& workspace = portal.GetWorkspace(session.IsLockHolder());
  workspace.is_scanned = ScanLiterals(portal.text, workspace.scanned);
  if (workspace.is_scanned) return true;
  portal.ReleaseExecution();
  if (portal.text.size() <= kMaxCachedUtilityBytes)
    portal.prepared = FindUtilityStatement(session, portal.text);
  if (portal.prepared == nullptr) return false;
  portal.syntax = portal.prepared->syntax;
  return true;
}

// Parsing a long text may wait for memory, so statement_timeout covers it too.
void StartParseTimeout(SessionData& data, std::string_view text) {
  if (text.size() <= kMaxUnchargedBytes) return;
  const std::lock_guard lock(data.activity.lock);
  data.SetDeadline(data.settings->statement_timeout_ns);
}

// Ends the waits of a message whose statement has not started, and so has no deadline yet.
class MessageInterruption {
 public:
  explicit MessageInterruption(const SessionData& data) : data_(data) {}

  void CheckInterruption() const {
    data_.engine_state.CheckInterruption();
    const int64_t timeout_ns = data_.settings->statement_timeout_ns;
    if (timeout_ns == 0) return;
    const int64_t now_ns = io::GetMonotonicNs();
    if (deadline_ns_ == 0) deadline_ns_ = now_ns + timeout_ns;
    if (now_ns >= deadline_ns_)
      throw transaction::MakeInterruptionError(transaction::Interruption::kStatementTimeout);
  }

 private:
  const SessionData& data_;
  mutable int64_t deadline_ns_ = 0;  // From the first check.
  const io::InterruptionScope scope_{this};
};

ast::Choice MakeChoice(bool is_chosen) { return is_chosen ? ast::Choice::kYes : ast::Choice::kNo; }

void ReopenFailedBlock(TransactionBlock& block, FailedBlock failed_block) {
  ast::TransactionStatement begin;
  begin.modes.isolation = static_cast<ast::IsolationLevel>(failed_block.isolation_level);
  begin.modes.read_only = MakeChoice(failed_block.is_read_only);
  begin.modes.deferrable = MakeChoice(failed_block.is_deferrable);
  block.Execute(begin);
  block.Fail();
}

Value ParseParameter(ActiveSession& session, Portal& portal, Oid type, bool is_binary,
                     std::string_view bytes) {
  if (type == oid::kInvalid) type = oid::kText;
  if (is_binary) return ParseBinary(type, bytes, session.context, portal.arena);
  ValidateUtf8(bytes);
  return ParseText(type, bytes, session.context, portal.arena);
}

// Makes the values that point into the Bind message independent of it.
void RetainParameters(Portal& portal) {
  size_t total_bytes = 0;
  for (const Value value : portal.parameters) total_bytes += value.GetExternalSize();
  if (total_bytes == 0) return;
  if (total_bytes <= kMaxUnchargedBytes) portal.parameter_bytes.resize(total_bytes);
  char* destination =
      total_bytes <= kMaxUnchargedBytes ? portal.parameter_bytes.data() : portal.arena.Allocate(total_bytes);
  for (Value& value : portal.parameters) {
    if (value.GetExternalSize() == 0) continue;
    std::memcpy(destination, value.GetBytes().data(), value.GetExternalSize());
    value = value.WithAddress(destination);
    destination += value.GetExternalSize();
  }
}

bool Describe(ActiveSession& session, const PreparedStatement& statement, Formats formats) {
  std::optional<std::vector<ResultColumn>> utility_columns;
  if (statement.syntax != nullptr) utility_columns = DescribeUtilityStatement(session, *statement.syntax);
  if (!statement.returns_rows && !utility_columns) return false;
  RequireUsableTransaction(session, nullptr);
  const ResultShape shape{utility_columns ? *utility_columns : statement.columns, formats};
  ValidateFormatCount(formats, shape.columns.size());
  session.data.client.SendRowDescription(shape);
  return true;
}

// Off without the extension, because it reads the clock and the statement's text: see journal/extensions.md.
void RecordStatistics(ActiveSession& session, const Portal& portal) {
  Database& database = session.data.database;
  if (!database.GetCatalog().HasStatementStatistics()) return;
  const int64_t duration_us = io::GetSystemClock().GetWallTimeUs() - session.statement_start_us;
  database.GetStatementStatistics().Record(portal.text, std::max<int64_t>(duration_us, 0),
                                           portal.row_count.value_or(session.sent_row_count));
}

}  // namespace

Session::~Session() { Close(); }

void Session::Open(std::string_view user_name,
                   const std::vector<std::pair<std::string, std::string>>& parameters,
                   std::string_view owner_name) {
  Database& database = data_.database;
  UpdateCharge();
  SettingsPointer settings = database.GetSettingsInterner().Intern(
      MakeInitialSettings(user_name, owner_name, *database.GetCatalog().GetDurableSnapshot(), parameters),
      {});
  data_.settings = std::move(settings);
  database.AddSession(data_);
  data_.is_registered = true;
  ReportSettings(nullptr);
}

void Session::Restore(const SessionImage& image) {
  UpdateCharge();
  data_.settings = data_.database.GetSettingsInterner().Intern(
      IdentifyRoles(*data_.database.GetCatalog().GetSnapshot(), image.reset_settings), image.settings);
  data_.activity.backend_start_us = image.backend_start_us;
  data_.database.AddSession(data_);
  data_.is_registered = true;
  RestoreSessionImage(Activate(), image);
  Sync();
  BecomeReady();
  const std::string temporary_schema(data_.settings->temporary_schema);
  if (!temporary_schema.empty() && !data_.database.GetTemporarySchemaReaper().Adopt(temporary_schema))
    ThrowError(sqlstate::kCrashShutdown,
               "terminating connection because its temporary tables were lost in a move");
  data_.database.GetNotificationHub().SetChannels(data_, image.channels);
  data_.database.GetNotificationHub().AddUndelivered(data_, image.undelivered_notifications);
}

bool Session::DeliverNotifications() {
  if (!data_.is_listening || data_.activity.failed_block.is_open ||
      (data_.active != nullptr && data_.active->block.GetState() != BlockState::kNone)) {
    return false;
  }
  const auto delivered = data_.database.GetNotificationHub().Deliver(data_);
  if (!delivered.empty()) SessionUndo::RecordDelivery(data_, delivered);
  return !delivered.empty();
}

void Session::Close(bool is_moving) {
  if (!std::exchange(data_.is_registered, false)) return;
  data_.database.RemoveSession(data_);
  if (ActiveSession* session = data_.active) {
    session->CloseFailedPortals();
    session->block.Rollback();
    Deactivate();
  }
  data_.database.GetEngine().ReleaseSessionLocks(data_.engine_state);
  data_.database.GetNotificationHub().SetChannels(data_, {});
  if (!is_moving && !data_.settings->temporary_schema.empty())
    data_.database.GetTemporarySchemaReaper().ScheduleDrop(std::string(data_.settings->temporary_schema));
}

ActiveSession& Session::Activate() {
  ActiveSession* session = data_.active;
  if (data_.activity.state == ActivityState::kActive && session != nullptr) return *session;
  const int64_t now_us = io::GetSystemClock().GetWallTimeUs();
  std::unique_lock lock(data_.activity.lock);
  data_.activity.state = ActivityState::kActive;
  data_.activity.state_change_us = now_us;
  data_.activity.deadline_ns = 0;
  data_.engine_state.ClearInterruption();
  if (session == nullptr) {
    lock.unlock();
    const MessageInterruption interruption(data_);
    auto* slot = data_.database.GetActiveSessionPool().Acquire(data_.engine_state.HasSessionLocks());
    session = &slot->session.emplace(data_);
    session->slot = slot;
    if (const FailedBlock failed_block = std::exchange(data_.activity.failed_block, {}); failed_block.is_open)
      ReopenFailedBlock(session->block, failed_block);
    lock.lock();
    data_.active = session;
  }
  session->statement_start_us = now_us;
  session->is_statement_time_used = false;
  return *session;
}

void Session::Deactivate() {
  ActiveSession* session = data_.active;
  {
    const std::lock_guard lock(data_.activity.lock);
    data_.active = nullptr;
  }
  auto* slot = static_cast<ObjectPool<ActiveSessionSlot>::Entry*>(session->slot);
  slot->session.reset();
  data_.database.GetActiveSessionPool().Release(slot);
}

Progress Session::RunQuery(std::string_view text) {
  ActiveSession& session = Activate();
  memory::Accountant& accountant = data_.database.GetAccountant();
  data_.unnamed_statement.reset();
  session.unnamed_portal.reset();
  Script& script = session.script.emplace();
  ValidateUtf8(text);
  std::optional<MessageInterruption> interruption(std::in_place, data_);
  script.text = text.size() <= kMaxUnchargedBytes ? script.short_text.assign(text)
                                                  : script.GetArena(accountant).Copy(text);

  Portal& portal = session.CreatePortal("");
  portal.text = script.text;
  if (RecognizeText(session, portal)) {
    interruption.reset();
    portal.describes_rows = true;
    StartStatement(portal, 0);
    return ContinueScript();
  }
  StartParseTimeout(data_, text);
  script.statements = ParseStatements(script.text, script.GetArena(accountant), &accountant);
  if (script.statements.empty()) {
    data_.client.SendEmptyQueryResponse();
    Sync();
  } else if (script.statements.size() == 1 && text.size() <= kMaxCachedUtilityBytes &&
             IsRepeatedUtility(*script.statements[0])) {
    PrepareStatement(session, text, {});
  }
  interruption.reset();
  return ContinueScript();
}

Progress Session::ContinueScript() {
  ActiveSession& session = *data_.active;
  Script& script = *session.script;
  while (session.running_portal != nullptr || script.next_index < script.statements.size()) {
    if (session.running_portal == nullptr) {
      if (data_.client.IsOutputFull()) return Progress::kOutputFull;
      session.context.CheckInterrupts();
      Portal& portal = session.CreatePortal("");
      portal.syntax = script.statements[script.next_index++];
      portal.text = portal.syntax->text;
      portal.describes_rows = true;
      StartStatement(portal, 0);
    }
    const Portal& portal = *session.running_portal;
    if (const Progress progress = RunPortal(session); progress != Progress::kDone) return progress;
    if (script.next_index == script.statements.size()) Sync();
    data_.client.SendCommandComplete(portal.command_tag, portal.row_count);
    RecordStatistics(session, portal);
    EndStatement();
  }
  return Progress::kDone;
}

Progress Session::Parse(std::string_view name, std::string_view text, std::span<const Oid> parameter_types) {
  ActiveSession& session = Activate();
  const MessageInterruption interruption(data_);
  StartParseTimeout(data_, text);
  const ScratchMemoryScope scratch_memory(data_.database.GetAccountant());
  if (name.empty()) data_.unnamed_statement.reset();
  std::shared_ptr<PreparedStatement> statement =
      PrepareClientStatement(session, text, parameter_types, /*is_unnamed=*/name.empty(),
                             [&](const TableLockList& locks) { return LockTablesForParse(text, locks); });
  if (statement == nullptr) return Progress::kWaitingForLock;
  if (statement->kind != PreparedStatement::Kind::kEmpty)
    RequireUsableTransaction(session, statement->syntax);
  if (name.empty()) {
    data_.unnamed_statement = std::move(statement);
  } else {
    ValidateUtf8(name);
    data_.AddStatement(name, std::move(statement), /*is_from_sql=*/false);
  }
  return Progress::kDone;
}

// A wait without a stack keeps its state in the unnamed portal, so that it needs no more memory than that of
// Execute. If the client can still run that portal, Parse waits with its stack, as Bind does.
bool Session::LockTablesForParse(std::string_view text, const TableLockList& locks) {
  ActiveSession& session = *data_.active;
  if (!session.unnamed_portal) sql::ClosePortal(session.CreatePortal(""));
  Portal& portal = *session.unnamed_portal;
  const bool is_portal_free =
      (portal.state == Portal::State::kDone || portal.state == Portal::State::kClosed) &&
      !portal.statement.IsOpen();
  transaction::Transaction& transaction = session.block.GetScope().transaction;
  transaction::Statement local_statement;
  absl::Cleanup end_locking = [this] { EndParseLocking(); };
  if (is_portal_free) {
    portal.parameters.clear();
    // One more byte lets pg_stat_activity truncate the text at a character boundary.
    text = portal.parameter_bytes.assign(text.substr(0, kMaxUnchargedBytes + 1));
    portal.transaction = &transaction;
    portal.is_used_by_parse = true;
    session.running_portal = &portal;
  }
  {
    const std::lock_guard lock(data_.activity.lock);
    session.statement_text = text;
    data_.SetDeadline(data_.settings->statement_timeout_ns);
  }
  transaction.BeginStatement(is_portal_free ? portal.statement : local_statement,
                             {.lock_timeout_ns = data_.settings->lock_timeout_ns,
                              .allows_stackless_wait = is_portal_free,
                              .needs_snapshot = false});
  do {
    try {
      AcquireTableLocks(transaction, locks);
      return true;
    } catch (const transaction::RerunStatement&) {
    }
  } while (transaction.PrepareRerun());
  std::move(end_locking).Cancel();
  portal.is_waiting_for_lock = true;
  transaction.NotifyWhenLockWaitEnds([&client = data_.client] { client.WakeAfterLockWait(); });
  return false;
}

void Session::EndParseLocking() {
  ActiveSession& session = *data_.active;
  {
    const std::lock_guard lock(data_.activity.lock);
    session.statement_text = {};
    data_.activity.deadline_ns = 0;
    if (data_.engine_state.GetInterruption() == transaction::Interruption::kStatementTimeout)
      data_.engine_state.ClearInterruption();
  }
  session.block.MarkParseLocks();
  if (Portal* portal = std::exchange(session.running_portal, nullptr)) {
    EndEngineStatement(*portal);
    portal->is_used_by_parse = portal->is_waiting_for_lock = false;
    std::string().swap(portal->parameter_bytes);
  }
}

void Session::Bind(const BindRequest& request) {
  ActiveSession& session = Activate();
  const MessageInterruption interruption(data_);
  const std::shared_ptr<PreparedStatement>& statement = GetStatement(request.statement_name);
  const size_t parameter_count = request.parameters.size();
  if (request.parameter_formats.codes.size() > 1 &&
      request.parameter_formats.codes.size() != parameter_count) {
    ThrowError(sqlstate::kProtocolViolation, "bind message has {} parameter formats but {} parameters",
               request.parameter_formats.codes.size(), parameter_count);
  }
  if (parameter_count != statement->parameter_types.size()) {
    ThrowError(sqlstate::kProtocolViolation,
               "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
               parameter_count, request.statement_name, statement->parameter_types.size());
  }
  RequireUsableTransaction(session, statement->syntax);
  if (statement->returns_rows) ValidateFormatCount(request.result_formats, statement->columns.size());
  if (!request.portal_name.empty()) ValidateUtf8(request.portal_name);

  Portal& portal = session.CreatePortal(request.portal_name);
  portal.prepared = request.statement_name.empty()
                        ? statement
                        : data_.database.GetPlanCache().GetThreadCache().Localize(statement);
  portal.syntax = statement->syntax;
  portal.text = statement->text;
  portal.formats.assign(request.result_formats.codes.begin(), request.result_formats.codes.end());
  portal.parameters.resize(parameter_count);
  const ScratchMemoryScope scratch_memory(data_.database.GetAccountant());
  for (size_t index = 0; index < parameter_count; ++index) {
    if (request.parameters[index].IsNull()) continue;
    portal.parameters[index] =
        ParseParameter(session, portal, statement->parameter_types[index],
                       request.parameter_formats.IsBinary(index), request.parameters[index].GetBytes());
  }
  RetainParameters(portal);
  // Execute nearly always follows the Bind of the unnamed portal at once, and can wait for locks without a
  // stack.
  if (!request.portal_name.empty()) OpenIfUnstartedQuery(portal);
}

void Session::OpenIfUnstartedQuery(Portal& portal) {
  if (!IsUnstartedQuery(portal) || data_.active->block.GetState() == BlockState::kFailed) return;
  const io::InterruptionScope interruption(&data_.engine_state);
  const ScratchMemoryScope scratch_memory(data_.database.GetAccountant());
  StartStatement(portal, 0);
  OpenBoundQuery(*data_.active, portal);
  EndStatement();
}

std::span<const Oid> Session::GetParameterTypes(std::string_view statement_name) {
  Activate();
  return GetStatement(statement_name)->parameter_types;
}

bool Session::DescribeStatement(std::string_view name) {
  return Describe(Activate(), *GetStatement(name), {});
}

bool Session::DescribePortal(std::string_view name) {
  const Portal& portal = GetPortal(name);
  if (portal.prepared != nullptr) return Describe(*data_.active, *portal.prepared, {portal.formats});
  RequireUsableTransaction(*data_.active, nullptr);
  if (portal.returns_rows) data_.client.SendRowDescription(portal.GetShape());
  return portal.returns_rows;
}

Progress Session::Execute(std::string_view portal_name, uint64_t row_limit) {
  Portal& portal = GetPortal(portal_name);
  if (portal.prepared != nullptr && portal.prepared->kind == PreparedStatement::Kind::kEmpty) {
    data_.client.SendEmptyQueryResponse();
    return Progress::kDone;
  }
  if (portal.state == Portal::State::kDone && !portal.returns_rows) {
    ThrowError(sqlstate::kObjectNotInPrerequisiteState, "portal \"{}\" cannot be run", portal_name);
  }
  if (!portal_name.empty() && data_.active->unnamed_portal)
    OpenIfUnstartedQuery(*data_.active->unnamed_portal);
  StartStatement(portal, row_limit);
  return ContinueExecute();
}

Progress Session::ContinueExecute() {
  const Portal& portal = *data_.active->running_portal;
  if (const Progress progress = RunPortal(*data_.active); progress != Progress::kDone) return progress;
  if (portal.state == Portal::State::kRunning) {
    data_.client.SendPortalSuspended();
  } else {
    data_.client.SendCommandComplete(portal.command_tag, portal.row_count);
  }
  if (data_.active->block.GetState() == BlockState::kNone) data_.active->block.MarkCommitsReported();
  RecordStatistics(*data_.active, portal);
  EndStatement();
  return Progress::kDone;
}

void Session::CloseStatement(std::string_view name) {
  if (name.empty()) {
    data_.unnamed_statement.reset();
  } else {
    data_.RemoveStatement(name);
  }
}

void Session::ClosePortal(std::string_view name) {
  if (Portal* portal = data_.active != nullptr ? data_.active->FindPortal(name) : nullptr) {
    sql::ClosePortal(*portal);
    data_.active->RemoveClosedPortals();
  }
}

void Session::Sync() {
  if (data_.active != nullptr && data_.active->block.GetState() == BlockState::kImplicit)
    data_.active->block.Commit();
}

Progress Session::Resume() {
  data_.has_read_data = true;
  if (const Portal* portal = data_.active->running_portal; portal != nullptr && portal->is_used_by_parse) {
    const absl::Cleanup end_locking = [this] { EndParseLocking(); };
    portal->transaction->FinishLockWait();
    return Progress::kDone;
  }
  // A lock wait has to be finished first, and then reports the interruption itself.
  if (const Portal* portal = data_.active->running_portal; portal == nullptr || !portal->is_waiting_for_lock)
    data_.engine_state.CheckInterruption();
  return data_.active->script ? ContinueScript() : ContinueExecute();
}

void Session::WriteCopyData(std::string_view data) {
  data_.engine_state.CheckInterruption();
  const io::InterruptionScope interruption(&data_.engine_state);
  const ScratchMemoryScope scratch_memory(data_.database.GetAccountant());
  data_.active->running_portal->copy_in->Write(data);
}

Progress Session::FinishCopy() {
  data_.engine_state.CheckInterruption();
  Portal& portal = *data_.active->running_portal;
  {
    const io::InterruptionScope interruption(&data_.engine_state);
    const ScratchMemoryScope scratch_memory(data_.database.GetAccountant());
    portal.row_count = portal.copy_in->Finish();
  }
  portal.source = Portal::Source::kNone;
  return Resume();
}

void Session::StartStatement(Portal& portal, uint64_t row_limit) {
  ActiveSession& session = *data_.active;
  RequireUsableTransaction(session, portal.syntax);
  session.running_portal = &portal;
  session.row_limit = row_limit;
  session.sent_row_count = 0;
  session.last_statement_id = portal.prepared != nullptr ? portal.prepared->id : 0;
  data_.has_read_data |= portal.syntax == nullptr || portal.syntax->kind != ast::StatementKind::kTransaction;
  const std::lock_guard lock(data_.activity.lock);
  if (session.is_statement_time_used) session.statement_start_us = io::GetSystemClock().GetWallTimeUs();
  session.is_statement_time_used = true;
  session.statement_text = portal.text;
  data_.SetDeadline(data_.settings->statement_timeout_ns);
}

void Session::EndStatement() {
  ActiveSession& session = *data_.active;
  if (const int64_t threshold_ns = data_.settings->log_min_duration_ns; threshold_ns >= 0) {
    const int64_t duration_ns =
        (io::GetSystemClock().GetWallTimeUs() - session.statement_start_us) * kMicrosecond;
    if (duration_ns >= threshold_ns) {
      LogInfo("slow statement: pid={} duration_ms={:.3f} statement={:?}", GetProcessId(),
              static_cast<double>(duration_ns) / kMillisecond,
              RedactPasswords(session.statement_text).substr(0, kMaxLoggedTextBytes));
    }
  }
  {
    const std::lock_guard lock(data_.activity.lock);
    session.statement_text = {};
    data_.activity.statement_id = session.last_statement_id;
    data_.activity.deadline_ns = 0;
    if (data_.engine_state.GetInterruption() == transaction::Interruption::kStatementTimeout) {
      data_.engine_state.ClearInterruption();
    }
  }
  if (session.running_portal->transaction != nullptr) session.block.CountStatement();
  session.running_portal = nullptr;
  session.RemoveClosedPortals();
  if (session.named_portals.empty()) session.context.ReleaseSnapshots();
  memory::AccountScope::EndStatement();
}

std::string_view Session::HandleError(Error& error) {
  data_.has_read_data = true;
  ActiveSession* session = data_.active;
  if (session == nullptr) return {};
  // 58000 would tell the client that it can send the request again.
  if (error.sqlstate == sqlstate::kSystemError && session->block.HasUnreportedCommit()) {
    error.sqlstate = sqlstate::kTransactionResolutionUnknown;
    error.detail = "The request had already committed a transaction. Its later work was not saved.";
  }
  std::string_view text;
  if (session->script) {
    text = session->script->text;
    if (error.query_offset >= 0 && session->running_portal != nullptr) {
      error.query_offset += session->running_portal->text_offset;
    }
  } else if (session->running_portal != nullptr) {
    error.query_offset = -1;  // The text of a closed portal may be freed below.
  }
  session->CloseFailedPortals();
  if (session->running_portal != nullptr) EndStatement();
  data_.engine_state.ClearInterruption();
  session->block.Fail();
  return text;
}

char Session::BecomeReady() {
  ActivityState state = ActivityState::kIdle;
  if (ActiveSession* session = data_.active) {
    session->block.MarkCommitsReported();
    if (session->script) {
      session->unnamed_portal.reset();
      session->script.reset();
    } else if (auto& portal = session->unnamed_portal;
               portal && portal->state == Portal::State::kDone && portal->syntax == nullptr) {
      portal->ReleaseParameters(data_.database.GetAccountant());
    }
    if (const SettingsPointer reported = std::move(session->reported_settings))
      ReportSettings(reported.get());
    session->RemoveClosedPortals();
    if (session->block.IsExplicit()) {
      const bool is_failed = session->block.GetState() == BlockState::kFailed;
      state = is_failed ? ActivityState::kIdleInFailedTransaction : ActivityState::kIdleInTransaction;
      // However many transactions fail while memory is short, they keep none.
      if (is_failed && session->block.FindScope() == nullptr && session->named_portals.empty() &&
          session->FindPortal("") == nullptr) {
        data_.activity.failed_block = {
            .is_open = true,
            .isolation_level = static_cast<uint8_t>(session->block.GetIsolationLevel()),
            .is_read_only = session->block.IsReadOnly(),
            .is_deferrable = session->block.IsDeferrable()};
        Deactivate();
      }
    } else if (session->named_portals.empty()) {
      Deactivate();
    }
  }
  if (data_.activity.failed_block.is_open) state = ActivityState::kIdleInFailedTransaction;
  DeliverNotifications();
  if (data_.unnamed_statement != nullptr &&
      data_.unnamed_statement->text.size() > PlanCache::kMaxSharedTextBytes) {
    data_.unnamed_statement->DropPlans();  // The plan cache cannot reclaim them.
  }
  UpdateCharge();
  memory::AccountScope::EndStatement();  // For messages that ran no statement.
  const int64_t now_us = io::GetSystemClock().GetWallTimeUs();
  const std::lock_guard lock(data_.activity.lock);
  data_.activity.state = state;
  data_.activity.state_change_us = now_us;
  data_.SetDeadline(state == ActivityState::kIdle ? data_.settings->idle_session_timeout_ns
                                                  : data_.settings->idle_in_transaction_timeout_ns);
  return state == ActivityState::kIdle ? 'I' : state == ActivityState::kIdleInTransaction ? 'T' : 'E';
}

OutputRequirements Session::TakeOutputRequirements() {
  const TransactionScope* scope = data_.active != nullptr ? data_.active->block.FindScope() : nullptr;
  return {scope != nullptr ? scope->transaction.GetOutputLsn() : data_.engine_state.GetDependencyLsn(),
          std::exchange(data_.has_read_data, false),
          std::exchange(data_.has_committed,
                        data_.active != nullptr && data_.active->block.HasUnreportedCommit())};
}

void Session::AbandonOutput(uint64_t commit_point) {
  if (ActiveSession* session = data_.active) {
    // The snapshot may be above `commit_point`, and the client does not know which savepoints exist.
    session->block.FailWithSavepoints();
    // A held cursor may have stored rows that are not durable.
    CloseCursor(*session, "");
  }
  const SettingsPointer discarded_settings = data_.settings;
  SessionUndo::Apply(data_);
  ReportSettings(discarded_settings.get());
  data_.engine_state.ResetDependencyLsn(commit_point);
  data_.has_read_data = data_.has_committed = false;
}

std::optional<Error> Session::GetTerminationError() const {
  switch (data_.activity.termination_reason.load(std::memory_order_relaxed)) {
    case TerminationReason::kNone:
      return std::nullopt;
    case TerminationReason::kIdleInTransactionTimeout:
      return Error(sqlstate::kIdleInTransactionSessionTimeout,
                   "terminating connection due to idle-in-transaction timeout");
    case TerminationReason::kNotificationBacklog:
      return Error(sqlstate::kProgramLimitExceeded,
                   "terminating connection because too many notifications are queued for it");
    case TerminationReason::kIdleSessionTimeout:
      return Error(sqlstate::kIdleSessionTimeout, "terminating connection due to idle-session timeout");
    default:
      return Error(sqlstate::kAdminShutdown, "terminating connection due to administrator command");
  }
}

Error Session::MakeInterruptionError(transaction::Interruption interruption) const {
  const bool has_timed_out = data_.active != nullptr && data_.engine_state.GetInterruption() ==
                                                            transaction::Interruption::kStatementTimeout;
  return transaction::MakeInterruptionError(has_timed_out ? transaction::Interruption::kStatementTimeout
                                                          : interruption);
}

std::string_view Session::FindPortalText(std::string_view portal_name) const {
  const Portal* portal = data_.active != nullptr ? data_.active->FindPortal(portal_name) : nullptr;
  return portal != nullptr && portal->prepared != nullptr ? portal->prepared->text : std::string_view();
}

std::string_view Session::FindStatementText(std::string_view statement_name) const {
  const PreparedStatement* statement = data_.unnamed_statement.get();
  if (!statement_name.empty()) {
    const NamedStatement* named = data_.statements.Find(statement_name);
    statement = named != nullptr ? named->statement.get() : nullptr;
  }
  return statement != nullptr ? statement->text : std::string_view();
}

bool Session::IsLockHolder() const {
  return data_.active != nullptr ? data_.active->IsLockHolder() || data_.active->block.HasParseLocks()
                                 : data_.engine_state.HasSessionLocks();
}

const std::shared_ptr<PreparedStatement>& Session::GetStatement(std::string_view name) const {
  if (!name.empty()) return data_.statements.Get(name).statement;
  if (data_.unnamed_statement == nullptr) {
    ThrowError(sqlstate::kInvalidSqlStatementName, "unnamed prepared statement does not exist");
  }
  return data_.unnamed_statement;
}

Portal& Session::GetPortal(std::string_view name) {
  Portal* portal = Activate().FindPortal(name);
  if (portal == nullptr) ThrowError(sqlstate::kInvalidCursorName, "portal \"{}\" does not exist", name);
  return *portal;
}

void Session::ReportSettings(const Settings* reported) {
  if (reported == data_.settings.get()) return;
  for (const SettingDefinition& definition : GetSettingDefinitions()) {
    if (!definition.is_reported) continue;
    const std::string_view value = *data_.settings->Find(definition.name);
    if (reported == nullptr || reported->Find(definition.name) != value) {
      data_.client.SendParameterStatus(definition.name, value);
    }
  }
}

void Session::UpdateCharge() {
  const auto size_bytes = static_cast<uint32_t>(kFixedSessionBytes + data_.statements.GetAllocatedBytes() +
                                                data_.sequence_values.capacity() * sizeof(SequenceValue));
  if (size_bytes == data_.charged_bytes) return;
  // Only a new session waits for memory: BecomeReady cannot fail.
  data_.database.ChargeSessions(int64_t{size_bytes} - data_.charged_bytes,
                                /*can_wait=*/data_.charged_bytes == 0);
  data_.charged_bytes = size_bytes;
}

}  // namespace tusker::sql
