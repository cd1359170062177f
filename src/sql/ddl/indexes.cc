#include "sql/ddl/indexes.h"

#include <fmt/format.h>

#include "sql/ddl/columns.h"
#include "sql/ddl/index_methods.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/storage_options.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_storage.h"
#include "sql/functions/resolve.h"
#include "sql/parser/parser.h"
#include "sql/table/table_builder.h"

namespace tusker::sql {
namespace {

IndexKey MakeKey(const SchemaChange& change, const Table& table, const ast::IndexElement& element) {
  IndexKey key;
  if (element.expression == nullptr) {
    key = MakeColumnKey(change, table, ResolveIndexColumns(table, {&element.column, 1})[0]);
  } else {
    StoredExpression stored =
        StoreExpression(change, *element.expression, {ExpressionUsage::kIndexKey, &table});
    RequireStorableType(InferColumnName(*element.expression), stored.type.oid);
    RequireComparable(change, stored.type.oid);
    key = element.expression->kind == ast::ExpressionKind::kColumn && stored.columns.size() == 1
              ? MakeColumnKey(change, table, stored.columns[0])
              : IndexKey{.expression = std::move(stored.text), .type_oid = stored.type.oid};
  }
  key.collation_oid = element.collation == "default" ? kDefaultCollationOid : 0;
  if (const Oid oid = ResolveCollation(change, element.collation, key.type_oid); oid != 0)
    key.collation_oid = oid;
  key.operator_class = element.operator_class;
  key.is_descending = element.is_descending;
  key.is_nulls_first = element.nulls_first;
  return key;
}

Index MakeIndex(const SchemaChange& change, const Table& table, const ast::CreateIndexStatement& statement) {
  Index index{.name = std::string(statement.name),
              .included_columns = ResolveIndexColumns(table, statement.included_columns),
              .is_unique = statement.is_unique,
              .is_nulls_not_distinct = statement.nulls_not_distinct,
              .method = ParseIndexMethod(statement.access_method)};
  for (const ast::IndexElement& element : statement.elements) {
    const IndexKey& key = index.keys.emplace_back(MakeKey(change, table, element));
    CheckOperatorClass(change, index.method, key);
  }
  SetStorageOptions(statement.storage_options, index);
  if (statement.predicate != nullptr) {
    index.predicate =
        StoreExpression(change, *statement.predicate, {ExpressionUsage::kIndexPredicate, &table}).text;
  }
  return index;
}

std::string JoinKeyNames(const Table& table, const Index& index) {
  std::vector<std::string> names;
  const auto add_name = [&](std::string_view base_name) {
    std::string name(base_name);
    for (int number = 1; Contains(names, name); ++number) name = fmt::format("{}{}", base_name, number);
    names.push_back(std::move(name));
  };
  for (const IndexKey& key : index.keys) {
    memory::Arena arena;
    const std::string_view name = key.column_index >= 0
                                      ? table.columns[key.column_index].name
                                      : InferColumnName(*ParseExpression(key.expression, arena));
    add_name(name == "?column?" ? "expr" : name);
  }
  for (const int column : index.included_columns) add_name(table.columns[column].name);
  return fmt::format("{}", fmt::join(names, "_"));
}

// Locks are released between the steps, so each one looks the index up again.
// DROP INDEX CONCURRENTLY may have removed it, or have told writers to stop adding its entries.
TablePointer LockForBuildStep(const SchemaChange& change, Oid table_oid, const Index& index) {
  TablePointer table = change.LockTable(table_oid, TableLockMode::kShareUpdateExclusive);
  const Index* current = table->FindIndex(index.oid);
  if (current == nullptr || (index.is_ready && !current->is_ready)) {
    ThrowError(sqlstate::kUndefinedObject, "index \"{}\" was dropped while it was being built", index.name);
  }
  return table;
}

// First every writer learns to erase the index's entries, and next to add them. Then short transactions add
// the rows that were there before. A failure leaves an invalid index behind, as in PostgreSQL.
void BuildConcurrently(SchemaChange& change, Oid table_oid, Index index) {
  index.oid = change.AllocateOid();
  index.is_valid = index.is_ready = false;
  CreateIndexTree(change, index);
  change.EditTable(table_oid, [&](Table& table) { table.indexes.push_back(index); });
  change.CommitAndBegin();
  change.GetTransaction().WaitForTableLockHolders(table_oid, TableLockMode::kShare);
  LockForBuildStep(change, table_oid, index);
  change.EditTable(table_oid, [&](Table& table) { GetByOid(table.indexes, index.oid).is_ready = true; });
  index.is_ready = true;
  change.CommitAndBegin();
  change.GetTransaction().WaitForTableLockHolders(table_oid, TableLockMode::kShare);
  std::string next_key;
  for (bool has_more_rows = true; has_more_rows; change.CommitAndBegin()) {
    const TablePointer table = LockForBuildStep(change, table_oid, index);
    has_more_rows = BackfillIndex(change.GetContext(), *table, *table->FindIndex(index.oid), next_key);
  }
  LockForBuildStep(change, table_oid, index);
  change.EditTable(table_oid, [&](Table& table) {
    Index& built = GetByOid(table.indexes, index.oid);
    built.is_valid = true;
    built.builder_transaction_id = change.GetTransaction().GetOrAssignId();
    built.builder_command = change.GetTransaction().GetCommand();
  });
}

}  // namespace

Index MakeExclusionIndex(const SchemaChange& change, const Table& table, const ast::Constraint& definition) {
  ast::CreateIndexStatement statement;
  statement.name = definition.name;
  statement.access_method = definition.access_method;
  statement.elements = definition.elements;
  statement.included_columns = definition.included_columns;
  statement.predicate = definition.predicate;
  statement.storage_options = definition.storage_options;
  Index index = MakeIndex(change, table, statement);
  for (uint32_t position = 0; position < index.keys.size(); ++position) {
    IndexKey& key = index.keys[position];
    const std::string_view name = definition.operators[position];
    ResolveOperator(name, key.type_oid, key.type_oid, &change.GetContext().functions);
    const auto* known_name = std::ranges::find(kExclusionOperatorNames, name);
    if (known_name == std::end(kExclusionOperatorNames))
      ThrowError(sqlstate::kWrongObjectType, "operator {} cannot be used in an exclusion constraint", name);
    key.exclusion_operator = static_cast<ExclusionOperator>(known_name - kExclusionOperatorNames);
    key.declared_position = position;
  }
  std::ranges::stable_partition(
      index.keys, [](const IndexKey& key) { return key.exclusion_operator == ExclusionOperator::kEqual; });
  CheckExclusionOperators(change, index);
  return index;
}

void RequireComparable(const SchemaChange& change, Oid type) {
  if (IsComparable(type)) return;
  ThrowError(sqlstate::kUndefinedObject,
             "data type {} has no default operator class for access method \"btree\"",
             FormatTypeName(type, &change.GetContext().functions));
}

IndexKey MakeColumnKey(const SchemaChange& change, const Table& table, int column_index) {
  const Oid type = table.columns[column_index].type_oid;
  RequireComparable(change, type);
  return {.column_index = column_index, .type_oid = type, .collation_oid = 0};
}

std::vector<int> ResolveIndexColumns(const Table& table, std::span<const std::string_view> names) {
  std::vector<int> columns;
  for (const std::string_view name : names) {
    columns.push_back(table.FindColumn(name));
    if (columns.back() < 0) ThrowError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", name);
  }
  return columns;
}

void NameIndex(const SchemaChange& change, const Table& table, Index& index, std::string_view suffix) {
  if (index.keys.size() + index.included_columns.size() > kMaxIndexKeyCount) {
    ThrowError(sqlstate::kTooManyColumns, "cannot use more than {} columns in an index", kMaxIndexKeyCount);
  }
  if (index.name.empty()) {
    index.name = change.ChooseRelationName(
        table, suffix == "pkey" ? "" : JoinKeyNames(table, index.GetDeclaredForm()), suffix);
  }
  change.ClaimRelationName(table.schema_oid, index.name);
}

Oid AddIndex(const SchemaChange& change, Oid table_oid, Index index) {
  if (index.oid == 0) index.oid = change.AllocateOid();
  if (index.is_primary) {
    const TablePointer table = change.FindTable(table_oid);
    Table definition = *table;
    for (const IndexKey& key : index.keys) definition.columns[key.column_index].is_not_null = true;
    std::erase_if(definition.indexes, [&](const Index& other) { return other.oid == index.oid; });
    definition.indexes.insert(definition.indexes.begin(), index);
    RewriteTable(change, *table, std::move(definition));
    return index.oid;
  }
  const TablePointer table = change.EditTable(table_oid, [&](Table& edited) {
    CreateIndexTree(change, index);
    edited.indexes.push_back(index);
  });
  FillIndexes(change, *table, {&index.oid, 1});
  return index.oid;
}

void RebuildIndex(const SchemaChange& change, Oid table_oid, Oid index_oid) {
  const TablePointer table = change.EditTable(table_oid, [&](Table& edited) {
    Index& index = GetByOid(edited.indexes, index_oid);
    DropTrees(change, index);
    CreateIndexTree(change, index);
    index.is_valid = index.is_ready = true;
  });
  FillIndexes(change, *table, {&index_oid, 1});
}

void CreateIndex(SchemaChange& change, const ast::CreateIndexStatement& statement) {
  if (statement.is_concurrent) change.RequireNoTransactionBlock("CREATE INDEX CONCURRENTLY");
  const TablePointer table =
      change.OpenTable(statement.table, statement.is_concurrent ? TableLockMode::kShareUpdateExclusive
                                                                : TableLockMode::kShare);
  Index index = MakeIndex(change, *table, statement);
  if (statement.if_not_exists && !change.ClaimRelationName(table->schema_oid, index.name, true)) return;
  NameIndex(change, *table, index, "idx");
  ApplyIndexMethod(change, *table, index);
  if (statement.is_concurrent && !index.is_unbuilt)
    return BuildConcurrently(change, table->oid, std::move(index));
  AddIndex(change, table->oid, std::move(index));
}

void Reindex(SchemaChange& change, const ast::ReindexStatement& statement) {
  if (const InternalChange* internal = change.GetSession().FindInternalChange()) return (*internal)(change);
  const ast::ObjectName& object = statement.object;
  if (statement.is_concurrent) ThrowNotSupported("REINDEX CONCURRENTLY");
  if (object.kind != ast::ObjectKind::kIndex && object.kind != ast::ObjectKind::kTable) {
    ThrowNotSupported("REINDEX of a schema or database");
  }
  Oid index_oid = 0;
  TablePointer table;
  if (object.kind == ast::ObjectKind::kIndex) {
    index_oid = change.LockRelation(object.name, TableLockMode::kAccessExclusive);
    const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
    const Table* indexed_table = catalog->FindIndex(index_oid).table;
    if (indexed_table == nullptr) {
      change.OpenRelation(object.name, TableLockMode::kAccessShare);
      ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not an index", object.name.name);
    }
    table = change.FindTable(indexed_table->oid);
  } else {
    table = change.OpenTable(object.name, TableLockMode::kAccessExclusive);
  }
  // The primary index is the table itself, so there is nothing to rebuild it from.
  for (const Index& index : table->indexes) {
    if (!index.is_primary && (index_oid == 0 || index.oid == index_oid))
      RebuildIndex(change, table->oid, index.oid);
  }
}

}  // namespace tusker::sql
