#include "agent/slot_limiter.h"

namespace tusker::agent {

bool SlotLimiter::Acquire(control::DatabaseId id) {
  if (slot_timers_.contains(id)) return true;
  Waiter waiter{.position = {true, ++arrival_count_}};
  waiters_[id] = &waiter;
  queue_[waiter.position] = id;
  AssignSlots();
  waiter.answered.Wait();
  return waiter.has_slot;
}

void SlotLimiter::Prioritize(control::DatabaseId id) {
  const auto entry = waiters_.find(id);
  if (entry == waiters_.end() || !entry->second->position.first) return;
  queue_.erase(std::exchange(entry->second->position, {false, ++arrival_count_}));
  queue_[entry->second->position] = id;
}

void SlotLimiter::Release(control::DatabaseId id) {
  if (const auto waiter = waiters_.extract(id)) {
    queue_.erase(waiter.mapped()->position);
    waiter.mapped()->answered.Set();
  } else if (const auto slot = slot_timers_.extract(id)) {
    loop_.CancelTimer(slot.mapped());
    AssignSlots();
  }
}

void SlotLimiter::AssignSlots() {
  while (slot_timers_.size() < slot_count_ && !queue_.empty()) {
    const control::DatabaseId id = queue_.extract(queue_.begin()).mapped();
    Waiter& waiter = *waiters_.extract(id).mapped();
    slot_timers_[id] = loop_.RunAfter(slot_timeout_ns_, [this, id] { Release(id); });
    waiter.has_slot = true;
    waiter.answered.Set();
  }
}

}  // namespace tusker::agent
