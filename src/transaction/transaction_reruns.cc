// When a statement may be rerun, and how its attempt is undone.
#include <algorithm>

#include "common/fault_injection.h"
#include "transaction/engine_core.h"
#include "transaction/nested_statement.h"
#include "transaction/transaction.h"

namespace tusker::transaction {
namespace {

// A rerun keeps its row locks, so a short statement gets further each time. A long one may meet new conflicts
// faster than it locks rows, so it may repeat only as many writes in all, unless a lock pass will end that.
constexpr uint32_t kMaxAttemptCount = 10000;
constexpr uint32_t kMaxShortWriteCount = 1024;
constexpr uint64_t kMaxRepeatedWriteCount = uint64_t{kMaxAttemptCount} * kMaxShortWriteCount;
constexpr uint32_t kMinAttemptCount = 8;
// A pass is in vain only if another row has since begun to match the statement, and has been changed again.
constexpr uint8_t kMaxLockPassCount = 8;

}  // namespace

void Transaction::ForbidRerun() {
  if (statement_ != nullptr) statement_->options_.is_rerunnable = false;
}

void Transaction::ForbidPreemption() {
  if (statement_ == nullptr) return;
  statement_->options_.allows_stackless_wait = false;
  for (NestedStatement* nested = nested_; nested != nullptr; nested = nested->parent_)
    nested->saved_options_.allows_stackless_wait = false;
}

bool Transaction::CanPreempt(const Statement& statement) const {
  return statement_ == &statement && statement.options_.allows_stackless_wait && !locks_.IsWaiting() &&
         CanRerunOutermost();
}

bool Transaction::CanReplay(const Statement& statement) const {
  // The rows may have reported a session-level lock, which has to outlast a replay that fails.
  for (const NestedStatement* nested = nested_; nested != nullptr; nested = nested->parent_) {
    if (!nested->saved_attempt_.session_locks.empty()) return false;
  }
  return statement_ == &statement && statement.has_sent_rows_ && statement.attempt_.session_locks.empty() &&
         statement.options_.allows_stackless_wait && !locks_.IsWaiting() && CanUndoOutermost();
}

void Transaction::Preempt() {
  if (nested_ != nullptr) nested_->first_.is_outermost_rerun_ = true;
  // Waiting without a stack must not use up the attempts that a conflict may need.
  uint8_t& count =
      (nested_ != nullptr ? nested_->first_.saved_options_ : GetStatement().options_).preemption_count;
  count += count < UINT8_MAX ? 1 : 0;
  throw RerunStatement{};
}

bool Transaction::HasAttemptsLeft(uint32_t attempt_number, uint64_t write_count) const {
  if (attempt_number >= kMaxAttemptCount) return false;
  if (attempt_number < kMinAttemptCount || write_count <= kMaxShortWriteCount) return true;
  return statement_->lock_pass_count_ <= kMaxLockPassCount &&
         (statement_->contended_tree_ != 0 || attempt_number * write_count < kMaxRepeatedWriteCount);
}

bool Transaction::IsLongWrite() const {
  return statement_->attempt_.has_scanned && statement_->attempt_.write_count > kMaxShortWriteCount;
}

// Call it for a conflict on a row of `tree`. One conflict alone is not worth the pass.
void Transaction::RequestLockPass(TreeId tree) {
  Statement& statement = GetStatement();
  const uint64_t attempt_number =
      std::max<uint64_t>(statement.attempt_number_, nested_ != nullptr ? nested_->attempt_number_ : 0);
  if (attempt_number <= 1 || !IsLongWrite() || statement.lock_pass_count_ > kMaxLockPassCount) return;
  // An INSERT runs no pass, and a conflict in a locking subquery interrupts one. Only the limit on repeated
  // writes applies to those reruns.
  const bool repeats_request = statement.contended_tree_ != 0 &&
                               attempt_number * statement.attempt_.write_count < kMaxRepeatedWriteCount;
  if (!repeats_request) ++statement.lock_pass_count_;
  statement.contended_tree_ = statement.lock_pass_count_ <= kMaxLockPassCount ? tree : 0;
  if (nested_ != nullptr) nested_->has_run_lock_pass_ = false;
}

bool Transaction::CanRunLockPass() const {
  return IsLongWrite() && (nested_ == nullptr || !nested_->has_run_lock_pass_) && CanRerun();
}

void Transaction::FinishLockPass() {
  CountRarePath("transaction.lock_pass");
  const bool can_rerun = CanRerun();
  if (nested_ != nullptr && nested_->attempt_number_ == 1) {
    // An enclosing statement has been rerun, so the request may be that of a later nested statement.
    nested_->has_run_lock_pass_ = true;
  } else {
    GetStatement().contended_tree_ = 0;
  }
  if (!can_rerun) ThrowSerializationFailure("The statement could not be run again at a newer snapshot.");
  // If this is refused, the rerun meets a changed row and handles that as any conflict.
  TryMoveSnapshot(core_.GetNewestCommitLsn());
  throw RerunStatement{};
}

bool Transaction::CanRerun() const {
  const Statement& statement = GetStatement();
  return statement.options_.is_rerunnable && (nested_ != nullptr || !statement.has_sent_rows_) &&
         HasAttemptsLeft(nested_ != nullptr ? nested_->attempt_number_
                                            : statement.attempt_number_ - statement.options_.preemption_count,
                         statement.attempt_.write_count);
}

bool Transaction::CanRerunOutermost() const { return !GetStatement().has_sent_rows_ && CanUndoOutermost(); }

bool Transaction::CanUndoOutermost() const {
  const StatementOptions& options =
      nested_ != nullptr ? nested_->first_.saved_options_ : statement_->options_;
  return statement_->options_.is_rerunnable && (nested_ == nullptr || nested_->are_enclosing_rerunnable_) &&
         HasAttemptsLeft(
             statement_->attempt_number_ - options.preemption_count,
             statement_->attempt_.write_count + (nested_ != nullptr ? nested_->enclosing_write_count_ : 0));
}

// For a statement that runs inside NestedStatement::first_.
bool Transaction::CanRerunFirstNested() const {
  const NestedStatement& first = nested_->first_;
  for (const NestedStatement* nested = nested_; nested != &first; nested = nested->parent_) {
    if (!nested->saved_options_.is_rerunnable) return false;
  }
  return nested_ != &first && statement_->options_.is_rerunnable && !first.has_released_enclosing_lock_ &&
         HasAttemptsLeft(first.attempt_number_, statement_->attempt_.write_count +
                                                    nested_->enclosing_write_count_ -
                                                    first.enclosing_write_count_);
}

bool Transaction::PrepareRerun() {
  CountRarePath("transaction.statement_rerun");
  ++GetStatement().attempt_number_;
  UndoAttempt();
  if (const auto released_locks = std::move(statement_->released_locks_)) {
    // All or none: those that are not counted are released at the statement's end.
    for (const auto& [lock, stamp] : *released_locks) {
      if (!locks_.TryRetakeSessionLock(lock, stamp))
        ThrowSerializationFailure("Another session has taken an advisory lock that the statement released.");
    }
    for (const Statement::ReleasedLock& released : *released_locks) locks_.CountSessionLock(released.lock);
  }
  return !locks_.IsWaiting();
}

uint32_t Transaction::GetFirstLockSequence() const {
  return nested_ != nullptr ? nested_->first_lock_sequence_ : statement_->start_.first_lock_sequence;
}

void Transaction::UndoAttempt() {
  Statement& statement = GetStatement();
  for (const AdvisoryLock& lock : statement.attempt_.session_locks) locks_.UncountSessionLock(lock);
  locks_.UnclaimTableLocksFrom(GetFirstLockSequence());
  locks_.UnclaimSpilledLocksFrom(GetFirstLockSequence());
  if (id_command_ >= statement.start_.first_command) id_command_ = 0;
  const bool has_written = statement.attempt_.write_count != 0;
  statement.attempt_ = {};
  read_set_.DiscardStatement();
  if (has_written) UndoWrites(statement.start_.first_command, /*were_reported=*/false);
}

// A release need not be undone if a rerun of the outermost statement acquires the lock again. Otherwise
// PrepareRerun takes the lock back, unless another session has used it.
void Transaction::RecordSessionLockRelease(const AdvisoryLock& lock, Lsn stamp) {
  const auto erase_acquisition = [&](Statement::Attempt& attempt) {
    const auto acquisition = std::ranges::find(attempt.session_locks, lock);
    if (acquisition == attempt.session_locks.end()) return false;
    *acquisition = attempt.session_locks.front();  // Their order does not matter.
    attempt.session_locks.pop_front();
    return true;
  };
  if (statement_ == nullptr || erase_acquisition(statement_->attempt_)) return;
  if (!CanRerunOutermost()) return ForbidRerun();
  for (NestedStatement* nested = nested_; nested != nullptr; nested = nested->parent_) {
    nested->has_released_enclosing_lock_ = true;
    if (erase_acquisition(nested->saved_attempt_)) return;
  }
  std::unique_ptr<std::vector<Statement::ReleasedLock>>& released_locks = statement_->released_locks_;
  if (released_locks == nullptr) released_locks = std::make_unique<std::vector<Statement::ReleasedLock>>();
  if (std::ssize(*released_locks) == Statement::kMaxRerunnableSessionLockCount) return ForbidRerun();
  released_locks->push_back({lock, stamp});
  ForbidPreemption();
}

}  // namespace tusker::transaction
