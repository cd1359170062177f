#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/units.h"
#include "memory/accountant.h"
#include "memory/swappable_buffer.h"
#include "sql/copy/copy_options.h"

namespace tusker::sql {

struct CopyField {
  std::string_view bytes;
  bool is_null = false;
};

// Splits COPY data into records and fields. The data may arrive in pieces of any size, and time is linear in
// its length. In the text and CSV formats it skips a byte order mark, accepts either LF and CRLF or only CR,
// and checks that fields are UTF-8.
//
//   reader.Feed(piece);   while (reader.ReadRecord()) Use(reader.GetFields());   ...
//   reader.FeedEnd();     while (reader.ReadRecord()) Use(reader.GetFields());
class RecordReader {
 public:
  // A 16 MiB bytea takes twice that as text.
  static constexpr size_t kMaxRecordBytes = 64 * kMiB;

  // Fields after the first `column_count + 1` of a record are dropped.
  RecordReader(CopyOptions options, size_t column_count, memory::Accountant& accountant);

  // Requires that ReadRecord returned false. `data` must stay valid until it does so again.
  void Feed(std::string_view data) { input_ = data; }
  void FeedEnd() { has_input_ended_ = true; }

  // Returns false if it needs more input. Throws 22P04, 22021 or 54000 for malformed input.
  bool ReadRecord();
  // Valid until the next ReadRecord. After it throws, the fields that precede the malformed one.
  std::span<const CopyField> GetFields() const { return fields_; }
  // The text of the record, without its line break.
  std::string_view GetText() const { return record_; }
  // PostgreSQL's line number, from 1, which loaders parse: the number of the record, and in CSV the line on
  // which it ends.
  int64_t GetLineNumber() const { return first_line_number_ + line_break_count_; }
  int64_t GetFirstLineNumber() const { return first_line_number_; }

 private:
  enum class Phase : uint8_t { kPreamble, kHeaderExtension, kRecords, kEnded };

  void Buffer(size_t byte_count);
  bool BufferUpTo(size_t byte_count);

  bool SkipByteOrderMark();
  bool ReadLine();
  size_t FindLineEnd();
  void TrimTextRecord();
  void SplitText();
  void SplitCsv();
  const char* UnescapeTextField(const char* position, const char* end);
  const char* UnquoteCsvField(const char* position, const char* end);
  void AddField(std::string_view bytes, bool is_null, bool needs_validation);
  void ReserveScratch();

  bool ReadBinaryHeader();
  bool ReadBinaryRecord();

  const CopyOptions options_;
  const size_t column_count_;
  memory::Reservation reservation_;

  Phase phase_ = Phase::kPreamble;
  std::string_view input_;
  bool has_input_ended_ = false;
  std::string buffer_;  // The start of a record whose end has not arrived.
  memory::SwappableBuffer swappable_buffer_;

  bool has_record_ = false;
  bool follows_end_marker_ = false;  // The previous record had the marker after its last field.
  std::string_view record_;
  std::vector<CopyField> fields_;
  std::string scratch_;  // The fields that had escapes or quotes. Never reallocates within a record.
  memory::SwappableBuffer swappable_scratch_;
  int64_t first_line_number_ = 1;
  int64_t line_break_count_ = 0;  // Quoted ones, in the current record.

  // The state of FindLineEnd.
  bool is_escaped_ = false;
  bool is_quoted_ = false;
  bool follows_carriage_return_ = false;
  std::optional<bool> uses_bare_carriage_returns_;  // The first line decides.
  char counted_line_break_ = '\r';  // As in PostgreSQL, LF only after a first line that ends with LF alone.
  bool is_ascii_ = true;            // The record has only bytes from 1 to 127.

  // The state of the binary format.
  size_t extension_bytes_ = 0;
  size_t scanned_bytes_ = 0;
  size_t scanned_field_count_ = 0;
};

}  // namespace tusker::sql
