#include "sql/session/session_undo.h"

#include <algorithm>

#include "sql/session/database.h"
#include "transaction/engine.h"

namespace tusker::sql {

using transaction::AdvisoryLock;

void SessionUndoDeleter::operator()(SessionUndo* undo) const { delete undo; }

SessionUndo* SessionUndo::FindOrCreate(const SessionData& session) {
  SessionUndoPointer* slot = session.client.GetUndoSlot();
  if (slot == nullptr) return nullptr;
  if (*slot == nullptr) slot->reset(new SessionUndo);
  return slot->get();
}

void SessionUndo::SaveSettings(const SessionData& session, const SettingsPointer& settings) {
  SessionUndo* undo = FindOrCreate(session);
  if (undo != nullptr && undo->settings_ == nullptr) undo->settings_ = settings;
}

void SessionUndo::SaveSequenceValues(const SessionData& session) {
  SessionUndo* undo = FindOrCreate(session);
  if (undo != nullptr && !undo->sequence_values_) undo->sequence_values_ = session.sequence_values;
}

void SessionUndo::SaveStatement(const SessionData& session, std::string_view name) {
  SessionUndo* undo = FindOrCreate(session);
  if (undo == nullptr) return;
  const NamedStatement* named = session.statements.Find(name);
  undo->statements_.try_emplace(
      std::string(name.substr(0, StatementTable::kMaxNameBytes)),
      named != nullptr ? SavedStatement{named->statement, named->is_from_sql} : SavedStatement{});
}

void SessionUndo::SaveChannels(const SessionData& session) {
  SessionUndo* undo = FindOrCreate(session);
  if (undo != nullptr && !undo->channels_)
    undo->channels_ = session.database.GetNotificationHub().GetChannels(session);
}

void SessionUndo::RecordDelivery(const SessionData& session,
                                 const std::vector<NotificationHub::QueuedBatch>& delivered) {
  if (SessionUndo* undo = FindOrCreate(session))
    std::ranges::copy(delivered, std::back_inserter(undo->delivered_));
}

void SessionUndo::RecordLockAcquisition(SessionData& session, const AdvisoryLock& lock) {
  SessionUndo* undo = FindOrCreate(session);
  if (undo == nullptr) return;
  // Counts, unlike a list of acquisitions, stay right when a statement is rerun.
  const uint32_t previous_count =
      session.database.GetEngine().CountSessionLockHolds(session.engine_state, lock) - 1;
  uint32_t& saved_count = undo->hold_counts_.try_emplace(lock, previous_count).first->second;
  saved_count = std::min(saved_count, previous_count);
}

void SessionUndo::RecordLockRelease(SessionData& session, const AdvisoryLock& lock) {
  SessionUndo* undo = FindOrCreate(session);
  if (undo == nullptr) return;
  const auto saved = undo->hold_counts_.find(lock);
  if (saved != undo->hold_counts_.end() &&
      session.database.GetEngine().CountSessionLockHolds(session.engine_state, lock) <= saved->second) {
    undo->hold_counts_.erase(saved);
  }
}

void SessionUndo::Merge(SessionUndoPointer& earlier, SessionUndoPointer later) {
  if (earlier == nullptr) earlier.swap(later);
  if (later == nullptr) return;
  if (earlier->settings_ == nullptr) earlier->settings_ = std::move(later->settings_);
  if (!earlier->sequence_values_) earlier->sequence_values_ = std::move(later->sequence_values_);
  if (!earlier->channels_) earlier->channels_ = std::move(later->channels_);
  earlier->statements_.merge(later->statements_);
  std::ranges::move(later->delivered_, std::back_inserter(earlier->delivered_));
  for (const auto& [lock, count] : later->hold_counts_) {
    uint32_t& saved_count = earlier->hold_counts_.try_emplace(lock, count).first->second;
    saved_count = std::min(saved_count, count);
  }
}

void SessionUndo::Apply(SessionData& session) {
  SessionUndoPointer* slot = session.client.GetUndoSlot();
  if (slot != nullptr && *slot != nullptr) std::exchange(*slot, nullptr)->Restore(session);
}

void SessionUndo::Restore(SessionData& session) {
  if (settings_ != nullptr) {
    // The commit that has created or dropped the temporary schema stays, and takes effect once it is durable.
    if (const std::string_view name = session.settings->temporary_schema; name != settings_->temporary_schema)
      settings_ = settings_->WithResetValue("temporary_schema", name);
    session.ReplaceSettings(std::move(settings_));
  }
  if (sequence_values_) session.sequence_values = std::move(*sequence_values_);
  if (channels_) session.database.GetNotificationHub().SetChannels(session, std::move(*channels_));
  session.database.GetNotificationHub().Requeue(session, delivered_);
  PlanCache& cache = session.database.GetPlanCache();
  // Removing first keeps the table below its limit.
  for (const auto& [name, saved] : statements_) session.statements.Remove(cache, name);
  for (auto& [name, saved] : statements_) {
    if (saved.statement != nullptr)
      session.statements.Add(cache, name, std::move(saved.statement), saved.is_from_sql);
  }
  session.database.GetEngine().ReduceSessionLocks(session.engine_state, [&](const AdvisoryLock& lock) {
    const auto saved = hold_counts_.find(lock);
    return saved != hold_counts_.end() ? saved->second : UINT32_MAX;
  });
}

}  // namespace tusker::sql
