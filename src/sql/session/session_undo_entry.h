// The entries of a SessionUndo: one type for each kind of session state. An entry has the state of one object
// before its first change in a frame. Each type declares:
//
// - IsUndoneBy: whether a cause restores that state.
// - Undo: restores it.
// - Absorb, unless the first entry is all that matters: includes a later entry for the same object.
// - GetObject, unless a session has only one such object.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "sql/session/notifications/notification_hub.h"
#include "sql/session/sequence_calls.h"
#include "sql/session/session_data.h"

namespace tusker::sql {

enum class UndoCause : uint8_t {
  kRerun,
  kRollback,  // To a savepoint, or of an exception block.
  // The client sees only errors, so no effect may remain: it may also derive from a commit that is not
  // durable. The transaction has been rolled back first.
  kDiscardedReply,
};

// Identifies an object among those of one entry type.
using UndoObject = std::pair<uint64_t, uint8_t>;

// The settings, the role and the modes of the open transaction.
struct SettingsChange {
  static bool IsUndoneBy(UndoCause cause) { return cause != UndoCause::kDiscardedReply; }
  void Undo(SessionData& session, UndoCause cause) const;

  SettingsPointer current;
  SettingsPointer after_commit;  // Differs from `current` by SET LOCAL.
  std::vector<std::string> routine_setting_names;
  bool is_read_only = false;
  bool is_deferrable = false;
};

// The settings that outlast a transaction.
struct SessionSettingsChange {
  static bool IsUndoneBy(UndoCause cause) { return cause == UndoCause::kDiscardedReply; }
  void Undo(SessionData& session, UndoCause cause);

  SettingsPointer settings;
};

// currval and lastval.
struct SequenceValuesChange {
  static bool IsUndoneBy(UndoCause cause) { return cause != UndoCause::kRollback; }
  void Undo(SessionData& session, UndoCause cause) const;
  void Absorb(const SequenceValuesChange& later) { dependency_lsn = later.dependency_lsn; }

  absl::InlinedVector<SequenceValue, 3> values;
  transaction::Lsn dependency_lsn = 0;  // Once it is durable, no compute issues the new values again.
};

// nextval, setval, or a read of the position.
struct SequenceUse {
  static bool IsUndoneBy(UndoCause cause) { return cause == UndoCause::kRerun; }
  void Undo(SessionData& session, UndoCause cause) const;
  void Absorb(const SequenceUse& later) {
    if (!mark.restore_point) mark.restore_point = later.mark.restore_point;
  }
  UndoObject GetObject() const { return {counter_id, 0}; }

  uint64_t counter_id;
  SequenceCalls::Mark mark;
};

// The holds on a session-level advisory lock. A discarded reply never undoes a release, because another
// session may have taken the lock.
struct SessionLockChange {
  bool IsUndoneBy(UndoCause cause) const {
    if (cause == UndoCause::kDiscardedReply) return final_count > min_count;
    return cause == UndoCause::kRerun && (final_count != initial_count || NeedsRetaking());
  }
  bool NeedsRetaking() const { return initial_count > 0 && min_count == 0; }
  // Must succeed before a rerun calls Undo.
  bool TryRetake(SessionData& session) const;
  void Undo(SessionData& session, UndoCause cause) const;
  void Absorb(const SessionLockChange& later);
  UndoObject GetObject() const { return {lock.key, (lock.is_key_pair ? 2 : 0) + (lock.is_shared ? 1 : 0)}; }

  transaction::AdvisoryLock lock;
  uint32_t initial_count = 0;
  uint32_t min_count = 0;
  uint32_t final_count = 0;
  transaction::Lsn release_stamp = 0;  // Of the first release that left no hold.
};

struct PreparedStatementsChange {
  struct SavedStatement {
    std::shared_ptr<PreparedStatement> statement;  // Null: the name was free.
    bool is_from_sql = false;
  };

  // Saves the statement that `name` has now.
  PreparedStatementsChange(const SessionData& session, std::string_view name);

  static bool IsUndoneBy(UndoCause cause) { return cause == UndoCause::kDiscardedReply; }
  void Undo(SessionData& session, UndoCause cause);
  void Absorb(PreparedStatementsChange& later) { statements.merge(later.statements); }

  std::map<std::string, SavedStatement> statements;
};

// LISTEN and UNLISTEN, at their commit.
struct ChannelsChange {
  static bool IsUndoneBy(UndoCause cause) { return cause == UndoCause::kDiscardedReply; }
  void Undo(SessionData& session, UndoCause cause);

  std::vector<std::string> channels;
};

// Discarded notifications are sent again.
struct NotificationDelivery {
  static bool IsUndoneBy(UndoCause cause) { return cause == UndoCause::kDiscardedReply; }
  void Undo(SessionData& session, UndoCause cause) const;
  void Absorb(NotificationDelivery& later);

  std::vector<NotificationHub::QueuedBatch> batches;
};

// The next three restore nothing. They say what discarding the unsent replies means for the client.
struct ReplyFact {
  static bool IsUndoneBy(UndoCause cause) { return cause == UndoCause::kDiscardedReply; }
  void Undo(SessionData& /*session*/, UndoCause /*cause*/) const {}
};

// See SessionData::RecordLastingChange.
struct LastingChange : ReplyFact {};

// A RESET or DISCARD has run outside a block. See also Session::RecordReset.
struct SessionReset : ReplyFact {};

// The replies have a ParameterStatus.
struct SettingsReport : ReplyFact {
  SettingsPointer reported_settings;  // What the client was told before.
};

// The entries of a frame are undone in this order.
using UndoEntry = std::variant<SettingsChange, SessionSettingsChange, SequenceValuesChange, SequenceUse,
                               SessionLockChange, PreparedStatementsChange, ChannelsChange,
                               NotificationDelivery, LastingChange, SessionReset, SettingsReport>;

}  // namespace tusker::sql
