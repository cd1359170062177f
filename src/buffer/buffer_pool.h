// The cache of a volume's pages. Pages are read optimistically, and changed through MiniTransaction.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "buffer/frame.h"
#include "buffer/miss_ratio_curve.h"
#include "common/units.h"
#include "page/page.h"

namespace tusker::io {
class EventLoop;
}
namespace tusker::memory {
class Accountant;
}
namespace tusker::volume {
class Volume;
}

namespace tusker::buffer {

// Pages at fixed ids, which are never allocated or freed. In a new volume they are all zeros.
inline constexpr page::PageId kAllocatorPage = 1;
inline constexpr page::PageId kHotPageListRootPage = 2;
inline constexpr page::PageId kResizeHistoryRootPage = 3;
inline constexpr page::PageId kSavedSessionsRootPage = 4;
inline constexpr page::PageId kFirstTransactionPage = 8;  // From here on, for the transaction layer.
inline constexpr page::PageId kTransactionPageCount = 120;
inline constexpr page::PageId kFirstAllocatedPage = kFirstTransactionPage + kTransactionPageCount;

struct BufferPoolOptions {
  int64_t limit_bytes = 32 * kMiB;
  // The address range to reserve. The limit can never be set higher.
  int64_t max_limit_bytes = kGiB;
  // The largest limit that is likely, which sizes the hash table and the estimator. A higher limit works,
  // with longer hash chains. Zero means max_limit_bytes.
  int64_t expected_limit_bytes = 0;
  // The step in which memory is taken and released. Tests lower it; a pool needs about 64 frames to work.
  size_t frames_per_chunk = 256;
  // If set, chunks are faulted in on this loop before they are needed. It must outlive the pool.
  io::EventLoop* background_loop = nullptr;
};

struct PoolStatistics {
  int64_t limit_bytes = 0;
  int64_t allocated_bytes = 0;  // Chunks that are in use.
  int64_t resident_bytes = 0;   // Frames that hold a page.
  int64_t scan_ring_bytes = 0;  // The part of those that scans and prewarming loaded.
  int64_t hit_count = 0;
  int64_t miss_count = 0;       // Accesses that waited for storage.
  int64_t scan_miss_count = 0;  // The part of those with AccessHint::kScan.
  int64_t read_count = 0;       // Requests to storage for single pages, prefetches included.
  int64_t read_time_ns = 0;     // Summed over those that have been answered.
  // An estimate of the accesses of scans to pages that are scanned repeatedly, and have not stayed cached.
  int64_t repeated_scan_count = 0;
  int64_t new_hot_page_count = 0;  // How often a page has reached the frequency of a hot one.
  int64_t eviction_count = 0;
  int64_t moved_page_count = 0;
  int64_t reads_in_flight = 0;  // Of single pages.
  int64_t bulk_read_count = 0;  // Pages that read-ahead and prewarming have requested together.
  int64_t bulk_reads_in_flight = 0;
};

struct ShrinkResult {
  enum class Status : uint8_t {
    kDone,
    kAwaitingQuorum,  // Too many pages are above the commit point.
    kPagesLatched,    // Pages in the last chunks are being changed or loaded.
  };

  Status status = Status::kDone;
  int64_t uncommitted_page_count = 0;  // An upper bound.
};

struct RankedPage {
  page::PageId page_id;
  uint8_t frequency;
};

struct PoolState;

// Thread-safe. A call that reads a page may park, and throws 58000 if storage does not deliver the page
// within commit_timeout. The volume and the accountant must outlive the pool. It may be destroyed with reads
// in flight.
class BufferPool {
 public:
  BufferPool(volume::Volume& volume, memory::Accountant& accountant, const BufferPoolOptions& options = {});
  ~BufferPool();

  volume::Volume& GetVolume() const;
  // For the promotion of a replica. The cached pages must be current in `volume`, and no other thread may be
  // using a page.
  void ReplaceVolume(volume::Volume& volume);
  // Unique in the process, and not zero.
  uint64_t GetId() const { return id_; }

  // Waits until the page is cached and unlatched. The caller must not hold the page's latch.
  OptimisticPage FindPage(page::PageId page_id, AccessHint hint = AccessHint::kNormal);

  // Returns no frame unless the page is cached and unlatched. Never parks, and counts no access.
  OptimisticPage PeekPage(page::PageId page_id) const;
  // Counts another access to a page that was found earlier. Returns false if it has changed since.
  bool RevisitPage(const OptimisticPage& page, AccessHint hint);

  // Calls `read(const char* page)` until it has seen a consistent page. Earlier calls may see arbitrary
  // bytes, so `read` must check offsets and lengths, and must not park, throw or have lasting effects.
  template <typename Read>
  void ReadPage(page::PageId page_id, Read&& read, AccessHint hint = AccessHint::kNormal) {
    while (true) {
      const OptimisticPage page = FindPage(page_id, hint);
      const OptimisticReadScope scope;
      read(page.data);
      if (page.IsUnchanged()) return;
    }
  }
  // Copies a consistent range of a page.
  void ReadBytes(page::PageId page_id, size_t offset, std::span<char> destination,
                 AccessHint hint = AccessHint::kNormal);

  bool IsCached(page::PageId page_id) const;
  // Starts loading the page, and never parks. Returns false if it declined because the pool is busy.
  bool Prefetch(page::PageId page_id, AccessHint hint = AccessHint::kNormal);
  bool IsLoading(page::PageId page_id) const;

  // ---- Reads of many pages. Misses pass them. None of these parks. ----

  // How many more pages all bulk readers together should request now. Zero if too few for a request.
  size_t CountBulkReadRoom() const;
  // How far one reader may be ahead of the page that it uses. Pages further on might be evicted unused.
  size_t GetMaxReadAheadCount() const;
  // Like Prefetch for each page. Returns the number of pages before the first that it declined.
  size_t ReadAhead(std::span<const page::PageId> page_ids, AccessHint hint);
  // Loads missing pages into unused frames, as the first to be evicted unless they get used. Returns the
  // number of pages before the first for which there was no such frame.
  size_t PrewarmPages(std::span<const page::PageId> page_ids);

  // ---- Writes ----

  // Parks until there is log space, and until few enough frames are above the commit point. Throws like
  // Volume::WaitForLogSpace. Hold no latch. MiniTransaction calls it unless told otherwise.
  // If many writers wait, a statement that has not written yet is undone, and waits without a stack.
  void AdmitWrite();
  // Call it before locking a mutex under which AdmitWrite is called. Otherwise, once the holder waits for the
  // log, any number of statements could keep their stacks behind that mutex.
  void AdmitWriteIfLogIsFull();
  // For a commit record, which cannot wait without a stack. If many writers wait, it is admitted at once. So
  // the log passes its limit by at most one such record for each open transaction.
  void AdmitCommit();

  // ---- For src/resizing ----

  // A higher limit applies at once, and cancels a shrink in progress. After a lower one, call ShrinkToLimit.
  void SetLimit(int64_t limit_bytes);
  // Releases the chunks above the limit, as far as is safe now. Yields often, and may sleep briefly.
  ShrinkResult ShrinkToLimit();

  PoolStatistics GetStatistics() const;
  MissRatioCurve GetMissRatioCurve();
  // The cached pages that normal accesses have used most, in no order. Yields.
  std::vector<RankedPage> ListUsedPages(size_t max_page_count);

  // `handler` runs on any thread after every few hundred evictions that misses caused, and must not park.
  // Set it while the pool is not in use by other threads.
  void SetEvictionHandler(std::function<void()> handler);

  // For the other files of this directory.
  PoolState& GetState() const { return *state_; }

 private:
  bool IsLogFull() const;

  const uint64_t id_;
  std::unique_ptr<PoolState> state_;
};

}  // namespace tusker::buffer
