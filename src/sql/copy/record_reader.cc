#include "sql/copy/record_reader.h"

#include <immintrin.h>

#include <algorithm>

#include "common/encoding.h"
#include "common/error.h"
#include "sql/copy/byte_search.h"
#include "sql/types/format.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr size_t kBinaryHeaderBytes = kBinaryCopySignature.size() + 8;
constexpr size_t kNotFound = std::string_view::npos;

bool IsAsciiWithoutNul(std::string_view text) {
  size_t offset = 0;
  unsigned other_bytes = 0;
  for (; offset + 16 <= text.size(); offset += 16) {
    const __m128i block = _mm_loadu_si128(reinterpret_cast<const __m128i*>(text.data() + offset));
    other_bytes |= _mm_movemask_epi8(_mm_cmplt_epi8(block, _mm_set1_epi8(1)));
  }
  for (; offset < text.size(); ++offset) other_bytes |= static_cast<signed char>(text[offset]) < 1;
  return other_bytes == 0;
}

bool IsDigitInBase(char character, int base) {
  const int value = GetHexDigitValue(character);
  return value >= 0 && value < base;
}

char ReadNumericEscape(const char*& position, const char* end, int base, int max_digit_count) {
  int code = 0;
  for (int count = 0; count < max_digit_count && position < end && IsDigitInBase(*position, base); ++count) {
    code = code * base + GetHexDigitValue(*position++);
  }
  return static_cast<char>(code);
}

// `position` follows a backslash and precedes `end`.
char ReadEscape(const char*& position, const char* end) {
  constexpr std::string_view kLetters = "bfnrtv";
  if (IsDigitInBase(*position, 8)) return ReadNumericEscape(position, end, 8, 3);
  const char character = *position++;
  if (character == 'x' && position < end && IsDigitInBase(*position, 16)) {
    return ReadNumericEscape(position, end, 16, 2);
  }
  if (character == '.') ThrowError(sqlstate::kBadCopyFileFormat, "end-of-copy marker corrupt");
  const size_t letter = kLetters.find(character);
  return letter == kNotFound ? character : "\b\f\n\r\t\v"[letter];
}

[[noreturn]] void ThrowRecordTooLong() {
  ThrowError(sqlstate::kProgramLimitExceeded, "a row of COPY data is longer than the limit of {} bytes",
             RecordReader::kMaxRecordBytes);
}

}  // namespace

RecordReader::RecordReader(CopyOptions options, size_t column_count, memory::Accountant& accountant)
    : options_(std::move(options)),
      column_count_(column_count),
      reservation_(accountant, memory::Consumer::kOperators) {}

bool RecordReader::ReadRecord() {
  fields_.clear();
  if (std::exchange(has_record_, false)) {
    buffer_.clear();
    record_ = {};
    first_line_number_ += 1 + std::exchange(line_break_count_, 0);
  }
  if (options_.format == CopyFormat::kBinary) return ReadBinaryHeader() && ReadBinaryRecord();

  if (phase_ == Phase::kEnded || !SkipByteOrderMark() || !ReadLine()) return false;
  has_record_ = true;
  if (record_ == "\\.") {
    phase_ = Phase::kEnded;
    return false;
  }
  // PostgreSQL would silently discard the rest of the data.
  if (follows_end_marker_)
    ThrowError(sqlstate::kBadCopyFileFormat, "received copy data after end-of-copy marker");
  is_ascii_ = IsAsciiWithoutNul(record_);
  scratch_.clear();
  if (options_.format == CopyFormat::kText) {
    TrimTextRecord();
    SplitText();
  } else {
    SplitCsv();
  }
  if (!is_ascii_ && !scratch_.empty()) ValidateUtf8(record_);  // A quote or backslash may split a character.
  return true;
}

// Moves `byte_count` bytes from the input to the buffer.
void RecordReader::Buffer(size_t byte_count) {
  const size_t needed_bytes = buffer_.size() + byte_count;
  if (needed_bytes > kMaxRecordBytes) ThrowRecordTooLong();
  if (needed_bytes > buffer_.capacity()) {
    const size_t capacity = std::max(needed_bytes, 2 * buffer_.capacity());
    reservation_.Grow(capacity - buffer_.capacity());
    buffer_.reserve(capacity);
    swappable_buffer_.Mark(buffer_);
  }
  buffer_.append(input_.substr(0, byte_count));
  input_.remove_prefix(byte_count);
}

bool RecordReader::BufferUpTo(size_t byte_count) {
  if (buffer_.size() < byte_count) Buffer(std::min(byte_count - buffer_.size(), input_.size()));
  return buffer_.size() >= byte_count;
}

// A partial match stays in the buffer as the start of the first line. None of its bytes is special.
bool RecordReader::SkipByteOrderMark() {
  while (phase_ == Phase::kPreamble && options_.skips_byte_order_mark) {
    if (input_.empty() && !has_input_ended_) return false;
    if (input_.empty() || input_.front() != kByteOrderMark[buffer_.size()]) break;
    Buffer(1);
    if (buffer_ == kByteOrderMark) {
      buffer_.clear();
      break;
    }
  }
  phase_ = Phase::kRecords;
  return true;
}

bool RecordReader::ReadLine() {
  if (!follows_carriage_return_) {
    const size_t length = FindLineEnd();
    if (length == kNotFound) {
      Buffer(input_.size());
      if (!has_input_ended_ || buffer_.empty()) return false;
      record_ = buffer_;
      return true;
    }
    follows_carriage_return_ = input_[length] == '\r';
    // The byte after a CR decides which line break it is, and may be in the next piece.
    if (buffer_.empty() && (!follows_carriage_return_ || length + 1 < input_.size())) {
      record_ = input_.substr(0, length);
      input_.remove_prefix(length);
    } else {
      Buffer(length);
      record_ = buffer_;
    }
    input_.remove_prefix(1);
  }
  if (follows_carriage_return_ && input_.empty() && !has_input_ended_) return false;
  if (!uses_bare_carriage_returns_ && !follows_carriage_return_) counted_line_break_ = '\n';
  const bool is_bare_carriage_return =
      std::exchange(follows_carriage_return_, false) && !ConsumePrefix(input_, "\n");
  if (!uses_bare_carriage_returns_) uses_bare_carriage_returns_ = is_bare_carriage_return;
  // Otherwise a CR inside a value would split its row in two.
  if (uses_bare_carriage_returns_ == is_bare_carriage_return) return true;
  const bool is_csv = options_.format == CopyFormat::kCsv;
  throw Error(sqlstate::kBadCopyFileFormat,
              fmt::format("{} {} found in data", is_csv ? "unquoted" : "literal",
                          is_bare_carriage_return ? "carriage return" : "newline"))
      .WithDetail(is_bare_carriage_return ? "The first line ends with a newline."
                                          : "The first line ends with a carriage return alone.")
      .WithHint(is_csv ? "Quote a value that contains a line break."
                       : R"(Write a line break in a value as \r or \n.)");
}

// Returns the offset in the input of the first line break that is neither escaped nor quoted.
size_t RecordReader::FindLineEnd() {
  const bool is_csv = options_.format == CopyFormat::kCsv;
  const char quote = is_csv ? options_.quote : '\\';
  const char escape = is_csv ? options_.escape : '\\';
  const char* end = input_.data() + input_.size();
  for (const char* position = input_.data(); position < end; ++position) {
    if (is_escaped_) {
      is_escaped_ = false;
      line_break_count_ += is_csv && *position == counted_line_break_;
      continue;
    }
    position = FindAny(position, end, '\n', '\r', quote, escape);
    if (position == end) break;
    if (*position == '\n' || *position == '\r') {
      if (!is_quoted_) return position - input_.data();
      line_break_count_ += *position == counted_line_break_;
    } else if (is_csv && *position == quote) {
      is_quoted_ = !is_quoted_;
    } else {
      is_escaped_ = !is_csv || is_quoted_;
    }
  }
  return kNotFound;
}

void RecordReader::AddField(std::string_view bytes, bool is_null, bool needs_validation) {
  if (needs_validation) ValidateUtf8(bytes);
  CopyField& field = fields_.emplace_back();
  field.bytes = bytes;
  field.is_null = is_null;
}

void RecordReader::ReserveScratch() {
  if (record_.size() <= scratch_.capacity()) return;
  const size_t capacity = std::max(record_.size(), 2 * scratch_.capacity());
  reservation_.Grow(capacity - scratch_.capacity());
  scratch_.reserve(capacity);
  swappable_scratch_.Mark(scratch_);
}

// Removes an end marker that follows the last field, or a backslash that is the last byte of the data.
void RecordReader::TrimTextRecord() {
  const bool ends_with_period = record_.ends_with('.');
  const std::string_view rest = record_.substr(0, record_.size() - (ends_with_period ? 1 : 0));
  const size_t backslash_count = rest.size() - (rest.find_last_not_of('\\') + 1);
  if (backslash_count % 2 == 0) return;
  record_ = rest.substr(0, rest.size() - 1);
  follows_end_marker_ = ends_with_period;
}

void RecordReader::SplitText() {
  const char* end = record_.data() + record_.size();
  for (const char* start = record_.data(); fields_.size() <= column_count_;) {
    const char* position = FindAny(start, end, options_.delimiter, '\\');
    if (position == end || *position != '\\') {
      const std::string_view text(start, position);
      AddField(text, text == options_.null_text, !is_ascii_);
    } else {
      const size_t scratch_offset = scratch_.size();
      position = UnescapeTextField(start, end);
      const bool is_null = std::string_view(start, position) == options_.null_text;
      AddField(std::string_view(scratch_).substr(scratch_offset), is_null, !is_null);
    }
    if (position == end) return;
    start = position + 1;
  }
}

// Appends the field that starts at `position` to the scratch space, and returns its end.
const char* RecordReader::UnescapeTextField(const char* position, const char* end) {
  ReserveScratch();
  while (true) {
    const char* special = FindAny(position, end, options_.delimiter, '\\');
    scratch_.append(position, special - position);
    if (special == end || *special != '\\') return special;
    position = special + 1;
    if (position < end) scratch_.push_back(ReadEscape(position, end));
  }
}

void RecordReader::SplitCsv() {
  const char* end = record_.data() + record_.size();
  for (const char* start = record_.data(); fields_.size() <= column_count_;) {
    const auto is_flagged = [&](const std::vector<bool>& flags) {
      return fields_.size() < flags.size() && flags[fields_.size()];
    };
    const char* position = FindAny(start, end, options_.delimiter, options_.quote);
    std::string_view text(start, position);
    bool can_be_null = !is_flagged(options_.force_not_null);
    if (position < end && *position == options_.quote) {
      const size_t scratch_offset = scratch_.size();
      position = UnquoteCsvField(start, end);
      text = std::string_view(scratch_).substr(scratch_offset);
      can_be_null = is_flagged(options_.force_null);
    }
    AddField(text, can_be_null && text == options_.null_text, !is_ascii_);
    if (position == end) return;
    start = position + 1;
  }
}

// Appends the field that starts at `position` to the scratch space, and returns its end.
const char* RecordReader::UnquoteCsvField(const char* position, const char* end) {
  ReserveScratch();
  const char quote = options_.quote;
  const char escape = options_.escape;
  while (true) {
    const char* special = FindAny(position, end, options_.delimiter, quote);
    scratch_.append(position, special - position);
    if (special == end || *special != quote) return special;
    for (position = special + 1;;) {
      special = FindAny(position, end, quote, escape);
      if (special == end) {
        line_break_count_ =
            0;  // The record ends with the data, so only its first line helps to find the quote.
        ThrowError(sqlstate::kBadCopyFileFormat, "unterminated CSV quoted field");
      }
      scratch_.append(position, special - position);
      position = special + 1;
      if (*special == escape && position < end && (*position == quote || *position == escape)) {
        scratch_.push_back(*position++);
      } else if (*special == quote) {
        break;
      } else {
        scratch_.push_back(escape);
      }
    }
  }
}

bool RecordReader::ReadBinaryHeader() {
  if (phase_ == Phase::kPreamble) {
    if (!BufferUpTo(kBinaryHeaderBytes) && !has_input_ended_) return false;
    if (!buffer_.starts_with(kBinaryCopySignature)) {
      ThrowError(sqlstate::kBadCopyFileFormat, "COPY file signature not recognized");
    }
    ByteReader header(std::string_view(buffer_).substr(kBinaryCopySignature.size()));
    const auto flags = header.ReadBigEndian<uint32_t>();
    extension_bytes_ = header.ReadBigEndian<uint32_t>();
    if (!header.IsValid()) ThrowError(sqlstate::kBadCopyFileFormat, "invalid COPY file header (too short)");
    if (flags >> 16 != 0) {
      ThrowError(sqlstate::kBadCopyFileFormat, "unrecognized critical flags in COPY file header");
    }
    buffer_.clear();
    phase_ = Phase::kHeaderExtension;
  }
  if (phase_ == Phase::kHeaderExtension) {
    const size_t skipped_bytes = std::min(extension_bytes_, input_.size());
    input_.remove_prefix(skipped_bytes);
    extension_bytes_ -= skipped_bytes;
    if (extension_bytes_ > 0 && has_input_ended_) {
      ThrowError(sqlstate::kBadCopyFileFormat, "invalid COPY file header (wrong length)");
    }
    if (extension_bytes_ > 0) return false;
    phase_ = Phase::kRecords;
  }
  if (phase_ == Phase::kEnded && !input_.empty()) {
    ThrowError(sqlstate::kBadCopyFileFormat, "received copy data after EOF marker");
  }
  return phase_ == Phase::kRecords;
}

// Copies the record to the buffer. The first scanned_bytes_ of it hold scanned_field_count_ fields.
bool RecordReader::ReadBinaryRecord() {
  const auto require_bytes = [&](size_t byte_count) {
    if (byte_count > kMaxRecordBytes) ThrowRecordTooLong();
    if (BufferUpTo(byte_count)) return true;
    if (has_input_ended_ && !buffer_.empty()) {
      ThrowError(sqlstate::kBadCopyFileFormat, "unexpected EOF in COPY data");
    }
    return false;
  };
  if (!require_bytes(sizeof(int16_t))) return false;
  const auto field_count = LoadBigEndian<int16_t>(buffer_.data());
  if (field_count == -1) {
    phase_ = Phase::kEnded;
    return ReadBinaryHeader();
  }
  if (static_cast<size_t>(field_count) != column_count_) {
    ThrowError(sqlstate::kBadCopyFileFormat, "row field count is {}, expected {}", field_count,
               column_count_);
  }
  scanned_bytes_ = std::max(scanned_bytes_, sizeof(int16_t));
  for (; scanned_field_count_ < column_count_; ++scanned_field_count_) {
    if (!require_bytes(scanned_bytes_ + sizeof(int32_t))) return false;
    const auto length = LoadBigEndian<int32_t>(buffer_.data() + scanned_bytes_);
    if (length < -1) ThrowError(sqlstate::kBadCopyFileFormat, "invalid field size");
    const size_t field_end = scanned_bytes_ + sizeof(int32_t) + std::max(length, 0);
    if (!require_bytes(field_end)) return false;
    scanned_bytes_ = field_end;
  }
  ByteReader record(std::string_view(buffer_).substr(sizeof(int16_t)));
  while (fields_.size() < column_count_) {
    const auto length = record.ReadBigEndian<int32_t>();
    fields_.push_back({record.ReadBytes(std::max(length, 0)), length < 0});
  }
  scanned_bytes_ = scanned_field_count_ = 0;
  has_record_ = true;
  return true;
}

}  // namespace tusker::sql
