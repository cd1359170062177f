#include "transaction/nested_statement.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/fault_injection.h"
#include "io/fiber.h"
#include "transaction/engine_core.h"

namespace tusker::transaction {
namespace {

uint32_t AddCounts(uint32_t left, uint32_t right) {
  return std::min<uint64_t>(uint64_t{left} + right, UINT32_MAX);
}

}  // namespace

// The Statement keeps its attempt number and its first lock sequence. So a lock that an earlier attempt of
// the outermost statement took is claimed again by the nested statement that needs it.
NestedStatement::NestedStatement(Transaction& transaction, const StatementOptions& options)
    : transaction_(transaction),
      statement_(transaction.GetStatement()),
      parent_(transaction.nested_),
      first_(parent_ != nullptr ? parent_->first_ : *this),
      saved_options_(statement_.options_),
      saved_snapshot_(statement_.snapshot_),
      saved_first_command_(statement_.start_.first_command),
      saved_command_limit_(statement_.command_limit_),
      saved_earlier_reads_(transaction.read_set_.GetEarlierExtent()),
      first_lock_sequence_(transaction.locks_.GetNextSequence()) {
  transaction.StartCommand();  // First, because it may throw.
  saved_attempt_ = std::exchange(statement_.attempt_, {});
  if (parent_ != nullptr) {
    enclosing_read_count_ = parent_->enclosing_read_count_;
    enclosing_write_count_ = parent_->enclosing_write_count_;
    has_enclosing_scan_ = parent_->has_enclosing_scan_;
    are_enclosing_rerunnable_ = parent_->are_enclosing_rerunnable_;
  }
  enclosing_read_count_ += saved_attempt_.read_count;
  enclosing_write_count_ += saved_attempt_.write_count;
  has_enclosing_scan_ |= saved_attempt_.has_scanned;
  are_enclosing_rerunnable_ &= saved_options_.is_rerunnable;

  statement_.options_ = {
      .lock_timeout_ns = options.lock_timeout_ns,
      .allows_stackless_wait = options.allows_stackless_wait && saved_options_.allows_stackless_wait};
  first_command_ = statement_.start_.first_command = statement_.command_limit_ = transaction.command_;
  transaction.read_set_.StartStatement();
  transaction.early_reply_ = {};
  transaction.nested_ = this;
  if (saved_snapshot_ != &transaction.snapshot_) {
    transaction.core_.snapshots.Take(private_snapshot_, transaction.GetSession().GetDependencyLsn());
    statement_.snapshot_ = &private_snapshot_;
  }
}

NestedStatement::~NestedStatement() {
  const io::InterruptionScope no_interruption;  // is_nested_command may need a large allocation.
  // While the outermost statement unwinds for a rerun, it keeps every lock.
  if (attempt_number_ > 1 && !transaction_.locks_.IsWaiting() && !first_.is_outermost_rerun_ &&
      !first_.is_first_rerun_) {
    transaction_.locks_.ReleaseUnclaimedRequestsFrom(first_lock_sequence_);
    statement_.lock_pass_count_ = 0;
  }
  Statement::Attempt nested = std::exchange(statement_.attempt_, std::move(saved_attempt_));
  Statement::Attempt& enclosing = statement_.attempt_;
  enclosing.read_count = AddCounts(enclosing.read_count, nested.read_count);
  enclosing.write_count = AddCounts(enclosing.write_count, nested.write_count);
  enclosing.has_nested_writes |= nested.write_count != 0;
  if (nested.write_count != 0) {
    ++transaction_.command_;  // StartCommand leaves room for one such step at each level of nesting.
    if (enclosing.is_nested_command == nullptr)
      enclosing.is_nested_command = std::make_unique<std::vector<bool>>();
    enclosing.is_nested_command->resize(first_command_ - saved_first_command_, false);
    enclosing.is_nested_command->resize(transaction_.command_ - saved_first_command_, true);
  }
  // has_scanned stays as it was, because the closed cursors have recorded their ranges.
  enclosing.has_read |= nested.has_read && saved_snapshot_ == &transaction_.snapshot_;
  const bool is_rerunnable =
      saved_options_.is_rerunnable && statement_.options_.is_rerunnable &&
      std::ranges::distance(enclosing.session_locks) + std::ranges::distance(nested.session_locks) <=
          Statement::kMaxRerunnableSessionLockCount;
  if (is_rerunnable)
    enclosing.session_locks.splice_after(enclosing.session_locks.before_begin(), nested.session_locks);
  statement_.options_ = saved_options_;
  statement_.options_.is_rerunnable = is_rerunnable;
  statement_.snapshot_ = saved_snapshot_;
  statement_.start_.first_command = saved_first_command_;
  statement_.command_limit_ = saved_command_limit_;
  transaction_.read_set_.SetEarlierExtent(saved_earlier_reads_);
  transaction_.nested_ = parent_;
  transaction_.ForbidEarlyReply();
  transaction_.core_.snapshots.Release(private_snapshot_);
}

void NestedStatement::PrepareRerun() {
  first_.is_outermost_rerun_ |= has_released_enclosing_lock_;
  // A pending lock wait is a stackless one, which needs the whole stack unwound.
  if (transaction_.locks_.IsWaiting() || first_.is_outermost_rerun_) throw RerunStatement{};
  if (first_.is_first_rerun_ && this != &first_) throw RerunStatement{};
  is_first_rerun_ = false;
  CountRarePath("transaction.nested_statement_rerun");
  ++attempt_number_;
  transaction_.locks_.UnclaimRequestsFrom(first_lock_sequence_);
  transaction_.UndoAttempt();
}

void NestedStatement::TryRerunEnclosing(Lsn min_lsn) {
  if (statement_.snapshot_ != &transaction_.snapshot_) return;
  // A procedure that has committed cannot be rerun, but each of its statements can.
  const bool is_outermost = transaction_.CanRerunOutermost();
  if (!is_outermost && !transaction_.CanRerunFirstNested()) return;
  NestedStatement* inner = this;  // Directly inside the statement to rerun.
  while (inner->parent_ != (is_outermost ? nullptr : &first_)) inner = inner->parent_;
  ReadSet& read_set = transaction_.read_set_;
  const absl::Cleanup restore_nesting = [&, earlier_reads = read_set.GetEarlierExtent()] {
    read_set.SetEarlierExtent(earlier_reads);
    transaction_.nested_ = this;
  };
  read_set.SetEarlierExtent(inner->saved_earlier_reads_);
  transaction_.nested_ = inner->parent_;
  if (transaction_.TryMoveSnapshot(min_lsn) == Transaction::MoveResult::kRefused) return;
  CountRarePath("transaction.outermost_statement_rerun");
  (is_outermost ? first_.is_outermost_rerun_ : first_.is_first_rerun_) = true;
  throw RerunStatement{};
}

}  // namespace tusker::transaction
