#include "transaction/purge/rollback_worker.h"

#include "common/fault_injection.h"
#include "io/fiber.h"
#include "transaction/engine_core.h"

namespace tusker::transaction {

RollbackWorker::RollbackWorker(EngineCore& core) : core_(core), pacer_(core.volume, signal_) {}

void RollbackWorker::Enqueue(TransactionId id, UndoPointer last_record) {
  core_.transaction_memory.Add(sizeof(Job));
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back({id, last_record});
  }
  signal_.Notify();
}

bool RollbackWorker::IsIdle() {
  const std::lock_guard lock(mutex_);
  return jobs_.empty();
}

void RollbackWorker::Run() {
  for (signal_.Wait(); !signal_.IsStopped(); signal_.Wait()) {
    signal_.Clear();
    if (!core_.RunWithRetries(signal_, [this] { RunJobs(); })) return;
  }
}

void RollbackWorker::RunJobs() {
  // Jobs take turns, so that a large rollback does not hold up the small ones.
  constexpr int kRecordsPerTurn = 256;
  std::string record_buffer;
  std::unique_lock lock(mutex_);
  while (!jobs_.empty()) {
    Job job = jobs_.front();
    lock.unlock();
    for (int count = 0; count < kRecordsPerTurn && job.next_record != 0; ++count) {
      const UndoRecord record = core_.undo_logs.Read(job.next_record, record_buffer);
      Undo(record);
      if (signal_.IsStopped()) return;
      job.next_record = record.previous_record;
      io::YieldIfNeeded();
    }
    if (job.next_record == 0) {
      core_.transactions.SetOutcome(job.id, Outcome::Kind::kAborted,
                                    {Outcome::Kind::kRolledBack, FlushRollback()});
      core_.transaction_memory.Add(-int64_t{sizeof(Job)});
      core_.purge_signal.Notify();
    }
    lock.lock();
    jobs_.pop_front();
    if (job.next_record != 0) jobs_.push_back(job);
  }
}

void RollbackWorker::Undo(const UndoRecord& record) {
  // A tree that the transaction created is dropped as a whole.
  if (record.Has(UndoRecord::kCoversRange) && core_.garbage.WasCreatedBy(record.tree, record.writer)) return;
  core_.writer.UndoAborted(
      record, [this] { return signal_.IsStopped(); }, [this](size_t byte_count) { pacer_.Pace(byte_count); });
}

Lsn RollbackWorker::FlushRollback() {
  const Lsn lsn = core_.volume.GetAppendedLsn();  // Never zero: formatting precedes it.
  core_.volume.RequestFlush(lsn);
  return lsn;
}

void RollbackWorker::Recover(const UndoLogs::Positions& end_positions) {
  const auto undo_if_aborted = [this](UndoPointer, const UndoRecord& record) {
    if (core_.transactions.IsRecovered(record.writer) &&
        core_.transactions.GetOutcome(record.writer).IsAborted()) {
      CountRarePath("transaction.recovery_rollback");
      Undo(record);
    }
    return !signal_.IsStopped();
  };
  // Purge waits for the end of this scan, so the pages stay.
  for (size_t log_index = 0; log_index < kShardCount; ++log_index) {
    if (end_positions[log_index] == 0) continue;
    for (UndoCursor cursor = core_.undo_logs.GetFirstCursor(log_index);
         cursor.position < end_positions[log_index]; io::YieldIfNeeded()) {
      if (!core_.RunWithRetries(signal_, [&] { core_.undo_logs.ScanPage(cursor, undo_if_aborted); })) return;
    }
  }
  core_.transactions.FinishRecovery(FlushRollback());
  core_.purge_signal.Notify();
}

}  // namespace tusker::transaction
