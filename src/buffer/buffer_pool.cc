#include "buffer/buffer_pool.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "buffer/pool_state.h"
#include "io/fiber.h"
#include "io/wait_event.h"

namespace tusker::buffer {
namespace {

// A statement that needs fewer pages waits for their latency, so they get the priority of misses.
constexpr size_t kMinBulkPageCount = 16;

std::atomic<uint64_t> last_pool_id{0};

size_t GetExpectedFrameCount(const BufferPoolOptions& options) {
  return (options.expected_limit_bytes > 0 ? options.expected_limit_bytes : options.max_limit_bytes) /
         page::kPageBytes;
}

}  // namespace

PoolState::PoolState(volume::Volume& page_source, memory::Accountant& budget,
                     const BufferPoolOptions& options)
    : volume(&page_source),
      accountant(budget),
      frames(options.max_limit_bytes / page::kPageBytes / options.frames_per_chunk, options.frames_per_chunk),
      page_table(frames, GetExpectedFrameCount(options)),
      queues(frames, GetExpectedFrameCount(options)),
      accesses(GetExpectedFrameCount(options)),
      uncommitted_pages(page_source),
      allocator(*this, accountant, options),
      loader(*this) {}

BufferPool::BufferPool(volume::Volume& volume, memory::Accountant& accountant,
                       const BufferPoolOptions& options)
    : id_(++last_pool_id), state_(std::make_unique<PoolState>(volume, accountant, options)) {
  accountant.AddReclaimer(&state_->allocator, memory::Accountant::kBufferPoolReclaimOrder);
}

BufferPool::~BufferPool() {
  state_->accountant.RemoveReclaimer(&state_->allocator);
  state_->lifetime->End();
}

volume::Volume& BufferPool::GetVolume() const { return *state_->volume; }

void BufferPool::ReplaceVolume(volume::Volume& volume) {
  const PoolStatistics statistics = GetStatistics();
  TUSKER_CHECK(statistics.reads_in_flight == 0 && statistics.bulk_reads_in_flight == 0);
  state_->volume = &volume;
  state_->uncommitted_pages.ReplaceVolume(volume);
}

OptimisticPage BufferPool::FindPage(page::PageId page_id, AccessHint hint) {
  return state_->FindPage({.page_id = page_id, .hint = hint, .pool_for_miss_scope = this});
}

OptimisticPage BufferPool::PeekPage(page::PageId page_id) const { return state_->PeekPage(page_id); }

bool BufferPool::RevisitPage(const OptimisticPage& page, AccessHint hint) {
  const page::PageId page_id = page.frame->GetPageId();
  if (!page.IsUnchanged()) return false;
  state_->accesses.RecordAccess(*page.frame, page_id, hint);
  return true;
}

void BufferPool::ReadBytes(page::PageId page_id, size_t offset, std::span<char> destination,
                           AccessHint hint) {
  TUSKER_CHECK(offset <= page::kPageBytes && destination.size() <= page::kPageBytes - offset);
  ReadPage(
      page_id, [&](const char* page) { std::copy_n(page + offset, destination.size(), destination.data()); },
      hint);
}

bool BufferPool::IsCached(page::PageId page_id) const {
  const Frame* frame = state_->page_table.Find(page_id);
  return frame != nullptr && !frame->is_loading.load(std::memory_order_relaxed);
}

bool BufferPool::Prefetch(page::PageId page_id, AccessHint hint) {
  return state_->loader.Prefetch(page_id, hint);
}

bool BufferPool::IsLoading(page::PageId page_id) const {
  const Frame* frame = state_->page_table.Find(page_id);
  return frame != nullptr && frame->is_loading.load(std::memory_order_relaxed);
}

size_t BufferPool::CountBulkReadRoom() const { return state_->loader.CountBulkReadRoom(); }

size_t BufferPool::GetMaxReadAheadCount() const { return state_->loader.GetMaxReadAheadCount(); }

size_t BufferPool::ReadAhead(std::span<const page::PageId> page_ids, AccessHint hint) {
  BulkLoad load(state_->loader);
  const auto request_page = [&](page::PageId page_id) {
    return page_ids.size() < kMinBulkPageCount ? Prefetch(page_id, hint)
                                               : load.AddForReadAhead(page_id, hint);
  };
  return std::ranges::find_if_not(page_ids, request_page) - page_ids.begin();
}

size_t BufferPool::PrewarmPages(std::span<const page::PageId> page_ids) {
  BulkLoad load(state_->loader);
  const auto request_page = [&](page::PageId page_id) { return load.AddForPrewarm(page_id); };
  return std::ranges::find_if_not(page_ids, request_page) - page_ids.begin();
}

bool BufferPool::IsLogFull() const {
  return !state_->volume->HasLogSpace() ||
         !state_->uncommitted_pages.HasRoom(static_cast<int64_t>(state_->allocator.GetMaxUncommittedCount()));
}

void BufferPool::AdmitWriteIfLogIsFull() {
  if (IsLogFull()) AdmitWrite();
}

void BufferPool::AdmitWrite() {
  WriterQueue& queue = state_->writer_queue;
  memory::AccountScope::BeginWrite(queue.IsParkingFull() ? &queue : nullptr);
  const auto max_page_count = static_cast<int64_t>(state_->allocator.GetMaxUncommittedCount());
  const bool may_park = IsLogFull();
  if (may_park) queue.AddParkedCount(1);
  const absl::Cleanup stop_parking = [&] {
    if (may_park) queue.AddParkedCount(-1);
  };
  const io::WaitEventScope wait_event(io::WaitEvent::kLogSpace);
  state_->volume->WaitForLogSpace();
  state_->uncommitted_pages.WaitForRoom(max_page_count);
}

void BufferPool::AdmitCommit() {
  if (!state_->writer_queue.IsParkingFull() || state_->volume->GetQuorumState() >= volume::QuorumState::kLost)
    AdmitWrite();
}

void BufferPool::SetLimit(int64_t limit_bytes) {
  state_->allocator.SetLimit(limit_bytes);
  state_->allocator.AddSpareChunksInBackground();
}

ShrinkResult BufferPool::ShrinkToLimit() { return state_->allocator.ShrinkToLimit(); }

PoolStatistics BufferPool::GetStatistics() const {
  PoolStatistics statistics;
  state_->loader.FillStatistics(statistics);
  statistics.limit_bytes = state_->allocator.GetLimitBytes();
  statistics.allocated_bytes = state_->allocator.GetAllocatedBytes();
  statistics.resident_bytes = static_cast<int64_t>(state_->queues.GetResidentCount() * page::kPageBytes);
  statistics.scan_ring_bytes =
      static_cast<int64_t>(state_->queues.GetCount(FrameQueue::kScanRing) * page::kPageBytes);
  const int64_t access_count = state_->accesses.GetAccessCount(AccessHint::kNormal) +
                               state_->accesses.GetAccessCount(AccessHint::kScan);
  statistics.hit_count = std::max<int64_t>(access_count - statistics.miss_count, 0);
  statistics.new_hot_page_count = state_->accesses.GetNewHotPageCount();
  statistics.repeated_scan_count = state_->accesses.GetRepeatedScanCount();
  statistics.eviction_count = state_->allocator.GetEvictionCount();
  statistics.moved_page_count = state_->moved_page_count.load(std::memory_order_relaxed);
  return statistics;
}

MissRatioCurve BufferPool::GetMissRatioCurve() { return state_->accesses.GetMissRatioCurve(); }

std::vector<RankedPage> BufferPool::ListUsedPages(size_t max_page_count) {
  const auto visit_pages = [&](auto&& visit) {
    for (size_t index = 0; index < state_->queues.GetBoundary(); ++index) {
      const Frame& frame = state_->frames.GetFrame(index);
      const PageUsage usage = frame.usage.load(std::memory_order_relaxed);
      const RankedPage page{frame.GetPageId(), state_->accesses.GetFrequency(usage)};
      // Prewarming gives a page the frequency 1 without a use.
      if (page.page_id != page::kNoPage && !(usage.is_unused && page.frequency <= 1)) visit(page);
      if (index % 16 == 0) io::YieldIfNeeded();
    }
  };
  std::array<size_t, 256> page_counts{};
  visit_pages([&](RankedPage page) { ++page_counts[page.frequency]; });
  size_t cutoff = page_counts.size() - 1;
  size_t higher_count = 0;
  while (cutoff > 1 && higher_count + page_counts[cutoff] < max_page_count) {
    higher_count += page_counts[cutoff--];
  }
  size_t remaining_at_cutoff = std::min(max_page_count - higher_count, page_counts[cutoff]);
  std::vector<RankedPage> pages;
  pages.reserve(higher_count + remaining_at_cutoff);
  visit_pages([&](RankedPage page) {
    if (page.frequency < cutoff || pages.size() == pages.capacity()) return;
    if (page.frequency == cutoff && remaining_at_cutoff == 0) return;
    if (page.frequency == cutoff) --remaining_at_cutoff;
    pages.push_back(page);
  });
  return pages;
}

void BufferPool::SetEvictionHandler(std::function<void()> handler) {
  state_->allocator.SetEvictionHandler(std::move(handler));
}

}  // namespace tusker::buffer
