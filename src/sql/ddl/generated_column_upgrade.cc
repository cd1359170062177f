#include "sql/ddl/generated_column_upgrade.h"

#include <algorithm>
#include <string>
#include <vector>

#include "sql/catalog/outdated_indexes.h"
#include "sql/catalog/table_access.h"
#include "sql/ddl/schema_change.h"
#include "sql/expression/expression_compiler.h"
#include "sql/table/table_writer.h"
#include "sql/table/write_program.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

using transaction::RowStatus;
using transaction::RowView;
using transaction::WaitPolicy;

// Of the rows that one transaction locks.
constexpr size_t kMaxBatchRowCount = 256;
// A routine that is not really immutable could make rows look stale in every pass over the table.
constexpr int kMaxPassCount = 8;

Table CopyWithoutTriggers(Table table) {
  table.triggers.clear();
  return table;
}

// The work of one transaction. Its caller holds ROW EXCLUSIVE on the table.
class ColumnRepairer {
 public:
  ColumnRepairer(ExecutionContext& context, const Table& table, int column_index)
      : context_(context),
        table_(CopyWithoutTriggers(table)),
        column_index_(column_index),
        program_(WriteProgram::Get(context, table_)),
        reservation_(context.accountant, memory::Consumer::kOperators),
        arena_(context.accountant, memory::Consumer::kOperators),
        row_(table.columns.size()),
        state_{context.functions, &arena_, row_.data()} {
    const Column& column = table_.columns[column_index];
    current_ = std::ranges::find(program_.generated_columns, column_index,
                                 &WriteProgram::GeneratedColumn::column_index)
                   ->expression;
    BindContext bind_context = MakeStoredExpressionContext(context);
    if (!CanReproduceEarlierValues(*bind_context.catalog, table_, column)) return;
    statement_ = MakeExpressionStatement(&table_, bind_context);
    const ExpressionRequest request{ExpressionUsage::kGenerated, &table_, 0, column.GetType(), column.name};
    // Each row may be from another release.
    for (const BindingRules rules :
         {BindingRules::kAsciiNames, BindingRules::kWideningNullIf, BindingRules::kNoRoutineCollations}) {
      bind_context.rules = rules;
      earlier_.push_back(
          CompileExpression(*BindExpression(column.generation_expression, request, bind_context, *statement_),
                            statement_->arena));
    }
  }

  // Returns the keys of a batch of stale rows from `first_key` on, and counts the others that differ.
  std::vector<std::string> FindStaleKeys(std::string_view first_key, int64_t& unexplained_count) {
    std::vector<std::string> keys;
    transaction::Cursor cursor;
    cursor.Open(context_.transaction, table_.tree_id, {.lower = first_key}, {.is_bulk = true});
    while (keys.size() < kMaxBatchRowCount && cursor.Next()) {
      context_.functions.CheckInterrupts();
      const ValueState state = ClassifyValue(cursor.GetRow());
      unexplained_count += state == ValueState::kUnexplained ? 1 : 0;
      if (state != ValueState::kStale) continue;
      reservation_.Grow(std::ssize(cursor.GetKey()));
      keys.emplace_back(cursor.GetKey());
    }
    return keys;
  }

  // Returns how many of `keys` it has dealt with. It waits only for the first row, so that it deadlocks with
  // no writer.
  size_t RepairRows(std::span<const std::string> keys, int64_t& repaired_count) {
    RequireUnreferencedColumn();
    TableWriter writer(context_, table_);
    transaction::RowBuffer locked;
    size_t index = 0;
    for (; index < keys.size(); ++index) {
      const RowStatus status =
          context_.transaction.LockRow(table_.tree_id, keys[index],
                                       {.mode = transaction::RowLockMode::kUpdate,
                                        .wait_policy = index == 0 ? WaitPolicy::kWait : WaitPolicy::kSkip,
                                        .view = transaction::ReadView::kLatest},
                                       &locked);
      if (status == RowStatus::kBusy) break;
      if (status == RowStatus::kNotFound || ClassifyValue(locked.GetRow()) != ValueState::kStale) continue;
      writer.Update(keys[index], locked.GetRow(), row_, {&column_index_, 1});
      ++repaired_count;
    }
    writer.Finish();
    return index;
  }

 private:
  enum class ValueState : uint8_t { kCurrent, kStale, kUnexplained };

  // Leaves the row in row_.
  ValueState ClassifyValue(RowView row) {
    arena_.Reset();
    program_.DecodeRow(row, row_);
    if (IsStored(current_->Evaluate(state_))) return ValueState::kCurrent;
    const auto gives_value = [&](const CompiledExpression* earlier) {
      return IsStored(earlier->Evaluate(state_));
    };
    return earlier_.empty() || std::ranges::any_of(earlier_, gives_value) ? ValueState::kStale
                                                                          : ValueState::kUnexplained;
  }

  bool IsStored(Value value) {
    builder_.Reset();
    program_.AddColumn(column_index_, row_[column_index_], builder_);
    program_.AddColumn(column_index_, value, builder_);
    const RowView pair = builder_.Finish();
    return pair.IsNull(0) == pair.IsNull(1) && pair.GetColumn(0) == pair.GetColumn(1);
  }

  // A referential action would change other tables.
  void RequireUnreferencedColumn() const {
    const std::shared_ptr<const CatalogSnapshot> catalog = context_.catalog.GetSnapshot();
    for (const ForeignKeyReference& reference : catalog->GetReferences(table_.oid)) {
      const Constraint& key =
          *catalog->FindTable(reference.table_oid)->FindConstraint(reference.constraint_oid);
      if (Contains(key.referenced_columns, column_index_))
        ThrowError(sqlstate::kDependentObjectsStillExist, "foreign key \"{}\" references it", key.name);
    }
  }

  ExecutionContext& context_;
  const Table table_;
  const int column_index_;
  const WriteProgram& program_;
  memory::Reservation reservation_;  // For the keys of the batch.
  memory::Arena arena_;              // For one row.
  std::vector<Value> row_;
  EvaluationState state_;
  transaction::RowBuilder builder_;
  std::unique_ptr<BoundStatement> statement_;
  const CompiledExpression* current_ = nullptr;
  std::vector<const CompiledExpression*>
      earlier_;  // Empty if every other value counts as an earlier release's.
};

}  // namespace

// An update can move a stale row behind the batches, but cannot make a row stale. So the column is current
// once one scan of the whole table has found none.
void UpgradeGeneratedColumn(SchemaChange& change, GeneratedColumnUpgrade& upgrade) {
  int pass_count = 0;
  for (std::string first_key;; change.CommitAndBegin()) {
    change.Lock(upgrade.table_oid, TableLockMode::kRowExclusive);
    const TablePointer table = change.FindTable(upgrade.table_oid);
    if (table == nullptr || !IsGeneratedColumnOutdated(table->columns[upgrade.column_index])) return;
    RequireReadable(change.GetContext().catalog, *table);
    ColumnRepairer repairer(change.GetContext(), *table, upgrade.column_index);
    int64_t unexplained_count = 0;
    const std::vector<std::string> keys = repairer.FindStaleKeys(first_key, unexplained_count);
    if (!keys.empty()) {
      first_key = keys[repairer.RepairRows(keys, upgrade.repaired_count) - 1];
    } else if (!first_key.empty()) {
      if (++pass_count == kMaxPassCount)
        ThrowError(sqlstate::kProgramLimitExceeded, "its values still differ after {} passes", kMaxPassCount);
      first_key.clear();
    } else {
      upgrade.unexplained_count = unexplained_count;
      change.EditTable(table->oid, [&](Table& edited) {
        edited.columns[upgrade.column_index].has_current_functions = true;
      });
      return;
    }
  }
}

}  // namespace tusker::sql
