#pragma once

#include <map>
#include <set>

#include "controller/node_registry.h"
#include "controller/token_store.h"
#include "controller/usage_ledger.h"
#include "storage_protocol/state_marker.h"

namespace tusker::controller {

// Notices that etcd was restored from a snapshot or has started empty. The storage nodes have the databases'
// records, but only etcd has the tokens and the usage. So the leader raises a version in etcd after each of
// their changes, and copies it with the list of valid tokens to the agents and, if the tokens have changed,
// to the storage nodes. A node's version that etcd has never had shows a rollback: the tokens that the node's
// list lacks are revoked again, and the period is recorded as one whose usage may be incomplete.
//
// A revocation reaches more than half of the storage nodes, and a leader hears from half of them before it
// accepts a token. A snapshot may list other nodes, so a marker names the current ones, and more than half of
// the previous ones have that marker before a revocation counts on the new ones. Each function parks.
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

  // Succeeds once this leader has asked every node that is up, half of the storage nodes have answered, and
  // it has acted on the answers.
  absl::Status WaitForFirstComparison();
  // After that. Fails for a token from before a rollback while the nodes that may know of its revocation have
  // not answered. Does not park.
  absl::Status CheckTokenIsConfirmed(const TokenRecord& token) const;
  // After a storage node was added, so that revocations do not depend on the earlier nodes. A later round
  // completes what this cannot.
  void PublishStorageNodes();
  // Called periodically.
  void SynchronizeIfNeeded();
  // After a revocation. Succeeds if it will survive a restore of etcd.
  absl::Status SaveTokens();
  // After another change that must not be made twice. The next round raises the version on all nodes. Does
  // not park.
  void RequestPublication() { is_publication_requested_ = true; }
  // Whether etcd may have lost changes from after `time_us`. True if no node can tell.
  absl::StatusOr<bool> MayHaveLostChangesSince(int64_t time_us);
  // A version that this leader has stored. It places a new token after every rollback, whatever the clocks
  // show.
  absl::StatusOr<int64_t> GetVersionOfTerm();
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
    // The last StateMarker::storage_node_names that most of the previous ones have stored.
    std::vector<std::string> storage_node_names;
    // Until half of `awaited_names`, which are those of the newest lost marker, have shown a marker from
    // before the rollback, the tokens up to `suspended_version_us` may have been revoked.
    std::vector<std::string> awaited_names;
    std::vector<std::string> heard_names;
    int64_t suspended_version_us = 0;
    TUSKER_FIELDS(version_us, term_gaps, lost_periods, lost_token_digests, storage_node_names, awaited_names,
                  heard_names, suspended_version_us)
  };

  struct StorageNodeCounts {
    int total_count = 0;
    int answered_count = 0;     // Without those whose lack of a marker may hide a revocation.
    int current_count = 0;      // With a marker that has the last change of the tokens.
    int old_release_count = 0;  // Of the answered ones. These cannot keep a marker.

    bool HasReadQuorum() const { return 2 * answered_count >= total_count; }
  };

  // These require mutex_.
  absl::Status CompareMarkers();
  absl::Status HandleMarker(const storage::StateMarker& marker);
  absl::Status UpdateSuspension();
  absl::Status CommitStorageNodes();
  absl::Status StoreRecord(Record record);
  absl::Status RaiseVersion();
  absl::Status PublishMarker();
  absl::StatusOr<storage::StateMarker> ExchangeMarker(const std::string& name,
                                                      const storage::ExchangeStateMarker& request);
  // The agents that can keep a marker, and all storage nodes.
  std::vector<std::string> ListNodeNames() const;
  std::vector<std::string> ListStorageNodeNames() const;
  bool IsStorageNode(const std::string& name) const;
  bool HasCurrentMarker(const std::string& name) const;
  bool HasUnaskedNode() const;
  StorageNodeCounts CountStorageNodes() const;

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
  bool has_published_marker_ = false;
  bool needs_publication_ = false;
  bool is_publication_requested_ = false;
  uint64_t published_change_count_ = 0;  // Of the ledger.
  // A storage node needs a marker of at least this version.
  int64_t token_version_us_ = 0;
  std::vector<uint64_t> published_digests_;
  std::vector<std::string> published_node_names_;
  // Of the marker of each node that has answered.
  std::map<std::string, int64_t> marker_versions_us_;
  std::set<std::string> old_release_names_;
  // No other node gets a marker, which would replace its evidence.
  std::set<std::string> compared_names_;
  std::map<std::string, uint64_t> compared_boot_ids_;  // Of the storage nodes among them.
  std::set<std::string> asked_names_;                  // Also those that were up, and did not answer.
};

}  // namespace tusker::controller
