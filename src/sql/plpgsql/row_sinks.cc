#include "sql/plpgsql/row_sinks.h"

#include <algorithm>

#include "sql/executor/row_codec.h"
#include "sql/functions/cast.h"
#include "sql/types/format.h"
#include "sql/types/record.h"

namespace tusker::sql::plpgsql {
namespace {

void AppendRow(std::span<const Value> row, std::string& buffer, RowStore& store) {
  buffer.clear();
  for (const Value value : row) AppendValue(value, buffer);
  store.Append(buffer);
}

void DecodeRow(std::string_view record, std::span<Value> row) {
  const char* input = record.data();
  for (Value& value : row) input = ReadValue(input, value);
}

bool IsSingleRecord(RowShape fields) { return fields.size() == 1 && IsRowType(fields[0].type.oid); }

// Whether the only column is a record that stands for the `expected` fields, and is not the value of one.
bool IsExpandedRecord(RowShape columns, RowShape expected) {
  if (!IsSingleRecord(columns) || IsSingleRecord(expected)) return false;
  if (expected.size() != 1) return true;
  const Oid table_oid = columns[0].nested_count > 0 ? columns[0].nested_fields[0].table_oid
                                                    : GetTypeObjectOid(columns[0].type.oid);
  const bool is_other_row_type =
      table_oid != 0 && expected[0].table_oid != 0 && table_oid != expected[0].table_oid;
  return !expected[0].name.empty() && !is_other_row_type;
}

[[noreturn]] void ThrowResultMismatch(std::string detail) {
  throw Error(sqlstate::kDatatypeMismatch, "returned row does not match the function's result type")
      .WithDetail(std::move(detail));
}

}  // namespace

Row UnpackRecord(Value record, memory::Arena& arena) {
  RecordReader reader(record);
  const std::span<RowField> fields = arena.NewArray<RowField>(reader.GetFieldCount());
  const std::span<Value> values = arena.NewArray<Value>(fields.size());
  RecordField field;
  for (size_t index = 0; index < fields.size() && reader.ReadField(field); ++index) {
    fields[index] = {field.name.empty() ? arena.Copy(fmt::format("f{}", index + 1)) : field.name, field.type};
    values[index] = field.value;
  }
  return {fields, values};
}

Value PackRecord(RowShape fields, const Value* values, memory::Arena& arena) {
  const std::span<RecordField> record = arena.NewArray<RecordField>(fields.size());
  for (size_t index = 0; index < fields.size(); ++index)
    record[index] = {fields[index].name, fields[index].type.oid, values[index]};
  return MakeRecord(record, arena);
}

Value ConvertValue(TypedValue source, Type target, FunctionContext& context, memory::Arena& arena) {
  if (target.domain != oid::kInvalid && source.type != target) {
    const Value value = ConvertValue(source, target.GetBase(), context, arena);
    context.CheckDomain(target.domain, value);
    return value;
  }
  if (source.value.IsNull() || source.type == target || (source.type.oid == target.oid && target.typmod < 0))
    return source.value;
  if (FindCast(source.type, target, CastContext::kAssignment).has_value())
    return CastValue(source.value, source.type, target, CastContext::kAssignment, context, arena);
  std::string text;
  FormatText(source.type.oid, source.value, context, text);
  return ParseText(target, arena.Copy(text), context, arena);
}

Value ConvertField(TypedValue source, const RowField& target, FunctionContext& context,
                   memory::Arena& arena) {
  const Value value = ConvertValue(source, target.type, context, arena);
  if (target.nested_count == 0 || value.IsNull()) return value;
  const Row row = UnpackRecord(value, arena);
  const RowShape fields = target.GetNestedFields();
  return PackRecord(fields, ConvertResultRow(row.fields, row.values.data(), fields, context, arena).data(),
                    arena);
}

std::span<Value> ConvertResultRow(RowShape fields, const Value* values, RowShape expected,
                                  FunctionContext& context, memory::Arena& arena) {
  const std::span<Value> row = arena.NewArray<Value>(expected.size());
  if (IsSingleRecord(expected) && expected[0].type.oid == oid::kRecord && !IsSingleRecord(fields)) {
    row[0] = PackRecord(fields, values, arena);
    return row;
  }
  if (IsExpandedRecord(fields, expected)) {
    if (values[0].IsNull()) return row;
    const Row unpacked = UnpackRecord(values[0], arena);
    fields = unpacked.fields;
    values = unpacked.values.data();
  }
  if (fields.size() != expected.size())
    ThrowResultMismatch(
        fmt::format("The row has {} columns, but {} are expected.", fields.size(), expected.size()));
  for (size_t index = 0; index < row.size(); ++index) {
    const Type source = fields[index].type;
    const Type target = expected[index].type;
    if (source.oid != target.oid && !values[index].IsNull() &&
        !FindCast(source, target, CastContext::kAssignment)) {
      ThrowResultMismatch(fmt::format("Column {} has type {}, but type {} is expected.", index + 1,
                                      FormatTypeName(source, &context), FormatTypeName(target, &context)));
    }
    row[index] = ConvertField({values[index], source}, expected[index], context, arena);
  }
  return row;
}

void RequireSameTypes(RowShape fields, RowShape expected, FunctionContext& context) {
  if (fields.size() != expected.size() || IsSingleRecord(expected)) return;
  for (size_t index = 0; index < fields.size(); ++index) {
    const Type source = fields[index].type;
    const Type target = expected[index].type;
    if (source.oid == target.oid ||
        (IsRowType(source.oid) && IsRowType(target.oid) && std::min(source.oid, target.oid) == oid::kRecord))
      continue;
    ThrowResultMismatch(fmt::format("Column {} has type {}, but type {} is expected.", index + 1,
                                    FormatTypeName(source, &context), FormatTypeName(target, &context)));
  }
}

void RequireAssignableColumns(RowShape columns, RowShape expected) {
  const auto is_assignable = [](const RowField& column, const RowField& field) {
    return column.type.oid == field.type.oid || FindCast(column.type, field.type, CastContext::kAssignment);
  };
  if (IsExpandedRecord(columns, expected) || IsSingleRecord(expected) ||
      std::ranges::equal(columns, expected, is_assignable))
    return;
  throw Error(sqlstate::kInvalidFunctionDefinition, "return type mismatch in function")
      .WithDetail(columns.size() != expected.size()
                      ? fmt::format("The final statement returns {} columns, but {} are expected.",
                                    columns.size(), expected.size())
                      : "A column of the final statement has no assignment cast to its result type.");
}

void FirstRowSink::Start(RowShape columns) {
  row_ = {CopyRowShape(columns, arena_), arena_.NewArray<Value>(columns.size()), /*is_missing=*/true};
  row_count_ = 0;
}

bool FirstRowSink::AddRow(const Value* row) {
  for (size_t index = 0; row_count_ == 0 && index < row_.values.size(); ++index)
    row_.values[index] = row[index].CopyTo(arena_);
  row_.is_missing = false;
  return ++row_count_ < max_row_count_;
}

void StoredResult::Start(RowShape columns) {
  store_.Clear();
  arena_.Reset();
  row_ = {CopyRowShape(columns, arena_), arena_.NewArray<Value>(columns.size())};
}

bool StoredResult::AddRow(const Value* row) {
  AppendRow({row, row_.values.size()}, record_, store_);
  return true;
}

const Row& StoredResult::ReadRow(int64_t index) {
  row_.is_missing = index < 0 || index >= GetRowCount();
  if (row_.is_missing) {
    std::fill(row_.values.begin(), row_.values.end(), Value::Null());
  } else {
    DecodeRow(reader_.Read(index), row_.values);
  }
  return row_;
}

ResultSet::ResultSet(ExecutionContext& context, RowShape fields, Type result_type)
    : functions_(context.functions),
      single_field_{"", result_type},
      fields_(fields.empty() ? RowShape(&single_field_, 1) : fields),
      arena_(context.accountant, memory::Consumer::kOperators),
      store_(context.spill_space, context.accountant) {}

void ResultSet::AddResult(RowShape fields, const Value* values) {
  arena_.Reset();
  AppendRow(ConvertResultRow(fields, values, fields_, functions_, arena_), record_, store_);
}

void ResultSet::Start(RowShape columns) {
  query_columns_ = columns;
  if (allows_casts_) {
    RequireAssignableColumns(columns, fields_);
  } else if (columns.size() != fields_.size() && !IsSingleRecord(columns) && !IsSingleRecord(fields_)) {
    ThrowResultMismatch(
        fmt::format("The query has {} columns, but {} are expected.", columns.size(), fields_.size()));
  } else {
    RequireSameTypes(columns, fields_, functions_);
  }
  if (query_start_index_ == store_.GetRecordCount()) return;
  discarded_ranges_.emplace_back(query_start_index_, store_.GetRecordCount());
  BeginQuery(allows_casts_);
}

bool ResultSet::AddRow(const Value* row) {
  AddResult(query_columns_, row);
  return true;
}

bool ResultSet::GenerateRow(memory::Arena& /*row_arena*/, Value* columns) {
  while (next_range_index_ < discarded_ranges_.size() &&
         discarded_ranges_[next_range_index_].first == next_row_index_)
    next_row_index_ = discarded_ranges_[next_range_index_++].second;
  if (next_row_index_ == store_.GetRecordCount()) return false;
  DecodeRow(reader_.Read(next_row_index_++), {columns, fields_.size()});
  return true;
}

}  // namespace tusker::sql::plpgsql
