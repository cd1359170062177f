// The formats of the simple types. format.h dispatches to them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "memory/arena.h"
#include "sql/types/type.h"
#include "sql/types/type_context.h"
#include "sql/types/value.h"

namespace tusker::sql {

inline constexpr size_t kMaxNameBytes = 63;
inline constexpr size_t kUuidBytes = 16;

// Accepts true, yes, on, 1, their opposites and unique prefixes, in any letter case.
std::optional<bool> ParseBool(std::string_view text);
// `type` is int2, int4, int8, or an unsigned type such as oid.
int64_t ParseInteger(Oid type, std::string_view text);
double ParseFloat(Oid type, std::string_view text);
void FormatFloat(Oid type, double value, int extra_digits, std::string& output);

Value ParseBytea(std::string_view text, memory::Arena& arena);
// Hexadecimal digits without a prefix, with optional white space between pairs.
Value ParseHex(std::string_view text, memory::Arena& arena);
Value ParseUuid(std::string_view text, memory::Arena& arena);
void FormatUuid(Value value, std::string& output);

// A pg_lsn is 8 bytes, the most significant first.
Value MakeLsn(uint64_t lsn, memory::Arena& arena);
uint64_t GetLsn(Value value);
Value ParseLsn(std::string_view text, memory::Arena& arena);

// An inet sorts by its bytes: the address length, the network, the prefix length and the address.
Value MakeInet(std::string_view address, int prefix_bits, memory::Arena& arena);
struct InetParts {
  explicit InetParts(Value value);

  size_t prefix_bits;
  std::string_view address;  // 4 or 16 bytes, the most significant first.
};
Value ParseInet(std::string_view text, memory::Arena& arena, std::string_view type_name = "inet");
// A cidr is an inet without bits to the right of its prefix.
Value ParseCidr(std::string_view text, memory::Arena& arena);
Value ConvertInetToCidr(Value inet, memory::Arena& arena);
// `type` is inet or cidr.
Value ParseInetBinary(Oid type, std::string_view bytes, memory::Arena& arena);
enum class InetPrefix : uint8_t { kNever, kUnlessHost, kAlways };
void FormatInet(Value value, InetPrefix prefix, std::string& output);
void FormatInetBinary(Oid type, Value value, std::string& output);

// Values of regclass, regtype and the like.
std::optional<Oid> FindObjectByName(Oid alias_type, std::string_view text, TypeContext& context);
Oid ParseObjectName(Oid alias_type, std::string_view text, TypeContext& context);
void FormatObjectName(Oid alias_type, Oid object, TypeContext& context, std::string& output);

// These remove 32 bits, or a length and that many bytes, from the front of a binary value of the type
// `type_name`.
uint32_t ConsumeBinaryInteger(std::string_view& bytes, std::string_view type_name);
// Empty for NULL.
std::optional<std::string_view> ConsumeBinaryField(std::string_view& bytes, std::string_view type_name);

// Throws 22P03.
[[noreturn]] void ThrowInvalidBinary(std::string_view type_name);

}  // namespace tusker::sql
