#pragma once

#include <absl/functional/function_ref.h>

#include <compare>
#include <cstdint>
#include <map>

#include "memory/accountant.h"
#include "sql/session/session_undo_entry.h"

namespace tusker::sql {

// The undo log of a session's effects outside the trees. README.md lists them. A frame is a position in it,
// and keeps at most one entry for each object, so the log grows with the objects and not with their changes.
//
// The log has two segments, because they have different owners and lifetimes. The TransactionBlock has the
// frames of savepoints, statements and nested statements. The SessionClient has that of its unsent replies,
// which may span transactions, and drops it on any thread when they leave. Both are allocated at their first
// entry.
class SessionUndo {
 public:
  enum class Segment : uint8_t { kTransaction, kReplies };
  // Every frame that has begun before the segment was allocated is at position 0.
  using Position = uint32_t;

  SessionUndo(Segment segment, memory::Accountant& accountant)
      : reservation_(accountant, memory::Consumer::kSessions), segment_(segment) {}

  Position BeginFrame() { return ++innermost_position_; }
  // Merges the frames after `position` into that one.
  void EndFramesAfter(Position position);
  // Drops the innermost frame's entries that only a rerun would undo.
  void DropRerunEntries();

  // Never parks or throws. Returns the stored entry if it is the first for its object in the innermost frame.
  UndoEntry* Append(UndoEntry&& entry);
  // The oldest entry for the object of `entry`, or null.
  const UndoEntry* FindOldestEntry(const UndoEntry& entry) const;
  template <typename Visitor>
  void VisitEntries(const Visitor& visit) const {
    for (const auto& [key, entry] : entries_) visit(entry);
  }
  // Restores the state at the start of the frame at `position`, which stays open. Returns false, and restores
  // nothing, if a rerun cannot take back a lock.
  bool Undo(Position position, UndoCause cause, SessionData& session);

  // The segment of the unsent replies.

  // Returns null if the session's client never discards output.
  static SessionUndo* GetReplySegment(const SessionData& session);
  static void AppendToReplySegment(const SessionData& session, UndoEntry&& entry);
  // Its entry for the object of `entry`, or null.
  static const UndoEntry* FindInReplySegment(const SessionData& session, const UndoEntry& entry);
  // Makes `earlier` also undo `later`, which began where `earlier` ended. Either may be null.
  static void Merge(SessionUndoPointer& earlier, SessionUndoPointer later);
  // Undoes it. The session has no open transaction.
  static void Apply(SessionData& session);
  using EntryPredicate = absl::FunctionRef<bool(const UndoEntry&)>;
  static bool HasReplyEntry(const SessionData& session, EntryPredicate matches);
  // Undoes and removes some entries. The session may have a transaction, unless they are of its settings.
  static void ApplyMatching(SessionData& session, EntryPredicate matches);

 private:
  struct Key {
    auto operator<=>(const Key&) const = default;

    Position position = 0;
    uint8_t type_index = 0;
    uint8_t object_kind = 0;
    uint64_t object_id = 0;
  };
  using EntryMap = std::map<Key, UndoEntry>;

  static Key MakeKey(Position position, const UndoEntry& entry);
  static bool IsNeeded(Segment segment, const UndoEntry& entry);
  void AbsorbEntry(EntryMap::iterator earlier, UndoEntry& later);
  void UpdateReservation();

  EntryMap entries_;  // Its nodes move between frames without an allocation.
  memory::Reservation reservation_;
  Position innermost_position_ = 0;
  const Segment segment_;
};

}  // namespace tusker::sql
