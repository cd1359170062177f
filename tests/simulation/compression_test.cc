// Compressed frames, and when a writer may log page images.
#include <gtest/gtest.h>

#include "io/fiber.h"
#include "page/operation.h"
#include "tests/simulation/report.h"
#include "tests/simulation/volume_script.h"
#include "volume/replica/messages.h"

namespace tusker::simulation {
namespace {

ClusterOptions MakeOptions() {
  ClusterOptions options = MakeSmallClusterOptions();
  options.node.retention = {.max_bytes = 16 * kMiB, .file_bytes = 64 * kKiB, .waits_for_holds = false};
  options.node.fetch_log_bytes = 64 * kKiB;
  options.writer.min_compressed_frame_bytes = kKiB;
  options.writer.log_chunk_bytes = 16 * kKiB;
  options.writer.send_window_bytes = options.writer.log_buffer_limit_bytes = kMiB;
  return options;
}

std::string MakeImageRedo(page::PageId page_id) {
  std::string body(page::kPageBytes, '\0');
  body.resize(page::EncodeImageOperation(std::string(page::kPageBytes, 'i').data(), body));
  std::string redo;
  page::AppendRecord(redo, {page_id, 0, body});
  return redo;
}

TEST(CompressionTest, TheJournalAndTheRetainedLogKeepCompressedFramesThroughAPowerLoss) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeOptions();
    if (seed % 2 == 1) options.node.data_keys = DataKeys::Parse(std::string(64, 'a')).value();
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    const Node& node = cluster.GetNode('B');
    CrashNodes(cluster, "A");
    for (int round = 0; round < 20; ++round) {
      AppendPages(writer, 1, 1, 'a', 10);
      cluster.GetScheduler().RunFor(50 * kMicrosecond);
      CommitPages(cluster, writer, 1, 60, static_cast<char>('b' + round));
    }
    const uint64_t log_bytes = GetNodeCounter(node, "appended_log_bytes_total");
    for (const char* name : {"journal_written_bytes_total", "retained_log_written_bytes_total"}) {
      if (const uint64_t byte_count = GetNodeCounter(node, name);
          byte_count == 0 || byte_count > log_bytes * 3 / 4)
        FailRun("{} is {} for {} bytes of log", name, byte_count, log_bytes);
    }
    CrashNodes(cluster, "BCDEF");
    StartNodes(cluster, "ABCDEF");
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
    for (const char* path :
         {"frames_compressed_on_helper", "compressed_frame_replayed", "compressed_chunk_read"}) {
      if (GetRarePathCount(path) == 0) FailRun("the run does not reach {}", path);
    }
    if (GetRarePathCount("pages_fetched_from_peer") > 0) FailRun("node A could not use the retained log");
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

TEST(CompressionTest, ALoneCommitIsSentAsItIs) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed, MakeOptions());
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    for (int round = 0; round < 4; ++round) CommitPages(cluster, writer, 1, 6, 'a');
    CrashNodes(cluster, "ABCDEF");
    StartNodes(cluster, "ABCDEF");
    if (GetRarePathCount("frames_compressed_on_helper") + GetRarePathCount("compressed_frame_replayed") > 0)
      FailRun("a batch was compressed");
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(CompressionTest, TheRedoVersionRisesOnlyOnceEveryNodeHasAnsweredAndNeverFalls) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed, MakeOptions());
    uint64_t generation = 0;
    const auto expect_version = [&](uint32_t max_version, uint32_t expected_version) {
      volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(++generation);
      options.max_redo_version = max_version;
      Writer& writer = OpenPlainWriter(cluster, options);
      const uint32_t version = writer.volume->GetLogPosition().history.back().redo_version;
      if (version != expected_version || writer.volume->AllowsImages() != (version == 2) ||
          writer.volume->TryAppendWithImages(MakeImageRedo(1)).has_value() != (version == 2))
        FailRun("opening {} has redo version {} instead of {}", generation, version, expected_version);
      CommitPages(cluster, writer, 2, 1, 'a');
      cluster.CrashWriter(writer);
    };
    expect_version(1, 1);
    CrashNodes(cluster, "F");
    expect_version(2, 1);
    StartNodes(cluster, "F");
    expect_version(2, 2);
    CrashNodes(cluster, "F");
    expect_version(1, 2);
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(CompressionTest, AReplicaOfRedoVersion1IsNeverSentAnImage) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed, MakeOptions());
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    std::string address;
    cluster.GetScheduler().RunOnFiber(writer.process, [&] {
      address = *writer.volume->ListenForReplicas(SimulatedNetwork::GetAddress(writer.host, 0), nullptr);
    });
    const auto subscribe = [&](uint32_t redo_version) {
      bool is_accepted = false;
      cluster.RunAsAdministrator([&](const io::Environment& environment, rpc::ChannelPool&) {
        const auto channel = rpc::Channel::Connect(
            environment, address, writer.options.cluster_key,
            {.on_message = [&](rpc::Channel&, const rpc::Message&) { is_accepted = true; }});
        channel->Send(volume::SubscribeMessage{kVolumeId, redo_version});
        io::SleepFor(20 * kMillisecond);
        channel->Close();
      });
      return is_accepted;
    };
    for (Node& node : cluster.GetNodes()) node.process->SetPaused(true);
    writer.volume->TryAppendWithImages(MakeImageRedo(1)).value();
    if (!subscribe(2) || !writer.volume->AllowsImages()) FailRun("a current replica limits the writer");
    if (subscribe(1)) ReportViolation("a replica of version 1 was accepted before an image had committed");
    for (Node& node : cluster.GetNodes()) node.process->SetPaused(false);
    CommitPages(cluster, writer, 2, 1, 'a');
    if (!subscribe(1)) FailRun("a replica of version 1 is refused");
    if (writer.volume->TryAppendWithImages(MakeImageRedo(1)).has_value())
      ReportViolation("an image was logged after a replica of version 1 had subscribed");
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

}  // namespace
}  // namespace tusker::simulation
