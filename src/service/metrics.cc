#include "service/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <map>

#include "service/http.h"

namespace tusker::service {
namespace {

std::string FormatSamples(const std::vector<Sample>& samples) {
  std::vector<prometheus::MetricFamily> families;
  std::map<std::string, size_t> family_indexes;
  for (const Sample& sample : samples) {
    const auto [entry, is_new] = family_indexes.emplace(sample.name, families.size());
    if (is_new) {
      families.push_back({.name = sample.name,
                          .type = sample.name.ends_with("_total") ? prometheus::MetricType::Counter
                                                                  : prometheus::MetricType::Gauge});
    }
    prometheus::ClientMetric& metric = families[entry->second].metric.emplace_back();
    metric.counter.value = metric.gauge.value = sample.value;
    for (const auto& [name, value] : sample.labels) metric.label.push_back({name, value});
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace

absl::StatusOr<std::unique_ptr<io::Listener>> ServeMetrics(const io::Environment& environment,
                                                           const std::string& address,
                                                           std::function<std::vector<Sample>()> collect) {
  if (address.empty()) return nullptr;
  return ServeHttp(environment, address,
                   [collect = std::move(collect)](const HttpRequest& request) -> HttpResponse {
                     if (request.target == "/health") return {200, "ok\n", "text/plain"};
                     if (request.target == "/metrics")
                       return {200, FormatSamples(collect()), "text/plain; version=0.0.4"};
                     return {404, "the paths are /health and /metrics\n", "text/plain"};
                   });
}

}  // namespace tusker::service
