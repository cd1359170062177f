// Any client can make the gateway ask a compute for a role's verifier. Once too many such queries of a
// database have failed, its logins share one query for the verifiers of all roles. That bounds the compute's
// work and refuses nobody. A login uses only a query that began after it, so a replaced password never works.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "common/units.h"
#include "pgwire/link.h"

namespace tusker::gateway {

// Exists while logins of its database wait for it.
class SharedVerifiers {
 public:
  // The time until a login that has waited for `waited_ns` looks again. It grows, since a compute may hang.
  static int64_t GetPollDelayNs(int64_t waited_ns) {
    return std::clamp(waited_ns / 4, 2 * kMillisecond, 50 * kMillisecond);
  }

  void StoreReply(int64_t query_ns, const pgwire::RoleVerifiers& verifiers) {
    if (query_ns < answered_query_ns_) return;
    answered_query_ns_ = query_ns;
    verifiers_ = {verifiers.begin(), verifiers.end()};
  }
  bool HasReplyAfter(int64_t arrival_ns) const { return answered_query_ns_ > arrival_ns; }
  // Empty for a role without a valid password.
  std::string_view FindVerifier(const std::string& role_name) const {
    const auto entry = verifiers_.find(role_name);
    return entry != verifiers_.end() ? std::string_view(entry->second) : "";
  }

 private:
  int64_t answered_query_ns_ = INT64_MIN;
  absl::flat_hash_map<std::string, std::string> verifiers_;
};

}  // namespace tusker::gateway
