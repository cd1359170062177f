// tusker-compute CONFIG_FILE: the writer of one database. The agent writes the file and starts the process.
#include <fmt/core.h>

#include <csignal>
#include <cstdlib>

#include "common/error.h"
#include "common/log.h"
#include "common/log_rotation.h"
#include "common/spin_lock.h"
#include "common/status.h"
#include "compute/compute_node.h"
#include "resizing/allocation_guard.h"

#ifdef TUSKER_HAS_JEMALLOC
// The linker redirects this program's own calls here (CMakeLists.txt). Shared libraries keep the plain
// functions, because they expect neither an exception nor a wait.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

void* __real__Znwm(size_t size_bytes);
int __real_pthread_mutex_lock(pthread_mutex_t* mutex);
int __real_pthread_mutex_trylock(pthread_mutex_t* mutex);
int __real_pthread_mutex_unlock(pthread_mutex_t* mutex);

// operator new and operator new[].
void* __wrap__Znwm(size_t size_bytes) {
  tusker::resizing::GuardAllocation(size_bytes);
  return __real__Znwm(size_bytes);
}
void* __wrap__Znam(size_t size_bytes) { return __wrap__Znwm(size_bytes); }

int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  tusker::CountHeldLocks(1);
  return __real_pthread_mutex_lock(mutex);
}
int __wrap_pthread_mutex_trylock(pthread_mutex_t* mutex) {
  const int error_number = __real_pthread_mutex_trylock(mutex);
  if (error_number == 0) tusker::CountHeldLocks(1);
  return error_number;
}
int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  tusker::CountHeldLocks(-1);
  return __real_pthread_mutex_unlock(mutex);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
#endif

namespace tusker::compute {
namespace {

// The database's owner decides how much is logged, and a host has thousands of databases.
constexpr int64_t kMaxLogFileBytes = 1 * kMiB;

// Other threads may be running, so nothing is destroyed.
[[noreturn]] void ExitWithError(std::string_view message) {
  LogError("cannot serve: {}", message);
  std::_Exit(EXIT_FAILURE);
}

[[noreturn]] void RunCompute(const std::string& config_path) {
  absl::StatusOr<control::ComputeConfig> config = control::LoadComputeConfig(config_path);
  if (!config.ok()) ExitWithError(GetStatusMessage(config.status()));
  InitializeLogging(fmt::format("compute/{}", config->assignment.database_name));
  if (const absl::Status status = control::LockAssignment(config->directory); !status.ok()) {
    ExitWithError(GetStatusMessage(status));
  }
  EnableLogRotation(config->directory + "/log", kMaxLogFileBytes);
  io::SystemLoop loop;
  ComputeNode node(*std::move(config), loop);
  loop.SpawnFiber([&node] {
    try {
      if (const absl::Status status = node.Start(); !status.ok()) ExitWithError(GetStatusMessage(status));
    } catch (const Error& error) {
      ExitWithError(error.message);
    }
  });
  loop.Run();
  ExitWithError("the background loop has stopped");
}

}  // namespace
}  // namespace tusker::compute

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || arguments[1][0] == '-') {
    fmt::print(stderr,
               "Usage: tusker-compute CONFIG_FILE\ntusker-agent writes the file and starts this program.\n");
    return 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  tusker::compute::RunCompute(arguments[1]);
}
