#include "tests/simulation/random_run.h"

#include "io/fiber.h"
#include "storage_protocol/archiving.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/page_file_writer.h"
#include "tests/simulation/page_workload.h"
#include "tests/simulation/report.h"
#include "tests/simulation/transaction_workload.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

// Every third seed runs transactions, which cost more than the pages of the other two.
constexpr uint64_t kTransactionSeedInterval = 3;

Workload& DrawPageWorkload(Cluster& cluster) {
  Generator& generator = cluster.GetGenerator();
  return *new PageWorkload(cluster, {.page_count = generator.DrawFrom<size_t>({4, 8, 16, 32}),
                                     .page_id_stride = generator.DrawFrom<page::PageId>({1, 1, 100, 40'000}),
                                     .max_write_bytes = generator.DrawFrom({100, 1000, 6000}),
                                     .max_think_time_ns = generator.DrawFrom({16, 64}) * kMillisecond,
                                     .is_memory_short = generator.DrawOneIn(4)});
}

// True if the nodes `names` are all up, and yet too many are empty or suspect for an opening.
bool NeedsOperator(Cluster& cluster, const ControlPlane& control_plane, const std::string& names) {
  int trusted_count = 0;
  int suspect_count = 0;
  for (const char name : names) {
    if (cluster.GetNode(name).server == nullptr) return false;
    const std::optional<storage::VolumeStatus> status = control_plane.GetStatus(cluster.GetNode(name));
    trusted_count += status.has_value() && status->trust == storage::Trust::kTrusted ? 1 : 0;
    suspect_count += status.has_value() && status->trust == storage::Trust::kSuspect ? 1 : 0;
  }
  const int max_rollback_nodes = cluster.GetOptions().writer.max_rollback_nodes;
  return !names.empty() && trusted_count + std::max(0, suspect_count - max_rollback_nodes) <
                               static_cast<int>(storage::kReadQuorum);
}

void RequireCommit(Cluster& cluster, ControlPlane& control_plane, FaultInjector& injector) {
  const int64_t operator_time_ns =
      cluster.GetScheduler().GetNowNs() + 4 * cluster.GetOptions().writer.node_timeout_ns;
  const CommitHistory& history = control_plane.GetWorkload().GetHistory();
  const CommitId first_new_commit = history.GetNextId();
  bool has_operator_acted = false;
  control_plane.GetWorkload().SetSuspended(false);
  control_plane.GetWorkload().ExpectCommit();
  cluster.RequireProgress("the current writer commits, and any membership change ends", [&] {
    control_plane.Reconcile();
    if (history.GetAcknowledged() >= first_new_commit &&
        history.GetAcknowledgedCount(control_plane.GetWriter()) > 0 &&
        control_plane.GetNextMemberNames().empty()) {
      return true;
    }
    if (!has_operator_acted && cluster.GetScheduler().GetNowNs() > operator_time_ns &&
        (NeedsOperator(cluster, control_plane, control_plane.GetMemberNames()) ||
         NeedsOperator(cluster, control_plane, control_plane.GetNextMemberNames()))) {
      has_operator_acted = true;
      control_plane.OpenWithRollbackLimit(injector.CountPossibleRollbacks(control_plane));
    }
    return false;
  });
}

// The load continues meanwhile: a copy that converges only on an idle volume is no spare.
void RequireCatchUp(Cluster& cluster, ControlPlane& control_plane) {
  for (const char name : control_plane.GetMemberNames())
    cluster.RequireCatchUp(control_plane.GetWriter(), cluster.GetNode(name));
  control_plane.GetWorkload().SetSuspended(true);
}

// The live writer must repair every member by itself. Then a successor verifies the whole volume.
void VerifyVolume(Cluster& cluster, ControlPlane& control_plane) {
  cluster.VerifyCopies(control_plane.GetWriter(), cluster.GetMembers(control_plane.GetMemberNames()));
  control_plane.RestartWriter(control_plane.GetWriter());
  cluster.RequireProgress("the last writer opens", [&] {
    return control_plane.GetWorkload().GetHistory().HasOpened(control_plane.GetWriter());
  });
  control_plane.GetWorkload().VerifyCleanup(control_plane.GetWriter());
}

// Repairs would otherwise hide a node that damages its own data.
void VerifyThatDamageWasInjected() {
  // A sync that fails drops its data, which a read can notice before the node stops.
  for (const char* name : {"fault.flip_journal_bit", "fault.flip_page_bits", "simulator.sync_failed"}) {
    if (GetRarePathCount(name) > 0) return;
  }
  for (const char* name : {"page_found_damaged", "run_index_damaged", "journal_damage_found"}) {
    if (GetRarePathCount(name) > 0) ReportViolation("damage without a disk fault: {}", name);
  }
}

SliceController& StartSlicing(Cluster& cluster) {
  Generator& generator = cluster.GetGenerator();
  for (int64_t index = generator.DrawUniform(3, 6); index > 0; --index)
    cluster.AddNode(fmt::format("zone-{}", index % 3));
  SliceController& slices = *new SliceController(cluster, generator.DrawUniform(2, 4));
  cluster.GetScheduler().RunFor(generator.DrawUniform(0, 300 * kMillisecond));
  slices.AllowChanges();
  if (!generator.DrawOneIn(3))
    cluster.RequireProgress("the volume is sliced", [&] { return slices.IsSettled(); });
  return slices;
}

// With a catalog entry, a node that restarts keeps all log until the controller's next round.
void StartSendingHolds(Cluster& cluster) {
  cluster.RunAsAdministrator([&](const io::Environment& environment, rpc::ChannelPool&) {
    environment.loop.SpawnFiber([&cluster, environment] {
      constexpr int64_t kTimeoutNs = 30 * kMillisecond;
      rpc::ChannelPool channels(environment, cluster.MakeWriterOptions(0).cluster_key);
      for (;; io::SleepFor(cluster.GetGenerator().DrawLogarithmic(50 * kMillisecond, kSecond))) {
        for (size_t index = 0; index < cluster.GetNodes().size(); ++index) {
          const std::string& address = cluster.GetNodes()[index].member.address;
          channels.Call(address, storage::SaveCatalogEntryRequest{kVolumeId, {1}}, kTimeoutNs).IgnoreError();
          if (!channels.Call(address, storage::AssignArchiveTasksRequest(), kTimeoutNs).ok())
            channels.GetChannel(address)->Close();
        }
      }
    });
  });
}

// The nodes restart with page files, which they convert during the faults.
void RestartInFormat2(Cluster& cluster, const std::vector<ControlPlane*>& control_planes) {
  cluster.GetScheduler().RunFor(300 * kMillisecond);
  for (ControlPlane* control_plane : control_planes) control_plane->GetWriter().process.SetPaused(true);
  for (Node& node : cluster.GetNodes()) ConvertToPageFiles(cluster, node);
  StartNodes(cluster, "ABCDEF");
  for (ControlPlane* control_plane : control_planes) control_plane->GetWriter().process.SetPaused(false);
}

// Once the volume has a new writer, no peer repairs a copy that has missed its retirement. The controller
// deletes such copies.
void DeleteDamagedRetiredCopy(Cluster& cluster, const ControlPlane& control_plane, const Node& node) {
  const std::optional<storage::VolumeStatus> status = control_plane.GetStatus(node);
  if (!status.has_value() || status->damaged_page_count == 0 ||
      control_plane.GetMemberNames().find(node.member.name) != std::string::npos)
    return;
  cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
    channels.Call(node.member.address, storage::DeleteVolumeRequest{status->volume_id}, kSecond)
        .IgnoreError();
  });
}

void RunRandomSchedule(uint64_t seed, bool has_read_errors, bool has_slices = false,
                       std::vector<DataKeys> data_keys_by_boot = {}, bool is_upgrade = false) {
  Generator options_generator(~seed);
  ClusterOptions options = DrawClusterOptions(options_generator);
  options.has_read_errors = has_read_errors;
  options.data_keys_by_boot = std::move(data_keys_by_boot);
  if (is_upgrade) {
    options.node.migration_step_page_count = options_generator.DrawFrom({1, 3, 16});
    options.node.migration_bytes_per_second = options_generator.DrawFrom({256 * kKiB, kMiB, 64 * kMiB});
  }
  Cluster& cluster = Cluster::Start(seed, options);
  Generator& generator = cluster.GetGenerator();
  Workload& workload = seed % kTransactionSeedInterval == 0
                           ? *new TransactionWorkload(cluster, DrawTransactionWorkloadOptions(generator))
                           : DrawPageWorkload(cluster);
  std::vector<ControlPlane*> control_planes{new ControlPlane(cluster, workload)};
  // A second volume shares the nodes' journals and memory.
  if (generator.DrawOneIn(4)) {
    cluster.CreateVolume(kVolumeId + 1);
    control_planes.push_back(new ControlPlane(cluster, DrawPageWorkload(cluster), kVolumeId + 1));
  }
  if (is_upgrade) RestartInFormat2(cluster, control_planes);
  if (options.node.retention.waits_for_holds && options_generator.DrawOneIn(2)) StartSendingHolds(cluster);
  SliceController* const slices = has_slices ? &StartSlicing(cluster) : nullptr;
  FaultInjector injector(cluster, control_planes, slices);

  const int64_t max_gap_ns = generator.DrawFrom({20, 60, 120}) * kMillisecond;
  injector.RunFor(generator.DrawLogarithmic(kMillisecond, 200 * kMillisecond), /*stops_at_event=*/false);
  for (int64_t count = generator.DrawUniform(4, 24); count > 0; --count) {
    injector.InjectFault();
    const int64_t gap_ns = generator.DrawUniform(0, max_gap_ns);
    injector.RunFor(gap_ns, /*stops_at_event=*/generator.DrawOneIn(3));
  }
  injector.EndAllFaults();
  for (ControlPlane* control_plane : control_planes) RequireCommit(cluster, *control_plane, injector);
  if (has_slices)
    cluster.RequireProgress("the slices are repaired under load", [&] { return slices->IsSettled(); });
  for (ControlPlane* control_plane : control_planes) RequireCatchUp(cluster, *control_plane);
  for (ControlPlane* control_plane : control_planes) VerifyVolume(cluster, *control_plane);
  VerifyThatDamageWasInjected();
  for (const char name : is_upgrade ? control_planes.front()->GetMemberNames() : "") {
    cluster.RequireProgress("the page files are converted", [&] {
      for (ControlPlane* control_plane : control_planes)
        DeleteDamagedRetiredCopy(cluster, *control_plane, cluster.GetNode(name));
      return GetNodeCounter(cluster.GetNode(name), "unconverted_volumes") == 0;
    });
  }
  VerifyThatDamageWasInjected();
}

}  // namespace

void RunRandomFaults(uint64_t seed) { RunRandomSchedule(seed, /*has_read_errors=*/false); }

void RunRandomFaultsOnSlices(uint64_t seed) {
  RunRandomSchedule(seed, /*has_read_errors=*/seed % 4 == 0, /*has_slices=*/true);
}

void RunRandomFaultsWithKeyRotation(uint64_t seed) {
  const auto make_keys = [](char first_digit, char second_digit) {
    return DataKeys::Parse(std::string(64, first_digit) + "\n" + std::string(64, second_digit)).value();
  };
  RunRandomSchedule(
      seed, /*has_read_errors=*/seed % 5 == 0, /*has_slices=*/seed % 3 == 0,
      {seed % 2 == 0 ? DataKeys() : make_keys('b', 'b'), make_keys('a', 'b'), make_keys('b', 'a')});
}

void RunRandomFaultsInUpgrade(uint64_t seed) {
  RunRandomSchedule(seed, /*has_read_errors=*/seed % 4 == 0, /*has_slices=*/false, {}, /*is_upgrade=*/true);
}

void RunRandomFaultsWithReadErrors(uint64_t seed) { RunRandomSchedule(seed, /*has_read_errors=*/true); }

}  // namespace tusker::simulation
