// Charges the heap buffers in which large values are formatted and assembled before they move to an arena.
#pragma once

#include <cstddef>

#include "memory/accountant.h"

namespace tusker::sql {

// Holds the largest charge that its fiber has made, until it is destroyed. Without one, nothing is charged.
class ScratchMemoryScope {
 public:
  explicit ScratchMemoryScope(memory::Accountant& accountant);
  ScratchMemoryScope(const ScratchMemoryScope&) = delete;
  ScratchMemoryScope& operator=(const ScratchMemoryScope&) = delete;
  ~ScratchMemoryScope();

  static void Reserve(size_t buffer_bytes);
  // The calling fiber's, or null.
  static ScratchMemoryScope* GetCurrent();

  int64_t GetReservedBytes() const { return reservation_.GetBytes(); }
  // Call it when the buffers are gone that were made since GetReservedBytes returned `bytes`.
  void ShrinkTo(int64_t bytes) {
    if (reservation_.GetBytes() > bytes) [[unlikely]]
      reservation_.Shrink(reservation_.GetBytes() - bytes);
  }

 private:
  memory::Reservation reservation_;
  void* const outer_;
};

// Call it before a buffer grows to `buffer_bytes` in one step, or after each of its small steps. Throws 54000
// above kMaxValueBytes. May park and throw like Reservation::Grow.
inline void ReserveScratchMemory(size_t buffer_bytes) {
  constexpr size_t kMaxUnchargedBytes = size_t{128} << 10;
  if (buffer_bytes > kMaxUnchargedBytes) [[unlikely]]
    ScratchMemoryScope::Reserve(buffer_bytes);
}

}  // namespace tusker::sql
