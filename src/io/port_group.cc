#include "io/port_group.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <unistd.h>

#include <optional>

#include "common/units.h"
#include "io/local_socket.h"

namespace tusker::io {
namespace {

constexpr int kMaxMemberCount = 64;
constexpr int64_t kTakeoverDelayNs = 100 * kMillisecond;

// Another member's listening socket.
class PeerListener final : private SystemLoop::Watcher {
 public:
  PeerListener(SystemLoop& loop, int descriptor, const std::function<bool(int)>& accept_from)
      : loop_(loop), descriptor_(descriptor), accept_from_(accept_from) {
    loop_.Watch(descriptor_, EPOLLIN | EPOLLONESHOT, this);
  }

  ~PeerListener() {
    loop_.CancelTimer(takeover_timer_);
    loop_.Unwatch(descriptor_);
    close(descriptor_);
  }

  // Takes the socket out of the port's group, although a paused member may still hold it.
  void StopListening() const { shutdown(descriptor_, SHUT_RDWR); }

 private:
  // A connection that is waiting after the delay may be a later one. Taking that from a busy peer does no
  // harm.
  void OnReady(uint32_t /*epoll_events*/) override {
    takeover_timer_ = loop_.RunAfter(kTakeoverDelayNs, [this] { TakeOver(); });
  }

  void TakeOver() {
    if (accept_from_(descriptor_)) {
      takeover_timer_ = loop_.RunAfter(0, [this] { TakeOver(); });
    } else {
      loop_.Watch(descriptor_, EPOLLIN | EPOLLONESHOT, this);
    }
  }

  SystemLoop& loop_;
  const int descriptor_;
  const std::function<bool(int)>& accept_from_;
  TimerId takeover_timer_;
};

}  // namespace

// The connection to another member. It is readable when that member's socket arrives, and when the member
// leaves.
class PortGroup::Peer final : private SystemLoop::Watcher {
 public:
  Peer(PortGroup& group, int connection) : group_(group), connection_(connection) {
    SendDescriptor(connection_, group_.own_listener_);
    group_.loop_.Watch(connection_, EPOLLIN, this);
  }

  ~Peer() {
    group_.loop_.Unwatch(connection_);
    close(connection_);
  }

 private:
  void OnReady(uint32_t /*epoll_events*/) override {
    if (listener_) {
      listener_->StopListening();
    } else if (const int descriptor = ReceiveDescriptor(connection_); descriptor >= 0) {
      listener_.emplace(group_.loop_, descriptor, group_.accept_from_);
      return;
    } else {
      // The peer may be alive, if this process had no room for the descriptor. Closing the connection would
      // make the peer stop this member's socket.
      group_.loop_.Unwatch(connection_);
      return;
    }
    group_.peers_.remove_if([this](const Peer& peer) { return &peer == this; });
  }

  PortGroup& group_;
  const int connection_;
  std::optional<PeerListener> listener_;
};

PortGroup::PortGroup(SystemLoop& loop, const std::string& address, int own_listener,
                     std::function<bool(int)> accept_from)
    : loop_(loop), own_listener_(own_listener), accept_from_(std::move(accept_from)) {
  const auto get_name = [&](int index) { return fmt::format("{}/member-{}", address, index); };
  // Listening comes first, so that of two members that start together at least one finds the other.
  int own_index = -1;
  while (member_listener_ < 0 && ++own_index < kMaxMemberCount)
    member_listener_ = ListenOnLocalSocket(get_name(own_index));
  if (member_listener_ >= 0) loop_.Watch(member_listener_, EPOLLIN | EPOLLET, this);
  for (int index = 0; index < kMaxMemberCount; ++index) {
    const int connection = index == own_index ? -1 : ConnectToLocalSocket(get_name(index));
    if (connection >= 0) peers_.emplace_back(*this, connection);
  }
}

PortGroup::~PortGroup() {
  shutdown(own_listener_, SHUT_RDWR);  // The other members' copies would keep it listening.
  if (member_listener_ < 0) return;
  loop_.Unwatch(member_listener_);
  close(member_listener_);
}

void PortGroup::OnReady(uint32_t /*epoll_events*/) {
  for (int connection;
       (connection = accept4(member_listener_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)) >= 0;) {
    if (PrepareLocalConnection(connection)) peers_.emplace_back(*this, connection);
  }
}

}  // namespace tusker::io
