// Byte streams. Streams and listeners belong to one loop, and are used and destroyed only on its thread.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "io/event_loop.h"

namespace tusker::io {

// Handlers run as tasks of the loop, never inside a call to the stream. They may destroy the stream.
class StreamHandler {
 public:
  // `input` is everything received and not yet consumed. Returns how many bytes it consumed.
  virtual size_t OnData(std::string_view input) = 0;
  // The connection failed or the peer closed it. No call follows.
  virtual void OnClose(const absl::Status& reason) = 0;
  // Output that had to wait for the peer has all been sent.
  virtual void OnDrain() {}

 protected:
  ~StreamHandler() = default;
};

// What waits in the kernel for a stream that does not read.
struct InputBacklog {
  size_t byte_count = 0;
  bool ends_in_close = false;
};

// Destroying a stream sends what the socket takes without waiting, and closes it.
class Stream {
 public:
  virtual ~Stream() = default;

  // Starts reading. A later call replaces the handler, which is then offered the unconsumed input.
  virtual void SetHandler(StreamHandler* handler) = 0;
  // While false, OnData is not called and the peer is eventually blocked. Setting it to true offers the
  // unconsumed input again.
  virtual void SetReading(bool is_reading) = 0;

  // Bounds how much one read takes from the socket, and with it the unconsumed input. Advisory.
  virtual void LimitReadSize(size_t /*max_bytes*/) {}
  // Handles this stream's input after that of the loop's other streams, in a bounded share of the loop's
  // time. After any call, the peer's close has low priority too. Advisory. Call it after SetHandler. It does
  // not survive DetachFromLoop.
  virtual void SetLowPriority(bool /*is_low_priority*/) {}
  // Empty if the stream cannot tell.
  virtual InputBacklog GetInputBacklog() { return {}; }
  // Lets the backlog grow to about `byte_count`. A peer's close arrives only after all that it has written.
  // Advisory.
  virtual void EnlargeInputBacklog(int /*byte_count*/) {}

  // Never blocks. The writes of one loop iteration leave in one system call. The caller bounds the buffer.
  virtual void Write(std::string_view bytes) = 0;
  // Sends now instead of at the end of the iteration.
  virtual void Flush() = 0;
  virtual size_t GetUnsentBytes() const = 0;
  // While packets queue on the way, keeps up to a round trip between a busy stream's sends, even after Flush,
  // so that they are fewer and larger. Output after a pause still leaves at once. Advisory.
  virtual void EnableCoalescing() {}

  // True if the traffic never leaves this machine. False until the peer is known.
  virtual bool IsLoopback() const = 0;
  // Runs `task` at once, unless the stream is still connecting to a host name. It then runs before any input
  // is delivered, or never if the connection fails. Call it at most once.
  virtual void RunWhenPeerIsKnown(Task task) { task(); }

  // Moves the stream to another loop: call DetachFromLoop outside the stream's handlers, then AttachToLoop on
  // the thread of the new loop.
  virtual void DetachFromLoop() = 0;
  virtual void AttachToLoop(EventLoop& loop) = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;
  // "host:port", with the port that the system assigned if 0 was requested.
  virtual std::string GetAddress() const = 0;
  // Ignores further connection requests, whose clients repeat them after a second. Closing a listener resets
  // the connections that the kernel has assigned to it, so one that shares its port calls this some time
  // before.
  virtual void IgnoreNewConnections() {}
};

struct ListenOptions {
  // Lets several processes listen on one port. The others serve the connections of one that is paused.
  bool share_port = false;
  // A connection between machines normally fails once its peer has taken no data for 30 s. With this, a peer
  // may stop reading for any time, as long as its kernel still answers.
  bool allows_stalled_peers = false;
  // Also listens on a Unix socket that is named after the address, for Network::ConnectPreferringLocal.
  bool adds_local_socket = false;
};

// Addresses are "host:port".
class Network {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Stream>)>;

  virtual ~Network() = default;

  virtual absl::StatusOr<std::unique_ptr<Listener>> Listen(EventLoop& loop, const std::string& address,
                                                           ListenOptions options,
                                                           AcceptHandler on_accept) = 0;
  // Returns at once. The stream buffers writes until it is connected, and reports a failure through OnClose.
  virtual std::unique_ptr<Stream> Connect(EventLoop& loop, const std::string& address) = 0;
  // Like Connect, but through the listener's Unix socket if it has one, on this machine and under this user.
  virtual std::unique_ptr<Stream> ConnectPreferringLocal(EventLoop& loop, const std::string& address) {
    return Connect(loop, address);
  }
};

// TCP. Its loops must be SystemLoops.
Network& GetSystemNetwork();

}  // namespace tusker::io
