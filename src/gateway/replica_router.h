// Chooses the compute for each read of a database, and keeps the connections to its replicas.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "control/controller_messages.h"
#include "gateway/read_request.h"
#include "rpc/channel.h"

namespace tusker::gateway {

class Gateway;

class ReplicaRouter : public std::enable_shared_from_this<ReplicaRouter> {
 public:
  // Gets the replies, or nothing if the writer has to run the request.
  using Callback = absl::AnyInvocable<void(std::optional<std::string_view>)>;
  // Counts a read as running on the writer for as long as it is held.
  using WriterToken = std::shared_ptr<void>;

  explicit ReplicaRouter(Gateway& gateway) : gateway_(gateway) {}

  void SetRoute(const control::Route& route);
  bool HasReplicas() const { return !replicas_.empty(); }
  // Sends `input` to the compute with the fewest unanswered reads, and returns null if that is a replica.
  // Otherwise `callback` is not called. With `prefers_replica`, the writer is only the last resort.
  WriterToken StartRead(std::string_view input, const ReadRequest& request, bool prefers_replica,
                        Callback callback);

 private:
  struct Replica {
    std::string agent_address;
    std::shared_ptr<rpc::Channel> channel;
    int64_t call_count = 0;
    // This gateway's share of a replica that was full. It lapses at `share_expiry_ns`.
    int64_t max_call_count = 0;
    int64_t share_expiry_ns = 0;
    int64_t next_connection_ns = 0;
    std::array<int64_t, 2> retry_times_ns{};  // By `prefers_replica`.
    bool is_pinging = false;
  };

  bool IsUsable(const std::shared_ptr<Replica>& replica, bool prefers_replica, int64_t now_ns);
  void Connect(Replica& replica);
  static void PingWhileCalled(Replica& replica);

  Gateway& gateway_;
  control::DatabaseId database_id_ = 0;
  std::vector<std::shared_ptr<Replica>> replicas_;
  const WriterToken writer_token_ = std::make_shared<char>();
  size_t first_index_ = 0;  // Rotates, so that ties do not favor one replica.
  absl::flat_hash_map<uint64_t, int64_t>
      refused_shapes_;  // With the time until which each stays on the writer.
};

}  // namespace tusker::gateway
