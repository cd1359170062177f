// How a ProtocolSession fails a request, whether a statement has thrown, a message is refused, or held output
// has expired.
#include <algorithm>

#include "common/process_metrics.h"
#include "compute/catch_error.h"
#include "compute/protocol_session.h"
#include "compute/request_text.h"
#include "compute/transaction_control.h"
#include "memory/account.h"

namespace tusker::compute {
namespace {

Error MakeUnknownStateError(const Error& cause) {
  return Error(sqlstate::kCrashShutdown,
               "terminating connection because a change or reset of the session could not be confirmed")
      .WithDetail(
          fmt::format("The request failed with SQLSTATE {}: {}.", cause.sqlstate.GetCode(), cause.message));
}

// After this many failed ROLLBACK TO statements in a lost block, further work ends the session.
constexpr int kAbandonedBlockRollbackCount = 2;

Error MakeAbandonedBlockError() {
  return Error(sqlstate::kCrashShutdown,
               "terminating connection because it stays in a transaction that the server has lost")
      .WithDetail("New work has followed a second failed ROLLBACK TO.");
}

// Whether `replies`, through a ReadyForQuery, answer a request that has only begun a block.
bool AnswersOnlyBegin(std::string_view replies) {
  using namespace std::string_view_literals;
  int parse_count = 0;
  int tag_count = 0;
  while (replies[0] != 'Z') {
    const std::string_view message = ConsumeMessage(replies);
    const std::string_view body = message.substr(pgwire::kMessageHeaderBytes);
    parse_count += message[0] == '1' ? 1 : 0;
    if (message[0] == 'C' && (body == "BEGIN\0"sv || body == "START TRANSACTION\0"sv)) {
      ++tag_count;
    } else if (tag_count > 0 || "12nt"sv.find(message[0]) == std::string_view::npos) {
      return false;
    }
  }
  // A further Parse would have prepared a statement that is discarded.
  return tag_count == 1 && parse_count <= 1 && replies.back() == 'T';
}

// Whether the statement with that command tag may have an effect that a later error does not roll back.
bool OutlastsFailedRequest(std::string_view tag) {
  constexpr std::string_view kTags[] = {"COMMIT", "ROLLBACK", "SAVEPOINT", "RELEASE", "DISCARD",
                                        "CALL",   "DO",       "CLOSE",     "FETCH",   "MOVE"};
  return std::ranges::any_of(kTags, [&](std::string_view prefix) { return tag.starts_with(prefix); });
}

}  // namespace

bool ProtocolSession::IsServerFailure(const Error& error) const {
  if (error.sqlstate == sqlstate::kInvalidSqlStatementName) return session_.HasLostStatement();
  if (error.sqlstate == sqlstate::kInFailedSqlTransaction ||
      error.sqlstate == sqlstate::kSerializationFailure)
    return has_server_failed_block_;
  const std::string_view error_class = error.sqlstate.GetCode().substr(0, 2);
  return error_class == "53" || error_class == "54" || error_class == "57" || error_class == "58" ||
         error.sqlstate == sqlstate::kTransactionResolutionUnknown;
}

ProtocolSession::Result ProtocolSession::FailRequest(Failure failure, std::string& output) {
  output_ = &output;
  is_waiting_for_lock_ = false;
  if (const std::string_view message = failure.message; !message.empty()) {
    refused_bytes_ = pgwire::GetMessageSize(message, SIZE_MAX) - message.size();
    if (mode_ != Mode::kCopyIn && !BeginMessage(message[0])) {
      // Its request has already failed.
      SkipMessage(message);
      return MakeResult(0);
    }
  }
  FailRequest(std::move(failure));
  // Its replies make a terminated session unresumable, so the reason has to arrive with them.
  if (const auto error = session_.GetTerminationError(); error && !IsClosed())
    return Terminate(*error, output);
  return MakeResult(0);
}

void ProtocolSession::FailRequest(Failure failure) {
  Error& error = failure.error;
  const bool was_skipping = mode_ == Mode::kSkippingToSync;
  bool is_unanswered = true;
  const bool was_ended_by_server =
      mode_ == Mode::kClosed && output_->find(std::string_view("\0C57P02\0", 8)) != std::string::npos;
  const std::vector<DiscardedReply> replies =
      failure.commit_point ? DiscardReplies(is_unanswered) : std::vector<DiscardedReply>();
  if (mode_ == Mode::kClosed) {
    Terminate(
        was_ended_by_server ? MakeUnknownStateError(error) : session_.GetTerminationError().value_or(error),
        *output_);
    return;
  }
  const bool is_request_open = is_unanswered || was_skipping;
  const bool is_server_failure = failure.follows_crash || IsServerFailure(error);
  if (is_begin_answered_ && is_server_failure && !failure.commit_point && !failure.follows_crash &&
      !session_.GetTerminationError())
    return FailAnsweredBegin(std::move(failure));
  const ControlKind kind = is_server_failure ? ClassifyFailedText(failure) : ControlKind::kNone;
  const bool is_rollback_to = StartsWithRollbackTo(GetFailedText(failure));
  // A driver that ignores the error of ROLLBACK TO may keep its savepoint depth, never send ROLLBACK, and
  // return the connection to its pool.
  const bool is_block_abandoned = refused_rollback_count_ == kAbandonedBlockRollbackCount &&
                                  !failure.commit_point && StartsWithNewWork(GetFailedText(failure));
  // A driver may not raise the error of such a statement, and a savepoint lets it go on after any error.
  const bool loses_block = failure.commit_point ? session_.HasBlockWork() &&
                                                      (!failure.has_read_data || session_.HasUsedSavepoint())
                                                : kind != ControlKind::kNone && kind != ControlKind::kBegin &&
                                                      error.sqlstate != sqlstate::kInFailedSqlTransaction;
  // After a crash, the whole request is known. See FailLostRequest.
  const bool is_reset = kind == ControlKind::kReset && !failure.follows_crash &&
                        (failure.message.starts_with('Q') || !session_.HasRunStatement());
  const bool is_state_known = !failure.commit_point || session_.CanAbandonOutput(failure.has_commit);
  lost_implicit_transaction_ = sql::LostBlock::kNone;
  has_server_failed_block_ |= is_server_failure && (is_request_open || session_.IsInBlock());
  if (is_server_failure && is_request_open && !is_classifying_ && !is_begin_answered_)
    StartClassifying(failure);

  const bool skips_savepoint = is_server_failure && !failure.commit_point && !failure.follows_crash &&
                               error.sqlstate != sqlstate::kInFailedSqlTransaction &&
                               !TryRunLeadingSavepoints(failure, kind);

  // The output's own error says whether any of its requests has committed.
  const std::optional<Error> output_error = failure.commit_point ? std::optional(error) : std::nullopt;
  const bool is_revoked = error.sqlstate == sqlstate::kQueryCanceled && IsTransactionRevoked();
  std::string_view text =
      is_revoked ? HandleRevocation(error, sql::LostBlock::kReported) : session_.HandleError(error);
  if (failure.message.starts_with('P')) text = GetStatementText(session_, failure.message);
  if (failure.commit_point) {
    error = *output_error;
    session_.AbandonOutput(*failure.commit_point, failure.has_commit);
  } else if (error.sqlstate == sqlstate::kSystemError) {
    DiscardRefusedRequest();
  }
  if (skips_savepoint) session_.DropSavepoints();
  if (failure.follows_crash || loses_block || skips_savepoint)
    session_.MarkBlockLost(failure.follows_crash ? sql::LostBlock::kReported
                                                 : sql::LostBlock::kFailedByServer);
  std::optional<Error> fatal_error = failure.commit_point ? std::nullopt : session_.GetTerminationError();
  if (!fatal_error && (!is_state_known || (is_reset && !session_.IsInBlock())))
    fatal_error = session_.GetTerminationError().value_or(MakeUnknownStateError(error));
  if (!fatal_error && is_block_abandoned && session_.IsBlockLost()) fatal_error = MakeAbandonedBlockError();
  if (is_rollback_to && session_.IsBlockLost() && refused_rollback_count_ < kAbandonedBlockRollbackCount)
    ++refused_rollback_count_;
  CountClientError((fatal_error ? *fatal_error : error).sqlstate.GetCode());
  // A client that was told of a transaction must not have its next statements commit one by one.
  if (fatal_error || is_begin_answered_ || error.sqlstate == sqlstate::kCrashShutdown) {
    Terminate(fatal_error ? *fatal_error : error, *output_);
    return;
  }

  ReplaceReplies(replies, error, is_unanswered);
  if (is_unanswered) pgwire::AppendErrorMessage(*output_, pgwire::Severity::kError, error, text);
  should_flush_ = true;
  is_cycle_open_ = false;
  // The rest of a query string may have a BEGIN, which its ReadyForQuery must report.
  const bool awaits_text = IsDiscardingMessage() && failure.message.starts_with('Q') && !session_.IsInBlock();
  const bool has_ended = ends_with_ready_ && !was_skipping && !awaits_text;
  mode_ = is_request_open && !has_ended ? Mode::kSkippingToSync : Mode::kReady;
  if (is_request_open && has_ended) SendReadyForQuery();
}

void ProtocolSession::FailAnsweredBegin(Failure failure) {
  BlockScanner scanner;
  scanner.Scan(GetFailedText(failure));
  scanner.Scan({"\0", 1});
  session_.DeferBeginFailure(std::move(failure.error), scanner.GetModes());
  has_server_failed_block_ = true;
  mode_ = ends_with_ready_ && !IsDiscardingMessage() ? Mode::kReady : Mode::kSkippingToSync;
  if (mode_ == Mode::kReady) FinishAnsweredBegin();
}

void ProtocolSession::DeferBeginFailure(Error error) {
  session_.DeferBeginFailure(std::move(error), {});
  has_server_failed_block_ = true;
  if (!is_cycle_open_) session_.BecomeReady();
}

std::string_view ProtocolSession::GetFailedText(const Failure& failure) const {
  // The rest of the open request will be skipped.
  if (failure.commit_point && is_cycle_open_) {
    const std::string_view portal_text = session_.FindPortalText("");
    return portal_text.empty() ? session_.FindStatementText("") : portal_text;
  }
  const std::string_view message = failure.message;
  if (message.empty() || mode_ == Mode::kCopyIn || IsDiscardingMessage()) return {};
  // A ROLLBACK TO closes its own portal before it can fail.
  if (const std::string_view text = session_.GetRunningText(); message[0] == 'E' && !text.empty())
    return text;
  if (message[0] == 'D' || message[0] == 'E') return GetTargetText(session_, message);
  return message[0] == 'Q' || message[0] == 'P' || message[0] == 'B' ? GetStatementText(session_, message)
                                                                     : "";
}

ControlKind ProtocolSession::ClassifyFailedText(const Failure& failure) const {
  if (!IsDiscardingMessage() || failure.message.empty() || mode_ == Mode::kCopyIn)
    return ClassifyControlText(GetFailedText(failure));
  const ControlKind kind = PredictControlKind(session_, failure.message).value_or(ControlKind::kNone);
  return kind >= ControlKind::kCleanup ? kind : ControlKind::kNone;
}

void ProtocolSession::DiscardRefusedRequest() {
  const std::optional<size_t> offset = FindDiscardableOffset();
  if (!offset || mode_ == Mode::kCopyIn) return;
  const bool has_statement_change = session_.HasUnreportedStatementChange();
  bool is_extended = false;
  std::optional<size_t> result_offset;  // Of the first result that would be removed.
  bool has_completed_statement = false;
  for (std::string_view rest = std::string_view(*output_).substr(*offset); !rest.empty();) {
    const std::string_view message = ConsumeMessage(rest);
    const char type = message[0];
    const std::string_view tag = type == 'C' ? message.substr(pgwire::kMessageHeaderBytes) : "";
    if (type == 'Z' || type == 'A' || OutlastsFailedRequest(tag)) return;
    // psycopg never prepares a statement again whose Parse has failed, so named ones stay.
    const bool is_statement_reply = type == '1' || type == '3';
    if (has_statement_change &&
        ((is_statement_reply && has_completed_statement) ||
         (is_extended && (tag.starts_with("PREPARE") || tag.starts_with("DEALLOCATE")))))
      return;
    is_extended |= is_statement_reply || type == '2';
    if (is_statement_reply && has_statement_change) result_offset.reset();
    if (!result_offset && (type == 'T' || type == 'D' || type == 'C'))
      result_offset = message.data() - output_->data();
    has_completed_statement |= type == 'C';
  }
  if (session_.UndoRefusedRequest(/*includes_statements=*/!is_extended) && result_offset)
    output_->resize(*result_offset);
}

std::vector<ProtocolSession::DiscardedReply> ProtocolSession::DiscardReplies(bool& is_unanswered) {
  std::vector<DiscardedReply> replies;
  const char* request_start = output_->data();
  bool ends_inside_request = false;
  for (std::string_view rest = *output_; !rest.empty();
       rest.remove_prefix(pgwire::GetMessageSize(rest, SIZE_MAX))) {
    if (rest[0] == 'A') continue;  // A notification answers no request.
    // A client that never learns of its COPY waits for the answer to that Sync.
    if (rest[0] == 'G' && mode_ == Mode::kCopyIn && has_ignored_sync_) ends_with_ready_ = true;
    ends_inside_request = rest[0] != 'Z';
    if (ends_inside_request) continue;
    const char* const request_end = rest.data() + pgwire::GetMessageSize(rest, SIZE_MAX);
    const std::string_view messages(std::exchange(request_start, request_end), request_end);
    replies.push_back({messages.back(), std::string(AnswersOnlyBegin(messages) ? messages : "")});
  }
  output_->clear();
  is_unanswered = ends_inside_request || is_cycle_open_;
  return replies;
}

void ProtocolSession::ReplaceReplies(std::span<const DiscardedReply> replies, const Error& error,
                                     bool has_open_request) {
  const bool has_begin =
      std::ranges::any_of(replies, [](const auto& reply) { return !reply.kept_messages.empty(); });
  for (const DiscardedReply& reply : replies) {
    const bool is_last = &reply == &replies.back() && !has_open_request;
    if (!reply.kept_messages.empty()) {
      *output_ += reply.kept_messages;
      if (!is_last) continue;
      // The client has had no error in this block.
      session_.MarkBlockLost(sql::LostBlock::kFailedByServer);
      session_.BecomeReady();
      return;
    }
    pgwire::AppendErrorMessage(*output_, pgwire::Severity::kError, error);
    const char status = session_.BecomeReady();
    pgwire::MessageWriter(*output_, 'Z')
        .AddByte(is_last || !has_begin ? status
                 : reply.status == 'I' ? 'I'
                                       : 'E');
  }
}

void ProtocolSession::StartClassifying(Failure& failure) {
  auto messages = std::make_unique<DiscardedMessages>(session_, failure.follows_crash);
  const std::string_view script = session_.GetUnfinishedScript();
  const std::string_view message = failure.message;
  const bool is_query = message.starts_with('Q') && mode_ != Mode::kCopyIn;
  if (!script.empty()) {
    messages->AddStatements(script);
  } else if (!message.empty()) {
    messages->AddMessage(message);
  }
  if (is_query && !session_.IsInBlock() &&
      (script.empty() || script.size() == GetStatementText(session_, message).size())) {
    RunLeadingBegin(message, failure.error);
  }
  StoreDiscardedMessages(std::move(messages));
  is_classifying_ = true;
}

void ProtocolSession::FinishClassifying() {
  const DiscardedMessages& messages = FindDiscardedMessages();
  messages.OpenFailedBlock();
  // For the client, the next ROLLBACK TO belongs to another transaction.
  if (messages.BeginsOrEndsBlock()) refused_rollback_count_ = 0;
  StoreDiscardedMessages(nullptr);
  is_classifying_ = false;
}

void ProtocolSession::RunLeadingBegin(std::string_view message, Error& error) {
  const std::string_view begin = FindLeadingBegin(message);
  if (begin.empty() || (IsDiscardingMessage() && !begin.ends_with(';'))) return;
  error.query_offset = -1;
  memory::AccountScope::SetUrgent(true);
  std::optional<Error> failure = error;
  do {
    session_.HandleError(*failure);
    failure = CatchError([&] { session_.RunQuery(begin); });
  } while (failure && failure->sqlstate == sqlstate::kQueryCanceled);  // Another cancel request has come.
}

bool ProtocolSession::TryRunLeadingSavepoints(Failure& failure, ControlKind kind) {
  if (!session_.IsInBlock() || mode_ == Mode::kCopyIn) return true;
  const bool is_query = failure.message.starts_with('Q');
  const std::string_view script = session_.GetUnfinishedScript();
  const SavepointPrefix prefix = FindSavepointPrefix(!script.empty() ? script
                                                     : is_query ? GetStatementText(session_, failure.message)
                                                                : GetFailedText(failure));
  // Otherwise the failure is that of one of them, or the string has begun.
  if (is_query && script.empty() && kind == ControlKind::kNone && !prefix.text.empty()) {
    failure.error.query_offset = -1;
    memory::AccountScope::SetUrgent(true);
    if (!CatchError([&] { session_.RunQuery(prefix.text); })) return true;
  }
  return prefix.name.empty() || !session_.HasSavepoint(prefix.name);
}

void ProtocolSession::SkipMessage(std::string_view message) {
  if (is_classifying_) return FindDiscardedMessages().AddMessage(message);
  const std::string_view body = message.substr(pgwire::kMessageHeaderBytes);
  if (message[0] == 'P') session_.ForgetFailedParse(body.substr(0, body.find('\0')));
}

size_t ProtocolSession::DiscardRestOfMessage(std::string_view input) {
  input = input.substr(0, refused_bytes_);
  refused_bytes_ -= input.size();
  if (is_classifying_) FindDiscardedMessages().ContinueMessage(input);
  if (!IsDiscardingMessage() && mode_ == Mode::kSkippingToSync && ends_with_ready_) {
    mode_ = Mode::kReady;
    SendReadyForQuery();
  }
  return input.size();
}

}  // namespace tusker::compute
