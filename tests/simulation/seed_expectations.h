// Test expectations about the outcomes of many seeds.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "tests/simulation/report.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {

#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
inline constexpr bool kIsSanitized = true;
#else
inline constexpr bool kIsSanitized = false;
#endif

// Returns the rare paths that the seeds have reached.
inline std::set<std::string> ExpectPasses(const RunBody& body, uint64_t seed_count) {
  std::set<std::string> reached_paths;
  RunSeeds({.seed_count = kIsSanitized ? 1 : seed_count, .job_count = 4}, body, [&](const RunResult& result) {
    EXPECT_EQ(result.outcome, RunResult::Outcome::kPassed) << "seed " << result.seed << "\n" << result.output;
    for (const auto& [name, count] : result.counters) reached_paths.insert(name);
    return result.outcome == RunResult::Outcome::kPassed;
  });
  return reached_paths;
}

// A failed assertion counts too, if it is in `assertion_directory`.
inline void ExpectMutationIsCaught(const RunBody& body, const std::string& mutation,
                                   const char* assertion_directory = nullptr) {
  if (kIsSanitized) return;
  bool is_caught = false;
  RunSeeds({.seed_count = 100, .job_count = 4, .mutation = mutation}, body, [&](const RunResult& result) {
    is_caught |= result.outcome == RunResult::Outcome::kViolation ||
                 (assertion_directory != nullptr && result.outcome == RunResult::Outcome::kFailed &&
                  result.output.find(assertion_directory) != std::string::npos);
    return !is_caught;
  });
  EXPECT_TRUE(is_caught) << mutation;
}

}  // namespace tusker::simulation
