#include "sql/ddl/columns.h"

#include <algorithm>

#include "sql/binder/collation.h"
#include "sql/catalog/type_lookup.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_storage.h"
#include "sql/expression/compiled_expression.h"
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

}  // namespace

void RequireStorableType(std::string_view column_name, Oid type) {
  const Oid element_type = IsArrayType(type) ? GetElementType(type) : type;
  if (GetTypeCategory(element_type) != 'P' && element_type != oid::kUnknown) return;
  ThrowError(sqlstate::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}", column_name,
             FormatTypeName(type));
}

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
                       .is_not_null = definition.is_not_null || serial_type != 0 || is_identity,
                       .domain_oid = type.domain});
  const int column_index = static_cast<int>(table.columns.size()) - 1;
  Column& column = table.columns.back();
  column.dimension_count = definition.type.dimension_count;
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
  column.has_current_functions = true;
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
  if (column.domain_oid != 0)
    ThrowError(sqlstate::kInvalidParameterValue, "identity column type must be smallint, integer, or bigint");
  column.default_sequence_oid = CreateOwnedSequence(change, table, column_index, options);
}

Oid ResolveCollation(const SchemaChange& change, std::string_view name, Oid type) {
  if (name.empty()) return 0;
  if (!IsCollatable(type)) {
    ThrowError(sqlstate::kDatatypeMismatch, "collations are not supported by type {}",
               FormatTypeName(type, &change.GetContext().functions));
  }
  for (const Collation& collation : kCollations) {
    if (collation.name == name)
      return collation.oid == kDefaultCollationOid && !IsNameType(type) ? 0 : collation.oid;
  }
  ThrowNotSupported(fmt::format("the collation \"{}\"", name));
}

bool AddColumn(const SchemaChange& change, const Table& table, const ast::AlterTableAction& action) {
  const ast::ColumnDefinition& added = *action.column;
  if (table.FindColumn(added.name) >= 0) {
    change.ThrowOrSkip(
        action.is_conditional, sqlstate::kDuplicateColumn,
        fmt::format("column \"{}\" of relation \"{}\" already exists", added.name, table.name));
    return false;
  }
  Table pending = table;
  const int column_index = static_cast<int>(table.columns.size());
  AppendColumn(change, pending, added);
  if (added.generated != nullptr) {
    SetGenerationExpression(change, pending, column_index, *added.generated);
    RejectNestedGeneration(change, pending);
  }
  UpdateDefinitions(change, pending);
  // That may have rewritten the table's own definitions, such as its policies.
  Table definition = *change.FindTable(table.oid);
  Column& column = definition.columns.emplace_back(std::move(pending.columns.back()));
  const BindContext context = change.MakeBindContext();
  const std::unique_ptr<BoundStatement> statement = MakeExpressionStatement(nullptr, context);
  const BoundExpression& initial_value = *BindColumnDefault(column, context, *statement);
  if (added.generated != nullptr || IsVolatile(initial_value) ||
      HasDomainConstraints(*context.catalog, column.domain_oid)) {
    RewriteTable(change, table, std::move(definition), {{column_index, &initial_value}});
  } else {
    const Value value = EvaluateOnce(initial_value, context.functions, statement->arena);
    StoredBuffer buffer;
    if (!value.IsNull())
      column.missing_value = EncodeStored(GetRepresentation(column.type_oid), value, buffer);
    const bool needs_empty_table = value.IsNull() && column.is_not_null;
    const TablePointer altered = change.PutTable(std::move(definition));
    if (needs_empty_table) VerifyNotNull(change, *altered, column_index);
  }
  return true;
}

void VerifyNotNull(const SchemaChange& change, const Table& table, int column_index) {
  ScanLatestRows(change.GetContext(), table, [&](std::string_view, std::span<const Value> row) {
    if (row[column_index].IsNull()) ThrowColumnHasNulls(change.GetContext(), table, column_index);
  });
  // Plans rely on NOT NULL, which need not hold in an older snapshot.
  change.EditTable(table.oid, [&](Table& edited) { ExcludeOlderSnapshots(change, edited); });
}

}  // namespace tusker::sql
