// What writing to a table needs, compiled once for each version of its descriptor and of the signatures of
// the routines that it calls. Immutable.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/catalog/descriptors.h"
#include "sql/expression/compiled_expression.h"
#include "sql/table/key_codec.h"
#include "transaction/row.h"

namespace tusker::sql {

// Stored expressions name every object with its schema, so they bind without a search path.
BindContext MakeStoredExpressionContext(ExecutionContext& context);

// The functions of extensions that some expressions call. All roles share a WriteProgram, so each writer
// checks them. Other routines check their callers themselves.
struct ExtensionCalls {
  // Throws 42501 unless the current role may execute them all.
  void RequireExecution(ExecutionContext& context) const {
    if (!routine_oids.empty()) CheckPrivileges(context);
  }
  void CheckPrivileges(ExecutionContext& context) const;

  std::vector<Oid> routine_oids;
};

struct IndexProgram {
  struct Key {
    const CompiledExpression* expression;
    Representation representation;
    KeyOrder order;
  };

  const Index* index;
  std::vector<Key> keys;
  const CompiledExpression* predicate = nullptr;
  std::vector<int> predicate_columns;
  std::vector<int> input_columns;  // Of the keys, the predicate and the included columns.
  // Whether a foreign key could reference it, so that changing its columns needs a FOR UPDATE lock.
  bool is_referenceable = false;
  bool calls_routines = false;  // In a key or the predicate. See stale_entry_finder.h.
  bool does_only_predicate_call_routines = false;
  bool takes_entries = true;                   // False if it is unbuilt, or HasOutdatedUniqueKeys holds.
  const Constraint* deferrable_key = nullptr;  // See deferrable_key.h.
  ExtensionCalls key_calls;
  ExtensionCalls predicate_calls;

  // See exclusion.h.
  bool HasExclusionCheck() const { return index->IsExclusion() && !index->is_unique; }
  // Whether deferrable_key forbids another row with this row's key.
  bool IsKeyConstrained(std::span<const Value> row) const;
};

// An entry of a secondary index under construction. Reuse one: it keeps its buffers.
struct IndexEntry {
  std::string key;
  bool must_be_unique = false;
  transaction::RowView row;  // Points into `builder`.
  transaction::RowBuilder builder;
};

class WriteProgram : public DerivedState::Base {
 public:
  struct Check {
    const Constraint* constraint;
    const CompiledExpression* expression;
    bool calls_routines = false;

    // Whether the rows that the table already has count as valid. See pgwire::kRestoreSettingName.
    bool TrustsStoredRows(FunctionContext& session) const;
  };
  struct GeneratedColumn {
    int column_index;
    const CompiledExpression* expression = nullptr;
    std::vector<int> input_columns;
    ExtensionCalls calls;
    bool calls_routines = false;
  };

  // Valid for as long as `table`, which must not change afterwards.
  static const WriteProgram& Get(ExecutionContext& context, const Table& table);

  WriteProgram(ExecutionContext& context, const Table& written_table);

  Value DecodeColumn(transaction::RowView row, size_t column_index) const {
    if (column_index >= row.GetColumnCount()) return GetMissingValue(table.columns[column_index]);
    if (row.IsNull(column_index)) return {};
    return DecodeStored(representations[column_index], row.GetColumn(column_index));
  }
  // Dropped columns become NULL.
  void DecodeRow(transaction::RowView row, std::span<Value> values) const;
  void AddColumn(size_t column_index, Value value, transaction::RowBuilder& builder) const {
    if (value.IsNull()) return builder.AddNull();
    StoredBuffer buffer;
    builder.AddColumn(EncodeStored(representations[column_index], value, buffer));
  }
  // `values` may be a prefix of the columns.
  transaction::RowView EncodeRow(std::span<const Value> values, transaction::RowBuilder& builder) const;

  // In these, state.columns holds at least the index's input columns. They throw 54000 for a long key.
  // Replaces `key` with the encoded keys of the index. Returns true if one of them is NULL.
  bool EncodeKey(const IndexProgram& program, EvaluationState& state, std::string& key) const;
  // Returns false if the row does not satisfy the index's predicate.
  bool EncodeEntry(const IndexProgram& program, EvaluationState& state, std::string_view table_key,
                   IndexEntry& entry) const;
  // The same for a row that may not satisfy it.
  void EncodeUnfilteredEntry(const IndexProgram& program, EvaluationState& state, std::string_view table_key,
                             IndexEntry& entry) const;

  const IndexProgram& GetIndexProgram(Oid index_oid) const;
  bool CallsRoutines() const { return !statement_->routine_calls.empty(); }

  const Table& table;
  std::vector<Representation> representations;  // By column.
  std::vector<int> not_null_columns;
  std::vector<int> composite_columns;  // Also those that are arrays of a composite type.
  std::vector<Check> checks;           // Ordered by name, as PostgreSQL evaluates them.
  ExtensionCalls check_calls;
  std::vector<GeneratedColumn> generated_columns;
  std::vector<IndexProgram> indexes;  // Parallel to Table::indexes.
  const IndexProgram* primary_index = nullptr;
  std::span<const IndexProgram> secondary_indexes;
  std::vector<const Constraint*> foreign_keys;
  // Parallel to Table::triggers. Null without WHEN. The parameters are OLD and NEW.
  std::vector<const CompiledExpression*> trigger_conditions;
  std::vector<ExtensionCalls> trigger_calls;  // Likewise.
  std::vector<int> trigger_assigned_columns;  // Every column, if the table has a trigger.

 private:
  const CompiledExpression* Compile(std::string_view text, ExpressionRequest request,
                                    const BindContext& context, std::vector<int>* input_columns = nullptr);
  // Those that have been bound since the last call.
  ExtensionCalls TakeExtensionCalls(const CatalogSnapshot& catalog);
  IndexProgram CompileIndex(const Index& index, BindContext context);

  // Whether binding the expressions against `catalog` would give the same result.
  bool IsCurrent(const CatalogSnapshot& catalog) const;

  std::unique_ptr<BoundStatement> statement_;
  size_t taken_call_count_ = 0;
  std::string called_signatures_;  // See EncodeCalledSignatures.
  DerivedState alternative_;       // The program for other signatures.
};

// Issues the keys of a table without a primary key, in ascending order.
class RowIdGenerator {
 public:
  void Reset() { prefix_ = 0; }
  // Replaces `key`.
  void GenerateKey(ExecutionContext& context, std::string& key);

 private:
  int64_t prefix_ = 0;  // Unique to this generator, so that only its first row touches shared state.
  int64_t row_count_ = 0;
};

}  // namespace tusker::sql
