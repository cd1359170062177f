// tusker-compute CONFIG_FILE: the writer of one database. The agent writes the file and starts the process.
#include <fmt/core.h>

#include <csignal>
#include <cstdlib>

#include "common/error.h"
#include "common/log.h"
#include "common/log_rotation.h"
#include "common/status.h"
#include "compute/compute_node.h"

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
  EnableLogThread();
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
