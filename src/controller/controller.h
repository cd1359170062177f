#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "controller/api.h"
#include "controller/failover.h"
#include "controller/rebalancer.h"
#include "controller/reconciler.h"
#include "controller/slice_manager.h"
#include "controller/standby_manager.h"
#include "controller/storage_rebalancer.h"
#include "controller/usage_estimator.h"
#include "service/metrics.h"

namespace tusker::controller {

// What SIGHUP reloads.
struct Credentials {
  std::string api_token;
  std::optional<io::TlsCertificate> api_certificate;
  io::TlsClient etcd_tls;
};

struct ControllerOptions {
  std::string name;
  std::string address;          // For agents and gateways.
  std::string api_address;      // For HTTP.
  std::string client_address;   // host:port in the URLs of databases.
  std::string client_ssl_mode;  // See Api::UrlOptions.
  std::vector<std::string> etcd_urls;
  std::string cluster_key;
  FleetOptions fleet;
  // Enables restores to any moment. It is off by default because it needs a file system that the controllers
  // and storage nodes share, with room for a week of log. Set it wherever the data matters. See
  // journal/archive.md.
  storage::ArchiveLocation archive;
  DataKeys data_keys;  // To find a restore's moment in the archived log.
  SliceOptions slices;
  int64_t replace_delay_ns = 600 * kSecond;
  int64_t rebalance_delay_ns = 60 * kSecond;
  int64_t inventory_interval_ns = 60 * kSecond;
  int usage_retention_days = 35;
  uint64_t audit_entry_count = 20000;
};

// Puts the controller's parts together, and runs their periodic work while it leads. Lives as long as its
// loop.
class Controller {
 public:
  Controller(const io::Environment& environment, ControllerOptions options, Credentials credentials);

  absl::Status Start();
  // Open connections keep their certificates.
  void SetCredentials(Credentials credentials);
  std::vector<service::Sample> CollectMetrics() const;
  // Parks. Succeeds if this controller leads or could take over.
  absl::Status CheckHealth() const;

 private:
  void RunWhileLeading(int64_t interval_ns, std::function<void()> work);
  void HandleLeadershipChange();
  void HandleMessage(rpc::Channel& channel, const rpc::Message& message);
  void PurgeDatabases(bool checks_archive);

  const io::Environment environment_;
  const ControllerOptions options_;
  Credentials credentials_;
  EtcdClient etcd_;
  Election election_;
  UsageLedger usage_;
  StateStore store_;
  UsageEstimator usage_estimator_{store_, usage_};
  NodeRegistry nodes_;
  HostChooser hosts_;
  StorageLoads storage_loads_;
  Fleet fleet_;
  Mover mover_;
  Membership membership_;
  SliceManager slices_{store_, nodes_, storage_loads_, membership_, options_.slices};
  Auditor auditor_;
  Failover failover_;
  Reconciler reconciler_;
  StandbyManager standbys_{environment_.GetClock(), store_, nodes_, hosts_, fleet_};
  Rebalancer rebalancer_;
  StorageRebalancer storage_rebalancer_;
  TokenStore tokens_{etcd_, store_};
  AuditLog audit_log_{etcd_, election_, options_.audit_entry_count};
  RollbackDetector rollbacks_{environment_.GetClock(), etcd_, store_, nodes_, tokens_, usage_};
  Seeder seeder_;
  ArchiveManager archives_;
  Api api_;
  std::unique_ptr<io::Listener> api_listener_;
};

}  // namespace tusker::controller
