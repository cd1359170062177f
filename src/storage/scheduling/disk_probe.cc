#include "storage/scheduling/disk_probe.h"

namespace tusker::storage {
namespace {

// Of peer_timeout_ns. A probe syncs a directory, which delays the journal's writes.
constexpr int64_t kProbeIntervalFactor = 5;

}  // namespace

void DiskProbe::StartIfDue(std::function<void(const absl::Status&)> on_failure) {
  const int64_t now_ns = fibers_.GetNowNs();
  if (start_time_ns_.has_value() || slow_times_ns_.empty() ||
      now_ns < std::max(next_time_ns_, *slow_times_ns_.begin()))
    return;
  start_time_ns_ = now_ns;
  fibers_.Start([this, on_failure = std::move(on_failure)] {
    const absl::Status status = io::ReplaceFile(disk_, options_.data_directory + "/probe", options_.name);
    start_time_ns_.reset();
    next_time_ns_ = fibers_.GetNowNs() + kProbeIntervalFactor * options_.peer_timeout_ns;
    if (!status.ok() && !absl::IsResourceExhausted(status)) on_failure(status);
  });
}

}  // namespace tusker::storage
