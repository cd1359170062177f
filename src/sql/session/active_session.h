// What a session has only while it runs a statement, is in a transaction, or holds a cursor. Internal to
// sql/session.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/session/portal.h"
#include "sql/session/session_context.h"
#include "sql/session/session_data.h"
#include "sql/session/transaction_block.h"

namespace tusker::sql {

// A query string of the simple protocol.
struct Script {
  memory::Arena& GetArena(memory::Accountant& accountant) {
    if (arena == nullptr) arena = std::make_unique<memory::Arena>(accountant, memory::Consumer::kParser);
    return *arena;
  }

  std::unique_ptr<memory::Arena> arena;  // Null for a short statement that the plan cache has.
  std::string short_text;                // Longer text is in the arena.
  std::string_view text;
  std::span<ast::Statement*> statements;  // Empty if the plan cache made parsing unnecessary.
  size_t next_index = 0;
};

class RoutineCall;
struct ActiveSessionSlot;

struct ActiveSession {
  static constexpr size_t kMaxPortalCount = 1000;

  explicit ActiveSession(SessionData& session_data) : data(session_data), context(*this), block(*this) {}

  bool IsLockHolder() const { return block.HasRunStatement() || data.engine_state.HasSessionLocks(); }
  // False after BEGIN, in a query string of several statements, and in a routine.
  bool AllowsTransactionControl() const {
    return !block.IsExplicit() && routine_call == nullptr && !(script && script->statements.size() > 1);
  }
  // Also true after the first statement of a pipeline.
  bool IsInTransactionBlock() const { return !AllowsTransactionControl() || block.HasRunStatement(); }
  // False also behind a statement of a pipeline that has not used the database, such as SET.
  bool IsOnlyStatement() const {
    return !IsInTransactionBlock() && block.GetExecuteCount() <= (script ? 0 : 1);
  }

  void SendNotice(const Error& notice);
  void SendWarning(SqlState state, std::string message);
  void ReplaceSettings(SettingsPointer settings);

  // Replaces the unnamed portal. Throws 42P03 if another name is taken.
  Portal& CreatePortal(std::string_view name);
  Portal* FindPortal(std::string_view name);
  // Before a commit: closes the portals that use the transaction.
  void EndPortalExecutions();
  // Closes the portals that this transaction has created from savepoint `first_serial` on. Holdable ones
  // survive a commit.
  void EndPortals(int64_t first_serial, bool is_committed);
  // After an error: closes the portals whose execution it has interrupted.
  void CloseFailedPortals();
  // Frees closed portals. Call it when none of them can be running.
  void RemoveClosedPortals();

  SessionData& data;
  ActiveSessionSlot* slot = nullptr;
  SessionContext context;
  TransactionBlock block;
  std::optional<Script> script;
  std::optional<Portal> unnamed_portal;
  std::vector<std::unique_ptr<Portal>> named_portals;

  // The statement that has started and not ended.
  Portal* running_portal = nullptr;
  RoutineCall* routine_call = nullptr;  // The innermost one that it is running.
  uint64_t sent_row_count : 63 = 0;
  bool may_have_set_password : 1 = false;  // Through a routine, so the slow log must not show its text.
  uint32_t last_statement_id = 0;
  uint32_t row_limit : 31 = 0;              // Of its Execute message. Zero: none.
  bool is_statement_time_used : 1 = false;  // The next statement needs a new statement_start_us.

  SettingsPointer reported_settings;  // What the client was last told. Null if nothing has changed since.

  // For pg_stat_activity. The last two change under the lock of data.activity.
  std::atomic<int64_t> transaction_start_us{0};
  int64_t statement_start_us = 0;
  std::string_view statement_text;  // While a statement runs.
};

// 20,000 sessions that wait for a lock keep this much each, and must fit at 2 units.
static_assert(sizeof(ActiveSession) <= 1448);

// Throws 25P02 in a failed transaction block, unless `statement`, which may be null, ends the failure.
void RequireUsableTransaction(const ActiveSession& session, const ast::Statement* statement);

// The unit of the pool of active sessions.
struct ActiveSessionSlot {
  explicit ActiveSessionSlot(memory::Accountant& /*accountant*/) {}

  std::optional<ActiveSession> session;
};

}  // namespace tusker::sql
