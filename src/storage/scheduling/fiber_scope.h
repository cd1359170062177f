// The fibers of one storage node, on all of its threads. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "io/event_loop.h"
#include "io/sync.h"

namespace tusker::storage {

class FiberScope {
 public:
  explicit FiberScope(io::EventLoop& log_loop) : log_loop_(log_loop) {}

  // Runs `body` on the calling thread at once, until it first parks.
  void Start(io::Task body);
  // Starts `body` on the calling thread, after the ready tasks of this loop iteration.
  void StartDeferred(io::Task body);
  void StartOn(io::EventLoop& loop, io::Task body);
  // Parks until `body` has run on the log thread. On that thread it is a plain call.
  template <typename Body>
  auto CallOnLogThread(Body body) {
    if (io::EventLoop::GetCurrent() == &log_loop_) return body();
    decltype(body()) result;
    io::RunOnFiber(log_loop_, [&] { result = body(); });
    return result;
  }

  // Returns early, with false, once the scope is stopping.
  bool Sleep(int64_t duration_ns);
  int64_t GetNowNs() const { return log_loop_.GetClock().GetMonotonicNs(); }

  void RequestStop();
  bool IsStopping() const { return is_stopping_; }
  // Parks until every fiber has ended.
  void Join();

 private:
  // Counts `body` as running from now until the returned task has run it.
  io::Task TrackFiber(io::Task body);

  io::EventLoop& log_loop_;
  std::mutex mutex_;
  int64_t fiber_count_ = 0;               // Guarded by `mutex_`.
  std::atomic<bool> is_stopping_{false};  // Set under `mutex_`, so that no sleeper misses it.
  io::ConditionVariable stop_requested_;
  io::ConditionVariable all_finished_;
};

}  // namespace tusker::storage
