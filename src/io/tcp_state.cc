#include "io/tcp_state.h"

// glibc's tcp_info lacks the newer fields.
#include <linux/tcp.h>
#include <netinet/in.h>

#include "common/units.h"

namespace tusker::io {
namespace {

constexpr uint32_t kPeerTimeoutMs = 30'000;
constexpr uint32_t kMaxAcknowledgementDelayMs = 1000;
constexpr int64_t kMaxSendIntervalNs = 1 * kMillisecond;
// A timer is no more precise than this, and would cost more than the packets that it saves.
constexpr int64_t kMinSendIntervalNs = 100 * kMicrosecond;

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

int64_t ChooseSendIntervalNs(int descriptor) {
  const tcp_info info = ReadTcpInfo(descriptor);
  const int64_t min_round_trip_ns = info.tcpi_min_rtt * kMicrosecond;
  // Up to twice the minimum, the mean may only show that the peer sends acknowledgements with its replies.
  const int64_t queueing_ns = info.tcpi_rtt * kMicrosecond - 2 * min_round_trip_ns;
  const int64_t interval_ns = std::min({queueing_ns / 2, min_round_trip_ns, kMaxSendIntervalNs});
  return interval_ns < kMinSendIntervalNs ? 0 : interval_ns;
}

}  // namespace tusker::io
