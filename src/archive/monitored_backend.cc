#include "archive/monitored_backend.h"

#include "io/fiber.h"

namespace tusker::archive {

template <typename Read>
std::invoke_result_t<Read> MonitoredBackend::CallWithRetries(Read read) {
  for (std::optional<int64_t> deadline_ns; !is_cancelled_; io::SleepFor(kSecond)) {
    auto result = read();
    if (result.ok()) ++completed_read_count_;
    // The timeout starts at the first failure, because a slow transfer may have made progress until then.
    if (!deadline_ns.has_value()) deadline_ns = io::GetMonotonicNs() + outage_timeout_ns_;
    if (!absl::IsUnavailable(result.status()) || io::GetMonotonicNs() >= *deadline_ns) return result;
  }
  return absl::CancelledError("the read of the archive was cancelled");
}

absl::StatusOr<std::optional<std::string>> MonitoredBackend::FindBytes(const std::string& key) {
  return CallWithRetries([&] { return backend_->FindBytes(key); });
}

absl::StatusOr<bool> MonitoredBackend::HasKey(const std::string& key) {
  return CallWithRetries([&] { return backend_->HasKey(key); });
}

absl::StatusOr<ListingPage> MonitoredBackend::ListPage(const ListingRequest& request) {
  return CallWithRetries([&] { return backend_->ListPage(request); });
}

}  // namespace tusker::archive
