#include "sql/types/scalar_format.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "common/encoding.h"
#include "common/error.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

// Trims white space and a plus sign, which std::from_chars does not accept.
std::string_view TrimNumber(std::string_view text) {
  text = TrimSpace(text);
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  return text;
}

template <typename Float>
double ParseFloatAs(std::string_view type_name, std::string_view text) {
  const std::string_view number = TrimNumber(text);
  Float value = 0;
  const auto [end, error] = std::from_chars(number.begin(), number.end(), value);
  if (error == std::errc::invalid_argument || end != number.end()) ThrowInvalidSyntax(type_name, text);
  if (error == std::errc::result_out_of_range) {
    ThrowError(sqlstate::kNumericValueOutOfRange, "\"{}\" is out of range for type {}", text, type_name);
  }
  return value;
}

// Reads up to four decimal octets, and returns the number of bits that they give, or 0.
size_t ParseIpv4Prefix(std::string_view text, char* address) {
  size_t count = 0;
  for (uint8_t octet = 0; count < 4 && !text.empty(); address[count++] = static_cast<char>(octet)) {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), octet);
    text.remove_prefix(end - text.begin());
    if (error != std::errc() || (!text.empty() && !ConsumePrefix(text, "."))) return 0;
  }
  return text.empty() ? 8 * count : 0;
}

// Reads a type name as SQL spells it, such as "double precision", "varchar(20)[]" or "pg_catalog.int4".
std::optional<Oid> FindTypeBySqlName(std::string_view text, TypeContext& context) {
  bool is_array = false;
  for (text = TrimSpace(text); text.ends_with("[]"); is_array = true)
    text = TrimSpace(text.substr(0, text.size() - 2));
  std::string name = ToLowerCase(text);
  if (const size_t open = name.find('('), close = name.find(')');
      open < close && close != std::string::npos) {
    name = std::string(TrimSpace(name.erase(open, close - open + 1)));
  }
  if (name.starts_with("pg_catalog.") || name.starts_with("\"pg_catalog\"."))
    name.erase(0, name.find('.') + 1);
  constexpr std::pair<std::string_view, Oid> kAliases[] = {{"int", oid::kInt4},
                                                           {"decimal", oid::kNumeric},
                                                           {"dec", oid::kNumeric},
                                                           {"float", oid::kFloat8},
                                                           {"char", oid::kBpchar}};
  std::optional<Oid> type;
  for (const TypeInfo& info : GetBuiltinTypes()) {
    if (info.name == name || info.sql_name == name || name == fmt::format("\"{}\"", info.name))
      type = info.oid;
  }
  for (const auto& [alias, alias_type] : kAliases) {
    if (alias == name) type = alias_type;
  }
  if (!type) type = context.FindObjectOid(oid::kRegtype, text);
  if (!type || !is_array) return type;
  return GetArrayType(*type) == oid::kInvalid ? std::nullopt : std::optional(GetArrayType(*type));
}

}  // namespace

std::optional<bool> ParseBool(std::string_view text) {
  const auto is_prefix_of = [text](std::string_view word, size_t min_size = 1) {
    return text.size() >= min_size && EqualsIgnoringCase(text, word.substr(0, text.size()));
  };
  if (is_prefix_of("true") || is_prefix_of("yes") || is_prefix_of("on", 2) || text == "1") return true;
  if (is_prefix_of("false") || is_prefix_of("no") || is_prefix_of("off", 2) || text == "0") return false;
  return {};
}

int64_t ParseInteger(Oid type, std::string_view text) {
  const std::string_view number = TrimNumber(text);
  int64_t value = 0;
  const auto [end, error] = std::from_chars(number.begin(), number.end(), value);
  bool is_in_range = error != std::errc::result_out_of_range;
  if (uint64_t bits = 0; type == oid::kXid8 && !is_in_range &&
                         std::from_chars(number.begin(), number.end(), bits).ec == std::errc()) {
    is_in_range = true;
    value = static_cast<int64_t>(bits);
  }
  if (type == oid::kInt2) {
    is_in_range &= value == static_cast<int16_t>(value);
  } else if (type == oid::kInt4) {
    is_in_range &= value == static_cast<int32_t>(value);
  } else if (type != oid::kInt8 && type != oid::kXid8) {
    is_in_range &= value >= INT32_MIN && value <= UINT32_MAX;
    value = static_cast<uint32_t>(value);
  }
  if (!is_in_range) {
    ThrowError(sqlstate::kNumericValueOutOfRange, "value \"{}\" is out of range for type {}", text,
               FormatTypeName(type));
  }
  if (error == std::errc::invalid_argument || end != number.end())
    ThrowInvalidSyntax(FormatTypeName(type), text);
  return value;
}

double ParseFloat(Oid type, std::string_view text) {
  return type == oid::kFloat4 ? ParseFloatAs<float>("real", text)
                              : ParseFloatAs<double>("double precision", text);
}

namespace {

// Whether `text`, in scientific notation, is exactly halfway between two floats with `mantissa_bits`. Only an
// integer can be: no other decimal that short has enough binary digits.
bool IsFloatMidpoint(std::string_view text, int mantissa_bits) {
  constexpr int kMaxExponent = 23;  // Beyond it, the power of five alone has too many bits.
  const size_t exponent_offset = text.find('e');
  if (exponent_offset == std::string_view::npos || text[exponent_offset + 1] == '-') return false;
  int exponent = 0;
  std::from_chars(text.data() + exponent_offset + 2, text.data() + text.size(), exponent);
  uint64_t digits = 0;
  for (const char character : text.substr(0, exponent_offset)) {
    if (!IsDigit(character)) continue;
    if (digits != 0) --exponent;
    digits = digits * 10 + (character - '0');
  }
  for (; exponent < 0 && digits % 10 == 0; ++exponent) digits /= 10;
  if (exponent < 0 || exponent > kMaxExponent) return false;
  unsigned __int128 odd_part = digits >> std::countr_zero(digits);
  for (; exponent > 0; --exponent) odd_part *= 5;
  return odd_part >> mantissa_bits == 1;
}

}  // namespace

void FormatFloat(Oid type, double value, int extra_digits, std::string& output) {
  if (!std::isfinite(value)) {
    if (value < 0) output += '-';
    output += std::isnan(value) ? "NaN" : "Infinity";
    return;
  }
  char buffer[40];
  char* const limit = buffer + sizeof buffer;
  const bool is_single = type == oid::kFloat4;
  const char* end = nullptr;
  if (extra_digits <= 0) {
    end = std::to_chars(buffer, limit, value, std::chars_format::general,
                        std::max((is_single ? 6 : 15) + extra_digits, 1))
              .ptr;
  } else {
    const double magnitude = std::abs(value);
    const bool is_fixed = value == 0 || (is_single ? magnitude >= 1e-4F && magnitude < 1e6
                                                   : magnitude >= 1e-4 && magnitude < 1e15);
    const auto format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
    end = (is_single ? std::to_chars(buffer, limit, static_cast<float>(value), format)
                     : std::to_chars(buffer, limit, value, format))
              .ptr;
    // A midpoint reads back correctly only by the rule for ties, so PostgreSQL prints more digits.
    const int mantissa_bits = is_single ? 24 : 53;
    while (!is_fixed && IsFloatMidpoint({buffer, end}, mantissa_bits)) {
      const auto digit_count = std::count_if(buffer, std::find(buffer, limit, 'e'), IsDigit);
      end = std::to_chars(buffer, limit, value, format, static_cast<int>(digit_count)).ptr;
    }
  }
  output.append(buffer, end - buffer);
}

Value ParseHex(std::string_view text, memory::Arena& arena) {
  char* bytes = arena.Allocate(text.size() / 2);
  size_t size = 0;
  const auto get_digit = [text](size_t index) {
    if (index == text.size())
      ThrowError(sqlstate::kInvalidParameterValue, "invalid hexadecimal data: odd number of digits");
    const int digit = GetHexDigitValue(text[index]);
    if (digit < 0) {
      ThrowError(sqlstate::kInvalidParameterValue, "invalid hexadecimal digit: \"{}\"",
                 text.substr(index, GetCharacterSize(text[index])));
    }
    return digit;
  };
  for (size_t index = 0; index < text.size(); ++index) {
    if (IsSpace(text[index])) continue;
    const int high_digit = get_digit(index);
    const int low_digit = get_digit(++index);
    bytes[size++] = static_cast<char>(high_digit * 16 + low_digit);
  }
  return Value::FromBytes({bytes, size});
}

Value ParseBytea(std::string_view text, memory::Arena& arena) {
  if (text.starts_with("\\x")) return ParseHex(text.substr(2), arena);
  char* bytes = arena.Allocate(text.size());
  size_t size = 0;
  while (!text.empty()) {
    uint8_t byte = text[0];
    size_t consumed = 1;
    if (text.starts_with("\\\\")) {
      consumed = 2;
    } else if (byte == '\\') {
      consumed = 4;
      const std::string_view digits = text.substr(1, 3);
      const auto [end, error] = std::from_chars(digits.begin(), digits.end(), byte, 8);
      if (error != std::errc() || end - digits.begin() != 3) {
        ThrowError(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type bytea");
      }
    }
    bytes[size++] = static_cast<char>(byte);
    text.remove_prefix(consumed);
  }
  return Value::FromBytes({bytes, size});
}

Value ParseUuid(std::string_view text, memory::Arena& arena) {
  std::string_view rest = TrimSpace(text);
  if (rest.starts_with('{') && rest.ends_with('}')) rest = rest.substr(1, rest.size() - 2);
  char* bytes = arena.Allocate(kUuidBytes);
  for (size_t index = 0; index < kUuidBytes; ++index) {
    if (index > 0 && index % 2 == 0 && rest.starts_with('-')) rest.remove_prefix(1);
    if (rest.size() < 2 || GetHexDigitValue(rest[0]) < 0 || GetHexDigitValue(rest[1]) < 0)
      ThrowInvalidSyntax("uuid", text);
    bytes[index] = static_cast<char>(GetHexDigitValue(rest[0]) * 16 + GetHexDigitValue(rest[1]));
    rest.remove_prefix(2);
  }
  if (!rest.empty()) ThrowInvalidSyntax("uuid", text);
  return Value::FromBytes({bytes, kUuidBytes});
}

void FormatUuid(Value value, std::string& output) {
  size_t offset = 0;
  for (const size_t size : {4, 2, 2, 2, 6}) {
    if (offset > 0) output += '-';
    AppendHex(value.GetBytes().substr(offset, size), output);
    offset += size;
  }
}

Value MakeLsn(uint64_t lsn, memory::Arena& arena) {
  std::string bytes;
  AppendBigEndian<uint64_t>(bytes, lsn);
  return CopyBytes(arena, bytes);
}

uint64_t GetLsn(Value value) { return LoadBigEndian<uint64_t>(value.GetBytes().data()); }

Value ParseLsn(std::string_view text, memory::Arena& arena) {
  const size_t slash = text.find('/');
  uint64_t lsn = 0;
  for (const std::string_view digits : {text.substr(0, slash), text.substr(slash + 1)}) {
    uint32_t half = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), half, 16);
    if (slash == std::string_view::npos || error != std::errc() || end != digits.end())
      ThrowInvalidSyntax("pg_lsn", text);
    lsn = lsn << 32 | half;
  }
  return MakeLsn(lsn, arena);
}

Value MakeInet(std::string_view address, int prefix_bits, memory::Arena& arena) {
  std::string bytes(1, static_cast<char>(address.size()));
  for (size_t index = 0; index < address.size(); ++index) {
    bytes += static_cast<char>(address[index] & (0xff00 >> std::clamp<int>(prefix_bits - 8 * index, 0, 8)));
  }
  bytes += static_cast<char>(prefix_bits);
  bytes += address;
  return CopyBytes(arena, bytes);
}

InetParts::InetParts(Value value) {
  const std::string_view bytes = value.GetBytes();
  prefix_bits = static_cast<uint8_t>(bytes[1 + bytes[0]]);
  address = bytes.substr(2 + bytes[0]);
}

Value ParseInet(std::string_view text, memory::Arena& arena, std::string_view type_name) {
  const std::string_view trimmed = TrimSpace(text);
  const std::string host(trimmed.substr(0, trimmed.find('/')));
  const size_t size = host.find(':') == std::string::npos ? 4 : 16;
  char address[16] = {};
  const size_t given_bits = size == 4 ? ParseIpv4Prefix(host, address)
                                      : (inet_pton(AF_INET6, host.c_str(), address) == 1 ? 128 : 0);
  size_t prefix_bits = size * 8;
  if (host.size() < trimmed.size()) {
    const auto [end, error] = std::from_chars(trimmed.begin() + host.size() + 1, trimmed.end(), prefix_bits);
    if (error != std::errc() || end != trimmed.end() || prefix_bits > size * 8)
      ThrowInvalidSyntax(type_name, text);
  }
  if (given_bits == 0 || prefix_bits >= given_bits + 8) ThrowInvalidSyntax(type_name, text);
  return MakeInet({address, size}, static_cast<int>(prefix_bits), arena);
}

Value ConvertInetToCidr(Value inet, memory::Arena& arena) {
  const InetParts parts(inet);
  return MakeInet(inet.GetBytes().substr(1, parts.address.size()), static_cast<int>(parts.prefix_bits),
                  arena);
}

Value ParseCidr(std::string_view text, memory::Arena& arena) {
  const std::string_view trimmed = TrimSpace(text);
  std::string complete(trimmed);
  if (trimmed.find(':') == std::string_view::npos) {
    const size_t slash = std::min(trimmed.find('/'), trimmed.size());
    char address[4] = {};
    const size_t given_bits = ParseIpv4Prefix(trimmed.substr(0, slash), address);
    if (given_bits == 0 || trimmed[slash - 1] == '.') ThrowInvalidSyntax("cidr", text);
    // Without a length, the prefix is that of the address class, and covers at least the given octets.
    const auto octet = static_cast<uint8_t>(address[0]);
    const size_t class_bits = octet >= 240   ? 32
                              : octet >= 224 ? 8
                              : octet >= 192 ? 24
                              : octet >= 128 ? 16
                                             : 8;
    const size_t default_bits = octet == 224 && given_bits == 8 ? 4 : std::max(class_bits, given_bits);
    complete = trimmed.substr(0, slash);
    for (size_t bits = given_bits; bits < 32; bits += 8) complete += ".0";
    complete +=
        slash < trimmed.size() ? std::string(trimmed.substr(slash)) : fmt::format("/{}", default_bits);
  }
  const Value value = ParseInet(complete, arena, "cidr");
  if (ConvertInetToCidr(value, arena).GetBytes() == value.GetBytes()) return value;
  throw Error(sqlstate::kInvalidTextRepresentation, fmt::format("invalid cidr value: \"{}\"", text))
      .WithDetail("Value has bits set to right of mask.");
}

// On the wire: the family (2 or 3), the prefix length, a cidr flag, the address length and the address.
Value ParseInetBinary(Oid type, std::string_view bytes, memory::Arena& arena) {
  const size_t size = bytes.starts_with('\x02') ? 4 : 16;
  if (bytes.size() != 4 + size || static_cast<uint8_t>(bytes[1]) > size * 8)
    ThrowInvalidBinary(FormatTypeName(type));
  const Value value = MakeInet(bytes.substr(4), static_cast<uint8_t>(bytes[1]), arena);
  if (type == oid::kCidr && ConvertInetToCidr(value, arena).GetBytes() != value.GetBytes())
    ThrowInvalidBinary("cidr");
  return value;
}

void FormatInet(Value value, InetPrefix prefix, std::string& output) {
  const InetParts inet(value);
  char buffer[INET6_ADDRSTRLEN];
  output +=
      inet_ntop(inet.address.size() == 4 ? AF_INET : AF_INET6, inet.address.data(), buffer, sizeof buffer);
  if (prefix == InetPrefix::kAlways ||
      (prefix == InetPrefix::kUnlessHost && inet.prefix_bits != inet.address.size() * 8)) {
    output += fmt::format("/{}", inet.prefix_bits);
  }
}

void FormatInetBinary(Oid type, Value value, std::string& output) {
  const InetParts inet(value);
  output += {inet.address.size() == 4 ? '\x02' : '\x03', static_cast<char>(inet.prefix_bits),
             static_cast<char>(type == oid::kCidr), static_cast<char>(inet.address.size())};
  output += inet.address;
}

std::optional<Oid> FindObjectByName(Oid alias_type, std::string_view text, TypeContext& context) {
  return alias_type == oid::kRegtype ? FindTypeBySqlName(text, context)
                                     : context.FindObjectOid(alias_type, text);
}

Oid ParseObjectName(Oid alias_type, std::string_view text, TypeContext& context) {
  if (text == "-") return oid::kInvalid;
  if (!text.empty() && std::all_of(text.begin(), text.end(), IsDigit)) return ParseInteger(oid::kOid, text);
  if (const std::optional<Oid> object = FindObjectByName(alias_type, text, context)) return *object;
  switch (alias_type) {
    case oid::kRegclass:
      ThrowError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", text);
    case oid::kRegtype:
      ThrowError(sqlstate::kUndefinedObject, "type \"{}\" does not exist", text);
    case oid::kRegnamespace:
      ThrowError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", text);
    case oid::kRegrole:
      ThrowError(sqlstate::kUndefinedObject, "role \"{}\" does not exist", text);
    default:
      ThrowError(sqlstate::kUndefinedFunction, "function or operator \"{}\" does not exist", text);
  }
}

void FormatObjectName(Oid alias_type, Oid object, TypeContext& context, std::string& output) {
  if (object == oid::kInvalid) {
    output += alias_type == oid::kRegoper || alias_type == oid::kRegoperator ? '0' : '-';
  } else if (alias_type == oid::kRegtype) {
    const bool is_known = object < oid::kFirstUser || context.FindObjectName(oid::kRegtype, object & ~Oid{1});
    output += is_known ? FormatTypeName(object, &context) : std::to_string(object);
  } else {
    output += context.FindObjectName(alias_type, object).value_or(std::to_string(object));
  }
}

uint32_t ConsumeBinaryInteger(std::string_view& bytes, std::string_view type_name) {
  if (bytes.size() < sizeof(uint32_t)) ThrowInvalidBinary(type_name);
  const auto integer = LoadBigEndian<uint32_t>(bytes.data());
  bytes.remove_prefix(sizeof integer);
  return integer;
}

std::optional<std::string_view> ConsumeBinaryField(std::string_view& bytes, std::string_view type_name) {
  const uint32_t size = ConsumeBinaryInteger(bytes, type_name);
  if (size == UINT32_MAX) return std::nullopt;
  if (size > bytes.size()) ThrowInvalidBinary(type_name);
  return std::exchange(bytes, bytes.substr(size)).substr(0, size);
}

void ThrowInvalidBinary(std::string_view type_name) {
  ThrowError(sqlstate::kInvalidBinaryRepresentation, "incorrect binary data format for type {}", type_name);
}

}  // namespace tusker::sql
