#include <arpa/inet.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <optional>

#include "common/log.h"
#include "common/status.h"
#include "common/units.h"
#include "io/buffered_stream.h"
#include "io/connector.h"
#include "io/delayed_network.h"
#include "io/local_socket.h"
#include "io/port_group.h"
#include "io/system_loop.h"
#include "io/tcp_state.h"

namespace tusker::io {
namespace {

constexpr size_t kReadBufferBytes = 128 * kKiB;
// A write of this size goes to the socket at once instead of being copied.
constexpr size_t kDirectWriteBytes = 64 * kKiB;
constexpr int kMaxAcceptsPerEvent = 8;
constexpr int64_t kAcceptRetryNs = 100 * kMillisecond;
constexpr int64_t kDeliveryCheckIntervalNs = 5 * kSecond;
// So many sends may come early, so that only a steadily busy stream is delayed.
constexpr int kMaxBurstSendCount = 8;
constexpr int64_t kRoundTripRefreshNs = 50 * kMillisecond;

class SocketStream final : public BufferedStream, private SystemLoop::Watcher {
 public:
  SocketStream(EventLoop& loop, int descriptor, bool is_loopback, bool is_connecting)
      : BufferedStream(loop),
        descriptor_(descriptor),
        is_loopback_(is_loopback),
        is_blocked_(is_connecting) {}
  SocketStream(EventLoop& loop, absl::Status error) : BufferedStream(loop) { MarkClosed(std::move(error)); }
  // Connects to a host name.
  SocketStream(EventLoop& loop, const std::string& address) : SocketStream(loop, -1, false, true) {
    pending_connection_.reset(new PendingConnection{
        {GetSystemLoop(), address, std::bind_front(&SocketStream::FinishConnecting, this)}});
  }

  ~SocketStream() override {
    if (descriptor_ < 0) return;
    if (GetUnsentBytes() > 0) send(descriptor_, output_.data() + sent_bytes_, GetUnsentBytes(), MSG_NOSIGNAL);
    CloseSocket();
  }

  void Write(std::string_view bytes) override {
    if (IsClosed()) return;
    if (bytes.size() >= kDirectWriteBytes && !is_blocked_) return SendOutput(bytes);
    output_.append(bytes);
    if (!is_blocked_) ScheduleFlush();
  }

  void LimitReadSize(size_t max_bytes) override { max_read_bytes_ = std::min(max_bytes, kReadBufferBytes); }

  void SetLowPriority(bool is_low_priority) override {
    should_postpone_close_ = !is_low_priority;
    if (watched_events_ != kNotWatched)
      GetSystemLoop().SetLowPriority(descriptor_, watched_events_, is_low_priority);
  }

  InputBacklog GetInputBacklog() override {
    int byte_count = 0;
    pollfd request{.fd = descriptor_, .events = POLLRDHUP};
    if (descriptor_ < 0 || ioctl(descriptor_, FIONREAD, &byte_count) != 0) return {};
    return {static_cast<size_t>(byte_count), poll(&request, 1, 0) > 0};
  }

  // Unlike SO_RCVBUF, the low-water mark is not limited by net.core.rmem_max, and leaves autotuning on. The
  // buffer keeps the size that the mark needed.
  void EnlargeInputBacklog(int byte_count) override {
    if (descriptor_ < 0) return;
    for (const int mark : {byte_count, 1})
      setsockopt(descriptor_, SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
    char byte = 0;
    recv(descriptor_, &byte, 1, MSG_PEEK);  // Announces the new window.
  }

  void Flush() override {
    if (!is_blocked_ && GetUnsentBytes() > 0 && !PostponeSend()) SendOutput({});
  }

  void EnableCoalescing() override { coalescing_ = std::make_unique<Coalescing>(); }
  // Stands in for TCP_USER_TIMEOUT, which also closes a connection whose peer has only stopped reading.
  void EnableDeliveryChecks() { checks_delivery_ = true; }

  size_t GetUnsentBytes() const override { return output_.size() - sent_bytes_; }
  bool IsLoopback() const override { return is_loopback_; }

  void RunWhenPeerIsKnown(Task task) override {
    if (pending_connection_ == nullptr) return task();
    pending_connection_->on_peer_known = std::move(task);
  }

  void DetachFromLoop() override {
    if (!is_blocked_ && GetUnsentBytes() > 0) SendOutput({});
    Unwatch();
    LeaveLoop();
  }

  void AttachToLoop(EventLoop& loop) override {
    EnterLoop(loop);
    UpdateReading();
  }

 private:
  static constexpr uint32_t kNotWatched = ~uint32_t{0};

  struct PendingConnection {
    Connector connector;
    Task on_peer_known;
  };

  struct Coalescing {
    int64_t interval_ns = 0;
    int64_t next_refresh_ns = 0;
    int64_t next_send_ns = 0;
    TimerId timer;
  };

  SystemLoop& GetSystemLoop() const { return static_cast<SystemLoop&>(GetLoop()); }

  void FinishConnecting(const absl::StatusOr<int>& descriptor, const SocketAddress& peer) {
    Task on_peer_known = std::move(std::exchange(pending_connection_, nullptr)->on_peer_known);
    if (!descriptor.ok()) {
      output_.clear();
      return MarkClosed(descriptor.status());
    }
    descriptor_ = *descriptor;
    is_loopback_ = peer.IsLoopback();
    UpdateReading();
    if (on_peer_known) on_peer_known();
  }

  void UpdateReading() override {
    const uint32_t events = (IsReading() ? uint32_t{EPOLLIN} : 0) | (is_blocked_ ? uint32_t{EPOLLOUT} : 0);
    if (descriptor_ >= 0 && std::exchange(watched_events_, events) != events) {
      GetSystemLoop().Watch(descriptor_, events, this);
    }
  }

  void OnReady(uint32_t epoll_events) override {
    if ((epoll_events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0 && !ReceiveInput()) return;
    if ((epoll_events & EPOLLOUT) == 0 || descriptor_ < 0) return;
    SendOutput({});
    if (!is_blocked_ && descriptor_ >= 0) DeliverDrain();
  }

  // Returns false if the stream was destroyed.
  bool ReceiveInput() {
    thread_local const std::unique_ptr<char[]> buffer(new char[kReadBufferBytes]);
    const ssize_t result = recv(descriptor_, buffer.get(), max_read_bytes_, 0);
    if (result > 0) return DeliverInput({buffer.get(), static_cast<size_t>(result)});
    if (result == 0 && should_postpone_close_) {
      // Closing costs as much as 30 reads, and clients tend to leave together. The socket stays readable.
      SetLowPriority(true);
    } else if (result == 0) {
      Fail("closed by the peer");
    } else if (errno != EAGAIN && errno != EINTR) {
      Fail(std::strerror(errno));
    }
    return true;
  }

  // Returns true if the last send was too recent, and a timer will flush instead.
  bool PostponeSend() {
    if (coalescing_ == nullptr) return false;
    Coalescing& state = *coalescing_;
    if (state.timer != TimerId()) return true;
    const int64_t now_ns = GetLoop().GetClock().GetMonotonicNs();
    if (now_ns < state.next_send_ns) {
      state.timer = GetLoop().RunAt(state.next_send_ns, [this] {
        coalescing_->timer = {};
        Flush();
        // The writer may have seen unsent bytes, and be waiting for them to leave.
        if (descriptor_ >= 0 && GetUnsentBytes() == 0) DeliverDrain();
      });
      return true;
    }
    if (now_ns >= state.next_refresh_ns) {
      state.interval_ns = ChooseSendIntervalNs(descriptor_);
      state.next_refresh_ns = now_ns + kRoundTripRefreshNs;
    }
    state.next_send_ns =
        std::max(state.next_send_ns, now_ns - kMaxBurstSendCount * state.interval_ns) + state.interval_ns;
    return false;
  }

  void ScheduleDeliveryCheck() {
    delivery_timer_ = GetLoop().RunAfter(kDeliveryCheckIntervalNs, [this] {
      delivery_timer_ = {};
      const DeliveryState state = ReadDeliveryState(descriptor_);
      if (state == DeliveryState::kPending) ScheduleDeliveryCheck();
      if (state == DeliveryState::kPeerLost) Fail(std::strerror(ETIMEDOUT));
    });
  }

  // Sends the buffered output and then `tail`, and buffers what the socket does not take.
  void SendOutput(std::string_view tail) {
    iovec vectors[] = {{output_.data() + sent_bytes_, GetUnsentBytes()},
                       {const_cast<char*>(tail.data()), tail.size()}};
    const msghdr message{.msg_iov = vectors, .msg_iovlen = 2};
    const ssize_t result = tail.empty()
                               ? send(descriptor_, vectors[0].iov_base, vectors[0].iov_len, MSG_NOSIGNAL)
                               : sendmsg(descriptor_, &message, MSG_NOSIGNAL);
    if (result < 0 && errno != EAGAIN && errno != EINTR) return Fail(std::strerror(errno));
    if (checks_delivery_ && delivery_timer_ == TimerId()) ScheduleDeliveryCheck();

    const size_t written_bytes = std::max<ssize_t>(result, 0);
    const size_t written_output_bytes = std::min(written_bytes, GetUnsentBytes());
    sent_bytes_ += written_output_bytes;
    if (sent_bytes_ >= GetUnsentBytes()) {
      // Reallocates, so that an idle stream holds no buffer.
      std::string(output_, std::exchange(sent_bytes_, 0)).swap(output_);
    }
    output_.append(tail.substr(written_bytes - written_output_bytes));
    is_blocked_ = GetUnsentBytes() > 0;
    UpdateReading();
  }

  void Fail(const char* reason) {
    MarkClosed(absl::UnavailableError(reason));
    CloseSocket();
    output_.clear();
    sent_bytes_ = 0;
  }

  void Unwatch() {
    if (delivery_timer_ != TimerId()) GetLoop().CancelTimer(std::exchange(delivery_timer_, {}));
    if (coalescing_ != nullptr && coalescing_->timer != TimerId())
      GetLoop().CancelTimer(std::exchange(coalescing_->timer, {}));
    if (std::exchange(watched_events_, kNotWatched) != kNotWatched) GetSystemLoop().Unwatch(descriptor_);
  }

  void CloseSocket() {
    Unwatch();
    close(std::exchange(descriptor_, -1));
  }

  int descriptor_ = -1;
  uint32_t watched_events_ = kNotWatched;
  bool is_loopback_ = true;
  bool is_blocked_ = false;  // Waiting for the socket to connect or to have room.
  bool should_postpone_close_ = false;
  bool checks_delivery_ = false;
  TimerId delivery_timer_;
  std::unique_ptr<Coalescing> coalescing_;
  std::string output_;
  size_t sent_bytes_ = 0;
  size_t max_read_bytes_ = kReadBufferBytes;
  std::unique_ptr<PendingConnection> pending_connection_;
};

class SocketListener final : public Listener, private SystemLoop::Watcher {
 public:
  SocketListener(SystemLoop& loop, int descriptor, std::string address, Network::AcceptHandler on_accept)
      : loop_(loop), descriptor_(descriptor), address_(std::move(address)), on_accept_(std::move(on_accept)) {
    loop_.Watch(descriptor_, EPOLLIN, this);
  }

  ~SocketListener() override {
    port_group_.reset();
    loop_.CancelTimer(retry_timer_);
    loop_.Unwatch(descriptor_);
    close(descriptor_);
  }

  std::string GetAddress() const override { return address_; }

  void IgnoreNewConnections() override {
    constexpr uint32_t kFlagsOffset = 13;  // In the TCP header.
    sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kFlagsOffset),
                                  BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_SYN, 0, 1),
                                  BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)};
    const sock_fprog program{std::size(instructions), instructions};
    if (setsockopt(descriptor_, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) != 0)
      LogWarning("cannot ignore new connections on {}: {}", address_, std::strerror(errno));
  }

  // If the name is taken, clients use the port.
  void AddLocalSocket() {
    if (const int descriptor = ListenOnLocalSocket(address_); descriptor >= 0) {
      local_listener_ = std::make_unique<SocketListener>(loop_, descriptor, address_, on_accept_);
    } else {
      LogWarning("cannot listen on the Unix socket for {}: local peers will use TCP", address_);
    }
  }

  void JoinPortGroup() {
    port_group_.emplace(loop_, address_, descriptor_,
                        [this](int listener) { return AcceptFrom(listener) == 0; });
  }

 private:
  void OnReady(uint32_t /*epoll_events*/) override {
    const int error = AcceptFrom(descriptor_);
    if (error == EMFILE || error == ENFILE || error == ENOMEM || error == ENOBUFS) PauseAccepting();
  }

  // Returns the errno that ended the accepting, or zero if more connections may be waiting.
  int AcceptFrom(int listener) {
    for (int accepted_count = 0; accepted_count < kMaxAcceptsPerEvent; ++accepted_count) {
      SocketAddress peer;
      const int descriptor = accept4(listener, peer.GetPointer(), &peer.length, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (descriptor < 0) return errno;
      if (peer.storage.ss_family == AF_UNIX && !PrepareLocalConnection(descriptor)) continue;
      on_accept_(std::make_unique<SocketStream>(loop_, descriptor, peer.IsLoopback(), false));
    }
    return 0;
  }

  void PauseAccepting() {
    LogWarning("accept on {}: {}", address_, std::strerror(errno));
    loop_.Unwatch(descriptor_);
    retry_timer_ = loop_.RunAfter(kAcceptRetryNs, [this] { loop_.Watch(descriptor_, EPOLLIN, this); });
  }

  SystemLoop& loop_;
  const int descriptor_;
  const std::string address_;
  const Network::AcceptHandler on_accept_;
  TimerId retry_timer_;
  std::unique_ptr<SocketListener> local_listener_;
  std::optional<PortGroup> port_group_;
};

class SystemNetwork final : public Network {
 public:
  absl::StatusOr<std::unique_ptr<Listener>> Listen(EventLoop& loop, const std::string& address,
                                                   ListenOptions options, AcceptHandler on_accept) override {
    TUSKER_ASSIGN_OR_RETURN(SocketAddress local, ResolveListenAddress(address));
    const int descriptor = CreateTcpSocket(local);
    if (descriptor < 0) return MakeErrnoStatus(errno, "create a socket");
    SetSocketOption(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
    if (options.allows_stalled_peers) {
      SetSocketOption(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, 0);
      on_accept = [on_accept = std::move(on_accept)](std::unique_ptr<Stream> stream) {
        static_cast<SocketStream&>(*stream).EnableDeliveryChecks();
        on_accept(std::move(stream));
      };
    }
    if (options.share_port) SetSocketOption(descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
    if (bind(descriptor, local.GetPointer(), local.length) != 0 || listen(descriptor, UINT16_MAX) != 0 ||
        getsockname(descriptor, local.GetPointer(), &local.length) != 0) {
      const absl::Status error = MakeErrnoStatus(errno, "listen on " + address);
      close(descriptor);
      return error;
    }
    // sin_port and sin6_port have the same offset.
    const uint16_t port = ntohs(reinterpret_cast<const sockaddr_in&>(local.storage).sin_port);
    auto listener = std::make_unique<SocketListener>(
        static_cast<SystemLoop&>(loop), descriptor,
        fmt::format("{}:{}", address.substr(0, address.rfind(':')), port), std::move(on_accept));
    if (options.adds_local_socket) listener->AddLocalSocket();
    if (options.share_port) listener->JoinPortGroup();
    return listener;
  }

  std::unique_ptr<Stream> ConnectPreferringLocal(EventLoop& loop, const std::string& address) override {
    const int descriptor = ConnectToLocalSocket(address);
    if (descriptor < 0) return Connect(loop, address);
    return std::make_unique<SocketStream>(loop, descriptor, /*is_loopback=*/true, /*is_connecting=*/false);
  }

  std::unique_ptr<Stream> Connect(EventLoop& loop, const std::string& address) override {
    const std::optional<SocketAddress> peer = ParseNumericAddress(address);
    if (!peer) return std::make_unique<SocketStream>(loop, address);
    const absl::StatusOr<int> descriptor = StartTcpConnection(*peer);
    if (!descriptor.ok()) return std::make_unique<SocketStream>(loop, descriptor.status());
    return std::make_unique<SocketStream>(loop, *descriptor, peer->IsLoopback(), true);
  }
};

}  // namespace

Network& GetSystemNetwork() {
  static auto* const network = AddConfiguredDelays(new SystemNetwork);
  return *network;
}

}  // namespace tusker::io
