#include <algorithm>

#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/stored_expression.h"

namespace tusker::sql {
namespace {

using Action = ast::AlterTableAction;
using Kind = ast::AlterTableAction::Kind;

TableLockMode GetLockMode(const Action& action) {
  if (action.kind == Kind::kValidateConstraint || action.kind == Kind::kStorageHint) {
    return TableLockMode::kShareUpdateExclusive;
  }
  if (action.kind == Kind::kAddConstraint && action.constraint->kind == ast::ConstraintKind::kForeignKey) {
    return TableLockMode::kShareRowExclusive;
  }
  return TableLockMode::kAccessExclusive;
}

// PostgreSQL runs the actions of one statement in this order, whatever order they are written in.
int GetPass(const Action& action) {
  switch (action.kind) {
    case Kind::kDropColumn:
    case Kind::kDropConstraint:
    case Kind::kDropDefault:
    case Kind::kDropNotNull:
    case Kind::kDropIdentity:
    case Kind::kDropExpression:
      return 0;
    case Kind::kSetType:
      return 1;
    case Kind::kAddColumn:
      return 2;
    case Kind::kSetNotNull:
      return 3;
    case Kind::kAddConstraint:
      return action.constraint->kind <= ast::ConstraintKind::kUnique ? 4 : 5;
    default:
      return 5;
  }
}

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

void DropMember(const SchemaChange& change, const Table& table, const Action& action) {
  ObjectDropper dropper(change, action.is_cascade);
  const bool is_column = action.kind == Kind::kDropColumn;
  if (is_column && table.FindColumn(action.name) >= 0) {
    dropper.DropColumn(table.oid, table.FindColumn(action.name));
  } else if (!is_column && table.FindConstraint(action.name) != nullptr) {
    dropper.DropConstraint(table.oid, table.FindConstraint(action.name)->oid);
  } else {
    change.ThrowOrSkip(action.is_conditional,
                       is_column ? sqlstate::kUndefinedColumn : sqlstate::kUndefinedObject,
                       fmt::format("{} \"{}\" of relation \"{}\" does not exist",
                                   is_column ? "column" : "constraint", action.name, table.name));
  }
}

void RunAction(const SchemaChange& change, const Table& table, const Action& action) {
  if (action.kind == Kind::kSetOwner) return RequireOwnerRole(change, action.name);
  if (action.kind == Kind::kStorageHint) {
    if (!action.name.empty()) table.GetColumnIndex(action.name);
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
      return AddColumn(change, table, action);
    case Kind::kSetType:
      return ChangeColumnType(change, table, action);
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
  TableLockMode mode = TableLockMode::kShareUpdateExclusive;
  std::vector<const Action*> actions;
  for (const Action& action : statement.actions) {
    mode = std::max(mode, GetLockMode(action));
    actions.push_back(&action);
  }
  const bool only_hints = std::all_of(actions.begin(), actions.end(), [](const Action* action) {
    return action->kind == Kind::kStorageHint || action->kind == Kind::kSetOwner;
  });
  const Oid index_oid = only_hints ? change.LockRelation(statement.table, mode) : 0;
  if (change.GetCatalog()->FindIndex(index_oid).index != nullptr) return;
  const TablePointer table = change.OpenRelation(statement.table, mode, statement.if_exists);
  if (table == nullptr) return;

  std::stable_sort(actions.begin(), actions.end(),
                   [](const Action* left, const Action* right) { return GetPass(*left) < GetPass(*right); });
  for (const Action* action : actions) RunAction(change, *change.FindTable(table->oid), *action);
}

}  // namespace tusker::sql
