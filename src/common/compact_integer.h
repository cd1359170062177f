// Little-endian two's complement in 1, 2, 4 or 8 bytes. It is a disk format. Few sizes keep most updates of a
// counter in place.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/encoding.h"

namespace tusker {

// `destination` has room for 8 bytes. Returns how many of them are used.
inline size_t StoreCompactInteger(char* destination, int64_t value) {
  Store<int64_t>(destination, value);
  if (value == static_cast<int8_t>(value)) return 1;
  if (value == static_cast<int16_t>(value)) return 2;
  return value == static_cast<int32_t>(value) ? 4 : 8;
}

inline int64_t LoadCompactInteger(std::string_view bytes) {
  if (bytes.size() == 4) return Load<int32_t>(bytes.data());
  if (bytes.size() == 8) return Load<int64_t>(bytes.data());
  return bytes.size() == 2 ? Load<int16_t>(bytes.data()) : int64_t{Load<int8_t>(bytes.data())};
}

}  // namespace tusker
