#include <gtest/gtest.h>

#include "tests/simulation/branch_script.h"
#include "tests/simulation/report.h"
#include "tests/simulation/scenarios.h"

namespace tusker::simulation {
namespace {

#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
constexpr int64_t kStepStride = 60;
constexpr uint64_t kRandomSeedCount = 4;
#else
constexpr int64_t kStepStride = 3;
constexpr uint64_t kRandomSeedCount = 60;
#endif

std::string FindFailingStep(bool is_sliced, int64_t max_step_count) {
  return FindFailure(max_step_count / kStepStride + 1, [=](uint64_t seed) {
    const int64_t step_count = static_cast<int64_t>(seed) * kStepStride;
    LosePowerDuringBranch(seed, is_sliced, step_count, /*expects_completion=*/step_count == max_step_count);
  });
}

TEST(BranchTest, ASeedingSurvivesPowerLoss) { EXPECT_EQ(FindFailingStep(/*is_sliced=*/false, 300), ""); }

TEST(BranchTest, ASeedingOfSlicesSurvivesPowerLoss) {
  EXPECT_EQ(FindFailingStep(/*is_sliced=*/true, 360), "");
}

TEST(BranchTest, AKeyRotationRewritesSharedFilesOnlyIfTheDiskHasRoom) {
  const auto body = [](uint64_t seed) {
    const std::string old_key(64, 'a');
    const std::string new_key(64, 'b');
    ClusterOptions options = MakeBranchOptions();
    options.node.retention.max_bytes = 64 * kKiB;
    options.data_keys_by_boot = {DataKeys::Parse(old_key + "\n" + new_key).value(),
                                 DataKeys::Parse(new_key + "\n" + old_key).value()};
    BranchScript run(seed, /*is_sliced=*/false, options);
    Cluster& cluster = run.cluster;
    CommitPages(cluster, *run.source, 10'000, 1000, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(3 * kSecond);
    run.CreateBranch();
    run.OpenBranch();
    cluster.GetScheduler().RunFor(kSecond);
    Node& node = cluster.GetNode('A');
    CrashNodes(cluster, "A");
    node.disk.SetCapacity(node.disk.MeasureUsedBytes() * 108 / 100);
    StartNodes(cluster, "A");
    cluster.GetScheduler().RunFor(10 * kSecond);
    if (GetRarePathCount("simulator.write_refused") > 0) ReportViolation("the rotation has filled the disk");
    if (GetNodeCounter(node, "files_with_old_key") == 0) FailRun("no file waits for the rotation");
    node.disk.SetCapacity(kGiB);
    cluster.GetScheduler().RunFor(600 * kSecond);
    if (GetNodeCounter(node, "files_with_old_key") != 0) FailRun("the rotation has not resumed");
    run.VerifySource();
    run.VerifyBranch();
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(BranchTest, RandomFaultsBreakNoPromise) {
  EXPECT_EQ(FindFailure(kRandomSeedCount, RunRandomBranch), "");
}

}  // namespace
}  // namespace tusker::simulation
