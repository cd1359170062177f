// The places to which a program sends the rows of its statements.
#pragma once

#include <vector>

#include "sql/executor/row_store.h"
#include "sql/functions/function.h"
#include "sql/plpgsql/host.h"

namespace tusker::sql::plpgsql {

struct TypedValue {
  Value value;
  Type type;
  RowShape fields;  // Of a record, if they are known. They say more than the value does: see RowField.
};

struct Row {
  RowShape fields;
  std::span<Value> values;
  bool is_missing = false;  // The query had no such row, and `values` are NULL.
};

// `record` is not NULL. The result points into it and into `arena`.
Row UnpackRecord(Value record, memory::Arena& arena);
Value PackRecord(RowShape fields, const Value* values, memory::Arena& arena);

// Applies the assignment cast, or converts through text if there is none.
Value ConvertValue(TypedValue source, Type target, FunctionContext& context, memory::Arena& arena);

// The same, for a field. A record also gets the fields that `target` has for it.
Value ConvertField(TypedValue source, const RowField& target, FunctionContext& context, memory::Arena& arena);

// Converts a row of a routine's result to the `expected` fields. A single record stands for its fields,
// unless the result is a scalar, which `expected` describes as one field without a name.
// Throws 42804 if the counts differ or a type has no assignment cast.
std::span<Value> ConvertResultRow(RowShape fields, const Value* values, RowShape expected,
                                  FunctionContext& context, memory::Arena& arena);

// Throws 42804 if a field's type differs from the expected one. Does not compare the counts.
void RequireSameTypes(RowShape fields, RowShape expected, FunctionContext& context);

// For the last query of an SQL function, which DDL may have changed since its creation. Throws 42P13 unless
// ConvertResultRow can convert its rows.
void RequireAssignableColumns(RowShape columns, RowShape expected);

// Keeps the first row in an arena, and counts the rows up to a limit.
class FirstRowSink final : public RowSink {
 public:
  FirstRowSink(memory::Arena& arena, uint64_t max_row_count) : arena_(arena), max_row_count_(max_row_count) {}

  void Start(RowShape columns) override;
  bool AddRow(const Value* row) override;
  void SetOutputArguments(std::span<const int> indexes) override {
    output_arguments_.assign(indexes.begin(), indexes.end());
  }

  // Its values are NULL if there was no row.
  const Row& GetRow() const { return row_; }
  uint64_t GetRowCount() const { return row_count_; }
  const std::vector<int>& GetOutputArguments() const { return output_arguments_; }

 private:
  memory::Arena& arena_;
  const uint64_t max_row_count_;
  uint64_t row_count_ = 0;
  Row row_;
  std::vector<int> output_arguments_;
};

// Keeps all rows of a query, for a loop or a cursor. They spill to disk past the operator budget.
class StoredResult final : public RowSink {
 public:
  explicit StoredResult(ExecutionContext& context)
      : arena_(context.accountant, memory::Consumer::kOperators),
        store_(context.spill_space, context.accountant) {}

  void Start(RowShape columns) override;
  bool AddRow(const Value* row) override;

  int64_t GetRowCount() const { return static_cast<int64_t>(store_.GetRecordCount()); }
  // Valid until the next call. Its values are NULL if there is no row with this index.
  const Row& ReadRow(int64_t index);

  bool is_from_modification = false;
  int64_t position = 0;  // Of a cursor: the number of the last row that it has fetched, from 1.

 private:
  memory::Arena arena_;
  RowStore store_;
  RowStore::Reader reader_{store_};
  std::string record_;
  Row row_;
};

// The result of a set-returning function.
class ResultSet final : public RowSink, public RowGenerator {
 public:
  // `fields` outlives it. If it is empty, each row is one value of `result_type`.
  ResultSet(ExecutionContext& context, RowShape fields, Type result_type);

  bool IsEmpty() const { return store_.GetRecordCount() == 0; }
  // For RETURN NEXT.
  void AddResult(RowShape fields, const Value* values);
  // Call it before the set is the sink of a statement.
  // Without `allows_casts`, its columns must have the result's types.
  void BeginQuery(bool allows_casts) {
    query_start_index_ = store_.GetRecordCount();
    allows_casts_ = allows_casts;
  }

  void Start(RowShape columns) override;
  bool AddRow(const Value* row) override;
  bool GenerateRow(memory::Arena& row_arena, Value* columns) override;

 private:
  FunctionContext& functions_;
  const RowField single_field_;
  const RowShape fields_;
  memory::Arena arena_;
  RowStore store_;
  RowStore::Reader reader_{store_};
  std::string record_;
  RowShape query_columns_;
  uint64_t query_start_index_ = 0;
  bool allows_casts_ = true;
  // The store cannot remove the rows of an attempt that was rerun, so readers skip these ranges.
  std::vector<std::pair<uint64_t, uint64_t>> discarded_ranges_;
  size_t next_range_index_ = 0;
  uint64_t next_row_index_ = 0;
};

}  // namespace tusker::sql::plpgsql
