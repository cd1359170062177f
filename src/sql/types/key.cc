#include "sql/types/key.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/check.h"
#include "common/encoding.h"
#include "io/fiber.h"
#include "sql/types/array.h"
#include "sql/types/character_locale.h"
#include "sql/types/datetime.h"
#include "sql/types/jsonb.h"
#include "sql/types/numeric.h"
#include "sql/types/range.h"
#include "sql/types/record.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

// An integer below kSmallIntegerCount is the single byte kZeroTag + value. Otherwise its tag, above or below
// those, counts the big-endian bytes that follow. Any other key is kValueTag, then a fixed number of bytes or
// bytes that end with a zero. A descending key has every bit inverted.
constexpr int kZeroTag = 0x20;
constexpr int kSmallIntegerCount = 200;
constexpr int kLastSmallTag = kZeroTag + kSmallIntegerCount - 1;
constexpr char kValueTag = '\x01';
constexpr char kEscapeByte = '\x01';

void AppendIntegerKey(int64_t value, std::string& output) {
  if (value >= 0 && value < kSmallIntegerCount) {
    output += static_cast<char>(kZeroTag + value);
    return;
  }
  const auto magnitude = static_cast<uint64_t>(value < 0 ? ~value : value);
  const int size = (static_cast<int>(std::bit_width(magnitude | 1)) + 7) / 8;
  char bytes[9];
  bytes[0] = static_cast<char>(value < 0 ? kZeroTag - size : kLastSmallTag + size);
  StoreBigEndian<uint64_t>(bytes + 1, static_cast<uint64_t>(value) << (64 - 8 * size));
  output.append(bytes, 1 + size);
}

size_t GetIntegerPayloadSize(int tag) {
  return tag < kZeroTag ? kZeroTag - tag : std::max(tag - kLastSmallTag, 0);
}

void AppendTerminated(std::string_view text, std::string& output) {
  output += text;
  output += '\0';
}

// Bytes 0 and 1 become kEscapeByte followed by 1 and 2.
void AppendEscaped(std::string_view bytes, std::string& output) {
  for (const char byte : bytes) {
    if (static_cast<uint8_t>(byte) <= kEscapeByte) {
      output += kEscapeByte;
      output += static_cast<char>(byte + 1);
    } else {
      output += byte;
    }
  }
  output += '\0';
}

void AppendFloatKey(double value, std::string& output) {
  // Negative zero equals zero, and every NaN is the same value above infinity.
  constexpr uint64_t kSignBit = uint64_t{1} << 63;
  const uint64_t bits = std::isnan(value) ? ~kSignBit : std::bit_cast<uint64_t>(value == 0 ? 0.0 : value);
  AppendBigEndian<uint64_t>(output, (bits & kSignBit) != 0 ? ~bits : bits | kSignBit);
}

void AppendJsonbKey(JsonbView value, bool is_root, std::string& output) {
  io::CheckStackDepth();
  // As in PostgreSQL, an empty array at the root sorts below everything else.
  const bool is_empty_root = is_root && value.GetKind() == JsonKind::kArray && value.GetSize() == 0;
  output += static_cast<char>(is_empty_root ? 2 : 3 + static_cast<int>(value.GetKind()));
  if (value.GetKind() == JsonKind::kString) AppendTerminated(value.GetString(), output);
  if (value.GetKind() == JsonKind::kNumber) AppendNumericKey(value.GetNumber(), output);
  if (!value.IsContainer()) return;
  AppendIntegerKey(static_cast<int64_t>(value.GetSize()), output);
  for (size_t index = 0; index < value.GetSize(); ++index) {
    if (value.GetKind() == JsonKind::kObject) AppendTerminated(value.GetKey(index), output);
    AppendJsonbKey(value.GetChild(index), /*is_root=*/false, output);
  }
}

void AppendPayload(Representation representation, Value value, std::string& output);

constexpr char kEndOfMembers = '\x02';

void AppendMember(Representation representation, Value value, std::string& output) {
  output += static_cast<char>(kEndOfMembers + (value.IsNull() ? 2 : 1));
  if (!value.IsNull()) AppendPayload(representation, value, output);
}

// An empty range sorts first. The others sort by their lower and then their upper bound.
void AppendRangeKey(const RangeView& range, std::string& output) {
  enum Tag : char { kEmpty = 2, kBelow, kAt, kAbove };
  if (range.is_empty) return output.push_back(kEmpty);
  for (const RangeBound& bound : {range.lower, range.upper}) {
    if (bound.value.IsNull()) {
      output.push_back(bound.is_lower ? kBelow : kAbove);
      continue;
    }
    output.push_back(kAt);
    AppendPayload(range.representation, bound.value, output);
    output.push_back(bound.is_inclusive ? kAt : bound.is_lower ? kAbove : kBelow);
  }
}

// Ascending, and no payload is a prefix of another.
void AppendPayload(Representation representation, Value value, std::string& output) {
  switch (representation) {
    case Representation::kInteger:
      return AppendIntegerKey(value.GetInteger(), output);
    case Representation::kFloat:
      return AppendFloatKey(value.GetFloat(), output);
    case Representation::kNumeric:
      return AppendNumericKey(value, output);
    case Representation::kText:
      return AppendTerminated(value.GetBytes(), output);
    case Representation::kPaddedText:
      return AppendTerminated(GetComparedBpchar(value.GetBytes()), output);
    case Representation::kCaseInsensitiveText:
      for (std::string_view rest = value.GetBytes(); !rest.empty();)
        AppendCodePoint(ConsumeLowerCodePoint(rest), output);
      return output.push_back('\0');
    case Representation::kBytes:
      return AppendEscaped(value.GetBytes(), output);
    case Representation::kInterval: {
      const Int128 span = GetIntervalSpanUs(GetInterval(value));
      AppendBigEndian<uint64_t>(output, static_cast<uint64_t>(span >> 64) ^ (uint64_t{1} << 63));
      return AppendBigEndian<uint64_t>(output, static_cast<uint64_t>(span));
    }
    case Representation::kJsonb:
      return AppendJsonbKey(JsonbView(value), /*is_root=*/true, output);
    case Representation::kRange:
      return AppendRangeKey(RangeView(value), output);
    case Representation::kMultirange:
      for (ByteReader reader(value.GetBytes()); !reader.GetRemaining().empty();)
        AppendMember(Representation::kRange, Value::FromBytes(reader.ReadLengthPrefixed()), output);
      output += kEndOfMembers;
      return;
    case Representation::kArray: {
      const ArrayView array(value);
      for (size_t index = 0; index < array.GetElementCount(); ++index) {
        AppendMember(array.GetElementRepresentation(), array.GetElement(index), output);
      }
      output += kEndOfMembers;
      AppendIntegerKey(static_cast<int64_t>(array.GetDimensions().size()), output);
      for (const ArrayDimension& dimension : array.GetDimensions())
        AppendIntegerKey(dimension.length, output);
      for (const ArrayDimension& dimension : array.GetDimensions())
        AppendIntegerKey(dimension.lower_bound, output);
      return;
    }
    case Representation::kRecord: {
      io::CheckStackDepth();
      RecordReader reader(value);
      for (RecordField field; reader.ReadField(field);)
        AppendMember(GetRepresentation(field.type), field.value, output);
      output += kEndOfMembers;
      return;
    }
  }
}

void InvertFrom(size_t start, std::string& output) {
  for (size_t index = start; index < output.size(); ++index)
    output[index] = static_cast<char>(~output[index]);
}

bool IsNullKey(std::string_view key) { return key[0] == kNullFirstByte || key[0] == kNullLastByte; }

size_t GetKeySize(Representation representation, KeyOrder order, std::string_view key) {
  TUSKER_CHECK(!key.empty());
  if (IsNullKey(key)) return 1;
  const char mask = order.is_descending ? '\xff' : '\0';
  size_t size = 0;
  if (representation == Representation::kInteger) {
    size = 1 + GetIntegerPayloadSize(static_cast<uint8_t>(key[0] ^ mask));
  } else if (representation == Representation::kFloat) {
    size = 1 + sizeof(double);
  } else if (representation == Representation::kInterval) {
    size = 1 + sizeof(Int128);
  } else {
    size = key.find(mask) + 1;
  }
  TUSKER_CHECK(size > 0 && size <= key.size());
  return size;
}

}  // namespace

void AppendKey(Representation representation, Value value, KeyOrder order, std::string& output) {
  if (value.IsNull()) {
    output += order.nulls_first ? kNullFirstByte : kNullLastByte;
    return;
  }
  const size_t start = output.size();
  switch (representation) {
    case Representation::kInteger:
      AppendIntegerKey(value.GetInteger(), output);
      break;
    case Representation::kNumeric:
    case Representation::kJsonb:
    case Representation::kArray:
    case Representation::kRange:
    case Representation::kMultirange:
    case Representation::kRecord: {
      // Escaping lets SkipKey find the end without parsing the payload.
      std::string payload;
      AppendPayload(representation, value, payload);
      output += kValueTag;
      AppendEscaped(payload, output);
      break;
    }
    default:
      output += kValueTag;
      AppendPayload(representation, value, output);
  }
  if (order.is_descending) InvertFrom(start, output);
}

void AppendTextPrefixKey(std::string_view prefix, KeyOrder order, std::string& output) {
  const size_t start = output.size();
  output += kValueTag;
  output += prefix;
  if (order.is_descending) InvertFrom(start, output);
}

Value DecodeKey(Representation representation, KeyOrder order, std::string_view& key, memory::Arena& arena) {
  const std::string_view column = key.substr(0, GetKeySize(representation, order, key));
  key.remove_prefix(column.size());
  if (IsNullKey(column)) return Value::Null();
  const uint8_t mask = order.is_descending ? 0xff : 0;
  const auto get_byte = [&](size_t index) { return static_cast<uint8_t>(column[index] ^ mask); };
  if (representation == Representation::kInteger) {
    if (column.size() == 1) return Value::FromInteger(get_byte(0) - kZeroTag);
    uint64_t bits = get_byte(0) < kZeroTag ? ~uint64_t{0} : 0;
    for (size_t index = 1; index < column.size(); ++index) bits = (bits << 8) | get_byte(index);
    return Value::FromInteger(static_cast<int64_t>(bits));
  }
  TUSKER_CHECK(IsKeyDecodable(representation));
  const bool is_escaped = representation == Representation::kBytes;
  if (!is_escaped && !order.is_descending) return Value::FromBytes(column.substr(1, column.size() - 2));
  char* bytes = arena.Allocate(column.size());
  size_t size = 0;
  for (size_t index = 1; index + 1 < column.size(); ++index) {
    const uint8_t byte = get_byte(index);
    bytes[size++] = static_cast<char>(is_escaped && byte == kEscapeByte ? get_byte(++index) - 1 : byte);
  }
  return Value::FromBytes({bytes, size});
}

void SkipKey(Representation representation, KeyOrder order, std::string_view& key) {
  key.remove_prefix(GetKeySize(representation, order, key));
}

}  // namespace tusker::sql
