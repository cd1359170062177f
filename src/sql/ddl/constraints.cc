#include "sql/ddl/constraints.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/ddl/columns.h"
#include "sql/ddl/index_methods.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/storage_options.h"
#include "sql/ddl/stored_expression.h"
#include "sql/functions/cast.h"
#include "sql/table/deferrable_key.h"
#include "sql/table/foreign_key.h"
#include "sql/table/table_builder.h"
#include "sql/table/violations.h"

namespace tusker::sql {
namespace {

std::vector<int> GetKeyColumns(const Index& index) {
  std::vector<int> columns;
  for (const IndexKey& key : index.keys) columns.push_back(key.column_index);
  return columns;
}

void PutConstraint(const SchemaChange& change, Oid table_oid, Constraint constraint) {
  constraint.oid = change.AllocateOid();
  const TablePointer table = change.EditTable(table_oid, [&](Table& edited) {
    RequireUnusedConstraintName(edited, constraint.name);
    edited.constraints.push_back(constraint);
  });
  if (constraint.is_validated) VerifyConstraint(change, *table, table->constraints.back());
  if (constraint.kind == ConstraintKind::kForeignKey) RecordForeignKeyTypes(change, *table, constraint);
}

void AddCheck(const SchemaChange& change, const Table& table, const ast::Constraint& definition) {
  StoredExpression stored = StoreExpression(change, *definition.check, {ExpressionUsage::kCheck, &table});
  std::string name(definition.name);
  if (name.empty()) {
    name = change.ChooseConstraintName(
        table, stored.columns.size() == 1 ? table.columns[stored.columns[0]].name : "", "check");
  }
  PutConstraint(change, table.oid,
                {.name = std::move(name),
                 .kind = ConstraintKind::kCheck,
                 .columns = std::move(stored.columns),
                 .check_expression = std::move(stored.text),
                 .is_validated = !definition.is_not_valid});
}

Index MakeKeyIndex(const SchemaChange& change, const Table& table, const ast::Constraint& definition) {
  Index index{.name = std::string(definition.name),
              .included_columns = ResolveIndexColumns(table, definition.included_columns),

              .is_nulls_not_distinct = definition.nulls_not_distinct};
  SetStorageOptions(definition.storage_options, index);
  for (const std::string_view name : definition.columns) {
    const int column = table.FindColumn(name);
    if (column < 0) ThrowError(sqlstate::kUndefinedColumn, "column \"{}\" named in key does not exist", name);
    if (Contains(GetKeyColumns(index), column)) {
      ThrowError(sqlstate::kDuplicateColumn, "column \"{}\" appears twice in {} constraint", name,
                 definition.kind == ast::ConstraintKind::kPrimaryKey ? "primary key" : "unique");
    }
    index.keys.push_back(MakeColumnKey(change, table, column));
  }
  return index;
}

void RequireNoPrimaryKey(const Table& table) {
  if (std::none_of(table.constraints.begin(), table.constraints.end(),
                   [](const Constraint& each) { return each.kind == ConstraintKind::kPrimaryKey; }))
    return;
  ThrowError(sqlstate::kInvalidTableDefinition, "multiple primary keys for table \"{}\" are not allowed",
             table.name);
}

ConstraintKind GetKeyKind(const ast::Constraint& definition) {
  if (definition.kind == ast::ConstraintKind::kExclusion) return ConstraintKind::kExclusion;
  return definition.kind == ast::ConstraintKind::kPrimaryKey ? ConstraintKind::kPrimaryKey
                                                             : ConstraintKind::kUnique;
}

void PutKeyConstraint(const SchemaChange& change, Oid table_oid, const Index& index, Constraint constraint) {
  constraint.name = index.name;
  constraint.columns = GetKeyColumns(index);
  std::erase(constraint.columns, -1);  // The expressions of an exclusion constraint.
  constraint.index_oid = index.oid;
  PutConstraint(change, table_oid, std::move(constraint));
}

void CheckIndexFitsConstraint(const Table& table, const Index& index) {
  const bool is_taken = table.FindOwningConstraint(index.oid) != nullptr;
  if (is_taken || !index.is_valid) {
    ThrowError(sqlstate::kObjectNotInPrerequisiteState, "index \"{}\" {}", index.name,
               is_taken ? "is already associated with a constraint" : "is not valid");
  }
  const bool is_plain = std::all_of(index.keys.begin(), index.keys.end(), [](const IndexKey& key) {
    return key.column_index >= 0 && !key.is_descending && !key.is_nulls_first;
  });
  if (!index.is_unique || !index.predicate.empty() || !is_plain) {
    ThrowError(sqlstate::kWrongObjectType,
               "index \"{}\" is not a unique index on plain ascending columns of the whole table",
               index.name);
  }
}

void AddKeyUsingIndex(const SchemaChange& change, const Table& table, const ast::Constraint& definition) {
  const Index* existing =
      table.FindIndex(change.GetCatalog()->FindRelationOid(table.schema_oid, definition.using_index));
  if (existing == nullptr) {
    ThrowError(sqlstate::kUndefinedObject, "index \"{}\" does not exist", definition.using_index);
  }
  CheckIndexFitsConstraint(table, *existing);
  Index index = *existing;
  if (!definition.name.empty() && definition.name != index.name) {
    change.ClaimRelationName(table.schema_oid, definition.name);
    index.name = definition.name;
  }
  index.is_primary = definition.kind == ast::ConstraintKind::kPrimaryKey;
  if (index.is_primary) {
    RequireNoPrimaryKey(table);
    AddIndex(change, table.oid, index);
  } else {
    change.EditTable(table.oid,
                     [&](Table& edited) { GetByOid(edited.indexes, index.oid).name = index.name; });
  }
  PutKeyConstraint(change, table.oid, index, {.kind = GetKeyKind(definition)});
}

std::vector<int> ResolveForeignKeyColumns(const Table& table, ast::NameList names) {
  if (names.size() > kMaxIndexKeyCount) {
    ThrowError(sqlstate::kTooManyColumns, "cannot have more than {} keys in a foreign key",
               kMaxIndexKeyCount);
  }
  std::vector<int> columns;
  for (const std::string_view name : names) {
    columns.push_back(table.FindColumn(name));
    if (columns.back() >= 0) continue;
    ThrowError(sqlstate::kUndefinedColumn,
               "column \"{}\" referenced in foreign key constraint does not exist", name);
  }
  return columns;
}

void ResolveReferencedKey(const Table& parent, ast::NameList names, Constraint& constraint) {
  if (names.empty()) {
    const Index* primary = parent.GetPrimaryIndex();
    if (primary == nullptr) {
      ThrowError(sqlstate::kUndefinedObject, "there is no primary key for referenced table \"{}\"",
                 parent.name);
    }
    constraint.referenced_columns = GetKeyColumns(*primary);
  } else {
    constraint.referenced_columns = ResolveForeignKeyColumns(parent, names);
  }
  const std::vector<int>& columns = constraint.referenced_columns;
  for (const Index& index : parent.indexes) {
    const std::vector<int> keys = GetKeyColumns(index);
    if (index.is_unique && index.is_valid && !index.IsExclusion() && index.predicate.empty() &&
        std::is_permutation(keys.begin(), keys.end(), columns.begin(), columns.end())) {
      constraint.index_oid = index.oid;
      return;
    }
  }
  ThrowError(sqlstate::kInvalidForeignKey,
             "there is no unique constraint matching given keys for referenced table \"{}\"", parent.name);
}

void CheckActions(const Table& child, const Constraint& constraint) {
  for (const int column : constraint.on_delete_columns) {
    if (Contains(constraint.columns, column)) continue;
    ThrowError(sqlstate::kInvalidColumnReference,
               "column \"{}\" referenced in ON DELETE SET action must be part of foreign key",
               child.columns[column].name);
  }
  const bool assigns_columns = constraint.on_update >= ReferentialAction::kCascade ||
                               constraint.on_delete >= ReferentialAction::kSetNull;
  for (const int column : constraint.columns) {
    if (!assigns_columns || child.columns[column].generation_expression.empty()) continue;
    ThrowError(sqlstate::kSyntaxError,
               "invalid action for foreign key constraint containing generated column");
  }
}

void AddForeignKey(const SchemaChange& change, const Table& table, const ast::Constraint& definition) {
  static_assert(static_cast<int>(ast::ReferentialAction::kSetDefault) ==
                static_cast<int>(ReferentialAction::kSetDefault));
  const TablePointer parent =
      change.OpenTable(definition.referenced_table, TableLockMode::kShareRowExclusive, TableKind::kTable,
                       /*if_exists=*/false, privilege::kReferences);
  if (change.IsTemporary(parent->schema_oid) != change.IsTemporary(table.schema_oid))
    ThrowError(sqlstate::kInvalidTableDefinition,
               "a foreign key cannot link a temporary and a permanent table");
  Constraint constraint{.name = std::string(definition.name),
                        .kind = ConstraintKind::kForeignKey,
                        .columns = ResolveForeignKeyColumns(table, definition.columns),
                        .referenced_table_oid = parent->oid,
                        .on_update = static_cast<ReferentialAction>(definition.on_update),
                        .on_delete = static_cast<ReferentialAction>(definition.on_delete),
                        .is_match_full = definition.is_match_full,
                        .is_deferrable = definition.is_deferrable,
                        .is_initially_deferred = definition.is_initially_deferred,
                        .is_validated = !definition.is_not_valid,
                        .on_delete_columns = ResolveForeignKeyColumns(table, definition.on_delete_columns)};
  ResolveReferencedKey(*parent, definition.referenced_columns, constraint);
  if (constraint.columns.size() != constraint.referenced_columns.size()) {
    ThrowError(sqlstate::kInvalidForeignKey,
               "number of referencing and referenced columns for foreign key disagree");
  }
  if (constraint.name.empty()) {
    constraint.name =
        change.ChooseConstraintName(table, fmt::format("{}", fmt::join(definition.columns, "_")), "fkey");
  }
  CheckActions(table, constraint);
  CheckForeignKeyTypes(change, table, constraint, *parent);
  PutConstraint(change, table.oid, std::move(constraint));
}

void VerifyCheck(ExecutionContext& context, const Table& table, const Constraint& constraint) {
  const std::vector<WriteProgram::Check>& checks = WriteProgram::Get(context, table).checks;
  const auto check = std::find_if(checks.begin(), checks.end(),
                                  [&](const auto& each) { return each.constraint->oid == constraint.oid; });
  if (check->TrustsStoredRows(context.functions)) return;
  memory::Arena arena(context.accountant, memory::Consumer::kOperators);
  ScanLatestRows(context, table, [&](std::string_view, std::span<const Value> row) {
    arena.Reset();
    EvaluationState state{context.functions, &arena, row.data()};
    const Value result = check->expression->Evaluate(state);
    if (result.IsNull() || result.GetBool()) return;
    throw MakeConstraintError(
        context, sqlstate::kCheckViolation, table, constraint.name,
        fmt::format("check constraint \"{}\" of relation \"{}\" is violated by some row", constraint.name,
                    table.name));
  });
}

bool HaveSameKeys(Oid left, Oid right) {
  const auto are_both = [&](Oid first, Oid second) {
    return (left == first || left == second) && (right == first || right == second);
  };
  return left == right || (IsIntegerType(left) && IsIntegerType(right)) ||
         are_both(oid::kText, oid::kVarchar) || are_both(oid::kText, oid::kBpchar) ||
         are_both(oid::kVarchar, oid::kBpchar) || are_both(oid::kFloat4, oid::kFloat8);
}

}  // namespace

void AddConstraint(const SchemaChange& change, Oid table_oid, const ast::Constraint& definition) {
  const TablePointer table = change.FindTable(table_oid);
  if (definition.kind == ast::ConstraintKind::kCheck) return AddCheck(change, *table, definition);
  if (definition.kind == ast::ConstraintKind::kForeignKey) return AddForeignKey(change, *table, definition);
  if (!definition.using_index.empty()) {
    if (definition.is_deferrable) ThrowNotSupported("a DEFERRABLE constraint USING INDEX");
    return AddKeyUsingIndex(change, *table, definition);
  }
  AddKeyConstraint(change, table_oid,
                   definition.kind == ast::ConstraintKind::kExclusion
                       ? MakeExclusionIndex(change, *table, definition)
                       : MakeKeyIndex(change, *table, definition),
                   {.kind = GetKeyKind(definition),
                    .is_deferrable = definition.is_deferrable,
                    .is_initially_deferred = definition.is_initially_deferred});
}

void AddKeyConstraint(const SchemaChange& change, Oid table_oid, Index index, Constraint constraint) {
  const TablePointer table = change.FindTable(table_oid);
  const bool is_primary_key = constraint.kind == ConstraintKind::kPrimaryKey;
  if (is_primary_key) RequireNoPrimaryKey(*table);
  NameIndex(change, *table, index, is_primary_key ? "pkey" : index.IsExclusion() ? "excl" : "key");
  RequireUnusedConstraintName(*table, index.name);
  index.is_unique =
      !constraint.is_deferrable && index.keys.back().exclusion_operator <= ExclusionOperator::kEqual;
  index.is_primary = is_primary_key && index.is_unique;
  for (const int column : is_primary_key && !index.is_primary ? GetKeyColumns(index) : std::vector<int>()) {
    VerifyNotNull(change, *table, column);
    change.EditTable(table_oid, [&](Table& edited) { edited.columns[column].is_not_null = true; });
  }
  index.oid = AddIndex(change, table_oid, index);
  PutKeyConstraint(change, table_oid, index, std::move(constraint));
}

void VerifyConstraint(const SchemaChange& change, const Table& table, const Constraint& constraint) {
  if (constraint.kind == ConstraintKind::kExclusion)
    CheckExclusionOperators(change, *table.FindIndex(constraint.index_oid));
  if ((constraint.kind <= ConstraintKind::kUnique || constraint.kind == ConstraintKind::kExclusion) &&
      !table.FindIndex(constraint.index_oid)->is_unique)
    CheckDeferrableKey(change.GetContext(), table, constraint, {}, transaction::ReadProtection::kTableLock);
  if (constraint.kind == ConstraintKind::kCheck) VerifyCheck(change.GetContext(), table, constraint);
  if (constraint.kind == ConstraintKind::kForeignKey)
    ValidateForeignKey(change.GetContext(), table, constraint);
}

void CheckForeignKeyTypes(const SchemaChange& change, const Table& child, const Constraint& constraint,
                          const Table& parent) {
  for (size_t position = 0; position < constraint.columns.size(); ++position) {
    const Column& column = child.columns[constraint.columns[position]];
    const Column& referenced = parent.columns[constraint.referenced_columns[position]];
    if (HaveSameKeys(column.type_oid, referenced.type_oid)) continue;
    const std::string type_name = FormatTypeName(column.type_oid, &change.GetContext().functions);
    const std::string referenced_type_name =
        FormatTypeName(referenced.type_oid, &change.GetContext().functions);
    if (FindCast(column.type_oid, referenced.type_oid, CastContext::kImplicit).has_value()) {
      ThrowNotSupported(
          fmt::format("a foreign key from type {} to type {}", type_name, referenced_type_name));
    }
    throw Error(sqlstate::kDatatypeMismatch,
                fmt::format("foreign key constraint \"{}\" cannot be implemented", constraint.name))
        .WithDetail(fmt::format("Key columns \"{}\" and \"{}\" are of incompatible types: {} and {}.",
                                column.name, referenced.name, type_name, referenced_type_name));
  }
}

void RequireUnusedConstraintName(const Table& table, std::string_view name) {
  if (table.FindConstraint(name) == nullptr) return;
  ThrowError(sqlstate::kDuplicateObject, "constraint \"{}\" for relation \"{}\" already exists", name,
             table.name);
}

void RecordForeignKeyTypes(const SchemaChange& change, const Table& child, const Constraint& constraint) {
  const TablePointer parent = change.FindTable(constraint.referenced_table_oid);
  if (std::ranges::equal(constraint.columns, constraint.referenced_columns, [&](int column, int referenced) {
        return (child.columns[column].type_oid == oid::kBpchar) ==
               (parent->columns[referenced].type_oid == oid::kBpchar);
      }))
    return;
  change.EditTable(child.oid, [&](Table& edited) {
    GetByOid(edited.constraints, constraint.oid).has_linked_char_and_text = true;
  });
}

}  // namespace tusker::sql
