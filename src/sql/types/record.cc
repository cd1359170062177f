#include "sql/types/record.h"

#include "common/check.h"
#include "io/fiber.h"
#include "sql/types/format.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/stored.h"
#include "sql/types/text.h"

namespace tusker::sql {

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

Value GetRecordField(Value record, size_t index) {
  RecordReader reader(record);
  RecordField field;
  for (size_t count = 0; count <= index; ++count) TUSKER_CHECK(reader.ReadField(field));
  return field.value;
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

void FormatRecordBinary(Value record, TypeContext& context, std::string& output) {
  io::CheckStackDepth();
  RecordReader reader(record);
  AppendBigEndian<int32_t>(output, reader.GetFieldCount());
  for (RecordField field; reader.ReadField(field);) {
    AppendBigEndian<uint32_t>(output, field.type);
    AppendBinaryWithLength(field.type, field.value, context, output);
  }
}

}  // namespace tusker::sql
