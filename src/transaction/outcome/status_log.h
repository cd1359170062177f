// The durable outcome of transactions: one bit for each id, which the commit record sets. A status page holds
// the time of its latest commit (so every commit record carries one) and the bits of one range of ids.
// Creating the page reserves the range. kStatusTree maps a range's index to its page.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "buffer/buffer_pool.h"
#include "buffer/mini_transaction.h"
#include "io/clock.h"
#include "io/sync.h"
#include "transaction/outcome/transaction_table.h"

namespace tusker::transaction {

// Thread-safe. Calls park and throw like the buffer pool.
class StatusLog {
 public:
  struct Assignment {
    TransactionId id;
    page::PageId status_page;
  };

  StatusLog(buffer::BufferPool& pool, TransactionTable& transactions, io::Clock& clock)
      : pool_(pool), transactions_(transactions), clock_(clock) {}

  // Initializes the transaction table: every reserved id from `finished_limit` on without a commit is
  // aborted. Returns true if there is one.
  bool Open(TransactionId finished_limit);

  Assignment AllocateId();
  // At least the LSN that reserved any allocated id.
  Lsn GetReservationLsn() const { return reservation_lsn_.load(); }

  // Appends the commit record and publishes the outcome. If it throws, it has done neither. Call
  // BufferPool::AdmitCommit first, while holding no mutex.
  Lsn Commit(const Assignment& assignment);
  // Appends a record that has the shape and the time of a commit, but sets no bit. A restore to an earlier
  // time ends before it, so it must precede each visible change that no commit publishes.
  void AppendTimestamp();
  // At least the LSN of every commit whose outcome is published.
  const std::atomic<Lsn>& GetNewestCommitLsn() const { return newest_commit_lsn_; }

  TransactionStatus GetStatus(TransactionId id);

 private:
  struct alignas(8) Range {
    uint32_t end_index = 0;  // The range's index plus one, or zero before the first reservation.
    page::PageId status_page = page::kNoPage;
  };

  void WriteCommitRecord(buffer::MiniTransaction& mini_transaction, page::PageId page_id, size_t byte_offset,
                         uint8_t bits);
  void ReserveRange(Range exhausted_range);
  void FreeExpiredPage();
  std::optional<page::PageId> FindPage(TransactionId id) const;

  buffer::BufferPool& pool_;
  TransactionTable& transactions_;
  io::Clock& clock_;
  std::atomic<Range> range_;
  std::atomic<Lsn> reservation_lsn_{0};
  io::FiberMutex directory_mutex_;
  // Guarded by directory_mutex_. The ids below aging_limit_ had ended by aging_start_ns_, and those below
  // expired_limit_ more than the retention time ago.
  TransactionId expired_limit_ = 0;
  TransactionId aging_limit_ = 0;
  int64_t aging_start_ns_ = 0;
  alignas(64) std::atomic<Lsn> newest_commit_lsn_{0};
};

}  // namespace tusker::transaction
