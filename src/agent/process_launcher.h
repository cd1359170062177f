#pragma once

#include <filesystem>

#include "control/state_file.h"
#include "io/blocking.h"
#include "service/process.h"

namespace tusker::agent {

// How an agent reaches the processes of its host. The simulator substitutes it.
class ProcessLauncher {
 public:
  virtual ~ProcessLauncher() = default;

  // Parks. Returns the pid.
  virtual absl::StatusOr<int> Spawn(const std::vector<std::string>& arguments,
                                    const std::string& log_path) = 0;
  // Returns 0 if no process holds the file lock.
  virtual int FindLockHolder(const std::string& path) = 0;
  // False once the file at `program_path` has been replaced.
  virtual bool IsRunningProgram(int pid, const std::string& program_path) = 0;
  virtual std::unique_ptr<service::ProcessHandle> Watch(int pid,
                                                        service::ProcessHandle::ExitHandler on_exit) = 0;
};

class SystemProcessLauncher final : public ProcessLauncher {
 public:
  explicit SystemProcessLauncher(io::SystemLoop& loop) : loop_(loop) {}

  absl::StatusOr<int> Spawn(const std::vector<std::string>& arguments, const std::string& log_path) override {
    absl::StatusOr<int> pid;
    io::RunBlocking([&] { pid = service::SpawnProcess(arguments, log_path); });
    return pid;
  }
  int FindLockHolder(const std::string& path) override { return control::FindLockHolder(path); }
  bool IsRunningProgram(int pid, const std::string& program_path) override {
    std::error_code ignored;
    return std::filesystem::equivalent("/proc/" + std::to_string(pid) + "/exe", program_path, ignored);
  }
  std::unique_ptr<service::ProcessHandle> Watch(int pid,
                                                service::ProcessHandle::ExitHandler on_exit) override {
    return service::WatchProcess(loop_, pid, std::move(on_exit));
  }

 private:
  io::SystemLoop& loop_;
};

}  // namespace tusker::agent
