#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "sql/catalog/descriptors.h"
#include "sql/parser/routine_kinds.h"
#include "sql/types/value.h"
#include "transaction/transaction.h"

namespace tusker::sql {

class RowWriter;

// Changes the rows of one table during one statement. It maintains the indexes, computes generated columns,
// and enforces NOT NULL, CHECK, UNIQUE and foreign keys, locking the other tables that those involve.
//
// The caller holds ROW EXCLUSIVE on the table. A row is one Value per column of the table, of the column's
// type and with defaults applied. A key is the table's key, as a scan reports it. Every method may park and
// throw. Construction does not allocate once the thread has run a few statements.
class TableWriter {
 public:
  // The further writers of a statement pass its `first` one, which outlives them.
  TableWriter(ExecutionContext& context, const Table& table, TableWriter* first = nullptr);
  ~TableWriter();

  // Whether a constraint, generated column, index or trigger condition of the table calls a routine.
  bool CallsRoutines() const;

  // Call it before the first change, even if none follows, for the statement triggers. `event` is a bit of
  // trigger_type.
  void BeginStatement(uint8_t event, std::span<const int> assigned_columns = {});
  // Call it after the last change, if other writers of the statement may still make some.
  void EndStatement();

  // Looks up the parents of written rows in Finish instead of at once, for a statement that may go on to
  // remove
  // them. The foreign key then fails, instead of cascading to a row that the statement has just written.
  void PostponeParentChecks();

  // `check` runs for each new row, in the caller's span, after its BEFORE triggers and generated columns and
  // before its constraints.
  void SetPolicyCheck(std::function<void(bool is_update)> check);

  // The inserts keep the row's value for a generated column in `columns` whose expression calls a routine.
  // With triggers, which can change its inputs, they do not. `columns` must outlive the writer. See
  // pgwire::kRestoreSettingName.
  void SetSuppliedColumns(std::span<const int> columns);

  // Call it once for each row, before any of the insert methods. Returns false if a trigger cancels the
  // insert. The values that triggers set stay valid until the next call.
  bool FireBeforeInsert(std::span<Value> row);

  // Sets the generated columns of `row`, which stay valid until the next call.
  void Insert(std::span<Value> row);

  // Like Insert, but sorts the rows before it writes them, so a later call or Finish may report
  // this row's duplicate key. GetFailedRowNumber then returns `row_number`. For bulk loads; do not mix it
  // with the other changes, and call no routine before Finish.
  void InsertBatched(std::span<Value> row, int64_t row_number);
  std::optional<int64_t> GetFailedRowNumber() const;

  // For ON CONFLICT. Inserts the row and returns true, unless it conflicts in one of `arbiters` (unique
  // indexes of the table; empty means all of them). Then it changes nothing.
  bool InsertUnlessConflicting(std::span<Value> row, std::span<const Index* const> arbiters);
  // After InsertUnlessConflicting returned false: locks the conflicting row and returns it, valid until the
  // next insert. Returns nothing if it has been deleted or no longer conflicts (READ COMMITTED): try the
  // insert again. Throws 21000 if this statement wrote that row.
  std::optional<transaction::Entry> LockConflictingRow();

  // `old_row` is what Transaction::LockRow returned, with at least kNoKeyUpdate. The writer takes kUpdate if
  // a unique column really changes. Only `assigned_columns` of `new_row` need to be set. The writer sets the
  // generated ones, and may set others to their old values. Returns false if a trigger cancels the update.
  bool Update(std::string_view key, transaction::RowView old_row, std::span<Value> new_row,
              std::span<const int> assigned_columns);
  // Changes nothing. Returns false if the outcome of that Update could depend on another row, through an
  // index or a foreign key. Otherwise throws what it would throw.
  bool CheckIsolatedUpdate(transaction::RowView old_row, std::span<Value> new_row,
                           std::span<const int> assigned_columns);
  // `old_row` is what Transaction::LockRow returned, with kUpdate. Returns false if a trigger cancels the
  // delete.
  bool Delete(std::string_view key, transaction::RowView old_row);
  // After a successful Insert, InsertUnlessConflicting or Update: the row's key, until the next change.
  std::string_view GetWrittenKey() const;
  // Whether an Update or Delete has waited for storage since the last call.
  bool TakeIndexMiss();
  // Starts reading a stored row's entries in the indexes that those writes have changed.
  void PrefetchMissedIndexes(std::string_view key, transaction::RowView row);

  // Runs referential actions, the AFTER triggers, and the foreign key checks that had to wait for the end of
  // the statement. Call it once, after every writer of the statement has written its last row.
  void Finish();

 private:
  const transaction::Engine& engine_;
  std::unique_ptr<RowWriter> writer_;
};

// Runs the checks of deferred constraints. Call it as a statement of its own before a commit, if
// CatalogTransaction::attachment is not null.
void CheckDeferredConstraints(ExecutionContext& context);

// Runs the checks that wait for the commit, and leaves them queued. An empty `constraint_oids` means all.
void RunDeferredChecks(ExecutionContext& context, std::span<const Oid> constraint_oids);

// SET CONSTRAINTS. An empty `constraint_oids` means all.
void SetConstraintMode(ExecutionContext& context, std::span<const Oid> constraint_oids, bool is_deferred);

}  // namespace tusker::sql
