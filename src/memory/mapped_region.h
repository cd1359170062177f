#pragma once

#include <cstddef>
#include <span>
#include <type_traits>

namespace tusker::memory {

inline constexpr size_t kSystemPageBytes = 4096;

// The system pages that lie wholly inside `bytes`.
std::span<char> GetWholePages(std::span<char> bytes);
// Returns those pages of anonymous memory to the operating system. They stay readable, as zeros.
void ReleasePages(std::span<char> bytes);

// An address range that reads as zeros, and takes memory only where it is written. Not charged to anyone.
class MappedRegion {
 public:
  // `alignment_bytes` is zero or a multiple of the system's page size.
  explicit MappedRegion(size_t size_bytes, size_t alignment_bytes = 0);
  MappedRegion(const MappedRegion&) = delete;
  MappedRegion& operator=(const MappedRegion&) = delete;
  ~MappedRegion();

  char* GetData() const { return data_; }

  // See ReleasePages.
  void Release(size_t offset, size_t byte_count);
  // Faults the range in. Other threads may be using it.
  void Populate(size_t offset, size_t byte_count);
  // Asks for transparent huge pages from `offset` to the end. The rest of the region never uses them.
  void EnableHugePages(size_t offset);

 private:
  size_t size_bytes_;
  size_t mapping_bytes_;
  void* mapping_;
  char* data_;
};

// A fixed array in a MappedRegion. All-zero bytes must be a valid T.
template <typename T>
class MappedArray {
 public:
  static_assert(std::is_trivially_destructible_v<T>);

  explicit MappedArray(size_t element_count) : region_(element_count * sizeof(T)) {}

  T& operator[](size_t index) const { return reinterpret_cast<T*>(region_.GetData())[index]; }
  void Release(size_t first_index, size_t element_count) {
    region_.Release(first_index * sizeof(T), element_count * sizeof(T));
  }

 private:
  MappedRegion region_;
};

}  // namespace tusker::memory
