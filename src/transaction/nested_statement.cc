#include "transaction/nested_statement.h"

#include <algorithm>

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
      frame_(transaction.GetInnermostFrame() + 1),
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
  }
  enclosing_read_count_ += saved_attempt_.read_count;
  enclosing_write_count_ += saved_attempt_.write_count;
  has_enclosing_scan_ |= saved_attempt_.has_scanned;

  statement_.rerun_frame_ = Statement::kNoFrame;  // An error may have ended the last rerun.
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
  // While an enclosing statement unwinds for a rerun, it keeps every lock.
  if (attempt_number_ > 1 && statement_.rerun_frame_ >= frame_) {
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
  statement_.first_rerunnable_frame_ = std::min(statement_.first_rerunnable_frame_, frame_);
  statement_.options_ = saved_options_;
  statement_.snapshot_ = saved_snapshot_;
  statement_.start_.first_command = saved_first_command_;
  statement_.command_limit_ = saved_command_limit_;
  transaction_.read_set_.SetEarlierExtent(saved_earlier_reads_);
  transaction_.nested_ = parent_;
  transaction_.ForbidEarlyReply();
  transaction_.core_.snapshots.Release(private_snapshot_);
}

}  // namespace tusker::transaction
