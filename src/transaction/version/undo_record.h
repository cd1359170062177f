// An undo record:
//
//   uint16  length of the record        uint48  writer                  uint32  tree
//   uint8   flags                       uint48  the writer's previous record
//   varint  command, then the key with a varint length
//   with kHasPrevious: the previous VersionHeader; varint lengths of the prefix and suffix that the previous
//   row
//           shares with this one; the previous row's other bytes with a varint length
//   with kReplacesOverflow: the previous OverflowReference
#pragma once

#include <string>
#include <string_view>

#include "transaction/version/version.h"

namespace tusker::transaction {

// Does not own its byte strings.
struct UndoRecord {
  static constexpr size_t kFlagsOffset = 2;

  static constexpr uint8_t kHasPrevious = 1;
  static constexpr uint8_t kDeletes = 2;  // Purge has an entry to remove.
  static constexpr uint8_t kReplacesOverflow = 4;
  static constexpr uint8_t kOwnsOverflow = 8;  // Cleared when previous_overflow is freed or handed back.
  // Stands for all inserts of the writer, from `command` on, with a key of at least `key`.
  static constexpr uint8_t kCoversRange = 16;

  // `bytes` starts with a whole record.
  static UndoRecord Decode(std::string_view bytes);
  static size_t GetLength(const char* bytes) { return Load<uint16_t>(bytes); }
  size_t GetMaxEncodedBytes() const { return 96 + key.size() + previous_middle.size(); }
  // Returns the length.
  size_t Encode(char* destination) const;

  bool Has(uint8_t flag) const { return (flags & flag) != 0; }

  // Both values are a VersionHeader and the inline part of a row.
  void SetPreviousValue(std::string_view previous_value, std::string_view new_row);
  void RestorePreviousValue(std::string& value, buffer::OverflowReference& overflow) const;

  uint8_t flags = 0;
  TransactionId writer = 0;
  UndoPointer previous_record = 0;
  TreeId tree = 0;
  CommandId command = 0;
  std::string_view key;
  VersionHeader previous_header;
  uint32_t prefix_bytes = 0;
  uint32_t suffix_bytes = 0;
  std::string_view previous_middle;
  buffer::OverflowReference previous_overflow;
};

}  // namespace tusker::transaction
