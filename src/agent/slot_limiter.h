#pragma once

#include <map>

#include "control/assignment.h"
#include "io/event_loop.h"
#include "io/sync.h"

namespace tusker::agent {

// Bounds how many computes do something at once. Thousands that start or work together overload the host and
// the storage nodes until every attempt times out (journal/fleet.md). Belongs to one loop, and lives as long.
class SlotLimiter {
 public:
  SlotLimiter(io::EventLoop& loop, size_t slot_count, int64_t slot_timeout_ns)
      : loop_(loop), slot_count_(slot_count), slot_timeout_ns_(slot_timeout_ns) {}

  // Parks until a slot is free. Returns false, without a slot, if Release is called meanwhile.
  bool Acquire(control::DatabaseId id);
  // A client waits for this database, so it goes before those for which none does.
  void Prioritize(control::DatabaseId id);
  // Gives up the slot, or the wait for one. A slot also expires, so that stuck computes do not block others.
  void Release(control::DatabaseId id);

  bool HasFreeSlot() const { return slot_timers_.size() < slot_count_; }
  bool IsWaiting(control::DatabaseId id) const { return waiters_.contains(id); }
  size_t GetWaitingCount() const { return waiters_.size(); }

 private:
  using Position = std::pair<bool, uint64_t>;  // Whether no client waits, and the order of arrival.
  struct Waiter {
    Position position;
    bool has_slot = false;
    io::Event answered;
  };

  void AssignSlots();

  io::EventLoop& loop_;
  const size_t slot_count_;
  const int64_t slot_timeout_ns_;
  uint64_t arrival_count_ = 0;
  std::map<control::DatabaseId, Waiter*> waiters_;
  std::map<Position, control::DatabaseId> queue_;
  std::map<control::DatabaseId, io::TimerId> slot_timers_;
};

}  // namespace tusker::agent
