// Operations on the calling fiber. Code that runs in the simulator waits only through this file and sync.h.
// Outside a fiber (in a test or a tool) the waits block the calling thread, which must not be a loop's.
#pragma once

#include <cstddef>
#include <cstdint>

// Marks the only function that names a thread_local which is used on both sides of a call that may yield. A
// compiler assumes that a function stays on one thread, and would otherwise reuse the variable's address.
#if defined(__clang__)
#define TUSKER_THREAD_LOCAL_ACCESSOR [[clang::optnone]]
#else
#define TUSKER_THREAD_LOCAL_ACCESSOR [[gnu::noipa]]
#endif

namespace tusker::io {

class EventLoop;

// Address space of a stack. Only the pages that a fiber touches take memory.
inline constexpr size_t kFiberStackBytes = size_t{8} << 20;

// The time on the current loop's clock, or on the system clock outside a loop.
int64_t GetMonotonicNs();

void SleepFor(int64_t duration_ns);

// Lets the loop poll and run its other work, then continues.
void Yield();

// Yields if the fiber has run for more than a time slice (200 us) since it last waited. Costs about 2 ns, and
// reads the clock on every 32nd call. Call it once per row or page in long loops, holding no latch.
// The fiber may continue on another thread, so keep no pointer to a thread_local across the call.
void YieldIfNeeded();

// Continues the calling fiber on `target`, which must run until this returns.
void MoveFiberTo(EventLoop& target);

// Throws 54001 if little stack remains. Call it in every recursion whose depth depends on input.
void CheckStackDepth();
// A recursion with small frames need only check at every this many levels.
inline constexpr int kLevelsPerStackCheck = 32;

// While it exists, the waits of this fiber that call CheckInterruption can be ended by `source`, which is any
// object with a method `void CheckInterruption() const` that throws. Does nothing outside a fiber.
class InterruptionScope {
 public:
  // Suspends the outer scopes.
  InterruptionScope() : InterruptionScope(nullptr, nullptr) {}
  template <typename Source>
  explicit InterruptionScope(const Source* source)
      : InterruptionScope(
            source, [](const void* erased) { static_cast<const Source*>(erased)->CheckInterruption(); }) {}
  InterruptionScope(const InterruptionScope&) = delete;
  InterruptionScope& operator=(const InterruptionScope&) = delete;
  ~InterruptionScope();

  // Calls the source of the innermost scope, if it has one.
  static void CheckInterruption();
  static bool IsInterruptible();

 private:
  InterruptionScope(const void* source, void (*check)(const void*));

  const void* const source_;
  void (*const check_)(const void*);
  const InterruptionScope* outer_ = nullptr;
};

// One pointer for each fiber, or for the thread outside a fiber. Whoever sets it restores it.
void*& GetFiberLocalPointer();

}  // namespace tusker::io
