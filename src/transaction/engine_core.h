// The parts of an Engine. Internal to this directory.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>

#include "common/check.h"
#include "transaction/counter/escrow_table.h"
#include "transaction/engine.h"
#include "transaction/lock/lock_table.h"
#include "transaction/lock/spilled_row_locks.h"
#include "transaction/lock/spilled_stamps.h"
#include "transaction/lock/table_locks.h"
#include "transaction/outcome/commit_sequencer.h"
#include "transaction/outcome/committing_writers.h"
#include "transaction/outcome/session_marks.h"
#include "transaction/outcome/status_log.h"
#include "transaction/purge/dead_ranges.h"
#include "transaction/purge/garbage.h"
#include "transaction/purge/purge_worker.h"
#include "transaction/purge/rollback_worker.h"
#include "transaction/sequences.h"
#include "transaction/snapshot/merged_reads.h"
#include "transaction/snapshot/retired_trees.h"
#include "transaction/snapshot/snapshot_registry.h"
#include "transaction/version/version_reader.h"
#include "transaction/version/version_writer.h"

namespace tusker::transaction {

struct EngineCore {
  EngineCore(Engine& owner, buffer::BufferPool& buffer_pool, volume::Volume& log_volume,
             memory::Accountant& memory_accountant, io::Clock& clock, const EngineOptions& engine_options);

  Lsn GetNewestCommitLsn() const { return status_log.GetNewestCommitLsn().load(); }
  // Null on a writer.
  const ExportedSnapshot* FindImportedSnapshot(const SessionState& session) const {
    if (options.imported_snapshots.empty()) return nullptr;
    const ExportedSnapshot* const snapshot = options.imported_snapshots[session.GetSessionId()];
    TUSKER_CHECK(snapshot != nullptr);
    return snapshot;
  }
  void Count(int64_t EngineStatistics::*counter) {
    std::atomic_ref(statistics[GetThreadShardIndex()].*counter).fetch_add(1, std::memory_order_relaxed);
  }
  // For background work: repeats `work` while it fails because storage is unreachable. Returns false once
  // `signal` is stopped or the volume is fenced.
  bool RunWithRetries(WakeSignal& signal, absl::FunctionRef<void()> work);

  struct alignas(64) ShardStatistics : EngineStatistics {};

  Engine& engine;
  const EngineOptions options;
  buffer::BufferPool& pool;
  volume::Volume& volume;
  memory::Accountant& accountant;
  ShardedReservation transaction_memory;
  ShardedReservation lock_memory;
  WakeSignal purge_signal;
  TransactionTable transactions;
  SnapshotRegistry snapshots;
  StatusLog status_log;
  SessionMarks session_marks;
  CommitSequencer sequencer;
  CommittingWriters committing_writers;
  UndoLogs undo_logs;
  VersionReader reader;
  VersionWriter writer;
  DeadRanges dead_ranges;
  MergedReadPool merged_reads;
  Garbage garbage;
  RetiredTrees retired_trees;
  Sequences sequences;
  LockTable locks;
  TableLocks table_locks;
  SpilledRowLocks spilled_locks;
  SpilledStamps spilled_stamps;
  EscrowTable escrow;
  RollbackWorker rollback_worker;
  PurgeWorker purge_worker;
  io::FiberGroup background_fibers;
  alignas(64) std::atomic<int> parked_waiter_count{0};
  std::array<ShardStatistics, kShardCount> statistics;
};

}  // namespace tusker::transaction
