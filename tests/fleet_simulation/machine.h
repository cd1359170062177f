#pragma once

#include "agent/process_launcher.h"
#include "tests/fleet_simulation/simulated_compute.h"
#include "tests/simulation/cluster.h"

namespace tusker::simulation {

// A host with a disk, one service, and the computes that the service spawns. Call it from outside every
// process, except for the methods of ProcessLauncher.
class Machine final : public agent::ProcessLauncher {
 public:
  // Runs on a fiber of each new process of the service.
  using Main = std::function<void(Machine&, const io::Environment&)>;

  Machine(Cluster& cluster, WriterOracle& oracle, std::string name, Main main);

  const std::string& GetName() const { return name_; }
  HostId GetHost() const { return host_; }
  std::string GetAddress(int port = 7400) const { return SimulatedNetwork::GetAddress(host_, port); }
  SimulatedDisk& GetDisk() { return disk_; }
  Process* GetService() const { return service_; }
  std::vector<Process*> ListComputes() const;

  // Both do nothing if the service is in that state already. Its computes outlive it.
  void StartService();
  void CrashService();
  void LosePower();
  void CrashComputes();
  // Ends the computes that were killed or have exited.
  void ReapComputes();

  absl::StatusOr<int> Spawn(const std::vector<std::string>& arguments, const std::string& log_path) override;
  int FindLockHolder(const std::string& path) override;
  bool IsRunningProgram(int /*pid*/, const std::string& /*program_path*/) override { return true; }
  std::unique_ptr<service::ProcessHandle> Watch(int pid,
                                                service::ProcessHandle::ExitHandler on_exit) override;

 private:
  class Handle;
  struct Compute {
    Process* process;
    SimulatedCompute* program;
    std::string lock_path;
    bool is_killed = false;
    service::ProcessHandle::ExitHandler on_exit;
  };

  Process& StartProcess(const std::string& name);
  io::Environment MakeEnvironment(Process& process);
  void Crash(Process& process, bool is_power_loss);

  Cluster& cluster_;
  WriterOracle& oracle_;
  const std::string name_;
  const Main main_;
  const HostId host_;
  SimulatedDisk disk_;
  Process* service_ = nullptr;
  std::map<int, Compute> computes_;
  int last_pid_ = 0;
};

}  // namespace tusker::simulation
