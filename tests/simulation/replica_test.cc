// A replica follows writers through faults, and is promoted.
#include <gtest/gtest.h>

#include <cstring>
#include <set>

#include "buffer/cache_mirror.h"
#include "common/error.h"
#include "io/fiber.h"
#include "tests/simulation/seed_expectations.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

constexpr page::PageId kPageCount = 96;
constexpr size_t kContentBytes = 64;
constexpr int64_t kPoolBytes = 128 * page::kPageBytes;

std::string_view GetContent(const char* page) { return {page + page::kPageHeaderBytes, kContentBytes}; }

// One writer at a time, a replica, and a model of every version of every page. It is never destroyed.
class ReplicaRun {
 public:
  ReplicaRun(uint64_t seed, int64_t retained_bytes)
      : cluster_(Cluster::Start(seed, MakeOptions(retained_bytes))),
        process_(cluster_.GetScheduler().StartProcess("replica")) {
    cluster_.GetNetwork().AddProcess(process_, host_);
    for (auto& versions : versions_) versions[0] = std::string(kContentBytes, '\0');
    StartWriter();
    cluster_.GetScheduler().RunOnFiber(process_, [this] {
      volume_ = new volume::ReplicaVolume(environment_, cluster_.MakeWriterOptions(0));
      pool_ = new buffer::BufferPool(
          *volume_, accountant_,
          {.limit_bytes = kPoolBytes, .max_limit_bytes = kPoolBytes, .frames_per_chunk = 16});
      mirror_ = new buffer::CacheMirror(*pool_);
      volume_->StartFollowing(*mirror_, [this] { return stream_address_; });
    });
    process_.SpawnFiber([this] { MirrorRandomPages(); });
  }

  void RunFor(int64_t duration_ns) {
    RunUntil([] { return false; }, duration_ns);
  }

  void InjectRandomFault() {
    const int64_t duration_ns = generator_.DrawLogarithmic(kMillisecond, 200 * kMillisecond);
    SimulatedNetwork& network = cluster_.GetNetwork();
    Node& node = cluster_.GetNodes()[generator_.DrawIndex(storage::kMemberCount)];
    switch (generator_.DrawIndex(7)) {
      case 0:
        process_.SetPaused(true);
        break;
      case 1:
        network.SetBlocked(writer_->host, host_, true);
        break;
      case 2:
        network.ResetConnections(writer_->host, host_);
        break;
      case 3:
        network.SetExtraDelay(node.host, 10 * kMillisecond);
        break;
      case 4:
        cluster_.CrashNode(node, CrashKind::kProcess);
        break;
      case 5:
        pool_limit_bytes_ = generator_.DrawUniform(kPoolBytes / 4, kPoolBytes);
        break;
      default:
        CrashWriterWithTail();
        StartWriter();
    }
    RunFor(duration_ns);
    process_.SetPaused(false);
    network.Heal();
    cluster_.StartNode(node);
    RequireProgress("the node is trusted", [&] { return Cluster::IsTrusted(node); });
  }

  void CatchUpFromNodesWithATail() {
    SimulatedNetwork& network = cluster_.GetNetwork();
    process_.SetPaused(true);
    network.ResetConnections(writer_->host, host_);
    RunFor(30 * kMillisecond);
    for (const char name : {'D', 'E', 'F'})
      network.SetBlocked(writer_->host, cluster_.GetNode(name).host, true);
    RunFor(20 * kMillisecond);
    process_.SetPaused(false);
    RequireCatchUp();
    // A replica that finds itself past the commit point clears its cache.
    if (volume_->GetCommitPoint() > writer_->volume->GetCommitPoint() ||
        GetRarePathCount("replica_cache_cleared") > 0)
      ReportViolation("the replica has applied log that is not committed");
  }

  void RequireCommitsWhileReplicaIsPaused() {
    process_.SetPaused(true);
    const volume::QuorumVolumeOptions& options = writer_->options;
    for (int step = 0; step < 200; ++step) {
      const page::Lsn lsn = AppendPages(*writer_, kPageCount + 1, 2, 'a', 4000);
      if (!RunUntil([&] { return writer_->volume->GetCommitPoint() >= lsn; }, options.node_timeout_ns / 2))
        ReportViolation("commit {} waits for the paused replica", step);
      if (writer_->accountant.GetUsedBytes() > options.log_buffer_limit_bytes + 2 * options.send_window_bytes)
        ReportViolation("the writer holds {} bytes of log", writer_->accountant.GetUsedBytes());
    }
    process_.SetPaused(false);
    RequireCatchUp();
  }

  // Every node returns to an old disk. With `replaces_log`, the next writer's log grows past the replica's.
  void AbandonAppliedLog(bool replaces_log = true) {
    std::vector<SimulatedDisk::Snapshot> snapshots;
    for (Node& node : cluster_.GetNodes()) snapshots.push_back(node.disk.TakeSnapshot());
    RunFor(50 * kMillisecond);
    process_.SetPaused(true);
    cluster_.CrashWriter(*writer_);
    cluster_.GetNetwork().ResetConnections(writer_->host, host_);
    const page::Lsn abandoned_lsn = volume_->GetCommitPoint();
    CrashNodes(cluster_, "ABCDEF");
    for (size_t index = 0; index < snapshots.size(); ++index)
      cluster_.GetNodes()[index].disk.Restore(snapshots[index]);
    StartNodes(cluster_, "ABCDEF");
    is_checking_ = is_writing_ = false;
    StartWriter();
    if (!replaces_log) {
      process_.SetPaused(false);
      RequireProgress("the replica follows the new log",
                      [&] { return volume_->GetCommitPoint() == writer_->volume->GetCommitPoint(); });
      is_checking_ = true;
      return;
    }
    // An entry must end at the replica's LSN, or the replica could not parse the new log from there.
    while (const page::Lsn remaining_bytes = abandoned_lsn - writer_->volume->GetAppendedLsn()) {
      const page::Lsn start_lsn = writer_->volume->GetAppendedLsn();
      const size_t entry_bytes = AppendPages(*writer_, kPageCount + 1, 1, 'a', 200) - start_lsn;
      if (remaining_bytes < 3 * entry_bytes)
        AppendPages(*writer_, kPageCount + 1, 1, 'a', 200 + remaining_bytes - 2 * entry_bytes);
    }
    CommitPages(cluster_, *writer_, kPageCount + 1, 1, 'a');
    process_.SetPaused(false);
    RequireCatchUp();
    is_checking_ = true;
    CheckCachedPages(volume_->GetCommitPoint());
  }

  // Returns the number of pages that stay cached.
  size_t Promote() {
    CrashWriterWithTail();
    std::optional<page::Lsn> opening_lsn;
    process_.SpawnFiber([&] {
      is_mirroring_ = false;
      volume_->StopFollowing();
      volume::QuorumVolume& successor =
          *volume::QuorumVolume::Open(environment_, accountant_, cluster_.MakeWriterOptions(++generation_))
               ->release();
      AdoptLog(successor);
      volume_->CatchUpForPromotion(successor.GetLogPosition());
      pool_->ReplaceVolume(successor);
      opening_lsn = successor.GetOpeningLsn();
    });
    RequireProgress("the replica is promoted", [&] { return opening_lsn.has_value(); });
    return CheckCachedPages(opening_lsn.value_or(0));
  }

  // After Promote. Reads each page, from the storage nodes unless it is cached.
  void CheckAllPages() {
    bool is_done = false;
    process_.SpawnFiber([&] {
      for (page::PageId page_id = 1; page_id <= kPageCount; ++page_id) {
        const std::optional<std::string> content = TryReadContent(page_id);
        if (content != versions_[page_id].rbegin()->second)
          ReportViolation("the promoted replica's page {} is {}", page_id, content ? "wrong" : "unreadable");
      }
      is_done = true;
    });
    if (!cluster_.GetScheduler().RunUntil([&] { return is_done; }, kProgressTimeoutNs))
      FailRun("expected that the promoted replica reads every page");
  }

  // Like queries, they miss pages and take memory from the pool, until the promotion.
  void StartReaders() {
    for (int count = 0; count < 3; ++count) {
      process_.SpawnFiber([this] {
        for (; is_mirroring_; io::SleepFor(generator_.DrawLogarithmic(50 * kMicrosecond, 2 * kMillisecond))) {
          TryReadContent(DrawPageId());
          if (generator_.DrawOneIn(8)) accountant_.Reclaim(generator_.DrawUniform(1, kPoolBytes));
        }
      });
    }
  }

 private:
  std::optional<std::string> TryReadContent(page::PageId page_id) {
    std::string content;
    try {
      pool_->ReadPage(page_id, [&](const char* page) { content = GetContent(page); });
    } catch (const Error&) {
      return std::nullopt;
    }
    return content;
  }

  static ClusterOptions MakeOptions(int64_t retained_bytes) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = retained_bytes;
    options.writer.node_timeout_ns = 400 * kMillisecond;
    options.writer.replica_heartbeat_interval_ns = 10 * kMillisecond;
    return options;
  }

  bool RunUntil(absl::FunctionRef<bool()> is_done, int64_t timeout_ns) {
    return cluster_.GetScheduler().RunUntil([&] { return CheckReplica(), is_done(); }, timeout_ns);
  }

  void RequireProgress(std::string_view expectation, absl::FunctionRef<bool()> is_done) {
    if (!RunUntil(is_done, kProgressTimeoutNs)) FailRun("expected that {}", expectation);
  }

  void RequireCatchUp() {
    const page::Lsn lsn = writer_->volume->GetCommitPoint();
    RequireProgress("the replica catches up", [&] { return volume_->GetCommitPoint() >= lsn; });
  }

  void StartWriter() {
    writer_ = &cluster_.StartWriter(
        cluster_.GetNetwork().AddHost(), cluster_.MakeWriterOptions(++generation_), [this](Writer& writer) {
          AdoptLog(*writer.volume);
          stream_address_ =
              *writer.volume->ListenForReplicas(SimulatedNetwork::GetAddress(writer.host, 0), nullptr);
          for (; is_writing_; io::SleepFor(generator_.DrawLogarithmic(10 * kMicrosecond, 8 * kMillisecond)))
            ChangeRandomPages(*writer.volume);
        });
    RequireProgress("the writer opens", [&] { return writer_->volume != nullptr; });
  }

  // The end of its log is on some of the nodes.
  void CrashWriterWithTail() {
    SimulatedNetwork& network = cluster_.GetNetwork();
    for (const Node& node : cluster_.GetNodes())
      network.SetBlocked(writer_->host, node.host, generator_.DrawOneIn(2));
    if (generator_.DrawOneIn(2)) network.ResetConnections(writer_->host, host_);
    RunFor(generator_.DrawLogarithmic(100 * kMicrosecond, 40 * kMillisecond));
    cluster_.CrashWriter(*writer_, generator_.DrawFrom({CrashKind::kProcess, CrashKind::kPowerLoss}));
  }

  // Drops the versions that the new writer's log lacks.
  void AdoptLog(const volume::QuorumVolume& volume) {
    current_volume_ = &volume;
    const page::Lsn end_lsn = volume.GetLogPosition().history.back().start_lsn;
    for (auto& versions : versions_) versions.erase(versions.upper_bound(end_lsn), versions.end());
  }

  page::PageId DrawPageId() { return generator_.DrawLogarithmic(1, kPageCount); }

  void ChangeRandomPages(volume::Volume& volume) {
    std::string redo;
    std::map<page::PageId, std::string> contents;
    for (int count = 0; count < 3; ++count) contents[DrawPageId()];
    for (auto& [page_id, content] : contents) {
      const auto& [previous_lsn, previous_content] = *versions_[page_id].rbegin();
      const bool initializes_page = previous_lsn == 0 || generator_.DrawOneIn(50);
      const std::string bytes = generator_.GenerateBytes(8);
      const size_t offset = generator_.DrawIndex(kContentBytes - bytes.size());
      content = initializes_page ? versions_[page_id][0] : previous_content;
      content.replace(offset, bytes.size(), bytes);
      page::AppendWriteRecord(redo, page_id, initializes_page ? 0 : previous_lsn,
                              page::kPageHeaderBytes + offset, bytes, initializes_page);
    }
    const page::Lsn lsn = volume.Append(redo);
    for (const auto& [page_id, content] : contents) versions_[page_id][lsn] = content;
    volume.RequestFlush(lsn);
  }

  // Each sweep lists other pages, so the replica keeps evicting and reading.
  void MirrorRandomPages() {
    while (is_mirroring_) {
      std::vector<buffer::RankedPage> listing(40);
      for (buffer::RankedPage& page : listing)
        page = {static_cast<page::PageId>(1 + generator_.DrawIndex(kPageCount)), 1};
      std::span<const buffer::RankedPage> pages = listing;
      mirror_->MirrorPages(pages, /*min_loaded_frequency=*/volume_->CanReadPages() ? 0 : INT_MAX, SIZE_MAX);
      mirror_->FinishSweep();
      pool_->SetLimit(pool_limit_bytes_);
      pool_->ShrinkToLimit();
      io::SleepFor(generator_.DrawLogarithmic(2 * kMillisecond, 20 * kMillisecond));
    }
  }

  void CheckReplica() {
    if (mirror_ == nullptr || !is_checking_) return;
    const page::Lsn applied_lsn = volume_->GetCommitPoint();
    if (applied_lsn > current_volume_->GetCommitPoint())
      ReportViolation("the replica has applied LSN {}, above commit point {}", applied_lsn,
                      current_volume_->GetCommitPoint());
    CheckCachedPages(applied_lsn);
  }

  size_t CheckCachedPages(page::Lsn lsn) {
    size_t cached_count = 0;
    for (page::PageId page_id = 1; page_id <= kPageCount; ++page_id) {
      const buffer::OptimisticPage page = pool_->PeekPage(page_id);
      if (page.frame == nullptr) continue;
      ++cached_count;
      const auto& [expected_lsn, expected_content] = *std::prev(versions_[page_id].upper_bound(lsn));
      if (page::GetPageLsn(page.data) != expected_lsn || GetContent(page.data) != expected_content)
        ReportViolation("at LSN {}, the replica's page {} (LSN {}) differs from the writer's (LSN {})", lsn,
                        page_id, page::GetPageLsn(page.data), expected_lsn);
    }
    return cached_count;
  }

  Cluster& cluster_;
  Generator& generator_ = cluster_.GetGenerator();
  const HostId host_ = cluster_.GetNetwork().AddHost();
  Process& process_;
  SimulatedDisk unused_disk_{generator_};
  const io::Environment environment_{process_, cluster_.GetNetwork(), unused_disk_, generator_};
  memory::Accountant accountant_;
  volume::ReplicaVolume* volume_ = nullptr;
  buffer::BufferPool* pool_ = nullptr;
  buffer::CacheMirror* mirror_ = nullptr;
  int64_t pool_limit_bytes_ = kPoolBytes / 2;
  bool is_mirroring_ = true;

  uint64_t generation_ = 0;
  Writer* writer_ = nullptr;
  const volume::Volume* current_volume_ = nullptr;
  std::string stream_address_;
  bool is_writing_ = true;
  bool is_checking_ = true;
  std::array<std::map<page::Lsn, std::string>, kPageCount + 1> versions_;  // By page id.
};

void FollowThroughRandomFaults(uint64_t seed) {
  const bool retains_log = seed % 4 != 0;
  auto& run = *new ReplicaRun(seed, retains_log ? 16 * kMiB : 0);
  for (int count = 0; count < 12; ++count) run.InjectRandomFault();
  const bool is_settled = seed % 2 != 0;
  if (is_settled) run.RunFor(500 * kMillisecond);
  if (run.Promote() == 0 && is_settled) ReportViolation("the promotion has cleared the cache");
}

void PauseReplica(uint64_t seed) {
  auto& run = *new ReplicaRun(seed, seed % 2 == 0 ? 16 * kMiB : 0);
  run.RunFor(100 * kMillisecond);
  run.RequireCommitsWhileReplicaIsPaused();
  run.Promote();
}

void AbandonAppliedLog(uint64_t seed) {
  auto& run = *new ReplicaRun(seed, 16 * kMiB);
  run.RunFor(100 * kMillisecond);
  run.AbandonAppliedLog();
}

TEST(ReplicaTest, CachedPagesEqualTheWritersThroughFaultsAndPromotion) {
  const std::set<std::string> reached_paths = ExpectPasses(FollowThroughRandomFaults, 100);
  for (const char* name : {"replica_log_fetched", "replica_page_was_ahead", "replica_page_was_behind"})
    EXPECT_TRUE(kIsSanitized || reached_paths.contains(name)) << "no seed reached " << name;
  for (const char* mutation :
       {"publish_future_page", "drop_redo_during_read", "replica_reads_old_page", "promote_without_tail"})
    ExpectMutationIsCaught(FollowThroughRandomFaults, mutation);
}

TEST(ReplicaTest, ACatchUpAppliesOnlyCommittedLog) {
  const auto body = [](uint64_t seed) {
    auto& run = *new ReplicaRun(seed, 16 * kMiB);
    run.RunFor(100 * kMillisecond);
    run.CatchUpFromNodesWithATail();
  };
  ExpectPasses(body, 8);
  ExpectMutationIsCaught(body, "apply_uncommitted_log");
}

TEST(ReplicaTest, APausedReplicaDelaysNoCommitAndHoldsBoundedMemory) {
  const std::set<std::string> reached_paths = ExpectPasses(PauseReplica, 8);
  for (const char* name : {"replica_message_dropped", "replica_cache_cleared"})
    EXPECT_TRUE(kIsSanitized || reached_paths.contains(name)) << "no seed reached " << name;
  ExpectMutationIsCaught(PauseReplica, "unbounded_replica_backlog");
}

TEST(ReplicaTest, ARecoveryThatAbandonsAppliedLogClearsTheCache) {
  ExpectPasses(AbandonAppliedLog, 8);
  ExpectMutationIsCaught(AbandonAppliedLog, "keep_diverged_cache");
}

TEST(ReplicaTest, APromotionAfterAbandonedLogReadsEveryPage) {
  ExpectPasses(
      [](uint64_t seed) {
        auto& run = *new ReplicaRun(seed, 16 * kMiB);
        run.RunFor(100 * kMillisecond);
        run.AbandonAppliedLog(/*replaces_log=*/false);
        run.Promote();
        run.CheckAllPages();
      },
      8);
}

TEST(ReplicaTest, ReadsAndShrinksBesideClearedCachesLeaveNoStalePage) {
  const auto body = [](uint64_t seed) {
    auto& run = *new ReplicaRun(seed, /*retained_bytes=*/0);
    run.StartReaders();
    for (int count = 0; count < 8; ++count) run.InjectRandomFault();
    run.RequireCommitsWhileReplicaIsPaused();
    run.Promote();
    run.CheckAllPages();
  };
  EXPECT_TRUE(ExpectPasses(body, 20).contains("replica_cache_cleared") || kIsSanitized);
}

}  // namespace
}  // namespace tusker::simulation
