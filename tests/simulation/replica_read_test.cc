// A replica reads at the writer's snapshots, through faults, revocations and changes of the writer.
#include <gtest/gtest.h>

#include "buffer/cache_mirror.h"
#include "tests/simulation/seed_expectations.h"
#include "tests/simulation/volume_script.h"
#include "transaction/cursor.h"
#include "transaction/replica/snapshot_exporter.h"
#include "transaction/replica/snapshot_importer.h"

namespace tusker::simulation {
namespace {

using transaction::ImportedSnapshot;

// A read of a purged version fails an assertion there.
constexpr const char* kVersionDirectory = "src/transaction/version/";
constexpr int kRowCount = 12;
constexpr uint32_t kReaderCount = 3;
constexpr buffer::BufferPoolOptions kPoolOptions{
    .limit_bytes = 2 * kMiB, .max_limit_bytes = 2 * kMiB, .frames_per_chunk = 16};

// Each transaction writes its version number to every row. It is never destroyed.
class ReplicaReadRun {
 public:
  explicit ReplicaReadRun(uint64_t seed)
      : cluster_(Cluster::Start(seed, MakeOptions())),
        process_(cluster_.GetScheduler().StartProcess("replica")) {
    cluster_.GetNetwork().AddProcess(process_, host_);
    StartWriter();
    cluster_.GetScheduler().RunOnFiber(process_, [this] {
      auto* volume = new volume::ReplicaVolume(environment_, cluster_.MakeWriterOptions(0));
      auto* pool = new buffer::BufferPool(*volume, accountant_, kPoolOptions);
      importer_ = new transaction::SnapshotImporter(*volume, [] {});
      engine_ =
          new transaction::Engine(*pool, *volume, accountant_, process_, {.imported_snapshots = snapshots_});
      volume->StartFollowing(*new buffer::CacheMirror(*pool), [this] { return stream_address_; });
    });
    for (uint32_t id = 0; id < kReaderCount; ++id) process_.SpawnFiber([this, id] { ReadRepeatedly(id); });
    RequireRead();
  }

  void InjectRandomFault() {
    SimulatedNetwork& network = cluster_.GetNetwork();
    fault_index_ = static_cast<int>(generator_.DrawIndex(5));
    switch (fault_index_) {
      case 0:
        process_.SetPaused(true);
        break;
      case 1:
        network.ResetConnections(writer_->host, host_);
        break;
      case 2:
        network.SetExtraDelay(host_, 10 * kMillisecond);
        break;
      case 3:  // The old writer stays connected to the replica, and does not learn that it is fenced.
        for (const Node& node : cluster_.GetNodes()) network.SetBlocked(writer_->host, node.host, true);
        StartWriter();
        break;
      default:
        cluster_.CrashWriter(*writer_);
        StartWriter();
    }
    RunFor(generator_.DrawLogarithmic(10 * kMillisecond, 200 * kMillisecond));
    process_.SetPaused(false);
    network.Heal();
    RequireRead();
  }

  // The readers keep their snapshots through a partition, after which the writer has purged their versions.
  void RevokeSnapshotsInUse() {
    are_readers_stalled_ = true;
    RunFor(100 * kMillisecond);
    cluster_.GetNetwork().SetBlocked(host_, writer_->host, true);
    RunFor(2500 * kMillisecond);
    cluster_.GetNetwork().Heal();
    RunFor(kSecond);
    are_readers_stalled_ = false;
    RunFor(100 * kMillisecond);
    RequireRead();
  }

  // The writer drops log that the paused replica does not read. A snapshot then precedes the next heartbeat,
  // which reveals the gap.
  void ReadAcrossDroppedLog() {
    process_.SetPaused(true);
    RunFor(200 * kMillisecond);
    process_.SetPaused(false);
    RequireRead();
  }

 private:
  static ClusterOptions MakeOptions() {
    ClusterOptions options = MakeSmallClusterOptions();
    options.writer.node_timeout_ns = 400 * kMillisecond;
    options.writer.replica_heartbeat_interval_ns = 10 * kMillisecond;
    return options;
  }

  void RunFor(int64_t duration_ns) {
    cluster_.GetScheduler().RunUntil([] { return false; }, duration_ns);
  }

  void RequireRead() {
    const int version = acknowledged_version_;
    if (!cluster_.GetScheduler().RunUntil([&] { return read_version_ > version; }, kProgressTimeoutNs))
      FailRun("the replica has read no version after {}; the last fault was {}", version, fault_index_);
  }

  void StartWriter() {
    const int version = next_version_;
    writer_ =
        &cluster_.StartWriter(cluster_.GetNetwork().AddHost(), cluster_.MakeWriterOptions(++generation_),
                              [this](Writer& writer) { RunWriter(writer); });
    if (!cluster_.GetScheduler().RunUntil([&] { return acknowledged_version_ > version; },
                                          kProgressTimeoutNs))
      FailRun("writer {} has not committed", generation_);
  }

  void RunWriter(Writer& writer) {
    const uint64_t generation = generation_;
    auto& pool = *new buffer::BufferPool(*writer.volume, writer.accountant, kPoolOptions);
    auto& engine = *new transaction::Engine(pool, *writer.volume, writer.accountant,
                                            *io::EventLoop::GetCurrent(), {.recent_transaction_count = 4});
    auto* exporter = new transaction::SnapshotExporter(engine, [](page::Lsn) { return 1; });
    stream_address_ = *writer.volume->ListenForReplicas(
        SimulatedNetwork::GetAddress(writer.host, 0),
        std::bind_front(&transaction::SnapshotExporter::HandleMessage, exporter));
    try {
      while (generation == generation_) WriteVersion(engine, *writer.volume);
    } catch (const Error& error) {
      if (generation == generation_) FailRun("the writer has failed: {}", error.message);
    }
  }

  void WriteVersion(transaction::Engine& engine, volume::Volume& volume) {
    const int version = next_version_++;
    transaction::SessionState session;
    transaction::Transaction transaction(engine, session);
    transaction::Statement statement;
    transaction.BeginStatement(statement, {.is_rerunnable = false});
    for (int index = 0; index < kRowCount; ++index) {
      transaction::RowBuilder row;
      row.AddColumn(std::to_string(version) + std::string(generator_.DrawLogarithmic(1, 6000), ' '));
      transaction.Put(engine.GetCatalogTree(), std::to_string(index), row.Finish());
      if (generator_.DrawOneIn(4)) io::SleepFor(generator_.DrawLogarithmic(kMillisecond, 10 * kMillisecond));
    }
    if (generator_.DrawOneIn(4)) return;
    committed_versions_.insert(version);
    if (volume.WaitForCommitPoint(transaction.Commit(), io::kNoDeadline))
      acknowledged_version_ = std::max(acknowledged_version_, version);
  }

  void ReadRepeatedly(uint32_t id) {
    for (;; io::SleepFor(generator_.DrawLogarithmic(100 * kMicrosecond, 5 * kMillisecond))) {
      const int min_version = std::max(acknowledged_version_, read_version_);
      std::shared_ptr<const ImportedSnapshot> snapshot;
      io::Event imported;
      importer_->Import([&](const auto& result) {
        snapshot = result;
        imported.Set();
      });
      imported.Wait();
      if (snapshot == nullptr) continue;
      if (generator_.DrawOneIn(10))
        io::SleepFor(generator_.DrawLogarithmic(kMillisecond, 200 * kMillisecond));
      while (are_readers_stalled_) io::SleepFor(10 * kMillisecond);
      snapshots_[id] = snapshot.get();
      try {
        CheckRows(id, min_version);
      } catch (const Error& error) {
        if (error.sqlstate != sqlstate::kSystemError) ReportViolation("a read has failed: {}", error.message);
      }
    }
  }

  void CheckRows(uint32_t id, int min_version) {
    transaction::SessionState session(id);
    transaction::Transaction transaction(*engine_, session);
    transaction::Statement statement;
    transaction.BeginStatement(statement, {.is_rerunnable = false});
    transaction::Cursor cursor;
    cursor.Open(transaction, engine_->GetCatalogTree(), {}, {});
    std::vector<int> versions;
    while (cursor.Next()) versions.push_back(std::stoi(std::string(cursor.GetRow().GetColumn(0))));
    const int version = versions.empty() ? 0 : versions[0];
    if (versions != std::vector(kRowCount, version) || !committed_versions_.contains(version))
      ReportViolation("the rows are not those of one commit: the first of {} has version {}", versions.size(),
                      version);
    if (version < min_version)
      ReportViolation("a read after version {} got version {}", min_version, version);
    read_version_ = std::max(read_version_, version);
  }

  Cluster& cluster_;
  Generator& generator_ = cluster_.GetGenerator();
  const HostId host_ = cluster_.GetNetwork().AddHost();
  Process& process_;
  SimulatedDisk unused_disk_{generator_};
  const io::Environment environment_{process_, cluster_.GetNetwork(), unused_disk_, generator_};
  memory::Accountant accountant_;
  transaction::SnapshotImporter* importer_ = nullptr;
  transaction::Engine* engine_ = nullptr;
  std::array<const transaction::ExportedSnapshot*, kReaderCount> snapshots_{};
  Writer* writer_ = nullptr;
  uint64_t generation_ = 0;
  std::string stream_address_;
  std::set<int> committed_versions_;
  int fault_index_ = -1;
  int next_version_ = 1;
  int acknowledged_version_ = 0;
  int read_version_ = 0;
  bool are_readers_stalled_ = false;
};

void ReadThroughRandomFaults(uint64_t seed) {
  auto& run = *new ReplicaReadRun(seed);
  for (int step = 0; step < 6; ++step) run.InjectRandomFault();
}

void RevokeSnapshotsInUse(uint64_t seed) { (new ReplicaReadRun(seed))->RevokeSnapshotsInUse(); }

TEST(ReplicaReadTest, EachReadIsACurrentSnapshot) {
  ExpectPasses(ReadThroughRandomFaults, 20);
  for (const char* mutation : {"export_without_hold", "export_unfinished_as_visible", "export_without_lease",
                               "join_sent_snapshot_request"})
    ExpectMutationIsCaught(ReadThroughRandomFaults, mutation, kVersionDirectory);
}

TEST(ReplicaReadTest, AReadWaitsForDroppedLog) {
  const auto read_across_gaps = [](uint64_t seed) {
    auto& run = *new ReplicaReadRun(seed);
    for (int step = 0; step < 6; ++step) run.ReadAcrossDroppedLog();
  };
  ExpectPasses(read_across_gaps, 8);
  ExpectMutationIsCaught(read_across_gaps, "read_before_applying");
}

TEST(ReplicaReadTest, ARevokedSnapshotNeverMeetsPurgedVersions) {
  ExpectPasses(RevokeSnapshotsInUse, 4);
  for (const char* mutation : {"ignore_revocation", "release_without_revocation"})
    ExpectMutationIsCaught(RevokeSnapshotsInUse, mutation, kVersionDirectory);
}

}  // namespace
}  // namespace tusker::simulation
