// An authenticated, ordered, two-way message link between two nodes. It belongs to one loop.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "io/environment.h"
#include "io/sync.h"

namespace tusker::rpc {

// 1-99: the storage protocol. 100-149: gateway links. 150-199: the control plane.
using MessageType = uint16_t;

inline constexpr size_t kMaxMessageBytes = size_t{64} << 20;

struct Message {
  MessageType type = 0;
  uint32_t call_id = 0;      // Nonzero if the sender waits for Reply or ReplyError.
  std::string_view payload;  // Valid only during the handler.
};

// Both ends prove that they know the cluster key before any message passes, and use TLS with that key unless
// the stream is on loopback. Messages sent earlier are buffered. A channel never reconnects. Dropping the
// last reference closes it; do that, or Close, on its loop.
class Channel final : public std::enable_shared_from_this<Channel>, private io::StreamHandler {
 public:
  // Each is optional, and runs as a task of the loop.
  struct Handlers {
    std::function<void(Channel&, const Message&)> on_message;
    std::function<void(Channel&)> on_ready;                       // Authenticated.
    std::function<void(Channel&)> on_drain;                       // See StreamHandler::OnDrain.
    std::function<void(Channel&, const absl::Status&)> on_close;  // Not called after Close.
  };
  // Runs exactly once, as a task of the loop. The payload is valid only during the call.
  using ReplyHandler = absl::AnyInvocable<void(absl::StatusOr<std::string_view>)>;

  static std::shared_ptr<Channel> Connect(const io::Environment& environment, const std::string& address,
                                          std::string cluster_key, Handlers handlers);
  // The client's end of a stream that the caller has opened.
  static std::shared_ptr<Channel> Connect(const io::Environment& environment,
                                          std::unique_ptr<io::Stream> stream, std::string cluster_key,
                                          Handlers handlers);
  static std::shared_ptr<Channel> Accept(const io::Environment& environment,
                                         std::unique_ptr<io::Stream> stream, std::string cluster_key,
                                         Handlers handlers);
  ~Channel();

  // The payload is `head` followed by `tail`. Does nothing on a closed channel.
  void Send(MessageType type, std::string_view head, std::string_view tail = {});
  // Fails with kDeadlineExceeded, with kUnavailable if the channel closes, or with the peer's status.
  void StartCall(MessageType type, std::string_view payload, int64_t timeout_ns, ReplyHandler on_reply);
  void Reply(uint32_t call_id, std::string_view head, std::string_view tail = {});
  void ReplyError(uint32_t call_id, const absl::Status& error);

  // For structs (see common/codec.h) with `static constexpr MessageType kType`.
  template <typename Struct>
  void Send(const Struct& message) {
    Send(Struct::kType, Encode(message));
  }
  // Parks the calling fiber. Request::Reply must not have string_view fields.
  template <typename Request>
  absl::StatusOr<typename Request::Reply> Call(const Request& request, int64_t timeout_ns) {
    absl::StatusOr<std::string> payload = CallAndWait(Request::kType, Encode(request), timeout_ns);
    if (!payload.ok()) return payload.status();
    if (auto reply = Decode<typename Request::Reply>(*payload)) return *std::move(reply);
    return absl::DataLossError("malformed reply");
  }

  // The newest protocol version that the peer speaks, or 0 before its hello. Release 0.1.0 speaks 1. A peer
  // ignores a message type that it does not know, so a call of such a type would only time out.
  uint16_t GetPeerVersion() const;
  // The peer's channel answers a ping by itself, which shows that its loop runs. Unlike a call, a ping
  // survives DetachFromLoop. None is sent to a peer of version 1.
  void SendPing();
  bool HasUnansweredPing() const { return unanswered_ping_count_ != 0; }

  // Fails the calls in flight.
  void Close();
  bool IsClosed() const { return stream_ == nullptr; }
  bool IsReady() const { return !IsClosed() && state_ == State::kReady; }
  // True while not even the peer's kernel has answered, which tells an unreachable peer from a slow one.
  bool IsConnecting() const;
  size_t GetUnsentBytes() const;
  void Flush();
  void SetReading(bool is_reading);
  // For a peer that is not trusted with memory. A longer message closes the channel.
  void LimitInputMessageSize(size_t max_bytes) { max_input_message_bytes_ = max_bytes; }

  // See io::Stream. The channel must be ready, with no call in flight.
  void DetachFromLoop();
  void AttachToLoop(io::EventLoop& loop);

 private:
  enum class State { kAwaitingHello, kAwaitingProof, kReady };
  struct PendingCall {
    ReplyHandler on_reply;
    io::TimerId timer;
  };

  Channel(const io::Environment& environment, std::unique_ptr<io::Stream> stream, std::string cluster_key,
          Handlers handlers, bool is_server);

  size_t OnData(std::string_view input) override;
  void OnClose(const absl::Status& reason) override;
  void OnDrain() override;

  void StartHandshake(io::Random& random);
  size_t ContinueHandshake(std::string_view input);
  std::string ComputeProof(bool is_server) const;
  void WriteFrame(MessageType type, uint32_t call_id, std::string_view head, std::string_view tail);
  void DispatchFrame(const Message& message);
  void FailCallLater(ReplyHandler on_reply,
                     const absl::Status& error = absl::UnavailableError("the connection is closed"));
  void FinishCall(uint32_t call_id, absl::StatusOr<std::string_view> result);
  absl::StatusOr<std::string> CallAndWait(MessageType type, std::string_view payload, int64_t timeout_ns);

  io::EventLoop* loop_;
  std::unique_ptr<io::Stream> stream_;
  const std::string cluster_key_;
  Handlers handlers_;
  const bool is_server_;
  bool is_reading_ = true;
  State state_ = State::kAwaitingHello;
  io::TimerId handshake_timer_;
  std::string own_hello_;
  std::string peer_hello_;
  std::string early_output_;
  size_t max_input_message_bytes_ = kMaxMessageBytes;
  uint32_t last_call_id_ = 0;
  uint32_t unanswered_ping_count_ = 0;
  absl::btree_map<uint32_t, PendingCall> pending_calls_;
};

}  // namespace tusker::rpc
