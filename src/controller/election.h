#pragma once

#include <functional>
#include <map>
#include <string>

#include "controller/etcd_client.h"

namespace tusker::controller {

// Makes one controller the leader: the one whose lease holds the leader key. Safety does not depend on time,
// because every write is conditional on that key's revision. So a standby need not wait for the lease, which
// etcd extends after each of its own elections: it keeps writing a ping key, which the leader deletes, and it
// revokes the lease of a leader that has stopped doing so. See journal/partial-failures.md.
class Election {
 public:
  struct Handlers {
    std::function<absl::Status()> load_state;  // Runs after the key is won, and before the term begins.
    std::function<void()> on_change;           // The term has begun or ended.
    // A leader that is cut off from the nodes yields to a standby that is not, since it could fail nothing
    // over.
    std::function<bool()> is_cut_off;
    std::function<bool()> reaches_nodes;
  };

  // An etcd member that hangs must not look like a leader that does.
  static constexpr EtcdClient::RetryPolicy kRetryPolicy{200 * kMillisecond, 4 * kSecond};

  Election(const EtcdClient& etcd, std::string controller_name)
      : etcd_(etcd.WithPolicy(kRetryPolicy)), controller_name_(std::move(controller_name)) {}

  [[noreturn]] void Run(Handlers handlers);

  // Differs for each period of leadership, and is zero outside them.
  int64_t GetTerm() const { return term_; }
  // Holds only during the current term.
  EtcdClient::Guard GetGuard() const;
  // Why this controller does not lead, with code kUnavailable.
  absl::Status GetStandbyReason() const;
  // Succeeds only if etcd says, after this call began, that this controller leads.
  absl::Status ConfirmLeadership();
  // The same, but only if it is long enough since the last confirmation for a successor to lead, as after a
  // pause.
  absl::Status ConfirmLeadershipIfStale();
  // Fails while a controller of 0.2.0 or earlier stands by. If it led again, it might discard or misapply
  // `feature`. Parks.
  absl::Status CheckStandbysAreUpgraded(std::string_view feature);
  void StepDown(const absl::Status& reason);

 private:
  struct Keys {
    EtcdClient::Entry leader;  // The revision is zero if the key does not exist.
    EtcdClient::Entry ping;
  };

  absl::StatusOr<Keys> ReadKeys();
  // Answers the ping and renews the lease. Fails unless the leader key still has `revision`.
  absl::Status KeepClaim(int64_t revision);
  absl::Status TryToLead();
  // Called for each poll of a standby.
  bool IsLeaderSilent(const Keys& keys);

  EtcdClient etcd_;
  const std::string controller_name_;
  Handlers handlers_;
  int64_t term_ = 0;
  int64_t lease_id_ = 0;
  int64_t renewal_time_ns_ = 0;
  int64_t confirmation_time_ns_ = 0;  // The start of the last KeepClaim that has found the claim.
  int64_t next_claim_time_ns_ = 0;
  absl::Status last_status_ = absl::UnavailableError("etcd has not answered yet");

  int64_t term_start_ns_ = 0;
  std::map<std::string, int64_t> old_standby_ping_times_ns_;  // By name.

  // What a standby has observed.
  Keys observed_;
  int64_t ping_time_ns_ = 0;    // When it first saw the current ping.
  int64_t answer_time_ns_ = 0;  // The leader was alive at or after this time.
  int unanswered_poll_count_ = 0;
  uint64_t ping_turn_count_ = 0;
};

// The error of an operation that another controller, or this one later, can perform.
absl::Status MakeNotLeaderError();

}  // namespace tusker::controller
