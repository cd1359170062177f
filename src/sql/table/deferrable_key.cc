#include "sql/table/deferrable_key.h"

#include "sql/expression/execution_context.h"
#include "sql/table/exclusion.h"
#include "sql/table/violations.h"
#include "transaction/cursor.h"

namespace tusker::sql {

void LockDeferrableKey(ExecutionContext& context, Oid constraint_oid) {
  context.transaction.LockTable(constraint_oid, transaction::TableLockMode::kExclusive);
}

void AdvancePastRemovedDuplicates(ExecutionContext& context, const Table& table, const Constraint& constraint,
                                  std::string_view key) {
  context.transaction.AdvancePastChangedEntries(table.FindIndex(constraint.index_oid)->tree_id,
                                                {key, transaction::GetPrefixUpperBound(key)},
                                                [](auto, auto) { return true; });
}

void CheckDeferrableKey(ExecutionContext& context, const Table& table, const Constraint& constraint,
                        std::string_view key) {
  constexpr transaction::ReadOptions kLatest{.view = transaction::ReadView::kLatest};
  const WriteProgram& program = WriteProgram::Get(context, table);
  const IndexProgram& index = program.GetIndexProgram(constraint.index_oid);
  if (constraint.kind == ConstraintKind::kExclusion)
    return ExclusionChecker(context, program, index).CheckStoredEntries(key);
  std::string previous_key;
  std::string previous_table_key;
  transaction::Cursor cursor;
  cursor.Open(context.transaction, index.index->tree_id, {key, transaction::GetPrefixUpperBound(key)},
              kLatest);
  while (cursor.Next()) {
    const std::string_view table_key = GetTableKey(cursor.GetKey(), cursor.GetRow().GetColumn(kLocatorField));
    const std::string_view index_key = cursor.GetKey().substr(0, cursor.GetKey().size() - table_key.size());
    if (index_key != previous_key) {
      previous_key = index_key;
      previous_table_key = table_key;
      continue;
    }
    transaction::RowBuffer stored_row;
    if (!context.transaction.Get(table.tree_id, table_key, stored_row, kLatest)) {
      ThrowError(sqlstate::kSerializationFailure, "could not serialize access due to concurrent update");
    }
    std::vector<Value> row(table.columns.size());
    program.DecodeRow(stored_row.GetRow(), row);
    if (!index.IsKeyConstrained(row)) continue;
    context.transaction.PrepareToReport(table.tree_id, previous_table_key);
    context.transaction.PrepareToReport(table.tree_id, table_key);
    ThrowUniqueViolation(context, table, index, row);
  }
}

}  // namespace tusker::sql
