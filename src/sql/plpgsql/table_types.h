// Follows the schema changes, during one call, of the tables whose types the call has copied. Internal to
// this directory.
#pragma once

#include <map>
#include <vector>

#include "sql/plpgsql/program.h"
#include "sql/plpgsql/row_sinks.h"

namespace tusker::sql::plpgsql {

// A method that notices another transaction's change reruns the outermost statement, which compiles the
// routine again. The rest serves a call that has made the change itself, or cannot be rerun. Its errors are
// 0A000 and not 40001, because a client's retry would repeat what the call has committed.
class TableTypes {
 public:
  // `result_fields` are those that the caller expects.
  TableTypes(const Program& program, Host& host, RowShape result_fields);

  // Whether a variable or the result has the type of a table or of its column.
  bool IsActive() const { return program_.has_table_types || has_result_table_; }
  // Whether the type of a variable has ever been outdated.
  bool HasChanges() const { return !changes_.empty(); }

  // Compares the types with the tables if the catalog has a new version. Returns HasChanges().
  bool DetectChanges() {
    if (IsActive() && functions_.GetCatalogTransaction().GetVersion() != compared_version_)
      CompareWithCatalog();
    return HasChanges();
  }

  // Keeps the table of a row variable from changing until the transaction ends.
  void LockVariableTable(Slot slot);
  // The same for the result's tables. Throws if they no longer have the fields that the caller expects.
  void LockResultTables();

  // These use the state of the last DetectChanges. `fields` are those that the variable has now.

  // For a row variable that is NULL.
  RowShape ChooseNullFields(Slot slot, RowShape fields) const;
  // For a row variable that is about to be assigned a row with `row_fields`.
  RowShape ChooseAssignedFields(Slot slot, RowShape fields, RowShape row_fields) const;
  // Throws unless `fields` are the columns of the variable's table.
  void RequireCurrentFields(Slot slot, RowShape fields) const;
  // The number of columns of the variable's table, or 0 if they have never changed.
  size_t GetChangedColumnCount(Slot slot) const;
  // Returns `row`, a variable's value, with the columns that were appended to its table. They have the values
  // that ADD COLUMN gave the stored rows. Or returns it with the columns' wider types, or with the current
  // names of its remaining columns. Throws after any other change. `assigned_column_count` is the result of
  // GetChangedColumnCount when the row was assigned.
  TypedValue ExtendToCurrentFields(Slot slot, TypedValue row, size_t assigned_column_count) const;
  // `converted` is `source` as `target`, which is a column as the variable knows it. Throws if that
  // conversion has lost something that the column's current type would keep. With `is_element`, they are
  // elements of its array.
  void RequireNoLoss(Slot slot, const RowField& target, TypedValue source, Value converted,
                     bool is_element) const;

 private:
  struct Change {
    RowShape current_fields;        // Empty if the table has been dropped.
    std::vector<RowShape> history;  // Each list of columns that the call has seen, once.
    bool is_swapped = false;        // The declared table exists, but another one has its name.
  };

  void CompareWithCatalog();
  void CompareVariable(Slot slot, const CatalogSnapshot& catalog);
  void CompareResult(RowShape fields, const CatalogSnapshot& catalog);
  void TryRerun(Oid declared_table_oid, Oid current_table_oid);
  const Change* FindChange(Slot slot) const;
  std::optional<TypedValue> SelectRemainingFields(Slot slot, TypedValue row, RowShape fields) const;
  TypedValue WidenFields(Slot slot, TypedValue row, RowShape fields) const;
  [[noreturn]] void ThrowOutdatedVariable(Slot slot) const;

  const Program& program_;
  Host& host_;
  CatalogFunctionContext& functions_;
  const RowShape result_fields_;
  bool has_result_table_ = false;
  std::optional<uint64_t> compared_version_;
  std::string outdated_result_table_;  // Its name, or empty.
  std::map<Slot, Change> changes_;
};

}  // namespace tusker::sql::plpgsql
