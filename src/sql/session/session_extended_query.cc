// Session: the extended query protocol.
#include <absl/cleanup/cleanup.h>

#include <mutex>

#include "sql/binder/bind_error.h"
#include "sql/parser/long_identifiers.h"
#include "sql/session/cursor_statements.h"
#include "sql/session/database.h"
#include "sql/session/deferred_statements.h"
#include "sql/session/portal_runner.h"
#include "sql/session/query_planning.h"
#include "sql/session/session.h"
#include "sql/session/session_message.h"
#include "sql/session/spilled_statements.h"
#include "sql/session/statement_rerun.h"
#include "sql/session/utility_statements.h"
#include "sql/types/format.h"
#include "sql/types/scratch_memory.h"

namespace tusker::sql {
namespace {

using BlockState = TransactionBlock::State;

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

// The statement's columns with the table OIDs and column numbers that they have now, if those may have
// changed.
std::optional<std::vector<ResultColumn>> FindCurrentColumns(ActiveSession& session,
                                                            const PreparedStatement& statement) {
  if (statement.kind != PreparedStatement::Kind::kQuery || statement.uses_template) return std::nullopt;
  const uint64_t version = session.block.GetScope().catalog.GetVersion();
  const bool has_same_path = statement.search_path == session.data.settings->search_path;
  if (has_same_path && statement.described_version == version) return std::nullopt;
  const auto take_origins = [&](const std::vector<ResultColumn>& current) {
    std::vector<ResultColumn> columns = statement.columns;
    for (size_t index = 0; index < columns.size() && current.size() == columns.size(); ++index) {
      columns[index].table_oid = current[index].table_oid;
      columns[index].column_number = current[index].column_number;
    }
    return columns;
  };
  if (const auto plans = statement.FindPlans({});
      has_same_path && !plans.empty() && plans[0]->catalog_version == version)
    return take_origins(plans[0]->columns);
  try {
    return take_origins(PrepareStatement(session, statement.text, statement.parameter_types)->columns);
  } catch (const Error& error) {
    if (!IsDefinitionError(error)) throw;
    return std::nullopt;  // The execution reports it.
  }
}

bool Describe(ActiveSession& session, const PreparedStatement& statement, Formats formats) {
  std::optional<std::vector<ResultColumn>> columns;
  if (statement.syntax != nullptr) columns = DescribeUtilityStatement(session, *statement.syntax);
  if (!statement.returns_rows && !columns) return false;
  RequireUsableTransaction(session, nullptr);
  if (!columns) columns = FindCurrentColumns(session, statement);
  const ResultShape shape{columns ? *columns : statement.columns, formats};
  ValidateFormatCount(formats, shape.columns.size());
  session.data.client.SendRowDescription(shape);
  return true;
}

}  // namespace

Progress Session::Parse(std::string_view name, std::string_view text, std::span<const Oid> parameter_types,
                        bool takes_locks) {
  ActiveSession& session = Activate();
  const MessageInterruption interruption(data_);
  StartParseTimeout(data_, text);
  const ScratchMemoryScope scratch_memory(data_.database.GetAccountant());
  name.empty() ? CloseStatement(name) : ForgetFailedParse(name);
  std::shared_ptr<PreparedStatement> statement = PrepareClientStatement(
      session, text, parameter_types, /*is_unnamed=*/name.empty(),
      [&](const TableLockList& locks) { return !takes_locks || LockTablesForParse(text, locks); });
  if (statement == nullptr) return Progress::kWaitingForLock;
  if (statement->kind != PreparedStatement::Kind::kEmpty)
    RequireUsableTransaction(session, statement->syntax);
  ReportLongIdentifiers(text, [&](const Error& notice) { session.SendNotice(notice); });
  if (name.empty()) {
    data_.unnamed_statement = std::move(statement);
    data_.unnamed_copy = UnnamedCopy::kParsed;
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
  if (RunWithReruns(session, session.block.BeginStatementFrame(),
                    [&] { AcquireTableLocks(session, locks); }) == RunOutcome::kCompleted) {
    return true;
  }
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
  if (!request.portal_name.empty() && statement->returns_rows)
    WaitForCursorMemory(session, /*is_holdable=*/false);

  if (request.statement_name.empty() && data_.unnamed_copy == UnnamedCopy::kParsed &&
      !IsBegin(statement->syntax))
    data_.unnamed_copy = UnnamedCopy::kOmitted;
  Portal& portal = session.CreatePortal(request.portal_name);
  portal.prepared = request.statement_name.empty()
                        ? statement
                        : data_.database.GetPlanCache().GetThreadCache().Localize(statement);
  portal.is_from_unnamed_statement = request.statement_name.empty();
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
  data_.active->block.CountExecute();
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
    data_.RemoveUnnamedStatement();
    data_.lost_statements.RemoveUnnamed();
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
  if (data_.active == nullptr || data_.active->block.GetState() != BlockState::kImplicit) return;
  // As in PostgreSQL, statement_timeout does not cover the deferred checks.
  if (data_.activity.deadline_ns != 0) {
    const std::lock_guard lock(data_.activity.lock);
    data_.activity.deadline_ns = 0;
  }
  data_.active->block.Commit();
}

std::string_view Session::FindPortalText(std::string_view portal_name) const {
  const Portal* portal = data_.active != nullptr ? data_.active->FindPortal(portal_name) : nullptr;
  return portal != nullptr && portal->prepared != nullptr ? portal->prepared->text : std::string_view();
}

void Session::VisitPortalTexts(absl::FunctionRef<void(std::string_view, std::string_view)> visit) const {
  if (data_.active == nullptr) return;
  visit("", FindPortalText(""));
  for (const auto& portal : data_.active->named_portals) {
    if (portal->state != Portal::State::kClosed && portal->prepared != nullptr)
      visit(portal->name, portal->prepared->text);
  }
}

std::string_view Session::FindStatementText(std::string_view statement_name) const {
  const PreparedStatement* statement = FindStatement(statement_name);
  return statement != nullptr ? statement->text : std::string_view();
}

const PreparedStatement* Session::FindStatement(std::string_view name) const {
  if (name.empty()) return data_.unnamed_statement.get();
  const NamedStatement* named = data_.statements.Find(name);
  return named != nullptr ? named->statement.get() : nullptr;
}

const std::shared_ptr<PreparedStatement>& Session::GetStatement(std::string_view name) {
  if (!name.empty()) {
    if (const NamedStatement* named = data_.statements.Find(name); named != nullptr && !named->IsDeferred())
      return named->statement;
    PrepareDeferredStatement(Activate(), name);
    return data_.statements.Get(name).statement;
  }
  if (data_.IsUnnamedSpilled()) {
    std::shared_ptr<PreparedStatement> statement =
        RestoreStatement(Activate(), data_.database.GetSpilledStatements().Read(data_));
    data_.database.GetSpilledStatements().Remove(data_);
    data_.unnamed_statement = std::move(statement);
  }
  if (data_.unnamed_statement == nullptr) {
    ThrowError(sqlstate::kInvalidSqlStatementName, "unnamed prepared statement does not exist");
  }
  return data_.unnamed_statement;
}

Portal& Session::GetPortal(std::string_view name) {
  Portal* portal = Activate().FindPortal(name);
  if (portal != nullptr) return *portal;
  RequireUsableTransaction(*data_.active, nullptr);  // The failure of a block has closed its portals.
  ThrowError(sqlstate::kInvalidCursorName, "portal \"{}\" does not exist", name);
}

}  // namespace tusker::sql
