// Tells a later compute that a session has saved work together with a change of its own state, of which its
// gateway may not have heard (journal/session-marks.md). A mark precedes that work's commit record, and the
// log survives as a prefix, so the commit is never durable without it.
//
// The tree is not versioned. Its keys are a compute's id, a session's id and a Kind, and its values the
// number and the payload of that session's last mark of the kind. Earlier releases ignore it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "btree/tree.h"
#include "common/units.h"
#include "io/clock.h"
#include "io/sync.h"
#include "transaction/sharded_reservation.h"
#include "transaction/types.h"

namespace tusker::transaction {

// Thread-safe. The methods that write or find marks park and throw like the buffer pool.
class SessionMarks {
 public:
  // The marks of earlier computes stay for at least this long. A gateway waits 60 s for the next compute.
  static constexpr int64_t kRetentionNs = 120 * kSecond;

  enum class Kind : uint8_t {
    kChange,          // The session cannot continue without the reply that reports it.
    kSequenceValues,  // The payload has the session's new currval and lastval.
    kTermination,     // Another session has been told that this one has ended.
  };
  struct Mark {
    uint64_t number = 0;  // Zero if there is no such mark.
    std::string payload;
  };

  SessionMarks(buffer::BufferPool& pool, io::Clock& clock, ShardedReservation& memory)
      : pool_(pool), clock_(clock), memory_(memory) {}

  // Call it before the first session opens. Returns the id of the compute, which is derived from `random`.
  uint64_t BeginCompute(uint64_t random);
  // Zero before BeginCompute.
  uint64_t GetComputeId() const { return compute_id_; }
  // The number of this compute's newest mark. Numbers ascend from 1.
  uint64_t GetNewestNumber() const { return newest_number_.load(); }

  // Replaces the session's mark of `kind`. Also erases a few marks that are no longer needed.
  Lsn Write(uint32_t session_id, Kind kind = Kind::kChange, std::string_view payload = {});
  // Likewise, for a session that has written or adopted a mark. Most calls do not wait for other writers.
  Lsn WriteAgain(uint32_t session_id, Kind kind, std::string_view payload);
  // Does nothing and returns false if the log cannot take the mark now. Never throws.
  // `detached_start_us` is the start time of a session that waits for its gateway after a move. That gateway
  // does not know this compute, and may be late by any time, so such a session gets a permanent mark too.
  bool TryWriteTermination(uint32_t session_id, std::optional<int64_t> detached_start_us = std::nullopt);
  // Says that sessions of earlier computes may resume on this one.
  void ExpectResumptions() { expects_resumptions_ = true; }
  // Gives a permanent mark to the session with this id that has started before now, if there is one that has
  // yet to resume. Returns false if there can be none, if it has been terminated, or as above.
  bool TryForbidResumption(uint32_t session_id);
  // Whether the session has one of those two permanent marks.
  bool WasTerminatedWhileDetached(uint32_t session_id, int64_t start_us);
  // Until those marks are durable, but only briefly: ending a session must also work without storage.
  void WaitForTerminations();
  // For an ended session with marks. They stay for at least `delay_ns`, which may be io::kNoDeadline, in case
  // its gateway resumes it after a crash. Never parks.
  void Release(uint32_t session_id, int64_t delay_ns = 0);
  // For a new session. Returns true if it takes over the marks of a released one with the same id.
  bool Adopt(uint32_t session_id);

  // Nothing if it is not known whether there is such a mark, because the compute ran a release without marks,
  // or its marks have expired.
  std::optional<Mark> FindMark(uint64_t compute_id, uint32_t session_id, Kind kind);

 private:
  Lsn PutMark(const btree::Tree& tree, uint32_t session_id, Kind kind, std::string_view payload);
  bool CanWriteNow() const;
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
  std::atomic<Lsn> termination_lsn_{0};
  std::atomic<bool> expects_resumptions_{false};

  io::FiberMutex write_mutex_;
  std::atomic<TreeId> tree_{0};  // Set once, under write_mutex_.
  // Guarded by write_mutex_. Where EraseExpiredMark continues, unless it is done.
  std::optional<std::string> expiry_key_;

  std::mutex released_mutex_;  // Guards the next three.
  absl::flat_hash_set<uint32_t> released_ids_;
  absl::flat_hash_map<uint32_t, int64_t> release_times_ns_;  // Of the ids whose release is delayed.
  int64_t next_release_ns_ = 0;                              // When those are examined again.
};

}  // namespace tusker::transaction
