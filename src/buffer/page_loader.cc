#include "buffer/page_loader.h"

#include <algorithm>
#include <cstring>

#include "buffer/miss_scope.h"
#include "buffer/pool_state.h"
#include "common/check.h"
#include "common/error.h"
#include "common/fault_injection.h"
#include "common/process_metrics.h"
#include "io/fiber.h"
#include "io/wait_event.h"

namespace tusker::buffer {
namespace {

// Uncommitted pages take at most half of the pool. These keep the other unevictable frames from taking the
// rest.
constexpr size_t kReadsInFlightDivisor = 4;
constexpr size_t kParkedLatchDivisor = 8;
constexpr size_t kBulkReadDivisor = 8;  // These and the prefetches are a part of the reads in flight.
constexpr size_t kPrefetchDivisor = 16;
constexpr int64_t kMaxPrefetchCount = 256;
// Less room is not worth a request.
constexpr int64_t kMinBulkReadRoom = 32;
constexpr size_t kMinReadAheadCount = 64;
constexpr int64_t kRetryIntervalNs = 500 * kMicrosecond;
constexpr int64_t kFailedReadIntervalNs = 10 * kMillisecond;

}  // namespace

bool PageLoader::InstallFrame(Frame& frame, page::PageId page_id, AccessHint hint, PageUsage usage) {
  LatchEmptyFrame(frame);
  frame.lsn.store(0, std::memory_order_relaxed);
  frame.usage.store(usage, std::memory_order_relaxed);
  frame.is_loading.store(usage.is_unused, std::memory_order_relaxed);
  if (!pool_.page_table.Insert(page_id, frame)) {
    frame.is_loading.store(false, std::memory_order_relaxed);
    pool_.frames.Unlatch(frame, /*is_changed=*/true);
    pool_.queues.PushFreeFrame(frame);
    return false;
  }
  pool_.queues.Admit(frame, hint);
  return true;
}

page::Lsn PageLoader::GetMinReadLsn(page::PageId page_id) const {
  const page::Lsn lsn = std::max(pool_.page_table.GetLastWrittenLsn(page_id), pool_.volume->GetOpeningLsn());
  return IsMutationEnabled("evict_above_commit_point") ? std::min(lsn, pool_.volume->GetCommitPoint()) : lsn;
}

void PageLoader::StartRead(Frame& frame) {
  reads_in_flight_.fetch_add(1, std::memory_order_relaxed);
  read_count_.fetch_add(1, std::memory_order_relaxed);
  const page::PageId page_id = frame.GetPageId();
  pool_.volume->ReadPage(page_id, GetMinReadLsn(page_id),
                         [&frame, lifetime = pool_.lifetime, start_ns = io::GetMonotonicNs(),
                          this](absl::StatusOr<std::string_view> content) {
                           lifetime->RunIfAlive([&] {
                             const int64_t duration_ns = io::GetMonotonicNs() - start_ns;
                             RecordLatency(Latency::kPageRead, duration_ns);
                             read_time_ns_.fetch_add(duration_ns, std::memory_order_relaxed);
                             reads_in_flight_.fetch_sub(1, std::memory_order_relaxed);
                             FinishRead(frame, content);
                           });
                         });
}

volume::Volume::PageRead PageLoader::PrepareBulkRead(Frame& frame) {
  bulk_reads_in_flight_.fetch_add(1, std::memory_order_relaxed);
  bulk_read_count_.fetch_add(1, std::memory_order_relaxed);
  const page::PageId page_id = frame.GetPageId();
  return {page_id, GetMinReadLsn(page_id),
          [&frame, lifetime = pool_.lifetime, this](absl::StatusOr<std::string_view> content) {
            lifetime->RunIfAlive([&] {
              bulk_reads_in_flight_.fetch_sub(1, std::memory_order_relaxed);
              FinishRead(frame, content);
            });
          }};
}

void PageLoader::FinishRead(Frame& frame, const absl::StatusOr<std::string_view>& content) {
  if (!content.ok()) {
    CountRarePath("buffer_read_failed");
    ++failed_read_count_;
    frame.is_loading.store(false, std::memory_order_relaxed);
    return pool_.allocator.FreeFrame(frame);
  }
  TUSKER_CHECK(content->size() == page::kPageBytes);
  std::memcpy(pool_.frames.GetData(frame), content->data(), page::kPageBytes);
  frame.lsn.store(page::GetPageLsn(content->data()), std::memory_order_relaxed);
  frame.is_loading.store(false, std::memory_order_relaxed);
  pool_.frames.Unlatch(frame, /*is_changed=*/true);
}

Frame* PageLoader::TryAcquireFrame(const PageRequest& request) {
  const bool is_bulk = request.is_overwritten || request.hint == AccessHint::kScan;
  return is_bulk ? pool_.allocator.TryAcquireFrame() : pool_.allocator.TryAcquireFrameForMiss();
}

void PageLoader::WaitForFrame(const PageRequest& request) {
  const io::WaitEventScope wait_event(io::WaitEvent::kBufferFrame);
  CountRarePath("buffer_wait_for_frame");
  pool_.volume->RequestFlush(pool_.volume->GetAppendedLsn());
  parked_latch_count_ += request.held_latch_count;
  io::SleepFor(kRetryIntervalNs);
  parked_latch_count_ -= request.held_latch_count;
}

OptimisticPage PageLoader::WaitForPage(const PageRequest& request) {
  TUSKER_CHECK(request.page_id != page::kNoPage);
  int64_t known_failed_read_count = -1;  // As of the first miss.
  const auto count_miss = [&] {
    if (known_failed_read_count >= 0) return;
    known_failed_read_count = failed_read_count_.load();
    miss_count_.fetch_add(1, std::memory_order_relaxed);
    if (request.hint == AccessHint::kScan) scan_miss_count_.fetch_add(1, std::memory_order_relaxed);
  };

  while (true) {
    Frame* frame = pool_.page_table.Find(request.page_id);
    if (frame == nullptr) frame = pool_.page_table.FindLocked(request.page_id);
    if (frame != nullptr) {
      const uint64_t version = frame->version.load(std::memory_order_acquire);
      if (frame->GetPageId() != request.page_id) continue;
      if ((version & Frame::kLatchedBit) == 0) return {frame, pool_.frames.GetData(*frame), version};
      if (FrameTable::SpinOnLatch(*frame, version)) continue;
      const bool is_loading = frame->is_loading.load(std::memory_order_relaxed);
      if (is_loading) count_miss();
      if (is_loading && request.pool_for_miss_scope != nullptr)
        MissScope::NotifyMiss(*request.pool_for_miss_scope);
      if (request.held_latch_count > 0) parked_latch_count_ += request.held_latch_count;
      const io::WaitEventScope wait_event(is_loading ? io::WaitEvent::kPageRead : io::WaitEvent::kPageLatch);
      pool_.frames.ParkOnLatch(*frame, version);
      if (request.held_latch_count > 0) parked_latch_count_ -= request.held_latch_count;
      continue;
    }

    if (known_failed_read_count >= 0 && known_failed_read_count != failed_read_count_.load()) {
      if (request.may_throw) {
        ThrowError(sqlstate::kSystemError, "could not read page {}: no storage node delivered it in time",
                   request.page_id);
      }
      const io::WaitEventScope wait_event(io::WaitEvent::kPageRead);
      io::SleepFor(kFailedReadIntervalNs);
      known_failed_read_count = failed_read_count_.load();
    }
    if (!request.is_overwritten) count_miss();
    const bool may_read = request.held_latch_count > 0 ||
                          reads_in_flight_.load(std::memory_order_relaxed) +
                                  bulk_reads_in_flight_.load(std::memory_order_relaxed) <
                              static_cast<int64_t>(pool_.allocator.GetCapacity() / kReadsInFlightDivisor);
    frame = may_read ? TryAcquireFrame(request) : nullptr;
    if (frame == nullptr) {
      WaitForFrame(request);
    } else if (InstallFrame(*frame, request.page_id, request.hint,
                            pool_.accesses.MakeUsage(0, /*is_unused=*/!request.is_overwritten))) {
      if (request.is_overwritten) return {frame, pool_.frames.GetData(*frame), Frame::kLatchedBit};
      StartRead(*frame);
    }
  }
}

bool PageLoader::WaitForParkedLatches() {
  const auto has_room = [&] {
    return parked_latch_count_ <= static_cast<int64_t>(pool_.allocator.GetCapacity() / kParkedLatchDivisor);
  };
  if (has_room()) return false;
  CountRarePath("buffer_wait_for_parked_latches");
  const io::WaitEventScope wait_event(io::WaitEvent::kBufferFrame);
  while (!has_room()) io::SleepFor(kRetryIntervalNs);
  return true;
}

int64_t PageLoader::GetMaxPrefetchCount() const {
  return std::min<int64_t>(pool_.allocator.GetCapacity() / kPrefetchDivisor, kMaxPrefetchCount);
}

bool PageLoader::Prefetch(page::PageId page_id, AccessHint hint) {
  if (page_id == page::kNoPage || pool_.page_table.Find(page_id) != nullptr) return true;
  if (reads_in_flight_.load(std::memory_order_relaxed) >= GetMaxPrefetchCount()) return false;
  Frame* frame = pool_.allocator.TryAcquireFrame();
  if (frame == nullptr) return false;
  if (InstallFrame(*frame, page_id, hint, pool_.accesses.MakeUsage(0, /*is_unused=*/true))) StartRead(*frame);
  return true;
}

int64_t PageLoader::GetMaxBulkReadCount() const {
  return static_cast<int64_t>(pool_.allocator.GetCapacity() / kBulkReadDivisor);
}

int64_t PageLoader::GetBulkWindow() const {
  return std::min(pool_.volume->GetBulkWindowPageCount(), GetMaxBulkReadCount());
}

size_t PageLoader::CountBulkReadRoom() const {
  const int64_t window = GetBulkWindow();
  const int64_t room = window - bulk_reads_in_flight_.load(std::memory_order_relaxed);
  return room >= std::min(kMinBulkReadRoom, window / 2) ? room : 0;
}

// Pages arrive out of order, so a reader that is to keep the window full needs more than the window.
size_t PageLoader::GetMaxReadAheadCount() const {
  return std::min<size_t>(2 * pool_.volume->GetBulkWindowPageCount(),
                          EvictionQueues::GetMaxScanRingCount(pool_.allocator.GetCapacity()) / 2);
}

Frame* PageLoader::TryInstallUnusedFrame(page::PageId page_id) {
  Frame* const frame = pool_.allocator.TryAcquirePopulatedFrame();
  const PageUsage usage = pool_.accesses.MakeUsage(/*frequency=*/1, /*is_unused=*/false);
  return frame != nullptr && InstallFrame(*frame, page_id, AccessHint::kScan, usage) ? frame : nullptr;
}

void PageLoader::FillStatistics(PoolStatistics& statistics) const {
  statistics.miss_count = miss_count_.load(std::memory_order_relaxed);
  statistics.scan_miss_count = scan_miss_count_.load(std::memory_order_relaxed);
  statistics.read_count = read_count_.load(std::memory_order_relaxed);
  statistics.read_time_ns = read_time_ns_.load(std::memory_order_relaxed);
  statistics.bulk_read_count = bulk_read_count_.load(std::memory_order_relaxed);
  statistics.bulk_reads_in_flight = bulk_reads_in_flight_.load(std::memory_order_relaxed);
  statistics.reads_in_flight = reads_in_flight_.load(std::memory_order_relaxed);
}

BulkLoad::~BulkLoad() {
  if (!reads_.empty()) loader_.pool_.volume->ReadPagesInBulk(std::move(reads_));
}

bool BulkLoad::AddForReadAhead(page::PageId page_id, AccessHint hint) {
  if (page_id == page::kNoPage || loader_.pool_.page_table.Find(page_id) != nullptr) return true;
  // A reader gets a few pages even if others fill the window, or it would fall back to one miss at a time.
  const int64_t limit =
      reads_.size() < kMinReadAheadCount ? loader_.GetMaxBulkReadCount() : loader_.GetBulkWindow();
  return loader_.bulk_reads_in_flight_.load(std::memory_order_relaxed) < limit &&
         AddRead(loader_.pool_.allocator.TryAcquireFrame(), page_id, hint, /*frequency=*/0);
}

bool BulkLoad::AddForPrewarm(page::PageId page_id) {
  return page_id == page::kNoPage || loader_.pool_.page_table.Find(page_id) != nullptr ||
         AddRead(loader_.pool_.allocator.TryAcquirePopulatedFrame(), page_id, AccessHint::kScan,
                 /*frequency=*/1);
}

bool BulkLoad::AddRead(Frame* frame, page::PageId page_id, AccessHint hint, uint8_t frequency) {
  if (frame == nullptr) return false;
  if (loader_.InstallFrame(*frame, page_id, hint,
                           loader_.pool_.accesses.MakeUsage(frequency, /*is_unused=*/true)))
    reads_.push_back(loader_.PrepareBulkRead(*frame));
  return true;
}

}  // namespace tusker::buffer
