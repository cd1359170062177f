#include "sql/ddl/drop.h"

#include <algorithm>

#include "io/fiber.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/type_lookup.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_storage.h"
#include "sql/ddl/type_relations.h"

namespace tusker::sql {
namespace {

using Kind = CatalogChange::Kind;

// Whether `predicate` holds for the predicate or a key expression of the index.
bool AnyIndexExpression(const Index& index, absl::FunctionRef<bool(const std::string&)> predicate) {
  return predicate(index.predicate) ||
         std::any_of(index.keys.begin(), index.keys.end(),
                     [&](const auto& key) { return predicate(key.expression); });
}

[[noreturn]] void ThrowRequired(const std::string& dropped, const std::string& owner) {
  throw Error(sqlstate::kDependentObjectsStillExist,
              fmt::format("cannot drop {} because {} requires it", dropped, owner))
      .WithHint(fmt::format("You can drop {} instead.", owner));
}

// Returns 0 if the relation is missing and that is allowed.
Oid LockDroppedRelation(const SchemaChange& change, const ast::DropStatement& statement,
                        const ast::QualifiedName& name) {
  const bool is_index = statement.object_kind == ast::ObjectKind::kIndex;
  const TableKind kind = statement.object_kind == ast::ObjectKind::kView       ? TableKind::kView
                         : statement.object_kind == ast::ObjectKind::kSequence ? TableKind::kSequence
                                                                               : TableKind::kTable;
  const Oid oid = change.LockRelation(
      name, statement.is_concurrent ? TableLockMode::kShareUpdateExclusive : TableLockMode::kAccessExclusive);
  if (oid == 0) {
    if (!name.schema.empty() && !statement.if_exists)
      change.OpenSchema(name.schema, TableLockMode::kAccessShare);
    change.ThrowOrSkip(
        statement.if_exists, is_index ? sqlstate::kUndefinedObject : sqlstate::kUndefinedTable,
        fmt::format("{} \"{}\" does not exist", is_index ? "index" : GetKindName(kind), name.name));
    return 0;
  }
  if (!is_index) return change.OpenTable(name, TableLockMode::kAccessExclusive, kind)->oid;
  if (change.GetCatalog()->FindIndex(oid).index == nullptr) {
    ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not an index", name.name);
  }
  return oid;
}

// Statements that began before a step may still use the index as it was, so each step waits for them.
void DropIndexConcurrently(SchemaChange& change, Oid table_oid, Oid index_oid) {
  const auto run_step = [&](absl::FunctionRef<void(Table&)> edit) {
    change.Lock(table_oid, TableLockMode::kShareUpdateExclusive);
    if (change.FindTable(table_oid) != nullptr) change.EditTable(table_oid, edit);
  };
  const auto wait_for_users = [&] {
    change.CommitAndBegin();
    change.GetTransaction().WaitForTableLockHolders(table_oid, TableLockMode::kAccessExclusive);
  };
  run_step([&](Table& table) { GetByOid(table.indexes, index_oid).is_valid = false; });
  wait_for_users();
  run_step([&](Table& table) {
    if (table.FindIndex(index_oid) == nullptr) return;
    Index& index = GetByOid(table.indexes, index_oid);
    index.is_ready = index.is_valid;  // It stays ready only if REINDEX has rebuilt it meanwhile.
    if (!index.is_ready) change.GetTransaction().RetireTree(index.tree_id);
  });
  wait_for_users();
  std::vector<transaction::TreeId> trees;
  run_step([&](Table& table) {
    if (table.FindIndex(index_oid) == nullptr) return;
    if (table.FindIndex(index_oid)->is_valid) {
      ThrowError(sqlstate::kObjectInUse, "the index was rebuilt while it was being dropped");
    }
    trees = table.FindIndex(index_oid)->ListOwnTrees();
    table.retired_tree_ids.insert(table.retired_tree_ids.end(), trees.begin(), trees.end());
    std::erase_if(table.indexes, [&](const Index& index) { return index.oid == index_oid; });
  });
  wait_for_users();
  run_step([&](Table& table) {
    for (const transaction::TreeId tree : trees) {
      if (std::erase(table.retired_tree_ids, tree) > 0) change.GetTransaction().DropTree(tree);
    }
  });
}

bool IsReferenced(const CatalogSnapshot& catalog, Oid table_oid, Oid index_oid) {
  const std::span<const ForeignKeyReference> references = catalog.GetReferences(table_oid);
  return std::any_of(references.begin(), references.end(), [&](const ForeignKeyReference& reference) {
    return catalog.FindTable(reference.table_oid)->FindConstraint(reference.constraint_oid)->index_oid ==
           index_oid;
  });
}

void DropRelations(SchemaChange& change, const ast::DropStatement& statement, ObjectDropper& dropper) {
  std::vector<Oid> oids;
  for (const ast::QualifiedName& name : statement.names) {
    oids.push_back(LockDroppedRelation(change, statement, name));
    dropper.AddTarget(oids.back());
  }
  for (const Oid oid : oids) {
    const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
    const auto [table, index] = catalog->FindIndex(oid);
    if (index == nullptr) {
      if (oid != 0) dropper.DropRelation(oid);
    } else if (const Constraint* constraint = table->FindOwningConstraint(oid)) {
      ThrowRequired("index " + index->name,
                    fmt::format("constraint {} on table {}", constraint->name, table->name));
    } else if (statement.is_concurrent && !IsReferenced(*catalog, table->oid, oid)) {
      DropIndexConcurrently(change, table->oid, oid);
    } else {
      dropper.DropIndex(table->oid, oid);
    }
  }
}

}  // namespace

void ObjectDropper::AllowCascade(const std::string& dependent, const std::string& dropped) const {
  if (is_cascade_)
    return change_.SendNotice(sqlstate::kSuccessfulCompletion, "drop cascades to " + dependent);
  throw Error(sqlstate::kDependentObjectsStillExist,
              fmt::format("cannot drop {} because other objects depend on it", dropped))
      .WithDetail(fmt::format("{} depends on {}", dependent, dropped))
      .WithHint("Use DROP ... CASCADE to drop the dependent objects too.");
}

std::string ObjectDropper::Describe(const Table& table) const {
  const std::shared_ptr<const CatalogSnapshot> catalog = change_.GetCatalog();
  return fmt::format("{} {}", GetKindName(table.kind),
                     catalog->FindTable(table.oid) == nullptr || table.kind == TableKind::kDomain
                         ? table.name
                         : FormatRelationName(*catalog, table.oid, change_.GetSearchPath()));
}

TablePointer ObjectDropper::LockExclusively(Oid oid) const {
  change_.Lock(oid, TableLockMode::kAccessExclusive);
  return change_.FindTable(oid);
}

void ObjectDropper::LockDependents(absl::FunctionRef<bool(const Table&)> is_dependent) const {
  if (!is_cascade_) return;
  change_.RepeatUntilStable([&] {
    const std::shared_ptr<const CatalogSnapshot> catalog = change_.GetCatalog();
    for (const auto& [oid, table] : catalog->GetTables()) {
      if (is_dependent(*table)) change_.Lock(oid, TableLockMode::kAccessExclusive);
    }
  });
}

void ObjectDropper::DropReferences(const Table& table, const std::string& dropped,
                                   absl::FunctionRef<bool(const Constraint&)> is_affected) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change_.GetCatalog();
  for (const ForeignKeyReference& reference : catalog->GetReferences(table.oid)) {
    const Table& child = *catalog->FindTable(reference.table_oid);
    const Constraint& constraint = *child.FindConstraint(reference.constraint_oid);
    if (!is_affected(constraint)) continue;
    if (!targets_.contains(child.oid)) {
      AllowCascade(fmt::format("constraint {} on {}", constraint.name, Describe(child)), dropped);
    }
    DropConstraint(child.oid, constraint.oid);
  }
}

void ObjectDropper::DropSequenceDefaults(Oid sequence_oid, const std::string& dropped) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change_.GetCatalog();
  for (const auto& [table_oid, table] : catalog->GetTables()) {
    for (size_t index = 0; index < table->columns.size() && !targets_.contains(table_oid); ++index) {
      const Column& column = table->columns[index];
      if (column.default_sequence_oid != sequence_oid) continue;
      if (column.identity != IdentityKind::kNone)
        ThrowRequired(dropped, fmt::format("column {} of {}", column.name, Describe(*table)));
      DropDefault(*table, index, dropped);
    }
  }
}

void ObjectDropper::DropOwnedSequences(Oid table_oid, int column_index) {
  std::vector<Oid> oids;
  change_.RepeatUntilStable([&] {
    oids = change_.GetCatalog()->FindOwnedSequences(table_oid, column_index);
    for (const Oid oid : oids) change_.Lock(oid, TableLockMode::kAccessExclusive);
  });
  for (const Oid oid : oids) DropRelation(oid);
}

void ObjectDropper::DropRelation(Oid oid) {
  io::CheckStackDepth();
  TablePointer table = LockExclusively(oid);
  if (table == nullptr) return;
  AddTarget(oid);
  const std::string description = Describe(*table);
  DropDependentDefinitions(oid, table->name, description);
  for (const Index& index : table->indexes) DropDependentDefinitions(index.oid, index.name, description);
  DropRoutinesWithType(oid, description);
  DropColumnsWithType(oid, description);
  CatalogTransaction& catalog = change_.GetContext().catalog;
  if (table->kind == TableKind::kSequence) {
    DropSequenceDefaults(oid, description);
    change_.GetTransaction().DropSequence(table->sequence->counter_id);
  } else if (table->kind == TableKind::kTable) {
    DropReferences(*table, description, [](const Constraint&) { return true; });
    // Writers of a parent table rely on the list of its children.
    for (const Constraint& constraint : table->constraints) {
      if (constraint.kind == ConstraintKind::kForeignKey) LockExclusively(constraint.referenced_table_oid);
    }
    DropOwnedSequences(oid, -1);
    DropTrees(change_, *change_.FindTable(oid));
    catalog.Remove(Kind::kStatistics, oid);
  }
  catalog.Remove(Kind::kTable, oid);
}

void ObjectDropper::DropIndex(Oid table_oid, Oid index_oid) {
  TablePointer table = LockExclusively(table_oid);
  if (table == nullptr || table->FindIndex(index_oid) == nullptr) return;
  const Index index = *table->FindIndex(index_oid);
  const Constraint* owner = table->FindOwningConstraint(index_oid);
  const std::string description = owner == nullptr
                                      ? "index " + index.name
                                      : fmt::format("constraint {} on {}", owner->name, Describe(*table));
  DropDependentDefinitions(index_oid, index.name, description);
  if (index.is_primary) {
    DropDependentDefinitions(table_oid, table->name, description,
                             [](const ViewDependency& dependency) { return dependency.needs_primary_key; });
  }
  DropReferences(*table, description,
                 [&](const Constraint& constraint) { return constraint.index_oid == index_oid; });
  table = change_.FindTable(table_oid);
  Table definition = *table;
  std::erase_if(definition.indexes, [&](const Index& each) { return each.oid == index_oid; });
  std::erase_if(definition.constraints, [&](const Constraint& each) { return each.index_oid == index_oid; });
  if (index.is_primary) {
    RewriteTable(change_, *table, std::move(definition));
  } else {
    DropTrees(change_, index);
    change_.PutTable(std::move(definition));
  }
}

void ObjectDropper::DropConstraint(Oid table_oid, Oid constraint_oid) {
  const TablePointer table = LockExclusively(table_oid);
  const Constraint* constraint = table == nullptr ? nullptr : table->FindConstraint(constraint_oid);
  if (constraint == nullptr) return;
  if (constraint->kind == ConstraintKind::kForeignKey) {
    LockExclusively(constraint->referenced_table_oid);
  } else if (constraint->kind != ConstraintKind::kCheck) {
    return DropIndex(table_oid, constraint->index_oid);
  }
  change_.EditTable(table_oid, [&](Table& edited) {
    std::erase_if(edited.constraints, [&](const Constraint& each) { return each.oid == constraint_oid; });
  });
}

void ObjectDropper::DropColumn(Oid table_oid, int column_index) {
  const TablePointer table = LockExclusively(table_oid);
  if (table == nullptr || table->columns[column_index].is_dropped) return;
  const std::shared_ptr<const CatalogSnapshot> catalog = change_.GetCatalog();
  const std::string& name = table->columns[column_index].name;
  const std::string description = fmt::format("column {} of {}", name, Describe(*table));
  const auto reads_column = [&](const std::string& text) {
    return Contains(FindReferences(*catalog, text).column_names, name);
  };
  DropDependentTriggers(*table, description, [&](const Trigger& trigger) {
    return DoesTriggerUseColumn(*catalog, *table, trigger, column_index);
  });
  for (int index = 0; index < static_cast<int>(table->columns.size()); ++index) {
    if (!reads_column(table->columns[index].generation_expression)) continue;
    AllowCascade(fmt::format("column {} of {}", table->columns[index].name, Describe(*table)), description);
    DropColumn(table_oid, index);
  }
  for (const Constraint& constraint : table->constraints) {
    if (constraint.kind >= ConstraintKind::kCheck && Contains(constraint.columns, column_index)) {
      DropConstraint(table_oid, constraint.oid);
    }
  }
  DropReferences(*table, description, [&](const Constraint& constraint) {
    return Contains(constraint.referenced_columns, column_index);
  });
  for (const Index& index : table->indexes) {
    const bool is_key = std::any_of(index.keys.begin(), index.keys.end(),
                                    [&](const IndexKey& key) { return key.column_index == column_index; });
    const bool is_stored = is_key || Contains(index.included_columns, column_index);
    if (!is_stored && !AnyIndexExpression(index, reads_column)) continue;
    if (!is_stored && index.IsExclusion())
      AllowCascade(fmt::format("constraint {} on {}", index.name, Describe(*table)), description);
    DropIndex(table_oid, index.oid);
  }
  DropDependentDefinitions(table_oid, table->name, description, [&](const ViewDependency& dependency) {
    return Contains(dependency.used_columns, column_index);
  });
  // Rows keep the bytes of the column until they are next written. Nothing decodes them.
  EditTableAndDefinitions(change_, table_oid, [&](Table& edited) {
    ExcludeOlderSnapshots(change_, edited);
    edited.columns[column_index] = {.name = fmt::format("........pg.dropped.{}........", column_index + 1),
                                    .type_oid = oid::kBytea,
                                    .is_dropped = true};
  });
  DropOwnedSequences(table_oid, column_index);
}

void ObjectDropper::DropColumnsWithType(Oid object_oid, const std::string& dropped) {
  LockDependents([&](const Table& table) {
    return std::ranges::count(table.columns, object_oid, &Column::GetTypeObject) > 0;
  });
  const std::shared_ptr<const CatalogSnapshot> catalog = change_.GetCatalog();
  for (const auto& [table_oid, table] : catalog->GetTables()) {
    for (int index = 0; index < std::ssize(table->columns) && !targets_.contains(table_oid); ++index) {
      if (table->columns[index].GetTypeObject() != object_oid) continue;
      const bool drops_relation = table->kind == TableKind::kDomain || table->kind == TableKind::kView;
      AllowCascade(drops_relation
                       ? Describe(*table)
                       : fmt::format("column {} of {}", table->columns[index].name, Describe(*table)),
                   dropped);
      drops_relation ? DropRelation(table_oid) : DropColumn(table_oid, index);
    }
  }
}

void ObjectDropper::DropUserType(Oid oid) {
  change_.Lock(oid, TableLockMode::kAccessExclusive);
  const std::shared_ptr<const CatalogSnapshot> catalog = change_.GetCatalog();
  const UserType* type = catalog->FindUserType(oid);
  if (type == nullptr) return;
  const std::string description =
      "type " + FormatUserTypeName(*catalog, oid, change_.GetSearchPath()).value();
  DropRoutinesWithType(oid, description);
  DropColumnsWithType(oid, description);
  DropDependentDefinitions(oid, type->name, description);
  change_.GetContext().catalog.Remove(Kind::kUserType, oid);
}

void ObjectDropper::DropSchema(Oid oid) {
  LockDependents([&](const Table& table) { return table.schema_oid == oid; });
  const std::shared_ptr<const CatalogSnapshot> catalog = change_.GetCatalog();
  const std::string description = "schema " + catalog->FindSchema(oid)->name;
  if (oid == kPgCatalogSchemaOid || oid == kInformationSchemaOid) {
    ThrowError(sqlstate::kDependentObjectsStillExist,
               "cannot drop {} because it is required by the database system", description);
  }
  std::vector<Oid> relation_oids;
  for (const auto& [table_oid, table] : catalog->GetTables()) {
    if (table->schema_oid != oid) continue;
    if (!table->sequence.has_value() || table->sequence->owner_table_oid == 0) {
      AllowCascade(Describe(*table), description);
    }
    AddTarget(table_oid);
    relation_oids.push_back(table_oid);
  }
  for (const Oid relation_oid : relation_oids) DropRelation(relation_oid);
  for (const Extension& extension : catalog->FindSchema(oid)->extensions) {
    AllowCascade("extension " + extension.name, description);
    DropExtension(*catalog->FindSchema(oid), extension);
  }
  DropDependentRoutines(description, [&](const Routine& routine) { return routine.schema_oid == oid; });
  for (const auto& [type_oid, type] : catalog->GetUserTypes()) {
    if (type->schema_oid != oid) continue;
    AllowCascade("type " + type->name, description);
    change_.Lock(type_oid, TableLockMode::kAccessExclusive);
    const std::shared_ptr<const CatalogSnapshot> current = change_.GetCatalog();
    if (current->FindUserType(type_oid) != nullptr && current->FindUserType(type_oid)->schema_oid == oid)
      DropUserType(type_oid);
  }
  DropDependentDefinitions(oid, catalog->FindSchema(oid)->name, description);
  change_.GetContext().catalog.Remove(Kind::kSchema, oid);
}

void Drop(SchemaChange& change, const ast::DropStatement& statement) {
  if (statement.is_concurrent) {
    change.RequireNoTransactionBlock("DROP INDEX CONCURRENTLY");
    if (statement.is_cascade || statement.names.size() > 1) {
      ThrowNotSupported("DROP INDEX CONCURRENTLY with CASCADE or several indexes");
    }
  }
  ObjectDropper dropper(change, statement.is_cascade);
  if (statement.object_kind < ast::ObjectKind::kSchema) {
    return DropRelations(change, statement, dropper);
  }
  std::vector<TablePointer> type_relations;  // Parallel to the names.
  for (const ast::QualifiedName& name : statement.names) {
    type_relations.push_back(statement.object_kind == ast::ObjectKind::kSchema
                                 ? nullptr
                                 : FindAndLockTypeRelation(change, name, statement.object_kind,
                                                           TableLockMode::kAccessExclusive,
                                                           statement.if_exists));
    if (type_relations.back() != nullptr) dropper.AddTarget(type_relations.back()->oid);
  }
  for (const ast::QualifiedName& name : statement.names) {
    if (const TablePointer& relation = type_relations[&name - statement.names.data()]) {
      dropper.DropRelation(relation->oid);
    } else if (statement.object_kind == ast::ObjectKind::kSchema) {
      if (change.GetCatalog()->FindSchema(name.name) != nullptr) {
        dropper.DropSchema(change.OpenSchema(name.name, TableLockMode::kAccessExclusive).oid);
      } else {
        change.ThrowOrSkip(statement.if_exists, sqlstate::kInvalidSchemaName,
                           fmt::format("schema \"{}\" does not exist", name.name));
      }
    } else if (const std::optional<UserType> type =
                   change.FindAndLockUserType(name, TableLockMode::kAccessExclusive)) {
      dropper.DropUserType(type->oid);
    } else {
      change.ThrowOrSkip(statement.if_exists, sqlstate::kUndefinedObject,
                         fmt::format("type \"{}\" does not exist", FormatWrittenName(name)));
    }
  }
}

}  // namespace tusker::sql
