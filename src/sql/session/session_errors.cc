// Session: failed statements, discarded output and termination.
#include "io/fiber.h"
#include "sql/session/active_session.h"
#include "sql/session/cursor_statements.h"
#include "sql/session/database.h"
#include "sql/session/deferred_statements.h"
#include "sql/session/session.h"
#include "sql/session/session_message.h"
#include "sql/session/session_undo.h"

namespace tusker::sql {
namespace {

// Those that are to outlast a discarded reply, because its commit may contain them. A value that the next
// compute could issue again is undefined instead, and so is lastval.
std::optional<std::vector<SequenceValue>> ListKeptSequenceValues(const SessionData& session,
                                                                 uint64_t commit_point) {
  const UndoEntry* entry = SessionUndo::FindInReplySegment(session, SequenceValuesChange{});
  if (entry == nullptr || !session.may_save_sequence_value) return std::nullopt;
  std::vector<SequenceValue> values = session.sequence_values;
  if (std::get<SequenceValuesChange>(*entry).dependency_lsn <= commit_point) return values;
  std::erase_if(values,
                [](const SequenceValue& value) { return value.is_unconfirmed || value.sequence == 0; });
  values.emplace_back();
  return values;
}

}  // namespace

std::string_view Session::HandleError(Error& error) {
  data_.has_read_data = true;
  if (data_.lost_block == LostBlock::kUnreported) data_.lost_block = LostBlock::kReported;
  if (IsFailedBegin(data_.lost_block)) data_.lost_block = LostBlock::kNone;
  // If this reply is discarded, 58000 must not replace it.
  data_.has_committed |= error.sqlstate == sqlstate::kTransactionResolutionUnknown;
  ActiveSession* session = data_.active;
  if (session == nullptr) return {};
  if (error.sqlstate == sqlstate::kSerializationFailure && error.hint.empty() &&
      error.message.ends_with("concurrent update") && session->block.UsesSnapshotIsolationByDefault()) {
    error.hint =
        "Retry the transaction, or use PostgreSQL's default level: ALTER DATABASE ... SET "
        "default_transaction_isolation = 'read committed'.";
  }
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

std::string_view Session::GetRunningText() const {
  return data_.active != nullptr ? data_.active->statement_text : std::string_view();
}

bool Session::HasRunStatement() const {
  return data_.active != nullptr && data_.active->block.HasRunStatement();
}

bool Session::HasBlockWork() const {
  return data_.active != nullptr && data_.active->block.IsExplicit() &&
         data_.active->block.FindScope() != nullptr;
}

bool Session::HasUsedSavepoint() const {
  return data_.active->block.FindScope()->transaction.HasCreatedSavepoint();
}

bool Session::HasSavepoint(std::string_view name) const {
  return data_.active != nullptr && data_.active->block.HasSavepoint(name);
}

void Session::DropSavepoints() {
  if (data_.active != nullptr) data_.active->block.FailWithSavepoints();
}

void Session::MarkBlockLost(LostBlock loss) {
  // A crash is the better explanation, and an unknown outcome must stay unknown.
  if (IsInBlock() && (data_.lost_block == LostBlock::kNone || loss == LostBlock::kOutcomeUnknown))
    data_.lost_block = loss;
}

void Session::DeferBeginFailure(Error error, const ast::TransactionModes& modes) {
  const bool has_read_data = data_.has_read_data;
  HandleError(error);
  data_.has_read_data = has_read_data;
  OpenFailedBlock(modes);
  if (error.sqlstate != sqlstate::kQueryCanceled) {
    data_.lost_block = LostBlock::kBeginRefused;
  } else {
    const bool has_timed_out = error.message == MakeLostBlockError(LostBlock::kBeginTimedOut).message;
    data_.lost_block = has_timed_out ? LostBlock::kBeginTimedOut : LostBlock::kBeginCanceled;
  }
}

void Session::RecordReset() { SessionUndo::AppendToReplySegment(data_, SessionReset{}); }

bool Session::CommitChangesSession() const {
  return data_.active != nullptr && data_.active->block.CommitChangesSession();
}

void Session::ForbidAbandoningOutput() {
  SessionUndo::AppendToReplySegment(data_, LastingChange{});
  RecordReset();
}

bool Session::CanAbandonOutput(bool has_commit) const {
  const auto is_change = [](const UndoEntry& entry) {
    return std::holds_alternative<LastingChange>(entry) || std::holds_alternative<SessionLockChange>(entry);
  };
  return !SessionUndo::HasReplyEntry(data_, is_change) ||
         (!has_commit && SessionUndo::FindInReplySegment(data_, SessionReset{}) == nullptr);
}

void Session::AbandonOutput(uint64_t commit_point, bool has_commit) {
  SettingsPointer reported_settings = data_.settings;
  if (ActiveSession* session = data_.active) {
    // The snapshot may be above `commit_point`, and the client does not know which savepoints exist.
    session->block.FailWithSavepoints();
    // A held cursor may have stored rows that are not durable.
    CloseCursor(*session, "");
    if (session->reported_settings != nullptr) reported_settings = std::move(session->reported_settings);
  }
  if (const UndoEntry* report = SessionUndo::FindInReplySegment(data_, SettingsReport{}))
    reported_settings = std::get<SettingsReport>(*report).reported_settings;
  auto sequence_values = has_commit ? ListKeptSequenceValues(data_, commit_point) : std::nullopt;
  UndoUnreportedEffects([this] { SessionUndo::Apply(data_); });
  if (sequence_values) data_.sequence_values = *std::move(sequence_values);
  ReportSettings(reported_settings.get());
  data_.engine_state.ResetDependencyLsn(commit_point);
  data_.has_read_data = data_.has_committed = false;
}

bool Session::HasUnreportedStatementChange() const {
  return SessionUndo::HasReplyEntry(
      data_, [](const UndoEntry& entry) { return std::holds_alternative<PreparedStatementsChange>(entry); });
}

bool Session::UndoRefusedRequest(bool includes_statements) {
  // Those that outlast a rollback.
  const auto matches = [&](const UndoEntry& entry) {
    return std::holds_alternative<SessionLockChange>(entry) ||
           std::holds_alternative<SequenceValuesChange>(entry) ||
           (includes_statements && std::holds_alternative<PreparedStatementsChange>(entry));
  };
  if (data_.has_committed || !SessionUndo::HasReplyEntry(data_, matches)) return false;
  const auto undo = [&] { SessionUndo::ApplyMatching(data_, matches); };
  includes_statements&& HasUnreportedStatementChange() ? UndoUnreportedEffects(undo) : undo();
  return true;
}

void Session::UndoUnreportedEffects(absl::FunctionRef<void()> undo) {
  const io::InterruptionScope no_interruption;
  std::vector<std::string> begin_names;
  for (const NamedStatement* named : data_.statements.GetAll()) {
    if (IsBegin(named->statement->syntax)) begin_names.emplace_back(named->name);
  }
  data_.lost_statements.AddUnknown();
  undo();
  MarkCopyOutdated();
  for (const std::string& name : begin_names) RecordLostStatement(name, /*is_begin=*/true);
}

std::string_view Session::GetUnfinishedScript() const {
  if (data_.active == nullptr || !data_.active->script || data_.active->script->statements.empty()) return {};
  const Script& script = *data_.active->script;
  const size_t index = script.next_index - (data_.active->running_portal != nullptr ? 1 : 0);
  if (index == 0) return script.text;
  if (index >= script.statements.size()) return {};
  return script.text.substr(script.statements[index]->text.data() - script.text.data());
}

void Session::RecordLostStatement(std::string_view name, bool is_begin) {
  // A pipelined Bind must not find the statement that the discarded messages would have replaced.
  ForgetFailedParse(name);
  if (name.empty()) {
    data_.RemoveUnnamedStatement();
  } else if (is_begin) {
    if (const PreparedStatement* existing = FindStatement(name);
        existing != nullptr && IsBegin(existing->syntax))
      return;
    if (FindStatement(name) != nullptr) MarkCopyOutdated();
    data_.statements.Remove(data_.database.GetPlanCache(), name);
  }
  name = name.substr(0, StatementTable::kMaxNameBytes);
  is_begin && !name.empty() ? data_.database.GetLostBeginNames().Add(data_, name)
                            : data_.lost_statements.Add(name, is_begin);
}

void Session::KeepFailedParse(std::string_view name, std::string_view text,
                              std::span<const Oid> parameter_types) {
  AddDeferredStatement(data_, name, text, parameter_types);
}

void Session::ForgetFailedParse(std::string_view name) { RemoveDeferredStatement(data_, name); }

bool Session::IsLostBegin(std::string_view name) const {
  if (FindStatement(name) != nullptr) return false;
  if (name.empty()) return data_.lost_statements.MayBeBegin(name);
  return data_.database.GetLostBeginNames().MayContain(data_, name.substr(0, StatementTable::kMaxNameBytes));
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

}  // namespace tusker::sql
