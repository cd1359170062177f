// Key ranges reduced to integers. They are hints: nothing validates them, and no result depends on them.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string_view>

#include "common/encoding.h"

namespace tusker::btree {

// The first 16 bytes of a key, big-endian and padded with zeros.
using KeyPrefix = unsigned __int128;

inline KeyPrefix MakeKeyPrefix(std::string_view key) {
  const size_t size = std::min(key.size(), sizeof(KeyPrefix));
  if (size < sizeof(uint64_t)) {
    uint64_t word = 0;
    for (size_t index = 0; index < size; ++index)
      word |= uint64_t{static_cast<uint8_t>(key[index])} << (56 - 8 * index);
    return KeyPrefix{word} << 64;
  }
  // The second word overlaps the first.
  return KeyPrefix{LoadBigEndian<uint64_t>(key.data())} << 64 |
         KeyPrefix{LoadBigEndian<uint64_t>(key.data() + size - 8)} << 8 * (sizeof(KeyPrefix) - size);
}

struct PrefixRange {
  static constexpr uint32_t kNoFraction = 1 << 12;
  static constexpr KeyPrefix kUnbounded = ~KeyPrefix{0};

  bool MayContain(KeyPrefix prefix) const { return lower <= prefix && prefix <= upper; }

  // Where `prefix` is if the keys are evenly spread, in units of 1 / kNoFraction. kNoFraction if that is
  // unknown.
  uint32_t Interpolate(KeyPrefix prefix) const {
    if (lower == 0 || upper == kUnbounded || prefix < lower || prefix >= upper) return kNoFraction;
    const KeyPrefix width = upper - lower;
    const auto high_word = static_cast<uint64_t>(width >> 64);
    const auto width_bits = static_cast<int>(high_word != 0 ? 64 + std::bit_width(high_word)
                                                            : std::bit_width(static_cast<uint64_t>(width)));
    const int shift = std::max(width_bits - 19, 0);
    return static_cast<uint32_t>((prefix - lower) >> shift) * kNoFraction /
           (static_cast<uint32_t>(width >> shift) + 1);
  }

  KeyPrefix lower = 0;
  KeyPrefix upper = kUnbounded;
};

}  // namespace tusker::btree
