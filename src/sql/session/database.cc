#include "sql/session/database.h"

#include <absl/strings/numbers.h>

#include "io/clock.h"
#include "io/fiber.h"
#include "sql/binder/earlier_collations.h"
#include "sql/session/active_session.h"
#include "sql/session/catalog_migration.h"
#include "sql/session/check_function.h"
#include "sql/session/monitoring/monitoring_tables.h"
#include "sql/session/notifications/pending_notifications.h"
#include "sql/session/session_tables.h"
#include "sql/session/slow_commit_table.h"
#include "sql/session/spilled_statements.h"
#include "sql/session/temporary_schema_reaper.h"
#include "sql/table/swap_file.h"
#include "transaction/outcome/session_marks.h"

namespace tusker::sql {
namespace {

// Before the buffer pool: plans are cheaper to fill again than pages are.
constexpr int kReclaimOrder = 10;
// A lock wait and a short statement's text. 20,000 of them can appear faster than the memory monitor samples.
constexpr int64_t kActiveSessionHeapBytes = 192;

}  // namespace

Database::Database(std::string name, Catalog& catalog, SpillSpace& spill_space, io::EventLoop& timer_loop)
    : name_(std::move(name)),
      start_time_us_(io::GetSystemClock().GetWallTimeUs()),
      catalog_(catalog),
      spill_space_(spill_space),
      plan_cache_(GetAccountant()),
      settings_interner_(GetAccountant()),
      statement_statistics_(GetAccountant()),
      workspace_pool_(std::make_unique<ObjectPool<Workspace>>(GetAccountant())),
      active_session_pool_(
          std::make_unique<ObjectPool<ActiveSessionSlot>>(GetAccountant(), kActiveSessionHeapBytes)),
      session_reservation_(GetAccountant(), memory::Consumer::kSessions),
      notification_hub_(std::make_unique<NotificationHub>(GetEngine(), GetAccountant(), timer_loop)),
      spilled_statements_(std::make_unique<SpilledStatements>(spill_space, GetAccountant(), timer_loop)),
      timeout_service_(*this, timer_loop),
      catalog_migration_(std::make_unique<CatalogMigration>(*this)),
      temporary_schema_reaper_(std::make_unique<TemporarySchemaReaper>(*this, timer_loop)) {
  RegisterFunctions(GetNotificationFunctions());
  RegisterSessionTables(catalog);
  RegisterSlowCommitTable(catalog);
  RegisterMonitoringTables(catalog);
  RegisterCheckFunction();
  // Binding needs the virtual tables and the functions.
  catalog.ReplaceLoadedObjects(PreserveEarlierCollations(catalog.GetSnapshot()));
  GetAccountant().AddReclaimer(&plan_cache_, kReclaimOrder);
  GetAccountant().SetSwapFileFactory([this] { return CreateSwapFile(spill_space_, GetAccountant()); });
  if (!GetEngine().IsReplica()) catalog_migration_->Start(timer_loop);
}

Database::~Database() {
  catalog_migration_->Stop();
  GetAccountant().RemoveReclaimer(&plan_cache_);
  GetAccountant().SetSwapFileFactory(nullptr);
}

bool Database::CancelStatement(uint32_t process_id) {
  if (const std::lock_guard lock(mutex_); awaited_sessions_.contains(process_id)) return true;
  return VisitSession(process_id, [this](SessionData& session) {
    const std::lock_guard lock(session.activity.lock);
    if (session.activity.state == ActivityState::kActive)
      GetEngine().Interrupt(session.engine_state, transaction::Interruption::kCancel);
    session.client.WakeForInterruption();
  });
}

bool Database::TerminateSession(uint32_t process_id) {
  return VisitSession(process_id,
                      [](SessionData& session) { session.Terminate(TerminationReason::kAdministrator); });
}

bool Database::TerminateAndMarkSession(uint32_t process_id) {
  std::optional<int64_t> detached_start_us;
  const auto terminate = [&](SessionData& session) {
    if (session.client.GetOrigin() != SessionClient::Origin::kInternal && !session.client.FindWait())
      detached_start_us = session.activity.backend_start_us;
    session.Terminate(TerminationReason::kAdministrator);
  };
  const io::InterruptionScope no_interruption;
  transaction::SessionMarks& marks = GetEngine().GetSessionMarks();
  if (!VisitSession(process_id, terminate)) {
    if (!marks.TryForbidResumption(process_id)) return false;
    RemoveAwaitedSession(process_id);
    // A session registers before it reads its marks, so one of the two finds the other.
    if (!VisitSession(process_id, terminate)) return true;
  }
  marks.TryWriteTermination(process_id, detached_start_us);
  return true;
}

std::optional<OpenTransaction> Database::FindOldestTransaction() {
  std::optional<OpenTransaction> oldest;
  std::pair<uint64_t, int64_t> oldest_rank;
  const auto horizons = catalog_.GetEngine().ListSessionHorizons();
  const std::lock_guard lock(mutex_);
  for (const auto& [process_id, session] : sessions_) {
    const std::lock_guard activity_lock(session.data->activity.lock);
    if (session.data->active == nullptr) continue;
    const int64_t start_time_us = session.data->active->transaction_start_us.load(std::memory_order_relaxed);
    const auto horizon = horizons.find(process_id);
    const auto [own_id, snapshot_id] =
        horizon != horizons.end() ? horizon->second : transaction::SessionHorizon();
    const std::pair rank(
        std::min(own_id != 0 ? own_id : UINT64_MAX, snapshot_id != 0 ? snapshot_id : UINT64_MAX),
        start_time_us);
    if (start_time_us == 0 || (oldest && rank >= oldest_rank)) continue;
    oldest = {process_id, start_time_us};
    oldest_rank = rank;
  }
  return oldest;
}

uint32_t Database::AllocateProcessId() {
  const std::lock_guard lock(mutex_);
  do {
    last_process_id_ = last_process_id_ % INT32_MAX + 1;
  } while (sessions_.contains(last_process_id_) || awaited_sessions_.contains(last_process_id_));
  return last_process_id_;
}

void Database::AddSession(SessionData& session) {
  const std::shared_ptr<const CatalogSnapshot> catalog = catalog_.GetDurableSnapshot();
  const Oid role_oid = session.settings->session_role_oid;
  const SessionClient::Origin origin = session.client.GetOrigin();
  const std::lock_guard lock(mutex_);
  RemoveAwaitedSessionLocked(session.engine_state.GetSessionId());
  const std::string_view application_name = session.settings->Find("application_name").value_or("");
  if (origin == SessionClient::Origin::kLogin &&
      connection_limits_.CheckLogin(*catalog, role_oid, application_name, name_)) {
    session.settings = session.settings->WithResetValue(
        kReserveSettingName, std::to_string(pgwire::ReserveUsers::MakeName(application_name)));
  }
  const auto [entry, is_new] =
      sessions_.emplace(session.engine_state.GetSessionId(), RegisteredSession{&session});
  if (!is_new) ThrowError(sqlstate::kTooManyConnections, "process id {} is in use", entry->first);
  if (origin != SessionClient::Origin::kInternal) {
    CountSession(entry->first, entry->second.counted_role_oid.emplace(role_oid),
                 session.settings->Find(kReserveSettingName).value_or(""));
  }
  ++session_count_;
}

void Database::CountSession(uint32_t process_id, Oid role_oid, std::string_view reserve_name) {
  connection_limits_.AddSession(role_oid);
  if (pgwire::ReserveUsers::Name name = 0; absl::SimpleAtoi(std::string(reserve_name), &name))
    connection_limits_.AddReserveUser(process_id, name);
}

void Database::RemoveSession(SessionData& session) {
  const std::lock_guard lock(mutex_);
  if (const auto role_oid = sessions_.extract(session.engine_state.GetSessionId()).mapped().counted_role_oid)
    connection_limits_.RemoveSession(session.engine_state.GetSessionId(), *role_oid);
  if (sessions_.size() < sessions_.capacity() / 8) sessions_.rehash(0);
  --session_count_;
}

bool Database::VisitSession(uint32_t process_id, absl::FunctionRef<void(SessionData&)> visit) {
  const std::lock_guard lock(mutex_);
  const auto position = sessions_.find(process_id);
  if (position == sessions_.end()) return false;
  visit(*position->second.data);
  return true;
}

std::vector<uint32_t> Database::ListProcessIds() {
  std::vector<uint32_t> process_ids;
  const std::lock_guard lock(mutex_);
  process_ids.reserve(sessions_.size() + awaited_sessions_.size());
  for (const auto& [process_id, session] : sessions_) process_ids.push_back(process_id);
  for (const auto& [process_id, session] : awaited_sessions_) process_ids.push_back(process_id);
  return process_ids;
}

void Database::ChargeSessions(int64_t change_bytes, bool can_wait) {
  // Growing can park, which is not allowed under the mutex. So a temporary reservation waits for the room.
  memory::Reservation room(GetAccountant(), memory::Consumer::kSessions);
  if (change_bytes > 0 && can_wait) room.Grow(change_bytes);
  const std::lock_guard lock(mutex_);
  if (change_bytes > 0) {
    session_reservation_.ForceGrow(change_bytes);
  } else {
    session_reservation_.Shrink(-change_bytes);
  }
}

void Database::ReleaseIdleMemory() {
  plan_cache_.DropOutdatedPlans(catalog_.GetDurableSnapshot()->GetVersion());
  plan_cache_.GetThreadCache().Clear();
  workspace_pool_->Clear();
  active_session_pool_->Clear();
}

}  // namespace tusker::sql
