#include "transaction/purge/purge_worker.h"

#include <algorithm>
#include <limits>
#include <mutex>

#include "common/fault_injection.h"
#include "io/fiber.h"
#include "io/wait_event.h"
#include "transaction/engine_core.h"

namespace tusker::transaction {
namespace {

// Bounds the memory for a pass's deleted keys.
constexpr size_t kPagesPerPass = 32;
constexpr size_t kMaxGarbageItemCount = 256;
constexpr size_t kDropPageCount = 64;
// A successor reads one status page for about this many ids above the stored limit.
constexpr TransactionId kFinishedLimitStep = 16384;

}  // namespace

PurgeWorker::PurgeWorker(EngineCore& core) : core_(core), pacer_(core.volume, core.purge_signal) {}

void PurgeWorker::Run() {
  WakeSignal& signal = core_.purge_signal;
  core_.volume.AddListener(this);
  while (!signal.IsStopped()) {
    const uint64_t pass_index = (std::lock_guard(idle_mutex_), ++started_pass_count_);
    signal.Clear();
    bool has_progress = false;
    if (!core_.RunWithRetries(signal, [&] { has_progress = RunPass(); })) break;
    if (has_progress) {
      io::Yield();
      continue;
    }
    if (PrepareToSleep()) {
      {
        const std::lock_guard lock(idle_mutex_);
        last_idle_pass_ = pass_index;
        idle_condition_.NotifyAll();
      }
      signal.Wait();
    }
    signal.SleepFor(core_.options.purge_delay_ns);
  }
  core_.volume.RemoveListener(this);
}

void PurgeWorker::WaitUntilIdle() {
  std::unique_lock lock(idle_mutex_);
  const uint64_t pass_index = started_pass_count_ + 1;
  core_.purge_signal.Notify();
  idle_condition_.Wait(lock, [&] { return last_idle_pass_ >= pass_index; });
}

void PurgeWorker::WaitIfOverloaded() {
  if (!is_overloaded_.load(std::memory_order_relaxed)) return;
  const io::WaitEventScope wait(io::WaitEvent::kPurge);
  const int64_t deadline_ns = io::GetMonotonicNs() + kSecond;  // Purge may be waiting for storage.
  std::unique_lock lock(idle_mutex_);
  while (is_overloaded_.load() && io::GetMonotonicNs() < deadline_ns)
    overload_ended_.WaitUntil(lock, deadline_ns);
}

void PurgeWorker::SetOverloaded(bool is_overloaded) {
  if (is_overloaded_.load(std::memory_order_relaxed) == is_overloaded) return;
  const std::lock_guard lock(idle_mutex_);
  is_overloaded_.store(is_overloaded);
  overload_ended_.NotifyAll();
}

void PurgeWorker::OnCommitPoint(page::Lsn /*commit_point*/) {
  if (needs_commit_point_.load()) core_.purge_signal.Notify();
}

bool PurgeWorker::HasBacklog() const {
  // Every undo record belongs to a transaction, and purge has passed those of all that were settled.
  return core_.transactions.GetSettledLimit() < core_.transactions.GetNextId();
}

// Asks for a notification when the horizon can move. Returns false if it has moved already.
bool PurgeWorker::PrepareToSleep() {
  const bool has_backlog = HasBacklog();
  core_.snapshots.SetWakeLimit(has_backlog ? horizon_.lsn + 1 : 0);
  needs_commit_point_.store(has_backlog);
  if (!has_backlog) return true;
  const Snapshot horizon = core_.snapshots.FindHorizon();
  return horizon.lsn == horizon_.lsn && horizon.id_limit == horizon_.id_limit;
}

// Returns what SnapshotRegistry::Collect does, or a cheaper summary with lower LSNs. Thousands of lock
// waiters have a snapshot each, and only the transaction table's overflow gains from visiting them all.
std::vector<Snapshot> PurgeWorker::SummarizeSnapshots() {
  const TransactionId next_id = core_.transactions.GetNextId();
  if (next_id >= next_collection_id_) {
    next_collection_id_ = next_id + core_.options.recent_transaction_count / 2;
    return core_.snapshots.Collect();
  }
  const Snapshot horizon = core_.snapshots.FindHorizon();
  return {horizon, {horizon.lsn, std::numeric_limits<TransactionId>::max()}};
}

// Returns true only if more can be done at once.
bool PurgeWorker::RunPass() {
  buffer::FreeAbandonedOverflow(core_.pool);
  const std::vector<Snapshot> snapshots = SummarizeSnapshots();
  if (snapshots.front().lsn != horizon_.lsn) core_.retired_trees.Prune(snapshots.front());
  horizon_ = snapshots.front();
  core_.transactions.Prune(snapshots);
  core_.locks.SetHorizon(horizon_.lsn);
  core_.spilled_locks.SetHorizon(horizon_.lsn);
  core_.spilled_stamps.SetHorizon(horizon_.lsn);
  if (core_.transactions.IsRecovered(core_.transactions.GetSettledLimit())) return false;
  core_.writer.PublishHorizon(horizon_);

  const TransactionId settled_limit = core_.transactions.GetSettledLimit();
  const std::optional<TransactionId> oldest_writer = PurgeLogs();
  if (oldest_writer) {
    const auto transaction_count =
        static_cast<int64_t>(settled_limit - std::min(settled_limit, *oldest_writer));
    SetOverloaded(throttle_.Update({core_.undo_logs.GetPageCount(), transaction_count},
                                   core_.pool.GetStatistics().limit_bytes / page::kPageBytes));
  } else {
    throttle_.Reset();
    SetOverloaded(false);
  }
  StoreFinishedLimit(kFinishedLimitStep);
  return CollectGarbage() || oldest_writer.has_value();
}

// A log is a chain, so only its next page can be read ahead. Taking a page from each log in turn overlaps
// those reads. If this throws, repeating it does no harm.
std::optional<TransactionId> PurgeWorker::PurgeLogs() {
  std::vector<LogScan> scans;
  const UndoLogs::Positions tail_positions = core_.undo_logs.GetTailPositions();
  for (size_t log_index = 0; log_index < kShardCount; ++log_index) {
    UndoCursor& cursor = cursors_[log_index];
    if (cursor.position >= tail_positions[log_index]) continue;
    if (cursor.page_id == page::kNoPage) cursor = core_.undo_logs.GetFirstCursor(log_index);
    scans.push_back({log_index, cursor});
  }
  DeletedKeys deleted_keys;
  size_t open_count = scans.size();
  for (size_t page_count = 0; page_count < kPagesPerPass && open_count != 0; page_count += open_count) {
    for (LogScan& scan : scans) {
      if (!scan.is_open) continue;
      ScanPage(scan, deleted_keys);
      open_count -= !scan.is_open;
      io::YieldIfNeeded();
    }
  }
  deleted_keys.Purge(core_.writer, horizon_, [this](size_t byte_count) {
    // While it is overloaded, writers wait for purge.
    if (!is_overloaded_.load(std::memory_order_relaxed)) pacer_.Pace(byte_count);
  });

  std::optional<TransactionId> oldest_writer;
  for (const LogScan& scan : scans) {
    UndoCursor& stored_cursor = cursors_[scan.log_index];
    for (const UndoCursor& page_start : scan.page_starts) {
      buffer::MiniTransaction mini_transaction(core_.pool);
      core_.undo_logs.Truncate(mini_transaction, scan.log_index, page_start, stored_cursor.page_id);
      stored_cursor = page_start;
    }
    stored_cursor = scan.cursor;
    if (scan.is_open) oldest_writer = std::min(oldest_writer.value_or(scan.last_writer), scan.last_writer);
  }
  return oldest_writer;
}

// Moves the scan past the settled records of one page.
void PurgeWorker::ScanPage(LogScan& scan, DeletedKeys& deleted_keys) {
  const auto visit = [&](UndoPointer pointer, const UndoRecord& record) {
    if (!core_.transactions.IsSettled(record.writer, horizon_)) return false;
    scan.last_writer = record.writer;
    if (record.tree == kGarbageTree) should_find_garbage_ = true;
    if (record.Has(UndoRecord::kDeletes)) deleted_keys.Add(record.tree, record.key);
    if (record.Has(UndoRecord::kOwnsOverflow)) {
      buffer::OverflowDisposal disposal(core_.pool);
      buffer::MiniTransaction mini_transaction(core_.pool);
      if (UndoLogs::TakeOverflow(mini_transaction, pointer))
        disposal.Detach(mini_transaction, record.previous_overflow);
      mini_transaction.Commit();
      disposal.FreePages();
    }
    return true;
  };
  scan.is_open = core_.undo_logs.ScanPage(scan.cursor, visit) == UndoLogs::ScanResult::kEndOfPage;
  if (scan.is_open) scan.page_starts.push_back(scan.cursor);
}

void PurgeWorker::StoreFinishedLimit(TransactionId min_gain) {
  if (stored_finished_limit_ == 0) stored_finished_limit_ = RootPage::Read(core_.pool).finished_limit;
  const TransactionId finished_limit = core_.transactions.GetFinishedLimit();
  if (finished_limit < stored_finished_limit_ + min_gain) return;
  buffer::MiniTransaction mini_transaction(core_.pool);
  mini_transaction.WriteValue<TransactionId>(mini_transaction.Latch(kRootPage), kFinishedLimitOffset,
                                             finished_limit);
  stored_finished_limit_ = finished_limit;
}

bool PurgeWorker::CollectGarbage() {
  if (garbage_items_.empty()) {
    if (!should_find_garbage_) return false;
    garbage_items_ = core_.garbage.FindItems(core_.transactions, horizon_, kMaxGarbageItemCount);
    should_find_garbage_ = garbage_items_.size() == kMaxGarbageItemCount;
    garbage_barrier_ = core_.undo_logs.GetTailPositions();
    is_barrier_stored_ = false;
    return !garbage_items_.empty();
  }
  if (!is_barrier_stored_) {
    for (size_t log_index = 0; log_index < kShardCount; ++log_index) {
      if (cursors_[log_index].position < garbage_barrier_[log_index]) return false;
    }
    buffer::MiniTransaction mini_transaction(core_.pool);
    for (size_t log_index = 0; log_index < kShardCount; ++log_index) {
      if (cursors_[log_index].page_id == page::kNoPage) continue;
      core_.undo_logs.Truncate(mini_transaction, log_index, cursors_[log_index], page::kNoPage);
    }
    is_barrier_stored_ = true;
  }
  const GarbageItem& item = garbage_items_.back();
  if (item.kind == GarbageItem::Kind::kSequence) {
    core_.sequences.Remove(item.object_id);
  } else if (!btree::Tree(core_.pool, item.object_id).DropSomePages(kDropPageCount)) {
    return true;
  }
  CountRarePath("transaction.garbage_freed");
  core_.garbage.Remove(item);
  garbage_items_.pop_back();
  return true;
}

}  // namespace tusker::transaction
