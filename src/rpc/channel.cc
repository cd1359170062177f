#include "rpc/channel.h"

#include <fmt/core.h>

#include "common/check.h"
#include "common/crypto.h"
#include "common/units.h"
#include "io/tls.h"

namespace tusker::rpc {
namespace {

// Hello: magic, the oldest and the newest version that the sender speaks, and a nonce.
constexpr std::string_view kMagic = "TSKR";
constexpr uint16_t kOldestVersion = 1;
constexpr uint16_t kNewestVersion = 6;
constexpr size_t kNonceBytes = 16;
constexpr size_t kHelloBytes = kMagic.size() + 2 * sizeof(uint16_t) + kNonceBytes;
constexpr int64_t kHandshakeTimeoutNs = 10 * kSecond;

// Frame: payload length (4 bytes), call id (4), type (2), payload.
constexpr size_t kFrameHeaderBytes = 10;
constexpr MessageType kReplyType = 0xffff;
constexpr MessageType kErrorReplyType = 0xfffe;
constexpr MessageType kPingType = 0xfffd;
constexpr MessageType kPongType = 0xfffc;

absl::Status MakeMessageSizeError(size_t payload_bytes) {
  return absl::ResourceExhaustedError(
      fmt::format("a message of {} bytes exceeds the limit of {}", payload_bytes, kMaxMessageBytes));
}

}  // namespace

std::shared_ptr<Channel> Channel::Connect(const io::Environment& environment, const std::string& address,
                                          std::string cluster_key, Handlers handlers) {
  return Connect(environment, environment.network.Connect(environment.loop, address), std::move(cluster_key),
                 std::move(handlers));
}

std::shared_ptr<Channel> Channel::Connect(const io::Environment& environment,
                                          std::unique_ptr<io::Stream> stream, std::string cluster_key,
                                          Handlers handlers) {
  return std::shared_ptr<Channel>(
      new Channel(environment, std::move(stream), std::move(cluster_key), std::move(handlers), false));
}

std::shared_ptr<Channel> Channel::Accept(const io::Environment& environment,
                                         std::unique_ptr<io::Stream> stream, std::string cluster_key,
                                         Handlers handlers) {
  return std::shared_ptr<Channel>(
      new Channel(environment, std::move(stream), std::move(cluster_key), std::move(handlers), true));
}

Channel::Channel(const io::Environment& environment, std::unique_ptr<io::Stream> stream,
                 std::string cluster_key, Handlers handlers, bool is_server)
    : loop_(&environment.loop),
      stream_(std::move(stream)),
      cluster_key_(std::move(cluster_key)),
      handlers_(std::move(handlers)),
      is_server_(is_server) {
  handshake_timer_ = loop_->RunAfter(kHandshakeTimeoutNs,
                                     [this] { OnClose(absl::UnavailableError("the handshake timed out")); });
  stream_->SetHandler(this);
  stream_->RunWhenPeerIsKnown([this, &random = environment.random] { StartHandshake(random); });
}

Channel::~Channel() { Close(); }

void Channel::StartHandshake(io::Random& random) {
  if (!stream_->IsLoopback()) {
    stream_->EnableCoalescing();
    stream_ =
        io::StartSharedKeyTls(*loop_, std::move(stream_), ComputeHmacSha256(cluster_key_, "tls"), is_server_);
    stream_->SetHandler(this);
  }
  own_hello_ = kMagic;
  Append<uint16_t>(own_hello_, kOldestVersion);
  Append<uint16_t>(own_hello_, kNewestVersion);
  own_hello_ += random.GenerateBytes(kNonceBytes);
  stream_->Write(own_hello_);
}

uint16_t Channel::GetPeerVersion() const {
  return peer_hello_.empty() ? 0 : Load<uint16_t>(peer_hello_.data() + kMagic.size() + sizeof(uint16_t));
}

std::string Channel::ComputeProof(bool is_server) const {
  return ComputeHmacSha256(
      cluster_key_,
      (is_server ? "server" : "client") + (is_server_ ? peer_hello_ + own_hello_ : own_hello_ + peer_hello_));
}

size_t Channel::ContinueHandshake(std::string_view input) {
  if (state_ == State::kAwaitingHello) {
    if (input.size() < kHelloBytes) return 0;
    peer_hello_ = input.substr(0, kHelloBytes);
    ByteReader hello(peer_hello_);
    if (hello.ReadBytes(kMagic.size()) != kMagic || hello.Read<uint16_t>() > kNewestVersion ||
        hello.Read<uint16_t>() < kOldestVersion) {
      OnClose(absl::UnimplementedError("the peer does not speak a known version of Tusker's protocol"));
      return 0;
    }
    // The server proves itself only to a client that has, so a stranger gets nothing derived from the key.
    if (!is_server_) stream_->Write(ComputeProof(false));
    state_ = State::kAwaitingProof;
    return kHelloBytes;
  }
  if (input.size() < kSha256Bytes) return 0;
  if (!AreSecretsEqual(input.substr(0, kSha256Bytes), ComputeProof(!is_server_))) {
    OnClose(absl::UnauthenticatedError("the peer has a different cluster key"));
    return 0;
  }
  if (is_server_) stream_->Write(ComputeProof(true));
  state_ = State::kReady;
  loop_->CancelTimer(std::exchange(handshake_timer_, {}));
  stream_->Write(std::exchange(early_output_, {}));
  if (handlers_.on_ready) handlers_.on_ready(*this);
  return kSha256Bytes;
}

size_t Channel::OnData(std::string_view input) {
  const std::shared_ptr<Channel> self = shared_from_this();
  const size_t input_bytes = input.size();
  // Stops when a handler has dropped the last outside reference, since its captures may be gone too.
  while (!IsClosed() && is_reading_ && self.use_count() > 1) {
    if (state_ != State::kReady) {
      const size_t consumed_bytes = ContinueHandshake(input);
      if (consumed_bytes == 0) break;
      input.remove_prefix(consumed_bytes);
      continue;
    }
    if (input.size() < kFrameHeaderBytes) break;
    const size_t payload_bytes = Load<uint32_t>(input.data());
    if (payload_bytes > max_input_message_bytes_) {
      OnClose(absl::DataLossError("the peer sent a message of " + std::to_string(payload_bytes) + " bytes"));
      break;
    }
    if (input.size() < kFrameHeaderBytes + payload_bytes) break;
    const Message message{.type = Load<MessageType>(input.data() + 8),
                          .call_id = Load<uint32_t>(input.data() + 4),
                          .payload = input.substr(kFrameHeaderBytes, payload_bytes)};
    input.remove_prefix(kFrameHeaderBytes + payload_bytes);
    DispatchFrame(message);
  }
  return input_bytes - input.size();
}

void Channel::DispatchFrame(const Message& message) {
  if (message.type == kReplyType) {
    FinishCall(message.call_id, message.payload);
  } else if (message.type == kErrorReplyType) {
    ByteReader reader(message.payload);
    const auto code = static_cast<absl::StatusCode>(std::max<int>(reader.Read<uint8_t>(), 1));
    FinishCall(message.call_id, absl::Status(code, std::string(reader.GetRemaining())));
  } else if (message.type == kPingType) {
    Send(kPongType, {});
  } else if (message.type == kPongType) {
    --unanswered_ping_count_;
  } else if (handlers_.on_message) {
    handlers_.on_message(*this, message);
  }
}

void Channel::OnClose(const absl::Status& reason) {
  const std::shared_ptr<Channel> self = shared_from_this();
  Close();
  if (handlers_.on_close) handlers_.on_close(*this, reason);
}

void Channel::OnDrain() {
  const std::shared_ptr<Channel> self = shared_from_this();
  if (handlers_.on_drain) handlers_.on_drain(*this);
}

void Channel::WriteFrame(MessageType type, uint32_t call_id, std::string_view head, std::string_view tail) {
  if (IsClosed()) return;
  TUSKER_CHECK(head.size() + tail.size() <= kMaxMessageBytes);
  char header[kFrameHeaderBytes];
  Store<uint32_t>(header, head.size() + tail.size());
  Store<uint32_t>(header + 4, call_id);
  Store<MessageType>(header + 8, type);
  for (const std::string_view part : {std::string_view(header, sizeof header), head, tail}) {
    if (part.empty()) continue;
    if (state_ == State::kReady) {
      stream_->Write(part);
    } else {
      early_output_.append(part);
    }
  }
}

void Channel::Send(MessageType type, std::string_view head, std::string_view tail) {
  WriteFrame(type, 0, head, tail);
}

void Channel::SendPing() {
  if (GetPeerVersion() < 2) return;
  ++unanswered_ping_count_;
  Send(kPingType, {});
}

void Channel::Reply(uint32_t call_id, std::string_view head, std::string_view tail) {
  if (const size_t payload_bytes = head.size() + tail.size(); payload_bytes > kMaxMessageBytes)
    return ReplyError(call_id, MakeMessageSizeError(payload_bytes));
  WriteFrame(kReplyType, call_id, head, tail);
}

void Channel::ReplyError(uint32_t call_id, const absl::Status& error) {
  const char code = static_cast<char>(error.code());
  WriteFrame(kErrorReplyType, call_id, {&code, 1}, {error.message().data(), error.message().size()});
}

void Channel::StartCall(MessageType type, std::string_view payload, int64_t timeout_ns,
                        ReplyHandler on_reply) {
  if (IsClosed()) return FailCallLater(std::move(on_reply));
  if (payload.size() > kMaxMessageBytes)
    return FailCallLater(std::move(on_reply), MakeMessageSizeError(payload.size()));
  if (++last_call_id_ == 0) ++last_call_id_;
  const io::TimerId timer = loop_->RunAfter(timeout_ns, [this, call_id = last_call_id_] {
    FinishCall(call_id, absl::DeadlineExceededError("the peer did not reply in time"));
  });
  pending_calls_.emplace(last_call_id_, PendingCall{std::move(on_reply), timer});
  WriteFrame(type, last_call_id_, payload, {});
}

void Channel::FinishCall(uint32_t call_id, absl::StatusOr<std::string_view> result) {
  const auto entry = pending_calls_.find(call_id);
  if (entry == pending_calls_.end()) return;
  PendingCall call = std::move(entry->second);
  pending_calls_.erase(entry);
  loop_->CancelTimer(call.timer);
  call.on_reply(std::move(result));
}

void Channel::FailCallLater(ReplyHandler on_reply, const absl::Status& error) {
  loop_->Post([on_reply = std::move(on_reply), error]() mutable { on_reply(error); });
}

absl::StatusOr<std::string> Channel::CallAndWait(MessageType type, std::string_view payload,
                                                 int64_t timeout_ns) {
  absl::StatusOr<std::string> result;
  io::Event replied;
  StartCall(type, payload, timeout_ns, [&](absl::StatusOr<std::string_view> reply) {
    result = reply.ok() ? absl::StatusOr<std::string>(std::string(*reply)) : reply.status();
    replied.Set();
  });
  replied.Wait();
  return result;
}

void Channel::Close() {
  if (IsClosed()) return;
  stream_.reset();
  early_output_.clear();
  if (state_ != State::kReady) loop_->CancelTimer(handshake_timer_);
  for (auto& [call_id, call] : std::exchange(pending_calls_, {})) {
    loop_->CancelTimer(call.timer);
    FailCallLater(std::move(call.on_reply));
  }
}

// A client's first bytes are few, so they stay unsent only until the connection is established.
bool Channel::IsConnecting() const {
  return !IsClosed() && state_ == State::kAwaitingHello &&
         (own_hello_.empty() || stream_->GetUnsentBytes() > 0);
}

size_t Channel::GetUnsentBytes() const {
  return IsClosed() ? 0 : early_output_.size() + stream_->GetUnsentBytes();
}

void Channel::Flush() {
  if (!IsClosed()) stream_->Flush();
}

void Channel::SetReading(bool is_reading) {
  is_reading_ = is_reading;
  if (!IsClosed()) stream_->SetReading(is_reading);
}

void Channel::DetachFromLoop() {
  TUSKER_CHECK(state_ == State::kReady && pending_calls_.empty());
  if (!IsClosed()) stream_->DetachFromLoop();
}

void Channel::AttachToLoop(io::EventLoop& loop) {
  loop_ = &loop;
  if (!IsClosed()) stream_->AttachToLoop(loop);
}

}  // namespace tusker::rpc
