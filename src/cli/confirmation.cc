#include "cli/confirmation.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>
#include <fmt/core.h>
#include <unistd.h>

#include <iostream>

#include "cli/time_flags.h"

namespace tusker::cli {
namespace {

using admin::ApiClient;
using nlohmann::json;

void RequireConfirmation(const std::string& consequence) {
  if (isatty(STDIN_FILENO) == 0 || isatty(STDERR_FILENO) == 0)
    throw std::runtime_error(consequence + "\nNothing was changed. Confirm with --yes.");
  fmt::print(stderr, "warning: {}\nType \"yes\" to continue: ", consequence);
  std::string answer;
  std::getline(std::cin, answer);
  if (absl::AsciiStrToLower(absl::StripAsciiWhitespace(answer)) != "yes")
    throw std::runtime_error("not confirmed; nothing was changed");
}

// The controller purges a dropped database only if no other matches `reference`.
std::string DescribePurge(ApiClient& api, const std::string& reference) {
  std::string live_lines;
  std::string dropped_lines;
  const json listing = api.Call("GET", "/v1/databases");
  for (const json& database : listing.at("databases")) {
    const std::string qualified_name = database.value("name", "") + "." + database.value("id", "");
    if (reference != database.value("name", "") && reference != qualified_name) continue;
    const bool is_dropped = database.contains("drop_time");
    const int64_t retention_seconds = database.value("archive_retention_seconds", 0);
    (is_dropped ? dropped_lines : live_lines) +=
        fmt::format("\n  {} ({}): {}", qualified_name,
                    is_dropped ? "dropped " + database.value("drop_time", "")
                               : database.value("state", "") + ", not dropped",
                    retention_seconds == 0
                        ? "it has no archive, so it cannot be restored"
                        : "its archive expires " + DescribeDuration(retention_seconds) + " after a purge");
  }
  const std::string heading = fmt::format("--purge permanently deletes database \"{}\"", reference);
  if (live_lines.empty() || dropped_lines.empty()) return heading + live_lines + dropped_lines;
  return heading + live_lines +
         "\nTo purge a dropped database of that name instead, give its NAME.ID:" + dropped_lines;
}

// Returns an empty text if `retention_seconds` covers everything that can be restored.
std::string DescribeDiscardedHistory(ApiClient& api, const std::string& name, int64_t retention_seconds) {
  const json archive = api.Call("GET", ApiClient::GetDatabasePath(name) + "/archive");
  const json& ranges = archive.at(archive.contains("restorable_by_id") ? "restorable_by_id" : "restorable");
  if (ranges.empty()) {
    return archive.contains("archive_error") ? "its extent is unknown: " + archive.value("archive_error", "")
                                             : "";
  }
  const std::string start_time = ranges.at(0).at("start_time");
  const absl::Time now = absl::Now();
  const bool is_covered =
      retention_seconds != 0 && ParseTimeFlag(start_time, now) >= now - absl::Seconds(retention_seconds);
  return is_covered ? "" : "it can now be restored back to " + start_time;
}

}  // namespace

void ConfirmPurge(ApiClient& api, const std::string& reference) {
  const std::string consequence = DescribePurge(api, reference);
  RequireConfirmation(consequence);
  if (DescribePurge(api, reference) != consequence)
    throw std::runtime_error(
        "the databases of that name changed during the confirmation; nothing was purged");
}

void ConfirmRetention(ApiClient& api, const std::string& name, int64_t retention_seconds) {
  const int64_t current_seconds =
      api.Call("GET", ApiClient::GetDatabasePath(name)).value("archive_retention_seconds", 0);
  if (retention_seconds >= current_seconds) return;
  std::string history;
  try {
    history = DescribeDiscardedHistory(api, name, retention_seconds);
  } catch (const std::runtime_error& error) {
    history = fmt::format("its extent is unknown: {}", error.what());
  }
  if (history.empty()) return;
  RequireConfirmation(fmt::format(
      "reducing the archive retention of database \"{}\" from {} to {} discards older history; {}", name,
      DescribeDuration(current_seconds), DescribeDuration(retention_seconds), history));
}

}  // namespace tusker::cli
