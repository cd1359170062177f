#include "transaction/version/undo_logs.h"

#include <algorithm>
#include <memory>
#include <mutex>

#include "common/check.h"

namespace tusker::transaction {
namespace {

using page::kPageBytes;

constexpr size_t kNextPageOffset = page::kPageHeaderBytes;
constexpr size_t kChainIndexOffset = kNextPageOffset + sizeof(page::PageId);
constexpr size_t kFirstRecordOffset = kChainIndexOffset + sizeof(uint64_t);
// Leaves room for the zero length that ends the page's records.
constexpr size_t kRecordLimitOffset = kPageBytes - sizeof(uint16_t);

page::PageId GetPageId(UndoPointer pointer) { return pointer >> 16; }
size_t GetOffset(UndoPointer pointer) { return pointer & 0xffff; }
UndoPointer MakePointer(page::PageId page_id, size_t offset) { return UndoPointer{page_id} << 16 | offset; }

}  // namespace

void UndoLogs::Open(const RootPage& root) {
  for (const RootPage::UndoLog& stored_log : root.undo_logs) {
    if (stored_log.tail_page == page::kNoPage) continue;
    pool_.Prefetch(stored_log.head_page);
    pool_.Prefetch(stored_log.tail_page);
  }
  const auto get_page_position = [this](page::PageId page_id) {
    char bytes[sizeof(uint64_t)];
    pool_.ReadBytes(page_id, kChainIndexOffset, bytes);
    return Load<uint64_t>(bytes) * kPageBytes;
  };
  for (size_t index = 0; index < kShardCount; ++index) {
    const RootPage::UndoLog& stored_log = root.undo_logs[index];
    if (stored_log.tail_page == page::kNoPage) continue;
    Log& log = logs_[index];
    log.first_cursor = {stored_log.head_page,
                        get_page_position(stored_log.head_page) + stored_log.head_offset};
    UndoCursor tail{stored_log.tail_page, get_page_position(stored_log.tail_page) + kFirstRecordOffset};
    TUSKER_CHECK(ScanPage(tail, [](UndoPointer, const UndoRecord&) { return true; }) ==
                 ScanResult::kEndOfLog);
    log.tail_page = tail.page_id;
    log.tail_position = tail.position;
    page_count_ += tail.position / kPageBytes - log.first_cursor.position / kPageBytes + 1;
  }
}

UndoPointer UndoLogs::Append(buffer::MiniTransaction& mini_transaction, const UndoRecord& record) {
  char small_buffer[256];
  std::unique_ptr<char[]> large_buffer;
  if (record.GetMaxEncodedBytes() > sizeof small_buffer) {
    large_buffer = std::make_unique_for_overwrite<char[]>(record.GetMaxEncodedBytes());
  }
  char* bytes = large_buffer ? large_buffer.get() : small_buffer;
  const size_t length = record.Encode(bytes);
  TUSKER_CHECK(kFirstRecordOffset + length <= kRecordLimitOffset);

  const size_t log_index = GetThreadShardIndex();
  Log& log = logs_[log_index];
  const std::lock_guard lock(log.mutex);
  const bool has_room =
      log.tail_page != page::kNoPage &&
      log.tail_position.load(std::memory_order_relaxed) % kPageBytes + length <= kRecordLimitOffset;
  const buffer::LatchedPage page =
      has_room ? mini_transaction.Latch(log.tail_page) : AddPage(mini_transaction, log_index);
  const uint64_t position = log.tail_position.load(std::memory_order_relaxed);
  mini_transaction.Write(page, position % kPageBytes, {bytes, length});
  log.tail_position.store(position + length, std::memory_order_release);
  return MakePointer(page.page_id, position % kPageBytes);
}

buffer::LatchedPage UndoLogs::AddPage(buffer::MiniTransaction& mini_transaction, size_t log_index) {
  Log& log = logs_[log_index];
  const bool is_first_page = log.tail_page == page::kNoPage;
  const buffer::LatchedPage full_page =
      is_first_page ? buffer::LatchedPage{} : mini_transaction.Latch(log.tail_page);
  const buffer::LatchedPage root = mini_transaction.Latch(kRootPage);
  const buffer::LatchedPage page = mini_transaction.AllocatePage();
  const uint64_t chain_index = log.tail_position.load(std::memory_order_relaxed) / kPageBytes + 1;
  const uint64_t position = chain_index * kPageBytes + kFirstRecordOffset;
  mini_transaction.WriteValue<uint64_t>(page, kChainIndexOffset, chain_index);
  if (is_first_page) {
    mini_transaction.WriteValue<RootPage::UndoLog>(root, GetUndoLogOffset(log_index),
                                                   {page.page_id, kFirstRecordOffset, page.page_id});
    log.first_cursor = {page.page_id, position};
  } else {
    mini_transaction.WriteValue<page::PageId>(full_page, kNextPageOffset, page.page_id);
    mini_transaction.WriteValue<page::PageId>(
        root, GetUndoLogOffset(log_index) + offsetof(RootPage::UndoLog, tail_page), page.page_id);
  }
  log.tail_page = page.page_id;
  log.tail_position.store(position, std::memory_order_release);
  page_count_.fetch_add(1, std::memory_order_relaxed);
  return page;
}

UndoRecord UndoLogs::Read(UndoPointer pointer, std::string& buffer) const {
  const size_t offset = GetOffset(pointer);
  TUSKER_CHECK(offset >= kFirstRecordOffset && offset < kRecordLimitOffset);
  pool_.ReadPage(GetPageId(pointer), [&](const char* page) {
    buffer.assign(page + offset, std::min(UndoRecord::GetLength(page + offset), kPageBytes - offset));
  });
  return UndoRecord::Decode(buffer);
}

bool UndoLogs::TakeOverflow(buffer::MiniTransaction& mini_transaction, UndoPointer pointer) {
  const buffer::LatchedPage page = mini_transaction.Latch(GetPageId(pointer));
  const size_t offset = GetOffset(pointer) + UndoRecord::kFlagsOffset;
  const auto flags = Load<uint8_t>(page.data + offset);
  if ((flags & UndoRecord::kOwnsOverflow) == 0) return false;
  mini_transaction.WriteValue<uint8_t>(page, offset, flags & ~UndoRecord::kOwnsOverflow);
  return true;
}

UndoLogs::Positions UndoLogs::GetTailPositions() const {
  Positions positions;
  for (size_t index = 0; index < kShardCount; ++index) positions[index] = logs_[index].tail_position.load();
  return positions;
}

UndoCursor UndoLogs::GetFirstCursor(size_t log_index) const {
  return logs_[log_index].tail_position.load() == 0 ? UndoCursor{} : logs_[log_index].first_cursor;
}

UndoLogs::ScanResult UndoLogs::ScanPage(UndoCursor& cursor,
                                        absl::FunctionRef<bool(UndoPointer, const UndoRecord&)> visit) const {
  char page[kPageBytes];
  pool_.ReadBytes(cursor.page_id, 0, page, buffer::AccessHint::kScan);
  const auto next_page = Load<page::PageId>(page + kNextPageOffset);
  if (next_page != page::kNoPage) pool_.Prefetch(next_page, buffer::AccessHint::kScan);
  const uint64_t chain_index = cursor.position / kPageBytes;
  TUSKER_CHECK(Load<uint64_t>(page + kChainIndexOffset) == chain_index);
  while (true) {
    const size_t offset = cursor.position % kPageBytes;
    const size_t length = UndoRecord::GetLength(page + offset);
    if (length == 0) break;
    TUSKER_CHECK(offset + length <= kRecordLimitOffset);
    if (!visit(MakePointer(cursor.page_id, offset), UndoRecord::Decode({page + offset, length}))) {
      return ScanResult::kStopped;
    }
    cursor.position += length;
  }
  if (next_page == page::kNoPage) return ScanResult::kEndOfLog;
  cursor = {next_page, (chain_index + 1) * kPageBytes + kFirstRecordOffset};
  return ScanResult::kEndOfPage;
}

void UndoLogs::Truncate(buffer::MiniTransaction& mini_transaction, size_t log_index, const UndoCursor& cursor,
                        page::PageId passed_page) {
  const buffer::LatchedPage root = mini_transaction.Latch(kRootPage);
  if (passed_page != page::kNoPage) {
    mini_transaction.FreePage(passed_page);
    page_count_.fetch_sub(1, std::memory_order_relaxed);
  }
  mini_transaction.WriteValue<std::array<uint32_t, 2>>(
      root, GetUndoLogOffset(log_index),
      {cursor.page_id, static_cast<uint32_t>(cursor.position % kPageBytes)});
}

}  // namespace tusker::transaction
