#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "agent/process_launcher.h"
#include "io/sync.h"

namespace tusker::agent {

// Keeps one program running. The program holds a file lock for life, by which a restarted agent finds it.
class SupervisedProcess {
 public:
  struct Options {
    std::string description;  // For the agent's log.
    std::vector<std::string> arguments;
    std::string log_path;
    std::string lock_path;
    // Runs on a fiber before each start. If it returns false, the start is tried again later.
    std::function<bool()> prepare_start;
  };

  SupervisedProcess(io::EventLoop& loop, ProcessLauncher& launcher, Options options);

  // Kills the process, which is then restarted.
  void Restart();
  // Kills the process, and parks until it has exited. Required before destruction.
  void Stop();

  int GetPid() const { return pid_; }
  // The process was running already when this object was created.
  bool IsInherited() const { return is_inherited_; }
  bool IsRunnable() const { return process_ != nullptr && process_->IsRunnable(); }
  // Why the last process ended or could not be spawned.
  const std::string& GetLastFailure() const { return last_failure_; }
  uint64_t GetExitCount() const { return exit_count_; }

 private:
  void Supervise();
  void WaitForExit(int pid);

  ProcessLauncher& launcher_;
  const Options options_;
  std::unique_ptr<service::ProcessHandle> process_;
  int pid_ = 0;
  std::string last_failure_;
  uint64_t exit_count_ = 0;
  bool is_outdated_ = false;
  bool is_inherited_ = false;
  io::Event stop_requested_;
  io::FiberGroup fiber_;
};

}  // namespace tusker::agent
