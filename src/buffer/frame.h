// Frame descriptors and the optimistic read protocol.
#pragma once

#include <atomic>
#include <cstdint>

#include "page/page.h"

#if defined(__SANITIZE_THREAD__)
#define TUSKER_THREAD_SANITIZER 1
#elif defined(__has_feature)
#if __has_feature(thread_sanitizer)
#define TUSKER_THREAD_SANITIZER 1
#endif
#endif

#ifdef TUSKER_THREAD_SANITIZER
extern "C" void AnnotateIgnoreReadsBegin(const char* file, int line);
extern "C" void AnnotateIgnoreReadsEnd(const char* file, int line);
#endif

namespace tusker::buffer {

enum class AccessHint : uint8_t {
  kNormal,
  // Part of a large scan: the page is evicted first, and does not count toward the working set, unless scans
  // read it repeatedly.
  kScan,
};

// How a page has been used. Updated without a lock; a lost update is harmless.
struct alignas(8) PageUsage {
  static constexpr uint8_t kMaxReferences = 3;
  // From this scan_count on, the accesses of scans count like any others.
  static constexpr uint8_t kRepeatedScanCount = 3;

  uint32_t tick = 0;            // AccessTracker's clock at the last counted access.
  uint16_t epoch = 0;           // The decay epoch in which `frequency` was last updated.
  uint8_t frequency = 0;        // Saturating, and halved in each epoch. Ranks the pages in a shrink.
  uint8_t references : 2 = 0;   // S3-FIFO's counter.
  uint8_t is_unused : 1 = 0;    // Loaded, and not accessed since.
  uint8_t scan_second : 3 = 0;  // Of the last access by a scan, modulo 8.
  uint8_t scan_count : 2 = 0;   // In how many different seconds scans have read the page since it was loaded.
};

enum class FrameQueue : uint8_t {
  kNone,  // Owned by one caller, between queues.
  kFree,
  kSmall,
  kMain,
  kScanRing,
  kRetired,  // Free, in a chunk that is about to be released.
};

// A descriptor is readable forever. That of a released chunk reads as zeros: unlatched, holding no page.
struct alignas(64) Frame {
  static constexpr uint64_t kLatchedBit = 1;
  static constexpr uint64_t kWaiterBit = 2;
  static constexpr uint64_t kVersionStep = 4;

  // Latches the frame if it is still at `expected_version`, which must not have kLatchedBit.
  bool TryLatch(uint64_t expected_version) {
    return version.compare_exchange_strong(expected_version, expected_version | kLatchedBit,
                                           std::memory_order_acquire);
  }
  // Latches the frame if it holds a page and is not latched.
  bool TryLatchResident() {
    const uint64_t current_version = version.load(std::memory_order_acquire);
    return (current_version & kLatchedBit) == 0 && GetPageId() != page::kNoPage && TryLatch(current_version);
  }
  // For the holder of the latch. One that changed nothing restores the version, so that readers stay valid.
  uint64_t GetUnlatchedVersion(bool is_changed) const {
    return (version.load(std::memory_order_relaxed) & ~(kVersionStep - 1)) + (is_changed ? kVersionStep : 0);
  }
  page::PageId GetPageId() const { return page_id.load(std::memory_order_acquire); }

  // Rises whenever the content or `page_id` changes, and never repeats, even across a release of the chunk.
  std::atomic<uint64_t> version;
  std::atomic<page::PageId> page_id;  // Written under the latch.
  std::atomic<uint32_t> hash_next;    // Owned by PageTable.
  std::atomic<page::Lsn> lsn;         // A copy of the page's, written under the latch.
  std::atomic<PageUsage> usage;
  std::atomic<bool> is_loading;
  FrameQueue queue;  // These three are owned by EvictionQueues.
  Frame* previous;
  Frame* next;
};
static_assert(sizeof(Frame) == 64);

// An unlatched page, which may change or leave at any moment. Bytes read from `data` mean something only if
// IsUnchanged returns true afterwards. It pins nothing, and may be kept across any wait.
struct OptimisticPage {
  bool IsUnchanged() const {
    // x86-64 does not reorder loads, so only the compiler has to be held back.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return frame->version.load(std::memory_order_acquire) == version;
  }

  Frame* frame = nullptr;
  const char* data = nullptr;
  uint64_t version = 0;
};

// Tells ThreadSanitizer that this thread's reads are validated afterwards. Must not span a park.
class OptimisticReadScope {
 public:
#ifdef TUSKER_THREAD_SANITIZER
  OptimisticReadScope() { AnnotateIgnoreReadsBegin(__FILE__, __LINE__); }
  ~OptimisticReadScope() { AnnotateIgnoreReadsEnd(__FILE__, __LINE__); }
#else
  OptimisticReadScope() {
  }  // NOLINT(modernize-use-equals-default): a trivial type would be reported as unused.
#endif
  OptimisticReadScope(const OptimisticReadScope&) = delete;
  OptimisticReadScope& operator=(const OptimisticReadScope&) = delete;
};

}  // namespace tusker::buffer
