#include "storage/scheduling/fiber_scope.h"

namespace tusker::storage {

io::Task FiberScope::TrackFiber(io::Task body) {
  {
    const std::lock_guard lock(mutex_);
    ++fiber_count_;
  }
  return [this, body = std::move(body)]() mutable {
    body();
    body = nullptr;  // Its captures must be destroyed before Join returns.
    const std::lock_guard lock(mutex_);
    if (--fiber_count_ == 0) all_finished_.NotifyAll();
  };
}

void FiberScope::Start(io::Task body) {
  io::EventLoop::GetCurrent()->StartFiber(TrackFiber(std::move(body)));
}

void FiberScope::StartDeferred(io::Task body) {
  io::EventLoop& loop = *io::EventLoop::GetCurrent();
  loop.Defer([&loop, body = TrackFiber(std::move(body))]() mutable { loop.StartFiber(std::move(body)); });
}

void FiberScope::StartOn(io::EventLoop& loop, io::Task body) { loop.SpawnFiber(TrackFiber(std::move(body))); }

bool FiberScope::Sleep(int64_t duration_ns) {
  std::unique_lock lock(mutex_);
  if (!is_stopping_) stop_requested_.WaitUntil(lock, GetNowNs() + duration_ns);
  return !is_stopping_;
}

void FiberScope::RequestStop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  stop_requested_.NotifyAll();
}

void FiberScope::Join() {
  std::unique_lock lock(mutex_);
  all_finished_.Wait(lock, [&] { return fiber_count_ == 0; });
}

}  // namespace tusker::storage
