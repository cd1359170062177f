#include <gtest/gtest.h>

#include "tests/simulation/scenarios.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
constexpr int64_t kStepStride = 20;
#else
constexpr int64_t kStepStride = 1;
#endif

std::string FindFailingStep(bool is_sliced, int64_t max_step_count) {
  return FindFailure(max_step_count / kStepStride + 1, [=](uint64_t seed) {
    const int64_t step_count = static_cast<int64_t>(seed) * kStepStride;
    LosePowerDuringClone(seed, is_sliced, step_count, /*expects_completion=*/step_count == max_step_count);
  });
}

TEST(CloneTest, SurvivesPowerLossAtEveryStep) { EXPECT_EQ(FindFailingStep(/*is_sliced=*/false, 140), ""); }

TEST(CloneTest, SurvivesPowerLossAtEveryStepWithSlices) {
  EXPECT_EQ(FindFailingStep(/*is_sliced=*/true, 220), "");
}

}  // namespace
}  // namespace tusker::simulation
