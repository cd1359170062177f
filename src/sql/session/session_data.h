// What a session keeps while it is idle. There are tens of thousands of these, so every byte counts; what
// only a running statement or an open transaction needs is in ActiveSession.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/codec.h"
#include "common/spin_lock.h"
#include "sql/session/lost_statements.h"
#include "sql/session/session_client.h"
#include "sql/session/settings.h"
#include "sql/session/statement_table.h"
#include "transaction/session_state.h"

namespace tusker::sql {

class Database;
struct ActiveSession;
struct Portal;

enum class ActivityState : uint8_t { kIdle, kActive, kIdleInTransaction, kIdleInFailedTransaction };
enum class TerminationReason : uint8_t {
  kNone,
  kAdministrator,
  kIdleInTransactionTimeout,
  kIdleSessionTimeout,
  kNotificationBacklog
};

// All that remains of a failed transaction block without savepoints and cursors. The modes are for AND CHAIN.
struct FailedBlock {
  bool is_open : 1 = false;
  uint8_t isolation_level : 3 = 0;  // An ast::IsolationLevel.
  bool is_read_only : 1 = false;
  bool is_deferrable : 1 = false;
};

// Why the failed block lacks work that its client has no reason to think lost. Drivers ignore the errors of
// ROLLBACK TO and RELEASE, so the COMMIT of such a block is an error, and not the tag ROLLBACK.
enum class LostBlock : uint8_t {
  kNone,
  kUnreported,      // Its compute has crashed, and the client has had no error since.
  kReported,        // Likewise, after an error.
  kOutcomeUnknown,  // Likewise, and a request that got 08007 may have committed it.
  kFailedByServer,  // Its replies were discarded, or a statement failed that cannot fail in PostgreSQL.
  // Its BEGIN has failed, and was answered as a success. The next statement reports the failure.
  kBeginCanceled,
  kBeginTimedOut,
  kBeginRefused,
};

inline bool IsFailedBegin(LostBlock loss) { return loss >= LostBlock::kBeginCanceled; }

// Whether the gateway's copy of the session has the unnamed statement. A client that binds it without waiting
// for the reply to its Parse nearly always parses it again for each use, and a copy would double that
// traffic.
enum class UnnamedCopy : uint8_t { kOmitted, kParsed, kRestored, kCurrent };

// What other threads read: pg_stat_activity and the timeout service.
struct Activity {
  SpinLock lock;  // Guards this struct, and changes of SessionData::settings and SessionData::active.
  ActivityState state = ActivityState::kIdle;
  std::atomic<TerminationReason> termination_reason{TerminationReason::kNone};
  FailedBlock failed_block;   // Only while there is no ActiveSession. Not for other threads.
  uint32_t statement_id = 0;  // Of the last statement, if it is in the plan cache.
  int64_t backend_start_us = 0;
  int64_t state_change_us = 0;
  // Of the statement timeout while active, and otherwise of the idle timeout. Zero: none. RestartIdleTimeout
  // postpones it without the lock.
  std::atomic<int64_t> deadline_ns{0};
  int64_t next_check_ns = 0;  // When the timeout service will next look at this session. Zero: never.
};

// currval() of each sequence. The last entry is lastval(), and its sequence is 0 before the first nextval().
struct SequenceValue {
  Oid sequence = 0;
  bool is_unconfirmed = false;  // The gateway may not have this value. See Session::ConfirmReplies.
  int64_t value = 0;
  TUSKER_FIELDS(sequence, value)
};

struct SessionData {
  SessionData(Database& own_database, SessionClient& own_client, uint32_t process_id);
  ~SessionData();

  void ReplaceSettings(SettingsPointer new_settings);
  // From any thread, while the database keeps the session alive.
  void Terminate(TerminationReason reason);
  // Arms the timeout, unless `timeout_ns` is zero. The caller holds activity.lock.
  void SetDeadline(int64_t timeout_ns);
  // Postpones an idle timeout that is armed. The caller holds activity.lock, or keeps the session from
  // running.
  void RestartIdleTimeout();
  // These change `statements` as its own methods do, in a way that can be undone.
  void AddStatement(std::string_view name, std::shared_ptr<PreparedStatement> statement, bool is_from_sql);
  void RemoveStatement(std::string_view name);
  void RemoveAllStatements();
  // Call it for each change of state that outlasts its transaction, and whose loss the client would not
  // notice.
  void RecordLastingChange();
  void RemoveUnnamedStatement();
  // The unnamed statement is in SpilledStatements.
  bool IsUnnamedSpilled() const {
    return unnamed_statement == nullptr &&
           (unnamed_copy == UnnamedCopy::kOmitted || unnamed_copy == UnnamedCopy::kCurrent);
  }

  Database& database;
  SessionClient& client;
  transaction::SessionState engine_state;
  SettingsPointer settings;
  StatementTable statements;
  std::shared_ptr<PreparedStatement> unnamed_statement;
  std::vector<SequenceValue> sequence_values;
  ActiveSession* active = nullptr;
  Activity activity;
  uint32_t charged_bytes = 0;  // This session's part of the database's reservation for sessions.
  LostStatements lost_statements;
  bool is_listening : 1 = false;   // The NotificationHub has its channels.
  bool is_registered : 1 = false;  // In the database.
  // Since the last Session::TakeOutputRequirements.
  bool has_committed : 1 = false;
  bool has_read_data : 1 = false;
  LostBlock lost_block : 3 = LostBlock::kNone;
  // For Session::AppendStateChanges.
  bool is_copy_outdated : 1 = false;  // By a change that the undo log of the unsent replies does not show.
  UnnamedCopy unnamed_copy : 2 = UnnamedCopy::kRestored;
  // For transaction::SessionMarks. A reply is confirmed once its gateway is known to have it.
  bool has_unmarked_change : 1 = false;  // A LastingChange that neither a mark nor a confirmed reply shows.
  bool has_unconfirmed_commit : 1 = false;
  bool has_stored_mark : 1 = false;
  bool has_unconfirmed_sequence_value : 1 = false;
  bool may_save_sequence_value : 1 = false;  // A write may contain one of those.
};

}  // namespace tusker::sql
