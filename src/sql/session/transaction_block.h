// The transaction of a session as SQL sees it: implicit or explicit, failed or not, with its savepoints and
// the settings that end with it.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_transaction.h"
#include "sql/expression/execution_context.h"
#include "sql/parser/ast_statement.h"
#include "sql/session/session_data.h"
#include "sql/session/session_undo.h"
#include "sql/session/settings.h"
#include "transaction/transaction.h"

namespace tusker::sql {

struct ActiveSession;
class PendingNotifications;

// Where a savepoint or a statement begins in the changes that a transaction keeps outside the engine.
struct UndoFrame {
  [[gnu::packed, gnu::aligned(4)]] size_t catalog = 0;
  uint32_t notifications = 0;
  SessionUndo::Position session = 0;
};

// The objects that live from a transaction's first use of the engine to its end.
struct TransactionScope {
  TransactionScope(ActiveSession& session, transaction::IsolationLevel level);
  ~TransactionScope();

  transaction::Transaction transaction;
  CatalogTransaction catalog;
  ExecutionContext context;
  std::unique_ptr<PendingNotifications> notifications;
};

class TransactionBlock {
 public:
  enum class State : uint8_t {
    kNone,
    kImplicit,  // Ends with the query string, or at Sync.
    kExplicit,
    kFailed,  // Explicit, after an error.
  };

  explicit TransactionBlock(ActiveSession& session) : session_(session) {}

  State GetState() const { return state_; }
  bool IsExplicit() const { return state_ == State::kExplicit || state_ == State::kFailed; }
  // True once a statement of this transaction has completed, so that it may hold locks.
  bool HasRunStatement() const { return has_run_statement_; }
  void CountStatement() { has_run_statement_ = state_ != State::kNone; }
  // The Execute messages since the last end of a transaction or request, up to 2.
  int GetExecuteCount() const { return execute_count_; }
  void CountExecute() { execute_count_ = execute_count_ == 0 ? 1 : 2; }
  void ResetExecuteCount() { execute_count_ = 0; }
  // True once a Parse message has locked tables in this transaction.
  bool HasParseLocks() const { return has_parse_locks_; }
  void MarkParseLocks() { has_parse_locks_ = true; }
  // Null until the transaction uses the engine.
  const TransactionScope* FindScope() const { return scope_ ? &*scope_ : nullptr; }
  // Those that a rollback restores.
  const Settings& GetSettingsAtStart() const;
  // Likewise, with the custom names that stay defined.
  SettingsPointer GetSettingsAfterRollback() const;
  // Whether a commit would change the session's settings or channels, or leave it a cursor.
  bool CommitChangesSession() const;
  bool CommitChangesTemporarySchema() const;
  bool HasNotificationActions() const;  // NOTIFY, LISTEN or UNLISTEN.
  bool HasSavepoint(std::string_view name) const;
  int64_t GetSavepointSerial() const { return savepoint_serial_; }

  // These begin an implicit transaction if there is none.
  void BeginIfNeeded() {
    if (state_ == State::kNone) BeginImplicit();
  }
  TransactionScope& GetScope();
  int64_t GetStartUs();
  ast::IsolationLevel GetIsolationLevel();
  bool UsesSnapshotIsolationByDefault() const {
    return !has_chosen_isolation_level_ && isolation_level_ == ast::IsolationLevel::kRepeatableRead;
  }
  bool IsReadOnly();
  bool IsDeferrable();
  // Throws 25006 in a read-only transaction.
  void RequireWritable(std::string_view command);
  void SetModes(const ast::TransactionModes& modes);
  void ChangeSettings(absl::FunctionRef<SettingsPointer(const Settings&)> change, bool is_local);
  // Call these two before each use of the result.
  std::vector<SequenceValue>& EditSequenceValues();
  SequenceCalls& EditSequenceCalls(const Table& sequence);
  // The transaction's segment of the undo log.
  SessionUndo& GetUndo() { return GetChanges().undo; }

  // The lower-case names in the SET clauses of the running routines, outermost first. Each is restored when
  // its routine returns, unless a SET without LOCAL has overridden it since, which leaves its element empty.
  std::vector<std::string>& EditRoutineSettingNames();
  // An empty `name` means every setting but the role.
  void OverrideRoutineSetting(std::string_view name);

  // For a statement of the client. Ends the frame of the previous one.
  UndoFrame BeginStatementFrame();
  // The frame of a statement inside another one, or at the commit.
  class NestedFrame : public UndoFrame {
   public:
    explicit NestedFrame(TransactionBlock& block) : UndoFrame(block.BeginFrame()), block_(block) {}
    NestedFrame(const NestedFrame&) = delete;
    NestedFrame& operator=(const NestedFrame&) = delete;
    ~NestedFrame() { block_.EndFrame(*this); }

   private:
    TransactionBlock& block_;
  };
  // Like SessionUndo::Undo, and for the catalog and the pending notifications too.
  bool Undo(const UndoFrame& frame, UndoCause cause);

  // True from a commit that has saved something until the client has been told of it in a reply of its own.
  bool HasUnreportedCommit() const { return has_unreported_commit_; }
  void MarkCommitsReported() { has_unreported_commit_ = false; }

  // BEGIN, COMMIT, ROLLBACK and the savepoint statements. Returns the command tag.
  std::string_view Execute(const ast::TransactionStatement& statement);

  // Both end the transaction, in any state. If Commit throws, it has rolled back.
  void Commit();
  void Rollback();
  // After an error: releases the work and the locks since the last savepoint. An explicit block becomes
  // kFailed. Does not throw.
  void Fail();
  // Like Fail, but rolls back all of the transaction.
  void FailWithSavepoints();

  // A savepoint without a name, for a block with exception handlers. They end in reverse order, with or
  // without a rollback.
  void BeginSubtransaction() { CreateSavepoint(""); }
  void RollbackSubtransaction() { RestoreSavepoint(savepoints_.back()); }
  void EndSubtransaction() {
    EndFrame(savepoints_.back().undo_frame);
    savepoints_.pop_back();
  }

 private:
  friend struct SequenceUse;
  friend struct SettingsChange;

  // Allocated at the first change, because most transactions make none.
  struct SessionChanges {
    explicit SessionChanges(memory::Accountant& accountant)
        : undo(SessionUndo::Segment::kTransaction, accountant) {}

    // Both are null until a setting changes.
    SettingsPointer settings_at_start;
    SettingsPointer settings_after_commit;
    std::vector<std::string> routine_setting_names;
    SessionUndo undo;
    std::map<uint64_t, SequenceCalls> sequence_calls;  // Of the client's last statement, by counter_id.
  };
  struct Savepoint {
    std::string name;
    int64_t serial;
    transaction::Savepoint engine_savepoint;
    UndoFrame undo_frame;
    bool is_read_only;
  };

  void BeginImplicit();
  void RunAsStatement(void (*action)(ExecutionContext&));
  void MarkSessionChange();
  void End(bool is_committed);
  std::string_view ExecuteEnd(const ast::TransactionStatement& statement);
  void CreateSavepoint(std::string_view name);
  size_t FindSavepoint(std::string_view name) const;
  void RestoreSavepoint(const Savepoint& savepoint);
  void ReplaceSettings(SettingsPointer settings);
  // Call it before each change of what a SettingsChange holds.
  SessionChanges& SaveSettings();
  void RestoreSettings(const SettingsChange& state);
  SessionChanges& GetChanges();
  UndoFrame BeginFrame();
  void EndFrame(const UndoFrame& frame);
  void EndStatementFrame();

  ActiveSession& session_;
  State state_ = State::kNone;
  ast::IsolationLevel isolation_level_ = ast::IsolationLevel::kRepeatableRead;
  bool has_chosen_isolation_level_ = false;
  bool is_read_only_ = false;
  bool is_deferrable_ = false;  // It has no effect, because every snapshot is safe for a reader.
  bool has_run_statement_ : 1 = false;
  bool has_parse_locks_ : 1 = false;
  uint8_t execute_count_ : 2 = 0;
  bool has_unreported_commit_ = false;
  int64_t savepoint_serial_ = 0;
  std::vector<Savepoint> savepoints_;
  std::unique_ptr<memory::Reservation> savepoint_reservation_;  // Until the transaction ends.
  std::unique_ptr<SessionChanges> changes_;
  std::optional<TransactionScope> scope_;
};

}  // namespace tusker::sql
