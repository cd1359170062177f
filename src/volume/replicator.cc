#include "volume/replicator.h"

#include <algorithm>

#include "common/fault_injection.h"
#include "common/log.h"

namespace tusker::volume {
namespace {

using storage::Configuration;
using storage::FindMember;
using storage::Member;

constexpr int64_t kRetiredChannelLifetimeNs = 30 * kSecond;
// Above the level at which a checkpoint that keeps up ends.
constexpr uint32_t kBacklogMemoryPercent = 90;
constexpr int64_t kSliceCommitPointDelayNs = 4 * kMillisecond;

bool HaveSameNames(const std::vector<Member>& left, const std::vector<Member>& right) {
  return left.size() == right.size() && std::all_of(left.begin(), left.end(), [&](const Member& member) {
           return FindMember(right, member.name) != nullptr;
         });
}

}  // namespace

Replicator::Replicator(const io::Environment& environment, const QuorumVolumeOptions& options,
                       const Opening& opening, LogBuffer& buffer, Observer& observer)
    : options_(options),
      observer_(observer),
      stream_{environment, options, buffer, opening.epoch, opening.log.end_lsn},
      opening_(opening),
      history_(MakeOpenedHistory(options, opening)),
      buffer_limit_bytes_(options.log_buffer_limit_bytes),
      configuration_(opening.log.configuration),
      configuration_lsn_(opening.log.configuration_lsn) {}

Lsn Replicator::Start() {
  if (opening_.log.HasValidSliceMap()) observer_.OnSliceMap(*opening_.log.slice_map);
  serving_lsn_ = stream_.buffer.Append(storage::EntryKind::kMarker, Encode(history_.back()));
  if (!opening_.forced_members.empty()) {
    AppendConfiguration({opening_.forced_members});
    serving_lsn_ = configuration_lsn_;
  } else if (opening_.absent_names.size() == storage::kMemberCount - storage::kWriteQuorum) {
    AppendConfiguration({.members = configuration_.members, .absent_names = opening_.absent_names});
    serving_lsn_ = configuration_lsn_;
  } else if (IsMutationEnabled("no_marker") && opening_.log.end_lsn > 0) {
    serving_lsn_ = opening_.log.end_lsn;  // The marker then leaves only with the first redo.
  }
  UpdateLinks();
  progress_time_ns_ = stream_.GetNowNs();
  Release(serving_lsn_);
  return serving_lsn_;
}

void Replicator::Close() {
  // Without a successor, the nodes would never learn of the last commits, and so not archive them.
  for (const auto& link : links_) {
    link->SendCommitPoint();
    if (link->GetSession().is_attached) link->GetChannel().Flush();
  }
  CloseLinks();
  while (is_confirming_) confirmation_ended_.Wait();
}

void Replicator::CloseLinks() {
  lifetime_.End();
  for (const auto& link : links_) link->Close();
  retired_channels_.clear();
}

LogPosition Replicator::GetLogPosition() const {
  LogPosition position{opening_.identity.lineage_id, history_, stream_.commit_point};
  NodeLinks links = links_;
  std::ranges::stable_sort(links, std::greater(),
                           [](const auto& link) { return link->GetSession().flushed_lsn; });
  for (const auto& link : links) {
    if (link->IsTrusted() &&
        link->GetSession().flushed_lsn + options_.send_window_bytes >= stream_.commit_point)
      position.nodes.push_back(link->GetMember());
  }
  return position;
}

BulkPacer::StorageLoad Replicator::GetStorageLoad() const {
  size_t ready_count = 0;
  bool is_shared = false;
  for (const auto& link : links_) {
    const storage::NodeLoad& load = link->GetSession().load;
    ready_count += link->IsTrusted() && load.redo_memory_percent < kBacklogMemoryPercent;
    is_shared |= load.is_shared;
  }
  return {.has_backlog = ready_count < storage::kWriteQuorum, .is_shared = is_shared};
}

std::optional<int64_t> Replicator::MeasureLaggingCopies() {
  std::optional<int64_t> min_bytes;
  for (const auto& link : links_) {
    const Lsn flushed_lsn = link->GetSession().flushed_lsn;
    const bool is_lagging =
        link->GetSession().is_attached && flushed_lsn + options_.send_window_bytes < stream_.commit_point;
    const std::optional<Lsn> start_lsn =
        std::exchange(link->lag_start_lsn, is_lagging ? std::optional(flushed_lsn) : std::nullopt);
    if (is_lagging && start_lsn.has_value() && flushed_lsn > *start_lsn)
      min_bytes = std::min(min_bytes.value_or(INT64_MAX), static_cast<int64_t>(flushed_lsn - *start_lsn));
  }
  return min_bytes;
}

void Replicator::ReleaseFrames(Lsn lsn, std::vector<CompressedFrame> frames) {
  for (CompressedFrame& frame : frames) {
    if (frame.start_lsn >= stream_.released_lsn) stream_.compressed_frames.push_back(std::move(frame));
  }
  Release(lsn);
}

void Replicator::Release(Lsn lsn) {
  RecordActivity();
  if (lsn <= stream_.released_lsn) return;
  if (stream_.released_lsn == stream_.commit_point) progress_time_ns_ = stream_.GetNowNs();
  stream_.released_lsn = lsn;
  for (const auto& link : links_) link->SendLog();
  DiscardSentLog();
}

storage::AttachRequest Replicator::MakeAttachRequest(uint64_t boot_id, bool creates_copy) {
  storage::AttachRequest request{{options_.volume_id, stream_.epoch, boot_id}, history_};
  request.commit_point = stream_.commit_point;
  request.writer_address = writer_address_;
  if (creates_copy) request.fence.empty_copy = opening_.identity;
  for (const auto& link : links_) request.peers.push_back(link->GetMember());
  // Until the marker commits, a node that is no longer a member may hold the only copy of the chosen tail.
  if (stream_.commit_point == 0 && FindLink(opening_.log_holder.name) == nullptr) {
    request.peers.push_back(opening_.log_holder);
  }
  return request;
}

void Replicator::OnLinkChange(NodeLink& link) {
  RecordActivity();
  if (link.GetSession().is_attached && !link.IsTrusted() && !link.GetSession().is_admission_sent) {
    RequestFreshReplies();
  }
  OnAcknowledgement(link);
  UpdateQuorumState();
  observer_.OnLinkChange();
}

void Replicator::UpdateCatchUpState() {
  const auto is_catching_up = [&](const auto& member_link) {
    const NodeLink::Session& session = member_link->GetSession();
    // A node at the end of a slow connection does not know how far behind it is.
    return session.is_catching_up ||
           (session.is_attached && session.flushed_lsn + options_.send_window_bytes < stream_.commit_point);
  };
  const int64_t now_ns = stream_.GetNowNs();
  stream_.is_member_catching_up = std::ranges::any_of(links_, is_catching_up);
  if (!stream_.is_member_catching_up) {
    catch_up_monitor_.Reset();
  } else if (catch_up_monitor_.IsSampleDue(now_ns)) {
    CatchUpMonitor::LsnsByMember flushed_lsns;
    for (const auto& link : links_) {
      if (is_catching_up(link)) flushed_lsns[link->GetMember().name] = link->GetSession().flushed_lsn;
    }
    catch_up_monitor_.AddSample(now_ns, stream_.commit_point, std::move(flushed_lsns));
  }
  stream_.halves_catch_up_rate = catch_up_monitor_.NeedsHalfRate();
  if (!catch_up_rate_.IsSampleDue(now_ns)) return;
  CatchUpMonitor::LsnsByMember lagging_lsns;
  for (const auto& link : links_) {
    const NodeLink::Session& session = link->GetSession();
    if (is_catching_up(link))
      lagging_lsns[link->GetMember().name] = session.lagging_follower_lsn.value_or(session.flushed_lsn);
  }
  catch_up_rate_.AddSample(now_ns, stream_.commit_point, std::move(lagging_lsns));
  stream_.catch_up_bytes_per_second = catch_up_rate_.GetBytesPerSecond();
}

void Replicator::OnAcknowledgement(const NodeLink& link) {
  UpdateCatchUpState();
  UpdateFreshToken();
  AdmitNodes();
  if (!configuration_.absent_names.empty()) RecordAbsentMembersReturn();
  UpdateCommitPoint(link);
  if (IsMembershipChanging()) AdvanceMembership();
}

void Replicator::OnHigherEpoch() {
  CountRarePath("writer_fenced");
  LogWarning("volume {} has been opened by another writer", options_.volume_id);
  CloseLinks();
  SetQuorumState(QuorumState::kFenced);
}

void Replicator::OnNotice(const rpc::Message& message) {
  if (message.type == storage::ChangeMembersRequest::kType) {
    if (auto request = Decode<storage::ChangeMembersRequest>(message.payload))
      ChangeMembers(request->members);
  } else if (message.type == storage::ChangeSliceMapRequest::kType) {
    if (const auto request = Decode<storage::ChangeSliceMapRequest>(message.payload))
      ChangeSliceMap(*request);
  } else if (message.type == storage::NodeRestartedMessage::kType) {
    const auto notice = Decode<storage::NodeRestartedMessage>(message.payload);
    NodeLink* link = notice.has_value() ? FindLink(notice->node_name) : nullptr;
    if (link == nullptr) return;
    CountRarePath("writer_woken_by_restart");
    link->Connect();
    // After a power loss the old connection may still look open. Only a request shows that it is not.
    if (link->GetSession().is_attached) RequestFreshReplies();
  }
}

template <typename GetValue>
storage::Votes Replicator::CollectVotes(GetValue get_value) const {
  storage::Votes votes;
  for (const auto& link : links_) {
    const NodeLink::Session& session = link->GetSession();
    if (session.is_attached) votes.push_back({link->set_mask, session.trust, get_value(*link)});
  }
  return votes;
}

bool Replicator::HasTrustedQuorum() const {
  const auto votes = CollectVotes([](const NodeLink& link) { return link.IsTrusted() ? 1U : 0U; });
  return storage::FindQuorumValue(configuration_, votes) != 0;
}

NodeLink* Replicator::FindLink(std::string_view name) const {
  for (const auto& link : links_) {
    if (link->GetMember().name == name) return link.get();
  }
  return nullptr;
}

void Replicator::UpdateCommitPoint(const NodeLink& last_link) {
  if (stream_.commit_point == stream_.released_lsn) return;
  const auto votes =
      CollectVotes([](const NodeLink& link) { return link.IsTrusted() ? link.GetSession().flushed_lsn : 0; });
  const size_t quorum_size = IsMutationEnabled("acknowledge_at_three_copies") ? 3 : storage::kWriteQuorum;
  const Lsn commit_point = storage::FindQuorumValue(configuration_, votes, quorum_size);
  if (commit_point < serving_lsn_ || commit_point <= stream_.commit_point) return;
  const bool was_window_full = stream_.released_lsn > stream_.commit_point + options_.send_window_bytes;
  observer_.OnLogCommitted(std::exchange(stream_.commit_point, commit_point), commit_point);
  for (const auto& link : links_) {
    if (link->GetSession().needs_commit_point) {
      link->SendCommitPoint();
    } else if (was_window_full) {
      link->SendLog();
    }
  }
  progress_time_ns_ = stream_.GetNowNs();
  DiscardSentLog();
  if (stall_start_ns_.has_value()) UpdateQuorumState();
  observer_.OnCommitPoint(commit_point, last_link);
  if (slice_map_lsn_ != 0) ScheduleCommitPointForSlices();
}

// Slices get only committed log, so a read of the last commit waits until the nodes know of it. Under load,
// the next frame tells them first.
void Replicator::ScheduleCommitPointForSlices() {
  if (std::exchange(is_commit_point_scheduled_, true)) return;
  stream_.environment.loop.RunAfter(kSliceCommitPointDelayNs, lifetime_.Guard([this] {
    is_commit_point_scheduled_ = false;
    for (const auto& link : links_) link->SendCommitPoint();
  }));
}

void Replicator::ChangeSliceMap(const storage::ChangeSliceMapRequest& request) {
  if (request.replaced_lsn != slice_map_lsn_ || stream_.commit_point == 0 || lifetime_.HasEnded() ||
      !storage::ValidateSliceMap(request.map).ok())
    return;
  // A node of an earlier release would refuse the log from this entry on.
  const auto supports_slices = [](const auto& link) {
    return link->GetSession().is_attached &&
           link->GetChannel().GetPeerVersion() >= storage::kSlicingPeerVersion;
  };
  if (slice_map_lsn_ == 0 && !std::ranges::all_of(links_, supports_slices)) return;
  CountRarePath("slice_map_appended");
  slice_map_lsn_ = stream_.buffer.Append(storage::EntryKind::kSliceMap, Encode(request.map));
  Release(slice_map_lsn_);
  observer_.OnSliceMap(request.map);
}

void Replicator::DiscardSentLog() {
  Lsn lsn = stream_.commit_point;
  for (const auto& link : links_) {
    if (link->GetSession().is_attached) lsn = std::min(lsn, link->GetSentLsn());
  }
  const Lsn limit_lsn = stream_.released_lsn - std::min<Lsn>(stream_.released_lsn, buffer_limit_bytes_);
  if (stream_.buffer.IsMemoryShort()) lsn = stream_.commit_point;
  DiscardLog(std::min(stream_.commit_point, std::max(lsn, limit_lsn)), /*includes_last_chunk=*/false);
}

void Replicator::DiscardLog(Lsn lsn, bool includes_last_chunk) {
  stream_.buffer.Discard(lsn, includes_last_chunk);
  std::deque<CompressedFrame>& frames = stream_.compressed_frames;
  while (!frames.empty() && frames.front().end_lsn <= lsn) frames.pop_front();
}

void Replicator::RequestFreshReplies() {
  RecordActivity();
  stream_.required_token = stream_.TakeToken();
  for (const auto& link : links_) link->SendLog();
}

void Replicator::RenewLease() {
  if (renewal_token_.has_value() || lifetime_.HasEnded()) return;
  const int64_t expiry_ns = static_cast<int64_t>(fresh_token_) + options_.lease_ns;
  if (fresh_token_ != 0 && expiry_ns - stream_.GetNowNs() > options_.lease_ns / 2) {
    return observer_.OnLease(expiry_ns, true);
  }
  RequestFreshReplies();
  renewal_token_ = stream_.required_token;
}

// A successor's fence reaches four nodes, and so at least one of any that are sufficient.
void Replicator::UpdateFreshToken() {
  const auto votes = CollectVotes([](const NodeLink& link) { return link.GetSession().echoed_token; });
  const uint64_t token = storage::FindSufficientValue(
      configuration_, votes,
      stream_.commit_point == 0 ? opening_.max_rollback_nodes : options_.max_rollback_nodes);
  if (token <= fresh_token_) return;
  fresh_token_ = token;
  const int64_t expiry_ns = static_cast<int64_t>(token) + options_.lease_ns;
  const bool is_renewed =
      renewal_token_.has_value() && token >= *renewal_token_ && expiry_ns > stream_.GetNowNs();
  if (is_renewed) renewal_token_.reset();
  observer_.OnLease(expiry_ns, is_renewed);
}

bool Replicator::IsAdmissionPending() const {
  return std::any_of(links_.begin(), links_.end(), [](const auto& link) {
    return link->GetSession().is_attached && !link->IsTrusted() && !link->GetSession().is_admission_sent;
  });
}

// A restarted node may have forgotten a promise. It is admitted only after a check, begun after its boot id
// was seen, has shown that no higher epoch exists.
void Replicator::AdmitNodes() {
  for (const auto& link : links_) {
    const NodeLink::Session& session = link->GetSession();
    if (!session.is_attached || link->IsTrusted() || session.is_admission_sent) continue;
    if (std::max(fresh_token_, confirmed_token_) > session.attach_token ||
        IsMutationEnabled("readmit_without_asking")) {
      link->SendAdmission(stream_.released_lsn);
    }
  }
}

void Replicator::StartConfirmation() {
  if (!options_.confirm_generation || is_confirming_ || stream_.GetNowNs() < next_confirmation_ns_) return;
  is_confirming_ = true;
  stream_.environment.loop.StartFiber([this] {
    const uint64_t token = stream_.TakeToken();
    if (options_.confirm_generation() && !lifetime_.HasEnded()) {
      CountRarePath("generation_confirmed");
      confirmed_token_ = token;
      AdmitNodes();
    } else {
      next_confirmation_ns_ = stream_.GetNowNs() + options_.node_timeout_ns / 2;
    }
    is_confirming_ = false;
    confirmation_ended_.NotifyAll();
  });
}

void Replicator::ChangeMembers(std::vector<Member> members) {
  if (!storage::ValidateMembers(members).ok() || lifetime_.HasEnded()) return;
  const auto& final_members = configuration_.IsJoint() ? configuration_.next_members : configuration_.members;
  desired_members_ = HaveSameNames(members, final_members) ? std::vector<Member>() : std::move(members);
  UpdateLinks();
  RecordActivity();
}

void Replicator::RecordAbsentMembersReturn() {
  const auto is_admitted = [&](const std::string& name) { return FindLink(name)->IsTrusted(); };
  if (std::ranges::any_of(configuration_.absent_names, is_admitted))
    AppendConfiguration({configuration_.members});
}

void Replicator::AppendConfiguration(Configuration configuration) {
  configuration_ = std::move(configuration);
  configuration_lsn_ = stream_.buffer.Append(storage::EntryKind::kConfiguration, Encode(configuration_));
  UpdateLinks();
  Release(configuration_lsn_);
}

// Adds the links that are missing. A new member is a non-voter until the JOINT entry.
void Replicator::UpdateLinks() {
  std::vector<Member> members = configuration_.GetAllMembers();
  for (Member& member : members) member = ResolveAddress(options_, member);
  members.insert(members.end(), desired_members_.begin(), desired_members_.end());
  const size_t old_link_count = links_.size();
  for (const Member& member : members) {
    if (FindLink(member.name) != nullptr) continue;
    links_.push_back(std::make_shared<NodeLink>(stream_, static_cast<NodeLink::Owner&>(*this), member));
    links_.back()->Connect();
  }
  if (links_.size() != old_link_count) SendPeers();
  for (const auto& link : links_)
    link->set_mask = storage::GetSetMask(configuration_, link->GetMember().name);
}

void Replicator::PublishAddress(std::string address) {
  writer_address_ = std::move(address);
  SendPeers();
}

void Replicator::SendPeers() {
  for (const auto& link : links_) link->SendPeers();
}

void Replicator::RetireLinks() {
  if (configuration_.IsJoint() || stream_.commit_point < std::max(serving_lsn_, configuration_lsn_)) return;
  const size_t retired_count = std::erase_if(links_, [&](const std::shared_ptr<NodeLink>& link) {
    if (link->set_mask != 0 || FindMember(desired_members_, link->GetMember().name) != nullptr) return false;
    if (std::shared_ptr<rpc::Channel> channel = link->Retire()) {
      retired_channels_.push_back(std::move(channel));
      stream_.environment.loop.RunAfter(kRetiredChannelLifetimeNs, lifetime_.Guard([this] {
        retired_channels_.erase(retired_channels_.begin());
      }));
    }
    return true;
  });
  if (retired_count > 0) SendPeers();
}

bool Replicator::IsMembershipChanging() const {
  return configuration_.IsJoint() || !desired_members_.empty() ||
         links_.size() > configuration_.members.size();
}

void Replicator::AdvanceMembership() {
  if (stream_.commit_point < std::max(serving_lsn_, configuration_lsn_)) return;
  if (configuration_.IsJoint()) {
    CountRarePath("final_configuration_appended");
    LogInfo("volume {}: completing a change of membership", options_.volume_id);
    return AppendConfiguration({configuration_.next_members});
  }
  if (desired_members_.empty()) return;
  // The change waits for every new member, so that it never lowers the number of copies.
  for (const Member& member : desired_members_) {
    const NodeLink& link = *FindLink(member.name);
    if (link.set_mask != 0) continue;
    if (!link.IsTrusted() || link.GetSession().flushed_lsn + buffer_limit_bytes_ < stream_.commit_point)
      return;
  }
  Configuration joint{configuration_.members, desired_members_};
  // Without a live quorum in the new set, the JOINT entry would stop all commits.
  const auto votes = CollectVotes([&](const NodeLink& link) {
    return link.IsTrusted() && FindMember(desired_members_, link.GetMember().name) != nullptr ? 1U : 0U;
  });
  if (std::count_if(votes.begin(), votes.end(), [](const storage::Vote& vote) { return vote.value != 0; }) <
      static_cast<ptrdiff_t>(storage::kWriteQuorum)) {
    return;
  }
  desired_members_.clear();
  CountRarePath("joint_configuration_appended");
  AppendConfiguration(IsMutationEnabled("swap_members_directly") ? Configuration{joint.next_members} : joint);
}

void Replicator::RecordActivity() {
  was_active_ = true;
  if (lifetime_.HasEnded() || std::exchange(is_monitoring_, true)) return;
  monitor_time_ns_ = stream_.GetNowNs() + options_.monitor_interval_ns;
  stream_.environment.loop.RunAt(monitor_time_ns_, lifetime_.Guard([this] { RunMonitor(); }));
}

// An overdue monitor shows that this process was paused. That time says nothing about the storage nodes.
void Replicator::DiscountPause() {
  const int64_t now_ns = stream_.GetNowNs();
  const int64_t pause_ns = now_ns - monitor_time_ns_;
  if (!is_monitoring_ || pause_ns < options_.stall_threshold_ns) return;
  CountRarePath("writer_pause_discounted");
  monitor_time_ns_ = now_ns;
  progress_time_ns_ = std::min(now_ns, progress_time_ns_ + pause_ns);
  if (stall_start_ns_.has_value()) stall_start_ns_ = std::min(now_ns, *stall_start_ns_ + pause_ns);
}

void Replicator::RunMonitor() {
  DiscountPause();
  RetireLinks();
  for (size_t index = 0; index < links_.size(); ++index) links_[index]->CheckProgress();
  const int64_t now_ns = stream_.GetNowNs();
  if (renewal_token_.has_value() &&
      now_ns - static_cast<int64_t>(stream_.required_token) > options_.lease_ns / 2) {
    RequestFreshReplies();
  }
  if (IsAdmissionPending()) StartConfirmation();
  if (IsMembershipChanging()) AdvanceMembership();
  UpdateQuorumState();

  const bool is_committed = stream_.commit_point == stream_.released_lsn;
  const bool is_awaiting_reply =
      std::any_of(links_.begin(), links_.end(), [](const auto& link) { return link->IsAwaitingReply(); });
  const bool is_quiet = !std::exchange(was_active_, false);
  if (is_quiet) {
    DiscardLog(stream_.commit_point, /*includes_last_chunk=*/true);
    for (const auto& link : links_) link->SendCommitPoint();
  }
  is_monitoring_ = false;
  if (!is_quiet || !is_committed || is_awaiting_reply || renewal_token_.has_value() || IsAdmissionPending() ||
      IsMembershipChanging() || state_ == QuorumState::kStalled) {
    RecordActivity();
    was_active_ = false;
  }
}

void Replicator::UpdateQuorumState() {
  if (state_ == QuorumState::kFenced || stream_.commit_point == 0) return;
  DiscountPause();
  const int64_t now_ns = stream_.GetNowNs();
  const bool is_stuck = stream_.commit_point < stream_.released_lsn &&
                        now_ns - progress_time_ns_ >= options_.stall_threshold_ns;
  if (!is_stuck && HasTrustedQuorum()) {
    stall_start_ns_.reset();
    return SetQuorumState(QuorumState::kAvailable);
  }
  if (!stall_start_ns_.has_value()) stall_start_ns_ = is_stuck ? progress_time_ns_ : now_ns;
  SetQuorumState(now_ns - *stall_start_ns_ >= options_.commit_timeout_ns ? QuorumState::kLost
                                                                         : QuorumState::kStalled);
}

void Replicator::SetQuorumState(QuorumState state) {
  const QuorumState old_state = std::exchange(state_, state);
  if (old_state == state) return;
  if (state == QuorumState::kLost) {
    CountRarePath("quorum_lost");
    LogWarning("volume {} has no write quorum; writes are refused until it returns", options_.volume_id);
  } else if (old_state == QuorumState::kLost && state == QuorumState::kAvailable) {
    LogInfo("volume {} has a write quorum again", options_.volume_id);
  }
  observer_.OnQuorumState(state);
}

}  // namespace tusker::volume
