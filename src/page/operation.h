// The operations in the body of a redo record. Each changes one page, and names cells by slot index, so that
// rearranging a page's heap needs no redo.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "page/page.h"

namespace tusker::page {

// Encoded as the code, then the listed fields: integers as varints, byte strings with a varint length.
enum class OperationCode : uint8_t {
  kFormat = 1,              // type, level
  kWrite = 2,               // offset, bytes
  kInsertCell = 3,          // slot, key, bytes
  kInsertOverflowCell = 4,  // The same, for a cell whose value ends with an overflow reference.
  kEraseCells = 5,          // slot, count
  kPatchValue = 6,          // slot, offset, bytes
  kSpliceValue = 7,         // slot, offset, count, bytes
  kImage = 8,               // bytes: the page from its type on, as one zstd frame. From redo version 2 on.
};

// A decoded operation. It does not own its byte strings.
struct Operation {
  // Zeroes the page. A kTree page becomes an empty node of `level`.
  static Operation Format(PageType type, size_t level = 0) {
    return {.code = OperationCode::kFormat, .offset = static_cast<size_t>(type), .count = level};
  }
  static Operation Write(size_t offset, std::string_view bytes) {
    return {.code = OperationCode::kWrite, .offset = offset, .bytes = bytes};
  }
  static Operation InsertCell(size_t slot, std::string_view key, std::string_view value,
                              bool has_overflow = false) {
    return {.code = has_overflow ? OperationCode::kInsertOverflowCell : OperationCode::kInsertCell,
            .slot = slot,
            .key = key,
            .bytes = value};
  }
  static Operation EraseCells(size_t slot, size_t cell_count) {
    return {.code = OperationCode::kEraseCells, .slot = slot, .count = cell_count};
  }
  // Overwrites part of a cell's value.
  static Operation PatchValue(size_t slot, size_t offset, std::string_view bytes) {
    return {.code = OperationCode::kPatchValue, .slot = slot, .offset = offset, .bytes = bytes};
  }
  // Replaces `removed_bytes` at `offset` of a cell's value by `bytes`.
  static Operation SpliceValue(size_t slot, size_t offset, size_t removed_bytes, std::string_view bytes) {
    return {.code = OperationCode::kSpliceValue,
            .slot = slot,
            .offset = offset,
            .count = removed_bytes,
            .bytes = bytes};
  }

  OperationCode code{};
  size_t slot = 0;
  size_t offset = 0;
  size_t count = 0;
  std::string_view key;
  std::string_view bytes;
};

// An encoding is at most this much longer than `key` and `bytes`, if every integer is below 2^21.
inline constexpr size_t kMaxOperationHeaderBytes = 16;

// Returns the end of the encoding.
char* EncodeOperation(char* destination, const Operation& operation);

// Encodes a kImage operation that yields `page`, and returns its length. Returns zero if it does not fit.
size_t EncodeImageOperation(const char* page, std::span<char> destination);
// True if `operations` is one kImage operation and nothing else. Decompresses nothing.
bool IsImageOperation(std::string_view operations);

// The only function that changes a page's content, on computes and storage nodes alike. Returns false if
// `operations` is malformed or does not fit the page. Memory-safe for any input.
[[nodiscard]] bool ApplyOperations(char* page, std::string_view operations);

}  // namespace tusker::page
