// A delta is the redo of one page between two LSNs. A delta block of format 2 holds several of one leaf:
//
//   uint32 checksum of the rest, then deltas, then zeros
//   delta:  varint length of the records, varint page id, varint base LSN, varint end LSN - base LSN, records
//   record: varint LSN - the previous record's LSN, varint body length, body
//
// Since each LSN is relative to its predecessor, consecutive deltas of a page merge by concatenation.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "page/redo.h"
#include "storage/pages/block.h"

namespace tusker::storage {

// A record of the log, with the end LSN of its mini-transaction.
struct LoggedRecord {
  page::Lsn lsn = 0;
  page::RedoRecord redo;
};

struct PageDelta {
  page::PageId page_id = 0;
  page::Lsn base_lsn = 0;  // Of the page before the first record.
  page::Lsn end_lsn = 0;
  std::string_view records;
};

inline constexpr size_t kDeltaChecksumBytes = 4;
inline constexpr size_t kMaxDeltaHeaderBytes = 4 * kMaxVarintBytes;
// Longer records would not fit in one block.
inline constexpr size_t kMaxDeltaRecordBytes = sizeof(Block) - kDeltaChecksumBytes - kMaxDeltaHeaderBytes;

// Returns false unless each record continues its predecessor, and the first one `base_lsn`.
[[nodiscard]] bool AppendDeltaRecords(std::string& bytes, page::Lsn base_lsn,
                                      std::span<const LoggedRecord> records);

// `content` is a block without its checksum, and may be any bytes. The result points into it.
std::optional<PageDelta> FindDelta(std::string_view content, page::PageId page_id);

// Both skip the records that `page` already includes, and return false if another one does not apply.
[[nodiscard]] bool ApplyDelta(char* page, const PageDelta& delta);
[[nodiscard]] bool ApplyRecords(char* page, std::span<const LoggedRecord> records);

}  // namespace tusker::storage
