// The fibers of one storage node. Loop thread only.
#pragma once

#include <cstdint>

#include "io/event_loop.h"
#include "io/sync.h"
#include "storage/scheduling/semaphore.h"

namespace tusker::storage {

class FiberScope {
 public:
  explicit FiberScope(io::EventLoop& loop) : loop_(loop) {}

  // Runs `body` at once, until it first parks.
  void Start(io::Task body);
  // Starts `body` after the ready tasks of this loop iteration.
  void StartDeferred(io::Task body);

  // Background work calls this before each step of a few microseconds. All of it together runs for one short
  // time slice in an iteration of the loop, so that it hardly delays appends and reads.
  void YieldToForeground();

  // Returns early, with false, once the scope is stopping.
  bool Sleep(int64_t duration_ns);
  int64_t GetNowNs() const { return loop_.GetClock().GetMonotonicNs(); }

  void RequestStop();
  bool IsStopping() const { return is_stopping_; }
  // Parks until every fiber has ended.
  void Join();

 private:
  void FinishFiber();

  io::EventLoop& loop_;
  int64_t fiber_count_ = 0;
  bool is_stopping_ = false;
  io::ConditionVariable stop_requested_;
  io::ConditionVariable all_finished_;

  Semaphore time_slice_mutex_{1};
  int64_t time_slice_end_ns_ = 0;
  int64_t remaining_step_count_ = 0;
};

}  // namespace tusker::storage
