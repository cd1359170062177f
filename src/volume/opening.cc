#include "volume/opening.h"

#include <algorithm>
#include <map>

#include "common/fault_injection.h"
#include "common/log.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "page/redo.h"
#include "rpc/channel.h"
#include "storage_protocol/frame_codec.h"
#include "storage_protocol/quorum.h"
#include "volume/lifetime.h"

namespace tusker::volume {
namespace {

using storage::Configuration;
using storage::CopyState;
using storage::Epoch;
using storage::Member;
using storage::Trust;

// The lease wait allows for clocks whose rates differ by this fraction.
constexpr int64_t kClockRateMarginDivisor = 10;
constexpr int64_t kMaxRetryIntervals = 10;
constexpr size_t kMaxConcurrentVersionChecks = 32;

bool IsHigherLog(const CopyState& left, const CopyState& right) {
  if (IsMutationEnabled("longest_log_wins")) return left.log.end_lsn > right.log.end_lsn;
  return std::pair(left.log.GetLastEpoch(), left.log.end_lsn) >
         std::pair(right.log.GetLastEpoch(), right.log.end_lsn);
}

struct Contact {
  Member member;
  std::shared_ptr<rpc::Channel> channel;
  bool is_calling = false;
  int failure_count = 0;
  int timeout_count = 0;
  int64_t retry_time_ns = 0;
  int64_t reply_time_ns = 0;

  std::optional<CopyState> state;    // The latest reply, on the current connection.
  std::optional<CopyState> promise;  // The reply that promised the epoch.
  bool is_in_round = false;          // It had promised when the current read round began.
  std::optional<CopyState> read;     // Its reply in that round.
};
using Reply = std::optional<CopyState> Contact::*;

class Opener {
 public:
  Opener(const io::Environment& environment, const QuorumVolumeOptions& options, OpeningMode mode)
      : environment_(environment), options_(options), mode_(mode) {
    for (const Member& member : options.members) contacts_[member.name].member = member;
  }

  absl::StatusOr<Opening> Run(int64_t deadline_ns) {
    for (const int64_t start_ns = GetNowNs();;) {
      if (absl::Status status = ChooseEpoch(); !status.ok()) return status;
      if (std::optional<Opening> opening = ChooseLog()) return *std::move(opening);
      AddKnownMembers();
      StartReadRoundIfNeeded();
      for (auto& [name, contact] : contacts_) StartNextCall(contact);

      if (GetNowNs() >= deadline_ns) return absl::DeadlineExceededError(DescribeWait());
      if (GetNowNs() - start_ns > options_.stall_threshold_ns) ReportStatus();
      changed_.WaitUntil(std::min(deadline_ns, GetNowNs() + options_.monitor_interval_ns));
    }
  }

  const Epoch& GetHighestEarlierPromise() const { return highest_earlier_promise_; }

  // True if every node of the log and of its slices is known to apply images. One that has not answered
  // the opening is asked once, briefly: without it, the next opening decides.
  bool DoAllNodesSupportImages(const storage::LogSummary& log) const {
    std::map<std::string, Member> nodes;
    for (const Member& member : log.configuration.GetAllMembers())
      nodes[member.name] = ResolveAddress(options_, member);
    for (uint32_t index = 0; log.HasValidSliceMap() && index < log.slice_map->slices.size(); ++index) {
      for (const Member& holder : log.slice_map->ListHolders(index)) nodes.try_emplace(holder.name, holder);
    }
    std::vector<std::string> unknown_addresses;
    for (const auto& [name, node] : nodes) {
      const auto contact = contacts_.find(name);
      if (contact == contacts_.end() || !contact->second.state.has_value()) {
        unknown_addresses.push_back(node.address);
      } else if (contact->second.channel->GetPeerVersion() < storage::kCompressionPeerVersion) {
        return false;
      }
    }
    bool are_all_supporting = true;
    io::ForEachConcurrently(unknown_addresses.size(), kMaxConcurrentVersionChecks, [&](size_t index) {
      if (!are_all_supporting) return;
      const auto channel =
          rpc::Channel::Connect(environment_, unknown_addresses[index], options_.cluster_key, {});
      if (!channel->Call(storage::InspectRequest{options_.volume_id}, options_.stall_threshold_ns).ok() ||
          channel->GetPeerVersion() < storage::kCompressionPeerVersion)
        are_all_supporting = false;
      channel->Close();
    });
    return are_all_supporting;
  }

 private:
  int64_t GetNowNs() const { return environment_.GetClock().GetMonotonicNs(); }

  // The contact whose `reply` shows the highest log, or null. An empty copy is never chosen.
  const Contact* FindHighestLog(Reply reply) const {
    const Contact* best = nullptr;
    for (const auto& [name, contact] : contacts_) {
      const std::optional<CopyState>& state = contact.*reply;
      if (!state.has_value() || state->trust == Trust::kEmpty) continue;
      if (best == nullptr || IsHigherLog(*state, *(best->*reply))) best = &contact;
    }
    return best;
  }

  storage::Votes CollectVotes(const Configuration& configuration, Reply reply) const {
    storage::Votes votes;
    for (const auto& [name, contact] : contacts_) {
      const std::optional<CopyState>& state = contact.*reply;
      if (state.has_value()) votes.push_back({storage::GetSetMask(configuration, name), state->trust, 1});
    }
    return votes;
  }

  // The configuration that must promise, given that of the highest log.
  Configuration GetVoters(const Configuration& stored) const {
    return mode_ == OpeningMode::kRebuild ? Configuration{options_.members} : stored;
  }

  bool HasQuorum(const Configuration& stored, Reply reply) const {
    const Configuration voters = GetVoters(stored);
    const size_t quorum_size = IsMutationEnabled("fence_only_three") ? 3 : storage::kWriteQuorum;
    return storage::FindQuorumValue(voters, CollectVotes(voters, reply), quorum_size) != 0;
  }

  absl::Status ChooseEpoch() {
    Epoch highest;
    size_t reply_count = 0;
    for (const auto& [name, contact] : contacts_) {
      if (!contact.state.has_value()) continue;
      ++reply_count;
      highest = std::max(highest, contact.state->promised_epoch);
    }
    if (highest.generation > options_.generation) {
      return absl::AbortedError(
          fmt::format("volume {} has been opened under generation {}, which supersedes {}",
                      options_.volume_id, highest.generation, options_.generation));
    }
    if (epoch_.has_value() ? highest <= *epoch_ : reply_count < storage::kReadQuorum) return absl::OkStatus();

    if (epoch_.has_value()) CountRarePath("opening_raised_epoch");
    highest_earlier_promise_ = highest;
    // The wall clock usually also exceeds promises that a dead predecessor left on nodes that are down now.
    const auto counter =
        std::max<uint64_t>(highest.generation == options_.generation ? highest.counter + 1 : 0,
                           std::max<int64_t>(0, environment_.GetClock().GetWallTimeUs()));
    epoch_ = Epoch{options_.generation, counter, environment_.random.GenerateUint64()};
    for (auto& [name, contact] : contacts_) contact.promise.reset();
    ResetReadRound();
    return absl::OkStatus();
  }

  void AddKnownMembers() {
    const Contact* best = FindHighestLog(&Contact::state);
    if (best == nullptr) return;
    for (const Member& member : best->state->log.configuration.GetAllMembers()) {
      if (contacts_.contains(member.name)) continue;
      CountRarePath("opening_found_newer_configuration");
      contacts_[member.name].member = member;
    }
  }

  void ResetReadRound() {
    ++round_;
    for (auto& [name, contact] : contacts_) {
      contact.is_in_round = false;
      contact.read.reset();
    }
  }

  // Every member of a round promised before any of them is read. A later promise starts a larger round.
  void StartReadRoundIfNeeded() {
    const Contact* best = FindHighestLog(&Contact::promise);
    if (best == nullptr || !HasQuorum(best->promise->log.configuration, &Contact::promise)) return;
    const bool has_new_promise = std::any_of(contacts_.begin(), contacts_.end(), [](const auto& entry) {
      return entry.second.promise.has_value() && !entry.second.is_in_round;
    });
    // An insufficient round is repeated, because its nodes may have changed since.
    if (!has_new_promise && GetNowNs() - round_start_ns_ < options_.node_timeout_ns) return;
    ResetReadRound();
    round_start_ns_ = GetNowNs();
    for (auto& [name, contact] : contacts_) contact.is_in_round = contact.promise.has_value();
  }

  void StartNextCall(Contact& contact) {
    if (contact.is_calling || GetNowNs() < contact.retry_time_ns) return;
    const storage::InspectRequest inspect{options_.volume_id};
    // Also after a promise: without a read round, no other call would notice that the node has restarted.
    const bool is_stale = GetNowNs() - contact.reply_time_ns > options_.node_timeout_ns;
    if (!contact.state.has_value() || is_stale) return StartCall(contact, inspect, [] {});
    if (!epoch_.has_value()) return;
    if (!contact.promise.has_value()) return StartFence(contact);
    if (!contact.is_in_round || contact.read.has_value()) return;
    StartCall(contact, inspect, [this, &contact, round = round_] {
      if (contact.state->promised_epoch != epoch_) return contact.promise.reset();
      if (round == round_) contact.read = contact.state;
    });
  }

  void StartFence(Contact& contact) {
    storage::FenceRequest request{options_.volume_id, *epoch_, contact.state->boot_id};
    if (!contact.state->exists) {
      const Contact* best = FindHighestLog(&Contact::state);
      if (best == nullptr) return;
      if (storage::GetSetMask(GetVoters(best->state->log.configuration), contact.member.name) == 0) return;
      request.empty_copy = best->state->identity;
    }
    StartCall(contact, request, [this, &contact] {
      if (contact.state->promised_epoch == epoch_) contact.promise = contact.state;
    });
  }

  // A channel never reconnects, so the replies that a contact holds are all from one boot.
  template <typename Request, typename Callback>
  void StartCall(Contact& contact, const Request& request, Callback on_state) {
    if (contact.channel == nullptr) {
      contact.channel = rpc::Channel::Connect(environment_, contact.member.address, options_.cluster_key, {});
    }
    contact.is_calling = true;
    contact.channel->StartCall(
        Request::kType, Encode(request), options_.GetCallTimeoutNs(contact.timeout_count),
        lifetime_.Guard([this, &contact, on_state](absl::StatusOr<std::string_view> reply) {
          contact.is_calling = false;
          contact.reply_time_ns = GetNowNs();
          if (absl::IsDeadlineExceeded(reply.status())) ++contact.timeout_count;
          contact.state = reply.ok() ? Decode<CopyState>(*reply) : std::nullopt;
          if (contact.state.has_value() && contact.state->node_name == contact.member.name) {
            on_state();
          } else {
            RetryLater(contact);
          }
          changed_.NotifyAll();
        }));
  }

  void RetryLater(Contact& contact) {
    contact.channel = nullptr;
    contact.state.reset();
    if (!IsMutationEnabled("merge_fence_and_read")) contact.promise.reset();
    contact.is_in_round = false;
    contact.read.reset();
    contact.retry_time_ns = GetNowNs() + std::min<int64_t>(++contact.failure_count, kMaxRetryIntervals) *
                                             options_.monitor_interval_ns / 2;
  }

  // The members without a copy, if `log` has had no writer.
  std::vector<std::string> ListAbsentMembers(const storage::LogSummary& log) const {
    std::vector<std::string> names;
    if (log.GetLastEpoch() != Epoch() || mode_ == OpeningMode::kRebuild) return names;
    for (const Member& member : log.configuration.members) {
      const auto contact = contacts_.find(member.name);
      if (contact == contacts_.end() || !contact->second.state.has_value() ||
          contact->second.state->trust == Trust::kEmpty)
        names.push_back(member.name);
    }
    return names;
  }

  // If two members missed the creation and are still empty, the other four suffice: every commit is on all of
  // them. To lose one, both must have been admitted and wiped, and two others rolled back to before that
  // admission.
  int FindMaxRollbackNodes(const storage::LogSummary& log, Reply reply) const {
    const std::vector<std::string> names =
        log.GetLastEpoch() == Epoch() ? ListAbsentMembers(log) : log.configuration.absent_names;
    const bool are_all_empty = std::ranges::all_of(names, [&](const std::string& name) {
      const auto contact = contacts_.find(name);
      return contact != contacts_.end() && (contact->second.*reply).has_value() &&
             (contact->second.*reply)->trust == Trust::kEmpty;
    });
    const int max_rollback_nodes = options_.GetMaxRollbackNodes(true);
    if (!are_all_empty || names.size() != storage::kMemberCount - storage::kWriteQuorum)
      return max_rollback_nodes;
    return std::min(max_rollback_nodes, std::max(1, options_.max_rollback_nodes - 1));
  }

  std::optional<Opening> ChooseLog() const {
    const Reply reply = IsMutationEnabled("merge_fence_and_read") ? &Contact::promise : &Contact::read;
    const Contact* best = FindHighestLog(reply);
    if (best == nullptr) return std::nullopt;
    const CopyState& state = *(best->*reply);
    const Configuration& configuration = state.log.configuration;
    const int max_rollback_nodes = FindMaxRollbackNodes(state.log, reply);
    if (!HasQuorum(configuration, reply) ||
        storage::FindSufficientValue(configuration, CollectVotes(configuration, reply), max_rollback_nodes) ==
            0) {
      return std::nullopt;
    }
    Opening opening{*epoch_, state.identity, state.log, best->member};
    opening.max_rollback_nodes = max_rollback_nodes;
    opening.absent_names = ListAbsentMembers(state.log);
    if (mode_ == OpeningMode::kRebuild) opening.forced_members = options_.members;
    if (state.log.end_lsn > state.commit_point) CountRarePath("opening_adopted_tail");
    if (configuration.IsJoint()) CountRarePath("opening_found_joint_configuration");
    ApplyTailMutations(reply, opening.log);
    return opening;
  }

  void ApplyTailMutations(Reply reply, storage::LogSummary& log) const {
    const bool keeps_only_committed =
        mode_ == OpeningMode::kRebuild && IsMutationEnabled("rebuild_from_committed_only");
    if (!keeps_only_committed && !IsMutationEnabled("cut_tail_without_four_copies")) return;
    storage::Votes copies;
    storage::Lsn commit_point = 0;
    for (const auto& [name, contact] : contacts_) {
      const std::optional<CopyState>& state = contact.*reply;
      if (!state.has_value()) continue;
      commit_point = std::max(commit_point, state->commit_point);
      copies.push_back(
          {1, state->trust, storage::FindCommonPrefix(state->log.history, state->log.end_lsn, log.history)});
    }
    log.end_lsn = std::min(
        log.end_lsn, std::max(commit_point, keeps_only_committed ? 0 : storage::FindQuorumValue({}, copies)));
    std::erase_if(log.history,
                  [&](const storage::EpochStart& start) { return start.start_lsn >= log.end_lsn; });
  }

  std::string DescribeWait() const {
    std::string nodes;
    for (const auto& [name, contact] : contacts_) {
      const std::optional<CopyState>& state = contact.state;
      const char* condition = !state.has_value()                ? "is unreachable"
                              : !state->exists                  ? "does not know the volume"
                              : state->trust == Trust::kEmpty   ? "is empty"
                              : state->trust == Trust::kSuspect ? "has restarted"
                                                                : "is trusted";
      nodes += fmt::format("{}{} {}", nodes.empty() ? "" : ", ", name, condition);
    }
    return fmt::format(
        "volume {} is waiting for 4 storage nodes to answer, with trusted + max(0, restarted - {}) at least "
        "3: {}",
        options_.volume_id, options_.GetMaxRollbackNodes(true), nodes);
  }

  void ReportStatus() {
    std::string status = DescribeWait();
    if (status == reported_status_) return;
    reported_status_ = std::move(status);
    LogInfo("{}", reported_status_);
    if (options_.on_opening_status) options_.on_opening_status(reported_status_);
  }

  const io::Environment environment_;
  const QuorumVolumeOptions& options_;
  const OpeningMode mode_;
  std::map<std::string, Contact> contacts_;  // Reply handlers refer to its elements.
  std::optional<Epoch> epoch_;
  Epoch highest_earlier_promise_;
  uint64_t round_ = 0;
  int64_t round_start_ns_ = 0;
  std::string reported_status_;
  io::ConditionVariable changed_;
  Lifetime lifetime_;
};

// A writer appends its marker only after its own wait, and serves only once the marker has committed. So of
// all earlier writers, only the one with the last marker in the chosen log can still hold a lease.
int64_t GetLeaseWaitNs(const QuorumVolumeOptions& options, const Opening& opening,
                       const Epoch& last_promise) {
  if (opening.log.history.empty()) return 0;
  const storage::EpochStart& predecessor = opening.log.history.back();
  const uint64_t generation = IsMutationEnabled("skip_lease_wait_after_dead_predecessor")
                                  ? last_promise.generation
                                  : predecessor.epoch.generation;
  const bool has_exited = (options.holds_assignment_lock && generation == options.generation) ||
                          (options.exited_generation != 0 && generation == options.exited_generation);
  return has_exited ? 0 : predecessor.lease_ns + predecessor.lease_ns / kClockRateMarginDivisor;
}

}  // namespace

absl::StatusOr<Opening> FenceAndChooseLog(const io::Environment& environment,
                                          const QuorumVolumeOptions& options, OpeningMode mode,
                                          int64_t deadline_ns) {
  Opener opener(environment, options, mode);
  absl::StatusOr<Opening> opening = opener.Run(deadline_ns);
  if (!opening.ok()) return opening;
  if (const uint32_t version = storage::FindRedoVersion(opening->log.history); version > page::kRedoVersion) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} has pages of redo version {}, but this release reads version {}",
                    options.volume_id, version, page::kRedoVersion));
  }
  opening->redo_version = std::max(storage::FindRedoVersion(opening->log.history), page::kOldestRedoVersion);
  if (opening->redo_version < options.max_redo_version && opener.DoAllNodesSupportImages(opening->log))
    opening->redo_version = options.max_redo_version;
  if (const int64_t wait_ns = GetLeaseWaitNs(options, *opening, opener.GetHighestEarlierPromise());
      wait_ns > 0) {
    CountRarePath("opening_waited_for_lease");
    if (options.on_lease_wait) options.on_lease_wait();
    io::SleepFor(wait_ns);
  }
  return opening;
}

bool IsForcedOpening(const QuorumVolumeOptions& options) {
  return options.GetMaxRollbackNodes(true) < options.max_rollback_nodes;
}

storage::History MakeOpenedHistory(const QuorumVolumeOptions& options, const Opening& opening) {
  storage::History history = opening.log.history;
  history.push_back({opening.epoch, opening.log.end_lsn, options.lease_ns, opening.redo_version});
  auto& forced_openings = history.back().forced_openings = storage::ListForcedOpenings(opening.log.history);
  if (IsForcedOpening(options))
    storage::AddForcedOpening(forced_openings,
                              {opening.epoch, opening.log.end_lsn, opening.log.GetLastEpoch()});
  return history;
}

Member ResolveAddress(const QuorumVolumeOptions& options, const Member& member) {
  const Member* configured = storage::FindMember(options.members, member.name);
  return configured != nullptr ? *configured : member;
}

}  // namespace tusker::volume
