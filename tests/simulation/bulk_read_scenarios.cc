// Bulk reads, of whole and of sliced volumes.
#include "io/fiber.h"
#include "tests/simulation/page_workload.h"
#include "tests/simulation/report.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/script.h"
#include "tests/simulation/slice_controller.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

Cluster& StartCluster(uint64_t seed) {
  ClusterOptions options = MakeSmallClusterOptions();
  options.writer.dedicated_reads_per_second = 1;
  Cluster& cluster = Cluster::Start(seed, options);
  for (const int zone : {0, 0, 1, 1, 2, 2}) cluster.AddNode(fmt::format("zone-{}", zone));
  return cluster;
}

// Starts with a writer whose pages every node has checkpointed as images.
struct BulkReadScript {
  BulkReadScript(uint64_t seed, bool is_sliced)
      : cluster(StartCluster(seed)), page_node_names(is_sliced ? "GHIJKL" : "ABCDEF") {
    workload.Append(writer, 80);
    if (is_sliced) {
      SliceController& controller = *new SliceController(cluster, /*slice_count=*/2, page_node_names);
      controller.AllowChanges();
      cluster.RequireProgress("the slices serve", [&] { return controller.IsSettled(); });
    }
    cluster.GetScheduler().RunFor(kSecond);
  }

  // Returns the longest time that a read has taken.
  int64_t ReadRepeatedly(int round_count, bool commits) {
    bool has_finished = false;
    int64_t max_duration_ns = 0;
    writer.process.SpawnFiber([&] {
      for (int round = 0; round < round_count; ++round, io::SleepFor(kMillisecond)) {
        if (commits) writer.volume->WaitForCommitPoint(workload.Append(writer), io::kNoDeadline);
        const int64_t start_ns = io::GetMonotonicNs();
        workload.ReadPagesInBulk(writer);
        max_duration_ns = std::max(max_duration_ns, io::GetMonotonicNs() - start_ns);
      }
      has_finished = true;
    });
    cluster.RequireProgress("the reads finish", [&] { return has_finished; });
    return max_duration_ns;
  }

  uint64_t SumCounter(std::string_view node_names, const std::string& counter_name) {
    uint64_t total = 0;
    for (const char name : node_names) total += GetNodeCounter(cluster.GetNode(name), counter_name);
    return total;
  }

  Cluster& cluster;
  const std::string page_node_names;
  PageWorkload& workload = *new PageWorkload(cluster, {.page_count = 32, .page_id_stride = 40});
  Script script{cluster, workload};
  Writer& writer = script.OpenWriter("ABCDEFGHIJKL");
};

void ReadJustAfterCommits(bool is_sliced, uint64_t seed) {
  BulkReadScript run(seed, is_sliced);
  run.ReadRepeatedly(10, /*commits=*/false);
  const uint64_t forwarded_count = run.SumCounter("ABCDEF", "forwarded_pages_total");
  run.ReadRepeatedly(60, /*commits=*/true);
  if (run.SumCounter(run.page_node_names, "batch_pages_total") < 600)
    FailRun("too few pages came in batches");
  if (run.SumCounter("ABCDEF", "forwarded_pages_total") > forwarded_count)
    FailRun("a log member has forwarded a read");
}

void ReadWhileNodesAreUnreachable(bool is_sliced, uint64_t seed) {
  BulkReadScript run(seed, is_sliced);
  const volume::QuorumVolumeOptions& options = run.writer.options;
  for (const char name : run.page_node_names) {
    run.script.SetReachable(run.writer, "ABCDEFGHIJKL");
    run.ReadRepeatedly(20, /*commits=*/true);
    std::string reachable_names = "ABCDEFGHIJKL";
    std::erase(reachable_names, name);
    run.script.SetReachable(run.writer, reachable_names);
    if (const int64_t duration_ns = run.ReadRepeatedly(10, /*commits=*/false);
        duration_ns > options.node_timeout_ns / 2)
      ReportViolation("a bulk read waited {} us for the unreachable node {}", duration_ns / kMicrosecond,
                      name);
  }
}

}  // namespace

std::vector<Scenario> ListBulkReadScenarios() {
  return {{"read_stored_images_with_pending_redo", "send_outdated_stored_image",
           std::bind_front(ReadJustAfterCommits, false)},
          {"read_slice_batches_after_commits", "batch_takes_first_lsn",
           std::bind_front(ReadJustAfterCommits, true)},
          {"read_batches_without_a_node", "never_hedge_batches",
           std::bind_front(ReadWhileNodesAreUnreachable, false)},
          {"read_slice_batches_without_a_node", "", std::bind_front(ReadWhileNodesAreUnreachable, true)}};
}

}  // namespace tusker::simulation
