#include "buffer/uncommitted_pages.h"

#include <algorithm>
#include <mutex>

#include "common/fault_injection.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::buffer {
namespace {

constexpr int64_t kMaxGenerationPageCount = 1024;
// How often a waiter checks whether the quorum has been lost, or the pool has grown.
constexpr int64_t kRecheckIntervalNs = 50 * kMillisecond;

}  // namespace

void UncommittedPages::TryAdvanceFence() {
  if (volume_->GetCommitPoint() < fence_lsn_.load(std::memory_order_relaxed)) return;
  const std::unique_lock lock(fence_lock_, std::try_to_lock);
  if (!lock || volume_->GetCommitPoint() < fence_lsn_.load(std::memory_order_relaxed)) return;
  previous_count_.store(current_count_.exchange(0));
  fence_lsn_.store(volume_->GetAppendedLsn(), std::memory_order_relaxed);
}

int64_t UncommittedPages::GetUpperBound() {
  TryAdvanceFence();
  TryAdvanceFence();  // Succeeds only if the whole log is durable.
  return GetCount();
}

void UncommittedPages::WaitForRoom(int64_t max_page_count) {
  if (current_count_.load(std::memory_order_relaxed) >
      std::min(max_page_count / 4, kMaxGenerationPageCount)) {
    TryAdvanceFence();
    volume_->RequestFlush(fence_lsn_.load(std::memory_order_relaxed));
  }
  while (GetCount() > max_page_count) {
    CountRarePath("buffer_wait_for_uncommitted_pages");
    volume_->WaitForCommitPoint(fence_lsn_.load(std::memory_order_relaxed),
                                io::GetMonotonicNs() + kRecheckIntervalNs);
    io::InterruptionScope::CheckInterruption();
    volume_->WaitForLogSpace();
    TryAdvanceFence();
  }
}

}  // namespace tusker::buffer
