#include "page/operation.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "page/compression.h"
#include "page/slotted_page.h"

namespace tusker::page {
namespace {

enum Field : uint8_t { kSlot = 1, kOffset = 2, kCount = 4, kKey = 8, kBytes = 16 };

// The fields that each OperationCode encodes.
constexpr std::array<uint8_t, 9> kFieldsByCode = {
    0,
    kOffset | kCount,
    kOffset | kBytes,
    kSlot | kKey | kBytes,
    kSlot | kKey | kBytes,
    kSlot | kCount,
    kSlot | kOffset | kBytes,
    kSlot | kOffset | kCount | kBytes,
    kBytes,
};

bool DecodeOperation(ByteReader& reader, Operation& operation) {
  const auto code = reader.Read<uint8_t>();
  if (code == 0 || code >= kFieldsByCode.size()) return false;
  operation.code = static_cast<OperationCode>(code);
  const uint8_t fields = kFieldsByCode[code];
  if (fields & kSlot) operation.slot = reader.ReadVarint();
  if (fields & kOffset) operation.offset = reader.ReadVarint();
  if (fields & kCount) operation.count = reader.ReadVarint();
  if (fields & kKey) operation.key = reader.ReadLengthPrefixed();
  if (fields & kBytes) operation.bytes = reader.ReadLengthPrefixed();
  return reader.IsValid() && operation.slot <= kPageBytes && operation.offset <= kPageBytes &&
         operation.count <= kPageBytes;
}

bool FormatPage(char* page, size_t type, size_t level) {
  if (type > static_cast<size_t>(PageType::kPageList) || level > UINT8_MAX) return false;
  std::memset(page + kChecksumOffset, 0, kPageBytes - kChecksumOffset);
  page[kTypeOffset] = static_cast<char>(type);
  if (GetPageType(page) == PageType::kTree) SlottedPageEditor(page).Initialize(static_cast<uint8_t>(level));
  return true;
}

bool ApplyOperation(char* page, const Operation& operation) {
  if (operation.code == OperationCode::kFormat) return FormatPage(page, operation.offset, operation.count);
  if (operation.code == OperationCode::kImage) {
    std::memset(page + kChecksumOffset, 0, kTypeOffset - kChecksumOffset);
    return DecompressZstd(operation.bytes, {page + kTypeOffset, kPageBytes - kTypeOffset});
  }
  if (operation.code == OperationCode::kWrite) {
    if (operation.offset < kPageHeaderBytes || operation.bytes.size() > kPageBytes - operation.offset) {
      return false;
    }
    operation.bytes.copy(page + operation.offset, operation.bytes.size());
    return true;
  }
  SlottedPageEditor editor(page);
  if (!editor.HasValidHeader()) return false;
  switch (operation.code) {
    case OperationCode::kEraseCells:
      return editor.EraseCells(operation.slot, operation.count);
    case OperationCode::kPatchValue:
      return editor.SpliceValue(operation.slot, operation.offset, operation.bytes.size(), operation.bytes);
    case OperationCode::kSpliceValue:
      return editor.SpliceValue(operation.slot, operation.offset, operation.count, operation.bytes);
    default:
      return editor.InsertCell(operation.slot, operation.key, operation.bytes,
                               operation.code == OperationCode::kInsertOverflowCell);
  }
}

}  // namespace

char* EncodeOperation(char* destination, const Operation& operation) {
  *destination++ = static_cast<char>(operation.code);
  const uint8_t fields = kFieldsByCode[static_cast<size_t>(operation.code)];
  if (fields & kSlot) destination = StoreVarint(destination, operation.slot);
  if (fields & kOffset) destination = StoreVarint(destination, operation.offset);
  if (fields & kCount) destination = StoreVarint(destination, operation.count);
  if (fields & kKey) destination = StoreLengthPrefixed(destination, operation.key);
  if (fields & kBytes) destination = StoreLengthPrefixed(destination, operation.bytes);
  return destination;
}

size_t EncodeImageOperation(const char* page, std::span<char> destination) {
  if (destination.size() <= kMaxOperationHeaderBytes) return 0;
  char compressed[kPageBytes];
  const size_t byte_count =
      CompressZstd({page + kTypeOffset, kPageBytes - kTypeOffset},
                   {compressed, std::min(sizeof compressed, destination.size() - kMaxOperationHeaderBytes)});
  if (byte_count == 0) return 0;
  const Operation operation{.code = OperationCode::kImage, .bytes = {compressed, byte_count}};
  return EncodeOperation(destination.data(), operation) - destination.data();
}

bool IsImageOperation(std::string_view operations) {
  ByteReader reader(operations);
  Operation operation;
  return DecodeOperation(reader, operation) && operation.code == OperationCode::kImage && reader.IsAtEnd();
}

bool ApplyOperations(char* page, std::string_view operations) {
  ByteReader reader(operations);
  while (!reader.IsAtEnd()) {
    Operation operation;
    if (!DecodeOperation(reader, operation) || !ApplyOperation(page, operation)) return false;
  }
  return true;
}

}  // namespace tusker::page
