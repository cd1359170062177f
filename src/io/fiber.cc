#include "io/fiber.h"

#include <cxxabi.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>

#include "common/check.h"
#include "common/error.h"
#include "common/units.h"
#include "io/fiber_set.h"
#include "io/fiber_stack.h"

#if defined(__has_feature)
#define TUSKER_HAS_FEATURE(feature) __has_feature(feature)
#else
#define TUSKER_HAS_FEATURE(feature) 0
#endif

#if defined(__SANITIZE_ADDRESS__) || TUSKER_HAS_FEATURE(address_sanitizer)
#include <sanitizer/asan_interface.h>
#include <sanitizer/lsan_interface.h>
#define TUSKER_IF_ASAN(...) __VA_ARGS__
#else
#define TUSKER_IF_ASAN(...)
#endif

#if defined(__SANITIZE_THREAD__) || TUSKER_HAS_FEATURE(thread_sanitizer)
#include "io/sanitizer_context.h"
#define TUSKER_IF_TSAN(...) __VA_ARGS__
#else
#define TUSKER_IF_TSAN(...)
#endif

namespace tusker::io {
namespace {

using boost::context::detail::jump_fcontext;
using boost::context::detail::make_fcontext;
using boost::context::detail::transfer_t;

// The top of a stack, where a parked fiber has its frames.
[[maybe_unused]] constexpr size_t kSanitizedBytes = 256 * kKiB;
constexpr size_t kMinFreeStackBytes = 512 * kKiB;
// A cached stack that was used more deeply than this gives the excess back.
constexpr size_t kRetainedStackBytes = 32 * kKiB;
constexpr size_t kMaxCachedFiberCount = 128;
constexpr int64_t kTimeSliceNs = 200 * kMicrosecond;
// A body that needs more time slices than this is a long computation, which gives way to other work.
constexpr int kShortBodySliceCount = 4;
constexpr int kCallsPerClockRead = 32;
// A slice that overruns this far has slow steps, so the clock is read after each of them. Otherwise the CPU
// limit and the other fibers would wait for dozens of steps.
constexpr int64_t kSlowSliceNs = 8 * kTimeSliceNs;

constinit thread_local Fiber* current_fiber = nullptr;
constinit thread_local int calls_until_clock_read = kCallsPerClockRead;

}  // namespace

Fiber::Fiber(EventLoop& loop, FiberSet& owner)
    : loop_(&loop),
      owner_(&owner),
      stack_bottom_(MapStack()),
      lowest_frame_(stack_bottom_ + kFiberStackBytes),
      context_(make_fcontext(stack_bottom_ + kFiberStackBytes, kFiberStackBytes, &RunBodies)) {
  TUSKER_IF_TSAN(sanitizer_fiber_ = SanitizerContext::Acquire());
  // LeakSanitizer scans only the stacks of threads, so it would report what only a fiber points to.
  TUSKER_IF_ASAN(
      __lsan_register_root_region(stack_bottom_ + kFiberStackBytes - kSanitizedBytes, kSanitizedBytes));
}

Fiber::~Fiber() {
  body_ = nullptr;
  TUSKER_IF_TSAN(static_cast<SanitizerContext*>(sanitizer_fiber_)->Release());
  TUSKER_IF_ASAN(
      __lsan_unregister_root_region(stack_bottom_ + kFiberStackBytes - kSanitizedBytes, kSanitizedBytes));
  TUSKER_IF_ASAN(
      __asan_unpoison_memory_region(stack_bottom_ + kFiberStackBytes - kSanitizedBytes, kSanitizedBytes));
  UnmapStack(stack_bottom_);
}

Fiber* Fiber::GetCurrent() { return current_fiber; }

void Fiber::RunBodies(transfer_t transfer) noexcept {
  auto& fiber = *static_cast<Fiber*>(transfer.data);
  fiber.caller_context_ = transfer.fctx;
  TUSKER_IF_ASAN(
      __sanitizer_finish_switch_fiber(nullptr, &fiber.caller_stack_bottom_, &fiber.caller_stack_bytes_));
  while (true) {
    fiber.body_();
    {
      // The captures are destroyed on the fiber, because their destructors may park.
      Task finished_body = std::move(fiber.body_);
      fiber.body_ = [] {};
    }
    fiber.body_ = nullptr;
    fiber.Park();
  }
}

void Fiber::Start(Task body) {
  body_ = std::move(body);
  used_slice_count_ = 0;
  calls_per_clock_read_ = kCallsPerClockRead;
  Resume();
}

void Fiber::SwapExceptionState() {
  std::swap(exception_state_, *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals()));
}

void Fiber::Resume() {
  Fiber* const caller = std::exchange(current_fiber, this);
  slice_start_ns_ = 0;
  calls_until_clock_read = calls_per_clock_read_;
  SwapExceptionState();
  TUSKER_IF_ASAN(void* fake_stack;
                 __sanitizer_start_switch_fiber(&fake_stack, stack_bottom_, kFiberStackBytes));
  TUSKER_IF_TSAN(void* sanitizer_caller = __tsan_get_current_fiber();
                 __tsan_switch_to_fiber(static_cast<SanitizerContext*>(sanitizer_fiber_)->GetHandle(), 0));
  const transfer_t transfer = jump_fcontext(context_, this);
  TUSKER_IF_TSAN(__tsan_switch_to_fiber(sanitizer_caller, 0));
  TUSKER_IF_ASAN(__sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr));
  context_ = transfer.fctx;
  SwapExceptionState();
  current_fiber = caller;
  if (body_ == nullptr) {
    TrimStack();
    owner_->Release(*this);
  }
}

void Fiber::PostResume() {
  loop_->Post([this] { Resume(); });
}

void Fiber::Park() {
  const WaitEventScope wait_event(WaitEvent::kOther);
  TUSKER_IF_ASAN(void* fake_stack;
                 __sanitizer_start_switch_fiber(&fake_stack, caller_stack_bottom_, caller_stack_bytes_));
  caller_context_ = jump_fcontext(caller_context_, nullptr).fctx;
  TUSKER_IF_ASAN(__sanitizer_finish_switch_fiber(fake_stack, &caller_stack_bottom_, &caller_stack_bytes_));
}

void Fiber::TrimStack() {
  char* const retained_bottom = stack_bottom_ + kFiberStackBytes - kRetainedStackBytes;
  if (lowest_frame_ >= retained_bottom) return;
  madvise(stack_bottom_, retained_bottom - stack_bottom_, MADV_DONTNEED);
  lowest_frame_ = retained_bottom;
}

size_t Fiber::ReleaseUnusedStack() {
  // For the frames of this function and of madvise.
  constexpr size_t kMarginBytes = 2 * kKiB;
  constexpr size_t kPageBytes = 4 * kKiB;
  const auto* frame = static_cast<const char*>(__builtin_frame_address(0));
  const size_t unused_bytes = (frame - stack_bottom_ - kMarginBytes) / kPageBytes * kPageBytes;
  madvise(stack_bottom_, unused_bytes, MADV_DONTNEED);
  return kFiberStackBytes - unused_bytes;
}

size_t Fiber::MeasureFreeStackBytes() {
  const auto* frame = static_cast<const char*>(__builtin_frame_address(0));
  lowest_frame_ = std::min(lowest_frame_, frame);
  return frame - stack_bottom_;
}

bool Fiber::YieldIfTimeSliceIsOver() {
  const WaitEventScope wait_event(WaitEvent::kWorkerQueue);
  const int64_t now_ns = loop_->GetClock().GetMonotonicNs();
  const int64_t elapsed_ns = slice_start_ns_ == 0 ? 0 : now_ns - slice_start_ns_;
  if (slice_start_ns_ == 0) {
    slice_start_ns_ = now_ns;
  } else if (elapsed_ns > kSlowSliceNs) {
    calls_per_clock_read_ = 1;
  } else if (elapsed_ns <= kTimeSliceNs) {
    calls_per_clock_read_ = std::min(2 * calls_per_clock_read_, kCallsPerClockRead);
  }
  calls_until_clock_read = calls_per_clock_read_;
  if (elapsed_ns <= kTimeSliceNs) return false;
  const bool is_long = used_slice_count_ >= kShortBodySliceCount;
  if (!is_long) {
    ++used_slice_count_;
    PostResume();
  } else {
    loop_->PostTimeSlice([this] { Resume(); });
  }
  Park();
  return is_long;
}

void Fiber::MoveTo(EventLoop& target) {
  // A task of the old loop hands the fiber over, because the target must not resume it before it has parked.
  loop_->Defer([this, &target] {
    owner_->Remove(*this);
    target.Post([this, &target] {
      loop_ = &target;
      owner_ = target.fibers_.get();
      owner_->Add(*this);
      Resume();
    });
  });
  Park();
}

FiberSet::~FiberSet() {
  for (Fiber* fiber : fibers_) delete fiber;
}

Fiber& FiberSet::Acquire(EventLoop& loop) {
  if (cached_fibers_.empty()) return **fibers_.insert(new Fiber(loop, *this)).first;
  Fiber& fiber = *cached_fibers_.back();
  cached_fibers_.pop_back();
  return fiber;
}

void FiberSet::Release(Fiber& fiber) {
  if (cached_fibers_.size() < kMaxCachedFiberCount) {
    cached_fibers_.push_back(&fiber);
  } else {
    Destroy(fiber);
  }
}

void FiberSet::ReleaseCached() {
  for (Fiber* fiber : std::exchange(cached_fibers_, {})) Destroy(*fiber);
}

void FiberSet::Destroy(Fiber& fiber) {
  fibers_.erase(&fiber);
  delete &fiber;
}

void*& GetFiberLocalPointer() {
  constinit thread_local void* thread_pointer = nullptr;
  return current_fiber != nullptr ? current_fiber->GetLocalPointer() : thread_pointer;
}

int64_t GetMonotonicNs() {
  EventLoop* loop = current_fiber != nullptr ? &current_fiber->GetLoop() : EventLoop::GetCurrent();
  return (loop != nullptr ? loop->GetClock() : GetSystemClock()).GetMonotonicNs();
}

void SleepFor(int64_t duration_ns) {
  Fiber* const fiber = current_fiber;
  if (fiber == nullptr) {
    TUSKER_CHECK(EventLoop::GetCurrent() == nullptr);
    std::this_thread::sleep_for(std::chrono::nanoseconds(duration_ns));
    return;
  }
  fiber->GetLoop().RunAfter(duration_ns, [fiber] { fiber->Resume(); });
  fiber->Park();
}

void Yield() {
  const WaitEventScope wait_event(WaitEvent::kWorkerQueue);
  Fiber* const fiber = current_fiber;
  if (fiber == nullptr) {
    std::this_thread::yield();
    return;
  }
  fiber->PostResume();
  fiber->Park();
}

void YieldIfNeeded() {
  if (--calls_until_clock_read > 0) return;
  calls_until_clock_read = kCallsPerClockRead;
  Fiber* const fiber = current_fiber;
  if (fiber == nullptr || !fiber->YieldIfTimeSliceIsOver()) return;
  if (const auto hook = fiber->GetLoop().GetLongComputationHook()) hook();
}

void MoveFiberTo(EventLoop& target) { current_fiber->MoveTo(target); }

void CheckStackDepth() {
  if (current_fiber != nullptr && current_fiber->MeasureFreeStackBytes() < kMinFreeStackBytes) {
    ThrowError(sqlstate::kStatementTooComplex, "stack depth limit of {} MiB exceeded",
               kFiberStackBytes / kMiB);
  }
}

InterruptionScope::InterruptionScope(const void* source, void (*check)(const void*))
    : source_(source), check_(check) {
  if (current_fiber != nullptr) outer_ = std::exchange(current_fiber->interruption_scope, this);
}

InterruptionScope::~InterruptionScope() {
  if (current_fiber != nullptr) current_fiber->interruption_scope = outer_;
}

bool InterruptionScope::IsInterruptible() {
  const Fiber* fiber = Fiber::GetCurrent();
  return fiber != nullptr && fiber->interruption_scope != nullptr &&
         fiber->interruption_scope->source_ != nullptr;
}

void InterruptionScope::CheckInterruption() {
  const InterruptionScope* scope = current_fiber != nullptr ? current_fiber->interruption_scope : nullptr;
  if (scope != nullptr && scope->source_ != nullptr) scope->check_(scope->source_);
}

}  // namespace tusker::io
