// Follows the undo logs as far as every snapshot allows: removes deleted entries, frees old overflow values,
// undo pages and dropped trees, and prunes the transaction table. It has no timer while there is nothing to
// do.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "io/sync.h"
#include "transaction/purge/deleted_keys.h"
#include "transaction/purge/garbage.h"
#include "transaction/purge/purge_throttle.h"
#include "transaction/version/undo_logs.h"
#include "transaction/write_pacing.h"
#include "volume/volume.h"

namespace tusker::transaction {

struct EngineCore;

class PurgeWorker final : public volume::VolumeListener {
 public:
  explicit PurgeWorker(EngineCore& core);

  // Runs on a fiber until the purge signal is stopped.
  void Run();
  // Parks until a pass that starts after this call finds nothing to do.
  void WaitUntilIdle();

  // Parks briefly if purge cannot keep up with the writers. Otherwise one load.
  void WaitIfOverloaded();

  void OnCommitPoint(page::Lsn commit_point) override;

 private:
  // One log's progress in a pass.
  struct LogScan {
    size_t log_index;
    UndoCursor cursor;
    std::vector<UndoCursor> page_starts;  // Where it has entered a new page.
    TransactionId last_writer = UINT64_MAX;
    bool is_open = true;  // It may have more settled records.
  };

  // These return true if they changed anything.
  bool RunPass();
  bool CollectGarbage();

  std::vector<Snapshot> SummarizeSnapshots();
  // If work is left, returns the oldest writer that an unfinished log has reached.
  std::optional<TransactionId> PurgeLogs();
  void ScanPage(LogScan& scan, DeletedKeys& deleted_keys);
  void StoreFinishedLimit(TransactionId min_gain);
  void SetOverloaded(bool is_overloaded);
  bool HasBacklog() const;
  bool PrepareToSleep();

  EngineCore& core_;
  BackgroundPacer pacer_;
  TransactionId next_collection_id_ = 0;
  Snapshot horizon_;
  std::array<UndoCursor, kShardCount> cursors_;
  TransactionId stored_finished_limit_ = 0;
  PurgeThrottle throttle_;

  // A tree is freed only after purge has passed every undo record that may name it.
  bool should_find_garbage_ = true;
  std::vector<GarbageItem> garbage_items_;
  UndoLogs::Positions garbage_barrier_{};
  bool is_barrier_stored_ = false;

  alignas(64) std::atomic<bool> is_overloaded_{false};
  std::atomic<bool> needs_commit_point_{false};

  std::mutex idle_mutex_;
  io::ConditionVariable idle_condition_;
  io::ConditionVariable overload_ended_;  // Also with idle_mutex_.
  uint64_t started_pass_count_ = 0;       // Guarded by idle_mutex_.
  uint64_t last_idle_pass_ = 0;           // Guarded by idle_mutex_.
};

}  // namespace tusker::transaction
