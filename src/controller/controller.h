#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "controller/api.h"
#include "controller/failover.h"
#include "controller/membership.h"
#include "service/metrics.h"

namespace tusker::controller {

struct ControllerOptions {
  std::string name;
  std::string address;      // For agents and gateways.
  std::string api_address;  // For HTTP.
  std::optional<io::TlsCertificate> api_certificate;
  std::vector<std::string> etcd_urls;
  io::TlsClient etcd_tls;
  std::string cluster_key;
  ApiOptions api;
  FleetOptions fleet;
  int64_t replace_delay_ns = 600 * kSecond;
};

// Puts the controller's parts together, and runs their periodic work while it leads. Lives as long as its
// loop.
class Controller {
 public:
  Controller(const io::Environment& environment, ControllerOptions options);

  absl::Status Start();
  std::vector<service::Sample> CollectMetrics() const;

 private:
  void RunWhileLeading(int64_t interval_ns, std::function<void()> work);
  void PurgeDatabases();

  const io::Environment environment_;
  const ControllerOptions options_;
  EtcdClient etcd_;
  StateStore store_;
  NodeRegistry nodes_;
  Fleet fleet_;
  Failover failover_;
  Membership membership_;
  Api api_;
  std::unique_ptr<io::Listener> api_listener_;
};

}  // namespace tusker::controller
