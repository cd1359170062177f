#include "sql/session/session_undo_entry.h"

#include <algorithm>

#include "sql/session/active_session.h"
#include "sql/session/database.h"
#include "sql/session/deferred_statements.h"
#include "sql/session/session_message.h"

namespace tusker::sql {
namespace {

transaction::Transaction& GetTransaction(SessionData& session) {
  return session.active->block.GetScope().transaction;
}

}  // namespace

void SettingsChange::Undo(SessionData& session, UndoCause cause) const {
  SettingsChange restored = *this;
  if (cause == UndoCause::kRollback) restored.current = KeepCustomNames(current, *session.settings);
  session.active->block.RestoreSettings(restored);
}

void SessionSettingsChange::Undo(SessionData& session, UndoCause /*cause*/) {
  // The commit that has created or dropped the temporary schema stays, and takes effect once it is durable.
  if (const std::string_view name = session.settings->temporary_schema; name != settings->temporary_schema)
    settings = settings->WithResetValue("temporary_schema", name);
  session.ReplaceSettings(std::move(settings));
}

void SequenceValuesChange::Undo(SessionData& session, UndoCause /*cause*/) const {
  session.sequence_values.assign(values.begin(), values.end());
}

void SequenceUse::Undo(SessionData& session, UndoCause /*cause*/) const {
  session.active->block.GetChanges().sequence_calls[counter_id].Undo(GetTransaction(session), counter_id,
                                                                     mark);
}

bool SessionLockChange::TryRetake(SessionData& session) const {
  return !NeedsRetaking() || GetTransaction(session).TryRetakeSessionLock(lock, release_stamp);
}

void SessionLockChange::Undo(SessionData& session, UndoCause cause) const {
  if (cause == UndoCause::kRerun) return GetTransaction(session).SetSessionLockHolds(lock, initial_count);
  session.database.GetEngine().ReduceSessionLockHolds(session.engine_state, lock, min_count);
}

void SessionLockChange::Absorb(const SessionLockChange& later) {
  if (min_count > 0) release_stamp = later.release_stamp;
  min_count = std::min(min_count, later.min_count);
  final_count = later.final_count;
}

PreparedStatementsChange::PreparedStatementsChange(const SessionData& session, std::string_view name) {
  const NamedStatement* named = session.statements.Find(name);
  statements.try_emplace(
      std::string(name.substr(0, StatementTable::kMaxNameBytes)),
      named != nullptr ? SavedStatement{named->statement, named->is_from_sql} : SavedStatement{});
}

void PreparedStatementsChange::Undo(SessionData& session, UndoCause /*cause*/) {
  PlanCache& cache = session.database.GetPlanCache();
  std::vector<std::pair<std::string_view, std::shared_ptr<PreparedStatement>>> parsed_statements;
  // Removing first keeps the table below its limit.
  for (auto& [name, saved] : statements) {
    if (const NamedStatement* named = session.statements.Find(name)) {
      if (!named->is_from_sql && !IsBegin(named->statement->syntax))
        parsed_statements.emplace_back(name, named->statement);
      // It may have had another text.
      if (saved.statement != nullptr && saved.statement->kind == PreparedStatement::Kind::kDeferred)
        saved = {};
    }
    session.statements.Remove(cache, name);
  }
  for (auto& [name, saved] : statements) {
    if (saved.statement != nullptr)
      session.statements.Add(cache, name, std::move(saved.statement), saved.is_from_sql);
  }
  for (const auto& [name, statement] : parsed_statements) {
    AddDeferredStatement(
        session, name, statement->text,
        statement->declared_types.empty() ? statement->parameter_types : statement->declared_types);
  }
}

void ChannelsChange::Undo(SessionData& session, UndoCause /*cause*/) {
  session.database.GetNotificationHub().SetChannels(session, std::move(channels));
}

void NotificationDelivery::Undo(SessionData& session, UndoCause /*cause*/) const {
  session.database.GetNotificationHub().Requeue(session, batches);
}

void NotificationDelivery::Absorb(NotificationDelivery& later) {
  std::ranges::move(later.batches, std::back_inserter(batches));
}

}  // namespace tusker::sql
