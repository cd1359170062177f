#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "transaction/session_state.h"

namespace tusker::transaction {

// One transaction's table locks, oldest first. Only TableLocks changes it, under the lock of its shard.
struct TableLockSet {
  struct Hold {
    LockRequest* request;  // Null while the lock is held through the fast path.
    uint32_t table_id;
    uint32_t sequence;  // As LockRequest::sequence.
    uint8_t mode;
    bool is_explicit;
    bool is_claimed = true;  // False while only an undone attempt of a statement has asked for it.
  };

  explicit TableLockSet(SessionState& owner) : session(owner) {}

  SessionState& session;
  TableLockSet* previous = nullptr;
  TableLockSet* next = nullptr;
  int32_t shard_index = -1;  // -1 while it is empty.
  absl::InlinedVector<Hold, 2> holds;
};

}  // namespace tusker::transaction
