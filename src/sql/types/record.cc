#include "sql/types/record.h"

#include "common/error.h"
#include "io/fiber.h"
#include "sql/types/format.h"
#include "sql/types/scalar_format.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/stored.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

[[noreturn]] void ThrowMalformedRecord(std::string_view text, std::string detail) {
  throw Error(sqlstate::kInvalidTextRepresentation, fmt::format("malformed record literal: \"{}\"", text))
      .WithDetail(std::move(detail));
}

// Removes a field from the front of `rest`, up to the comma or parenthesis that ends it, and writes it
// without quotes and escapes to `output`, which it advances. Empty for NULL.
std::optional<std::string_view> ConsumeField(std::string_view text, std::string_view& rest, char*& output) {
  const char* start = output;
  const size_t initial_size = rest.size();
  for (bool is_quoted = false;;) {
    if (rest.size() < (rest.starts_with('\\') ? 2 : 1))
      ThrowMalformedRecord(text, "Unexpected end of input.");
    if (!is_quoted && (rest[0] == ',' || rest[0] == ')')) break;
    const bool is_escape = rest[0] == '\\' || (is_quoted && rest.starts_with("\"\""));
    if (is_escape) rest.remove_prefix(1);
    if (!is_escape && rest[0] == '"') {
      is_quoted = !is_quoted;
    } else {
      *output++ = rest[0];
    }
    rest.remove_prefix(1);
  }
  return rest.size() == initial_size ? std::nullopt : std::optional(std::string_view(start, output - start));
}

Value MakeNull(Type type, TypeContext& context) {
  if (type.domain != oid::kInvalid) context.CheckDomain(type.domain, {});
  return {};
}

}  // namespace

// The field count, then for each field its type, its name, whether it is NULL, and its stored form.
Value MakeRecord(std::span<const RecordField> fields, memory::Arena& arena) {
  std::string bytes;
  AppendVarint(bytes, fields.size());
  for (const RecordField& field : fields) {
    AppendVarint(bytes, field.type);
    AppendLengthPrefixed(bytes, field.name);
    bytes += static_cast<char>(field.value.IsNull());
    if (field.value.IsNull()) continue;
    ReserveScratchMemory(bytes.size() + field.value.GetExternalSize());
    StoredBuffer buffer;
    AppendLengthPrefixed(bytes, EncodeStored(GetRepresentation(field.type), field.value, buffer));
  }
  return CopyBytes(arena, bytes);
}

bool RecordReader::ReadField(RecordField& field) {
  if (reader_.IsAtEnd()) return false;
  field.type = reader_.ReadVarint();
  field.name = reader_.ReadLengthPrefixed();
  const bool is_null = reader_.Read<uint8_t>() != 0;
  field.value =
      is_null ? Value::Null() : DecodeStored(GetRepresentation(field.type), reader_.ReadLengthPrefixed());
  return true;
}

void ThrowChangedRowType() {
  ThrowError(sqlstate::kDatatypeMismatch,
             "a row does not match its type, whose attributes have changed since the row was made");
}

Value GetRecordField(Value record, size_t index) {
  RecordReader reader(record);
  if (index >= reader.GetFieldCount()) ThrowChangedRowType();
  RecordField field;
  for (size_t count = 0; count <= index; ++count) reader.ReadField(field);
  return field.value;
}

std::span<RecordField> ReadRecordFields(Value record, memory::Arena& arena) {
  RecordReader reader(record);
  const std::span<RecordField> fields = arena.NewArray<RecordField>(reader.GetFieldCount());
  for (RecordField& field : fields) reader.ReadField(field);
  return fields;
}

std::span<RecordField> MakeNullFields(Oid composite_type, TypeContext& context, memory::Arena& arena) {
  const std::span<const CompositeField> declared = context.GetCompositeFields(composite_type);
  const std::span<RecordField> fields = arena.NewArray<RecordField>(declared.size());
  for (size_t index = 0; index < fields.size(); ++index)
    fields[index] = {declared[index].name, declared[index].type.oid};
  return fields;
}

Value ParseCompositeText(Oid type, std::string_view text, TypeContext& context, memory::Arena& arena) {
  io::CheckStackDepth();
  const std::span<const CompositeField> declared = context.GetCompositeFields(type);
  const std::span<RecordField> fields = arena.NewArray<RecordField>(declared.size());
  std::string_view rest = TrimSpace(text);
  if (!ConsumePrefix(rest, "(")) ThrowMalformedRecord(text, "Missing left parenthesis.");
  char* output = arena.Allocate(text.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    if (index > 0 && !ConsumePrefix(rest, ",")) ThrowMalformedRecord(text, "Too few columns.");
    const auto& [name, field_type] = declared[index];
    const std::optional<std::string_view> field = ConsumeField(text, rest, output);
    fields[index] = {name, field_type.oid,
                     field ? ParseText(field_type, *field, context, arena) : MakeNull(field_type, context)};
  }
  if (!ConsumePrefix(rest, ")")) ThrowMalformedRecord(text, "Too many columns.");
  if (!rest.empty()) ThrowMalformedRecord(text, "Junk after right parenthesis.");
  return MakeRecord(fields, arena);
}

Value ParseCompositeBinary(Oid type, std::string_view bytes, TypeContext& context, memory::Arena& arena) {
  io::CheckStackDepth();
  const std::span<const CompositeField> declared = context.GetCompositeFields(type);
  const std::span<RecordField> fields = arena.NewArray<RecordField>(declared.size());
  if (const uint32_t count = ConsumeBinaryInteger(bytes, "record"); count != fields.size())
    ThrowError(sqlstate::kDatatypeMismatch, "wrong number of columns: {}, expected {}", count, fields.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    const auto& [name, field_type] = declared[index];
    // The OIDs of other types differ between databases.
    if (const Oid sent = ConsumeBinaryInteger(bytes, "record");
        sent != field_type.oid && std::max(sent, field_type.GetDeclared().oid) < oid::kFirstUser)
      ThrowError(sqlstate::kDatatypeMismatch,
                 "binary data has type {} instead of expected {} in record column {}", sent, field_type.oid,
                 index + 1);
    const std::optional<std::string_view> field = ConsumeBinaryField(bytes, "record");
    fields[index] = {name, field_type.oid,
                     field ? ParseBinary(field_type, *field, context, arena) : MakeNull(field_type, context)};
  }
  if (!bytes.empty()) ThrowInvalidBinary("record");
  return MakeRecord(fields, arena);
}

void FormatRecordText(Value record, TypeContext& context, std::string& output) {
  io::CheckStackDepth();
  RecordReader reader(record);
  output += '(';
  const char* separator = "";
  std::string text;
  for (RecordField field; reader.ReadField(field); separator = ",") {
    output += separator;
    if (field.value.IsNull()) continue;
    text.clear();
    FormatText(field.type, field.value, context, text);
    const bool needs_quotes = text.empty() || text.find_first_of("\"\\(), \t\n\r\v\f") != std::string::npos;
    if (needs_quotes) output += '"';
    for (const char byte : text) output.append(byte == '"' || byte == '\\' ? 2 : 1, byte);
    if (needs_quotes) output += '"';
    ReserveScratchMemory(output.size());
  }
  output += ')';
}

void FormatRecordBinary(Oid type, Value record, TypeContext& context, std::string& output) {
  io::CheckStackDepth();
  const std::span<const CompositeField> declared =
      type == oid::kRecord ? std::span<const CompositeField>() : context.GetCompositeFields(type);
  RecordReader reader(record);
  AppendBigEndian<int32_t>(output, reader.GetFieldCount());
  size_t index = 0;
  for (RecordField field; reader.ReadField(field); ++index) {
    // Drivers compare it with pg_attribute, which shows a domain.
    const bool is_declared = index < declared.size() && declared[index].type.oid == field.type;
    AppendBigEndian<uint32_t>(output, is_declared ? declared[index].type.GetDeclared().oid : field.type);
    AppendBinaryWithLength(field.type, field.value, context, output);
  }
}

}  // namespace tusker::sql
