#include "bench/load/machine_group.h"

#include <fmt/core.h>

#include "bench/load/connection.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/random.h"

namespace tusker::bench {
namespace {

constexpr int64_t kPollIntervalNs = 100 * kMillisecond;
constexpr int64_t kStepTimeoutNs = 300 * kSecond;
// The leader loads the data before it offers its job.
constexpr int64_t kJoinTimeoutNs = 1800 * kSecond;
// The database may have shrunk to one unit when the results are sent.
constexpr size_t kResultChunkBytes = 256 * kKiB;

constexpr char kCreateTables[] = R"(
DROP TABLE IF EXISTS bench_job, bench_results;
CREATE TABLE bench_job (
  id text, job text, machine_count int, joined_count int, ready_count int, finished_count int,
  offered_until timestamptz, starts_at timestamptz);
CREATE TABLE bench_results (run_id text, machine_index int, byte_offset bigint, chunk text);
)";

// Repeats `sql` until it returns a row.
QueryResult WaitForRow(Connection& connection, const std::string& sql,
                       const std::vector<std::string>& parameters, const char* description,
                       int64_t timeout_ns = kStepTimeoutNs) {
  for (const int64_t deadline_ns = io::GetMonotonicNs() + timeout_ns; io::GetMonotonicNs() < deadline_ns;
       io::SleepFor(kPollIntervalNs)) {
    try {
      if (QueryResult result = connection.ExecuteUnnamed(sql, parameters); result.GetRowCount() > 0)
        return result;
    } catch (const SqlError& error) {
      // The leader has not created the tables yet, or is replacing them.
      if (error.sqlstate != "42P01" && error.sqlstate != "40001") throw;
    }
  }
  throw std::runtime_error(
      fmt::format("timed out after {} s waiting for {}", timeout_ns / kSecond, description));
}

}  // namespace

MachineGroup MachineGroup::Lead(const std::string& url, int machine_count, const std::string& job) {
  const std::string run_id = std::to_string(io::GetSystemRandom().GenerateUint64());
  Connection connection(url);
  connection.Execute(kCreateTables);
  connection.ExecuteUnnamed("INSERT INTO bench_job VALUES ($1, $2, $3, 1, 0, 1, NULL, NULL)",
                            {run_id, job, std::to_string(machine_count)});
  fmt::print(stderr, "Waiting for {} other machines to run \"tusker bench join\".\n", machine_count - 1);
  // The offer expires unless it is renewed, so nobody joins a leader that was interrupted.
  WaitForRow(connection,
             "WITH run AS (UPDATE bench_job SET offered_until = now() + interval '2 seconds' RETURNING *) "
             "SELECT 1 FROM run WHERE joined_count = machine_count",
             {}, "the other machines to join");
  return {url, run_id, 0, job};
}

MachineGroup MachineGroup::Join(const std::string& url) {
  Connection connection(url);
  fmt::print(stderr, "Waiting for \"tusker bench onsale --machines N\" on this database.\n");
  const QueryResult run = WaitForRow(connection,
                                     "UPDATE bench_job SET joined_count = joined_count + 1 "
                                     "WHERE joined_count < machine_count AND offered_until > now() "
                                     "RETURNING id, joined_count - 1, job",
                                     {}, "a run to join", kJoinTimeoutNs);
  return {url, run.GetText(0, 0), static_cast<int>(run.GetInteger(0, 1)), run.GetText(0, 2)};
}

int64_t MachineGroup::AgreeOnStart() const {
  Connection connection(url_);
  // The last machine's value stays.
  connection.ExecuteUnnamed(
      "UPDATE bench_job SET ready_count = ready_count + 1, starts_at = now() + interval '1 second' "
      "WHERE id = $1",
      {run_id_});
  const QueryResult remaining_seconds =
      WaitForRow(connection,
                 "SELECT extract(epoch FROM starts_at - clock_timestamp()) FROM bench_job "
                 "WHERE id = $1 AND ready_count = machine_count",
                 {run_id_}, "the other machines to open their sessions");
  return io::GetMonotonicNs() + static_cast<int64_t>(std::atof(remaining_seconds.GetText()) * kSecond);
}

void MachineGroup::SendResult(std::string_view result) const {
  Connection connection(url_);
  for (size_t offset = 0; offset < result.size(); offset += kResultChunkBytes) {
    connection.ExecuteUnnamed("INSERT INTO bench_results VALUES ($1, $2, $3, $4)",
                              {run_id_, std::to_string(machine_index_), std::to_string(offset),
                               std::string(result.substr(offset, kResultChunkBytes))});
  }
  connection.ExecuteUnnamed("UPDATE bench_job SET finished_count = finished_count + 1 WHERE id = $1",
                            {run_id_});
}

std::vector<std::string> MachineGroup::CollectResults() const {
  Connection connection(url_);
  const int64_t machine_count =
      WaitForRow(connection, "SELECT machine_count FROM bench_job WHERE finished_count = machine_count", {},
                 "the results of the other machines")
          .GetInteger();
  const QueryResult chunks = connection.ExecuteUnnamed(
      "SELECT machine_index, chunk FROM bench_results WHERE run_id = $1 ORDER BY byte_offset", {run_id_});
  std::vector<std::string> results(machine_count - 1);
  for (int row = 0; row < chunks.GetRowCount(); ++row)
    results.at(chunks.GetInteger(row, 0) - 1) += chunks.GetText(row, 1);
  connection.Execute("DROP TABLE bench_job, bench_results");
  return results;
}

}  // namespace tusker::bench
