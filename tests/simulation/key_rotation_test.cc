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

TEST(KeyRotationTest, RandomFaultsBreakNoPromise) {
  EXPECT_EQ(FindFailure(kSeedCount, RunRandomFaultsWithKeyRotation), "")
      << "simulate --scenario random_with_key_rotation";
}

}  // namespace
}  // namespace tusker::simulation
