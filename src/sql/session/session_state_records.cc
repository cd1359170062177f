// Session: the changes of its state for its gateway, and its resumption from them.
#include "sql/session/session_state_records.h"

#include <algorithm>

#include "common/crypto.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "pgwire/session_state.h"
#include "sql/session/database.h"
#include "sql/session/session.h"
#include "sql/session/session_message.h"
#include "sql/session/session_roles.h"
#include "sql/session/session_undo.h"
#include "sql/types/format.h"
#include "transaction/engine.h"

namespace tusker::sql {
namespace {

using pgwire::StateKind;
using BlockState = TransactionBlock::State;
using Stage = TransactionImage::Stage;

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

 private:
  void WriteSettings() {
    const Settings& settings =
        session_.active != nullptr ? session_.active->block.GetSettingsAtStart() : *session_.settings;
    WriteSigned(StateKind::kSettings, Encode(SessionImage{settings.GetResetValues(), settings.GetValues()}));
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

// Whether another compute could continue the session without a loss that its client would not notice.
bool IsResumable(const SessionData& session) {
  if (session.engine_state.HasSessionLocks() && !IsMutationEnabled("resume_lock_holder")) return false;
  if (session.is_listening && !IsMutationEnabled("resume_listener")) return false;
  if (session.active == nullptr) return true;
  // The next compute could not tell that the Execute of such a BEGIN has to leave a failed block.
  const auto is_needed = [](const Portal& portal) {
    return portal.state != Portal::State::kClosed &&
           (portal.is_holdable || (portal.state != Portal::State::kDone && IsBegin(portal.syntax)));
  };
  return !(session.active->unnamed_portal && is_needed(*session.active->unnamed_portal)) &&
         std::ranges::none_of(session.active->named_portals,
                              [&](const auto& portal) { return is_needed(*portal); });
}

bool HasCopiedUnnamedStatement(const SessionData& session) {
  return session.unnamed_statement != nullptr && session.unnamed_copy != UnnamedCopy::kOmitted &&
         session.unnamed_statement->text.size() <= PlanCache::kMaxSharedTextBytes;
}

void CaptureCommitEffects(TransactionBlock& block, TransactionImage& image) {
  if (block.CommitChangesSession()) image.flags |= TransactionImage::kChangesSession;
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
  if (session.lost_block == LostBlock::kUnreported) image.stage = Stage::kRunning;
  image.isolation_level = modes.isolation_level;
  image.flags |= (modes.is_read_only ? TransactionImage::kReadOnly : 0) |
                 (modes.is_deferrable ? TransactionImage::kDeferrable : 0);
  return image;
}

// The roles may have lost their rights since the state was written.
void CheckRoles(const CatalogSnapshot& catalog, const Settings& settings, const StateHolder& holder) {
  if (settings.session_role_oid == kOwnerRoleOid) return;
  const Role* role = catalog.FindRole(settings.session_role_oid);
  if (role == nullptr || (!holder.user_name.empty() && role->name != holder.user_name))
    ThrowError(sqlstate::kInvalidAuthorizationSpecification, "its role has been dropped or renamed");
  AdmitRole(catalog, role->name);
  if (!CanSetRole(catalog, role->oid, settings.role_oid))
    ThrowError(sqlstate::kInsufficientPrivilege, "role \"{}\" may no longer set its current role",
               role->name);
}

}  // namespace

Error MakeLostTransactionError() {
  return Error(sqlstate::kSerializationFailure,
               "the transaction was rolled back because the database's compute process ended")
      .WithHint("The session is still open. Run the transaction again.");
}

uint64_t Session::AppendStateChanges(const StateHolder& holder, std::string& changes) {
  const io::InterruptionScope no_interruption;
  ChangeWriter writer(data_, holder, changes);
  if (data_.is_copy_outdated) {
    writer.WriteAll();
  } else if (const SessionUndoPointer& undo = *data_.client.GetUndoSlot(); undo != nullptr) {
    undo->VisitEntries([&](const UndoEntry& entry) { writer.WriteChanged(entry); });
  }
  if (HasCopiedUnnamedStatement(data_) &&
      (data_.is_copy_outdated || data_.unnamed_copy != UnnamedCopy::kCurrent)) {
    writer.WriteStatement("", data_.unnamed_statement.get(), /*is_from_sql=*/false);
    data_.unnamed_copy = UnnamedCopy::kCurrent;
  }
  data_.is_copy_outdated = false;

  const TransactionImage transaction = CaptureTransaction(data_);
  const bool is_default = transaction == TransactionImage();
  if (!is_default || !changes.empty())
    pgwire::AppendStateChange(changes, StateKind::kTransaction, is_default ? "" : Encode(transaction));
  if (!IsResumable(data_)) pgwire::AppendStateChange(changes, StateKind::kUnresumable);
  // Without a durable reservation, the next compute could give the id to another transaction.
  return transaction.id != 0 ? data_.database.GetEngine().GetIdReservationLsn() : 0;
}

TransactionImage Session::RestoreFromCopy(const StateHolder& holder, std::string_view entries) {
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
  if (!reader.IsValid() || !image || transaction.stage > Stage::kFailed ||
      transaction.isolation_level > static_cast<uint8_t>(ast::IsolationLevel::kSerializable))
    ThrowInvalidState();
  const SettingsPointer settings =
      data_.database.GetSettingsInterner().Intern(image->reset_settings, image->settings);
  CheckRoles(*data_.database.GetCatalog().GetDurableSnapshot(), *settings, holder);
  if ((transaction.flags & TransactionImage::kHasUnnamedStatement) == 0)
    std::erase_if(statements,
                  [](const SessionImage::Statement& statement) { return statement.name.empty(); });
  image->statements = std::move(statements);
  image->sequence_values = std::move(sequence_values);
  image->backend_start_us = std::clamp<int64_t>(backend_start_us, 0, data_.activity.backend_start_us);
  image->lost_statements.bits = transaction.lost_statement_bits;
  Restore(*image);
  return transaction;
}

void Session::ReopenBlock(const TransactionImage& transaction) {
  const auto get_choice = [&](TransactionImage::Flag flag) {
    return (transaction.flags & flag) != 0 ? ast::Choice::kYes : ast::Choice::kNo;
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
  }
  BecomeReady();
}

void Session::AbortBlock() {
  if (data_.active != nullptr) data_.active->block.Rollback();
  data_.activity.failed_block = {};
  data_.lost_block = LostBlock::kNone;
}

}  // namespace tusker::sql
