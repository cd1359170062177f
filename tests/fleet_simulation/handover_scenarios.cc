// Moves under faults that end no session's compute or gateway.
#include "io/fiber.h"
#include "tests/fleet_simulation/fleet_scenarios.h"
#include "tests/fleet_simulation/simulated_fleet.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

using Undo = std::function<void()>;

constexpr size_t kZoneCount = SimulatedFleet::kZoneCount;
// Longer than an agent waits for the controller after a handover.
constexpr int64_t kLongFaultNs = 7 * kSecond;
constexpr int64_t kRecoveryTimeoutNs = 15 * kSecond;
constexpr int64_t kStepNs = 50 * kMicrosecond;

// One database with a session on each gateway.
class MovingDatabase {
 public:
  explicit MovingDatabase(uint64_t seed) : fleet(SimulatedFleet::Start(seed)) {
    const std::string url = fleet.RunApiCall("POST", "/v1/databases", {{"name", "a"}}).at("url");
    for (size_t zone = 0; zone < kZoneCount; ++zone) fleet.AddClient(url, zone);
    fleet.RequireCommits(kRecoveryTimeoutNs);
  }

  void StartMove() {
    source_zone = fleet.FindDatabaseZone("a");
    destination_zone = (source_zone + 1 + fleet.GetGenerator().DrawIndex(2)) % kZoneCount;
    is_moving_ = true;
    fleet.GetOperator().SpawnFiber([this] {
      const nlohmann::json body = {{"host", fleet.GetAgent(destination_zone).GetName()}};
      // The reply is empty once the database serves on that host.
      while (!fleet.CallApi("POST", "/v1/databases/a/move", body).empty()) io::SleepFor(100 * kMillisecond);
      is_moving_ = false;
    });
  }

  // Runs in steps that are short beside a message's delay, until CountRarePath has been called with `name`.
  void RunUntilRarePath(std::string_view name) {
    const int64_t old_count = GetRarePathCount(name);
    for (int64_t elapsed_ns = 0; GetRarePathCount(name) == old_count; elapsed_ns += kStepNs) {
      if (elapsed_ns > kRecoveryTimeoutNs) FailRun("the move has not reached {}", name);
      fleet.GetCluster().GetScheduler().RunFor(kStepNs);
    }
  }

  void RequireSessionsSurvive() {
    if (!fleet.RunUntil([this] { return !is_moving_; }, 4 * kRecoveryTimeoutNs))
      ReportViolation("the move never ends");
    fleet.RequireCommits(kRecoveryTimeoutNs);
    if (fleet.CountSessions() != kZoneCount) ReportViolation("a session was closed");
  }

  SimulatedFleet& fleet;
  size_t source_zone = 0;
  size_t destination_zone = 0;

 private:
  bool is_moving_ = false;
};

Undo PauseProcesses(std::vector<Process*> processes) {
  std::erase(processes, nullptr);  // A service that an earlier fault has killed.
  for (Process* process : processes) {
    Trace("pausing {}", process->GetName());
    process->SetPaused(true);
  }
  return [processes] {
    for (Process* process : processes) process->SetPaused(false);
  };
}

Undo KillServices(const std::vector<Machine*>& machines) {
  for (Machine* machine : machines) {
    Trace("killing {}", machine->GetName());
    machine->CrashService();
  }
  return [machines] {
    for (Machine* machine : machines) machine->StartService();
  };
}

std::vector<Machine*> ListControllers(SimulatedFleet& fleet) {
  return {&fleet.GetController(0), &fleet.GetController(1), &fleet.GetController(2)};
}

Undo PauseWriteQuorum(SimulatedFleet& fleet) {
  Cluster& cluster = fleet.GetCluster();
  return PauseProcesses(
      {cluster.GetNode('A').process, cluster.GetNode('C').process, cluster.GetNode('E').process});
}

Undo StartHarmlessFault(MovingDatabase& database, size_t leader_zone) {
  SimulatedFleet& fleet = database.fleet;
  Generator& generator = fleet.GetGenerator();
  Machine& agent = fleet.GetAgent(generator.DrawOneIn(2) ? database.source_zone : database.destination_zone);
  Machine& leader = fleet.GetController(leader_zone);
  switch (generator.DrawIndex(8)) {
    case 0:
      return KillServices({&leader});
    case 1:
      return KillServices(ListControllers(fleet));
    case 2:
      return PauseProcesses({leader.GetService()});
    case 3:
      return KillServices({&agent});
    case 4:
      return PauseProcesses({agent.GetService()});
    case 5:
      return PauseProcesses({fleet.GetGateway(generator.DrawIndex(kZoneCount)).GetService()});
    case 6:
      return PauseWriteQuorum(fleet);
    default:
      Trace("disturbing etcd");
      if (generator.DrawOneIn(2)) fleet.GetEtcd().StartElection();
      fleet.GetEtcd().SetFaultInterval(generator.DrawFrom({1, 3}));
      return [&fleet] { fleet.GetEtcd().SetFaultInterval(0); };
  }
}

}  // namespace

// The controllers fail once etcd has the first or the second write of a move, and return before or after the
// old agent's timeout.
void FailControllerDuringMove(uint64_t seed) {
  MovingDatabase database(seed);
  SimulatedFleet& fleet = database.fleet;
  for (const int write_count : {1, 2}) {
    for (const int64_t outage_ns : {kLongFaultNs, kMillisecond}) {
      int remaining_count = write_count;
      fleet.GetEtcd().SetRecordObserver([&] {
        if (--remaining_count != 0) return;
        for (Machine* controller : ListControllers(fleet)) controller->GetService()->SetPaused(true);
      });
      database.StartMove();
      if (!fleet.RunUntil([&] { return remaining_count <= 0; }, kRecoveryTimeoutNs))
        FailRun("etcd has no write");
      fleet.GetEtcd().SetRecordObserver(nullptr);
      const Undo restart = KillServices(ListControllers(fleet));
      fleet.RunFor(outage_ns);
      if (outage_ns == kLongFaultNs) fleet.RequireCommits(kSecond);
      restart();
      database.RequireSessionsSurvive();
      if (fleet.FindDatabaseZone("a") != database.destination_zone)
        ReportViolation("the database has not moved");
    }
  }
}

void PauseGatewayDuringMove(uint64_t seed) {
  MovingDatabase database(seed);
  for (size_t zone = 0; zone < kZoneCount; ++zone) {
    database.StartMove();
    database.RunUntilRarePath("simulator.detaching_started");
    const Undo resume = PauseProcesses({database.fleet.GetGateway(zone).GetService()});
    database.fleet.RunFor(kLongFaultNs);
    resume();
    database.RequireSessionsSurvive();
  }
}

// The agent misses the request to commit, and returns after the controller has stopped counting on its port.
void PauseAgentDuringMove(uint64_t seed) {
  MovingDatabase database(seed);
  SimulatedFleet& fleet = database.fleet;
  for (int round = 0; round < 4; ++round) {
    fleet.RunFor(kLongFaultNs);
    database.StartMove();
    Undo resume;
    fleet.GetEtcd().SetRecordObserver([&] {
      if (!resume) resume = PauseProcesses({fleet.GetAgent(database.source_zone).GetService()});
    });
    if (!fleet.RunUntil([&] { return resume != nullptr; }, kRecoveryTimeoutNs)) FailRun("etcd has no write");
    fleet.GetEtcd().SetRecordObserver(nullptr);
    fleet.RunFor(fleet.GetGenerator().DrawUniform(5 * kSecond, kLongFaultNs));
    fleet.GetEtcd().SetReplyDelay(60 * kMillisecond);
    resume();
    database.RequireSessionsSurvive();
    fleet.GetEtcd().SetReplyDelay(0);
  }
}

void LoseQuorumDuringMove(uint64_t seed) {
  MovingDatabase database(seed);
  SimulatedFleet& fleet = database.fleet;
  database.StartMove();
  database.RunUntilRarePath("simulator.detaching_started");
  const std::vector<HostId> sources = {fleet.GetAgent(database.source_zone).GetHost()};
  fleet.SetBlocked(sources, fleet.ListStorageHosts(), true);
  fleet.RunFor(1500 * kMillisecond);
  for (const HostId target : fleet.ListStorageHosts())
    fleet.GetCluster().GetNetwork().ResetConnections(sources[0], target);
  fleet.SetBlocked(sources, fleet.ListStorageHosts(), false);
  database.RequireSessionsSurvive();
}

void MoveUnderRandomFaults(uint64_t seed) {
  MovingDatabase database(seed);
  SimulatedFleet& fleet = database.fleet;
  Generator& generator = fleet.GetGenerator();
  for (int round = 0; round < 8; ++round) {
    const size_t leader_zone = fleet.FindLeaderZone();
    database.StartMove();
    if (!generator.DrawOneIn(4)) database.RunUntilRarePath("simulator.detaching_started");
    const int64_t delay_ns = generator.DrawLogarithmic(kStepNs, 200 * kMillisecond);
    fleet.GetCluster().GetScheduler().RunFor(delay_ns % (5 * kMillisecond));
    fleet.RunFor(delay_ns - delay_ns % (5 * kMillisecond));
    std::vector<Undo> undos;
    for (size_t count = 1 + generator.DrawIndex(2); count > 0; --count) {
      undos.push_back(StartHarmlessFault(database, leader_zone));
      fleet.RunFor(generator.DrawLogarithmic(10 * kMillisecond, kLongFaultNs));
    }
    Trace("ending the faults");
    for (const Undo& undo : undos) undo();
    database.RequireSessionsSurvive();
  }
}

}  // namespace tusker::simulation
