// The configured members of etcd, and whether they share one history. etcd cannot tell that by itself for a
// member that was wiped or restored apart from the others: it then forms a cluster of its own, or rejoins
// with other data.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "io/sync.h"
#include "service/http.h"

namespace tusker::controller {

class EtcdMembers {
 public:
  enum class State : uint8_t { kUp, kDown, kDiverged };
  struct Member {
    service::HttpClient client;
    State state = State::kUp;      // At the last comparison.
    bool is_excluded = false;      // It diverged, and has not agreed with a majority since.
    bool has_read_failed = false;  // The last one of a comparison that has ended.
  };

  EtcdMembers(const io::Environment& environment, const std::vector<std::string>& urls,
              const io::TlsClient& tls);

  std::vector<Member>& GetAll() { return members_; }
  // Fails with kUnavailable unless the member continues the history that earlier replies have shown. Parks.
  absl::StatusOr<service::HttpResponse> Send(size_t index, const service::HttpRequest& request,
                                             int64_t timeout_ns);
  // With several members, Send uses none before the first comparison.
  [[noreturn]] void ComparePeriodically();

 private:
  struct Version {
    std::string cluster_id;
    int64_t revision = 0;
  };
  using Versions = std::vector<std::optional<Version>>;  // By member. Absent for one that did not answer.

  static Version ParseVersion(std::string_view body);
  Versions ReadVersions();
  // True if the member's own cluster has no other member.
  bool IsAlone(size_t index);
  void CompareMembers();

  std::vector<Member> members_;
  std::optional<Version> accepted_;  // With the highest revision of any accepted reply.
  bool is_split_ = false;            // At the start, the members disagree and have no majority.
  io::Event compared_;
};

}  // namespace tusker::controller
