// The compute's end of one gateway link (see pgwire/link.h).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "common/spin_lock.h"
#include "compute/connection.h"
#include "compute/input_prefixes.h"
#include "compute/job.h"
#include "compute/link_grants.h"
#include "compute/routed_reads.h"
#include "compute/transaction_gate.h"
#include "pgwire/link.h"
#include "rpc/channel.h"

namespace tusker::compute {

class LinkServer;

// The channel is used only on the worker where the link resides. The link's connections may run on any
// worker, and meet it under its lock, which usually only one thread takes. No call into a session is made
// under that lock.
class Link final : public Resident, public std::enable_shared_from_this<Link> {
 public:
  // Selects the queue in which a connection waits for the recall of its input.
  struct RecallClass {
    Lane lane = Lane::kNormal;
    bool is_lock_holder = false;
    bool has_long_message = false;
  };

  // `grant` is null for a gateway that has the cluster key.
  Link(LinkServer& server, std::shared_ptr<LinkGrant> grant);

  // On a worker.
  void Start(std::unique_ptr<io::Stream> stream);

  // Thread-safe.
  // Has the link look at its held output, if some of it waits only for `commit_point`.
  void NotifyCommitPoint(page::Lsn commit_point);
  void ReleaseIdleMemory();
  // Recalls the input of these sessions at once. Ignores the ids of other links.
  void RecallAwaitedSessions(const absl::flat_hash_set<pgwire::SessionId>& ids);
  // Closes the channel and ends the sessions. Returns false if that has been requested before.
  bool RequestClose();

  // While paused, no session starts a transaction.
  void SetPaused(bool is_paused);
  bool AreSessionsIdle();
  // See Connection::SetPauseExemptionLocked. Ignores the ids of other links.
  void SetPauseExemptions(std::span<const pgwire::SessionId> ids, bool is_exempt);
  std::optional<pgwire::SessionId> FindSession(absl::FunctionRef<bool(pgwire::SessionId)> matches);
  void MarkOpenTransactions();
  std::optional<pgwire::SessionId> FindMarkedSession();
  // Pings the gateway. Call IsProbePending repeatedly afterwards, until it returns false.
  void StartProbe();
  bool IsProbePending();
  // The link must be paused, and stays so. The gateway closes it once it has the sessions.
  void StartHandover();
  // True if the gateway would lose a session if this compute ended.
  bool HasSessions();

  bool DetachFromLoop() override;
  void AttachToLoop(io::EventLoop& loop) override;

  // For Connection.
  LinkServer& GetServer() const { return server_; }
  const pgwire::GatewayProcess& GetGatewayProcess() const { return gateway_process_; }
  const LinkGrant* GetGrant() const { return grant_.get(); }
  std::shared_ptr<LinkGrant> ShareGrant() const { return grant_; }
  bool StoresSessionState() const { return stores_session_state_; }
  sql::StateHolder GetStateHolder() const {
    return grant_ != nullptr ? sql::StateHolder{grant_->state_key, grant_->user_name} : sql::StateHolder();
  }
  SpinLock& GetLock() { return lock_; }
  bool IsPausedLocked() const { return is_paused_; }
  bool IsHandingOverLocked() const { return is_handing_over_; }
  bool IsCongestedLocked() const { return is_congested_ || is_lease_lapsed_; }
  bool IsLeaseLapsedLocked() const { return is_lease_lapsed_; }
  void SubmitLocked(Job& connection, bool is_lock_holder, Lane lane);
  // Submits the connection once it has a slot of the transaction gate.
  void SubmitNewTransactionLocked(Connection& connection);
  // See TransactionQueue::EnqueueAgainIfFull.
  bool EnqueueAgainIfFullLocked(Connection& connection);
  bool HasRoomForInput() const;
  // Whether input that arrives for a connection without buffers should wait in the gateway.
  bool ShouldReturnInputLocked(bool begins_transaction) const;
  // Calls the connection's RecallInputLocked once few enough recalled connections wait for their turn.
  void EnqueueRecallLocked(Connection& connection, RecallClass recall_class);
  void FinishRecallLocked(RecallClass recall_class);
  auto& GetRequestDeadlinesLocked() { return request_deadlines_ns_; }
  // Counts the connections that hold the start of a long message while it waits for a budget.
  void CountAdmissionWaitLocked(bool is_lock_holder, int change_count);
  // If memory is short, has one statement whose client does not read move its result to a temporary file.
  void SpillPausedStatementLocked();
  // The statement has paused, and holds enough for that.
  void AddSpillCandidateLocked(pgwire::SessionId id) { spill_candidate_ids_.insert(id); }
  TransactionQueue& GetTransactionQueueLocked() { return *transaction_queue_; }
  // At each turn of a session whose client has left.
  void StartAbandonmentTimeoutLocked(pgwire::SessionId id);
  void SendLocked(pgwire::LinkRecord record);
  // The connections that hold input of a kUncreditedData record.
  int& GetUncreditedCountLocked() { return uncredited_count_; }
  int& GetOverdrawnLoginCountLocked() { return overdrawn_login_count_; }
  auto& GetDiscardedMessagesLocked() { return discarded_messages_; }
  RoutedReads& GetRoutedReadsLocked() { return routed_reads_; }
  InputPrefixes& GetInputPrefixesLocked() { return input_prefixes_; }
  bool CanRequestInputPrefix() const { return can_request_input_prefix_; }
  void HoldOutputLocked(Connection& connection);
  // Until it is removed, calls the running connection's TrySendCompletedRepliesLocked every few milliseconds.
  void AddCompletedRepliesLocked(Connection& connection);
  void RemoveCompletedRepliesLocked(Connection& connection) { std::erase(early_connections_, &connection); }
  void KeepUntilSentLocked(memory::Reservation reservation) {
    unsent_reservations_.push_back(std::move(reservation));
  }
  std::unique_ptr<ConnectionBuffers> AcquireBuffersLocked();
  void ChargeBuffersLocked(ConnectionBuffers& buffers);
  void ReleaseBuffersLocked(std::unique_ptr<ConnectionBuffers> buffers);
  // The link stays until FinishDetachment has sent the session's last record, which may destroy it.
  void RemoveDetachedConnectionLocked(pgwire::SessionId id, ConnectionBuffers& buffers);
  void FinishDetachment(pgwire::LinkRecord record);
  // `buffers` are those of the connection that had the id of `connection`.
  void ReplaceConnectionLocked(Connection& connection, ConnectionBuffers& buffers);
  // The link may be destroyed by this call.
  void RemoveConnection(Connection& connection, std::unique_ptr<ConnectionBuffers> buffers,
                        size_t extra_window_bytes);

 private:
  struct RecallQueue {
    JobQueue connections;
    int recalled_count = 0;  // Their turn has not begun.
    int admission_wait_count = 0;
  };

  // The start of a long batch. The string that holds its end is never empty.
  struct BatchParts {
    std::list<std::string> messages;
    size_t total_bytes = 0;  // Includes the messages that have been written.
  };

  RecallQueue& GetRecallQueueLocked(RecallClass recall_class) {
    if (recall_class.lane == Lane::kUrgent) return urgent_recall_queue_;
    if (recall_class.lane == Lane::kReserved) return reserved_recall_queue_;
    auto& queues = recall_class.has_long_message ? long_recall_queues_ : recall_queues_;
    return queues[recall_class.is_lock_holder ? 1 : 0];
  }
  void RecallInputLocked();
  bool HasQueuedRequestsLocked() const;
  // Lets the requests leave their queues that can use another lane.
  void PromoteRequestsLocked();
  void HandleMessage(const rpc::Message& message);
  bool HandleRecordLocked(const pgwire::LinkRecord& record);
  void SignalSessions();
  // Ends the waits of expired_sessions_. Unlike a cancel request, it never reaches a later request.
  void InterruptExpiredStatements();
  void Close();
  void AppendRecordLocked(const pgwire::LinkRecord& record);
  void ScheduleServiceLocked();
  bool HasSessionsLocked() const { return !is_closed_ && (!connections_.empty() || has_detached_sessions_); }
  void RemoveIfUnused(std::unique_lock<SpinLock>& lock);
  void UnchargeBuffersLocked(ConnectionBuffers& buffers);
  // Releases held output and writes the batch.
  void Service();
  void RetryHeldOutputsLocked();
  void SendCompletedReplies();
  void AdmitWaitingTransactionsLocked();
  // Unless `ignores_backlog`, leaves the rest of a long batch for later when the channel has not taken a
  // part.
  void WriteBatch(bool ignores_backlog = false);
  void UpdateCongestion();
  void AddChargeLocked(int64_t change_bytes);

  // link_lease.cc
  void RenewLease();  // For each message of the gateway.
  void ScheduleLeaseCheck();
  void CheckLease();
  void EndLapse();
  bool HasOpenWork();
  bool BlocksOtherLinks();
  void RevokeTransactions();

  LinkServer& server_;
  const std::shared_ptr<LinkGrant> grant_;
  bool stores_session_state_ = false;  // Set before the first connection exists.

  // Used only on the link's worker.
  std::shared_ptr<rpc::Channel> channel_;
  bool has_hello_ = false;
  pgwire::GatewayProcess gateway_process_;
  bool can_return_input_ = false;
  bool can_request_input_prefix_ = false;
  std::string sending_batch_;
  BatchParts sending_parts_;  // They precede sending_batch_.
  io::TimerId hold_timer_;
  io::TimerId gate_timer_;
  io::TimerId early_timer_;
  io::TimerId lease_timer_;
  bool has_input_since_lease_check_ = false;
  int silent_check_count_ = 0;  // Consecutive ones that have found no input, and a ping unanswered.
  std::vector<pgwire::SessionId> sessions_to_cancel_;
  std::vector<pgwire::SessionId> sessions_to_terminate_;
  std::vector<pgwire::SessionId> abandoned_sessions_;
  std::vector<pgwire::SessionId> expired_sessions_;  // See Connection::ShouldInterruptStatementLocked.

  // The lowest LSN that held output waits for, or the maximum.
  std::atomic<page::Lsn> lowest_held_lsn_{UINT64_MAX};

  SpinLock lock_;                  // Guards the rest.
  io::EventLoop* loop_ = nullptr;  // Null while the link moves, and once it is closed.
  bool is_closed_ = false;
  bool ends_with_state_ = false;  // The last record in batch_ is a kSessionState.
  bool is_close_requested_ = false;
  bool is_lease_lapsed_ = false;  // Only the link's worker writes it, and so reads it without the lock.
  bool is_paused_ = false;
  bool has_sent_pause_ = false;
  bool is_handing_over_ = false;  // The gateway has stopped sending input.
  bool has_detached_sessions_ = false;
  int detaching_count_ = 0;
  enum class Probe : uint8_t { kNone, kRequested, kSent } probe_ = Probe::kNone;
  bool is_service_scheduled_ = false;
  bool is_hold_timer_set_ = false;
  bool should_retry_held_outputs_ = false;  // Even if the commit point has not reached any of them.
  bool is_congested_ = false;               // The gateway is not reading, so sessions must not produce more.
  absl::flat_hash_map<pgwire::SessionId, Connection*> connections_;
  std::vector<Connection*> held_connections_;
  std::vector<Connection*> early_connections_;
  // Until the link is closed and has no connection: a task may keep the link alive longer than its server.
  std::optional<TransactionQueue> transaction_queue_;
  std::array<RecallQueue, 2> recall_queues_;  // Lock holders have the second, since others may wait for them.
  // For input that ends in a message that needs a budget. A COMMIT must not wait behind those.
  std::array<RecallQueue, 2> long_recall_queues_;
  RecallQueue urgent_recall_queue_;
  RecallQueue reserved_recall_queue_;
  int64_t last_interruption_check_ns_ = 0;
  // Of the queued requests that have a statement_timeout and no buffers.
  absl::flat_hash_map<pgwire::SessionId, int64_t> request_deadlines_ns_;
  // Of the failed requests whose end has yet to arrive.
  absl::flat_hash_map<pgwire::SessionId, std::unique_ptr<DiscardedMessages>> discarded_messages_;
  absl::flat_hash_set<pgwire::SessionId> spill_candidate_ids_;
  absl::flat_hash_set<pgwire::SessionId> departed_writer_ids_;  // See Connection::HasQueuedWriteLocked.
  std::string batch_;
  BatchParts batch_parts_;  // They precede batch_.
  std::vector<std::unique_ptr<ConnectionBuffers>> free_buffers_;
  std::vector<memory::Reservation> unsent_reservations_;
  int uncredited_count_ = 0;
  int overdrawn_login_count_ = 0;
  int64_t buffered_bytes_ = 0;
  memory::Reservation reservation_;
  RoutedReads routed_reads_;
  InputPrefixes input_prefixes_;
};

}  // namespace tusker::compute
