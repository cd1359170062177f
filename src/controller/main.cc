#include <CLI/CLI.hpp>
#include <csignal>

#include "archive/flags.h"
#include "archive/s3/s3_backend.h"
#include "common/log.h"
#include "common/status.h"
#include "controller/controller.h"
#include "io/resolver.h"
#include "io/system_loop.h"
#include "service/data_key_flag.h"
#include "service/program.h"
#include "service/signals.h"

int main(int argument_count, char** arguments) {
  using namespace tusker;
  controller::ControllerOptions options;
  control::Assignment& defaults = options.fleet.defaults;
  defaults.owner_name = "tusker";
  std::string cluster_key_path, token_path, certificate_path, key_path;
  service::MetricsOptions metrics_options;
  std::string etcd_authority_path, etcd_certificate_path, etcd_key_path;
  int64_t pool_mib_per_unit = defaults.pool_bytes_per_unit / kMiB;
  int64_t commit_timeout_ms = defaults.commit_timeout_ns / kMillisecond;
  int64_t drop_grace_seconds = options.fleet.drop_grace_period_ns / kSecond;
  int64_t replace_delay_seconds = options.replace_delay_ns / kSecond;
  int64_t rebalance_delay_seconds = options.rebalance_delay_ns / kSecond;
  int64_t inventory_seconds = options.inventory_interval_ns / kSecond;
  int64_t slice_above_mib = options.slices.min_volume_bytes / kMiB;
  CLI::App app(
      "Serves the HTTP API, places databases, and repairs the fleet. Its state is in etcd. SIGHUP reloads "
      "the token and the certificates.");
  app.option_defaults()->always_capture_default();
  app.add_option("--name", options.name, "Unique in the cluster")
      ->required()
      ->check([](const std::string& name) { return name.empty() ? "it is empty" : ""; });
  app.add_option("--listen", options.address, "host:port for agents and gateways")->required();
  app.add_option("--api-listen", options.api_address, "host:port of the HTTP API")->required();
  app.add_option("--client-address", options.client_address, "host:port of the gateways, for database URLs")
      ->required();
  app.add_option(
         "--client-sslmode", options.client_ssl_mode,
         "The sslmode in database URLs; by default verify-full, unless --client-address is on loopback")
      ->transform(CLI::IsMember({"disable", "require", "verify-ca", "verify-full"}, CLI::ignore_case));
  app.add_option("--cluster-key-file", cluster_key_path)->required();
  app.add_option("--token-file", token_path, "The bearer token of the HTTP API")->required();
  app.add_option("--tls-certificate", certificate_path,
                 "PEM file of the HTTP API; required unless it is on loopback");
  app.add_option("--tls-key", key_path, "PEM file");
  app.add_option("--etcd", options.etcd_urls, "URL of each etcd member")
      ->required()
      ->check([](const std::string& url) { return GetStatusMessage(service::ValidateServerUrl(url)); });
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
  app.add_option("--rebalance-after-seconds", rebalance_delay_seconds,
                 "How long the same storage nodes are up before copies move to even out their load")
      ->check(CLI::Range(1, 1 << 30));
  app.add_option(
         "--inventory-seconds", inventory_seconds,
         "How often the volumes are listed, to sample their sizes and repair their copies of the records")
      ->check(CLI::Range(1, 1800));
  app.add_option("--audit-entries", options.audit_entry_count, "How many entries of the audit log etcd keeps")
      ->check(CLI::Range(1, 200000));
  app.add_option("--slice-above-mib", slice_above_mib,
                 "Experimental, and cannot be undone: databases of this size spread over all storage nodes; "
                 "with 0, none does")
      ->check(CLI::Range(0, 1 << 30));
  app.add_option("--slice-count", options.slices.slice_count, "For databases that are sliced from now on")
      ->check(CLI::Range(2, int{storage::kMaxSliceCount}));
  app.add_option("--usage-retention-days", options.usage_retention_days, "How long the hourly usage is kept")
      ->check(CLI::Range(1, 400));
  archive::AddLocationFlags(app, options.archive);
  app.get_option("--archive-dir")->check([](const std::string& path) {
    return path.starts_with('/') ? "" : "it is not an absolute path";
  });
  service::AddDataKeyFlag(app, options.data_keys);
  service::AddMetricsFlags(app, metrics_options);
  service::ParseFlags(app, argument_count, arguments);

  service::InitializeProcess(options.name);
  defaults.pool_bytes_per_unit = pool_mib_per_unit * kMiB;
  defaults.commit_timeout_ns = commit_timeout_ms * kMillisecond;
  options.fleet.drop_grace_period_ns = drop_grace_seconds * kSecond;
  options.replace_delay_ns = replace_delay_seconds * kSecond;
  options.rebalance_delay_ns = rebalance_delay_seconds * kSecond;
  options.cluster_key = service::ExitOnError(service::ReadSecretFile(cluster_key_path));
  options.inventory_interval_ns = inventory_seconds * kSecond;
  options.slices.min_volume_bytes = slice_above_mib * kMiB;
  const auto load_credentials = [&]() -> absl::StatusOr<controller::Credentials> {
    controller::Credentials credentials;
    TUSKER_ASSIGN_OR_RETURN(credentials.api_token, service::ReadSecretFile(token_path));
    TUSKER_ASSIGN_OR_RETURN(credentials.etcd_tls,
                            io::TlsClient::Load(etcd_authority_path, etcd_certificate_path, etcd_key_path));
    if (!certificate_path.empty()) {
      TUSKER_ASSIGN_OR_RETURN(credentials.api_certificate,
                              io::TlsCertificate::Load(certificate_path, key_path));
    } else if (!io::IsLoopbackAddress(options.api_address)) {
      return absl::InvalidArgumentError("--api-listen is not on loopback, so --tls-certificate is required");
    }
    return credentials;
  };

  io::SystemLoop loop;
  const io::Environment environment = io::MakeSystemEnvironment(loop);
  controller::Controller controller(environment, options, service::ExitOnError(load_credentials()));
  const service::SignalWatcher signals(loop, {SIGHUP}, [&](int) {
    absl::StatusOr<controller::Credentials> credentials = load_credentials();
    if (!credentials.ok())
      return LogError("keeping the old credentials: {}", GetStatusMessage(credentials.status()));
    controller.SetCredentials(*std::move(credentials));
    LogInfo("reloaded the token and the certificates");
  });
  service::ExitOnError(controller.Start());
  metrics_options.check_health = [&] { return controller.CheckHealth(); };
  const auto metrics = service::ExitOnError(
      service::ServeMetrics(environment, metrics_options, [&] { return controller.CollectMetrics(); }));
  // The controller keeps running after an error, because failovers must not depend on the archive.
  if (options.archive.path.starts_with(archive::kS3Scheme)) {
    loop.SpawnFiber([&] {
      if (const absl::Status status = archive::CheckS3Access(options.archive); !status.ok())
        LogError("cannot use the archive {}: {}", options.archive.path, GetStatusMessage(status));
    });
  }
  loop.Run();
}
