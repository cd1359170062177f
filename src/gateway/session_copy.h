// The gateway's copy of a session's state (see pgwire/session_state.h). Does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "pgwire/session_state.h"

namespace tusker::gateway {

// The keys and values of all sessions of a gateway. Equal strings are stored once.
class StatePool {
 public:
  using Index = uint32_t;

  // What a string costs beside its bytes.
  static constexpr size_t kOverheadBytes = 96;

  explicit StatePool(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Each result must be passed to Release once.
  Index Acquire(std::string_view bytes);
  void Release(Index index);
  std::string_view GetBytes(Index index) const { return slots_[index].bytes; }
  size_t GetUsedBytes() const { return used_bytes_; }
  bool IsFull() const { return used_bytes_ > max_bytes_; }
  // For the memory that a session does not share.
  void AddUsedBytes(int64_t change_bytes) { used_bytes_ += change_bytes; }

 private:
  struct Slot {
    std::string bytes;
    uint32_t reference_count = 0;
  };

  const size_t max_bytes_;
  size_t used_bytes_ = 0;
  std::deque<Slot> slots_;
  std::vector<Index> free_indexes_;
  absl::flat_hash_map<std::string_view, Index> indexes_;
};

class SessionCopy {
 public:
  // A session may have this much while the pool is full, so that no database can displace another's sessions.
  static constexpr size_t kGuaranteedBytes = 8 * kKiB;

  explicit SessionCopy(StatePool& pool) : pool_(pool) {}
  SessionCopy(const SessionCopy&) = delete;
  SessionCopy& operator=(const SessionCopy&) = delete;
  ~SessionCopy() { Discard(); }

  // For the payload of a kSessionState record. Discards the copy if that is malformed or exceeds a limit.
  void ApplyChanges(std::string_view changes);
  // For the changes of a pgwire::CopyHandover, which belong to no reply. The compute bounds their size, and
  // the limits here do not apply, because the copy is then all that is left of the session.
  void Complete(std::string_view changes);
  // For each kData record.
  void ConfirmChanges();
  void Discard();

  // It has every entry.
  bool IsComplete() const { return is_complete_; }
  // It also matches the replies so far, and the session has no state that only its compute can hold.
  bool IsResumable() const { return is_complete_ && !has_unconfirmed_changes_ && !is_unresumable_; }
  // The FATAL message that the compute owes the client of a terminated session, or null.
  const std::string* GetTerminationMessage() const { return termination_message_.get(); }
  // An upper bound of the size of EncodeEntries.
  size_t GetSizeBytes() const { return size_bytes_; }
  // Returns pgwire::ResumeSession::state.
  std::string EncodeEntries() const;
  // Appends one of those entries to `changes`. Returns false if there is none.
  bool AppendEntry(pgwire::StateKind kind, std::string_view name, std::string& changes) const;

 private:
  struct Entry {
    StatePool::Index key;
    StatePool::Index value;
  };

  void ApplyChange(const pgwire::StateChange& change);
  void StoreEntry(const pgwire::StateChange& change);
  void StoreSequenceValues(std::string_view values);
  void RemoveTransientEntries();

  StatePool& pool_;
  std::vector<Entry> entries_;  // Ordered by the index of the key.
  // These change with most transactions, and no other session has the same.
  std::string sequence_values_;
  std::string transaction_;
  std::unique_ptr<std::string> termination_message_;
  uint32_t size_bytes_ = 0;  // As if nothing were shared.
  bool is_complete_ = false;
  bool is_unresumable_ = false;
  bool has_unconfirmed_changes_ = false;
};

}  // namespace tusker::gateway
