#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/sync.h"
#include "service/process.h"

namespace tusker::agent {

// Keeps one program running. The program holds a file lock for life, by which a restarted agent finds it.
class SupervisedProcess {
 public:
  struct Options {
    std::vector<std::string> arguments;
    std::string log_path;
    std::function<int()> find_lock_holder;
    // Runs on a fiber before each start. If it returns false, the start is tried again later.
    std::function<bool()> prepare_start;
  };

  SupervisedProcess(io::SystemLoop& loop, Options options);

  // Kills the process, which is then restarted.
  void Restart();
  // Kills the process, and parks until it has exited. Required before destruction.
  void Stop();

  int GetPid() const { return process_ != nullptr ? process_->GetPid() : 0; }
  uint64_t GetExitCount() const { return exit_count_; }

 private:
  void Supervise();
  void WaitForExit(int pid);

  io::SystemLoop& loop_;
  const Options options_;
  std::unique_ptr<service::ProcessHandle> process_;
  uint64_t exit_count_ = 0;
  bool is_outdated_ = false;
  io::Event stop_requested_;
  io::FiberGroup fiber_;
};

}  // namespace tusker::agent
