// Decides when a connection runs, and what its turn does. It has no I/O, buffers or locks, so the simulator
// runs it too (tests/simulation/connection_scenarios.cc).
#pragma once

#include <cstdint>

#include "compute/job.h"

namespace tusker::compute {

// How a turn has ended.
enum class TurnStatus : uint8_t {
  kNeedsInput,
  kWaitingForLock,  // Or for memory. No turn may begin until WakeAfterLockWait.
  kOutputFull,      // The next turn needs no input, only credit for its output.
  kClosed,          // Locks are released. Send the output and close the connection.
};

// Not thread-safe. Call Schedule after each event.
class ConnectionState {
 public:
  enum class Request : uint8_t {
    kIdle,       // It needs input, or may not run the input that it has.
    kQueued,     // At the transaction gate, for a recall, or on a worker.
    kRecalling,  // From the recall of its input until its turn.
    kRunning,
    kWaiting,  // For a lock or for memory, without a stack.
    kPaused,   // It can continue without input.
  };
  enum class Output : uint8_t {
    kEmpty,    // Or the client has not asked for it yet.
    kHeld,     // By its OutputGate.
    kExpired,  // The next turn replaces it with errors.
  };
  enum class Attachment : uint8_t { kOpening, kAttached, kDetached, kClosing };
  // Why the request that waits for its turn must fail. A later enumerator takes precedence.
  enum class Failure : uint8_t { kNone, kQuorumLost, kCancel, kTimeout };

  // What the decisions need to know of the buffers and the link.
  struct Conditions {
    bool has_arrived_input = false;   // That no turn has seen.
    bool has_returned_input = false;  // It waits in the gateway.
    bool has_output_credit = false;
    bool should_spill = false;
    bool is_link_congested = false;
    bool is_link_paused = false;
    bool is_handing_over = false;
  };

  enum class Action : uint8_t {
    kNone,
    kEnterGate,            // Submit the job once it has a transaction slot.
    kContinueTransaction,  // Submit the job, which has a slot.
    kSubmit,               // Submit the job, which needs none.
  };
  enum class Work : uint8_t { kProcess, kOpen, kReplaceOutput, kRevoke, kHandOver, kDelete };
  struct Turn {
    Work work;
    Failure failure;
    Lane lane;
    bool begins_transaction;
  };
  struct TurnResult {
    TurnStatus status = TurnStatus::kNeedsInput;
    bool is_between_transactions = false;
    bool has_scheduling_priority = false;
  };

  explicit ConnectionState(Attachment attachment)
      : attachment_(attachment), is_between_transactions_(attachment == Attachment::kDetached) {}

  // Requires !IsScheduled().
  Action Schedule(const Conditions& conditions);
  Turn BeginTurn(const Conditions& conditions);
  void EndTurn(TurnResult result);

  // `is_only_begin`: all of the input is a BEGIN that the gateway has answered, so there is nothing to fail.
  void ReceiveInput(bool is_only_begin) { has_only_begin_ = is_only_begin; }
  // A cancel request or a timeout has reached the session. `has_input`: its next turn would begin a
  // statement.
  void Interrupt(bool has_input);
  void SetFailure(Failure failure);
  void EndWait();
  void Notify() { has_notification_ = true; }
  void Terminate() { is_terminating_ = true; }
  void Disconnect() { is_peer_closed_ = true; }
  // The gateway has closed the session, and not only lost its link.
  void MarkClientLeft() { has_client_left_ = true; }

  // The link's lease has lapsed. If a transaction is open, a turn of Work::kRevoke precedes any further
  // input.
  void Revoke();
  // Likewise, for a running turn whose statement is about to be interrupted. It may have begun a transaction.
  void RevokeRunningTurn() { should_revoke_ = true; }

  void HoldOutput() { output_ = Output::kHeld; }
  void ReleaseOutput() { output_ = Output::kEmpty; }
  void ExpireOutput();

  void RaiseSchedulingPriority() { has_scheduling_priority_ = true; }  // For its next turn.
  void SetLane(Lane lane) { lane_ = lane; }
  void StartRecall();
  void FinishRecall() { request_ = Request::kQueued; }
  void ReleaseTransactionSlot() { has_transaction_slot_ = false; }

  // Lets it run one more turn although its link is paused, or takes that permission back.
  void SetPauseExemption(bool is_exempt) { is_pause_exempt_ = is_exempt; }
  // The mark stays until the open transaction ends.
  void MarkOpenTransaction() { is_transaction_marked_ = !is_between_transactions_; }
  // Ends a turn of Work::kHandOver.
  void Detach();
  void Attach(bool has_input, bool has_scheduling_priority);

  Request GetRequest() const { return request_; }
  Output GetOutput() const { return output_; }
  Attachment GetAttachment() const { return attachment_; }
  Failure GetFailure() const { return failure_; }
  Lane GetLane() const { return lane_; }
  Lane GetRecallLane() const { return recall_lane_; }

  bool IsRunning() const { return request_ == Request::kRunning; }
  bool IsQueued() const { return request_ == Request::kQueued || request_ == Request::kRecalling; }
  bool IsScheduled() const { return IsQueued() || IsRunning(); }
  // Between transactions, with all output sent.
  bool IsBetweenRequests() const {
    return is_between_transactions_ && !IsRunning() && output_ != Output::kHeld;
  }
  // Its next turn begins no transaction, whatever its input.
  bool OnlyEnds(bool is_link_paused) const {
    return is_terminating_ || is_peer_closed_ || attachment_ == Attachment::kClosing || is_link_paused;
  }
  // Its next turn runs no statement.
  bool OnlyCleansUp(bool has_input) const {
    return output_ == Output::kExpired || is_terminating_ || attachment_ == Attachment::kClosing ||
           should_revoke_ || (is_peer_closed_ && !resumes_wait_ && !has_input);
  }
  bool ShouldRevoke() const { return should_revoke_; }
  bool ResumesWait() const { return resumes_wait_; }
  bool IsInterrupted() const { return is_interrupted_; }
  bool IsTerminating() const { return is_terminating_; }
  bool IsPeerClosed() const { return is_peer_closed_; }
  bool HasClientLeft() const { return has_client_left_; }
  bool HasOnlyBegin() const { return has_only_begin_; }
  bool HasSchedulingPriority() const { return has_scheduling_priority_; }
  bool IsBetweenTransactions() const { return is_between_transactions_; }
  bool IsTransactionMarked() const { return is_transaction_marked_; }
  bool HasTransactionSlot() const { return has_transaction_slot_; }
  bool IsStartingTransaction() const { return is_starting_transaction_; }

 private:
  bool IsRunnable(const Conditions& conditions) const;
  Work ChooseWork(const Conditions& conditions) const;

  Request request_ : 3 = Request::kIdle;
  Output output_ : 2 = Output::kEmpty;
  Attachment attachment_ : 2;
  bool resumes_wait_ : 1 = false;  // The last turn has ended with TurnStatus::kWaitingForLock.
  Failure failure_ : 2 = Failure::kNone;
  Lane lane_ : 2 = Lane::kNormal;
  Lane recall_lane_ : 2 = Lane::kNormal;
  bool has_only_begin_ : 1 = false;

  // Events that a turn consumes.
  bool has_wait_ended_ : 1 = false;
  bool is_interrupted_ : 1 = false;
  bool has_notification_ : 1 = false;
  bool is_pause_exempt_ : 1 = false;

  bool should_revoke_ : 1 = false;  // Until the end of its turn, or of the transaction.
  bool is_revoked_ : 1 = false;     // The last turn to begin was one of Work::kRevoke.
  bool is_terminating_ : 1 = false;
  bool is_peer_closed_ : 1 = false;
  bool has_client_left_ : 1 = false;
  bool has_scheduling_priority_ : 1 = false;
  bool is_between_transactions_ : 1;
  bool is_transaction_marked_ : 1 = false;
  bool has_transaction_slot_ : 1 = false;     // Or waits for one.
  bool is_starting_transaction_ : 1 = false;  // No turn has begun since it asked for the slot.
};

}  // namespace tusker::compute
