// Opens TCP connections.
#pragma once

#include <list>

#include "io/resolver.h"
#include "io/system_loop.h"

namespace tusker::io {

void SetSocketOption(int descriptor, int level, int option, int value);
// Returns a nonblocking descriptor, or -1 with errno. Accepted sockets inherit its options from their
// listener.
int CreateTcpSocket(const SocketAddress& address);
// Returns a descriptor whose connection is in progress.
absl::StatusOr<int> StartTcpConnection(SocketAddress peer);

// Connects to whichever address of a host name accepts first. The attempts start in the resolver's order, and
// overlap (RFC 8305), so an address that drops packets costs only a short delay. Belongs to `loop`.
class Connector {
 public:
  // Receives a connected descriptor and its peer, or the last error. Runs once, as a task of the loop, and
  // may destroy the connector.
  using ResultHandler = std::function<void(absl::StatusOr<int>, const SocketAddress& peer)>;

  Connector(SystemLoop& loop, const std::string& address, ResultHandler on_result);
  ~Connector() { CancelAttempts(); }

 private:
  struct Attempt final : SystemLoop::Watcher {
    Attempt(Connector& owner, int socket, const SocketAddress& address)
        : connector(owner), descriptor(socket), peer(address) {}
    void OnReady(uint32_t /*epoll_events*/) override { connector.FinishAttempt(*this); }

    Connector& connector;
    int descriptor;
    SocketAddress peer;
  };

  void StartNextAttempt();
  void FinishAttempt(Attempt& attempt);
  void CancelAttempts();

  SystemLoop& loop_;
  ResultHandler on_result_;
  AddressLookup lookup_;
  std::vector<SocketAddress> addresses_;
  size_t next_index_ = 0;
  std::list<Attempt> attempts_;
  TimerId timer_;
  absl::Status last_error_;
};

}  // namespace tusker::io
