#include "storage/scheduling/fiber_scope.h"

#include <algorithm>
#include <mutex>

#include "common/units.h"
#include "io/fiber.h"

namespace tusker::storage {
namespace {

constexpr int64_t kMinTimeSliceNs = 30 * kMicrosecond;
constexpr int64_t kMaxTimeSliceNs = 250 * kMicrosecond;
constexpr int64_t kMaxIdleIterationNs = 4 * kMicrosecond;
// Also ends a time slice on a simulated clock, which stands still while a fiber runs.
constexpr int kMaxStepsPerTimeSlice = 16;

}  // namespace

void FiberScope::Start(io::Task body) {
  ++fiber_count_;
  loop_.StartFiber([this, body = std::move(body)]() mutable {
    body();
    body = nullptr;  // Its captures must be destroyed before Join returns.
    FinishFiber();
  });
}

void FiberScope::StartDeferred(io::Task body) {
  ++fiber_count_;
  loop_.Defer([this, body = std::move(body)]() mutable {
    Start(std::move(body));
    FinishFiber();
  });
}

void FiberScope::YieldToForeground() {
  if (--remaining_step_count_ > 0 && GetNowNs() < time_slice_end_ns_) return;
  const std::lock_guard lock(time_slice_mutex_);
  const int64_t start_ns = GetNowNs();
  int64_t now_ns = start_ns;
  // An iteration with foreground work sends its replies and submits its writes only at its end.
  for (bool was_busy = true; was_busy && now_ns - start_ns < kMaxTimeSliceNs;) {
    io::Yield();
    const int64_t previous_ns = std::exchange(now_ns, GetNowNs());
    was_busy = now_ns - previous_ns > kMaxIdleIterationNs;
  }
  // A slice as long as the foreground's lets checkpoints keep up with a bulk load.
  time_slice_end_ns_ = now_ns + std::clamp(now_ns - start_ns, kMinTimeSliceNs, kMaxTimeSliceNs);
  remaining_step_count_ = kMaxStepsPerTimeSlice;
}

bool FiberScope::Sleep(int64_t duration_ns) {
  if (!is_stopping_) stop_requested_.WaitUntil(GetNowNs() + duration_ns);
  return !is_stopping_;
}

void FiberScope::RequestStop() {
  is_stopping_ = true;
  stop_requested_.NotifyAll();
}

void FiberScope::Join() {
  while (fiber_count_ > 0) all_finished_.Wait();
}

void FiberScope::FinishFiber() {
  if (--fiber_count_ == 0) all_finished_.NotifyAll();
}

}  // namespace tusker::storage
