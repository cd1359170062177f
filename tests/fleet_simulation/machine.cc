#include "tests/fleet_simulation/machine.h"

namespace tusker::simulation {

class Machine::Handle final : public service::ProcessHandle {
 public:
  Handle(Machine& machine, int pid) : machine_(machine), pid_(pid) {}

  void Kill() override {
    const auto entry = machine_.computes_.find(pid_);
    if (entry == machine_.computes_.end()) return;
    entry->second.is_killed = true;
    entry->second.process->SetPaused(true);
  }
  bool IsRunnable() const override { return false; }

 private:
  Machine& machine_;
  const int pid_;
};

Machine::Machine(Cluster& cluster, WriterOracle& oracle, std::string name, Main main)
    : cluster_(cluster),
      oracle_(oracle),
      name_(std::move(name)),
      main_(std::move(main)),
      host_(cluster.GetNetwork().AddHost()),
      disk_(cluster.GetGenerator()) {}

Process& Machine::StartProcess(const std::string& name) {
  Process& process = cluster_.GetScheduler().StartProcess(name);
  cluster_.GetNetwork().AddProcess(process, host_);
  return process;
}

io::Environment Machine::MakeEnvironment(Process& process) {
  return {process, cluster_.GetNetwork(), disk_, cluster_.GetGenerator()};
}

void Machine::Crash(Process& process, bool is_power_loss) {
  cluster_.GetScheduler().Crash(process);
  disk_.ForgetOpenFiles();
  cluster_.GetNetwork().RemoveProcess(process, is_power_loss);
  disk_.ForgetOpenFiles();  // A crash runs no destructor.
}

std::vector<Process*> Machine::ListComputes() const {
  std::vector<Process*> processes;
  processes.reserve(computes_.size());
  for (const auto& [pid, compute] : computes_) processes.push_back(compute.process);
  return processes;
}

void Machine::StartService() {
  if (service_ != nullptr) return;
  service_ = &StartProcess(name_);
  service_->SpawnFiber([this] { main_(*this, MakeEnvironment(*service_)); });
}

void Machine::CrashService() {
  if (service_ != nullptr) Crash(*std::exchange(service_, nullptr), false);
  disk_.ForgetOpenFiles();
  for (auto& [pid, compute] : computes_) compute.on_exit = nullptr;
}

void Machine::LosePower() {
  if (service_ != nullptr) Crash(*std::exchange(service_, nullptr), true);
  for (const auto& [pid, compute] : std::exchange(computes_, {})) Crash(*compute.process, true);
  disk_.ForgetOpenFiles();
  disk_.LosePower();
}

void Machine::CrashComputes() {
  for (auto& [pid, compute] : computes_) compute.is_killed = true;
  ReapComputes();
}

void Machine::ReapComputes() {
  std::erase_if(computes_, [this](const auto& entry) {
    const Compute& compute = entry.second;
    if (!compute.is_killed && !compute.program->HasExited()) return false;
    Crash(*compute.process, false);
    if (compute.on_exit) service_->Post(std::bind_front(compute.on_exit, ""));
    return true;
  });
}

absl::StatusOr<int> Machine::Spawn(const std::vector<std::string>& arguments, const std::string& log_path) {
  Process& process = StartProcess(fmt::format("compute {} of {}", ++last_pid_, name_));
  auto* const program = new SimulatedCompute(MakeEnvironment(process), oracle_);
  process.SpawnFiber([program, path = arguments.at(1)] { program->Start(path); });
  const std::string directory = log_path.substr(0, log_path.rfind('/'));
  computes_.emplace(last_pid_, Compute{&process, program, control::GetAssignmentLockPath(directory)});
  return last_pid_;
}

int Machine::FindLockHolder(const std::string& path) {
  for (const auto& [pid, compute] : computes_) {
    if (compute.lock_path == path) return pid;
  }
  return 0;
}

std::unique_ptr<service::ProcessHandle> Machine::Watch(int pid, service::ProcessHandle::ExitHandler on_exit) {
  computes_.at(pid).on_exit = std::move(on_exit);
  return std::make_unique<Handle>(*this, pid);
}

}  // namespace tusker::simulation
