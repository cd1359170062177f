#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <new>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>

#include "memory/accountant.h"

namespace tusker::memory {

class SwappableBuffer;

// A bump allocator whose blocks are charged to a consumer. Not thread-safe. An allocation may park or throw
// like Reservation::Grow. Constructing one allocates nothing.
//
// The larger blocks of Consumer::kOperators are a SwappableBuffer, so no other fiber may use them, and no
// destructor may read them. Only AllocateResident and the objects that have a destructor are exempt.
class Arena {
 public:
  // Not charged: for tests and tools.
  Arena() = default;
  Arena(Accountant& accountant, Consumer consumer) : reservation_(std::in_place, accountant, consumer) {}
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  // Aligned to 8 bytes.
  char* Allocate(size_t byte_count) {
    byte_count = (byte_count + 7) & ~size_t{7};
    if (byte_count > static_cast<size_t>(limit_ - position_)) AddBlock(byte_count);
    return std::exchange(position_, position_ + byte_count);
  }

  // As Allocate, for memory that is never swapped out.
  char* AllocateResident(size_t byte_count);

  std::string_view Copy(std::string_view bytes) {
    if (bytes.empty()) return "";
    return {static_cast<char*>(std::memcpy(Allocate(bytes.size()), bytes.data(), bytes.size())),
            bytes.size()};
  }

  // The object's destructor, if it has one, runs at Reset.
  template <typename T, typename... Arguments>
  T* New(Arguments&&... arguments) {
    static_assert(alignof(T) <= 8);
    if constexpr (std::is_trivially_destructible_v<T>) {
      return new (Allocate(sizeof(T))) T(std::forward<Arguments>(arguments)...);
    } else {
      char* memory = AllocateResident(sizeof(Cleanup) + sizeof(T));
      T* object = new (memory + sizeof(Cleanup)) T(std::forward<Arguments>(arguments)...);
      cleanups_ = new (memory) Cleanup{[](void* pointer) { static_cast<T*>(pointer)->~T(); }, cleanups_};
      return object;
    }
  }

  // Value-initialized.
  template <typename T>
  std::span<T> NewArray(size_t element_count) {
    static_assert(alignof(T) <= 8 && std::is_trivially_destructible_v<T>);
    // NOLINTNEXTLINE(bugprone-sizeof-expression): T may be a pointer.
    T* elements = reinterpret_cast<T*>(Allocate(element_count * sizeof(T)));
    for (size_t index = 0; index < element_count; ++index) new (elements + index) T();
    return {elements, element_count};
  }

  // Destroys every object. Keeps one small block, so that a reset per row costs a few instructions.
  void Reset() {
    if (cleanups_ != nullptr || block_bytes_ > kFirstBlockBytes) ReleaseBlocks(/*keep_first=*/true);
    if (blocks_ != nullptr) position_ = reinterpret_cast<char*>(blocks_ + 1);
  }

  size_t GetAllocatedBytes() const { return block_bytes_; }

 private:
  static constexpr size_t kFirstBlockBytes = 4096;

  struct Block {
    Block* previous;
    size_t size_bytes;
    SwappableBuffer* swappable_buffer = nullptr;  // From the start to the resident allocations, at the end.
  };
  struct Cleanup {
    void (*destroy)(void*);  // The object follows this struct.
    Cleanup* previous;
  };

  void AddBlock(size_t byte_count);
  void ReleaseBlocks(bool keep_first);

  char* position_ = nullptr;
  char* limit_ = nullptr;
  Block* blocks_ = nullptr;
  Cleanup* cleanups_ = nullptr;
  size_t block_bytes_ = 0;
  std::optional<Reservation> reservation_;
};

}  // namespace tusker::memory
