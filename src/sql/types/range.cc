#include "sql/types/range.h"

#include "common/encoding.h"
#include "common/error.h"
#include "sql/types/compare.h"
#include "sql/types/datetime.h"
#include "sql/types/format.h"
#include "sql/types/scalar_format.h"
#include "sql/types/stored.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

// The flags of the binary protocol, and one that only the stored form has.
constexpr char kEmpty = 1;
constexpr char kLowerInclusive = 2;
constexpr char kUpperInclusive = 4;
constexpr char kLowerUnbounded = 8;
constexpr char kUpperUnbounded = 16;
constexpr char kNumericBounds = 64;

// Converts a bound of a discrete type to an inclusive lower or an exclusive upper one.
void CanonicalizeBound(Oid subtype, RangeBound& bound) {
  if (bound.value.IsNull()) {
    bound.is_inclusive = false;
    return;
  }
  if (bound.is_inclusive == bound.is_lower) return;
  const int64_t value = bound.value.GetInteger();
  if (subtype == oid::kDate && IsFiniteDate(value)) {
    CheckDate(value + 1);
  } else if (!IsIntegerType(subtype)) {
    return;
  } else if (value == (subtype == oid::kInt4 ? INT32_MAX : INT64_MAX)) {
    ThrowError(sqlstate::kNumericValueOutOfRange, "{} out of range", FormatTypeName(subtype));
  }
  bound = {Value::FromInteger(value + 1), bound.is_lower, bound.is_lower};
}

[[noreturn]] void ThrowMalformedRange(std::string_view literal) {
  ThrowError(sqlstate::kInvalidTextRepresentation, "malformed range literal: \"{}\"", literal);
}

// Removes a bound from the front of `rest`, which then starts with a delimiter. Returns nothing if it is
// omitted.
std::optional<std::string> ReadBoundText(std::string_view literal, std::string_view& rest) {
  std::optional<std::string> text;
  for (bool is_quoted = false; !rest.empty(); rest.remove_prefix(1)) {
    if (!is_quoted && (rest[0] == ',' || rest[0] == ')' || rest[0] == ']')) return text;
    if (!text) text.emplace();
    if (rest.size() > 1 && (rest[0] == '\\' || (is_quoted && rest.starts_with("\"\"")))) {
      rest.remove_prefix(1);
      *text += rest[0];
    } else if (rest[0] == '"') {
      is_quoted = !is_quoted;
    } else {
      *text += rest[0];
    }
  }
  ThrowMalformedRange(literal);
}

}  // namespace

RangeView::RangeView(Value range) {
  ByteReader reader(range.GetBytes());
  const auto flags = reader.Read<uint8_t>();
  representation = (flags & kNumericBounds) != 0 ? Representation::kNumeric : Representation::kInteger;
  is_empty = (flags & kEmpty) != 0;
  if (is_empty) return;
  lower.is_inclusive = (flags & kLowerInclusive) != 0;
  upper.is_inclusive = (flags & kUpperInclusive) != 0;
  if ((flags & kLowerUnbounded) == 0) lower.value = DecodeStored(representation, reader.ReadLengthPrefixed());
  if ((flags & kUpperUnbounded) == 0) upper.value = DecodeStored(representation, reader.ReadLengthPrefixed());
}

int RangeView::CompareBounds(const RangeBound& left, const RangeBound& right) const {
  const auto get_infinity = [](const RangeBound& bound) {
    return !bound.value.IsNull() ? 0 : bound.is_lower ? -1 : 1;
  };
  if (left.value.IsNull() || right.value.IsNull()) return get_infinity(left) - get_infinity(right);
  const auto get_offset = [](const RangeBound& bound) {
    return bound.is_inclusive ? 0 : bound.is_lower ? 1 : -1;
  };
  const int order = CompareValues(representation, left.value, right.value);
  return order != 0 ? order : get_offset(left) - get_offset(right);
}

Value MakeEmptyRange() { return Value::FromBytes({&kEmpty, 1}); }

Value MakeRange(Oid type, RangeBound lower, RangeBound upper, memory::Arena& arena) {
  const Oid subtype = GetRangeSubtype(type);
  const Representation representation = GetRepresentation(subtype);
  const auto is_empty = [&] {
    if (lower.value.IsNull() || upper.value.IsNull()) return false;
    const int order = CompareValues(representation, lower.value, upper.value);
    if (order > 0)
      ThrowError(sqlstate::kDataException,
                 "range lower bound must be less than or equal to range upper bound");
    return order == 0 && !(lower.is_inclusive && upper.is_inclusive);
  };
  if (is_empty()) return MakeEmptyRange();
  lower.is_lower = true;
  upper.is_lower = false;
  CanonicalizeBound(subtype, lower);
  CanonicalizeBound(subtype, upper);
  if (is_empty()) return MakeEmptyRange();
  std::string bytes(1, static_cast<char>((lower.is_inclusive ? kLowerInclusive : 0) |
                                         (upper.is_inclusive ? kUpperInclusive : 0) |
                                         (lower.value.IsNull() ? kLowerUnbounded : 0) |
                                         (upper.value.IsNull() ? kUpperUnbounded : 0) |
                                         (subtype == oid::kNumeric ? kNumericBounds : 0)));
  for (const Value value : {lower.value, upper.value}) {
    StoredBuffer buffer;
    if (!value.IsNull()) AppendLengthPrefixed(bytes, EncodeStored(representation, value, buffer));
  }
  return CopyBytes(arena, bytes);
}

bool IsRangeBefore(const RangeView& left, const RangeView& right) {
  return !left.is_empty && !right.is_empty && left.CompareBounds(left.upper, right.lower) < 0;
}

bool DoRangesOverlap(const RangeView& left, const RangeView& right) {
  return !left.is_empty && !right.is_empty && left.CompareBounds(left.upper, right.lower) >= 0 &&
         left.CompareBounds(left.lower, right.upper) <= 0;
}

bool AreRangesAdjacent(const RangeView& left, const RangeView& right) {
  const auto are_adjacent = [&](const RangeBound& upper, const RangeBound& lower) {
    return !upper.value.IsNull() && !lower.value.IsNull() &&
           left.CompareBounds(upper.GetComplement(), lower) == 0;
  };
  return are_adjacent(left.upper, right.lower) || are_adjacent(right.upper, left.lower);
}

Value ParseRangeText(Oid type, std::string_view text, TypeContext& context, memory::Arena& arena) {
  std::string_view rest = TrimSpace(text);
  if (EqualsIgnoringCase(rest, "empty")) return MakeEmptyRange();
  const bool is_lower_inclusive = rest.starts_with('[');
  if (!is_lower_inclusive && !rest.starts_with('(')) ThrowMalformedRange(text);
  rest.remove_prefix(1);
  const std::optional<std::string> lower_text = ReadBoundText(text, rest);
  if (rest[0] != ',') ThrowMalformedRange(text);
  rest.remove_prefix(1);
  const std::optional<std::string> upper_text = ReadBoundText(text, rest);
  if (rest != "]" && rest != ")") ThrowMalformedRange(text);
  const auto parse_bound = [&](const std::optional<std::string>& bound) {
    return bound ? ParseText(GetRangeSubtype(type), *bound, context, arena) : Value();
  };
  const RangeBound lower{parse_bound(lower_text), is_lower_inclusive};
  return MakeRange(type, lower, {parse_bound(upper_text), rest == "]"}, arena);
}

Value ParseRangeBinary(Oid type, std::string_view bytes, TypeContext& context, memory::Arena& arena) {
  const char flags = TakeBinaryBytes(type, bytes, 1)[0];
  const auto read_bound = [&](char unbounded_flag) {
    if ((flags & (kEmpty | unbounded_flag)) != 0) return Value();
    const auto size = LoadBigEndian<uint32_t>(TakeBinaryBytes(type, bytes, sizeof(uint32_t)).data());
    return ParseBinary(GetRangeSubtype(type), TakeBinaryBytes(type, bytes, size), context, arena);
  };
  const RangeBound lower{read_bound(kLowerUnbounded), (flags & kLowerInclusive) != 0};
  const RangeBound upper{read_bound(kUpperUnbounded), (flags & kUpperInclusive) != 0};
  if (!bytes.empty()) ThrowInvalidBinary(FormatTypeName(type));
  return (flags & kEmpty) != 0 ? MakeEmptyRange() : MakeRange(type, lower, upper, arena);
}

void FormatRangeText(Oid type, Value value, TypeContext& context, std::string& output) {
  const RangeView range(value);
  if (range.is_empty) {
    output += "empty";
    return;
  }
  // A space is the only character of these subtypes that needs quotes.
  const auto append_bound = [&](Value bound) {
    const size_t start = output.size();
    if (!bound.IsNull()) FormatText(GetRangeSubtype(type), bound, context, output);
    if (output.find(' ', start) != std::string::npos) output.insert(start, 1, '"') += '"';
  };
  output += range.lower.is_inclusive ? '[' : '(';
  append_bound(range.lower.value);
  output += ',';
  append_bound(range.upper.value);
  output += range.upper.is_inclusive ? ']' : ')';
}

void FormatRangeBinary(Oid type, Value value, TypeContext& context, std::string& output) {
  const RangeView range(value);
  output += static_cast<char>(value.GetBytes()[0] & ~kNumericBounds);
  for (const Value bound : {range.lower.value, range.upper.value}) {
    if (!bound.IsNull()) AppendBinaryWithLength(GetRangeSubtype(type), bound, context, output);
  }
}

std::string_view TakeBinaryBytes(Oid type, std::string_view& bytes, size_t size) {
  if (size > bytes.size())
    ThrowError(sqlstate::kProtocolViolation, "insufficient data left in message for type {}",
               FormatTypeName(type));
  return std::exchange(bytes, bytes.substr(size)).substr(0, size);
}

}  // namespace tusker::sql
