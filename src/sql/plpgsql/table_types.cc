#include "sql/plpgsql/table_types.h"

#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/table/key_codec.h"
#include "sql/types/format.h"

namespace tusker::sql::plpgsql {
namespace {

bool HaveSameNames(RowShape left, RowShape right) {
  return std::ranges::equal(left, right, {}, &RowField::name, &RowField::name);
}

bool HaveSameColumns(RowShape left, RowShape right) {
  return HaveSameNames(left, right) && std::ranges::equal(left, right, {}, &RowField::type, &RowField::type);
}

// A value is valid whatever the length or precision of its column is now.
bool HaveCompatibleColumns(RowShape left, RowShape right) {
  const auto identify_field = [](const RowField& field) { return std::pair(field.name, field.type.oid); };
  return std::ranges::equal(left, right, {}, identify_field, identify_field);
}

bool HasColumns(const Table& table, RowShape fields) {
  auto field = fields.begin();
  for (const Column& column : table.columns) {
    if (column.is_dropped) continue;
    if (field == fields.end() || field->name != column.name || field->type != column.GetType()) return false;
    ++field;
  }
  return field == fields.end();
}

// The table that compiling the declaration again would find, or else the renamed one. Null if it is dropped.
const Table* FindCurrentTable(const TypeSource& source, const CatalogSnapshot& catalog,
                              CatalogFunctionContext& functions) {
  const Table* named = nullptr;
  if (source.reference != TableReference::kOid)
    named = catalog.FindTable(source.schema_name, source.table_name, {});
  if (named == nullptr && source.reference == TableReference::kUnqualifiedName)
    named = catalog.FindTable("", source.table_name, functions.GetSearchPathOids());
  return named != nullptr ? named : catalog.FindTable(source.table_oid);
}

bool IsOutdated(const Variable& variable, const Table& table) {
  if (variable.source->column_name.empty()) return !HasColumns(table, variable.fields);
  return std::ranges::any_of(table.columns, [&](const Column& column) {
    return !column.is_dropped && column.name == variable.source->column_name &&
           column.GetType() != variable.type;
  });
}

// Whether each field still denotes the same column, and each added column has one value in all earlier rows.
bool HasSameStoredRows(const TypeSource& source, const Table& table) {
  return table.kind == TableKind::kTable && table.oid == source.table_oid &&
         table.tree_id == source.tree_id &&
         std::ranges::count_if(table.columns, &Column::is_dropped) == source.dropped_column_count;
}

// Visits the result itself if it has a table's row type, or else each output parameter that has one.
void VisitRowTypes(RowShape fields, absl::FunctionRef<void(RowShape)> visit) {
  if (!fields.empty() && fields[0].table_oid != 0) return visit(fields);
  for (const RowField& field : fields) {
    if (field.nested_count > 0 && field.nested_fields[0].table_oid != 0) visit(field.GetNestedFields());
  }
}

}  // namespace

TableTypes::TableTypes(const Program& program, Host& host, RowShape result_fields)
    : program_(program),
      host_(host),
      functions_(host.GetContext().functions),
      result_fields_(program.is_trigger ? RowShape() : result_fields) {
  VisitRowTypes(result_fields_, [this](RowShape) { has_result_table_ = true; });
  // The caller's plan may be older than the program.
  if (!has_result_table_) compared_version_ = program.catalog_version;
}

void TableTypes::CompareWithCatalog() {
  const std::shared_ptr<const CatalogSnapshot> catalog = functions_.GetCatalogTransaction().GetSnapshot();
  outdated_result_table_.clear();
  VisitRowTypes(result_fields_, [&](RowShape fields) { CompareResult(fields, *catalog); });
  if (catalog->GetVersion() != program_.catalog_version || HasChanges()) {
    for (Slot slot = 0; slot < std::ssize(program_.variables); ++slot) {
      if (program_.variables[slot].source != nullptr) CompareVariable(slot, *catalog);
    }
  }
  compared_version_ = catalog->GetVersion();
}

void TableTypes::CompareResult(RowShape fields, const CatalogSnapshot& catalog) {
  const Table* table = catalog.FindTable(fields[0].table_oid);
  if (table == nullptr || HasColumns(*table, fields)) return;
  TryRerun(table->oid, table->oid);
  outdated_result_table_ = table->name;
}

void TableTypes::CompareVariable(Slot slot, const CatalogSnapshot& catalog) {
  const Variable& variable = program_.variables[slot];
  const Oid declared_oid = variable.source->table_oid;
  const Table* table = FindCurrentTable(*variable.source, catalog, functions_);
  if (table != nullptr && IsOutdated(variable, *table)) {
    TryRerun(declared_oid, table->oid);
  } else if (!changes_.contains(slot)) {
    return;
  }
  Change& change = changes_.try_emplace(slot, Change{.history = {variable.fields}}).first->second;
  const std::vector<RowField> fields = table != nullptr ? GetRowFields(*table) : std::vector<RowField>();
  const auto seen = std::ranges::find_if(change.history,
                                         [&](RowShape earlier) { return HaveSameColumns(earlier, fields); });
  change.current_fields = seen != change.history.end()
                              ? *seen
                              : change.history.emplace_back(CopyRowShape(fields, host_.GetVariableArena()));
  change.is_swapped =
      table != nullptr && table->oid != declared_oid && catalog.FindTable(declared_oid) != nullptr;
}

// A rerun would repeat the transaction's own change.
void TableTypes::TryRerun(Oid declared_table_oid, Oid current_table_oid) {
  const auto is_cause = [&](const CatalogChange& change) {
    // Renaming a schema can only give the name to another table.
    if (change.kind == CatalogChange::Kind::kSchema) return current_table_oid != declared_table_oid;
    return change.kind == CatalogChange::Kind::kTable &&
           (change.oid == declared_table_oid || change.oid == current_table_oid);
  };
  if (std::ranges::none_of(functions_.GetCatalogTransaction().GetChanges(), is_cause))
    host_.TryRerunOutermost();
}

void TableTypes::LockVariableTable(Slot slot) {
  // The wait may end with another table under the name.
  for (Oid locked_oid = 0;;) {
    const Table* table = FindCurrentTable(*program_.variables[slot].source,
                                          *functions_.GetCatalogTransaction().GetSnapshot(), functions_);
    if (table == nullptr || table->oid == locked_oid) return;
    locked_oid = table->oid;
    host_.LockRowType(locked_oid);
  }
}

void TableTypes::LockResultTables() {
  if (!has_result_table_) return;
  VisitRowTypes(result_fields_, [this](RowShape fields) { host_.LockRowType(fields[0].table_oid); });
  DetectChanges();
  if (outdated_result_table_.empty()) return;
  ThrowError(sqlstate::kFeatureNotSupported,
             "cannot return a row of table \"{}\": its columns have changed during the call",
             outdated_result_table_);
}

const TableTypes::Change* TableTypes::FindChange(Slot slot) const {
  const auto entry = changes_.find(slot);
  return entry == changes_.end() || entry->second.current_fields.empty() ? nullptr : &entry->second;
}

RowShape TableTypes::ChooseNullFields(Slot slot, RowShape fields) const {
  const Change* change = FindChange(slot);
  return change == nullptr || change->is_swapped ? fields : change->current_fields;
}

// A row that was read before the change, as by a loop, must keep its fields, or its values would shift.
RowShape TableTypes::ChooseAssignedFields(Slot slot, RowShape fields, RowShape row_fields) const {
  const Change* change = FindChange(slot);
  if (change == nullptr) return fields;
  for (const RowShape seen : change->history) {
    if (HaveSameColumns(row_fields, seen)) return seen;
  }
  if (HaveSameNames(row_fields, change->current_fields)) return change->current_fields;
  for (const RowShape seen : change->history) {
    if (HaveSameNames(row_fields, seen) ||
        (row_fields.size() == seen.size() && seen.size() > change->current_fields.size()))
      return seen;
  }
  if (change->is_swapped) ThrowOutdatedVariable(slot);  // The row could be meant for either table.
  return change->current_fields;
}

void TableTypes::RequireCurrentFields(Slot slot, RowShape fields) const {
  const Change* change = FindChange(slot);
  if (change != nullptr && !HaveCompatibleColumns(fields, change->current_fields))
    ThrowOutdatedVariable(slot);
}

size_t TableTypes::GetChangedColumnCount(Slot slot) const {
  const Change* change = FindChange(slot);
  return change == nullptr ? 0 : change->current_fields.size();
}

TypedValue TableTypes::ExtendToCurrentFields(Slot slot, TypedValue row, size_t assigned_column_count) const {
  const Change* change = FindChange(slot);
  if (change != nullptr && !row.value.IsNull() && HaveSameNames(row.fields, change->current_fields) &&
      !HaveCompatibleColumns(row.fields, change->current_fields))
    return WidenFields(slot, row, change->current_fields);
  // A row that was assigned after a change may be meant for the columns of either version.
  if (change != nullptr && assigned_column_count == 0 && !row.value.IsNull() &&
      !HaveSameNames(row.fields, change->current_fields)) {
    if (const std::optional<TypedValue> remaining = SelectRemainingFields(slot, row, change->current_fields))
      return *remaining;
  }
  if (change == nullptr || row.value.IsNull() || row.fields.size() >= change->current_fields.size()) {
    RequireCurrentFields(slot, row.fields);
    return row;
  }
  const RowShape fields = change->current_fields;
  const TypeSource& source = *program_.variables[slot].source;
  const std::shared_ptr<const CatalogSnapshot> catalog = functions_.GetCatalogTransaction().GetSnapshot();
  const Table* table = FindCurrentTable(source, *catalog, functions_);
  if (table == nullptr || !HasSameStoredRows(source, *table) || !HasColumns(*table, fields) ||
      !HaveCompatibleColumns(row.fields, fields.first(row.fields.size())))
    ThrowOutdatedVariable(slot);
  memory::Arena& arena = host_.GetScratchArena();
  const std::span<Value> values = arena.NewArray<Value>(fields.size());
  std::ranges::copy(UnpackRecord(row.value, arena).values, values.begin());
  for (size_t index = row.fields.size(); index < fields.size(); ++index) {
    values[index] = GetMissingValue(table->columns[GetFieldColumnIndex(*table, index)]);
    // A row that was assigned without an existing column need not be from the table.
    if (index < assigned_column_count && !values[index].IsNull()) ThrowOutdatedVariable(slot);
  }
  return {PackRecord(fields, values.data(), arena), row.type, fields};
}

// Returns nothing unless `row` has the declared fields, and the table's columns have only been dropped or
// renamed.
std::optional<TypedValue> TableTypes::SelectRemainingFields(Slot slot, TypedValue row,
                                                            RowShape fields) const {
  const Variable& variable = program_.variables[slot];
  const TypeSource& source = *variable.source;
  const std::shared_ptr<const CatalogSnapshot> catalog = functions_.GetCatalogTransaction().GetSnapshot();
  const Table* table = FindCurrentTable(source, *catalog, functions_);
  if (table == nullptr || table->kind != TableKind::kTable || table->oid != source.table_oid ||
      table->conversion_count != source.conversion_count || !HasColumns(*table, fields) ||
      std::ssize(table->columns) != std::ssize(source.column_indexes) + source.dropped_column_count ||
      !HaveSameColumns(row.fields, variable.fields))
    return std::nullopt;
  memory::Arena& arena = host_.GetScratchArena();
  const auto earlier_values = UnpackRecord(row.value, arena).values;
  std::vector<Value> values;
  for (size_t index = 0; index < row.fields.size(); ++index) {
    const Column& column = table->columns[source.column_indexes[index]];
    if (column.is_dropped) continue;
    // If it has taken another field's name, an assignment to that name may have been meant for it.
    const bool has_other_name = column.name != row.fields[index].name &&
                                std::ranges::count(row.fields, column.name, &RowField::name) > 0;
    if (has_other_name || column.type_oid != row.fields[index].type.oid) return std::nullopt;
    values.push_back(earlier_values[index]);
  }
  // A rollback may have brought back a column that was dropped when the routine was compiled.
  if (values.size() != fields.size()) return std::nullopt;
  return TypedValue{PackRecord(fields, values.data(), arena), row.type, fields};
}

TypedValue TableTypes::WidenFields(Slot slot, TypedValue row, RowShape fields) const {
  const TypeSource& source = *program_.variables[slot].source;
  const std::shared_ptr<const CatalogSnapshot> catalog = functions_.GetCatalogTransaction().GetSnapshot();
  const Table* table = FindCurrentTable(source, *catalog, functions_);
  if (table == nullptr || table->kind != TableKind::kTable || table->oid != source.table_oid ||
      table->conversion_count != source.conversion_count ||
      std::ranges::count_if(table->columns, &Column::is_dropped) != source.dropped_column_count)
    ThrowOutdatedVariable(slot);
  memory::Arena& arena = host_.GetScratchArena();
  const std::span<Value> values = arena.NewArray<Value>(fields.size());
  std::ranges::copy(UnpackRecord(row.value, arena).values, values.begin());
  for (size_t index = 0; index < fields.size(); ++index)
    values[index] =
        ConvertValue({values[index], row.fields[index].type}, fields[index].type.oid, functions_, arena);
  return {PackRecord(fields, values.data(), arena), row.type, fields};
}

void TableTypes::RequireNoLoss(Slot slot, const RowField& target, TypedValue source, Value converted,
                               bool is_element) const {
  const Change* change = FindChange(slot);
  if (change == nullptr || source.value.IsNull() || source.type == target.type) return;
  const auto column = std::ranges::find(change->current_fields, target.name, &RowField::name);
  if (column == change->current_fields.end()) return;
  Type current_type = column->type;
  if (is_element && IsArrayType(current_type.oid)) current_type.oid = GetElementType(current_type.oid);
  if (current_type == target.type) return;
  const auto format_as = [&](TypedValue value, Type type) {
    std::string text;
    const Value result = ConvertValue(value, type, functions_, host_.GetScratchArena());
    if (!result.IsNull()) FormatText(type.oid, result, functions_, text);
    return text;
  };
  const auto differs_as = [&](Type type) {
    return format_as(source, type) != format_as({converted, target.type}, type);
  };
  if (differs_as(oid::kText) && differs_as(current_type)) ThrowOutdatedVariable(slot);
}

void TableTypes::ThrowOutdatedVariable(Slot slot) const {
  const Variable& variable = program_.variables[slot];
  throw Error(
      sqlstate::kFeatureNotSupported,
      fmt::format("variable \"{}\" is outdated: the columns of table \"{}\" have changed during the call",
                  variable.name, variable.source->table_name))
      .WithHint("Read the row again after the change, or make the change before the call.");
}

}  // namespace tusker::sql::plpgsql
