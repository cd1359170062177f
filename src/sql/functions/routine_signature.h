// What a bound call of a user-defined function or procedure knows about it.
#pragma once

#include <algorithm>
#include <span>
#include <string_view>

#include "memory/arena.h"
#include "sql/functions/binding_rules.h"
#include "sql/types/type.h"

namespace tusker::sql {

struct RowField {
  std::string_view name;
  Type type;
  bool has_ascii_collation = false;
  Oid table_oid = 0;  // Set in every field of a table's row type.
  // The fields of a field that is itself a record, if they are known.
  const RowField* nested_fields = nullptr;
  size_t nested_count = 0;
  bool has_default_collation = false;  // Of a name, which otherwise has "C".

  std::span<const RowField> GetNestedFields() const { return {nested_fields, nested_count}; }
  bool operator==(const RowField& other) const {
    return name == other.name && type == other.type && has_ascii_collation == other.has_ascii_collation &&
           has_default_collation == other.has_default_collation && table_oid == other.table_oid &&
           std::ranges::equal(GetNestedFields(), other.GetNestedFields());
  }
};

// The fields of a record, or the columns of a result.
using RowShape = std::span<const RowField>;

// A loop can nest a record in itself without limit. Fields below `max_depth` levels become unknown.
inline RowShape CopyRowShape(RowShape shape, memory::Arena& arena, int max_depth = 8) {
  const std::span<RowField> copy = arena.NewArray<RowField>(shape.size());
  for (size_t index = 0; index < shape.size(); ++index) {
    copy[index] = shape[index];
    copy[index].name = arena.Copy(shape[index].name);
    if (max_depth == 1) copy[index].nested_count = 0;
    if (copy[index].nested_count > 0)
      copy[index].nested_fields = CopyRowShape(shape[index].GetNestedFields(), arena, max_depth - 1).data();
  }
  return copy;
}

constexpr bool IsPolymorphicType(Oid type) {
  return type == oid::kAnyElement || type == oid::kAnyArray || type == oid::kAnyNonArray ||
         type == oid::kAnyEnum || type == oid::kAnyRange || type == oid::kAnyMultirange ||
         type == oid::kAnyCompatible || type == oid::kAnyCompatibleArray;
}

// Lives in the arena of the bound statement, and does not point into the catalog.
struct RoutineSignature {
  Oid oid = 0;
  std::span<const Oid> argument_types;  // As declared, in the order in which the call lists its arguments.
  RowShape result_fields;               // Empty unless the result is a record whose fields are known.
  // Of a procedure: for each of result_fields, the index of its argument in the CALL, or -1 if it is omitted.
  std::span<const int> output_argument_indexes;
  bool has_ascii_collation = false;    // Of the arguments together. Parameters and variables inherit it.
  bool has_default_collation = false;  // Likewise. Without a collatable argument, a name keeps its "C".
  BindingRules rules = BindingRules::kCurrent;
};

}  // namespace tusker::sql
