#include "sql/session/session_undo.h"

#include <algorithm>

#include "io/fiber.h"
#include "sql/session/database.h"

namespace tusker::sql {
namespace {

bool IsUndoneBy(const UndoEntry& entry, UndoCause cause) {
  return std::visit([cause](const auto& change) { return change.IsUndoneBy(cause); }, entry);
}

}  // namespace

void SessionUndoDeleter::operator()(SessionUndo* undo) const { delete undo; }

SessionUndo::Key SessionUndo::MakeKey(Position position, const UndoEntry& entry) {
  UndoObject object;
  std::visit(
      [&](const auto& change) {
        if constexpr (requires { change.GetObject(); }) object = change.GetObject();
      },
      entry);
  return {position, static_cast<uint8_t>(entry.index()), object.second, object.first};
}

bool SessionUndo::IsNeeded(Segment segment, const UndoEntry& entry) {
  if (segment == Segment::kReplies) return IsUndoneBy(entry, UndoCause::kDiscardedReply);
  return IsUndoneBy(entry, UndoCause::kRerun) || IsUndoneBy(entry, UndoCause::kRollback);
}

// The charge is forced, because the effect has occurred. Each entry stands for a lock or a sequence, whose
// own memory was waited for.
void SessionUndo::UpdateReservation() {
  constexpr size_t kEntriesPerStep = 32;
  constexpr size_t kNodeBytes = sizeof(EntryMap::value_type) + 4 * sizeof(void*);
  const int64_t missing_bytes =
      static_cast<int64_t>(entries_.size() / kEntriesPerStep * kEntriesPerStep * kNodeBytes) -
      reservation_.GetBytes();
  if (missing_bytes > 0) reservation_.ForceGrow(missing_bytes);
  if (missing_bytes < 0) reservation_.Shrink(-missing_bytes);
}

void SessionUndo::AbsorbEntry(EntryMap::iterator earlier, UndoEntry& later) {
  std::visit(
      [&]<typename Change>(Change& change) {
        if constexpr (requires { change.Absorb(change); }) change.Absorb(*std::get_if<Change>(&later));
      },
      earlier->second);
  if (!IsNeeded(segment_, earlier->second)) entries_.erase(earlier);
}

UndoEntry* SessionUndo::Append(UndoEntry&& entry) {
  const Key key = MakeKey(innermost_position_, entry);
  const auto next = entries_.lower_bound(key);
  UndoEntry* stored = nullptr;
  if (next != entries_.end() && next->first == key) {
    AbsorbEntry(next, entry);
  } else if (IsNeeded(segment_, entry)) {
    const io::InterruptionScope no_interruption;
    stored = &entries_.emplace_hint(next, key, std::move(entry))->second;
  }
  UpdateReservation();
  return stored;
}

const UndoEntry* SessionUndo::FindOldestEntry(const UndoEntry& entry) const {
  for (auto frame = entries_.begin(); frame != entries_.end();
       frame = entries_.lower_bound({frame->first.position + 1})) {
    const auto found = entries_.find(MakeKey(frame->first.position, entry));
    if (found != entries_.end()) return &found->second;
  }
  return nullptr;
}

void SessionUndo::EndFramesAfter(Position position) {
  if (innermost_position_ <= position) return;
  innermost_position_ = position;
  for (auto next = entries_.lower_bound({position + 1}); next != entries_.end();) {
    EntryMap::node_type node = entries_.extract(next++);
    node.key().position = position;
    auto result = entries_.insert(std::move(node));
    if (!result.inserted) AbsorbEntry(result.position, result.node.mapped());
  }
  UpdateReservation();
}

void SessionUndo::DropRerunEntries() {
  for (auto entry = entries_.lower_bound({innermost_position_}); entry != entries_.end();)
    entry = IsUndoneBy(entry->second, UndoCause::kRollback) ? std::next(entry) : entries_.erase(entry);
  UpdateReservation();
}

bool SessionUndo::Undo(Position position, UndoCause cause, SessionData& session) {
  EndFramesAfter(position);
  const auto first = entries_.lower_bound({position});
  for (auto entry = first; entry != entries_.end() && cause == UndoCause::kRerun; ++entry) {
    const auto* lock_change = std::get_if<SessionLockChange>(&entry->second);
    if (lock_change != nullptr && !lock_change->TryRetake(session)) return false;
  }
  for (auto entry = first; entry != entries_.end(); ++entry) {
    if (IsUndoneBy(entry->second, cause))
      std::visit([&](auto& change) { change.Undo(session, cause); }, entry->second);
  }
  // A rollback restores less than a rerun of the statement around it will.
  if (cause != UndoCause::kRollback) entries_.erase(first, entries_.end());
  UpdateReservation();
  return true;
}

SessionUndo* SessionUndo::GetReplySegment(const SessionData& session) {
  SessionUndoPointer* slot = session.client.GetUndoSlot();
  if (slot == nullptr) return nullptr;
  if (*slot == nullptr) {
    const io::InterruptionScope no_interruption;
    slot->reset(new SessionUndo(Segment::kReplies, session.database.GetAccountant()));
  }
  return slot->get();
}

void SessionUndo::AppendToReplySegment(const SessionData& session, UndoEntry&& entry) {
  if (SessionUndo* undo = GetReplySegment(session)) undo->Append(std::move(entry));
}

const UndoEntry* SessionUndo::FindInReplySegment(const SessionData& session, const UndoEntry& entry) {
  const SessionUndoPointer* slot = session.client.GetUndoSlot();
  return slot != nullptr && *slot != nullptr ? (*slot)->FindOldestEntry(entry) : nullptr;
}

void SessionUndo::Merge(SessionUndoPointer& earlier, SessionUndoPointer later) {
  if (earlier == nullptr) earlier.swap(later);
  if (later == nullptr) return;
  for (auto& [key, entry] : later->entries_) earlier->Append(std::move(entry));
}

void SessionUndo::Apply(SessionData& session) {
  SessionUndoPointer* slot = session.client.GetUndoSlot();
  if (slot != nullptr && *slot != nullptr)
    std::exchange(*slot, nullptr)->Undo(/*position=*/0, UndoCause::kDiscardedReply, session);
}

bool SessionUndo::HasReplyEntry(const SessionData& session, EntryPredicate matches) {
  const SessionUndoPointer* slot = session.client.GetUndoSlot();
  return slot != nullptr && *slot != nullptr &&
         std::ranges::any_of((*slot)->entries_, matches, &EntryMap::value_type::second);
}

void SessionUndo::ApplyMatching(SessionData& session, EntryPredicate matches) {
  const io::InterruptionScope no_interruption;
  SessionUndo& undo = *GetReplySegment(session);
  for (auto& [key, entry] : undo.entries_) {
    if (matches(entry))
      std::visit([&](auto& change) { change.Undo(session, UndoCause::kDiscardedReply); }, entry);
  }
  std::erase_if(undo.entries_, [&](const auto& pair) { return matches(pair.second); });
  undo.UpdateReservation();
}

}  // namespace tusker::sql
