#pragma once

#include <set>

#include "control/state_marker.h"
#include "controller/node_registry.h"
#include "controller/token_store.h"
#include "controller/usage_ledger.h"

namespace tusker::controller {

// Notices that etcd was restored from a snapshot or has started empty. The storage nodes have the databases'
// records, but only etcd has the tokens and the usage. So the leader raises a version in etcd after each of
// their changes, and copies it to the agents with the list of valid tokens. An agent's version that etcd has
// never had shows a rollback: the tokens that the agent's list lacks are revoked again, and the period is
// recorded as one whose usage may be incomplete. Each function parks.
class RollbackDetector {
 public:
  struct Period {
    int64_t start_time_us = 0;
    int64_t end_time_us = 0;
    TUSKER_FIELDS(start_time_us, end_time_us)
  };

  RollbackDetector(io::Clock& clock, EtcdClient& etcd, StateStore& store, NodeRegistry& nodes,
                   TokenStore& tokens, const UsageLedger& usage)
      : clock_(clock), etcd_(etcd), store_(store), nodes_(nodes), tokens_(tokens), usage_(usage) {}

  // Succeeds once this leader has asked every agent that etcd knows or that has registered, and has acted on
  // the answers.
  absl::Status WaitForFirstComparison();
  // Called periodically.
  void SynchronizeIfNeeded();
  // After a revocation. Succeeds if an agent has stored the tokens, or if no agent is able to.
  absl::Status SaveTokens();
  // Those from which etcd has lost changes, oldest first.
  absl::StatusOr<std::vector<Period>> ListLostPeriods();

 private:
  struct Record {
    int64_t version_us = 0;
    // From the last version of one term to the first of the next. No version in between was stored here.
    std::vector<Period> term_gaps;
    std::vector<Period> lost_periods;
    // Of the tokens that were lost without being revoked. A restore of a later snapshot may bring them back.
    std::vector<uint64_t> lost_token_digests;
    TUSKER_FIELDS(version_us, term_gaps, lost_periods, lost_token_digests)
  };

  // These require mutex_.
  absl::Status CompareMarkers();
  absl::Status HandleMarker(const control::StateMarker& marker);
  absl::Status StoreRecord(Record record);
  // Returns the number of agents that have stored the new marker.
  absl::StatusOr<int> PublishMarker();
  std::vector<std::string> ListAgentNames() const;
  bool HasUnaskedAgent() const;

  io::Clock& clock_;
  EtcdClient& etcd_;
  StateStore& store_;
  NodeRegistry& nodes_;
  TokenStore& tokens_;
  const UsageLedger& usage_;
  io::FiberMutex mutex_;
  int64_t compared_term_ = 0;
  int64_t term_ = 0;  // Of the members below.
  Record record_;
  int64_t revision_ = 0;
  bool has_raised_version_ = false;
  bool needs_publication_ = false;
  uint64_t published_change_count_ = 0;  // Of the ledger.
  // No other agent gets a marker, which would replace its evidence.
  std::set<std::string> compared_names_;
  std::set<std::string> asked_names_;  // Also those that were up, and did not answer.
};

}  // namespace tusker::controller
