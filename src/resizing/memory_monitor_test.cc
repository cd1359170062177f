#include "resizing/memory_monitor.h"

#include <gtest/gtest.h>

#include "common/units.h"
#include "memory/mapped_region.h"

namespace tusker::resizing {
namespace {

TEST(MemoryMonitorTest, ChargeWithPendingPageFaultHidesNoUnreservedMemory) {
  if (MeasureProcessMemoryBytes() == 0) GTEST_SKIP() << "sanitizer builds measure no memory";
  constexpr int64_t kRegionBytes = 64 * kMiB;
  memory::Accountant accountant;
  MemoryMonitor monitor(accountant);
  const int64_t initial_bytes = accountant.GetUsedBytes(memory::Consumer::kRuntime);
  memory::MappedRegion unreserved_region(kRegionBytes);
  unreserved_region.Populate(0, kRegionBytes);

  memory::Reservation charge(accountant, memory::Consumer::kBufferPool);
  charge.ForceGrow(kRegionBytes);
  accountant.AddFaultingBytes(kRegionBytes);
  monitor.Measure();
  EXPECT_GT(accountant.GetUsedBytes(memory::Consumer::kRuntime), initial_bytes + kRegionBytes / 2);
}

}  // namespace
}  // namespace tusker::resizing
