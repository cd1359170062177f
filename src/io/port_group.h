#pragma once

#include <functional>
#include <list>
#include <string>

#include "io/system_loop.h"

namespace tusker::io {

// The listeners that share a port. The kernel assigns each connection to one of them, even if its process is
// paused. So the members exchange their listening sockets, and accept the connections that another has left
// waiting. Internal to this directory.
class PortGroup final : private SystemLoop::Watcher {
 public:
  // `accept_from` accepts some connections from a listening socket, and returns true if more may be waiting.
  PortGroup(SystemLoop& loop, const std::string& address, int own_listener,
            std::function<bool(int)> accept_from);
  ~PortGroup();

 private:
  class Peer;

  void OnReady(uint32_t epoll_events) override;

  SystemLoop& loop_;
  const int own_listener_;
  const std::function<bool(int)> accept_from_;
  int member_listener_ = -1;  // Where later members connect.
  std::list<Peer> peers_;
};

}  // namespace tusker::io
