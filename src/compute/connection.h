// One client session on a gateway link: its buffers, its credit, and the job that runs its messages.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "buffer/record_file.h"
#include "common/spin_lock.h"
#include "compute/connection_state.h"
#include "compute/job.h"
#include "compute/output_gate.h"
#include "compute/protocol_session.h"
#include "compute/reserve_classifier.h"
#include "compute/write_classifier.h"
#include "memory/account.h"
#include "memory/accountant.h"

namespace tusker::compute {

class Link;

// The replies to the finished requests of a turn. They stay in its output too, where the running statement
// has a mark, until the turn ends.
struct CompletedReplies {
  // Guarded by the link's lock while the link knows the connection as having early replies.
  std::string unsent_bytes;
  std::string state_changes;
  OutputGate gate;

  size_t copied_bytes = 0;       // Of the start of the output.
  sql::SessionUndoPointer undo;  // Void while no byte is unsent.
};

// Exists only while its connection has unprocessed input, unsent output or a large statement.
struct ConnectionBuffers {
  // These three are guarded by the link's lock.
  std::string arrived;
  int64_t queue_deadline_ns = 0;  // Of the request that waits for its turn. Zero: none.
  uint32_t turn_input_bytes = 0;  // The size of `input` when the last turn began.
  // Likewise, for the latency histograms. Zero: none.
  int64_t request_start_ns = 0;
  int64_t hold_start_ns = 0;
  std::atomic<io::WaitEvent> wait_event{io::WaitEvent::kNone};  // Written by the job.

  // The rest belongs to the connection's job while that is scheduled, and otherwise to the link's lock.
  uint32_t charged_bytes = 0;  // Of the link's reservation.
  std::string input;           // Starts at a message.
  std::string output;
  // That `output` reports (pgwire/session_state.h), or null. A pointer, because 20,000 lock waiters have
  // none.
  std::unique_ptr<std::string> state_changes;
  OutputGate gate;
  sql::SessionUndoPointer undo;             // For `output`.
  std::unique_ptr<CompletedReplies> early;  // Only during a turn.
  memory::Account account;
  std::optional<memory::Reservation> large_input;
  std::optional<memory::Reservation> large_output;

  // Why the first request in `input` must fail. While it waits for admission, any thread may set this.
  std::atomic<ConnectionState::Failure> failure{ConnectionState::Failure::kNone};
  // Ends the wait for admission, so that expired output is replaced or the transaction revoked. The request
  // then waits again.
  std::atomic<bool> should_end_admission_wait{false};
  bool is_awaiting_admission = false;
  Lane lane = Lane::kNormal;           // Of the turn.
  bool can_use_reserve = false;        // The request may run in Lane::kReserved.
  bool should_send_state = false;      // The gateway has asked for all of it before this turn.
  bool are_replies_confirmed = false;  // The gateway had every reply when this turn began.
  bool should_spill = false;           // The next turn only moves the result of a paused statement to a file.
  int64_t queue_time_ns = 0;  // Of the first request in `input`. Counted only under a statement_timeout.
  int64_t admission_deadline_ns = 0;
  int64_t large_pause_start_ns = 0;  // Zero unless a statement has paused that may hold much memory.
  int64_t paused_bytes = 0;          // About how much.
};

// A turn is one run of the job: it takes the input that has arrived, processes it without the link's lock,
// and hands the output to the link. The connection deletes itself in its last turn. Methods that end in
// Locked require the link's lock.
class Connection final : public ProtocolSession, public Job {
 public:
  Connection(Link& link, pgwire::SessionId id);

  // For DetachedSessions, which owns a connection that has no link.
  Connection(sql::Database& database, pgwire::SessionId id);
  // Consumes one record of `input_bytes`. Returns the error if there is no memory for it.
  std::optional<Error> LoadInput(buffer::RecordFileReader& file, size_t input_bytes);
  std::string_view GetDetachedInput() const {
    return buffers_ != nullptr ? buffers_->input : std::string_view();
  }
  // Whether a cancel request has arrived for the request at the start of GetDetachedInput.
  bool IsDetachedRequestCanceled() const {
    return buffers_ != nullptr && buffers_->failure == State::Failure::kCancel;
  }
  void CancelDetachedRequest() {
    if (buffers_ != nullptr) buffers_->failure = State::Failure::kCancel;
  }
  void DeleteDetached();

  pgwire::SessionId GetId() { return GetSession().GetProcessId(); }

  void ReceiveOpenLocked(std::string_view payload);
  // Returns false if the gateway has exceeded its credit.
  bool ReceiveLocked(uint32_t output_credit_bytes, std::string_view input);
  // Returns false if the gateway has not sent back what it was asked for.
  bool ReceiveRecalledLocked(std::string_view input);
  // Before ReceiveLocked, for a kUncreditedData record. Returns false if that exceeds the limits.
  bool ExtendCreditLocked(size_t input_bytes);
  // Returns false if the record is not valid.
  bool ReceiveRoutedReadLocked(std::string_view payload);
  // The gateway has no copy of the session.
  void ReceiveStateRequestLocked();
  // The client has gone, or else only the link, so that the gateway may resume the session elsewhere. Input
  // that has arrived still runs if it may commit, but its output is dropped.
  void ReceiveCloseLocked(bool has_client_left);
  // Whether a request that may write waits for its turn.
  bool HasQueuedWriteLocked();
  // Returns false while the output stays held.
  bool RetryHeldOutputLocked();
  // Returns false, and adds their requirements to `held_replies`, while they stay held.
  bool TrySendCompletedRepliesLocked(OutputGate& held_replies);
  // Submits the job if it has something to do.
  void ScheduleLocked();
  // The next steps of a scheduled job: after the transaction gate, and after the queue for recalls.
  void SubmitLocked();
  void RecallInputLocked();

  // For link_lease.cc. Whether the session may hold or take a lock without further input.
  bool HasOpenWorkLocked() const { return !IsIdleLocked() || HasInputLocked(); }
  // Has the open transaction rolled back. Returns true if a statement may be running or waiting for a lock.
  bool RevokeTransactionLocked();
  bool ShouldRevokeLocked() const { return state_.ShouldRevoke(); }
  // Returns whether the caller must interrupt the active statement, which then fails with 40001.
  bool RevokeStatementLocked(bool is_waiting_for_lock);
  // Lets a revocation run without the input that the gateway has. The caller has taken the job
  // out of its recall queue, if it `was_in_recall_queue`.
  void SkipRecallLocked(bool was_in_recall_queue);

  // See Job::ChooseLane. Also for a request that waits at the transaction gate or for its recall.
  Lane ChooseLaneLocked(int64_t now_ns, bool lacks_memory);
  // About what a spill would free, or zero if the client has read since `time_ns`. Nothing if the statement
  // is no candidate for a spill now; the end of its next turn makes it one again.
  std::optional<int64_t> GetStalledBytesLocked(int64_t time_ns) const;
  void ScheduleSpillLocked();

  bool IsWaitingForLockLocked() const { return state_.GetRequest() == State::Request::kWaiting; }
  // Between transactions, with all output sent.
  bool IsIdleLocked() const { return state_.IsBetweenRequests() && !state_.IsQueued(); }
  // Between transactions, with every request answered. Its job may be queued for a notification.
  bool IsAwaitingRequestLocked() const {
    return IsIdleLocked() || (state_.IsBetweenRequests() && !HasInputLocked());
  }
  // Lets the session run one more turn although its link is paused, or takes that permission back.
  void SetPauseExemptionLocked(bool is_exempt);
  // The mark stays until the open transaction ends.
  void MarkOpenTransactionLocked() { state_.MarkOpenTransaction(); }
  bool IsTransactionMarkedLocked() const { return state_.IsTransactionMarked(); }
  // The hold has expired, and the output can be replaced only after the wait of a statement has ended.
  bool ShouldInterruptStatementLocked() const {
    return state_.GetOutput() == State::Output::kExpired && IsWaitingForLockLocked() &&
           !buffers_->is_awaiting_admission;
  }
  const OutputGate& GetGateLocked() const { return buffers_->gate; }

  void Run() override;
  Lane ChooseLane(int64_t now_ns, bool lacks_memory) override;
  bool MayWrite() override;
  uint32_t GetSessionId() override { return GetId(); }
  sql::SessionUndoPointer* GetUndoSlot() override { return &buffers_->undo; }
  void DiscardOutput(size_t mark) override;
  bool IsAwaited() override;
  std::optional<Wait> FindWait() override;
  std::string PeekQueuedText(size_t max_bytes) override;
  bool ShouldSpillResult() override { return buffers_->should_spill; }
  int64_t TakeQueueTimeNs() override { return std::exchange(buffers_->queue_time_ns, 0); }
  void WakeAfterLockWait() override;
  void WakeForTermination() override;
  void WakeForInterruption() override;
  void WakeForNotification() override;

 private:
  using State = ConnectionState;
  using Work = State::Work;

  void ReserveLargeOutput(size_t size_bytes) override;
  bool UsesReserve() const override { return buffers_->lane == Lane::kReserved; }
  bool IsTransactionRevoked() const override;
  void MarkRepliesComplete() override;
  std::optional<size_t> FindDiscardableOffset() const override;
  void StoreDiscardedMessages(std::unique_ptr<DiscardedMessages> messages) override;
  DiscardedMessages& FindDiscardedMessages() override;
  // Removes the replies that have left from the output, and puts the others back under its gate and undo.
  void EndCompletedReplies();

  ConnectionBuffers& GetBuffersLocked();
  io::WaitEvent GetWaitEventLocked() const;
  void RecordLatenciesLocked();
  // Not while the job runs.
  State::Conditions GetConditionsLocked() const;
  // Likewise.
  bool HasInputLocked() const {
    return returned_input_bytes_ > 0 ||
           (buffers_ != nullptr && (!buffers_->arrived.empty() || !buffers_->input.empty()));
  }
  // Of the request that waits for its first turn.
  WriteKind GetWriteKindLocked();
  void ClassifyRequestLocked(std::string_view input);
  // For input that follows a routed read, which the replica has then given up.
  void TakeOverRoutedReadLocked();
  void CancelRoutedReadLocked();
  // Before `input` is stored or returned.
  void RecordArrivalLocked(std::string_view input);
  bool EndsTransactionLocked(std::string_view input);
  // What is in the compute of the input that the next turn begins with.
  std::string_view PeekInputLocked() const;
  // Whether the next message would begin a statement.
  bool IsBeforeStatement() const {
    return !IsStatementPaused() && !IsCopyingIn() && !IsDiscardingMessage() && !IsSkippingToSync();
  }
  void ClassifyReserveLocked(std::string_view input);
  Lane FindBestLaneLocked(int64_t now_ns, bool lacks_memory);
  bool CanUseReserveLocked();
  bool ContinuesReservedRequest() const {
    return buffers_ != nullptr && buffers_->can_use_reserve && IsRequestOpen();
  }
  // Whether failing the request at the start of `input` runs nothing that may wait for a lock.
  bool CanFailWithoutWaiting(std::string_view input);
  // Returns the deadline of the queued request. Its statement_timeout runs from the first call.
  int64_t StartDeadlineLocked(int64_t now_ns);
  bool HasDeadlineLocked() const {
    return is_deadline_in_link_ || (buffers_ != nullptr && buffers_->queue_deadline_ns != 0);
  }
  void ApplyDeadlineLocked(int64_t now_ns);
  void ClearDeadlineLocked();
  bool ShouldReturnInputLocked() const;
  void ReturnInputLocked(std::string_view input);
  // If memory is short.
  void ReturnArrivedInputLocked();
  // In place of a first turn. See TransactionQueue::EnqueueAgainIfFull.
  bool ReturnToGateIfFullLocked();
  void FinishRecallLocked();
  // connection_departure.cc. For a client that has left.
  void RecordAbandonmentLocked();
  void DropInputUnlessItMayCommitLocked();
  // So that the session can end without its gateway.
  void DropReturnedInputLocked();
  // Returns nothing if the job has gone back to the transaction gate.
  std::optional<State::Turn> BeginTurn(int64_t now_ns);
  // Sets `detached`, and does nothing else, if the gateway resumes a detached session.
  Result OpenOrRestore(Connection*& detached);
  // For a pgwire::ResumeSession.
  Result ResumeAfterCrash(std::string_view encoded_request);
  // For Session::ReleaseMark: how long the gateway could still resume the ended session after a crash.
  int64_t GetMarkDelayNs();
  // Adds the changes that the output so far reports to the buffers, if the gateway stores them.
  void CaptureStateChanges();
  // Sends nothing if `changes` is empty. A kData record must follow. For a terminated session, it discards
  // the gateway's copy instead.
  void SendStateChangesLocked(std::string_view changes);
  // Sends an application gateway the ticket with which it can resume the claimed session.
  Result AnswerClaim(const pgwire::ResumptionClaim& claim);
  // Leaves the link, and gives the gateway the token with which it resumes the session.
  void Detach();
  // Gives this connection's link, credit and input to `detached`, and deletes this one.
  void ReplaceWith(Connection& detached);
  // Calls `set_flag` and schedules the job. On any thread, also while the connection is detached.
  void Wake(absl::FunctionRef<void()> set_flag);
  Result ProcessInput();
  std::optional<Error> TakePendingError();
  // Of the first `input_bytes` of the input.
  Result ProcessMessages(size_t input_bytes);
  // Runs only transaction control, and fails the first other statement if an error is pending.
  // The rest of the input waits for another turn. Returns nothing if none of that applies.
  std::optional<Result> ProcessUrgentInput();
  // Whether the incomplete message at the start of the input may be a statement that must not be interrupted.
  bool MayBeCleanup();
  // Gives the input that the turn has not consumed to a later turn.
  Result RequeueInput(Result result);
  // Fails the first message of the input, which may be incomplete.
  Result RefuseFirstMessage(Error& error);
  // Polled by the arbiter, without the link's lock.
  bool IsAdmissionInterrupted(ConnectionBuffers& buffers);
  // Calls ReserveInputWindow, and refuses the message if that fails. Updates `result`.
  size_t AdmitNextMessage(memory::AccountScope& account_scope, Result& result);
  // Returns how many bytes of input the connection can take, counted from the start of buffers_->input, or
  // nothing if it now waits for memory.
  std::optional<size_t> ReserveInputWindow(memory::AccountScope& account_scope);
  void EndTurn(Result result, size_t input_window_bytes);
  void GrantInputCreditLocked(size_t window_bytes);
  void ReleaseLinkResources();
  void ReleaseTransactionSlotLocked();
  void SettleUncreditedInputLocked();
  uint32_t TakeUnsentCreditLocked();
  void SendOutputLocked();
  void ReleaseBuffersIfEmptyLocked();

  // Guards changes of link_, and the flags of a detached connection. Taken before a link's lock.
  static SpinLock link_change_lock_;

  // All guarded by the link's lock, except that the job may use buffers_ without it.
  State state_;
  int32_t output_credit_bytes_ = pgwire::kInitialOutputCreditBytes;
  // Belongs to the job. Between transactions, when input was last returned. Wraps after 49 days.
  uint32_t transaction_start_ms_ = 0;
  uint32_t unsent_credit_bytes_ : 21 = 0;  // The part of the input credit that the gateway has not been told.
  bool has_uncredited_input_ : 1 = false;
  bool has_used_all_credit_ : 1 = false;  // The client may have more to send.
  bool is_state_requested_ : 1 = false;
  // These describe the input that waits for its first turn.
  bool has_long_message_ : 1 = false;
  bool is_deadline_in_link_ : 1 = false;  // Otherwise it is in buffers_, if there is one.
  bool is_reserve_kind_known_ : 1 = false;
  ReserveKind reserve_kind_ : 2 = ReserveKind::kNone;
  bool is_write_kind_known_ : 1 = false;
  WriteKind write_kind_ : 2 = WriteKind::kNone;
  // Credit is always less than 1 MiB ahead of the input that a turn has taken.
  uint64_t input_credit_bytes_ : 21 = pgwire::kInitialInputCreditBytes;  // Granted and not yet received.
  uint64_t extra_window_bytes_ : 21 = 0;                                 // Taken from the server's budget.
  uint64_t returned_input_bytes_ : 21 = 0;  // In the gateway. They precede buffers_->arrived.
  bool is_recall_unanswered_ : 1 = false;
  Link* link_ = nullptr;  // Null while it is detached.
  std::unique_ptr<ConnectionBuffers> buffers_;
};

}  // namespace tusker::compute
