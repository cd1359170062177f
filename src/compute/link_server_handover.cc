// LinkServer's part in moving a database to another compute (see pgwire/link.h). Every step can be called off
// until the saved sessions are durable, and none is left afterwards.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>

#include "common/log.h"
#include "common/status.h"
#include "compute/handover_steps.h"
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
constexpr size_t kMaxSavedStatisticsBytes = 64 * kKiB;
// Resumed sessions may share less than loaded ones, so their copies may have only this part of the memory
// cap.
constexpr int64_t kCopyBudgetDivisor = 4;

// The first record of the saved sessions.
struct FileHeader {
  int units = 0;
  std::vector<control::FormerLogins> logins;
  std::vector<sql::StatementStatistics::Entry> statement_statistics;
  std::vector<CopiedSessions> copied_sessions;
  int64_t lasting_bytes = 0;  // See GetLastingBytes.
  TUSKER_FIELDS(units, logins, statement_statistics, copied_sessions, lasting_bytes)
};

// The memory that a successor will need too.
int64_t GetLastingBytes(const memory::Accountant& accountant) {
  using enum memory::Consumer;
  int64_t bytes = 0;
  for (const memory::Consumer consumer : {kLocks, kSessions, kLinks, kPlans, kCatalog, kRuntime})
    bytes += accountant.GetUsedBytes(consumer);
  return bytes;
}

size_t CountSessions(const std::vector<CopiedSessions>& groups) {
  size_t session_count = 0;
  for (const CopiedSessions& group : groups) session_count += group.sessions.start_times_us.size();
  return session_count;
}

// Waits like the load of saved sessions. While a host has no room for them, the database moves on.
void WaitForLastingBytes(memory::Accountant& accountant, int64_t lasting_bytes) {
  constexpr int64_t kMaxStallNs = 2 * kSecond;
  accountant.SetMaxStallNs(kMaxStallNs);
  const absl::Cleanup restore_waits = [&] { accountant.SetMaxStallNs(memory::Accountant::kUnlimited); };
  try {
    memory::Reservation(accountant, memory::Consumer::kSessions)
        .Grow(std::max<int64_t>(0, lasting_bytes - GetLastingBytes(accountant)));
  } catch (const Error& error) {
    LogWarning("the sessions of the previous compute may not fit: {}", error.message);
  }
}

absl::Status CatchWriteError(absl::FunctionRef<void()> write) {
  try {
    write();
  } catch (const Error& error) {
    return absl::AbortedError("the sessions cannot be saved: " + error.message);
  }
  return absl::OkStatus();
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

class LinkServer::Participant final : public HandoverParticipant {
 public:
  Participant(LinkServer& server, absl::FunctionRef<int()> get_units)
      : server_(server), get_units_(get_units) {}

  void StartProbes() override {
    const std::lock_guard lock(server_.mutex_);
    for (const auto& link : server_.links_) link->StartProbe();
  }

  bool IsProbePending() override {
    const std::lock_guard lock(server_.mutex_);
    return std::ranges::any_of(server_.links_, &Link::IsProbePending);
  }

  absl::Status BeginFile() override {
    return CatchWriteError([&] { file_.emplace(server_.pool_, buffer::kSavedSessionsRootPage); });
  }

  absl::Status PauseSessions() override {
    std::unique_lock lock(server_.mutex_);
    pause_start_ns_ = io::GetMonotonicNs();
    server_.SetPausedLocked(true);
    return server_.WaitForIdleSessions(lock);
  }

  void StartDetaching() override {
    const std::lock_guard lock(server_.mutex_);
    detach_start_ns_ = io::GetMonotonicNs();
    server_.refuses_links_ = true;
    server_.copy_budget_bytes_ = server_.GetAccountant().GetCapBytes() / kCopyBudgetDivisor;
    for (const auto& link : server_.links_) link->StartHandover();
  }

  Progress GetProgress() override {
    const std::lock_guard lock(server_.mutex_);
    return {server_.links_.size(), server_.detached_sessions_->GetCount(),
            std::ranges::any_of(server_.links_, &Link::HasSessions)};
  }

  void CloseLinks() override {
    const std::lock_guard lock(server_.mutex_);
    for (const auto& link : server_.links_) link->RequestClose();
  }

  absl::Status FinishFile() override {
    const int64_t save_start_ns = io::GetMonotonicNs();
    absl::Status fit;
    size_t copied_count = 0;
    TUSKER_RETURN_IF_ERROR(CatchWriteError([&] {
      server_.database_.GetEngine().ReturnUnusedSequenceValues();
      const FileHeader header{
          get_units_(), server_.login_names_.Save(),
          server_.database_.GetStatementStatistics().SaveEntries(kMaxSavedStatisticsBytes),
          server_.detached_sessions_->ListCopiedSessions(), GetLastingBytes(server_.GetAccountant())};
      file_->Append(Encode(header));
      copied_count = CountSessions(header.copied_sessions);
      const size_t max_record_bytes = server_.detached_sessions_->Save(*file_);
      fit = server_.CheckSessionsFit(max_record_bytes,
                                     server_.GetAccountant().GetUsedBytes(memory::Consumer::kOperators));
      if (fit.ok()) file_->Finish(server_.options_.database_id);
    }));
    LogInfo(
        "paused the sessions in {} ms, detached them in {} ms, and wrote them in {} ms; the gateways have "
        "the "
        "state of {} of {}",
        (detach_start_ns_ - pause_start_ns_) / kMillisecond,
        (save_start_ns - detach_start_ns_) / kMillisecond,
        (io::GetMonotonicNs() - save_start_ns) / kMillisecond, copied_count,
        server_.detached_sessions_->GetCount());
    return fit;
  }

  void InvalidateFile() override {
    CatchWriteError([&] {
      buffer::InvalidateRecordFile(server_.pool_, buffer::kSavedSessionsRootPage);
    }).IgnoreError();
  }

  void ResumeSessions() override {
    const std::lock_guard lock(server_.mutex_);
    server_.refuses_links_ = false;
    server_.SetPausedLocked(false);
  }

 private:
  LinkServer& server_;
  const absl::FunctionRef<int()> get_units_;
  std::optional<buffer::RecordFileWriter> file_;
  int64_t pause_start_ns_ = 0;
  int64_t detach_start_ns_ = 0;
};

absl::Status LinkServer::HandOverSessions(absl::FunctionRef<bool(pgwire::SessionId)> is_unroutable,
                                          absl::FunctionRef<int()> get_units) {
  if (!detached_sessions_->RemoveLoadedFile()) return absl::AbortedError("the sessions cannot be saved");
  {
    const std::lock_guard lock(mutex_);
    if (is_paused_ || is_handing_over_) return absl::AbortedError("the previous move has not finished");
    for (const auto& link : links_) {
      if (const std::optional<pgwire::SessionId> id = link->FindSession(is_unroutable))
        return absl::AbortedError(
            fmt::format("the gateway of the session with pid {} has no controller", *id));
    }
    // Neither this check nor the next costs the sessions a pause that is bound to fail.
    TUSKER_RETURN_IF_ERROR(RequireNoMarkedSession(links_));
    is_handing_over_ = true;
  }
  const absl::Cleanup end_attempt = [&] {
    const std::lock_guard lock(mutex_);
    is_handing_over_ = false;
  };
  if (GetLastingBytes(GetAccountant()) >= refused_state_bytes_ - kMiB)
    TUSKER_RETURN_IF_ERROR(CheckSessionsFit(refused_record_bytes_));
  Participant participant(*this, get_units);
  return RunHandoverSteps(participant, volume_);
}

absl::Status LinkServer::CheckSessionsFit(size_t max_record_bytes, int64_t cursor_bytes) {
  memory::Accountant& accountant = GetAccountant();
  const int64_t load_bytes = memory::Accountant::kFixedReserveBytes + kLoadPoolBytes + cursor_bytes +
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

void LinkServer::LoadSessions(absl::FunctionRef<void(int units)> reserve_units) {
  buffer::RecordFileReader file(pool_, buffer::kSavedSessionsRootPage, options_.database_id);
  FileHeader header;
  if (!file.IsAtEnd()) {
    header = sql::ReadRecord<FileHeader>(file);
    reserve_units(header.units);
  }
  detached_sessions_->Load(file, header.copied_sessions);
  if (!header.copied_sessions.empty()) WaitForLastingBytes(GetAccountant(), header.lasting_bytes);
  login_names_.Load(std::move(header.logins));
  database_.GetStatementStatistics().LoadEntries(std::move(header.statement_statistics));
  if (const size_t session_count = detached_sessions_->GetCount(); session_count > 0)
    LogInfo("loaded {} sessions of the previous compute, and awaits {}",
            session_count - CountSessions(header.copied_sessions), CountSessions(header.copied_sessions));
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
