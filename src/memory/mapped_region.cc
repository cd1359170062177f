#include "memory/mapped_region.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <new>

#include "common/check.h"

namespace tusker::memory {
namespace {

size_t RoundUp(size_t value, size_t multiple) { return (value + multiple - 1) / multiple * multiple; }

}  // namespace

std::span<char> GetWholePages(std::span<char> bytes) {
  const auto address = reinterpret_cast<uintptr_t>(bytes.data());
  bytes = bytes.subspan(std::min(RoundUp(address, kSystemPageBytes) - address, bytes.size()));
  return bytes.first(bytes.size() / kSystemPageBytes * kSystemPageBytes);
}

void ReleasePages(std::span<char> bytes) {
  const std::span<char> pages = GetWholePages(bytes);
  if (!pages.empty()) TUSKER_CHECK(madvise(pages.data(), pages.size(), MADV_DONTNEED) == 0);
}

MappedRegion::MappedRegion(size_t size_bytes, size_t alignment_bytes)
    : size_bytes_(size_bytes),
      mapping_bytes_(size_bytes + alignment_bytes),
      mapping_(mmap(nullptr, mapping_bytes_, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)),
      data_(static_cast<char*>(mapping_)) {
  if (mapping_ == MAP_FAILED) throw std::bad_alloc();
  if (alignment_bytes != 0) {
    const auto address = reinterpret_cast<uintptr_t>(data_);
    data_ += RoundUp(address, alignment_bytes) - address;
  }
  // Huge page advice fails only on kernels without huge pages, where it is not needed.
  madvise(mapping_, mapping_bytes_, MADV_NOHUGEPAGE);
}

MappedRegion::~MappedRegion() { munmap(mapping_, mapping_bytes_); }

void MappedRegion::Release(size_t offset, size_t byte_count) { ReleasePages({data_ + offset, byte_count}); }

void MappedRegion::Populate(size_t offset, size_t byte_count) {
  // MADV_POPULATE_WRITE would hold the address space's lock throughout, and so stall a thread that maps a
  // fiber's stack. An atomic OR with zero faults the page in, and preserves concurrent writes.
  for (size_t index = offset; index < offset + byte_count; index += kSystemPageBytes) {
    asm volatile("lock orb $0, %0" : "+m"(data_[index]) : : "cc");
  }
}

void MappedRegion::EnableHugePages(size_t offset) {
  if (offset < size_bytes_) madvise(data_ + offset, size_bytes_ - offset, MADV_HUGEPAGE);
}

}  // namespace tusker::memory
