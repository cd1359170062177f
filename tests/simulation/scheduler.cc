#include "tests/simulation/scheduler.h"

#include <ctime>

#include "common/check.h"
#include "common/units.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

constexpr int64_t kMillion = 1'000'000;
constexpr int64_t kWallClockStartUs = int64_t{1'800'000'000} * kMillion;
constexpr int64_t kMaxIterationNs = 20 * kMicrosecond;
constexpr int64_t kSlowClockReadNs = 250 * kMicrosecond;
// Timers beyond this never fire, which keeps the conversion between clocks from overflowing.
constexpr int64_t kMaxSimulatedNs = 3600 * kSecond;

int64_t GetThreadCpuNs() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

}  // namespace

Process::Process(Scheduler& scheduler, std::string name, const ProcessOptions& options)
    : scheduler_(scheduler),
      index_(scheduler.processes_.size()),
      name_(std::move(name)),
      options_(options),
      clock_offset_ns_(scheduler.generator_.DrawUniform(kSecond, 1000 * kSecond)),
      wall_offset_us_(kWallClockStartUs) {}

int64_t Process::ConvertToLocalNs(int64_t global_ns) const {
  return clock_offset_ns_ + global_ns + global_ns * options_.clock_drift_ppm / kMillion;
}

int64_t Process::GetMonotonicNs() const {
  if (options_.slow_clock_read_interval != 0 && GetCurrent() == this &&
      scheduler_.generator_.DrawOneIn(options_.slow_clock_read_interval)) {
    scheduler_.now_ns_ += kSlowClockReadNs;
  }
  return ConvertToLocalNs(scheduler_.now_ns_);
}

int64_t Process::GetWallTimeUs() const { return wall_offset_us_ + scheduler_.now_ns_ / kMicrosecond; }

void Process::Post(io::Task task) {
  posted_tasks_.push_back(std::move(task));
  if (const int64_t wake_time_ns = ComputeWakeTime(); wake_time_ns < wake_time_ns_) SetWakeTime(wake_time_ns);
}

void Process::Defer(io::Task task) {
  TUSKER_CHECK(GetCurrent() == this);
  deferred_tasks_.push_back(std::move(task));
}

io::TimerId Process::RunAt(int64_t deadline_ns, io::Task task) {
  const io::TimerId timer{deadline_ns, ++timer_count_};
  timers_.emplace(timer, std::move(task));
  if (GetCurrent() != this) SetWakeTime(ComputeWakeTime());
  return timer;
}

void Process::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  SetWakeTime(wake_time_ns_);
}

void Process::SetWakeTime(int64_t wake_time_ns) {
  scheduler_.wake_queue_.erase({wake_time_ns_, index_});
  wake_time_ns_ = wake_time_ns;
  if (wake_time_ns != io::kNoDeadline && !is_paused_ && !has_crashed_)
    scheduler_.wake_queue_.emplace(wake_time_ns, index_);
}

int64_t Process::ComputeWakeTime() const {
  if (!posted_tasks_.empty()) return std::min(wake_time_ns_, std::max(busy_until_ns_, scheduler_.now_ns_));
  if (timers_.empty()) return io::kNoDeadline;
  const int64_t elapsed_ns =
      std::max(timers_.begin()->first.deadline_ns, clock_offset_ns_) - clock_offset_ns_;
  if (elapsed_ns > kMaxSimulatedNs) return io::kNoDeadline;
  return std::max(busy_until_ns_, elapsed_ns * kMillion / (kMillion + options_.clock_drift_ppm) + 2);
}

void Process::RunIteration() {
  SetCurrent(this);
  const auto run_tasks = [this](std::vector<io::Task>& tasks) {
    running_tasks_.swap(tasks);
    for (io::Task& task : running_tasks_) std::exchange(task, nullptr)();
    running_tasks_.clear();
  };
  // After a pause, input and expired timers are both ready, and either may come first.
  const bool runs_tasks_first = scheduler_.generator_.DrawOneIn(2);
  if (runs_tasks_first) run_tasks(posted_tasks_);
  const io::TimerId last_due_timer{ConvertToLocalNs(scheduler_.now_ns_), timer_count_};
  while (!timers_.empty() && timers_.begin()->first <= last_due_timer)
    timers_.extract(timers_.begin()).mapped()();
  if (!runs_tasks_first) run_tasks(posted_tasks_);
  while (!deferred_tasks_.empty()) run_tasks(deferred_tasks_);
  SetCurrent(nullptr);

  busy_until_ns_ = scheduler_.now_ns_ + scheduler_.generator_.DrawUniform(1, kMaxIterationNs);
  SetWakeTime(io::kNoDeadline);
  SetWakeTime(ComputeWakeTime());
}

Process& Scheduler::StartProcess(std::string name, const ProcessOptions& options) {
  processes_.push_back(std::make_unique<Process>(*this, std::move(name), options));
  return *processes_.back();
}

void Scheduler::Crash(Process& process) {
  TUSKER_CHECK(io::EventLoop::GetCurrent() == nullptr);
  process.has_crashed_ = true;
  process.SetWakeTime(io::kNoDeadline);
}

bool Scheduler::RunNextIteration(int64_t deadline_ns) {
  if (wake_queue_.empty() || wake_queue_.begin()->first >= deadline_ns) {
    now_ns_ = std::max(now_ns_, deadline_ns);
    return false;
  }
  Process& next = *processes_[wake_queue_.begin()->second];
  now_ns_ = std::max(now_ns_, next.wake_time_ns_);
  RecordStep(now_ns_, next.clock_offset_ns_);
  if (measures_cpu_) next.cpu_ns_ -= GetThreadCpuNs();
  next.RunIteration();
  if (measures_cpu_) next.cpu_ns_ += GetThreadCpuNs();
  return true;
}

bool Scheduler::RunUntil(absl::FunctionRef<bool()> is_done, int64_t timeout_ns) {
  TUSKER_CHECK(io::EventLoop::GetCurrent() == nullptr);
  const int64_t deadline_ns = now_ns_ + timeout_ns;
  while (!is_done()) {
    if (!RunNextIteration(deadline_ns)) return false;
  }
  return true;
}

void Scheduler::RunFor(int64_t duration_ns) {
  RunUntil([] { return false; }, duration_ns);
}

void Scheduler::RunOnFiber(Process& process, absl::FunctionRef<void()> body) {
  bool has_ended = false;
  process.SpawnFiber([&] {
    body();
    has_ended = true;
  });
  if (!RunUntil([&] { return has_ended; }, 60 * kSecond))
    FailRun("a fiber of {} did not end within 60 simulated seconds", process.GetName());
}

}  // namespace tusker::simulation
