#include "service/process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "common/check.h"
#include "common/status.h"

namespace tusker::service {

namespace {

std::vector<char*> MakePointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> MakeEnvironment(
    const std::map<std::string, std::optional<std::string>>& changed_variables) {
  std::vector<std::string> entries;
  for (const auto& [name, value] : changed_variables) {
    if (value) entries.push_back(fmt::format("{}={}", name, *value));
  }
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!changed_variables.contains(std::string(*entry, std::strcspn(*entry, "="))))
      entries.emplace_back(*entry);
  }
  return entries;
}

}  // namespace

absl::StatusOr<int> SpawnProcess(const std::vector<std::string>& arguments, const std::string& log_path,
                                 const std::optional<ChildOptions>& child) {
  const std::vector<std::string> environment = MakeEnvironment(child.value_or(ChildOptions()).variables);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  if (child) posix_spawn_file_actions_adddup2(&actions, child->output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t blocked_signals;  // The child must not inherit those of a SignalWatcher.
  sigemptyset(&blocked_signals);
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  posix_spawnattr_setflags(&attributes,
                           child ? POSIX_SPAWN_SETSIGMASK : POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, arguments[0].c_str(), &actions, &attributes,
                                 MakePointers(arguments).data(), MakePointers(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return MakeErrnoStatus(error, "start " + arguments[0]);
  return pid;
}

namespace {

class SystemProcessHandle final : public ProcessHandle, private io::SystemLoop::Watcher {
 public:
  SystemProcessHandle(io::SystemLoop& loop, int pid, ExitHandler on_exit)
      : loop_(loop),
        pid_(pid),
        descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))),
        on_exit_(std::move(on_exit)) {
    if (descriptor_ >= 0) {
      loop_.Watch(descriptor_, EPOLLIN, this);
    } else {
      TUSKER_CHECK(errno == ESRCH);
      exit_timer_ = loop_.RunAfter(0, [this] { OnReady(0); });
    }
  }

  ~SystemProcessHandle() override {
    loop_.CancelTimer(exit_timer_);
    if (descriptor_ < 0) return;
    loop_.Unwatch(descriptor_);
    close(descriptor_);
  }

  void Kill() override { syscall(SYS_pidfd_send_signal, descriptor_, SIGKILL, nullptr, 0); }

  bool IsRunnable() const override {
    std::error_code error;
    for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid_), error), end;
         task != end; task.increment(error)) {
      std::string line;
      std::getline(std::ifstream(task->path() / "stat"), line);
      // The state follows the thread's name, which is in parentheses.
      const std::string_view state = std::string_view(line).substr(line.rfind(')') + 1);
      if (state.starts_with(" R") || state.starts_with(" D")) return true;
    }
    return false;
  }

 private:
  void OnReady(uint32_t /*epoll_events*/) override {
    loop_.Unwatch(descriptor_);
    std::string cause;
    if (int status = 0; waitpid(pid_, &status, WNOHANG) == pid_) {
      cause = WIFSIGNALED(status) ? fmt::format("signal {}", WTERMSIG(status))
                                  : fmt::format("status {}", WEXITSTATUS(status));
    }
    std::exchange(on_exit_, nullptr)(cause);
  }

  io::SystemLoop& loop_;
  const int pid_;
  const int descriptor_;
  ExitHandler on_exit_;
  io::TimerId exit_timer_;
};

}  // namespace

std::unique_ptr<ProcessHandle> WatchProcess(io::SystemLoop& loop, int pid,
                                            ProcessHandle::ExitHandler on_exit) {
  return std::make_unique<SystemProcessHandle>(loop, pid, std::move(on_exit));
}

}  // namespace tusker::service
