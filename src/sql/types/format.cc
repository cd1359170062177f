#include "sql/types/format.h"

#include <algorithm>

#include "common/encoding.h"
#include "common/error.h"
#include "sql/types/array.h"
#include "sql/types/bit_string.h"
#include "sql/types/datetime.h"
#include "sql/types/hstore.h"
#include "sql/types/json_scanner.h"
#include "sql/types/jsonb.h"
#include "sql/types/ltree.h"
#include "sql/types/multirange.h"
#include "sql/types/numeric.h"
#include "sql/types/range.h"
#include "sql/types/record.h"
#include "sql/types/scalar_format.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"
#include "sql/types/tid.h"
#include "sql/types/xml.h"

namespace tusker::sql {
namespace {

// Precedes the text in the binary formats of jsonb and the types of ltree.
constexpr char kWireVersion = 1;

bool IsLtreeType(Oid type) { return type == oid::kLtree || type == oid::kLquery || type == oid::kLtxtquery; }

const std::vector<EnumLabel>& GetEnumLabels(Oid type, TypeContext& context) {
  const std::vector<EnumLabel>* labels = context.FindEnumLabels(type);
  if (labels == nullptr) ThrowError(sqlstate::kUndefinedObject, "type with OID {} does not exist", type);
  return *labels;
}

Value ParseEnum(Oid type, std::string_view text, TypeContext& context) {
  for (const EnumLabel& label : GetEnumLabels(type, context)) {
    if (label.name == text) return Value::FromInteger(label.rank);
  }
  ThrowError(sqlstate::kInvalidTextRepresentation, "invalid input value for enum {}: \"{}\"",
             FormatTypeName(type, &context), text);
}

const std::string& GetEnumLabel(Oid type, Value value, TypeContext& context) {
  for (const EnumLabel& label : GetEnumLabels(type, context)) {
    if (label.rank == value.GetInteger()) return label.name;
  }
  ThrowError(sqlstate::kInvalidBinaryRepresentation, "enum {} has no label of rank {}",
             FormatTypeName(type, &context), value.GetInteger());
}

Value ParseSingleByte(std::string_view text) {
  const auto is_octal = [](char byte) { return byte >= '0' && byte <= '7'; };
  if (text.size() == 4 && text[0] == '\\' && std::all_of(text.begin() + 1, text.end(), is_octal)) {
    return Value::FromInteger(((text[1] - '0') * 64 + (text[2] - '0') * 8 + (text[3] - '0')) & 0xff);
  }
  return Value::FromInteger(text.empty() ? 0 : static_cast<uint8_t>(text[0]));
}

// It is compared and printed as a signed number.
Value MakeXid8(int64_t bits) {
  if (bits < 0) ThrowNotSupported("an xid8 of 2^63 or more");
  return Value::FromInteger(bits);
}

Value ApplyStringTypmod(Type type, Value value, bool is_explicit, memory::Arena& arena) {
  const std::string_view text = value.GetBytes();
  const size_t max_length = std::max(type.typmod - kTypmodOffset, 0);
  if (type.oid == oid::kVarchar && text.size() <= max_length) return value;
  const size_t length = CountCharacters(text);
  if (length > max_length) {
    const size_t size = GetPrefixSize(text, max_length);
    if (!is_explicit && TrimPadding(text).size() > size) {
      ThrowError(sqlstate::kStringDataRightTruncation, "value too long for type {}", FormatTypeName(type));
    }
    return Value::FromBytes(text.substr(0, size));
  }
  if (type.oid == oid::kVarchar || length == max_length) return value;
  const size_t size = text.size() + max_length - length;
  char* bytes = arena.Allocate(size);
  std::fill(std::copy(text.begin(), text.end(), bytes), bytes + size, ' ');
  return Value::FromBytes({bytes, size});
}

Value ParseTextWithoutTypmod(Type type, std::string_view text, TypeContext& context, memory::Arena& arena) {
  switch (type.oid) {
    case oid::kBool:
      if (const std::optional<bool> value = ParseBool(TrimSpace(text))) return Value::FromBool(*value);
      ThrowInvalidSyntax("boolean", text);
    case oid::kInt2:
    case oid::kInt4:
    case oid::kInt8:
    case oid::kOid:
    case oid::kXid:
    case oid::kCid:
      return Value::FromInteger(ParseInteger(type.oid, text));
    case oid::kXid8:
      return MakeXid8(ParseInteger(type.oid, text));
    case oid::kFloat4:
    case oid::kFloat8:
      return Value::FromFloat(ParseFloat(type.oid, text));
    case oid::kNumeric:
      return ParseNumeric(text, arena);
    case oid::kText:
    case oid::kVarchar:
    case oid::kBpchar:
    case oid::kUnknown:
    case oid::kAclitem:
    case oid::kPgNodeTree:
    case oid::kCitext:
      return Value::FromBytes(text);
    case oid::kName:
      return Value::FromBytes(ClipToBytes(text, kMaxNameBytes));
    case oid::kChar:
      return ParseSingleByte(text);
    case oid::kVoid:
      return Value::FromBytes("");
    case oid::kBytea:
      return ParseBytea(text, arena);
    case oid::kUuid:
      return ParseUuid(text, arena);
    case oid::kTid:
      return ParseTid(text, arena);
    case oid::kPgLsn:
      return ParseLsn(text, arena);
    case oid::kInet:
      return ParseInet(text, arena);
    case oid::kCidr:
      return ParseCidr(text, arena);
    case oid::kBit:
    case oid::kVarbit:
      return ParseBitString(text, arena);
    case oid::kXml:
      ValidateXml(text);
      return Value::FromBytes(text);
    case oid::kHstore:
      return ParseHstore(text, arena);
    case oid::kDate:
    case oid::kTime:
    case oid::kTimetz:
    case oid::kTimestamp:
    case oid::kTimestamptz:
      return Value::FromInteger(ParseDatetime(type.oid, text, context));
    case oid::kInterval:
      return MakeInterval(
          ParseInterval(text, type.typmod,
                        text.find('+') != std::string_view::npos && context.AcceptsEarlierSpellings()),
          arena);
    case oid::kJson:
      ValidateJson(text);
      return Value::FromBytes(text);
    case oid::kJsonb:
      return ParseJsonb(text, arena);
    default:
      if (IsLtreeType(type.oid)) return ParseLtreeType(type.oid, text, arena);
      if (IsMultirangeType(type.oid)) return ParseMultirangeText(type.oid, text, context, arena);
      if (IsRangeType(type.oid)) return ParseRangeText(type.oid, text, context, arena);
      if (IsEnumType(type.oid)) return ParseEnum(type.oid, text, context);
      if (IsCompositeType(type.oid)) return ParseCompositeText(type.oid, text, context, arena);
      if (IsArrayType(type.oid)) return ParseArrayText(type, text, context, arena);
      if (IsOidAliasType(type.oid)) return Value::FromInteger(ParseObjectName(type.oid, text, context));
      ThrowNotSupported(fmt::format("input of type {}", FormatTypeName(type)));
  }
}

Value ParseFixedSizeBinary(Oid type, std::string_view bytes, memory::Arena& arena) {
  if (bytes.size() != static_cast<size_t>(GetTypeLength(type))) {
    if (bytes.size() > static_cast<size_t>(GetTypeLength(type))) ThrowInvalidBinary(FormatTypeName(type));
    ThrowError(sqlstate::kProtocolViolation, "insufficient data left in message for type {}",
               FormatTypeName(type));
  }
  const char* data = bytes.data();
  switch (type) {
    case oid::kBool:
      return Value::FromBool(data[0] != 0);
    case oid::kChar:
      return Value::FromInteger(static_cast<uint8_t>(data[0]));
    case oid::kInt2:
      return Value::FromInteger(LoadBigEndian<int16_t>(data));
    case oid::kInt4:
      return Value::FromInteger(LoadBigEndian<int32_t>(data));
    case oid::kInt8:
      return Value::FromInteger(LoadBigEndian<int64_t>(data));
    case oid::kXid8:
      return MakeXid8(LoadBigEndian<int64_t>(data));
    case oid::kFloat4:
      return Value::FromFloat(std::bit_cast<float>(LoadBigEndian<uint32_t>(data)));
    case oid::kFloat8:
      return Value::FromFloat(std::bit_cast<double>(LoadBigEndian<uint64_t>(data)));
    case oid::kPgLsn:
      if (bytes.size() != sizeof(uint64_t)) ThrowInvalidBinary("pg_lsn");
      return Value::FromBytes(bytes);
    case oid::kUuid:
      return Value::FromBytes(bytes);
    case oid::kTid:
      return ParseTidBinary(bytes, arena);
    case oid::kDate: {
      const int64_t date = LoadBigEndian<int32_t>(data);
      return Value::FromInteger(IsFiniteDate(date) ? CheckDate(date) : date);
    }
    case oid::kTime:
    case oid::kTimetz: {
      const auto time = LoadBigEndian<int64_t>(data);
      const int64_t offset = type == oid::kTime ? 0 : -int64_t{LoadBigEndian<int32_t>(data + 8)};
      if (time < 0 || time > kUsPerDay || std::abs(offset) > kMaxZoneOffsetSeconds) {
        ThrowError(sqlstate::kDatetimeFieldOverflow, "time out of range");
      }
      return Value::FromInteger(type == oid::kTime ? time : PackTimetz({time, static_cast<int32_t>(offset)}));
    }
    case oid::kTimestamp:
    case oid::kTimestamptz: {
      const auto timestamp = LoadBigEndian<int64_t>(data);
      return Value::FromInteger(IsFiniteTimestamp(timestamp) ? CheckTimestamp(timestamp) : timestamp);
    }
    case oid::kInterval:
      return MakeInterval(
          {LoadBigEndian<int64_t>(data), LoadBigEndian<int32_t>(data + 8), LoadBigEndian<int32_t>(data + 12)},
          arena);
    default:
      return Value::FromInteger(LoadBigEndian<uint32_t>(data));
  }
}

Value ParseBinaryWithoutTypmod(Type type, std::string_view bytes, TypeContext& context,
                               memory::Arena& arena) {
  if (GetTypeCategory(type.oid) == 'P' && type.oid != oid::kVoid)
    ThrowNotSupported(fmt::format("input of type {}", FormatTypeName(type)));
  if (type.oid == oid::kBytea) return Value::FromBytes(bytes);
  if (IsMultirangeType(type.oid)) return ParseMultirangeBinary(type.oid, bytes, context, arena);
  if (IsRangeType(type.oid)) return ParseRangeBinary(type.oid, bytes, context, arena);
  if (type.oid == oid::kInet || type.oid == oid::kCidr) return ParseInetBinary(type.oid, bytes, arena);
  if (type.oid == oid::kBit || type.oid == oid::kVarbit) return ParseBitStringBinary(bytes, arena);
  if (type.oid == oid::kHstore) return ParseHstoreBinary(bytes, arena);
  if (type.oid == oid::kNumeric) return ParseNumericBinary(bytes, arena);
  if (IsCompositeType(type.oid)) return ParseCompositeBinary(type.oid, bytes, context, arena);
  if (IsArrayType(type.oid)) return ParseArrayBinary(type, bytes, context, arena);
  if (type.oid == oid::kJsonb || IsLtreeType(type.oid)) {
    if (!bytes.starts_with(kWireVersion)) ThrowInvalidBinary(FormatTypeName(type));
    bytes.remove_prefix(1);
  } else if (GetTypeLength(type.oid) > 0 && GetRepresentation(type.oid) != Representation::kText &&
             !IsEnumType(type.oid)) {
    return ParseFixedSizeBinary(type.oid, bytes, arena);
  }
  ValidateUtf8(bytes);
  return ParseTextWithoutTypmod(type, bytes, context, arena);
}

Value ApplyModifiers(Type type, Value value, TypeContext& context, memory::Arena& arena) {
  if (type.typmod >= 0) value = ApplyTypmod(type, value, /*is_explicit=*/false, arena);
  if (type.domain != oid::kInvalid) context.CheckDomain(type.domain, value);
  return value;
}

}  // namespace

Value ParseText(Type type, std::string_view text, TypeContext& context, memory::Arena& arena) {
  return ApplyModifiers(type, ParseTextWithoutTypmod(type, text, context, arena), context, arena);
}

Value ParseBinary(Type type, std::string_view bytes, TypeContext& context, memory::Arena& arena) {
  return ApplyModifiers(type, ParseBinaryWithoutTypmod(type, bytes, context, arena), context, arena);
}

void FormatText(Oid type, Value value, TypeContext& context, std::string& output) {
  const size_t expected_bytes =
      output.size() + value.GetExternalSize() * size_t{type == oid::kBytea ? 2U : 1U};
  if (expected_bytes > output.capacity()) ReserveScratchMemory(expected_bytes);
  switch (type) {
    case oid::kBool:
      output += value.GetBool() ? 't' : 'f';
      return;
    case oid::kInt2:
    case oid::kInt4:
    case oid::kInt8:
    case oid::kOid:
    case oid::kXid:
    case oid::kCid:
    case oid::kXid8:
      return AppendInteger(value.GetInteger(), output);
    case oid::kFloat4:
    case oid::kFloat8:
      return FormatFloat(type, value.GetFloat(), context.GetExtraFloatDigits(), output);
    case oid::kNumeric:
      return FormatNumeric(value, output);
    case oid::kChar:
      if (value.GetInteger() >= 0x80) {
        output += fmt::format("\\{:03o}", value.GetInteger());
      } else if (value.GetInteger() != 0) {
        output += static_cast<char>(value.GetInteger());
      }
      return;
    case oid::kBpchar:
      output += GetBpcharText(value.GetBytes());
      return;
    case oid::kText:
    case oid::kVarchar:
      output += value.GetBytes();
      return;
    case oid::kVoid:
      return;
    case oid::kBytea:
      output += "\\x";
      return AppendHex(value.GetBytes(), output);
    case oid::kUuid:
      return FormatUuid(value, output);
    case oid::kTid:
      return FormatTid(value, output);
    case oid::kPgLsn:
      output += fmt::format("{:X}/{:X}", GetLsn(value) >> 32, GetLsn(value) & UINT32_MAX);
      return;
    case oid::kInet:
      return FormatInet(value, InetPrefix::kUnlessHost, output);
    case oid::kCidr:
      return FormatInet(value, InetPrefix::kAlways, output);
    case oid::kBit:
    case oid::kVarbit:
      output += GetBitDigits(value);
      return;
    case oid::kXml:
      return FormatXml(value.GetBytes(), output);
    case oid::kHstore:
      return FormatHstore(JsonbView(value), output);
    case oid::kDate:
    case oid::kTime:
    case oid::kTimetz:
    case oid::kTimestamp:
    case oid::kTimestamptz:
      return FormatDatetime(type, value.GetInteger(), context, DatetimeStyle::kIso, output);
    case oid::kInterval:
      return FormatInterval(GetInterval(value), context.GetIntervalStyle(), output);
    case oid::kJsonb:
      return FormatJsonb(JsonbView(value), output);
    default:
      if (IsEnumType(type)) {
        output += GetEnumLabel(type, value, context);
      } else if (IsRowType(type)) {
        FormatRecordText(value, context, output);
      } else if (IsOidAliasType(type)) {
        FormatObjectName(type, value.GetInteger(), context, output);
      } else if (GetRepresentation(type) == Representation::kArray) {
        FormatArrayText(type, value, context, output);
      } else if (GetRepresentation(type) == Representation::kRange) {
        FormatRangeText(type, value, context, output);
      } else if (GetRepresentation(type) == Representation::kMultirange) {
        FormatMultirangeText(type, value, context, output);
      } else {
        output += value.GetBytes();
      }
  }
}

void FormatBinary(Oid type, Value value, TypeContext& context, std::string& output) {
  switch (type) {
    case oid::kBpchar:
    case oid::kXml:
      return FormatText(type, value, context, output);
    case oid::kFloat4:
      return AppendBigEndian<uint32_t>(output, std::bit_cast<uint32_t>(static_cast<float>(value.GetFloat())));
    case oid::kFloat8:
      return AppendBigEndian<uint64_t>(output, std::bit_cast<uint64_t>(value.GetFloat()));
    case oid::kNumeric:
      return FormatNumericBinary(value, output);
    case oid::kInet:
    case oid::kCidr:
      return FormatInetBinary(type, value, output);
    case oid::kBit:
    case oid::kVarbit:
      return FormatBitStringBinary(value, output);
    case oid::kHstore:
      return FormatHstoreBinary(JsonbView(value), output);
    case oid::kLtree:
    case oid::kLquery:
    case oid::kLtxtquery:
      return FormatText(type, value, context, output += kWireVersion);
    case oid::kTid:
      return FormatTidBinary(value, output);
    case oid::kTimetz: {
      const Timetz time = UnpackTimetz(value.GetInteger());
      AppendBigEndian<int64_t>(output, time.time_us);
      return AppendBigEndian<int32_t>(output, -time.offset_seconds);
    }
    case oid::kInterval: {
      const Interval interval = GetInterval(value);
      AppendBigEndian<int64_t>(output, interval.time_us);
      AppendBigEndian<int32_t>(output, interval.days);
      return AppendBigEndian<int32_t>(output, interval.months);
    }
    case oid::kJsonb:
      output += kWireVersion;
      return FormatJsonb(JsonbView(value), output);
    case oid::kVoid:
      return;
    default:
      break;
  }
  const Representation representation = GetRepresentation(type);
  if (IsEnumType(type)) {
    output += GetEnumLabel(type, value, context);
  } else if (representation == Representation::kInteger) {
    char bytes[8];
    StoreBigEndian<int64_t>(bytes, value.GetInteger());
    const size_t size = GetTypeLength(type);
    output.append(bytes + sizeof bytes - size, size);
  } else if (representation == Representation::kRecord) {
    FormatRecordBinary(type, value, context, output);
  } else if (representation == Representation::kArray) {
    FormatArrayBinary(type, value, context, output);
  } else if (representation == Representation::kRange) {
    FormatRangeBinary(type, value, context, output);
  } else if (representation == Representation::kMultirange) {
    FormatMultirangeBinary(type, value, context, output);
  } else {
    output += value.GetBytes();
  }
}

void AppendBinaryWithLength(Oid type, Value value, TypeContext& context, std::string& output) {
  AppendBigEndian<int32_t>(output, -1);
  if (value.IsNull()) return;
  const size_t start = output.size();
  FormatBinary(type, value, context, output);
  StoreBigEndian<int32_t>(output.data() + start - sizeof(int32_t), output.size() - start);
}

bool IsInputImmutable(Oid type) {
  if (IsArrayType(type)) type = GetElementType(type);
  if (const RangeType* range = FindRangeType(type)) type = range->subtype;
  return !IsEnumType(type) && !IsCompositeType(type) && !IsOidAliasType(type) && GetTypeCategory(type) != 'D';
}

Value ApplyTypmod(Type type, Value value, bool is_explicit, memory::Arena& arena) {
  if (type.typmod < 0) return value;
  switch (type.oid) {
    case oid::kBpchar:
    case oid::kVarchar:
      return ApplyStringTypmod(type, value, is_explicit, arena);
    case oid::kBit:
    case oid::kVarbit:
      return ApplyBitStringTypmod(type, value, is_explicit, arena);
    case oid::kNumeric:
      return ApplyNumericTypmod(value, type.typmod, arena);
    case oid::kTime:
    case oid::kTimestamp:
    case oid::kTimestamptz:
      if (!IsFiniteTimestamp(value.GetInteger())) return value;
      return Value::FromInteger(RoundMicroseconds(value.GetInteger(), type.typmod));
    case oid::kTimetz: {
      const Timetz time = UnpackTimetz(value.GetInteger());
      return Value::FromInteger(
          PackTimetz({RoundMicroseconds(time.time_us, type.typmod), time.offset_seconds}));
    }
    case oid::kInterval:
      return MakeInterval(ApplyIntervalTypmod(GetInterval(value), type.typmod), arena);
    default:
      break;
  }
  if (!IsArrayType(type.oid)) return value;
  const ArrayView array(value);
  const Type element_type(GetElementType(type.oid), type.typmod);
  const std::span<Value> elements = array.GetElements(arena);
  for (Value& element : elements) {
    if (!element.IsNull()) element = ApplyTypmod(element_type, element, is_explicit, arena);
  }
  return MakeArray(element_type.oid, elements, array.GetDimensions(), arena);
}

}  // namespace tusker::sql
