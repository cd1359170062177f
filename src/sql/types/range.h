// The built-in range types. A value's bytes are a disk format: a byte of flags, then the length-prefixed
// stored form of each finite bound.
#pragma once

#include <string>
#include <string_view>

#include "sql/types/type.h"
#include "sql/types/type_context.h"
#include "sql/types/value.h"

namespace tusker::sql {

struct RangeType {
  Oid oid;
  Oid subtype;
  Oid multirange;
};
inline constexpr RangeType kRangeTypes[] = {
    {oid::kInt4Range, oid::kInt4, oid::kInt4Multirange},
    {oid::kNumericRange, oid::kNumeric, oid::kNumericMultirange},
    {oid::kTimestampRange, oid::kTimestamp, oid::kTimestampMultirange},
    {oid::kTimestamptzRange, oid::kTimestamptz, oid::kTimestamptzMultirange},
    {oid::kDateRange, oid::kDate, oid::kDateMultirange},
    {oid::kInt8Range, oid::kInt8, oid::kInt8Multirange}};

// By the OID of the range or of its multirange. Null for any other type.
constexpr const RangeType* FindRangeType(Oid type) {
  for (const RangeType& range : kRangeTypes) {
    if (range.oid == type || range.multirange == type) return &range;
  }
  return nullptr;
}
inline bool IsMultirangeType(Oid type) {
  const RangeType* range = FindRangeType(type);
  return range != nullptr && range->multirange == type;
}

// kInvalid unless `type` is a range type.
constexpr Oid GetRangeSubtype(Oid type) {
  for (const RangeType& range : kRangeTypes) {
    if (range.oid == type) return range.subtype;
  }
  return oid::kInvalid;
}
constexpr bool IsRangeType(Oid type) { return GetRangeSubtype(type) != oid::kInvalid; }

struct RangeBound {
  Value value;  // NULL: unbounded.
  bool is_inclusive = false;
  bool is_lower = false;

  // The bound of the values on the other side.
  RangeBound GetComplement() const { return {value, !is_inclusive, !is_lower}; }
};

// The parts of a range that is not NULL. They point into its bytes.
struct RangeView {
  explicit RangeView(Value range);

  // Negative, zero or positive. Either may be a lower or an upper bound.
  int CompareBounds(const RangeBound& left, const RangeBound& right) const;

  Representation representation;  // Of the bounds.
  bool is_empty;
  RangeBound lower{.is_lower = true};
  RangeBound upper;
};

// Returns the canonical form. Throws 22000 if `lower` is above `upper`.
Value MakeRange(Oid type, RangeBound lower, RangeBound upper, memory::Arena& arena);
Value MakeEmptyRange();

bool IsRangeBefore(const RangeView& left, const RangeView& right);
bool DoRangesOverlap(const RangeView& left, const RangeView& right);
bool AreRangesAdjacent(const RangeView& left, const RangeView& right);

// For format.cc.
Value ParseRangeText(Oid type, std::string_view text, TypeContext& context, memory::Arena& arena);
Value ParseRangeBinary(Oid type, std::string_view bytes, TypeContext& context, memory::Arena& arena);
void FormatRangeText(Oid type, Value value, TypeContext& context, std::string& output);
void FormatRangeBinary(Oid type, Value value, TypeContext& context, std::string& output);

// Removes `size` bytes from the front of the binary input of `type`, or throws 08P01.
std::string_view TakeBinaryBytes(Oid type, std::string_view& bytes, size_t size);

}  // namespace tusker::sql
