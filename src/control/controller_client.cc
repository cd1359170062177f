#include "control/controller_client.h"

#include <algorithm>

#include "io/fiber.h"

namespace tusker::control {
namespace {

constexpr int64_t kLateHeartbeatNs = 500 * kMillisecond;
// The first heartbeat is answered after the leader's inventory, and behind the whole state.
constexpr int64_t kRegistrationTimeoutNs = 10 * kSecond;
// Thousands of computes can report a fault at the same moment.
constexpr int64_t kMinHeartbeatIntervalNs = 50 * kMillisecond;
// The delay between attempts is this fraction of the search's duration, within the bounds.
constexpr int64_t kRetryDelayDivisor = 20;
constexpr int64_t kMinRetryDelayNs = 20 * kMillisecond;
constexpr int64_t kMaxRetryDelayNs = 500 * kMillisecond;

}  // namespace

ControllerClient::ControllerClient(const io::Environment& environment,
                                   const std::vector<std::string>& addresses, std::string cluster_key,
                                   RegisterNode registration, Handlers handlers)
    : environment_(environment),
      cluster_key_(std::move(cluster_key)),
      registration_(std::move(registration)),
      handlers_(std::move(handlers)) {
  StartSearch();
  for (const std::string& address : addresses)
    environment.loop.SpawnFiber([this, address] { FollowController(address); });
}

void ControllerClient::StartSearch() {
  if (!search_start_ns_) search_start_ns_ = environment_.GetClock().GetMonotonicNs();
  search_started_.NotifyAll();
}

void ControllerClient::SendHeartbeatSoon() {
  is_heartbeat_due_ = true;
  heartbeat_due_.NotifyAll();
}

void ControllerClient::FollowController(const std::string& address) {
  for (int64_t timeout_ns = kHeartbeatTimeoutNs;;) {
    while (!search_start_ns_) search_started_.Wait();
    const std::shared_ptr<rpc::Channel> channel = rpc::Channel::Connect(
        environment_, address, cluster_key_,
        {.on_message = handlers_.on_message,
         .on_close = [this](rpc::Channel&, const absl::Status&) { SendHeartbeatSoon(); }});
    // Only a leader answers. The timeout grows, since the cause may be an overload of this machine.
    const absl::Status status = channel->Call(Heartbeat(), timeout_ns).status();
    timeout_ns = absl::IsDeadlineExceeded(status) ? std::min(2 * timeout_ns, kRegistrationTimeoutNs)
                                                  : kHeartbeatTimeoutNs;
    if (status.ok() && search_start_ns_) SendHeartbeats(channel);
    channel->Close();
    const int64_t now_ns = io::GetMonotonicNs();
    io::SleepFor(std::clamp((now_ns - search_start_ns_.value_or(now_ns)) / kRetryDelayDivisor,
                            kMinRetryDelayNs, kMaxRetryDelayNs));
  }
}

void ControllerClient::SendHeartbeats(const std::shared_ptr<rpc::Channel>& channel) {
  // Closed first, so that no update of the old leader follows the new one's state.
  if (const auto previous = std::exchange(channel_, channel)) previous->Close();
  search_start_ns_.reset();
  if (handlers_.update_registration) handlers_.update_registration(registration_);
  channel->Send(registration_);
  std::pair<int64_t, int64_t> clock_offsets_us;
  for (bool is_first = true; !channel->IsClosed(); is_first = false) {
    is_heartbeat_due_ = false;
    Heartbeat heartbeat = handlers_.make_heartbeat ? handlers_.make_heartbeat(is_first) : Heartbeat();
    std::tie(heartbeat.min_clock_offset_us, heartbeat.max_clock_offset_us) = clock_offsets_us;
    const int64_t send_wall_time_us = environment_.GetClock().GetWallTimeUs();
    const io::TimerId timer = environment_.loop.RunAfter(kLateHeartbeatNs, [this] { StartSearch(); });
    const int64_t send_time_ns = io::GetMonotonicNs();
    const auto reply = channel->Call(heartbeat, is_first ? kRegistrationTimeoutNs : kHeartbeatTimeoutNs);
    environment_.loop.CancelTimer(timer);
    if (!reply.ok() || channel_ != channel) break;
    search_start_ns_.reset();
    confirmed_time_ns_ = send_time_ns;
    if (reply->wall_time_us != 0) {
      clock_offsets_us = std::minmax({send_wall_time_us - reply->wall_time_us,
                                      environment_.GetClock().GetWallTimeUs() - reply->wall_time_us});
    }
    const int64_t next_time_ns = io::GetMonotonicNs() + kHeartbeatIntervalNs;
    io::SleepFor(kMinHeartbeatIntervalNs);
    if (!is_heartbeat_due_) heartbeat_due_.WaitUntil(next_time_ns);
  }
  if (channel_ != channel) return;
  channel_.reset();
  StartSearch();
}

}  // namespace tusker::control
