// Emulates the round trips between machines on one machine, for benchmarks and tests.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "io/network.h"

namespace tusker::io {

// The environment variable through which a process, and the processes that it starts, get NetworkDelays.
inline constexpr char kNetworkDelaysVariable[] = "TUSKER_NETWORK_DELAYS";

// A link with a nonzero delay counts as leaving the machine, so it uses TCP and TLS. All processes must
// therefore agree on which ports have one, though not on its length.
struct NetworkDelays {
  std::map<int, int64_t> round_trip_us_by_port;  // Port 0 stands for every port that is not listed.
  // The end that connects adds the delay, except on this port, whose clients are other programs.
  int client_port = 0;

  std::string Format() const;
  static absl::StatusOr<NetworkDelays> Parse(std::string_view text);
};

// One end of a link holds its output for the whole round trip. A request and its reply then take as long as
// with half in each direction, for half the timers. `inner` must outlive the result.
std::unique_ptr<Network> MakeDelayedNetwork(Network& inner, NetworkDelays delays);

// Returns `network` itself unless kNetworkDelaysVariable is set. The result is never destroyed.
Network* AddConfiguredDelays(Network* network);

// A delayed stream keeps in this process what a socket would keep in the kernel. Beyond `max_bytes`, each
// stream reports that as unsent.
void LimitDelayedBytes(size_t max_bytes);

}  // namespace tusker::io
