#include <algorithm>

#include "sql/catalog/expression_references.h"
#include "sql/catalog/object_names.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/storage_options.h"
#include "sql/ddl/views.h"
#include "sql/executor/execution.h"
#include "sql/planner/plan_node.h"
#include "sql/table/query_locks.h"
#include "sql/table/table_writer.h"

namespace tusker::sql {
namespace {

// Empty if the table exists and `if_not_exists` is set.
std::optional<Table> StartTable(const SchemaChange& change, const auto& statement) {
  const ast::QualifiedName& name = statement.table;
  const Oid schema_oid = change.OpenCreationSchema(name, statement.persistence);
  if (statement.on_commit != ast::OnCommit::kUnspecified && !change.IsTemporary(schema_oid))
    ThrowError(sqlstate::kInvalidTableDefinition, "ON COMMIT can only be used on temporary tables");
  if (!change.ClaimRelationName(schema_oid, name.name, statement.if_not_exists)) return std::nullopt;
  change.RequireUnusedTypeName(schema_oid, name.name);
  Table table{.oid = change.AllocateOid(), .schema_oid = schema_oid, .name = std::string(name.name)};
  if (statement.on_commit == ast::OnCommit::kDeleteRows) table.on_commit = OnCommitAction::kDeleteRows;
  if (statement.on_commit == ast::OnCommit::kDrop) table.on_commit = OnCommitAction::kDrop;
  change.Lock(table.oid, TableLockMode::kAccessExclusive);
  table.tree_id = change.GetTransaction().CreateTree();
  // Its name may have meant other rows, so an older snapshot must not find it empty.
  table.rewriter_transaction_id = change.GetTransaction().GetOrAssignId();
  return table;
}

// For definitions that were copied from another table or from a query.
void LockReferencedObjects(const SchemaChange& change, const Table& table) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  std::vector<Oid> oids;
  const auto add_references = [&](const std::string& text) {
    for (const Oid oid : FindReferences(*catalog, text).object_oids) oids.push_back(oid);
  };
  for (const Column& column : table.columns) {
    if (column.GetTypeObject() != 0) oids.push_back(column.GetTypeObject());
    if (column.default_sequence_oid != 0) oids.push_back(column.default_sequence_oid);
    add_references(column.default_expression);
    add_references(column.generation_expression);
  }
  for (const Constraint& constraint : table.constraints) add_references(constraint.check_expression);
  for (const Index& index : table.indexes) {
    add_references(index.predicate);
    for (const IndexKey& key : index.keys) add_references(key.expression);
  }
  for (const Oid oid : oids) change.Lock(oid, TableLockMode::kAccessShare);
  const std::shared_ptr<const CatalogSnapshot> current = change.GetCatalog();
  for (const Oid oid : oids) {
    if (current->FindRoutine(oid) != nullptr && current->FindRoutine(oid) == catalog->FindRoutine(oid))
      continue;
    if (current->FindUserType(oid) != nullptr ? current->FindUserType(oid) == catalog->FindUserType(oid)
                                              : FindRelationName(*current, oid).has_value() &&
                                                    current->FindTable(oid) == catalog->FindTable(oid)) {
      continue;
    }
    ThrowError(sqlstate::kSerializationFailure, "an object that table \"{}\" uses was changed concurrently",
               table.name);
  }
}

// A table of a LIKE clause, and where its columns are in the new table.
struct LikeSource {
  const ast::LikeClause* clause;
  TablePointer table;

  int MapColumn(const Table& target, int column_index) const {
    return column_index < 0 ? column_index : target.FindColumn(table->columns[column_index].name);
  }
};

void CopyColumns(const SchemaChange& change, const LikeSource& source, Table& table) {
  const ast::LikeClause& clause = *source.clause;
  for (Column column : source.table->columns) {
    if (column.is_dropped) continue;
    const Oid sequence_oid = column.default_sequence_oid;
    const IdentityKind identity = std::exchange(column.identity, IdentityKind::kNone);
    if (!clause.includes_defaults || identity != IdentityKind::kNone) {
      column.default_expression.clear();
      column.default_sequence_oid = 0;
    }
    if (!clause.includes_generated) column.generation_expression.clear();
    if (!clause.includes_comments) column.comment.clear();
    column.missing_value.reset();
    column.is_counter = false;
    column.has_current_functions = true;
    const bool has_default = column.default_sequence_oid != 0 || !column.default_expression.empty() ||
                             !column.generation_expression.empty();
    column.default_oid = has_default ? change.AllocateOid() : 0;
    AppendColumn(table, std::move(column));
    if (!clause.includes_identity || identity == IdentityKind::kNone) continue;
    MakeIdentity(change, table, static_cast<int>(table.columns.size()) - 1,
                 identity == IdentityKind::kAlways ? ast::Identity::kAlways : ast::Identity::kByDefault, {});
    const SequenceOptions original = *change.FindTable(sequence_oid)->sequence;
    change.EditTable(table.columns.back().default_sequence_oid, [&](Table& created) {
      SequenceOptions& options = *created.sequence;
      options.restart_value = options.start_value = original.start_value;
      options.increment = original.increment;
      options.min_value = original.min_value;
      options.max_value = original.max_value;
      options.cache_size = original.cache_size;
      options.is_cyclic = original.is_cyclic;
    });
  }
}

void CopyChecks(const SchemaChange& change, const LikeSource& source, Table& table) {
  for (Constraint constraint : source.table->constraints) {
    if (constraint.kind != ConstraintKind::kCheck) continue;
    RequireUnusedConstraintName(table, constraint.name);
    constraint.oid = change.AllocateOid();
    for (int& column : constraint.columns) column = source.MapColumn(table, column);
    table.constraints.push_back(std::move(constraint));
  }
}

void CopyIndexes(const SchemaChange& change, const LikeSource& source, Oid table_oid) {
  for (Index index : source.table->indexes) {
    const TablePointer table = change.FindTable(table_oid);
    const Constraint* constraint = source.table->FindOwningConstraint(index.oid);
    index.oid = 0;
    index.name.clear();
    index.is_replica_identity = false;
    index.is_valid = index.is_ready = true;
    for (IndexKey& key : index.keys) key.column_index = source.MapColumn(*table, key.column_index);
    for (int& column : index.included_columns) column = source.MapColumn(*table, column);
    if (constraint != nullptr) {
      AddKeyConstraint(change, table_oid, std::move(index), *constraint);
    } else {
      NameIndex(change, *table, index, "idx");
      AddIndex(change, table_oid, std::move(index));
    }
  }
}

bool IsSameKey(const ast::Constraint& left, const ast::Constraint& right) {
  const auto are_equal = [](ast::NameList first, ast::NameList second) {
    return std::equal(first.begin(), first.end(), second.begin(), second.end());
  };
  return left.kind <= ast::ConstraintKind::kUnique && right.kind == ast::ConstraintKind::kUnique &&
         are_equal(left.columns, right.columns) && are_equal(left.included_columns, right.included_columns) &&
         left.nulls_not_distinct == right.nulls_not_distinct && left.is_deferrable == right.is_deferrable;
}

// The primary key comes first and foreign keys last. A key that repeats an earlier one only lends it a name.
std::vector<ast::Constraint> OrderConstraints(std::span<const ast::Constraint> written) {
  std::vector<ast::Constraint> sorted(written.begin(), written.end());
  std::stable_sort(sorted.begin(), sorted.end(),
                   [](const auto& left, const auto& right) { return left.kind < right.kind; });
  std::vector<ast::Constraint> constraints;
  for (ast::Constraint& constraint : sorted) {
    if (!constraint.using_index.empty()) ThrowNotSupported("an existing index in CREATE TABLE");
    constraint.is_not_valid = false;
    const auto earlier =
        std::find_if(constraints.begin(), constraints.end(),
                     [&](const ast::Constraint& each) { return IsSameKey(each, constraint); });
    if (earlier == constraints.end()) {
      constraints.push_back(constraint);
    } else if (earlier->name.empty()) {
      earlier->name = constraint.name;
    }
  }
  return constraints;
}

}  // namespace

void CreateTable(SchemaChange& change, const ast::CreateTableStatement& statement) {
  std::optional<Table> table = StartTable(change, statement);
  if (!table.has_value()) return;
  SetStorageOptions(statement.storage_options, *table);
  std::vector<LikeSource> sources;
  for (size_t position = 0; position <= statement.columns.size(); ++position) {
    for (const ast::LikeClause& clause : statement.like_clauses) {
      if (clause.column_position != position) continue;
      TablePointer source = change.FindTable(
          change.LockRelation(clause.table, TableLockMode::kAccessShare, privilege::kSelect));
      if (source == nullptr || !source->IsType())
        source = change.OpenRelation(clause.table, TableLockMode::kAccessShare, /*if_exists=*/false,
                                     privilege::kSelect);
      sources.push_back({&clause, source});
      LockReferencedObjects(change, *sources.back().table);
      CopyColumns(change, sources.back(), *table);
      if (clause.includes_constraints) CopyChecks(change, sources.back(), *table);
    }
    if (position < statement.columns.size()) AppendColumn(change, *table, statement.columns[position]);
  }
  for (const ast::ColumnDefinition& column : statement.columns) {
    if (column.generated == nullptr) continue;
    SetGenerationExpression(change, *table, table->FindColumn(column.name), *column.generated);
  }
  RejectNestedGeneration(change, *table);
  const Oid table_oid = change.PutTable(std::move(*table))->oid;

  for (const LikeSource& source : sources) {
    if (source.clause->includes_indexes) CopyIndexes(change, source, table_oid);
  }
  for (const ast::Constraint& constraint : OrderConstraints(statement.constraints)) {
    AddConstraint(change, table_oid, constraint);
  }
}

std::string CreateTableAs(SchemaChange& change, const ast::CreateTableAsStatement& statement) {
  ExecutionContext& context = change.GetContext();
  change.OpenCreationSchema(statement.table, statement.persistence);  // It may change the search path.
  BindContext bind_context = change.MakeBindContext();
  const DdlSession::Parameters parameters = change.GetSession().GetParameters();
  std::unique_ptr<BoundStatement> query = BindAndLockQuery(context, *statement.query, bind_context,
                                                           {.allows_parameters = !parameters.types.empty(),
                                                            .parameter_types = parameters.types,
                                                            .variables = parameters.variables});
  std::optional<Table> definition = StartTable(change, statement);
  if (!definition.has_value()) return "CREATE TABLE AS";
  SetStorageOptions(statement.storage_options, *definition);
  AppendOutputColumns(*query, statement.column_names, *definition);
  LockReferencedObjects(change, *definition);
  const TablePointer table = change.PutTable(std::move(*definition));
  if (!statement.with_data) return "CREATE TABLE AS";

  const Plan plan(std::move(query), bind_context, context.catalog.GetCatalog(),
                  {&context.transaction, parameters.values});
  Execution execution(plan, context, parameters.values);
  TableWriter writer(context, *table);
  std::vector<Value> row(table->columns.size());
  int64_t row_count = 0;
  while (const Value* values = execution.Next()) {
    std::copy_n(values, row.size(), row.begin());
    ++row_count;
    plan.GetTree().calls_routines ? writer.Insert(row) : writer.InsertBatched(row, row_count);
  }
  writer.Finish();
  change.GetSession().SetRowCount(row_count);
  return "SELECT";
}

}  // namespace tusker::sql
