// Start-up of a program: flags, configuration file, secrets, signals.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <utility>

namespace CLI {
class App;
}

namespace tusker::service {

// No process opens more files than this, whatever the hard limit allows.
inline constexpr int kMaxOpenFileCount = 20000;

void AddVersionFlag(CLI::App& app);

// Makes the flags of `app` and its subcommands read values as users type them: without surrounding spaces,
// with
// "~/" as the home directory, and with decimal integers. An empty number is an error.
void NormalizeFlagValues(CLI::App& app);

// Parses the flags, and the TOML file named by --config, whose keys are the flags' names. Flags take
// precedence. Prints the error or the help, and exits, if the program should not run.
void ParseFlags(CLI::App& app, int argument_count, char** arguments);

// Sets up logging, ignores SIGPIPE and raises the soft limit of open files. Returns that limit.
int InitializeProcess(const std::string& process_name);

// The contents of the file without a byte order mark and surrounding white space, which must leave at least
// 16 bytes.
absl::StatusOr<std::string> ReadSecretFile(const std::string& path);

// The path of another program in the directory of this one.
std::string GetSiblingProgram(const std::string& name);

// Prints the error and exits with status 1, unless `status` is OK.
void ExitOnError(const absl::Status& status);
template <typename T>
T ExitOnError(absl::StatusOr<T> result) {
  ExitOnError(result.status());
  return *std::move(result);
}

}  // namespace tusker::service
