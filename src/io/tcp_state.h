// What the kernel knows about a TCP connection. Internal to this directory.
#pragma once

#include <cstdint>

namespace tusker::io {

enum class DeliveryState {
  kDelivered,  // The peer has acknowledged all output.
  kPending,    // It has not, but may be alive: one that has stopped reading still answers window probes.
  kPeerLost,   // It has answered nothing for 30 s, though it was asked repeatedly.
};

DeliveryState ReadDeliveryState(int descriptor);

// How far apart a busy stream's sends should be. Zero unless its packets queue on the way, which fewer and
// larger ones relieve. See journal/round-trips.md.
int64_t ChooseSendIntervalNs(int descriptor);

}  // namespace tusker::io
