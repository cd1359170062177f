#include "io/system_loop.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <cerrno>

#include "common/check.h"
#include "common/units.h"
#include "io/disk_ring.h"
#include "io/fiber.h"

namespace tusker::io {
namespace {

constexpr int kMaxEventCount = 256;
// One round of polling takes about a microsecond, and an interrupt up to a few dozen.
constexpr int64_t kMaxPollRoundNs = 2 * kMicrosecond;
constexpr int64_t kMinPreemptionNs = 200 * kMicrosecond;
constexpr int64_t kMaxGateDelayNs = 30 * kSecond;
constexpr int64_t kMaxLowPriorityNs = 1 * kMillisecond;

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
  while (!timers_.empty() || !local_tasks_.empty() || !deferred_tasks_.empty() || !remote_tasks_.empty() ||
         !time_slices_.empty()) {
    std::exchange(time_slices_, {});
    std::exchange(timers_, {});
    std::exchange(local_tasks_, {});
    std::exchange(deferred_tasks_, {});
    std::exchange(remote_tasks_, {});
  }
  disk_ring_.reset();
  if (low_priority_epoll_descriptor_ >= 0) close(low_priority_epoll_descriptor_);
  close(wake_descriptor_);
  close(epoll_descriptor_);
}

void SystemLoop::Run() {
  SetCurrent(this);
  monitored_thread_.emplace();
  for (is_stopped_ = false; !is_stopped_;) {
    monitored_thread_->MarkAwake();
    // Polling is enabled where latency matters and CPU time is to spare, which the monitor requires too.
    if (poll_policy_.IsEnabled()) monitored_thread_->CountIteration();
    Poll();
    RunTimers();
    RunPostedTasks();
    RunDeferredTasks();
    RunTimeSlice();
    if (iteration_hook_) iteration_hook_(HasReadyTasks() || !time_slices_.empty());
    stall_log_.FinishIteration();
  }
  monitored_thread_.reset();
  SetCurrent(nullptr);
}

void SystemLoop::Stop() {
  Post([this] { is_stopped_ = true; });
}

void SystemLoop::Post(Task task) {
  if (GetCurrent() == this) {
    const NonReentrantScope scope;  // Waking a fiber from the queue's own allocation would post to it again.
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
  if (static_cast<size_t>(descriptor) >= registrations_.size()) registrations_.resize(descriptor + 1);
  const bool is_new = std::exchange(registrations_[descriptor].watcher, watcher) == nullptr;
  ControlEpoll(is_new ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, descriptor, epoll_events);
}

void SystemLoop::SetLowPriority(int descriptor, uint32_t epoll_events, bool is_low_priority) {
  if (registrations_[descriptor].is_low_priority == is_low_priority) return;
  if (low_priority_epoll_descriptor_ < 0) {
    low_priority_epoll_descriptor_ = epoll_create1(EPOLL_CLOEXEC);
    if (low_priority_epoll_descriptor_ < 0) return;  // Out of descriptors.
    epoll_event event{.events = EPOLLIN, .data = {.fd = low_priority_epoll_descriptor_}};
    TUSKER_CHECK(epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, low_priority_epoll_descriptor_, &event) == 0);
  }
  ControlEpoll(EPOLL_CTL_DEL, descriptor, 0);
  registrations_[descriptor].is_low_priority = is_low_priority;
  ControlEpoll(EPOLL_CTL_ADD, descriptor, epoll_events);
}

void SystemLoop::ControlEpoll(int operation, int descriptor, uint32_t epoll_events) {
  epoll_event event{.events = epoll_events, .data = {.fd = descriptor}};
  const int result = epoll_ctl(
      registrations_[descriptor].is_low_priority ? low_priority_epoll_descriptor_ : epoll_descriptor_,
      operation, descriptor, &event);
  // A library that owns a descriptor may have closed it before Unwatch.
  TUSKER_CHECK(result == 0 || operation == EPOLL_CTL_DEL);
}

void SystemLoop::Unwatch(int descriptor) {
  if (static_cast<size_t>(descriptor) >= registrations_.size() ||
      registrations_[descriptor].watcher == nullptr)
    return;
  ControlEpoll(EPOLL_CTL_DEL, descriptor, 0);
  registrations_[descriptor] = {};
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
         (!time_slices_.empty() && !is_time_slice_delayed_) ||
         has_remote_tasks_.load(std::memory_order_relaxed);
}

int SystemLoop::WaitForWork(epoll_event* events) {
  const int64_t timer_deadline_ns = timers_.empty() ? INT64_MAX : timers_.begin()->first.deadline_ns;
  if (!poll_policy_.IsEnabled() && high_priority_since_ns_ == 0) return SleepUntil(timer_deadline_ns, events);
  // If work is ready at once, no idle period starts.
  int event_count = WaitForEvents(epoll_descriptor_, events, 0);
  if (event_count != 0) return event_count;
  high_priority_since_ns_ = 0;
  const int64_t start_ns = GetClock().GetMonotonicNs();
  if (const int64_t duration_ns = poll_policy_.GetPollDurationNs(start_ns); duration_ns > 0) {
    event_count = PollUntil(std::min(timer_deadline_ns, start_ns + duration_ns), events);
  }
  if (event_count == 0 && !HasReadyTasks()) event_count = SleepUntil(timer_deadline_ns, events);
  poll_policy_.RecordIdlePeriod(GetClock().GetMonotonicNs() - start_ns);
  return event_count;
}

int SystemLoop::PollUntil(int64_t deadline_ns, epoll_event* events) {
  int event_count = 0;
  for (int64_t now_ns = GetClock().GetMonotonicNs();
       now_ns < deadline_ns && event_count == 0 && !HasReadyTasks();) {
    // The thread that will produce the work may be waiting for this CPU.
    sched_yield();
    event_count = WaitForEvents(epoll_descriptor_, events, 0);
    const int64_t previous_ns = std::exchange(now_ns, GetClock().GetMonotonicNs());
    polling_ns_ += std::min(now_ns - previous_ns, kMaxPollRoundNs);
    if (now_ns - previous_ns >= kMinPreemptionNs) poll_policy_.RecordPreemption(now_ns, now_ns - previous_ns);
  }
  return event_count;
}

int SystemLoop::SleepUntil(int64_t deadline_ns, epoll_event* events) {
  int64_t timeout_ns =
      deadline_ns == INT64_MAX ? -1 : std::max<int64_t>(0, deadline_ns - GetClock().GetMonotonicNs());
  {
    const std::lock_guard lock(remote_lock_);
    if (!remote_tasks_.empty()) timeout_ns = 0;
    is_sleeping_ = timeout_ns != 0;
  }
  monitored_thread_->MarkAsleep();
  const int event_count = WaitForEvents(epoll_descriptor_, events, timeout_ns);
  monitored_thread_->MarkAwake();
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
  bool has_low_priority_events = false;
  for (int index = 0; index < event_count; ++index) {
    undispatched_events_ = {events + index + 1, events + event_count};
    const int descriptor = events[index].data.fd;
    if (descriptor == low_priority_epoll_descriptor_) {
      has_low_priority_events = true;
    } else if (descriptor != wake_descriptor_) {
      registrations_[descriptor].watcher->OnReady(events[index].events);
    }
  }
  undispatched_events_ = {};
  // With thousands of ready sockets, epoll would report the ring only after all of them, at each step of a
  // disk job.
  if (event_count == kMaxEventCount && disk_ring_ != nullptr) disk_ring_->PollCompletions();
  if (has_low_priority_events) {
    // Last in this iteration, after the flushes that its tasks defer.
    Post([this] { Defer([this] { DispatchLowPriorityEvents(); }); });
  } else if (event_count < kMaxEventCount) {
    high_priority_since_ns_ = 0;
  }
}

void SystemLoop::DispatchLowPriorityEvents() {
  int64_t now_ns = GetClock().GetMonotonicNs();
  const int64_t deadline_ns =
      high_priority_since_ns_ == 0
          ? now_ns
          : now_ns + std::min((now_ns - high_priority_since_ns_) / 2, kMaxLowPriorityNs);
  // epoll moves a descriptor that stays ready to the end of its list, so the descriptors take turns.
  epoll_event event;
  while (epoll_wait(low_priority_epoll_descriptor_, &event, 1, 0) == 1) {
    registrations_[event.data.fd].watcher->OnReady(event.events);
    now_ns = GetClock().GetMonotonicNs();
    if (now_ns >= deadline_ns) break;
  }
  high_priority_since_ns_ = now_ns;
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

void SystemLoop::RunTimeSlice() {
  if (time_slices_.empty() || is_time_slice_delayed_) return;
  Task task = std::move(time_slices_.front());
  time_slices_.pop_front();
  task();
  RunDeferredTasks();
  const int64_t delay_ns = time_slice_gate_ && !time_slice_gate_() ? kMaxGateDelayNs : time_slice_delay_ns_;
  if (delay_ns == 0) return;
  is_time_slice_delayed_ = true;
  time_slice_timer_ = RunAfter(delay_ns, [this] { is_time_slice_delayed_ = false; });
}

void SystemLoop::ResumeTimeSlices() {
  CancelTimer(time_slice_timer_);
  is_time_slice_delayed_ = false;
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
