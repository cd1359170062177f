#include <gtest/gtest.h>

#include "tests/simulation/random_run.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
constexpr uint64_t kSeedCount = 4;
#else
constexpr uint64_t kSeedCount = 40;
#endif

TEST(SlicesTest, RandomFaultsBreakNoPromise) {
  EXPECT_EQ(FindFailure(kSeedCount, RunRandomFaultsOnSlices), "") << "simulate --scenario random_on_slices";
}

// This seed has slow disks, and a `fetch_log_bytes` of less than one block.
TEST(SlicesTest, LogMembersCatchUpInSmallFrames) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the seed is too slow under this sanitizer";
#endif
  EXPECT_EQ(FindFailure(1, [](uint64_t) { RunRandomFaultsOnSlices(99); }), "");
}

}  // namespace
}  // namespace tusker::simulation
