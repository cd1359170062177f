#include "volume/replica/log_publisher.h"

#include "common/fault_injection.h"
#include "common/status.h"

namespace tusker::volume {
namespace {

// One write for each commit batch would take a sixth more of the volume's thread.
constexpr int64_t kFlushDelayNs = 4 * kMillisecond;
constexpr size_t kMaxSubscriberCount = 16;

}  // namespace

absl::StatusOr<std::string> LogPublisher::Listen(const std::string& address, MessageHandler on_message) {
  if (server_ != nullptr) return server_->GetAddress();
  rpc::Channel::Handlers handlers;
  handlers.on_message = [this, on_other_message = std::move(on_message)](rpc::Channel& channel,
                                                                         const rpc::Message& message) {
    if (message.type == SubscribeMessage::kType) return Subscribe(channel, message.payload);
    FlushPendingFrame();  // A replica that gets a snapshot waits for the log up to it.
    if (on_other_message) on_other_message(channel, message);
  };
  TUSKER_ASSIGN_OR_RETURN(
      server_, rpc::Server::Listen(environment_, address, options_.cluster_key, std::move(handlers)));
  return server_->GetAddress();
}

void LogPublisher::Subscribe(rpc::Channel& channel, std::string_view payload) {
  const auto request = Decode<SubscribeMessage>(payload);
  if (!request || request->volume_id != options_.volume_id || !limit_redo_version_(request->redo_version))
    return server_->CloseChannel(channel);
  if (subscribers_.size() == kMaxSubscriberCount) server_->CloseChannel(*subscribers_.front().channel);
  FlushPendingFrame();  // The first message of a stream is a LogPosition.
  subscribers_.push_back({channel.shared_from_this(),
                          {accountant_, memory::Consumer::kLog},
                          environment_.GetClock().GetMonotonicNs()});
  SendHeartbeats();
}

void LogPublisher::PublishFrame(storage::Lsn start_lsn, std::string_view frame) {
  if (pending_frame_.empty()) {
    pending_start_lsn_ = start_lsn;
    flush_timer_ =
        environment_.loop.RunAfter(kFlushDelayNs, lifetime_.Guard([this] { FlushPendingFrame(); }));
  }
  pending_frame_ += frame;
  if (std::ssize(pending_frame_) >= options_.log_chunk_bytes) FlushPendingFrame();
}

void LogPublisher::FlushPendingFrame() {
  if (pending_frame_.empty()) return;
  environment_.loop.CancelTimer(flush_timer_);
  const std::string payload = Encode(CommittedFrame{pending_start_lsn_, std::exchange(pending_frame_, {})});
  for (Subscriber& subscriber : subscribers_) SendIfRoom(subscriber, CommittedFrame::kType, payload);
}

void LogPublisher::SendIfRoom(Subscriber& subscriber, rpc::MessageType type, std::string_view payload) {
  if (subscriber.channel->IsClosed()) return;
  const auto unsent_bytes = static_cast<int64_t>(subscriber.channel->GetUnsentBytes());
  const int64_t sent_bytes = std::max<int64_t>(subscriber.backlog.GetBytes() - unsent_bytes, 0);
  subscriber.backlog.Shrink(sent_bytes);
  if (sent_bytes > 0 || unsent_bytes == 0)
    subscriber.progress_time_ns = environment_.GetClock().GetMonotonicNs();
  const bool is_full =
      unsent_bytes >= options_.send_window_bytes && !IsMutationEnabled("unbounded_replica_backlog");
  if (type == LogPosition::kType && !is_full) {
    // A writer that is short of memory must not look dead.
    subscriber.backlog.ForceGrow(std::ssize(payload));
  } else if (is_full || !subscriber.backlog.TryGrow(std::ssize(payload))) {
    return CountRarePath("replica_message_dropped");
  }
  subscriber.channel->Send(type, payload);
}

void LogPublisher::SendHeartbeats() {
  environment_.loop.CancelTimer(heartbeat_timer_);
  FlushPendingFrame();
  const std::string payload = Encode(get_position_());
  for (Subscriber& subscriber : subscribers_) {
    SendIfRoom(subscriber, LogPosition::kType, payload);
    // Only closing the connection frees the backlog of a replica that has stopped reading.
    const int64_t stall_ns = environment_.GetClock().GetMonotonicNs() - subscriber.progress_time_ns;
    if (subscriber.channel->IsClosed() || stall_ns > options_.node_timeout_ns)
      server_->CloseChannel(*subscriber.channel);
  }
  subscribers_.remove_if([](const Subscriber& subscriber) { return subscriber.channel->IsClosed(); });
  if (subscribers_.empty()) return;
  heartbeat_timer_ = environment_.loop.RunAfter(options_.replica_heartbeat_interval_ns,
                                                lifetime_.Guard([this] { SendHeartbeats(); }));
}

}  // namespace tusker::volume
