// A page copy or a repair of node A needs little more disk space and memory than the copy itself.
#include <gtest/gtest.h>

#include "storage/pages/page_update.h"
#include "tests/simulation/seed_expectations.h"

namespace tusker::simulation {
namespace {

constexpr page::PageId kLeafCount = 24;
constexpr page::PageId kPagesPerLeaf = 20;

class PageCopyScript {
 public:
  explicit PageCopyScript(uint64_t seed)
      : cluster_(Cluster::Start(seed, MakeOptions())),
        node_(cluster_.GetNode('A')),
        writer_(OpenPlainWriter(cluster_, cluster_.MakeWriterOptions(1))) {
    WritePages(kPagesPerLeaf, 8000);
  }

  void CatchUpWithLittleSpace(bool is_wiped) {
    const int64_t used_bytes = node_.disk.MeasureUsedBytes();
    CrashNodes(cluster_, "A");
    if (is_wiped) node_.disk.Wipe();
    WritePages(kPagesPerLeaf, 7900);
    node_.disk.SetCapacity(used_bytes * 115 / 100);
    StartNodes(cluster_, "A");
    VerifyCopies();
  }

  void CatchUpWithDamagedFiles() {
    const int64_t used_bytes = node_.disk.MeasureUsedBytes();
    CrashNodes(cluster_, "A");
    for (const auto& [path, content] : node_.disk.TakeSnapshot()) {
      for (uint64_t offset = 4000; path.ends_with(".run") && offset + 12 * kKiB < content.size_bytes;
           offset += 64 * kKiB)
        node_.disk.FlipBit(path, offset);
    }
    // The damaged pages that do not change are repaired, and not copied.
    WritePages(kPagesPerLeaf / 2, 7900);
    node_.disk.SetCapacity(used_bytes * 115 / 100);
    StartNodes(cluster_, "A");
    VerifyCopies();
  }

  // A page that was copied before the interruption changes during it.
  void InterruptPageCopy(bool restarts) {
    CrashNodes(cluster_, "A");
    node_.disk.Wipe();
    StartNodes(cluster_, "A");
    CommitPages(cluster_, writer_, 1, 1, 'a');
    const uint64_t page_count = kLeafCount * kPagesPerLeaf;
    cluster_.RequireProgress("half of the pages are copied",
                             [&] { return GetFetchedCount() > page_count / 2; });
    SetPeersBlocked(true);
    cluster_.RequireProgress("the copy is abandoned",
                             [] { return GetRarePathCount("page_copy_abandoned") > 0; });
    WritePages(1, 7000);
    const uint64_t earlier_count = restarts ? GetFetchedCount() : 0;
    if (restarts) {
      CrashNodes(cluster_, "A");
      StartNodes(cluster_, "A");
    }
    SetPeersBlocked(false);
    VerifyCopies();
    if (const uint64_t count = earlier_count + GetFetchedCount(); count > page_count * 5 / 4)
      FailRun("{} of {} pages were fetched", count, page_count);
  }

  void RepairEveryPageOnAFullDisk() {
    CrashNodes(cluster_, "A");
    for (const auto& [path, content] : node_.disk.TakeSnapshot()) {
      for (uint64_t offset = 4000; path.ends_with(".run") && offset + 12 * kKiB < content.size_bytes;
           offset += 4000)
        node_.disk.FlipBit(path, offset);
    }
    StartNodes(cluster_, "A");
    CommitPages(cluster_, writer_, 1, 1, 'a');
    cluster_.RequireCatchUp(writer_, node_);
    node_.disk.SetFull(true);
    cluster_.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      if (!channels.Call(node_.member.address, storage::ScrubRequest{kVolumeId}, kSecond).ok())
        FailRun("the scrub did not start");
    });
    cluster_.GetScheduler().RunFor(5 * kSecond);
    if (GetRarePathCount("page_repaired") == 0) FailRun("no page was repaired");
    if (const uint64_t byte_count = GetNodeCounter(node_, "redo_memory_bytes");
        std::cmp_greater(byte_count, cluster_.GetOptions().node.redo_memory_bytes * 7 / 4))
      ReportViolation("the repair takes {} bytes", byte_count);
    node_.disk.SetFull(false);
    VerifyCopies();
  }

 private:
  static ClusterOptions MakeOptions() {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = 0;
    options.node.runs.pages_per_partition = 64;
    options.node.page_fetches_per_volume = 4;
    options.node.reserve_bytes = 64 * kKiB;
    options.node.max_delta_bytes = 4000;
    return options;
  }

  void WritePages(page::PageId pages_per_leaf, size_t byte_count) {
    for (page::PageId leaf = 0; leaf < kLeafCount; ++leaf)
      CommitPages(cluster_, writer_, leaf * storage::kMapFanout + 1, pages_per_leaf, kIncompressible,
                  byte_count);
    cluster_.GetScheduler().RunFor(3 * kSecond);
  }

  void SetPeersBlocked(bool is_blocked) {
    for (const Node& peer : cluster_.GetNodes())
      cluster_.GetNetwork().SetBlocked(node_.host, peer.host, is_blocked);
  }

  uint64_t GetFetchedCount() const { return GetNodeCounter(node_, "fetched_pages_total"); }

  void VerifyCopies() {
    CommitPages(cluster_, writer_, 1, 1, 'b');
    cluster_.RequireCatchUp(writer_, node_);
    cluster_.VerifyCopies(writer_, cluster_.GetMembers("ABCDEF"));
  }

  Cluster& cluster_;
  Node& node_;
  Writer& writer_;
};

TEST(PageCopyTest, ACopyWhosePagesHaveAllChangedCatchesUpWithLittleFreeSpace) {
  ExpectPasses([](uint64_t seed) { PageCopyScript(seed).CatchUpWithLittleSpace(/*is_wiped=*/false); }, 4);
}

TEST(PageCopyTest, ARebuildFitsTheDiskThatHeldTheCopy) {
  ExpectPasses([](uint64_t seed) { PageCopyScript(seed).CatchUpWithLittleSpace(/*is_wiped=*/true); }, 4);
}

TEST(PageCopyTest, ACopyWithDamagedFilesCatchesUpWithLittleFreeSpace) {
  ExpectPasses([](uint64_t seed) { PageCopyScript(seed).CatchUpWithDamagedFiles(); }, 4);
}

TEST(PageCopyTest, APageCopyResumesAfterARestart) {
  ExpectPasses([](uint64_t seed) { PageCopyScript(seed).InterruptPageCopy(/*restarts=*/true); }, 4);
}

TEST(PageCopyTest, AnInterruptedPageCopyResumes) {
  ExpectPasses([](uint64_t seed) { PageCopyScript(seed).InterruptPageCopy(/*restarts=*/false); }, 4);
}

TEST(PageCopyTest, ARepairStaysWithinTheRedoMemoryWhileCheckpointsFail) {
  ExpectPasses([](uint64_t seed) { PageCopyScript(seed).RepairEveryPageOnAFullDisk(); }, 4);
}

// A search for as many pages as fit a reply would outlast the requester's timeout.
TEST(PageCopyTest, ARequestForOneLeafDoesNotSearchTheRestOfASparseVolume) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = 0;
    options.node.page_cache_bytes = 0;
    options.node.pages_per_transfer = 64;
    options.node.runs.pages_per_partition = 4;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    CrashNodes(cluster, "A");
    for (page::PageId index = 0; index < 64; ++index) {
      CommitPages(cluster, writer, index * 40'000, 1, kIncompressible, 8000);
      cluster.GetScheduler().RunFor(kSecond);
    }
    for (const char name : std::string_view("BCDEF"))
      cluster.GetNode(name).disk.SetMaxLatency(10 * kMillisecond);
    StartNodes(cluster, "A");
    cluster.RequireCatchUp(writer, cluster.GetNode('A'));
    if (GetRarePathCount("pages_fetched_from_peer") == 0) FailRun("no pages were copied");
  };
  ExpectPasses(body, 2);
}

}  // namespace
}  // namespace tusker::simulation
