// Bounds the frames above the commit point, which cannot be evicted, so that reads keep room in a stall.
#pragma once

#include <atomic>
#include <cstdint>

#include "common/spin_lock.h"
#include "volume/volume.h"

namespace tusker::buffer {

// Counts pages in two generations: those changed before a fence LSN, and those changed after it. Once the
// commit point passes the fence, the older generation is dropped and the fence moves to the end of the log.
// A page is counted once per generation, so hot pages write nothing shared. Thread-safe.
class UncommittedPages {
 public:
  explicit UncommittedPages(volume::Volume& volume) : volume_(&volume), fence_lsn_(volume.GetAppendedLsn()) {}
  // See BufferPool::ReplaceVolume.
  void ReplaceVolume(volume::Volume& volume) {
    volume_ = &volume;
    fence_lsn_ = volume.GetAppendedLsn();
  }

  // `previous_lsn` is the page's LSN before the change.
  void RecordChange(page::Lsn previous_lsn) {
    if (previous_lsn <= fence_lsn_.load(std::memory_order_relaxed)) {
      current_count_.fetch_add(1, std::memory_order_relaxed);
    }
  }

  // At most twice the true number, once the generations are current.
  int64_t GetUpperBound();

  bool HasRoom(int64_t max_page_count) const { return GetCount() <= max_page_count; }
  // Parks while more than `max_page_count` pages are counted. Throws like Volume::WaitForLogSpace.
  void WaitForRoom(int64_t max_page_count);

 private:
  int64_t GetCount() const {
    return previous_count_.load(std::memory_order_relaxed) + current_count_.load(std::memory_order_relaxed);
  }
  void TryAdvanceFence();

  volume::Volume* volume_;
  alignas(64) std::atomic<page::Lsn> fence_lsn_;
  alignas(64) std::atomic<int64_t> current_count_{0};
  std::atomic<int64_t> previous_count_{0};
  SpinLock fence_lock_;
};

}  // namespace tusker::buffer
