#include "resizing/memory_monitor.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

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
// With less than this free, a purge is due as soon as the residual has grown by kMinPurgeGainBytes.
constexpr int64_t kPurgeThresholdBytes = 4 * kMiB;
constexpr int64_t kMinPurgeGainBytes = kMiB;

void PurgeAllocator() {
#ifdef TUSKER_HAS_JEMALLOC
  static_assert(MALLCTL_ARENAS_ALL == 4096);
  TUSKER_CHECK(mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0) == 0);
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
  for (const char* label : {"\nRssAnon:", "\nRssShmem:", "\nVmPTE:"}) {
    if (const char* line = std::strstr(text, label)) {
      total_bytes += std::strtoll(line + std::strlen(label), nullptr, 10) * kKiB;
    }
  }
#endif
  return total_bytes;
}

MemoryMonitor::MemoryMonitor(memory::Accountant& accountant)
    : accountant_(accountant),

      residual_(accountant, memory::Consumer::kRuntime) {
  Purge();
  // A reservation that is not yet touched hides as much residual. What the process starts with never goes.
  min_residual_bytes_ = MeasureProcessMemoryBytes();
  accountant.SetMeasureHandler([this] {
    // While one thread measures, the others go on: the fixed reserve covers that moment.
    if (mutex_.try_lock()) {
      mutex_.unlock();
      Measure();
    }
  });
}

MemoryMonitor::~MemoryMonitor() { accountant_.SetMeasureHandler(nullptr); }

void MemoryMonitor::UpdateResidual() {
  // Reservations change during the measurement. The larger sum belongs to memory that was just freed or
  // touched.
  const int64_t used_bytes_before = accountant_.GetUsedBytes();
  const int64_t process_bytes = MeasureProcessMemoryBytes();
  const int64_t reserved_bytes =
      std::max(used_bytes_before, accountant_.GetUsedBytes()) - residual_.GetBytes();
  const int64_t change_bytes =
      std::max(process_bytes - reserved_bytes, min_residual_bytes_) - residual_.GetBytes();
  if (change_bytes > 0) {
    residual_.ForceGrow(change_bytes);
  } else {
    residual_.Shrink(-change_bytes);
  }
  purged_residual_bytes_ = std::min(purged_residual_bytes_, residual_.GetBytes());
  accountant_.SetMeasureInterval(
      std::max((std::min(accountant_.GetCapBytes(), accountant_.GetGrantBytes()) - process_bytes) / 2,
               kMinMeasureIntervalBytes));
}

void MemoryMonitor::Measure() {
  bool is_purge_due = false;
  {
    const std::lock_guard lock(mutex_);
    UpdateResidual();
    const int64_t gain_bytes = residual_.GetBytes() - purged_residual_bytes_;
    is_purge_due =
        gain_bytes > (accountant_.GetFreeBytes() < kPurgeThresholdBytes ? kMinPurgeGainBytes
                                                                        : accountant_.GetCapBytes() / 8);
  }
  if (is_purge_due) Purge();
}

void MemoryMonitor::Purge() {
  const std::lock_guard lock(mutex_);
  PurgeAllocator();
  UpdateResidual();
  purged_residual_bytes_ = residual_.GetBytes();
}

}  // namespace tusker::resizing
