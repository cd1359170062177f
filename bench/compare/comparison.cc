#include "bench/compare/comparison.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "admin/process_info.h"

namespace tusker::bench {
namespace {

constexpr int kRoundCount = 3;
// The last of the ports that a local cluster may use.
constexpr int kPeerPortOffset = 199;

double GetMedian(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  return values[values.size() / 2];
}

double RoundToTenths(double value) { return std::round(value * 10) / 10; }

double ReadCpuSecondsOrZero(int pid) {
  return admin::ReadProcessInfo(pid).value_or(admin::ProcessInfo()).cpu_seconds;
}

}  // namespace

Comparison::Comparison(const BenchOptions& options, Report& report)
    : options_(options),
      report_(report),
      target_(options),
      peer_(target_.GetLocalCluster().GetSettings().port + kPeerPortOffset,
            target_.GetLocalCluster().GetSettings().compute_cpus,
            target_.GetLocalCluster().GetSettings().storage_cpus) {
  const int units = options.fixed_units > 0 ? options.fixed_units : target_.GetAvailableUnits();
  target_.SetBounds(units, units, /*waits=*/true);
  report.AddFigure("units", units);
  report.AddFigure("peer_version", Connection(peer_.GetUrl()).Execute("SHOW server_version").GetText());
}

int Comparison::GetRunSeconds() const {
  return std::max(1, static_cast<int>((options_.is_full_scale ? 12 : 2) * options_.time_scale));
}

void Comparison::Prepare(const std::function<void(const System&)>& prepare) {
  prepare(Select(SystemKind::kTusker));
  prepare(Select(SystemKind::kSingleCopyPeer));
  Connection(peer_.GetUrl()).Execute("CHECKPOINT");
}

System Comparison::Select(SystemKind kind) {
  if (kind == SystemKind::kTusker) return {kind, "tusker", target_.GetUrl()};
  peer_.SetReplicated(kind == SystemKind::kPeer);
  return {kind, kind == SystemKind::kPeer ? "peer" : "single_copy", peer_.GetUrl()};
}

void Comparison::Measure(const std::string& name, const std::vector<SystemKind>& kinds,
                         const std::function<Work(const System&)>& run) {
  struct Series {
    std::string system_name;
    std::vector<double> rates;
    std::vector<double> server_cpu_us;
    std::vector<double> storage_cpu_us;
  };
  std::vector<Series> all_series(kinds.size());
  for (int round = 0; round < kRoundCount; ++round) {
    for (size_t index = 0; index < kinds.size(); ++index) {
      const System system = Select(kinds[index]);
      const CpuSeconds before = ReadCpuSeconds(system.kind);
      const Work work = run(system);
      const CpuSeconds after = ReadCpuSeconds(system.kind);
      Series& series = all_series[index];
      series.system_name = system.name;
      series.rates.push_back(work.count_per_second);
      series.server_cpu_us.push_back((after.server - before.server) * 1e6 / work.count);
      series.storage_cpu_us.push_back((after.storage - before.storage) * 1e6 / work.count);
      fmt::print(stderr, "{:<24}{:<12}{:>12.0f}/s{:>10.1f} us of CPU each\n", name, system.name,
                 work.count_per_second, series.server_cpu_us.back());
    }
  }
  nlohmann::ordered_json figure;
  for (Series& series : all_series) {
    std::sort(series.rates.begin(), series.rates.end());
    nlohmann::ordered_json& entry = figure[series.system_name];
    for (const double rate : series.rates) entry["per_second"].push_back(std::llround(rate));
    entry["cpu_us"] = RoundToTenths(GetMedian(series.server_cpu_us));
    entry["storage_cpu_us"] = RoundToTenths(GetMedian(series.storage_cpu_us));
    if (&series == all_series.data()) continue;
    entry["tusker_ratio"] =
        std::round(100 * GetMedian(all_series[0].rates) / std::max(1.0, GetMedian(series.rates))) / 100;
  }
  report_.AddFigure(name, figure);
}

Comparison::CpuSeconds Comparison::ReadCpuSeconds(SystemKind kind) const {
  if (kind != SystemKind::kTusker) return {peer_.ReadServerCpuSeconds(), peer_.ReadStorageCpuSeconds()};
  CpuSeconds cpu_seconds{.server = ReadCpuSecondsOrZero(target_.GetComputePid())};
  for (const auto& [role, pid] : target_.ListNodePids()) {
    if (role == "gateway") cpu_seconds.server += ReadCpuSecondsOrZero(pid);
    if (role == "storage") cpu_seconds.storage += ReadCpuSecondsOrZero(pid);
  }
  return cpu_seconds;
}

}  // namespace tusker::bench
