#include "volume/node_link.h"

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "storage_protocol/frame_codec.h"

namespace tusker::volume {

using storage::CopyState;

constexpr int64_t kChunksPerResend = 4;

NodeLink::NodeLink(LogStream& stream, Owner& owner, storage::Member member)
    : ReadLink(std::make_shared<ReadTarget>(std::move(member))), stream_(stream), owner_(owner) {}

void NodeLink::UpdateReadTarget() {
  target->received_lsn.store(session_.received_lsn, std::memory_order_release);
  target->is_trusted.store(IsTrusted(), std::memory_order_release);
}

void NodeLink::Connect() {
  if (channel_ != nullptr || lifetime_.HasEnded()) return;
  stream_.environment.loop.CancelTimer(std::exchange(reconnect_timer_, {}));
  connect_time_ns_ = stream_.GetNowNs();
  const io::Environment& environment = stream_.environment;
  channel_ = rpc::Channel::Connect(
      environment, environment.network.ConnectPreferringLocal(environment.loop, member_.address),
      stream_.options.cluster_key,
      {.on_message =
           lifetime_.Guard([this](rpc::Channel&, const rpc::Message& message) { OnMessage(message); }),
       .on_drain = lifetime_.Guard([this](rpc::Channel&) { SendLog(); }),
       .on_close = lifetime_.Guard([this](rpc::Channel&, const absl::Status&) { Disconnect(); })});
  is_unreachable_ = false;
  CallForState(storage::InspectRequest{stream_.options.volume_id}, &NodeLink::OnInspected);
}

void NodeLink::Disconnect() {
  if (channel_ == nullptr) return;
  std::exchange(channel_, nullptr)->Close();
  ++connection_number_;
  const bool was_attached = std::exchange(session_, {}).is_attached;
  UpdateReadTarget();
  reply_deadline_ns_ = io::kNoDeadline;
  if (was_attached) {
    LogInfo("volume {}: lost the connection to storage node {}", stream_.options.volume_id, member_.name);
    owner_.OnLinkChange(*this);
  }
  reconnect_timer_ =
      stream_.environment.loop.RunAfter(ChooseReconnectDelayNs(), lifetime_.Guard([this] { Connect(); }));
}

// A writer that has work does not wait for this delay: see CheckProgress.
int64_t NodeLink::ChooseReconnectDelayNs() {
  const QuorumVolumeOptions& options = stream_.options;
  const bool has_quorum = owner_.HasTrustedQuorum();
  // With an attempt always pending, all idle writers of a host would connect in the second in which a zone
  // returns.
  if (has_quorum && is_unreachable_) {
    const int64_t half_ns = options.idle_reconnect_ns / 2;
    return half_ns + static_cast<int64_t>(stream_.environment.random.GenerateUint64() % (half_ns + 1));
  }
  reconnect_delay_ns_ = std::min(std::max(2 * reconnect_delay_ns_, options.monitor_interval_ns / 4),
                                 has_quorum ? options.idle_reconnect_ns : options.node_timeout_ns / 2);
  return reconnect_delay_ns_;
}

std::shared_ptr<rpc::Channel> NodeLink::Retire() {
  std::shared_ptr<rpc::Channel> channel = session_.is_attached ? std::exchange(channel_, nullptr) : nullptr;
  if (channel != nullptr) channel->Send(storage::RetireMessage{stream_.options.volume_id, stream_.epoch});
  Close();
  return channel;
}

void NodeLink::Close() {
  if (lifetime_.HasEnded()) return;
  lifetime_.End();
  stream_.environment.loop.CancelTimer(reconnect_timer_);
  if (channel_ != nullptr) std::exchange(channel_, nullptr)->Close();
  session_ = {};
  UpdateReadTarget();
}

template <typename Request>
void NodeLink::CallForState(const Request& request, void (NodeLink::*on_state)(const CopyState&)) {
  channel_->StartCall(
      Request::kType, Encode(request), stream_.options.GetCallTimeoutNs(timeout_count_),
      lifetime_.Guard([this, on_state, number = connection_number_](absl::StatusOr<std::string_view> reply) {
        if (number != connection_number_) return;
        if (absl::IsDeadlineExceeded(reply.status())) {
          is_unreachable_ = channel_->IsConnecting();
          // A longer timeout helps only a node that is overloaded.
          if (!is_unreachable_) ++timeout_count_;
        }
        const std::optional<CopyState> state = reply.ok() ? Decode<CopyState>(*reply) : std::nullopt;
        if (!state.has_value() || state->node_name != member_.name) {
          LogDebug("storage node {}: {}", member_.name,
                   reply.ok() ? "wrong identity" : reply.status().ToString());
          return Disconnect();
        }
        if (state->promised_epoch > stream_.epoch) return owner_.OnHigherEpoch();
        (this->*on_state)(*state);
      }));
}

void NodeLink::OnInspected(const CopyState& state) {
  needs_peers_ = false;
  CallForState(owner_.MakeAttachRequest(state.boot_id, !state.exists), &NodeLink::OnAttached);
}

void NodeLink::OnAttached(const CopyState& state) {
  if (state.promised_epoch != stream_.epoch || state.log.end_lsn > stream_.released_lsn) return Disconnect();
  session_ = {.is_attached = true,
              .boot_id = state.boot_id,
              .trust = state.trust,
              .flushed_lsn = state.log.end_lsn,
              .received_lsn = state.log.end_lsn,
              .attach_token = stream_.TakeToken()};
  UpdateReadTarget();
  reconnect_delay_ns_ = 0;
  timeout_count_ = 0;
  sent_lsn_ = state.log.end_lsn;
  progress_time_ns_ = stream_.GetNowNs();
  needs_reply_ = true;
  if (needs_peers_) SendPeers();
  owner_.OnLinkChange(*this);
  SendLog();
}

void NodeLink::OnMessage(const rpc::Message& message) {
  if (message.type == storage::FencedMessage::kType) return owner_.OnHigherEpoch();
  if (message.type != storage::AcknowledgementMessage::kType) return owner_.OnNotice(message);
  const auto acknowledgement = Decode<storage::AcknowledgementMessage>(message.payload);
  if (!acknowledgement.has_value() || acknowledgement->received_lsn > stream_.released_lsn ||
      acknowledgement->flushed_lsn > acknowledgement->received_lsn ||
      acknowledgement->token > stream_.last_token) {
    return Disconnect();
  }
  if (session_.is_attached) OnAcknowledgement(*acknowledgement);
}

void NodeLink::OnAcknowledgement(const storage::AcknowledgementMessage& message) {
  const int64_t now_ns = stream_.GetNowNs();
  if (message.received_lsn > session_.received_lsn) {
    progress_time_ns_ = now_ns;
    resend_count_ = 0;
  }
  if (message.token > session_.echoed_token) {
    const int64_t round_trip_ns = now_ns - static_cast<int64_t>(message.token);
    if (round_trip_ns < target->min_round_trip_ns) target->min_round_trip_ns = round_trip_ns;
  }
  reply_deadline_ns_ =
      message.token >= reply_request_token_ ? io::kNoDeadline : now_ns + stream_.options.node_timeout_ns;
  session_.flushed_lsn = std::max(session_.flushed_lsn, message.flushed_lsn);
  session_.received_lsn = message.received_lsn;
  session_.echoed_token = message.token;
  session_.is_catching_up = message.is_catching_up;
  session_.needs_commit_point = message.needs_commit_point;
  session_.load = message.load;
  session_.lagging_follower_lsn = message.lagging_follower_lsn;
  const bool has_trust_changed = std::exchange(session_.trust, message.trust) != message.trust;
  UpdateReadTarget();
  if (message.needs_resend) StartResend(message.has_dropped_frames);
  if (message.needs_commit_point) SendCommitPoint();
  if (has_trust_changed) return owner_.OnLinkChange(*this);
  owner_.OnAcknowledgement(*this);
}

// The node is short of memory, so it gets a few frames for each acknowledgement instead of the whole window.
void NodeLink::StartResend(bool has_dropped_frames) {
  const Lsn start_lsn = session_.received_lsn;
  session_.resend_lsn = has_dropped_frames ? start_lsn : std::max(session_.resend_lsn, start_lsn);
  session_.resend_end_lsn =
      std::min<Lsn>(sent_lsn_, start_lsn + kChunksPerResend * stream_.options.log_chunk_bytes);
  SendLog();
}

bool NodeLink::HasSocketRoom() {
  const auto has_room = [&] {
    return static_cast<int64_t>(channel_->GetUnsentBytes()) < stream_.options.max_unsent_bytes;
  };
  if (has_room()) return true;
  channel_->Flush();
  return has_room();
}

void NodeLink::SendLog() {
  if (!session_.is_attached) return;
  if (sent_lsn_ < stream_.buffer.GetStartLsn()) {
    // The buffer does not wait for a lagging node. The node sees the gap, and fills it from its peers.
    CountRarePath("lagging_node_skipped");
    sent_lsn_ = stream_.buffer.GetStartLsn();
    needs_empty_frame_ = true;
  }
  if (reply_request_token_ < stream_.required_token) needs_reply_ = true;
  if (session_.received_lsn >= sent_lsn_ && sent_lsn_ < stream_.released_lsn)
    progress_time_ns_ = stream_.GetNowNs();
  // Until the marker commits, the commit point is zero. It may also be waiting for this node's admission.
  const Lsn window_start_lsn = std::max(stream_.commit_point, stream_.buffer.GetStartLsn());
  const Lsn window_end_lsn =
      std::max(window_start_lsn + stream_.options.send_window_bytes, session_.admission_lsn);
  while (session_.resend_lsn < session_.resend_end_lsn &&
         session_.resend_lsn >= stream_.buffer.GetStartLsn() && HasSocketRoom()) {
    CountRarePath("dropped_frame_resent");
    SendFrame(session_.resend_lsn, sent_lsn_);
  }
  while (sent_lsn_ < std::min(stream_.released_lsn, window_end_lsn) && HasSocketRoom()) {
    SendFrame(sent_lsn_, stream_.released_lsn);
  }
  if ((needs_empty_frame_ || needs_reply_) && HasSocketRoom()) SendFrame(sent_lsn_, sent_lsn_);
}

void NodeLink::SendFrame(Lsn& lsn, Lsn end_lsn) {
  const auto next = std::ranges::lower_bound(stream_.compressed_frames, lsn, {}, &CompressedFrame::start_lsn);
  const bool has_next = next != stream_.compressed_frames.end() && next->end_lsn <= end_lsn &&
                        channel_->GetPeerVersion() >= storage::kCompressionPeerVersion;
  const bool is_compressed = has_next && next->start_lsn == lsn;
  std::string_view frame;
  if (is_compressed) {
    frame = next->bytes;
  } else if (lsn < end_lsn) {
    frame = stream_.buffer.GetFrame(lsn, has_next ? next->start_lsn : end_lsn);
  }
  const storage::AppendMessage message{
      .volume_id = stream_.options.volume_id,
      .epoch = stream_.epoch,
      .start_lsn = lsn,
      .commit_point = stream_.commit_point,
      .token = stream_.TakeToken(),
      .needs_reply = std::exchange(needs_reply_, false),
      .checksum = is_compressed ? next->checksum : ComputeChecksum(frame, lsn),
      .is_member_catching_up = stream_.is_member_catching_up,
      .halves_catch_up_rate = stream_.halves_catch_up_rate,
      .is_compressed = is_compressed,
      .catch_up_bytes_per_second = stream_.catch_up_bytes_per_second};
  lsn = is_compressed ? next->end_lsn : lsn + frame.size();
  channel_->Send(storage::AppendMessage::kType, Encode(message), frame);
  sent_commit_point_ = message.commit_point;
  needs_empty_frame_ = false;
  if (!message.needs_reply) return;
  reply_request_token_ = message.token;
  reply_deadline_ns_ = std::min(reply_deadline_ns_, stream_.GetNowNs() + stream_.options.node_timeout_ns);
}

void NodeLink::SendCommitPoint() {
  if (sent_commit_point_ < stream_.commit_point) needs_empty_frame_ = true;
  SendLog();
}

void NodeLink::SendAdmission(Lsn required_lsn) {
  session_.is_admission_sent = true;
  session_.admission_lsn = required_lsn;
  channel_->Send(
      storage::AdmitMessage{stream_.options.volume_id, stream_.epoch, session_.boot_id, required_lsn});
  SendLog();
}

void NodeLink::SendPeers() {
  needs_peers_ = !session_.is_attached;
  if (needs_peers_) return;
  channel_->StartCall(storage::AttachRequest::kType,
                      Encode(owner_.MakeAttachRequest(session_.boot_id, false)),
                      stream_.options.node_timeout_ns, [](absl::StatusOr<std::string_view>) {});
}

void NodeLink::CheckProgress() {
  const QuorumVolumeOptions& options = stream_.options;
  const int64_t now_ns = stream_.GetNowNs();
  if (now_ns - connect_time_ns_ >= 2 * options.monitor_interval_ns) Connect();
  if (!session_.is_attached) return;
  if (now_ns >= reply_deadline_ns_) {
    CountRarePath("node_timed_out");
    return Disconnect();
  }
  if (session_.flushed_lsn >= stream_.released_lsn || now_ns - progress_time_ns_ < options.stall_threshold_ns)
    return;

  // Thousands of stalled writers that probed and resent at a fixed rate would keep a node overloaded.
  const int64_t stall_ns = now_ns - progress_time_ns_;
  if (reply_deadline_ns_ != io::kNoDeadline ||
      now_ns - probe_time_ns_ < std::min(stall_ns / 2, options.node_timeout_ns))
    return;
  probe_time_ns_ = now_ns;
  // The node answers, but lacks log that only this buffer may hold: it has dropped frames for lack of memory.
  if (now_ns - std::max(progress_time_ns_, resend_time_ns_) >= options.GetCallTimeoutNs(resend_count_) / 2 &&
      session_.received_lsn < sent_lsn_ && session_.received_lsn >= stream_.buffer.GetStartLsn()) {
    CountRarePath("log_resent");
    sent_lsn_ = session_.received_lsn;
    session_.resend_end_lsn = 0;
    resend_time_ns_ = now_ns;
    ++resend_count_;
  }
  needs_reply_ = true;
  reply_deadline_ns_ = now_ns + options.node_timeout_ns;
  SendLog();
}

}  // namespace tusker::volume
