// Bounds the concurrent checkpoints of a node. Loop thread only.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <list>

#include "io/sync.h"

namespace tusker::storage {

// Thousands of volumes can queue at once, so one that holds up its writer goes first.
class CheckpointQueue {
 public:
  explicit CheckpointQueue(int slot_count) : free_slot_count_(slot_count) {}

  // Parks until a slot is free. `is_urgent` is asked again whenever one becomes free.
  void Acquire(absl::FunctionRef<bool()> is_urgent) {
    if (free_slot_count_ > 0) {
      --free_slot_count_;
      return;
    }
    Waiter waiter{is_urgent};
    waiters_.push_back(&waiter);
    waiter.has_slot.Wait();
  }

  void Release() {
    if (waiters_.empty()) {
      ++free_slot_count_;
      return;
    }
    auto next = waiters_.begin();
    // The oldest waiter may pin the journal, so it gets every few slots in any case.
    if (++handover_count_ % kOldestFirstPeriod != 0)
      next = std::find_if(next, waiters_.end(), [](const Waiter* waiter) { return waiter->is_urgent(); });
    if (next == waiters_.end()) next = waiters_.begin();
    io::Event& has_slot = (*next)->has_slot;
    waiters_.erase(next);
    has_slot.Set();
  }

 private:
  static constexpr uint64_t kOldestFirstPeriod = 4;

  struct Waiter {
    absl::FunctionRef<bool()> is_urgent;
    io::Event has_slot;
  };

  int free_slot_count_;
  uint64_t handover_count_ = 0;
  std::list<Waiter*> waiters_;
};

}  // namespace tusker::storage
