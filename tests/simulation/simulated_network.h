// Streams with the behavior of TCP: a partition delays bytes, and never drops or reorders them.
#pragma once

#include <array>
#include <bitset>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/units.h"
#include "io/network.h"
#include "tests/simulation/scheduler.h"

namespace tusker::simulation {

using HostId = size_t;
inline constexpr size_t kMaxHostCount = 64;

struct NetworkOptions {
  int64_t max_latency_ns = 400 * kMicrosecond;
  int64_t window_bytes = 256 * kKiB;  // Sent, and not yet read by the receiving process.
};

class SimulatedNetwork final : public io::Network {
 public:
  SimulatedNetwork(Scheduler& scheduler, const NetworkOptions& options);

  absl::StatusOr<std::unique_ptr<io::Listener>> Listen(io::EventLoop& loop, const std::string& address,
                                                       io::ListenOptions options,
                                                       AcceptHandler on_accept) override;
  std::unique_ptr<io::Stream> Connect(io::EventLoop& loop, const std::string& address) override;

  HostId AddHost() { return host_count_++; }
  size_t GetHostCount() const { return host_count_; }
  static std::string GetAddress(HostId host, int port = 7400) { return fmt::format("{}:{}", host, port); }
  // Also powers the host on.
  void AddProcess(Process& process, HostId host);
  // Connections to `alias`, such as an address in a real cluster's files, lead to `address`.
  void AddAlias(const std::string& alias, const std::string& address) { aliases_[alias] = address; }
  // For a crash. After a power loss the peers are told nothing until they send to the restarted host.
  void RemoveProcess(Process& process, bool is_power_loss);

  // Holds what `source` sends to `target`. The other direction is not affected.
  void SetBlocked(HostId source, HostId target, bool is_blocked);
  // Applies to what the host sends.
  void SetExtraDelay(HostId host, int64_t max_delay_ns) { hosts_[host].max_extra_delay_ns = max_delay_ns; }
  // Removes all blocks and delays.
  void Heal();
  // Drops the bytes in flight, and closes both ends of each connection between the hosts.
  void ResetConnections(HostId first, HostId second);

 private:
  class SimulatedListener;
  class SimulatedStream;
  struct Endpoint;
  struct Segment;

  struct Port {
    Process* process;
    AcceptHandler on_accept;
  };
  struct Host {
    std::bitset<kMaxHostCount> blocked_targets;
    int64_t max_extra_delay_ns = 0;
    bool is_powered = true;
    std::map<int, Port> ports;
    int last_assigned_port = 30000;
  };

  Port* FindPort(const Endpoint& endpoint);
  void Send(Endpoint& sender, Segment segment);
  void ScheduleTransfer(Endpoint& sender);
  void Transfer(Endpoint& sender);
  void Receive(Endpoint& receiver, Segment segment);
  void Close(Endpoint& endpoint);
  void ResumeBlockedSenders();

  Scheduler& scheduler_;
  const NetworkOptions options_;
  Process& process_;  // Moves the segments.
  std::array<Host, kMaxHostCount> hosts_;
  std::map<std::string, std::string> aliases_;
  size_t host_count_ = 0;
  std::map<const io::EventLoop*, HostId> process_hosts_;  // Only for lookups: its order is not deterministic.
  std::vector<Endpoint*> endpoints_;                      // Never freed.
  std::vector<Endpoint*> blocked_senders_;
};

}  // namespace tusker::simulation
