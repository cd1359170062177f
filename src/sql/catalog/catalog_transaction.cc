#include "sql/catalog/catalog_transaction.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <limits>

#include "common/error.h"
#include "sql/catalog/earlier_definitions.h"
#include "sql/catalog/listed_version.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/reserved_counters.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/stored_catalog.h"

namespace tusker::sql {
namespace {}  // namespace

// A reader of a table that the skipped versions have changed gets the stamp of their lock, which raises its
// dependency LSN. A writer may be affected by changes whose locks do not conflict with its own.
const Catalog::CommittedVersion& CatalogTransaction::FindBaseVersion() {
  transaction::SessionState& session = transaction_.GetSession();
  const Catalog::CommittedVersion& version =
      catalog_.FindVersion(transaction_.IsPlainReader() ? session.GetDependencyLsn() : UINT64_MAX);
  session.RaiseDependencyLsn(version.commit_lsn);
  return version;
}

uint64_t CatalogTransaction::GetVersion() {
  if (!changes_.empty()) return GetSnapshot()->GetVersion();
  return FindBaseVersion().snapshot->GetVersion();
}

const std::shared_ptr<const CatalogSnapshot>& CatalogTransaction::GetSnapshot() {
  if (const auto& base = FindBaseVersion().snapshot;
      snapshot_ == nullptr || base_version_ != base->GetVersion()) {
    snapshot_ = base;
    base_version_ = snapshot_->GetVersion();
    applied_count_ = 0;
  }
  if (applied_count_ < changes_.size()) {
    snapshot_ = snapshot_->Apply(std::span(changes_).subspan(applied_count_));
    applied_count_ = changes_.size();
  }
  return snapshot_;
}

void CatalogTransaction::PinListedSnapshot() {
  while (pinned_ == nullptr && changes_.empty()) {
    std::shared_ptr<const CatalogSnapshot> latest = GetSnapshot();
    if (GetLatestVersionLsn() > transaction_.GetSnapshotLsn()) {
      if (!transaction_.TryAdvanceSnapshot()) return;
    } else if (latest->GetVersion() == GetVersion()) {
      pinned_ = std::move(latest);
      pinned_snapshot_lsn_ = transaction_.GetSnapshotLsn();
      // A transaction that has read something advances its snapshot only where it must.
      transaction::RowBuffer row;
      transaction_.Get(transaction_.GetEngine().GetCatalogTree(), "", row);
    }
  }
}

void CatalogTransaction::RunSystemScan(absl::FunctionRef<void()> scan) {
  if (pinned_ != nullptr || !transaction_.UsesOneSnapshot() || catalog_.GetEngine().IsReplica())
    return scan();
  if (scanned_ == nullptr || scanned_->snapshot_lsn != transaction_.GetSnapshotLsn() || scanned_->is_outdated)
    scanned_ = BuildScannedVersion();
  scanned_->is_in_use = true;
  const absl::Cleanup end_scan = [this] { scanned_->is_in_use = false; };
  scan();
}

std::unique_ptr<CatalogTransaction::ScannedVersion> CatalogTransaction::BuildScannedVersion() {
  auto version = std::make_unique<ScannedVersion>(
      ScannedVersion{transaction_.GetSnapshotLsn(), {catalog_.GetAccountant(), memory::Consumer::kCatalog}});
  version->snapshot = GetSnapshot();
  // This is at least the commit of the version under that snapshot.
  if (GetLatestVersionLsn() > version->snapshot_lsn) {
    version->snapshot = BuildListedVersion(
        *version->snapshot, changes_,
        ListChangesToSnapshot(transaction_, catalog_.GetVirtualTables(), version->reservation));
  }
  return version;
}

void CatalogTransaction::CompareWithPinned(const Table& table) {
  if (pinned_->GetVersion() == GetVersion()) return;
  const Table* listed = pinned_->FindTable(table.oid);
  const auto is_same_column = [](const Column& left, const Column& right) {
    return left.name == right.name && left.type_oid == right.type_oid && left.is_dropped == right.is_dropped;
  };
  if (transaction_.GetSnapshotLsn() == pinned_snapshot_lsn_ && listed != nullptr &&
      listed->name == table.name && listed->schema_oid == table.schema_oid &&
      listed->columns.size() <= table.columns.size() &&
      std::equal(listed->columns.begin(), listed->columns.end(), table.columns.begin(), is_same_column)) {
    return;
  }
  throw Error(sqlstate::kSerializationFailure, "could not serialize access due to a concurrent schema change")
      .WithDetail(fmt::format(
          "Relation \"{}\" may not match the system catalogs that the transaction has read.", table.name));
}

void CatalogTransaction::RollbackTo(size_t mark) {
  if (attachment != nullptr) attachment->RollbackTo(mark >> 32);
  const auto change_count = static_cast<uint32_t>(mark);
  if (change_count >= changes_.size()) return;
  changes_.erase(changes_.begin() + change_count, changes_.end());
  snapshot_ = nullptr;
  if (scanned_ != nullptr) scanned_->is_outdated = true;
  marked_count_ = change_count;
}

Oid CatalogTransaction::AllocateOid() {
  const std::optional<int64_t> oid = transaction_.GetEngine().GetNextSequenceValue(
      transaction_.GetSession(), kOidCounter,
      {.start = kFirstUserObjectOid, .increment = 2, .maximum = oid::kUserEnd - 2});
  if (!oid.has_value()) ThrowError(sqlstate::kProgramLimitExceeded, "the database has used all object ids");
  return *oid;
}

int64_t CatalogTransaction::AllocateRowIdPrefix() {
  return transaction_.GetEngine().GetNextSequenceValue(transaction_.GetSession(), kRowIdCounter).value();
}

int64_t CatalogTransaction::AdvanceSequence(const Table& sequence) {
  const SequenceOptions& options = *sequence.sequence;
  const std::optional<int64_t> value = transaction_.GetEngine().GetNextSequenceValue(
      transaction_.GetSession(), options.counter_id,
      {options.restart_value, options.increment, options.min_value, options.max_value, options.is_cyclic});
  if (value.has_value()) return *value;
  const bool is_ascending = options.increment > 0;
  ThrowError(sqlstate::kSequenceGeneratorLimitExceeded, "nextval: reached {} value of sequence \"{}\" ({})",
             is_ascending ? "maximum" : "minimum", sequence.name,
             is_ascending ? options.max_value : options.min_value);
}

void CatalogTransaction::CheckSequenceValue(const Table& sequence, int64_t value) {
  const SequenceOptions& options = *sequence.sequence;
  if (value < options.min_value || value > options.max_value) {
    ThrowError(sqlstate::kNumericValueOutOfRange,
               "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value, sequence.name,
               options.min_value, options.max_value);
  }
}

void CatalogTransaction::SetSequencePosition(const Table& sequence, SequencePosition position) {
  CheckSequenceValue(sequence, position.last_value);
  transaction_.GetEngine().SetSequenceState(transaction_.GetSession(), sequence.sequence->counter_id,
                                            {position.last_value, position.is_called});
}

SequencePosition CatalogTransaction::GetSequencePosition(const Table& sequence) {
  const std::optional<transaction::SequenceState> state =
      transaction_.GetEngine().GetSequenceState(transaction_.GetSession(), sequence.sequence->counter_id);
  if (!state.has_value()) return {sequence.sequence->restart_value, false};
  return {state->last_value, state->is_called};
}

void CatalogTransaction::PutTable(Table table) {
  if (table.kind == TableKind::kSequence) catalog_.GetVirtualTables().DefineSequenceRelation(table);
  table.semantics_version = kSemanticsVersion;
  table.has_current_name_collations = true;
  const Oid oid = table.oid;
  const bool replaces_last = changes_.size() > marked_count_ &&
                             changes_.back().kind == CatalogChange::Kind::kTable &&
                             changes_.back().oid == oid;
  reservation_.Grow(table.EstimateMemoryBytes());
  Record({CatalogChange::Kind::kTable, oid, "", std::make_shared<Table>(std::move(table))});
  if (!replaces_last) return;
  const auto replaced = changes_.end() - 2;
  reservation_.Shrink(static_cast<const Table*>(replaced->object.get())->EstimateMemoryBytes());
  changes_.erase(replaced);
  applied_count_ = std::min<size_t>(applied_count_, changes_.size() - 1);
}

void CatalogTransaction::PutSchema(Schema schema) {
  const Oid oid = schema.oid;
  Record({CatalogChange::Kind::kSchema, oid, "", std::make_shared<Schema>(std::move(schema))});
}

void CatalogTransaction::PutUserType(UserType type) {
  const Oid oid = type.oid;
  Record({CatalogChange::Kind::kUserType, oid, "", std::make_shared<UserType>(std::move(type))});
}

void CatalogTransaction::PutRoutine(Routine routine) {
  routine.semantics_version = kSemanticsVersion;
  const Oid oid = routine.oid;
  reservation_.Grow(routine.EstimateMemoryBytes());
  Record({CatalogChange::Kind::kRoutine, oid, "", std::make_shared<Routine>(std::move(routine))});
}

void CatalogTransaction::PutStatistics(TableStatistics statistics) {
  const Oid oid = statistics.table_oid;
  Record(
      {CatalogChange::Kind::kStatistics, oid, "", std::make_shared<TableStatistics>(std::move(statistics))});
}

void CatalogTransaction::PutRole(Role role) {
  const Oid oid = role.oid;
  reservation_.Grow(static_cast<int64_t>(2 * sizeof role + Encode(role).size()));
  Record({CatalogChange::Kind::kRole, oid, "", std::make_shared<Role>(std::move(role))});
}

void CatalogTransaction::PutPrivileges(ObjectPrivileges privileges) {
  const Oid oid = privileges.object_oid;
  reservation_.Grow(static_cast<int64_t>(2 * (sizeof privileges + Encode(privileges).size())));
  Record(
      {CatalogChange::Kind::kPrivileges, oid, "", std::make_shared<ObjectPrivileges>(std::move(privileges))});
}

void CatalogTransaction::Remove(CatalogChange::Kind kind, Oid oid) {
  if (kind != CatalogChange::Kind::kStatistics && GetSnapshot()->FindPrivileges(oid) != nullptr)
    Record({CatalogChange::Kind::kPrivileges, oid});
  Record({kind, oid});
}

void CatalogTransaction::PutDatabaseSetting(std::string name, std::optional<std::string> value) {
  CatalogChange change{CatalogChange::Kind::kSetting, 0, name};
  if (value.has_value()) change.object = std::make_shared<DatabaseSetting>(DatabaseSetting{name, *value});
  Record(std::move(change));
}

void CatalogTransaction::Record(CatalogChange change) {
  StoreCatalogChange(transaction_, change);
  pinned_ = nullptr;  // A rollback to a savepoint has made the transaction writable again.
  if (scanned_ != nullptr) scanned_->is_outdated = true;
  changes_.push_back(std::move(change));
}

}  // namespace tusker::sql
