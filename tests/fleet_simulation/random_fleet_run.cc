#include "io/fiber.h"
#include "tests/fleet_simulation/fleet_scenarios.h"
#include "tests/fleet_simulation/simulated_fleet.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

using nlohmann::json;
using Undo = std::function<void()>;

constexpr size_t kZoneCount = SimulatedFleet::kZoneCount;
constexpr size_t kInitialDatabaseCount = 3;
constexpr size_t kMaxDatabaseCount = 6;
constexpr int kFaultCount = 12;
// A client whose gateway lost power needs its whole timeout.
constexpr int64_t kRecoveryTimeoutNs = 60 * kSecond;

Undo PauseProcess(Process* process) {
  if (process == nullptr) return [] {};
  Trace("pausing {}", process->GetName());
  process->SetPaused(true);
  return [process] { process->SetPaused(false); };
}

Undo StartMachineFault(SimulatedFleet& fleet) {
  Generator& generator = fleet.GetGenerator();
  Machine& machine = generator.DrawOneIn(3)
                         ? fleet.GetAgent(generator.DrawIndex(kZoneCount))
                         : fleet.GetMachines()[generator.DrawIndex(fleet.GetMachines().size())];
  const std::vector<Process*> computes = machine.ListComputes();
  switch (generator.DrawIndex(computes.empty() ? 5 : 7)) {
    case 0:
      Trace("killing {}", machine.GetName());
      machine.CrashService();
      break;
    case 1:
      Trace("cutting the power of {}", machine.GetName());
      machine.LosePower();
      break;
    case 2:
      return PauseProcess(machine.GetService());
    case 3:
      Trace("filling the disk of {}", machine.GetName());
      machine.GetDisk().SetFull(true);
      return [&machine] { machine.GetDisk().SetFull(false); };
    case 4:
      Trace("failing a sync of {}", machine.GetName());
      machine.GetDisk().SetSyncFailure(true);
      return [] {};
    case 5:
      Trace("killing the computes of {}", machine.GetName());
      machine.CrashComputes();
      return [] {};
    default:
      return PauseProcess(computes[generator.DrawIndex(computes.size())]);
  }
  return [&machine] { machine.StartService(); };
}

std::vector<HostId> DrawHosts(SimulatedFleet& fleet) {
  Generator& generator = fleet.GetGenerator();
  if (generator.DrawOneIn(3)) return fleet.ListStorageHosts();
  if (generator.DrawOneIn(4)) return fleet.GetEtcd().GetHosts();
  std::vector<HostId> hosts;
  for (HostId host = 0; host < fleet.GetCluster().GetNetwork().GetHostCount(); ++host) {
    if (generator.DrawOneIn(2)) hosts.push_back(host);
  }
  return hosts;
}

Undo StartNetworkFault(SimulatedFleet& fleet) {
  Generator& generator = fleet.GetGenerator();
  if (generator.DrawOneIn(5)) {
    const size_t zone = generator.DrawIndex(kZoneCount);
    Trace("cutting off zone {}", zone);
    fleet.SetZoneCutOff(zone, true);
    return [&fleet, zone] { fleet.SetZoneCutOff(zone, false); };
  }
  const Machine& machine = fleet.GetMachines()[generator.DrawIndex(fleet.GetMachines().size())];
  std::vector<HostId> sources = {machine.GetHost()};
  std::vector<HostId> targets = DrawHosts(fleet);
  if (generator.DrawOneIn(2)) sources.swap(targets);
  Trace("blocking {} hosts from {}, among them {}", sources.size(), targets.size(), machine.GetName());
  fleet.SetBlocked(sources, targets, true);
  return [=, &fleet, loses_bytes = generator.DrawOneIn(2)] {
    for (const HostId source : loses_bytes ? sources : std::vector<HostId>()) {
      for (const HostId target : targets) fleet.GetCluster().GetNetwork().ResetConnections(source, target);
    }
    fleet.SetBlocked(sources, targets, false);
  };
}

Undo StartFault(SimulatedFleet& fleet) {
  Generator& generator = fleet.GetGenerator();
  if (generator.DrawOneIn(6)) {
    Trace("disturbing etcd");
    if (generator.DrawOneIn(2)) fleet.GetEtcd().StartElection();
    fleet.GetEtcd().SetFaultInterval(generator.DrawFrom({1, 3, 10}));
    return [&fleet] { fleet.GetEtcd().SetFaultInterval(0); };
  }
  if (generator.DrawOneIn(10)) {
    Node& node = fleet.GetCluster().GetNodes()[generator.DrawIndex(storage::kMemberCount)];
    fleet.GetCluster().CrashNode(node, CrashKind::kProcess);
    return [&fleet, &node] { fleet.GetCluster().StartNode(node); };
  }
  return generator.DrawOneIn(2) ? StartMachineFault(fleet) : StartNetworkFault(fleet);
}

// Issues commands, and knows what the fleet must hold if each has taken effect once.
class Operator {
 public:
  explicit Operator(SimulatedFleet& fleet) : fleet_(fleet), generator_(fleet.GetGenerator()) {
    while (schedule_counts_.size() < kInitialDatabaseCount) {
      fleet.CreateDatabaseWithClient(GetName(schedule_counts_.size()), generator_.DrawIndex(kZoneCount));
      schedule_counts_.push_back(0);
    }
    fleet.GetOperator().SpawnFiber([this] {
      for (; !is_stopping_; io::SleepFor(generator_.DrawLogarithmic(50 * kMillisecond, 2 * kSecond)))
        RunCommand();
      has_stopped_ = true;
    });
  }

  void StopAndVerify() {
    is_stopping_ = true;
    if (!fleet_.RunUntil([this] { return has_stopped_; }, kRecoveryTimeoutNs))
      ReportViolation("a command never ends");
    for (size_t index = 0; index < schedule_counts_.size(); ++index) {
      const size_t count = fleet_.RunApiCall("GET", GetPath(index) + "/schedules").at("schedules").size();
      if (count != schedule_counts_[index])
        ReportViolation("{} has {} schedules instead of {}", GetName(index), count, schedule_counts_[index]);
    }
    const json databases = fleet_.RunApiCall("GET", "/v1/databases").at("databases");
    const size_t dropped_count = std::count_if(databases.begin(), databases.end(), [](const json& database) {
      return database.at("state") == "dropped";
    });
    if (dropped_count != dropped_count_)
      ReportViolation("{} databases are dropped instead of {}", dropped_count, dropped_count_);
  }

  size_t GetDatabaseCount() const { return schedule_counts_.size(); }

 private:
  static std::string GetName(size_t index) { return fmt::format("d{}", index); }
  static std::string GetPath(size_t index) { return "/v1/databases/" + GetName(index); }

  // A creation fails if too few storage nodes answer.
  std::optional<std::string> CreateDatabase(const std::string& name) {
    const json reply = fleet_.CallApi("POST", "/v1/databases", {{"name", name}});
    if (reply.contains("url")) return reply.at("url");
    if (reply.dump().find("created the volume") == std::string::npos)
      ReportViolation("create: {}", reply.dump());
    return std::nullopt;
  }

  void RunCommand() {
    const size_t index = generator_.DrawIndex(GetDatabaseCount());
    const size_t zone = generator_.DrawIndex(kZoneCount);
    if (generator_.DrawOneIn(2)) {
      fleet_.CallApi("POST", GetPath(index) + "/move", {{"host", fleet_.GetAgent(zone).GetName()}});
    } else if (generator_.DrawOneIn(2)) {
      const json schedule = {
          {"start_time", "2100-01-01T00:00:00Z"}, {"end_time", "2100-01-02T00:00:00Z"}, {"units", 2}};
      schedule_counts_[index] +=
          fleet_.CallApi("POST", GetPath(index) + "/schedules", schedule).contains("id");
    } else if (GetDatabaseCount() < kMaxDatabaseCount && generator_.DrawOneIn(3)) {
      const std::optional<std::string> url = CreateDatabase(GetName(GetDatabaseCount()));
      if (url) fleet_.AddClient(*url, zone);
      if (url) schedule_counts_.push_back(0);
    } else if (CreateDatabase("scratch")) {
      const bool purges = dropped_count_ > 0 && !generator_.DrawOneIn(4);
      const json reply = fleet_.CallApi("DELETE", fmt::format("/v1/databases/scratch?purge={}", purges));
      if (!reply.contains("id")) ReportViolation("drop: {}", reply.dump());
      dropped_count_ += !purges;
    }
  }

  SimulatedFleet& fleet_;
  Generator& generator_;
  std::vector<size_t> schedule_counts_;  // For each database that has a client.
  size_t dropped_count_ = 0;
  bool is_stopping_ = false;
  bool has_stopped_ = false;
};

// Each of the initial databases has `replica_count` replicas.
void RunRandomFaults(uint64_t seed, size_t replica_count) {
  SimulatedFleet& fleet = SimulatedFleet::Start(seed);
  Generator& generator = fleet.GetGenerator();
  Operator commands(fleet);
  for (size_t index = 0; replica_count > 0 && index < kInitialDatabaseCount; ++index)
    fleet.RunApiCall("PATCH", fmt::format("/v1/databases/d{}", index), {{"min_replicas", replica_count}});
  std::deque<Undo> undos;
  const auto end_faults = [&](size_t remaining_count) {
    for (; undos.size() > remaining_count; undos.pop_front()) {
      Trace("ending the oldest fault");
      undos.front()();
    }
  };
  for (int index = 0; index < kFaultCount; ++index) {
    undos.push_back(StartFault(fleet));
    fleet.RunFor(generator.DrawLogarithmic(100 * kMillisecond, 10 * kSecond));
    end_faults(generator.DrawIndex(4));
  }
  end_faults(0);
  commands.StopAndVerify();
  fleet.RequireCommits(kRecoveryTimeoutNs);
  const size_t expected_count = commands.GetDatabaseCount() + kInitialDatabaseCount * replica_count;
  if (!fleet.RunUntil([&] { return fleet.CountComputes() == expected_count; }, kRecoveryTimeoutNs))
    ReportViolation("{} computes run instead of {}", fleet.CountComputes(), expected_count);
  fleet.RequireCommits(kRecoveryTimeoutNs);
}

}  // namespace

void RunRandomFleetFaults(uint64_t seed) { RunRandomFaults(seed, 0); }
void RunRandomFleetFaultsWithStandbys(uint64_t seed) { RunRandomFaults(seed, 1); }
void RunRandomFleetFaultsWithReplicas(uint64_t seed) { RunRandomFaults(seed, 2); }

}  // namespace tusker::simulation
