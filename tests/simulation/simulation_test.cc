#include <gtest/gtest.h>

#include <set>

#include "tests/simulation/random_run.h"
#include "tests/simulation/scenarios.h"

namespace tusker::simulation {
namespace {

#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
constexpr bool kIsSanitized = true;
constexpr uint64_t kRandomSeedCount = 60;
#else
constexpr bool kIsSanitized = false;
constexpr uint64_t kRandomSeedCount = 1500;
#endif

constexpr size_t kJobCount = 4;

constexpr uint64_t kReplaySeedCount = kIsSanitized ? 3 : 60;
constexpr uint64_t kScenarioSeedCount = kIsSanitized ? 1 : 5;

TEST(SimulationTest, RandomFaultsBreakNoPromise) {
  std::set<std::string> reached_paths;
  RunSeeds({.seed_count = kRandomSeedCount, .job_count = kJobCount}, RunRandomFaults,
           [&](const RunResult& result) {
             EXPECT_EQ(result.outcome, RunResult::Outcome::kPassed)
                 << "simulate --verbose --seed " << result.seed << "\n"
                 << result.output;
             for (const auto& [name, count] : result.counters) reached_paths.insert(name);
             return true;
           });
  if (kIsSanitized) return;
  for (const char* name : {"base_file_written_directly",
                           "btree_merge",
                           "buffer_shrink_awaits_quorum",
                           "buffer_wait_for_uncommitted_pages",
                           "damaged_run_entry_dropped",
                           "empty_copy_admitted",
                           "generation_confirmed",
                           "journal_damage_found",
                           "journal_disk_full",
                           "journal_write_failed",
                           "lagging_node_skipped",
                           "log_spooled",
                           "log_truncated",
                           "opening_found_joint_configuration",
                           "orphaned_page_file_removed",
                           "page_batch_hedged",
                           "page_batch_needs_log_tail",
                           "page_batch_refused",
                           "page_repaired",
                           "page_sent_as_stored",
                           "pages_fetched_from_peer",
                           "partition_folded",
                           "partition_made_dense",
                           "quorum_lost",
                           "retained_log_file_recycled",
                           "retained_log_unreadable",
                           "run_index_damaged",
                           "run_merge_failed",
                           "run_page_folded",
                           "runs_merged",
                           "simulator.block_torn",
                           "simulator.pool_shrunk",
                           "simulator.volume_rebuilt",
                           "transaction.deadlock",
                           "transaction.recovery_rollback",
                           "transaction.snapshot_advanced",
                           "transaction.stackless_lock_wait",
                           "writer_fenced"}) {
    EXPECT_TRUE(reached_paths.contains(name)) << "no seed reached " << name;
  }
}

TEST(SimulationTest, ReadErrorsBreakNoPromise) {
  bool has_read_failed = false;
  RunSeeds({.seed_count = kRandomSeedCount / 10, .job_count = kJobCount}, RunRandomFaultsWithReadErrors,
           [&](const RunResult& result) {
             EXPECT_EQ(result.outcome, RunResult::Outcome::kPassed)
                 << "simulate --verbose --scenario random_with_read_errors --seed " << result.seed << "\n"
                 << result.output;
             has_read_failed = has_read_failed || result.counters.contains("simulator.read_failed");
             return true;
           });
  EXPECT_TRUE(has_read_failed || kIsSanitized);
}

TEST(SimulationTest, SeedReplaysAtOtherAddresses) {
  // Abseil's iteration order depends on addresses, so the replay runs on a fragmented heap.
  const auto replay = [](uint64_t seed) {
    std::vector<std::string> allocations;
    for (size_t index = 0; index < 1000; ++index) allocations.emplace_back(16 + index * 7 % 900, ' ');
    for (size_t index = 0; index < allocations.size(); index += 2) std::string().swap(allocations[index]);
    RunRandomFaults(seed);
  };
  std::map<uint64_t, uint64_t> trace_hashes;
  std::set<uint64_t> distinct_hashes;
  const RunOptions options{.seed_count = kReplaySeedCount, .job_count = kJobCount};
  RunSeeds(options, RunRandomFaults, [&](const RunResult& result) {
    distinct_hashes.insert(trace_hashes[result.seed] = result.trace_hash);
    return true;
  });
  RunSeeds(options, replay, [&](const RunResult& result) {
    EXPECT_EQ(result.trace_hash, trace_hashes[result.seed]) << "seed " << result.seed;
    return true;
  });
  EXPECT_EQ(distinct_hashes.size(), kReplaySeedCount);
}

using DirectedScheduleTest = testing::TestWithParam<size_t>;

TEST_P(DirectedScheduleTest, PassesAndCatchesItsMutation) {
  const Scenario scenario = ListScenarios()[GetParam()];
  const auto expect_outcome = [&](const std::string& mutation, RunResult::Outcome outcome) {
    RunSeeds({.seed_count = kScenarioSeedCount, .job_count = kJobCount, .mutation = mutation}, scenario.body,
             [&](const RunResult& result) {
               EXPECT_EQ(result.outcome, outcome)
                   << "seed " << result.seed << ", mutation \"" << mutation << "\"\n"
                   << result.output;
               return true;
             });
  };
  expect_outcome("", RunResult::Outcome::kPassed);
#ifdef __SANITIZE_THREAD__
  // These mutations take up to minutes each under this sanitizer. The other builds run them.
  for (const Scenario& slice_scenario : ListSliceScenarios()) {
    if (slice_scenario.name == scenario.name) return;
  }
#endif
  if (!scenario.mutation.empty()) expect_outcome(scenario.mutation, RunResult::Outcome::kViolation);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, DirectedScheduleTest, testing::Range<size_t>(0, ListScenarios().size()),
                         [](const auto& parameter) { return ListScenarios()[parameter.param].name; });

}  // namespace
}  // namespace tusker::simulation
