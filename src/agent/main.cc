#include <CLI/CLI.hpp>
#include <csignal>
#include <filesystem>

#include "agent/agent.h"
#include "agent/host_limits.h"
#include "control/state_file.h"
#include "io/watchdog_timer.h"
#include "service/program.h"
#include "service/signals.h"

namespace tusker::agent {
namespace {

// Three quarters of the memory, and as many units as that and the CPUs can back.
void SetDefaultBudget(AgentOptions& options) {
  const HostLimits limits = ApplyCgroupLimits(GetMachineLimits());
  options.budget_memory_mib = limits.memory_bytes * 3 / 4 / kMiB;
  const UnitScale scale;
  const int64_t bytes_per_unit = scale.GetMemoryCapBytes(3) - scale.GetMemoryCapBytes(2);
  const int64_t memory_units = options.budget_memory_mib * kMiB / bytes_per_unit;
  options.budget_units = std::max(
      1, static_cast<int>(std::min<double>(limits.cpu_cores / UnitScale::GetCpuCores(1), memory_units)));
}

std::unique_ptr<SupervisedProcess> SuperviseGateway(io::EventLoop& loop, ProcessLauncher& launcher,
                                                    const std::string& directory) {
  return std::make_unique<SupervisedProcess>(
      loop, launcher,
      SupervisedProcess::Options{
          .description = "the gateway in " + directory,
          .arguments = {service::GetSiblingProgram("tusker-gateway"), "--config", directory + "/config.toml",
                        "--data-dir", directory},
          .log_path = directory + "/log",
          .lock_path = directory + "/lock",
          .prepare_start = [=] { return !std::filesystem::exists(directory + "/stopped"); }});
}

}  // namespace
}  // namespace tusker::agent

int main(int argument_count, char** arguments) {
  using namespace tusker;
  agent::AgentOptions options{.compute_program = service::GetSiblingProgram("tusker-compute")};
  agent::SetDefaultBudget(options);
  std::string cluster_key_path;
  service::MetricsOptions metrics_options;
  std::vector<int> compute_ports;
  std::vector<std::string> gateway_directories;
  CLI::App app("Runs the computes of one host, and grants them units and memory from its budget.");
  app.option_defaults()->always_capture_default();
  app.add_option("--name", options.name, "The host's name, unique in the cluster")->required();
  app.add_option("--zone", options.zone);
  app.add_option("--listen", options.address, "host:port at which other nodes reach this one")->required();
  app.add_option("--controller", options.controller_addresses, "host:port of each controller")->required();
  app.add_option("--cluster-key-file", cluster_key_path)->required();
  app.add_option("--data-dir", options.data_directory, "Holds assignments, logs and spill files")->required();
  app.add_option("--budget-units", options.budget_units,
                 "Units for all computes, not counting the first of each")
      ->check(CLI::Range(1, 1 << 20));
  app.add_option("--budget-memory-mib", options.budget_memory_mib, "Memory for all computes")
      ->check(CLI::Range(64, 1 << 30));
  app.add_option("--usage-report-seconds", options.usage_report_seconds,
                 "How often unit-seconds are saved and sent to the controller")
      ->check(CLI::Range(1, 3600));
  app.add_option("--compute-ports", compute_ports, "The first and last port for computes")
      ->expected(2)
      ->check(CLI::Range(1, 65535));
  app.add_option("--gateway-dir", gateway_directories,
                 "Keeps a gateway running from DIR/config.toml, unless DIR/stopped exists");
  service::AddMetricsFlags(app, metrics_options);
  service::ParseFlags(app, argument_count, arguments);

  service::InitializeProcess(options.name);
  if (!compute_ports.empty()) {
    std::tie(options.first_compute_port, options.last_compute_port) =
        std::minmax(compute_ports[0], compute_ports[1]);
  }
  options.cluster_key = service::ExitOnError(service::ReadSecretFile(cluster_key_path));
  service::ExitOnError(io::GetSystemDisk().CreateDirectories(options.data_directory));
  service::ExitOnError(io::SyncAncestorDirectories(io::GetSystemDisk(), options.data_directory));
  service::ExitOnError(control::LockFile(options.data_directory + "/lock"));

  io::SystemLoop loop;
  io::WatchdogTimer watchdog(loop, options.address);  // See AgentClient::HandleAgentPause.
  agent::SystemProcessLauncher launcher(loop);
  agent::Agent agent(io::MakeSystemEnvironment(loop), launcher, options);
  const service::SignalWatcher signals(loop, {SIGTERM, SIGINT}, [&](int) {
    loop.SpawnFiber([&] {
      service::ExitOnError(agent.SaveUsage());
      std::_Exit(0);
    });
  });
  std::vector<std::unique_ptr<agent::SupervisedProcess>> gateways;
  for (const std::string& directory : gateway_directories)
    gateways.push_back(agent::SuperviseGateway(loop, launcher, directory));
  metrics_options.check_health = [&] { return agent.CheckHealth(); };
  std::unique_ptr<io::Listener> metrics;
  loop.SpawnFiber([&] {
    service::ExitOnError(agent.Start());
    metrics =
        service::ExitOnError(service::ServeMetrics(io::MakeSystemEnvironment(loop), metrics_options, [&] {
          std::vector<service::Sample> samples = agent.CollectMetrics();
          service::AddDiskSamples(options.data_directory, samples);
          return samples;
        }));
  });
  loop.Run();
}
