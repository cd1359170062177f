#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>
#include <memory>
#include <string>

#include "control/assignment.h"
#include "gateway/client.h"
#include "pgwire/link_ticket.h"
#include "rpc/channel.h"

namespace tusker::gateway {

// The gateway's end of a link to a compute (see pgwire/link.h). The records of one loop iteration leave as
// one batch.
class Link final : public std::enable_shared_from_this<Link> {
 public:
  // Parks until the compute has authenticated, and returns null if it did not by the deadline.
  // A ticket without an id holds the cluster key. `database_id` is that of the gateway's route.
  static std::shared_ptr<Link> Connect(const io::Environment& environment, const pgwire::LinkTicket& ticket,
                                       control::DatabaseId database_id, int64_t deadline_ns,
                                       pgwire::GatewayProcess process = {});

  explicit Link(io::EventLoop& loop) : loop_(loop) {}
  ~Link();

  bool IsOpen() const { return channel_->IsReady() && !is_paused_; }
  // The compute is handing its sessions over.
  bool IsPaused() const { return is_paused_; }
  // For pgwire::kAnsweredBeginType and RecordKind::kUncreditedData.
  bool HasVersion2() const { return channel_->GetPeerVersion() >= 2; }
  bool AcceptsRoutedParse() const { return channel_->GetPeerVersion() >= 5; }
  bool AcceptsRoutedRead() const { return channel_->GetPeerVersion() >= 5; }
  // An application gateway has no use for them, because its resumptions need a valid password.
  bool AcceptsCopyOffers() const { return channel_->GetPeerVersion() >= 6 && session_id_offset_ == 0; }
  bool AnswersResumption() const { return channel_->GetPeerVersion() >= 3; }
  // False if a pgwire::ResumeSession would make the compute close the link.
  bool AcceptsSessionState() const { return accepts_session_state_ && AnswersResumption(); }
  // Known before the first record of a session. Zero if the compute sends no kSessionState.
  uint64_t GetComputeId() const { return compute_id_; }
  // Of the compute, if its agent has said so. It may be ahead of the gateway's route.
  uint64_t GetGeneration() const { return generation_; }
  void SetGeneration(uint64_t generation) { generation_ = generation; }
  // An older compute has no other roles, and a ticket is for one role.
  bool AcceptsLoginQuery() const { return HasVersion2() && session_id_offset_ == 0; }
  // A compute closes a ticket's link at the first session of another user.
  bool AcceptsUser(const std::string& name) const { return session_id_offset_ == 0 || name == user_name_; }
  void SetUserName(std::string name) { user_name_ = std::move(name); }
  control::DatabaseId GetDatabaseId() const { return database_id_; }
  IdBlock GetIdBlock() const { return {cluster_database_id_, session_id_offset_}; }
  // False on an application gateway.
  bool HasReplicas() const { return router_ != nullptr && router_->HasReplicas(); }
  ReplicaRouter& GetRouter() const { return *router_; }
  void SetRouter(std::shared_ptr<ReplicaRouter> router) { router_ = std::move(router); }
  bool HasClient(pgwire::SessionId id) const { return clients_.contains(id); }
  size_t GetClientCount() const { return clients_.size(); }
  // The id under which the compute knows a session of this gateway.
  pgwire::SessionId GetProcessId(pgwire::SessionId id) const { return session_id_offset_ + id; }
  // Returns false if the compute has not answered the previous ping.
  bool PingCompute();
  // The sessions whose kUncreditedData record is unanswered.
  int& GetUncreditedCount() { return uncredited_count_; }

  void AddClient(Client& client);
  void RemoveClient(Client& client);
  // Calls the client's SendResumption once few enough are unanswered. Sessions with a request go first, so
  // call it again when one arrives.
  void EnqueueResumption(const Client& client);
  void FinishResumption(const Client& client);
  void Send(const pgwire::LinkRecord& record);
  // For a record that nobody waits for: it leaves with the next one, or after a millisecond.
  void SendLazily(const pgwire::LinkRecord& record);
  // See Client::HandleLinkLoss.
  void Close(const Error& error);

 private:
  void HandleBatch(std::string_view batch);
  void Pause();
  // For a pgwire::CopyHandover. Returns false if that is malformed.
  bool HandOverCopies(std::string_view payload);
  void SendResumptions();
  void AppendToBatch(pgwire::LinkRecord record);
  void FlushBatch();
  void StartIdleTimer();

  io::EventLoop& loop_;
  std::shared_ptr<rpc::Channel> channel_;
  std::shared_ptr<ReplicaRouter> router_;
  io::Event handshake_ended_;
  absl::flat_hash_map<pgwire::SessionId, Client*> clients_;
  std::array<std::list<pgwire::SessionId>, 2> resumption_queues_;      // With and without a request.
  absl::flat_hash_map<pgwire::SessionId, size_t> resumption_charges_;  // Of the unanswered ones, in bytes.
  size_t resumption_bytes_ = 0;                                        // Their sum.
  uint64_t compute_id_ = 0;
  std::string batch_;
  io::TimerId idle_timer_;
  io::TimerId lazy_timer_;  // Set while the batch has only lazy records.
  control::DatabaseId database_id_ = 0;
  control::DatabaseId cluster_database_id_ = 0;
  std::string user_name_;
  uint64_t generation_ = 0;
  pgwire::SessionId session_id_offset_ = 0;
  int uncredited_count_ = 0;
  bool is_paused_ = false;
  bool accepts_session_state_ = false;
};

// What the sessions of a compute that crashed or was fenced get, unless they are resumed.
Error MakeComputeLostError();

}  // namespace tusker::gateway
