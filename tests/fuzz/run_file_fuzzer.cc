// Links: storage
//
// The input is read as the pieces of an entry, an index block, a directory and a root. It is also encoded as
// a page and as index entries, which must decode unchanged.
#include "common/check.h"
#include "storage/runs/run_file.h"
#include "storage_protocol/tree_transform.h"

namespace tusker::storage {
namespace {

void DecodeInput(std::string_view input) {
  Block image{};
  std::ignore = ApplyPieces(input, 1, image);
  CountDeltaBytes(input);
  IsDenseImage(input);
  input.copy(image.bytes, sizeof image.bytes);
  std::ignore = RestoreTreePage(image.bytes);
  IndexBlockReader reader(input);
  for (uint64_t page_id = 0; page_id < kPageIdLimit;) {
    const std::optional<RunEntry> entry = reader.SeekEntry(page_id);
    if (!entry.has_value()) break;
    TUSKER_CHECK(entry->page_id >= page_id);
    page_id = uint64_t{entry->page_id} + 1;
  }
  Decode<RunDirectory>(input);
  if (const auto root = Decode<RunRoot>(input); root.has_value() && root->IsReadable()) {
    const auto page_id = static_cast<page::PageId>(root->max_lsn);
    const uint32_t index = root->partitioning.GetPartitionIndex(page_id);
    TUSKER_CHECK(root->partitioning.GetFirstPageId(index) <= page_id &&
                 page_id < root->partitioning.GetEndPageId(index));
  }
}

void CheckImageRoundTrip(std::string_view input, Compression compression) {
  Block image{};
  input.copy(image.bytes, sizeof image.bytes);
  if (input.size() % 2 == 0) image.bytes[page::kTypeOffset] = static_cast<char>(page::PageType::kTree);
  std::string pieces;
  AppendImagePiece(pieces, image, compression);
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
  tusker::storage::CheckImageRoundTrip(input, tusker::storage::Compression::kFast);
  tusker::storage::CheckImageRoundTrip(input, tusker::storage::Compression::kDense);
  tusker::storage::CheckIndexRoundTrip(input);
  return 0;
}
