// Copies that look whole and are not: after a recovery that abandoned commits, a seeding, or a read error.
#include <absl/strings/match.h>
#include <gtest/gtest.h>

#include "common/check.h"
#include "storage/journal/journal_format.h"
#include "storage_protocol/copy_comparison.h"
#include "storage_protocol/seeding.h"
#include "tests/simulation/report.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

constexpr int64_t kSettleNs = 50 * kMillisecond;

// ABCD commit, C and D roll back, and an operator opens the volume on CDEF. Then A and B return.
void ReturnAfterRecovery(uint64_t seed) {
  const size_t lost_page_count = seed % 2 == 0 ? 4 : 200;  // Only the latter are checkpointed.
  const size_t new_page_count = seed / 2 % 2 == 0 ? 2 : 300;
  const uint64_t later_writer_count = std::array{0, 1, 5}[seed / 4 % 3];  // Five prune the history.
  Cluster& cluster = Cluster::Start(seed);
  Writer* writer = &OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
  CommitPages(cluster, *writer, 1, 8, 'a');
  cluster.GetScheduler().RunFor(kSettleNs);
  const std::array snapshots{cluster.GetNode('C').disk.TakeSnapshot(),
                             cluster.GetNode('D').disk.TakeSnapshot()};
  CrashNodes(cluster, "EF");
  CommitPages(cluster, *writer, 1000, lost_page_count, 'b');
  cluster.GetScheduler().RunFor(kSettleNs);
  CommitPages(cluster, *writer, 1000, 1, 'b');  // Journals the commit point.
  cluster.CrashWriter(*writer);
  CrashNodes(cluster, "ABCD");
  cluster.GetNode('C').disk.Restore(snapshots[0]);
  cluster.GetNode('D').disk.Restore(snapshots[1]);
  StartNodes(cluster, "CDEF");

  volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(2);
  options.opening_max_rollback_nodes = 1;
  writer = &OpenPlainWriter(cluster, options);
  CommitPages(cluster, *writer, 1, new_page_count, 'c');
  for (uint64_t index = 0; index < later_writer_count; ++index) {
    cluster.GetScheduler().RunFor(3 * cluster.GetOptions().node.idle_timeout_ns);
    cluster.CrashWriter(*writer);
    writer = &OpenPlainWriter(cluster, cluster.MakeWriterOptions(3 + index));
  }
  StartNodes(cluster, "AB");
  cluster.VerifyCopies(*writer, cluster.GetMembers("ABCDEF"));
  // Nothing of the abandoned history may survive a power loss either.
  CrashNodes(cluster, "AB");
  CommitPages(cluster, *writer, 1, 300, 'd');
  StartNodes(cluster, "AB");
  cluster.VerifyCopies(*writer, cluster.GetMembers("ABCDEF"));
}

TEST(CopyIntegrityTest, ACopyOfAnAbandonedHistoryIsRebuilt) {
  EXPECT_EQ(FindFailure(12, ReturnAfterRecovery), "");
}

TEST(CopyIntegrityTest, AnEmptyCopyWithPagesOfAnAbandonedHistoryIsRebuilt) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    Writer& first = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    CommitPages(cluster, first, 1, 8, 'a');
    cluster.GetScheduler().RunFor(kSettleNs);
    const SimulatedDisk::Snapshot snapshot = cluster.GetNode('C').disk.TakeSnapshot();
    CrashNodes(cluster, "EF");
    CommitPages(cluster, first, 1000, 400, 'b');
    cluster.GetScheduler().RunFor(kSecond);
    Node& wiped_node = cluster.GetNode('D');
    CrashNodes(cluster, "D");
    wiped_node.disk.Wipe();
    StartNodes(cluster, "D");
    AppendPages(first, 1000, 1, 'b');
    cluster.RequireProgress("node D copies pages",
                            [&] { return GetNodeCounter(wiped_node, "fetched_pages_total") > 40; });
    cluster.CrashWriter(first);
    CrashNodes(cluster, "ABC");
    cluster.GetNode('C').disk.Restore(snapshot);
    StartNodes(cluster, "CEF");

    volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(2);
    options.opening_max_rollback_nodes = 0;
    Writer& second = OpenPlainWriter(cluster, options);
    StartNodes(cluster, "AB");
    CommitPages(cluster, second, 1, 2, 'c');
    cluster.RequireCatchUp(second, wiped_node);
    cluster.VerifyCopies(second, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

// Each segment's path and last header, by the number of its first batch. That is zero if it is unused.
std::multimap<uint64_t, std::pair<std::string, storage::BatchHeader>> ListSegments(const Node& node) {
  std::multimap<uint64_t, std::pair<std::string, storage::BatchHeader>> segments;
  for (const auto& [path, content] : node.disk.TakeSnapshot()) {
    if (!path.ends_with(".segment") || content.size_bytes == 0) continue;
    const auto read_header = [&content = content](uint64_t offset) {
      std::string bytes = content.ReadBytes(offset, storage::kBatchAlignment);
      bytes.resize(storage::kBatchAlignment);
      return Load<storage::BatchHeader>(bytes.data());
    };
    storage::BatchHeader header = read_header(0);
    for (uint64_t offset = 0;
         read_header(offset += storage::GetBatchBytes(header.payload_bytes)).number == header.number + 1;)
      header = read_header(offset);
    segments.insert({read_header(0).number, {path, header}});
  }
  return segments;
}

Cluster& StartClusterWithReadErrors(uint64_t seed) {
  ClusterOptions options = MakeSmallClusterOptions();
  options.has_read_errors = true;
  return Cluster::Start(seed, options);
}

TEST(CopyIntegrityTest, AnUnreadableFirstBlockOfASpareSegmentIsNoDamage) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = StartClusterWithReadErrors(seed);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    for (uint64_t round = 0; round <= seed; ++round) CommitPages(cluster, writer, 1, 8, 'a');
    cluster.GetScheduler().RunFor(kSecond);
    CrashNodes(cluster, "A");
    Node& node = cluster.GetNode('A');
    const auto segments = ListSegments(node);
    const auto first_live =
        std::prev(segments.upper_bound(segments.rbegin()->second.second.first_live_number));
    if (first_live == segments.begin()) FailRun("node A has no spare segment");
    for (auto spare = segments.begin(); spare != first_live; ++spare)
      node.disk.FlipBit(spare->second.first, 0);
    StartNodes(cluster, "A");
    if (Cluster::GetStatus(node)->trust == storage::Trust::kEmpty)
      FailRun("a spare segment has emptied node A");
    for (int round = 0; round < 20; ++round) CommitPages(cluster, writer, 1, 8, 'b');
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(16, body), "");
}

// Batches of changing sizes also start a segment after one that had room for its own size.
TEST(CopyIntegrityTest, AnUnreadableFirstBatchOfTheLastSegmentIsDamage) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = StartClusterWithReadErrors(seed);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    for (int round = 0; round < 12; ++round) CommitPages(cluster, writer, 1, 1, 'a');
    const uint64_t earlier_number = ListSegments(node).rbegin()->first;
    while (ListSegments(node).rbegin()->first == earlier_number) {
      if (writer.volume->GetCommitPoint() == writer.volume->GetAppendedLsn())
        AppendPages(writer, 1, cluster.GetGenerator().DrawFrom<size_t>({1, 1, 16}), 'a');
      cluster.GetScheduler().RunFor(10 * kMicrosecond);
    }
    CrashNodes(cluster, "A");
    node.disk.FlipBit(ListSegments(node).rbegin()->second.first, 0);
    StartNodes(cluster, "A");
    if (Cluster::GetStatus(node)->trust != storage::Trust::kEmpty)
      ReportViolation("node A has lost a durable batch unnoticed");
  };
  EXPECT_EQ(FindFailure(32, body), "");
}

TEST(CopyIntegrityTest, ARecoveryThatLosesNothingRebuildsNoCopy) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    Writer& first = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    CommitPages(cluster, first, 1, 200, 'a');
    cluster.CrashWriter(first);
    CrashNodes(cluster, "ABCDEF");
    StartNodes(cluster, "CDEF");
    volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(2);
    options.opening_max_rollback_nodes = 1;
    Writer& second = OpenPlainWriter(cluster, options);
    CommitPages(cluster, second, 1, 200, 'b');
    StartNodes(cluster, "AB");
    cluster.VerifyCopies(second, cluster.GetMembers("ABCDEF"));
    if (GetRarePathCount("empty_copy_created") != 0) FailRun("an intact copy was rebuilt");
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

// Creates a volume on ABCD while E and F are down, commits, and stops everything.
volume::QuorumVolumeOptions CreateWithoutAZone(Cluster& cluster, std::string_view admitted_names) {
  volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(1);
  options.volume_id = kVolumeId + 1;
  CrashNodes(cluster, "EF");
  cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
    for (const storage::Member& member : cluster.GetMembers("ABCD"))
      TUSKER_CHECK(channels
                       .Call(member.address,
                             storage::CreateVolumeRequest{options.volume_id, "new", options.members}, kSecond)
                       .ok());
  });
  Writer& writer = OpenPlainWriter(cluster, options);
  StartNodes(cluster, admitted_names);
  for (const char name : admitted_names)
    cluster.RequireProgress("the node is admitted",
                            [&] { return Cluster::IsTrusted(cluster.GetNode(name), options.volume_id); });
  cluster.GetScheduler().RunFor(kSettleNs);
  CommitPages(cluster, writer, 1, 8, 'a');
  cluster.CrashWriter(writer);
  CrashNodes(cluster, "ABCDEF");
  ++options.generation;
  return options;
}

TEST(CopyIntegrityTest, AVolumeThatAZoneNeverHadOpensAfterAColdStart) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    const volume::QuorumVolumeOptions options = CreateWithoutAZone(cluster, "");
    StartNodes(cluster, "ABCDE");
    Writer& writer = StartPlainWriter(cluster, options);
    cluster.GetScheduler().RunFor(kSecond);
    if (writer.volume != nullptr) ReportViolation("the volume opened although node F may hold commits");
    StartNodes(cluster, "F");
    cluster.RequireProgress("the writer opens", [&] { return writer.volume != nullptr; });
    if (writer.volume->GetOpeningLsn() < 8000) ReportViolation("the commits are lost");
    cluster.VerifyCopies(writer, options.members);
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

TEST(CopyIntegrityTest, ASeedingBeyondTheLimitIsRefusedUntilAnotherEnds) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.max_concurrent_tasks = 2;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& source = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    const page::Lsn start_lsn = CommitPages(cluster, source, 1, 8, 'a');
    const std::vector<storage::Member> members = cluster.GetMembers("ABCDEF");
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      const std::string& address = members[0].address;
      const uint64_t lineage_id =
          channels.Call(address, storage::InspectRequest{kVolumeId}, kSecond)->identity.lineage_id;
      const auto poll_seeding = [&](uint64_t offset) {
        const storage::SeedVolumeRequest request{
            {kVolumeId + offset, "clone", members},
            {kVolumeId, lineage_id, page::kRedoVersion, start_lsn, members}};
        return channels.Call(address, request, kSecond).status();
      };
      if (!poll_seeding(1).ok() || !poll_seeding(2).ok()) FailRun("a seeding within the limit failed");
      if (!absl::IsAborted(poll_seeding(3))) FailRun("a seeding beyond the limit has started");
      TUSKER_CHECK(channels.Call(address, storage::DeleteVolumeRequest{kVolumeId + 1}, 10 * kSecond).ok());
      if (!poll_seeding(3).ok() || !poll_seeding(2).ok()) FailRun("a seeding failed after a deletion");
    });
  };
  EXPECT_EQ(FindFailure(1, body), "");
}

TEST(CopyIntegrityTest, AVolumeWaitsIfAZoneWasAdmittedAndThenWiped) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    const volume::QuorumVolumeOptions options = CreateWithoutAZone(cluster, "EF");
    for (const char name : {'E', 'F'}) cluster.GetNode(name).disk.Wipe();
    StartNodes(cluster, "ABCDEF");
    Writer& writer = StartPlainWriter(cluster, options);
    cluster.GetScheduler().RunFor(kSecond);
    if (writer.volume != nullptr) ReportViolation("the volume opened on four restarted copies");
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

TEST(CopyIntegrityTest, AComparisonDoesNotExcuseACopyThatIsBeingRebuilt) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    CommitPages(cluster, writer, 1, 200, 'a');
    Node& node = cluster.GetNode('A');
    CrashNodes(cluster, "A");
    node.disk.Wipe();
    cluster.GetScheduler().RunFor(kSecond);
    StartNodes(cluster, "A");
    // The idle writer's connection may be half-open. The simulated network has no TCP keepalive to reset it.
    cluster.GetNetwork().ResetConnections(writer.host, node.host);
    cluster.RequireProgress("the copy exists", [&] { return Cluster::GetStatus(node).has_value(); });
    for (const char name : std::string_view("BCDEF"))
      cluster.GetNetwork().SetBlocked(node.host, cluster.GetNode(name).host, true);
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      const absl::Status status =
          storage::CompareCopies(channels, writer.options.members, kVolumeId).status();
      if (status.ok()) ReportViolation("an empty copy compares equal");
      if (!absl::StrContains(status.message(), "the copy is being rebuilt"))
        FailRun("the comparison failed for another reason: {}", status.ToString());
    });
  };
  EXPECT_EQ(FindFailure(8, body), "");
}

// Clones the volume as of an LSN before its end, and cuts the power of two nodes at a step of their seeding.
void LosePowerAroundSeeding(uint64_t seed, int64_t step_count) {
  constexpr storage::VolumeId kCloneId = kVolumeId + 1;
  ClusterOptions cluster_options = MakeSmallClusterOptions();
  cluster_options.node.retention.max_bytes = kMiB;
  cluster_options.node.idle_timeout_ns = 60 * kSecond;  // No checkpoint syncs a directory by chance.
  Cluster& cluster = Cluster::Start(seed, cluster_options);
  Writer& source = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
  const page::Lsn start_lsn = CommitPages(cluster, source, 1, 8, 'a');
  cluster.GetScheduler().RunFor(kSettleNs);

  const std::vector<storage::Member> members = cluster.GetMembers("ABCDEF");
  storage::SeedVolumeRequest request{{kCloneId, "clone", members},
                                     {kVolumeId, 0, page::kRedoVersion, start_lsn, members}};
  const auto poll_seeding = [&](std::string_view names, storage::SeedStage stage) {
    bool has_reached_stage = true;
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      request.origin.lineage_id =
          channels.Call(members.back().address, storage::InspectRequest{kVolumeId}, kSecond)
              ->identity.lineage_id;
      for (const storage::Member& member : cluster.GetMembers(names)) {
        const auto progress = channels.Call(member.address, request, kSecond);
        if (!progress.ok()) FailRun("the seeding failed: {}", progress.status().ToString());
        has_reached_stage = has_reached_stage && progress->stage >= stage;
      }
    });
    return has_reached_stage;
  };
  cluster.RequireProgress("the pages are copied",
                          [&] { return poll_seeding("ABCDEF", storage::SeedStage::kApplyingLog); });
  const page::Lsn end_lsn = CommitPages(cluster, source, 1, 4, 'b');
  CommitPages(cluster, source, 1, 20, 'c');
  cluster.GetScheduler().RunFor(4 * kSettleNs);
  // As another volume's checkpoint would, this makes the names of the spools durable.
  cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool&) {
    for (const char name : {'A', 'B'}) {
      const auto file_names = cluster.GetNode(name).disk.ListDirectory("/data/retained");
      for (const std::string& file_name : *file_names)
        TUSKER_CHECK(cluster.GetNode(name).disk.Open("/data/retained/" + file_name, {}).value()->Sync().ok());
      TUSKER_CHECK(cluster.GetNode(name).disk.SyncDirectory("/data/retained").ok());
    }
  });
  request.end_lsn = end_lsn;
  cluster.RequireProgress("the seeding completes",
                          [&] { return poll_seeding("CDEF", storage::SeedStage::kComplete); });
  if (const auto step = static_cast<int64_t>(seed); step < step_count) {
    const int64_t end_count = cluster.GetNode('A').disk.GetStepCount() + step + 1;
    poll_seeding("AB", storage::SeedStage::kComplete);
    cluster.GetScheduler().RunUntil([&] { return cluster.GetNode('A').disk.GetStepCount() >= end_count; },
                                    4 * kSettleNs);
    if (step == step_count - 1 && !Cluster::IsTrusted(cluster.GetNode('A'), kCloneId))
      FailRun("the seeding has more than {} steps", step_count);
  } else {
    cluster.RequireProgress("the seeding completes",
                            [&] { return poll_seeding("AB", storage::SeedStage::kComplete); });
  }
  CrashNodes(cluster, "AB");

  volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(1);
  options.volume_id = kCloneId;
  Writer& first = OpenPlainWriter(cluster, options);
  CommitPages(cluster, first, 100, 40, 'd', 777);
  cluster.CrashWriter(first);
  ++options.generation;
  Writer& second = OpenPlainWriter(cluster, options);
  StartNodes(cluster, "AB");
  cluster.VerifyCopies(second, members);
}

TEST(CopyIntegrityTest, PowerLossAtEveryStepOfASeedingLeavesNoLogOfTheSource) {
  constexpr int64_t kStepCount = 40;
  EXPECT_EQ(FindFailure(kStepCount + 8, [](uint64_t seed) { LosePowerAroundSeeding(seed, kStepCount); }), "");
}

// Makes one block of node A's journal unreadable.
void FailJournalRead(uint64_t block_index, bool is_last_block) {
  ClusterOptions options = MakeSmallClusterOptions();
  options.has_read_errors = true;
  // One seed, so that the steps cover the blocks of the same journal.
  Cluster& cluster = Cluster::Start(1, options);
  Writer& first = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
  for (page::PageId page_id = 1; page_id <= 12; ++page_id)
    CommitPages(cluster, first, page_id, 1, 'a', 500 * page_id);
  cluster.GetScheduler().RunFor(kSettleNs);
  const page::Lsn lsn = first.volume->GetCommitPoint();
  cluster.CrashWriter(first);
  CrashNodes(cluster, "A");
  Node& node = cluster.GetNode('A');
  uint64_t block_count = 0;
  for (const auto& [path, content] : node.disk.TakeSnapshot()) {
    for (size_t index = 0; path.ends_with(".segment") && index < content.blocks.size(); ++index) {
      if (block_count++ == block_index) node.disk.FlipBit(path, index * storage::kBatchAlignment);
    }
  }
  if (is_last_block && block_count > block_index + 1) FailRun("the journal has {} blocks", block_count);

  // The second start follows a crash before, or after, the damage has been recorded.
  for (int start_count = 0; start_count < 2; ++start_count) {
    CrashNodes(cluster, "A");
    StartNodes(cluster, "A");
    const std::optional<storage::VolumeStatus> status = Cluster::GetStatus(node);
    if (status.has_value() && status->trust != storage::Trust::kEmpty && status->flushed_lsn < lsn)
      ReportViolation("the copy counts as intact, but ends at LSN {} instead of {}", status->flushed_lsn,
                      lsn);
    if (block_index % 2 == 0) cluster.GetScheduler().RunFor(kSettleNs);
  }
  cluster.VerifyCopies(OpenPlainWriter(cluster, cluster.MakeWriterOptions(2)), cluster.GetMembers("ABCDEF"));
}

TEST(CopyIntegrityTest, AnUnreadableJournalBatchIsDamage) {
  constexpr uint64_t kBlockCount = 72;
  EXPECT_EQ(
      FindFailure(kBlockCount, [](uint64_t index) { FailJournalRead(index, index == kBlockCount - 1); }), "");
}

TEST(CopyIntegrityTest, ANodeWithoutAReadableBatchIsRebuilt) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.has_read_errors = true;
    Cluster& cluster = Cluster::Start(seed, options);
    CrashNodes(cluster, "A");
    SimulatedDisk& disk = cluster.GetNode('A').disk;
    for (const auto& [path, content] : disk.TakeSnapshot()) {
      for (size_t index = 0; path.ends_with(".segment") && index < content.blocks.size(); ++index)
        disk.FlipBit(path, index * storage::kBatchAlignment);
    }
    StartNodes(cluster, "A");
    cluster.VerifyCopies(OpenPlainWriter(cluster, cluster.MakeWriterOptions(1)),
                         cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(1, body), "");
}

}  // namespace
}  // namespace tusker::simulation
