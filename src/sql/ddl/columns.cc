#include "sql/ddl/columns.h"

#include <algorithm>

#include "sql/ddl/constraints.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_storage.h"
#include "sql/ddl/views.h"
#include "sql/expression/compiled_expression.h"
#include "sql/functions/cast.h"
#include "sql/table/table_builder.h"
#include "sql/types/stored.h"

namespace tusker::sql {
namespace {

// Returns 0 unless the name is that of a serial type.
Oid FindSerialType(const ast::TypeName& type) {
  const std::string_view name = type.name.schema.empty() ? type.name.name : "";
  Oid integer_type = 0;
  if (name == "smallserial" || name == "serial2") integer_type = oid::kInt2;
  if (name == "serial" || name == "serial4") integer_type = oid::kInt4;
  if (name == "bigserial" || name == "serial8") integer_type = oid::kInt8;
  if (integer_type != 0 && type.is_array) ThrowNotSupported("an array of serial");
  return integer_type;
}

void RequireStorableType(std::string_view column_name, Oid type) {
  const Oid element_type = IsArrayType(type) ? GetElementType(type) : type;
  if (GetTypeCategory(element_type) != 'P' && element_type != oid::kUnknown) return;
  ThrowError(sqlstate::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}", column_name,
             FormatTypeName(type));
}

// Whether every value of `source` has the same stored form and meaning in `target`.
bool IsWidening(Type source, Type target) {
  const auto is_string = [](Oid type) { return type == oid::kText || type == oid::kVarchar; };
  if (source == target) return true;
  if (is_string(source.oid) && is_string(target.oid)) {
    return target.typmod < 0 || (source.typmod >= 0 && source.typmod <= target.typmod);
  }
  return IsIntegerType(source.oid) && IsIntegerType(target.oid) &&
         GetTypeLength(source.oid) <= GetTypeLength(target.oid);
}

void RequireTypeChangeable(const SchemaChange& change, const Table& table, int column_index) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  if (!FindDependentViews(*catalog, table.oid, column_index).empty()) {
    ThrowError(sqlstate::kFeatureNotSupported, "cannot alter type of a column used by a view or rule");
  }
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
void RecheckConstraints(const SchemaChange& change, const Table& table, int column_index,
                        bool has_new_values) {
  const auto recheck = [&](const Table& child, const Constraint& constraint) {
    if (constraint.kind == ConstraintKind::kForeignKey) {
      CheckForeignKeyTypes(
          change, child, constraint,
          *change.LockTable(constraint.referenced_table_oid, TableLockMode::kAccessExclusive));
    } else if (constraint.kind == ConstraintKind::kCheck) {
      RebindExpression(change, constraint.check_expression, {ExpressionUsage::kCheck, &child});
    }
    if (has_new_values && constraint.is_validated) VerifyConstraint(change, child, constraint);
  };
  for (const Constraint& constraint : table.constraints) {
    if (Contains(constraint.columns, column_index)) recheck(table, constraint);
  }
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  for (const ForeignKeyReference& reference : catalog->GetReferences(table.oid)) {
    const TablePointer child = change.LockTable(reference.table_oid, TableLockMode::kAccessExclusive);
    const Constraint* constraint = child->FindConstraint(reference.constraint_oid);
    if (constraint != nullptr && Contains(constraint->referenced_columns, column_index))
      recheck(*child, *constraint);
  }
}

// Rewrites the table with column `column_index` computed from the old row.
TablePointer RewriteWithColumn(const SchemaChange& change, const Table& table, Table definition,
                               int column_index, const BoundExpression& expression) {
  ExecutionContext& context = change.GetContext();
  memory::Arena code_arena;
  const CompiledExpression* compiled = CompileExpression(expression, code_arena);
  memory::Arena row_arena(context.accountant, memory::Consumer::kOperators);
  return RewriteTable(change, table, std::move(definition),
                      [&](std::span<const Value> old_row, std::span<Value> new_row) {
                        row_arena.Reset();
                        EvaluationState state{context.functions, &row_arena, old_row.data()};
                        std::copy(old_row.begin(), old_row.end(), new_row.begin());
                        new_row[column_index] = compiled->Evaluate(state);
                      });
}

}  // namespace

void AppendColumn(Table& table, Column column) {
  if (table.FindColumn(column.name) >= 0) {
    ThrowError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", column.name);
  }
  if (table.kind == TableKind::kTable && IsSystemColumnName(column.name)) {
    ThrowError(sqlstate::kDuplicateColumn, "column name \"{}\" conflicts with a system column name",
               column.name);
  }
  if (table.columns.size() >= kMaxColumnCount) {
    ThrowError(sqlstate::kTooManyColumns, "tables can have at most {} columns", kMaxColumnCount);
  }
  RequireStorableType(column.name, column.type_oid);
  table.columns.push_back(std::move(column));
}

void AppendColumn(const SchemaChange& change, Table& table, const ast::ColumnDefinition& definition) {
  const Oid serial_type = FindSerialType(definition.type);
  const Type type = serial_type != 0 ? Type(serial_type) : change.OpenType(definition.type);
  const bool is_identity = definition.identity != ast::Identity::kNone;
  if ((serial_type != 0) + is_identity + (definition.default_value != nullptr) +
          (definition.generated != nullptr) >
      1) {
    ThrowError(sqlstate::kSyntaxError, "multiple default values specified for column \"{}\" of table \"{}\"",
               definition.name, table.name);
  }
  AppendColumn(table, {.name = std::string(definition.name),
                       .type_oid = type.oid,
                       .typmod = type.typmod,
                       .collation_oid = ResolveCollation(change, definition.collation, type.oid),
                       .is_not_null = definition.is_not_null || serial_type != 0 || is_identity});
  const int column_index = static_cast<int>(table.columns.size()) - 1;
  Column& column = table.columns.back();
  SetColumnDefault(change, column, definition.default_value);
  if (is_identity)
    MakeIdentity(change, table, column_index, definition.identity, definition.sequence_options);
  if (serial_type != 0) {
    column.default_sequence_oid = CreateOwnedSequence(change, table, column_index, {});
    column.default_oid = change.AllocateOid();
  }
}

void SetGenerationExpression(const SchemaChange& change, Table& table, int column_index,
                             const ast::Expression& expression) {
  Column& column = table.columns[column_index];
  column.generation_expression =
      StoreExpression(change, expression,
                      {ExpressionUsage::kGenerated, &table, 0, column.GetType(), column.name})
          .text;
  column.default_oid = change.AllocateOid();
}

void RejectNestedGeneration(const SchemaChange& change, const Table& table) {
  for (const Column& column : table.columns) {
    for (const std::string& name :
         FindReferences(*change.GetCatalog(), column.generation_expression).column_names) {
      if (table.columns[table.GetColumnIndex(name)].generation_expression.empty()) continue;
      ThrowError(sqlstate::kInvalidObjectDefinition,
                 "cannot use generated column \"{}\" in column generation expression", name);
    }
  }
}

void MakeIdentity(const SchemaChange& change, Table& table, int column_index, ast::Identity identity,
                  std::span<const ast::Option> options) {
  Column& column = table.columns[column_index];
  column.identity = identity == ast::Identity::kAlways ? IdentityKind::kAlways : IdentityKind::kByDefault;
  column.default_sequence_oid = CreateOwnedSequence(change, table, column_index, options);
}

Oid ResolveCollation(const SchemaChange& change, std::string_view name, Oid type) {
  if (name.empty()) return 0;
  if (!IsCollatable(type)) {
    ThrowError(sqlstate::kDatatypeMismatch, "collations are not supported by type {}",
               FormatTypeName(type, &change.GetContext().functions));
  }
  for (const Collation& collation : kCollations) {
    if (collation.name == name) return collation.oid == kDefaultCollationOid ? 0 : collation.oid;
  }
  ThrowNotSupported(fmt::format("the collation \"{}\"", name));
}

void AddColumn(const SchemaChange& change, const Table& table, const ast::AlterTableAction& action) {
  const ast::ColumnDefinition& added = *action.column;
  if (table.FindColumn(added.name) >= 0) {
    return change.ThrowOrSkip(
        action.is_conditional, sqlstate::kDuplicateColumn,
        fmt::format("column \"{}\" of relation \"{}\" already exists", added.name, table.name));
  }
  Table definition = table;
  const int column_index = static_cast<int>(table.columns.size());
  AppendColumn(change, definition, added);
  if (added.generated != nullptr) {
    SetGenerationExpression(change, definition, column_index, *added.generated);
    RejectNestedGeneration(change, definition);
  }
  Column& column = definition.columns.back();
  const BindContext context = change.MakeBindContext();
  const std::unique_ptr<BoundStatement> statement = MakeExpressionStatement(nullptr, context);
  const BoundExpression& initial_value = *BindColumnDefault(column, context, *statement);
  if (added.generated != nullptr || IsVolatile(initial_value)) {
    RewriteWithColumn(change, table, std::move(definition), column_index, initial_value);
  } else {
    const Value value = EvaluateOnce(initial_value, context.functions, statement->arena);
    StoredBuffer buffer;
    if (!value.IsNull())
      column.missing_value = EncodeStored(GetRepresentation(column.type_oid), value, buffer);
    const bool needs_empty_table = value.IsNull() && column.is_not_null;
    const TablePointer altered = change.PutTable(std::move(definition));
    if (needs_empty_table) VerifyNotNull(change, *altered, column_index);
  }
  for (const ast::Constraint& constraint : added.constraints) AddConstraint(change, table.oid, constraint);
}

void ChangeColumnType(const SchemaChange& change, const Table& table, const ast::AlterTableAction& action) {
  const int column_index = table.GetColumnIndex(action.name);
  const Type old_type = table.columns[column_index].GetType();
  const Type type = change.OpenType(action.column->type);
  RequireStorableType(action.name, type.oid);
  RequireTypeChangeable(change, table, column_index);

  const BindContext context = change.MakeBindContext();
  const std::unique_ptr<BoundStatement> statement = MakeExpressionStatement(&table, context);
  std::string_view column_name = action.name;
  const ast::Expression column_reference{.kind = ast::ExpressionKind::kColumn, .names = {&column_name, 1}};
  const BoundExpression* transform =
      BindExpression(action.expression != nullptr ? *action.expression : column_reference,
                     {ExpressionUsage::kTransform, &table, 0, type, column_name}, context, *statement);
  const BoundExpression* operand = transform;
  while (operand->kind == ExpressionKind::kCast && IsWidening(operand->arguments[0]->type, operand->type)) {
    operand = operand->arguments[0];
  }
  const bool keeps_values = operand->kind == ExpressionKind::kColumn &&
                            static_cast<int>(operand->index) == column_index && IsWidening(old_type, type);

  Table definition = table;
  Column& column = definition.columns[column_index];
  column.type_oid = type.oid;
  column.typmod = type.typmod;
  column.collation_oid = ResolveCollation(change, action.column->collation, type.oid);
  if (column.identity != IdentityKind::kNone)
    ChangeSequence(change, column.default_sequence_oid, {}, type.oid);
  CheckDefaultFitsType(change, column);
  const bool changes_entries = RetypeIndexes(change, definition, column_index) && old_type.oid != type.oid;
  const TablePointer altered =
      keeps_values && !changes_entries
          ? change.PutTable(std::move(definition))
          : RewriteWithColumn(change, table, std::move(definition), column_index, *transform);
  if (!keeps_values) change.GetContext().catalog.Remove(CatalogChange::Kind::kStatistics, table.oid);
  RecheckConstraints(change, *altered, column_index, !keeps_values);
}

void VerifyNotNull(const SchemaChange& change, const Table& table, int column_index) {
  ScanLatestRows(change.GetContext(), table, [&](std::string_view, std::span<const Value> row) {
    if (row[column_index].IsNull()) ThrowColumnHasNulls(change.GetContext(), table, column_index);
  });
}

}  // namespace tusker::sql
