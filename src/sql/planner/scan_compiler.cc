#include "sql/planner/scan_compiler.h"

#include "sql/table/key_codec.h"

namespace tusker::sql {
namespace {

// Takes the columns that the keys of `index` can provide out of `remaining`.
std::span<KeyColumn> MakeKeyLoads(PlanningContext& context, const BoundFrom& from, const Index* index,
                                  ColumnSet& remaining) {
  if (index == nullptr) return {};
  std::vector<KeyColumn> loads;
  for (const IndexKey& key : index->keys) {
    KeyColumn& load =
        loads.emplace_back(KeyColumn{kNoColumn, GetRepresentation(key.type_oid), GetKeyOrder(key)});
    const ColumnId column = from.first_column + key.column_index;
    if (key.column_index < 0 || !IsKeyDecodable(load.representation) || !remaining.Contains(column)) continue;
    load.column = column;
    remaining.Remove(column);
  }
  while (!loads.empty() && loads.back().column == kNoColumn) loads.pop_back();
  return context.CopyArray(loads);
}

std::span<FieldLoad> MakeIncludedLoads(PlanningContext& context, const ScanNode& scan, ColumnSet& remaining) {
  std::vector<FieldLoad> loads;
  uint16_t field = kFirstIncludedField;
  for (const int column_index : scan.index->included_columns) {
    const ColumnId column = scan.from->first_column + column_index;
    if (remaining.Contains(column)) {
      loads.push_back(
          {column, field, GetRepresentation(scan.from->table->columns[column_index].type_oid), {}});
      remaining.Remove(column);
    }
    ++field;
  }
  return context.CopyArray(loads);
}

// Loads `columns` from the index entry, if it has all of them.
bool TryLoadFromEntry(PlanningContext& context, ScanNode& scan, ColumnSet columns) {
  const std::span<KeyColumn> index_key_loads = MakeKeyLoads(context, *scan.from, scan.index, columns);
  const std::span<KeyColumn> table_key_loads =
      MakeKeyLoads(context, *scan.from, scan.from->table->GetPrimaryIndex(), columns);
  const std::span<FieldLoad> included_loads = MakeIncludedLoads(context, scan, columns);
  if (!columns.IsEmpty()) return false;
  scan.index_key_loads = index_key_loads;
  scan.table_key_loads = table_key_loads;
  scan.included_loads = included_loads;
  return true;
}

}  // namespace

std::span<FieldLoad> MakeFieldLoads(PlanningContext& context, const BoundFrom& from,
                                    const ColumnSet& columns) {
  std::vector<FieldLoad> loads;
  for (uint32_t field = 0; field < from.column_count; ++field) {
    if (!columns.Contains(from.first_column + field)) continue;
    const Column& column = from.table->columns[field];
    loads.push_back({from.first_column + field, static_cast<uint16_t>(field),
                     GetRepresentation(column.type_oid), GetMissingValue(column)});
  }
  return context.CopyArray(loads);
}

ColumnSet CompileScanLoads(PlanningContext& context, ScanNode& scan, const ColumnSet& filter_columns,
                           const ColumnSet& output_columns) {
  ColumnSet table_columns;
  table_columns.AddRange(scan.from->first_column, scan.from->column_count);
  ColumnSet early = filter_columns;
  early.Intersect(table_columns);
  ColumnSet all = output_columns;
  all.Intersect(table_columns);
  all.Add(early);

  const ColumnId version_column = scan.from->version_column.value_or(kNoColumn);
  if (output_columns.Contains(version_column) || filter_columns.Contains(version_column))
    scan.version_column = version_column;
  const bool can_use_entry = scan.IsSecondary() && scan.version_column == kNoColumn;
  const bool is_index_only = can_use_entry && TryLoadFromEntry(context, scan, all);
  if (is_index_only || !scan.IsSecondary()) scan.sorts_table_keys = false;
  if (!is_index_only) {
    if (!can_use_entry || !TryLoadFromEntry(context, scan, early)) {
      scan.filter_loads = MakeFieldLoads(context, *scan.from, early);
    }
    ColumnSet late = all;
    late.Remove(early);
    scan.output_loads = MakeFieldLoads(context, *scan.from, late);
  }
  for (const std::span<FieldLoad> loads : {scan.filter_loads, scan.output_loads}) {
    for (const FieldLoad& load : loads) scan.table_columns |= transaction::GetColumnBit(load.field);
  }
  if (output_columns.Contains(scan.key_column) || filter_columns.Contains(scan.key_column)) {
    all.Add(scan.key_column);
  } else {
    scan.key_column = kNoColumn;
  }
  if (scan.version_column != kNoColumn) all.Add(scan.version_column);
  return all;
}

}  // namespace tusker::sql
