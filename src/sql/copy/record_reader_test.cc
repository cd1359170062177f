#include "sql/copy/record_reader.h"

#include <gtest/gtest.h>

#include <optional>
#include <random>

#include "common/encoding.h"
#include "common/error.h"
#include "sql/copy/record_writer.h"

namespace tusker::sql {
namespace {

using Record = std::vector<std::optional<std::string>>;
using Records = std::vector<Record>;

CopyOptions MakeCsvOptions(char escape = '"') {
  return {.format = CopyFormat::kCsv, .delimiter = ',', .escape = escape, .null_text = ""};
}

Records ReadInPieces(const CopyOptions& options, std::string_view data, size_t piece_bytes,
                     std::vector<int64_t>* line_numbers = nullptr) {
  memory::Accountant accountant;
  RecordReader reader(options, 2, accountant);
  Records records;
  const auto drain = [&] {
    while (reader.ReadRecord()) {
      Record& record = records.emplace_back();
      for (const CopyField& field : reader.GetFields()) {
        record.push_back(field.is_null ? std::nullopt : std::optional<std::string>(field.bytes));
      }
      if (line_numbers != nullptr) line_numbers->push_back(reader.GetLineNumber());
    }
  };
  for (size_t offset = 0; offset < data.size(); offset += piece_bytes) {
    const std::string piece(data.substr(offset, piece_bytes));
    reader.Feed(piece);
    drain();
  }
  reader.FeedEnd();
  drain();
  return records;
}

void ExpectRecords(const CopyOptions& options, std::string_view data, const Records& expected) {
  for (size_t piece_bytes = 1; piece_bytes <= data.size(); ++piece_bytes) {
    EXPECT_EQ(ReadInPieces(options, data, piece_bytes), expected) << "piece_bytes=" << piece_bytes;
  }
}

std::string GetErrorCode(const CopyOptions& options, std::string_view data) {
  try {
    ReadInPieces(options, data, 4096);
  } catch (const Error& error) {
    return std::string(error.sqlstate.GetCode());
  }
  return "none";
}

TEST(RecordReaderTest, BareCarriageReturnsDoNotMixWithNewlines) {
  for (const std::string_view data : {"a\r\r\nb\r\r\n", "a\nb\rc\n", "a\r\nb\rc", "a\rb\n"}) {
    EXPECT_EQ(GetErrorCode({}, data), "22P04");
    EXPECT_EQ(GetErrorCode(MakeCsvOptions(), data), "22P04");
    EXPECT_THROW(ReadInPieces({}, data, 1), Error);
  }
  ExpectRecords({}, "a\r\nb\nc\r\n", {{"a"}, {"b"}, {"c"}});
}

TEST(RecordReaderTest, AcceptsEveryLineEndingAndAByteOrderMark) {
  for (const std::string_view data : {"a\tb\nc\td\n", "a\tb\r\nc\td\r\n", "a\tb\rc\td\r", "a\tb\nc\td",
                                      "\uFEFFa\tb\r\nc\td\n", "a\tb\nc\td\n\\.\nignored"}) {
    ExpectRecords({}, data, {{"a", "b"}, {"c", "d"}});
  }
  ExpectRecords({}, "\xef\xbb\x80\tb\n", {{"\xef\xbb\x80", "b"}});
}

TEST(RecordReaderTest, DecodesTextEscapes) {
  ExpectRecords({}, "\\N\t\\\\N\n\\101\\x41\\xg\\t\t\\\n\\\t\n", {{std::nullopt, "\\N"}, {"AAxg\t", "\n\t"}});
}

TEST(RecordReaderTest, DecodesCsvQuotes) {
  ExpectRecords(MakeCsvOptions(), ",\"\"\n\"a\"\"b\r\nc\",x\"y,\"z\n",
                {{std::nullopt, ""}, {"a\"b\r\nc", "xy,z"}});
  ExpectRecords(MakeCsvOptions('\\'), "\"a\\\"b\\\\\\c\",\\\n", {{"a\"b\\\\c", "\\"}});
}

TEST(RecordReaderTest, CountsLinesInsideQuotes) {
  std::vector<int64_t> line_numbers;
  ReadInPieces(MakeCsvOptions(), "a,b\n\"1\n2\n3\",c\nd,e", 3, &line_numbers);
  EXPECT_EQ(line_numbers, (std::vector<int64_t>{1, 4, 5}));
}

TEST(RecordReaderTest, RejectsMalformedText) {
  EXPECT_EQ(GetErrorCode(MakeCsvOptions(), "a,\"b\n"), "22P04");
  EXPECT_EQ(GetErrorCode({}, "a\\.b\n"), "22P04");
  EXPECT_EQ(GetErrorCode({}, "a\t\xff\n"), "22021");
  EXPECT_EQ(GetErrorCode({}, "a\t\\000\n"), "22021");
  EXPECT_EQ(GetErrorCode({}, std::string(RecordReader::kMaxRecordBytes + 1, 'a')), "54000");
}

TEST(RecordReaderTest, ReadsBinaryFormat) {
  const CopyOptions options{.format = CopyFormat::kBinary};
  std::string data(kBinaryCopySignature);
  for (const int32_t word : {0, 3}) AppendBigEndian<int32_t>(data, word);
  data += "ext";
  AppendBigEndian<int16_t>(data, 2);
  for (const int32_t length : {-1, 2}) AppendBigEndian<int32_t>(data, length);
  data += "ab";
  ExpectRecords(options, data + "\xff\xff", {{std::nullopt, "ab"}});
  EXPECT_EQ(GetErrorCode(options, data.substr(0, data.size() - 1)), "22P04");
  EXPECT_EQ(GetErrorCode(options, data + "\xff\xff!"), "22P04");
  EXPECT_EQ(GetErrorCode(options, "1\t2\n"), "22P04");
}

TEST(RecordReaderTest, ReadsWhatTheWriterWrites) {
  constexpr std::string_view kAlphabet = "ab\\.N,\t\r\n\" \b";
  std::mt19937 random(7);
  for (const CopyOptions& options : {CopyOptions(), MakeCsvOptions(), MakeCsvOptions('\\')}) {
    Records expected(500, Record(2));
    std::string data;
    for (Record& record : expected) {
      for (std::optional<std::string>& field : record) {
        if (random() % 8 == 0) {
          data += options.null_text;
        } else {
          field.emplace(random() % 40, ' ');
          for (char& character : *field) character = kAlphabet[random() % kAlphabet.size()];
          data += *field;
          EscapeCopyField(options, false, false, data.size() - field->size(), data);
        }
        data += &field == &record.back() ? '\n' : options.delimiter;
      }
    }
    for (const size_t piece_bytes : {1, 7, 100, 100000})
      EXPECT_EQ(ReadInPieces(options, data, piece_bytes), expected);
  }
}

}  // namespace
}  // namespace tusker::sql
