// Bounds the statements that keep a stack while they wait for the log, so that reads get stacks in a stall.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>

#include "memory/account.h"

namespace tusker::buffer {

// Holds the statements that were undone before their first write, because enough writers are parked. They run
// again in order once those have gone on or failed. Thread-safe.
class WriterQueue final : public memory::RerunQueue {
 public:
  explicit WriterQueue(const memory::Accountant& accountant) : state_(std::make_shared<State>(accountant)) {}

  bool IsParkingFull() const { return state_->IsParkingFull(); }
  void AddParkedCount(int change_count) { state_->parked_count += change_count; }

  void Enqueue(memory::WaitCallbacks callbacks) override;

 private:
  // Shared with the polling fiber, which ends only after the last statement has been woken.
  struct State {
    explicit State(const memory::Accountant& own_accountant) : accountant(own_accountant) {}

    bool IsParkingFull() const;
    // Returns false if the queue is now empty.
    bool WakeWriters(bool checks_interruptions);

    const memory::Accountant& accountant;
    std::atomic<int64_t> parked_count{0};
    std::mutex mutex;
    std::deque<memory::WaitCallbacks> writers;  // Guarded by mutex.
  };

  const std::shared_ptr<State> state_;
};

}  // namespace tusker::buffer
