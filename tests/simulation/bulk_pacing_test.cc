// Bulk writers beside small commits and lagging copies, and the record of slow commits. Simulated code takes
// no time, so only the pacing keeps a bulk writer from filling the log buffer at once.
#include <gtest/gtest.h>

#include "io/fiber.h"
#include "tests/simulation/database.h"
#include "tests/simulation/report.h"
#include "tests/simulation/script.h"
#include "tests/simulation/volume_script.h"
#include "volume/pacing/bulk_pacer.h"
#include "volume/slow_commit_log.h"

namespace tusker::simulation {
namespace {

using transaction::Transaction;

constexpr int kBulkRowCount = 2000;
constexpr size_t kBulkKeyBytes = 500;
// The journals take about 10 MiB/s, so any of the bulk steps would delay a commit by 100 ms or more.
constexpr int64_t kMaxCommitLatencyNs = 60 * kMillisecond;

ClusterOptions MakePacingOptions() {
  ClusterOptions options = MakeSmallClusterOptions();
  options.node.journal = {.segment_bytes = 256 * kKiB, .max_batch_bytes = 8 * kKiB};
  options.node.SetRedoMemory(64 * kMiB);
  options.writer = {.log_buffer_limit_bytes = 64 * kMiB, .lease_ns = 50 * kMillisecond};
  options.writer.log_chunk_bytes = 4 * kKiB;
  return options;
}

// Create and use it on a fiber of the writer.
class PacedDatabase {
 public:
  explicit PacedDatabase(Writer& writer)
      : writer_(writer),
        pool_(*writer.volume, writer.accountant, {.limit_bytes = 64 * kMiB, .max_limit_bytes = 64 * kMiB}),
        engine_(pool_, *writer.volume, writer.accountant, writer.process) {
    CommitAndWait([&](Transaction& transaction) { tree_ = transaction.CreateTree(); });
  }

  transaction::Engine& GetEngine() { return engine_; }

  void CommitAndWait(absl::FunctionRef<void(Transaction&)> body) {
    transaction::SessionState session(++session_count_);
    Transaction transaction(engine_, session);
    RunStatement(transaction, [&] { body(transaction); });
    writer_.volume->WaitForCommitPoint(transaction.Commit(), io::kNoDeadline);
  }

  void PutRow(Transaction& transaction, std::string_view key, size_t value_bytes = 10) const {
    transaction::RowBuilder builder;
    builder.AddColumn(std::string(value_bytes, 'v'));
    transaction.Put(tree_, key, builder.Finish());
  }
  static std::string MakeBulkKey(int index) { return fmt::format("{:0{}}", index, kBulkKeyBytes); }
  void PutBulkRows(Transaction& transaction) const {
    for (int index = 0; index < kBulkRowCount; ++index) PutRow(transaction, MakeBulkKey(index));
  }
  void EraseBulkRows(Transaction& transaction) const {
    for (int index = 0; index < kBulkRowCount; ++index) transaction.Erase(tree_, MakeBulkKey(index));
  }

  // Runs `step` while another session commits single rows, and returns its duration.
  int64_t RunBesideCommits(std::string_view name, absl::FunctionRef<void()> step,
                           int64_t max_latency_ns = kMaxCommitLatencyNs) {
    bool is_done = false;
    io::Event commits_ended;
    writer_.process.StartFiber([&] {
      while (!is_done) {
        const int64_t latency_ns = MeasureDurationNs(
            [&] { CommitAndWait([&](Transaction& transaction) { PutRow(transaction, "small"); }); });
        if (latency_ns > max_latency_ns)
          FailRun("a commit took {} ms beside the {}", latency_ns / kMillisecond, name);
        io::SleepFor(5 * kMillisecond);
      }
      commits_ended.Set();
    });
    io::SleepFor(100 * kMillisecond);
    const int64_t duration_ns = MeasureDurationNs(step);
    is_done = true;
    commits_ended.Wait();
    return duration_ns;
  }

  static int64_t MeasureDurationNs(absl::FunctionRef<void()> step) {
    const int64_t start_ns = io::GetMonotonicNs();
    step();
    return io::GetMonotonicNs() - start_ns;
  }

 private:
  Writer& writer_;
  buffer::BufferPool pool_;
  transaction::Engine engine_;
  transaction::TreeId tree_ = 0;
  uint32_t session_count_ = 0;
};

std::string FindDatabaseFailure(const ClusterOptions& options, void (*body)(PacedDatabase&)) {
  return FindFailure(2, [&](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    cluster.GetScheduler().RunOnFiber(writer.process, [&] {
      PacedDatabase database(writer);
      body(database);
    });
  });
}

TEST(BulkPacingTest, SmallCommitsDoNotQueueBehindBulkWrites) {
  const auto body = [](PacedDatabase& database) {
    const auto run_statement = [&](std::string_view name, absl::FunctionRef<void(Transaction&)> statement) {
      database.RunBesideCommits(name, [&] { database.CommitAndWait(statement); });
    };
    run_statement("insert", [&](Transaction& transaction) { database.PutBulkRows(transaction); });
    run_statement("delete", [&](Transaction& transaction) { database.EraseBulkRows(transaction); });
    run_statement("large value",
                  [&](Transaction& transaction) { database.PutRow(transaction, "large", 2 * kMiB); });
    database.RunBesideCommits("transactions that do not wait", [&] {
      transaction::SessionState session;
      for (int index = 0; index < kBulkRowCount; ++index) {
        Transaction transaction(database.GetEngine(), session);
        RunStatement(transaction, [&] { database.PutRow(transaction, PacedDatabase::MakeBulkKey(index)); });
        transaction.Commit();
      }
      io::SleepFor(100 * kMillisecond);
    });
  };
  EXPECT_EQ(FindDatabaseFailure(MakePacingOptions(), body), "");
}

TEST(BulkPacingTest, TheRateAppliesOnlyBesideCommitsAndWhileNobodyWaitsForTheWriter) {
  // No latency meets this target, so each step takes a second or more at the minimum rate.
  ClusterOptions options = MakePacingOptions();
  options.writer.bulk_pacing = {
      .min_bytes_per_second = 512 * kKiB, .initial_bytes_per_second = 512 * kKiB, .latency_slack_ns = 0};
  const auto body = [](PacedDatabase& database) {
    const auto insert_rows = [&] {
      database.CommitAndWait([&](Transaction& transaction) { database.PutBulkRows(transaction); });
    };
    io::SleepFor(3 * kSecond);  // The tree's creation was a small commit.
    if (PacedDatabase::MeasureDurationNs(insert_rows) > kSecond) FailRun("a lone writer was paced");
    if (database.RunBesideCommits("insert", insert_rows) < kSecond) FailRun("the insert was not paced");

    const auto delete_under_awaited_lock = [&] {
      database.CommitAndWait([&](Transaction& transaction) {
        database.PutRow(transaction, "small");
        database.EraseBulkRows(transaction);
      });
    };
    database.RunBesideCommits("delete that holds its lock", delete_under_awaited_lock, kSecond);
    if (database.RunBesideCommits("purge", [&] { database.GetEngine().WaitForPurge(); }) < kSecond)
      FailRun("the purge was not paced");

    transaction::SessionState session;
    Transaction transaction(database.GetEngine(), session);
    RunStatement(transaction, [&] { database.PutBulkRows(transaction); });
    io::SleepFor(kSecond);
    const auto roll_back = [&] {
      transaction.Abort();
      database.GetEngine().WaitForPurge();
    };
    if (database.RunBesideCommits("rollback", roll_back) < kSecond) FailRun("the rollback was not paced");
  };
  EXPECT_EQ(FindDatabaseFailure(options, body), "");
}

TEST(BulkPacingTest, ACopyOnASlowDiskGainsOnABulkLoad) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention = {.max_bytes = 64 * kMiB, .file_bytes = kMiB, .waits_for_holds = false};
    options.writer.min_catch_up_bulk_bytes_per_second = 32 * kKiB;  // Scaled like the cluster's other sizes.
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    node.disk.SetMaxLatency(20 * kMillisecond);
    writer.process.Post([&] {
      writer.process.StartFiber([&] {
        for (;; io::SleepFor(10 * kMillisecond)) {
          AppendPages(writer, 1, 4, 'a', 4000);
          writer.volume->GetBulkPacer()->Pace(16'000, [] { return volume::BulkPacer::Priority::kNormal; });
        }
      });
    });
    const auto get_lag_bytes = [&] {
      return static_cast<int64_t>(writer.volume->GetCommitPoint() -
                                  Cluster::GetStatus(node).value().flushed_lsn);
    };
    cluster.RequireProgress("node A lags", [&] { return get_lag_bytes() > 512 * kKiB; });
    if (!cluster.GetScheduler().RunUntil([&] { return get_lag_bytes() < 64 * kKiB; }, 40 * kSecond))
      FailRun("node A still lags by {} bytes", get_lag_bytes());
  };
  EXPECT_EQ(FindFailure(1, body), "");
}

TEST(SlowCommitLogTest, AttributesTheTimeToItsCause) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakePacingOptions();
    options.node.shared_log_bytes_per_second = 128 * kKiB;
    options.node.shared_log_latency_slack_ns =
        -kSecond;  // No latency meets the target, so that rate applies.
    Cluster& cluster = Cluster::Start(seed, options);
    Scheduler& scheduler = cluster.GetScheduler();
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    const volume::SlowCommitLog& log = *writer.volume->GetSlowCommitLog();
    size_t expected_count = 0;
    const auto require_cause = [&](std::string_view name, auto get_part_ns) {
      scheduler.RunFor(2 * kSecond);
      const std::vector<volume::SlowCommit> commits = log.ListCommits();
      if (commits.size() != ++expected_count) FailRun("{}: there are {} entries", name, commits.size());
      const int64_t part_ns = std::invoke(get_part_ns, commits.back());
      if (part_ns < commits.back().total_ns * 8 / 10)
        FailRun("{}: it explains {} of {} ns", name, part_ns, commits.back().total_ns);
    };
    CommitPages(cluster, writer, 1, 1, 'a', 10);

    for (Node& node : cluster.GetNodes()) node.process->SetPaused(true);
    AppendPages(writer, 1, 1, 'b', 10);
    scheduler.RunFor(2 * kMillisecond);
    writer.process.SetPaused(true);
    for (Node& node : cluster.GetNodes()) node.process->SetPaused(false);
    scheduler.RunFor(200 * kMillisecond);
    writer.process.SetPaused(false);
    require_cause("a paused compute", &volume::SlowCommit::compute_pause_ns);

    for (Node& node : cluster.GetNodes()) node.process->SetPaused(true);
    AppendPages(writer, 1, 1, 'c', 10);
    scheduler.RunFor(200 * kMillisecond);
    for (Node& node : cluster.GetNodes()) node.process->SetPaused(false);
    require_cause("paused nodes", &volume::SlowCommit::GetTransferNs);

    for (Node& node : cluster.GetNodes()) node.disk.SetMaxLatency(200 * kMillisecond);
    CommitPages(cluster, writer, 1, 1, 'd', 10);
    for (Node& node : cluster.GetNodes()) node.disk.SetMaxLatency(options.max_disk_latency_ns);
    require_cause("slow disks", &volume::SlowCommit::journal_write_ns);

    cluster.CreateVolume(kVolumeId + 1);
    volume::QuorumVolumeOptions neighbor_options = cluster.MakeWriterOptions(1);
    neighbor_options.volume_id = kVolumeId + 1;
    OpenPlainWriter(cluster, neighbor_options);
    CommitPages(cluster, writer, 1, 20, 'e', 4000);
    require_cause("the shared log's rate", &volume::SlowCommit::node_wait_ns);
    if (log.ListCommits().back().node_wait_reason != "rate_limit") FailRun("the node's reason is wrong");
  };
  EXPECT_EQ(FindFailure(3, body), "");
}

}  // namespace
}  // namespace tusker::simulation
