// The lease of a link. While a gateway is silent, its sessions' transactions must not stop everyone else's
// (journal/gateway-lease.md).
#include <algorithm>
#include <mutex>

#include "common/log.h"
#include "compute/link.h"
#include "compute/link_server.h"
#include "io/fiber.h"
#include "sql/session/session_data.h"
#include "transaction/engine.h"

namespace tusker::compute {
namespace {

// The lease counts checks, not time. The loop reads the link between any two of them, so a pause of this
// process counts as one, however long it is.
constexpr int64_t kCheckIntervalNs = 250 * kMillisecond;
// With the check that sends the ping, 2 s. It applies if another link's sessions may be waiting.
constexpr int kContendedLapseCheckCount = 7;
// 10 s. Locks also hinder NOWAIT and SKIP LOCKED, and a snapshot keeps old versions.
constexpr int kLapseCheckCount = 39;
// Less than the shorter lease, so that the silent link's own last renewal does not count.
constexpr int64_t kMaxRenewalAgeNs = kSecond;

}  // namespace

void Link::RenewLease() {
  has_input_since_lease_check_ = true;
  if (is_lease_lapsed_) EndLapse();
  if (lease_timer_ == io::TimerId()) ScheduleLeaseCheck();
}

void Link::ScheduleLeaseCheck() {
  lease_timer_ = io::EventLoop::GetCurrent()->RunAfter(kCheckIntervalNs, [this] { CheckLease(); });
}

void Link::CheckLease() {
  lease_timer_ = {};
  const bool has_input = std::exchange(has_input_since_lease_check_, false);
  // The channel of every gateway from release 0.2.0 on answers a ping. An older one is sent none.
  const bool is_alive = has_input || !channel_->HasUnansweredPing();
  silent_check_count_ = is_alive ? 0 : std::min(silent_check_count_ + 1, kLapseCheckCount);
  if (is_alive) {
    server_.GetLastRenewalNs() = io::GetMonotonicNs();
    if (is_lease_lapsed_) EndLapse();
  }
  if (!has_input && !is_lease_lapsed_ && !HasOpenWork()) {
    silent_check_count_ = 0;
    return;
  }
  if (is_alive && !has_input) channel_->SendPing();
  if (is_lease_lapsed_ || silent_check_count_ == kLapseCheckCount ||
      (silent_check_count_ >= kContendedLapseCheckCount && BlocksOtherLinks()))
    RevokeTransactions();
  ScheduleLeaseCheck();
}

void Link::EndLapse() {
  LogInfo("the gateway whose lease had lapsed answers again");
  const std::lock_guard lock(lock_);
  is_lease_lapsed_ = false;
  for (const auto& [id, connection] : connections_) connection->ScheduleLocked();
}

bool Link::HasOpenWork() {
  const std::lock_guard lock(lock_);
  return std::ranges::any_of(connections_,
                             [](const auto& entry) { return entry.second->HasOpenWorkLocked(); });
}

// A link with a waiting session has open work, and so is checked too. If no gateway answers, nobody would
// gain.
bool Link::BlocksOtherLinks() {
  if (io::GetMonotonicNs() - server_.GetLastRenewalNs() > kMaxRenewalAgeNs) return false;
  const std::vector<pgwire::SessionId> holder_ids =
      server_.GetDatabase().GetEngine().ListAwaitedLockHolders(/*includes_transaction_locks=*/true);
  const std::lock_guard lock(lock_);
  return std::ranges::any_of(holder_ids, [this](pgwire::SessionId id) { return connections_.contains(id); });
}

// It runs at each check of a lapse, because a request that was queued may have begun to wait since.
void Link::RevokeTransactions() {
  if (!is_lease_lapsed_) {
    LogWarning(
        "the lease of a gateway's link has lapsed after {} unanswered checks: rolling back its transactions",
        silent_check_count_);
  }
  std::vector<pgwire::SessionId> active_ids;
  {
    const std::lock_guard lock(lock_);
    is_lease_lapsed_ = true;
    for (const auto& [id, connection] : connections_) {
      if (connection->RevokeTransactionLocked()) active_ids.push_back(id);
    }
    for (RecallQueue* queue :
         {&reserved_recall_queue_, &urgent_recall_queue_, &recall_queues_.front(), &recall_queues_.back(),
          &long_recall_queues_.front(), &long_recall_queues_.back()}) {
      JobQueue jobs = queue->connections.ExtractIf(
          [](Job& job) { return static_cast<Connection&>(job).ShouldRevokeLocked(); });
      while (!jobs.IsEmpty())
        static_cast<Connection&>(jobs.Pop()).SkipRecallLocked(/*was_in_recall_queue=*/true);
    }
    for (const auto& [id, connection] : connections_)
      connection->SkipRecallLocked(/*was_in_recall_queue=*/false);
  }
  sql::Database& database = server_.GetDatabase();
  const auto revoke_statement = [this](pgwire::SessionId id, bool is_waiting_for_lock) {
    const std::lock_guard lock(lock_);
    const auto entry = connections_.find(id);
    return entry != connections_.end() && entry->second->RevokeStatementLocked(is_waiting_for_lock);
  };
  for (const pgwire::SessionId id : active_ids) {
    database.VisitSession(id, [&](sql::SessionData& session) {
      const std::lock_guard lock(session.activity.lock);
      if (session.activity.state == sql::ActivityState::kActive &&
          revoke_statement(id, session.engine_state.IsWaitingForLock()))
        database.GetEngine().Interrupt(session.engine_state, transaction::Interruption::kCancel);
    });
  }
}

bool Connection::RevokeTransactionLocked() {
  state_.Revoke();
  if (state_.IsRunning()) return true;
  const bool is_waiting = IsWaitingForLockLocked();
  if (!state_.ShouldRevoke()) return false;
  if (is_waiting && buffers_ != nullptr && buffers_->is_awaiting_admission)
    buffers_->should_end_admission_wait = true;
  ScheduleLocked();
  return is_waiting;
}

// A statement outside a transaction that only computes does not depend on its gateway, and goes on.
bool Connection::RevokeStatementLocked(bool is_waiting_for_lock) {
  if (is_waiting_for_lock && state_.IsRunning()) state_.RevokeRunningTurn();
  return state_.ShouldRevoke() && (state_.IsRunning() || IsWaitingForLockLocked());
}

void Connection::SkipRecallLocked(bool was_in_recall_queue) {
  const bool awaits_input = state_.GetRequest() == State::Request::kRecalling && returned_input_bytes_ > 0;
  if (!state_.ShouldRevoke() || !(was_in_recall_queue || awaits_input)) return;
  FinishRecallLocked();
  state_.SetLane(Lane::kReserved);
  SubmitLocked();
}

bool Connection::IsTransactionRevoked() const {
  const std::lock_guard lock(link_->GetLock());
  return state_.ShouldRevoke();
}

}  // namespace tusker::compute
