#include "buffer/cache_mirror.h"

#include <absl/container/inlined_vector.h>

#include "buffer/pool_state.h"

namespace tusker::buffer {
namespace {

// The cache is warm once a sweep misses at most one page for this many that it finds.
constexpr size_t kCachedPagesPerMiss = 20;

}  // namespace

size_t ListCachedPages(BufferPool& pool, size_t first_frame_index, size_t frame_count,
                       std::vector<RankedPage>& pages) {
  PoolState& state = pool.GetState();
  const size_t boundary = state.queues.GetBoundary();
  const size_t end_index = std::min(first_frame_index + frame_count, boundary);
  for (size_t index = first_frame_index; index < end_index; ++index) {
    const Frame& frame = state.frames.GetFrame(index);
    if (const page::PageId page_id = frame.GetPageId(); page_id != page::kNoPage)
      pages.push_back({page_id, state.accesses.GetFrequency(frame.usage.load(std::memory_order_relaxed))});
  }
  return end_index < boundary ? end_index : 0;
}

Frame* CacheMirror::LatchCachedPage(page::PageId page_id) {
  // Apart from a read, only an eviction or a move holds a latch, and neither parks.
  while (Frame* frame = pool_.page_table.FindLocked(page_id)) {
    const uint64_t version = frame->version.load();
    if (frame->GetPageId() != page_id) continue;
    if ((version & Frame::kLatchedBit) == 0) {
      if (frame->TryLatch(version)) return frame;
    } else if (frame->is_loading.load() && frame->version.load() == version) {
      break;
    }
  }
  return nullptr;
}

void CacheMirror::ApplyRedo(std::string_view redo, page::Lsn end_lsn) {
  // All latches are held to the end, so that no reader sees half of a mini-transaction.
  absl::InlinedVector<Frame*, 16> frames;
  page::RedoReader reader(redo);
  for (page::RedoRecord record; reader.ReadRecord(record);) {
    Frame* frame = LatchCachedPage(record.page_id);
    if (frame == nullptr && record.InitializesPage())
      frame = pool_.loader.TryInstallUnusedFrame(record.page_id);
    if (frame == nullptr) continue;
    TUSKER_CHECK(page::ApplyRedo(pool_.frames.GetData(*frame), record, end_lsn) ==
                 page::ApplyResult::kApplied);
    frame->lsn.store(end_lsn, std::memory_order_relaxed);
    frames.push_back(frame);
  }
  for (Frame* frame : frames) pool_.frames.Unlatch(*frame, /*is_changed=*/true);
}

void CacheMirror::Clear() {
  is_sweep_interrupted_ |= !sweep_.is_frame_listed.empty();
  is_warm_ = false;
  sweep_ = {};
  // Other threads move and evict pages meanwhile, and start reads. Only this one completes a read.
  pool_.page_table.ForEachPage([&](page::PageId page_id) {
    if (Frame* frame = LatchCachedPage(page_id)) pool_.allocator.FreeFrame(*frame);
  });
  for (size_t index = 0; index < pool_.queues.GetBoundary(); ++index)
    TUSKER_CHECK(!pool_.frames.GetFrame(index).TryLatchResident());
  pool_.page_table.ClearLastWrittenLsns();
}

uint8_t CacheMirror::GetKeptFrequency(const Frame& frame) const {
  return keeps_used_pages_ ? pool_.accesses.GetFrequency(frame.usage.load(std::memory_order_relaxed)) : 0;
}

void CacheMirror::MarkListed(const Frame& frame) {
  const size_t index = pool_.frames.GetIndex(frame);
  if (index >= sweep_.is_frame_listed.size()) sweep_.is_frame_listed.resize(index + 1);
  sweep_.is_frame_listed[index] = true;
}

size_t CacheMirror::MirrorPages(std::span<const RankedPage>& pages, int min_loaded_frequency,
                                size_t max_read_count) {
  BulkLoad load(pool_.loader);
  for (; !pages.empty() && load.GetReadCount() < max_read_count; pages = pages.subspan(1))
    MirrorPage(pages.front(), pages.front().frequency >= min_loaded_frequency ? &load : nullptr);
  return load.GetReadCount();
}

void CacheMirror::MirrorPage(RankedPage page, BulkLoad* load) {
  ++sweep_.page_counts[page.frequency];
  if (page.frequency < min_frequency_) return;
  Frame* frame = pool_.page_table.FindLocked(page.page_id);
  const bool is_missing = frame == nullptr;
  if (is_missing) {
    if (load == nullptr) return;
    const bool has_frame = load->AddForPrewarm(page.page_id);
    sweep_.lacks_frames |= !has_frame;
    // A pool that is far below its limit is waiting for a grant of memory.
    sweep_.missing_count +=
        has_frame || pool_.allocator.GetAllocatedBytes() < pool_.allocator.GetLimitBytes() / 2;
    frame = pool_.page_table.FindLocked(page.page_id);
    if (frame == nullptr) return;
  }
  sweep_.cached_count += !is_missing;
  PageUsage usage = pool_.accesses.MakeUsage(page.frequency, /*is_unused=*/false);
  usage.references =
      std::min<int>(page.frequency / AccessTracker::kMinHotFrequency, PageUsage::kMaxReferences);
  if (page.frequency >= GetKeptFrequency(*frame)) frame->usage.store(usage, std::memory_order_relaxed);
  MarkListed(*frame);
}

void CacheMirror::FinishSweep() {
  const size_t resident_count = pool_.queues.GetResidentCount();
  if (sweep_.lacks_frames) EvictUnlistedPages();
  // The next sweep fills the frames that have become free. Reads on other threads can have added pages.
  sweep_.missing_count += resident_count - std::min(resident_count, pool_.queues.GetResidentCount());
  if (!std::exchange(is_sweep_interrupted_, false))
    is_warm_ |= sweep_.missing_count * kCachedPagesPerMiss <= sweep_.cached_count;

  const size_t frame_count = pool_.allocator.GetLimitBytes() / page::kPageBytes;
  min_frequency_ = UINT8_MAX;
  for (size_t page_count = sweep_.page_counts[min_frequency_];
       min_frequency_ > 0 && page_count < frame_count;)
    page_count += sweep_.page_counts[--min_frequency_];
  sweep_ = {};
}

void CacheMirror::EvictUnlistedPages() {
  sweep_.is_frame_listed.resize(pool_.queues.GetBoundary());
  for (size_t index = 0; index < sweep_.is_frame_listed.size(); ++index) {
    Frame& frame = pool_.frames.GetFrame(index);
    if (!sweep_.is_frame_listed[index] && GetKeptFrequency(frame) == 0 && frame.TryLatchResident())
      pool_.allocator.FreeFrame(frame);
  }
}

}  // namespace tusker::buffer
