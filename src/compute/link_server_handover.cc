// LinkServer's part in moving a database to another compute (see pgwire/link.h). Every step can be called off
// until the saved sessions are durable, and none is left afterwards.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>

#include "common/log.h"
#include "common/status.h"
#include "compute/link.h"
#include "compute/link_server.h"
#include "io/fiber.h"
#include "sql/session/session_file.h"
#include "transaction/engine.h"

namespace tusker::compute {
namespace {

// How long new transactions wait for the open ones to end. It doubles with each attempt that was too short.
constexpr int64_t kPauseTimeoutNs = 100 * kMillisecond;
constexpr int kMaxDoublingCount = 4;
constexpr int64_t kPollIntervalNs = kMillisecond;
// Most pauses end sooner, without a look at the lock table.
constexpr int64_t kLockCheckDelayNs = 3 * kMillisecond;
constexpr int64_t kLockHolderTimeoutNs = 3 * kSecond;

// Beside the sessions' state, a load needs the smallest pool, and its longest record, decoded and as an
// argument.
constexpr int64_t kLoadPoolBytes = memory::Accountant::kMinBufferPoolBytes / 2;
constexpr int64_t kLoadBytesPerRecordByte = 4;

// The first record of the saved sessions.
struct FileHeader {
  int units = 0;
  TUSKER_FIELDS(units)
};

// The memory that a successor will need too.
int64_t GetLastingBytes(const memory::Accountant& accountant) {
  using enum memory::Consumer;
  int64_t bytes = 0;
  for (const memory::Consumer consumer : {kLocks, kSessions, kLinks, kPlans, kCatalog, kRuntime})
    bytes += accountant.GetUsedBytes(consumer);
  return bytes;
}

absl::Status MakeSilentGatewayError() {
  return absl::AbortedError("a gateway with sessions does not answer");
}

absl::Status RequireNoMarkedSession(const std::vector<std::shared_ptr<Link>>& links) {
  for (const auto& link : links) {
    if (const std::optional<pgwire::SessionId> id = link->FindMarkedSession())
      return absl::AbortedError(
          fmt::format("the session with pid {} has a transaction or a cursor open", *id));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status LinkServer::HandOverSessions(absl::FunctionRef<bool(pgwire::SessionId)> is_unroutable,
                                          absl::FunctionRef<int()> get_units) {
  if (!detached_sessions_->RemoveLoadedFile()) return absl::AbortedError("the sessions cannot be saved");
  std::unique_lock lock(mutex_);
  if (is_paused_ || std::exchange(is_handing_over_, true))
    return absl::AbortedError("the previous move has not finished");
  const absl::Cleanup end_attempt = [&] { is_handing_over_ = false; };
  for (const auto& link : links_) {
    if (const std::optional<pgwire::SessionId> id = link->FindSession(is_unroutable))
      return absl::AbortedError(fmt::format("the gateway of the session with pid {} has no controller", *id));
  }
  // None of these must cost the sessions a pause that is bound to fail.
  if (GetLastingBytes(GetAccountant()) >= refused_state_bytes_ - kMiB) {
    lock.unlock();
    const absl::Status status = CheckSessionsFit(refused_record_bytes_);
    lock.lock();
    TUSKER_RETURN_IF_ERROR(status);
  }
  TUSKER_RETURN_IF_ERROR(RequireNoMarkedSession(links_));
  TUSKER_RETURN_IF_ERROR(ProbeGateways(lock));
  std::optional<buffer::RecordFileWriter> file;
  TUSKER_RETURN_IF_ERROR(WriteDurably(lock, [&] { file.emplace(pool_, buffer::kSavedSessionsRootPage); }));

  SetPausedLocked(true);
  absl::Status status = WaitForIdleSessions(lock);
  if (status.ok()) status = DetachSessions(lock);
  if (status.ok()) {
    // This also makes the commits durable whose notifications are queued.
    absl::Status fit;
    status = WriteDurably(lock, [&] {
      file->Append(Encode(FileHeader{get_units()}));
      fit = CheckSessionsFit(detached_sessions_->Save(*file));
      if (fit.ok()) file->Finish(options_.database_id);
    });
    status.Update(fit);
    if (status.ok()) return status;
    // A successor after a crash would keep the locks of the saved sessions until their timeout.
    WriteDurably(
        lock, [&] { buffer::InvalidateRecordFile(pool_, buffer::kSavedSessionsRootPage); },
        /*timeout_ns=*/0)
        .IgnoreError();
  }
  // The gateways resume the detached sessions here.
  refuses_links_ = false;
  SetPausedLocked(false);
  return status;
}

absl::Status LinkServer::CheckSessionsFit(size_t max_record_bytes) {
  memory::Accountant& accountant = GetAccountant();
  const int64_t load_bytes = memory::Accountant::kFixedReserveBytes + kLoadPoolBytes +
                             kLoadBytesPerRecordByte * static_cast<int64_t>(max_record_bytes);
  const auto get_excess_bytes = [&] {
    return GetLastingBytes(accountant) + load_bytes - accountant.GetReachableCapBytes();
  };
  if (get_excess_bytes() > 0)
    accountant.Reclaim(get_excess_bytes(), memory::Accountant::kBufferPoolReclaimOrder);
  const int64_t excess_bytes = get_excess_bytes();
  if (excess_bytes <= 0) return absl::OkStatus();
  refused_state_bytes_ = GetLastingBytes(accountant);
  refused_record_bytes_ = max_record_bytes;
  return absl::FailedPreconditionError(
      fmt::format("loading the sessions on another compute would exceed the memory at max_units by {} bytes; "
                  "raise max_units",
                  excess_bytes));
}

absl::Status LinkServer::ProbeGateways(std::unique_lock<std::mutex>& lock) {
  for (const auto& link : links_) link->StartProbe();
  const int64_t deadline_ns = io::GetMonotonicNs() + kProgressTimeoutNs;
  while (std::ranges::any_of(links_, &Link::IsProbePending)) {
    if (io::GetMonotonicNs() > deadline_ns) return MakeSilentGatewayError();
    link_removed_.WaitUntil(lock, io::GetMonotonicNs() + kPollIntervalNs);
  }
  return absl::OkStatus();
}

absl::Status LinkServer::WaitForIdleSessions(std::unique_lock<std::mutex>& lock) {
  const int64_t start_ns = io::GetMonotonicNs();
  const int64_t deadline_ns =
      start_ns + (kPauseTimeoutNs << std::min(failed_pause_count_, kMaxDoublingCount));
  // A statement that waits for a session-level lock ends only if the pause lets the lock's holder run.
  std::vector<pgwire::SessionId> exempt_ids;
  const auto set_exempt_ids = [&](std::vector<pgwire::SessionId> ids) {
    for (const auto& link : links_) {
      link->SetPauseExemptions(exempt_ids, false);
      link->SetPauseExemptions(ids, true);
    }
    exempt_ids = std::move(ids);
  };
  for (int64_t lock_check_ns = start_ns + kLockCheckDelayNs;;) {
    // Without an exemption, a session that is idle on a paused link stays idle.
    if (std::ranges::all_of(links_, &Link::AreSessionsIdle)) {
      if (exempt_ids.empty()) return absl::OkStatus();
      set_exempt_ids({});
      continue;
    }
    const int64_t now_ns = io::GetMonotonicNs();
    if (now_ns > deadline_ns) break;
    if (now_ns >= lock_check_ns) {
      lock.unlock();
      std::vector<pgwire::SessionId> holder_ids =
          database_.GetEngine().ListAwaitedLockHolders(/*includes_transaction_locks=*/false);
      lock.lock();
      set_exempt_ids(std::move(holder_ids));
      lock_check_ns = now_ns + 4 * (io::GetMonotonicNs() - now_ns);  // A quarter of the time at most.
    }
    link_removed_.WaitUntil(lock, io::GetMonotonicNs() + kPollIntervalNs);
  }
  set_exempt_ids({});
  ++failed_pause_count_;
  for (const auto& link : links_) link->MarkOpenTransactions();
  TUSKER_RETURN_IF_ERROR(RequireNoMarkedSession(links_));
  return absl::AbortedError("a transaction is still running or committing");
}

// A gateway closes its link once it has the tokens of all sessions.
absl::Status LinkServer::DetachSessions(std::unique_lock<std::mutex>& lock) {
  refuses_links_ = true;
  for (const auto& link : links_) link->StartHandover();
  std::pair<size_t, size_t> progress;
  for (int64_t deadline_ns = 0; !links_.empty();
       link_removed_.WaitUntil(lock, io::GetMonotonicNs() + 10 * kPollIntervalNs)) {
    const int64_t now_ns = io::GetMonotonicNs();
    const std::pair counts(links_.size(), detached_sessions_->GetCount());
    if (std::exchange(progress, counts) != counts) deadline_ns = now_ns + kProgressTimeoutNs;
    if (now_ns <= deadline_ns) continue;
    if (std::ranges::any_of(links_, &Link::HasSessions) || now_ns > deadline_ns + kProgressTimeoutNs)
      return MakeSilentGatewayError();
    for (const auto& link : links_) link->RequestClose();
  }
  return absl::OkStatus();
}

absl::Status LinkServer::WriteDurably(std::unique_lock<std::mutex>& lock, absl::FunctionRef<void()> write,
                                      int64_t timeout_ns) {
  lock.unlock();
  const absl::Cleanup relock = [&] { lock.lock(); };
  try {
    write();
  } catch (const Error& error) {
    return absl::AbortedError("the sessions cannot be saved: " + error.message);
  }
  const page::Lsn end_lsn = volume_.GetAppendedLsn();
  for (page::Lsn commit_point = volume_.GetCommitPoint();
       !volume_.WaitForCommitPoint(end_lsn, io::GetMonotonicNs() + timeout_ns);) {
    if (std::exchange(commit_point, volume_.GetCommitPoint()) == volume_.GetCommitPoint())
      return absl::AbortedError("the database has no write quorum");
  }
  return absl::OkStatus();
}

void LinkServer::LoadSessions(absl::FunctionRef<void(int units)> reserve_units) {
  buffer::RecordFileReader file(pool_, buffer::kSavedSessionsRootPage, options_.database_id);
  if (!file.IsAtEnd()) reserve_units(sql::ReadRecord<FileHeader>(file).units);
  detached_sessions_->Load(file);
  if (const size_t session_count = detached_sessions_->GetCount(); session_count > 0)
    LogInfo("loaded {} sessions of the previous compute", session_count);
}

void LinkServer::AwaitLockHolders(int session_count) {
  if (session_count == 0) return;
  const std::lock_guard lock(mutex_);
  awaited_lock_holder_count_ = session_count;
  SetPausedLocked(true);
  io::EventLoop& loop = scheduler_.GetFirstLoop();
  loop.Post([this, &loop, is_serving = is_serving_] {
    loop.RunAfter(kLockHolderTimeoutNs, [this, is_serving] {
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
