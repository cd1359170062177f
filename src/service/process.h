// Starting and watching other processes.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <string>
#include <vector>

#include "io/system_loop.h"

namespace tusker::service {

// Starts arguments[0], searched in PATH, in a session of its own, so that it outlives the caller. Its output
// is appended to `log_path`. Returns its pid.
absl::StatusOr<int> SpawnProcess(const std::vector<std::string>& arguments, const std::string& log_path);

// Holds a process by descriptor, so that a reused pid is never signalled. The process need not be a child.
class ProcessHandle final : private io::SystemLoop::Watcher {
 public:
  // `on_exit` runs once, as a task of `loop`, and may destroy the handle.
  ProcessHandle(io::SystemLoop& loop, int pid, std::function<void()> on_exit);
  ProcessHandle(const ProcessHandle&) = delete;
  ProcessHandle& operator=(const ProcessHandle&) = delete;
  ~ProcessHandle();

  int GetPid() const { return pid_; }
  void Kill();

 private:
  void OnReady(uint32_t epoll_events) override;

  io::SystemLoop& loop_;
  const int pid_;
  const int descriptor_;
  std::function<void()> on_exit_;
  io::TimerId exit_timer_;
};

}  // namespace tusker::service
