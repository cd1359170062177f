#pragma once

#include <absl/container/btree_map.h>
#include <sys/epoll.h>

#include <atomic>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "common/spin_lock.h"
#include "io/event_loop.h"
#include "io/poll_policy.h"
#include "io/preemption_monitor.h"
#include "io/stall_log.h"

namespace tusker::io {

class DiskRing;

// The event loop on epoll. With nothing to do and no timer, it sleeps without waking.
class SystemLoop final : public EventLoop {
 public:
  class Watcher {
   public:
    virtual void OnReady(uint32_t epoll_events) = 0;

   protected:
    ~Watcher() = default;
  };

  SystemLoop();
  ~SystemLoop() override;

  // Runs on the calling thread until Stop.
  void Run();
  // Thread-safe. Tasks that were posted earlier still run.
  void Stop();

  Clock& GetClock() override { return GetSystemClock(); }
  void Post(Task task) override;
  void Defer(Task task) override {
    const NonReentrantScope scope;
    deferred_tasks_.push_back(std::move(task));
  }
  void PostTimeSlice(Task task) override {
    const NonReentrantScope scope;
    time_slices_.push_back(std::move(task));
  }
  TimerId RunAt(int64_t deadline_ns, Task task) override;
  void CancelTimer(TimerId timer) override;

  // Loop thread only, or before Run. `hook` runs at the end of each iteration, and may sleep to limit CPU
  // use. Its argument is true if tasks or time slices are waiting.
  void SetIterationHook(std::function<void(bool has_ready_tasks)> hook) { iteration_hook_ = std::move(hook); }
  // Loop thread only, or before Run. Makes the loop poll before it sleeps, while its mean idle period is
  // shorter than `max_mean_idle_ns` (see PollPolicy). Zero, the default, disables polling.
  void SetPolling(int64_t max_mean_idle_ns) { poll_policy_.SetMaxMeanIdleNs(max_mean_idle_ns); }
  // Loop thread only. The pause after each time slice, during which the loop runs only its other work.
  void SetTimeSliceDelay(int64_t delay_ns) { time_slice_delay_ns_ = delay_ns; }
  // Loop thread only. `gate` is asked after each time slice. If it returns false, the next one waits for
  // ResumeTimeSlices, but at most 30 s.
  void SetTimeSliceGate(std::function<bool()> gate) { time_slice_gate_ = std::move(gate); }
  void ResumeTimeSlices();
  // Loop thread only. The long computations that wait for their next time slice.
  size_t GetWaitingTimeSliceCount() const { return time_slices_.size(); }
  // Loop thread only. The CPU time spent on polling since the last reset.
  int64_t GetPollingNs() const { return polling_ns_; }
  void ResetPollingNs() { polling_ns_ = 0; }
  // Thread-safe. True while the loop waits for work.
  bool IsIdle() const { return is_idle_.load(std::memory_order_relaxed); }

  // Loop thread only. Adds the descriptor to epoll or changes its events.
  void Watch(int descriptor, uint32_t epoll_events, Watcher* watcher);
  void Unwatch(int descriptor);
  // Loop thread only. The descriptor must be watched for `epoll_events`. Each iteration handles one ready
  // descriptor of low priority, and more only within half of the time that the rest of the iteration took.
  void SetLowPriority(int descriptor, uint32_t epoll_events, bool is_low_priority);

  // The loop's io_uring, created on first use. Null where the kernel refuses it.
  DiskRing* GetDiskRing();

 private:
  struct Registration {
    Watcher* watcher = nullptr;
    bool is_low_priority = false;
  };

  void Poll();
  int WaitForWork(epoll_event* events);
  int PollUntil(int64_t deadline_ns, epoll_event* events);
  int SleepUntil(int64_t deadline_ns, epoll_event* events);
  void DispatchLowPriorityEvents();
  void ControlEpoll(int operation, int descriptor, uint32_t epoll_events);
  void RunBatch();
  void RunTimers();
  void RunPostedTasks();
  void RunDeferredTasks();
  void RunTimeSlice();
  bool HasReadyTasks() const;

  const int epoll_descriptor_;
  const int wake_descriptor_;
  bool is_stopped_ = false;
  int low_priority_epoll_descriptor_ = -1;  // Nested in the other one. Created on first use.
  int64_t high_priority_since_ns_ = 0;      // The end of the last low-priority dispatch, or zero.
  PollPolicy poll_policy_;
  int64_t polling_ns_ = 0;
  std::vector<Registration> registrations_;  // Indexed by descriptor.
  std::span<epoll_event> undispatched_events_;
  std::vector<Task> local_tasks_;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> running_tasks_;
  std::list<Task> time_slices_;
  int64_t time_slice_delay_ns_ = 0;
  bool is_time_slice_delayed_ = false;
  TimerId time_slice_timer_;
  std::function<bool()> time_slice_gate_;
  absl::btree_map<TimerId, Task> timers_;
  uint64_t last_timer_sequence_ = 0;
  std::function<void(bool)> iteration_hook_;
  std::unique_ptr<DiskRing> disk_ring_;
  bool is_disk_ring_probed_ = false;
  StallLog stall_log_;
  std::optional<MonitoredThread> monitored_thread_;  // Set during Run.

  alignas(64) SpinLock remote_lock_;
  std::vector<Task> remote_tasks_;  // Guarded by remote_lock_.
  bool is_sleeping_ = false;        // Guarded by remote_lock_.
  std::atomic<bool> has_remote_tasks_{false};
  std::atomic<bool> is_idle_{false};
  std::atomic<int> waking_thread_count_{0};
};

// Grows the kernel's table of this process's descriptors to the limit of open files. Otherwise each doubling
// of the table blocks a process with several threads for about 30 ms, inside the call that opens a
// descriptor.
void PreallocateDescriptorTable();

// A SystemLoop on a thread of its own, which the destructor stops and joins.
class LoopThread {
 public:
  explicit LoopThread(const std::string& thread_name);
  ~LoopThread();

  SystemLoop& GetLoop() { return loop_; }

 private:
  SystemLoop loop_;
  std::thread thread_;
};

}  // namespace tusker::io
