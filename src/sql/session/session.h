// One client's session: its settings, prepared statements, portals and transaction. The methods follow the
// messages of the PostgreSQL protocol, but know nothing of its encoding.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/session/prepared_statement.h"
#include "sql/session/session_client.h"
#include "sql/session/session_data.h"
#include "sql/session/session_image.h"
#include "sql/session/session_state_records.h"

namespace tusker::sql {

class SessionReader;
class SessionWriter;

struct BindRequest {
  std::string_view portal_name;
  std::string_view statement_name;
  Formats parameter_formats;
  std::span<const Value> parameters;  // NULL, or the bytes that the client sent.
  Formats result_formats;
};

// What must be true before the output of the calls since the last TakeOutputRequirements may leave the
// process.
struct OutputRequirements {
  uint64_t dependency_lsn = 0;    // The commit point has reached it.
  bool needs_read_lease = false;  // No other writer can have answered a client.
  bool has_commit = false;        // The output reports a commit of this session.
};

// Not thread-safe, but each call may run on another thread. Calls may park, and hold no fiber afterwards. No
// argument needs to outlive a call. After a call has thrown tusker::Error, call HandleError, outside the
// catch block. End each query string, and each Sync, with BecomeReady, also after an error.
class Session {
 public:
  Session(Database& database, SessionClient& client, uint32_t process_id)
      : data_(database, client, process_id) {}
  ~Session();

  // Applies the startup packet and sends the reported settings. If it throws, only destruction is allowed.
  // `owner_name` is that of the database's owner, or empty if that is `user_name`.
  void Open(std::string_view user_name, const std::vector<std::pair<std::string, std::string>>& parameters,
            std::string_view owner_name = "");
  // In place of Open: continues a session of another compute, and sends nothing.
  // `similar_settings`, those of another restored session, save a lookup if they are equal.
  void Restore(const SessionImage& image, const SettingsPointer& similar_settings = nullptr);
  // Likewise, with the statements and notifications that `reader` has for `image`.
  void Load(const SessionImage& image, SessionReader& reader);
  // Likewise, from the entries of a gateway's copy. The session is then outside the returned transaction.
  TransactionImage RestoreFromCopy(const StateHolder& holder, std::string_view entries);
  // After RestoreFromCopy: sends a ParameterStatus for each setting that the loss of `transaction` reverts.
  void ReportRevertedSettings(const TransactionImage& transaction);
  // After RestoreFromCopy. Unless only BEGIN has run in it, the block is failed, and reports 40001.
  void ReopenBlock(const TransactionImage& transaction);
  // Once the requests that the crash has lost are answered. May spill the restored unnamed statement.
  void FinishResumption();
  // Between two requests: ends the block without a reply.
  void AbortBlock();
  // Appends the pgwire::StateChanges that the unsent replies report. Returns the LSN that must be durable
  // before they leave. May park.
  uint64_t AppendStateChanges(const StateHolder& holder, const RequestState& request, std::string& changes);
  // The gateway has every reply so far, so saved work needs no mark for the changes that they report.
  void ConfirmReplies();
  // The session has ended. See transaction::SessionMarks::Release.
  void ReleaseMark(int64_t delay_ns = 0);
  // After RestoreFromCopy: applies the marks of the lost compute that are newer than the copy. Throws if the
  // session cannot continue. Returns false if those marks are not known.
  bool ApplyMarks(uint64_t lost_compute_id, const TransactionImage& transaction, bool has_unanswered_request);
  // Makes the next AppendStateChanges append the whole state.
  void MarkCopyOutdated() { data_.is_copy_outdated = true; }
  bool IsCopyOutdated() const { return data_.is_copy_outdated; }
  // About the size of CompleteCopy's result. Nothing unless RestoreFromCopy would then succeed under
  // `catalog`, and lose nothing that Save keeps. Never parks, and takes no lock.
  std::optional<size_t> EstimateMissingCopyBytes(const CatalogSnapshot& catalog) const;
  // Requires that estimate. Returns the changes that the copy of `holder` lacks. Never parks.
  std::string CompleteCopy(const StateHolder& holder);
  int64_t GetStartTimeUs() const { return data_.activity.backend_start_us; }
  // Outside a statement and a transaction, and with at most kMaxMovedCursorBytes in cursors. Save requires
  // it.
  bool IsIdle() const;
  void Save(SessionWriter& writer) const;
  // Rolls back and releases all locks. Afterwards no other thread calls the client. Not during a lock wait:
  // end that with Database::TerminateSession first.
  // With `is_moving`, the temporary tables stay for the session's next compute.
  void Close(bool is_moving = false);

  // The simple protocol.
  Progress RunQuery(std::string_view text);

  // The extended protocol. An empty name is that of the unnamed statement or portal.
  // After Progress::kWaitingForLock, Resume only ends the wait. Then call Parse again with the same
  // arguments.
  Progress Parse(std::string_view name, std::string_view text, std::span<const Oid> parameter_types,
                 bool takes_locks = true);
  // On a replica: the types and columns of the unnamed statement, or an empty string.
  std::string EncodeUnnamedDescription() const;
  // On the writer, after the same Parse: gives the statement the description that the client has been told.
  void AdoptUnnamedDescription(std::string_view description);
  void Bind(const BindRequest& request);
  // Valid until the next call.
  std::span<const Oid> GetParameterTypes(std::string_view statement_name);
  // Both send a RowDescription, or return false if there are no rows.
  bool DescribeStatement(std::string_view name);
  bool DescribePortal(std::string_view name);
  // A `row_limit` of zero means all rows.
  Progress Execute(std::string_view portal_name, uint64_t row_limit);
  void CloseStatement(std::string_view name);
  void ClosePortal(std::string_view name);
  // Commits an implicit transaction.
  void Sync();

  Progress Resume();
  void WriteCopyData(std::string_view data);
  Progress FinishCopy();

  // Ends the running statement and fails the transaction. Adjusts error.query_offset, and returns the text
  // that it refers to, which is valid until the next call. That is empty after Parse, whose own argument
  // applies.
  std::string_view HandleError(Error& error);
  // Sends the settings that have changed, starts the idle timeout, and returns the status for ReadyForQuery.
  char BecomeReady();
  // On any thread, while no other method runs. See SessionClient::IsAwaited.
  void RestartIdleTimeout() { data_.RestartIdleTimeout(); }
  // For a session that awaits its next request. Returns whether it may have sent any.
  bool DeliverNotifications();

  OutputRequirements TakeOutputRequirements();
  // False if AbandonOutput would leave the session in a state that its client cannot know: without a change
  // that belongs to saved work, which `has_commit` says that the output reports, or without a reset.
  bool CanAbandonOutput(bool has_commit) const;
  // The request does nothing but set or reset the session, so its client may ignore an error.
  void RecordReset();
  // Whether a commit of the open transaction would be a SessionData::RecordLastingChange.
  bool CommitChangesSession() const;
  // Makes CanAbandonOutput false for the unsent output.
  void ForbidAbandoningOutput();
  // The output that the client has not sent yet has been discarded. Undoes its effects on the session and
  // aborts the transaction, so that nothing depends on the log above `commit_point`. Call HandleError first.
  void AbandonOutput(uint64_t commit_point, bool has_commit);
  // After HandleError with 58000, if the unsent output answers only the failed request: undoes what that has
  // done to the session, as AbandonOutput would. Returns true if the output has to be discarded for that.
  bool UndoRefusedRequest(bool includes_statements);
  // Whether that output reports a change of the named prepared statements.
  bool HasUnreportedStatementChange() const;
  // Before HandleError: the statements of the running query string that have not completed. Empty if it has
  // not been parsed.
  std::string_view GetUnfinishedScript() const;
  // Between BEGIN and the end of its block.
  bool IsInBlock() const;
  // As of the last BecomeReady.
  bool IsInFailedBlock() const { return data_.activity.state == ActivityState::kIdleInFailedTransaction; }
  // After HandleError, for a BEGIN that the server has discarded. Needs no memory. Does nothing in a block.
  void OpenFailedBlock(const ast::TransactionModes& modes);
  // After HandleError or OpenFailedBlock. Does nothing outside a block.
  void MarkBlockLost(LostBlock loss);
  bool IsBlockLost() const { return data_.lost_block != LostBlock::kNone; }
  // In place of HandleError, for a BEGIN that is answered as a success: leaves a failed block, whose first
  // statement reports `error`. `modes` apply if the BEGIN has not run.
  void DeferBeginFailure(Error error, const ast::TransactionModes& modes);
  // Before HandleError. Empty unless a statement has started and not ended.
  std::string_view GetRunningText() const;
  // Whether a statement of the open transaction has used the database.
  bool HasRunStatement() const;
  // Whether the block has used the database or has a savepoint.
  bool HasBlockWork() const;
  // Requires that.
  bool HasUsedSavepoint() const;
  bool HasSavepoint(std::string_view name) const;
  // After HandleError: rolls back all of the block, which stays failed.
  void DropSavepoints();
  // The server has discarded the Parse message of `name`. See LostStatements.
  void RecordLostStatement(std::string_view name, bool is_begin);
  // After that, unless the statement is unnamed or a BEGIN. See deferred_statements.h.
  void KeepFailedParse(std::string_view name, std::string_view text, std::span<const Oid> parameter_types);
  // For a later Parse of `name`, whether that succeeds or not.
  void ForgetFailedParse(std::string_view name);
  bool HasLostStatement() const { return !data_.lost_statements.IsEmpty(); }
  bool IsLostBegin(std::string_view name) const;
  // The FATAL error with which the session has to end, if any. Thread-safe.
  std::optional<Error> GetTerminationError() const;

  // For a request that has not begun. The interruption of a running COPY takes precedence over
  // `interruption`.
  Error MakeInterruptionError(transaction::Interruption interruption) const;
  // On any thread, while no other method runs. Zero: none.
  int64_t GetStatementTimeoutNs() const {
    return data_.settings != nullptr ? data_.settings->statement_timeout_ns : 0;
  }

  // Likewise. Empty unless `statement_name` is that of a prepared statement.
  std::string_view FindStatementText(std::string_view statement_name) const;
  // Empty unless `portal_name` is that of a portal that Bind has made.
  std::string_view FindPortalText(std::string_view portal_name) const;
  void VisitPortalTexts(absl::FunctionRef<void(std::string_view name, std::string_view text)> visit) const;

  uint32_t GetProcessId() const { return data_.engine_state.GetSessionId(); }
  Database& GetDatabase() const { return data_.database; }
  // True if other sessions may be waiting for this one.
  bool IsLockHolder() const;

 private:
  ActiveSession& Activate();
  void Deactivate();
  Progress ContinueScript();
  Progress ContinueExecute();
  // Returns false if the session has to wait without a stack.
  bool LockTablesForParse(std::string_view text, const TableLockList& locks);
  void EndParseLocking();
  void OpenIfUnstartedQuery(Portal& portal);
  void StartStatement(Portal& portal, uint64_t row_limit);
  void EndStatement();
  // Restores the state that a rollback does not, as it was when the client last got output.
  void UndoUnreportedEffects(absl::FunctionRef<void()> undo);
  const PreparedStatement* FindStatement(std::string_view name) const;
  const std::shared_ptr<PreparedStatement>& GetStatement(std::string_view name);
  Portal& GetPortal(std::string_view name);
  // Returns whether any differs from `reported`.
  bool ReportSettings(const Settings* reported);
  void UpdateCharge();

  SessionData data_;
};

}  // namespace tusker::sql
