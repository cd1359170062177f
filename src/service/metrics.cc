#include "service/metrics.h"

#include <absl/strings/numbers.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <map>

#include "common/log.h"
#include "common/status.h"
#include "io/blocking.h"
#include "io/certificate_expiry.h"
#include "service/http.h"

namespace tusker::service {
namespace {

prometheus::ClientMetric::Histogram ConvertHistogram(const LatencyHistogram& histogram) {
  prometheus::ClientMetric::Histogram converted;
  converted.sample_sum = static_cast<double>(histogram.sum_us) / 1e6;
  for (size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
    converted.sample_count += histogram.bucket_counts[index];
    converted.bucket.push_back({converted.sample_count, LatencyHistogram::GetUpperBoundSeconds(index)});
  }
  return converted;
}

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
    if (sample.histogram) {
      families[entry->second].type = prometheus::MetricType::Histogram;
      metric.histogram = ConvertHistogram(*sample.histogram);
    }
    for (const auto& [name, value] : sample.labels) metric.label.push_back({name, value});
  }
  return prometheus::TextSerializer().Serialize(families);
}

absl::StatusOr<CertificateSource> LoadCertificate(const MetricsOptions& options) {
  if (options.certificate_path.empty()) return CertificateSource([] { return std::nullopt; });
  TUSKER_ASSIGN_OR_RETURN(io::TlsCertificate certificate,
                          io::TlsCertificate::Load(options.certificate_path, options.key_path));
  return CertificateSource([options, certificate, loaded_time = std::filesystem::file_time_type()]() mutable {
    std::error_code error;
    const auto modified_time = std::filesystem::last_write_time(options.certificate_path, error);
    if (error || modified_time == loaded_time) return certificate;
    if (const auto loaded = io::TlsCertificate::Load(options.certificate_path, options.key_path);
        loaded.ok()) {
      certificate = *loaded;
      loaded_time = modified_time;
    } else {
      LogError("keeping the old certificate of the metrics: {}", GetStatusMessage(loaded.status()));
    }
    return certificate;
  });
}

}  // namespace

void AddMetricsFlags(CLI::App& app, MetricsOptions& options) {
  app.add_option("--metrics-listen", options.address, "host:port of /metrics and /health");
  CLI::Option* const key = app.add_option("--metrics-tls-key", options.key_path, "PEM file");
  key->needs(app.add_option("--metrics-tls-certificate", options.certificate_path,
                            "PEM file, to serve /metrics and /health over TLS")
                 ->needs(key));
}

std::string AddDefaultMetricsPort(const std::string& address, const std::string& base_address,
                                  int port_offset) {
  const bool has_port = address.find(':') != std::string::npos && !address.ends_with(']');
  int base_port = 0;
  if (has_port || !absl::SimpleAtoi(base_address.substr(base_address.rfind(':') + 1), &base_port))
    return address;
  return fmt::format("{}:{}", address.empty() ? "127.0.0.1" : address, int64_t{base_port} + port_offset);
}

void AddDiskSamples(const std::string& directory, std::vector<Sample>& samples) {
  std::error_code error;
  std::filesystem::space_info space{};
  io::RunBlocking([&] { space = std::filesystem::space(directory, error); });
  if (error) return;
  samples.push_back({"tusker_disk_capacity_bytes", static_cast<double>(space.capacity)});
  samples.push_back({"tusker_disk_available_bytes", static_cast<double>(space.available)});
}

absl::StatusOr<std::unique_ptr<io::Listener>> ServeMetrics(const io::Environment& environment,
                                                           const MetricsOptions& options,
                                                           std::function<std::vector<Sample>()> collect) {
  if (options.address.empty()) return nullptr;
  TUSKER_ASSIGN_OR_RETURN(CertificateSource get_certificate, LoadCertificate(options));
  return ServeHttp(
      environment, options.address,
      [collect = std::move(collect),
       check_health = options.check_health](const HttpRequest& request) -> HttpResponse {
        const std::string path = request.target.substr(0, request.target.find('?'));
        if (path == "/health") {
          const absl::Status status = check_health ? check_health() : absl::OkStatus();
          return {status.ok() ? 200 : 503, status.ok() ? "ok\n" : GetStatusMessage(status) + "\n",
                  "text/plain"};
        }
        if (path == "/metrics") {
          std::vector<Sample> samples = collect();
          for (const auto& [certificate_path, time] : io::ListCertificateExpiries())
            samples.push_back({"tusker_certificate_expiry_timestamp_seconds",
                               static_cast<double>(time),
                               {{"path", certificate_path}}});
          return {200, FormatSamples(samples), "text/plain; version=0.0.4"};
        }
        return {404, "the paths are /health and /metrics\n", "text/plain"};
      },
      std::move(get_certificate));
}

}  // namespace tusker::service
