#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <utility>

#include "io/clock.h"

namespace tusker::io {

using Task = absl::AnyInvocable<void()>;

class FiberSet;

struct TimerId {
  int64_t deadline_ns = 0;
  uint64_t sequence = 0;  // Zero: no timer.

  auto operator<=>(const TimerId&) const = default;
};

// Runs tasks, timers and fibers on one thread. A task must not block or park: use a fiber for that.
class EventLoop {
 public:
  EventLoop();
  // Frees the stacks of fibers that are still parked, without unwinding them.
  virtual ~EventLoop();

  // The loop that is running on this thread, or null.
  static EventLoop* GetCurrent();

  virtual Clock& GetClock() = 0;

  // Thread-safe. Tasks from one thread run in order. From another thread, it costs a wake-up if the loop
  // sleeps.
  virtual void Post(Task task) = 0;

  // Loop thread only. Runs after the ready tasks of this iteration and before the next poll: the place to
  // flush a batch.
  virtual void Defer(Task task) = 0;

  // Loop thread only. Queues the next time slice of a long computation. The slices of all computations take
  // turns, so that other work waits for one slice at most, however many of them there are.
  virtual void PostTimeSlice(Task task) { Post(std::move(task)); }

  // Loop thread only. Cancelling a timer that has fired, or a default TimerId, does nothing.
  virtual TimerId RunAt(int64_t deadline_ns, Task task) = 0;
  virtual void CancelTimer(TimerId timer) = 0;
  TimerId RunAfter(int64_t delay_ns, Task task) {
    return RunAt(GetClock().GetMonotonicNs() + delay_ns, std::move(task));
  }

  // Loop thread only. Runs `body` on a fiber at once, and returns when it first parks or ends. A fiber stays
  // on its loop unless it calls MoveFiberTo. An exception must not escape from `body`.
  void StartFiber(Task body);
  // Thread-safe. Posts a StartFiber.
  void SpawnFiber(Task body);

  // Loop thread only. Fibers that have started and not ended.
  size_t GetFiberCount() const;
  // Loop thread only. Returns the memory of cached fiber stacks to the operating system.
  void ReleaseCachedStacks();
  // Loop thread only. A long computation calls `hook` on its own fiber, from YieldIfNeeded, as each of its
  // time slices begins.
  void SetLongComputationHook(void (*hook)()) { long_computation_hook_ = hook; }
  auto GetLongComputationHook() const { return long_computation_hook_; }

 protected:
  // An implementation calls this before it runs tasks, and with null afterwards.
  static void SetCurrent(EventLoop* loop);

 private:
  friend class Fiber;

  std::unique_ptr<FiberSet> fibers_;
  void (*long_computation_hook_)() = nullptr;
};

}  // namespace tusker::io
