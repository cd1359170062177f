#include "sql/executor/row_codec.h"

#include <cstring>
#include <utility>

#include "common/encoding.h"

namespace tusker::sql {
namespace {

enum Tag : char { kNull, kInt32, kInline, kExternal };

// The tag, the scale, and the word or the length.
constexpr size_t kMaxHeaderBytes = 11;

// All but the external bytes.
[[gnu::always_inline]] inline char* WriteHeader(Value value, char* output) {
  if (value.IsNull()) {
    *output = kNull;
    return output + 1;
  }
  const uint32_t size = value.GetExternalSize();
  if (size == 0 && value.GetScale() == 0 && value.GetInteger() == static_cast<int32_t>(value.GetInteger())) {
    *output = kInt32;
    Store<int32_t>(output + 1, static_cast<int32_t>(value.GetInteger()));
    return output + 5;
  }
  *output = size == 0 ? kInline : kExternal;
  Store<uint16_t>(output + 1, value.GetScale());
  if (size == 0) {
    Store<int64_t>(output + 3, value.GetInteger());
    return output + 11;
  }
  Store<uint32_t>(output + 3, size);
  return output + 7;
}

char* WriteValue(Value value, char* output) {
  output = WriteHeader(value, output);
  const uint32_t size = value.GetExternalSize();
  if (size > 0) std::memcpy(output, value.GetBytes().data(), size);
  return output + size;
}

}  // namespace

void AppendValue(Value value, std::string& output) {
  const size_t offset = output.size();
  output.resize(offset + kMaxHeaderBytes + value.GetExternalSize());
  output.resize(WriteValue(value, output.data() + offset) - output.data());
}

const char* ReadValue(const char* input, Value& value) {
  switch (*input) {
    case kNull:
      value = Value::Null();
      return input + 1;
    case kInt32:
      value = Value::FromInteger(Load<int32_t>(input + 1));
      return input + 5;
    case kInline:
      value = Value::FromDecimal(Load<int64_t>(input + 3), Load<uint16_t>(input + 1));
      return input + 11;
    default: {
      const auto size = Load<uint32_t>(input + 3);
      value = Value::FromBytes({input + 7, size});
      return input + 7 + size;
    }
  }
}

void EncodeColumns(std::span<const ColumnId> columns, const Value* slots, std::string& output) {
  size_t max_bytes = columns.size() * kMaxHeaderBytes;
  for (const ColumnId column : columns) max_bytes += slots[column].GetExternalSize();
  output.resize(max_bytes);
  char* position = output.data();
  for (const ColumnId column : columns) position = WriteValue(slots[column], position);
  output.resize(position - output.data());
}

void ListEncodedParts(std::span<const ColumnId> columns, const Value* slots, std::string& headers,
                      std::vector<std::string_view>& parts) {
  headers.resize(columns.size() * kMaxHeaderBytes);
  parts.clear();
  char* position = headers.data();
  for (const ColumnId column : columns) {
    const char* const header = std::exchange(position, WriteHeader(slots[column], position));
    parts.emplace_back(header, position - header);
    if (slots[column].GetExternalSize() > 0) parts.push_back(slots[column].GetBytes());
  }
}

void DecodeColumns(std::span<const ColumnId> columns, const char* input, Value* slots) {
  for (const ColumnId column : columns) input = ReadValue(input, slots[column]);
}

}  // namespace tusker::sql
