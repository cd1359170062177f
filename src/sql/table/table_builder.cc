#include "sql/table/table_builder.h"

#include <memory>

#include "sql/expression/execution_context.h"
#include "sql/table/stale_entry_finder.h"
#include "sql/table/tree_loader.h"
#include "sql/table/violations.h"
#include "sql/table/write_program.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

using transaction::ReadProtection;
using transaction::ReadView;
using transaction::RowView;

constexpr transaction::ReadOptions kBulkRead{
    .view = ReadView::kLatest, .protection = ReadProtection::kTableLock, .is_bulk = true};

[[noreturn]] void ThrowDuplicateKey(ExecutionContext& context, const WriteProgram& program,
                                    const IndexProgram& index, RowView stored_row) {
  std::vector<Value> row(program.table.columns.size());
  program.DecodeRow(stored_row, row);
  if (index.index->IsExclusion()) ThrowUniqueViolation(context, program.table, index, row);
  throw MakeConstraintError(context, sqlstate::kUniqueViolation, program.table, index.index->name,
                            fmt::format("could not create unique index \"{}\"", index.index->name),
                            DescribeIndexKey(context, program.table, index, row) + " is duplicated.");
}

// Writes rows to a table's own tree.
class RowLoader {
 public:
  RowLoader(ExecutionContext& context, const Table& table)
      : program(WriteProgram::Get(context, table)),
        row(table.columns.size()),
        context_(context),
        loader_(context, {table.tree_id}, TreeLoader::Tagging::kNone,
                [this](const TreeLoader::Duplicate& duplicate) {
                  ThrowDuplicateKey(context_, program, *program.primary_index, duplicate.entry.row);
                }) {}

  // `row` must hold the columns of the primary key.
  void Add(RowView stored_row) {
    for (const int column : program.not_null_columns) {
      const bool is_null = static_cast<size_t>(column) < stored_row.GetColumnCount()
                               ? stored_row.IsNull(column)
                               : !program.table.columns[column].missing_value.has_value();
      if (is_null) ThrowColumnHasNulls(context_, program.table, column);
    }
    EvaluationState state{context_.functions, nullptr, row.data()};
    if (program.primary_index == nullptr) {
      row_ids_.GenerateKey(context_, key_);
    } else {
      program.EncodeKey(*program.primary_index, state, key_);
    }
    loader_.Add(0, key_, stored_row);
  }

  void Finish() { loader_.Finish(); }

  const WriteProgram& program;
  std::vector<Value> row;

 private:
  ExecutionContext& context_;
  TreeLoader loader_;
  RowIdGenerator row_ids_;
  std::string key_;
};

}  // namespace

void ScanLatestRows(ExecutionContext& context, const Table& table,
                    absl::FunctionRef<void(std::string_view key, std::span<const Value> row)> visit) {
  const WriteProgram& program = WriteProgram::Get(context, table);
  std::vector<Value> row(table.columns.size());
  transaction::Cursor cursor;
  cursor.Open(context.transaction, table.tree_id, {}, kBulkRead);
  while (cursor.Next()) {
    program.DecodeRow(cursor.GetRow(), row);
    visit(cursor.GetKey(), row);
  }
}

void BuildIndex(ExecutionContext& context, const Table& table, const Index& index) {
  if (index.is_unbuilt) return;
  EntryEncoder encoder(context, table, index);
  TreeLoader loader(
      context, index.ListOwnTrees(), TreeLoader::Tagging::kNone, [&](const TreeLoader::Duplicate& duplicate) {
        transaction::RowBuffer row;
        context.transaction.Get(
            table.tree_id, GetTableKey(duplicate.entry.key, duplicate.entry.row.GetColumn(kLocatorField)),
            row, MakeLatestRead(ReadProtection::kTableLock));
        ThrowDuplicateKey(context, encoder.program, encoder.index_program, row.GetRow());
      });
  transaction::Cursor cursor;
  cursor.Open(context.transaction, table.tree_id, {}, kBulkRead);
  transaction::RowBuilder builder;
  while (cursor.Next()) {
    if (!encoder.Encode(cursor.GetKey(), cursor.GetRow())) continue;
    loader.Add(0, encoder.entry.key, encoder.entry.row);
    if (index.reverse_tree_id != 0)
      loader.Add(1, cursor.GetKey(), EncodeReverseEntry(encoder.entry.key, builder));
  }
  loader.Finish();
}

void CopyRows(ExecutionContext& context, const Table& source, const Table& target) {
  RowLoader loader(context, target);
  const IndexProgram* primary_index = loader.program.primary_index;
  const std::vector<int> key_columns =
      primary_index == nullptr ? std::vector<int>() : primary_index->input_columns;
  transaction::Cursor cursor;
  cursor.Open(context.transaction, source.tree_id, {}, kBulkRead);
  while (cursor.Next()) {
    const RowView stored_row = cursor.GetRow();
    for (const int column : key_columns) loader.row[column] = loader.program.DecodeColumn(stored_row, column);
    loader.Add(stored_row);
  }
  loader.Finish();
}

void ConvertRows(ExecutionContext& context, const Table& source, const Table& target, RowConverter convert) {
  RowLoader loader(context, target);
  memory::Arena arena(context.accountant, memory::Consumer::kOperators);
  EvaluationState state{context.functions, &arena, loader.row.data()};
  transaction::RowBuilder builder;
  ScanLatestRows(context, source, [&](std::string_view, std::span<const Value> source_row) {
    arena.Reset();
    convert(source_row, loader.row);
    for (const WriteProgram::GeneratedColumn& generated : loader.program.generated_columns) {
      // An existing column keeps its values, which its constraints have accepted, even if its function has
      // changed.
      if (generated.column_index >= std::ssize(source.columns))
        loader.row[generated.column_index] = generated.expression->Evaluate(state);
    }
    loader.Add(loader.program.EncodeRow(loader.row, builder));
  });
  loader.Finish();
}

bool BackfillIndex(ExecutionContext& context, const Table& table, const Index& index, std::string& next_key) {
  constexpr int kStepRowCount = 256;
  transaction::Transaction& transaction = context.transaction;
  EntryEncoder encoder(context, table, index);
  const IndexEntry& entry = encoder.entry;
  transaction::RowBuffer row;
  transaction::RowBuffer current_row;
  transaction::RowBuffer duplicate;
  transaction::RowBuilder builder;
  transaction::Cursor cursor;
  cursor.Open(transaction, table.tree_id, {.lower = next_key},
              {.view = ReadView::kLatest, .protection = ReadProtection::kConstraint, .is_bulk = true});
  for (int row_count = 0; cursor.Next(); ++row_count) {
    next_key = cursor.GetKey();
    if (row_count == kStepRowCount) return true;
    // Waiting only while it holds no row lock keeps the build out of deadlocks with writers.
    const transaction::RowStatus status = transaction.LockRow(
        table.tree_id, next_key,
        {.mode = transaction::RowLockMode::kShare,
         .wait_policy = row_count == 0 ? transaction::WaitPolicy::kWait : transaction::WaitPolicy::kSkip,
         .view = ReadView::kLatest,
         .leaves_stamp = false,
         .honors_stamp = false},
        &row);
    if (status == transaction::RowStatus::kBusy) return true;
    if (status == transaction::RowStatus::kNotFound) continue;
    const bool has_entry = encoder.Encode(next_key, row.GetRow());
    // A routine's write to any other row maintains the index, like that of another session.
    if (transaction.HasNestedWrites() &&
        (!transaction.Get(table.tree_id, next_key, current_row, MakeLatestRead(ReadProtection::kRowLock)) ||
         current_row.GetRow().GetBytes() != row.GetRow().GetBytes())) {
      ThrowError(sqlstate::kObjectInUse,
                 "a routine of index \"{}\" has changed the row that is being indexed", index.name);
    }
    if (!has_entry) continue;
    if (index.reverse_tree_id != 0) {
      if (ReadReverseEntry(transaction, index.reverse_tree_id, next_key)) continue;  // A writer has added it.
      transaction.Put(index.reverse_tree_id, next_key, EncodeReverseEntry(entry.key, builder));
    }
    if (!entry.must_be_unique) {
      transaction.Put(index.tree_id, entry.key, entry.row);
    } else if (!transaction.Insert(index.tree_id, entry.key, entry.row, &duplicate) &&
               duplicate.GetRow().GetColumn(kLocatorField) != entry.row.GetColumn(kLocatorField)) {
      ThrowDuplicateKey(context, encoder.program, encoder.index_program, row.GetRow());
    }
  }
  return false;
}

void ThrowColumnHasNulls(ExecutionContext& context, const Table& table, int column_index) {
  const std::string& column_name = table.columns[column_index].name;
  Error error = MakeConstraintError(
      context, sqlstate::kNotNullViolation, table, "",
      fmt::format("column \"{}\" of relation \"{}\" contains null values", column_name, table.name));
  error.column_name = column_name;
  throw error;
}

}  // namespace tusker::sql
