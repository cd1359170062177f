#include "sql/ddl/column_retyper.h"

#include "sql/ddl/column_options.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_storage.h"

namespace tusker::sql {
namespace {

// Whether every value of `source` has the same stored form and meaning in `target`.
bool IsWidening(Type source, Type target) {
  const auto is_string = [](Oid type) { return type == oid::kText || type == oid::kVarchar; };
  if (source.GetBase() == target.GetBase()) return true;
  if (is_string(source.oid) && is_string(target.oid)) {
    return target.typmod < 0 || (source.typmod >= 0 && source.typmod <= target.typmod);
  }
  return IsIntegerType(source.oid) && IsIntegerType(target.oid) &&
         GetTypeLength(source.oid) <= GetTypeLength(target.oid);
}

void RequireTypeChangeable(const SchemaChange& change, const Table& table, int column_index) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  for (const Trigger& trigger : table.triggers) {
    if (DoesTriggerUseColumn(*catalog, table, trigger, column_index))
      ThrowError(sqlstate::kFeatureNotSupported,
                 "cannot alter type of a column used in a trigger definition");
  }
  const BindContext context = change.MakeBindContext();
  const auto uses_column = [&](const ViewDependency& dependency) {
    return Contains(dependency.used_columns, column_index);
  };
  std::vector<StoredDefinition> unbound_definitions;
  for (const StoredDefinition& definition :
       FindDependentDefinitions(context, table.oid, table.name, uses_column, unbound_definitions)) {
    using Kind = StoredDefinition::Kind;
    if (definition.kind == Kind::kPolicy)
      ThrowError(sqlstate::kFeatureNotSupported, "cannot alter type of a column used in a policy definition");
    if (definition.table != nullptr && definition.table->oid == table.oid &&
        definition.kind != Kind::kTrigger)
      continue;
    ThrowError(sqlstate::kFeatureNotSupported, "cannot alter type of a column used by {}",
               definition.kind == Kind::kView  ? "a view or rule"
               : definition.routine != nullptr ? "a function or procedure"
                                               : "an expression of table " + definition.table->name);
  }
  ReportUnboundDefinitions(change, unbound_definitions);
  for (const Column& column : table.columns) {
    if (Contains(FindReferences(*catalog, column.generation_expression).column_names,
                 table.columns[column_index].name)) {
      ThrowError(sqlstate::kFeatureNotSupported, "cannot alter type of a column used by a generated column");
    }
  }
}

// Returns true if an index expression or predicate reads the column, so that its entries may change.
bool RetypeIndexes(const SchemaChange& change, Table& definition, int column_index) {
  const Column& column = definition.columns[column_index];
  const auto reads_column = [&](const std::string& text) {
    return Contains(FindReferences(*change.GetCatalog(), text).column_names, column.name);
  };
  bool is_read = false;
  for (Index& index : definition.indexes) {
    is_read |= reads_column(index.predicate);
    for (IndexKey& key : index.keys) {
      if (key.column_index == column_index) {
        if (GetRepresentation(key.type_oid) != GetRepresentation(column.type_oid)) key.operator_class.clear();
        key.type_oid = column.type_oid;
      } else if (reads_column(key.expression)) {
        is_read = true;
        key.type_oid =
            RebindExpression(change, key.expression, {ExpressionUsage::kIndexKey, &definition}).oid;
      }
      RequireComparable(change, key.type_oid);
    }
  }
  return is_read;
}

void CheckDefaultFitsType(const SchemaChange& change, const Column& column) {
  const BindContext context = change.MakeBindContext();
  try {
    BindColumnDefault(column, context, *MakeExpressionStatement(nullptr, context));
  } catch (const Error& error) {
    if (error.sqlstate != sqlstate::kDatatypeMismatch) throw;
    ThrowError(sqlstate::kDatatypeMismatch,
               "default for column \"{}\" cannot be cast automatically to type {}", column.name,
               FormatTypeName(column.type_oid, &context.functions));
  }
}

// Checks the constraints on both sides of a column whose type or values have changed.
void RecheckConstraints(const SchemaChange& change, const Table& table, int column_index, bool has_new_values,
                        bool has_new_operators) {
  const auto recheck = [&](const Table& child, const Constraint& constraint) {
    if (constraint.kind == ConstraintKind::kForeignKey) {
      CheckForeignKeyTypes(
          change, child, constraint,
          *change.LockTable(constraint.referenced_table_oid, TableLockMode::kAccessExclusive));
      RecordForeignKeyTypes(change, child, constraint);
    } else if (constraint.kind == ConstraintKind::kCheck) {
      RebindExpression(change, constraint.check_expression, {ExpressionUsage::kCheck, &child});
    }
    const bool may_fail = has_new_values || (has_new_operators && constraint.kind == ConstraintKind::kCheck);
    if (may_fail && constraint.is_validated) VerifyConstraint(change, child, constraint);
  };
  for (const Constraint& constraint : table.constraints) {
    if (constraint.kind == ConstraintKind::kExclusion) {
      // Its expressions and predicate may read the column too.
      if (has_new_values || has_new_operators) VerifyConstraint(change, table, constraint);
    } else if (Contains(constraint.columns, column_index)) {
      recheck(table, constraint);
    }
  }
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  for (const ForeignKeyReference& reference : catalog->GetReferences(table.oid)) {
    const TablePointer child = change.LockTable(reference.table_oid, TableLockMode::kAccessExclusive);
    const Constraint* constraint = child->FindConstraint(reference.constraint_oid);
    if (constraint != nullptr && Contains(constraint->referenced_columns, column_index))
      recheck(*child, *constraint);
  }
}

bool KeepsStoredValues(const BoundExpression* transform, int column_index) {
  while (transform->kind == ExpressionKind::kCast &&
         IsWidening(transform->arguments[0]->type, transform->type)) {
    transform = transform->arguments[0];
  }
  return transform->kind == ExpressionKind::kColumn && static_cast<int>(transform->index) == column_index;
}

}  // namespace

void ColumnRetyper::AddAction(const ast::AlterTableAction& action) {
  const Column& column = original_->columns[original_->GetColumnIndex(action.name)];
  if (action.expression != nullptr && !column.generation_expression.empty())
    ThrowError(sqlstate::kInvalidColumnDefinition,
               "cannot specify USING when altering type of generated column \"{}\"", column.name);
  const Type type = change_.OpenType(action.column->type);
  RequireStorableType(action.name, type.oid);
  const BindContext context = change_.MakeBindContext();
  if (statement_ == nullptr) statement_ = MakeExpressionStatement(original_.get(), context);
  std::string_view column_name = action.name;
  const ast::Expression column_reference{.kind = ast::ExpressionKind::kColumn, .names = {&column_name, 1}};
  retypings_.push_back({&action, type,
                        BindExpression(action.expression != nullptr ? *action.expression : column_reference,
                                       {ExpressionUsage::kTransform, original_.get(), 0, type, column_name},
                                       context, *statement_)});
}

void ColumnRetyper::Apply() {
  if (retypings_.empty()) return;
  for (const auto& retyping : retypings_)
    FixOperandTypes(change_, original_->oid, original_->GetColumnIndex(retyping.action->name),
                    retyping.type.oid);
  const TablePointer table = change_.FindTable(original_->oid);
  Table definition = *table;
  std::vector<ComputedColumn> columns;
  for (const auto& [action, type, transform] : retypings_) {
    const int column_index = table->GetColumnIndex(action->name);
    Column& column = definition.columns[column_index];
    if (column.GetType() != table->columns[column_index].GetType())
      ThrowError(sqlstate::kFeatureNotSupported, "cannot alter type of column \"{}\" twice", column.name);
    RequireTypeChangeable(change_, *table, column_index);
    column.SetType(type);
    ValidateCounterType(column);
    column.dimension_count = action->column->type.dimension_count;
    column.collation_oid = ResolveCollation(change_, action->column->collation, type.oid);
    if (column.identity != IdentityKind::kNone)
      ChangeSequence(change_, column.default_sequence_oid, {}, type.oid);
    CheckDefaultFitsType(change_, column);
    columns.push_back({column_index, transform});
  }

  // lower() and regular expressions depend on the collation.
  const auto has_new_collation = [&](const Table& edited, int column_index) {
    return edited.columns[column_index].collation_oid != table->columns[column_index].collation_oid;
  };
  bool changes_values = false;
  bool changes_entries = false;
  for (const auto& [column_index, transform] : columns) {
    changes_values |= !KeepsStoredValues(transform, column_index);
    changes_entries |= RetypeIndexes(change_, definition, column_index) &&
                       (definition.columns[column_index].type_oid != table->columns[column_index].type_oid ||
                        has_new_collation(definition, column_index));
  }
  if (changes_values) ++definition.conversion_count;
  // The rows still have the bytes of the columns that this statement has dropped, which USING may read.
  Table source = *table;
  source.columns = original_->columns;
  const TablePointer altered = changes_values || changes_entries
                                   ? RewriteTable(change_, source, std::move(definition), columns)
                                   : change_.PutTable(std::move(definition));
  if (changes_values) change_.GetContext().catalog.Remove(CatalogChange::Kind::kStatistics, table->oid);
  for (const auto& [column_index, transform] : columns)
    RecheckConstraints(change_, *altered, column_index, !KeepsStoredValues(transform, column_index),
                       altered->columns[column_index].type_oid != table->columns[column_index].type_oid ||
                           has_new_collation(*altered, column_index));
}

}  // namespace tusker::sql
