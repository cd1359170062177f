#pragma once

#include "transaction/types.h"

namespace tusker::transaction {

// Sees the transactions whose id is below `id_limit` and whose commit LSN is at most `lsn`.
struct Snapshot {
  Lsn lsn = 0;
  TransactionId id_limit = 0;
};

// A snapshot in the SnapshotRegistry, which keeps the versions that it sees from being purged.
struct RegisteredSnapshot : Snapshot {
  RegisteredSnapshot() = default;
  RegisteredSnapshot(const RegisteredSnapshot&) = delete;
  RegisteredSnapshot& operator=(const RegisteredSnapshot&) = delete;

  bool IsRegistered() const { return shard_index >= 0; }

  RegisteredSnapshot* previous = nullptr;
  RegisteredSnapshot* next = nullptr;
  uint32_t session_id = 0;       // If it is that of a session's transaction or statement.
  uint16_t unused_id_count = 0;  // The ids below id_limit that had not been assigned when it was taken.
  int8_t shard_index = -1;
  bool is_at_commit_point = false;  // As of when it was taken, so that no later snapshot has a lower LSN.
};

}  // namespace tusker::transaction
