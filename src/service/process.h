// Starting and watching other processes.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/system_loop.h"

namespace tusker::service {

// For a child that works for its caller. It stays in the caller's process group, which Ctrl-C reaches.
struct ChildOptions {
  int output_descriptor = -1;                                   // Its standard output.
  std::map<std::string, std::optional<std::string>> variables;  // Changes of its environment.
};

// Starts arguments[0], searched in PATH, and returns its pid. Without `child`, it gets a session of its own,
// so that it outlives the caller. Its output is appended to `log_path`.
absl::StatusOr<int> SpawnProcess(const std::vector<std::string>& arguments, const std::string& log_path,
                                 const std::optional<ChildOptions>& child = std::nullopt);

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
