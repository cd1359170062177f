// Links: storage
//
// The input is read as the pieces of an entry, an index block, a directory and a root. It is also encoded as
// a page and as index entries, which must decode unchanged.
#include "common/check.h"
#include "storage/runs/run_file.h"

namespace tusker::storage {
namespace {

void DecodeInput(std::string_view input) {
  Block image{};
  std::ignore = ApplyPieces(input, 1, image);
  CountDeltaBytes(input);
  IndexBlockReader reader(input);
  for (uint64_t page_id = 0; page_id < kPageIdLimit;) {
    const std::optional<RunEntry> entry = reader.SeekEntry(page_id);
    if (!entry.has_value()) break;
    TUSKER_CHECK(entry->page_id >= page_id);
    page_id = uint64_t{entry->page_id} + 1;
  }
  Decode<RunDirectory>(input);
  Decode<RunRoot>(input);
}

void CheckImageRoundTrip(std::string_view input) {
  Block image{};
  input.copy(image.bytes, sizeof image.bytes);
  std::string pieces;
  AppendImagePiece(pieces, image);
  Block decoded{};
  TUSKER_CHECK(ApplyPieces(pieces, 1, decoded) && decoded.GetView() == image.GetView());
}

void CheckIndexRoundTrip(std::string_view input) {
  IndexBlockBuilder builder;
  std::vector<RunEntry> entries;
  RunEntry entry;
  for (ByteReader reader(input); !reader.IsAtEnd(); entries.push_back(entry)) {
    entry = {entry.page_id + 1 + reader.Read<uint16_t>(),
             static_cast<RunEntryKind>(reader.Read<uint8_t>() % 3), reader.ReadVarint(),
             entry.offset + entry.byte_count, reader.Read<uint16_t>()};
    if (!builder.TryAdd(entry)) break;
  }
  for (const RunEntry& expected : entries)
    TUSKER_CHECK(IndexBlockReader(builder.GetBytes()).SeekEntry(expected.page_id) == expected);
}

}  // namespace
}  // namespace tusker::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  tusker::storage::DecodeInput(input);
  tusker::storage::CheckImageRoundTrip(input);
  tusker::storage::CheckIndexRoundTrip(input);
  return 0;
}
