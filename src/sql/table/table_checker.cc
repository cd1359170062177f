#include "sql/table/table_checker.h"

#include <algorithm>

#include "sql/binder/stored_definition.h"
#include "sql/catalog/table_access.h"
#include "sql/expression/execution_context.h"
#include "sql/table/exclusion.h"
#include "sql/table/external_sort.h"
#include "sql/table/foreign_key.h"
#include "sql/table/violations.h"
#include "sql/types/format.h"
#include "sql/types/text.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

using transaction::RowView;

bool IsValidText(std::string_view text, Oid type = oid::kText) {
  try {
    ValidateUtf8(type == oid::kBpchar ? GetBpcharText(text) : text);
  } catch (const Error&) {
    return false;
  }
  return true;
}

bool IsTextType(Oid type) {
  return type == oid::kText || type == oid::kVarchar || type == oid::kBpchar || type == oid::kName ||
         type == oid::kJson;
}

class TableChecker {
 public:
  TableChecker(ExecutionContext& context, const Table& table)
      : context_(context),
        table_(table),
        program_(WriteProgram::Get(context, table)),
        arena_(context.accountant, memory::Consumer::kOperators),
        row_(table.columns.size()),
        state_{context.functions, &arena_, row_.data()},
        sorter_(context.spill_space, context.accountant, [&] { context.transaction.CheckInterruption(); }) {}

  std::vector<TableProblem> FindProblems() {
    for (const Index& index : table_.indexes) RequireIndexReadable(index);
    ScanRows([&](std::string_view key) { CheckRow(key); });
    for (const IndexProgram& index : program_.secondary_indexes) {
      if (index.index->is_valid) CheckIndex(index);
    }
    for (const Constraint* constraint : program_.foreign_keys) {
      if (constraint->is_validated) CheckForeignKey(*constraint);
    }
    CheckPolicies();
    return std::move(problems_);
  }

 private:
  void CheckPolicies() {
    const BindContext context = MakeStoredExpressionContext(context_);
    for (const StoredDefinition& definition : ListDefinitions(table_)) {
      if (definition.kind == StoredDefinition::Kind::kPolicy &&
          !TryRewrite(definition, context, *context.catalog))
        ReportProblem(table_.policies[definition.index].name, "policy is no longer valid", /*table_key=*/{});
    }
  }

  void RequireIndexReadable(const Index& index) {
    if (!index.is_valid) return;
    context_.transaction.RequireVisible(index.builder_transaction_id);
    if (CanReadIndex(context_.transaction, index)) return;
    ThrowError(sqlstate::kSerializationFailure, "index \"{}\" is newer than the transaction's snapshot",
               index.name);
  }

  // During `visit`, row_ holds the row.
  void ScanRows(absl::FunctionRef<void(std::string_view key)> visit) {
    transaction::Cursor cursor;
    cursor.Open(context_.transaction, table_.tree_id, {}, {.is_bulk = true});
    while (cursor.Next()) {
      arena_.Reset();
      program_.DecodeRow(cursor.GetRow(), row_);
      visit(cursor.GetKey());
    }
  }

  void CheckRow(std::string_view key) {
    if (program_.primary_index != nullptr) {
      program_.EncodeKey(*program_.primary_index, state_, entry_.key);
      if (entry_.key != key)
        ReportProblem(program_.primary_index->index->name, "row is stored under another key", key);
    }
    for (size_t index = 0; index < row_.size(); ++index) {
      const Column& column = table_.columns[index];
      if (row_[index].IsNull()) {
        if (column.is_not_null) ReportProblem(column.name, "null value in a not-null column", key);
      } else if (IsTextType(column.type_oid) && !IsValidText(row_[index].GetBytes(), column.type_oid)) {
        ReportProblem(column.name, "invalid UTF-8", key);
      }
    }
    for (const WriteProgram::Check& check : program_.checks) {
      if (!check.constraint->is_validated || check.TrustsStoredRows(context_.functions)) continue;
      const Value result = check.expression->Evaluate(state_);
      if (!result.IsNull() && !result.GetBool())
        ReportProblem(check.constraint->name, "check is violated", key);
    }
    for (const auto& [column, expression, input_columns, calls, calls_routines] :
         program_.generated_columns) {
      entry_.builder.Reset();
      program_.AddColumn(column, row_[column], entry_.builder);
      program_.AddColumn(column, expression->Evaluate(state_), entry_.builder);
      const RowView pair = entry_.builder.Finish();
      if (pair.IsNull(0) != pair.IsNull(1) || pair.GetColumn(0) != pair.GetColumn(1))
        ReportProblem(table_.columns[column].name, "generated value is wrong", key);
    }
  }

  // Sorts the entries that the rows call for, and merges them with the stored ones.
  void CheckIndex(const IndexProgram& index) {
    sorter_.Clear();
    ScanRows([&](std::string_view key) {
      if (program_.EncodeEntry(index, state_, key, entry_)) sorter_.Add(entry_.key, entry_.row.GetBytes());
    });
    sorter_.Finish();
    const auto report = [&](std::string_view description, std::string_view key, RowView entry) {
      ReportProblem(index.index->name, description, GetTableKey(key, entry.GetColumn(kLocatorField)));
    };
    constexpr std::string_view kSurplusEntry = "index entry matches no row";
    transaction::Cursor stored;
    stored.Open(context_.transaction, index.index->tree_id, {}, {.is_bulk = true});
    bool has_stored = stored.Next();
    std::string previous_key;
    while (sorter_.Next()) {
      context_.functions.CheckInterrupts();
      const std::string_view key = sorter_.GetKey();
      const RowView expected(sorter_.GetPayload());
      if (IsDuplicate(index, key, expected, previous_key)) report("duplicate key", key, expected);
      for (; has_stored && stored.GetKey() < key; has_stored = stored.Next())
        report(kSurplusEntry, stored.GetKey(), stored.GetRow());
      if (has_stored && stored.GetKey() == key && stored.GetRow().GetBytes() == expected.GetBytes()) {
        has_stored = stored.Next();
      } else {
        report("row has no index entry", key, expected);
      }
    }
    for (; has_stored; has_stored = stored.Next()) report(kSurplusEntry, stored.GetKey(), stored.GetRow());
  }

  // Stores the entry's key in `previous_key`, without the table's key that a deferrable index appends.
  bool IsDuplicate(const IndexProgram& index, std::string_view key, RowView entry,
                   std::string& previous_key) {
    if (index.HasExclusionCheck())
      return ExclusionChecker(context_, program_, index, /*read_options=*/{})
          .FindConflict(key, entry)
          .has_value();
    const std::string_view table_key = GetTableKey(key, entry.GetColumn(kLocatorField));
    if (index.deferrable_key != nullptr) key.remove_suffix(table_key.size());
    if (key != previous_key) {
      previous_key = key;
      return false;
    }
    return index.deferrable_key == nullptr || index.IsKeyConstrained(FetchRow(table_key));
  }

  // Sorted keys visit the parent's index in order, and each of them once.
  void CheckForeignKey(const Constraint& constraint) {
    std::shared_ptr<const CatalogSnapshot> snapshot;
    const Table& parent = *LockRelatedTable(context_, constraint.referenced_table_oid,
                                            transaction::TableLockMode::kAccessShare, snapshot);
    const Index& index = *parent.FindIndex(constraint.index_oid);
    RequireIndexReadable(index);
    sorter_.Clear();
    std::vector<Value> values;
    ScanRows([&](std::string_view key) {
      values.clear();
      for (const int column : constraint.columns) {
        if (!row_[column].IsNull()) values.push_back(row_[column]);
      }
      if (values.size() == constraint.columns.size()) {
        ConvertToParentTypes(program_.table, constraint, parent, values);
        EncodeKeyPrefix(index, constraint.referenced_columns, values, entry_.key);
        sorter_.Add(entry_.key, key);
      } else if (constraint.is_match_full && !values.empty()) {
        ReportProblem(constraint.name, "key is partly null", key);
      }
    });
    sorter_.Finish();
    std::string previous_key;
    bool has_parent = false;
    while (sorter_.Next()) {
      context_.functions.CheckInterrupts();
      if (sorter_.GetKey() != previous_key) {
        previous_key = sorter_.GetKey();
        has_parent = previous_key.size() <= kMaxKeyBytes &&
                     context_.transaction.Get(index.tree_id, previous_key, fetched_row_, {.columns = 0});
      }
      if (!has_parent) ReportProblem(constraint.name, "referenced row is missing", sorter_.GetPayload());
    }
  }

  // Empty if there is no such row. Valid until the next fetch.
  std::vector<Value> FetchRow(std::string_view key) {
    if (!context_.transaction.Get(table_.tree_id, key, fetched_row_)) return {};
    std::vector<Value> row(table_.columns.size());
    program_.DecodeRow(fetched_row_.GetRow(), row);
    return row;
  }

  void ReportProblem(const std::string& object_name, std::string_view description,
                     std::string_view table_key) {
    for (TableProblem& problem : problems_) {
      if (problem.object_name != object_name || problem.description != description) continue;
      ++problem.violation_count;
      return;
    }
    const std::vector<Value> row = FetchRow(table_key);
    std::string example;
    if (!row.empty() && program_.primary_index != nullptr)
      example = DescribeIndexKey(context_, table_, *program_.primary_index, row);
    problems_.push_back({object_name, description, 1, IsValidText(example) ? example : ""});
  }

  ExecutionContext& context_;
  const Table& table_;
  const WriteProgram& program_;
  memory::Arena arena_;  // For one row.
  std::vector<Value> row_;
  EvaluationState state_;
  ExternalSorter sorter_;
  IndexEntry entry_;
  transaction::RowBuffer fetched_row_;
  std::vector<TableProblem> problems_;
};

}  // namespace

std::vector<TableProblem> CheckTable(ExecutionContext& context, Oid table_oid) {
  std::shared_ptr<const CatalogSnapshot> snapshot;
  const Table* table =
      LockRelatedTable(context, table_oid, transaction::TableLockMode::kAccessShare, snapshot);
  const Index* index = snapshot->FindIndex(table_oid).index;
  if (table == nullptr && index == nullptr)
    ThrowError(sqlstate::kUndefinedTable, "relation with OID {} does not exist", table_oid);
  if (table == nullptr || table->kind != TableKind::kTable)
    ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not a table",
               table != nullptr ? table->name : index->name);
  return TableChecker(context, *table).FindProblems();
}

}  // namespace tusker::sql
