// The transaction of a session as SQL sees it: implicit or explicit, failed or not, with its savepoints and
// the settings that end with it.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_transaction.h"
#include "sql/expression/execution_context.h"
#include "sql/parser/ast_statement.h"
#include "sql/session/session_data.h"
#include "sql/session/settings.h"
#include "sql/session/setval_log.h"
#include "transaction/transaction.h"

namespace tusker::sql {

struct ActiveSession;
class PendingNotifications;

// A position in the changes that a transaction keeps outside the engine.
struct ChangeMark {
  [[gnu::packed, gnu::aligned(4)]] size_t catalog = 0;
  uint32_t notifications = 0;
};

// The objects that live from a transaction's first use of the engine to its end.
struct TransactionScope {
  TransactionScope(ActiveSession& session, transaction::IsolationLevel level);
  ~TransactionScope();

  ChangeMark GetMark() const;
  void RollbackTo(ChangeMark mark);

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
  // True once a Parse message has locked tables in this transaction.
  bool HasParseLocks() const { return has_parse_locks_; }
  void MarkParseLocks() { has_parse_locks_ = true; }
  // Null until the transaction uses the engine.
  const TransactionScope* FindScope() const { return scope_ ? &*scope_ : nullptr; }
  int64_t GetSavepointSerial() const { return savepoint_serial_; }

  // These begin an implicit transaction if there is none.
  void BeginIfNeeded() {
    if (state_ == State::kNone) BeginImplicit();
  }
  TransactionScope& GetScope();
  int64_t GetStartUs();
  ast::IsolationLevel GetIsolationLevel();
  bool IsReadOnly();
  bool IsDeferrable();
  // Throws 25006 in a read-only transaction.
  void RequireWritable(std::string_view command);
  void SetModes(const ast::TransactionModes& modes);
  void ChangeSettings(absl::FunctionRef<SettingsPointer(const Settings&)> change, bool is_local);
  // Call it before changing the result.
  std::vector<SequenceValue>& EditSequenceValues();
  SetvalLog& EditSetvalLog() { return PrepareSessionChange().setval_log; }

  // The lower-case names in the SET clauses of the running routines, outermost first. Each is restored when
  // its routine returns, unless a SET without LOCAL has overridden it since, which leaves its element empty.
  std::vector<std::string>& EditRoutineSettingNames();
  // An empty `name` means every setting but the role.
  void OverrideRoutineSetting(std::string_view name);

  // A statement of the client calls the first before it begins, and the second before each rerun.
  ChangeMark MarkStatementStart();
  void RestoreStatementStart(ChangeMark mark);
  // The same for a statement inside another one, or at the commit.
  class NestedStart {
   public:
    explicit NestedStart(TransactionBlock& block);
    NestedStart(const NestedStart&) = delete;
    NestedStart& operator=(const NestedStart&) = delete;
    ~NestedStart();
    void Restore() { block_.RestoreStatementStart(mark_); }

   private:
    TransactionBlock& block_;
    const ChangeMark mark_;
  };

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
  void EndSubtransaction() { savepoints_.pop_back(); }

 private:
  // What a rollback to a savepoint restores outside the TransactionScope. README.md lists all state.
  struct SettingsState {
    SettingsPointer current;
    SettingsPointer after_commit;  // Differs from `current` by SET LOCAL.
    std::vector<std::string> routine_setting_names;
    bool is_read_only = false;
    bool is_deferrable = false;
  };
  // What a rerun restores. It is saved at the first change, for all running statements that have none yet:
  // those up to `depth`, and deeper than the previous element's.
  struct StatementState {
    int depth;
    SettingsState settings;
    std::vector<SequenceValue> sequence_values;
    uint64_t setval_mark;
  };
  // Allocated at the first change, because most transactions make none.
  struct SessionChanges {
    // Both are null until a setting changes.
    SettingsPointer settings_at_start;
    SettingsPointer settings_after_commit;
    std::vector<std::string> routine_setting_names;
    std::vector<StatementState> statement_states;
    SetvalLog setval_log;
  };
  struct Savepoint {
    std::string name;
    int64_t serial;
    transaction::Savepoint engine_savepoint;
    ChangeMark change_mark;
    SettingsState settings;
  };

  void BeginImplicit();
  void RunAsStatement(void (*action)(ExecutionContext&));
  void End(bool is_committed);
  std::string_view ExecuteEnd(const ast::TransactionStatement& statement);
  void CreateSavepoint(std::string_view name);
  size_t FindSavepoint(std::string_view name) const;
  void RestoreSavepoint(const Savepoint& savepoint);
  void ReplaceSettings(SettingsPointer settings);
  SettingsState CaptureSettings() const;
  void RestoreSettings(const SettingsState& state);
  // Call it before each change of what StatementState holds.
  SessionChanges& PrepareSessionChange();
  // Forgets the state of the innermost running statement.
  void DropStatementState();

  ActiveSession& session_;
  State state_ = State::kNone;
  ast::IsolationLevel isolation_level_ = ast::IsolationLevel::kRepeatableRead;
  bool is_read_only_ = false;
  bool is_deferrable_ = false;  // It has no effect below SERIALIZABLE.
  bool has_run_statement_ : 1 = false;
  bool has_parse_locks_ : 1 = false;
  bool has_unreported_commit_ = false;
  uint16_t statement_depth_ = 0;  // The number of NestedStart objects.
  int64_t savepoint_serial_ = 0;
  std::vector<Savepoint> savepoints_;
  std::unique_ptr<memory::Reservation> savepoint_reservation_;  // Until the transaction ends.
  std::unique_ptr<SessionChanges> changes_;
  std::optional<TransactionScope> scope_;
};

}  // namespace tusker::sql
