// When a statement may be rerun, and how its attempt is undone.
#include <absl/cleanup/cleanup.h>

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

RerunFrame Transaction::GetInnermostFrame() const { return nested_ != nullptr ? nested_->frame_ : 0; }

NestedStatement& Transaction::GetNestedStatement(RerunFrame frame) const {
  NestedStatement* nested = nested_;
  while (nested->frame_ != frame) nested = nested->parent_;
  return *nested;
}

void Transaction::ForbidRerun(RerunBarrier barrier) {
  if (statement_ == nullptr) return;
  if (barrier == RerunBarrier::kIrreversibleEffect) {
    statement_->first_rerunnable_frame_ = GetInnermostFrame() + 1;
  } else {
    statement_->barriers_ |= Statement::GetBarrierBit(barrier);
  }
}

std::optional<RerunFrame> Transaction::FindRerunFrame(RerunReason reason) const {
  if (statement_ == nullptr) return std::nullopt;
  const Statement& statement = *statement_;
  const bool has_sent_rows = statement.HasBarrier(RerunBarrier::kSentRows);
  const RerunFrame first_frame = std::max<RerunFrame>(
      statement.first_rerunnable_frame_, has_sent_rows && reason != RerunReason::kMemoryDeadlock ? 1 : 0);
  RerunFrame frame = 0;
  switch (reason) {
    case RerunReason::kConflict:
      frame = GetInnermostFrame();
      break;
    case RerunReason::kEnclosingConflict:
      // A procedure that has committed cannot be rerun, but each of its statements can.
      frame = first_frame == 0 && !HasAttemptsLeft(0) ? 1 : first_frame;
      if (frame >= GetInnermostFrame()) return std::nullopt;
      break;
    case RerunReason::kMemoryDeadlock:
      if (!has_sent_rows || statement.HasBarrier(RerunBarrier::kSessionLock)) return std::nullopt;
      [[fallthrough]];
    case RerunReason::kSchemaChange:
    case RerunReason::kMemoryWait:
      if (locks_.IsWaiting()) return std::nullopt;
      [[fallthrough]];
    case RerunReason::kLockWait:
      if (!statement.options_.allows_stackless_wait || statement.HasBarrier(RerunBarrier::kVisibleEffect))
        return std::nullopt;
      break;
  }
  return frame >= first_frame && HasAttemptsLeft(frame) ? std::optional(frame) : std::nullopt;
}

void Transaction::TryRerun(RerunReason reason, RerunFrame max_frame) {
  const std::optional<RerunFrame> frame = FindRerunFrame(reason);
  if (frame && *frame <= max_frame) ThrowRerun(reason, *frame);
}

void Transaction::ThrowRerun(RerunReason reason, RerunFrame frame) {
  Statement& statement = GetStatement();
  // Waiting without a stack must not use up the attempts that a conflict may need.
  if (reason > RerunReason::kEnclosingConflict && statement.uncounted_attempt_count_ < UINT8_MAX)
    ++statement.uncounted_attempt_count_;
  statement.rerun_frame_ = frame;
  throw RerunStatement{reason, frame};
}

void Transaction::TryRerunEnclosing(Lsn min_lsn) {
  const std::optional<RerunFrame> frame = FindRerunFrame(RerunReason::kEnclosingConflict);
  if (!frame || statement_->snapshot_ != &snapshot_) return;
  const NestedStatement& inner = GetNestedStatement(*frame + 1);
  const absl::Cleanup restore_nesting = [this, innermost = nested_,
                                         earlier_reads = read_set_.GetEarlierExtent()] {
    read_set_.SetEarlierExtent(earlier_reads);
    nested_ = innermost;
  };
  read_set_.SetEarlierExtent(inner.saved_earlier_reads_);
  nested_ = inner.parent_;
  if (TryMoveSnapshot(min_lsn) == MoveResult::kRefused) return;
  CountRarePath("transaction.outermost_statement_rerun");
  ThrowRerun(RerunReason::kEnclosingConflict, *frame);
}

bool Transaction::HasAttemptsLeft(RerunFrame frame) const {
  const Statement& statement = GetStatement();
  uint32_t attempt_number = statement.attempt_number_ - statement.uncounted_attempt_count_;
  uint64_t write_count =
      statement.attempt_.write_count + (nested_ != nullptr ? nested_->enclosing_write_count_ : 0);
  if (frame > 0) {
    const NestedStatement& nested = GetNestedStatement(frame);
    attempt_number = nested.attempt_number_;
    write_count -= nested.enclosing_write_count_;
  }
  if (attempt_number >= kMaxAttemptCount) return false;
  if (attempt_number < kMinAttemptCount || write_count <= kMaxShortWriteCount) return true;
  return statement.lock_pass_count_ <= kMaxLockPassCount &&
         (statement.contended_tree_ != 0 || attempt_number * write_count < kMaxRepeatedWriteCount);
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
  return IsLongWrite() && (nested_ == nullptr || !nested_->has_run_lock_pass_) &&
         FindRerunFrame(RerunReason::kConflict);
}

void Transaction::FinishLockPass() {
  CountRarePath("transaction.lock_pass");
  const bool can_rerun = FindRerunFrame(RerunReason::kConflict).has_value();
  if (nested_ != nullptr && nested_->attempt_number_ == 1) {
    // An enclosing statement has been rerun, so the request may be that of a later nested statement.
    nested_->has_run_lock_pass_ = true;
  } else {
    GetStatement().contended_tree_ = 0;
  }
  if (!can_rerun) ThrowSerializationFailure("The statement could not be run again at a newer snapshot.");
  // If this is refused, the rerun meets a changed row and handles that as any conflict.
  TryMoveSnapshot(core_.GetNewestCommitLsn());
  ThrowRerun(RerunReason::kConflict, GetInnermostFrame());
}

bool Transaction::PrepareRerun() {
  Statement& statement = GetStatement();
  statement.rerun_frame_ = Statement::kNoFrame;
  if (nested_ != nullptr) {
    CountRarePath("transaction.nested_statement_rerun");
    ++nested_->attempt_number_;
    locks_.UnclaimRequestsFrom(GetFirstLockSequence());
  } else {
    CountRarePath("transaction.statement_rerun");
    ++statement.attempt_number_;
    statement.RemoveBarrier(RerunBarrier::kSentRows);
    statement.RemoveBarrier(RerunBarrier::kSessionLock);
  }
  locks_.UnclaimTableLocksFrom(GetFirstLockSequence());
  locks_.UnclaimSpilledLocksFrom(GetFirstLockSequence());
  if (id_command_ >= statement.start_.first_command) id_command_ = 0;
  const bool has_written = statement.attempt_.write_count != 0;
  statement.attempt_ = {};
  read_set_.DiscardStatement();
  if (has_written) UndoWrites(statement.start_.first_command, /*were_reported=*/false);
  return !locks_.IsWaiting();
}

uint32_t Transaction::GetFirstLockSequence() const {
  return nested_ != nullptr ? nested_->first_lock_sequence_ : statement_->start_.first_lock_sequence;
}

}  // namespace tusker::transaction
