// Undoes the writes of aborted transactions in the background, a predecessor's included.
#pragma once

#include <deque>
#include <mutex>

#include "transaction/version/undo_logs.h"
#include "transaction/wake_signal.h"
#include "transaction/write_pacing.h"

namespace tusker::transaction {

struct EngineCore;

class RollbackWorker {
 public:
  explicit RollbackWorker(EngineCore& core);

  // Thread-safe, and never parks. The transaction's outcome is kAborted.
  void Enqueue(TransactionId id, UndoPointer last_record);
  bool IsIdle();

  // Each runs on a fiber of its own.
  void Run();
  // Scans the undo logs up to `end_positions`, which were their tails at opening.
  void Recover(const UndoLogs::Positions& end_positions);
  void Stop() { signal_.Stop(); }

 private:
  struct Job {
    TransactionId id;
    UndoPointer next_record;
  };

  void RunJobs();
  void Undo(const UndoRecord& record);
  // Returns the LSN of the rollback's end, and requests its flush.
  Lsn FlushRollback();

  EngineCore& core_;
  WakeSignal signal_;
  BackgroundPacer pacer_;
  std::mutex mutex_;
  std::deque<Job> jobs_;  // Guarded by mutex_. The front one stays while it runs.
};

}  // namespace tusker::transaction
