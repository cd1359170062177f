// A database with a standby, under the faults of its writer, its standby and the control plane.
#include "common/fault_injection.h"
#include "tests/fleet_simulation/fleet_scenarios.h"
#include "tests/fleet_simulation/simulated_fleet.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

using nlohmann::json;

// What docs/replicas.md promises. Simulated processes take no time, so these bound the timeouts' sum.
constexpr int64_t kCrashRecoveryNs = 500 * kMillisecond;
constexpr int64_t kHostLossRecoveryNs = 2700 * kMillisecond;
constexpr int64_t kRecoveryTimeoutNs = 5 * kSecond;
constexpr int64_t kLongFaultNs = 20 * kSecond;

void SetHostPaused(const Machine& host, bool is_paused) {
  host.GetService()->SetPaused(is_paused);
  for (Process* compute : host.ListComputes()) compute->SetPaused(is_paused);
}

struct ReplicatedDatabase {
  explicit ReplicatedDatabase(uint64_t seed) : fleet(SimulatedFleet::Start(seed)) {
    fleet.CreateDatabaseWithClient("a", 0);
    fleet.RunApiCall("PATCH", "/v1/databases/a", {{"min_replicas", 1}});
    WaitForStandby();
  }

  json GetStatus() const { return fleet.RunApiCall("GET", "/v1/databases/a"); }
  Machine& GetHost(const json& compute) const {
    return fleet.GetAgent(compute.at("host").get<std::string>().back() - '0');
  }
  Machine& GetWriterHost() const { return GetHost(GetStatus()); }

  // Returns its host, at a random phase of the heartbeats.
  Machine& WaitForStandby() const {
    for (int attempt = 0; attempt < 40; ++attempt) {
      const json replicas = GetStatus().at("replicas");
      fleet.RunFor(fleet.GetGenerator().DrawUniform(kSecond / 2, kSecond));
      if (!replicas.empty() && replicas[0].at("state") == "ready") return GetHost(replicas[0]);
    }
    ReportViolation("the database has no ready standby: {}", GetStatus().dump());
  }

  void RequirePromotion(const Machine& standby_host, int64_t timeout_ns) const {
    const int64_t promotion_count = GetRarePathCount("simulator.standby_promoted");
    fleet.RequireCommits(timeout_ns);
    if (&GetWriterHost() != &standby_host ||
        GetRarePathCount("simulator.standby_promoted") != promotion_count + 1)
      ReportViolation("the standby has not become the writer");
  }

  void RequireComputeCount(size_t expected_count) const {
    if (!fleet.RunUntil([&] { return fleet.CountComputes() == expected_count; }, kLongFaultNs))
      ReportViolation("{} computes run instead of {}", fleet.CountComputes(), expected_count);
  }

  SimulatedFleet& fleet;
};

void CrashWriter(uint64_t seed) {
  const ReplicatedDatabase setup(seed);
  for (int round = 0; round < 3; ++round) {
    const Machine& standby_host = setup.WaitForStandby();
    setup.GetWriterHost().CrashComputes();
    setup.RequirePromotion(standby_host, kCrashRecoveryNs);
  }
}

void CrashWriterWithoutControlPlane(uint64_t seed) {
  const ReplicatedDatabase setup(seed);
  Machine& host = setup.GetWriterHost();
  for (size_t zone = 0; zone < SimulatedFleet::kZoneCount; ++zone) {
    if (seed % 2 == 0) {
      setup.fleet.GetController(zone).GetService()->SetPaused(true);
    } else {
      setup.fleet.SetBlocked({setup.fleet.GetController(zone).GetHost()}, setup.fleet.GetEtcd().GetHosts(),
                             true);
    }
  }
  host.CrashComputes();
  setup.fleet.RequireCommits(seed % 2 == 0 ? kCrashRecoveryNs : 2 * kSecond);
}

void LoseWritersHost(uint64_t seed) {
  const ReplicatedDatabase setup(seed);
  const Machine& standby_host = setup.WaitForStandby();
  setup.GetWriterHost().LosePower();
  setup.RequirePromotion(standby_host, kHostLossRecoveryNs);
  setup.WaitForStandby();
}

// In the second half the writer's agent is paused too, so only the probe shows that the writer runs.
void PartitionWriterFromStandby(uint64_t seed) {
  const ReplicatedDatabase setup(seed);
  const std::vector<HostId> hosts = {setup.GetWriterHost().GetHost(), setup.WaitForStandby().GetHost()};
  Process& agent = *setup.GetWriterHost().GetService();
  const json generation = setup.GetStatus().at("generation");
  setup.fleet.SetBlocked(hosts, hosts, true);
  setup.fleet.RunFor(kLongFaultNs / 2);
  agent.SetPaused(true);
  setup.fleet.RunFor(kLongFaultNs / 2);
  agent.SetPaused(false);
  if (setup.GetStatus().at("generation") != generation)
    ReportViolation("the partition has caused a failover");
  setup.fleet.SetBlocked(hosts, hosts, false);
  setup.WaitForStandby();
}

// The old writer exits because it is fenced, and its agent asks for a promotion.
void RequestPromotionForOldGeneration(uint64_t seed) {
  const ReplicatedDatabase setup(seed);
  const json status = setup.GetStatus();
  setup.GetWriterHost().CrashComputes();
  setup.fleet.RequireCommits(kRecoveryTimeoutNs);
  setup.WaitForStandby();
  const control::RequestPromotion request{std::stoull(status.at("id").get<std::string>(), nullptr, 16),
                                          status.at("generation"), 1};
  const std::string address = setup.fleet.GetController(setup.fleet.FindLeaderZone()).GetAddress();
  setup.fleet.GetCluster().RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
    if (!absl::IsAborted(channels.Call(address, request, kSecond).status()))
      ReportViolation("the controller promotes a standby for generation {}", request.generation);
  });
}

void StallEveryWritersHost(uint64_t seed) {
  const ReplicatedDatabase setup(seed);
  for (int round = 0; round < 6; ++round) {
    setup.WaitForStandby();
    const Machine& host = setup.GetWriterHost();
    SetHostPaused(host, true);
    setup.fleet.RunFor(1800 * kMillisecond);
    SetHostPaused(host, false);
    setup.fleet.RequireCommits(kRecoveryTimeoutNs);
  }
  if (const int64_t count = GetRarePathCount("simulator.standby_promoted"); count != 1)
    ReportViolation("the stalls have caused {} failovers instead of 1", count);
}

void DropWhileStandbyIsCutOff(uint64_t seed) {
  const ReplicatedDatabase setup(seed);
  SimulatedFleet& fleet = setup.fleet;
  fleet.RunApiCall("PATCH", "/v1/databases/a", {{"min_replicas", 0}});
  setup.RequireComputeCount(1);
  fleet.RunApiCall("PATCH", "/v1/databases/a", {{"min_replicas", 1}});
  Machine& standby_host = setup.WaitForStandby();
  if (seed % 2 == 0) standby_host.CrashService();
  fleet.RunApiCall("DELETE", "/v1/databases/a");
  standby_host.StartService();
  setup.RequireComputeCount(0);
}

// The old standby runs on beside its replacement, and its host later reports that time.
void CutStandbyFromControllers(uint64_t seed) {
  const ReplicatedDatabase setup(seed);
  SimulatedFleet& fleet = setup.fleet;
  const std::vector<HostId> controllers = {fleet.GetController(0).GetHost(), fleet.GetController(1).GetHost(),
                                           fleet.GetController(2).GetHost()};
  const Machine& old_host = setup.WaitForStandby();
  fleet.SetBlocked({old_host.GetHost()}, controllers, true);
  fleet.SetBlocked(controllers, {old_host.GetHost()}, true);
  fleet.RunFor(kLongFaultNs);
  if (&setup.WaitForStandby() == &old_host) ReportViolation("the standby has not been replaced");
  fleet.GetCluster().GetNetwork().Heal();
  setup.RequireComputeCount(2);
  fleet.RunApiCall("DELETE", "/v1/databases/a");
  fleet.RunFor(kRecoveryTimeoutNs);
  const json usage = fleet.GetUsage("a");
  const double replica_seconds = usage.at("replica_unit_seconds");
  const double writer_seconds = usage.at("unit_seconds").get<double>() - replica_seconds;
  if (replica_seconds > writer_seconds + 1 || replica_seconds < writer_seconds - 4)
    ReportViolation("the standbys are billed {} unit-seconds, and the writer {}", replica_seconds,
                    writer_seconds);
}

// The second replica takes the place of a promoted standby, and each is billed until it is removed.
void FailOverWithTwoReplicas(uint64_t seed) {
  const ReplicatedDatabase setup(seed);
  SimulatedFleet& fleet = setup.fleet;
  fleet.RunApiCall("PATCH", "/v1/databases/a", {{"min_replicas", 2}});
  setup.RequireComputeCount(3);
  fleet.RunFor(kLongFaultNs);
  const Machine& standby_host = setup.WaitForStandby();
  const json second_replica = setup.GetStatus().at("replicas").at(1);
  setup.GetWriterHost().CrashComputes();
  setup.RequirePromotion(standby_host, kCrashRecoveryNs);
  if (&setup.WaitForStandby() != &setup.GetHost(second_replica) ||
      setup.GetStatus().at("replicas").at(0).at("pid") != second_replica.at("pid"))
    ReportViolation("the second replica has not become the standby");
  setup.RequireComputeCount(3);
  fleet.RunApiCall("DELETE", "/v1/databases/a");
  setup.RequireComputeCount(0);
  fleet.RunFor(kLongFaultNs);
  const json usage = fleet.GetUsage("a");
  const double replica_seconds = usage.at("replica_unit_seconds");
  const double writer_seconds = usage.at("unit_seconds").get<double>() - replica_seconds;
  if (replica_seconds > 2 * writer_seconds + 1 || replica_seconds < 2 * writer_seconds - 8)
    ReportViolation("two replicas are billed {} unit-seconds, and the writer {}", replica_seconds,
                    writer_seconds);
}

void MoveToStandby(uint64_t seed) {
  const ReplicatedDatabase setup(seed);
  for (int round = 1; round <= 3; ++round) {
    setup.fleet.RunApiCall("POST", "/v1/databases/a/move", {{"host", setup.WaitForStandby().GetName()}});
    setup.fleet.RequireCommits(kCrashRecoveryNs);
    if (setup.fleet.CountSessions() != 1) ReportViolation("the session was closed");
    if (GetRarePathCount("simulator.standby_promoted") != round)
      ReportViolation("the move has not promoted the standby");
  }
}

// For journal/warm-standby.md: its counters show how often a stall of the writer's host causes a failover.
void MeasureFailoversAfterStalls(uint64_t seed) {
  const ReplicatedDatabase setup(seed);
  const int min_replicas = static_cast<int>(seed % 2);
  const auto stall_ms = static_cast<int64_t>(800 + seed / 2 % 10 * 200);
  setup.fleet.RunApiCall("PATCH", "/v1/databases/a", {{"min_replicas", min_replicas}});
  setup.fleet.RunFor(setup.fleet.GetGenerator().DrawUniform(3 * kSecond, 4 * kSecond));
  const Machine& host = setup.GetWriterHost();
  SetHostPaused(host, true);
  setup.fleet.RunFor(stall_ms * kMillisecond);
  SetHostPaused(host, false);
  setup.fleet.RunFor(kSecond);
  setup.fleet.RequireCommits(kRecoveryTimeoutNs);
  const bool has_failed_over = &setup.GetWriterHost() != &host;
  CountRarePath(fmt::format("simulator.{}_replicas_stall_{:04}_ms_{}", min_replicas, stall_ms,
                            has_failed_over ? "failover" : "survived"));
  if (has_failed_over && stall_ms < 1000) ReportViolation("a stall of {} ms has caused a failover", stall_ms);
}

}  // namespace

std::vector<Scenario> ListStandbyScenarios() {
  return {{"standby_after_crash", "", CrashWriter},
          {"standby_without_control_plane", "", CrashWriterWithoutControlPlane},
          {"standby_after_host_loss", "", LoseWritersHost},
          {"standby_partitioned_from_writer", "trust_standby_without_probe", PartitionWriterFromStandby},
          {"standby_of_newer_generation", "promote_for_old_generation", RequestPromotionForOldGeneration},
          {"standby_beside_noisy_hosts", "repeat_early_failovers", StallEveryWritersHost},
          {"standby_of_dropped_database", "keep_replaced_standby", DropWhileStandbyIsCutOff},
          {"standby_replaced_while_cut_off", "bill_replaced_standby", CutStandbyFromControllers},
          {"standby_as_destination", "", MoveToStandby},
          {"standby_stall_sweep", "", MeasureFailoversAfterStalls},
          {"standby_under_random_faults", "", RunRandomFleetFaultsWithStandbys},
          {"replicas_after_crash", "", FailOverWithTwoReplicas},
          {"replicas_under_random_faults", "", RunRandomFleetFaultsWithReplicas}};
}

}  // namespace tusker::simulation
