#include "transaction/engine.h"

#include <algorithm>

#include "buffer/space_limit.h"
#include "common/checksum.h"
#include "common/error.h"
#include "io/event_loop.h"
#include "io/fiber.h"
#include "transaction/atomic_maximum.h"
#include "transaction/engine_core.h"
#include "transaction/interruption_count.h"
#include "transaction/lock/lock_monitor.h"
#include "transaction/lock/lock_owner.h"

namespace tusker::transaction {
namespace {

void WriteFormatVersion(buffer::MiniTransaction& mini_transaction) {
  mini_transaction.WriteValue<uint64_t>(mini_transaction.Latch(kRootPage), kFormatVersionOffset,
                                        kFormatVersion);
}

void FormatVolume(buffer::BufferPool& pool) {
  buffer::MiniTransaction mini_transaction(pool);
  for (const TreeId tree : {kCatalogTree, kGarbageTree, kStatusTree, kSequenceTree}) {
    btree::Tree::CreateAt(mini_transaction, tree);
  }
  WriteFormatVersion(mini_transaction);
}

AdvisoryLock DescribeSessionLock(const LockRequest& request) {
  return {.key = request.head->name.key,
          .is_key_pair = request.head->name.kind == LockKind::kAdvisoryPair,
          .is_shared = static_cast<RowLockMode>(request.mode) == RowLockMode::kShare,
          .is_session_level = true};
}

}  // namespace

Engine::Engine(buffer::BufferPool& pool, volume::Volume& volume, memory::Accountant& accountant,
               io::EventLoop& background_loop, const EngineOptions& options)
    : is_replica_(!options.imported_snapshots.empty()),
      core_(std::make_unique<EngineCore>(*this, pool, volume, accountant, background_loop.GetClock(),
                                         options)) {
  EngineCore& core = *core_;
  if (is_replica_) {
    // The table then limits no snapshot's ids, so that the imported one alone decides.
    core.transactions.Initialize(std::numeric_limits<TransactionId>::max(), {});
    return;
  }
  for (const page::PageId page_id : {kStatusTree, kCatalogTree}) pool.Prefetch(page_id);
  const RootPage root = RootPage::Read(pool);
  if (root.format_version == 0) {
    FormatVolume(pool);
  } else if (root.format_version < kFormatVersion) {
    // The log survives as a prefix, so no later write of this engine can be durable without this one.
    buffer::MiniTransaction mini_transaction(pool);
    WriteFormatVersion(mini_transaction);
  } else if (root.format_version > kFormatVersion) {
    ThrowError(sqlstate::kFeatureNotSupported,
               "the volume has transaction format version {}, but this program supports at most version {}",
               root.format_version, kFormatVersion);
  }
  if (root.format_version != 0) GetSessionMarks().ExpectResumptions();
  core.undo_logs.Open(root);
  const bool needs_rollback = core.status_log.Open(root.finished_limit);
  // Every snapshot sees all commits of a predecessor, whose purge may have passed any of its deletes.
  core.writer.PublishHorizon({.lsn = 0, .id_limit = core.transactions.GetNextId()});
  if (needs_rollback) {
    core.background_fibers.Spawn(background_loop, [&core, end_positions = core.undo_logs.GetTailPositions()] {
      core.rollback_worker.Recover(end_positions);
    });
  }
  core.background_fibers.Spawn(background_loop, [&core] { core.rollback_worker.Run(); });
  core.background_fibers.Spawn(background_loop, [&core] { core.purge_worker.Run(); });
  core.background_fibers.Spawn(background_loop, [&core] { core.spilled_stamps.Run(); });
  core.background_fibers.Spawn(background_loop,
                               [&core] { RunLockMonitor(core.locks, core.options.deadlock_check_delay_ns); });
}

Engine::~Engine() {
  core_->spilled_stamps.Stop();
  core_->rollback_worker.Stop();
  core_->purge_signal.Stop();
  core_->locks.GetMonitorSignal().Stop();
  core_->background_fibers.Join();
}

std::optional<int64_t> Engine::FindSnapshotTimeUs(const SessionState& session) const {
  if (!is_replica_) return std::nullopt;
  return core_->FindImportedSnapshot(session)->wall_time_us;
}

SessionMarks& Engine::GetSessionMarks() const { return core_->session_marks; }

void Engine::ResizeTransactionRing(size_t factor) { core_->transactions.ResizeRing(factor); }

void Engine::RequestFlush(Lsn lsn) const { core_->volume.RequestFlush(lsn); }

TreeId Engine::GetCatalogTree() const { return kCatalogTree; }

void Engine::RequireSpace() const { buffer::GetSpaceLimit(core_->pool).RequireSpace(core_->pool); }

Lsn Engine::GetNewestCommitLsn() const { return core_->GetNewestCommitLsn(); }

Lsn Engine::GetCommitPoint() const { return core_->volume.GetCommitPoint(); }

Lsn Engine::GetAppendedLsn() const { return core_->volume.GetAppendedLsn(); }

TreeEstimate Engine::EstimateTree(TreeId tree) {
  const btree::SizeEstimate estimate = btree::Tree(core_->pool, tree).EstimateSize();
  return {estimate.entry_count, estimate.leaf_count};
}

double Engine::EstimateFraction(TreeId tree_id, KeyRange range) {
  const btree::Tree tree(core_->pool, tree_id);
  const double end_position = range.upper.empty() ? 1 : tree.EstimatePosition(range.upper);
  return std::max(0.0, end_position - tree.EstimatePosition(range.lower));
}

std::vector<std::string> Engine::SampleKeys(TreeId tree, size_t sample_count, uint64_t seed) {
  std::vector<uint64_t> seeds(sample_count);
  for (size_t index = 0; index < sample_count; ++index) seeds[index] = HashInteger(HashInteger(seed) + index);
  std::vector<std::string> keys = btree::Tree(core_->pool, tree).SampleKeys(seeds);
  std::sort(keys.begin(), keys.end());
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

void Engine::Interrupt(SessionState& session, Interruption reason) {
  RaiseAtomic(session.interruption_, reason);
  ++interruption_count;
  core_->locks.InterruptWait(session);
}

void Engine::ReleaseSessionLocks(SessionState& session) {
  while (LockRequest* request = session.session_locks_) {
    request->RemoveFromOwner();
    core_->locks.Release(request, core_->GetNewestCommitLsn());
  }
}

void Engine::ReduceSessionLockHolds(SessionState& session, const AdvisoryLock& lock, uint32_t kept_count) {
  LockRequest* request = LockOwner::FindSessionLock(*core_, session, lock);
  if (request == nullptr) return;
  request->use_count = std::min(request->use_count, kept_count);
  if (request->use_count != 0) return;
  request->RemoveFromOwner();
  core_->locks.Release(request, core_->GetNewestCommitLsn());
}

uint32_t Engine::CountSessionLockHolds(SessionState& session, const AdvisoryLock& lock) {
  const LockRequest* request = LockOwner::FindSessionLock(*core_, session, lock);
  return request != nullptr ? request->use_count : 0;
}

void Engine::VisitSessionLocks(const SessionState& session,
                               absl::FunctionRef<void(const AdvisoryLock&, uint32_t)> visit) {
  for (const LockRequest* request = session.session_locks_; request != nullptr;
       request = request->owner_next) {
    if (request->use_count != 0) visit(DescribeSessionLock(*request), request->use_count);
  }
}

void Engine::AddSessionLockHolds(SessionState& session, const AdvisoryLock& lock, uint32_t hold_count) {
  LockRequest* request = session.session_locks_;
  while (DescribeSessionLock(*request) != lock) request = request->owner_next;
  request->use_count += hold_count;
}

std::optional<int64_t> Engine::GetNextSequenceValue(SessionState& session, SequenceId sequence,
                                                    const SequenceOptions& options) {
  return core_->sequences.GetNextValue(session, sequence, options);
}

void Engine::SetSequenceState(SessionState& session, SequenceId sequence, SequenceState state) {
  UpdateSequenceState(session, sequence, [&](auto, auto) { return std::optional(state); });
}

void Engine::UpdateSequenceState(SessionState& session, SequenceId sequence, SequenceUpdate update) {
  core_->sequences.UpdateState(session, sequence, update);
}

std::optional<SequenceState> Engine::GetSequenceState(SessionState& session, SequenceId sequence) {
  return core_->sequences.GetState(session, sequence);
}

void Engine::ReturnUnusedSequenceValues() { core_->sequences.ReturnUnusedValues(); }

TransactionStatus Engine::GetTransactionStatus(TransactionId id) { return core_->status_log.GetStatus(id); }

Lsn Engine::GetIdReservationLsn() const { return core_->status_log.GetReservationLsn(); }

std::deque<LockDescription> Engine::ListLocks() {
  std::deque<LockDescription> descriptions;
  core_->table_locks.ListFastLocks(descriptions);
  core_->locks.ListLocks(descriptions, [](const LockRequest&) { return true; });
  return descriptions;
}

std::map<uint32_t, SessionHorizon> Engine::ListSessionHorizons() {
  std::map<uint32_t, SessionHorizon> horizons;
  for (const auto& [session_id, next_id] : core_->snapshots.ListSessionSnapshots()) {
    TransactionId& oldest_id = horizons[session_id].snapshot_id;
    if (oldest_id == 0 || next_id < oldest_id) oldest_id = next_id;
  }
  std::deque<LockDescription> locks;
  core_->locks.ListLocks(locks, [](const LockRequest& request) {
    return request.wait == nullptr && request.head->name.kind == LockKind::kTransaction;
  });
  for (const LockDescription& lock : locks) horizons[lock.session_id].transaction_id = lock.key;
  return horizons;
}

std::vector<uint32_t> Engine::ListAwaitedLockHolders(bool includes_transaction_locks) {
  return core_->locks.ListAwaitedHolders(includes_transaction_locks);
}

std::vector<uint32_t> Engine::GetBlockingSessionIds(uint32_t session_id) {
  return core_->locks.GetBlockingSessionIds(session_id);
}

EngineStatistics Engine::GetStatistics() {
  const std::vector<Snapshot> snapshots = core_->snapshots.Collect();
  const buffer::PoolStatistics pool = core_->pool.GetStatistics();
  EngineStatistics total{
      .undo_page_count = core_->undo_logs.GetPageCount(),
      .page_hit_count = pool.hit_count,
      .page_miss_count = pool.miss_count,
      .oldest_snapshot_lag_bytes = static_cast<int64_t>(snapshots.back().lsn - snapshots.front().lsn)};
  for (EngineStatistics& shard : core_->statistics) {
    for (const auto counter :
         {&EngineStatistics::commit_count, &EngineStatistics::abort_count,
          &EngineStatistics::snapshot_advance_count, &EngineStatistics::serialization_failure_count,
          &EngineStatistics::deadlock_count}) {
      total.*counter += std::atomic_ref(shard.*counter).load(std::memory_order_relaxed);
    }
  }
  return total;
}

const volume::SlowCommitLog* Engine::GetSlowCommitLog() const { return core_->volume.GetSlowCommitLog(); }

void Engine::ThrottleWriter() { core_->purge_worker.WaitIfOverloaded(); }

void Engine::WaitForPurge() {
  while (!core_->rollback_worker.IsIdle() || !core_->transactions.IsRecoveryFinished())
    io::SleepFor(kMillisecond);
  core_->volume.WaitForCommitPoint(core_->volume.GetAppendedLsn(), io::kNoDeadline);
  core_->purge_worker.WaitUntilIdle();
}

}  // namespace tusker::transaction
