#include "io/event_loop.h"

#include "io/fiber_set.h"

namespace tusker::io {
namespace {

constinit thread_local EventLoop* current_loop = nullptr;

}  // namespace

EventLoop::EventLoop() : fibers_(std::make_unique<FiberSet>()) {}
EventLoop::~EventLoop() = default;

EventLoop* EventLoop::GetCurrent() { return current_loop; }
void EventLoop::SetCurrent(EventLoop* loop) { current_loop = loop; }

void EventLoop::StartFiber(Task body) { fibers_->Acquire(*this).Start(std::move(body)); }

void EventLoop::SpawnFiber(Task body) {
  Post([this, body = std::move(body)]() mutable { StartFiber(std::move(body)); });
}

size_t EventLoop::GetFiberCount() const { return fibers_->GetActiveCount(); }
void EventLoop::ReleaseCachedStacks() { fibers_->ReleaseCached(); }

}  // namespace tusker::io
