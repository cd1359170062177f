// tusker db sessions, cancel, terminate and restart.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "cli/context.h"

namespace tusker::cli {
namespace {

constexpr int64_t kRestartTimeoutNs = 60 * kSecond;

struct SessionArguments {
  std::string GetPath() const { return admin::ApiClient::GetDatabasePath(database_name); }

  std::string database_name;
  uint32_t pid = 0;
  int limit = 100;
};

}  // namespace

void AddSessionCommands(CLI::App& database_group, Context& context) {
  const auto arguments = std::make_shared<SessionArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description) {
    CLI::App* const command = database_group.add_subcommand(name, description);
    command->add_option("NAME", arguments->database_name, "The database")->required();
    return command;
  };
  const auto add_signal_command = [&](const std::string& name, const std::string& description) {
    CLI::App* const command = add_command(name, description);
    command->add_option("PID", arguments->pid, "From \"db sessions\"")->required();
    command->callback([&context, arguments, name] {
      context.GetApi().Call("POST",
                            fmt::format("{}/sessions/{}/{}", arguments->GetPath(), arguments->pid, name));
    });
  };

  CLI::App* const list =
      add_command("sessions", "List sessions with their waits; those that block others come first");
  list->add_option("--limit", arguments->limit, "At most 500")->capture_default_str();
  list->callback([&context, arguments] {
    context.PrintRows(context.GetApi().Call(
                          "GET", fmt::format("{}/sessions?limit={}", arguments->GetPath(), arguments->limit)),
                      "sessions",
                      {"pid", "user", "application", "state", "wait", "state_seconds", "transaction_seconds",
                       "blocked_by", "query"});
  });
  add_signal_command("cancel", "Cancel a session's statement");
  add_signal_command("terminate", "Roll back a session's transaction and close its connection");
  add_command("restart", "Kill the compute and wait for its successor; open transactions abort")
      ->callback([&context, arguments] {
        context.GetApi().Call("POST", arguments->GetPath() + "/restart");
        const nlohmann::json status =
            context.GetApi().WaitUntilServing(arguments->database_name, kRestartTimeoutNs);
        if (status.at("state") != "ready")
          throw std::runtime_error("the database does not serve yet: " + status.value("waiting_for", ""));
      });
}

}  // namespace tusker::cli
