#include "sql/ddl/table_storage.h"

#include "sql/catalog/outdated_indexes.h"
#include "sql/catalog/table_access.h"
#include "sql/expression/compiled_expression.h"
#include "sql/table/deferrable_key.h"

namespace tusker::sql {
namespace {

// Gives a secondary index new, empty trees.
void CreateOwnTrees(ExecutionContext& context, Index& index) {
  const bool calls_routines = CallsRoutine(*context.catalog.GetSnapshot(), index.predicate);
  index.tree_id = context.transaction.CreateTree();
  index.reverse_tree_id = calls_routines ? context.transaction.CreateTree() : 0;
  index.has_current_functions = true;
}

TablePointer PutWithNewTrees(const SchemaChange& change, Table definition) {
  transaction::Transaction& transaction = change.GetTransaction();
  definition.retired_tree_ids.clear();
  definition.tree_id = transaction.CreateTree();
  definition.rewriter_transaction_id = transaction.GetOrAssignId();
  for (Index& index : definition.indexes) {
    if (index.is_primary) {
      index.tree_id = definition.tree_id;
    } else {
      CreateOwnTrees(change.GetContext(), index);
    }
    index.has_current_functions = true;
    index.builder_transaction_id = 0;
    index.is_ahead_of_builder = false;
  }
  return change.PutTable(std::move(definition));
}

void RequireCurrentRows(const SchemaChange& change, const Table& table) {
  RequireReadable(change.GetContext().catalog, table);
  change.GetTransaction().RequireTableWritersVisible(table.oid, table.tree_id);
}

// The catalog's descriptor of `definition`, which has the old trees and types, with any new column as NULL.
Table MakeConversionSource(const SchemaChange& change, const Table& definition) {
  Table source = *change.FindTable(definition.oid);
  for (const Column& column : std::span(definition.columns).subspan(source.columns.size()))
    source.columns.emplace_back(column).is_not_null = false;
  source.is_being_converted = true;
  return source;
}

TablePointer MoveRows(const SchemaChange& change, const Table& table, Table definition,
                      absl::FunctionRef<void(const Table& target)> copy_rows) {
  // The copies become this transaction's own writes, so its snapshot must include their originals.
  RequireCurrentRows(change, table);
  transaction::Transaction& transaction = change.GetTransaction();
  definition.copier_transaction_id = transaction.GetOrAssignId();
  definition.command_before_copy = transaction.GetCommand();
  transaction.AdvanceCommand();
  TablePointer rewritten = PutWithNewTrees(change, std::move(definition));
  copy_rows(*rewritten);
  transaction.AdvanceCommand();  // The stable functions of the statement's later steps see the copies.
  DropTrees(change, table);
  std::vector<Oid> index_oids;
  for (const Index& index : rewritten->indexes) {
    if (!index.is_primary) index_oids.push_back(index.oid);
  }
  FillIndexes(change, *rewritten, index_oids);
  return rewritten;
}

}  // namespace

void CreateIndexTree(const SchemaChange& change, Index& index) {
  transaction::Transaction& transaction = change.GetTransaction();
  index.is_ahead_of_builder = !transaction.TryAdvanceSnapshot();
  CreateOwnTrees(change.GetContext(), index);
  index.builder_transaction_id = transaction.GetOrAssignId();
  index.builder_command = transaction.GetCommand();
}

void FillIndexes(const SchemaChange& change, const Table& table, std::span<const Oid> index_oids) {
  ExecutionContext& context = change.GetContext();
  std::vector<Oid> routine_index_oids;
  for (const Oid oid : index_oids) {
    if (CallsRoutine(*change.GetCatalog(), *table.FindIndex(oid))) {
      routine_index_oids.push_back(oid);
    } else {
      BuildIndex(context, table, *table.FindIndex(oid));
    }
  }
  if (routine_index_oids.empty()) return;
  // The routines must not read an unfinished index, nor change rows that its build has already passed.
  Table unfinished = table;
  unfinished.is_being_converted = true;
  for (const Oid oid : routine_index_oids) GetByOid(unfinished.indexes, oid).is_valid = false;
  context.catalog.PutTable(std::move(unfinished));
  for (const Oid oid : routine_index_oids) BuildIndex(context, table, *table.FindIndex(oid));
  context.catalog.PutTable(table);
  // A routine may have been replaced, so that the new keys conflict.
  for (const Oid oid : routine_index_oids) {
    const Constraint* constraint = table.FindOwningConstraint(oid);
    if (constraint != nullptr && !table.FindIndex(oid)->is_unique)
      CheckDeferrableKey(context, table, *constraint, /*key=*/{}, transaction::ReadProtection::kTableLock);
  }
}

void ExcludeOlderSnapshots(const SchemaChange& change, Table& table) {
  if (table.kind != TableKind::kTable) return;
  RequireCurrentRows(change, table);
  table.rewriter_transaction_id = change.GetTransaction().GetOrAssignId();
  // The names under which others have read these trees may mean other data from now on.
  change.GetTransaction().RetireTree(table.tree_id);
  for (const Index& index : table.indexes) change.GetTransaction().RetireTree(index.tree_id);
}

void DropTrees(const SchemaChange& change, const Table& table) {
  // Otherwise it would remove a commit that the transaction has not seen.
  change.GetTransaction().RequireTableWritersVisible(table.oid, table.tree_id);
  change.GetTransaction().DropTree(table.tree_id);
  for (const transaction::TreeId tree : table.retired_tree_ids) change.GetTransaction().DropTree(tree);
  for (const Index& index : table.indexes) DropTrees(change, index);
}

void DropTrees(const SchemaChange& change, const Index& index) {
  for (const transaction::TreeId tree : index.ListOwnTrees()) change.GetTransaction().DropTree(tree);
}

TablePointer EmptyTable(const SchemaChange& change, const Table& table) {
  DropTrees(change, table);
  Table definition = table;
  definition.copier_transaction_id = 0;
  return PutWithNewTrees(change, std::move(definition));
}

TablePointer RewriteTable(const SchemaChange& change, const Table& table, Table definition,
                          const std::vector<ComputedColumn>& computed_columns) {
  ExecutionContext& context = change.GetContext();
  memory::Arena code_arena;
  std::vector<const CompiledExpression*> expressions;
  for (const ComputedColumn& column : computed_columns)
    expressions.push_back(CompileExpression(*column.expression, code_arena));
  memory::Arena row_arena(context.accountant, memory::Consumer::kOperators);
  for (Column& column : definition.columns) column.missing_value.reset();
  std::optional<Table> source = MakeConversionSource(change, definition);
  const auto convert = [&](std::span<const Value> old_row, std::span<Value> new_row) {
    // Functions read the old rows. Not earlier: the target's expressions are bound with the new definition.
    if (source) context.catalog.PutTable(*std::exchange(source, std::nullopt));
    row_arena.Reset();
    EvaluationState state{context.functions, &row_arena, old_row.data()};
    for (size_t index = 0; index < old_row.size(); ++index)
      new_row[index] = definition.columns[index].is_dropped ? Value::Null() : old_row[index];
    for (size_t index = 0; index < expressions.size(); ++index)
      new_row[computed_columns[index].column_index] = expressions[index]->Evaluate(state);
  };
  return MoveRows(change, table, definition, [&](const Table& target) {
    ConvertRows(context, table, target, convert);
    context.catalog.PutTable(target);
  });
}

TablePointer RewriteTable(const SchemaChange& change, const Table& table, Table definition) {
  return MoveRows(change, table, std::move(definition),
                  [&](const Table& target) { CopyRows(change.GetContext(), table, target); });
}

}  // namespace tusker::sql
