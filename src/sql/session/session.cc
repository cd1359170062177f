#include "sql/session/session.h"

#include <mutex>

#include "io/clock.h"
#include "memory/account.h"
#include "sql/session/database.h"
#include "sql/session/session_message.h"
#include "sql/session/session_roles.h"
#include "sql/session/session_undo.h"
#include "sql/session/setting_definition.h"
#include "sql/session/spilled_statements.h"
#include "sql/session/startup_options.h"
#include "sql/session/temporary_schema_reaper.h"
#include "transaction/engine.h"
#include "transaction/outcome/session_marks.h"

namespace tusker::sql {
namespace {

using BlockState = TransactionBlock::State;

// The Session inside its protocol object, and its slots in the database's and the link's hash tables.
constexpr size_t kFixedSessionBytes = 256 + 2 * 28;

ast::Choice MakeChoice(bool is_chosen) { return is_chosen ? ast::Choice::kYes : ast::Choice::kNo; }

void ReopenFailedBlock(TransactionBlock& block, FailedBlock failed_block) {
  ast::TransactionStatement begin;
  begin.modes.isolation = static_cast<ast::IsolationLevel>(failed_block.isolation_level);
  begin.modes.read_only = MakeChoice(failed_block.is_read_only);
  begin.modes.deferrable = MakeChoice(failed_block.is_deferrable);
  block.Execute(begin);
  block.Fail();
}

// Most clients never bind their unnamed statement again, and never close it. Idle sessions must not fill the
// memory with those.
bool ShouldSpillUnnamedStatement(const SessionData& session) {
  constexpr size_t kMaxKeptTextBytes = 1024;
  if (session.unnamed_statement == nullptr ||
      (session.unnamed_copy != UnnamedCopy::kOmitted && session.unnamed_copy != UnnamedCopy::kCurrent) ||
      session.unnamed_statement->text.size() <= kMaxKeptTextBytes)
    return false;
  // The compute reads these texts to choose a request's lane, and to fail it.
  using enum ast::StatementKind;
  const ast::Statement* syntax = session.unnamed_statement->syntax;
  if (syntax != nullptr && (syntax->kind == kTransaction || syntax->kind == kSet ||
                            syntax->kind == kSetTransaction || syntax->kind == kDiscard))
    return false;
  const memory::Accountant& accountant = session.database.GetAccountant();
  return accountant.GetUsedBytes(memory::Consumer::kPlans) > accountant.GetReachableCapBytes() / 4;
}

void SpillUnnamedStatementIfDue(SessionData& session) {
  if (!ShouldSpillUnnamedStatement(session)) return;
  session.database.GetSpilledStatements().Add(session, std::exchange(session.unnamed_statement, nullptr));
  session.lost_statements.RemoveUnnamed();
}

}  // namespace

Session::~Session() { Close(); }

void Session::Open(std::string_view user_name,
                   const std::vector<std::pair<std::string, std::string>>& parameters,
                   std::string_view owner_name) {
  Database& database = data_.database;
  UpdateCharge();
  SettingsPointer settings = database.GetSettingsInterner().Intern(
      MakeInitialSettings(user_name, owner_name, *database.GetCatalog().GetDurableSnapshot(), parameters),
      {});
  data_.settings = std::move(settings);
  database.AddSession(data_);
  data_.is_registered = true;
  data_.has_stored_mark = database.GetEngine().GetSessionMarks().Adopt(GetProcessId());
  MarkCopyOutdated();
  ReportSettings(nullptr);
}

void Session::Restore(const SessionImage& image, const SettingsPointer& similar_settings) {
  const memory::InheritedStateScope inherited_state;
  UpdateCharge();
  const bool has_same_settings = similar_settings != nullptr &&
                                 similar_settings->GetValues() == image.settings &&
                                 similar_settings->GetResetValues() == image.reset_settings;
  data_.settings = has_same_settings
                       ? similar_settings
                       : data_.database.GetSettingsInterner().Intern(
                             IdentifyRoles(*data_.database.GetCatalog().GetSnapshot(), image.reset_settings),
                             image.settings);
  data_.activity.backend_start_us = image.backend_start_us;
  data_.database.AddSession(data_);
  data_.is_registered = true;
  RestoreSessionImage(Activate(), image);
  Sync();
  BecomeReady();
  const std::string temporary_schema(data_.settings->temporary_schema);
  if (!temporary_schema.empty() && !data_.database.GetTemporarySchemaReaper().Adopt(temporary_schema))
    ThrowError(sqlstate::kCrashShutdown,
               "the session's temporary tables were dropped before it reached the new compute");
  data_.database.GetNotificationHub().SetChannels(data_, image.channels);
  data_.database.GetNotificationHub().AddUndelivered(data_, image.undelivered_notifications);
}

void Session::FinishResumption() {
  if (data_.unnamed_statement == nullptr || data_.unnamed_copy != UnnamedCopy::kRestored) return;
  data_.unnamed_copy = UnnamedCopy::kCurrent;
  SpillUnnamedStatementIfDue(data_);
}

bool Session::DeliverNotifications() {
  if (!data_.is_listening || data_.activity.failed_block.is_open ||
      (data_.active != nullptr && data_.active->block.GetState() != BlockState::kNone)) {
    return false;
  }
  const auto delivered = data_.database.GetNotificationHub().Deliver(data_);
  if (!delivered.empty()) SessionUndo::AppendToReplySegment(data_, NotificationDelivery{delivered});
  return !delivered.empty();
}

void Session::Close(bool is_moving) {
  if (!data_.is_registered) return;
  data_.is_registered = false;
  data_.database.RemoveSession(data_);
  if (ActiveSession* session = data_.active) {
    session->CloseFailedPortals();
    session->block.Rollback();
    Deactivate();
  }
  data_.RemoveUnnamedStatement();
  data_.database.GetEngine().ReleaseSessionLocks(data_.engine_state);
  data_.database.GetNotificationHub().SetChannels(data_, {});
  if (!is_moving && !data_.settings->temporary_schema.empty())
    data_.database.GetTemporarySchemaReaper().ScheduleDrop(std::string(data_.settings->temporary_schema));
}

ActiveSession& Session::Activate() {
  ActiveSession* session = data_.active;
  if (data_.activity.state == ActivityState::kActive && session != nullptr) return *session;
  const int64_t now_us = io::GetSystemClock().GetWallTimeUs();
  std::unique_lock lock(data_.activity.lock);
  data_.activity.state = ActivityState::kActive;
  data_.activity.state_change_us = now_us;
  data_.activity.deadline_ns = 0;
  data_.engine_state.ClearInterruption();
  if (session == nullptr) {
    lock.unlock();
    const MessageInterruption interruption(data_);
    auto* slot = data_.database.GetActiveSessionPool().Acquire(data_.engine_state.HasSessionLocks());
    session = &slot->session.emplace(data_);
    session->slot = slot;
    if (const FailedBlock failed_block = std::exchange(data_.activity.failed_block, {}); failed_block.is_open)
      ReopenFailedBlock(session->block, failed_block);
    lock.lock();
    data_.active = session;
  }
  session->statement_start_us = now_us;
  session->is_statement_time_used = false;
  return *session;
}

bool Session::IsInBlock() const {
  return data_.active != nullptr ? data_.active->block.IsExplicit() : data_.activity.failed_block.is_open;
}

void Session::OpenFailedBlock(const ast::TransactionModes& modes) {
  if (IsInBlock()) return;
  const Settings& settings = *data_.settings;
  const auto choose = [](ast::Choice choice, bool is_default) {
    return choice == ast::Choice::kUnspecified ? is_default : choice == ast::Choice::kYes;
  };
  const bool has_level = modes.isolation != ast::IsolationLevel::kUnspecified;
  const FailedBlock block{
      .is_open = true,
      .isolation_level = static_cast<uint8_t>(has_level ? modes.isolation : settings.default_isolation),
      .is_read_only = choose(modes.read_only, settings.is_default_read_only),
      .is_deferrable = choose(modes.deferrable, settings.is_default_deferrable)};
  if (data_.active != nullptr) return ReopenFailedBlock(data_.active->block, block);
  data_.activity.failed_block = block;
}

void Session::Deactivate() {
  ActiveSession* session = data_.active;
  {
    const std::lock_guard lock(data_.activity.lock);
    data_.active = nullptr;
  }
  auto* slot = static_cast<ObjectPool<ActiveSessionSlot>::Entry*>(session->slot);
  slot->session.reset();
  data_.database.GetActiveSessionPool().Release(slot);
}

char Session::BecomeReady() {
  ActivityState state = ActivityState::kIdle;
  if (ActiveSession* session = data_.active) {
    session->block.MarkCommitsReported();
    session->block.ResetExecuteCount();
    if (session->script) {
      session->unnamed_portal.reset();
      session->script.reset();
    } else if (auto& portal = session->unnamed_portal;
               portal && portal->state == Portal::State::kDone && portal->syntax == nullptr) {
      portal->ReleaseParameters(data_.database.GetAccountant());
    }
    if (SettingsPointer reported = std::move(session->reported_settings);
        reported != nullptr && ReportSettings(reported.get())) {
      SessionUndo::AppendToReplySegment(data_, SettingsReport{.reported_settings = std::move(reported)});
    }
    session->RemoveClosedPortals();
    if (session->block.IsExplicit()) {
      const bool is_failed = session->block.GetState() == BlockState::kFailed;
      state = is_failed ? ActivityState::kIdleInFailedTransaction : ActivityState::kIdleInTransaction;
      // However many transactions fail while memory is short, they keep none.
      if (is_failed && session->block.FindScope() == nullptr && session->named_portals.empty() &&
          session->FindPortal("") == nullptr) {
        data_.activity.failed_block = {
            .is_open = true,
            .isolation_level = static_cast<uint8_t>(session->block.GetIsolationLevel()),
            .is_read_only = session->block.IsReadOnly(),
            .is_deferrable = session->block.IsDeferrable()};
        Deactivate();
      }
    } else if (session->named_portals.empty()) {
      Deactivate();
    }
  }
  if (data_.activity.failed_block.is_open) state = ActivityState::kIdleInFailedTransaction;
  DeliverNotifications();
  if (state == ActivityState::kIdle) SpillUnnamedStatementIfDue(data_);
  if (data_.unnamed_statement != nullptr &&
      data_.unnamed_statement->text.size() > PlanCache::kMaxSharedTextBytes) {
    data_.unnamed_statement->DropPlans();  // The plan cache cannot reclaim them.
  }
  UpdateCharge();
  memory::AccountScope::EndStatement();  // For messages that ran no statement.
  const int64_t now_us = io::GetSystemClock().GetWallTimeUs();
  const std::lock_guard lock(data_.activity.lock);
  data_.activity.state = state;
  data_.activity.state_change_us = now_us;
  data_.SetDeadline(state == ActivityState::kIdle ? data_.settings->idle_session_timeout_ns
                                                  : data_.settings->idle_in_transaction_timeout_ns);
  if (state == ActivityState::kIdle) return 'I';
  return state == ActivityState::kIdleInTransaction || IsFailedBegin(data_.lost_block) ? 'T' : 'E';
}

OutputRequirements Session::TakeOutputRequirements() {
  const TransactionScope* scope = data_.active != nullptr ? data_.active->block.FindScope() : nullptr;
  const OutputRequirements requirements{
      scope != nullptr ? scope->transaction.GetOutputLsn() : data_.engine_state.GetDependencyLsn(),
      data_.has_read_data, data_.has_committed};
  data_.has_read_data = false;
  data_.has_committed = data_.active != nullptr && data_.active->block.HasUnreportedCommit();
  return requirements;
}

bool Session::IsLockHolder() const {
  return data_.active != nullptr ? data_.active->IsLockHolder() || data_.active->block.HasParseLocks()
                                 : data_.engine_state.HasSessionLocks();
}

bool Session::ReportSettings(const Settings* reported) {
  if (reported == data_.settings.get()) return false;
  bool has_difference = false;
  for (const SettingDefinition& definition : GetSettingDefinitions()) {
    if (!definition.is_reported) continue;
    const std::string_view value = *data_.settings->Find(definition.name);
    if (reported == nullptr || reported->Find(definition.name) != value) {
      data_.client.SendParameterStatus(definition.name, value);
      has_difference = true;
    }
  }
  return has_difference;
}

void Session::UpdateCharge() {
  const auto size_bytes = static_cast<uint32_t>(kFixedSessionBytes + data_.statements.GetAllocatedBytes() +
                                                data_.sequence_values.capacity() * sizeof(SequenceValue));
  if (size_bytes == data_.charged_bytes) return;
  // Only a new session waits for memory: BecomeReady cannot fail.
  data_.database.ChargeSessions(int64_t{size_bytes} - data_.charged_bytes,
                                /*can_wait=*/data_.charged_bytes == 0);
  data_.charged_bytes = size_bytes;
}

}  // namespace tusker::sql
