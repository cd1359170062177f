#include "pgwire/message.h"

#include <algorithm>

namespace tusker::pgwire {

size_t GetMessageSize(std::string_view input, size_t max_message_bytes) {
  if (input.size() < kMessageHeaderBytes) return 0;
  const auto length = LoadBigEndian<int32_t>(input.data() + 1);
  if (length < 4) ThrowError(sqlstate::kProtocolViolation, "invalid message length {}", length);
  const size_t size_bytes = static_cast<size_t>(length) + 1;
  if (size_bytes > max_message_bytes) {
    ThrowError(sqlstate::kProgramLimitExceeded, "message of {} bytes exceeds the limit of {} bytes",
               size_bytes, max_message_bytes);
  }
  return size_bytes;
}

std::string_view MessageReader::ReadString() {
  const size_t length = body_.find('\0');
  if (length == std::string_view::npos) ThrowError(sqlstate::kProtocolViolation, "invalid string in message");
  return ReadBytes(length + 1).substr(0, length);
}

void AppendErrorMessage(std::string& output, Severity severity, const Error& error,
                        std::string_view query_text) {
  MessageWriter writer(output, severity < Severity::kError ? 'N' : 'E');
  const auto add_field = [&](char code, std::string_view text) {
    if (!text.empty()) writer.AddByte(code).AddString(TruncateErrorField(text));
  };
  add_field('S', kSeverityNames[static_cast<int>(severity)]);
  add_field('V', kSeverityNames[static_cast<int>(severity)]);
  add_field('C', error.sqlstate.GetCode());
  writer.AddByte('M').AddString(TruncateErrorField(error.message));
  add_field('D', error.detail);
  add_field('H', error.hint);
  if (error.query_offset >= 0 && !query_text.empty()) {
    // The position counts UTF-8 characters from 1.
    const std::string_view prefix = query_text.substr(0, error.query_offset);
    add_field('P', std::to_string(1 + std::count_if(prefix.begin(), prefix.end(),
                                                    [](char byte) { return (byte & 0xc0) != 0x80; })));
  }
  add_field('W', error.context);
  add_field('s', error.schema_name);
  add_field('t', error.table_name);
  add_field('c', error.column_name);
  add_field('n', error.constraint_name);
  add_field('R', error.routine);
  writer.AddByte('\0');
}

}  // namespace tusker::pgwire
