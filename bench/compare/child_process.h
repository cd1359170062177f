// The external programs of the comparison. Failures throw std::runtime_error.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace tusker::bench {

struct ChildOptions {
  std::string cpus;              // As for taskset --cpu-list. Empty: those of this process.
  bool is_unprivileged = false;  // Runs as "nobody" if this process is root, as PostgreSQL requires.
};

// Ends with this object or this process, whichever ends first.
class ChildProcess {
 public:
  ChildProcess(std::vector<std::string> arguments, const ChildOptions& options = {});
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  // Sends SIGQUIT, at which PostgreSQL stops its own children, and waits.
  ~ChildProcess();

  int GetPid() const { return pid_; }
  // Returns standard output and standard error. Throws unless the exit status is 0.
  std::string Wait();
  std::string ReadOutput() const;

 private:
  const std::string program_;
  const int output_descriptor_;
  int pid_ = 0;
};

// Gives a directory to the user of unprivileged children.
void GiveToUnprivilegedUser(const std::string& path);

// The CPU time of a process, of the children that it has reaped, and of those that are running.
double ReadProcessTreeCpuSeconds(int pid);

}  // namespace tusker::bench
