// Fills new trees from the latest committed rows of a table. The caller's table lock excludes writers, except
// where noted. Memory is bounded: what has to be sorted goes through the external sorter.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>

#include "sql/catalog/descriptors.h"
#include "sql/expression/execution_context.h"
#include "sql/table/inverted_entries.h"
#include "sql/table/write_program.h"
#include "sql/types/value.h"

namespace tusker::sql {

// Encodes the entries of one secondary index from stored rows.
class EntryEncoder {
 public:
  EntryEncoder(ExecutionContext& context, const Table& table, const Index& index)
      : program(WriteProgram::Get(context, table)),
        index_program(program.GetIndexProgram(index.oid)),
        arena_(context.accountant, memory::Consumer::kOperators),
        row_(table.columns.size()),
        state_{context.functions, &arena_, row_.data()} {}

  // Returns false if the row has no entry.
  bool Encode(std::string_view key, transaction::RowView stored_row) {
    DecodeRow(stored_row);
    return program.EncodeEntry(index_program, state_, key, entry);
  }

  InvertedEntries EncodeInverted(memory::Accountant& accountant, std::string_view key,
                                 transaction::RowView stored_row) {
    DecodeRow(stored_row);
    return {accountant, index_program, state_, key};
  }

  const WriteProgram& program;
  const IndexProgram& index_program;
  IndexEntry entry;

 private:
  void DecodeRow(transaction::RowView stored_row) {
    arena_.Reset();
    for (const int column : index_program.input_columns)
      row_[column] = program.DecodeColumn(stored_row, column);
  }

  memory::Arena arena_;
  std::vector<Value> row_;
  EvaluationState state_;
};

// Calls `visit` with the key and the values of each row. They are valid during the call.
void ScanLatestRows(ExecutionContext& context, const Table& table,
                    absl::FunctionRef<void(std::string_view key, std::span<const Value> row)> visit);

// `index` is a secondary index of `table` with an empty tree. Throws 23505 for a duplicate key.
void BuildIndex(ExecutionContext& context, const Table& table, const Index& index);

// Sets a new row from an old one. The bytes that it points to must be valid until the next call.
using RowConverter = absl::FunctionRef<void(std::span<const Value> old_row, std::span<Value> new_row)>;

// Both fill the empty tree of `target` from `source`, whose primary key may differ, and build no secondary
// index. They throw 23505 for a duplicate key and 23502 for a NULL in a NOT NULL column.
// For tables with the same columns.
void CopyRows(ExecutionContext& context, const Table& source, const Table& target);
// Also computes the generated columns.
void ConvertRows(ExecutionContext& context, const Table& source, const Table& target, RowConverter convert);

// One step of a build during which writers run and maintain `index` themselves. Adds the entries of some
// rows from `next_key` on, under row locks, and advances `next_key`. Commit after each step. Returns false
// when no row is left.
bool BackfillIndex(ExecutionContext& context, const Table& table, const Index& index, std::string& next_key);

[[noreturn]] void ThrowColumnHasNulls(ExecutionContext& context, const Table& table, int column_index);

}  // namespace tusker::sql
