#include "transaction/engine_core.h"

#include "common/error.h"
#include "common/log.h"

namespace tusker::transaction {

EngineCore::EngineCore(Engine& owner, buffer::BufferPool& buffer_pool, volume::Volume& log_volume,
                       memory::Accountant& memory_accountant, io::Clock& clock,
                       const EngineOptions& engine_options)
    : engine(owner),
      options(engine_options),
      pool(buffer_pool),
      volume(log_volume),
      accountant(memory_accountant),
      transaction_memory(accountant, memory::Consumer::kTransactions),
      lock_memory(accountant, memory::Consumer::kLocks),
      transactions(options.recent_transaction_count, transaction_memory),
      snapshots(volume, transactions, purge_signal),
      status_log(pool, transactions, clock),
      session_marks(pool, clock, transaction_memory),
      undo_logs(pool),
      reader(pool, transactions, undo_logs),
      writer(pool, transactions, undo_logs),
      dead_ranges(accountant, transaction_memory),
      merged_reads(accountant, transaction_memory),
      garbage(pool, undo_logs, writer),
      retired_trees(transactions, transaction_memory),
      sequences(pool, status_log, transaction_memory),
      locks(accountant, lock_memory),
      table_locks(locks),
      spilled_locks(pool, transactions, status_log.GetNewestCommitLsn(), lock_memory),
      spilled_stamps(*this),
      escrow(lock_memory),
      rollback_worker(*this),
      purge_worker(*this) {
  transaction_memory.Add(sizeof *this);
}

bool EngineCore::RunWithRetries(WakeSignal& signal, absl::FunctionRef<void()> work) {
  constexpr int64_t kRetryDelayNs = 200 * kMillisecond;
  while (!signal.IsStopped() && volume.GetQuorumState() != volume::QuorumState::kFenced) {
    try {
      work();
      return !signal.IsStopped();
    } catch (const Error& error) {
      LogDebug("background rollback or purge failed and will be retried: {}", error.message);
    }
    signal.SleepFor(kRetryDelayNs);
  }
  return false;
}

}  // namespace tusker::transaction
