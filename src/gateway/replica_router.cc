#include "gateway/replica_router.h"

#include "control/replica_messages.h"
#include "gateway/gateway.h"
#include "io/fiber.h"

namespace tusker::gateway {
namespace {

constexpr int64_t kConnectionTimeoutNs = kSecond;
constexpr int64_t kReconnectionDelayNs = 250 * kMillisecond;
constexpr int64_t kPingTimeoutNs = 250 * kMillisecond;
constexpr int64_t kCallTimeoutNs = 8 * kSecond;
constexpr int64_t kUnavailableDelayNs = 50 * kMillisecond;
constexpr int64_t kShareLifetimeNs = 100 * kMillisecond;
// A refused statement stays on the writer for this many times what the attempt took.
constexpr int64_t kRefusalDelayFactor = 50;
constexpr int64_t kMinRefusalDelayNs = kSecond;
constexpr size_t kMaxRefusedShapeCount = 1024;

}  // namespace

void ReplicaRouter::SetRoute(const control::Route& route) {
  database_id_ = route.database_id;
  const auto old_replicas = std::exchange(replicas_, {});
  for (const std::string& address : route.replica_agent_addresses) {
    const auto old = std::ranges::find(old_replicas, address, &Replica::agent_address);
    replicas_.push_back(old != old_replicas.end() ? *old : std::make_shared<Replica>(Replica{address}));
  }
}

bool ReplicaRouter::IsUsable(const std::shared_ptr<Replica>& replica, bool prefers_replica, int64_t now_ns) {
  if (replica->channel != nullptr && replica->channel->IsReady()) {
    return now_ns >= replica->retry_times_ns[prefers_replica] &&
           (now_ns >= replica->share_expiry_ns || replica->call_count < replica->max_call_count);
  }
  if (now_ns >= replica->next_connection_ns) {
    replica->next_connection_ns = io::kNoDeadline;
    gateway_.GetLoop().SpawnFiber([self = shared_from_this(), replica] { self->Connect(*replica); });
  }
  return false;
}

void ReplicaRouter::Connect(Replica& replica) {
  const auto location = gateway_.GetPeers().Call(
      replica.agent_address, control::OpenReadService{{database_id_}}, kConnectionTimeoutNs);
  if (location.ok()) {
    replica.channel = rpc::Channel::Connect(gateway_.GetEnvironment(), location->address,
                                            gateway_.GetOptions().cluster_key, {});
  }
  replica.next_connection_ns =
      io::GetMonotonicNs() + (location.ok() ? kConnectionTimeoutNs : kReconnectionDelayNs);
}

void ReplicaRouter::PingWhileCalled(Replica& replica) {
  while (replica.call_count > 0) {
    const std::shared_ptr<rpc::Channel> channel = replica.channel;
    channel->SendPing();
    io::SleepFor(kPingTimeoutNs);
    if (channel->HasUnansweredPing()) channel->Close();
  }
  replica.is_pinging = false;
}

ReplicaRouter::WriterToken ReplicaRouter::StartRead(std::string_view input, const ReadRequest& request,
                                                    bool prefers_replica, Callback callback) {
  const int64_t start_ns = io::GetMonotonicNs();
  if (const auto refusal = refused_shapes_.find(request.shape_hash); refusal != refused_shapes_.end()) {
    if (start_ns < refusal->second) return writer_token_;
    refusal->second = start_ns + kMinRefusalDelayNs;  // Only this request tries again.
  }
  std::shared_ptr<Replica> chosen;
  int64_t call_limit = prefers_replica ? INT64_MAX : writer_token_.use_count();
  ++first_index_;
  for (size_t offset = 0; offset < replicas_.size(); ++offset) {
    const std::shared_ptr<Replica>& replica = replicas_[(first_index_ + offset) % replicas_.size()];
    if (!IsUsable(replica, prefers_replica, start_ns) || replica->call_count >= call_limit) continue;
    chosen = replica;
    call_limit = replica->call_count;
  }
  if (chosen == nullptr) return writer_token_;

  ++chosen->call_count;
  if (!std::exchange(chosen->is_pinging, true))
    gateway_.GetLoop().SpawnFiber([chosen] { PingWhileCalled(*chosen); });
  auto handle_reply = [=, this, self = shared_from_this(), shape_hash = request.shape_hash,
                       on_reply = std::move(callback)](absl::StatusOr<std::string_view> reply) mutable {
    --chosen->call_count;
    if (reply.ok()) {
      ++gateway_.GetCounters().replica_read_count;
      refused_shapes_.erase(shape_hash);
      return on_reply(*reply);
    }
    ++gateway_.GetCounters().replica_fallback_count;
    const int64_t now_ns = io::GetMonotonicNs();
    if (absl::IsFailedPrecondition(reply.status())) {
      if (refused_shapes_.size() == kMaxRefusedShapeCount) refused_shapes_.clear();
      refused_shapes_[shape_hash] =
          now_ns + std::max(kMinRefusalDelayNs, (now_ns - start_ns) * kRefusalDelayFactor);
    } else if (absl::IsResourceExhausted(reply.status())) {
      chosen->max_call_count = std::max<int64_t>(chosen->call_count, 1);
      chosen->share_expiry_ns = now_ns + kShareLifetimeNs;
    } else {
      chosen->retry_times_ns[prefers_replica] = now_ns + kUnavailableDelayNs;
    }
    on_reply(std::nullopt);
  };
  chosen->channel->StartCall(control::RunRead::kType,
                             Encode(control::RunRead{database_id_, request.state, input, prefers_replica,
                                                     request.unnamed_statement_change.starts_with('P')}),
                             kCallTimeoutNs, std::move(handle_reply));
  return nullptr;
}

}  // namespace tusker::gateway
