// What a bound call of a user-defined function or procedure knows about it.
#pragma once

#include <span>
#include <string_view>

#include "memory/arena.h"
#include "sql/types/type.h"

namespace tusker::sql {

struct RowField {
  std::string_view name;
  Type type;

  bool operator==(const RowField&) const = default;
};

// The fields of a record, or the columns of a result.
using RowShape = std::span<const RowField>;

inline RowShape CopyRowShape(RowShape shape, memory::Arena& arena) {
  const std::span<RowField> copy = arena.NewArray<RowField>(shape.size());
  for (size_t index = 0; index < shape.size(); ++index)
    copy[index] = {arena.Copy(shape[index].name), shape[index].type};
  return copy;
}

constexpr bool IsPolymorphicType(Oid type) {
  return type == oid::kAnyElement || type == oid::kAnyArray || type == oid::kAnyNonArray ||
         type == oid::kAnyEnum || type == oid::kAnyCompatible || type == oid::kAnyCompatibleArray;
}

// Lives in the arena of the bound statement, and does not point into the catalog.
struct RoutineSignature {
  Oid oid = 0;
  std::span<const Oid> argument_types;  // As declared, in the order in which the call lists its arguments.
  RowShape result_fields;               // Empty unless the result is a record whose fields are known.
  // For each output parameter, its own fields if it has a table's row type.
  std::span<const RowShape> output_parameter_fields;
  // Of a procedure: for each of result_fields, the index of its argument in the CALL, or -1 if it is omitted.
  std::span<const int> output_argument_indexes;
};

}  // namespace tusker::sql
