// When a Connection's queued request times out, and in which lane it runs.
#include <mutex>

#include "compute/connection.h"
#include "compute/link.h"
#include "compute/link_server.h"
#include "compute/request_text.h"
#include "compute/transaction_control.h"

namespace tusker::compute {
namespace {

// A login or a BEGIN in Lane::kReserved leaves state behind. This much stays for the stacks of the sessions
// whose locks are awaited: see FiberBudget::CanStartAwaitedJob.
constexpr int64_t kMinHeadroomBytes = 384 * kKiB;
// A running statement may overdraw the headroom for seconds. Meanwhile, each link admits this many logins.
constexpr int kMaxOverdrawnLoginCount = 32;

}  // namespace

std::string_view Connection::PeekInputLocked() const {
  if (buffers_ == nullptr || returned_input_bytes_ > 0) return {};
  return buffers_->input.empty() ? buffers_->arrived : buffers_->input;
}

int64_t Connection::StartDeadlineLocked(int64_t now_ns) {
  const int64_t deadline_ns = now_ns + GetSession().GetStatementTimeoutNs();
  is_deadline_in_link_ |= buffers_ == nullptr;
  if (is_deadline_in_link_)
    return link_->GetRequestDeadlinesLocked().try_emplace(GetId(), deadline_ns).first->second;
  if (buffers_->queue_deadline_ns == 0) buffers_->queue_deadline_ns = deadline_ns - buffers_->queue_time_ns;
  return buffers_->queue_deadline_ns;
}

void Connection::ApplyDeadlineLocked(int64_t now_ns) {
  const int64_t remaining_ns = StartDeadlineLocked(now_ns) - now_ns;
  ClearDeadlineLocked();
  if (!IsBeforeStatement()) return;
  buffers_->queue_time_ns = remaining_ns > 0 ? GetSession().GetStatementTimeoutNs() - remaining_ns : 0;
  // Such as the SELECT of pg_advisory_unlock, which the session cannot tell from another query.
  if (GetControlKind(GetSession(), PeekInputLocked()) >= ControlKind::kCleanup) buffers_->queue_time_ns = 0;
  if (remaining_ns <= 0 && !CanUseReserveLocked()) state_.SetFailure(State::Failure::kTimeout);
}

void Connection::ClearDeadlineLocked() {
  if (is_deadline_in_link_) link_->GetRequestDeadlinesLocked().erase(GetId());
  is_deadline_in_link_ = false;
  if (buffers_ != nullptr) buffers_->queue_deadline_ns = 0;
}

WriteKind Connection::GetWriteKindLocked() {
  if (is_write_kind_known_) return write_kind_;
  if (buffers_ == nullptr || state_.GetAttachment() == State::Attachment::kOpening ||
      returned_input_bytes_ > 0)
    return WriteKind::kNone;
  ClassifyRequestLocked(PeekInputLocked());
  return write_kind_;
}

void Connection::ClassifyRequestLocked(std::string_view input) {
  write_kind_ = IsBeforeStatement() ? ClassifyWrite(GetSession(), input) : WriteKind::kNone;
  is_write_kind_known_ = true;
}

bool Connection::MayWrite() {
  const std::lock_guard lock(link_->GetLock());
  return GetWriteKindLocked() != WriteKind::kNone;
}

void Connection::ClassifyReserveLocked(std::string_view input) {
  if (!is_reserve_kind_known_) reserve_kind_ = ClassifyReserveRequest(GetSession(), input);
  is_reserve_kind_known_ = true;
}

bool Connection::CanUseReserveLocked() {
  const auto has_headroom = [this] {
    return link_->GetServer().GetAccountant().GetHeadroomBytes() >= kMinHeadroomBytes;
  };
  if (state_.GetAttachment() == State::Attachment::kOpening) {
    int& login_count = link_->GetOverdrawnLoginCountLocked();
    login_count = has_headroom() ? 0 : std::min(login_count, kMaxOverdrawnLoginCount) + 1;
    return login_count <= kMaxOverdrawnLoginCount;
  }
  // The Sync of an open request may commit.
  if (!IsBeforeStatement() || IsRequestOpen()) return false;
  const std::string_view input = PeekInputLocked();
  ClassifyReserveLocked(input);
  if (reserve_kind_ == ReserveKind::kStandalone) return state_.IsBetweenTransactions();
  return reserve_kind_ == ReserveKind::kAdministration &&
         (!input.starts_with(pgwire::kAnsweredBeginType) || has_headroom());
}

bool Connection::CanFailWithoutWaiting(std::string_view input) {
  if (!IsBeforeStatement() || input.empty()) return false;
  // Drivers close statements before their next request.
  while (input.starts_with('C')) ConsumeMessage(input);
  const char type = input.empty() ? 'C' : input[0];
  if (type != 'Q' && type != 'P' && type != 'B') return type == pgwire::kAnsweredBeginType;
  const ControlKind kind = GetControlKind(GetSession(), input);
  return kind == ControlKind::kNone || kind == ControlKind::kBegin;
}

Lane Connection::ChooseLane(int64_t now_ns, bool lacks_memory) {
  const std::lock_guard lock(link_->GetLock());
  return ChooseLaneLocked(now_ns, lacks_memory);
}

Lane Connection::ChooseLaneLocked(int64_t now_ns, bool lacks_memory) {
  if (const Lane lane = FindBestLaneLocked(now_ns, lacks_memory); lane > state_.GetLane())
    state_.SetLane(lane);
  return state_.GetLane();
}

Lane Connection::FindBestLaneLocked(int64_t now_ns, bool lacks_memory) {
  if (state_.GetAttachment() == State::Attachment::kOpening)
    return lacks_memory && CanUseReserveLocked() ? Lane::kReserved : Lane::kNormal;
  if (state_.OnlyCleansUp(HasInputLocked())) return Lane::kReserved;
  if (lacks_memory && ContinuesReservedRequest()) return Lane::kReserved;
  if (IsStatementPaused()) return state_.IsInterrupted() ? Lane::kReserved : Lane::kNormal;
  if (!HasInputLocked()) return Lane::kNormal;
  if (IsCopyingIn()) return state_.IsInterrupted() ? Lane::kUrgent : Lane::kNormal;
  const std::string_view input = PeekInputLocked();
  if (state_.GetLane() == Lane::kUrgent || EndsTransactionLocked(input)) return Lane::kUrgent;

  const bool has_expired = GetSession().GetStatementTimeoutNs() > 0 && now_ns >= StartDeadlineLocked(now_ns);
  if ((lacks_memory || has_expired) && CanUseReserveLocked()) return Lane::kReserved;
  if (has_expired) state_.SetFailure(State::Failure::kTimeout);
  if (link_->GetServer().GetVolume().GetQuorumState() == volume::QuorumState::kLost &&
      GetWriteKindLocked() == WriteKind::kCertain)
    state_.SetFailure(State::Failure::kQuorumLost);
  if (state_.GetFailure() == State::Failure::kNone &&
      (buffers_ == nullptr || buffers_->failure == State::Failure::kNone))
    return Lane::kNormal;
  const bool is_returned_request = returned_input_bytes_ > 0 && IsBeforeStatement() && !IsRequestOpen();
  return is_returned_request || CanFailWithoutWaiting(input) ? Lane::kReserved : Lane::kUrgent;
}

}  // namespace tusker::compute
