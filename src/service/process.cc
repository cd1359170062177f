#include "service/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "common/check.h"
#include "common/log.h"
#include "common/status.h"

namespace tusker::service {

absl::StatusOr<int> SpawnProcess(const std::vector<std::string>& arguments, const std::string& log_path) {
  std::vector<char*> argument_pointers;
  for (const std::string& argument : arguments)
    argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  argument_pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error =
      posix_spawnp(&pid, argument_pointers[0], &actions, &attributes, argument_pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return MakeErrnoStatus(error, "start " + arguments[0]);
  return pid;
}

ProcessHandle::ProcessHandle(io::SystemLoop& loop, int pid, std::function<void()> on_exit)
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

ProcessHandle::~ProcessHandle() {
  loop_.CancelTimer(exit_timer_);
  if (descriptor_ < 0) return;
  loop_.Unwatch(descriptor_);
  close(descriptor_);
}

void ProcessHandle::Kill() { syscall(SYS_pidfd_send_signal, descriptor_, SIGKILL, nullptr, 0); }

void ProcessHandle::OnReady(uint32_t /*epoll_events*/) {
  loop_.Unwatch(descriptor_);
  if (int status = 0; waitpid(pid_, &status, WNOHANG) == pid_) {
    LogInfo("process {} ended with {} {}", pid_, WIFSIGNALED(status) ? "signal" : "status",
            WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status));
  }
  std::exchange(on_exit_, nullptr)();
}

}  // namespace tusker::service
