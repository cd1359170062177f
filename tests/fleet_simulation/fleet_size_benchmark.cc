// The real CPU time that each kind of simulated process spends, as a fleet grows. See journal/fleet-size.md.
#include <benchmark/benchmark.h>

#include "tests/fleet_simulation/simulated_fleet.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

constexpr int kConcurrentCreationCount = 64;
constexpr int kCallCount = 100;
constexpr int64_t kIdleSeconds = 10;
constexpr int64_t kTimeoutNs = 1200 * kSecond;

// A process can hold only one simulation, so all benchmarks share this fleet, in ascending order of size.
class GrowingFleet {
 public:
  static GrowingFleet& GetInstance() {
    static auto* const instance = [] {
      StartReport(/*mutation=*/"", /*is_verbose=*/false);
      return new GrowingFleet(SimulatedFleet::Start(/*seed=*/1));
    }();
    return *instance;
  }

  SimulatedFleet& GetFleet() { return fleet_; }
  Scheduler& GetScheduler() { return fleet_.GetCluster().GetScheduler(); }
  int64_t GetDatabaseCount() const { return database_count_; }

  void CreateDatabases(int64_t total_count, int concurrent_count) {
    RunOperatorFibers(concurrent_count, [&] {
      while (database_count_ < total_count)
        CallApi("POST", "/v1/databases", {{"name", fmt::format("d{}", database_count_++)}, {"max_units", 1}});
    });
  }

  void RunOperatorFibers(int fiber_count, absl::FunctionRef<void()> body) {
    for (int index = fiber_count; index > 0; --index) {
      fleet_.GetOperator().SpawnFiber([&] {
        body();
        --fiber_count;
      });
    }
    if (!fleet_.RunUntil([&] { return fiber_count == 0; }, kTimeoutNs)) FailRun("the API calls timed out");
  }

  void CallApi(const std::string& method, const std::string& path, const nlohmann::json& body = nullptr) {
    if (const nlohmann::json reply = fleet_.CallApi(method, path, body); reply.contains("error"))
      FailRun("{} {} failed: {}", method, path, reply.dump());
  }

  // Reports, for each of `operation_count` operations, the CPU time by the first word of the process name.
  void MeasureCpu(benchmark::State& state, int64_t operation_count, absl::FunctionRef<void()> body) {
    const auto add_cpu_times = [&](double sign) {
      const double scale = sign / kMillisecond / static_cast<double>(operation_count);
      for (const auto& process : GetScheduler().GetProcesses()) {
        const std::string& name = process->GetName();
        state.counters[name.substr(0, name.find_first_of("- 0123456789")) + "_ms"].value +=
            scale * static_cast<double>(process->GetCpuNs());
      }
      state.counters["simulated_ms"].value += scale * static_cast<double>(GetScheduler().GetNowNs());
    };
    add_cpu_times(-1);
    while (state.KeepRunning()) body();
    add_cpu_times(1);
  }

 private:
  explicit GrowingFleet(SimulatedFleet& fleet) : fleet_(fleet) { GetScheduler().StartMeasuringCpu(); }

  SimulatedFleet& fleet_;
  int64_t database_count_ = 0;
};

void MeasureGrowth(benchmark::State& state, GrowingFleet& fleet) {
  fleet.MeasureCpu(state, std::max<int64_t>(1, state.range(0) - fleet.GetDatabaseCount()),
                   [&] { fleet.CreateDatabases(state.range(0), kConcurrentCreationCount); });
}

void MeasureIdleSecond(benchmark::State& state, GrowingFleet& fleet) {
  fleet.GetFleet().RunFor(kIdleSeconds * kSecond);
  fleet.MeasureCpu(state, kIdleSeconds, [&] { fleet.GetFleet().RunFor(kIdleSeconds * kSecond); });
}

void MeasureCreation(benchmark::State& state, GrowingFleet& fleet) {
  fleet.MeasureCpu(state, kCallCount,
                   [&] { fleet.CreateDatabases(fleet.GetDatabaseCount() + kCallCount, 1); });
}

void MeasureStatus(benchmark::State& state, GrowingFleet& fleet) {
  fleet.MeasureCpu(state, kCallCount, [&] {
    fleet.RunOperatorFibers(1, [&] {
      for (int index = 0; index < kCallCount; ++index)
        fleet.CallApi("GET", fmt::format("/v1/databases/d{}", index));
    });
  });
}

// Until every database of a lost host has a compute on another one.
void MeasureFailover(benchmark::State& state, GrowingFleet& growing_fleet) {
  SimulatedFleet& fleet = growing_fleet.GetFleet();
  Machine& host = fleet.GetAgent(0);
  const int64_t lost_count = std::ssize(host.ListComputes());
  const int64_t expected_count = GetRarePathCount("simulator.compute_serving") + lost_count;
  state.counters["lost_databases"] = static_cast<double>(lost_count);
  growing_fleet.MeasureCpu(state, std::max<int64_t>(1, lost_count), [&] {
    host.LosePower();
    if (!fleet.RunUntil([&] { return GetRarePathCount("simulator.compute_serving") >= expected_count; },
                        kTimeoutNs))
      FailRun("the failover of {} databases timed out", lost_count);
  });
  host.StartService();
}

[[maybe_unused]] const bool kIsRegistered = [] {
  // All simulated fibers share one process, whose 65,530 memory mappings last for about 10,000 databases.
  for (const int64_t database_count : {900, 3'000, 9'000}) {
    for (const auto& [name, measure] :
         {std::pair("Growth", &MeasureGrowth), std::pair("IdleSecond", &MeasureIdleSecond),
          std::pair("Creation", &MeasureCreation), std::pair("Status", &MeasureStatus),
          std::pair("Failover", &MeasureFailover)}) {
      benchmark::RegisterBenchmark(name,
                                   [function = measure](benchmark::State& state) {
                                     GrowingFleet& fleet = GrowingFleet::GetInstance();
                                     if (function != &MeasureGrowth)
                                       fleet.CreateDatabases(state.range(0), kConcurrentCreationCount);
                                     function(state, fleet);
                                   })
          ->Arg(database_count)
          ->Iterations(1)
          ->Unit(benchmark::kSecond);
    }
  }
  return true;
}();

}  // namespace
}  // namespace tusker::simulation
