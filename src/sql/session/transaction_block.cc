#include "sql/session/transaction_block.h"

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/process_metrics.h"
#include "io/fiber.h"
#include "memory/account.h"
#include "memory/lost_memory_exception.h"
#include "sql/ddl/temporary_tables.h"
#include "sql/session/active_session.h"
#include "sql/session/cursor_statements.h"
#include "sql/session/database.h"
#include "sql/session/notifications/pending_notifications.h"
#include "sql/session/session_marking.h"
#include "sql/session/session_state_records.h"
#include "sql/session/statement_rerun.h"
#include "sql/table/table_writer.h"
#include "transaction/outcome/session_marks.h"

namespace tusker::sql {
namespace {

using Action = ast::TransactionStatement::Action;

constexpr size_t kMaxSavepointCount = 100'000;
constexpr size_t kUnchargedSavepointCount = 4;

transaction::IsolationLevel ToEngineLevel(ast::IsolationLevel level) {
  if (level == ast::IsolationLevel::kSerializable) return transaction::IsolationLevel::kSerializable;
  return level == ast::IsolationLevel::kRepeatableRead ? transaction::IsolationLevel::kSnapshot
                                                       : transaction::IsolationLevel::kReadCommitted;
}

// The role is among the reset values.
bool DiffersBesideTemporarySchema(const Settings& left, const Settings& right) {
  const auto get_reset_values = [](const Settings& settings) {
    SettingValues values = settings.GetResetValues();
    std::erase_if(values, [](const auto& value) { return value.first == "temporary_schema"; });
    return values;
  };
  return left.GetValues() != right.GetValues() || (left.GetResetValues() != right.GetResetValues() &&
                                                   get_reset_values(left) != get_reset_values(right));
}

[[noreturn]] void ThrowOutsideBlock(std::string_view command) {
  ThrowError(sqlstate::kNoActiveSqlTransaction, "{} can only be used in transaction blocks", command);
}

}  // namespace

TransactionScope::TransactionScope(ActiveSession& session, transaction::IsolationLevel level)
    : transaction(session.data.database.GetEngine(), session.data.engine_state, level),
      catalog(session.data.database.GetCatalog(), transaction),
      context{transaction, catalog, session.context, session.data.database.GetAccountant(),
              session.data.database.GetSpillSpace()} {}

TransactionScope::~TransactionScope() = default;

void TransactionBlock::BeginImplicit() {
  state_ = State::kImplicit;
  isolation_level_ = session_.data.settings->default_isolation;
  has_chosen_isolation_level_ = false;
  is_read_only_ = session_.data.settings->is_default_read_only;
  is_deferrable_ = session_.data.settings->is_default_deferrable;
  CountTransaction();
  session_.transaction_start_us.store(session_.statement_start_us, std::memory_order_relaxed);
}

TransactionScope& TransactionBlock::GetScope() {
  if (!scope_) {
    BeginIfNeeded();
    scope_.emplace(session_, ToEngineLevel(isolation_level_));
  }
  return *scope_;
}

const Settings& TransactionBlock::GetSettingsAtStart() const {
  return changes_ != nullptr && changes_->settings_at_start != nullptr ? *changes_->settings_at_start
                                                                       : *session_.data.settings;
}

SettingsPointer TransactionBlock::GetSettingsAfterRollback() const {
  if (changes_ == nullptr || changes_->settings_at_start == nullptr) return session_.data.settings;
  return KeepCustomNames(changes_->settings_at_start, *session_.data.settings);
}

bool TransactionBlock::CommitChangesSession() const {
  const auto is_new_held_cursor = [](const std::unique_ptr<Portal>& portal) {
    return portal->is_holdable && portal->state != Portal::State::kClosed && portal->savepoint_serial >= 0;
  };
  return (changes_ != nullptr && changes_->settings_after_commit != changes_->settings_at_start &&
          DiffersBesideTemporarySchema(*changes_->settings_after_commit, *changes_->settings_at_start)) ||
         (HasNotificationActions() && scope_->notifications->HasChannelChanges()) ||
         std::ranges::any_of(session_.named_portals, is_new_held_cursor);
}

bool TransactionBlock::CommitChangesTemporarySchema() const {
  return changes_ != nullptr && changes_->settings_at_start != nullptr &&
         changes_->settings_after_commit->temporary_schema != changes_->settings_at_start->temporary_schema;
}

bool TransactionBlock::HasNotificationActions() const { return scope_ && scope_->notifications != nullptr; }

int64_t TransactionBlock::GetStartUs() {
  BeginIfNeeded();
  return session_.transaction_start_us.load(std::memory_order_relaxed);
}

ast::IsolationLevel TransactionBlock::GetIsolationLevel() {
  BeginIfNeeded();
  return isolation_level_;
}

bool TransactionBlock::IsReadOnly() {
  BeginIfNeeded();
  return is_read_only_;
}

bool TransactionBlock::IsDeferrable() {
  BeginIfNeeded();
  return is_deferrable_;
}

void TransactionBlock::RequireWritable(std::string_view command) {
  if (IsReadOnly()) {
    ThrowError(sqlstate::kReadOnlySqlTransaction, "cannot execute {} in a read-only transaction", command);
  }
}

void TransactionBlock::SetModes(const ast::TransactionModes& modes) {
  BeginIfNeeded();
  if (scope_) SaveSettings();
  const bool has_run_query = scope_ && scope_->transaction.HasTakenSnapshot();
  has_chosen_isolation_level_ |= modes.isolation != ast::IsolationLevel::kUnspecified;
  if (modes.isolation != ast::IsolationLevel::kUnspecified && modes.isolation != isolation_level_) {
    if (has_run_query || !savepoints_.empty()) {
      ThrowError(sqlstate::kActiveSqlTransaction, "SET TRANSACTION ISOLATION LEVEL must {}",
                 has_run_query ? "be called before any query" : "not be called in a subtransaction");
    }
    isolation_level_ = modes.isolation;
    if (scope_) scope_->transaction.SetIsolationLevel(ToEngineLevel(isolation_level_));
  }
  if (modes.read_only == ast::Choice::kNo && is_read_only_ && (has_run_query || !savepoints_.empty())) {
    ThrowError(sqlstate::kActiveSqlTransaction, "transaction read-write mode must be set before any query");
  }
  if (modes.read_only != ast::Choice::kUnspecified && !session_.data.settings->is_always_read_only)
    is_read_only_ = modes.read_only == ast::Choice::kYes;
  if (modes.deferrable != ast::Choice::kUnspecified) is_deferrable_ = modes.deferrable == ast::Choice::kYes;
}

void TransactionBlock::ChangeSettings(absl::FunctionRef<SettingsPointer(const Settings&)> change,
                                      bool is_local) {
  BeginIfNeeded();
  const SettingsPointer current = session_.data.settings;
  SettingsPointer changed = KeepCustomNames(change(*current), *current);
  SessionChanges& changes = SaveSettings();
  SettingsPointer& after_commit = changes.settings_after_commit;
  if (changes.settings_at_start == nullptr) changes.settings_at_start = after_commit = current;
  if (!is_local) after_commit = after_commit == current ? changed : change(*after_commit);
  // A new custom name outlasts the transaction, so the gateway's copy needs it before the COMMIT is answered.
  if (KeepCustomNames(current, *changed) != current)
    SessionUndo::AppendToReplySegment(session_.data, SessionSettingsChange{changes.settings_at_start});
  ReplaceSettings(std::move(changed));
}

void TransactionBlock::ReplaceSettings(SettingsPointer settings) {
  const bool changes_lock_timeout = settings->lock_timeout_ns != session_.data.settings->lock_timeout_ns;
  session_.ReplaceSettings(std::move(settings));
  if (!scope_) return;
  ++scope_->context.session_version;
  if (changes_lock_timeout) scope_->transaction.SetLockTimeout(session_.data.settings->lock_timeout_ns);
}

std::vector<SequenceValue>& TransactionBlock::EditSequenceValues() {
  std::vector<SequenceValue>& values = session_.data.sequence_values;
  const transaction::Lsn lsn = session_.data.engine_state.GetDependencyLsn();
  for (SessionUndo* segment : {scope_ ? &GetUndo() : nullptr, SessionUndo::GetReplySegment(session_.data)}) {
    if (UndoEntry* entry =
            segment != nullptr ? segment->Append(SequenceValuesChange{.dependency_lsn = lsn}) : nullptr) {
      const io::InterruptionScope no_interruption;
      std::get<SequenceValuesChange>(*entry).values.assign(values.begin(), values.end());
    }
  }
  session_.data.has_unconfirmed_sequence_value = true;
  return values;
}

SequenceCalls& TransactionBlock::EditSequenceCalls(const Table& sequence) {
  const uint64_t counter_id = sequence.sequence->counter_id;
  SequenceCalls& calls = GetChanges().sequence_calls[counter_id];
  changes_->undo.Append(SequenceUse{counter_id, calls.GetMark()});
  return calls;
}

std::vector<std::string>& TransactionBlock::EditRoutineSettingNames() {
  return SaveSettings().routine_setting_names;
}

void TransactionBlock::OverrideRoutineSetting(std::string_view name) {
  if (changes_ == nullptr || changes_->routine_setting_names.empty()) return;
  for (std::string& each : EditRoutineSettingNames()) {
    if (name.empty() ? each != "role" : each == name) each.clear();
  }
}

TransactionBlock::SessionChanges& TransactionBlock::GetChanges() {
  if (changes_ == nullptr)
    changes_ = std::make_unique<SessionChanges>(session_.data.database.GetAccountant());
  return *changes_;
}

TransactionBlock::SessionChanges& TransactionBlock::SaveSettings() {
  SessionChanges& changes = GetChanges();
  if (!scope_) return changes;  // There is no frame.
  if (UndoEntry* entry = changes.undo.Append(SettingsChange{})) {
    const io::InterruptionScope no_interruption;
    const SettingsPointer& current = session_.data.settings;
    *entry = SettingsChange{
        current, changes.settings_after_commit != nullptr ? changes.settings_after_commit : current,
        changes.routine_setting_names, is_read_only_, is_deferrable_};
  }
  return changes;
}

void TransactionBlock::RestoreSettings(const SettingsChange& state) {
  is_read_only_ = state.is_read_only;
  is_deferrable_ = state.is_deferrable;
  changes_->routine_setting_names = state.routine_setting_names;
  if (changes_->settings_at_start == nullptr) return;
  changes_->settings_after_commit = state.after_commit;
  if (session_.data.settings != state.current) ReplaceSettings(state.current);
}

UndoFrame TransactionBlock::BeginFrame() {
  const TransactionScope& scope = GetScope();
  return {scope.catalog.GetMark(), scope.notifications != nullptr ? scope.notifications->GetMark() : 0,
          changes_ != nullptr ? changes_->undo.BeginFrame() : 0};
}

void TransactionBlock::EndFrame(const UndoFrame& frame) {
  if (changes_ != nullptr) changes_->undo.EndFramesAfter(frame.session > 0 ? frame.session - 1 : 0);
}

void TransactionBlock::EndStatementFrame() {
  if (changes_ == nullptr) return;
  changes_->undo.EndFramesAfter(savepoints_.empty() ? 0 : savepoints_.back().undo_frame.session);
  changes_->undo.DropRerunEntries();
  changes_->sequence_calls.clear();
}

UndoFrame TransactionBlock::BeginStatementFrame() {
  EndStatementFrame();
  return BeginFrame();
}

bool TransactionBlock::Undo(const UndoFrame& frame, UndoCause cause) {
  if (changes_ != nullptr && !changes_->undo.Undo(frame.session, cause, session_.data)) return false;
  scope_->catalog.RollbackTo(frame.catalog);
  if (scope_->notifications != nullptr) scope_->notifications->RollbackTo(frame.notifications);
  return true;
}

std::string_view TransactionBlock::Execute(const ast::TransactionStatement& statement) {
  switch (statement.action) {
    case Action::kBegin:
      if (IsExplicit()) {
        session_.SendWarning(sqlstate::kActiveSqlTransaction, "there is already a transaction in progress");
      }
      SetModes(statement.modes);
      state_ = State::kExplicit;
      break;
    case Action::kCommit:
    case Action::kRollback:
      return ExecuteEnd(statement);
    case Action::kSavepoint:
      if (!IsExplicit()) ThrowOutsideBlock("SAVEPOINT");
      EndStatementFrame();
      CreateSavepoint(statement.savepoint_name);
      break;
    case Action::kRelease:
      if (!IsExplicit()) ThrowOutsideBlock("RELEASE SAVEPOINT");
      is_read_only_ = savepoints_[FindSavepoint(statement.savepoint_name)].is_read_only;
      savepoints_.resize(FindSavepoint(statement.savepoint_name));
      break;
    case Action::kRollbackTo:
      if (!IsExplicit()) ThrowOutsideBlock("ROLLBACK TO SAVEPOINT");
      if (const LostBlock loss = session_.data.lost_block;
          loss != LostBlock::kNone && loss != LostBlock::kFailedByServer)
        throw MakeLostBlockError(loss);
      savepoints_.resize(FindSavepoint(statement.savepoint_name) + 1);
      RestoreSavepoint(savepoints_.back());
      state_ = State::kExplicit;
      session_.data.lost_block = LostBlock::kNone;
      break;
  }
  return statement.command_tag;
}

std::string_view TransactionBlock::ExecuteEnd(const ast::TransactionStatement& statement) {
  if (!IsExplicit()) {
    if (statement.is_chained) ThrowOutsideBlock(fmt::format("{} AND CHAIN", statement.command_tag));
    session_.SendWarning(sqlstate::kNoActiveSqlTransaction, "there is no transaction in progress");
  }
  const LostBlock loss = session_.data.lost_block;
  if (loss != LostBlock::kNone && statement.action == Action::kCommit &&
      (loss == LostBlock::kUnreported || !IsMutationEnabled("commit_lost_block_silently"))) {
    // The error then rolls back all of the transaction, and ends the block unless it is chained.
    state_ = statement.is_chained ? State::kExplicit : State::kImplicit;
    savepoints_.clear();
    if (!statement.is_chained) session_.data.lost_block = LostBlock::kNone;
    throw MakeLostBlockError(loss);
  }
  session_.data.lost_block = LostBlock::kNone;
  const ast::IsolationLevel isolation_level = isolation_level_;
  const bool is_commit = statement.action == Action::kCommit && state_ != State::kFailed;
  const bool is_read_only =
      is_commit || savepoints_.empty() ? is_read_only_ : savepoints_.front().is_read_only;
  const bool is_deferrable = is_deferrable_;
  if (is_commit) {
    try {
      if (scope_) {
        // As in Commit, an error ends the block.
        state_ = State::kImplicit;
        savepoints_.clear();
        FinishHoldableCursors(session_);
      }
      Commit();
    } catch (const Error& error) {
      // Fail then leaves a failed block, so that the statements of the chained transaction do not autocommit.
      if (statement.is_chained &&
          (error.sqlstate == sqlstate::kSystemError || error.sqlstate == sqlstate::kOutOfMemory ||
           error.sqlstate == sqlstate::kQueryCanceled)) {
        state_ = State::kExplicit;
      }
      throw;
    } catch (const memory::LostMemoryException&) {
      if (statement.is_chained) state_ = State::kExplicit;
      throw;
    }
  } else {
    Rollback();
  }
  if (statement.is_chained) {
    BeginImplicit();
    state_ = State::kExplicit;
    isolation_level_ = isolation_level;
    is_read_only_ = is_read_only;
    is_deferrable_ = is_deferrable;
  }
  return is_commit ? "COMMIT" : "ROLLBACK";
}

void TransactionBlock::Commit() {
  const io::InterruptionScope no_interruption;  // An appended commit must not be reported as canceled.
  // No handler should have let the statement get here.
  if (memory::AccountScope::HasLostMemory())
    throw memory::LostMemoryException({sqlstate::kOutOfMemory, "the statement has lost its swapped memory"});
  if (scope_) {
    // An error from here on ends the block instead of leaving it failed.
    state_ = State::kImplicit;
    savepoints_.clear();
    session_.EndPortalExecutions();
    if (scope_->catalog.attachment != nullptr) RunAsStatement(CheckDeferredConstraints);
    if (!session_.data.settings->temporary_schema.empty() && scope_->transaction.GetIdIfAssigned() != 0)
      RunAsStatement(ApplyOnCommitActions);
  }
  MarkSessionChange();
  if (scope_) {
    scope_->transaction.PrepareCommit();
    uint64_t commit_lsn = 0;
    const auto commit = [&] {
      commit_lsn = scope_->catalog.Commit([this] { return scope_->transaction.Commit(); });
    };
    scope_->notifications != nullptr ? scope_->notifications->Commit(commit) : commit();
    has_unreported_commit_ |= commit_lsn != 0 || scope_->notifications != nullptr;
    if (commit_lsn != 0) {
      session_.data.has_committed = true;
      session_.data.database.GetEngine().ThrottleWriter();
    }
  }
  End(/*is_committed=*/true);
}

// If the replies to a change of the session and to saved work are both lost, the next compute must know.
void TransactionBlock::MarkSessionChange() {
  SessionData& data = session_.data;
  if (CommitChangesSession()) data.RecordLastingChange();
  // Discarding the replies keeps the schema's name, so only a crash can lose it.
  data.has_unmarked_change |= CommitChangesTemporarySchema();
  const bool saves_work = scope_ && (scope_->transaction.GetIdIfAssigned() != 0 ||
                                     (HasNotificationActions() && scope_->notifications->HasNotifications()));
  data.has_unconfirmed_commit |= saves_work;
  if (!data.has_unconfirmed_commit) return;
  transaction::Engine& engine = data.database.GetEngine();
  if (data.client.GetUndoSlot() == nullptr || engine.GetSessionMarks().GetComputeId() == 0) return;
  if (scope_ && scope_->transaction.GetIdIfAssigned() != 0) MarkSequenceValues(data);
  if (!data.has_unmarked_change || IsMutationEnabled("skip_session_mark")) return;
  try {
    const transaction::Lsn lsn = engine.GetSessionMarks().Write(data.engine_state.GetSessionId());
    data.has_unmarked_change = false;
    data.has_stored_mark = true;
    if (saves_work && scope_->transaction.GetIdIfAssigned() != 0) return;  // Its commit record follows.
    if (saves_work) data.engine_state.RaiseDependencyLsn(lsn);             // The notifications wait for that.
    engine.RequestFlush(lsn);
  } catch (const Error&) {
    // A change that follows the saved work is no part of it, and must not fail for lack of storage.
    if (saves_work) throw;
  }
}

void TransactionBlock::RunAsStatement(void (*action)(ExecutionContext&)) {
  const NestedFrame frame(*this);
  transaction::Statement statement;
  scope_->transaction.BeginStatement(statement, {.lock_timeout_ns = session_.data.settings->lock_timeout_ns,
                                                 .allows_stackless_wait = false});
  TUSKER_CHECK(RunWithReruns(session_, frame, [&] { action(scope_->context); }) == RunOutcome::kCompleted);
  scope_->transaction.EndStatement(statement);
}

void TransactionBlock::Rollback() {
  const io::InterruptionScope no_interruption;
  End(/*is_committed=*/false);
}

void TransactionBlock::End(bool is_committed) {
  session_.EndPortals(/*first_serial=*/0, is_committed);
  scope_.reset();
  state_ = State::kNone;
  has_run_statement_ = has_parse_locks_ = false;
  ResetExecuteCount();
  savepoints_.clear();
  savepoint_reservation_.reset();
  memory::AccountScope::EndTransaction();
  session_.transaction_start_us.store(0, std::memory_order_relaxed);
  const std::unique_ptr<SessionChanges> changes = std::move(changes_);
  if (changes == nullptr || changes->settings_at_start == nullptr) return;
  SettingsPointer settings = changes->settings_at_start;
  const SettingsPointer remaining =
      KeepCustomNames(is_committed ? changes->settings_after_commit : settings, *session_.data.settings);
  if (remaining != settings) {
    SessionUndo::AppendToReplySegment(session_.data, SessionSettingsChange{settings});
    settings = session_.data.database.GetSettingsInterner().Intern(remaining->GetResetValues(),
                                                                   remaining->GetValues());
  }
  session_.ReplaceSettings(std::move(settings));
}

void TransactionBlock::Fail() {
  if (state_ == State::kFailed) return;
  const bool is_explicit = IsExplicit();
  if (savepoints_.empty()) {
    Rollback();
  } else {
    try {
      RestoreSavepoint(savepoints_.back());
    } catch (const Error&) {
      // The engine now refuses to commit, unless a later ROLLBACK TO succeeds.
    }
  }
  if (is_explicit) state_ = State::kFailed;
}

void TransactionBlock::FailWithSavepoints() {
  const bool is_explicit = IsExplicit();
  Rollback();
  if (is_explicit) state_ = State::kFailed;
}

void TransactionBlock::CreateSavepoint(std::string_view name) {
  if (savepoints_.size() == kMaxSavepointCount) {
    ThrowError(sqlstate::kProgramLimitExceeded, "a transaction can have at most {} savepoints",
               kMaxSavepointCount);
  }
  TransactionScope& scope = GetScope();
  const SettingsPointer& settings = session_.data.settings;
  if (savepoints_.size() >= kUnchargedSavepointCount) {
    if (!savepoint_reservation_)
      savepoint_reservation_ =
          std::make_unique<memory::Reservation>(scope.context.accountant, memory::Consumer::kSessions);
    // Each savepoint may be the last owner of two sets of settings.
    const auto size_bytes =
        static_cast<int64_t>(savepoints_.size() * 2 * (sizeof(Savepoint) + settings->GetSizeBytes()));
    savepoint_reservation_->Grow(std::max<int64_t>(0, size_bytes - savepoint_reservation_->GetBytes()));
  }
  savepoints_.push_back({std::string(name), ++savepoint_serial_, scope.transaction.CreateSavepoint(),
                         BeginFrame(), is_read_only_});
}

bool TransactionBlock::HasSavepoint(std::string_view name) const {
  return std::ranges::count(savepoints_, name.substr(0, StatementTable::kMaxNameBytes), &Savepoint::name) > 0;
}

size_t TransactionBlock::FindSavepoint(std::string_view name) const {
  for (size_t index = savepoints_.size(); index-- > 0;) {
    if (savepoints_[index].name == name) return index;
  }
  ThrowError(sqlstate::kInvalidSavepointSpecification, "savepoint \"{}\" does not exist", name);
}

void TransactionBlock::RestoreSavepoint(const Savepoint& savepoint) {
  session_.EndPortals(savepoint.serial, /*is_committed=*/false);
  Undo(savepoint.undo_frame, UndoCause::kRollback);
  scope_->transaction.RollbackToSavepoint(savepoint.engine_savepoint);
}

}  // namespace tusker::sql
