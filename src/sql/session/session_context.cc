#include "sql/session/session_context.h"

#include <algorithm>
#include <deque>

#include "common/units.h"
#include "io/clock.h"
#include "io/fiber.h"
#include "io/wait_event.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/session/active_session.h"
#include "sql/session/database.h"
#include "sql/session/replica_eligibility.h"
#include "sql/session/routines/routine_call.h"
#include "sql/session/sandbox.h"
#include "sql/session/session_roles.h"
#include "sql/session/session_undo.h"
#include "sql/session/setting_definition.h"
#include "sql/table/domain_check.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

void RequireWritableSequence(ActiveSession& session, Oid sequence_oid, std::string_view command) {
  if (!session.block.IsReadOnly()) return;
  const CatalogSnapshot& catalog = *session.block.GetScope().catalog.GetSnapshot();
  const Table* sequence = catalog.FindTable(sequence_oid);
  if (sequence == nullptr || !IsTemporarySchema(catalog, sequence->schema_oid))
    session.block.RequireWritable(command);
}

void RecordLockChange(ActiveSession& session, const SessionLockChange& change) {
  const io::InterruptionScope no_interruption;
  session.block.GetUndo().Append(change);
  SessionUndo::AppendToReplySegment(session.data, change);
}

// Returns false if the session has fewer than `hold_count` holds.
bool ReleaseSessionLock(ActiveSession& session, const transaction::AdvisoryLock& lock, uint32_t hold_count) {
  transaction::Transaction& transaction = session.block.GetScope().transaction;
  const std::optional<transaction::Lsn> stamp = transaction.UnlockAdvisory(lock, hold_count);
  if (!stamp) return false;
  const uint32_t count = transaction.GetEngine().CountSessionLockHolds(session.data.engine_state, lock);
  const SessionLockChange change{.lock = lock,
                                 .initial_count = count + hold_count,
                                 .min_count = count,
                                 .final_count = count,
                                 .release_stamp = *stamp};
  RecordLockChange(session, change);
  const UndoEntry* first_entry = count == 0 ? session.block.GetUndo().FindOldestEntry(change) : nullptr;
  if (first_entry != nullptr && std::get<SessionLockChange>(*first_entry).initial_count > 0) {
    // An earlier statement has taken the lock, so a rerun has to take it back.
    transaction.ForbidRerun(transaction::RerunBarrier::kVisibleEffect);
    transaction.RetainLockStamps();
  }
  return true;
}

// A query without a modification, a volatile routine or set_config gives the value of nextval only to its
// client.
void RecordSequenceUse(ActiveSession& session) {
  if (session.data.may_save_sequence_value) return;
  const Portal* portal = session.running_portal;
  const BoundStatement* statement =
      portal != nullptr && portal->plan != nullptr && portal->returns_rows && session.routine_call == nullptr
          ? &portal->plan->plan.GetStatement()
          : nullptr;
  session.data.may_save_sequence_value =
      statement == nullptr || statement->has_modification || CallsVolatileRoutine(*statement->query) ||
      CallsMatchingFunction(*statement->query,
                            [](const Function& function) { return function.name == "set_config"; });
}

// A replica uses the writer's clock instead of `start_us`.
int64_t MakeStartTimestamp(const ActiveSession& session, int64_t start_us) {
  return UnixUsToTimestamp(
      session.data.database.GetEngine().FindSnapshotTimeUs(session.data.engine_state).value_or(start_us));
}

// How long a cancel of pg_sleep() can take.
constexpr int64_t kSleepSliceNs = 20 * kMillisecond;

}  // namespace

TimeZone SessionContext::GetTimeZone() { return session_.data.settings->time_zone; }
int SessionContext::GetExtraFloatDigits() { return session_.data.settings->extra_float_digits; }
IntervalStyle SessionContext::GetIntervalStyle() { return session_.data.settings->interval_style; }
int64_t SessionContext::GetTransactionTimestamp() {
  return MakeStartTimestamp(session_, session_.block.GetStartUs());
}
int64_t SessionContext::GetStatementTimestamp() {
  return MakeStartTimestamp(session_, session_.statement_start_us);
}
int64_t SessionContext::GetClockTimestamp() {
  return UnixUsToTimestamp(io::GetSystemClock().GetWallTimeUs());
}

void SessionContext::ResetStatementStatistics() {
  RequireNoSandbox(session_, "pg_stat_statements_reset()");
  if (!PrivilegeChecker(GetLatestCatalogSnapshot(), *this).IsOwner())
    ThrowError(sqlstate::kInsufficientPrivilege, "permission denied for function pg_stat_statements_reset");
  session_.data.database.GetStatementStatistics().Reset();
}

void SessionContext::CheckInterrupts() {
  session_.data.engine_state.CheckInterruption();
  io::YieldIfNeeded();
}

void SessionContext::Sleep(int64_t duration_ns) {
  const int64_t start_ns = io::GetMonotonicNs();
  for (int64_t elapsed_ns = 0; elapsed_ns < duration_ns; elapsed_ns = io::GetMonotonicNs() - start_ns) {
    const io::WaitEventScope wait_event(io::WaitEvent::kSleep);
    io::SleepFor(std::min(duration_ns - elapsed_ns, kSleepSliceNs));
    session_.data.engine_state.CheckInterruption();
  }
}

std::string SessionContext::GetDatabaseName() {
  // A replica learns of a rename from its agent, and not with its snapshot.
  if (session_.data.database.GetEngine().IsReplica()) ThrowNeedsWriter();
  return session_.data.database.GetName();
}
std::string SessionContext::GetUserName() { return GetRoleName(session_, session_.data.settings->role_oid); }
std::string SessionContext::GetSessionUserName() {
  return GetRoleName(session_, session_.data.settings->session_role_oid);
}
std::string SessionContext::GetOwnerName() { return std::string(session_.data.settings->owner_name); }
std::optional<Oid> SessionContext::FindCurrentRoleOid() {
  const Oid role_oid = session_.data.settings->role_oid;
  return role_oid != kOwnerRoleOid ? std::optional(role_oid) : std::nullopt;
}
std::string_view SessionContext::GetTemporarySchemaName() { return session_.data.settings->temporary_schema; }
void SessionContext::SetTemporarySchemaName(std::string_view name) {
  session_.block.ChangeSettings(
      [&](const Settings& settings) { return settings.WithResetValue("temporary_schema", name); },
      /*is_local=*/false);
}
int32_t SessionContext::GetBackendPid() {
  return static_cast<int32_t>(session_.data.engine_state.GetSessionId());
}
CatalogTransaction& SessionContext::GetCatalogTransaction() { return session_.block.GetScope().catalog; }
std::string_view SessionContext::GetSearchPathSetting() { return session_.data.settings->search_path; }

std::optional<std::string> SessionContext::FindSetting(std::string_view name) {
  const std::string lower_name = ToLowerCase(name);
  if (lower_name == "transaction_read_only") return session_.block.IsReadOnly() ? "on" : "off";
  if (lower_name == "transaction_deferrable") return session_.block.IsDeferrable() ? "on" : "off";
  if (lower_name == "transaction_isolation") {
    return std::string(GetIsolationLevelName(session_.block.GetIsolationLevel()));
  }
  const std::optional<std::string_view> value = session_.data.settings->Find(lower_name);
  return value ? std::optional<std::string>(*value) : std::nullopt;
}

bool SessionContext::AcceptsEarlierSpellings() {
  return (session_.routine_call != nullptr && session_.routine_call->AcceptsEarlierSpellings()) ||
         CatalogFunctionContext::AcceptsEarlierSpellings();
}

void SessionContext::SetSetting(std::string_view name, std::optional<std::string_view> value, bool is_local) {
  const std::string lower_name = ToLowerCase(name);
  const bool is_role_fixed = referential_action_depth > 0 || (session_.routine_call != nullptr &&
                                                              session_.routine_call->IsInSecurityDefiner());
  if (is_role_fixed && (lower_name == "role" || lower_name == "session_authorization")) {
    ThrowError(sqlstate::kInsufficientPrivilege,
               "cannot set parameter \"{}\" inside a SECURITY DEFINER routine or a foreign key's action",
               lower_name);
  }
  // Whoever may list the sessions sees this one, so it could carry a row's value out of the sandbox.
  if (lower_name == "application_name" && IsSandboxed(session_)) return;
  if (!is_local) session_.block.OverrideRoutineSetting(lower_name);
  if (lower_name == "role") return SetCurrentRole(session_, value.value_or("none"), is_local);
  if (lower_name == "session_authorization" && (!value || value == session_.data.settings->Find(lower_name)))
    return SetCurrentRole(session_, "none", is_local);
  if (lower_name == "transaction_isolation" || lower_name == "transaction_read_only" ||
      lower_name == "transaction_deferrable") {
    const std::string canonical_value =
        value ? CanonicalizeSettingValue(*FindSettingDefinition(lower_name), *value)
              : std::string(*session_.data.settings->Find("default_" + lower_name));
    ast::TransactionModes modes;
    if (lower_name == "transaction_isolation") {
      modes.isolation = ParseIsolationLevel(canonical_value);
    } else {
      (lower_name == "transaction_read_only" ? modes.read_only : modes.deferrable) =
          canonical_value == "on" ? ast::Choice::kYes : ast::Choice::kNo;
    }
    session_.block.SetModes(modes);
    return;
  }
  session_.block.ChangeSettings([&](const Settings& settings) { return settings.With(name, value); },
                                is_local);
}

int64_t SessionContext::AdvanceSequence(Oid sequence) {
  RequireWritableSequence(session_, sequence, "nextval()");
  const Table& table = LockSequence(sequence, privilege::kUsage | privilege::kUpdate);
  const int64_t value = session_.block.EditSequenceCalls(table).DrawValue(GetCatalogTransaction(), table);
  RememberSequenceValue(sequence, value);
  return value;
}

void SessionContext::SetSequenceValue(Oid sequence, int64_t value, bool is_called) {
  RequireWritableSequence(session_, sequence, "setval()");
  CatalogTransaction& catalog = GetCatalogTransaction();
  const Table& table = LockSequence(sequence, privilege::kUpdate);
  if (const auto restore_point =
          session_.block.EditSequenceCalls(table).SetPosition(catalog, table, {value, is_called}))
    session_.block.GetUndo().Append(
        SequenceUse{table.sequence->counter_id, {.restore_point = restore_point}});
  if (is_called) SetCurrentSequenceValue(sequence, value);
}

SequencePosition SessionContext::ReadSequencePosition(const Table& sequence) {
  return session_.block.EditSequenceCalls(sequence).ReadPosition(GetCatalogTransaction(), sequence);
}

// Only nextval chooses the sequence of lastval.
void SessionContext::SetCurrentSequenceValue(Oid sequence, int64_t value) {
  std::vector<SequenceValue>& values = session_.block.EditSequenceValues();
  if (values.empty()) values.emplace_back();
  auto entry = std::ranges::find(values, sequence, &SequenceValue::sequence);
  if (entry == values.end()) entry = values.emplace(values.begin());
  *entry = {sequence, /*is_unconfirmed=*/true, value};
  RecordSequenceUse(session_);
}

void SessionContext::RememberSequenceValue(Oid sequence, int64_t value) {
  std::vector<SequenceValue>& values = session_.block.EditSequenceValues();
  std::erase_if(values, [&](const SequenceValue& entry) { return entry.sequence == sequence; });
  values.reserve(values.size() + 1);
  values.push_back({sequence, /*is_unconfirmed=*/true, value});
  RecordSequenceUse(session_);
}

int64_t SessionContext::GetCurrentSequenceValue(Oid sequence) {
  const Table& table = GetSequence(sequence, privilege::kUsage | privilege::kSelect);
  for (const SequenceValue& entry : session_.data.sequence_values) {
    if (entry.sequence != sequence) continue;
    session_.data.may_save_sequence_value |= entry.is_unconfirmed;
    return entry.value;
  }
  ThrowError(sqlstate::kObjectNotInPrerequisiteState,
             "currval of sequence \"{}\" is not yet defined in this session", table.name);
}

int64_t SessionContext::GetLastSequenceValue() {
  const std::vector<SequenceValue>& values = session_.data.sequence_values;
  if (values.empty() || GetCatalogSnapshot().FindTable(values.back().sequence) == nullptr) {
    ThrowError(sqlstate::kObjectNotInPrerequisiteState, "lastval is not yet defined in this session");
  }
  return GetCurrentSequenceValue(values.back().sequence);
}

bool SessionContext::AcquireAdvisoryLock(AdvisoryLockKey key, AdvisoryLockMode mode, bool should_wait) {
  RequireNoSandbox(session_, "a function that takes an advisory lock");
  RequireNoReadOnlyLogin(session_, "take an advisory lock");
  const transaction::AdvisoryLock lock{static_cast<uint64_t>(key.key), key.is_pair, mode.is_shared,
                                       !mode.is_transaction_level};
  const bool is_acquired = session_.block.GetScope().transaction.LockAdvisory(
      lock, should_wait ? transaction::WaitPolicy::kWait : transaction::WaitPolicy::kSkip);
  if (is_acquired && lock.is_session_level) {
    // Discarded output has the net change in its SessionLockChange. See Session::CanAbandonOutput.
    session_.data.has_unmarked_change = true;
    const uint32_t count =
        session_.data.database.GetEngine().CountSessionLockHolds(session_.data.engine_state, lock);
    RecordLockChange(
        session_, {.lock = lock, .initial_count = count - 1, .min_count = count - 1, .final_count = count});
  }
  return is_acquired;
}

bool SessionContext::ReleaseAdvisoryLock(AdvisoryLockKey key, bool is_shared) {
  const transaction::AdvisoryLock lock{static_cast<uint64_t>(key.key), key.is_pair, is_shared, true};
  if (ReleaseSessionLock(session_, lock, /*hold_count=*/1)) return true;
  session_.SendWarning(sqlstate::kWarning, fmt::format("you don't own a lock of type {}",
                                                       is_shared ? "ShareLock" : "ExclusiveLock"));
  return false;
}

void SessionContext::ReleaseAllAdvisoryLocks() {
  std::deque<std::pair<transaction::AdvisoryLock, uint32_t>> holds;
  transaction::Engine::VisitSessionLocks(
      session_.data.engine_state,
      [&](const auto& lock, uint32_t hold_count) { holds.emplace_back(lock, hold_count); });
  for (; !holds.empty(); holds.pop_front())
    ReleaseSessionLock(session_, holds.front().first, holds.front().second);
}

std::optional<uint64_t> SessionContext::GetTransactionId(bool should_assign) {
  transaction::Transaction& transaction = session_.block.GetScope().transaction;
  const uint64_t id = should_assign || transaction.HasUsedId() ? transaction.GetOrAssignId() : 0;
  return id != 0 ? std::optional(id) : std::nullopt;
}

TransactionOutcome SessionContext::GetTransactionOutcome(uint64_t transaction_id) {
  switch (session_.data.database.GetEngine().GetTransactionStatus(transaction_id)) {
    case transaction::TransactionStatus::kInProgress:
      return TransactionOutcome::kInProgress;
    case transaction::TransactionStatus::kCommitted:
      return TransactionOutcome::kCommitted;
    case transaction::TransactionStatus::kAborted:
      return TransactionOutcome::kAborted;
    case transaction::TransactionStatus::kExpired:
      return TransactionOutcome::kForgotten;
    default:
      ThrowError(sqlstate::kInvalidParameterValue, "transaction ID {} is in the future", transaction_id);
  }
}

void SessionContext::CheckDomain(Oid domain, Value value) {
  CheckDomainValue(session_.block.GetScope().context, domain, value);
}

}  // namespace tusker::sql
