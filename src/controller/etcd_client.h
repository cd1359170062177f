// The few etcd calls that the controller needs, over etcd's JSON gateway. Each parks the calling fiber.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/units.h"
#include "controller/etcd_members.h"

namespace tusker::controller {

class EtcdClient {
 public:
  struct Entry {
    std::string key;
    std::string value;
    int64_t revision = 0;  // Of the last change.
    int64_t lease_id = 0;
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

  struct RetryPolicy {
    // After this long without a reply, the request is also sent to the next member.
    int64_t hedge_delay_ns = 1 * kSecond;
    // When etcd's leader hangs, no member answers until an election has ended.
    int64_t timeout_ns = 10 * kSecond;
  };

  EtcdClient(const io::Environment& environment, const std::vector<std::string>& urls,
             const io::TlsClient& tls);
  // The result shares this client's connections, and its knowledge of which member answers.
  EtcdClient WithPolicy(const RetryPolicy& policy) const;

  EtcdMembers& GetMembers() const { return shared_->members; }
  // For new connections.
  void SetTls(const io::TlsClient& tls);

  // Each page of keys is linearizable. A range excludes `end_key`, and is one key if that is empty.
  absl::StatusOr<std::vector<Entry>> ReadRange(const std::string& first_key, const std::string& end_key);
  absl::StatusOr<std::vector<Entry>> ReadPrefix(const std::string& prefix);
  // Applies the changes if every guard holds, and returns the new revision. Fails with kAborted otherwise,
  // and with kResourceExhausted if etcd has no space. After any other error the outcome is unknown.
  absl::StatusOr<int64_t> ApplyIfUnchanged(const std::vector<Guard>& guards,
                                           const std::vector<Change>& changes);
  absl::Status DeleteRange(const std::string& first_key, const std::string& end_key);
  absl::StatusOr<int64_t> GrantLease(int ttl_seconds);
  // Fails with kAborted if the lease has expired.
  absl::Status RenewLease(int64_t lease_id);
  // Deletes the lease's keys. Succeeds if it has expired already.
  absl::Status RevokeLease(int64_t lease_id);

 private:
  struct Outcome {
    absl::StatusOr<std::string> body;
    int unresolved_count = 0;  // Attempts that may still take effect.
  };

  // These repeat the request on other members, so it must be idempotent. Post also reclaims space.
  Outcome Post(const std::string& path, const std::string& body);
  Outcome PostToAnyMember(const std::string& path, const std::string& body);
  // Discards etcd's history and clears its alarm, after which it accepts writes again if they fit.
  absl::Status ReclaimSpace();

  struct SharedState {
    EtcdMembers members;
    size_t preferred_index = 0;  // Of the last one that answered.
    io::FiberMutex reclaim_mutex;
    int64_t next_reclaim_ns = 0;
  };

  RetryPolicy policy_;
  std::shared_ptr<SharedState> shared_;
};

}  // namespace tusker::controller
