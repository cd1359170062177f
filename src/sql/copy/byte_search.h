#pragma once

#include <immintrin.h>

#include <bit>

namespace tusker::sql {

// Returns the first position that holds one of `targets`, or `end`.
template <typename... Characters>
const char* FindAny(const char* position, const char* end, Characters... targets) {
  for (; end - position >= 16; position += 16) {
    const __m128i block = _mm_loadu_si128(reinterpret_cast<const __m128i*>(position));
    const unsigned matches = (_mm_movemask_epi8(_mm_cmpeq_epi8(block, _mm_set1_epi8(targets))) | ...);
    if (matches != 0) return position + std::countr_zero(matches);
  }
  while (position < end && ((*position != targets) && ...)) ++position;
  return position;
}

}  // namespace tusker::sql
