// The checksum of every stored byte, and the hash of byte strings. Both are XXH3, and are stable on disk.
#pragma once

#include <cstdint>
#include <string_view>

namespace tusker {

uint64_t HashBytes(std::string_view bytes, uint64_t seed = 0);

inline uint32_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0) {
  return static_cast<uint32_t>(HashBytes(bytes, seed));
}

// A bijective mix whose every output bit depends on every input bit.
constexpr uint64_t HashInteger(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace tusker
