// The few etcd calls that the controller needs, over etcd's JSON gateway. Each parks the calling fiber.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "service/http.h"

namespace tusker::controller {

class EtcdClient {
 public:
  struct Entry {
    std::string key;
    std::string value;
    int64_t revision = 0;  // Of the last change.
  };
  struct Change {
    std::string key;
    std::optional<std::string> value;  // Nothing deletes the key.
    int64_t lease_id = 0;
  };

  EtcdClient(const io::Environment& environment, const std::vector<std::string>& urls,
             const io::TlsClient& tls);

  // Linearizable.
  absl::StatusOr<std::vector<Entry>> ReadPrefix(const std::string& prefix);
  // Applies the changes atomically if `guard_key` was last changed at `guard_revision` (0: it does not
  // exist), and returns the new revision. Fails with kAborted otherwise. After any other error the outcome is
  // unknown.
  absl::StatusOr<int64_t> ApplyIfUnchanged(const std::string& guard_key, int64_t guard_revision,
                                           const std::vector<Change>& changes);
  absl::StatusOr<int64_t> GrantLease(int ttl_seconds);
  // Fails with kAborted if the lease has expired.
  absl::Status RenewLease(int64_t lease_id);

 private:
  // Tries the next member after a failure.
  absl::StatusOr<std::string> Post(const std::string& path, const std::string& body);

  std::vector<service::HttpClient> members_;
  size_t member_index_ = 0;
};

}  // namespace tusker::controller
