#include "io/sync.h"

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <exception>

#include "common/check.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/fiber_set.h"

namespace tusker::io {

struct ConditionVariable::Waiter {
  // Whoever sets `is_claimed` first, a notifier or the timeout, unlinks and wakes the waiter.
  bool TryClaim() { return !is_claimed.exchange(true); }

  Fiber* fiber = nullptr;
  std::condition_variable* thread_condition = nullptr;  // Set instead of `fiber` outside a fiber.
  Waiter* previous = nullptr;
  Waiter* next = nullptr;
  std::atomic<bool> is_claimed{false};
};

void ConditionVariable::Unlink(Waiter& waiter) {
  (waiter.previous != nullptr ? waiter.previous->next : head_) = waiter.next;
  (waiter.next != nullptr ? waiter.next->previous : tail_) = waiter.previous;
}

bool ConditionVariable::WaitAndUnlock(void (*unlock)(void*), void* lock, int64_t deadline_ns) {
  Waiter waiter{.fiber = Fiber::GetCurrent()};
  std::unique_lock list_lock(mutex_);
  waiter.previous = tail_;
  (tail_ != nullptr ? tail_->next : head_) = &waiter;
  tail_ = &waiter;
  unlock(lock);

  if (waiter.fiber == nullptr) {
    TUSKER_CHECK(EventLoop::GetCurrent() == nullptr);  // A task tried to wait.
    std::condition_variable condition;
    waiter.thread_condition = &condition;
    while (!waiter.is_claimed) {
      const int64_t remaining_ns = deadline_ns - GetMonotonicNs();
      if (remaining_ns <= 0) {
        Unlink(waiter);
        return false;
      }
      condition.wait_for(list_lock, std::chrono::nanoseconds(std::min(remaining_ns, 3600 * kSecond)));
    }
    return true;
  }

  list_lock.unlock();
  if (deadline_ns == kNoDeadline) {
    waiter.fiber->Park();
    return true;
  }
  bool is_notified = true;
  EventLoop& loop = waiter.fiber->GetLoop();
  const TimerId timer = loop.RunAt(deadline_ns, [&] {
    if (!waiter.TryClaim()) return;
    {
      const std::lock_guard timeout_lock(mutex_);
      Unlink(waiter);
    }
    is_notified = false;
    waiter.fiber->Resume();
  });
  waiter.fiber->Park();
  loop.CancelTimer(timer);
  return is_notified;
}

void ConditionVariable::Notify(size_t max_waiter_count) {
  Waiter* first_claimed = nullptr;
  Waiter** last_link = &first_claimed;
  {
    const std::lock_guard lock(mutex_);
    for (Waiter* next = head_; next != nullptr && max_waiter_count > 0;) {
      Waiter& waiter = *std::exchange(next, next->next);
      if (!waiter.TryClaim()) continue;
      --max_waiter_count;
      Unlink(waiter);
      if (waiter.fiber == nullptr) {
        waiter.thread_condition->notify_one();
        continue;
      }
      waiter.next = nullptr;
      *std::exchange(last_link, &waiter.next) = &waiter;
    }
  }
  // A resumed fiber may destroy its Waiter and this object at once.
  while (first_claimed != nullptr) std::exchange(first_claimed, first_claimed->next)->fiber->PostResume();
}

void ConditionVariable::NotifyOne() { Notify(1); }
void ConditionVariable::NotifyAll() { Notify(std::numeric_limits<size_t>::max()); }

void Event::Set() {
  const std::lock_guard lock(mutex_);
  is_set_ = true;
  condition_.NotifyAll();
}

bool Event::IsSet() const {
  const std::lock_guard lock(mutex_);
  return is_set_;
}

bool Event::WaitUntil(int64_t deadline_ns) {
  std::unique_lock lock(mutex_);
  while (!is_set_ && condition_.WaitUntil(lock, deadline_ns)) {
  }
  return is_set_;
}

void FiberMutex::lock() {
  std::unique_lock lock(mutex_);
  condition_.Wait(lock, [&] { return !is_locked_; });
  is_locked_ = true;
}

bool FiberMutex::try_lock() {
  const std::lock_guard lock(mutex_);
  return !std::exchange(is_locked_, true);
}

void FiberMutex::unlock() {
  const std::lock_guard lock(mutex_);
  is_locked_ = false;
  condition_.NotifyOne();
}

FiberGroup::~FiberGroup() { TUSKER_CHECK(running_count_ == 0); }

void FiberGroup::Spawn(EventLoop& loop, Task body) {
  {
    const std::lock_guard lock(mutex_);
    ++running_count_;
  }
  loop.SpawnFiber([this, body = std::move(body)]() mutable {
    body();
    body = nullptr;
    const std::lock_guard lock(mutex_);
    if (--running_count_ == 0) condition_.NotifyAll();
  });
}

void FiberGroup::Join() {
  std::unique_lock lock(mutex_);
  condition_.Wait(lock, [&] { return running_count_ == 0; });
}

void RunOnFiber(EventLoop& loop, Task body) {
  std::exception_ptr exception;
  FiberGroup group;
  group.Spawn(loop, [&] {
    try {
      body();
    } catch (...) {
      exception = std::current_exception();
    }
  });
  group.Join();
  if (exception) std::rethrow_exception(exception);
}

}  // namespace tusker::io
