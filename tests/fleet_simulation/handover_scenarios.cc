// Moves under faults that end no session's compute or gateway.
#include "common/fault_injection.h"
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

// One database with a session on each of the first `session_count` gateways.
class MovingDatabase {
 public:
  explicit MovingDatabase(uint64_t seed, int session_count = kZoneCount)
      : fleet(SimulatedFleet::Start(seed)), session_count_(session_count) {
    const std::string url = fleet.RunApiCall("POST", "/v1/databases", {{"name", name_}}).at("url");
    for (int zone = 0; zone < session_count; ++zone) fleet.AddClient(url, zone);
    fleet.RequireCommits(kRecoveryTimeoutNs);
    fleet.GetEtcd().SetRecordObserver([] { CountRarePath("simulator.record_written"); });
  }

  void StartMove() {
    source_zone = fleet.FindDatabaseZone(name_);
    destination_zone = (source_zone + 1 + fleet.GetGenerator().DrawIndex(2)) % kZoneCount;
    is_moving_ = true;
    fleet.GetOperator().SpawnFiber([this] {
      const nlohmann::json body = {{"host", fleet.GetAgent(destination_zone).GetName()}};
      // The reply is empty once the database serves on that host.
      while (!fleet.CallApi("POST", "/v1/databases/" + name_ + "/move", body).empty())
        io::SleepFor(100 * kMillisecond);
      is_moving_ = false;
    });
  }

  void StartRename() {
    destination_zone = source_zone = fleet.FindDatabaseZone(name_);
    is_moving_ = true;
    fleet.GetOperator().SpawnFiber([this] {
      const std::string new_name = name_ + "a";
      while (!fleet.CallApi("GET", "/v1/databases/" + new_name).contains("host")) {
        fleet.CallApi("POST", "/v1/databases/" + name_ + "/rename", {{"name", new_name}});
        io::SleepFor(100 * kMillisecond);
      }
      name_ = new_name;
      is_moving_ = false;
    });
  }

  // Returns early, just after any step of a handover or a failover.
  void RunUntilNextStep(int64_t timeout_ns) {
    const int64_t old_count = CountSteps();
    for (int64_t elapsed_ns = 0; CountSteps() == old_count && elapsed_ns < timeout_ns;
         elapsed_ns += 5 * kStepNs)
      RunBriefly(5 * kStepNs);
  }

  // Runs in steps that are short beside a message's delay, until CountRarePath has been called with `name`.
  void RunUntilRarePath(std::string_view name) {
    const int64_t old_count = GetRarePathCount(name);
    for (int64_t elapsed_ns = 0; GetRarePathCount(name) == old_count; elapsed_ns += kStepNs) {
      if (elapsed_ns > kRecoveryTimeoutNs) FailRun("the move has not reached {}", name);
      RunBriefly(kStepNs);
    }
  }

  void RequireSessionsSurvive() {
    if (!fleet.RunUntil([this] { return !is_moving_; }, 4 * kRecoveryTimeoutNs))
      ReportViolation("the move never ends");
    fleet.RequireCommits(kRecoveryTimeoutNs);
    if (fleet.CountSessions() != session_count_) ReportViolation("a session was closed");
  }

  SimulatedFleet& fleet;
  size_t source_zone = 0;
  size_t destination_zone = 0;

 private:
  static int64_t CountSteps() {
    int64_t count = 0;
    for (const char* name :
         {"simulator.detaching_started", "agent.sessions_handed_over", "simulator.record_written",
          "agent.handover_committed", "simulator.compute_started", "simulator.compute_serving"})
      count += GetRarePathCount(name);
    return count;
  }

  void RunBriefly(int64_t duration_ns) {
    fleet.GetCluster().GetScheduler().RunFor(duration_ns);
    for (size_t zone = 0; zone < kZoneCount; ++zone) fleet.GetAgent(zone).ReapComputes();
  }

  const int session_count_;
  std::string name_ = "a";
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

// New controllers know nothing of the handover, and fail the database over. Its agent returns while etcd
// stores that, or once the paused destination has been told.
void ResumeAgentDuringFailover(uint64_t seed) {
  MovingDatabase database(seed);
  SimulatedFleet& fleet = database.fleet;
  for (const bool is_published : {false, true}) {
    database.StartMove();
    database.RunUntilRarePath("agent.sessions_handed_over");
    const Undo resume_source = PauseProcesses({fleet.GetAgent(database.source_zone).GetService()});
    KillServices(ListControllers(fleet))();
    // A controller that knows no address of the compute would be more careful.
    Process& gateway = *fleet.GetGateway(0).GetService();
    if (is_published) gateway.SetPaused(true);
    fleet.RunFor(2 * kSecond);
    if (!is_published) fleet.GetEtcd().SetReplyDelay(300 * kMillisecond);
    database.RunUntilRarePath("simulator.record_written");
    Undo resume_others = [] {};
    if (is_published) {
      resume_others = PauseProcesses({fleet.GetAgent((database.source_zone + 1) % kZoneCount).GetService(),
                                      fleet.GetAgent((database.source_zone + 2) % kZoneCount).GetService()});
      fleet.RunFor(300 * kMillisecond);
    }
    const Undo restart = KillServices(is_published ? ListControllers(fleet) : std::vector<Machine*>());
    resume_source();
    gateway.SetPaused(false);
    fleet.RunFor(4 * kSecond);
    fleet.GetEtcd().SetReplyDelay(0);
    resume_others();
    restart();
    database.RequireSessionsSurvive();
  }
}

// The compute has resumed the sessions of a handover, and only a paused agent and a paused gateway know it.
void HideComputeFromController(uint64_t seed) {
  MovingDatabase database(seed, /*session_count=*/1);
  SimulatedFleet& fleet = database.fleet;
  database.StartMove();
  database.RunUntilRarePath("agent.sessions_handed_over");
  const Undo restart = KillServices(ListControllers(fleet));
  fleet.RequireCommits(kRecoveryTimeoutNs);
  const Undo resume =
      PauseProcesses({fleet.GetAgent(database.source_zone).GetService(), fleet.GetGateway(0).GetService()});
  restart();
  fleet.RunFor(kLongFaultNs);
  resume();
  database.RequireSessionsSurvive();
}

void FailControllerBeforePublication(uint64_t seed) {
  MovingDatabase database(seed);
  SimulatedFleet& fleet = database.fleet;
  for (const bool is_rename : {false, true}) {
    is_rename ? database.StartRename() : database.StartMove();
    database.RunUntilRarePath("agent.handover_committed");
    const Undo restart = KillServices(ListControllers(fleet));
    fleet.RequireCommits(2 * kSecond);
    restart();
    database.RequireSessionsSurvive();
  }
}

// The agent's commit is lost on its way back, and the resize is next in line for the database's lock.
void ResizeDuringUndecidedMove(uint64_t seed) {
  MovingDatabase database(seed);
  SimulatedFleet& fleet = database.fleet;
  const HostId leader = fleet.GetController(fleet.FindLeaderZone()).GetHost();
  database.StartMove();
  database.RunUntilRarePath("simulator.record_written");
  const HostId source = fleet.GetAgent(database.source_zone).GetHost();
  fleet.SetBlocked({source}, {leader}, true);
  bool is_resized = false;
  fleet.GetOperator().SpawnFiber([&] {
    is_resized = !fleet.CallApi("PATCH", "/v1/databases/a", {{"max_units", 8}}).contains("error");
  });
  fleet.RunFor(2200 * kMillisecond);
  fleet.SetBlocked({source}, {leader}, false);
  if (!fleet.RunUntil([&] { return is_resized; }, kLongFaultNs)) ReportViolation("the resize has failed");
  database.RequireSessionsSurvive();
}

// The old host has resumed the sessions of a stored move, and its agent is gone when a controller returns.
void LoseAgentOfUndecidedMove(uint64_t seed) {
  MovingDatabase database(seed);
  SimulatedFleet& fleet = database.fleet;
  database.StartMove();
  database.RunUntilRarePath("agent.sessions_handed_over");
  bool is_stored = false;
  fleet.GetEtcd().SetRecordObserver([&] {
    is_stored = true;
    for (Machine* controller : ListControllers(fleet)) controller->GetService()->SetPaused(true);
  });
  if (!fleet.RunUntil([&] { return is_stored; }, kRecoveryTimeoutNs)) FailRun("etcd has no write");
  fleet.GetEtcd().SetRecordObserver(nullptr);
  const Undo restart_controllers = KillServices(ListControllers(fleet));
  fleet.RequireCommits(kRecoveryTimeoutNs);
  const Undo restart_agent = KillServices({&fleet.GetAgent(database.source_zone)});
  restart_controllers();
  bool is_resized = false;
  fleet.GetOperator().SpawnFiber([&] {
    is_resized = !fleet.CallApi("PATCH", "/v1/databases/a", {{"max_units", 8}}).contains("error");
  });
  if (!fleet.RunUntil([&] { return is_resized; }, 4 * kRecoveryTimeoutNs))
    ReportViolation("the database's record takes no change");
  restart_agent();
  database.RequireSessionsSurvive();
}

// A database that has left a host long ago, and cannot open its volume now, must not hold up that host's
// drain.
void DrainFormerSource(uint64_t seed) {
  MovingDatabase database(seed);
  SimulatedFleet& fleet = database.fleet;
  database.StartMove();
  database.RequireSessionsSurvive();
  fleet.RunFor(90 * kSecond);
  PauseWriteQuorum(fleet);
  fleet.GetAgent(database.destination_zone).CrashComputes();
  fleet.RunFor(2 * kSecond);
  const std::string source = fleet.GetAgent(database.source_zone).GetName();
  fleet.RunApiCall("PATCH", "/v1/nodes/" + source, {{"is_draining", true}});
  const nlohmann::json nodes = fleet.RunApiCall("GET", "/v1/nodes").at("nodes");
  for (const nlohmann::json& node : nodes) {
    if (node.at("name") == source && node.at("database_count") != 0)
      ReportViolation("the drain waits for a database of another host");
  }
}

// The storage nodes answer a destination's probe, miss the source's, and return while the destination is
// prepared.
void LoseQuorumTwice(uint64_t seed) {
  MovingDatabase database(seed);
  SimulatedFleet& fleet = database.fleet;
  for (int round = 0; round < 6; ++round) {
    Undo resume = PauseWriteQuorum(fleet);
    fleet.RunFor(fleet.GetGenerator().DrawUniform(3 * kSecond, 4 * kSecond));
    resume();
    fleet.GetCluster().GetScheduler().RunFor(
        fleet.GetGenerator().DrawLogarithmic(kMillisecond, 200 * kMillisecond));
    resume = PauseWriteQuorum(fleet);
    fleet.RunFor(fleet.GetGenerator().DrawUniform(2 * kSecond, 4 * kSecond));
    resume();
    database.RequireSessionsSurvive();
    fleet.RunFor(2 * kSecond);
  }
}

// The request for the handover is unanswered, and must not delay the failover.
void PauseHostDuringMove(uint64_t seed) {
  MovingDatabase database(seed);
  SimulatedFleet& fleet = database.fleet;
  database.StartMove();
  database.RunUntilRarePath("simulator.detaching_started");
  Machine& host = fleet.GetAgent(database.source_zone);
  PauseProcesses(host.ListComputes());
  PauseProcesses({host.GetService()});
  fleet.RequireCommits(kLongFaultNs);
}

// Up to four faults overlap. Each starts and ends just after a step of the handover, of its recovery or of a
// failover, or at a random time.
void MoveUnderCombinedFaults(uint64_t seed) {
  MovingDatabase database(seed, /*session_count=*/seed % 2 == 0 ? 1 : kZoneCount);
  SimulatedFleet& fleet = database.fleet;
  Generator& generator = fleet.GetGenerator();
  const Scheduler& scheduler = fleet.GetCluster().GetScheduler();
  for (int round = 0; round < 4; ++round) {
    const size_t leader_zone = fleet.FindLeaderZone();
    generator.DrawOneIn(4) ? database.StartRename() : database.StartMove();
    for (size_t count = 1 + generator.DrawIndex(6); count > 0; --count) database.RunUntilNextStep(kSecond);
    fleet.GetEtcd().SetReplyDelay(generator.DrawFrom({0, 0, 60, 300}) * kMillisecond);
    std::vector<Undo> undos;
    // A client gives up after 20 s.
    for (const int64_t end_ns = scheduler.GetNowNs() + 10 * kSecond; scheduler.GetNowNs() < end_ns;) {
      if (undos.size() <= generator.DrawIndex(4)) {
        undos.push_back(StartHarmlessFault(database, leader_zone));
      } else {
        Trace("ending a fault");
        std::swap(undos[generator.DrawIndex(undos.size())], undos.back());
        undos.back()();
        undos.pop_back();
      }
      if (generator.DrawOneIn(2)) continue;
      database.RunUntilNextStep(std::min(generator.DrawLogarithmic(100 * kMillisecond, kLongFaultNs),
                                         end_ns - scheduler.GetNowNs()));
    }
    Trace("ending the faults");
    for (const Undo& undo : undos) undo();
    fleet.GetEtcd().SetReplyDelay(0);
    database.RequireSessionsSurvive();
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
