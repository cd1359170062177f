#include <gtest/gtest.h>

#include "storage_protocol/disk_thresholds.h"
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
  const auto body = [](int64_t capacity_percent, uint64_t seed) {
    constexpr uint64_t kPageCount = 1000;
    const std::string old_key(64, 'a');
    const std::string new_key(64, 'b');
    ClusterOptions options = MakeBranchOptions();
    options.node.retention.max_bytes = 64 * kKiB;
    options.data_keys_by_boot = {DataKeys::Parse(old_key + "\n" + new_key).value(),
                                 DataKeys::Parse(new_key + "\n" + old_key).value()};
    BranchScript run(seed, /*is_sliced=*/false, options);
    Cluster& cluster = run.cluster;
    CommitPages(cluster, *run.source, 10'000, kPageCount, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(3 * kSecond);
    run.CreateBranch();
    run.OpenBranch();
    cluster.GetScheduler().RunFor(kSecond);
    Node& node = cluster.GetNode('A');
    CrashNodes(cluster, "A");
    const int64_t initial_bytes = node.disk.MeasureUsedBytes();
    node.disk.SetCapacity(initial_bytes * capacity_percent / 100);
    StartNodes(cluster, "A");
    cluster.GetScheduler().RunFor(10 * kSecond);
    if (GetRarePathCount("simulator.write_refused") > 0) ReportViolation("the rotation has filled the disk");
    // With less free space, the source would exceed its size limit and refuse all writes.
    const int64_t capacity_bytes = initial_bytes * capacity_percent / 100;
    const auto required_bytes = static_cast<int64_t>(
        storage::kDatabaseGrowthFloor.ComputeBytes(capacity_bytes) + kPageCount * page::kPageBytes / 8);
    if (node.disk.MeasureUsedBytes() > std::max(initial_bytes * 102 / 100, capacity_bytes - required_bytes))
      ReportViolation("the rotation has taken the free space that the source needs for writes");
    if (GetNodeCounter(node, "files_with_old_key") == 0) FailRun("no file waits for the rotation");
    node.disk.SetCapacity(kGiB);
    cluster.GetScheduler().RunFor(600 * kSecond);
    if (GetNodeCounter(node, "files_with_old_key") != 0) FailRun("the rotation has not resumed");
    run.VerifySource();
    run.VerifyBranch();
  };
  for (const int64_t capacity_percent : {108, 160})
    EXPECT_EQ(FindFailure(2, std::bind_front(body, capacity_percent)), "") << capacity_percent;
}

TEST(BranchTest, RandomFaultsBreakNoPromise) {
  EXPECT_EQ(FindFailure(kRandomSeedCount, RunRandomBranch), "");
}

}  // namespace
}  // namespace tusker::simulation
