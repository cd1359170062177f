// Undo records live in append-only chains of pages, one for each thread shard. All transactions that run on a
// thread share its chain, so a small transaction takes only the bytes of its records.
//
// A page holds: the id of the next page (uint32), its index in the chain (uint64), records, and zeros.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <string>

#include "buffer/mini_transaction.h"
#include "io/sync.h"
#include "transaction/root_page.h"
#include "transaction/version/undo_record.h"

namespace tusker::transaction {

// A place in one log, at which a record starts or will start.
struct UndoCursor {
  page::PageId page_id = page::kNoPage;
  uint64_t position = 0;  // The page's index in the chain times the page size, plus the offset. Ascends.
};

// Thread-safe. Calls park and throw like the buffer pool. Latch order: a tree's leaf, an undo page, the root
// page.
class UndoLogs {
 public:
  enum class ScanResult : uint8_t { kStopped, kEndOfPage, kEndOfLog };
  using Positions = std::array<uint64_t, kShardCount>;

  explicit UndoLogs(buffer::BufferPool& pool) : pool_(pool) {}

  // Before any other call.
  void Open(const RootPage& root);

  // Adds `record` to the calling thread's log. At most once for each mini-transaction, before it latches the
  // allocator.
  UndoPointer Append(buffer::MiniTransaction& mini_transaction, const UndoRecord& record);
  // The result points into `buffer`.
  UndoRecord Read(UndoPointer pointer, std::string& buffer) const;
  // Clears kOwnsOverflow. Returns false if it was clear.
  static bool TakeOverflow(buffer::MiniTransaction& mini_transaction, UndoPointer pointer);

  Positions GetTailPositions() const;
  // Where the log began at Open, or at its first append.
  UndoCursor GetFirstCursor(size_t log_index) const;
  // Calls `visit` for the records from `cursor` to the end of its page, holding no latch, and moves `cursor`
  // past each for which `visit` returns true. With kEndOfPage it has moved to the next page.
  ScanResult ScanPage(UndoCursor& cursor,
                      absl::FunctionRef<bool(UndoPointer, const UndoRecord&)> visit) const;
  // Durably starts the log at `cursor`, and frees `passed_page` unless it is kNoPage.
  void Truncate(buffer::MiniTransaction& mini_transaction, size_t log_index, const UndoCursor& cursor,
                page::PageId passed_page);

  int64_t GetPageCount() const { return page_count_.load(std::memory_order_relaxed); }

 private:
  struct alignas(64) Log {
    io::FiberMutex mutex;
    page::PageId tail_page = page::kNoPage;  // Guarded by mutex.
    std::atomic<uint64_t> tail_position{0};
    UndoCursor first_cursor;  // Constant once tail_position is not zero.
  };

  buffer::LatchedPage AddPage(buffer::MiniTransaction& mini_transaction, size_t log_index);

  buffer::BufferPool& pool_;
  std::array<Log, kShardCount> logs_;
  std::atomic<int64_t> page_count_{0};
};

}  // namespace tusker::transaction
