// tusker upgrade.
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "cli/context.h"
#include "io/fiber.h"

namespace tusker::cli {
namespace {

using admin::ApiClient;
using nlohmann::json;

constexpr int64_t kMinRetryDelayNs = 200 * kMillisecond;
constexpr int64_t kMaxRetryDelayNs = 5 * kSecond;

std::vector<std::string> ListRunningDatabases(ApiClient& api) {
  const json databases = api.Call("GET", "/v1/databases").at("databases");
  std::vector<std::string> names;
  for (const json& database : databases) {
    if (database.at("state") == "ready") names.push_back(database.at("name"));
  }
  return names;
}

// Works in rounds, so that a database with a long transaction, or one that fails, does not delay the others.
// Without `requested_names`, it takes every database, and skips those that are dropped or renamed meanwhile.
void UpgradeComputes(ApiClient& api, const std::vector<std::string>& requested_names) {
  std::vector<std::string> names = requested_names.empty() ? ListRunningDatabases(api) : requested_names;
  std::vector<std::string> failures;
  for (int64_t delay_ns = kMinRetryDelayNs;; delay_ns = std::min(2 * delay_ns, kMaxRetryDelayNs)) {
    for (const std::string& name : std::exchange(names, {})) {
      json reply;
      try {
        reply = api.Call("POST", ApiClient::GetDatabasePath(name) + "/upgrade");
      } catch (const std::runtime_error& error) {
        // The listing throws if no controller answers. A rename has replaced the compute too.
        if (std::ranges::count(ListRunningDatabases(api), name) > 0 || !requested_names.empty())
          failures.push_back(fmt::format("{}: {}", name, error.what()));
      }
      if (!reply.contains("waiting_for")) continue;
      fmt::print(stderr, "waiting for {}: {}\n", name, reply.value("waiting_for", ""));
      names.push_back(name);
    }
    if (names.empty()) break;
    io::SleepFor(delay_ns);
  }
  if (!failures.empty()) throw std::runtime_error(absl::StrJoin(failures, "\n"));
}

}  // namespace

void AddUpgradeCommand(CLI::App& app, Context& context) {
  const auto names = std::make_shared<std::vector<std::string>>();
  CLI::App* const command = app.add_subcommand(
      "upgrade", "Replace the computes that do not run their host's installed program; sessions stay open");
  command->add_option("NAME", *names, "The databases (all)");
  command->callback([&context, names] { UpgradeComputes(context.GetApi(), *names); });
}

}  // namespace tusker::cli
