// Tells a later compute that a session has saved work together with a change of its own state, of which its
// gateway may not have heard (journal/session-marks.md). A mark precedes that work's commit record, and the
// log survives as a prefix, so the commit is never durable without it.
//
// The tree is not versioned. Its keys are a compute's id and a session's id, and its values the number of
// that session's last mark. Earlier releases ignore it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>

#include "btree/tree.h"
#include "common/units.h"
#include "io/clock.h"
#include "io/sync.h"
#include "transaction/sharded_reservation.h"
#include "transaction/types.h"

namespace tusker::transaction {

// Thread-safe. Write and FindLastNumber park and throw like the buffer pool.
class SessionMarks {
 public:
  // The marks of earlier computes stay for at least this long. A gateway waits 60 s for the next compute.
  static constexpr int64_t kRetentionNs = 120 * kSecond;

  SessionMarks(buffer::BufferPool& pool, io::Clock& clock, ShardedReservation& memory)
      : pool_(pool), clock_(clock), memory_(memory) {}

  // Call it before the first session opens. Returns the id of the compute, which is derived from `random`.
  uint64_t BeginCompute(uint64_t random);
  // Zero before BeginCompute.
  uint64_t GetComputeId() const { return compute_id_; }
  // The number of this compute's newest mark. Numbers ascend from 1.
  uint64_t GetNewestNumber() const { return newest_number_.load(); }

  // Replaces the session's mark. Also erases a few marks that are no longer needed.
  Lsn Write(uint32_t session_id);
  // For a session with a mark that no gateway will resume. Never parks.
  void Release(uint32_t session_id);
  // For a new session. Returns true if it takes over the mark of a released one with the same id.
  bool Adopt(uint32_t session_id);

  // Zero if that session has written no mark in that compute. Nothing if that is not known, because the
  // compute ran a release without marks, or its marks have expired.
  std::optional<uint64_t> FindLastNumber(uint64_t compute_id, uint32_t session_id);

 private:
  // These require write_mutex_.
  btree::Tree OpenTree();
  void EraseReleasedMark(const btree::Tree& tree);
  void EraseExpiredMark(const btree::Tree& tree);

  buffer::BufferPool& pool_;
  io::Clock& clock_;
  ShardedReservation& memory_;
  uint64_t compute_id_ = 0;
  int64_t start_ns_ = 0;
  std::atomic<uint64_t> newest_number_{0};

  io::FiberMutex write_mutex_;
  TreeId tree_ = 0;                        // Guarded by write_mutex_.
  std::optional<std::string> expiry_key_;  // Likewise. Where EraseExpiredMark continues, unless it is done.

  std::mutex released_mutex_;
  absl::flat_hash_set<uint32_t> released_ids_;  // Guarded by released_mutex_.
};

}  // namespace tusker::transaction
