#include "resizing/allocation_guard.h"

#include <algorithm>
#include <atomic>
#include <exception>
#include <utility>

#include "common/spin_lock.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/fiber_local.h"
#include "memory/account.h"
#include "resizing/memory_monitor.h"
#include "resizing/unwind_check.h"

#ifdef TUSKER_HAS_JEMALLOC
#include <jemalloc/jemalloc.h>
#endif

namespace tusker::resizing {
namespace {

// Smaller allocations occur in too many places where an exception is not expected. Those that make larger
// ones suspend the io::InterruptionScope.
constexpr size_t kMinRefusableBytes = 64 * kKiB;

std::atomic<memory::Accountant*> guarded_accountant{nullptr};

// How much more the calling thread has allocated than freed since its last call, in any library.
[[gnu::noinline]] int64_t TakeThreadGrowthBytes() {
#ifdef TUSKER_HAS_JEMALLOC
  constinit thread_local const uint64_t* allocated_bytes = nullptr;
  constinit thread_local const uint64_t* freed_bytes = nullptr;
  constinit thread_local int64_t last_net_bytes = 0;
  if (allocated_bytes == nullptr) {
    size_t pointer_bytes = sizeof(void*);
    mallctl("thread.allocatedp", &allocated_bytes, &pointer_bytes, nullptr, 0);
    mallctl("thread.deallocatedp", &freed_bytes, &pointer_bytes, nullptr, 0);
  }
  const auto net_bytes = static_cast<int64_t>(*allocated_bytes - *freed_bytes);
  return std::max<int64_t>(net_bytes - std::exchange(last_net_bytes, net_bytes), 0);
#else
  return 0;
#endif
}

}  // namespace

void SetGuardedAccountant(memory::Accountant* accountant) { guarded_accountant = accountant; }

bool IsHashTableSize(size_t size_bytes) {
  // A capacity of 2^k - 1 has that many slots and control bytes, a sentinel, 15 cloned bytes and one of
  // padding.
  constexpr size_t kOverheadBytes = 17;
  if (size_bytes % 2 != 0) return false;
  for (size_t capacity = 511; capacity < size_bytes; capacity = 2 * capacity + 1) {
    if (size_bytes % capacity == kOverheadBytes) return true;
  }
  return false;
}

void internal::CheckAllocations(size_t size_bytes) {
  // The measurement takes locks of its own, so it is left to the next allocation.
  if (held_lock_count > 0) return;
  unchecked_bytes = 0;
  memory::Accountant* const accountant = guarded_accountant.load(std::memory_order_acquire);
  if (accountant == nullptr) return;
  const auto bytes = static_cast<int64_t>(size_bytes);
  const int64_t growth_bytes = TakeThreadGrowthBytes();
  const bool has_measured = accountant->CountAllocation(growth_bytes + bytes);

  memory::AccountScope* const scope = io::GetAccountScope();
  if (scope == nullptr) return;
  scope->RecordAllocation(bytes);
  if (size_bytes < kMinRefusableBytes || !io::InterruptionScope::IsInterruptible() ||
      IsHashTableSize(size_bytes) || std::uncaught_exceptions() > 0) {
    return scope->CountUnrefusedAllocation(std::max(growth_bytes, bytes));
  }
  // The scope is on the stack of the job, above every handler of the statement's errors.
  try {
    io::InterruptionScope::CheckInterruption();
  } catch (...) {
    if (CanUnwindTo(scope)) throw;
  }
  // Reserved memory stays a whole fixed reserve below the cap, so it is never reserved a second time here.
  const int64_t limit_bytes =
      std::min(accountant->GetCapBytes() - memory::Accountant::kFixedReserveBytes * 3 / 4,
               accountant->GetGrantBytes() + kMiB);
  if (!has_measured && accountant->GetFreeBytes() >= 0) return;
  const int64_t faulting_bytes = accountant->GetFaultingBytes();
  if (MeasureProcessMemoryBytes() + faulting_bytes + bytes <= limit_bytes) return;
  if (!CanUnwindTo(scope)) return scope->CountUnrefusedAllocation(bytes);
  scope->CoverAllocation(bytes);
}

}  // namespace tusker::resizing
