// How a ProtocolSession continues a session whose compute has crashed, from its gateway's copy. Of the
// unanswered requests, only those run that begin or end an empty transaction, or reset the session. The
// others fail.
#include <algorithm>
#include <span>

#include "common/fault_injection.h"
#include "compute/catch_error.h"
#include "compute/protocol_session.h"
#include "compute/request_text.h"
#include "compute/unanswered_requests.h"
#include "sql/session/database.h"
#include "transaction/engine.h"

namespace tusker::compute {
namespace {

using Kind = UnansweredRequest::Kind;
using Stage = sql::TransactionImage::Stage;

enum class CommitOutcome : uint8_t { kUnknown, kCommitted, kAborted };

// Of the COMMIT that followed the last reply in a block. `is_unmarked`: it has certainly saved nothing
// together with a change of the session.
CommitOutcome FindCommitOutcome(transaction::Engine& engine, const sql::TransactionImage& transaction,
                                bool is_unmarked) {
  using enum transaction::TransactionStatus;
  if (transaction.stage == Stage::kBegun) return CommitOutcome::kCommitted;
  const bool changes_session = transaction.HasFlag(sql::TransactionImage::kChangesSession);
  if (transaction.id == 0) {
    return transaction.HasFlag(sql::TransactionImage::kMayNotify) && !(changes_session && is_unmarked)
               ? CommitOutcome::kUnknown
               : CommitOutcome::kAborted;
  }
  const transaction::TransactionStatus status = engine.GetTransactionStatus(transaction.id);
  if (status == kAborted || IsMutationEnabled("presume_abort")) return CommitOutcome::kAborted;
  return status == kCommitted && !changes_session ? CommitOutcome::kCommitted : CommitOutcome::kUnknown;
}

}  // namespace

Error ProtocolSession::MakeResumptionError(std::string_view reason) {
  Error error(sqlstate::kCrashShutdown,
              "terminating connection because the database's compute process ended");
  error.detail = fmt::format("The session cannot be resumed: {}.", reason);
  return error;
}

ProtocolSession::Result ProtocolSession::Resume(const pgwire::ResumeSession& request,
                                                const sql::StateHolder& holder, std::string& output,
                                                const std::function<void()>& admit) {
  output_ = &output;
  const std::optional<Error> error = CatchError([&] {
    if (admit) admit();
    const sql::TransactionImage transaction = session_.RestoreFromCopy(holder, request.state);
    output.clear();
    session_.ReportRevertedSettings(transaction);
    AnswerLostRequests(request, transaction);
    session_.FinishResumption();
    // Errors about the quorum could not take the place of these replies.
    if (!output.empty()) session_.ForbidAbandoningOutput();
  });
  if (!error) return MakeResult(0);
  output.clear();
  return Terminate(error->sqlstate == sqlstate::kAdminShutdown ? *error : MakeResumptionError(error->message),
                   output);
}

uint64_t ProtocolSession::AppendStateChanges(const sql::StateHolder& holder, std::string& changes) {
  sql::RequestState request{.lost_implicit_transaction = lost_implicit_transaction_};
  if (is_classifying_) {
    const DiscardedMessages& messages = FindDiscardedMessages();
    request.failed_request = messages.Capture();
    request.is_resumable =
        request.failed_request->opens_block || session_.IsInBlock() || messages.CanBeCaptured();
  } else if (mode_ == Mode::kSkippingToSync) {
    request.failed_request = sql::FailedRequestImage();
  }
  return session_.AppendStateChanges(holder, request, changes);
}

void ProtocolSession::AnswerLostRequests(const pgwire::ResumeSession& resumption,
                                         sql::TransactionImage transaction) {
  const std::vector<UnansweredRequest> all_requests =
      ClassifyUnansweredRequests(session_, transaction, resumption.unanswered_input);
  const bool are_marks_known = session_.ApplyMarks(resumption.lost_compute_id, transaction,
                                                   /*has_unanswered_request=*/!all_requests.empty());
  std::span<const UnansweredRequest> requests = all_requests;
  const auto take_request = [&]() -> auto& { return std::exchange(requests, requests.subspan(1)).front(); };
  if (resumption.unanswered_input.starts_with(pgwire::kAnsweredBeginType) &&
      requests[0].kind == Kind::kBegin) {
    RunControlRequest(take_request(), /*must_succeed=*/true);
    transaction = {.stage = Stage::kBegun};
  }
  const bool starts_with_commit =
      !requests.empty() && (requests[0].kind == Kind::kCommit || requests[0].kind == Kind::kCommitAndChain);
  const CommitOutcome outcome =
      starts_with_commit && transaction.IsInBlock() && !resumption.has_request_failed
          ? FindCommitOutcome(session_.GetDatabase().GetEngine(), transaction, are_marks_known)
          : CommitOutcome::kUnknown;
  // The COMMIT of an empty block has the same replies.
  if (outcome == CommitOutcome::kCommitted) transaction.stage = Stage::kBegun;
  if (transaction.IsInBlock() && !session_.IsInBlock() && !IsMutationEnabled("forget_lost_block"))
    session_.ReopenBlock(transaction);
  has_server_failed_block_ = transaction.stage > Stage::kBegun;
  if (outcome != CommitOutcome::kUnknown)
    RunControlRequest(take_request(), /*must_succeed=*/outcome == CommitOutcome::kCommitted);

  if (resumption.has_request_failed) {
    if (!requests.empty() && requests[0].messages[0][0] != 'S')
      ThrowError(sqlstate::kCrashShutdown, "its last reply is incomplete");
    ContinueFailedRequest(resumption, transaction);
  } else if (transaction.stage == Stage::kImplicit && !IsMutationEnabled("forget_implicit_transaction")) {
    lost_implicit_transaction_ = transaction.HasFlag(sql::TransactionImage::kMayHaveCommitted)
                                     ? sql::LostBlock::kOutcomeUnknown
                                     : sql::LostBlock::kUnreported;
    is_cycle_open_ = true;
  }
  // 40001 would tell the client that a later COMMIT of its pipeline has saved nothing.
  const bool may_have_committed = std::ranges::any_of(requests, &UnansweredRequest::may_commit) &&
                                  !IsMutationEnabled("deny_unknown_commit");
  if (may_have_committed && !are_marks_known) {
    ThrowError(sqlstate::kCrashShutdown,
               "a request may have been committed, and there is no record of whether it changed the session");
  }
  const bool is_outcome_unknown =
      may_have_committed || transaction.HasFlag(sql::TransactionImage::kMayHaveCommitted);
  for (const UnansweredRequest& request : requests) {
    // In a lost block, they would get 40001.
    const bool can_start = !is_outcome_unknown || !session_.IsInBlock();
    const bool is_repeatable =
        request.kind == Kind::kRollback ||
        (can_start && (request.kind == Kind::kBegin || request.kind == Kind::kReset)) ||
        IsMutationEnabled("repeat_unanswered_request");
    if (is_repeatable && !HasLostImplicitTransaction()) {
      RunControlRequest(request, /*must_succeed=*/false);
    } else {
      FailLostRequest(request,
                      is_outcome_unknown ? sql::LostBlock::kOutcomeUnknown : sql::LostBlock::kReported);
    }
    if (IsClosed()) return;
    if (IsOutputFull() || (mode_ != Mode::kReady && mode_ != Mode::kSkippingToSync))
      ThrowError(sqlstate::kCrashShutdown, "it has too many unanswered requests");
  }
  should_flush_ = true;
}

void ProtocolSession::ContinueFailedRequest(const pgwire::ResumeSession& resumption,
                                            const sql::TransactionImage& transaction) {
  mode_ = Mode::kSkippingToSync;
  // A compute of release 0.2.0 does not say who has caused the error.
  const sql::FailedRequestImage image =
      transaction.failed_request.value_or(sql::FailedRequestImage{.is_server_failure = true});
  if (!image.is_server_failure || IsMutationEnabled("forget_skipped_begin")) return;
  if (!resumption.skipped_input && !image.opens_block && !session_.IsInBlock())
    ThrowError(sqlstate::kCrashShutdown, "its failed request may have had a BEGIN");
  auto messages = std::make_unique<DiscardedMessages>(session_, /*follows_crash=*/true);
  messages->Restore(image);
  for (std::string_view input = resumption.skipped_input.value_or(""); !input.empty();) {
    const std::string_view message = ConsumeMessage(input);
    if (message.size() < pgwire::kMessageHeaderBytes)
      ThrowError(sqlstate::kProtocolViolation, "its skipped input ends inside a message");
    messages->AddMessage(message);
  }
  StoreDiscardedMessages(std::move(messages));
  is_classifying_ = has_server_failed_block_ = true;
}

void ProtocolSession::RunControlRequest(const UnansweredRequest& request, bool must_succeed) {
  for (const std::string_view message : request.messages) {
    if (mode_ != Mode::kReady && mode_ != Mode::kSkippingToSync) return;
    if (!RunMessage(message) && must_succeed)
      ThrowError(sqlstate::kCrashShutdown, "its BEGIN or COMMIT cannot be answered");
  }
}

void ProtocolSession::FailLostRequest(const UnansweredRequest& request, sql::LostBlock loss) {
  if (request.is_only_reset && !session_.IsInBlock() && !HasLostImplicitTransaction())
    ThrowError(sqlstate::kCrashShutdown, "a request that sets or resets it is only partly known");
  if (request.kind == Kind::kCommit) session_.AbortBlock();
  for (const std::string_view message : request.messages) {
    if (mode_ == Mode::kClosed) return;
    const bool is_harmless = (message[0] == 'S' || message[0] == 'C') && !HasLostImplicitTransaction();
    if (mode_ == Mode::kSkippingToSync || is_harmless) {
      RunMessage(message);
    } else if (BeginMessage(message[0])) {
      FailRequest({.error = sql::MakeLostBlockError(loss), .message = message, .follows_crash = true});
    }
  }
  // Its COMMIT was skipped, so the block stays open, although it may be saved.
  if (request.may_commit && request.may_end_block && loss == sql::LostBlock::kOutcomeUnknown)
    session_.MarkBlockLost(loss);
}

}  // namespace tusker::compute
