// Keys whose byte order is the order of their values. It is a disk format.
//
// Equal values have equal keys. No column's key is a prefix of another's, so columns concatenate. NULL is the
// single byte kNullFirstByte or kNullLastByte, and every other key starts with a byte between those two.
#pragma once

#include <string>
#include <string_view>

#include "memory/arena.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

inline constexpr char kNullFirstByte = '\x00';
inline constexpr char kNullLastByte = '\xff';

struct KeyOrder {
  bool is_descending = false;
  bool nulls_first = false;

  bool operator==(const KeyOrder&) const = default;
};

// `value` may be NULL.
void AppendKey(Representation representation, Value value, KeyOrder order, std::string& output);

// Appends the bytes with which the key of every kText value that starts with `prefix` starts.
void AppendTextPrefixKey(std::string_view prefix, KeyOrder order, std::string& output);

// Whether a key determines its value. Otherwise equal values may differ, as 1.0 and 1.00 do.
constexpr bool IsKeyDecodable(Representation representation) {
  return representation == Representation::kInteger || representation == Representation::kText ||
         representation == Representation::kBytes;
}

// Removes one column from the front of `key` and returns its value, which may be NULL and points into `key`
// or `arena`. Requires IsKeyDecodable(representation).
Value DecodeKey(Representation representation, KeyOrder order, std::string_view& key, memory::Arena& arena);

// Removes one column of any representation from the front of `key`.
void SkipKey(Representation representation, KeyOrder order, std::string_view& key);

}  // namespace tusker::sql
