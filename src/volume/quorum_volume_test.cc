// The writer against six real storage nodes. tests/simulation covers the interleavings.
#include "volume/quorum_volume.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "common/error.h"
#include "storage/format/data_directory.h"
#include "storage/journal/journal_recovery.h"
#include "storage/testing/local_nodes.h"
#include "volume/testing/local_writer.h"
#include "volume/testing/page_workload.h"

namespace tusker::volume {
namespace {

using storage::Trust;

constexpr storage::VolumeId kVolumeId = 7;
constexpr int64_t kTimeoutNs = 60 * kSecond;
// For operations that must not succeed.
constexpr int64_t kShortTimeoutNs = 300 * kMillisecond;
const std::vector<size_t> kFirstSix = {0, 1, 2, 3, 4, 5};

template <typename Predicate>
bool WaitUntil(Predicate is_done) {
  for (const int64_t deadline_ns = io::GetMonotonicNs() + kTimeoutNs; !is_done();
       io::SleepFor(5 * kMillisecond)) {
    if (io::GetMonotonicNs() > deadline_ns) return false;
  }
  return true;
}

class QuorumVolumeTest : public testing::Test {
 protected:
  explicit QuorumVolumeTest(const storage::StorageNodeOptions& node_options = storage::MakeSmallNodeOptions())
      : nodes_(9, node_options) {}

  void SetUp() override {
    nodes_.CreateVolume(kVolumeId);
    ASSERT_EQ(writer_.Open(options_, kTimeoutNs), absl::OkStatus());
  }

  Volume& GetVolume() { return writer_.GetVolume(); }
  bool Commit(size_t count) { return workload_.Commit(GetVolume(), count, kTimeoutNs); }

  void Reopen() {
    ASSERT_EQ(writer_.Open(options_, kTimeoutNs), absl::OkStatus());
    ASSERT_EQ(workload_.FindMismatch(GetVolume()), "");
  }

  void StopNodes(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) nodes_.StopNode(index);
  }
  void StartNodes(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) nodes_.StartNode(index);
  }

  storage::VolumeStatus GetStatus(size_t index) {
    return nodes_.GetVolumeStatus(index, kVolumeId).value_or(storage::VolumeStatus());
  }

  void ExpectIdenticalCopies(const std::vector<size_t>& indexes = kFirstSix) {
    for (const size_t index : indexes) {
      ASSERT_TRUE(WaitUntil([&] {
        const storage::VolumeStatus status = GetStatus(index);
        const Lsn lsn = GetVolume().GetAppendedLsn();
        return status.trust == Trust::kTrusted && status.commit_point == lsn && status.flushed_lsn == lsn;
      })) << "node "
          << index;
    }
    const absl::StatusOr<storage::CopyComparison> comparison = nodes_.CompareCopies(indexes, kVolumeId);
    ASSERT_EQ(comparison.status(), absl::OkStatus());
    EXPECT_EQ(comparison->first_difference, "");
    EXPECT_GT(comparison->page_count, 0);
    EXPECT_EQ(workload_.FindMismatch(GetVolume()), "");
  }

  // The node must be stopped.
  void CopyDisk(const std::string& source, const std::string& destination) {
    std::filesystem::remove_all(destination);
    std::filesystem::copy(source, destination, std::filesystem::copy_options::recursive);
  }

  using Lsn = page::Lsn;
  storage::LocalNodes nodes_;
  QuorumVolumeOptions options_{.volume_id = kVolumeId,
                               .generation = 1,
                               .members = nodes_.GetMembers(),
                               .cluster_key = storage::LocalNodes::kClusterKey,
                               .holds_assignment_lock = true,
                               .log_buffer_limit_bytes = 128 * kKiB,
                               .lease_ns = 400 * kMillisecond,
                               .log_chunk_bytes = 8 * kKiB,
                               .monitor_interval_ns = 10 * kMillisecond,
                               .idle_reconnect_ns = 200 * kMillisecond};
  LocalWriter writer_;
  PageWorkload workload_{1, 300, 7};
};

TEST_F(QuorumVolumeTest, ReadsBackWhatItCommits) {
  EXPECT_EQ(workload_.FindMismatch(GetVolume()), "");
  for (int round = 0; round < 20; ++round) ASSERT_TRUE(Commit(1));
  EXPECT_EQ(workload_.FindMismatch(GetVolume()), "");
  ASSERT_TRUE(Commit(20000));
  ExpectIdenticalCopies();
  EXPECT_GT(nodes_.GetCounter(0, "checkpoints_total"), 1);
  EXPECT_LT(nodes_.Call(0, storage::NodeStatusRequest{})->journal_bytes, 5 * kMiB);
}

TEST_F(QuorumVolumeTest, CopiesCompareAsEqualUnderWrites) {
  const std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT_TRUE(Commit(50));
  });
  for (int round = 0; round < 10; ++round) {
    const absl::StatusOr<storage::CopyComparison> comparison = nodes_.CompareCopies(kFirstSix, kVolumeId);
    ASSERT_EQ(comparison.status(), absl::OkStatus());
    EXPECT_EQ(comparison->first_difference, "");
  }
}

TEST_F(QuorumVolumeTest, SendsLogWithoutAFlushRequestAndThenFreesTheBuffer) {
  const Lsn lsn = workload_.Append(GetVolume(), 3);
  // If two members answered the opening late, the writer appends a configuration when they return.
  EXPECT_TRUE(WaitUntil([&] { return GetVolume().GetCommitPoint() >= lsn; }));
  EXPECT_TRUE(WaitUntil([&] { return writer_.GetAccountant().GetUsedBytes() == 0; }));
}

TEST_F(QuorumVolumeTest, KeepsCommitsAcrossMoreOpeningsThanTheHistoryHolds) {
  nodes_.StopNode(5);
  for (int round = 0; round < 6; ++round) {
    ASSERT_TRUE(Commit(1000));
    ASSERT_NO_FATAL_FAILURE(Reopen());
  }
  nodes_.StartNode(5);
  ExpectIdenticalCopies();
}

TEST_F(QuorumVolumeTest, CommitsWithTwoNodesDownOrPaused) {
  ASSERT_TRUE(Commit(100));
  nodes_.StopNode(0);
  nodes_.PauseNode(3);
  ASSERT_TRUE(Commit(20000));
  EXPECT_EQ(workload_.FindMismatch(GetVolume()), "");
  nodes_.StartNode(0);
  nodes_.ResumeNode(3);
  ASSERT_TRUE(Commit(2000));
  ExpectIdenticalCopies();
  EXPECT_GT(nodes_.GetCounter(0, "fetched_pages_total"), 0);
}

TEST_F(QuorumVolumeTest, RefusesWritesWithThreeNodesDownAndResumesWhenOneReturns) {
  options_.commit_timeout_ns = kSecond;
  ASSERT_NO_FATAL_FAILURE(Reopen());
  ASSERT_TRUE(Commit(100));
  ASSERT_NO_FATAL_FAILURE(ExpectIdenticalCopies());
  const PageWorkload committed = workload_;
  StopNodes({0, 2, 4});
  EXPECT_FALSE(workload_.Commit(GetVolume(), 5, kShortTimeoutNs));
  ASSERT_TRUE(WaitUntil([&] { return GetVolume().GetQuorumState() == QuorumState::kLost; }));
  EXPECT_THROW(GetVolume().WaitForLogSpace(), Error);
  EXPECT_TRUE(GetVolume().WaitForReadLease(io::GetMonotonicNs() + kTimeoutNs));
  EXPECT_EQ(committed.FindMismatch(GetVolume()), "");

  nodes_.StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return GetVolume().GetQuorumState() == QuorumState::kAvailable; }));
  ASSERT_TRUE(Commit(5));
  ExpectIdenticalCopies({1, 2, 3, 5});
}

TEST_F(QuorumVolumeTest, APauseOfTheWriterDoesNotCountTowardTheCommitTimeout) {
  struct StateRecorder final : VolumeListener {
    void OnQuorumState(QuorumState state) override { was_lost = was_lost || state == QuorumState::kLost; }
    std::atomic<bool> was_lost{false};
  } recorder;
  options_.commit_timeout_ns = 2 * kSecond;
  ASSERT_TRUE(Commit(10));
  Reopen();
  GetVolume().AddListener(&recorder);
  // The paused nodes keep a commit and a read outstanding until the writer's own pause has ended.
  for (const size_t index : kFirstSix) nodes_.PauseNode(index);
  std::string redo;
  page::AppendWriteRecord(redo, 1000, 0, page::kPageHeaderBytes, "value", true);
  const Lsn lsn = GetVolume().Append(redo);
  GetVolume().RequestFlush(lsn);
  std::promise<absl::Status> read_status;
  GetVolume().ReadPage(
      1, 0, [&](const absl::StatusOr<std::string_view>& image) { read_status.set_value(image.status()); });
  io::RunOnFiber(writer_.GetLoop(), [&] {
    io::SleepFor(kMillisecond);
    std::this_thread::sleep_for(std::chrono::nanoseconds(options_.commit_timeout_ns));
    io::SleepFor(2 * options_.monitor_interval_ns);
  });
  for (const size_t index : kFirstSix) nodes_.ResumeNode(index);
  EXPECT_EQ(read_status.get_future().get(), absl::OkStatus());
  EXPECT_TRUE(GetVolume().WaitForCommitPoint(lsn, io::GetMonotonicNs() + kTimeoutNs));
  GetVolume().RemoveListener(&recorder);
  EXPECT_FALSE(recorder.was_lost);
}

TEST_F(QuorumVolumeTest, NeedsFiveNodesAfterAColdStart) {
  ASSERT_TRUE(Commit(5000));
  writer_.Close();
  StopNodes(kFirstSix);
  StartNodes({0, 1, 2, 3});
  const absl::Status status = writer_.Open(options_, kShortTimeoutNs);
  EXPECT_TRUE(absl::IsDeadlineExceeded(status));
  EXPECT_NE(status.ToString().find("storage-4 is unreachable"), std::string::npos) << status;
  nodes_.StartNode(4);
  ASSERT_NO_FATAL_FAILURE(Reopen());
  ASSERT_TRUE(Commit(10));
}

TEST_F(QuorumVolumeTest, OpensOnFourRestartedNodesIfAnOperatorAcceptsTheRisk) {
  ASSERT_TRUE(Commit(100));
  writer_.Close();
  StopNodes(kFirstSix);
  StartNodes({0, 1, 2, 3});
  options_.opening_max_rollback_nodes = 1;
  ASSERT_NO_FATAL_FAILURE(Reopen());
  ASSERT_TRUE(Commit(10));

  StopNodes({0, 1, 2, 3});
  StartNodes({0, 1, 2, 3});
  EXPECT_FALSE(workload_.Commit(GetVolume(), 1, kShortTimeoutNs));
}

TEST_F(QuorumVolumeTest, ReadmitsFourRestartedNodesOnlyWithAConfirmedGeneration) {
  std::atomic<bool> is_confirmed{false};
  options_.confirm_generation = [&] { return is_confirmed.load(); };
  ASSERT_NO_FATAL_FAILURE(Reopen());
  ASSERT_TRUE(Commit(100));
  StopNodes(kFirstSix);
  StartNodes({0, 1, 2, 3});
  EXPECT_FALSE(workload_.Commit(GetVolume(), 1, kShortTimeoutNs));
  is_confirmed = true;
  ASSERT_TRUE(Commit(1));
  ExpectIdenticalCopies({0, 1, 2, 3});
  writer_.Close();
}

TEST_F(QuorumVolumeTest, ARestartedNodeWakesAnIdleWriter) {
  options_.idle_reconnect_ns = 3600 * kSecond;
  ASSERT_NO_FATAL_FAILURE(Reopen());
  ASSERT_TRUE(Commit(10));
  nodes_.StopNode(1);
  io::SleepFor(kShortTimeoutNs);
  nodes_.StartNode(1);
  ExpectIdenticalCopies();
}

TEST_F(QuorumVolumeTest, CutsATailThatTheNextWriterDidNotAdopt) {
  ASSERT_TRUE(Commit(100));
  ASSERT_NO_FATAL_FAILURE(ExpectIdenticalCopies());
  StopNodes({0, 1, 2, 3, 4});
  const Lsn tail_lsn = PageWorkload(workload_).Append(GetVolume(), 50);
  ASSERT_TRUE(WaitUntil([&] { return GetStatus(5).flushed_lsn == tail_lsn; }));
  writer_.Close();
  nodes_.StopNode(5);
  StartNodes({0, 1, 2, 3, 4});
  ASSERT_NO_FATAL_FAILURE(Reopen());
  workload_.Reseed(2);
  ASSERT_TRUE(Commit(3));

  // Node 5 now has the longest log, but from an older epoch.
  writer_.Close();
  nodes_.StartNode(5);
  StopNodes({0, 1});
  ASSERT_NO_FATAL_FAILURE(Reopen());
  StartNodes({0, 1});
  nodes_.StopNode(5);
  nodes_.StartNode(5);
  ExpectIdenticalCopies();
}

TEST_F(QuorumVolumeTest, ASuccessorWaitsOutTheLeaseAndFencesTheWriter) {
  ASSERT_TRUE(Commit(100));
  ASSERT_TRUE(GetVolume().WaitForReadLease(io::GetMonotonicNs() + kTimeoutNs));
  // The old writer's loop is paused, so only its clock can tell it.
  std::promise<void> resumed;
  writer_.GetLoop().Post([future = resumed.get_future()] { future.wait(); });
  QuorumVolumeOptions successor_options = options_;
  successor_options.generation = 2;
  LocalWriter successor;
  EXPECT_EQ(successor.Open(successor_options, kTimeoutNs), absl::OkStatus());
  EXPECT_FALSE(GetVolume().HasReadLease());
  resumed.set_value();

  EXPECT_FALSE(GetVolume().WaitForReadLease(io::GetMonotonicNs() + kTimeoutNs));
  EXPECT_EQ(GetVolume().GetQuorumState(), QuorumState::kFenced);
  EXPECT_FALSE(ReadPageAndWait(GetVolume(), 1, 0).ok());
  EXPECT_TRUE(absl::IsAborted(writer_.Open(options_, kTimeoutNs)));
  EXPECT_EQ(workload_.FindMismatch(successor.GetVolume()), "");
}

TEST_F(QuorumVolumeTest, DoesNotTrustAZoneThatWasRolledBack) {
  const storage::TemporaryDirectory snapshots;
  ASSERT_TRUE(Commit(100));
  StopNodes({2, 3});
  for (const size_t index : {2, 3})
    CopyDisk(nodes_.GetDirectory(index), snapshots.GetPath() + "/" + std::to_string(index));
  StartNodes({2, 3});
  ASSERT_NO_FATAL_FAILURE(ExpectIdenticalCopies());
  StopNodes({4, 5});
  ASSERT_TRUE(Commit(100));
  writer_.Close();
  StopNodes({0, 1, 2, 3});
  for (const size_t index : {2, 3})
    CopyDisk(snapshots.GetPath() + "/" + std::to_string(index), nodes_.GetDirectory(index));
  StartNodes({2, 3, 4, 5});
  EXPECT_TRUE(absl::IsDeadlineExceeded(writer_.Open(options_, kShortTimeoutNs)));
  StartNodes({0, 1});
  ASSERT_NO_FATAL_FAILURE(Reopen());
  ExpectIdenticalCopies();
}

TEST_F(QuorumVolumeTest, RebuildsThreeWipedNodes) {
  ASSERT_TRUE(Commit(10000));
  ASSERT_NO_FATAL_FAILURE(ExpectIdenticalCopies());
  for (const size_t index : {0, 1, 2}) {
    nodes_.StopNode(index);
    nodes_.WipeNode(index);
  }
  StartNodes({0, 1, 2});
  ASSERT_TRUE(Commit(2000));
  ExpectIdenticalCopies();
}

TEST_F(QuorumVolumeTest, RepairsDamagedPagesAndIndexBlocksWhenScrubbing) {
  ASSERT_TRUE(Commit(10000));
  ASSERT_NO_FATAL_FAILURE(ExpectIdenticalCopies());
  for (const size_t step : {7, 1}) {
    ASSERT_TRUE(WaitUntil([&] { return nodes_.GetCounter(0, "redo_memory_bytes") == 0; }));
    nodes_.StopNode(0);
    // The second round reaches the index blocks too.
    for (const auto& file :
         std::filesystem::directory_iterator(storage::GetPagesDirectory(nodes_.GetDirectory(0)))) {
      for (uint64_t offset = step; offset < file.file_size(); offset += step * kKiB)
        storage::FlipBit(file.path(), offset);
    }
    nodes_.StartNode(0);
    EXPECT_EQ(workload_.FindMismatch(GetVolume()), "");
    ASSERT_TRUE(nodes_.Call(0, storage::ScrubRequest{kVolumeId}).ok());
    ASSERT_TRUE(WaitUntil([&] { return !GetStatus(0).is_scrubbing; }));
    EXPECT_GT(nodes_.GetCounter(0, "repaired_pages_total"), 0);
    ASSERT_NO_FATAL_FAILURE(ExpectIdenticalCopies());
  }
}

TEST_F(QuorumVolumeTest, MovesToOtherNodesUnderLoad) {
  ASSERT_TRUE(Commit(5000));
  const std::vector<size_t> new_indexes = {6, 7, 2, 3, 4, 5};
  ASSERT_TRUE(nodes_.Call(2, storage::ChangeMembersRequest{kVolumeId, nodes_.GetMembers(new_indexes)}).ok());
  ASSERT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(Commit(20));
    const storage::VolumeStatus status = GetStatus(6);
    return status.is_membership_committed && status.members == nodes_.GetMembers(new_indexes);
  }));
  EXPECT_TRUE(WaitUntil([&] { return !nodes_.GetVolumeStatus(0, kVolumeId).has_value(); }));
  ASSERT_NO_FATAL_FAILURE(ExpectIdenticalCopies(new_indexes));

  // The writer still starts from the old membership.
  StopNodes({4, 5});
  ASSERT_NO_FATAL_FAILURE(Reopen());
  ASSERT_TRUE(Commit(10));
  EXPECT_FALSE(nodes_.GetVolumeStatus(0, kVolumeId).has_value());
}

TEST_F(QuorumVolumeTest, AReplacedNodeThatIsBehindDeletesItsCopy) {
  options_.node_timeout_ns = kTimeoutNs;  // The writer keeps its link to the paused node.
  ASSERT_NO_FATAL_FAILURE(Reopen());
  ASSERT_TRUE(Commit(10));
  ASSERT_NO_FATAL_FAILURE(ExpectIdenticalCopies());
  const auto new_members = nodes_.GetMembers({6, 1, 2, 3, 4, 5});
  nodes_.PauseNode(0);
  ASSERT_TRUE(Commit(2000));
  ASSERT_TRUE(nodes_.Call(2, storage::ChangeMembersRequest{kVolumeId, new_members}).ok());
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(Commit(1));
    return GetStatus(6).is_membership_committed && GetStatus(6).members == new_members;
  }));
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  nodes_.ResumeNode(0);
  EXPECT_TRUE(WaitUntil([&] { return !nodes_.GetVolumeStatus(0, kVolumeId).has_value(); }));
}

TEST_F(QuorumVolumeTest, RebuildsFromThreeSurvivorsWithTheirTail) {
  ASSERT_TRUE(Commit(5000));
  ASSERT_NO_FATAL_FAILURE(ExpectIdenticalCopies());
  ASSERT_TRUE(Commit(1));
  writer_.Close();
  StopNodes({0, 1, 2});
  options_.generation = 2;
  options_.members = nodes_.GetMembers({6, 7, 8, 3, 4, 5});
  EXPECT_TRUE(absl::IsDeadlineExceeded(writer_.Open(options_, kShortTimeoutNs)));
  io::RunOnFiber(writer_.GetLoop(), [&] {
    EXPECT_EQ(RebuildVolume(io::MakeSystemEnvironment(writer_.GetLoop()), options_,
                            io::GetMonotonicNs() + kTimeoutNs),
              absl::OkStatus());
  });
  options_.generation = 3;
  ASSERT_NO_FATAL_FAILURE(Reopen());
  ASSERT_TRUE(Commit(10));
  ExpectIdenticalCopies({6, 7, 8, 3, 4, 5});
}

TEST_F(QuorumVolumeTest, AnIdleVolumeDoesNotPinTheJournal) {
  // Its tail cannot be folded, because no node learns that it committed.
  ASSERT_TRUE(Commit(20));
  writer_.Close();
  nodes_.CreateVolume(kVolumeId + 1);
  QuorumVolumeOptions busy_options = options_;
  busy_options.volume_id = kVolumeId + 1;
  LocalWriter busy_writer;
  ASSERT_EQ(busy_writer.Open(busy_options, kTimeoutNs), absl::OkStatus());
  ASSERT_TRUE(PageWorkload(2, 100).Commit(busy_writer.GetVolume(), 40000, kTimeoutNs));
  EXPECT_LT(nodes_.Call(0, storage::NodeStatusRequest{})->journal_bytes, 5 * kMiB);

  ASSERT_TRUE(nodes_.Call(0, storage::DeleteVolumeRequest{kVolumeId + 1}).ok());
  busy_writer.Close();
  StopNodes(kFirstSix);
  StartNodes(kFirstSix);
  ASSERT_NO_FATAL_FAILURE(Reopen());
  EXPECT_FALSE(nodes_.GetVolumeStatus(0, kVolumeId + 1).has_value());
}

TEST_F(QuorumVolumeTest, ANodeWithThreeThousandVolumesReadmitsTheBusyOneQuickly) {
  constexpr size_t kIdleVolumeCount = 3000;
  nodes_.CreateVolume(kVolumeId + 1, kIdleVolumeCount);
  StopNodes({0, 1});
  ASSERT_TRUE(Commit(1000));
  nodes_.StopNode(2);
  const int64_t start_ns = io::GetMonotonicNs();
  nodes_.StartNode(2);
  ASSERT_TRUE(Commit(1));
  const int64_t elapsed_ns = io::GetMonotonicNs() - start_ns;
  RecordProperty("first_commit_ms", static_cast<int>(elapsed_ns / kMillisecond));
  EXPECT_LT(elapsed_ns, options_.commit_timeout_ns);
  EXPECT_EQ(nodes_.Call(2, storage::NodeStatusRequest{})->volume_count, kIdleVolumeCount + 1);
}

TEST_F(QuorumVolumeTest, AWriterWithAnotherClusterKeyGetsNothing) {
  ASSERT_TRUE(Commit(10));
  QuorumVolumeOptions other_options = options_;
  other_options.cluster_key = "another cluster key";
  EXPECT_TRUE(absl::IsDeadlineExceeded(LocalWriter().Open(other_options, kShortTimeoutNs)));
  ASSERT_TRUE(Commit(10));
  EXPECT_EQ(GetVolume().GetQuorumState(), QuorumState::kAvailable);
}

TEST_F(QuorumVolumeTest, NeverCreatesAnUnknownVolume) {
  options_.volume_id = kVolumeId + 1;
  EXPECT_TRUE(absl::IsDeadlineExceeded(writer_.Open(options_, kShortTimeoutNs)));
  EXPECT_FALSE(nodes_.GetVolumeStatus(0, kVolumeId + 1).has_value());
}

TEST_F(QuorumVolumeTest, OpensReadConnectionsUnderLoadAndClosesThemAfterwards) {
  const auto count_sockets = [] {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& entry) {
      std::error_code ignored;
      return entry.is_socket(ignored);
    });
  };
  options_.dedicated_reads_per_second = 1;
  ASSERT_EQ(writer_.Open(options_, kTimeoutNs), absl::OkStatus());
  ASSERT_TRUE(Commit(2000));
  const int64_t idle_socket_count = count_sockets();
  // Both ends of the six connections are in this process.
  ASSERT_TRUE(WaitUntil([&] {
    EXPECT_EQ(workload_.FindMismatch(GetVolume()), "");
    return count_sockets() >= idle_socket_count + 12;
  }));

  nodes_.PauseNode(0);
  nodes_.StopNode(1);
  ASSERT_TRUE(Commit(200));
  EXPECT_EQ(workload_.FindMismatch(GetVolume()), "");
  nodes_.ResumeNode(0);
  EXPECT_TRUE(WaitUntil([&] { return count_sockets() <= idle_socket_count; }));
}

TEST_F(QuorumVolumeTest, ReadsBatchesWhileNodesFail) {
  options_.dedicated_reads_per_second = 1;
  ASSERT_EQ(writer_.Open(options_, kTimeoutNs), absl::OkStatus());
  ASSERT_TRUE(Commit(20000));
  ASSERT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(Commit(20));
    EXPECT_EQ(workload_.FindMismatchInBulk(GetVolume()), "");
    return std::ranges::all_of(
        kFirstSix, [&](size_t index) { return nodes_.GetCounter(index, "batch_pages_total") > 0; });
  }));
  nodes_.PauseNode(0);
  nodes_.StopNode(1);
  ASSERT_TRUE(Commit(200));
  EXPECT_EQ(workload_.FindMismatchInBulk(GetVolume()), "");
  nodes_.ResumeNode(0);
}

TEST_F(QuorumVolumeTest, TakesAppendsAndReadsFromManyThreads) {
  std::vector<std::jthread> threads;
  for (page::PageId page_id = 1; page_id <= 8; ++page_id) {
    threads.emplace_back([this, page_id] {
      Lsn lsn = 0;
      for (int index = 1; index <= 2000; ++index) {
        std::string redo;
        page::AppendWriteRecord(redo, page_id, lsn, 100, std::string(index % 300 + 1, 'x'));
        GetVolume().WaitForLogSpace();
        lsn = GetVolume().Append(redo);
        if (index % 20 != 0) continue;
        GetVolume().SetLogBufferLimit(index * 100);
        ASSERT_TRUE(GetVolume().WaitForCommitPoint(lsn, io::GetMonotonicNs() + kTimeoutNs));
        ASSERT_TRUE(GetVolume().WaitForReadLease(io::GetMonotonicNs() + kTimeoutNs));
        const absl::StatusOr<std::string> image = ReadPageAndWait(GetVolume(), page_id, lsn);
        ASSERT_EQ(image.status(), absl::OkStatus());
        ASSERT_EQ(page::GetPageLsn(image->data()), lsn);
      }
    });
  }
}

// The nodes never checkpoint by themselves, and copy from their peers slowly.
class SlowRepairTest : public QuorumVolumeTest {
 protected:
  SlowRepairTest() : QuorumVolumeTest({.repair_bytes_per_second = 512 * kKiB, .scrub_interval_ns = 0}) {}
};

TEST_F(SlowRepairTest, ANodeThatRestartsDuringItsRebuildIsStillEmpty) {
  ASSERT_TRUE(Commit(10000));
  nodes_.StopNode(0);
  nodes_.WipeNode(0);
  nodes_.StartNode(0);
  ASSERT_TRUE(WaitUntil([&] { return GetStatus(0).flushed_lsn > 0; }));
  writer_.Close();
  nodes_.StopNode(0);
  nodes_.StartNode(0);
  const storage::VolumeStatus status = GetStatus(0);
  EXPECT_GT(status.flushed_lsn, 0);
  EXPECT_EQ(status.trust, Trust::kEmpty);
}

TEST_F(SlowRepairTest, RecoversThroughTwoNodesWithDamageInTheMiddleOfTheLog) {
  for (int round = 0; round < 20; ++round) ASSERT_TRUE(Commit(5));
  ASSERT_NO_FATAL_FAILURE(ExpectIdenticalCopies());
  writer_.Close();
  for (const size_t index : {0, 1}) {
    nodes_.StopNode(index);
    storage::FlipBit(storage::GetSegmentPath(storage::GetJournalDirectory(nodes_.GetDirectory(index)), 1),
                     (4 + index) * storage::kBatchAlignment + 50);
    nodes_.StartNode(index);
    EXPECT_EQ(GetStatus(index).trust, Trust::kEmpty);
  }
  nodes_.StopNode(5);
  ASSERT_NO_FATAL_FAILURE(Reopen());
  ASSERT_TRUE(Commit(5));
  ASSERT_NO_FATAL_FAILURE(ExpectIdenticalCopies({0, 1, 2, 3, 4}));
}

}  // namespace
}  // namespace tusker::volume
