#include "bench/compare/child_process.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <grp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <utility>

#include "admin/files.h"

namespace tusker::bench {
namespace {

constexpr int kNobodyId = 65534;

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> arguments, const ChildOptions& options)
    : program_(arguments.at(0)), output_descriptor_(memfd_create("output", MFD_CLOEXEC)) {
  if (!options.cpus.empty()) arguments.insert(arguments.begin(), {"taskset", "--cpu-list", options.cpus});
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  pid_ = fork();
  if (pid_ < 0) throw std::runtime_error("cannot start " + program_);
  if (pid_ > 0) return;
  dup2(output_descriptor_, STDOUT_FILENO);
  dup2(output_descriptor_, STDERR_FILENO);
  if (options.is_unprivileged && geteuid() == 0 &&
      (chdir("/") != 0 || setgroups(0, nullptr) != 0 || setgid(kNobodyId) != 0 || setuid(kNobodyId) != 0)) {
    _exit(EXIT_FAILURE);
  }
  signal(SIGQUIT, SIG_DFL);  // A shell ignores it in background jobs.
  prctl(PR_SET_PDEATHSIG, SIGQUIT);
  execvp(pointers[0], pointers.data());
  perror("exec");
  _exit(EXIT_FAILURE);
}

ChildProcess::~ChildProcess() {
  if (pid_ > 0) {
    kill(pid_, SIGQUIT);
    waitpid(pid_, nullptr, 0);
  }
  close(output_descriptor_);
}

std::string ChildProcess::Wait() {
  int status = 0;
  waitpid(std::exchange(pid_, 0), &status, 0);
  if (status != 0) throw std::runtime_error(fmt::format("{} failed:\n{}", program_, ReadOutput()));
  return ReadOutput();
}

std::string ChildProcess::ReadOutput() const {
  return admin::ReadTextFile(fmt::format("/proc/self/fd/{}", output_descriptor_));
}

void GiveToUnprivilegedUser(const std::string& path) {
  if (geteuid() == 0 && chown(path.c_str(), kNobodyId, kNobodyId) != 0) {
    throw std::runtime_error("cannot change the owner of " + path);
  }
}

double ReadProcessTreeCpuSeconds(int pid) {
  double ticks = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::string line;
    if (!std::isdigit(entry.path().filename().c_str()[0]) ||
        !std::getline(std::ifstream(entry.path() / "stat"), line))
      continue;
    // proc(5) numbers the fields from 1: 4 is the parent, 14 and 15 the own times, 16 and 17 the children's.
    const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 2), ' ');
    if (std::stoi(line) != pid && std::stoi(fields.at(4 - 3)) != pid) continue;
    for (size_t number = 14; number <= 17; ++number) ticks += std::stod(fields.at(number - 3));
  }
  return ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
}

}  // namespace tusker::bench
