// A job of two seconds each minute on an otherwise idle database.
#include <fmt/core.h>

#include <future>
#include <list>

#include "admin/process_info.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int kFixedUnits = 64;
constexpr double kJobSeconds = 2;

// Runs one statement in each session at once, and returns the seconds until the last has ended.
double RunJob(std::list<Connection>& connections, int64_t row_count) {
  const int64_t start_ns = io::GetMonotonicNs();
  const std::string sql = fmt::format("SELECT sum(n) FROM generate_series(1, {}) n", row_count);
  std::vector<std::future<int64_t>> sums;
  sums.reserve(connections.size());
  for (Connection& connection : connections) {
    sums.push_back(std::async(std::launch::async, [&] { return connection.Execute(sql).GetInteger(); }));
  }
  for (std::future<int64_t>& sum : sums) {
    if (sum.get() != row_count * (row_count + 1) / 2) throw WrongAnswer("the job returned a wrong sum");
  }
  return static_cast<double>(io::GetMonotonicNs() - start_ns) / kSecond;
}

}  // namespace

Report RunPeriodicJob(const BenchOptions& options) {
  constexpr int kJobCount = 3;
  const auto period_ns =
      static_cast<int64_t>((options.is_full_scale ? 60 : 15) * options.time_scale * kSecond);
  const Target target(options);
  target.GetLocalCluster();
  RequireUnits(target, kFixedUnits);
  std::list<Connection> connections;
  while (std::ssize(connections) < std::max(options.session_count, 1))
    connections.emplace_back(target.GetUrl());

  target.SetBounds(kFixedUnits, kFixedUnits, /*waits=*/true);
  constexpr int64_t kCalibrationRowCount = 20'000'000;
  const auto row_count =
      static_cast<int64_t>(kCalibrationRowCount * kJobSeconds / RunJob(connections, kCalibrationRowCount));
  const double fixed_seconds = RunJob(connections, row_count);
  CoolDown(target, 1, kFixedUnits);
  io::SleepFor(std::min(period_ns, 10 * kSecond));

  const auto read_unit_seconds = [&] {
    return std::atof(connections.front().Execute("SELECT unit_seconds FROM tusker_status").GetText());
  };
  const auto read_cpu_seconds = [&] {
    return admin::ReadProcessInfo(target.GetComputePid()).value().cpu_seconds;
  };
  double unit_seconds = -read_unit_seconds();
  double cpu_seconds = -read_cpu_seconds();
  double slowest_seconds = 0;
  for (int index = 0; index < kJobCount; ++index) {
    const int64_t next_start_ns = io::GetMonotonicNs() + period_ns;
    slowest_seconds = std::max(slowest_seconds, RunJob(connections, row_count));
    io::SleepFor(next_start_ns - io::GetMonotonicNs());
  }
  unit_seconds += read_unit_seconds();
  cpu_seconds += read_cpu_seconds();

  const double allowed_unit_seconds =
      2 * cpu_seconds / UnitScale::GetCpuCores(1) + static_cast<double>(kJobCount * period_ns) / kSecond;
  Report report("oscillation");
  report.AddFigure("fixed_size_job_seconds", fixed_seconds);
  report.AddFigure("slowest_job_seconds", slowest_seconds);
  report.AddFigure("cpu_seconds", cpu_seconds);
  report.AddFigure("unit_seconds", unit_seconds);
  report.AddFigure("allowed_unit_seconds", allowed_unit_seconds);
  report.AddFigure("meets_target",
                   unit_seconds <= allowed_unit_seconds && slowest_seconds <= 1.3 * fixed_seconds);
  return report;
}

}  // namespace tusker::bench
