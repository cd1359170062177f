// The fibers of one storage node, and the primitives that they share. Loop thread only.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "io/event_loop.h"
#include "io/sync.h"

namespace tusker::storage {

// Grants permits in order of arrival. Satisfies BasicLockable, for std::lock_guard.
class Semaphore {
 public:
  explicit Semaphore(int64_t permit_count) : permit_count_(permit_count) {}

  void lock() {
    if (--permit_count_ < 0) released_.Wait();
  }
  void unlock() {
    if (++permit_count_ <= 0) released_.NotifyOne();
  }

 private:
  int64_t permit_count_;  // Minus the number of waiters.
  io::ConditionVariable released_;
};

class FiberScope {
 public:
  explicit FiberScope(io::EventLoop& loop) : loop_(loop) {}

  // Runs `body` at once, until it first parks.
  void Start(io::Task body);
  // Starts `body` after the ready tasks of this loop iteration.
  void StartDeferred(io::Task body);
  // Calls `body` for each index below `count`, on up to `concurrency` fibers, and waits for all of them.
  void RunInParallel(size_t count, size_t concurrency, absl::FunctionRef<void(size_t)> body);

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

// Paces background I/O that several fibers share.
class RateLimiter {
 public:
  RateLimiter(FiberScope& fibers, int64_t bytes_per_second)
      : fibers_(fibers), bytes_per_second_(bytes_per_second) {}

  // Accounts for `byte_count` bytes that were just transferred, and parks until the rate allows more.
  void Pace(int64_t byte_count);

 private:
  FiberScope& fibers_;
  const int64_t bytes_per_second_;
  int64_t next_start_ns_ = 0;
};

// Bytes that count toward a total of the node, which must outlive the charge.
class MemoryCharge {
 public:
  explicit MemoryCharge(int64_t& total_bytes) : total_bytes_(total_bytes) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { total_bytes_ -= bytes_; }

  void Add(int64_t bytes) {
    bytes_ += bytes;
    total_bytes_ += bytes;
  }
  int64_t GetBytes() const { return bytes_; }

 private:
  int64_t& total_bytes_;
  int64_t bytes_ = 0;
};

}  // namespace tusker::storage
