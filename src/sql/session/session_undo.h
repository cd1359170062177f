#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session/notifications/notification_hub.h"
#include "sql/session/session_data.h"

namespace tusker::sql {

// The session state that a rollback does not restore, as it was when the client last got output. If the
// output since then is discarded, the client sees only errors, so none of its effects may remain: they may
// also derive from commits that are not durable.
class SessionUndo {
 public:
  // Call these before the change.
  static void SaveSettings(const SessionData& session, const SettingsPointer& settings);
  static void SaveSequenceValues(const SessionData& session);
  static void SaveStatement(const SessionData& session, std::string_view name);
  static void SaveChannels(const SessionData& session);

  // Discarded notifications are sent again.
  static void RecordDelivery(const SessionData& session,
                             const std::vector<NotificationHub::QueuedBatch>& delivered);

  // Call these after the change of a session-level lock. A release is never undone, because another session
  // may have taken the lock.
  static void RecordLockAcquisition(SessionData& session, const transaction::AdvisoryLock& lock);
  static void RecordLockRelease(SessionData& session, const transaction::AdvisoryLock& lock);

  // Makes `earlier` also undo `later`, which began where `earlier` ended. Either may be null.
  static void Merge(SessionUndoPointer& earlier, SessionUndoPointer later);
  // Restores the saved state. The session has no open transaction.
  static void Apply(SessionData& session);

 private:
  struct SavedStatement {
    std::shared_ptr<PreparedStatement> statement;  // Null: the name was free.
    bool is_from_sql = false;
  };

  // Returns null if the session's client never discards output.
  static SessionUndo* FindOrCreate(const SessionData& session);
  void Restore(SessionData& session);

  SettingsPointer settings_;
  std::optional<std::vector<SequenceValue>> sequence_values_;
  std::map<std::string, SavedStatement> statements_;
  std::optional<std::vector<std::string>> channels_;
  std::vector<NotificationHub::QueuedBatch> delivered_;
  absl::btree_map<transaction::AdvisoryLock, uint32_t> hold_counts_;
};

}  // namespace tusker::sql
