// The stored form of a column that is not NULL. It is a disk format. The row records its length.
#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

#include "common/compact_integer.h"
#include "common/encoding.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

// Holds the stored form of an inline value.
struct StoredBuffer {
  char bytes[16];
};

// The result points into `buffer` or to the bytes of `value`.
inline std::string_view EncodeStored(Representation representation, Value value, StoredBuffer& buffer) {
  if (representation == Representation::kInteger) {
    return {buffer.bytes, StoreCompactInteger(buffer.bytes, value.GetInteger())};
  }
  if (representation == Representation::kFloat) {
    Store<double>(buffer.bytes, value.GetFloat());
    return {buffer.bytes, sizeof(double)};
  }
  if (representation == Representation::kNumeric && value.GetExternalSize() == 0) {
    // An inline numeric starts with its scale, which is below 128. An external one starts with a higher byte.
    buffer.bytes[0] = static_cast<char>(value.GetScale());
    return {buffer.bytes, 1 + StoreCompactInteger(buffer.bytes + 1, value.GetInteger())};
  }
  return value.GetBytes();
}

// Copies nothing: the result may point into `bytes`, which must come from EncodeStored.
inline Value DecodeStored(Representation representation, std::string_view bytes) {
  if (representation == Representation::kInteger) {
    return Value::FromInteger(LoadCompactInteger(bytes));
  }
  if (representation == Representation::kFloat) return Value::FromFloat(Load<double>(bytes.data()));
  if (representation == Representation::kNumeric && static_cast<uint8_t>(bytes[0]) < 128) {
    return Value::FromDecimal(LoadCompactInteger(bytes.substr(1)), bytes[0]);
  }
  return Value::FromBytes(bytes);
}

}  // namespace tusker::sql
