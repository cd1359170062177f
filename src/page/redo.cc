#include "page/redo.h"

#include <limits>

#include "page/operation.h"

namespace tusker::page {

bool RedoRecord::InitializesPage() const {
  if (body.empty()) return false;
  const auto code = static_cast<OperationCode>(body[0]);
  return code == OperationCode::kFormat || code == OperationCode::kImage;
}

bool RedoReader::ReadRecord(RedoRecord& record) {
  if (reader_.IsAtEnd()) return false;
  const uint64_t page_id = reader_.ReadVarint();
  record.page_id = static_cast<PageId>(page_id);
  record.previous_lsn = reader_.ReadVarint();
  record.body = reader_.ReadLengthPrefixed();
  if (page_id > std::numeric_limits<PageId>::max()) reader_.Invalidate();
  return reader_.IsValid();
}

ApplyResult ApplyRedo(char* page, const RedoRecord& record, Lsn lsn) {
  if (!record.InitializesPage() && GetPageLsn(page) != record.previous_lsn) return ApplyResult::kLsnMismatch;
  if (!ApplyOperations(page, record.body)) return ApplyResult::kMalformed;
  SetPageLsn(page, lsn);
  return ApplyResult::kApplied;
}

char* StoreRecordHeader(char* destination, PageId page_id, Lsn previous_lsn, size_t body_bytes) {
  return StoreVarint(StoreVarint(StoreVarint(destination, page_id), previous_lsn), body_bytes);
}

void AppendRecord(std::string& redo, const RedoRecord& record) {
  char header[kMaxRecordHeaderBytes];
  redo.append(header, StoreRecordHeader(header, record.page_id, record.previous_lsn, record.body.size()));
  redo.append(record.body);
}

void AppendWriteRecord(std::string& redo, PageId page_id, Lsn previous_lsn, size_t offset,
                       std::string_view bytes, bool initializes_page) {
  std::string body(2 * kMaxOperationHeaderBytes + bytes.size(), '\0');
  char* end = body.data();
  if (initializes_page) end = EncodeOperation(end, Operation::Format(PageType::kRaw));
  end = EncodeOperation(end, Operation::Write(offset, bytes));
  body.resize(end - body.data());
  AppendRecord(redo, {page_id, initializes_page ? 0 : previous_lsn, body});
}

}  // namespace tusker::page
