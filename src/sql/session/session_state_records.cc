// Session: the changes of its state for its gateway, and its resumption from them.
#include "sql/session/session_state_records.h"

#include <algorithm>

#include "common/crypto.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "memory/account.h"
#include "pgwire/session_state.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/session/database.h"
#include "sql/session/session.h"
#include "sql/session/session_message.h"
#include "sql/session/session_roles.h"
#include "sql/session/session_undo.h"
#include "sql/session/setting_definition.h"
#include "sql/session/spilled_statements.h"
#include "sql/types/format.h"
#include "transaction/engine.h"
#include "transaction/outcome/session_marks.h"

namespace tusker::sql {
namespace {

using pgwire::StateKind;
using BlockState = TransactionBlock::State;
using Stage = TransactionImage::Stage;

static_assert(pgwire::kTemporarySchemaMarker == kTemporarySchemaPrefix);

// The entry for the part of the settings that no other session has.
constexpr std::string_view kStartTimeName = "t";

std::string ComputeSignature(const StateHolder& holder, StateKind kind, std::string_view value) {
  return ComputeHmacSha256(holder.signing_key, static_cast<char>(kind) + ComputeSha256(value));
}

[[noreturn]] void ThrowInvalidState() {
  ThrowError(sqlstate::kProtocolViolation, "its gateway has sent an invalid session state");
}

template <typename Value>
Value DecodeValue(std::string_view bytes) {
  std::optional<Value> value = Decode<Value>(bytes);
  if (!value) ThrowInvalidState();
  return *std::move(value);
}

template <typename Value>
Value DecodeSignedValue(const StateHolder& holder, const pgwire::StateChange& entry) {
  if (holder.signing_key.empty()) return DecodeValue<Value>(entry.value);
  if (entry.value.size() < kSha256Bytes) ThrowInvalidState();
  const std::string_view bytes = entry.value.substr(0, entry.value.size() - kSha256Bytes);
  if (!AreSecretsEqual(entry.value.substr(bytes.size()), ComputeSignature(holder, entry.GetKind(), bytes)))
    ThrowInvalidState();
  return DecodeValue<Value>(bytes);
}

class ChangeWriter {
 public:
  ChangeWriter(const SessionData& session, const StateHolder& holder, std::string& changes)
      : session_(session), holder_(holder), changes_(changes) {}

  void WriteAll() {
    pgwire::AppendStateChange(changes_, StateKind::kReset);
    pgwire::AppendStateChange(changes_, StateKind::kSettings, Encode(session_.activity.backend_start_us),
                              kStartTimeName);
    WriteSettings();
    WriteSequenceValues();
    for (const NamedStatement* named : session_.statements.GetAll())
      WriteStatement(named->name, named->statement.get(), named->is_from_sql);
  }

  void WriteChanged(const UndoEntry& entry) {
    if (std::holds_alternative<SessionSettingsChange>(entry)) WriteSettings();
    if (std::holds_alternative<SequenceValuesChange>(entry)) WriteSequenceValues();
    const auto* change = std::get_if<PreparedStatementsChange>(&entry);
    if (change == nullptr) return;
    for (const auto& [name, saved] : change->statements) {
      const NamedStatement* named = session_.statements.Find(name);
      WriteStatement(name, named != nullptr ? named->statement.get() : nullptr,
                     named != nullptr && named->is_from_sql);
    }
  }

  // A null `statement` removes the entry.
  void WriteStatement(std::string_view name, const PreparedStatement* statement, bool is_from_sql) {
    if (is_discarded_) return;
    if (statement == nullptr) return pgwire::AppendStateChange(changes_, StateKind::kStatement, {}, name);
    if (changes_.size() + statement->text.size() > pgwire::kMaxSessionStateBytes) {
      is_discarded_ = true;
      std::string().swap(changes_);
      return pgwire::AppendStateChange(changes_, StateKind::kDiscard);
    }
    SessionImage::Statement image = CaptureStatement(*statement);
    image.is_from_sql = is_from_sql;
    WriteSigned(StateKind::kStatement, Encode(image), name);
  }

  bool TryWriteSpilledStatement() {
    try {
      const SessionImage::Statement image = session_.database.GetSpilledStatements().Read(session_);
      if (is_discarded_ || changes_.size() + image.text.size() > pgwire::kMaxSessionStateBytes) return false;
      WriteSigned(StateKind::kStatement, Encode(image));
      return true;
    } catch (const Error&) {
      return false;  // The reply that these changes belong to cannot fail any more.
    }
  }

 private:
  void WriteSettings() {
    const SettingsPointer settings =
        session_.active != nullptr ? session_.active->block.GetSettingsAfterRollback() : session_.settings;
    WriteSigned(StateKind::kSettings,
                Encode(SessionImage{settings->GetResetValues(), settings->GetValues()}));
  }

  void WriteSequenceValues() {
    const std::vector<SequenceValue>& values = session_.sequence_values;
    pgwire::AppendStateChange(changes_, StateKind::kSequenceValues, values.empty() ? "" : Encode(values));
  }

  void WriteSigned(StateKind kind, std::string value, std::string_view name = {}) {
    if (!holder_.signing_key.empty()) value += ComputeSignature(holder_, kind, value);
    pgwire::AppendStateChange(changes_, kind, value, name);
  }

  const SessionData& session_;
  const StateHolder& holder_;
  std::string& changes_;
  bool is_discarded_ = false;
};

bool HasOpenPortal(const ActiveSession& session, absl::FunctionRef<bool(const Portal&)> predicate) {
  const auto matches = [&](const Portal& portal) {
    return portal.state != Portal::State::kClosed && predicate(portal);
  };
  return (session.unnamed_portal && matches(*session.unnamed_portal)) ||
         std::ranges::any_of(session.named_portals, [&](const auto& portal) { return matches(*portal); });
}

// Whether another compute could continue the session without a loss that its client would not notice.
bool IsResumable(const SessionData& session) {
  // The reply's ReportedMarks may already cover the mark of its termination.
  if (session.activity.termination_reason != TerminationReason::kNone) return false;
  if (session.engine_state.HasSessionLocks() && !IsMutationEnabled("resume_lock_holder")) return false;
  if (session.is_listening && !IsMutationEnabled("resume_listener")) return false;
  // The next compute could not tell that the Execute of such a BEGIN has to leave a failed block, or that the
  // request is a reset, which must not fail.
  return session.active == nullptr || !HasOpenPortal(*session.active, [&](const Portal& portal) {
           return portal.is_holdable || (portal.state != Portal::State::kDone && IsBegin(portal.syntax)) ||
                  (IsReset(portal.syntax) && !session.active->block.IsExplicit());
         });
}

// The Execute of such a portal may end the block.
bool IsPendingControlPortal(const Portal& portal) {
  return portal.state != Portal::State::kDone && portal.syntax != nullptr &&
         portal.syntax->kind == ast::StatementKind::kTransaction;
}

// A resumption has to report these again.
std::vector<std::string> ListReportedSettingNames(const ActiveSession& session) {
  const Settings& reported =
      *(session.reported_settings != nullptr ? session.reported_settings : session.data.settings);
  const Settings& copied = session.block.GetSettingsAtStart();
  std::vector<std::string> names;
  if (&reported == &copied || IsMutationEnabled("omit_reverted_settings")) return names;
  for (const SettingDefinition& definition : GetSettingDefinitions()) {
    if (definition.is_reported && reported.Find(definition.name) != copied.Find(definition.name))
      names.emplace_back(definition.name);
  }
  return names;
}

bool HasCopiedUnnamedStatement(const SessionData& session) {
  if (session.IsUnnamedSpilled()) return session.unnamed_copy == UnnamedCopy::kCurrent;
  return session.unnamed_statement != nullptr && session.unnamed_copy != UnnamedCopy::kOmitted &&
         session.unnamed_statement->text.size() <= PlanCache::kMaxSharedTextBytes;
}

bool LacksUnnamedStatement(const SessionData& session) {
  return session.unnamed_statement != nullptr &&
         (session.unnamed_copy != UnnamedCopy::kCurrent || !HasCopiedUnnamedStatement(session));
}

void CaptureCommitEffects(TransactionBlock& block, TransactionImage& image) {
  if (block.CommitChangesSession() || block.CommitChangesTemporarySchema())
    image.flags |= TransactionImage::kChangesSession;
  if (block.HasNotificationActions()) image.flags |= TransactionImage::kMayNotify;
  if (block.FindScope() != nullptr) image.id = block.FindScope()->transaction.GetIdIfAssigned();
}

TransactionImage CaptureTransaction(const SessionData& session) {
  TransactionImage image{.lost_statement_bits = session.lost_statements.bits};
  if (HasCopiedUnnamedStatement(session)) image.flags = TransactionImage::kHasUnnamedStatement;
  FailedBlock modes = session.activity.failed_block;
  if (modes.is_open) {
    image.stage = Stage::kFailed;
  } else if (session.active == nullptr || !session.active->block.IsExplicit()) {
    if (session.active != nullptr && session.active->block.GetState() == BlockState::kImplicit) {
      image.stage = Stage::kImplicit;
      if (session.active->block.HasUnreportedCommit()) image.flags |= TransactionImage::kMayHaveCommitted;
      CaptureCommitEffects(session.active->block, image);
    }
    return image;
  } else {
    TransactionBlock& block = session.active->block;
    modes = {.isolation_level = static_cast<uint8_t>(block.GetIsolationLevel()),
             .is_read_only = block.IsReadOnly(),
             .is_deferrable = block.IsDeferrable()};
    const bool has_work = block.FindScope() != nullptr || !session.active->named_portals.empty() ||
                          &block.GetSettingsAtStart() != session.settings.get() ||
                          session.activity.state == ActivityState::kActive;
    image.stage = block.GetState() == BlockState::kFailed ? Stage::kFailed
                  : has_work                              ? Stage::kRunning
                                                          : Stage::kBegun;
    CaptureCommitEffects(block, image);
  }
  if (session.lost_block == LostBlock::kUnreported || IsFailedBegin(session.lost_block))
    image.stage = Stage::kRunning;
  if (session.lost_block == LostBlock::kOutcomeUnknown) image.flags |= TransactionImage::kMayHaveCommitted;
  if (session.active == nullptr || !HasOpenPortal(*session.active, IsPendingControlPortal))
    image.flags |= TransactionImage::kHasNoControlPortal;
  image.isolation_level = modes.isolation_level;
  image.flags |= (modes.is_read_only ? TransactionImage::kReadOnly : 0) |
                 (modes.is_deferrable ? TransactionImage::kDeferrable : 0);
  return image;
}

TransactionImage CaptureRequest(const SessionData& session, const RequestState& request) {
  TransactionImage image = CaptureTransaction(session);
  if (request.lost_implicit_transaction != LostBlock::kNone) image.stage = Stage::kImplicit;
  if (request.lost_implicit_transaction == LostBlock::kOutcomeUnknown)
    image.flags |= TransactionImage::kMayHaveCommitted;
  image.failed_request = request.failed_request;
  image.lost_begin_hashes = session.database.GetLostBeginNames().FindHashes(session);
  if (session.active != nullptr) image.reported_setting_names = ListReportedSettingNames(*session.active);
  if (image.stage != Stage::kNone) image.flags |= TransactionImage::kListsReportedSettings;
  if (session.has_stored_mark) {
    const transaction::SessionMarks& marks = session.database.GetEngine().GetSessionMarks();
    image.reported_marks = {marks.GetComputeId(), marks.GetNewestNumber()};
  }
  return image;
}

// The roles may have lost their rights since the state was written.
void CheckRoles(const CatalogSnapshot& catalog, const Settings& settings, const StateHolder& holder) {
  // Neither can lose a right. Their sessions end with the owner's password.
  if (settings.session_role_oid == kOwnerRoleOid || settings.session_role_oid == kReadOnlyRoleOid) return;
  const Role* role = catalog.FindRole(settings.session_role_oid);
  if (role == nullptr || (!holder.user_name.empty() && role->name != holder.user_name))
    ThrowError(sqlstate::kInvalidAuthorizationSpecification, "its role has been dropped or renamed");
  AdmitRole(catalog, role->name);
  if (!CanSetRole(catalog, role->oid, settings.role_oid))
    ThrowError(sqlstate::kInsufficientPrivilege, "role \"{}\" may no longer set its current role",
               role->name);
}

}  // namespace

Error MakeLostBlockError(LostBlock loss) {
  switch (loss) {
    case LostBlock::kOutcomeUnknown:
      return Error(sqlstate::kTransactionResolutionUnknown,
                   "the outcome of the request is unknown because the database's compute process ended")
          .WithHint("The session is still open. Check whether a write was saved before repeating it.");
    case LostBlock::kFailedByServer:
      return Error(sqlstate::kSystemError,
                   "the transaction was rolled back and nothing was saved: the server failed one of its "
                   "requests")
          .WithHint("Run the transaction again.");
    case LostBlock::kBeginCanceled:
      return transaction::MakeInterruptionError(transaction::Interruption::kCancel);
    case LostBlock::kBeginTimedOut:
      return transaction::MakeInterruptionError(transaction::Interruption::kStatementTimeout);
    case LostBlock::kBeginRefused:
      return {sqlstate::kOutOfMemory, "out of memory: the transaction could not begin"};
    default:
      return Error(sqlstate::kSerializationFailure,
                   "the transaction was rolled back because the database's compute process ended, or lost "
                   "contact with the gateway")
          .WithHint("The session is still open. Run the transaction again.");
  }
}

uint64_t Session::AppendStateChanges(const StateHolder& holder, const RequestState& request,
                                     std::string& changes) {
  const io::InterruptionScope no_interruption;
  ChangeWriter writer(data_, holder, changes);
  if (data_.is_copy_outdated) {
    writer.WriteAll();
  } else if (const SessionUndoPointer& undo = *data_.client.GetUndoSlot(); undo != nullptr) {
    undo->VisitEntries([&](const UndoEntry& entry) { writer.WriteChanged(entry); });
  }
  if (data_.IsUnnamedSpilled()) {
    if (data_.is_copy_outdated && HasCopiedUnnamedStatement(data_) && !writer.TryWriteSpilledStatement())
      data_.unnamed_copy = UnnamedCopy::kOmitted;
  } else if (HasCopiedUnnamedStatement(data_) &&
             (data_.is_copy_outdated || data_.unnamed_copy != UnnamedCopy::kCurrent)) {
    writer.WriteStatement("", data_.unnamed_statement.get(), /*is_from_sql=*/false);
    data_.unnamed_copy = UnnamedCopy::kCurrent;
  }
  data_.is_copy_outdated = false;

  const TransactionImage transaction = CaptureRequest(data_, request);
  const bool is_default = transaction == TransactionImage();
  if (!is_default || !changes.empty())
    pgwire::AppendStateChange(changes, StateKind::kTransaction, is_default ? "" : Encode(transaction));
  if (!request.is_resumable || !IsResumable(data_))
    pgwire::AppendStateChange(changes, StateKind::kUnresumable);
  // Without a durable reservation, the next compute could give the id to another transaction.
  return transaction.id != 0 ? data_.database.GetEngine().GetIdReservationLsn() : 0;
}

std::optional<size_t> Session::EstimateMissingCopyBytes(const CatalogSnapshot& catalog) const {
  // The next compute keeps the temporary tables of a session that it has not loaded only for a while.
  if (data_.active != nullptr || data_.activity.state != ActivityState::kIdle || data_.is_copy_outdated ||
      !IsResumable(data_) || data_.IsUnnamedSpilled() || !data_.settings->temporary_schema.empty())
    return std::nullopt;
  try {
    CheckRoles(catalog, *data_.settings, StateHolder());
  } catch (const Error&) {
    return std::nullopt;
  }
  if (!LacksUnnamedStatement(data_)) return 0;
  constexpr size_t kFixedBytes = 128;
  constexpr size_t kBytesPerColumn = 32;
  const PreparedStatement& statement = *data_.unnamed_statement;
  if (statement.text.size() > PlanCache::kMaxSharedTextBytes || !statement.constants.values.empty())
    return std::nullopt;
  return kFixedBytes + statement.text.size() +
         kBytesPerColumn * (statement.columns.size() + statement.parameter_types.size());
}

std::string Session::CompleteCopy(const StateHolder& holder) {
  std::string changes;
  if (!LacksUnnamedStatement(data_) || IsMutationEnabled("move_without_unnamed_statement")) return changes;
  ChangeWriter(data_, holder, changes)
      .WriteStatement("", data_.unnamed_statement.get(), /*is_from_sql=*/false);
  data_.unnamed_copy = UnnamedCopy::kCurrent;
  pgwire::AppendStateChange(changes, StateKind::kTransaction, Encode(CaptureRequest(data_, RequestState())));
  return changes;
}

TransactionImage Session::RestoreFromCopy(const StateHolder& holder, std::string_view entries) {
  const memory::InheritedStateScope inherited_state;
  std::optional<SessionImage> image;
  std::vector<SessionImage::Statement> statements;
  std::vector<SequenceValue> sequence_values;
  TransactionImage transaction;
  int64_t backend_start_us = 0;
  ByteReader reader(entries);
  while (const std::optional<pgwire::StateChange> entry = pgwire::ReadStateChange(reader)) {
    if (entry->value.empty()) continue;
    if (entry->GetKind() == StateKind::kStatement) {
      statements.push_back(DecodeSignedValue<SessionImage::Statement>(holder, *entry));
      statements.back().name = entry->GetName();
      // The limit may have cut a character.
      if (entry->GetName().size() < StatementTable::kMaxNameBytes) ValidateUtf8(entry->GetName());
    } else if (entry->GetKind() == StateKind::kSettings && entry->GetName() == kStartTimeName) {
      backend_start_us = DecodeValue<int64_t>(entry->value);
    } else if (entry->GetKind() == StateKind::kSettings) {
      image = DecodeSignedValue<SessionImage>(holder, *entry);
    } else if (entry->GetKind() == StateKind::kSequenceValues) {
      sequence_values = DecodeValue<std::vector<SequenceValue>>(entry->value);
    } else if (entry->GetKind() == StateKind::kTransaction) {
      transaction = DecodeValue<TransactionImage>(entry->value);
    } else {
      ThrowInvalidState();
    }
  }
  const FailedRequestImage failed_request = transaction.failed_request.value_or(FailedRequestImage());
  if (!reader.IsValid() || !image || transaction.stage > Stage::kFailed ||
      failed_request.isolation > ast::IsolationLevel::kSerializable ||
      transaction.isolation_level > static_cast<uint8_t>(ast::IsolationLevel::kSerializable))
    ThrowInvalidState();
  const SettingsPointer settings =
      data_.database.GetSettingsInterner().Intern(image->reset_settings, image->settings);
  CheckRoles(*data_.database.GetCatalog().GetDurableSnapshot(), *settings, holder);
  if (!transaction.HasFlag(TransactionImage::kHasUnnamedStatement))
    std::erase_if(statements,
                  [](const SessionImage::Statement& statement) { return statement.name.empty(); });
  image->statements = std::move(statements);
  image->sequence_values = std::move(sequence_values);
  image->backend_start_us = std::clamp<int64_t>(backend_start_us, 0, data_.activity.backend_start_us);
  image->lost_statements.bits = transaction.lost_statement_bits;
  image->lost_begin_hashes = transaction.lost_begin_hashes;
  Restore(*image);
  return transaction;
}

void Session::ReportRevertedSettings(const TransactionImage& transaction) {
  const bool reports_all = transaction.stage != Stage::kNone && transaction.stage != Stage::kBegun &&
                           !transaction.HasFlag(TransactionImage::kListsReportedSettings);
  for (const SettingDefinition& definition : GetSettingDefinitions()) {
    if (definition.is_reported &&
        (reports_all || std::ranges::count(transaction.reported_setting_names, definition.name) > 0))
      data_.client.SendParameterStatus(definition.name, *data_.settings->Find(definition.name));
  }
}

void Session::ReopenBlock(const TransactionImage& transaction) {
  const auto get_choice = [&](TransactionImage::Flag flag) {
    return transaction.HasFlag(flag) ? ast::Choice::kYes : ast::Choice::kNo;
  };
  ast::TransactionStatement begin;
  begin.modes.isolation = static_cast<ast::IsolationLevel>(transaction.isolation_level);
  begin.modes.read_only = get_choice(TransactionImage::kReadOnly);
  begin.modes.deferrable = get_choice(TransactionImage::kDeferrable);
  if (transaction.stage == Stage::kBegun) {
    Activate().block.Execute(begin);
  } else {
    OpenFailedBlock(begin.modes);
    data_.lost_block = transaction.stage == Stage::kFailed ? LostBlock::kReported : LostBlock::kUnreported;
    if (transaction.HasFlag(TransactionImage::kMayHaveCommitted))
      data_.lost_block = LostBlock::kOutcomeUnknown;
  }
  BecomeReady();
}

void Session::AbortBlock() {
  if (data_.active != nullptr) data_.active->block.Rollback();
  data_.activity.failed_block = {};
  data_.lost_block = LostBlock::kNone;
}

}  // namespace tusker::sql
