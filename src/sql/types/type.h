// SQL types, with PostgreSQL's OIDs and type modifiers.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace tusker::sql {

using Oid = uint32_t;

namespace oid {

inline constexpr Oid kInvalid = 0;
inline constexpr Oid kBool = 16;
inline constexpr Oid kBytea = 17;
inline constexpr Oid kChar = 18;  // "char", one byte.
inline constexpr Oid kName = 19;
inline constexpr Oid kInt8 = 20;
inline constexpr Oid kInt2 = 21;
inline constexpr Oid kInt2Vector = 22;
inline constexpr Oid kInt4 = 23;
inline constexpr Oid kRegproc = 24;
inline constexpr Oid kText = 25;
inline constexpr Oid kOid = 26;
inline constexpr Oid kTid = 27;
inline constexpr Oid kXid = 28;
inline constexpr Oid kCid = 29;
inline constexpr Oid kOidVector = 30;
inline constexpr Oid kJson = 114;
inline constexpr Oid kXml = 142;
inline constexpr Oid kPgNodeTree = 194;
inline constexpr Oid kCidr = 650;
inline constexpr Oid kFloat4 = 700;
inline constexpr Oid kFloat8 = 701;
inline constexpr Oid kUnknown = 705;  // A string literal or parameter without a type yet. Held as text.
inline constexpr Oid kInet = 869;
inline constexpr Oid kAclitem = 1033;
inline constexpr Oid kBpchar = 1042;  // char(n).
inline constexpr Oid kVarchar = 1043;
inline constexpr Oid kDate = 1082;
inline constexpr Oid kTime = 1083;
inline constexpr Oid kTimestamp = 1114;
inline constexpr Oid kTimestamptz = 1184;
inline constexpr Oid kInterval = 1186;
inline constexpr Oid kTimetz = 1266;
inline constexpr Oid kBit = 1560;
inline constexpr Oid kVarbit = 1562;
inline constexpr Oid kNumeric = 1700;
inline constexpr Oid kRegprocedure = 2202;
inline constexpr Oid kRegoper = 2203;
inline constexpr Oid kRegoperator = 2204;
inline constexpr Oid kRegclass = 2205;
inline constexpr Oid kRegtype = 2206;
inline constexpr Oid kRecord = 2249;
inline constexpr Oid kVoid = 2278;
inline constexpr Oid kTrigger = 2279;  // Only as the result type of a function.
inline constexpr Oid kUuid = 2950;
inline constexpr Oid kPgLsn = 3220;
inline constexpr Oid kJsonb = 3802;
inline constexpr Oid kInt4Range = 3904;
inline constexpr Oid kNumericRange = 3906;
inline constexpr Oid kTimestampRange = 3908;
inline constexpr Oid kTimestamptzRange = 3910;
inline constexpr Oid kDateRange = 3912;
inline constexpr Oid kInt8Range = 3926;
inline constexpr Oid kRegnamespace = 4089;
inline constexpr Oid kRegrole = 4096;
inline constexpr Oid kInt4Multirange = 4451;
inline constexpr Oid kNumericMultirange = 4532;
inline constexpr Oid kTimestampMultirange = 4533;
inline constexpr Oid kTimestamptzMultirange = 4534;
inline constexpr Oid kDateMultirange = 4535;
inline constexpr Oid kInt8Multirange = 4536;
inline constexpr Oid kXid8 = 5069;

inline constexpr Oid kBoolArray = 1000;
inline constexpr Oid kCharArray = 1002;
inline constexpr Oid kNameArray = 1003;
inline constexpr Oid kInt2Array = 1005;
inline constexpr Oid kInt4Array = 1007;
inline constexpr Oid kTextArray = 1009;
inline constexpr Oid kInt8Array = 1016;
inline constexpr Oid kFloat4Array = 1021;
inline constexpr Oid kFloat8Array = 1022;
inline constexpr Oid kOidArray = 1028;
inline constexpr Oid kAclitemArray = 1034;
inline constexpr Oid kRegtypeArray = 2211;

// Only in function signatures.
inline constexpr Oid kAny = 2276;
inline constexpr Oid kAnyArray = 2277;
inline constexpr Oid kAnyElement = 2283;
inline constexpr Oid kAnyNonArray = 2776;
inline constexpr Oid kAnyEnum = 3500;
inline constexpr Oid kAnyRange = 3831;
inline constexpr Oid kAnyMultirange = 4537;
inline constexpr Oid kAnyCompatible = 5077;
inline constexpr Oid kAnyCompatibleArray = 5078;

// A type that is not built in has an even OID, and its array type the next one. The range of the OID says
// what kind of type it is, so that storing, comparing and resolving never need a catalog lookup.
inline constexpr Oid kFirstUser = 16384;  // Enums have the OIDs of their catalog objects.
inline constexpr Oid kUserEnd = Oid{1} << 30;
// The types of extensions have these OIDs in every database that installs them.
inline constexpr Oid kCitext = kUserEnd;
inline constexpr Oid kHstore = kUserEnd + 2;
inline constexpr Oid kLtree = kUserEnd + 4;
inline constexpr Oid kLquery = kUserEnd + 6;
inline constexpr Oid kLtxtquery = kUserEnd + 8;
// The type that a relation defines has the relation's OID plus kUserEnd.
inline constexpr Oid kFirstRelationType = kUserEnd + kFirstUser;

}  // namespace oid

// Added to the length or precision in the typmod of varchar, char and numeric.
inline constexpr int32_t kTypmodOffset = 4;

struct Type {
  Oid oid = oid::kInvalid;
  int32_t typmod = -1;  // In PostgreSQL's encoding. An array type carries the modifier of its elements.
  // Set if the value has passed the constraints of this domain, or of this array type of a domain. The fields
  // above then describe the base type, which alone matters to operators, storage and keys.
  Oid domain = oid::kInvalid;

  constexpr Type() = default;
  constexpr Type(Oid type_oid, int32_t modifier = -1, Oid domain_oid = oid::kInvalid)  // Implicit.
      : oid(type_oid), typmod(modifier), domain(domain_oid) {}
  constexpr Type GetBase() const { return {oid, typmod}; }
  // As pg_typeof() and pg_attribute show it.
  constexpr Type GetDeclared() const { return domain != oid::kInvalid ? Type(domain) : *this; }
  bool operator==(const Type&) const = default;
};

// How a Value holds a type. Types of one representation share their stored form, keys, order and hash, so a
// value of one can probe an index or hash table of another.
enum class Representation : uint8_t {
  // GetInteger(): bool (0 or 1), the integers, "char", oid, reg*, xid, date (days since 2000-01-01), time,
  // timestamp and timestamptz (microseconds since 2000-01-01), timetz, and enums (the label's rank).
  kInteger,
  kFloat,       // GetFloat(): float4 and float8.
  kNumeric,     // See numeric.h.
  kText,        // GetBytes(), valid UTF-8 without NUL: text, varchar, name, unknown, json, void and others.
  kPaddedText,  // GetBytes(): char(n), whose trailing spaces do not count in comparisons.
  kBytes,       // GetBytes(): bytea, uuid, inet, cidr, bit strings, tid and pg_lsn.
  kCaseInsensitiveText,  // GetBytes(): citext, which compares in lower case.
  kInterval,             // See datetime.h.
  kJsonb,                // See jsonb.h.
  kArray,                // See array.h. Includes int2vector and oidvector.
  kRecord,               // See record.h.
  kRange,                // See range.h.
  kMultirange,           // See multirange.h.
};

// A row of pg_type.
struct TypeInfo {
  Oid oid;
  std::string_view name;      // "int4"
  std::string_view sql_name;  // "integer"
  Representation representation;
  char category;  // pg_type.typcategory.
  bool is_preferred;
  int16_t length;  // pg_type.typlen.
  Oid element;     // kInvalid unless the type is an array or vector.
  Oid array;       // kInvalid if the type has no array type.
};

// Every built-in type, array types and pseudo-types included.
std::span<const TypeInfo> GetBuiltinTypes();
// By pg_type.typname or OID. Null if there is no such built-in type.
const TypeInfo* FindBuiltinType(std::string_view name);
const TypeInfo* FindBuiltinType(Oid type);
// Whether `name` is a type of PostgreSQL that Tusker lacks, which calls for 0A000 instead of 42704.
bool IsUnsupportedTypeName(std::string_view name);

// Null unless `type` is the type of an extension.
const TypeInfo* FindExtensionType(Oid type);

// These accept every type but domains.
Representation GetRepresentation(Oid type);
char GetTypeCategory(Oid type);
bool IsPreferredType(Oid type);
int16_t GetTypeLength(Oid type);
Oid GetElementType(Oid type);  // kInvalid unless `type` is an array or vector.
Oid GetArrayType(Oid type);    // kInvalid if there is none.
bool IsCollatable(Oid type);
bool IsComparable(Oid type);  // False for json, xml and others that have neither equality nor order.

constexpr bool IsEnumType(Oid type) {
  return type >= oid::kFirstUser && type < oid::kUserEnd && type % 2 == 0;
}
// Includes their array types.
constexpr bool IsExtensionType(Oid type) { return type >= oid::kUserEnd && type < oid::kFirstRelationType; }
constexpr bool IsCompositeType(Oid type) { return type >= oid::kFirstRelationType && type % 2 == 0; }
// Whether the values are those of record.h.
constexpr bool IsRowType(Oid type) { return type == oid::kRecord || IsCompositeType(type); }
// Built-in relations have no array types, and lend their OIDs to their row types.
constexpr Oid GetRelationType(Oid relation) {
  return relation < oid::kFirstUser ? relation : relation + oid::kUserEnd;
}
// The catalog object that defines `type` or its elements. 0 for a built-in type.
constexpr Oid GetTypeObjectOid(Oid type) {
  if (type < oid::kFirstUser) return oid::kInvalid;
  return (type & ~Oid{1}) - (type >= oid::kFirstRelationType ? oid::kUserEnd : 0);
}
inline bool IsArrayType(Oid type) { return GetElementType(type) != oid::kInvalid; }
constexpr bool IsIntegerType(Oid type) {
  return type == oid::kInt2 || type == oid::kInt4 || type == oid::kInt8;
}
constexpr bool IsOidAliasType(Oid type) {
  return type == oid::kRegproc || (type >= oid::kRegprocedure && type <= oid::kRegtype) ||
         type == oid::kRegnamespace || type == oid::kRegrole;
}

// Encodes the modifiers of the parser's type name, such as {10, 2} of numeric(10, 2), or the field mask and
// precision of an interval. Returns -1 for none. Throws if they are invalid for `type`.
int32_t EncodeTypmod(Oid type, std::span<const int32_t> modifiers);

class TypeContext;

// As format_type() does: "character varying(20)". Without `context`, an enum is named by its OID.
std::string FormatTypeName(Type type, TypeContext* context = nullptr);

}  // namespace tusker::sql
