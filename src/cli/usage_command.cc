// tusker usage.
#include <absl/time/clock.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "cli/context.h"
#include "cli/time_flags.h"

namespace tusker::cli {
namespace {

constexpr int64_t kTimeoutNs = 120 * kSecond;

struct UsageArguments {
  std::optional<std::string> database_name;
  std::string start_text;
  std::string end_text = "now";
};

std::string FormatParameter(const char* name, const std::string& time_text) {
  const absl::Time time = ParseTimeFlag(time_text, absl::Now());
  return fmt::format("{}={}", name, absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", time, absl::UTCTimeZone()));
}

void PrintUsage(Context& context, const UsageArguments& arguments) {
  std::string path =
      arguments.database_name ? admin::ApiClient::GetDatabasePath(*arguments.database_name) : "/v1";
  path += "/usage?" + FormatParameter("end_time", arguments.end_text);
  if (!arguments.start_text.empty()) path += "&" + FormatParameter("start_time", arguments.start_text);
  context.GetApi().Call("GET", "/v1/nodes");  // Fails quickly if no controller answers.
  const nlohmann::json reply = context.GetApi().Call("GET", path, nullptr, kTimeoutNs);
  for (const nlohmann::json& period : reply.value("incomplete_periods", nlohmann::json::array())) {
    fmt::print(stderr, "The usage from {} to {} may be incomplete, because etcd was restored or lost.\n",
               period.value("start_time", ""), period.value("end_time", ""));
  }
  if (arguments.database_name)
    return context.PrintRows(reply, "usage",
                             {"hour", "id", "unit_seconds", "stored_bytes", "replica_unit_seconds"});
  context.PrintRows(
      reply, "usage",
      {"name", "id", "unit_seconds", "stored_bytes", "stored_byte_hours", "replica_unit_seconds"});
}

}  // namespace

void AddUsageCommand(CLI::App& app, Context& context) {
  const auto arguments = std::make_shared<UsageArguments>();
  CLI::App* const command = app.add_subcommand(
      "usage", "Show unit-seconds and stored bytes: in total for each database, or by hour for one");
  command->add_option("NAME", arguments->database_name, "The database");
  command->add_option(
      "--from", arguments->start_text,
      "\"2027-03-01 00:00\" (local) or 2027-03-01T00:00:00Z; 24 hours before --to by default");
  command->add_option("--to", arguments->end_text, "now by default");
  command->callback([&context, arguments] { PrintUsage(context, *arguments); });
}

}  // namespace tusker::cli
