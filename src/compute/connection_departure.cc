// What becomes of the queued request of a client that has left (journal/overload-policy.md).
#include <algorithm>

#include "compute/catch_error.h"
#include "compute/connection.h"
#include "compute/link.h"
#include "compute/link_server.h"
#include "compute/unanswered_requests.h"
#include "io/fiber.h"

namespace tusker::compute {
namespace {

// The classification runs under the link's lock.
constexpr size_t kMaxClassifiedBytes = 4 * kKiB;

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
  return state_.IsQueued() && HasInputLocked() && GetWriteKindLocked() != WriteKind::kNone;
}

}  // namespace tusker::compute
