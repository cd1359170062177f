#include "io/system_loop.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <cerrno>

#include "common/check.h"
#include "common/units.h"
#include "io/disk_ring.h"

namespace tusker::io {
namespace {

constexpr int kMaxEventCount = 256;

// A negative `timeout_ns` waits without limit.
int WaitForEvents(int epoll_descriptor, epoll_event* events, int64_t timeout_ns) {
  if (timeout_ns <= 0) return epoll_wait(epoll_descriptor, events, kMaxEventCount, timeout_ns < 0 ? -1 : 0);
  const timespec timeout{timeout_ns / kSecond, timeout_ns % kSecond};
  const int event_count = epoll_pwait2(epoll_descriptor, events, kMaxEventCount, &timeout, nullptr);
  if (event_count >= 0 || errno == EINTR) return event_count;
  // Kernels before 5.11 and some container profiles have only millisecond timeouts.
  const int64_t timeout_ms = (std::min(timeout_ns, 3600 * kSecond) + kMillisecond - 1) / kMillisecond;
  return epoll_wait(epoll_descriptor, events, kMaxEventCount, static_cast<int>(timeout_ms));
}

}  // namespace

SystemLoop::SystemLoop()
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      wake_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  TUSKER_CHECK(epoll_descriptor_ >= 0 && wake_descriptor_ >= 0);
  // Edge-triggered, so that the counter never has to be read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = wake_descriptor_}};
  TUSKER_CHECK(epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, wake_descriptor_, &event) == 0);
}

SystemLoop::~SystemLoop() {
  while (waking_thread_count_.load() > 0) std::this_thread::yield();
  // The destructor of a task that never ran may use the loop.
  while (!timers_.empty() || !local_tasks_.empty() || !deferred_tasks_.empty() || !remote_tasks_.empty()) {
    std::exchange(timers_, {});
    std::exchange(local_tasks_, {});
    std::exchange(deferred_tasks_, {});
    std::exchange(remote_tasks_, {});
  }
  disk_ring_.reset();
  close(wake_descriptor_);
  close(epoll_descriptor_);
}

void SystemLoop::Run() {
  SetCurrent(this);
  for (is_stopped_ = false; !is_stopped_;) {
    Poll();
    RunTimers();
    RunPostedTasks();
    RunDeferredTasks();
    if (iteration_hook_) iteration_hook_(HasReadyTasks());
    stall_log_.FinishIteration();
  }
  SetCurrent(nullptr);
}

void SystemLoop::Stop() {
  Post([this] { is_stopped_ = true; });
}

void SystemLoop::Post(Task task) {
  if (GetCurrent() == this) {
    local_tasks_.push_back(std::move(task));
    return;
  }
  {
    const std::lock_guard lock(remote_lock_);
    remote_tasks_.push_back(std::move(task));
    has_remote_tasks_.store(true, std::memory_order_relaxed);
    if (!std::exchange(is_sleeping_, false)) return;
    ++waking_thread_count_;
  }
  eventfd_write(wake_descriptor_, 1);
  --waking_thread_count_;
}

TimerId SystemLoop::RunAt(int64_t deadline_ns, Task task) {
  const TimerId timer{deadline_ns, ++last_timer_sequence_};
  timers_.emplace(timer, std::move(task));
  return timer;
}

void SystemLoop::CancelTimer(TimerId timer) {
  const auto entry = timers_.find(timer);
  if (entry == timers_.end()) return;
  // Destroyed after the erase, because its captures may cancel other timers.
  const Task task = std::move(entry->second);
  timers_.erase(entry);
}

void SystemLoop::Watch(int descriptor, uint32_t epoll_events, Watcher* watcher) {
  if (static_cast<size_t>(descriptor) >= watchers_.size()) watchers_.resize(descriptor + 1);
  const int operation =
      std::exchange(watchers_[descriptor], watcher) == nullptr ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  epoll_event event{.events = epoll_events, .data = {.fd = descriptor}};
  TUSKER_CHECK(epoll_ctl(epoll_descriptor_, operation, descriptor, &event) == 0);
}

void SystemLoop::Unwatch(int descriptor) {
  if (static_cast<size_t>(descriptor) >= watchers_.size() || watchers_[descriptor] == nullptr) return;
  watchers_[descriptor] = nullptr;
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, descriptor, nullptr);
  // The number may be reused before the events that were already fetched are dispatched.
  for (epoll_event& event : undispatched_events_) {
    if (event.data.fd == descriptor) event.data.fd = wake_descriptor_;
  }
}

DiskRing* SystemLoop::GetDiskRing() {
  if (!std::exchange(is_disk_ring_probed_, true)) disk_ring_ = DiskRing::Create(*this);
  return disk_ring_.get();
}

bool SystemLoop::HasReadyTasks() const {
  return !local_tasks_.empty() || !deferred_tasks_.empty() ||
         has_remote_tasks_.load(std::memory_order_relaxed);
}

int SystemLoop::WaitForWork(epoll_event* events) {
  const int64_t timer_deadline_ns = timers_.empty() ? INT64_MAX : timers_.begin()->first.deadline_ns;
  if (spin_ns_ > 0) {
    const int64_t spin_deadline_ns = std::min(timer_deadline_ns, GetClock().GetMonotonicNs() + spin_ns_);
    do {
      const int event_count = WaitForEvents(epoll_descriptor_, events, 0);
      if (event_count != 0 || HasReadyTasks()) return event_count;
    } while (GetClock().GetMonotonicNs() < spin_deadline_ns);
  }
  int64_t timeout_ns =
      timers_.empty() ? -1 : std::max<int64_t>(0, timer_deadline_ns - GetClock().GetMonotonicNs());
  {
    const std::lock_guard lock(remote_lock_);
    if (!remote_tasks_.empty()) timeout_ns = 0;
    is_sleeping_ = timeout_ns != 0;
  }
  const int event_count = WaitForEvents(epoll_descriptor_, events, timeout_ns);
  const std::lock_guard lock(remote_lock_);
  is_sleeping_ = false;
  return event_count;
}

void SystemLoop::Poll() {
  epoll_event events[kMaxEventCount];
  int event_count;
  if (HasReadyTasks()) {
    event_count = WaitForEvents(epoll_descriptor_, events, 0);
  } else {
    is_idle_.store(true, std::memory_order_relaxed);
    event_count = WaitForWork(events);
    is_idle_.store(false, std::memory_order_relaxed);
  }
  stall_log_.StartIteration();
  for (int index = 0; index < event_count; ++index) {
    undispatched_events_ = {events + index + 1, events + event_count};
    if (events[index].data.fd != wake_descriptor_)
      watchers_[events[index].data.fd]->OnReady(events[index].events);
  }
  undispatched_events_ = {};
}

void SystemLoop::RunTimers() {
  if (timers_.empty()) return;
  const int64_t now_ns = GetClock().GetMonotonicNs();
  // The sequence bound keeps a timer that rearms itself in the past from starving the loop.
  const uint64_t last_sequence = last_timer_sequence_;
  while (!timers_.empty() && timers_.begin()->first.deadline_ns <= now_ns &&
         timers_.begin()->first.sequence <= last_sequence) {
    Task task = std::move(timers_.begin()->second);
    timers_.erase(timers_.begin());
    task();
  }
}

void SystemLoop::RunPostedTasks() {
  if (has_remote_tasks_.load(std::memory_order_relaxed)) {
    {
      const std::lock_guard lock(remote_lock_);
      running_tasks_.swap(remote_tasks_);
      has_remote_tasks_.store(false, std::memory_order_relaxed);
    }
    RunBatch();
  }
  running_tasks_.swap(local_tasks_);
  RunBatch();
}

void SystemLoop::RunDeferredTasks() {
  while (!deferred_tasks_.empty()) {
    running_tasks_.swap(deferred_tasks_);
    RunBatch();
  }
}

void SystemLoop::RunBatch() {
  for (Task& task : running_tasks_) std::exchange(task, nullptr)();
  running_tasks_.clear();
  constexpr size_t kMaxRetainedTaskCount = 2048;
  if (running_tasks_.capacity() > kMaxRetainedTaskCount) running_tasks_.shrink_to_fit();
}

void PreallocateDescriptorTable() {
  constexpr long kMaxDescriptorCount = 32768;
  const long last_descriptor = std::min(sysconf(_SC_OPEN_MAX), kMaxDescriptorCount) - 1;
  const int descriptor = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(last_descriptor));
  if (descriptor >= 0) close(descriptor);
}

LoopThread::LoopThread(const std::string& thread_name)
    : thread_([this, name = thread_name.substr(0, 15)] {
        pthread_setname_np(pthread_self(), name.c_str());
        loop_.Run();
      }) {}

LoopThread::~LoopThread() {
  loop_.Stop();
  thread_.join();
}

}  // namespace tusker::io
