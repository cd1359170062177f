#pragma once

#include <atomic>

#include "archive/backend.h"
#include "common/units.h"

namespace tusker::archive {

// For how long a restore waits for an archive that is unavailable.
inline constexpr int64_t kRestoreOutageTimeoutNs = 60 * kSecond;

// The reads of one long operation. Each read, or page of a listing, is repeated for `outage_timeout_ns` while
// it fails with kUnavailable, so that the operation's timeout does not depend on its size.
class MonitoredBackend final : public Backend {
 public:
  MonitoredBackend(std::shared_ptr<Backend> backend, int64_t outage_timeout_ns)
      : backend_(std::move(backend)), outage_timeout_ns_(outage_timeout_ns) {}

  // Reads in progress end after their current attempt, and later ones fail with kCancelled.
  void Cancel() { is_cancelled_ = true; }
  uint64_t GetCompletedReadCount() const { return completed_read_count_; }

  absl::Status CreateCatalog() override { return backend_->CreateCatalog(); }
  absl::Status WriteBytes(const std::string& key, std::string_view bytes) override {
    return backend_->WriteBytes(key, bytes);
  }
  absl::StatusOr<std::optional<std::string>> FindBytes(const std::string& key) override;
  absl::StatusOr<bool> HasKey(const std::string& key) override;
  absl::StatusOr<ListingPage> ListPage(const ListingRequest& request) override;
  absl::Status RemoveKey(const std::string& key) override { return backend_->RemoveKey(key); }
  absl::Status RemovePrefix(const std::string& prefix) override { return backend_->RemovePrefix(prefix); }

 private:
  template <typename Read>
  std::invoke_result_t<Read> CallWithRetries(Read read);

  const std::shared_ptr<Backend> backend_;
  const int64_t outage_timeout_ns_;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<uint64_t> completed_read_count_ = 0;
};

}  // namespace tusker::archive
