#include "compute/result_encoder.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <charconv>

#include "pgwire/message.h"
#include "sql/types/format.h"
#include "sql/types/text.h"

namespace tusker::compute {
namespace {

using pgwire::MessageWriter;

constexpr size_t kMaxIntegerTextBytes = 20;
constexpr size_t kMaxInlineValueBytes = 128;

template <typename Integer>
char* WriteInteger(char* position, bool is_binary, sql::Value value) {
  if (!is_binary) return std::to_chars(position, position + kMaxIntegerTextBytes, value.GetInteger()).ptr;
  StoreBigEndian<Integer>(position, static_cast<Integer>(value.GetInteger()));
  return position + sizeof(Integer);
}

// Writes at most kMaxInlineValueBytes and returns their end, or returns null if the value needs sql/types.
char* TryWriteValue(char* position, sql::Oid type, bool is_binary, sql::Value value) {
  switch (type) {
    case sql::oid::kInt2:
      return WriteInteger<int16_t>(position, is_binary, value);
    case sql::oid::kInt4:
      return WriteInteger<int32_t>(position, is_binary, value);
    case sql::oid::kInt8:
      return WriteInteger<int64_t>(position, is_binary, value);
    case sql::oid::kBool:
      *position = is_binary ? static_cast<char>(value.GetBool()) : value.GetBool() ? 't' : 'f';
      return position + 1;
    case sql::oid::kBpchar:
      value = sql::Value::FromBytes(sql::GetBpcharText(value.GetBytes()));
      [[fallthrough]];
    case sql::oid::kText:
    case sql::oid::kVarchar:
      if (value.GetExternalSize() > kMaxInlineValueBytes) return nullptr;
      return std::copy_n(value.GetBytes().data(), value.GetExternalSize(), position);
    default:
      return nullptr;
  }
}

}  // namespace

void ResultEncoder::SendRowDescription(const sql::ResultShape& shape) {
  MessageWriter writer(*output_, 'T');
  writer.AddInt16(static_cast<int16_t>(shape.columns.size()));
  for (size_t index = 0; index < shape.columns.size(); ++index) {
    const sql::ResultColumn& column = shape.columns[index];
    char fields[18];
    StoreBigEndian<uint32_t>(fields, column.table_oid);
    StoreBigEndian<int16_t>(fields + 4, column.column_number);
    StoreBigEndian<uint32_t>(fields + 6, column.type.oid);
    StoreBigEndian<int16_t>(fields + 10, column.type_length);
    StoreBigEndian<int32_t>(fields + 12, column.type.typmod);
    StoreBigEndian<int16_t>(fields + 16, shape.formats.IsBinary(index) ? 1 : 0);
    writer.AddBytes({column.name.c_str(), column.name.size() + 1}).AddBytes({fields, sizeof fields});
  }
}

// Common values are assembled on the stack, so that most rows take one append.
bool ResultEncoder::SendRow(const sql::ResultShape& shape, const sql::Value* row, sql::TypeContext& context) {
  std::string& output = *output_;
  const size_t start_offset = output.size();
  absl::Cleanup remove_partial_row = [&] { output.resize(start_offset); };  // Any append may throw.
  char buffer[1024];
  char* position = buffer + pgwire::kMessageHeaderBytes + sizeof(int16_t);
  buffer[0] = 'D';
  StoreBigEndian<int16_t>(buffer + pgwire::kMessageHeaderBytes, static_cast<int16_t>(shape.columns.size()));
  const auto flush_buffer = [&] { output.append(buffer, std::exchange(position, buffer) - buffer); };
  for (size_t index = 0; index < shape.columns.size(); ++index) {
    if (position + sizeof(int32_t) + kMaxInlineValueBytes > std::end(buffer)) flush_buffer();
    char* const length_field = std::exchange(position, position + sizeof(int32_t));
    const sql::Oid type = shape.columns[index].type.oid;
    const bool is_binary = shape.formats.IsBinary(index);
    if (row[index].IsNull()) {
      StoreBigEndian<int32_t>(length_field, -1);
    } else if (char* end = TryWriteValue(position, type, is_binary, row[index])) {
      StoreBigEndian<int32_t>(length_field, static_cast<int32_t>(end - position));
      position = end;
    } else {
      flush_buffer();
      AppendFormattedValue(type, is_binary, row[index], context);
    }
  }
  flush_buffer();
  std::move(remove_partial_row).Cancel();
  StoreBigEndian<uint32_t>(&output[start_offset + 1], output.size() - start_offset - 1);
  return output.size() < kOutputLimitBytes;
}

// The output ends with the value's length field.
void ResultEncoder::AppendFormattedValue(sql::Oid type, bool is_binary, sql::Value value,
                                         sql::TypeContext& context) {
  constexpr size_t kMaxRowBytes = size_t{1} << 30;
  std::string& output = *output_;
  const size_t value_offset = output.size();
  if (value.GetExternalSize() > kOutputLimitBytes) {
    if (value_offset + value.GetExternalSize() > kMaxRowBytes) {
      ThrowError(sqlstate::kProgramLimitExceeded, "a result row exceeds the limit of {} bytes", kMaxRowBytes);
    }
    const size_t size_bytes =
        value.GetExternalSize() * size_t{type == sql::oid::kBytea && !is_binary ? 2U : 1U};
    ReserveLargeOutput(size_bytes);
    output.reserve(value_offset + size_bytes + 1024);
  }
  if (is_binary) {
    sql::FormatBinary(type, value, context, output);
  } else {
    sql::FormatText(type, value, context, output);
  }
  StoreBigEndian<uint32_t>(&output[value_offset - sizeof(int32_t)], output.size() - value_offset);
}

std::optional<uint64_t> ResultEncoder::HashRows(size_t mark, uint64_t hash) {
  for (std::string_view rest = std::string_view(*output_).substr(mark); !rest.empty();) {
    const std::string_view message = rest.substr(0, pgwire::GetMessageSize(rest, SIZE_MAX));
    if (message[0] == 'D') hash = absl::HashOf(hash, message);
    rest.remove_prefix(message.size());
  }
  return hash;
}

void ResultEncoder::SendCommandComplete(std::string_view tag, std::optional<uint64_t> row_count) {
  char suffix[kMaxIntegerTextBytes + 2] = {' '};
  char* end = row_count ? std::to_chars(suffix + 1, std::end(suffix) - 1, *row_count).ptr : suffix;
  *end++ = '\0';
  MessageWriter(*output_, 'C').AddBytes(tag).AddBytes({suffix, end});
}

void ResultEncoder::SendNotice(std::string_view severity, const Error& notice) {
  const auto index = std::ranges::find(pgwire::kSeverityNames, severity) - pgwire::kSeverityNames;
  pgwire::AppendErrorMessage(*output_, static_cast<pgwire::Severity>(index), notice);
}

void ResultEncoder::SendParameterStatus(std::string_view name, std::string_view value) {
  MessageWriter(*output_, 'S').AddString(name).AddString(value);
}

void ResultEncoder::SendNotification(uint32_t sender_id, std::string_view channel, std::string_view payload) {
  MessageWriter(*output_, 'A')
      .AddInt32(static_cast<int32_t>(sender_id))
      .AddString(channel)
      .AddString(payload);
}

bool ResultEncoder::SendCopyData(std::string_view data) {
  if (data.size() > kOutputLimitBytes) ReserveLargeOutput(data.size());
  MessageWriter(*output_, 'd').AddBytes(data);
  return !IsOutputFull();
}

void ResultEncoder::SendEmptyMessage(char type) {
  const char message[pgwire::kMessageHeaderBytes] = {type, 0, 0, 0, 4};
  output_->append(message, sizeof message);
}

void ResultEncoder::SendCopyResponse(char type, bool is_binary, int column_count) {
  MessageWriter writer(*output_, type);
  writer.AddByte(is_binary ? 1 : 0).AddInt16(static_cast<int16_t>(column_count));
  for (int index = 0; index < column_count; ++index) writer.AddInt16(is_binary ? 1 : 0);
}

}  // namespace tusker::compute
