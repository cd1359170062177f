#include "tests/fleet_simulation/fleet_scenarios.h"

#include "tests/fleet_simulation/simulated_fleet.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

using nlohmann::json;

// What docs/operations.md promises. Simulated processes take no time, so this bounds the timeouts' sum.
constexpr int64_t kRecoveryTimeoutNs = 5 * kSecond;
constexpr int64_t kLongFaultNs = 15 * kSecond;

constexpr int64_t kHangNs = 1'000'000 * kSecond;

json MoveDatabase(SimulatedFleet& fleet, size_t zone) {
  return fleet.RunApiCall("POST", "/v1/databases/a/move", {{"host", fleet.GetAgent(zone).GetName()}});
}

// One database, in the leading controller's zone, with a client in another.
struct OneDatabase {
  explicit OneDatabase(uint64_t seed) : fleet(SimulatedFleet::Start(seed)) {
    fleet.CreateDatabaseWithClient("a", other_zone);
    while (fleet.FindDatabaseZone("a") != zone) MoveDatabase(fleet, zone);
    fleet.RunFor(fleet.GetGenerator().DrawUniform(6 * kSecond, 7 * kSecond));
  }

  void RequireFirstSessionCommits() const {
    fleet.RequireCommits(kRecoveryTimeoutNs);
    if (fleet.CountSessions() != 1) ReportViolation("the session was closed");
  }

  SimulatedFleet& fleet;
  const size_t zone = fleet.FindLeaderZone();
  const size_t other_zone = (zone + 1) % SimulatedFleet::kZoneCount;
  Machine& host = fleet.GetAgent(zone);
};

void HangCompute(uint64_t seed) {
  const OneDatabase setup(seed);
  setup.host.ListComputes().at(0)->SetPaused(true);
  setup.fleet.RequireCommits(kRecoveryTimeoutNs);
}

void CutHostFromStorage(uint64_t seed) {
  const OneDatabase setup(seed);
  std::vector<HostId> sources = {setup.host.GetHost()};
  std::vector<HostId> targets = setup.fleet.ListStorageHosts();
  if (setup.fleet.GetGenerator().DrawOneIn(2)) targets.resize(3);
  if (setup.fleet.GetGenerator().DrawOneIn(2)) sources.swap(targets);
  setup.fleet.SetBlocked(sources, targets, true);
  setup.fleet.RequireCommits(kRecoveryTimeoutNs);
}

void CutHostFromGateways(uint64_t seed) {
  const OneDatabase setup(seed);
  std::vector<HostId> sources = {setup.host.GetHost()};
  std::vector<HostId> targets;
  for (size_t zone = 0; zone < SimulatedFleet::kZoneCount; ++zone) {
    if (zone != setup.zone || setup.fleet.GetGenerator().DrawOneIn(2))
      targets.push_back(setup.fleet.GetGateway(zone).GetHost());
  }
  if (setup.fleet.GetGenerator().DrawOneIn(2)) sources.swap(targets);
  setup.fleet.SetBlocked(sources, targets, true);
  setup.fleet.RequireCommits(kRecoveryTimeoutNs);
}

// In each of these faults, some gateways get no answer from the host, and a failover would not help.
void SilenceHostWithoutFailover(uint64_t seed) {
  const OneDatabase setup(seed);
  SimulatedFleet& fleet = setup.fleet;
  std::vector<HostId> agents;
  std::vector<HostId> gateways;
  for (size_t zone = 0; zone < SimulatedFleet::kZoneCount; ++zone) {
    agents.push_back(fleet.GetAgent(zone).GetHost());
    gateways.push_back(fleet.GetGateway(zone).GetHost());
  }
  const std::function<void(bool)> faults[] = {
      [&](bool is_active) { fleet.SetBlocked(gateways, agents, is_active); },
      [&](bool is_active) { fleet.SetBlocked({gateways[setup.zone]}, {agents[setup.zone]}, is_active); },
      [&](bool is_active) { setup.host.GetService()->SetPaused(is_active); }};
  for (const auto& set_fault : faults) {
    set_fault(true);
    fleet.RunFor(fleet.GetGenerator().DrawUniform(kSecond, 8 * kSecond));
    set_fault(false);
    fleet.RunFor(kRecoveryTimeoutNs);
    setup.RequireFirstSessionCommits();
  }
}

void CutHostFromOneGateway(uint64_t seed) {
  const OneDatabase setup(seed);
  SimulatedFleet& fleet = setup.fleet;
  fleet.SetBlocked({fleet.GetGateway(setup.zone).GetHost()}, {setup.host.GetHost()}, true);
  fleet.RunFor(kLongFaultNs);
  if (fleet.FindDatabaseZone("a") == setup.zone) ReportViolation("one gateway cannot reach the database");
  setup.RequireFirstSessionCommits();
}

void StopAgentAfterStart(uint64_t seed) {
  const OneDatabase setup(seed);
  setup.host.CrashComputes();
  if (!setup.fleet.RunUntil([&] { return setup.fleet.CountSessions() == 2; }, kLongFaultNs))
    FailRun("the compute has not restarted");
  setup.host.CrashService();
  setup.fleet.RunFor(kLongFaultNs);
  setup.fleet.RequireCommits(kRecoveryTimeoutNs);
  if (setup.fleet.CountSessions() != 2) ReportViolation("the database has failed over");
}

void CutOffLeadersZone(uint64_t seed) {
  const OneDatabase setup(seed);
  setup.fleet.SetZoneCutOff(setup.zone, true);
  setup.fleet.GetEtcd().StartElection();
  setup.fleet.RequireCommits(kRecoveryTimeoutNs);
}

void LoseQuorumForEveryHost(uint64_t seed) {
  const OneDatabase setup(seed);
  const auto set_paused = [&](bool is_paused) {
    for (const char name : {'A', 'C', 'E'})
      setup.fleet.GetCluster().GetNode(name).process->SetPaused(is_paused);
  };
  for (int round = 0; round < 4; ++round) {
    set_paused(true);
    setup.fleet.RunFor(setup.fleet.GetGenerator().DrawLogarithmic(200 * kMillisecond, kLongFaultNs));
    set_paused(false);
    setup.RequireFirstSessionCommits();
  }
}

void CutControllersFromEveryHost(uint64_t seed) {
  const OneDatabase setup(seed);
  SimulatedFleet& fleet = setup.fleet;
  const auto set_blocked = [&](size_t agent_zone, bool is_blocked) {
    for (size_t zone = 0; zone < SimulatedFleet::kZoneCount; ++zone) {
      const HostId controller = fleet.GetController(zone).GetHost();
      fleet.SetBlocked({controller}, {fleet.GetAgent(agent_zone).GetHost()}, is_blocked);
      fleet.SetBlocked({fleet.GetAgent(agent_zone).GetHost()}, {controller}, is_blocked);
    }
  };
  // To a controller, this looks like a host that was cut off just before the others.
  setup.host.LosePower();
  fleet.RunFor(700 * kMillisecond);
  for (size_t zone = 0; zone < SimulatedFleet::kZoneCount; ++zone) set_blocked(zone, true);
  fleet.RunFor(kLongFaultNs);
  if (fleet.FindDatabaseZone("a") != setup.zone) ReportViolation("the database was given to a silent host");
  for (size_t zone = 0; zone < SimulatedFleet::kZoneCount; ++zone) set_blocked(zone, false);
  fleet.RequireCommits(kLongFaultNs);
}

void HangHostsDisk(uint64_t seed) {
  const OneDatabase setup(seed);
  SimulatedFleet& fleet = setup.fleet;
  if (seed % 2 == 0) {
    setup.host.GetDisk().SetMaxLatency(kHangNs);
    setup.host.CrashComputes();
  } else {
    // The first choice of a failover is the first host by name.
    fleet.GetAgent(setup.zone == 0 ? 1 : 0).GetDisk().SetMaxLatency(kHangNs);
    setup.host.LosePower();
  }
  fleet.RequireCommits(20 * kSecond);
}

void MoveOffHungDisk(uint64_t seed) {
  const OneDatabase setup(seed);
  setup.host.GetDisk().SetMaxLatency(kHangNs);
  MoveDatabase(setup.fleet, setup.other_zone);
  setup.fleet.RequireCommits(20 * kSecond);
  setup.RequireFirstSessionCommits();
}

void MoveToFullDisk(uint64_t seed) {
  const OneDatabase setup(seed);
  setup.fleet.GetAgent(setup.other_zone).GetDisk().SetFull(true);
  if (!MoveDatabase(setup.fleet, setup.other_zone).contains("error")) ReportViolation("the move succeeded");
  setup.RequireFirstSessionCommits();
}

void FillDestinationDuringMove(uint64_t seed) {
  const OneDatabase setup(seed);
  SimulatedFleet& fleet = setup.fleet;
  Machine& destination = fleet.GetAgent(setup.other_zone);
  json reply;
  fleet.GetOperator().SpawnFiber([&] {
    reply = fleet.CallApi("POST", "/v1/databases/a/move", {{"host", destination.GetName()}});
  });
  fleet.RunUntil([&] { return setup.host.ListComputes().empty(); }, kLongFaultNs);
  destination.GetDisk().SetFull(true);
  if (!fleet.RunUntil([&] { return reply.contains("error"); }, kLongFaultNs))
    ReportViolation("the move did not fail");
  setup.RequireFirstSessionCommits();
}

void FillEveryHostsDisk(uint64_t seed) {
  SimulatedFleet& fleet = SimulatedFleet::Start(seed);
  // With no other host, only the agent's own retries can help.
  for (const size_t zone : {1, 2}) fleet.GetAgent(zone).CrashService();
  fleet.GetAgent(0).GetDisk().SetFull(true);
  fleet.RunFor(kSecond);
  fleet.AddClient(fleet.RunApiCall("POST", "/v1/databases", {{"name", "a"}}).at("url"), 0);
  fleet.RunFor(kLongFaultNs);
  fleet.GetAgent(0).GetDisk().SetFull(false);
  fleet.RequireCommits(kRecoveryTimeoutNs);
}

void RepeatPurge(uint64_t seed) {
  SimulatedFleet& fleet = SimulatedFleet::Start(seed);
  fleet.RunApiCall("POST", "/v1/databases", {{"name", "a"}});
  fleet.RunApiCall("DELETE", "/v1/databases/a");
  // CallApi loses some of the replies.
  for (int round = 0; round < 50; ++round) {
    fleet.RunApiCall("POST", "/v1/databases", {{"name", "a"}});
    if (fleet.RunApiCall("DELETE", "/v1/databases/a?purge=true").contains("error"))
      ReportViolation("a repeated purge was not recognized");
  }
  if (fleet.RunApiCall("POST", "/v1/databases/a/undrop").contains("error"))
    ReportViolation("a repeated purge destroyed the dropped database too");
}

void ChangeMembersWithoutEtcd(uint64_t seed) {
  const OneDatabase setup(seed);
  Cluster& cluster = setup.fleet.GetCluster();
  const storage::VolumeId id =
      std::stoull(setup.fleet.RunApiCall("GET", "/v1/databases/a").at("id").get<std::string>(), nullptr, 16);
  cluster.AddNode("zone-0");
  const auto wait_for_members = [&](std::string_view names) {
    const auto has_members = [&] {
      const auto status = Cluster::GetStatus(cluster.GetNode('B'), id);
      return status && status->is_membership_committed &&
             std::ranges::is_permutation(status->members, cluster.GetMembers(names));
    };
    if (!setup.fleet.RunUntil(has_members, 2 * kLongFaultNs))
      ReportViolation("the members are not {}", names);
  };
  // As the delayed request of a deposed leader would.
  cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
    channels
        .Call(cluster.GetNode('B').member.address,
              storage::ChangeMembersRequest{id, cluster.GetMembers("GBCDEF")}, kSecond)
        .IgnoreError();
  });
  wait_for_members("GBCDEF");
  wait_for_members("ABCDEF");
  setup.RequireFirstSessionCommits();
}

void LowerMemoryBudget(uint64_t seed) {
  constexpr int kDatabaseCount = 8;
  constexpr int kExpectedCount = 5;
  SimulatedFleet& fleet = SimulatedFleet::Start(seed);
  Machine& host = fleet.GetAgent(0);
  for (int index = 0; index < kDatabaseCount; ++index) {
    const std::string name = fmt::format("d{}", index);
    fleet.RunApiCall("POST", "/v1/databases", {{"name", name}, {"max_units", 1}});
    while (fleet.FindDatabaseZone(name) != 0)
      fleet.RunApiCall("POST", "/v1/databases/" + name + "/move", {{"host", host.GetName()}});
  }
  fleet.SetMemoryBudget(kExpectedCount * control::kInitialMemoryBytes / kMiB);
  host.CrashService();
  host.StartService();
  fleet.RunFor(kLongFaultNs);
  if (const size_t count = host.ListComputes().size(); count != kExpectedCount)
    ReportViolation("the host has {} databases, and memory for {}", count, kExpectedCount);
}

}  // namespace

std::vector<Scenario> ListFleetScenarios() {
  std::vector<Scenario> scenarios = {
      {"hung_compute", "keep_hung_compute", HangCompute},
      {"host_without_storage", "", CutHostFromStorage},
      {"host_without_gateways", "", CutHostFromGateways},
      {"silent_host_without_failover", "", SilenceHostWithoutFailover},
      {"host_without_one_gateway", "", CutHostFromOneGateway},
      {"agent_stops_after_start", "", StopAgentAfterStart},
      {"controller_fails_during_move", "commit_handover_without_agent", FailControllerDuringMove},
      {"gateway_pauses_during_move", "hand_over_without_late_gateway", PauseGatewayDuringMove},
      {"agent_pauses_during_move", "", PauseAgentDuringMove},
      {"quorum_lost_during_move", "exit_before_sessions_are_durable", LoseQuorumDuringMove},
      {"moves_under_faults", "", MoveUnderRandomFaults},
      {"moves_under_combined_faults", "", MoveUnderCombinedFaults},
      {"agent_returns_during_failover", "fail_over_without_fence", ResumeAgentDuringFailover},
      {"compute_unknown_to_controller", "probe_only_known_address", HideComputeFromController},
      {"controller_fails_before_publication", "leave_publication_to_controller",
       FailControllerBeforePublication},
      {"resize_during_undecided_move", "", ResizeDuringUndecidedMove},
      {"undecided_move_without_agent", "wait_for_silent_agent", LoseAgentOfUndecidedMove},
      {"former_source_drains", "", DrainFormerSource},
      {"quorum_lost_twice", "", LoseQuorumTwice},
      {"host_pauses_during_move", "", PauseHostDuringMove},
      {"leaders_zone_cut_off", "", CutOffLeadersZone},
      {"quorum_lost_for_every_host", "", LoseQuorumForEveryHost},
      {"controllers_without_hosts", "fail_over_to_silent_host", CutControllersFromEveryHost},
      {"hosts_disk_hangs", "", HangHostsDisk},
      {"move_off_hung_disk", "", MoveOffHungDisk},
      {"move_to_full_disk", "", MoveToFullDisk},
      {"disk_fills_during_move", "", FillDestinationDuringMove},
      {"only_host_is_full", "forget_failed_assignment", FillEveryHostsDisk},
      {"host_short_of_memory", "keep_short_bytes", LowerMemoryBudget},
      {"repeated_purge", "ignore_idempotency_key", RepeatPurge},
      {"log_disagrees_with_etcd", "", ChangeMembersWithoutEtcd}};
  for (Scenario& scenario : ListStandbyScenarios()) scenarios.push_back(std::move(scenario));
  return scenarios;
}

}  // namespace tusker::simulation
