// An entry of a versioned tree holds its newest version. The value is a VersionHeader and the row; a large
// row keeps only its first bytes there, and the rest in the entry's overflow value. Older versions are
// differences in undo records.
#pragma once

#include <cstdint>
#include <cstring>
#include <string>

#include "buffer/overflow.h"
#include "transaction/snapshot/snapshot.h"

namespace tusker::transaction {

struct ExportedSnapshot;

// A page id shifted left by 16, and the record's offset in the page. Zero: none.
using UndoPointer = uint64_t;
// Counts the statements of one transaction.
using CommandId = uint32_t;

inline uint64_t LoadUint48(const char* source) {
  return Load<uint32_t>(source) | uint64_t{Load<uint16_t>(source + 4)} << 32;
}
inline void StoreUint48(char* destination, uint64_t value) { std::memcpy(destination, &value, 6); }

struct VersionHeader {
  static constexpr size_t kBytes = 13;

  static constexpr uint8_t kDeleted = 1;  // The row's bytes stay until purge removes the entry.
  static constexpr uint8_t kHasPrevious = 2;
  static constexpr uint8_t kChangesKey =
      4;  // This or an earlier write of its transaction conflicts with kKeyShare.
  // Deleted by an update of the primary key. The writer's previous undo record is that of the new entry.
  static constexpr uint8_t kMoved = 8;
  // Its writer held kUpdate on the row, so it conflicts with kKeyShare although the key is unchanged.
  static constexpr uint8_t kLockedForUpdate = 16;

  static VersionHeader Decode(const char* source) {
    return {Load<uint8_t>(source), LoadUint48(source + 1), LoadUint48(source + 7)};
  }
  void Encode(char* destination) const {
    Store<uint8_t>(destination, flags);
    StoreUint48(destination + 1, writer);
    StoreUint48(destination + 7, link);
  }
  bool Has(uint8_t flag) const { return (flags & flag) != 0; }

  uint8_t flags = 0;
  TransactionId writer = kFrozenTransactionId;
  uint64_t link =
      0;  // With kHasPrevious the UndoPointer, whose record has the CommandId; else the CommandId.
};

// Decides which versions a read sees.
struct Visibility {
  static constexpr CommandId kAllCommands = UINT32_MAX;

  const Snapshot* snapshot = nullptr;  // Must stay registered during the read.
  TransactionId own_id = 0;
  CommandId command_limit = kAllCommands;  // The reader's own versions from this command on are hidden.
  // After passing this many versions, a read may stop at a committed one that it does not see, and report the
  // entry as live and its trail as truncated. A hot row has one such version for each commit in flight.
  uint32_t max_passed_count = UINT32_MAX;
  const ExportedSnapshot* imported = nullptr;  // On a replica, it replaces the TransactionTable.
};

}  // namespace tusker::transaction
