// What a session remembers of the preparations that the server has discarded. A pipelining client may still
// bind such a statement. If it was a BEGIN, the 26000 must leave a failed block.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/checksum.h"
#include "common/codec.h"

namespace tusker::sql {

// A Bloom filter, since an idle session has two bytes to spare. LostBeginNames rules out its false positives.
// Session images store the bits.
struct LostStatements {
  static constexpr uint16_t kAnyStatementMask = 1;
  static constexpr uint16_t kUnnamedBeginMask = 2;
  static constexpr int kNameBitCount = 14;

  static uint16_t GetBeginMask(std::string_view name) {
    if (name.empty()) return kUnnamedBeginMask;
    const uint64_t hash = HashBytes(name);
    return (4 << hash % kNameBitCount) | (4 << hash / kNameBitCount % kNameBitCount);
  }

  void AddUnknown() { bits |= kAnyStatementMask; }
  void Add(std::string_view name, bool is_begin) {
    if (name.empty()) RemoveUnnamed();
    bits |= kAnyStatementMask | (is_begin ? GetBeginMask(name) : 0);
  }
  // For statements that the client would no longer have in any case.
  void RemoveUnnamed() { bits &= ~kUnnamedBeginMask; }
  void RemoveAllNamed() { bits &= kAnyStatementMask | kUnnamedBeginMask; }
  bool HasNamedBegin() const { return (bits & ~(kAnyStatementMask | kUnnamedBeginMask)) != 0; }
  bool IsEmpty() const { return bits == 0; }
  bool MayBeBegin(std::string_view name) const { return (~bits & GetBeginMask(name)) == 0; }

  uint16_t bits = 0;
  TUSKER_FIELDS(bits)
};

}  // namespace tusker::sql
