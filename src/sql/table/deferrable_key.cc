#include "sql/table/deferrable_key.h"

#include "common/units.h"
#include "io/fiber.h"
#include "sql/expression/execution_context.h"
#include "sql/table/exclusion.h"
#include "sql/table/violations.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

using transaction::ReadProtection;

// Without the table's key, which follows it in the entry's.
std::string_view GetIndexKey(std::string_view entry_key, transaction::RowView entry) {
  return entry_key.substr(0,
                          entry_key.size() - GetTableKey(entry_key, entry.GetColumn(kLocatorField)).size());
}

// Returns false if a duplicate has been deleted during the check.
bool TryCheckUniqueKey(ExecutionContext& context, const WriteProgram& program, const IndexProgram& index,
                       std::string_view key, ReadProtection protection) {
  const transaction::ReadOptions options = MakeLatestRead(protection);
  transaction::Transaction& transaction = context.transaction;
  const transaction::TreeId tree = index.index->tree_id;
  std::string previous_key;
  std::string previous_entry_key;
  transaction::Cursor cursor;
  cursor.Open(transaction, tree, {key, transaction::GetPrefixUpperBound(key)}, options);
  while (cursor.Next()) {
    const std::string_view index_key = GetIndexKey(cursor.GetKey(), cursor.GetRow());
    if (index_key != previous_key) {
      previous_key = index_key;
      previous_entry_key = cursor.GetKey();
      continue;
    }
    transaction::RowBuffer stored_row;
    if (!transaction.Get(program.table.tree_id, cursor.GetKey().substr(index_key.size()), stored_row,
                         options))
      return false;
    std::vector<Value> row(program.table.columns.size());
    program.DecodeRow(stored_row.GetRow(), row);
    if (!index.IsKeyConstrained(row)) continue;
    if (!transaction.PrepareToReport(tree, previous_entry_key) ||
        !transaction.PrepareToReport(tree, cursor.GetKey()))
      return false;
    ThrowUniqueViolation(context, program.table, index, row);
  }
  return true;
}

transaction::TransactionId FindCommittingWriter(ExecutionContext& context, const Table& table,
                                                const Constraint& constraint, std::string_view key) {
  const WriteProgram& program = WriteProgram::Get(context, table);
  const IndexProgram& index = program.GetIndexProgram(constraint.index_oid);
  if (constraint.kind == ConstraintKind::kExclusion)
    return ExclusionChecker(context, program, index).FindCommittingWriter(key);
  const std::string upper_key = transaction::GetPrefixUpperBound(key);
  const transaction::TransactionId writer = context.transaction.FindActiveWriter(
      index.index->tree_id, {key, upper_key}, [](auto, auto* entry) { return entry != nullptr; },
      /*must_be_committing=*/true);
  if (writer == 0) return 0;
  // This transaction may have erased its own entry since.
  transaction::Cursor cursor;
  cursor.Open(context.transaction, index.index->tree_id, {key, upper_key},
              MakeLatestRead(ReadProtection::kOwnEntry));
  return cursor.Next() ? writer : 0;
}

}  // namespace

transaction::TransactionId CheckKeyAtCommit(ExecutionContext& context, const Table& table,
                                            const Constraint& constraint, std::string_view key) {
  transaction::Transaction& transaction = context.transaction;
  const std::optional<uint64_t> period = transaction.FindExclusiveCommitPeriod();
  if (period) {
    CheckDeferrableKey(context, table, constraint, key, ReadProtection::kOwnEntry);
    if (period == transaction.FindExclusiveCommitPeriod()) return 0;
  }
  while (const transaction::TransactionId writer = FindCommittingWriter(context, table, constraint, key)) {
    if (writer < transaction.GetIdIfAssigned()) return writer;
    // The younger one commits, or sees this one and waits for its end. So a wait for a lock could deadlock.
    io::SleepFor(kMillisecond);
    transaction.CheckInterruption();
  }
  // This finds a writer that has committed during the search.
  CheckDeferrableKey(context, table, constraint, key, ReadProtection::kOwnEntry);
  return 0;
}

void AdvancePastRemovedDuplicates(ExecutionContext& context, const Table& table, const Constraint& constraint,
                                  std::string_view key) {
  context.transaction.AdvancePastChangedEntries(table.FindIndex(constraint.index_oid)->tree_id,
                                                {key, transaction::GetPrefixUpperBound(key)},
                                                [](auto, auto) { return true; });
}

void CheckDeferrableKey(ExecutionContext& context, const Table& table, const Constraint& constraint,
                        std::string_view key, ReadProtection protection) {
  const WriteProgram& program = WriteProgram::Get(context, table);
  const IndexProgram& index = program.GetIndexProgram(constraint.index_oid);
  if (constraint.kind == ConstraintKind::kExclusion)
    return ExclusionChecker(context, program, index, MakeLatestRead(protection)).CheckStoredEntries(key);
  while (!TryCheckUniqueKey(context, program, index, key, protection))
    context.transaction.CheckInterruption();
}

}  // namespace tusker::sql
