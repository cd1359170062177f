#include <gtest/gtest.h>

#include "tests/simulation/random_run.h"
#include "tests/simulation/report.h"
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

// The last old file of retained log is due for recycling, and the new log is too short to overwrite it.
TEST(KeyRotationTest, NoPlaintextRemainsOnceNoFileHasAnOldKey) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = 96 * kKiB;
    options.node.retention.file_bytes = 32 * kKiB;
    options.data_keys_by_boot = {DataKeys(), DataKeys::Parse(std::string(64, 'a')).value()};
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    const auto commit_and_checkpoint = [&](char value) {
      CommitPages(cluster, writer, 1, 3, value);
      cluster.GetScheduler().RunFor(kSecond);
    };
    const auto find_plaintext = [&]() -> std::string {
      for (const auto& [path, content] : node.disk.TakeSnapshot()) {
        for (const SimulatedDisk::Block& block : content.blocks) {
          if (block != nullptr &&
              std::string_view(block->data(), block->size()).find(std::string(100, 'p')) !=
                  std::string_view::npos)
            return path;
        }
      }
      return "";
    };
    for (int round = 0; round < 20; ++round) commit_and_checkpoint('p');
    if (find_plaintext().empty()) FailRun("no file has plaintext before the encryption");
    CrashNodes(cluster, "A");
    StartNodes(cluster, "A");
    for (int round = 0; GetNodeCounter(node, "files_with_old_key") > 0; ++round) {
      if (round == 100) FailRun("files with an old key remain");
      commit_and_checkpoint('q');
    }
    if (const std::string path = find_plaintext(); !path.empty()) ReportViolation("{} has plaintext", path);
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

TEST(KeyRotationTest, AFileWhoseHeaderIsUnreadableAtTheStartCountsAsHavingAnOldKey) {
  const auto body = [](uint64_t seed) {
    const std::string old_key(64, 'a');
    const std::string new_key(64, 'b');
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_age_ns = 5 * kSecond;
    // The second boot has both keys, and the third only the new one.
    options.data_keys_by_boot = {DataKeys::Parse(old_key).value(),
                                 DataKeys::Parse(new_key + "\n" + old_key).value(),
                                 DataKeys::Parse(new_key).value()};
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    CommitPages(cluster, writer, 1, 3, 'a');
    cluster.GetScheduler().RunFor(kSecond);
    CrashNodes(cluster, "A");
    node.disk.SetUnreadablePaths(seed % 2 == 0 ? ".run" : ".log");
    StartNodes(cluster, "A");
    node.disk.SetUnreadablePaths("");
    cluster.RequireProgress("no file has an old key",
                            [&] { return GetNodeCounter(node, "files_with_old_key") == 0; });
    CrashNodes(cluster, "A");
    StartNodes(cluster, "A");
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

TEST(KeyRotationTest, AnEmptyNodeGetsNoDataUntilItHasTheKeyOfItsPeers) {
  const auto body = [](uint64_t seed) {
    const DataKeys keys = DataKeys::Parse(std::string(64, 'a')).value();
    ClusterOptions options = MakeSmallClusterOptions();
    options.data_keys_by_boot = {
        keys, seed % 2 == 0 ? DataKeys() : DataKeys::Parse(std::string(64, 'b')).value(), keys};
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    for (const bool has_key : {false, true}) {
      CrashNodes(cluster, "A");
      node.disk.Wipe();
      // With the higher seeds, only the writer reaches the node at first.
      for (const Node& peer : cluster.GetNodes())
        cluster.GetNetwork().SetBlocked(node.host, peer.host, seed >= 4);
      StartNodes(cluster, "A");
      CommitPages(cluster, writer, 1, 3, 'a');
      cluster.GetScheduler().RunFor(2 * kSecond);
      cluster.GetNetwork().Heal();
      CommitPages(cluster, writer, 1, 3, 'a');
      cluster.GetScheduler().RunFor(2 * kSecond);
      const uint64_t received_count =
          GetNodeCounter(node, "appended_log_bytes_total") + GetNodeCounter(node, "fetched_pages_total");
      if (!has_key && received_count > 0) ReportViolation("a node without the key has received data");
    }
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(8, body), "");
}

}  // namespace
}  // namespace tusker::simulation
