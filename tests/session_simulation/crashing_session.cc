#include "tests/session_simulation/crashing_session.h"

#include <atomic>
#include <deque>

#include "common/check.h"
#include "common/fault_injection.h"
#include "compute/output_gate.h"
#include "compute/testing/client_messages.h"
#include "compute/transaction_control.h"
#include "sql/catalog/catalog.h"
#include "sql/session/session_undo.h"
#include "transaction/engine.h"
#include "transaction/outcome/session_marks.h"

namespace tusker::simulation {
namespace {

constexpr sql::StateHolder kHolder{"signing key", "tusker"};

}  // namespace

// Batches, holds and discards output as compute::Connection does.
class CrashingSession::ComputeSession final : public compute::ProtocolSession {
 public:
  struct Reply {
    std::string state_changes;
    std::string output;
  };

  using ProtocolSession::ProtocolSession;

  void RunTurn(TurnFaults faults, size_t max_input_bytes) {
    if (IsClosed() || is_waiting) return;
    if ((confirmed_count == sent_count || IsMutationEnabled("confirm_undelivered_replies")) &&
        output.empty() && undo_ == nullptr)
      GetSession().ConfirmReplies();
    sends_early_replies_ = faults.sends_early_replies;
    const std::string_view message =
        std::string_view(input).substr(0, pgwire::GetMessageSize(input, SIZE_MAX));
    Result result;
    if (faults.expires_request && CanExpire(message)) {
      result = FailRequest({{sqlstate::kQueryCanceled, "statement timeout"}, message}, output);
      result.consumed_bytes = message.size();
    } else {
      result = Process(std::string_view(input).substr(0, max_input_bytes), output);
    }
    input.erase(0, result.consumed_bytes);
    is_waiting = result.status == Status::kWaitingForLock;
    EndTurn(result, faults.discards_output && !is_waiting);
  }

  void EndTurn(Result result, bool discards_output = false) {
    output.erase(0, std::exchange(sent_bytes_, 0));
    copied_bytes_ = 0;
    sql::SessionUndo::Merge(early_undo_, std::move(undo_));
    undo_ = std::move(early_undo_);
    TakeRequirements();
    needs_quorum_ &= !output.empty();
    if (!result.should_flush || output.empty()) return;
    if (discards_output && needs_quorum_ && !IsClosed()) {
      state_changes_.clear();
      FailRequest({.error = gate_.MakeTimeoutError(),
                   .commit_point = UINT64_MAX,
                   .has_commit = gate_.HasCommit(),
                   .has_read_data = gate_.NeedsReadLease()},
                  output);
      GetSession().TakeOutputRequirements();
    }
    if (!IsClosed()) AppendStateChanges(kHolder, state_changes_);
    undo_ = nullptr;
    SendReply(std::exchange(output, {}));
  }

  void FinishLockWait() {
    has_woken_.wait(false);
    has_woken_ = is_waiting = false;
  }

  void LapseLease() {
    if (IsClosed() || IsBetweenTransactions()) return;
    if (is_waiting) {
      GetSession().GetDatabase().CancelStatement(GetSession().GetProcessId());
      FinishLockWait();
    }
    is_revoking_ = true;
    const Result result = RevokeTransaction(output);
    is_revoking_ = false;
    EndTurn(result);
  }

  void Crash() {
    if (is_waiting) {
      GetSession().GetDatabase().TerminateSession(GetSession().GetProcessId());
      FinishLockWait();
    }
    GetSession().Close();
  }

  std::string input;
  std::string output;
  std::deque<Reply> replies;  // On their way to the gateway.
  size_t sent_count = 0;
  size_t confirmed_count = 0;  // By the credit that comes with the input.
  bool is_waiting = false;

 private:
  bool CanExpire(std::string_view message) {
    return !message.empty() && (message[0] == 'Q' || message[0] == 'P' || message[0] == 'B') &&
           !IsStatementPaused() && !IsSkippingToSync() && !MustFlushBefore(message, output) &&
           compute::GetControlKind(GetSession(), message) == compute::ControlKind::kNone;
  }

  void TakeRequirements() {
    const sql::OutputRequirements requirements = GetSession().TakeOutputRequirements();
    gate_.AddRequirements(0, requirements.needs_read_lease, requirements.has_commit);
    needs_quorum_ |= requirements.needs_read_lease || requirements.dependency_lsn > dependency_lsn_;
    dependency_lsn_ = requirements.dependency_lsn;
  }

  void SendReply(std::string bytes) {
    replies.push_back({std::exchange(state_changes_, {}), std::move(bytes)});
    ++sent_count;
    gate_ = {};
    needs_quorum_ = false;
  }

  void MarkRepliesComplete() override {
    if (output.size() == copied_bytes_) return;
    std::string changes;
    AppendStateChanges(kHolder, changes);
    if (IsMutationEnabled("concatenate_state_changes")) {
      state_changes_ += changes;
    } else {
      pgwire::MergeStateChanges(state_changes_, changes);
    }
    TakeRequirements();
    sql::SessionUndo::Merge(early_undo_, std::move(undo_));
    copied_bytes_ = output.size();
    // As if the next message were the first to run long. Its reply is then still to come.
    if (!sends_early_replies_ || ++completed_count_ % 3 != 0) return;
    early_undo_ = nullptr;
    SendReply(output.substr(std::exchange(sent_bytes_, copied_bytes_)));
  }

  void WakeAfterLockWait() override {
    has_woken_ = true;
    has_woken_.notify_one();
  }
  void WakeForTermination() override {}
  bool IsTransactionRevoked() const override { return is_revoking_; }
  sql::SessionUndoPointer* GetUndoSlot() override { return &undo_; }
  void StoreDiscardedMessages(std::unique_ptr<compute::DiscardedMessages> messages) override {
    discarded_messages_ = std::move(messages);
  }
  compute::DiscardedMessages& FindDiscardedMessages() override { return *discarded_messages_; }

  sql::SessionUndoPointer undo_;
  sql::SessionUndoPointer early_undo_;
  std::unique_ptr<compute::DiscardedMessages> discarded_messages_;
  std::string state_changes_;
  compute::OutputGate gate_;
  size_t copied_bytes_ = 0;  // Of the output, as are those that have left early.
  size_t sent_bytes_ = 0;
  uint64_t dependency_lsn_ = 0;
  int completed_count_ = 0;
  bool needs_quorum_ = false;
  bool is_revoking_ = false;
  bool sends_early_replies_ = false;
  std::atomic<bool> has_woken_{false};
};

CrashingSession::CrashingSession(sql::Database& database, std::mt19937_64& random)
    : database_(database), random_(random), process_id_(database.AllocateProcessId()) {
  StartCompute();
  pgwire::OpenSession request{.user_name = std::string(kHolder.user_name)};
  compute_->EndTurn(compute_->Open(request, compute_->output));
  DeliverReplies(compute_->replies.size());
}

CrashingSession::~CrashingSession() {
  compute_->Crash();
  copy_.Discard();
  TUSKER_CHECK(pool_.GetUsedBytes() == 0);
}

void CrashingSession::StartCompute() {
  transaction::SessionMarks& marks = database_.GetEngine().GetSessionMarks();
  compute_id_ = marks.BeginCompute(marks.GetComputeId() + 4);
  compute_ = std::make_unique<ComputeSession>(database_, process_id_);
}

std::optional<std::string> CrashingSession::Exchange(std::string_view input, int crash_count) {
  client_output_.clear();
  SendInput(input);
  const std::string& rest = compute_->input;
  const size_t lost_bytes = crash_count > 0 && random_() % 2 == 0 ? random_() % (rest.size() + 1) : 0;
  while (!rest.empty() && !IsClosed() && rest.size() - pgwire::GetMessageSize(rest, SIZE_MAX) >= lost_bytes)
    RunTurn({}, pgwire::GetMessageSize(rest, SIZE_MAX));
  for (; crash_count > 0; --crash_count) {
    DeliverReplies(random_() % (compute_->replies.size() + 1));
    if (!ResumeOnNextCompute()) return std::nullopt;
  }
  DeliverReplies(compute_->replies.size());
  return compute::SummarizeMessages(client_output_);
}

void CrashingSession::SendInput(std::string_view input) {
  if (const std::string reply = tracker_.PredictBeginReply(input); reply.empty()) {
    const size_t split_offset = random_() % (input.size() + 1);
    tracker_.TrackInput(input.substr(0, split_offset));
    tracker_.TrackInput(input.substr(split_offset));
  } else {
    tracker_.TrackAnsweredBegin(input, reply);
    client_output_ += reply;
    compute_->input += compute::MakeMessage(pgwire::kAnsweredBeginType);
  }
  compute_->input += input;
  compute_->confirmed_count = compute_->sent_count - compute_->replies.size();
}

void CrashingSession::RunTurn(TurnFaults faults, size_t max_input_bytes) {
  compute_->RunTurn(faults, max_input_bytes);
}

void CrashingSession::LapseLease() { compute_->LapseLease(); }
bool CrashingSession::HasWork() const { return !compute_->input.empty() || compute_->IsStatementPaused(); }
bool CrashingSession::IsWaitingForLock() const { return compute_->is_waiting; }
void CrashingSession::FinishLockWait() { compute_->FinishLockWait(); }
size_t CrashingSession::GetUndeliveredCount() const { return compute_->replies.size(); }
bool CrashingSession::IsClosed() const { return compute_->IsClosed(); }

void CrashingSession::DeliverReplies(size_t reply_count) {
  for (; reply_count > 0; --reply_count, compute_->replies.pop_front()) {
    const ComputeSession::Reply& reply = compute_->replies.front();
    if (!reply.state_changes.empty()) copy_.ApplyChanges(reply.state_changes);
    copy_.ConfirmChanges();
    tracker_.TrackOutput(reply.output);
    client_output_ += reply.output;
  }
}

bool CrashingSession::TryMoveAsCopy() {
  if (!tracker_.IsIdleOutsideTransaction() || !copy_.IsResumable() || HasWork() ||
      !compute_->GetSession().EstimateMissingCopyBytes(*database_.GetCatalog().GetDurableSnapshot()))
    return false;
  copy_.Complete(compute_->GetSession().CompleteCopy(kHolder));
  TUSKER_CHECK(ResumeOnNextCompute() && compute_->replies.empty());
  return true;
}

bool CrashingSession::ResumeOnNextCompute() {
  compute_->Crash();
  const uint64_t lost_compute_id = compute_id_;
  StartCompute();
  const std::optional<std::string_view> input = tracker_.GetUnansweredInput();
  if (!input || !copy_.IsResumable()) return false;
  const std::string state = copy_.EncodeEntries();
  compute_->EndTurn(compute_->Resume({.lost_compute_id = lost_compute_id,
                                      .state = state,
                                      .unanswered_input = *input,
                                      .has_request_failed = tracker_.HasRequestFailed(),
                                      .skipped_input = tracker_.GetSkippedInput()},
                                     kHolder, compute_->output));
  return !compute_->IsClosed();
}

}  // namespace tusker::simulation
