// What becomes of the queued request of a client that has left (journal/overload-policy.md).
#include <algorithm>
#include <optional>

#include "compute/catch_error.h"
#include "compute/connection.h"
#include "compute/link.h"
#include "compute/link_server.h"
#include "compute/request_text.h"
#include "compute/unanswered_requests.h"
#include "io/fiber.h"

namespace tusker::compute {
namespace {

// The classification runs under the link's lock.
constexpr size_t kMaxClassifiedBytes = 4 * kKiB;

// A semicolon in a literal or a comment also counts.
bool MayHaveSeveralStatements(std::string_view text) {
  return text.find_first_not_of("; \t\r\n", text.find(';')) != std::string_view::npos;
}

// ClassifyWrite covers only the first statement, but a pipeline may read before it writes. Throws if a
// message is malformed.
bool MayAnyStatementWrite(const sql::Session& session, std::string_view input) {
  std::optional<std::string_view> parsed_name;
  while (!input.empty()) {
    const std::string_view message = ConsumeMessage(input);
    if (message.size() != PeekMessageSize(message)) return true;
    pgwire::MessageReader body(message.substr(pgwire::kMessageHeaderBytes));
    const char type = message[0];
    if (type == 'P') parsed_name = body.ReadString();
    if (type == 'B') {
      body.ReadString();
      // The session does not have this statement yet, and its Parse message has been classified.
      if (body.ReadString() == parsed_name) continue;
    }
    if (ClassifyWrite(session, message) != WriteKind::kNone ||
        (type == 'Q' && MayHaveSeveralStatements(body.ReadString())))
      return true;
  }
  return false;
}

}  // namespace

void Connection::RecordAbandonmentLocked() {
  if (!state_.IsQueued() || !HasInputLocked() || PeekInputLocked().starts_with('X')) return;
  const int64_t now_ns = io::GetMonotonicNs();
  int64_t wait_ns = 0;
  if (buffers_ != nullptr && buffers_->request_start_ns != 0) {
    wait_ns = now_ns - buffers_->request_start_ns;
  } else if (returned_input_bytes_ > 0 && state_.IsBetweenTransactions()) {
    wait_ns = (static_cast<uint32_t>(now_ns / kMillisecond) - transaction_start_ms_) * kMillisecond;
  }
  link_->GetServer().GetScheduler().GetTimeoutEstimator().RecordAbandonment(wait_ns, now_ns);
}

// PostgreSQL would run such input, and then roll it back.
void Connection::DropInputUnlessItMayCommitLocked() {
  if (state_.IsRunning() || state_.GetAttachment() != State::Attachment::kAttached || buffers_ == nullptr ||
      !buffers_->input.empty() || buffers_->arrived.size() > kMaxClassifiedBytes ||
      returned_input_bytes_ > 0 || !IsBeforeStatement())
    return;
  using Stage = sql::TransactionImage::Stage;
  const Stage stage = GetSession().IsInBlock() ? Stage::kRunning
                      : IsRequestOpen()        ? Stage::kImplicit
                                               : Stage::kNone;
  bool may_commit = true;  // Also if the input is incomplete or malformed.
  CatchError([&] {
    may_commit =
        std::ranges::any_of(ClassifyUnansweredRequests(GetSession(), {.stage = stage}, buffers_->arrived),
                            &UnansweredRequest::may_commit);
  });
  if (!may_commit) buffers_->arrived.clear();
}

bool Connection::HasQueuedWriteLocked() {
  const std::string_view input = PeekInputLocked();
  if (!state_.IsQueued() || input.empty() || state_.GetAttachment() == State::Attachment::kOpening ||
      !IsBeforeStatement())
    return false;
  // The Sync of an open request commits its earlier statements.
  if (input.size() > kMaxClassifiedBytes || IsRequestOpen()) return true;
  bool may_write = true;
  CatchError([&] { may_write = MayAnyStatementWrite(GetSession(), input); });
  return may_write;
}

}  // namespace tusker::compute
