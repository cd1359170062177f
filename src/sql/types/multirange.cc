#include "sql/types/multirange.h"

#include <algorithm>

#include "common/encoding.h"
#include "common/error.h"
#include "sql/types/format.h"
#include "sql/types/interruption.h"
#include "sql/types/scalar_format.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"
#include "sql/types/value_list.h"

namespace tusker::sql {
namespace {

// The size of the range literal at the start of `text`, or 0 if there is none.
size_t MeasureRangeLiteral(std::string_view text) {
  constexpr std::string_view kEmpty = "empty";
  if (EqualsIgnoringCase(text.substr(0, kEmpty.size()), kEmpty)) return kEmpty.size();
  bool is_quoted = false;
  for (size_t offset = 0; offset < text.size(); offset += text[offset] == '\\' ? 2 : 1) {
    if (text[offset] == '"') is_quoted = !is_quoted;
    if (!is_quoted && (text[offset] == ')' || text[offset] == ']')) return offset + 1;
  }
  return 0;
}

}  // namespace

Value MakeMultirange(Oid type, std::span<Value> ranges, memory::Arena& arena) {
  InterruptionCounter interruptions;
  ranges = {ranges.begin(), std::remove_if(ranges.begin(), ranges.end(),
                                           [](Value range) { return RangeView(range).is_empty; })};
  std::ranges::sort(ranges, [&](Value left, Value right) {
    interruptions.AddSteps();
    const RangeView view(left);
    return view.CompareBounds(view.lower, RangeView(right).lower) < 0;
  });
  std::string bytes;
  for (size_t index = 0; index < ranges.size();) {
    RangeView merged(ranges[index]);
    for (++index; index < ranges.size(); ++index) {
      const RangeView next(ranges[index]);
      if (!DoRangesOverlap(merged, next) && !AreRangesAdjacent(merged, next)) break;
      if (merged.CompareBounds(merged.upper, next.upper) <= 0) merged.upper = next.upper;
    }
    AppendLengthPrefixed(bytes,
                         MakeRange(FindRangeType(type)->oid, merged.lower, merged.upper, arena).GetBytes());
    ReserveScratchMemory(bytes.size());
  }
  return CopyBytes(arena, bytes);
}

std::span<Value> ListRanges(Value multirange, memory::Arena& arena) {
  ValueList ranges;
  for (ByteReader reader(multirange.GetBytes()); !reader.GetRemaining().empty();)
    ranges.Append(Value::FromBytes(reader.ReadLengthPrefixed()), arena);
  return ranges.GetValues();
}

Value ParseMultirangeText(Oid type, std::string_view text, TypeContext& context, memory::Arena& arena) {
  const auto require_syntax = [&](bool is_valid) {
    if (!is_valid)
      ThrowError(sqlstate::kInvalidTextRepresentation, "malformed multirange literal: \"{}\"", text);
  };
  std::string_view rest = TrimSpace(text);
  require_syntax(rest.starts_with('{') && rest.ends_with('}'));
  rest = TrimSpace(rest.substr(1, rest.size() - 2));
  ValueList ranges;
  for (InterruptionCounter interruptions; !rest.empty(); interruptions.AddSteps()) {
    if (!ranges.GetValues().empty()) {
      require_syntax(rest[0] == ',');
      rest = TrimSpace(rest.substr(1));
    }
    const size_t size = MeasureRangeLiteral(rest);
    require_syntax(size > 0);
    ranges.Append(ParseRangeText(FindRangeType(type)->oid, rest.substr(0, size), context, arena), arena);
    rest = TrimSpace(rest.substr(size));
  }
  return MakeMultirange(type, ranges.GetValues(), arena);
}

Value ParseMultirangeBinary(Oid type, std::string_view bytes, TypeContext& context, memory::Arena& arena) {
  const auto read_length = [&] {
    return LoadBigEndian<uint32_t>(TakeBinaryBytes(type, bytes, sizeof(uint32_t)).data());
  };
  ValueList ranges;
  for (uint32_t count = read_length(); count > 0; --count)
    ranges.Append(ParseRangeBinary(FindRangeType(type)->oid, TakeBinaryBytes(type, bytes, read_length()),
                                   context, arena),
                  arena);
  if (!bytes.empty()) ThrowInvalidBinary(FormatTypeName(type));
  return MakeMultirange(type, ranges.GetValues(), arena);
}

void FormatMultirangeText(Oid type, Value value, TypeContext& context, std::string& output) {
  output += '{';
  for (ByteReader reader(value.GetBytes()); !reader.GetRemaining().empty();) {
    FormatText(FindRangeType(type)->oid, Value::FromBytes(reader.ReadLengthPrefixed()), context, output);
    if (!reader.GetRemaining().empty()) output += ',';
  }
  output += '}';
}

void FormatMultirangeBinary(Oid type, Value value, TypeContext& context, std::string& output) {
  const size_t start = output.size();
  uint32_t count = 0;
  AppendBigEndian<uint32_t>(output, count);
  for (ByteReader reader(value.GetBytes()); !reader.GetRemaining().empty(); ++count)
    AppendBinaryWithLength(FindRangeType(type)->oid, Value::FromBytes(reader.ReadLengthPrefixed()), context,
                           output);
  StoreBigEndian<uint32_t>(output.data() + start, count);
}

}  // namespace tusker::sql
