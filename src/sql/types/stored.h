// The stored form of a column that is not NULL. It is a disk format. The row records its length.
#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

#include "common/encoding.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

// Holds the stored form of an inline value.
struct StoredBuffer {
  char bytes[16];
};

namespace stored_internal {

// Little-endian two's complement in 1, 2, 4 or 8 bytes. Few sizes keep most updates of a counter in place.
inline size_t StoreInteger(char* destination, int64_t value) {
  Store<int64_t>(destination, value);
  if (value == static_cast<int8_t>(value)) return 1;
  if (value == static_cast<int16_t>(value)) return 2;
  return value == static_cast<int32_t>(value) ? 4 : 8;
}
inline int64_t LoadInteger(std::string_view bytes) {
  if (bytes.size() == 4) return Load<int32_t>(bytes.data());
  if (bytes.size() == 8) return Load<int64_t>(bytes.data());
  return bytes.size() == 2 ? Load<int16_t>(bytes.data()) : int64_t{Load<int8_t>(bytes.data())};
}

}  // namespace stored_internal

// The result points into `buffer` or to the bytes of `value`.
inline std::string_view EncodeStored(Representation representation, Value value, StoredBuffer& buffer) {
  if (representation == Representation::kInteger) {
    return {buffer.bytes, stored_internal::StoreInteger(buffer.bytes, value.GetInteger())};
  }
  if (representation == Representation::kFloat) {
    Store<double>(buffer.bytes, value.GetFloat());
    return {buffer.bytes, sizeof(double)};
  }
  if (representation == Representation::kNumeric && value.GetExternalSize() == 0) {
    // An inline numeric starts with its scale, which is below 128. An external one starts with a higher byte.
    buffer.bytes[0] = static_cast<char>(value.GetScale());
    return {buffer.bytes, 1 + stored_internal::StoreInteger(buffer.bytes + 1, value.GetInteger())};
  }
  return value.GetBytes();
}

// Copies nothing: the result may point into `bytes`, which must come from EncodeStored.
inline Value DecodeStored(Representation representation, std::string_view bytes) {
  if (representation == Representation::kInteger) {
    return Value::FromInteger(stored_internal::LoadInteger(bytes));
  }
  if (representation == Representation::kFloat) return Value::FromFloat(Load<double>(bytes.data()));
  if (representation == Representation::kNumeric && static_cast<uint8_t>(bytes[0]) < 128) {
    return Value::FromDecimal(stored_internal::LoadInteger(bytes.substr(1)), bytes[0]);
  }
  return Value::FromBytes(bytes);
}

}  // namespace tusker::sql
