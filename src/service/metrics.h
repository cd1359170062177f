// The /metrics and /health endpoints of a service.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "common/process_metrics.h"
#include "io/environment.h"

namespace CLI {
class App;
}

namespace tusker::service {

struct MetricsOptions {
  std::string address;
  // If set, the endpoints use TLS. New connections use a certificate file that was replaced.
  std::string certificate_path;
  std::string key_path;
  // Optional. Runs on a fiber for /health, and says why the program cannot do its job.
  std::function<absl::Status()> check_health;
};

void AddMetricsFlags(CLI::App& app, MetricsOptions& options);

// If `address` has no port, gives it that of `base_address` plus `port_offset`. An empty one is on loopback.
std::string AddDefaultMetricsPort(const std::string& address, const std::string& base_address,
                                  int port_offset);

// A name that ends in _total is a counter, and any other a gauge.
struct Sample {
  std::string name;
  double value = 0;
  std::vector<std::pair<std::string, std::string>> labels;
  std::optional<LatencyHistogram> histogram;  // If set, it replaces `value`.
};

// The space of the file system that holds `directory`.
void AddDiskSamples(const std::string& directory, std::vector<Sample>& samples);

// `collect` runs on a fiber for each scrape. Returns null if `options.address` is empty.
absl::StatusOr<std::unique_ptr<io::Listener>> ServeMetrics(const io::Environment& environment,
                                                           const MetricsOptions& options,
                                                           std::function<std::vector<Sample>()> collect);

}  // namespace tusker::service
