#include <CLI/CLI.hpp>

#include "controller/controller.h"
#include "io/system_loop.h"
#include "service/program.h"

int main(int argument_count, char** arguments) {
  using namespace tusker;
  controller::ControllerOptions options;
  control::Assignment& defaults = options.fleet.defaults;
  defaults.owner_name = "tusker";
  std::string cluster_key_path, token_path, certificate_path, key_path, metrics_address;
  std::string etcd_authority_path, etcd_certificate_path, etcd_key_path;
  int64_t pool_mib_per_unit = defaults.pool_bytes_per_unit / kMiB;
  int64_t commit_timeout_ms = defaults.commit_timeout_ns / kMillisecond;
  int64_t drop_grace_seconds = options.fleet.drop_grace_period_ns / kSecond;
  int64_t replace_delay_seconds = options.replace_delay_ns / kSecond;
  CLI::App app("Serves the HTTP API, places databases, and repairs the fleet. Its state is in etcd.");
  app.option_defaults()->always_capture_default();
  app.add_option("--name", options.name, "Unique in the cluster")->required();
  app.add_option("--listen", options.address, "host:port for agents and gateways")->required();
  app.add_option("--api-listen", options.api_address, "host:port of the HTTP API")->required();
  app.add_option("--client-address", options.api.client_address,
                 "host:port of the gateways, for database URLs")
      ->required();
  app.add_option("--cluster-key-file", cluster_key_path)->required();
  app.add_option("--token-file", token_path, "The bearer token of the HTTP API")->required();
  app.add_option("--tls-certificate", certificate_path,
                 "PEM file of the HTTP API; required unless it is on loopback");
  app.add_option("--tls-key", key_path, "PEM file");
  app.add_option("--etcd", options.etcd_urls, "URL of each etcd member")->required();
  app.add_option("--etcd-ca", etcd_authority_path,
                 "PEM file of the authority that signed etcd's certificates");
  app.add_option("--etcd-certificate", etcd_certificate_path,
                 "PEM file of this controller's client certificate");
  app.add_option("--etcd-key", etcd_key_path, "PEM file");
  app.add_option("--pool-mib-per-unit", pool_mib_per_unit, "For new databases")
      ->check(CLI::Range(16, 1 << 14));
  app.add_option("--commit-timeout-ms", commit_timeout_ms, "For new databases")
      ->check(CLI::Range(100, 3600000));
  app.add_option("--drop-grace-seconds", drop_grace_seconds, "How long a dropped database's data is kept")
      ->check(CLI::Range(0, 1 << 30));
  app.add_option("--replace-after-seconds", replace_delay_seconds,
                 "How long a storage node is down before its copies move to others of its zone")
      ->check(CLI::Range(1, 1 << 30));
  app.add_option("--metrics-listen", metrics_address, "host:port of /metrics and /health");
  service::ParseFlags(app, argument_count, arguments);

  service::InitializeProcess(options.name);
  defaults.pool_bytes_per_unit = pool_mib_per_unit * kMiB;
  defaults.commit_timeout_ns = commit_timeout_ms * kMillisecond;
  options.fleet.drop_grace_period_ns = drop_grace_seconds * kSecond;
  options.replace_delay_ns = replace_delay_seconds * kSecond;
  options.cluster_key = service::ExitOnError(service::ReadSecretFile(cluster_key_path));
  options.api.token = service::ExitOnError(service::ReadSecretFile(token_path));
  options.etcd_tls =
      service::ExitOnError(io::TlsClient::Load(etcd_authority_path, etcd_certificate_path, etcd_key_path));
  if (!certificate_path.empty()) {
    options.api_certificate = service::ExitOnError(io::TlsCertificate::Load(certificate_path, key_path));
  } else if (!options.api_address.starts_with("127.") && !options.api_address.starts_with("localhost:")) {
    service::ExitOnError(
        absl::InvalidArgumentError("--api-listen is not on loopback, so --tls-certificate is required"));
  }

  io::SystemLoop loop;
  const io::Environment environment = io::MakeSystemEnvironment(loop);
  controller::Controller controller(environment, options);
  service::ExitOnError(controller.Start());
  const auto metrics = service::ExitOnError(
      service::ServeMetrics(environment, metrics_address, [&] { return controller.CollectMetrics(); }));
  loop.Run();
}
