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
  // Holds if `key` was last changed at `revision`, or does not exist and `revision` is 0.
  struct Guard {
    std::string key;
    int64_t revision = 0;
  };
  struct Change {
    std::string key;
    std::optional<std::string> value;  // Nothing deletes the key.
    int64_t lease_id = 0;
  };

  EtcdClient(const io::Environment& environment, const std::vector<std::string>& urls,
             const io::TlsClient& tls);

  // For new connections.
  void SetTls(const io::TlsClient& tls);

  // Linearizable. A range excludes `end_key`.
  absl::StatusOr<std::vector<Entry>> ReadRange(const std::string& first_key, const std::string& end_key);
  absl::StatusOr<std::vector<Entry>> ReadPrefix(const std::string& prefix);
  // Applies the change if every guard holds, and returns the new revision. Fails with kAborted otherwise.
  // After any other error the outcome is unknown.
  absl::StatusOr<int64_t> ApplyIfUnchanged(const std::vector<Guard>& guards, const Change& change);
  absl::Status DeleteRange(const std::string& first_key, const std::string& end_key);
  absl::StatusOr<int64_t> GrantLease(int ttl_seconds);
  // Fails with kAborted if the lease has expired.
  absl::Status RenewLease(int64_t lease_id);

 private:
  // Repeats the request on the other members for a few seconds if it fails, so it must be idempotent.
  absl::StatusOr<std::string> Post(const std::string& path, const std::string& body);
  absl::StatusOr<std::string> Post(const std::string& path, const std::string& body,
                                   int64_t attempt_timeout_ns);

  std::vector<service::HttpClient> members_;
  size_t member_index_ = 0;
};

}  // namespace tusker::controller
