#include "io/tcp_state.h"

// glibc's tcp_info lacks the newer fields.
#include <linux/tcp.h>
#include <netinet/in.h>

#include "common/units.h"

namespace tusker::io {
namespace {

constexpr uint32_t kPeerTimeoutMs = 30'000;
constexpr uint32_t kMaxAcknowledgementDelayMs = 1000;

// All zero if `descriptor` is not a TCP socket.
tcp_info ReadTcpInfo(int descriptor) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length);
  return info;
}

}  // namespace

DeliveryState ReadDeliveryState(int descriptor) {
  const tcp_info info = ReadTcpInfo(descriptor);
  if (info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0) return DeliveryState::kDelivered;
  // Probes and retransmissions back off to two minutes, so silence alone does not show that a peer is lost.
  const bool is_retransmission_unanswered = info.tcpi_retransmits >= 2 &&
                                            info.tcpi_last_data_sent > kMaxAcknowledgementDelayMs &&
                                            info.tcpi_last_data_sent < info.tcpi_last_ack_recv;
  const bool is_lost =
      info.tcpi_last_ack_recv > kPeerTimeoutMs && (is_retransmission_unanswered || info.tcpi_probes >= 2);
  return is_lost ? DeliveryState::kPeerLost : DeliveryState::kPending;
}

int64_t ReadMinRoundTripNs(int descriptor) {
  const uint32_t round_trip_us = ReadTcpInfo(descriptor).tcpi_min_rtt;
  return round_trip_us == UINT32_MAX ? 0 : round_trip_us * kMicrosecond;
}

}  // namespace tusker::io
