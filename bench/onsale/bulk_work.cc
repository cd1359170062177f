#include "bench/onsale/bulk_work.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <fmt/compile.h>
#include <fmt/format.h>
#include <unistd.h>

#include "bench/onsale/disturbances.h"
#include "common/checksum.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

// A divisor of both row counts, and coprime with kCategoryMultiplier, so all categories have the same size.
constexpr int kCategoryCount = 10'000;
constexpr int kCategoryMultiplier = 7919;
constexpr int64_t kPurgeTimeoutNs = 600 * kSecond;

std::string MakeToken(int64_t id) { return fmt::format(FMT_COMPILE("{:016x}"), HashInteger(id)); }

void AppendRow(int64_t id, std::string& output) {
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("{0}\t{1}\t{2}\t{0:x>100}\t\\N\n"), id,
                 id * kCategoryMultiplier % kCategoryCount, MakeToken(id));
}

// Nothing if the server is not Tusker.
std::optional<int64_t> ReadUndoBytes(Connection& connection) {
  try {
    return connection.Execute("SELECT undo_bytes FROM tusker_transactions").GetInteger();
  } catch (const SqlError& error) {
    if (error.sqlstate == "42P01") return std::nullopt;
    throw;
  }
}

// Returns once the old row versions are gone, apart from the few that the on-sale has at any time.
void PurgeOldVersions(Connection& connection) {
  if (!ReadUndoBytes(connection)) return static_cast<void>(connection.Execute("VACUUM onsale_bulk"));
  const int64_t deadline_ns = io::GetMonotonicNs() + kPurgeTimeoutNs;
  for (; ReadUndoBytes(connection) > 2 * kMiB; io::SleepFor(20 * kMillisecond)) {
    if (io::GetMonotonicNs() > deadline_ns)
      throw std::runtime_error(fmt::format("the purge took over {} s", kPurgeTimeoutNs / kSecond));
  }
}

double GetDurationSeconds(const BulkStepResult& step) {
  return static_cast<double>(step.end_ns - step.start_ns) / kSecond;
}

}  // namespace

std::vector<BulkStepResult> RunBulkSteps(const Target& target, const BenchOptions& options, int64_t gap_ns) {
  const int64_t row_count = options.is_full_scale ? 1'500'000 : 100'000;
  Connection connection(target.GetUrl());
  connection.Execute("DROP TABLE IF EXISTS onsale_bulk");
  connection.Execute(
      "CREATE TABLE onsale_bulk (id bigint PRIMARY KEY, category int, token text, padding text, backfill "
      "text)");
  const auto count_rows = [](Connection& source, const std::string& condition) {
    return source.Execute("SELECT count(*) FROM onsale_bulk WHERE " + condition).GetInteger();
  };
  std::vector<BulkStepResult> steps;
  const auto run_step = [&](const char* name, const std::function<void()>& run,
                            const std::function<bool()>& check) {
    io::SleepFor(gap_ns);
    BulkStepResult step{name, io::GetMonotonicNs()};
    run();
    step.end_ns = io::GetMonotonicNs();
    io::SleepFor(gap_ns);
    step.is_correct = check();
    steps.push_back(step);
  };

  run_step(
      "copy", [&] { connection.CopyRows("COPY onsale_bulk FROM STDIN", 1, row_count, AppendRow); },
      [&] { return count_rows(connection, "true") == row_count; });
  run_step(
      "index", [&] { connection.Execute("CREATE INDEX ON onsale_bulk (category)"); },
      [&] { return count_rows(connection, "category = 7") == row_count / kCategoryCount; });
  run_step(
      "concurrent_index", [&] { connection.Execute("CREATE INDEX CONCURRENTLY ON onsale_bulk (token)"); },
      [&] { return count_rows(connection, "token = '" + MakeToken(row_count / 2) + "'") == 1; });
  // Both statements that leave old versions include their purge, which would otherwise disturb the next step.
  const auto execute_and_purge = [&](const char* sql) {
    connection.Execute(sql);
    PurgeOldVersions(connection);
  };
  run_step(
      "backfill", [&] { execute_and_purge("UPDATE onsale_bulk SET backfill = token"); },
      [&] { return count_rows(connection, "backfill = token") == row_count; });
  bool is_report_consistent = false;
  run_step(
      "report",
      [&] {
        connection.Execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        is_report_consistent = RunRevenueReport(connection);
        connection.Execute("COMMIT");
      },
      [&] { return is_report_consistent; });

  // The clone is dropped last, because deleting its files loads the disk.
  const std::string clone_name = fmt::format("bench_clone_{}", getpid());
  std::string clone_url;
  const absl::Cleanup drop_clone = [&] {
    if (!clone_url.empty()) target.PurgeDatabase(clone_name);
  };
  if (target.IsManaged() && !options.skips_clone) {
    run_step(
        "clone",
        [&] {
          clone_url = target.GetApi().SeedDatabase(
              admin::ApiClient::GetDatabasePath(target.GetName()) + "/clone", {{"name", clone_name}});
          target.GetApi().WaitUntilServing(clone_name, 60 * kSecond);
        },
        [&] {
          Connection clone(clone_url);
          return count_rows(clone, "backfill = token") == row_count;
        });
  }
  run_step(
      "delete", [&] { execute_and_purge("DELETE FROM onsale_bulk WHERE id % 10 <> 0"); },
      [&] { return count_rows(connection, "true") == row_count / 10; });
  connection.Execute("DROP TABLE onsale_bulk");
  return steps;
}

void AddBulkFigures(const std::vector<BulkStepResult>& idle_steps,
                    const std::vector<BulkStepResult>& peak_steps, const LoadResult& load, Report& report) {
  nlohmann::ordered_json rows = nlohmann::ordered_json::array();
  std::vector<std::string> incorrect_names;
  std::vector<std::string> late_names;
  for (size_t index = 0; index < peak_steps.size(); ++index) {
    const BulkStepResult& step = peak_steps[index];
    if (!step.is_correct || !idle_steps[index].is_correct) incorrect_names.push_back(step.name);
    if (load.GetSecondIndex(step.end_ns) >= std::ssize(load.seconds)) {
      late_names.push_back(step.name);
      continue;
    }
    // The next second counts too, because storage may still be working on the step's log.
    const int first_second = load.GetSecondIndex(step.start_ns);
    const int end_second = load.GetSecondIndex(step.end_ns) + 2;
    const double idle_seconds = GetDurationSeconds(idle_steps[index]);
    rows.push_back({{"name", step.name},
                    {"worst_second_p99_ms", load.FindWorstWindow(1, first_second, end_second).first},
                    {"seconds", RoundFigure(GetDurationSeconds(step))},
                    {"idle_seconds", RoundFigure(idle_seconds)},
                    {"time_ratio", RoundFigure(GetDurationSeconds(step) / idle_seconds)},
                    {"start_second", first_second},
                    {"stolen_cpu_seconds",
                     RoundFigure(load.Merge(first_second, end_second).server.stolen_cpu_seconds)}});
  }
  report.AddFigure("bulk_steps", rows);
  report.AddCheck("every bulk step had the right result", incorrect_names.empty(),
                  absl::StrJoin(incorrect_names, ", "));
  report.AddCheck("every bulk step ended within --peak-seconds", late_names.empty(),
                  absl::StrJoin(late_names, ", "));
}

}  // namespace tusker::bench
