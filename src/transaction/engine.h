// A transactional store of ordered trees, on one buffer pool and volume.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "transaction/session_state.h"
#include "transaction/types.h"

namespace tusker::buffer {
class BufferPool;
}
namespace tusker::io {
class EventLoop;
}
namespace tusker::memory {
class Accountant;
}
namespace tusker::volume {
class SlowCommitLog;
class Volume;
}  // namespace tusker::volume

namespace tusker::transaction {

class SessionMarks;
struct EngineCore;
struct ExportedSnapshot;

struct EngineOptions {
  // Once this many fibers are parked on locks, or one for each 2 MiB of the memory cap, further short
  // statements wait without a stack.
  int max_parked_lock_waiters = 512;
  // A transaction's row locks beyond twice this count move from memory to pages.
  int max_memory_row_locks = 256;
  // A power of two: how many recent transactions have a slot that is read without a lock.
  int recent_transaction_count = 8192;
  // Purge runs this long after a commit that finds it idle, so that it works in batches.
  int64_t purge_delay_ns = 10'000'000;
  // A deadlock is reported within about this time, or later if thousands of locks are held.
  int64_t deadlock_check_delay_ns = 5'000'000;
  // If not empty, the engine is a replica's: it recovers nothing, has no background work and cannot write.
  // Each session reads at the element that its id indexes, which is set while it has a transaction.
  std::span<const ExportedSnapshot* const> imported_snapshots;
};

struct SequenceOptions {
  int64_t start = 1;
  int64_t increment = 1;
  int64_t minimum = 1;
  int64_t maximum = std::numeric_limits<int64_t>::max();
  bool is_cyclic = false;

  bool operator==(const SequenceOptions&) const = default;
};

struct SequenceState {
  bool operator==(const SequenceState&) const = default;

  int64_t last_value = 0;
  bool is_called = false;  // False: the next value is last_value itself.
};

// `state` is empty for a sequence that has never been used or set. `change_count` rises by 1 with each value
// that is drawn and each state that is set. Must not park.
using SequenceUpdate = absl::FunctionRef<std::optional<SequenceState>(std::optional<SequenceState> state,
                                                                      uint64_t change_count)>;

enum class LockKind : uint8_t { kTable, kRow, kTransaction, kAdvisory, kAdvisoryPair };

// One row of pg_locks.
struct LockDescription {
  LockKind kind;
  uint64_t key;  // The table id, the hash of the row's key, the transaction id or the advisory key.
  uint8_t mode;  // A RowLockMode for kRow, otherwise a TableLockMode.
  uint32_t session_id;
  bool is_granted;
  bool is_session_level;
};

// What keeps a session's transaction from letting old versions be removed. Zero: it has none.
struct SessionHorizon {
  TransactionId transaction_id = 0;
  TransactionId snapshot_id = 0;  // The next transaction id when its oldest snapshot was taken.
};

class SampledRow;

struct TreeEstimate {
  int64_t entry_count = 0;  // Includes deleted entries that are not yet purged.
  int64_t page_count = 0;
};

struct EngineStatistics {
  int64_t commit_count = 0;  // Of transactions that wrote.
  int64_t abort_count = 0;   // Likewise.
  int64_t snapshot_advance_count = 0;
  int64_t serialization_failure_count = 0;
  int64_t deadlock_count = 0;
  int64_t undo_page_count = 0;
  int64_t page_hit_count = 0;  // Of the buffer pool.
  int64_t page_miss_count = 0;
  int64_t oldest_snapshot_lag_bytes = 0;  // How far it is behind the commit point, in the log.
};

// Thread-safe. Methods that read or write pages may park, and throw what the pool and the volume throw.
class Engine {
 public:
  // Formats an empty volume, or recovers one: unfinished transactions are invisible on return, and roll back
  // in the background. Parks. Background work runs as fibers on `background_loop`. Every argument must
  // outlive the engine.
  Engine(buffer::BufferPool& pool, volume::Volume& volume, memory::Accountant& accountant,
         io::EventLoop& background_loop, const EngineOptions& options = {});
  // Stops the background fibers, and parks until they end, which a stalled volume may delay until its
  // commit_timeout. No transaction may be open.
  ~Engine();

  bool IsReplica() const { return is_replica_; }
  // On a replica, the writer's clock when it exported the session's snapshot.
  std::optional<int64_t> FindSnapshotTimeUs(const SessionState& session) const;
  // Exists from the start, initially empty, and is never dropped.
  TreeId GetCatalogTree() const;
  // Throws 53100 if the database must not grow. Call it before adding or changing a row of a table.
  void RequireSpace() const;

  // Reads a few pages. For the planner.
  TreeEstimate EstimateTree(TreeId tree);
  // The approximate share of the tree's entries that are in `range`, from two descents.
  double EstimateFraction(TreeId tree, KeyRange range);
  // The first keys of up to `sample_count` random leaves, ascending and distinct. For ANALYZE.
  std::vector<std::string> SampleKeys(TreeId tree, size_t sample_count, uint64_t seed);
  // The approximate number of entries in `range`, deleted ones included. Exact for a short range.
  double EstimateEntryCount(TreeId tree, KeyRange range);
  // For statistics only: visits the newest versions from `first_key` on, committed or not, while `visit`
  // returns true. May stop early.
  void SampleRows(TreeId tree, std::string_view first_key, absl::FunctionRef<bool(SampledRow& row)> visit);
  // The pages of the tree's overflow values. Reads up to a few thousand leaves, and is exact if those are
  // all.
  int64_t EstimateOverflowPageCount(TreeId tree);
  // Of all pages that are in use.
  int64_t CountUsedBytes();

  // The newest commit that this process has appended, or zero.
  Lsn GetNewestCommitLsn() const;
  // The log is durable up to the first, and ends at the second.
  Lsn GetCommitPoint() const;
  Lsn GetAppendedLsn() const;

  // From any thread, while the session exists: makes its current statement throw, also out of a lock wait.
  void Interrupt(SessionState& session, Interruption reason);
  // Releases the session-level advisory locks. Never parks.
  void ReleaseSessionLocks(SessionState& session);
  // Releases all but `kept_count` of the session's holds on `lock`. Never parks.
  void ReduceSessionLockHolds(SessionState& session, const AdvisoryLock& lock, uint32_t kept_count);
  // How many times the session holds a session-level lock.
  uint32_t CountSessionLockHolds(SessionState& session, const AdvisoryLock& lock);
  // These two move an idle session to another compute. The second needs a lock that the session holds
  // already.
  static void VisitSessionLocks(const SessionState& session,
                                absl::FunctionRef<void(const AdvisoryLock& lock, uint32_t hold_count)> visit);
  static void AddSessionLockHolds(SessionState& session, const AdvisoryLock& lock, uint32_t hold_count);

  // Sequences are not transactional, need no creation, and skip values after a crash. They also serve for
  // hidden row ids and object ids. These calls raise the session's dependency LSN.
  // Returns nothing when a sequence that is not cyclic is exhausted.
  std::optional<int64_t> GetNextSequenceValue(SessionState& session, SequenceId sequence,
                                              const SequenceOptions& options = {});
  // Also call it, with the current state, when the options of a sequence change.
  void SetSequenceState(SessionState& session, SequenceId sequence, SequenceState state);
  // Atomically sets the state that `update` returns, if any.
  void UpdateSequenceState(SessionState& session, SequenceId sequence, SequenceUpdate update);
  // Returns nothing for a sequence that has never been used or set.
  std::optional<SequenceState> GetSequenceState(SessionState& session, SequenceId sequence);

  // Before a clean shutdown or a move, so that the successor skips no values.
  void ReturnUnusedSequenceValues();

  // kInProgress until the commit is durable. Outcomes are kept for at least a day.
  TransactionStatus GetTransactionStatus(TransactionId id);
  // Once this is durable, no later engine reuses an id that has been assigned so far.
  Lsn GetIdReservationLsn() const;
  SessionMarks& GetSessionMarks() const;
  // Keeps about `factor` times recent_transaction_count slots. See TransactionTable::ResizeRing.
  void ResizeTransactionRing(size_t factor);
  // Starts to make the log durable up to `lsn`.
  void RequestFlush(Lsn lsn) const;

  // Row locks are listed only while they are in memory.
  std::deque<LockDescription> ListLocks();
  // By session id. Never parks.
  std::map<uint32_t, SessionHorizon> ListSessionHorizons();
  // The ids of the sessions that hold a lock for which another one waits. Allocates only its result.
  std::vector<uint32_t> ListAwaitedLockHolders(bool includes_transaction_locks);
  std::vector<uint32_t> GetBlockingSessionIds(uint32_t session_id);
  EngineStatistics GetStatistics();
  // See Volume::GetSlowCommitLog.
  const volume::SlowCommitLog* GetSlowCommitLog() const;

  // Call it after a commit that wrote, holding no lock. Parks for at most a second while purge cannot keep
  // up.
  void ThrottleWriter();
  // For tests: parks until rollback and purge have done all that the open snapshots allow.
  void WaitForPurge();

 private:
  friend class SnapshotExporter;
  friend class Transaction;

  const bool is_replica_;
  std::unique_ptr<EngineCore> core_;
};

}  // namespace tusker::transaction
