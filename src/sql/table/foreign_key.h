// Lookups on both sides of a foreign key. The child table references the parent table.
//
// A child's writer holds FOR KEY SHARE on the parent when it commits, and deleting a parent or changing its
// key takes FOR UPDATE. So once a parent is locked, no child that is missing from the latest committed state
// can commit.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/error.h"
#include "sql/catalog/catalog_snapshot.h"
#include "sql/catalog/catalog_transaction.h"
#include "sql/table/write_program.h"
#include "transaction/transaction.h"

namespace tusker::sql {

// The values of a foreign key's columns, in the constraint's order. Only LockChildRows accepts a NULL, which
// matches NULL.
using KeyValues = std::span<const Value>;

// Replaces `key` with the leading keys of `index` that are among `columns`, to which `values` is parallel.
void EncodeKeyPrefix(const Index& index, std::span<const int> columns, KeyValues values, std::string& key);

// Locks a table and returns its current descriptor, which `snapshot` then keeps alive. Null if it was
// dropped.
const Table* LockRelatedTable(ExecutionContext& context, Oid table_oid, transaction::TableLockMode mode,
                              std::shared_ptr<const CatalogSnapshot>& snapshot);

// The view in which a row lock conflicts with all that the isolation level must not overwrite.
inline transaction::ReadView GetLockView(const transaction::Transaction& transaction) {
  return transaction.UsesOneSnapshot() ? transaction::ReadView::kCurrent : transaction::ReadView::kLatest;
}

// Finds parent rows. Reuse one: it keeps its buffers.
class ParentLookup {
 public:
  // Locks the parent table.
  void Open(ExecutionContext& context, const Constraint& constraint);
  void Close();
  bool IsOpen() const { return parent_ != nullptr; }
  // False if the catalog has changed since Open, which may have replaced the parent's trees.
  bool IsCurrent(CatalogTransaction& catalog) const { return snapshot_ == catalog.GetSnapshot(); }

  // Returns false if there is no such row. A key that it has just found is not looked up again. Under
  // snapshot isolation, a parent that was inserted or deleted after the snapshot advances it or throws 40001.
  bool LockParent(KeyValues values);
  // For the commit, after which the snapshot does not matter: looks in the latest committed state.
  bool LockLatestParent(KeyValues values);

  const Table& GetParent() const { return *parent_; }

 private:
  bool LockKey(const transaction::RowLockOptions& options);
  bool LockThroughIndex(const transaction::RowLockOptions& options);

  transaction::Transaction* transaction_ = nullptr;
  const Constraint* constraint_ = nullptr;
  std::shared_ptr<const CatalogSnapshot> snapshot_;
  const Table* parent_ = nullptr;
  const Index* index_ = nullptr;
  std::string key_;
  std::string found_key_;
  std::string table_key_;
  transaction::RowBuffer entry_;
};

// Calls `visit` with each child row that has `values` in the latest committed state, after locking it in
// `mode`, until `visit` returns false. Under snapshot isolation, a lock for writing advances the snapshot or
// throws 40001 if the snapshot does not see that version.
void LockChildRows(ExecutionContext& context, const WriteProgram& child, const Constraint& constraint,
                   KeyValues values, transaction::RowLockMode mode,
                   absl::FunctionRef<bool(std::string_view key, transaction::RowView row)> visit);

// After no child with `values` is left in the latest committed state: if the snapshot still shows one,
// advances the snapshot past its removal, or throws 40001.
void AdvancePastRemovedChildren(ExecutionContext& context, const WriteProgram& child,
                                const Constraint& constraint, KeyValues values);

enum class ChildKey : uint8_t {
  kComplete,
  kExempt,   // By a NULL.
  kPartial,  // It breaks MATCH FULL.
};
// Copies the constraint's columns of a child row to `values`.
ChildKey GetChildKey(const Constraint& constraint, std::span<const Value> row, std::span<Value> values);
// Converts those values to the parent's types, in which keys are compared: a char(n) loses its padding as
// text.
void ConvertToParentTypes(const Table& child, const Constraint& constraint, const Table& parent,
                          std::span<Value> values);

Error MakePartialKeyError(ExecutionContext& context, const Table& child, const Constraint& constraint);

Error MakeMissingParentError(ExecutionContext& context, const Table& child, const Constraint& constraint,
                             const Table& parent, KeyValues values);
Error MakeStillReferencedError(ExecutionContext& context, const Table& child, const Constraint& constraint,
                               const Table& parent, KeyValues values);

// Throws 23503 unless every row of `child` satisfies `constraint`. The caller's locks keep the child's rows
// from losing their parents.
void ValidateForeignKey(ExecutionContext& context, const Table& child, const Constraint& constraint);

}  // namespace tusker::sql
