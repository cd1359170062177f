// Turns "host:port" into socket addresses, without blocking a loop.
#pragma once

#include <absl/status/statusor.h>
#include <sys/socket.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/event_loop.h"

namespace tusker::io {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof storage;

  sockaddr* GetPointer() { return reinterpret_cast<sockaddr*>(&storage); }
  // Includes Unix sockets and ::ffff:127.0.0.0/104, which is how a listener on [::] sees IPv4 loopback.
  bool IsLoopback() const;
};

// Never empty.
using ResolvedAddresses = absl::StatusOr<std::vector<SocketAddress>>;

// Returns nothing unless the host is an IP address.
std::optional<SocketAddress> ParseNumericAddress(const std::string& address);
// True for "localhost" and for loopback IP addresses. No name is resolved, since the answer could change.
bool IsLoopbackAddress(const std::string& address);
// The address to bind. Blocks the thread the first time that a host name is used.
absl::StatusOr<SocketAddress> ResolveListenAddress(const std::string& address);

// One lookup. A name that has resolved before is answered from a cache while a thread refreshes it, so a slow
// or failed resolver delays only a process's first connection to that host. Belongs to `loop`.
class AddressLookup {
 public:
  // `on_result` runs once, as a task of `loop`, unless the lookup is destroyed first. It may destroy it.
  AddressLookup(EventLoop& loop, const std::string& address,
                std::function<void(ResolvedAddresses)> on_result);
  AddressLookup(const AddressLookup&) = delete;
  AddressLookup& operator=(const AddressLookup&) = delete;
  ~AddressLookup();

  struct Waiter;

 private:
  const std::shared_ptr<Waiter> waiter_;
};

}  // namespace tusker::io
