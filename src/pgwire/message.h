// Framing and field encodings of version 3 of the PostgreSQL protocol.
#pragma once

#include <cstdint>
#include <exception>
#include <string>
#include <string_view>

#include "common/encoding.h"
#include "common/error.h"

namespace tusker::pgwire {

// A type byte, and a length that counts itself.
inline constexpr size_t kMessageHeaderBytes = 5;

// Returns the whole size of the message at the start of `input`, or 0 if the header is incomplete. Throws
// 08P01 for an impossible length, and 54000 for one above `max_message_bytes`.
size_t GetMessageSize(std::string_view input, size_t max_message_bytes);

// Reads the fields of a message body. Throws 08P01 if they are malformed.
class MessageReader {
 public:
  explicit MessageReader(std::string_view body) : body_(body) {}

  char ReadByte() { return ReadBytes(1)[0]; }
  int16_t ReadInt16() { return LoadBigEndian<int16_t>(ReadBytes(2).data()); }
  uint16_t ReadUint16() { return LoadBigEndian<uint16_t>(ReadBytes(2).data()); }
  int32_t ReadInt32() { return LoadBigEndian<int32_t>(ReadBytes(4).data()); }
  // Without the terminating zero byte.
  std::string_view ReadString();
  std::string_view ReadBytes(size_t byte_count) {
    if (byte_count > body_.size())
      ThrowError(sqlstate::kProtocolViolation, "insufficient data left in message");
    const std::string_view bytes(body_.data(), byte_count);
    body_.remove_prefix(byte_count);
    return bytes;
  }
  std::string_view GetRemaining() const { return body_; }
  void ExpectEnd() const {
    if (!body_.empty()) ThrowError(sqlstate::kProtocolViolation, "invalid message format");
  }

 private:
  std::string_view body_;
};

// Appends one message to `output`. The destructor fills in its length, or removes the message if an exception
// ends it.
class MessageWriter {
 public:
  MessageWriter(std::string& output, char type) : output_(output), length_offset_(output.size() + 1) {
    const char header[kMessageHeaderBytes] = {type};
    output.append(header, sizeof header);
  }
  MessageWriter(const MessageWriter&) = delete;
  MessageWriter& operator=(const MessageWriter&) = delete;
  ~MessageWriter() {
    if (std::uncaught_exceptions() > exception_count_) {
      output_.resize(length_offset_ - 1);
    } else {
      StoreBigEndian<uint32_t>(&output_[length_offset_], output_.size() - length_offset_);
    }
  }

  MessageWriter& AddByte(char value) {
    output_.push_back(value);
    return *this;
  }
  MessageWriter& AddInt16(int16_t value) {
    AppendBigEndian<int16_t>(output_, value);
    return *this;
  }
  MessageWriter& AddInt32(int32_t value) {
    AppendBigEndian<int32_t>(output_, value);
    return *this;
  }
  MessageWriter& AddBytes(std::string_view bytes) {
    output_.append(bytes);
    return *this;
  }
  // Stops at a zero byte inside `text`, which would end the field for the reader.
  MessageWriter& AddString(std::string_view text) {
    return AddBytes(text.substr(0, text.find('\0'))).AddByte('\0');
  }

 private:
  std::string& output_;
  const size_t length_offset_;
  const int exception_count_ = std::uncaught_exceptions();
};

enum class Severity { kDebug, kLog, kInfo, kNotice, kWarning, kError, kFatal };

inline constexpr std::string_view kSeverityNames[] = {"DEBUG",   "LOG",   "INFO", "NOTICE",
                                                      "WARNING", "ERROR", "FATAL"};

// Appends a NoticeResponse or an ErrorResponse. `query_text` converts the error's byte offset to a position.
void AppendErrorMessage(std::string& output, Severity severity, const Error& error,
                        std::string_view query_text = {});

}  // namespace tusker::pgwire
