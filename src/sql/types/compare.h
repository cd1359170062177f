// Order and hash of values, in the C collation. Only AreValuesIdentical accepts NULL.
#pragma once

#include <cstdint>

#include "common/checksum.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

int CompareNonIntegerValues(Representation representation, Value left, Value right);
uint64_t HashNonIntegerValue(Representation representation, Value value);

// Negative, zero or positive.
inline int CompareValues(Representation representation, Value left, Value right) {
  if (representation != Representation::kInteger) return CompareNonIntegerValues(representation, left, right);
  return (left.GetInteger() > right.GetInteger()) - (left.GetInteger() < right.GetInteger());
}

// Stricter than equality: no function can tell the values apart, as one can 0 from -0, or 1.0 from 1.00.
bool AreValuesIdentical(Oid type, Value left, Value right);

// Equal for values that compare equal.
inline uint64_t HashValue(Representation representation, Value value) {
  if (representation != Representation::kInteger) return HashNonIntegerValue(representation, value);
  return HashInteger(static_cast<uint64_t>(value.GetInteger()));
}

}  // namespace tusker::sql
