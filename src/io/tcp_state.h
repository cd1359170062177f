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

// The shortest recent round trip, or zero if it is not known.
int64_t ReadMinRoundTripNs(int descriptor);

}  // namespace tusker::io
