#include "archive/s3/s3_client.h"

#include <fmt/core.h>

#include "common/units.h"
#include "io/fiber.h"

namespace tusker::archive {
namespace {

constexpr int64_t kRetryTimeoutNs = 45 * kSecond;  // No attempt starts later.
constexpr int kMaxAttemptCount = 8;
constexpr int64_t kFirstRetryDelayNs = 10 * kMillisecond;  // It doubles, and jitter adds up to as much again.
constexpr int64_t kMaxCredentialsAgeNs = kSecond;
constexpr size_t kMaxErrorMessageBytes = 300;
constexpr char kClockSkewErrorCode[] = "RequestTimeTooSkewed";

struct Counters {
  std::atomic<uint64_t> request_count;
  std::atomic<uint64_t> retry_count;
  std::atomic<uint64_t> failure_count;
  std::atomic<uint64_t> sent_bytes;
  std::atomic<uint64_t> received_bytes;
} counters;

storage::S3Options ApplyDefaults(storage::S3Options options) {
  if (options.region.empty())
    options.region =
        GetEnvironmentVariable("AWS_REGION", GetEnvironmentVariable("AWS_DEFAULT_REGION", "us-east-1"));
  if (options.endpoint.empty()) {
    options.endpoint = fmt::format("https://s3.{}.amazonaws.com{}", options.region,
                                   options.region.starts_with("cn-") ? ".cn" : "");
  }
  if (options.authority_path.empty()) options.authority_path = GetEnvironmentVariable("AWS_CA_BUNDLE");
  return options;
}

absl::StatusCode ClassifyError(int http_status, const std::string& error_code) {
  if (error_code == "NoSuchKey" || error_code == "NoSuchUpload") return absl::StatusCode::kNotFound;
  if (http_status == 507) return absl::StatusCode::kResourceExhausted;
  // The reply to HEAD has no error code.
  if (http_status == 403 && (error_code == "AccessDenied" || error_code.empty()))
    return absl::StatusCode::kPermissionDenied;
  // An upload can fail after the status 200 has been sent. Expired credentials are about to be rotated.
  const bool is_transient = http_status < 300 || http_status == 408 || http_status == 409 ||
                            http_status == 429 || http_status >= 500 || error_code == "RequestTimeout" ||
                            error_code == "IncompleteBody" || error_code == "XAmzContentSHA256Mismatch" ||
                            error_code == "BadDigest" || error_code == "ExpiredToken" ||
                            error_code == kClockSkewErrorCode;
  return is_transient ? absl::StatusCode::kUnavailable : absl::StatusCode::kFailedPrecondition;
}

absl::StatusOr<S3Reply> ParseReply(const S3Request& request, CurlClient::Response response) {
  const bool is_success = response.status / 100 == 2;
  if (is_success && request.reply_element.empty() && request.method == "GET")
    return S3Reply{std::move(response)};
  XmlReply xml = XmlReply::Parse(response.body).value_or(XmlReply());
  if (is_success &&
      (request.reply_element.empty() ? xml.root_name != "Error" : xml.root_name == request.reply_element))
    return S3Reply{std::move(response), std::move(xml)};
  // The reply to HEAD has no body.
  if (request.method == "HEAD" && response.status == 404) return absl::NotFoundError("HTTP 404");
  std::string description = xml.root_name == "Error" ? xml.GetText("Code") + ": " + xml.GetText("Message")
                                                     : "without a valid S3 reply";
  if (const std::string region = xml.GetText("Region"); !region.empty())
    description += " The bucket's region is " + region + ".";
  if (response.status / 100 == 3) description += " Check --archive-region and --archive-endpoint.";
  return absl::Status(ClassifyError(response.status, xml.GetText("Code")),
                      fmt::format("HTTP {} {:.{}}", response.status, description, kMaxErrorMessageBytes));
}

}  // namespace

S3Client::S3Client(storage::S3Options options) : options_(ApplyDefaults(std::move(options))) {}

absl::StatusOr<S3Reply> S3Client::SendRequest(const S3Request& request) {
  absl::StatusOr<S3Reply> reply;
  io::RunOnFiber(thread_.GetLoop(), [&] { reply = SendWithRetries(request); });
  if (reply.ok()) return reply;
  if (!absl::IsNotFound(reply.status())) ++counters.failure_count;
  return absl::Status(reply.status().code(), fmt::format("S3 {} {}: {}", request.method, request.path,
                                                         GetStatusMessage(reply.status())));
}

absl::StatusOr<S3Credentials> S3Client::GetCredentials(int64_t max_age_ns) {
  const std::lock_guard lock(credentials_mutex_);
  if (credentials_.has_value() && io::GetMonotonicNs() - credentials_time_ns_ < max_age_ns)
    return *credentials_;
  absl::StatusOr<S3Credentials> loaded = LoadCredentials(options_.credentials_path);
  credentials_time_ns_ = io::GetMonotonicNs();
  if (loaded.ok()) credentials_ = *loaded;
  // The file is invalid for a moment if it is rewritten in place.
  return credentials_.has_value() && max_age_ns > 0 ? *credentials_ : loaded;
}

absl::StatusOr<S3Reply> S3Client::SendWithRetries(const S3Request& request) {
  const io::Environment environment = io::MakeSystemEnvironment(thread_.GetLoop());
  const int64_t deadline_ns = io::GetMonotonicNs() + kRetryTimeoutNs;
  for (int attempt_count = 1;; ++attempt_count, ++counters.retry_count) {
    TUSKER_ASSIGN_OR_RETURN(const S3Credentials credentials, GetCredentials(kMaxCredentialsAgeNs));
    ++counters.request_count;
    counters.sent_bytes += request.body.size();
    auto response =
        http_client_.SendRequest(SignRequest(request, http_client_.GetHost(), options_.region, credentials,
                                             environment.GetClock().GetWallTimeUs() + clock_correction_us_));
    if (response.ok()) counters.received_bytes += response->body.size();
    if (response.ok() && response->status == 403 && response->date_us.has_value() &&
        response->body.find(kClockSkewErrorCode) != std::string::npos)
      clock_correction_us_ = *response->date_us - environment.GetClock().GetWallTimeUs();
    absl::StatusOr<S3Reply> reply =
        response.ok() ? ParseReply(request, *std::move(response)) : response.status();
    if (attempt_count == kMaxAttemptCount || io::GetMonotonicNs() > deadline_ns) return reply;
    if (absl::IsFailedPrecondition(reply.status()) || absl::IsPermissionDenied(reply.status())) {
      TUSKER_ASSIGN_OR_RETURN(const S3Credentials current_credentials, GetCredentials(0));
      if (current_credentials != credentials) continue;
    }
    if (!absl::IsUnavailable(reply.status())) return reply;
    const int64_t delay_ns = kFirstRetryDelayNs << (attempt_count - 1);
    io::SleepFor(delay_ns + static_cast<int64_t>(environment.random.GenerateUint64() % delay_ns));
  }
}

void AddS3Samples(std::vector<service::Sample>& samples) {
  samples.insert(samples.end(),
                 {{"tusker_s3_requests_total", static_cast<double>(counters.request_count)},
                  {"tusker_s3_retries_total", static_cast<double>(counters.retry_count)},
                  {"tusker_s3_failures_total", static_cast<double>(counters.failure_count)},
                  {"tusker_s3_sent_bytes_total", static_cast<double>(counters.sent_bytes)},
                  {"tusker_s3_received_bytes_total", static_cast<double>(counters.received_bytes)}});
}

}  // namespace tusker::archive
