#include "controller/election.h"

#include "common/log.h"
#include "common/status.h"
#include "io/fiber.h"

namespace tusker::controller {
namespace {

constexpr char kKeyPrefix[] = "/tusker/lead";
constexpr char kLeaderKey[] = "/tusker/leader";
constexpr char kPingKey[] = "/tusker/lead-ping";
// Follows the name in a ping. Releases up to 0.2.0 send only their name.
constexpr std::string_view kReleaseTag = " (protocol 5)";
// Each standby leaves every such turn to the others, so that the leader soon sees the pings of an older one.
constexpr uint64_t kSkippedPingInterval = 4;
constexpr int64_t kStandbyDiscoveryNs = 2 * kSecond;
constexpr int64_t kOldStandbyTimeoutNs = 10 * kSecond;
// Ends the ping of a standby that reaches the nodes.
constexpr std::string_view kConnectedSuffix = " reaches the nodes";
// For how long a leader that has yielded leaves the key to the others.
constexpr int64_t kYieldDurationNs = 2 * kSecond;
constexpr int kLeaseTtlSeconds = 3;
constexpr int64_t kRenewIntervalNs = 500 * kMillisecond;
constexpr int64_t kLeaderPollIntervalNs = 200 * kMillisecond;
constexpr int64_t kStandbyPollIntervalNs = 100 * kMillisecond;
// Short enough that a new leader is ready when the heartbeat timeout ends for hosts that failed with the old.
constexpr int64_t kLeaderTimeoutNs = 1750 * kMillisecond;
// Polls succeed only while etcd serves, so this gives the leader time to answer after an election in etcd.
constexpr int kMinUnansweredPollCount = 5;

}  // namespace

absl::Status MakeNotLeaderError() { return absl::UnavailableError("this controller has stopped leading"); }

void Election::Run(Handlers handlers) {
  handlers_ = std::move(handlers);
  while (true) {
    const absl::Status status = term_ != 0 ? KeepClaim(term_) : TryToLead();
    if (!status.ok()) StepDown(status);
    if (!status.ok() && status.code() != last_status_.code()) LogInfo("{}", GetStatusMessage(status));
    last_status_ = status;
    io::SleepFor(status.ok() ? kLeaderPollIntervalNs : kStandbyPollIntervalNs);
  }
}

EtcdClient::Guard Election::GetGuard() const { return {kLeaderKey, term_}; }

absl::Status Election::GetStandbyReason() const {
  if (last_status_.ok()) return MakeNotLeaderError();
  return absl::UnavailableError(
      fmt::format("{} does not lead: {}", controller_name_, GetStatusMessage(last_status_)));
}

absl::StatusOr<Election::Keys> Election::ReadKeys() {
  TUSKER_ASSIGN_OR_RETURN(const auto entries, etcd_.ReadPrefix(kKeyPrefix));
  Keys keys;
  for (const EtcdClient::Entry& entry : entries) (entry.key == kLeaderKey ? keys.leader : keys.ping) = entry;
  if (const size_t tag_offset = keys.ping.value.find(kReleaseTag); tag_offset != std::string::npos) {
    old_standby_ping_times_ns_.erase(keys.ping.value.substr(0, tag_offset));
  } else if (keys.ping.revision != 0 && keys.ping.value != controller_name_) {
    old_standby_ping_times_ns_[keys.ping.value] = io::GetMonotonicNs();
  }
  return keys;
}

absl::Status Election::KeepClaim(int64_t revision) {
  const int64_t start_ns = io::GetMonotonicNs();
  TUSKER_ASSIGN_OR_RETURN(const Keys keys, ReadKeys());
  if (keys.leader.revision != revision) return absl::AbortedError("the lease has expired or was revoked");
  if (keys.ping.value.ends_with(kConnectedSuffix) && handlers_.is_cut_off()) {
    next_claim_time_ns_ = io::GetMonotonicNs() + kYieldDurationNs;
    return absl::AbortedError("this controller reaches too few nodes, and " + keys.ping.value);
  }
  if (keys.ping.revision != 0) TUSKER_RETURN_IF_ERROR(etcd_.DeleteRange(kPingKey, ""));
  confirmation_time_ns_ = start_ns;
  if (io::GetMonotonicNs() - renewal_time_ns_ < kRenewIntervalNs) return absl::OkStatus();
  renewal_time_ns_ = io::GetMonotonicNs();
  return etcd_.RenewLease(lease_id_);
}

bool Election::IsLeaderSilent(const Keys& keys) {
  const int64_t now_ns = io::GetMonotonicNs();
  const Keys previous = std::exchange(observed_, keys);
  const bool is_new_leader = keys.leader.revision != previous.leader.revision;
  if (is_new_leader) {
    // A claim under this controller's name at its start is most likely that of its previous process.
    const bool is_predecessor = previous.leader.revision == 0 && keys.leader.value == controller_name_;
    answer_time_ns_ = is_predecessor ? now_ns - kLeaderTimeoutNs : now_ns;
  } else if (previous.ping.revision != 0 && keys.ping.revision != previous.ping.revision) {
    answer_time_ns_ = ping_time_ns_;
  }
  if (is_new_leader || keys.ping.revision != previous.ping.revision) {
    ping_time_ns_ = now_ns;
    unanswered_poll_count_ = 0;
  }
  return keys.ping.revision != 0 && ++unanswered_poll_count_ > kMinUnansweredPollCount &&
         now_ns - answer_time_ns_ >= kLeaderTimeoutNs;
}

absl::Status Election::TryToLead() {
  TUSKER_ASSIGN_OR_RETURN(const Keys keys, ReadKeys());
  if (keys.leader.revision != 0) {
    if (keys.leader.lease_id != lease_id_ && !IsLeaderSilent(keys)) {
      // Without a ping, as when etcd is full, the lease still expires.
      if (keys.ping.revision == 0 && ++ping_turn_count_ % kSkippedPingInterval != 0) {
        const std::string ping = controller_name_ + std::string(kReleaseTag) +
                                 std::string(handlers_.reaches_nodes() ? kConnectedSuffix : "");
        etcd_.ApplyIfUnchanged({{kPingKey, 0}}, {{kPingKey, ping}}).IgnoreError();
      }
      const bool has_same_name = keys.leader.value == controller_name_;
      return absl::FailedPreconditionError(fmt::format(
          "standing by for {}{}", has_same_name ? "another process named " : "", keys.leader.value));
    }
    TUSKER_RETURN_IF_ERROR(etcd_.RevokeLease(keys.leader.lease_id));
  }
  if (io::GetMonotonicNs() < next_claim_time_ns_)
    return absl::FailedPreconditionError("standing by for a controller that reaches the nodes");
  renewal_time_ns_ = io::GetMonotonicNs();
  TUSKER_ASSIGN_OR_RETURN(lease_id_, etcd_.GrantLease(kLeaseTtlSeconds));
  TUSKER_ASSIGN_OR_RETURN(
      const int64_t revision,
      etcd_.ApplyIfUnchanged({{kLeaderKey, 0}}, {{kLeaderKey, controller_name_, lease_id_}}));
  // Loading a large fleet can take longer than a standby waits for an answer.
  absl::Status status;
  io::Event loaded;
  io::EventLoop::GetCurrent()->SpawnFiber([&] {
    status = handlers_.load_state();
    loaded.Set();
  });
  absl::Status claim_status;
  while (!loaded.WaitUntil(io::GetMonotonicNs() + kLeaderPollIntervalNs)) claim_status = KeepClaim(revision);
  if (!status.ok()) {
    LogError("cannot load the fleet's state: {}", GetStatusMessage(status));
    last_status_ = status;
    // The lease expires meanwhile, so that a controller that can read the records gets to lead.
    io::SleepFor(kSecond * 2 * kLeaseTtlSeconds);
    return status;
  }
  TUSKER_RETURN_IF_ERROR(claim_status);
  term_ = revision;
  term_start_ns_ = io::GetMonotonicNs();
  handlers_.on_change();
  return absl::OkStatus();
}

void Election::StepDown(const absl::Status& reason) {
  if (std::exchange(term_, 0) == 0) return;
  LogWarning("no longer leading: {}", GetStatusMessage(reason));
  handlers_.on_change();
}

absl::Status Election::CheckStandbysAreUpgraded(std::string_view feature) {
  io::SleepFor(std::max<int64_t>(term_start_ns_ + kStandbyDiscoveryNs - io::GetMonotonicNs(), 0));
  TUSKER_RETURN_IF_ERROR(ConfirmLeadership());
  for (const auto& [name, ping_time_ns] : old_standby_ping_times_ns_) {
    if (io::GetMonotonicNs() - ping_time_ns > kOldStandbyTimeoutNs) continue;
    return absl::FailedPreconditionError(fmt::format(
        "{} is refused until the upgrade of controller {}, which runs an earlier release and may lead again",
        feature, name));
  }
  return absl::OkStatus();
}

absl::Status Election::ConfirmLeadershipIfStale() {
  if (io::GetMonotonicNs() - confirmation_time_ns_ < kLeaderTimeoutNs / 2) return absl::OkStatus();
  return ConfirmLeadership().ok() ? absl::OkStatus() : MakeNotLeaderError();
}

absl::Status Election::ConfirmLeadership() {
  const int64_t term = term_;
  TUSKER_ASSIGN_OR_RETURN(const Keys keys, ReadKeys());
  return term != 0 && keys.leader.revision == term && term_ == term ? absl::OkStatus() : MakeNotLeaderError();
}

}  // namespace tusker::controller
