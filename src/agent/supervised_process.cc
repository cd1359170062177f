#include "agent/supervised_process.h"

#include "common/log.h"
#include "common/status.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::agent {
namespace {

// A process that ends sooner than this is restarted with a growing delay.
constexpr int64_t kHealthyLifetimeNs = 1 * kSecond;
constexpr int64_t kMinRestartDelayNs = 50 * kMillisecond;
constexpr int64_t kMaxRestartDelayNs = 1 * kSecond;

}  // namespace

SupervisedProcess::SupervisedProcess(io::EventLoop& loop, ProcessLauncher& launcher, Options options)
    : launcher_(launcher), options_(std::move(options)) {
  fiber_.Spawn(loop, [this] { Supervise(); });
}

void SupervisedProcess::Restart() {
  is_outdated_ = true;
  if (process_ != nullptr) process_->Kill();
}

void SupervisedProcess::Stop() {
  stop_requested_.Set();
  Restart();
  fiber_.Join();
}

void SupervisedProcess::Supervise() {
  int64_t delay_ns = 0;
  do {
    const int64_t start_ns = io::GetMonotonicNs();
    if (const int running_pid = launcher_.FindLockHolder(options_.lock_path); running_pid != 0) {
      is_inherited_ = true;
      WaitForExit(running_pid);
      is_inherited_ = false;
      continue;
    }
    is_outdated_ = false;
    if (!stop_requested_.IsSet() && options_.prepare_start()) {
      const absl::StatusOr<int> pid = launcher_.Spawn(options_.arguments, options_.log_path);
      if (pid.ok()) {
        WaitForExit(*pid);
      } else {
        last_failure_ = GetStatusMessage(pid.status());
        LogError("{}: {}", options_.description, last_failure_);
      }
    }
    const bool was_healthy = is_outdated_ || io::GetMonotonicNs() - start_ns > kHealthyLifetimeNs;
    delay_ns = was_healthy ? 0 : std::clamp(2 * delay_ns, kMinRestartDelayNs, kMaxRestartDelayNs);
  } while (!stop_requested_.WaitUntil(io::GetMonotonicNs() + delay_ns));
}

void SupervisedProcess::WaitForExit(int pid) {
  io::Event exited;
  process_ = launcher_.Watch(pid, [&](const std::string& cause) {
    last_failure_ = fmt::format("process {} ended{}{}", pid, cause.empty() ? "" : " with ", cause);
    LogInfo("{}: {}", options_.description, last_failure_);
    exited.Set();
  });
  pid_ = pid;
  if (is_outdated_) process_->Kill();
  exited.Wait();
  process_.reset();
  pid_ = 0;
  ++exit_count_;
}

}  // namespace tusker::agent
