#include "io/resolver.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <netdb.h>

#include <cstring>
#include <map>
#include <mutex>
#include <thread>

#include "common/status.h"
#include "common/units.h"

namespace tusker::io {

struct AddressLookup::Waiter {
  EventLoop* loop;  // Null once the lookup is destroyed. Written on the loop, under the cache's mutex.
  std::function<void(ResolvedAddresses)> on_result;
  uint16_t port = 0;
};

namespace {

// getaddrinfo does not report a record's TTL. This only limits the lookups of a peer that keeps reconnecting.
constexpr int64_t kRefreshIntervalNs = kSecond;
// Debian's /etc/hosts maps the machine's own name to 127.0.1.1.
constexpr uint32_t kOwnHostNameAddress = 0x7f000101;

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

absl::StatusOr<HostAndPort> SplitAddress(const std::string& address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == std::string::npos || !absl::SimpleAtoi(address.substr(colon + 1), &port) || port > UINT16_MAX)
    return absl::InvalidArgumentError("address \"" + address + "\" is not host:port");
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return HostAndPort{std::move(host), static_cast<uint16_t>(port)};
}

// sin_port and sin6_port have the same offset.
void SetPort(SocketAddress& address, uint16_t port) {
  reinterpret_cast<sockaddr_in&>(address.storage).sin_port = htons(port);
}

ResolvedAddresses ResolveHost(const std::string& host, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &results); error != 0)
    return absl::UnavailableError(fmt::format("resolve {}: {}", host, gai_strerror(error)));
  std::vector<SocketAddress> addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    addresses.push_back({.length = result->ai_addrlen});
    std::memcpy(&addresses.back().storage, result->ai_addr, result->ai_addrlen);
  }
  freeaddrinfo(results);
  return addresses;
}

class HostCache {
 public:
  using Waiter = std::shared_ptr<AddressLookup::Waiter>;

  static HostCache& Get() {
    static auto* const cache = new HostCache;  // Its threads may outlive main.
    return *cache;
  }

  static void PostResult(const Waiter& waiter, ResolvedAddresses addresses) {
    if (waiter->loop == nullptr) return;
    if (addresses.ok()) {
      for (SocketAddress& address : *addresses) SetPort(address, waiter->port);
    }
    waiter->loop->Post([waiter, addresses = std::move(addresses)] {
      if (waiter->loop != nullptr) waiter->on_result(addresses);
    });
  }

  void StartLookup(const std::string& host, const Waiter& waiter) {
    const std::lock_guard lock(mutex_);
    Entry& entry = entries_[host];
    if (entry.addresses.empty()) {
      std::erase_if(entry.waiters, [](const Waiter& other) { return other->loop == nullptr; });
      entry.waiters.push_back(waiter);
    } else {
      PostResult(waiter, entry.addresses);
      if (GetSystemClock().GetMonotonicNs() < entry.refresh_time_ns) return;
    }
    // Not on the pool of RunBlocking, where slow lookups would delay disk I/O.
    if (!std::exchange(entry.is_refreshing, true))
      std::thread([this, host] { Refresh(host).IgnoreError(); }).detach();
  }

  void CancelLookup(const Waiter& waiter) {
    const std::lock_guard lock(mutex_);
    waiter->loop = nullptr;
  }

  ResolvedAddresses ResolveBlocking(const std::string& host) {
    if (const std::lock_guard lock(mutex_); !entries_[host].addresses.empty())
      return entries_[host].addresses;
    return Refresh(host);
  }

 private:
  struct Entry {
    std::vector<SocketAddress> addresses;  // Of the last lookup that succeeded.
    int64_t refresh_time_ns = 0;
    bool is_refreshing = false;
    std::vector<Waiter> waiters;
  };

  ResolvedAddresses Refresh(const std::string& host) {
    ResolvedAddresses addresses = ResolveHost(host, 0);
    const std::lock_guard lock(mutex_);
    Entry& entry = entries_[host];
    if (addresses.ok()) entry.addresses = *addresses;
    entry.refresh_time_ns = GetSystemClock().GetMonotonicNs() + kRefreshIntervalNs;
    entry.is_refreshing = false;
    for (const Waiter& waiter : std::exchange(entry.waiters, {})) PostResult(waiter, addresses);
    return addresses;
  }

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace

bool SocketAddress::IsLoopback() const {
  if (storage.ss_family == AF_UNIX) return true;
  if (storage.ss_family == AF_INET6) {
    const in6_addr& address = reinterpret_cast<const sockaddr_in6&>(storage).sin6_addr;
    return IN6_IS_ADDR_LOOPBACK(&address) ||
           (IN6_IS_ADDR_V4MAPPED(&address) && address.s6_addr[12] == IN_LOOPBACKNET);
  }
  return ntohl(reinterpret_cast<const sockaddr_in&>(storage).sin_addr.s_addr) >> IN_CLASSA_NSHIFT ==
         IN_LOOPBACKNET;
}

std::optional<SocketAddress> ParseNumericAddress(const std::string& address) {
  const absl::StatusOr<HostAndPort> parts = SplitAddress(address);
  ResolvedAddresses addresses = parts.ok() ? ResolveHost(parts->host, AI_NUMERICHOST) : parts.status();
  if (!addresses.ok()) return std::nullopt;
  SetPort(addresses->front(), parts->port);
  return addresses->front();
}

bool IsLoopbackAddress(const std::string& address) {
  if (const auto numeric = ParseNumericAddress(address)) return numeric->IsLoopback();
  const absl::StatusOr<HostAndPort> parts = SplitAddress(address);
  return parts.ok() && parts->host == "localhost";
}

absl::StatusOr<SocketAddress> ResolveListenAddress(const std::string& address) {
  TUSKER_ASSIGN_OR_RETURN(const HostAndPort parts, SplitAddress(address));
  TUSKER_ASSIGN_OR_RETURN(const auto addresses, HostCache::Get().ResolveBlocking(parts.host));
  SocketAddress local = addresses.front();
  SetPort(local, parts.port);
  // Other machines resolve the name to one of this machine's interfaces, and it is not known to which.
  in_addr& ipv4 = reinterpret_cast<sockaddr_in&>(local.storage).sin_addr;
  if (local.storage.ss_family == AF_INET && ntohl(ipv4.s_addr) == kOwnHostNameAddress &&
      !ParseNumericAddress(address)) {
    ipv4.s_addr = htonl(INADDR_ANY);
  }
  return local;
}

AddressLookup::AddressLookup(EventLoop& loop, const std::string& address,
                             std::function<void(ResolvedAddresses)> on_result)
    : waiter_(std::make_shared<Waiter>(Waiter{&loop, std::move(on_result)})) {
  if (const absl::StatusOr<HostAndPort> parts = SplitAddress(address); parts.ok()) {
    waiter_->port = parts->port;
    HostCache::Get().StartLookup(parts->host, waiter_);
  } else {
    HostCache::PostResult(waiter_, parts.status());
  }
}

AddressLookup::~AddressLookup() { HostCache::Get().CancelLookup(waiter_); }

}  // namespace tusker::io
