#include "resizing/memory_monitor.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <string>

#include "common/check.h"
#include "common/units.h"

#ifdef TUSKER_HAS_JEMALLOC
#include <jemalloc/jemalloc.h>

// Few arenas and small thread caches keep the slack low. No background thread: an idle compute never wakes.
const char* malloc_conf =
    "narenas:4,tcache_max:8192,lg_tcache_nslots_mul:-1,dirty_decay_ms:2000,muzzy_decay_ms:0,thp:never,"
    "background_thread:false";
#endif

namespace tusker::resizing {
namespace {

constexpr int64_t kMinMeasureIntervalBytes = 512 * kKiB;
constexpr int64_t kMaxUnmeasuredChargeBytes = 64 * kKiB;
// With less than this free, a purge is due as soon as the residual has grown by kMinPurgeGainBytes.
constexpr int64_t kPurgeThresholdBytes = 4 * kMiB;
constexpr int64_t kMinPurgeGainBytes = kMiB;
// Added to the allocator's slack while statements hold much, for what they allocate between two measurements.
constexpr int64_t kSlackMarginBytes = 2 * kMiB;
// At most this share of the stacks' charge may cover the allocator's slack.
constexpr int64_t kUntouchedStackDivisor = 4;

void PurgeAllocator() {
#ifdef TUSKER_HAS_JEMALLOC
  static_assert(MALLCTL_ARENAS_ALL == 4096);
  TUSKER_CHECK(mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0) == 0);
#endif
}

// jemalloc creates 2 MiB of its radix tree for each GiB of addresses that the heap enters, and reports them
// as resident although it hardly touches them. Since addresses are random, a small heap would be charged for
// that in some processes and not in others. This creates the tree for the addresses that the heap takes next.
void ExtendAllocatorRadixTree() {
#ifdef TUSKER_HAS_JEMALLOC
  // Only the ends of an allocation enter the tree, so this must stay well below 1 GiB.
  constexpr size_t kAddressRangeBytes = 512 * kMiB;
  // Only the destruction of an arena unmaps its addresses.
  unsigned arena_index = 0;
  size_t index_bytes = sizeof arena_index;
  if (mallctl("arenas.create", &arena_index, &index_bytes, nullptr, 0) != 0) return;
  if (void* const block = mallocx(kAddressRangeBytes, MALLOCX_ARENA(arena_index) | MALLOCX_TCACHE_NONE))
    dallocx(block, MALLOCX_TCACHE_NONE);
  const std::string command = "arena." + std::to_string(arena_index) + ".destroy";
  TUSKER_CHECK(mallctl(command.c_str(), nullptr, nullptr, nullptr, 0) == 0);
#endif
}

// What the allocator keeps resident beyond the live allocations: free pages, fragmentation and metadata.
int64_t MeasureAllocatorSlackBytes() {
#ifdef TUSKER_HAS_JEMALLOC
  uint64_t epoch = 0;
  TUSKER_CHECK(mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch) == 0);
  const auto read_statistic = [](const char* name) {
    size_t value = 0;
    size_t value_bytes = sizeof value;
    TUSKER_CHECK(mallctl(name, &value, &value_bytes, nullptr, 0) == 0);
    return static_cast<int64_t>(value);
  };
  return read_statistic("stats.resident") - read_statistic("stats.allocated");
#else
  return 0;
#endif
}

}  // namespace

int64_t MeasureProcessMemoryBytes() {
  int64_t total_bytes = 0;
#ifdef TUSKER_HAS_JEMALLOC
  static const int descriptor = open("/proc/self/status", O_RDONLY | O_CLOEXEC);
  char text[4096];
  const ssize_t text_bytes = pread(descriptor, text, sizeof text - 1, 0);
  TUSKER_CHECK(text_bytes > 0);
  text[text_bytes] = '\0';
  for (const char* label : {"\nRssAnon:", "\nVmPTE:"}) {
    if (const char* line = std::strstr(text, label)) {
      total_bytes += std::strtoll(line + std::strlen(label), nullptr, 10) * kKiB;
    }
  }
#endif
  return total_bytes;
}

void FlushAllocatorThreadCache() {
#ifdef TUSKER_HAS_JEMALLOC
  // Fails only if thread caches are disabled.
  mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0);
#endif
}

MemoryMonitor::MemoryMonitor(memory::Accountant& accountant)
    : accountant_(accountant),

      residual_(accountant, memory::Consumer::kRuntime) {
  ExtendAllocatorRadixTree();
  Purge();
  // A reservation that is not yet touched hides as much residual. What the process starts with never goes.
  // The exception is the pool of a promoted standby.
  min_residual_bytes_ = std::max<int64_t>(
      MeasureProcessMemoryBytes() - accountant.GetUsedBytes(memory::Consumer::kBufferPool), 0);
  initial_slack_bytes_ = MeasureAllocatorSlackBytes();
  accountant.SetMeasureHandler([this](int64_t pending_bytes) {
    // While one thread measures, the others go on with small charges: the fixed reserve covers that moment.
    if (pending_bytes < kMaxUnmeasuredChargeBytes) {
      if (!mutex_.try_lock()) return;
      mutex_.unlock();
    }
    Measure(pending_bytes);
  });
}

MemoryMonitor::~MemoryMonitor() {
  accountant_.SetMeasureHandler(nullptr);
  accountant_.SetMeasuredBytes(0);
}

void MemoryMonitor::UpdateResidual(int64_t pending_bytes) {
  // Reservations change during the measurement. The larger sum belongs to memory that was just freed or
  // touched.
  const int64_t used_bytes_before = accountant_.GetUsedBytes();
  const int64_t faulting_bytes_before = accountant_.GetFaultingBytes();
  const int64_t resident_bytes = MeasureProcessMemoryBytes();
  const int64_t process_bytes =
      resident_bytes + std::max(faulting_bytes_before, accountant_.GetFaultingBytes());
  const int64_t reserved_bytes =
      std::max(used_bytes_before, accountant_.GetUsedBytes()) - residual_.GetBytes();
  // Reserved memory that is not yet touched hides as much of the allocator's slack, until it is touched.
  // Asking the allocator costs more than the measurement, and matters only while statements hold or request
  // much.
  const int64_t statement_bytes = pending_bytes + accountant_.GetStatementBytes();
  const bool may_hide_slack = statement_bytes >= kMinMeasureIntervalBytes;
  int64_t known_bytes = min_residual_bytes_;
  if (may_hide_slack) {
    const int64_t margin_bytes = resident_bytes > 0 ? kSlackMarginBytes : 0;  // Sanitizers measure nothing.
    const int64_t slack_bytes = MeasureAllocatorSlackBytes() - initial_slack_bytes_ + margin_bytes;
    // Parked stacks use less than their charge, and no statement touches the rest. The slack that they cover
    // was not counted when they were admitted, so counting it now would take all headroom from the statement.
    const int64_t max_residual_bytes = process_bytes - reserved_bytes + statement_bytes;
    const int64_t covered_bytes =
        std::clamp<int64_t>(known_bytes + slack_bytes - max_residual_bytes, 0,
                            accountant_.GetUsedBytes(memory::Consumer::kStacks) / kUntouchedStackDivisor);
    known_bytes += std::max<int64_t>(slack_bytes - covered_bytes, 0);
  }
  const int64_t change_bytes = std::max(process_bytes - reserved_bytes, known_bytes) - residual_.GetBytes();
  if (change_bytes > 0) {
    residual_.ForceGrow(change_bytes);
  } else {
    residual_.Shrink(-change_bytes);
  }
  purged_residual_bytes_ = std::min(purged_residual_bytes_, residual_.GetBytes());
  accountant_.SetMeasuredBytes(process_bytes);
  const int64_t occupied_bytes = std::max(process_bytes, may_hide_slack ? accountant_.GetUsedBytes() : 0);
  accountant_.SetMeasureInterval(
      std::max((std::min(accountant_.GetCapBytes(), accountant_.GetGrantBytes()) - occupied_bytes) / 2,
               kMinMeasureIntervalBytes));
}

void MemoryMonitor::Measure(int64_t pending_bytes) {
  bool is_purge_due = false;
  {
    const std::lock_guard lock(mutex_);
    UpdateResidual(pending_bytes);
    const int64_t gain_bytes = residual_.GetBytes() - purged_residual_bytes_;
    is_purge_due = gain_bytes > (accountant_.GetFreeBytes() - pending_bytes < kPurgeThresholdBytes
                                     ? kMinPurgeGainBytes
                                     : accountant_.GetCapBytes() / 8);
  }
  if (is_purge_due) Purge();
}

void MemoryMonitor::Purge() {
  const std::lock_guard lock(mutex_);
  PurgeAllocator();
  UpdateResidual(/*pending_bytes=*/0);
  purged_residual_bytes_ = residual_.GetBytes();
}

}  // namespace tusker::resizing
