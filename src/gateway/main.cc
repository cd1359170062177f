#include <CLI/CLI.hpp>
#include <csignal>

#include "common/log.h"
#include "control/state_file.h"
#include "gateway/gateway.h"
#include "io/scheduler_hints.h"
#include "service/program.h"
#include "service/signals.h"

int main(int argument_count, char** arguments) {
  using namespace tusker;
  gateway::GatewayOptions options;
  std::string cluster_key_path;
  service::MetricsOptions metrics_options;
  int64_t buffer_mib = options.max_buffered_bytes / kMiB;
  int64_t poll_us = 100;  // See journal/wake-ups.md.
  CLI::App app(
      "Accepts PostgreSQL connections for every database. SIGHUP reloads the certificate and the URLs, and "
      "SIGUSR1 "
      "drains.");
  app.option_defaults()->always_capture_default();
  app.add_option("--listen", options.client_address,
                 "host:port for clients; the cluster's gateways may share it")
      ->required();
  CLI::Option* const database_urls =
      app.add_option("--database-urls-file", options.database_urls_path,
                     "Serve only these databases, one URL on each line, without joining the cluster");
  app.add_option("--zone", options.zone)->excludes(database_urls);
  const std::vector<CLI::Option*> cluster_flags = {
      app.add_option("--name", options.name, "Unique in the cluster"),
      app.add_option("--peer-listen", options.peer_address,
                     "host:port at which other gateways reach this one"),
      app.add_option("--controller", options.controller_addresses, "host:port of each controller"),
      app.add_option("--cluster-key-file", cluster_key_path),
      app.add_option("--data-dir", options.data_directory, "Holds the cached routes")};
  for (CLI::Option* flag : cluster_flags) flag->excludes(database_urls);
  app.callback([&] {
    for (const CLI::Option* flag : cluster_flags) {
      if (options.database_urls_path.empty() && flag->count() == 0)
        throw CLI::RequiredError(flag->get_name());
    }
  });
  app.add_option("--tls-certificate", options.certificate_path, "PEM file");
  app.add_option("--tls-key", options.key_path, "PEM file");
  app.add_option(
      "--tls-groups", options.tls_groups,
      "The only key exchange groups to accept, such as P-384:P-521. Without it, X25519 and P-256 are "
      "preferred, and OpenSSL's others accepted");
  app.add_flag("--allow-remote-plaintext", options.allows_remote_plaintext,
               "Accept other machines without TLS");
  app.add_option("--links-per-database", options.links_per_database)->check(CLI::Range(1, 16));
  app.add_option("--max-connections", options.max_connection_count)->check(CLI::Range(1, 19000));
  app.add_option("--buffer-mib", buffer_mib, "Limit of the output that clients have not read")
      ->check(CLI::Range(1, 1 << 20));
  app.add_option("--poll-us", poll_us,
                 "Poll instead of sleeping while the mean idle period is shorter; 0 never polls")
      ->check(CLI::Range(0, 1000));
  service::AddMetricsFlags(app, metrics_options);
  int metrics_port_offset = 0;
  app.add_option("--metrics-port-offset", metrics_port_offset,
                 "Unless --metrics-listen has a port, serve metrics this far above the peer port")
      ->check(CLI::Range(1, 60000))
      ->excludes(database_urls);
  service::ParseFlags(app, argument_count, arguments);

  const size_t open_file_limit = service::InitializeProcess(options.name.empty() ? "gateway" : options.name);
  if (metrics_port_offset != 0)
    metrics_options.address =
        service::AddDefaultMetricsPort(metrics_options.address, options.peer_address, metrics_port_offset);
  io::PreallocateDescriptorTable();
  options.max_connection_count = std::min(options.max_connection_count, open_file_limit * 19 / 20);
  options.max_buffered_bytes = buffer_mib * kMiB;
  if (options.database_urls_path.empty()) {
    options.cluster_key = service::ExitOnError(service::ReadSecretFile(cluster_key_path));
    service::ExitOnError(io::GetSystemDisk().CreateDirectories(options.data_directory));
    service::ExitOnError(control::LockFile(options.data_directory + "/lock"));
  }

  io::SystemLoop loop;
  loop.SetPolling(poll_us * kMicrosecond);
  io::RequestShortTimeSlice();
  const io::Environment environment = io::MakeSystemEnvironment(loop);
  gateway::Gateway gateway(environment, options);
  absl::Status health;
  metrics_options.check_health = [&] { return health; };
  const service::SignalWatcher signals(loop, {SIGHUP, SIGUSR1}, [&](int signal) {
    if (signal == SIGUSR1) {
      health = absl::UnavailableError("the gateway is draining");
      return gateway.Drain();
    }
    const absl::Status status = gateway.LoadCertificate();
    if (!status.ok()) LogError("keeping the old certificate: {}", GetStatusMessage(status));
    loop.SpawnFiber([&] {
      const absl::Status urls_status = gateway.LoadDatabaseUrls();
      if (!urls_status.ok()) LogError("keeping the old URLs: {}", GetStatusMessage(urls_status));
    });
  });
  std::unique_ptr<io::Listener> metrics;
  loop.SpawnFiber([&] {
    service::ExitOnError(gateway.Start());
    metrics = service::ExitOnError(
        service::ServeMetrics(environment, metrics_options, [&] { return gateway.CollectMetrics(); }));
  });
  loop.Run();
}
