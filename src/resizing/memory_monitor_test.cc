#include "resizing/memory_monitor.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <string>
#include <vector>

#include "common/units.h"
#include "memory/mapped_region.h"

namespace tusker::resizing {
namespace {

TEST(MemoryMonitorTest, LeavesOutFilesOnTmpfs) {
  constexpr int64_t kFileBytes = 64 * kMiB;
  const int64_t initial_bytes = MeasureProcessMemoryBytes();
  const int descriptor = memfd_create("program", MFD_CLOEXEC);
  ASSERT_EQ(ftruncate(descriptor, kFileBytes), 0);
  void* const address = mmap(nullptr, kFileBytes, PROT_READ, MAP_PRIVATE | MAP_POPULATE, descriptor, 0);
  ASSERT_NE(address, MAP_FAILED);
  EXPECT_LT(MeasureProcessMemoryBytes() - initial_bytes, kFileBytes / 2);
  munmap(address, kFileBytes);
  close(descriptor);
}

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

TEST(MemoryMonitorTest, HeapThatEntersAnotherGibOfAddressesIsNotChargedForIt) {
  if (MeasureProcessMemoryBytes() == 0) GTEST_SKIP() << "sanitizer builds measure no memory";
  // Mappings descend. The next large one begins 1 MiB above a multiple of 1 GiB, far from the present heap.
  constexpr size_t kFillerBytes = 4 * kGiB;
  auto* const filler = static_cast<char*>(
      mmap(nullptr, kFillerBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  ASSERT_NE(filler, MAP_FAILED);
  const size_t gap_bytes = kGiB - reinterpret_cast<uintptr_t>(filler) % kGiB + kMiB;
  munmap(filler, gap_bytes);

  memory::Accountant accountant(1024 * kMiB);
  MemoryMonitor monitor(accountant);
  memory::Reservation charge(accountant, memory::Consumer::kOperators);
  charge.ForceGrow(256 * kMiB);
  monitor.Measure(/*pending_bytes=*/kMiB);
  const int64_t initial_bytes = accountant.GetUsedBytes(memory::Consumer::kRuntime);
  std::string untouched_block;
  untouched_block.reserve(256 * kMiB);
  monitor.Measure(/*pending_bytes=*/kMiB);
  EXPECT_LT(accountant.GetUsedBytes(memory::Consumer::kRuntime) - initial_bytes, kMiB);
  munmap(filler + gap_bytes, kFillerBytes - gap_bytes);
}

// Leaves about 16 MiB of slack that no purge can return, for as long as the result exists.
std::vector<std::string> FragmentHeap() {
  std::vector<std::string> blocks(32 * kKiB, std::string(1000, 'x'));
  for (size_t index = 0; index < blocks.size(); index += 2) std::string().swap(blocks[index]);
  return blocks;
}

TEST(MemoryMonitorTest, OnlyUntouchedStacksCoverAllocatorSlack) {
  if (MeasureProcessMemoryBytes() == 0) GTEST_SKIP() << "sanitizer builds measure no memory";
  memory::Accountant accountant(1024 * kMiB);
  MemoryMonitor monitor(accountant);
  const std::vector<std::string> blocks = FragmentHeap();
  constexpr int64_t kChargeBytes = 128 * kMiB;
  // How much a request of 1 MiB adds to Consumer::kRuntime beside an untouched charge of `consumer`.
  const auto measure_runtime_growth_bytes = [&](memory::Consumer consumer) {
    memory::Reservation charge(accountant, consumer);
    charge.ForceGrow(kChargeBytes);
    monitor.Purge();
    const int64_t initial_bytes = accountant.GetUsedBytes(memory::Consumer::kRuntime);
    monitor.Measure(/*pending_bytes=*/kMiB);
    return accountant.GetUsedBytes(memory::Consumer::kRuntime) - initial_bytes;
  };
  EXPECT_EQ(measure_runtime_growth_bytes(memory::Consumer::kStacks), 0);
  EXPECT_GT(measure_runtime_growth_bytes(memory::Consumer::kOperators), 12 * kMiB);
}

}  // namespace
}  // namespace tusker::resizing
