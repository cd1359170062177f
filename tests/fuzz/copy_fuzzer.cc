// Links: sql_copy
// Checks that COPY data gives the same records, or the same error, however it is split into messages.
#include <cstdint>
#include <string>
#include <string_view>

#include "common/check.h"
#include "common/encoding.h"
#include "common/error.h"
#include "sql/copy/record_reader.h"

namespace tusker::sql {
namespace {

constexpr size_t kColumnCount = 3;

CopyOptions ChooseOptions(uint8_t selector) {
  if (selector % 4 == 0) return {};
  if (selector % 4 == 1) return {.format = CopyFormat::kBinary};
  return {.format = CopyFormat::kCsv,
          .delimiter = ',',
          .escape = selector % 4 == 2 ? '"' : '\\',
          .null_text = ""};
}

std::string Transcribe(const CopyOptions& options, std::string_view data, size_t piece_bytes) {
  memory::Accountant accountant;
  RecordReader reader(options, kColumnCount, accountant);
  std::string transcript;
  const auto drain = [&] {
    while (reader.ReadRecord()) {
      AppendVarint(transcript, reader.GetLineNumber());
      for (const CopyField& field : reader.GetFields())
        AppendLengthPrefixed(transcript, field.is_null ? "\xff" : field.bytes);
    }
  };
  try {
    for (size_t offset = 0; offset < data.size(); offset += piece_bytes) {
      const std::string piece(data.substr(offset, piece_bytes));
      reader.Feed(piece);
      drain();
    }
    reader.FeedEnd();
    drain();
  } catch (const Error& error) {
    transcript += error.message;
  }
  return transcript;
}

}  // namespace
}  // namespace tusker::sql

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  namespace sql = tusker::sql;
  if (size < 2) return 0;
  const sql::CopyOptions options = sql::ChooseOptions(bytes[0]);
  const bool is_binary = options.format == sql::CopyFormat::kBinary;
  std::string data(is_binary ? sql::kBinaryCopySignature : "");
  data.append(reinterpret_cast<const char*>(bytes) + 1, size - 1);
  TUSKER_CHECK(sql::Transcribe(options, data, data.size()) ==
               sql::Transcribe(options, data, 1 + bytes[0] / 4));
  return 0;
}
