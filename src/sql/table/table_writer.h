#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/types/value.h"

namespace tusker::sql {

// The columns, in ascending order, whose old values TableWriter needs. Reading no others lets the snapshot
// advance more often.
std::vector<int> GetUpdateInputColumns(const Table& table, std::span<const int> assigned_columns);
std::vector<int> GetDeleteInputColumns(const Table& table);

// Changes the rows of one table during one statement. It maintains the indexes, computes generated columns,
// and enforces NOT NULL, CHECK, UNIQUE and foreign keys, locking the other tables that those involve.
//
// The caller holds ROW EXCLUSIVE on the table. A row is one Value per column of the table, of the column's
// type and with defaults applied. A key is the table's key, as a scan reports it. Every method may park and
// throw. Construction does not allocate once the thread has run a few statements.
class TableWriter {
 public:
  TableWriter(ExecutionContext& context, const Table& table);
  ~TableWriter();

  // Sets the generated columns of `row`, which stay valid until the next call.
  void Insert(std::span<Value> row);

  // For ON CONFLICT. Inserts the row and returns true, unless it conflicts in one of `arbiters` (unique
  // indexes of the table; empty means all of them). Then it changes nothing.
  bool InsertUnlessConflicting(std::span<Value> row, std::span<const Index* const> arbiters);
  // After InsertUnlessConflicting returned false: locks the conflicting row, stores all of its columns in
  // `row`, and returns its key. Both are valid until the next insert. Throws 21000 if this statement wrote
  // that row.
  std::string_view LockConflictingRow(std::span<Value> row);

  // `old_row` holds GetUpdateInputColumns. `new_row` is a copy of it with `assigned_columns` (ascending)
  // replaced. Both return false, changing nothing, if this statement has already changed the row.
  bool Update(std::string_view key, std::span<const Value> old_row, std::span<Value> new_row,
              std::span<const int> assigned_columns);
  // `old_row` holds GetDeleteInputColumns.
  bool Delete(std::string_view key, std::span<const Value> old_row);

  // Runs referential actions and the foreign key checks that had to wait for the end of the statement. Call
  // it once, after every writer of the statement has written its last row.
  void Finish();

 private:
  class Implementation;

  Implementation* implementation_;
};

// Runs the checks of deferred constraints. Call it as a statement of its own before a commit, if
// CatalogTransaction::attachment is not null.
void CheckDeferredConstraints(ExecutionContext& context);

}  // namespace tusker::sql
