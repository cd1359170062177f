// What the sessions of one database share.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/codec.h"
#include "io/event_loop.h"
#include "memory/accountant.h"
#include "sql/catalog/catalog.h"
#include "sql/session/connection_limits.h"
#include "sql/session/lost_begin_names.h"
#include "sql/session/monitoring/statement_statistics.h"
#include "sql/session/object_pool.h"
#include "sql/session/plan_cache.h"
#include "sql/session/settings.h"
#include "sql/session/timeout_service.h"

namespace tusker::sql {

class CatalogMigration;
class NotificationHub;
class SpilledStatements;
class TemporarySchemaReaper;
struct ActiveSessionSlot;
struct ActivityRow;
struct SessionData;
struct SpillSpace;
struct Workspace;

struct OpenTransaction {
  uint32_t process_id = 0;
  int64_t start_time_us = 0;
};

// Sessions with the same role and application name that have moved here, and have yet to resume.
struct AwaitedSessions {
  Oid role_oid = 0;
  SettingValues settings;                                    // Only those that identify the sessions.
  std::vector<std::pair<uint32_t, int64_t>> start_times_us;  // By process id.
  TUSKER_FIELDS(role_oid, settings, start_times_us)
};

// Thread-safe. Every argument outlives it, and it outlives its sessions.
class Database {
 public:
  // Registers the virtual tables and functions that describe sessions. Timeouts run on `timer_loop`.
  // Construct and destroy it on a fiber or outside any loop.
  Database(std::string name, Catalog& catalog, SpillSpace& spill_space, io::EventLoop& timer_loop);
  ~Database();

  const std::string& GetName() const { return name_; }
  int64_t GetStartTimeUs() const { return start_time_us_; }
  Catalog& GetCatalog() const { return catalog_; }
  transaction::Engine& GetEngine() const { return catalog_.GetEngine(); }
  memory::Accountant& GetAccountant() const { return catalog_.GetAccountant(); }
  SpillSpace& GetSpillSpace() const { return spill_space_; }
  int64_t GetSessionCount() const { return session_count_.load(std::memory_order_relaxed); }

  // Both return false if there is no such session. They never park.
  bool CancelStatement(uint32_t process_id);
  bool TerminateSession(uint32_t process_id);
  // Likewise, and records that in the session marks if it can. Soon after a restart, any other id counts as a
  // session that has yet to resume. Parks. Call SessionMarks::WaitForTerminations before reporting it.
  bool TerminateAndMarkSession(uint32_t process_id);

  // An awaited session is listed as idle, counts toward the connection limits, and can be terminated. It is
  // replaced when a session with its id is added. None of these parks.
  void AddAwaitedSessions(const AwaitedSessions& sessions);
  void RemoveAwaitedSession(uint32_t process_id);
  // What the next compute should await of these detached or awaited sessions. Omits unknown ids.
  std::vector<AwaitedSessions> GroupSessionsToAwait(std::span<const uint32_t> process_ids);
  // Also for an awaited session.
  std::optional<ActivityRow> FindActivity(uint32_t process_id);

  // The one that retains the oldest versions, or else the one that began first. Visits every session. Never
  // parks.
  std::optional<OpenTransaction> FindOldestTransaction();

  // Frees the pooled objects that active sessions would reuse.
  void ReleaseIdleMemory();

  // The rest is for sql/session.

  PlanCache& GetPlanCache() { return plan_cache_; }
  SettingsInterner& GetSettingsInterner() { return settings_interner_; }
  LostBeginNames& GetLostBeginNames() { return lost_begin_names_; }
  StatementStatistics& GetStatementStatistics() { return statement_statistics_; }
  TimeoutService& GetTimeoutService() { return timeout_service_; }
  NotificationHub& GetNotificationHub() { return *notification_hub_; }
  SpilledStatements& GetSpilledStatements() { return *spilled_statements_; }
  TemporarySchemaReaper& GetTemporarySchemaReaper() { return *temporary_schema_reaper_; }
  CatalogMigration& GetCatalogMigration() { return *catalog_migration_; }
  ObjectPool<Workspace>& GetWorkspacePool() { return *workspace_pool_; }
  ObjectPool<ActiveSessionSlot>& GetActiveSessionPool() { return *active_session_pool_; }

  uint32_t AllocateProcessId();
  // Throws 53300 past a connection limit, unless the session is internal or has moved from another compute.
  void AddSession(SessionData& session);
  void RemoveSession(SessionData& session);
  // The visitor runs under a lock that keeps the session alive. It must not park.
  bool VisitSession(uint32_t process_id, absl::FunctionRef<void(SessionData&)> visit);
  // Includes awaited sessions, which VisitSession does not find.
  std::vector<uint32_t> ListProcessIds();
  // Adds to the memory of idle sessions, or subtracts. With `can_wait`, growth may park or throw.
  void ChargeSessions(int64_t change_bytes, bool can_wait);

 private:
  struct RegisteredSession {
    SessionData* data;
    std::optional<Oid> counted_role_oid;  // No value for an internal session.
  };

  struct AwaitedSession {
    std::shared_ptr<const SettingValues> settings;
    int64_t start_time_us = 0;
    Oid role_oid = 0;
  };

  // Both require mutex_.
  void CountSession(uint32_t process_id, Oid role_oid, std::string_view reserve_name);
  void RemoveAwaitedSessionLocked(uint32_t process_id);

  const std::string name_;
  const int64_t start_time_us_;
  Catalog& catalog_;
  SpillSpace& spill_space_;
  PlanCache plan_cache_;
  SettingsInterner settings_interner_;
  LostBeginNames lost_begin_names_{GetAccountant()};
  StatementStatistics statement_statistics_;
  const std::unique_ptr<ObjectPool<Workspace>> workspace_pool_;
  const std::unique_ptr<ObjectPool<ActiveSessionSlot>> active_session_pool_;
  std::atomic<int64_t> session_count_{0};

  std::mutex mutex_;
  uint32_t last_process_id_ = 0;                                    // Guarded by mutex_.
  absl::flat_hash_map<uint32_t, RegisteredSession> sessions_;       // Guarded by mutex_.
  absl::flat_hash_map<uint32_t, AwaitedSession> awaited_sessions_;  // Guarded by mutex_.
  ConnectionLimits connection_limits_;                              // Guarded by mutex_.
  memory::Reservation session_reservation_;                         // Guarded by mutex_.

  // Last, so that their fibers and timers stop first.
  const std::unique_ptr<NotificationHub> notification_hub_;
  const std::unique_ptr<SpilledStatements> spilled_statements_;
  TimeoutService timeout_service_;
  // Stopped by the destructor, but destroyed after the reaper, whose statements call it.
  const std::unique_ptr<CatalogMigration> catalog_migration_;
  const std::unique_ptr<TemporarySchemaReaper> temporary_schema_reaper_;
};

}  // namespace tusker::sql
