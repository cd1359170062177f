#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "control/assignment.h"
#include "gateway/client.h"
#include "rpc/channel.h"

namespace tusker::gateway {

// The gateway's end of a link to a compute (see pgwire/link.h). The records of one loop iteration leave as
// one batch.
class Link final : public std::enable_shared_from_this<Link> {
 public:
  // Parks until the compute has authenticated, and returns null if it did not by the deadline.
  static std::shared_ptr<Link> Connect(const io::Environment& environment, const std::string& address,
                                       const std::string& cluster_key, control::DatabaseId database_id,
                                       int64_t deadline_ns);

  explicit Link(io::EventLoop& loop) : loop_(loop) {}
  ~Link();

  bool IsOpen() const { return channel_->IsReady() && !is_paused_; }
  // The compute is handing its sessions over.
  bool IsPaused() const { return is_paused_; }
  bool AcceptsAnsweredBegin() const { return channel_->GetPeerVersion() >= 2; }
  control::DatabaseId GetDatabaseId() const { return database_id_; }
  size_t GetClientCount() const { return clients_.size(); }

  void AddClient(Client& client);
  void RemoveClient(Client& client);
  void Send(const pgwire::LinkRecord& record);
  // For a record that nobody waits for: it leaves with the next one, or after a millisecond.
  void SendLazily(const pgwire::LinkRecord& record);
  // Ends every session with `error`.
  void Close(const Error& error);

 private:
  void HandleBatch(std::string_view batch);
  void Pause();
  void FlushBatch();
  void StartIdleTimer();

  io::EventLoop& loop_;
  std::shared_ptr<rpc::Channel> channel_;
  io::Event handshake_ended_;
  absl::flat_hash_map<pgwire::SessionId, Client*> clients_;
  std::string batch_;
  io::TimerId idle_timer_;
  io::TimerId lazy_timer_;  // Set while the batch has only lazy records.
  control::DatabaseId database_id_ = 0;
  bool is_paused_ = false;
};

// What the sessions of a compute that crashed or was fenced get.
Error MakeComputeLostError();

}  // namespace tusker::gateway
