// How a ProtocolSession continues a session whose compute has crashed, from its gateway's copy. Of the
// unanswered requests, only those run that begin or end an empty transaction. The others fail.
#include <algorithm>
#include <span>

#include "common/fault_injection.h"
#include "compute/catch_error.h"
#include "compute/protocol_session.h"
#include "compute/unanswered_requests.h"
#include "sql/session/database.h"
#include "transaction/engine.h"

namespace tusker::compute {
namespace {

using Kind = UnansweredRequest::Kind;
using Stage = sql::TransactionImage::Stage;

enum class CommitOutcome : uint8_t { kUnknown, kCommitted, kAborted };

Error MakeUnknownOutcomeError() {
  return Error(sqlstate::kTransactionResolutionUnknown,
               "the outcome of the request is unknown because the database's compute process ended")
      .WithHint("The session is still open. Check whether a write was saved before repeating it.");
}

bool ChangesSession(const sql::TransactionImage& transaction) {
  return (transaction.flags & sql::TransactionImage::kChangesSession) != 0 &&
         !IsMutationEnabled("ignore_commit_effects");
}

bool MayNotify(const sql::TransactionImage& transaction) {
  return (transaction.flags & sql::TransactionImage::kMayNotify) != 0;
}

// Of the COMMIT that followed the last reply in a block.
CommitOutcome FindCommitOutcome(transaction::Engine& engine, const sql::TransactionImage& transaction) {
  using enum transaction::TransactionStatus;
  if (transaction.stage == Stage::kBegun) return CommitOutcome::kCommitted;
  if (transaction.id == 0) return MayNotify(transaction) ? CommitOutcome::kUnknown : CommitOutcome::kAborted;
  const transaction::TransactionStatus status = engine.GetTransactionStatus(transaction.id);
  if (status == kAborted || IsMutationEnabled("presume_abort")) return CommitOutcome::kAborted;
  return status == kCommitted && !ChangesSession(transaction) ? CommitOutcome::kCommitted
                                                              : CommitOutcome::kUnknown;
}

// Whether a client that finds the work of `transaction` or `requests` saved would rely on a change of its
// session that the gateway's copy lacks.
bool MayHaveLostSessionChange(const sql::TransactionImage& transaction,
                              std::span<const UnansweredRequest> requests) {
  const bool changes_session =
      ChangesSession(transaction) || (std::ranges::any_of(requests, &UnansweredRequest::changes_session) &&
                                      !IsMutationEnabled("ignore_unanswered_set"));
  return changes_session && (transaction.id != 0 || MayNotify(transaction) ||
                             std::ranges::any_of(requests, &UnansweredRequest::may_write));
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
    AnswerLostRequests(request, transaction);
  });
  if (!error) return MakeResult(0);
  output.clear();
  return Terminate(MakeResumptionError(error->message), output);
}

void ProtocolSession::AnswerLostRequests(const pgwire::ResumeSession& resumption,
                                         sql::TransactionImage transaction) {
  const std::vector<UnansweredRequest> all_requests =
      ClassifyUnansweredRequests(session_, transaction.stage, resumption.unanswered_input);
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
          ? FindCommitOutcome(session_.GetDatabase().GetEngine(), transaction)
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
    mode_ = Mode::kSkippingToSync;
  } else if (transaction.stage == Stage::kImplicit && !IsMutationEnabled("forget_implicit_transaction")) {
    has_lost_implicit_transaction_ = is_cycle_open_ = true;
  }
  // 40001 would tell the client that a later COMMIT of its pipeline has saved nothing.
  const bool may_have_committed = std::ranges::any_of(requests, &UnansweredRequest::may_commit) &&
                                  !IsMutationEnabled("deny_unknown_commit");
  if (may_have_committed &&
      MayHaveLostSessionChange(outcome == CommitOutcome::kUnknown ? transaction : sql::TransactionImage(),
                               requests))
    ThrowError(sqlstate::kCrashShutdown, "a transaction that changes the session may have been committed");
  const Error error = may_have_committed ? MakeUnknownOutcomeError() : sql::MakeLostTransactionError();
  for (const UnansweredRequest& request : requests) {
    const bool is_repeatable = request.kind == Kind::kBegin || request.kind == Kind::kRollback ||
                               IsMutationEnabled("repeat_unanswered_request");
    if (is_repeatable && !has_lost_implicit_transaction_) {
      RunControlRequest(request, /*must_succeed=*/false);
    } else {
      FailLostRequest(request, error);
    }
    if (IsOutputFull() || (mode_ != Mode::kReady && mode_ != Mode::kSkippingToSync))
      ThrowError(sqlstate::kCrashShutdown, "it has too many unanswered requests");
  }
  should_flush_ = true;
}

void ProtocolSession::RunControlRequest(const UnansweredRequest& request, bool must_succeed) {
  for (const std::string_view message : request.messages) {
    if (mode_ != Mode::kReady && mode_ != Mode::kSkippingToSync) return;
    if (!RunMessage(message) && must_succeed)
      ThrowError(sqlstate::kCrashShutdown, "its BEGIN or COMMIT cannot be answered");
  }
}

void ProtocolSession::FailLostRequest(const UnansweredRequest& request, const Error& error) {
  if (request.kind == Kind::kCommit) session_.AbortBlock();
  for (const std::string_view message : request.messages) {
    if (mode_ == Mode::kClosed) return;
    const bool is_harmless = (message[0] == 'S' || message[0] == 'C') && !has_lost_implicit_transaction_;
    if (mode_ == Mode::kSkippingToSync || is_harmless) {
      RunMessage(message);
    } else if (BeginMessage(message[0])) {
      FailRequest({.error = error, .message = message, .follows_crash = true});
    }
  }
}

}  // namespace tusker::compute
