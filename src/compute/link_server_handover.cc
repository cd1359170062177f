// LinkServer's part in moving a database to another host (see pgwire/link.h).
#include <algorithm>

#include "common/status.h"
#include "compute/link.h"
#include "compute/link_server.h"
#include "io/fiber.h"

namespace tusker::compute {
namespace {

// How long new transactions wait for the open ones to end. It doubles with each attempt that was too short.
constexpr int64_t kPauseTimeoutNs = 100 * kMillisecond;
constexpr int kMaxDoublingCount = 4;
constexpr int64_t kProbeTimeoutNs = 1 * kSecond;
constexpr int64_t kPollIntervalNs = kMillisecond;
constexpr int64_t kGatewayTimeoutNs = 3 * kSecond;

absl::Status RequireNoMarkedSession(const std::vector<std::shared_ptr<Link>>& links) {
  for (const auto& link : links) {
    if (const std::optional<pgwire::SessionId> id = link->FindMarkedSession())
      return absl::AbortedError(
          fmt::format("the session with pid {} has a transaction or a cursor open", *id));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<int> LinkServer::HandOverSessions() {
  std::unique_lock lock(mutex_);
  // Once a handover has begun, a gateway that does not take its sessions loses them.
  for (const auto& link : links_) link->StartProbe();
  const int64_t probe_deadline_ns = io::GetMonotonicNs() + kProbeTimeoutNs;
  while (std::ranges::any_of(links_, &Link::IsProbePending)) {
    if (io::GetMonotonicNs() > probe_deadline_ns)
      return absl::AbortedError("a gateway with sessions does not answer");
    link_removed_.WaitUntil(lock, io::GetMonotonicNs() + kPollIntervalNs);
  }
  if (is_paused_) return absl::AbortedError("the previous move has not finished");
  // A transaction that has stayed open since the last attempt would only make another pause fail.
  TUSKER_RETURN_IF_ERROR(RequireNoMarkedSession(links_));
  SetPausedLocked(true);
  const int64_t deadline_ns =
      io::GetMonotonicNs() + (kPauseTimeoutNs << std::min(failed_pause_count_, kMaxDoublingCount));
  // A session that is idle on a paused link stays idle.
  while (
      !std::all_of(links_.begin(), links_.end(), [](const auto& link) { return link->AreSessionsIdle(); })) {
    if (io::GetMonotonicNs() > deadline_ns) {
      ++failed_pause_count_;
      for (const auto& link : links_) link->MarkOpenTransactions();
      SetPausedLocked(false);
      TUSKER_RETURN_IF_ERROR(RequireNoMarkedSession(links_));
      return absl::AbortedError("a transaction is still running or committing");
    }
    link_removed_.WaitUntil(lock, io::GetMonotonicNs() + kPollIntervalNs);
  }
  lock.unlock();
  io::RunOnFiber(scheduler_.GetFirstLoop(), [this] { listener_.reset(); });
  lock.lock();
  for (const auto& link : links_) link->StartHandover();
  const int64_t gateway_deadline_ns = io::GetMonotonicNs() + kGatewayTimeoutNs;
  while (!links_.empty() && link_removed_.WaitUntil(lock, gateway_deadline_ns)) {
  }
  return lock_holder_count_.load();
}

void LinkServer::AwaitLockHolders(int session_count) {
  if (session_count == 0) return;
  const std::lock_guard lock(mutex_);
  awaited_lock_holder_count_ = session_count;
  SetPausedLocked(true);
  io::EventLoop& loop = scheduler_.GetFirstLoop();
  loop.Post([this, &loop, is_serving = is_serving_] {
    loop.RunAfter(kGatewayTimeoutNs, [this, is_serving] {
      if (!*is_serving) return;
      const std::lock_guard timeout_lock(mutex_);
      if (std::exchange(awaited_lock_holder_count_, 0) > 0) SetPausedLocked(false);
    });
  });
}

bool LinkServer::AdmitLockHolder() {
  const std::lock_guard lock(mutex_);
  if (awaited_lock_holder_count_ == 0) return false;
  if (--awaited_lock_holder_count_ == 0) SetPausedLocked(false);
  return true;
}

void LinkServer::SetPausedLocked(bool is_paused) {
  is_paused_ = is_paused;
  for (const auto& link : links_) link->SetPaused(is_paused);
}

}  // namespace tusker::compute
