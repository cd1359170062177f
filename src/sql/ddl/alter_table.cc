#include <algorithm>
#include <map>

#include "sql/ddl/column_options.h"
#include "sql/ddl/column_retyper.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/storage_options.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/type_relations.h"
#include "sql/table/table_writer.h"

namespace tusker::sql {
namespace {

using Action = ast::AlterTableAction;
using Kind = ast::AlterTableAction::Kind;

TableLockMode GetLockMode(const Action& action) {
  if (std::ranges::count(action.options, "security_invoker", &ast::Option::name) > 0)
    return TableLockMode::kAccessExclusive;
  if (action.kind == Kind::kValidateConstraint || IsColumnHint(action) || action.kind == Kind::kStorageHint ||
      action.kind == Kind::kClusterOn || action.kind == Kind::kSetOptions ||
      action.kind == Kind::kResetOptions) {
    return TableLockMode::kShareUpdateExclusive;
  }
  if (action.kind == Kind::kAddConstraint && action.constraint->kind == ast::ConstraintKind::kForeignKey) {
    return TableLockMode::kShareRowExclusive;
  }
  return TableLockMode::kAccessExclusive;
}

// PostgreSQL runs the actions of one statement in this order, whatever order they are written in.
enum class Pass : uint8_t { kDrop, kSetType, kAddColumn, kSetNotNull, kAddKey, kAddOther, kRemaining };

Pass GetPass(const Action& action) {
  switch (action.kind) {
    case Kind::kDropColumn:
    case Kind::kDropConstraint:
    case Kind::kDropDefault:
    case Kind::kDropNotNull:
    case Kind::kDropIdentity:
    case Kind::kDropExpression:
      return Pass::kDrop;
    case Kind::kSetType:
      return Pass::kSetType;
    case Kind::kAddColumn:
      return Pass::kAddColumn;
    case Kind::kSetNotNull:
      return Pass::kSetNotNull;
    case Kind::kAddConstraint:
      return action.constraint->kind <= ast::ConstraintKind::kUnique ? Pass::kAddKey : Pass::kAddOther;
    case Kind::kSetDefault:
    case Kind::kAddIdentity:
      return Pass::kAddOther;
    default:
      return Pass::kRemaining;
  }
}

using ActionQueue = std::multimap<Pass, Action>;

void EnqueueAction(const Action& action, ActionQueue& queue) { queue.emplace(GetPass(action), action); }

[[noreturn]] void ThrowColumnError(SqlState state, const Table& table, const Column& column,
                                   std::string_view problem) {
  ThrowError(state, "column \"{}\" of relation \"{}\" {}", column.name, table.name, problem);
}

void ChangeDefault(const SchemaChange& change, Table& table, Column& column, const Action& action) {
  if (column.identity != IdentityKind::kNone) {
    ThrowColumnError(sqlstate::kSyntaxError, table, column, "is an identity column");
  }
  if (!column.generation_expression.empty()) {
    ThrowColumnError(sqlstate::kSyntaxError, table, column, "is a generated column");
  }
  SetColumnDefault(change, column, action.expression);
}

void DropNotNull(Table& table, int column_index) {
  Column& column = table.columns[column_index];
  if (column.identity != IdentityKind::kNone) {
    ThrowColumnError(sqlstate::kSyntaxError, table, column, "is an identity column");
  }
  for (const Constraint& constraint : table.constraints) {
    if (constraint.kind == ConstraintKind::kPrimaryKey && Contains(constraint.columns, column_index)) {
      ThrowError(sqlstate::kInvalidTableDefinition, "column \"{}\" is in a primary key", column.name);
    }
  }
  column.is_not_null = false;
}

void AddIdentity(const SchemaChange& change, Table& table, int column_index, const Action& action) {
  const Column& column = table.columns[column_index];
  constexpr SqlState kState = sqlstate::kObjectNotInPrerequisiteState;
  if (!column.is_not_null) {
    ThrowColumnError(kState, table, column, "must be declared NOT NULL before identity can be added");
  }
  if (column.identity != IdentityKind::kNone)
    ThrowColumnError(kState, table, column, "is already an identity column");
  if (column.default_oid != 0) ThrowColumnError(kState, table, column, "already has a default value");
  MakeIdentity(change, table, column_index, action.identity, action.options);
}

// Returns false if the column lacks the property and the action has IF EXISTS.
bool RequireProperty(const SchemaChange& change, const Table& table, const Action& action, bool has_property,
                     std::string_view description) {
  if (!has_property) {
    change.ThrowOrSkip(
        action.is_conditional, sqlstate::kObjectNotInPrerequisiteState,
        fmt::format("column \"{}\" of relation \"{}\" is not {}", action.name, table.name, description));
  }
  return has_property;
}

// The actions that change only the description of one column.
void AlterColumn(const SchemaChange& change, const Table& table, const Action& action) {
  const int column_index = table.GetColumnIndex(action.name);
  if (action.kind == Kind::kSetNotNull && !table.columns[column_index].is_not_null) {
    VerifyNotNull(change, table, column_index);
  }
  Oid unused_sequence_oid = 0;
  change.EditTable(table.oid, [&](Table& edited) {
    Column& column = edited.columns[column_index];
    const bool is_identity = column.identity != IdentityKind::kNone;
    switch (action.kind) {
      case Kind::kSetNotNull:
        column.is_not_null = true;
        return;
      case Kind::kSetColumnOptions:
      case Kind::kResetColumnOptions:
        return ChangeColumnOptions(action, edited, column_index);
      case Kind::kDropNotNull:
        return DropNotNull(edited, column_index);
      case Kind::kAddIdentity:
        return AddIdentity(change, edited, column_index, action);
      case Kind::kSetIdentity:
        RequireProperty(change, table, action, is_identity, "an identity column");
        if (action.identity == ast::Identity::kAlways) column.identity = IdentityKind::kAlways;
        if (action.identity == ast::Identity::kByDefault) column.identity = IdentityKind::kByDefault;
        return ChangeSequence(change, column.default_sequence_oid, action.options);
      case Kind::kDropIdentity:
        if (!RequireProperty(change, table, action, is_identity, "an identity column")) return;
        column.identity = IdentityKind::kNone;
        unused_sequence_oid = std::exchange(column.default_sequence_oid, 0);
        return;
      case Kind::kDropExpression:
        if (!RequireProperty(change, table, action, !column.generation_expression.empty(),
                             "a stored generated column")) {
          return;
        }
        column.generation_expression.clear();
        column.default_oid = 0;
        return;
      default:
        return ChangeDefault(change, edited, column, action);
    }
  });
  if (unused_sequence_oid != 0) ObjectDropper(change, /*is_cascade=*/false).DropRelation(unused_sequence_oid);
}

void AlterConstraint(const SchemaChange& change, const Table& table, const Action& action) {
  const Constraint& constraint = GetConstraint(table, action.name);
  const bool is_validation = action.kind == Kind::kValidateConstraint;
  if (constraint.kind != ConstraintKind::kForeignKey &&
      !(is_validation && constraint.kind == ConstraintKind::kCheck)) {
    ThrowError(sqlstate::kWrongObjectType,
               "constraint \"{}\" of relation \"{}\" is not a foreign key{} constraint", constraint.name,
               table.name, is_validation ? " or check" : "");
  }
  if (is_validation && !constraint.is_validated) VerifyConstraint(change, table, constraint);
  change.EditTable(table.oid, [&](Table& edited) {
    Constraint& changed = GetByOid(edited.constraints, constraint.oid);
    if (is_validation) {
      changed.is_validated = true;
    } else {
      changed.is_deferrable = action.constraint->is_deferrable;
      changed.is_initially_deferred = action.constraint->is_initially_deferred;
    }
  });
}

// A transaction must not escape a deferred check by dropping its constraint, or by changing the type or the
// values of its key. PostgreSQL refuses that if any check is pending. A check that passes needs no refusal.
void RunPendingChecks(const SchemaChange& change, const Table& table, const Constraint& constraint) {
  try {
    RunDeferredChecks(change.GetContext(), {&constraint.oid, 1});
  } catch (const Error& error) {
    if (error.sqlstate != sqlstate::kForeignKeyViolation && error.sqlstate != sqlstate::kUniqueViolation &&
        error.sqlstate != sqlstate::kExclusionViolation)
      throw;
    ThrowError(sqlstate::kObjectInUse,
               "cannot ALTER TABLE \"{}\" because a deferred check of constraint \"{}\" is pending",
               table.name, constraint.name);
  }
}

// For the constraints on a column, and the foreign keys that reference it.
void RunPendingChecks(const SchemaChange& change, const Table& table, int column_index) {
  for (const Constraint& constraint : table.constraints) {
    if (Contains(constraint.columns, column_index)) RunPendingChecks(change, table, constraint);
  }
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  for (const ForeignKeyReference& reference : catalog->GetReferences(table.oid)) {
    const Constraint& constraint =
        *catalog->FindTable(reference.table_oid)->FindConstraint(reference.constraint_oid);
    if (Contains(constraint.referenced_columns, column_index)) RunPendingChecks(change, table, constraint);
  }
}

void DropMember(const SchemaChange& change, const Table& table, const Action& action) {
  ObjectDropper dropper(change, action.is_cascade);
  const bool is_column = action.kind == Kind::kDropColumn;
  if (is_column && table.FindColumn(action.name) >= 0) {
    RunPendingChecks(change, table, table.FindColumn(action.name));
    dropper.DropColumn(table.oid, table.FindColumn(action.name));
  } else if (!is_column && table.FindConstraint(action.name) != nullptr) {
    RunPendingChecks(change, table, *table.FindConstraint(action.name));
    dropper.DropConstraint(table.oid, table.FindConstraint(action.name)->oid);
  } else {
    change.ThrowOrSkip(action.is_conditional,
                       is_column ? sqlstate::kUndefinedColumn : sqlstate::kUndefinedObject,
                       fmt::format("{} \"{}\" of relation \"{}\" does not exist",
                                   is_column ? "column" : "constraint", action.name, table.name));
  }
}

template <typename Relation>
void ChangeStorageOptions(const Action& action, Relation& relation) {
  if (action.kind == Kind::kSetOptions) return SetStorageOptions(action.options, relation);
  ResetStorageOptions(action.options, relation.storage_options);
}

// ALTER TABLE accepts every kind of relation. ALTER VIEW, INDEX and SEQUENCE accept only their own.
void RequireObjectKind(const ast::AlterTableStatement& statement, ast::ObjectKind actual_kind) {
  if (statement.object_kind == ast::ObjectKind::kTable || statement.object_kind == actual_kind) return;
  ThrowError(sqlstate::kWrongObjectType, "{} cannot be applied to relation \"{}\"", statement.command_tag,
             statement.table.name);
}

void RunIndexAction(const SchemaChange& change, Oid table_oid, const Index& index, const Action& action) {
  if (action.kind == Kind::kSetOwner) return RequireOwnerRole(change, action.name);
  if (action.kind == Kind::kStorageHint) return;
  if (action.kind != Kind::kSetOptions && action.kind != Kind::kResetOptions)
    ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not a table", index.name);
  change.EditTable(table_oid,
                   [&](Table& edited) { ChangeStorageOptions(action, GetByOid(edited.indexes, index.oid)); });
}

void RunAction(const SchemaChange& change, const Table& table, const Action& action, ActionQueue& queue) {
  if (action.kind == Kind::kSetOwner) return RequireOwnerRole(change, action.name);
  if (action.kind == Kind::kStorageHint) return CheckStorageHint(action, table);
  if (action.kind == Kind::kClusterOn) return CheckClusteringIndex(*change.GetCatalog(), table, action.name);
  if (action.kind == Kind::kSetOptions || action.kind == Kind::kResetOptions) {
    change.EditTable(table.oid, [&](Table& edited) { ChangeStorageOptions(action, edited); });
    return;
  }
  if (table.kind == TableKind::kView &&
      (action.kind == Kind::kSetDefault || action.kind == Kind::kDropDefault)) {
    ThrowNotSupported("a default for a column of a view");
  }
  if (table.kind != TableKind::kTable)
    ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not a table", table.name);
  switch (action.kind) {
    case Kind::kAddColumn:
      if (!AddColumn(change, table, action)) return;
      // A column's constraint may name a column or a key that a later action adds.
      for (ast::Constraint& constraint : action.column->constraints)
        EnqueueAction({.kind = Kind::kAddConstraint, .constraint = &constraint}, queue);
      return;
    case Kind::kSetRowSecurity:
      change.EditTable(table.oid, [&](Table& edited) { edited.has_row_security = action.is_enabled; });
      return;
    case Kind::kForceRowSecurity:
      change.EditTable(table.oid, [&](Table& edited) { edited.forces_row_security = action.is_enabled; });
      return;
    case Kind::kSetTriggerMode:
      return SetTriggerMode(change, table, action);
    case Kind::kSetReplicaIdentity:
      change.EditTable(table.oid, [&](Table& edited) { SetReplicaIdentity(action, edited); });
      return;
    case Kind::kAddConstraint:
      return AddConstraint(change, table.oid, *action.constraint);
    case Kind::kAlterConstraint:
    case Kind::kValidateConstraint:
      return AlterConstraint(change, table, action);
    case Kind::kDropColumn:
    case Kind::kDropConstraint:
      return DropMember(change, table, action);
    default:
      return AlterColumn(change, table, action);
  }
}

}  // namespace

void AlterTable(SchemaChange& change, const ast::AlterTableStatement& statement) {
  if (statement.object_kind == ast::ObjectKind::kType || statement.object_kind == ast::ObjectKind::kDomain)
    return AlterType(change, statement);
  TableLockMode mode = TableLockMode::kShareUpdateExclusive;
  for (const Action& action : statement.actions) mode = std::max(mode, GetLockMode(action));
  const Oid oid = change.LockRelation(statement.table, mode);
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  if (const auto [table, index] = catalog->FindIndex(oid); index != nullptr) {
    RequireObjectKind(statement, ast::ObjectKind::kIndex);
    for (const Action& action : statement.actions) RunIndexAction(change, table->oid, *index, action);
    return;
  }
  const TablePointer table = change.OpenRelation(statement.table, mode, statement.if_exists);
  if (table == nullptr) return;
  RequireObjectKind(statement, table->kind == TableKind::kView       ? ast::ObjectKind::kView
                               : table->kind == TableKind::kSequence ? ast::ObjectKind::kSequence
                                                                     : ast::ObjectKind::kTable);

  ColumnRetyper retyper(change, table);
  ActionQueue queue;
  for (const Action& action : statement.actions) {
    if (action.kind == Kind::kSetType && table->kind == TableKind::kTable) {
      retyper.AddAction(action);
      RunPendingChecks(change, *table, table->GetColumnIndex(action.name));
    } else {
      EnqueueAction(action, queue);
    }
  }
  const auto run_through = [&](Pass last_pass) {
    while (!queue.empty() && queue.begin()->first <= last_pass)
      RunAction(change, *change.FindTable(table->oid), queue.extract(queue.begin()).mapped(), queue);
  };
  run_through(Pass::kDrop);
  retyper.Apply();
  run_through(Pass::kRemaining);
}

}  // namespace tusker::sql
