#include "controller/rollback_detector.h"

#include <absl/strings/str_join.h>

#include "common/log.h"
#include "control/state_file.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr char kRecordKey[] = "/tusker/state-version";
constexpr int64_t kCallTimeoutNs = 1500 * kMillisecond;
constexpr int64_t kRegistrationPollIntervalNs = 50 * kMillisecond;
constexpr size_t kMaxFiberCount = 256;
constexpr size_t kMaxPeriodCount = 64;

}  // namespace

absl::Status RollbackDetector::WaitForFirstComparison() {
  while (true) {
    if (HasUnaskedNode()) {
      const std::lock_guard lock(mutex_);
      if (HasUnaskedNode()) TUSKER_RETURN_IF_ERROR(CompareMarkers());
    }
    const StorageNodeCounts counts = CountStorageNodes();
    const bool has_quorum = counts.HasReadQuorum();
    // Otherwise the only markers may be those of agents that etcd does not know, which have yet to register.
    if (has_quorum && counts.total_count > 0 && counts.old_release_count == 0) return absl::OkStatus();
    if (io::GetMonotonicNs() - nodes_.GetLeadershipStartNs() >= control::kHeartbeatTimeoutNs) {
      if (has_quorum) return absl::OkStatus();
      return absl::UnavailableError(
          fmt::format("cannot tell whether the token was revoked, because only {} of {} storage nodes have "
                      "answered this leader with a list of tokens; the root token works meanwhile",
                      counts.answered_count, counts.total_count));
    }
    io::SleepFor(kRegistrationPollIntervalNs);
  }
}

absl::Status RollbackDetector::CheckTokenIsConfirmed(const TokenRecord& token) const {
  if (record_.awaited_names.empty() || token.state_version_us > record_.suspended_version_us)
    return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "cannot tell whether the token was revoked since etcd's snapshot, until half of the storage "
      "nodes {} have answered; start or add them, or create a new token",
      absl::StrJoin(record_.awaited_names, ", ")));
}

void RollbackDetector::PublishStorageNodes() {
  if (const auto tokens = tokens_.ListTokens(); tokens.ok() && !tokens->empty()) SynchronizeIfNeeded();
}

bool RollbackDetector::HasUnaskedNode() const {
  return !store_.IsLeader() || compared_term_ != store_.GetTerm() ||
         std::ranges::any_of(ListNodeNames(), [&](const std::string& name) {
           return nodes_.IsUp(name) && !asked_names_.contains(name);
         });
}

void RollbackDetector::SynchronizeIfNeeded() {
  const std::lock_guard lock(mutex_);
  // After an error, the next round tries again.
  if (!CompareMarkers().ok()) return;
  if (std::exchange(is_publication_requested_, false)) {
    token_version_us_ = record_.version_us + 1;
    needs_publication_ = true;
  }
  needs_publication_ |= has_published_marker_ && published_node_names_ != ListStorageNodeNames();
  if (needs_publication_ || published_change_count_ != usage_.GetChangeCount()) PublishMarker().IgnoreError();
}

absl::Status RollbackDetector::SaveTokens() {
  const std::lock_guard lock(mutex_);
  needs_publication_ = true;
  TUSKER_RETURN_IF_ERROR(CompareMarkers());
  token_version_us_ = record_.version_us + 1;
  TUSKER_RETURN_IF_ERROR(PublishMarker());
  const StorageNodeCounts counts = CountStorageNodes();
  if (2 * counts.current_count > counts.total_count) {
    if (record_.storage_node_names == published_node_names_) return absl::OkStatus();
    return absl::UnavailableError(fmt::format("most of the earlier storage nodes {} have not stored it yet",
                                              absl::StrJoin(record_.storage_node_names, ", ")));
  }
  if (counts.total_count > 0 && 2 * (counts.current_count + counts.old_release_count) <= counts.total_count) {
    return absl::UnavailableError(fmt::format("only {} of {} storage nodes have stored it yet",
                                              counts.current_count, counts.total_count));
  }
  // Until the storage nodes are upgraded, only the agents can keep it.
  std::vector<std::string> names = ListNodeNames();
  std::erase_if(names, std::bind_front(&RollbackDetector::IsStorageNode, this));
  if (names.empty() || std::ranges::any_of(names, std::bind_front(&RollbackDetector::HasCurrentMarker, this)))
    return absl::OkStatus();
  return absl::UnavailableError("no agent has stored it yet");
}

absl::StatusOr<std::vector<RollbackDetector::Period>> RollbackDetector::ListLostPeriods() {
  const std::lock_guard lock(mutex_);
  TUSKER_RETURN_IF_ERROR(CompareMarkers());
  return record_.lost_periods;
}

absl::StatusOr<bool> RollbackDetector::MayHaveLostChangesSince(int64_t time_us) {
  TUSKER_RETURN_IF_ERROR(WaitForFirstComparison());
  return compared_names_.empty() || std::ranges::any_of(record_.lost_periods, [&](const Period& period) {
           return period.end_time_us >= time_us;
         });
}

std::vector<std::string> RollbackDetector::ListNodeNames() const {
  std::vector<std::string> names;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == control::NodeRole::kStorage ||
        (node.role == control::NodeRole::kAgent && node.protocol_version >= storage::kStateMarkerPeerVersion))
      names.push_back(name);
  }
  return names;
}

std::vector<std::string> RollbackDetector::ListStorageNodeNames() const {
  std::vector<std::string> names = ListNodeNames();
  std::erase_if(names, [&](const std::string& name) { return !IsStorageNode(name); });
  return names;
}

bool RollbackDetector::IsStorageNode(const std::string& name) const {
  const NodeRecord* const node = store_.FindNode(name);
  return node != nullptr && node->role == control::NodeRole::kStorage;
}

bool RollbackDetector::HasCurrentMarker(const std::string& name) const {
  const auto found = marker_versions_us_.find(name);
  return found != marker_versions_us_.end() &&
         found->second >= (IsStorageNode(name) ? token_version_us_ : record_.version_us);
}

RollbackDetector::StorageNodeCounts RollbackDetector::CountStorageNodes() const {
  StorageNodeCounts counts;
  int empty_count = 0;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role != control::NodeRole::kStorage) continue;
    ++counts.total_count;
    counts.answered_count += marker_versions_us_.contains(name) || old_release_names_.contains(name) ? 1 : 0;
    counts.current_count += HasCurrentMarker(name) ? 1 : 0;
    counts.old_release_count += old_release_names_.contains(name) ? 1 : 0;
    const auto version = marker_versions_us_.find(name);
    empty_count += version != marker_versions_us_.end() && version->second == 0 ? 1 : 0;
  }
  // A node with a new disk may have lost the marker that otherwise only silent nodes have. No node has one
  // before the first publication.
  const bool has_marker =
      !record_.storage_node_names.empty() || empty_count + counts.old_release_count < counts.answered_count;
  if (has_marker && !has_published_marker_ && counts.answered_count < counts.total_count)
    counts.answered_count -= empty_count;
  return counts;
}

absl::StatusOr<storage::StateMarker> RollbackDetector::ExchangeMarker(
    const std::string& name, const storage::ExchangeStateMarker& request) {
  if (IsStorageNode(name)) {
    // A storage node of an earlier release would close the connection.
    const uint16_t version =
        nodes_.GetChannels().GetChannel(store_.FindNode(name)->address)->GetPeerVersion();
    if (version == 0) return absl::UnavailableError("the storage node is not connected");
    if (version < storage::kStateMarkerPeerVersion) {
      old_release_names_.insert(name);
      return absl::UnimplementedError("the storage node has an earlier release");
    }
    old_release_names_.erase(name);
  }
  return nodes_.CallAgent(name, request, kCallTimeoutNs);
}

absl::Status RollbackDetector::CompareMarkers() {
  const int64_t term = store_.GetTerm();
  if (term == 0) return MakeNotLeaderError();
  if (term_ != term) {
    const auto entries = etcd_.ReadRange(kRecordKey, "");
    if (!entries.ok())
      return absl::UnavailableError("cannot read etcd: " + GetStatusMessage(entries.status()));
    Record record;
    if (!entries->empty()) {
      TUSKER_ASSIGN_OR_RETURN(record, control::DecodeState<Record>(entries->front().value));
    }
    record_ = std::move(record);
    revision_ = entries->empty() ? 0 : entries->front().revision;
    term_ = term;
    has_raised_version_ = has_published_marker_ = false;
    compared_names_.clear();
    asked_names_.clear();
    marker_versions_us_.clear();
    old_release_names_.clear();
    // An earlier leader may have stopped between a revocation and its publication.
    token_version_us_ = record_.version_us + 1;
  }
  std::vector<std::string> names = ListNodeNames();
  std::erase_if(names, [&](const std::string& name) {
    // A storage node may return with an empty disk, also before it is seen as down.
    const storage::NodeStatus* const status = nodes_.FindStorageStatus(name);
    const bool has_restarted =
        status != nullptr && std::exchange(compared_boot_ids_[name], status->boot_id) != status->boot_id;
    if (has_restarted || !nodes_.IsUp(name)) compared_names_.erase(name);
    // At first, an agent that is up may not have registered yet.
    return compared_names_.contains(name) ||
           (compared_term_ == term || IsStorageNode(name) ? !nodes_.IsUp(name)
                                                          : nodes_.WasSilentBeforeTerm(name));
  });
  std::vector<std::string> up_names;
  std::ranges::copy_if(names, std::back_inserter(up_names),
                       [&](const auto& name) { return nodes_.IsUp(name); });
  std::vector<absl::StatusOr<storage::StateMarker>> markers(names.size());
  io::ForEachConcurrently(names.size(), kMaxFiberCount,
                          [&](size_t index) { markers[index] = ExchangeMarker(names[index], {}); });
  for (size_t index = 0; index < names.size(); ++index) {
    if (!markers[index].ok()) continue;
    TUSKER_RETURN_IF_ERROR(HandleMarker(*markers[index]));
    compared_names_.insert(names[index]);
    asked_names_.insert(names[index]);
    marker_versions_us_[names[index]] = markers[index]->version_us;
    needs_publication_ |= !HasCurrentMarker(names[index]);
  }
  if (term != store_.GetTerm()) return MakeNotLeaderError();
  TUSKER_RETURN_IF_ERROR(UpdateSuspension());
  asked_names_.insert(up_names.begin(), up_names.end());
  compared_term_ = term;
  return absl::OkStatus();
}

absl::Status RollbackDetector::HandleMarker(const storage::StateMarker& marker) {
  const auto found = std::ranges::find_if(record_.term_gaps, [&](const Period& each) {
    return each.start_time_us < marker.version_us && marker.version_us < each.end_time_us;
  });
  if (found == record_.term_gaps.end() && marker.version_us <= record_.version_us) return absl::OkStatus();
  const Period gap = found != record_.term_gaps.end() ? *found : Period{record_.version_us, INT64_MAX};
  LogWarning("etcd has lost its changes from time {} to {} us: revoking again what was revoked since",
             gap.start_time_us, marker.version_us);
  // The marker cannot list a token that was created after the rollback.
  TUSKER_RETURN_IF_ERROR(
      tokens_.RevokeUnlistedTokens(marker.token_digests, /*max_state_version_us=*/gap.start_time_us));
  Record record = record_;
  TUSKER_ASSIGN_OR_RETURN(const std::vector<uint64_t> stored_digests, tokens_.ListTokenDigests());
  std::vector<Period>& periods = record.lost_periods;
  const auto period = std::ranges::find(periods, gap.start_time_us, &Period::start_time_us);
  // The newest marker of a gap has the tokens that were valid at its end.
  if (period == periods.end() || marker.version_us >= period->end_time_us)
    record.lost_token_digests = marker.token_digests;
  if (!marker.storage_node_names.empty() &&
      (period == periods.end() || marker.version_us > period->end_time_us)) {
    if (std::exchange(record.suspended_version_us, gap.start_time_us) != gap.start_time_us)
      record.heard_names.clear();
    record.awaited_names = marker.storage_node_names;
  }
  std::erase_if(record.lost_token_digests,
                [&](uint64_t digest) { return std::ranges::count(stored_digests, digest) > 0; });
  // A later version must also replace this marker on its node.
  record.version_us = std::max({record.version_us, marker.version_us, clock_.GetWallTimeUs()}) + 1;
  if (found == record_.term_gaps.end()) record.term_gaps.push_back({gap.start_time_us, record.version_us});
  if (period == periods.end()) {
    periods.push_back({gap.start_time_us, marker.version_us});
  } else {
    period->end_time_us = std::max(period->end_time_us, marker.version_us);
  }
  token_version_us_ = record.version_us;
  needs_publication_ = true;
  return StoreRecord(std::move(record));
}

absl::Status RollbackDetector::UpdateSuspension() {
  if (record_.awaited_names.empty()) return absl::OkStatus();
  const auto gap = std::ranges::find(record_.term_gaps, record_.suspended_version_us, &Period::start_time_us);
  Record record = record_;
  for (const auto& [name, version_us] : marker_versions_us_) {
    // A wiped node has none, and a later one has replaced the node's evidence.
    if (version_us != 0 && gap != record_.term_gaps.end() && version_us < gap->end_time_us &&
        std::ranges::count(record.heard_names, name) == 0)
      record.heard_names.push_back(name);
  }
  const auto is_heard = [&](const std::string& name) {
    return std::ranges::count(record.heard_names, name) > 0;
  };
  const auto has_answered = [&](const std::string& name) { return marker_versions_us_.contains(name); };
  if (2 * std::ranges::count_if(record.awaited_names, is_heard) >= std::ssize(record.awaited_names) ||
      std::ranges::all_of(record.awaited_names, has_answered))
    record.awaited_names.clear();
  if (record.awaited_names == record_.awaited_names && record.heard_names == record_.heard_names)
    return absl::OkStatus();
  return StoreRecord(std::move(record));
}

absl::Status RollbackDetector::CommitStorageNodes() {
  if (record_.storage_node_names == published_node_names_) return absl::OkStatus();
  // A removed node no longer answers a leader.
  std::vector<std::string> names = record_.storage_node_names;
  std::erase_if(names, [&](const std::string& name) { return !IsStorageNode(name); });
  if (names.empty()) names = published_node_names_;
  if (2 * std::ranges::count_if(names, std::bind_front(&RollbackDetector::HasCurrentMarker, this)) <=
      std::ssize(names))
    return absl::OkStatus();
  Record record = record_;
  record.storage_node_names = published_node_names_;
  return StoreRecord(std::move(record));
}

absl::Status RollbackDetector::StoreRecord(Record record) {
  if (record.term_gaps.size() > kMaxPeriodCount) record.term_gaps.erase(record.term_gaps.begin());
  if (std::vector<Period>& periods = record.lost_periods; periods.size() > kMaxPeriodCount) {
    periods[1].start_time_us = std::min(periods[0].start_time_us, periods[1].start_time_us);
    periods.erase(periods.begin());
  }
  if (term_ != store_.GetTerm()) return MakeNotLeaderError();
  const auto revision = etcd_.ApplyIfUnchanged({store_.GetElection().GetGuard(), {kRecordKey, revision_}},
                                               {{kRecordKey, control::EncodeState(record)}});
  if (!revision.ok()) {
    term_ = 0;  // The write may have taken effect, so the record is read again.
    return absl::UnavailableError("cannot write to etcd: " + GetStatusMessage(revision.status()));
  }
  record_ = std::move(record);
  revision_ = *revision;
  return absl::OkStatus();
}

absl::StatusOr<int64_t> RollbackDetector::GetVersionOfTerm() {
  const std::lock_guard lock(mutex_);
  TUSKER_RETURN_IF_ERROR(CompareMarkers());
  if (!has_raised_version_) TUSKER_RETURN_IF_ERROR(RaiseVersion());
  return record_.version_us;
}

absl::Status RollbackDetector::RaiseVersion() {
  Record record = record_;
  record.version_us = std::max(record.version_us + 1, clock_.GetWallTimeUs());
  if (!has_raised_version_) record.term_gaps.push_back({record_.version_us, record.version_us});
  TUSKER_RETURN_IF_ERROR(StoreRecord(std::move(record)));
  has_raised_version_ = true;
  return absl::OkStatus();
}

absl::Status RollbackDetector::PublishMarker() {
  // The version must not pass that of a lost marker which has yet to be seen, as it could on a slow clock.
  if (const StorageNodeCounts counts = CountStorageNodes(); !counts.HasReadQuorum()) {
    return absl::UnavailableError(fmt::format("only {} of {} storage nodes have answered this leader",
                                              counts.answered_count, counts.total_count));
  }
  const uint64_t change_count = usage_.GetChangeCount();
  TUSKER_RETURN_IF_ERROR(RaiseVersion());
  // Listed after the write, so that it has every valid token of a snapshot with a lower version.
  storage::StateMarker marker{record_.version_us};
  TUSKER_ASSIGN_OR_RETURN(marker.token_digests, tokens_.ListTokenDigests());
  std::ranges::copy(record_.lost_token_digests, std::back_inserter(marker.token_digests));
  if (std::exchange(published_digests_, marker.token_digests) != marker.token_digests)
    token_version_us_ = marker.version_us;
  marker.storage_node_names = ListStorageNodeNames();
  if (std::exchange(published_node_names_, marker.storage_node_names) != marker.storage_node_names)
    token_version_us_ = marker.version_us;
  std::vector<std::string> names(compared_names_.begin(), compared_names_.end());
  std::erase_if(names, std::bind_front(&RollbackDetector::HasCurrentMarker, this));
  io::ForEachConcurrently(names.size(), kMaxFiberCount, [&](size_t index) {
    absl::StatusOr<storage::StateMarker> stored;
    if (nodes_.IsUp(names[index])) stored = ExchangeMarker(names[index], {marker});
    if (stored.ok() && stored->version_us == marker.version_us) {
      marker_versions_us_[names[index]] = marker.version_us;
    } else {
      compared_names_.erase(names[index]);  // Its next comparison causes a publication.
    }
  });
  needs_publication_ = false;
  has_published_marker_ = true;
  published_change_count_ = change_count;
  return CommitStorageNodes();
}

}  // namespace tusker::controller
