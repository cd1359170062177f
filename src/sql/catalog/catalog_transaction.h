#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/catalog.h"

namespace tusker::transaction {
class Transaction;
}  // namespace tusker::transaction

namespace tusker::sql {

struct SequencePosition {
  bool operator==(const SequencePosition&) const = default;

  int64_t last_value = 0;
  bool is_called = false;
};

// A transaction's view of the catalog: its own uncommitted changes over the latest committed version. A plain
// reader passes over the versions that are not durable, unless its session depends on them anyway.
// Construction allocates nothing. Destruction without Commit discards the changes. Not thread-safe.
//
// To run a statement: bind and plan against GetSnapshot(), lock the plan's tables, and start again if
// GetVersion() no longer equals the version of the plan's snapshot.
class CatalogTransaction {
 public:
  // State that sql/table keeps until the transaction ends: deferred constraint checks.
  struct Attachment {
    virtual ~Attachment() = default;
    // For savepoints. A new attachment is at mark 0.
    virtual uint32_t GetMark() const = 0;
    virtual void RollbackTo(uint32_t mark) = 0;
  };

  CatalogTransaction(Catalog& catalog, transaction::Transaction& transaction)
      : catalog_(catalog),
        transaction_(transaction),
        reservation_(catalog.GetAccountant(), memory::Consumer::kCatalog) {}

  Catalog& GetCatalog() const { return catalog_; }
  transaction::Transaction& GetTransaction() const { return transaction_; }

  // The commit of the newest version that this transaction may use.
  uint64_t GetLatestVersionLsn() { return FindBaseVersion().commit_lsn; }
  // Both make the session's output wait until the version is durable.
  uint64_t GetVersion();
  // The current version. Copy the pointer to use descriptors after the next call on this object.
  const std::shared_ptr<const CatalogSnapshot>& GetSnapshot();

  // For a read-only transaction under snapshot isolation that lists the schema and then reads the rows, as
  // pg_dump does. Fixes the version that GetListedSnapshot returns at the one of the row snapshot. Does
  // nothing if that would need an advance that is refused. Call it in a statement that has read nothing yet.
  void PinListedSnapshot();
  // The version that the system tables and the catalog functions show.
  const std::shared_ptr<const CatalogSnapshot>& GetListedSnapshot() {
    if (pinned_ != nullptr) return pinned_;
    return scanned_ != nullptr && scanned_->is_in_use ? scanned_->snapshot : GetSnapshot();
  }
  // Runs `scan`, which produces the rows of a system table. Under snapshot isolation, GetListedSnapshot
  // meanwhile returns the version of the row snapshot, with the transaction's own changes.
  void RunSystemScan(absl::FunctionRef<void()> scan);
  // Throws 40001 if the rows of `table` would not match the pinned version.
  void RequireAsListed(const Table& table) {
    if (pinned_ != nullptr && table.kind != TableKind::kVirtual) CompareWithPinned(table);
  }

  // Take a mark with each savepoint and before each statement, and roll back to it together with the
  // transaction, also before a statement is rerun.
  size_t GetMark() const {
    marked_count_ = changes_.size();
    return changes_.size() | (attachment == nullptr ? 0 : size_t{attachment->GetMark()} << 32);
  }
  void RollbackTo(size_t mark);
  bool HasChanges() const { return !changes_.empty(); }
  std::span<const CatalogChange> GetChanges() const { return changes_; }

  // Calls `commit`, which commits the transaction and returns its LSN, and publishes the changes before
  // anyone who waited for the transaction's locks can read the catalog. Returns the LSN.
  uint64_t Commit(absl::FunctionRef<uint64_t()> commit) {
    return changes_.empty() ? commit() : catalog_.CommitAndPublish(changes_, commit);
  }

  // None of these is transactional, and none repeats a value after a crash.
  Oid AllocateOid();  // Always even.
  int64_t AllocateRowIdPrefix();
  // `sequence` has kind kSequence. Throws 2200H at the end of a sequence that does not cycle.
  int64_t AdvanceSequence(const Table& sequence);
  // Both throw 22003 if the value is out of bounds.
  static void CheckSequenceValue(const Table& sequence, int64_t value);
  void SetSequencePosition(const Table& sequence, SequencePosition position);
  SequencePosition GetSequencePosition(const Table& sequence);

  // For sql/ddl. The caller holds a lock that excludes other changes of the same object.
  void PutTable(Table table);
  void PutSchema(Schema schema);
  void PutUserType(UserType type);
  void PutRoutine(Routine routine);
  void PutRole(Role role);
  void PutPrivileges(ObjectPrivileges privileges);
  void PutStatistics(TableStatistics statistics);
  void Remove(CatalogChange::Kind kind, Oid oid);
  // Without a value, removes the default.
  void PutDatabaseSetting(std::string name, std::optional<std::string> value);

  std::unique_ptr<Attachment> attachment;

 private:
  struct ScannedVersion {
    uint64_t snapshot_lsn = 0;
    memory::Reservation reservation;
    std::shared_ptr<const CatalogSnapshot> snapshot;
    bool is_in_use = false;
    bool is_outdated = false;  // `changes_` has changed since.
  };

  const Catalog::CommittedVersion& FindBaseVersion();
  std::unique_ptr<ScannedVersion> BuildScannedVersion();
  // The last result of GetSnapshot, whose descriptors stay valid.
  const CatalogSnapshot& GetBoundSnapshot() { return snapshot_ != nullptr ? *snapshot_ : *GetSnapshot(); }
  void CompareWithPinned(const Table& table);
  void Record(CatalogChange change);

  Catalog& catalog_;
  transaction::Transaction& transaction_;
  memory::Reservation reservation_;  // For the tables in changes_.
  std::vector<CatalogChange> changes_;
  std::shared_ptr<const CatalogSnapshot> snapshot_;
  std::shared_ptr<const CatalogSnapshot> pinned_;
  std::unique_ptr<ScannedVersion> scanned_;
  uint64_t pinned_snapshot_lsn_ = 0;
  uint64_t base_version_ = 0;          // The committed version under snapshot_.
  mutable uint32_t marked_count_ = 0;  // No rollback stops between later changes, so they can be merged.
  uint32_t applied_count_ = 0;         // How many of changes_ snapshot_ includes.
};

}  // namespace tusker::sql
