#include "controller/rollback_detector.h"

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
    if (HasUnaskedAgent()) {
      const std::lock_guard lock(mutex_);
      if (HasUnaskedAgent()) TUSKER_RETURN_IF_ERROR(CompareMarkers());
    }
    // Otherwise the only markers may be those of agents that etcd does not know, which have yet to register.
    if (!compared_names_.empty() ||
        io::GetMonotonicNs() - nodes_.GetLeadershipStartNs() >= control::kHeartbeatTimeoutNs)
      return absl::OkStatus();
    io::SleepFor(kRegistrationPollIntervalNs);
  }
}

bool RollbackDetector::HasUnaskedAgent() const {
  return !store_.IsLeader() || compared_term_ != store_.GetTerm() ||
         std::ranges::any_of(ListAgentNames(), [&](const std::string& name) {
           return nodes_.IsUp(name) && !asked_names_.contains(name);
         });
}

void RollbackDetector::SynchronizeIfNeeded() {
  const std::lock_guard lock(mutex_);
  // After an error, the next round tries again.
  if (CompareMarkers().ok() && (needs_publication_ || published_change_count_ != usage_.GetChangeCount()))
    PublishMarker().IgnoreError();
}

absl::Status RollbackDetector::SaveTokens() {
  const std::lock_guard lock(mutex_);
  needs_publication_ = true;
  TUSKER_RETURN_IF_ERROR(CompareMarkers());
  TUSKER_ASSIGN_OR_RETURN(const int saved_count, PublishMarker());
  if (saved_count > 0 || ListAgentNames().empty()) return absl::OkStatus();
  return absl::UnavailableError("no agent has stored it yet");
}

absl::StatusOr<std::vector<RollbackDetector::Period>> RollbackDetector::ListLostPeriods() {
  const std::lock_guard lock(mutex_);
  TUSKER_RETURN_IF_ERROR(CompareMarkers());
  return record_.lost_periods;
}

std::vector<std::string> RollbackDetector::ListAgentNames() const {
  std::vector<std::string> names;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == control::NodeRole::kAgent && node.protocol_version >= control::kStateMarkerPeerVersion)
      names.push_back(name);
  }
  return names;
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
    has_raised_version_ = false;
    compared_names_.clear();
    asked_names_.clear();
  }
  std::vector<std::string> names = ListAgentNames();
  // At first, an agent that is up may not have registered yet.
  std::erase_if(names, [&](const std::string& name) {
    return compared_names_.contains(name) ||
           (compared_term_ == term ? !nodes_.IsUp(name) : nodes_.WasSilentBeforeTerm(name));
  });
  std::vector<std::string> up_names;
  std::ranges::copy_if(names, std::back_inserter(up_names),
                       [&](const auto& name) { return nodes_.IsUp(name); });
  std::vector<absl::StatusOr<control::StateMarker>> markers(names.size());
  io::ForEachConcurrently(names.size(), kMaxFiberCount, [&](size_t index) {
    markers[index] = nodes_.CallAgent(names[index], control::ExchangeStateMarker(), kCallTimeoutNs);
  });
  for (size_t index = 0; index < names.size(); ++index) {
    if (!markers[index].ok()) continue;
    TUSKER_RETURN_IF_ERROR(HandleMarker(*markers[index]));
    compared_names_.insert(names[index]);
    asked_names_.insert(names[index]);
    needs_publication_ |= markers[index]->version_us != record_.version_us;
  }
  if (term != store_.GetTerm()) return MakeNotLeaderError();
  asked_names_.insert(up_names.begin(), up_names.end());
  compared_term_ = term;
  return absl::OkStatus();
}

absl::Status RollbackDetector::HandleMarker(const control::StateMarker& marker) {
  const auto found = std::ranges::find_if(record_.term_gaps, [&](const Period& each) {
    return each.start_time_us < marker.version_us && marker.version_us < each.end_time_us;
  });
  if (found == record_.term_gaps.end() && marker.version_us <= record_.version_us) return absl::OkStatus();
  const Period gap = found != record_.term_gaps.end() ? *found : Period{record_.version_us, INT64_MAX};
  LogWarning("etcd has lost its changes from time {} to {} us: revoking again what was revoked since",
             gap.start_time_us, marker.version_us);
  // The marker cannot list a token that was created after it.
  TUSKER_RETURN_IF_ERROR(
      tokens_.RevokeUnlistedTokens(marker.token_digests, /*max_create_time_us=*/marker.version_us));
  Record record = record_;
  TUSKER_ASSIGN_OR_RETURN(const std::vector<uint64_t> stored_digests, tokens_.ListTokenDigests());
  // Another agent's marker from the same gap may lack a token that was revoked in between.
  if (std::ranges::count(record.lost_periods, gap.start_time_us, &Period::start_time_us) == 0)
    record.lost_token_digests = marker.token_digests;
  std::erase_if(record.lost_token_digests, [&](uint64_t digest) {
    return std::ranges::count(stored_digests, digest) > 0 ||
           std::ranges::count(marker.token_digests, digest) == 0;
  });
  // A later version must also replace this marker on its agent.
  record.version_us = std::max({record.version_us, marker.version_us, clock_.GetWallTimeUs()}) + 1;
  if (found == record_.term_gaps.end()) record.term_gaps.push_back({gap.start_time_us, record.version_us});
  std::vector<Period>& periods = record.lost_periods;
  const auto period = std::ranges::find(periods, gap.start_time_us, &Period::start_time_us);
  if (period == periods.end()) {
    periods.push_back({gap.start_time_us, marker.version_us});
  } else {
    period->end_time_us = std::max(period->end_time_us, marker.version_us);
  }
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

absl::StatusOr<int> RollbackDetector::PublishMarker() {
  const uint64_t change_count = usage_.GetChangeCount();
  Record record = record_;
  record.version_us = std::max(record.version_us + 1, clock_.GetWallTimeUs());
  if (!has_raised_version_) record.term_gaps.push_back({record_.version_us, record.version_us});
  TUSKER_RETURN_IF_ERROR(StoreRecord(std::move(record)));
  has_raised_version_ = true;
  // Listed after the write, so that it has every valid token of a snapshot with a lower version.
  control::StateMarker marker{record_.version_us};
  TUSKER_ASSIGN_OR_RETURN(marker.token_digests, tokens_.ListTokenDigests());
  std::ranges::copy(record_.lost_token_digests, std::back_inserter(marker.token_digests));
  const std::vector<std::string> names(compared_names_.begin(), compared_names_.end());
  int saved_count = 0;
  io::ForEachConcurrently(names.size(), kMaxFiberCount, [&](size_t index) {
    absl::StatusOr<control::StateMarker> stored;
    if (nodes_.IsUp(names[index]))
      stored = nodes_.CallAgent(names[index], control::ExchangeStateMarker{marker}, kCallTimeoutNs);
    if (stored.ok() && stored->version_us == marker.version_us) {
      ++saved_count;
    } else {
      compared_names_.erase(names[index]);  // Its next comparison causes a publication.
    }
  });
  needs_publication_ = false;
  published_change_count_ = change_count;
  return saved_count;
}

}  // namespace tusker::controller
