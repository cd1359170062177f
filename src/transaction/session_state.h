#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <optional>

#include "common/error.h"
#include "transaction/types.h"

namespace tusker::transaction {

struct LockRequest;

// What the engine keeps for a session between transactions. It must not move while it has a transaction or
// a lock. Call Engine::ReleaseSessionLocks before destroying it.
class SessionState {
 public:
  // `session_id` names the session in lock listings and deadlock reports: its pg_backend_pid().
  explicit SessionState(uint32_t session_id = 0) : session_id_(session_id) {}
  SessionState(const SessionState&) = delete;
  SessionState& operator=(const SessionState&) = delete;

  uint32_t GetSessionId() const { return session_id_; }

  // All output that the session has produced so far, errors included, must be held until the volume's commit
  // point reaches this LSN. Its flush has been requested, or will be by the transaction that appended it. For
  // the one exception see Transaction::GetOutputLsn.
  Lsn GetDependencyLsn() const { return dependency_lsn_; }
  void RaiseDependencyLsn(Lsn lsn) { dependency_lsn_ = std::max(dependency_lsn_, lsn); }

  // Only without a transaction, and after all held output has been discarded.
  void ResetDependencyLsn(Lsn commit_point) {
    has_lowered_dependency_ |= commit_point < dependency_lsn_;
    dependency_lsn_ = std::min(dependency_lsn_, commit_point);
  }

  // Throws 57014 or 57P01 after Engine::Interrupt. One load. Cursors, writes and lock waits call it; call it
  // in other long loops too.
  void CheckInterruption() const {
    if (GetInterruption() != Interruption::kNone) ThrowInterruption();
  }
  Interruption GetInterruption() const { return interruption_.load(std::memory_order_relaxed); }
  // Call it before each statement, but not before a rerun. kTerminate stays set.
  void ClearInterruption();

  bool IsWaitingForLock() const { return waiting_bucket_.load(std::memory_order_relaxed) != kNoBucket; }
  // The lock table's bucket of the awaited lock.
  std::optional<uint16_t> GetWaitingBucket() const {
    const uint16_t bucket_index = waiting_bucket_.load();
    return bucket_index != kNoBucket ? std::optional(bucket_index) : std::nullopt;
  }
  bool HasSessionLocks() const { return session_locks_ != nullptr; }

 private:
  friend class Engine;
  friend class LockOwner;
  friend class LockTable;
  friend class Transaction;

  static constexpr uint16_t kNoBucket = 0xffff;

  [[noreturn]] void ThrowInterruption() const;

  Lsn dependency_lsn_ = 0;
  LockRequest* session_locks_ = nullptr;    // A list of session-level advisory locks.
  LockRequest* waiting_request_ = nullptr;  // Guarded by the lock of bucket waiting_bucket_.
  uint32_t session_id_;
  std::atomic<uint16_t> waiting_bucket_{kNoBucket};
  std::atomic<Interruption> interruption_{Interruption::kNone};
  bool has_lowered_dependency_ : 1 = false;  // One of its commits may be above dependency_lsn_.
  uint8_t written_unit_count_ : 7 = 0;  // Transaction::written_bytes_ at its last commit, in units of 4 KiB.
};

Error MakeInterruptionError(Interruption interruption);

}  // namespace tusker::transaction
