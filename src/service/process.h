// Starting and watching other processes.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/system_loop.h"

namespace tusker::service {

// Starts arguments[0], searched in PATH, in a session of its own, so that it outlives the caller. Its output
// is appended to `log_path`. Returns its pid.
absl::StatusOr<int> SpawnProcess(const std::vector<std::string>& arguments, const std::string& log_path);

class ProcessHandle {
 public:
  // Receives "status N" or "signal N", or an empty string if the process was not a child. Runs once, as a
  // task of the loop, and may destroy the handle.
  using ExitHandler = std::function<void(const std::string& cause)>;

  virtual ~ProcessHandle() = default;

  virtual void Kill() = 0;
  // True if one of its threads is using a CPU, or waiting for one or for a disk.
  virtual bool IsRunnable() const = 0;
};

// Holds the process by descriptor, so that a reused pid is never signalled. It need not be a child.
std::unique_ptr<ProcessHandle> WatchProcess(io::SystemLoop& loop, int pid,
                                            ProcessHandle::ExitHandler on_exit);

}  // namespace tusker::service
