#include "io/connector.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "common/units.h"

namespace tusker::io {
namespace {

constexpr int64_t kAttemptDelayNs = 250 * kMillisecond;

}  // namespace

void SetSocketOption(int descriptor, int level, int option, int value) {
  setsockopt(descriptor, level, option, &value, sizeof value);
}

int CreateTcpSocket(const SocketAddress& address) {
  const int descriptor = socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return descriptor;
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  if (!address.IsLoopback()) {
    // Detects a peer that vanished within 30 s, without waking the process.
    SetSocketOption(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
    SetSocketOption(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, 15);
    SetSocketOption(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, 3);
    SetSocketOption(descriptor, IPPROTO_TCP, TCP_KEEPCNT, 5);
    // Keepalive does not run while data is unacknowledged.
    SetSocketOption(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, 30'000);
  }
  return descriptor;
}

absl::StatusOr<int> StartTcpConnection(SocketAddress peer) {
  const int descriptor = CreateTcpSocket(peer);
  if (descriptor >= 0 && (connect(descriptor, peer.GetPointer(), peer.length) == 0 || errno == EINPROGRESS))
    return descriptor;
  absl::Status error = absl::UnavailableError(std::strerror(errno));
  if (descriptor >= 0) close(descriptor);
  return error;
}

Connector::Connector(SystemLoop& loop, const std::string& address, ResultHandler on_result)
    : loop_(loop),
      on_result_(std::move(on_result)),
      lookup_(loop, address, [this](ResolvedAddresses addresses) {
        last_error_ = addresses.status();
        if (addresses.ok()) addresses_ = *std::move(addresses);
        StartNextAttempt();
      }) {}

void Connector::StartNextAttempt() {
  loop_.CancelTimer(timer_);
  while (next_index_ < addresses_.size()) {
    const SocketAddress& peer = addresses_[next_index_++];
    const absl::StatusOr<int> descriptor = StartTcpConnection(peer);
    if (descriptor.ok()) {
      loop_.Watch(*descriptor, EPOLLOUT, &attempts_.emplace_back(*this, *descriptor, peer));
      timer_ = loop_.RunAfter(kAttemptDelayNs, [this] { StartNextAttempt(); });
      return;
    }
    last_error_ = descriptor.status();
  }
  if (attempts_.empty()) std::exchange(on_result_, nullptr)(last_error_, {});
}

void Connector::FinishAttempt(Attempt& attempt) {
  const int descriptor = attempt.descriptor;
  const SocketAddress peer = attempt.peer;
  loop_.Unwatch(descriptor);
  attempts_.remove_if([&](const Attempt& other) { return other.descriptor == descriptor; });
  int error = 0;
  socklen_t length = sizeof error;
  getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error, &length);
  if (error == 0) {
    CancelAttempts();
    return std::exchange(on_result_, nullptr)(descriptor, peer);
  }
  close(descriptor);
  last_error_ = absl::UnavailableError(std::strerror(error));
  StartNextAttempt();
}

void Connector::CancelAttempts() {
  loop_.CancelTimer(timer_);
  for (const Attempt& attempt : std::exchange(attempts_, {})) {
    loop_.Unwatch(attempt.descriptor);
    close(attempt.descriptor);
  }
}

}  // namespace tusker::io
