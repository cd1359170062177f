// Runs compute::ConnectionState between a model of its client, link, worker and statements, and injects every
// fault in every state of its request.
#include <deque>
#include <optional>
#include <set>

#include "compute/connection_state.h"
#include "tests/simulation/generator.h"
#include "tests/simulation/report.h"
#include "tests/simulation/scenarios.h"

namespace tusker::simulation {
namespace {

using State = compute::ConnectionState;
using compute::TurnStatus;

constexpr int kSessionCount = 10'000;
constexpr int kMaxStepCount = 80;
constexpr size_t kRequestStateCount = static_cast<size_t>(State::Request::kPaused) + 1;

enum class Fault : uint8_t {
  kCancel,
  kTimeout,
  kQuorumLoss,
  kMemoryShortage,
  kMove,
  kLeaseLapse,
  kDisconnect,
  kTermination
};
constexpr size_t kFaultCount = static_cast<size_t>(Fault::kTermination) + 1;

using Coverage = std::set<std::pair<Fault, State::Request>>;

void Require(bool condition, std::string_view violation) {
  if (!condition) ReportViolation("{}", violation);
}

// The members other than state_ are the truth with which its decisions are compared.
class SimulatedConnection {
 public:
  SimulatedConnection(Generator& generator, Coverage& coverage)
      : generator_(generator), coverage_(coverage) {}

  void Run() {
    for (int64_t count = generator_.DrawUniform(1, kMaxStepCount); count > 0 && !is_deleted_; --count) {
      Schedule();
      if (generator_.DrawOneIn(6)) {
        InjectFault(static_cast<Fault>(generator_.DrawIndex(kFaultCount)));
      } else if (generator_.DrawOneIn(4)) {
        StepClient();
      } else {
        StepServer();
      }
    }
    RunUntilStable();
    Require(is_deleted_ || !is_statement_canceled_, "a canceled statement waits for its client to read");
    Require(is_deleted_ || !is_lease_lapsed_ || !may_hold_locks_, "a hung gateway's session keeps its locks");
    is_lease_lapsed_ = false;
    has_credit_ = true;
    EndMove();
    RunUntilStable();
    Require(is_deleted_ == (is_terminated_ || is_disconnected_), "the session has not ended with its client");
    Require(is_deleted_ || (requests_.empty() && !has_statement_), "a request was never answered");
  }

 private:
  enum class InputLocation : uint8_t { kArrived, kReturned, kMoved };
  struct Request {
    bool is_answered_begin = false;
    bool may_fail = false;   // A fault has occurred since it arrived.
    bool must_fail = false;  // It was the next to run then, and queued.
  };

  State::Conditions GetConditions() const {
    return {.has_arrived_input = !requests_.empty() && input_location_ == InputLocation::kArrived,
            .has_returned_input = !requests_.empty() && input_location_ == InputLocation::kReturned,
            .has_output_credit = has_credit_,
            .should_spill = should_spill_,
            .is_link_congested = is_lease_lapsed_,
            .is_link_paused = is_link_paused_,
            .is_handing_over = is_handing_over_};
  }

  void Schedule() {
    if (is_deleted_ || state_.IsScheduled()) return;
    const State::Action action = state_.Schedule(GetConditions());
    if (action == State::Action::kNone) return;
    Require(!is_queued_ && !turn_ && !is_detached_, "a job was submitted twice, or without a link");
    Require(has_slot_ == (action == State::Action::kContinueTransaction),
            "a transaction slot was miscounted");
    has_slot_ |= action == State::Action::kEnterGate;
    is_queued_ = true;
  }

  void RunUntilStable() {
    for (int count = 0; Schedule(), !is_deleted_ && (is_queued_ || turn_ || is_held_ || is_blocked_);
         ++count) {
      Require(count < 10'000, "the session runs turns without progress");
      StepServer();
    }
  }

  void StepClient() {
    is_lease_lapsed_ = false;
    has_credit_ = !generator_.DrawOneIn(4);
    if (is_disconnected_ || is_terminated_ || is_handing_over_ || !is_open_) return;
    const bool is_only_begin = requests_.empty() && !is_in_transaction_ && !turn_ && generator_.DrawOneIn(3);
    if (requests_.empty() || input_location_ == InputLocation::kMoved) {
      const bool is_returned = is_memory_short_ && state_.GetRequest() == State::Request::kIdle;
      input_location_ = is_returned ? InputLocation::kReturned : InputLocation::kArrived;
    }
    requests_.push_back({.is_answered_begin = is_only_begin});
    state_.ReceiveInput(is_only_begin);
  }

  void StepServer() {
    if (is_blocked_ && generator_.DrawOneIn(3)) {
      is_blocked_ = false;
      state_.EndWait();
    } else if (is_held_ && generator_.DrawOneIn(2)) {
      is_held_ = false;
      state_.ReleaseOutput();
    } else if (turn_) {
      EndTurn();
    } else if (is_queued_ && (!GetConditions().has_returned_input || state_.ShouldRevoke())) {
      BeginTurn();
    } else if (state_.GetRequest() == State::Request::kRecalling) {
      input_location_ = InputLocation::kArrived;
    } else if (is_queued_) {
      state_.StartRecall();
    }
  }

  void BeginTurn() {
    Require(!is_held_, "a turn began while the link could send its output");
    Require(!is_blocked_, "a turn began during the wait of its statement");
    is_queued_ = false;
    const State::Turn turn = state_.BeginTurn(GetConditions());
    Require(std::exchange(has_expired_output_, false) == (turn.work == State::Work::kReplaceOutput),
            "output that is not durable was not replaced");
    const bool fails = turn.failure != State::Failure::kNone;
    if (!requests_.empty()) {
      Require(!fails || requests_.front().may_fail, "a request got a failure that was not meant for it");
      Require(fails || !requests_.front().must_fail, "a queued request lost its failure");
      requests_.front().must_fail = false;
    }
    turn_ = is_closed_ ? TurnStatus::kClosed : TurnStatus::kNeedsInput;
    switch (turn.work) {
      case State::Work::kOpen:
        Require(!std::exchange(is_open_, true), "the session was opened twice");
        break;
      case State::Work::kDelete:
        is_deleted_ = true;
        break;
      case State::Work::kReplaceOutput:
        has_statement_ = is_statement_canceled_ = false;
        if (!is_closed_) turn_ = TurnStatus::kOutputFull;
        break;
      case State::Work::kRevoke:
        Require(may_be_revoked_, "a transaction was revoked that has seen no lapse");
        has_statement_ = is_statement_canceled_ = may_hold_locks_ = false;
        turn_ = TurnStatus::kOutputFull;
        break;
      case State::Work::kHandOver:
        Require(!is_in_transaction_, "a session was moved in a transaction");
        turn_.reset();
        ReleaseSlot();
        state_.Detach();
        is_detached_ = true;
        input_location_ = InputLocation::kMoved;
        break;
      case State::Work::kProcess:
        turn_ = Process(fails);
        break;
    }
    should_spill_ = false;
  }

  TurnStatus Process(bool fails) {
    Require(is_open_ && !is_closed_, "a session that is not open processed input");
    input_location_ = InputLocation::kArrived;
    is_closed_ = is_terminated_;
    if (is_closed_) return TurnStatus::kClosed;
    if (std::exchange(is_statement_canceled_, false)) {
      has_statement_ = false;
      return TurnStatus::kNeedsInput;
    }
    if (!has_statement_) {
      if (requests_.empty()) return TurnStatus::kNeedsInput;
      Require(is_in_transaction_ || !is_quiesced_ || is_disconnected_,
              "a transaction began on a paused link");
      const bool is_begin = requests_.front().is_answered_begin;
      requests_.pop_front();
      is_in_transaction_ |= is_begin;
      if (fails || is_begin) return TurnStatus::kNeedsInput;
    }
    const TurnStatus status =
        generator_.DrawFrom({TurnStatus::kNeedsInput, TurnStatus::kWaitingForLock, TurnStatus::kOutputFull});
    has_statement_ = status != TurnStatus::kNeedsInput;
    is_blocked_ = status == TurnStatus::kWaitingForLock;
    may_hold_locks_ = is_in_transaction_ = has_statement_ || generator_.DrawOneIn(2);
    return status;
  }

  void EndTurn() {
    state_.EndTurn({*turn_, !is_in_transaction_, /*has_scheduling_priority=*/generator_.DrawOneIn(3)});
    turn_.reset();
    if (!is_in_transaction_) ReleaseSlot();
    may_be_revoked_ = is_in_transaction_ && (may_be_revoked_ || is_lease_lapsed_);
    if (is_lease_lapsed_) state_.Revoke();
    is_held_ = generator_.DrawOneIn(3);
    if (is_held_) state_.HoldOutput();
  }

  void ReleaseSlot() {
    has_slot_ = false;
    state_.ReleaseTransactionSlot();
  }

  void InjectFault(Fault fault) {
    coverage_.emplace(fault, state_.GetRequest());
    const bool has_next_request = !requests_.empty() && !has_statement_ && !turn_;
    switch (fault) {
      case Fault::kQuorumLoss:
        if (std::exchange(is_held_, false)) {
          has_expired_output_ = true;
          state_.ExpireOutput();
        } else if (has_next_request && is_queued_) {
          ExpectFailure();
          state_.SetFailure(State::Failure::kQuorumLost);
        }
        break;
      case Fault::kTimeout:
        if (has_next_request && is_queued_) {
          ExpectFailure();
          state_.SetFailure(State::Failure::kTimeout);
        }
        if (!has_statement_) break;
        [[fallthrough]];
      case Fault::kCancel:
        if (has_next_request) ExpectFailure();
        is_statement_canceled_ = has_statement_;
        state_.Interrupt(has_next_request);
        break;
      case Fault::kMemoryShortage:
        is_memory_short_ = true;
        should_spill_ = has_statement_ && !is_blocked_ && !state_.IsScheduled();
        break;
      case Fault::kMove:
        AdvanceMove();
        break;
      case Fault::kLeaseLapse:
        is_lease_lapsed_ = true;
        may_be_revoked_ |= is_in_transaction_;
        state_.Revoke();
        break;
      case Fault::kDisconnect:
        is_disconnected_ = true;
        state_.Disconnect();
        break;
      case Fault::kTermination:
        is_terminated_ = true;
        state_.Terminate();
        break;
    }
    if ((is_disconnected_ || is_terminated_) && input_location_ == InputLocation::kReturned)
      requests_.clear();
  }

  void ExpectFailure() {
    if (requests_.size() == 1 && requests_.front().is_answered_begin && state_.HasOnlyBegin()) return;
    requests_.front().may_fail = true;
    requests_.front().must_fail |= is_queued_;
  }

  void AdvanceMove() {
    if (is_handing_over_) return EndMove();
    is_handing_over_ = is_link_paused_ && generator_.DrawOneIn(2);
    is_link_paused_ = true;
    is_quiesced_ |= state_.IsBetweenRequests() && !state_.IsQueued();
  }

  void EndMove() {
    is_link_paused_ = is_quiesced_ = is_handing_over_ = false;
    if (std::exchange(is_detached_, false))
      state_.Attach(!requests_.empty(), /*has_scheduling_priority=*/false);
  }

  Generator& generator_;
  Coverage& coverage_;
  State state_{State::Attachment::kOpening};

  std::deque<Request> requests_;
  InputLocation input_location_ = InputLocation::kArrived;
  bool has_credit_ = true;
  bool is_disconnected_ = false;

  bool is_queued_ = false;
  std::optional<TurnStatus> turn_;  // How the running turn will end.
  bool has_slot_ = false;
  bool is_held_ = false;
  bool has_expired_output_ = false;
  bool is_memory_short_ = false;
  bool should_spill_ = false;
  bool is_link_paused_ = false;
  bool is_quiesced_ = false;
  bool is_handing_over_ = false;
  bool is_detached_ = false;
  bool is_lease_lapsed_ = false;

  bool is_open_ = false;
  bool is_in_transaction_ = false;
  bool may_hold_locks_ = false;
  bool may_be_revoked_ = false;  // The lease has been lapsed during the open transaction.
  bool has_statement_ = false;
  bool is_blocked_ = false;
  bool is_statement_canceled_ = false;
  bool is_terminated_ = false;
  bool is_closed_ = false;
  bool is_deleted_ = false;
};

void RunConnectionFaults(uint64_t seed) {
  Generator generator(seed);
  Coverage coverage;
  for (int count = 0; count < kSessionCount; ++count) SimulatedConnection(generator, coverage).Run();
  if (coverage.size() < kFaultCount * kRequestStateCount)
    FailRun("only {} pairs of a fault and a request state were reached", coverage.size());
}

}  // namespace

std::vector<Scenario> ListConnectionScenarios() {
  std::vector<Scenario> scenarios;
  for (const std::string mutation :
       {"run_with_held_output", "keep_expired_output", "lose_early_wake", "cancel_awaits_credit",
        "cancel_later_request", "keep_pending_failure", "fail_answered_begin", "ignore_disconnect",
        "begin_on_paused_link", "hand_over_open_transaction", "forget_moved_input", "revocation_awaits_input",
        "revoke_later_transaction"}) {
    scenarios.push_back({"connection_" + mutation, mutation, RunConnectionFaults});
  }
  return scenarios;
}

}  // namespace tusker::simulation
