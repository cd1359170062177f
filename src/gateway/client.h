#pragma once

#include <memory>
#include <optional>

#include "control/assignment.h"
#include "gateway/connection_slots.h"
#include "gateway/handshake.h"
#include "gateway/replica_router.h"
#include "gateway/session_copy.h"
#include "gateway/session_tracker.h"
#include "io/network.h"
#include "pgwire/link.h"

namespace tusker {
class Error;
}

namespace tusker::gateway {

class Gateway;
class Link;

// The session ids of a link, under which a compute knows its detached sessions.
struct IdBlock {
  control::DatabaseId database_id = 0;  // As the cluster knows it.
  pgwire::SessionId first_session_id = 0;

  bool operator==(const IdBlock&) const = default;
};

// One client connection. The gateway owns it; the methods that end it also destroy it.
class Client final : private io::StreamHandler {
 public:
  Client(Gateway& gateway, pgwire::SessionId id, std::unique_ptr<io::Stream> stream);
  ~Client();

  pgwire::SessionId GetId() const { return id_; }
  size_t GetBufferedBytes() const { return buffered_bytes_; }
  // Since when the client has had unread output without a break.
  int64_t GetBacklogStartNs() const { return backlog_start_ns_; }
  // Zero until the session has had a link.
  control::DatabaseId GetDatabaseId() const { return database_id_; }
  // The payload of the kOpen that resumes the session after a move. Empty for a new session.
  std::string_view GetHandover() const { return handover_; }
  // That of the session's last link, if the handover is a token or the session has lost its compute.
  std::optional<IdBlock> GetTokenBlock() const;
  // From the loss of its compute until the next one has resumed it from the gateway's copy.
  bool HasLostCompute() const { return has_lost_compute_; }
  bool RequestsTicket() const { return handshake_ != nullptr && handshake_->RequestsTicket(); }
  bool HasWaitingRequest() const { return has_unread_request_ || !tracker_.IsIdle(); }
  // On a paused link. Nothing unless the session is idle, and could be resumed from the gateway's copy.
  std::optional<pgwire::CopyOffer> MakeCopyOffer() const;
  // The compute has accepted that offer. `token_request` becomes the result of GetHandover. May end the
  // client.
  void MoveAsCopy(std::string_view token_request, std::string_view state_changes);
  // Sends the kOpen that resumes the session from the copy, and returns its size. Returns 0 if it has done so
  // on this link before.
  size_t SendResumption();
  // If SendResumption is still due, leaves the link, which has been paused, and waits for another.
  void PostponeResumption();

  // Ends the wait of Gateway::ConfirmRoutes. May end the client.
  void ResumeHandshake(bool are_routes_confirmed);
  // Opens the session of an authenticated client, or continues it after a move. May end the client.
  void AttachToLink(Link& link, const control::Route& route);
  // The link has ended, and has already forgotten this client. A session that was opening or can be resumed
  // waits for the next compute, and any other ends with `error`.
  void HandleLinkLoss(const Error& error);
  void PauseInput();
  // Returns whether the session counted toward Link::GetUncreditedCount.
  bool TakeUncreditedFlag() { return std::exchange(has_uncredited_input_, false); }
  // May end the client.
  void HandleRecord(const pgwire::LinkRecord& record);
  void SendQueuedOutput();
  // Does nothing if `secret` is wrong.
  void Cancel(uint32_t secret);
  // Sends a FATAL error and ends the client.
  void Fail(const Error& error);

 private:
  size_t OnData(std::string_view input) override;
  void OnClose(const absl::Status& reason) override;
  void OnDrain() override;

  // Both return the number of consumed bytes. The first turns an error into the client's FATAL message.
  size_t HandleHandshakeInput(std::string_view input);
  size_t ContinueHandshake(std::string_view input);
  void SendLoginQuery();
  // The compute has not answered kOpen, and has been sent nothing else.
  bool IsOpening() const { return link_ != nullptr && (handshake_ != nullptr || is_resuming_); }
  // The session is open, and no compute takes its input.
  bool IsMoving() const;
  void FinishOpening();
  void SendPendingCancel();
  void SendKeyData();
  void HandleLoginReply(const pgwire::LinkRecord& record);
  size_t ForwardInput(std::string_view input);
  // Returns false unless `input` is a BEGIN that the gateway can answer without waiting for the compute.
  bool AnswerBegin(std::string_view input);
  // Returns false unless `input` exceeds the credit, and may be sent without it.
  bool ForwardWithoutCredit(std::string_view input);
  // For a record with input. The credit also tells the compute which replies have arrived.
  uint32_t TakeDueCredit();
  void QueueOutput(std::string_view output);
  void PollSharedVerifiers();
  void OfferMechanisms();
  void ContinueOnNextCompute();
  // May end the client.
  void ReconnectToDatabase();
  // Whether `record` says that the compute no longer has the moved session, which the copy can then replace.
  bool RefusesReplaceableToken(const pgwire::LinkRecord& record) const;
  bool CanResumeFromCopy() const;
  // The payload of the kOpen that resumes the session from `state`.
  std::string EncodeResumption(std::string_view state, bool includes_input) const;
  // For a session that ends without a compute. The next one would keep its temporary tables for a while.
  void ReleaseTemporarySchema();
  // The most that the payload of a kOpen may have.
  size_t GetMaxOpenBytes() const;
  void UpdateReading();
  // While the compute takes no input, the client's close waits behind that input.
  void ScheduleStallCheck(int64_t delay_ns);
  void CheckStalledInput();
  // Sends a message without an effect, to which the kernel of a client that has closed answers with a reset.
  void ProbeForClose();
  void ReleaseEnlargedBacklog();
  void UpdateOutputCredit();
  void CloseSession();
  void CloseWhenSent();

  // client_routing.cc
  // Returns true if `input` must not go to the writer now.
  bool DivertInput(std::string_view input);
  bool TryReadOnReplica(std::string_view input);
  bool IsOnReplica() const {
    return routing_ != nullptr && routing_->stage == Routing::Stage::kOnReplica && !is_closing_;
  }
  void FinishReplicaRead(std::string_view output, size_t request_bytes, std::string unnamed_statement_change);
  // Tells the writer of the read that is on a replica, if that has run for long.
  void ReportReplicaRead();
  // For the payload of the writer's kCancel.
  void CancelReplicaRead(std::string_view encoded_number);
  void ContinueOnWriter();
  // For each output of the writer. Returns true if it answers a request of the gateway's own.
  bool DiscardHiddenReply(std::string_view reply);

  struct Routing {
    enum class Stage : uint8_t {
      kIdle,
      kOnReplica,
      kUpdatingWriter,  // With `unnamed_statement_change`.
      kBoundForWriter,
    };

    Stage stage = Stage::kIdle;
    bool is_canceled = false;
    uint64_t read_number = 0;
    size_t answered_bytes = 0;             // At the start of the stream's input.
    std::string unnamed_statement_change;  // See ReadRequest. The writer has yet to get it.
    std::string unnamed_description;       // From the replica that has run that Parse.
    std::string unsent_input;              // In kUpdatingWriter.
    ReplicaRouter::WriterToken writer_token;
    // These three describe the read that is on a replica.
    int64_t start_ns = 0;
    io::TimerId report_timer;
    std::string reported_prefix;  // Of its request. Empty until `report_timer` has fired.
  };

  // A login that waits for SharedVerifiers.
  struct SharedLogin {
    std::shared_ptr<SharedVerifiers> verifiers;
    int64_t arrival_ns = 0;
    io::TimerId timer;
    // Only if this client sends the query.
    int64_t query_ns = 0;
    std::string reply;
  };

  Gateway& gateway_;
  std::unique_ptr<io::Stream> stream_;
  std::unique_ptr<Handshake> handshake_;  // Until the compute has answered kOpen.
  std::string handover_;                  // The session, while it is between two computes.
  std::string queued_output_;             // Waits for the session's turn in the SendQueue.
  std::string returned_input_;            // Stored for the compute, which had no memory for it.
  std::unique_ptr<SharedLogin> shared_login_;
  std::unique_ptr<Routing> routing_;  // Null unless the database has had a replica.
  SessionTracker tracker_;
  SessionCopy copy_;
  std::optional<StatePool::Index> database_name_;  // At the login.
  uint64_t compute_id_ = 0;                        // Of the last compute that has answered its kOpen.
  ConnectionSlots::Slot slot_;
  Link* link_ = nullptr;
  io::TimerId timer_;
  control::DatabaseId database_id_ = 0;
  IdBlock last_id_block_;
  int64_t stall_start_ns_ = 0;  // When the input last ran out of credit.
  int64_t backlog_start_ns_ = 0;
  const pgwire::SessionId id_;
  uint32_t cancel_secret_ = 0;
  size_t input_credit_bytes_ = 0;
  size_t due_output_credit_bytes_ = 0;  // Includes `buffered_bytes_`.
  size_t buffered_bytes_ = 0;           // Output that the client has not taken.
  const bool may_only_cancel_;          // It has connected to a draining application gateway.
  bool is_inside_message_ = false;
  bool has_uncredited_input_ = false;
  bool prefers_replica_ = false;  // It has connected through the read-only URL.
  bool is_closing_ = false;
  bool needs_route_ = false;
  bool needs_verifier_ = false;
  bool is_resuming_ = false;
  bool has_lost_compute_ = false;
  bool is_moving_as_copy_ = false;  // From MoveAsCopy until a compute has answered its kOpen.
  bool is_token_refused_ = false;   // Until the kClose that follows.
  bool is_resumption_queued_ = false;
  bool has_enlarged_backlog_ = false;
  bool has_unread_request_ = false;  // It has arrived during a move, while the session was idle.
  bool has_pending_cancel_ = false;  // For a request that waits for the end of a move.
  uint8_t lost_link_count_ = 0;      // While the session was opening.
};

}  // namespace tusker::gateway
