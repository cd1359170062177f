#include "storage/pages/delta_block.h"

#include <algorithm>

namespace tusker::storage {
namespace {

bool ApplyRecord(char* page, const LoggedRecord& record) {
  return record.lsn <= page::GetPageLsn(page) ||
         page::ApplyRedo(page, record.redo, record.lsn) == page::ApplyResult::kApplied;
}

}  // namespace

bool AppendDeltaRecords(std::string& bytes, page::Lsn base_lsn, std::span<const LoggedRecord> records) {
  page::Lsn lsn = base_lsn;
  for (const LoggedRecord& record : records) {
    if (record.redo.previous_lsn != lsn) return false;
    AppendVarint(bytes, record.lsn - lsn);
    AppendLengthPrefixed(bytes, record.redo.body);
    lsn = record.lsn;
  }
  return true;
}

std::optional<PageDelta> FindDelta(std::string_view content, page::PageId page_id) {
  ByteReader reader(content);
  while (const uint64_t record_bytes = reader.ReadVarint()) {
    const uint64_t delta_page_id = reader.ReadVarint();
    PageDelta delta{.page_id = page_id, .base_lsn = reader.ReadVarint()};
    delta.end_lsn = delta.base_lsn + reader.ReadVarint();
    delta.records = reader.ReadBytes(record_bytes);
    if (delta_page_id == page_id && reader.IsValid()) return delta;
  }
  return std::nullopt;
}

bool ApplyDelta(char* page, const PageDelta& delta) {
  ByteReader reader(delta.records);
  LoggedRecord record{.lsn = delta.base_lsn, .redo = {.page_id = delta.page_id}};
  while (!reader.IsAtEnd()) {
    record.redo.previous_lsn = record.lsn;
    record.lsn += reader.ReadVarint();
    record.redo.body = reader.ReadLengthPrefixed();
    if (!reader.IsValid() || !ApplyRecord(page, record)) return false;
  }
  return record.lsn == delta.end_lsn;
}

bool ApplyRecords(char* page, std::span<const LoggedRecord> records) {
  return std::ranges::all_of(records, [&](const LoggedRecord& record) { return ApplyRecord(page, record); });
}

}  // namespace tusker::storage
