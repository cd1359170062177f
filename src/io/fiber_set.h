// The stacks and context switches behind fiber.h and sync.h. Internal to this directory.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <boost/context/detail/fcontext.hpp>
#include <cstdint>
#include <vector>

#include "io/event_loop.h"
#include "io/fiber_local.h"
#include "io/wait_event.h"

namespace tusker::io {

class InterruptionScope;

// One stack, which runs one body after another.
class Fiber {
 public:
  Fiber(EventLoop& loop, FiberSet& owner);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // The fiber that is running on this thread, or null.
  static Fiber* GetCurrent();

  EventLoop& GetLoop() const { return *loop_; }
  void*& GetLocalPointer() { return local_pointer_; }

  void Start(Task body);
  // Loop thread only. The fiber must be parked.
  void Resume();
  // Thread-safe. Call it once for each Park.
  void PostResume();
  // The fiber must be the current one.
  void Park();

  // See io::ReleaseUnusedStack. The fiber must be the current one.
  size_t ReleaseUnusedStack();
  // Returns the unused bytes below the caller's frame.
  size_t MeasureFreeStackBytes();
  // The fiber must be the current one.
  // Returns true if it has yielded as a long computation.
  bool YieldIfTimeSliceIsOver();
  // The fiber must be the current one.
  void MoveTo(EventLoop& target);

  buffer::MissScope* miss_scope = nullptr;
  const InterruptionScope* interruption_scope = nullptr;  // The innermost one.
  memory::AccountScope* account_scope = nullptr;
  std::atomic<WaitEvent>* wait_event_slot = nullptr;

 private:
  // The C++ runtime's list of exceptions in flight (__cxa_eh_globals), which is per thread.
  struct ExceptionState {
    void* caught_exceptions = nullptr;
    unsigned uncaught_exception_count = 0;
  };

  static void RunBodies(boost::context::detail::transfer_t transfer) noexcept;
  void SwapExceptionState();
  void TrimStack();

  void* local_pointer_ = nullptr;
  EventLoop* loop_;
  FiberSet* owner_;
  char* const stack_bottom_;
  const char* lowest_frame_;
  boost::context::detail::fcontext_t context_;
  boost::context::detail::fcontext_t caller_context_ = nullptr;
  Task body_;
  ExceptionState exception_state_;
  int64_t slice_start_ns_ = 0;
  int calls_per_clock_read_ = 1;  // Of YieldIfNeeded.
  int used_slice_count_ = 0;      // By the current body, up to kShortBodySliceCount.

  // Used only in sanitizer builds.
  [[maybe_unused]] void* sanitizer_fiber_ = nullptr;
  [[maybe_unused]] const void* caller_stack_bottom_ = nullptr;
  [[maybe_unused]] size_t caller_stack_bytes_ = 0;
};

// Owns the fibers of one loop, and caches those that have ended.
class FiberSet {
 public:
  ~FiberSet();

  Fiber& Acquire(EventLoop& loop);
  void Release(Fiber& fiber);
  void ReleaseCached();
  // For a fiber that moves between loops.
  void Remove(Fiber& fiber) { fibers_.erase(&fiber); }
  void Add(Fiber& fiber) { fibers_.insert(&fiber); }
  size_t GetActiveCount() const { return fibers_.size() - cached_fibers_.size(); }

 private:
  void Destroy(Fiber& fiber);

  absl::flat_hash_set<Fiber*> fibers_;
  std::vector<Fiber*> cached_fibers_;
};

}  // namespace tusker::io
