#include "cli/import/pg_dump.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <libpq-fe.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <map>
#include <memory>

#include "admin/files.h"
#include "bench/load/connection.h"
#include "common/units.h"
#include "service/process.h"

namespace tusker::cli {
namespace {

using ConnectionParameters = std::map<std::string, std::string>;

ConnectionParameters TakeParameters(PQconninfoOption* allocated_options) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(allocated_options,
                                                                             PQconninfoFree);
  if (options == nullptr) throw std::runtime_error("--from is not a URL or connection string");
  ConnectionParameters parameters;
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    if (option->val != nullptr) parameters[option->keyword] = option->val;
  }
  return parameters;
}

// A service's parameters are included, since its password would take precedence over PGPASSWORD.
ConnectionParameters ParseConnectionString(const std::string& url) {
  // libpq takes any other text for the name of a database.
  const bool is_name = url.find('=') == std::string::npos && url.find("://") == std::string::npos;
  ConnectionParameters parameters =
      is_name ? ConnectionParameters{{"dbname", url}} : TakeParameters(PQconninfoParse(url.c_str(), nullptr));
  if (!parameters.contains("service") && getenv("PGSERVICE") == nullptr) return parameters;
  parameters = TakeParameters(PQconninfo(bench::Connection(url).GetHandle()));
  parameters.erase("service");
  return parameters;
}

std::string FormatConnectionString(const ConnectionParameters& parameters) {
  std::string text;
  for (const auto& [keyword, value] : parameters)
    text += fmt::format("{}='{}' ", keyword, absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}}));
  return text;
}

// Sends a child the signals that would end this process, for as long as it lives.
class SignalForwarder {
 public:
  explicit SignalForwarder(int pid) {
    child_pid = pid;
    for (auto& [signal_number, previous_handler] : previous_handlers_) {
      previous_handler = std::signal(signal_number, [](int number) { kill(child_pid, number); });
      if (previous_handler == SIG_IGN) std::signal(signal_number, SIG_IGN);  // As under nohup.
    }
  }
  SignalForwarder(const SignalForwarder&) = delete;
  SignalForwarder& operator=(const SignalForwarder&) = delete;
  ~SignalForwarder() {
    for (const auto& [signal_number, handler] : previous_handlers_) std::signal(signal_number, handler);
  }

 private:
  static inline volatile std::sig_atomic_t child_pid = 0;
  std::map<int, sighandler_t> previous_handlers_ = {{SIGINT, nullptr}, {SIGTERM, nullptr}, {SIGHUP, nullptr}};
};

void ReadToEnd(int descriptor, absl::FunctionRef<void(std::string_view)> on_output) {
  std::string buffer(64 * kKiB, '\0');
  while (const ssize_t size_bytes = TEMP_FAILURE_RETRY(read(descriptor, buffer.data(), buffer.size()))) {
    if (size_bytes < 0) admin::ThrowOnError(MakeErrnoStatus(errno, "read the output of pg_dump"));
    on_output({buffer.data(), static_cast<size_t>(size_bytes)});
  }
}

}  // namespace

void UnsetSettingVariables() {
  for (const char* variable : {"PGTZ", "PGDATESTYLE", "PGOPTIONS", "PGCLIENTENCODING"}) unsetenv(variable);
}

std::string AddConnectionOption(const std::string& url, const std::string& option) {
  ConnectionParameters parameters = ParseConnectionString(url);
  parameters["options"] += " " + option;
  return FormatConnectionString(parameters);
}

std::string ReplaceConnectionParameters(const std::string& url, ConnectionParameters replacements) {
  replacements.merge(ParseConnectionString(url));
  return FormatConnectionString(replacements);
}

void RunPgDump(const std::string& url, std::vector<std::string> arguments,
               absl::FunctionRef<void(std::string_view)> on_output) {
  std::string directory = std::filesystem::temp_directory_path() / "tusker-dump-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr)
    admin::ThrowOnError(MakeErrnoStatus(errno, "create " + directory));
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  // Every user can read a command line, but only its own user a process's environment.
  ConnectionParameters parameters = ParseConnectionString(url);
  service::ChildOptions options{.variables = {{"PGSERVICE", std::nullopt}}};
  if (const auto password = parameters.extract("password"))
    options.variables["PGPASSWORD"] = password.mapped();
  arguments.insert(arguments.begin(), {"pg_dump", "--no-password", "--no-owner", "--encoding=UTF8",
                                       "--dbname=" + FormatConnectionString(parameters)});
  // Through a pipe, a pg_dump that outlives this process can write nowhere, and ends.
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) admin::ThrowOnError(MakeErrnoStatus(errno, "create a pipe"));
  const absl::Cleanup close_input = [&] { close(descriptors[0]); };
  options.output_descriptor = descriptors[1];
  const absl::StatusOr<int> spawned_pid = service::SpawnProcess(arguments, directory + "/log", options);
  close(descriptors[1]);
  const int pid = admin::ThrowOnError(spawned_pid);
  absl::Cleanup kill_child = [&] {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  };
  {
    const SignalForwarder forwarder(pid);
    ReadToEnd(descriptors[0], on_output);
  }
  std::move(kill_child).Cancel();
  if (int status = 0; waitpid(pid, &status, 0) != pid || status != 0)
    throw std::runtime_error("pg_dump failed or was interrupted:\n" +
                             admin::ReadTextFile(directory + "/log"));
}

}  // namespace tusker::cli
