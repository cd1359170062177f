#pragma once

#include <cstdint>
#include <forward_list>
#include <memory>
#include <string>
#include <vector>

#include "transaction/snapshot/snapshot.h"
#include "transaction/types.h"

namespace tusker::transaction {

struct StatementOptions {
  int64_t lock_timeout_ns = 0;  // For each wait. Zero: no limit.
  // False for COPY FROM, and for anything else with effects outside the engine that cannot be repeated.
  bool is_rerunnable = true;
  // False if the caller cannot end its fiber for a lock wait. PrepareRerun then always returns true.
  bool allows_stackless_wait = true;
  // False for LOCK TABLE, SET and SHOW, which do not fix the transaction's snapshot.
  bool needs_snapshot = true;
  // True if the transaction may stay open, holding its locks, while the client waits for the reply.
  bool is_in_transaction_block = false;
};

// A point to which a transaction can roll back. Releasing a savepoint needs no call: drop the value.
struct Savepoint {
  uint32_t first_command = 0;
  uint32_t first_lock_sequence = 0;
};

// The engine's state for one statement or portal.
class Statement {
 public:
  Statement() = default;
  // Ends the statement if it is still open.
  ~Statement();

  bool IsOpen() const { return transaction_ != nullptr; }

 private:
  friend class Cursor;
  friend class LockOwner;
  friend class NestedStatement;
  friend class RowIncrement;
  friend class RowLocker;
  friend class Transaction;

  static constexpr RerunFrame kNoFrame = UINT16_MAX;

  // Inserts into `tree` from `lowest_key` on need no undo record.
  struct CoveredRange {
    TreeId tree;
    std::string lowest_key;
  };
  // The state that a rerun resets.
  struct Attempt {
    uint32_t read_count = 0;  // Entries. Saturating, as is write_count.
    uint32_t write_count = 0;
    uint8_t skipped_early_release_count = 0;
    bool has_read = false;     // From the snapshot, without a lock that keeps the result true.
    bool has_scanned = false;  // Some of those reads are not in the read set as single keys.
    bool has_nested_writes = false;
    bool is_lock_pass = false;
    // Indexed by command, from start_.first_command: true for those of nested statements that wrote.
    // Null until there is one, because thousands of lock waiters each keep an Attempt.
    std::unique_ptr<std::vector<bool>> is_nested_command;
    std::forward_list<CoveredRange> covered_ranges;
  };

  static uint8_t GetBarrierBit(RerunBarrier barrier) { return 1 << static_cast<int>(barrier); }
  bool HasBarrier(RerunBarrier barrier) const { return (barriers_ & GetBarrierBit(barrier)) != 0; }
  void RemoveBarrier(RerunBarrier barrier) { barriers_ &= ~GetBarrierBit(barrier); }

  class Transaction* transaction_ = nullptr;
  Statement* next_open_ = nullptr;
  RegisteredSnapshot* snapshot_ = nullptr;  // The transaction's, or private_snapshot_.
  RegisteredSnapshot private_snapshot_;
  [[no_unique_address]] StatementOptions options_;  // The next two fit its padding.
  RerunFrame first_rerunnable_frame_ = 0;           // Those before it have had an irreversible effect.
  RerunFrame rerun_frame_ = kNoFrame;               // While the stack unwinds for a rerun.
  Savepoint start_;
  Lsn initial_output_lsn_ = 0;
  uint32_t command_limit_ = 0;  // For ReadView::kStatement.
  uint32_t attempt_number_ = 1;
  Attempt attempt_;
  std::unique_ptr<RegisteredSnapshot> stamp_snapshot_;  // See Transaction::RetainLockStamps.
  TreeId contended_tree_ = 0;                           // See Transaction::NeedsLockPass.
  uint8_t barriers_ = 0;                                // The other barriers, which concern only frame 0.
  uint8_t uncounted_attempt_count_ = 0;  // Attempts that did not end in a conflict. Saturating.
  uint8_t lock_pass_count_ = 0;
};

}  // namespace tusker::transaction
