// Simulated time, and the processes that run in it on one thread.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "io/sync.h"
#include "tests/simulation/generator.h"

namespace tusker::simulation {

class Scheduler;

// The wake time and index of each process that has work, and is neither paused nor crashed.
using WakeQueue = absl::btree_set<std::pair<int64_t, size_t>>;

struct ProcessOptions {
  int64_t clock_drift_ppm = 0;
  // If nonzero, one in this many clock reads takes a time slice, so that YieldIfNeeded yields.
  size_t slow_clock_read_interval = 0;
};

// One process with one loop and its own clock.
class Process final : public io::EventLoop, public io::Clock {
 public:
  Process(Scheduler& scheduler, std::string name, const ProcessOptions& options);

  io::Clock& GetClock() override { return *this; }
  void Post(io::Task task) override;
  void Defer(io::Task task) override;
  io::TimerId RunAt(int64_t deadline_ns, io::Task task) override;
  void CancelTimer(io::TimerId timer) override { timers_.erase(timer); }
  int64_t GetMonotonicNs() const override;
  int64_t GetWallTimeUs() const override;

  const std::string& GetName() const { return name_; }
  // The clock of a paused process keeps counting.
  void SetPaused(bool is_paused);
  bool IsPaused() const { return is_paused_; }
  bool HasCrashed() const { return has_crashed_; }
  // Real CPU time. See Scheduler::StartMeasuringCpu.
  int64_t GetCpuNs() const { return cpu_ns_; }
  void ShiftWallClock(int64_t shift_us) { wall_offset_us_ += shift_us; }

 private:
  friend class Scheduler;

  int64_t ConvertToLocalNs(int64_t global_ns) const;
  void SetWakeTime(int64_t wake_time_ns);
  int64_t ComputeWakeTime() const;
  void RunIteration();

  Scheduler& scheduler_;
  const size_t index_;
  const std::string name_;
  const ProcessOptions options_;
  const int64_t clock_offset_ns_;
  int64_t wall_offset_us_;
  std::vector<io::Task> posted_tasks_;
  std::vector<io::Task> deferred_tasks_;
  std::vector<io::Task> running_tasks_;
  std::map<io::TimerId, io::Task> timers_;
  uint64_t timer_count_ = 0;
  int64_t busy_until_ns_ = 0;
  int64_t wake_time_ns_ = io::kNoDeadline;
  int64_t cpu_ns_ = 0;
  bool is_paused_ = false;
  bool has_crashed_ = false;
};

// Call the Run methods and Crash from outside every process. It is never destroyed: see runner.h.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : generator_(seed) {}

  Generator& GetGenerator() { return generator_; }
  int64_t GetNowNs() const { return now_ns_; }

  Process& StartProcess(std::string name, const ProcessOptions& options = {});
  // The process never runs again. Nothing in it is unwound or destroyed.
  void Crash(Process& process);
  const std::vector<std::unique_ptr<Process>>& GetProcesses() const { return processes_; }
  // Costs two system calls for each iteration of a loop.
  void StartMeasuringCpu() { measures_cpu_ = true; }

  // Evaluates `is_done` after every iteration of any loop. Returns false after `timeout_ns`.
  bool RunUntil(absl::FunctionRef<bool()> is_done, int64_t timeout_ns);
  void RunFor(int64_t duration_ns);
  // Runs `body` on a fiber of `process` to its end, which must come within a simulated minute.
  void RunOnFiber(Process& process, absl::FunctionRef<void()> body);

 private:
  friend class Process;

  bool RunNextIteration(int64_t deadline_ns);

  Generator generator_;
  int64_t now_ns_ = 0;
  std::vector<std::unique_ptr<Process>> processes_;
  WakeQueue wake_queue_;
  bool measures_cpu_ = false;
};

}  // namespace tusker::simulation
