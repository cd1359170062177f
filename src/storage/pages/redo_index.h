// The committed redo of one volume that its page store does not include yet, by page. Thread-safe. Never
// parks.
#pragma once

#include <array>
#include <deque>
#include <mutex>
#include <vector>

#include "storage/log/shared_bytes.h"
#include "storage/pages/delta_block.h"
#include "storage/pages/sharded_map.h"
#include "storage/scheduling/memory_charge.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

// The log thread only queues frames. Other threads index them: in the background, or when a read needs them.
// A checkpoint freezes the table of records, and drops it as a whole once the store has them.
class RedoIndex {
 private:
  struct Node;
  struct Table;

 public:
  // The records of one page as of one moment. It keeps their bytes alive, and needs no lock.
  class Snapshot {
   public:
    // Those after `lsn`, ascending, and none before the last one that initializes the page.
    std::vector<LoggedRecord> CollectRecordsAfter(Lsn lsn) const;

   private:
    friend class RedoIndex;
    std::array<std::pair<std::shared_ptr<const Table>, const Node*>, 2> chains_{};  // Newest first.
  };

  RedoIndex(Lsn start_lsn, std::atomic<int64_t>& total_bytes)
      : charge_(total_bytes), indexed_lsn_(start_lsn) {}

  // `frames` are whole entries, and continue those before.
  void QueueFrames(std::vector<SharedBytes> frames);
  // Indexes queued frames until `lsn` is covered, or none remains.
  void IndexThrough(Lsn lsn);
  Lsn GetIndexedLsn() const { return indexed_lsn_; }
  // Drops everything, and continues from `start_lsn`.
  void Reset(Lsn start_lsn);

  Snapshot TakeSnapshot(page::PageId page_id) const;
  // Up to `max_count` ids from `first_page_id` on, ascending, of pages with records after `lsn`.
  std::vector<page::PageId> ListPagesAfter(Lsn lsn, uint64_t first_page_id, size_t max_count) const;

  // The checkpoint's calls. Freeze returns the LSN at which the frozen records end. It keeps those of a
  // checkpoint that failed, and then freezes no more.
  Lsn Freeze();
  std::vector<page::PageId> ListFrozenPages() const;
  // Must follow ListFrozenPages.
  Snapshot TakeFrozenSnapshot(page::PageId page_id) const;
  void DropFrozenRecords();

  // Without the frames, which the log accounts for.
  int64_t GetBytes() const { return charge_.GetBytes(); }

 private:
  // Immutable once it is linked.
  struct Node {
    const Node* previous;  // Of the same page, unless this record initializes it.
    const char* record;
    uint64_t record_bytes : 28;  // As in the header of a log entry.
    uint64_t lsn_offset : 36;    // From the table's start. See kMaxRedoMemoryBytes.
  };
  struct Table {
    Lsn start_lsn = 0;
    Lsn end_lsn = 0;
    int64_t charged_bytes = 0;
    std::deque<std::shared_ptr<const std::string>> frames;
    std::deque<Node> nodes;
    ShardedMap<page::PageId, const Node*> last_nodes;
    // Together, the keys of `last_nodes`. Most tables are sorted only once, by their checkpoint.
    std::vector<page::PageId> unsorted_page_ids;
    std::vector<page::PageId> sorted_page_ids;  // Guarded by `sort_mutex_`.
    // Of a frozen table, only for the checkpoint: the last node of each of `sorted_page_ids`.
    std::vector<const Node*> sorted_nodes;
  };

  // Needs `mutex_`.
  void IndexFrame(const SharedBytes& frame);
  // Needs `sort_mutex_`, and takes `mutex_`.
  void SortPageIds(Table& table) const;
  static std::pair<std::shared_ptr<const Table>, const Node*> FindChain(const std::shared_ptr<Table>& table,
                                                                        page::PageId page_id);
  static void PrefetchChains(std::span<const Node* const> last_nodes);
  std::shared_ptr<Table> GetFrozenTable() const;

  MemoryCharge charge_;
  mutable std::mutex sort_mutex_;  // Taken before `mutex_`, so that no read waits for a sort.
  // The only lock that the log thread takes for an append. It is held for a few instructions, and after
  // `mutex_`.
  std::mutex queue_mutex_;
  std::deque<SharedBytes> queue_;

  mutable std::mutex mutex_;       // Guards the members below, and the content of the active table.
  std::atomic<Lsn> indexed_lsn_;   // Also read without the lock.
  std::shared_ptr<Table> active_;  // Each is null while it has no frames, so that an idle volume has neither.
  std::shared_ptr<Table> frozen_;
};

}  // namespace tusker::storage
