#include "io/fiber_stack.h"

#include <sys/mman.h>

#include <cstdint>
#include <mutex>
#include <vector>

#include "common/check.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::io {
namespace {

constexpr size_t kGuardBytes = 64 * kKiB;
// How far below the process's other mappings the stacks begin.
constexpr uintptr_t kRegionDistanceBytes = 256 * kGiB;

char* MapAt(uintptr_t address_hint) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel ignores a hint that it cannot follow.
  void* memory = mmap(reinterpret_cast<void*>(address_hint), kFiberStackBytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  TUSKER_CHECK(memory != MAP_FAILED);
  return static_cast<char*>(memory);
}

// Keeps the stacks apart from the heap. Between its mappings, every 128 stacks would spread it over one more
// GiB, for which jemalloc reports 2 MiB of metadata as resident that it never touches. The memory monitor
// would charge those.
class StackRegion {
 public:
  StackRegion() {
    char* const probe = MapAt(0);  // So that the region is as random as the other mappings.
    munmap(probe, kFiberStackBytes);
    const auto address = reinterpret_cast<uintptr_t>(probe);
    if (address > 4 * kRegionDistanceBytes) lowest_address_ = address - kRegionDistanceBytes;
  }

  // Zero leaves the choice to the kernel.
  uintptr_t AcquireAddressHint() {
    const std::lock_guard lock(mutex_);
    if (free_addresses_.empty()) return lowest_address_ != 0 ? lowest_address_ -= kFiberStackBytes : 0;
    const uintptr_t address = free_addresses_.back();
    free_addresses_.pop_back();
    return address;
  }

  void ReleaseAddress(uintptr_t address) {
    const std::lock_guard lock(mutex_);
    free_addresses_.push_back(address);
  }

 private:
  std::mutex mutex_;
  uintptr_t lowest_address_ = 0;           // Guarded by mutex_.
  std::vector<uintptr_t> free_addresses_;  // Guarded by mutex_.
};

StackRegion& GetStackRegion() {
  static auto* const region = new StackRegion();  // A loop's thread may outlive the static objects.
  return *region;
}

}  // namespace

char* MapStack() {
  char* const bottom = MapAt(GetStackRegion().AcquireAddressHint());
  TUSKER_CHECK(mprotect(bottom, kGuardBytes, PROT_NONE) == 0);
  madvise(bottom, kFiberStackBytes, MADV_NOHUGEPAGE);
  return bottom;
}

void UnmapStack(char* bottom) {
  munmap(bottom, kFiberStackBytes);
  GetStackRegion().ReleaseAddress(reinterpret_cast<uintptr_t>(bottom));
}

}  // namespace tusker::io
