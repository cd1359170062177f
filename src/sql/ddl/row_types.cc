#include "sql/ddl/row_types.h"

#include <algorithm>

#include "io/fiber.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/catalog/type_lookup.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_storage.h"
#include "sql/table/table_builder.h"
#include "sql/types/array.h"
#include "sql/types/record.h"

namespace tusker::sql {
namespace {

constexpr int64_t kNewField = -1;

// `source_indexes` gives for each field of `changed_type` its index in the stored values, or kNewField.
Value ReshapeValue(const FunctionCall& call, Oid type, Value value, Oid changed_type,
                   const ArrayView& source_indexes) {
  if (value.IsNull() || type < oid::kFirstRelationType) return value;
  io::CheckStackDepth();
  if (IsArrayType(type)) {
    const ArrayView array(value);
    const std::span<Value> elements = array.GetElements(call.arena);
    for (Value& element : elements)
      element = ReshapeValue(call, GetElementType(type), element, changed_type, source_indexes);
    return MakeArray(GetElementType(type), elements, array.GetDimensions(), call.arena);
  }
  const std::span<RecordField> fields = ReadRecordFields(value, call.arena);
  for (RecordField& field : fields)
    field.value = ReshapeValue(call, field.type, field.value, changed_type, source_indexes);
  if (type != changed_type) return MakeRecord(fields, call.arena);
  const std::span<RecordField> reshaped = MakeNullFields(type, call.context, call.arena);
  for (size_t index = 0; index < reshaped.size(); ++index) {
    if (const int64_t source = source_indexes.GetElement(index).GetInteger(); source != kNewField)
      reshaped[index].value = fields[source].value;
  }
  return MakeRecord(reshaped, call.arena);
}

constexpr Function kReshape =
    DefineScalar("reshape", {oid::kAny, oid::kOid, oid::kInt8Array}, oid::kAny,
                 [](const FunctionCall& call, const Value* arguments) {
                   return ReshapeValue(call, call.result_type.oid, arguments[0], arguments[1].GetInteger(),
                                       ArrayView(arguments[2]));
                 })
        .Stable();

bool HaveSameFields(const Table& left, const Table& right) {
  return std::ranges::equal(left.columns, right.columns, [](const Column& first, const Column& second) {
    return first.name == second.name && first.GetType() == second.GetType();
  });
}

bool StoresType(const CatalogSnapshot& catalog, const Table& table, Oid object_oid) {
  const auto has_key = [&](const Index& index) {
    return std::ranges::any_of(
        index.keys, [&](const IndexKey& key) { return ContainsType(catalog, key.type_oid, object_oid); });
  };
  return table.kind == TableKind::kTable && table.oid != object_oid &&
         (std::ranges::any_of(
              table.columns,
              [&](const Column& column) { return ContainsType(catalog, column.GetType(), object_oid); }) ||
          std::ranges::any_of(table.indexes, has_key));
}

void RewriteValues(const SchemaChange& change, const Table& table, const Table& old_type,
                   const Table& new_type) {
  memory::Arena arena;
  std::vector<Value> source_indexes;
  int64_t old_count = 0;
  for (size_t index = 0; index < new_type.columns.size(); ++index) {
    const bool was_present = index < old_type.columns.size() && !old_type.columns[index].is_dropped;
    if (!new_type.columns[index].is_dropped)
      source_indexes.push_back(Value::FromInteger(was_present ? old_count : kNewField));
    old_count += was_present ? 1 : 0;
  }
  std::vector<ComputedColumn> columns;
  for (int index = 0; index < std::ssize(table.columns); ++index) {
    const Type type = table.columns[index].GetType();
    if (!ContainsType(*change.GetCatalog(), type, new_type.oid)) continue;
    BoundExpression* const arguments[] = {
        MakeColumn(arena, type, index),
        MakeConstant(arena, oid::kOid, Value::FromInteger(GetRelationType(new_type.oid))),
        MakeConstant(arena, oid::kInt8Array, MakeArray(oid::kInt8, source_indexes, arena))};
    BoundExpression* call = MakeExpression(arena, ExpressionKind::kFunction, type, arguments);
    call->function = &kReshape;
    columns.push_back({index, call});
  }
  Table definition = table;
  ++definition.conversion_count;
  RewriteTable(change, table, std::move(definition), columns);
  change.GetContext().catalog.Remove(CatalogChange::Kind::kStatistics, table.oid);
}

}  // namespace

std::vector<TablePointer> LockTablesWithType(const SchemaChange& change, Oid object_oid, TableLockMode mode) {
  std::vector<TablePointer> tables;
  change.RepeatUntilStable([&] {
    tables.clear();
    const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
    for (const auto& [oid, table] : catalog->GetTables()) {
      if (StoresType(*catalog, *table, object_oid)) {
        RequireNoForeignTemporarySchema(*catalog, table->schema_oid, change.GetContext().functions);
        change.Lock(oid, mode);
        tables.emplace_back(catalog, table.get());
      } else if (table->IsType() && ContainsType(*catalog, GetRelationType(oid), object_oid)) {
        change.Lock(oid,
                    TableLockMode::kAccessExclusive);  // Waits for whoever creates a column of this type.
      }
    }
  });
  return tables;
}

void PutRelationWithRowType(const SchemaChange& change, Table table) {
  const Oid oid = table.oid;
  const TablePointer old_type = change.FindTable(oid);
  if (old_type == nullptr || table.kind == TableKind::kSequence || HaveSameFields(*old_type, table))
    return change.GetContext().catalog.PutTable(std::move(table));
  bool changes_types = false;
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const Column& column = table.columns[index];
    if (ContainsType(*change.GetCatalog(), column.GetType(), oid))
      ThrowError(sqlstate::kInvalidTableDefinition, "composite type {} cannot be made a member of itself",
                 table.name);
    changes_types |= index < old_type->columns.size() && !column.is_dropped &&
                     column.GetType() != old_type->columns[index].GetType();
  }
  const std::vector<TablePointer> users = LockTablesWithType(change, oid, TableLockMode::kAccessExclusive);
  if (!users.empty() && (changes_types || !table.IsType())) {
    ThrowError(sqlstate::kFeatureNotSupported,
               "cannot alter the columns of \"{}\" because table \"{}\" stores values of its type",
               table.name, users[0]->name);
  }
  if (!table.IsType()) return change.GetContext().catalog.PutTable(std::move(table));

  const BindContext before = change.MakeBindContext();
  std::vector<StoredDefinition> unbound_definitions;
  const std::vector<StoredDefinition> definitions = FindDependentDefinitions(
      before, oid, table.name, [](const ViewDependency&) { return true; }, unbound_definitions);
  change.GetContext().catalog.PutTable(std::move(table));
  for (const StoredDefinition& definition : definitions) {
    if (!TryRewrite(definition, change.MakeBindContext(), *change.GetCatalog())) {
      ThrowError(sqlstate::kFeatureNotSupported,
                 "cannot alter the attributes of type \"{}\" because {} constructs a value of it",
                 old_type->name, DescribeDefinition(definition));
    }
    // A new descriptor discards the compiled expressions, which select fields by their positions.
    if (definition.table != nullptr) change.EditTable(definition.table->oid, [](Table&) {});
  }
  for (const TablePointer& user : users)
    RewriteValues(change, *change.FindTable(user->oid), *old_type, *change.FindTable(oid));
}

}  // namespace tusker::sql
