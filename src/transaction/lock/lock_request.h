// The nodes of the lock table.
#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include "common/checksum.h"
#include "io/sync.h"
#include "transaction/engine.h"

namespace tusker::transaction {

// Tables use TableLockMode. Every other kind uses RowLockMode: kShare for shared and kUpdate for exclusive.
inline constexpr size_t kLockModeCount = 8;
using LockModeSet = uint8_t;

constexpr LockModeSet GetConflictingModes(LockKind kind, uint8_t mode) {
  constexpr LockModeSet kRowConflicts[] = {0b01000, 0b11100, 0b11110, 0b11111, 0b01110};
  constexpr LockModeSet kTableConflicts[] = {0b10000000, 0b11000000, 0b11110000, 0b11111000,
                                             0b11101100, 0b11111100, 0b11111110, 0b11111111};
  return kind == LockKind::kTable ? kTableConflicts[mode] : kRowConflicts[mode];
}

constexpr bool DoModesConflict(LockKind kind, uint8_t mode, uint8_t other_mode) {
  return (GetConflictingModes(kind, mode) >> other_mode & 1) != 0;
}

using LockModeCounts = std::array<uint8_t, kLockModeCount>;

struct LockName {
  uint64_t key;
  LockKind kind;

  bool operator==(const LockName&) const = default;
};

// The high bits of a row lock's key depend on its tree alone, so that stamps can be kept apart by table.
inline constexpr int kStampGroupBits = 10;

inline LockName GetRowLockName(TreeId tree, std::string_view key) {
  return {HashInteger(tree) << (64 - kStampGroupBits) | HashBytes(key, tree) >> kStampGroupBits,
          LockKind::kRow};
}

inline uint64_t HashLockName(LockName name) {
  if (name.kind == LockKind::kRow) return name.key;
  return HashInteger(name.key + 0x9e3779b97f4a7c15 * static_cast<uint64_t>(name.kind));
}

struct LockHead;
struct LockWait;

// One session's hold on a lock in one mode, or its wait for one.
struct LockRequest {
  // Guarded by the bucket's lock.
  LockHead* head = nullptr;
  LockRequest* previous = nullptr;
  LockRequest* next = nullptr;
  LockWait* wait = nullptr;  // Null once granted.
  uint64_t serial = 0;       // Orders the grants and barriers of one bucket.
  SessionState* session = nullptr;
  uint8_t mode = 0;
  bool is_session_level = false;
  // Waits for holders only, at the front of the queue: the session has holds that it or a waiter conflicts
  // with.
  bool is_upgrade = false;

  // Only the owner uses the rest.
  bool is_written = false;   // The row has been changed, so the release needs no stamp.
  bool is_internal = false;  // Nor does it need one if RowLockOptions::leaves_stamp was false.
  bool is_implicit = false;  // The row's version header carries the lock, so the request can go.
  uint32_t sequence = 0;     // The order of acquisition within the transaction, from 1.
  // For a session-level lock, acquisitions minus releases. Otherwise the last attempt of its statement that
  // used it, from 1.
  uint32_t use_count = 0;
  std::unique_ptr<std::string> spill_key;  // Set if the row lock is to move to SpilledRowLocks.
  LockRequest* owner_next = nullptr;
  LockRequest** owner_link = nullptr;  // The pointer to this request in the owner's list.

  void AddToOwner(LockRequest*& first) {
    owner_next = std::exchange(first, this);
    owner_link = &first;
    if (owner_next != nullptr) owner_next->owner_link = &owner_next;
  }
  void RemoveFromOwner() const {
    *owner_link = owner_next;
    if (owner_next != nullptr) owner_next->owner_link = owner_link;
  }
};

struct LockRequestList {
  void InsertBefore(LockRequest* request, LockRequest* position) {
    request->next = position;
    request->previous = position != nullptr ? position->previous : last;
    (request->previous != nullptr ? request->previous->next : first) = request;
    (position != nullptr ? position->previous : last) = request;
  }
  void Remove(LockRequest* request) {
    (request->previous != nullptr ? request->previous->next : first) = request->next;
    (request->next != nullptr ? request->next->previous : last) = request->previous;
  }

  LockRequest* first = nullptr;
  LockRequest* last = nullptr;
};

// A list of requests, with a count for each mode.
struct CountedRequestList : LockRequestList {
  void InsertBefore(LockRequest* request, LockRequest* position) {
    LockRequestList::InsertBefore(request, position);
    ++counts[request->mode];
    modes |= 1 << request->mode;
  }
  void Remove(LockRequest* request) {
    LockRequestList::Remove(request);
    if (--counts[request->mode] == 0) modes &= ~(1 << request->mode);
  }

  std::array<uint32_t, kLockModeCount> counts{};
  LockModeSet modes = 0;
};

// A lock that is held or awaited. Guarded by the bucket's lock; `name` and `bucket_index` are constant.
struct LockHead {
  static constexpr int64_t kNoHoldTime = -1;
  LockName name;
  LockHead* next = nullptr;  // In its chain of a LockHeadSet.
  uint16_t bucket_index = 0;
  // The rest of this group is about holds in an exclusive mode. They are timed only after a wait.
  bool is_hold_short = false;  // The last one took less time than waking a waiter does.
  int64_t hold_start_ns = kNoHoldTime;
  LockWait* revocable_wait = nullptr;  // Granted, but its owner has not resumed yet.
  CountedRequestList holders;          // Newest first.
  CountedRequestList waiters;          // In the order of service.
  LockRequestList barriers;            // They wait for the holders of their time to leave, and block nobody.
};

enum class WaitResult : uint8_t { kPending, kGranted, kDeadlock, kTimeout, kInterrupted };

// Owned by the waiting transaction. Guarded by the bucket's lock until TryFinishWait or CancelWait.
struct LockWait {
  int64_t deadline_ns = io::kNoDeadline;
  uint64_t wait_id = 0;              // Ascends with the start of the wait.
  LockRequest* request = nullptr;    // Null after a failure, and after a barrier has ended.
  uint32_t blocking_session_id = 0;  // For kDeadlock.
  absl::AnyInvocable<void()> callback;
  LockName name{};
  uint8_t mode = 0;
  LockModeCounts own_hold_counts{};  // The session's holds on the same lock.
  bool is_explicit = false;          // For a table lock.
  uint16_t bucket_index = 0;
  bool is_barrier = false;
  // The waiter keeps locks of an undone attempt. It answers kDeadlock by releasing those, instead of failing.
  bool has_unclaimed_locks = false;
  bool is_revocable = true;  // Until its owner has resumed in vain once.
  std::atomic<WaitResult> result{WaitResult::kPending};
};

}  // namespace tusker::transaction
