// tusker top.
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "cli/context.h"
#include "common/process_metrics.h"
#include "io/fiber.h"

namespace tusker::cli {
namespace {

using nlohmann::json;

json CompareActivity(const json& activity, const json& previous, double interval_seconds) {
  const double transaction_count =
      activity.value("transaction_count", 0.0) - previous.value("transaction_count", 0.0);
  json rates = {{"transactions_per_second", std::llround(transaction_count / interval_seconds)}};
  LatencyHistogram histogram{activity.at("statement_bucket_counts")};
  for (size_t index = 0; index < histogram.bucket_counts.size(); ++index)
    histogram.bucket_counts[index] -= previous.at("statement_bucket_counts").at(index).get<uint64_t>();
  if (const std::optional<double> seconds = histogram.EstimateQuantileSeconds(0.99))
    rates["p99_ms"] = *seconds * 1000;
  double max_seconds = 0;
  for (const auto& [wait, total_seconds] : activity.at("wait_seconds").items()) {
    const double seconds = total_seconds.get<double>() - previous.at("wait_seconds").value(wait, 0.0);
    if (seconds > max_seconds) rates["main_wait"] = wait;
    max_seconds = std::max(max_seconds, seconds);
  }
  return rates;
}

// Of the replicas that both statuses have.
double CountReplicaReads(const json& database, const json& previous) {
  double read_count = 0;
  for (const json& replica : database.value("replicas", json::array())) {
    for (const json& earlier : previous.value("replicas", json::array())) {
      if (replica.at("pid").is_null() || replica.at("pid") != earlier.at("pid") ||
          replica.at("host") != earlier.at("host"))
        continue;
      read_count += replica.value("statement_count", 0.0) - earlier.value("statement_count", 0.0);
    }
  }
  return read_count;
}

// Adds the rates since `previous`, the same database's last status.
void AddRates(json& database, const json& previous, double interval_seconds) {
  if (previous.is_object() && !database.value("replicas", json::array()).empty())
    database["replica_reads_per_second"] =
        std::llround(CountReplicaReads(database, previous) / interval_seconds);
  if (!database.contains("page_hits") || !previous.contains("page_hits") ||
      database.at("pid") != previous.at("pid"))
    return;
  if (database.contains("activity") && previous.contains("activity"))
    database.update(CompareActivity(database.at("activity"), previous.at("activity"), interval_seconds));
  const double hit_count = database.value("page_hits", 0.0) - previous.value("page_hits", 0.0);
  const double miss_count = database.value("page_misses", 0.0) - previous.value("page_misses", 0.0);
  database["misses_per_second"] = std::llround(miss_count / interval_seconds);
  if (hit_count + miss_count > 0) database["hit_percent"] = 100 * hit_count / (hit_count + miss_count);
}

void RunTop(Context& context) {
  winsize terminal{};
  const bool is_live = !context.PrintsJson() && ioctl(STDOUT_FILENO, TIOCGWINSZ, &terminal) == 0;
  std::map<std::string, json> previous_statuses;
  int64_t previous_ns = 0;
  for (int round = 0; is_live || round < 2; ++round) {
    if (round > 0) io::SleepFor(kSecond);
    json reply = context.GetApi().Call("GET", "/v1/databases?status=true");
    const int64_t now_ns = io::GetMonotonicNs();
    json& databases = reply.at("databases");
    for (json& database : databases) {
      AddRates(database, std::exchange(previous_statuses[database.at("id")], database),
               static_cast<double>(now_ns - previous_ns) / kSecond);
    }
    previous_ns = now_ns;
    std::stable_sort(databases.begin(), databases.end(), [](const json& left, const json& right) {
      return std::pair(left.value("units", 0), left.value("session_count", 0)) >
             std::pair(right.value("units", 0), right.value("session_count", 0));
    });
    if (is_live) {
      ioctl(STDOUT_FILENO, TIOCGWINSZ, &terminal);
      if (terminal.ws_row > 2 && databases.size() > terminal.ws_row - 2U) {
        databases.erase(databases.begin() + terminal.ws_row - 2, databases.end());
      }
      fmt::print("\x1b[H\x1b[2J");
    } else if (round == 0) {
      continue;
    }
    context.PrintRows(reply, "databases",
                      {"name", "units", "resize_state", "session_count", "transactions_per_second",
                       "replica_reads_per_second", "p99_ms", "main_wait", "buffer_pool_bytes",
                       "working_set_bytes", "hit_percent", "misses_per_second", "resize_reason"});
    std::fflush(stdout);
  }
}

}  // namespace

void AddTopCommand(CLI::App& app, Context& context) {
  app.add_subcommand("top", "Watch the largest databases; prints once if the output is not a terminal")
      ->callback([&] { RunTop(context); });
}

}  // namespace tusker::cli
