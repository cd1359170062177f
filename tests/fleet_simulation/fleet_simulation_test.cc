#include <gtest/gtest.h>

#include <set>

#include "tests/fleet_simulation/fleet_scenarios.h"
#include "tests/fleet_simulation/simulated_fleet.h"

namespace tusker::simulation {
namespace {

#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

// By seed.
std::map<uint64_t, RunResult> RunAndExpect(const RunBody& body, uint64_t seed_count,
                                           const std::string& mutation = "") {
  std::map<uint64_t, RunResult> results;
  RunSeeds({.seed_count = seed_count, .job_count = 4, .mutation = mutation}, body,
           [&](const RunResult& result) {
             EXPECT_EQ(result.outcome,
                       mutation.empty() ? RunResult::Outcome::kPassed : RunResult::Outcome::kViolation)
                 << "simulate_fleet --verbose --seed " << result.seed << " " << mutation << "\n"
                 << result.output;
             results[result.seed] = result;
             return true;
           });
  return results;
}

TEST(FleetSimulationTest, EveryDatabaseServesAgainAfterRandomFaults) {
  std::set<std::string> reached_paths;
  for (const auto& [seed, result] : RunAndExpect(RunRandomFleetFaults, kIsSanitized ? 2 : 120)) {
    for (const auto& [name, count] : result.counters) reached_paths.insert(name);
  }
  if (kIsSanitized) return;
  for (const char* name :
       {"agent.assignment_retried", "agent.hung_compute_killed", "controller.destination_refused",
        "controller.failover_for_storage", "controller.request_repeated", "simulator.etcd_reply_lost",
        "simulator.session_handed_over"}) {
    EXPECT_TRUE(reached_paths.contains(name)) << "no seed reached " << name;
  }
}

TEST(FleetSimulationTest, AProbeWithoutAnAddressEnds) {
  // In this schedule, the storage nodes forget a writer between two queries of one probe.
  constexpr uint64_t kSeed = 7000667;
  RunAndExpect([](uint64_t /*seed*/) { RunRandomFleetFaults(kSeed); }, 1);
}

TEST(FleetSimulationTest, SeedReplays) {
  const uint64_t seed_count = kIsSanitized ? 1 : 8;
  const auto first_results = RunAndExpect(RunRandomFleetFaults, seed_count);
  for (const auto& [seed, result] : RunAndExpect(RunRandomFleetFaults, seed_count))
    EXPECT_EQ(result.trace_hash, first_results.at(seed).trace_hash) << "seed " << seed;
}

TEST(FleetSimulationTest, PlacementVisitsOnlyTheDatabasesThatHaveChanged) {
  constexpr int64_t kDatabaseCount = 20;
  const auto create_databases = [](uint64_t seed) {
    SimulatedFleet& fleet = SimulatedFleet::Start(seed);
    for (int64_t index = 0; index < kDatabaseCount; ++index)
      fleet.RunApiCall("POST", "/v1/databases", {{"name", fmt::format("d{}", index)}});
  };
  const int64_t update_count =
      RunAndExpect(create_databases, 1).begin()->second.counters["controller.load_term_updated"];
  // In each of two sums, a creation changes its record and its compute's summary. Scans would visit 380.
  EXPECT_GE(update_count, kDatabaseCount);
  EXPECT_LE(update_count, 2 * 4 * kDatabaseCount);
}

TEST(FleetSimulationTest, DirectedSchedulesPassAndCatchTheirMutations) {
  for (const Scenario& scenario : ListFleetScenarios()) {
    SCOPED_TRACE(scenario.name);
    RunAndExpect(scenario.body, kIsSanitized ? 1 : 12);
    if (!scenario.mutation.empty() && !kIsSanitized) RunAndExpect(scenario.body, 4, scenario.mutation);
  }
}

}  // namespace
}  // namespace tusker::simulation
