#include "tests/simulation/report.h"

#include <unistd.h>

#include <map>

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "tests/simulation/scheduler.h"

namespace tusker::simulation {
namespace {

struct Report final : SimulationHooks {
  bool IsMutationEnabled(std::string_view name) override { return name == mutation; }

  void CountRarePath(std::string_view name) override {
    auto counter = counters.find(name);
    if (counter == counters.end()) counter = counters.emplace(name, 0).first;
    ++counter->second;
    ++total_count;
    Trace("[{}]", name);
  }

  std::string mutation;
  bool is_verbose = false;
  int64_t now_ns = 0;
  uint64_t trace_hash = 0;
  int64_t total_count = 0;
  std::map<std::string, int64_t, std::less<>> counters;
};

Report& GetReport() { return static_cast<Report&>(*simulation_hooks); }

std::string DescribeMoment() {
  const auto* process = static_cast<const Process*>(io::EventLoop::GetCurrent());
  return fmt::format("{:.3f} ms, {}", static_cast<double>(GetReport().now_ns) / 1e6,
                     process != nullptr ? process->GetName() : "driver");
}

}  // namespace

void StartReport(std::string mutation, bool is_verbose) {
  simulation_hooks = new Report;
  GetReport().mutation = std::move(mutation);
  GetReport().is_verbose = is_verbose;
  SetLogLevel(is_verbose ? LogLevel::kDebug : LogLevel::kError);
}

void FinishReport() {
  std::string text = fmt::format("{}{}\n", kTraceHashPrefix, GetReport().trace_hash);
  for (const auto& [name, count] : GetReport().counters)
    text += fmt::format("{}{} {}\n", kCounterPrefix, name, count);
  fmt::print(stderr, "{}", text);
}

void RecordStep(int64_t now_ns, uint64_t process_id) {
  Report& report = GetReport();
  report.now_ns = now_ns;
  report.trace_hash = HashInteger(report.trace_hash + now_ns) ^ process_id;
}

void RecordBytes(std::string_view bytes) {
  GetReport().trace_hash = HashBytes(bytes, GetReport().trace_hash);
}

int64_t GetRarePathCount(std::string_view name) {
  const auto counter = GetReport().counters.find(name);
  return counter != GetReport().counters.end() ? counter->second : 0;
}

int64_t GetTotalRarePathCount() { return GetReport().total_count; }

void WriteTrace(fmt::string_view format, fmt::format_args arguments) {
  if (GetReport().is_verbose)
    fmt::print(stderr, "{}: {}\n", DescribeMoment(), fmt::vformat(format, arguments));
}

void ExitWithMessage(int exit_code, std::string_view message) {
  fmt::print(stderr, "{} at {}: {}\n", exit_code == kViolationExitCode ? "violation" : "failure",
             DescribeMoment(), message);
  _exit(exit_code);
}

}  // namespace tusker::simulation
