#include "sql/types/type.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "sql/types/bit_string.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"
#include "sql/types/type_context.h"

namespace tusker::sql {
namespace {

using enum Representation;

struct BaseType {
  Oid oid;
  std::string_view array_name;  // The type's own name follows the underscore.
  std::string_view sql_name;
  Representation representation;
  char category;
  int16_t length;
  Oid array;
  bool is_preferred = false;
  Oid element = oid::kInvalid;
};

constexpr BaseType kBaseTypes[] = {
    {oid::kBool, "_bool", "boolean", kInteger, 'B', 1, 1000, true},
    {oid::kBytea, "_bytea", "bytea", kBytes, 'U', -1, 1001},
    {oid::kChar, "_char", "\"char\"", kInteger, 'Z', 1, 1002},
    {oid::kName, "_name", "name", kText, 'S', 64, 1003},
    {oid::kInt8, "_int8", "bigint", kInteger, 'N', 8, 1016},
    {oid::kInt2, "_int2", "smallint", kInteger, 'N', 2, 1005},
    {oid::kInt2Vector, "_int2vector", "int2vector", kArray, 'A', -1, 1006, false, oid::kInt2},
    {oid::kInt4, "_int4", "integer", kInteger, 'N', 4, 1007},
    {oid::kRegproc, "_regproc", "regproc", kInteger, 'N', 4, 1008},
    {oid::kText, "_text", "text", kText, 'S', -1, 1009, true},
    {oid::kOid, "_oid", "oid", kInteger, 'N', 4, 1028, true},
    {oid::kXid, "_xid", "xid", kInteger, 'U', 4, 1011},
    {oid::kCid, "_cid", "cid", kInteger, 'U', 4, 1012},
    {oid::kOidVector, "_oidvector", "oidvector", kArray, 'A', -1, 1013, false, oid::kOid},
    {oid::kJson, "_json", "json", kText, 'U', -1, 199},
    {oid::kPgNodeTree, "_pg_node_tree", "pg_node_tree", kText, 'Z', -1, 0},
    {oid::kXml, "_xml", "xml", kText, 'U', -1, 143},
    {oid::kCidr, "_cidr", "cidr", kBytes, 'I', -1, 651},
    {oid::kBit, "_bit", "bit", kBytes, 'V', -1, 1561},
    {oid::kVarbit, "_varbit", "bit varying", kBytes, 'V', -1, 1563, true},
    {oid::kFloat4, "_float4", "real", kFloat, 'N', 4, 1021},
    {oid::kFloat8, "_float8", "double precision", kFloat, 'N', 8, 1022, true},
    {oid::kUnknown, "_unknown", "unknown", kText, 'X', -2, 0},
    {oid::kInet, "_inet", "inet", kBytes, 'I', -1, 1041, true},
    {oid::kAclitem, "_aclitem", "aclitem", kText, 'U', 12, 1034},
    {oid::kBpchar, "_bpchar", "character", kPaddedText, 'S', -1, 1014},
    {oid::kVarchar, "_varchar", "character varying", kText, 'S', -1, 1015},
    {oid::kDate, "_date", "date", kInteger, 'D', 4, 1182},
    {oid::kTime, "_time", "time without time zone", kInteger, 'D', 8, 1183},
    {oid::kTimestamp, "_timestamp", "timestamp without time zone", kInteger, 'D', 8, 1115},
    {oid::kTimestamptz, "_timestamptz", "timestamp with time zone", kInteger, 'D', 8, 1185, true},
    {oid::kInterval, "_interval", "interval", kInterval, 'T', 16, 1187, true},
    {oid::kTimetz, "_timetz", "time with time zone", kInteger, 'D', 12, 1270},
    {oid::kNumeric, "_numeric", "numeric", kNumeric, 'N', -1, 1231},
    {oid::kRegprocedure, "_regprocedure", "regprocedure", kInteger, 'N', 4, 2207},
    {oid::kRegoper, "_regoper", "regoper", kInteger, 'N', 4, 2208},
    {oid::kRegoperator, "_regoperator", "regoperator", kInteger, 'N', 4, 2209},
    {oid::kRegclass, "_regclass", "regclass", kInteger, 'N', 4, 2210},
    {oid::kRegtype, "_regtype", "regtype", kInteger, 'N', 4, 2211},
    {oid::kRecord, "_record", "record", kRecord, 'P', -1, 2287},
    {oid::kAny, "_any", "\"any\"", kText, 'P', 4, 0},
    {oid::kAnyArray, "_anyarray", "anyarray", kArray, 'P', -1, 0},
    {oid::kVoid, "_void", "void", kText, 'P', 4, 0},
    {oid::kTrigger, "_trigger", "trigger", kText, 'P', 4, 0},
    {oid::kAnyElement, "_anyelement", "anyelement", kText, 'P', 4, 0},
    {oid::kAnyNonArray, "_anynonarray", "anynonarray", kText, 'P', 4, 0},
    {oid::kUuid, "_uuid", "uuid", kBytes, 'U', 16, 2951},
    {oid::kAnyEnum, "_anyenum", "anyenum", kInteger, 'P', 4, 0},
    {oid::kJsonb, "_jsonb", "jsonb", kJsonb, 'U', -1, 3807},
    {oid::kRegnamespace, "_regnamespace", "regnamespace", kInteger, 'N', 4, 4090},
    {oid::kRegrole, "_regrole", "regrole", kInteger, 'N', 4, 4097},
    {oid::kPgLsn, "_pg_lsn", "pg_lsn", kBytes, 'U', 8, 3221},
    {oid::kXid8, "_xid8", "xid8", kInteger, 'U', 8, 271},
    {oid::kInt4Range, "_int4range", "int4range", kRange, 'R', -1, 3905},
    {oid::kNumericRange, "_numrange", "numrange", kRange, 'R', -1, 3907},
    {oid::kTimestampRange, "_tsrange", "tsrange", kRange, 'R', -1, 3909},
    {oid::kTimestamptzRange, "_tstzrange", "tstzrange", kRange, 'R', -1, 3911},
    {oid::kDateRange, "_daterange", "daterange", kRange, 'R', -1, 3913},
    {oid::kInt8Range, "_int8range", "int8range", kRange, 'R', -1, 3927},
    {oid::kInt4Multirange, "_int4multirange", "int4multirange", kMultirange, 'R', -1, 6150},
    {oid::kNumericMultirange, "_nummultirange", "nummultirange", kMultirange, 'R', -1, 6151},
    {oid::kTimestampMultirange, "_tsmultirange", "tsmultirange", kMultirange, 'R', -1, 6152},
    {oid::kTimestamptzMultirange, "_tstzmultirange", "tstzmultirange", kMultirange, 'R', -1, 6153},
    {oid::kDateMultirange, "_datemultirange", "datemultirange", kMultirange, 'R', -1, 6155},
    {oid::kInt8Multirange, "_int8multirange", "int8multirange", kMultirange, 'R', -1, 6157},
    {oid::kAnyMultirange, "_anymultirange", "anymultirange", kMultirange, 'P', -1, 0},
    {oid::kTid, "_tid", "tid", kBytes, 'U', 6, 1010},
    {oid::kAnyRange, "_anyrange", "anyrange", kRange, 'P', -1, 0},
    {oid::kAnyCompatible, "_anycompatible", "anycompatible", kText, 'P', 4, 0},
    {oid::kAnyCompatibleArray, "_anycompatiblearray", "anycompatiblearray", kArray, 'P', -1, 0},
};

constexpr size_t kTypeCount =
    std::size(kBaseTypes) + std::count_if(std::begin(kBaseTypes), std::end(kBaseTypes),
                                          [](const BaseType& base) { return base.array != oid::kInvalid; });

constexpr auto kTypes = [] {
  std::array<TypeInfo, kTypeCount> types{};
  size_t count = 0;
  for (const BaseType& base : kBaseTypes) {
    types[count++] = {base.oid,      base.array_name.substr(1), base.sql_name, base.representation,
                      base.category, base.is_preferred,         base.length,   base.element,
                      base.array};
    if (base.array == oid::kInvalid) continue;
    types[count++] = {
        base.array, base.array_name, base.array_name, kArray, base.oid == oid::kRecord ? 'P' : 'A', false,
        -1,         base.oid,        oid::kInvalid};
  }
  return types;
}();

// For each OID, one more than its index in kTypes, or 0.
constexpr auto kTypeIndexes = [] {
  std::array<uint8_t, std::ranges::max(kTypes, {}, &TypeInfo::oid).oid + 1> indexes{};
  for (size_t index = 0; index < kTypes.size(); ++index) indexes[kTypes[index].oid] = index + 1;
  return indexes;
}();

// In the order of their OIDs.
constexpr TypeInfo kExtensionTypes[] = {
    {oid::kCitext, "citext", "citext", kCaseInsensitiveText, 'S', false, -1, 0, oid::kCitext + 1},
    {oid::kHstore, "hstore", "hstore", kJsonb, 'U', false, -1, 0, oid::kHstore + 1},
    {oid::kLtree, "ltree", "ltree", kText, 'U', false, -1, 0, oid::kLtree + 1},
    {oid::kLquery, "lquery", "lquery", kText, 'U', false, -1, 0, oid::kLquery + 1},
    {oid::kLtxtquery, "ltxtquery", "ltxtquery", kText, 'U', false, -1, 0, oid::kLtxtquery + 1},
};

struct UnsupportedType {
  std::string_view name;
  Oid oid;
  Oid array_oid;
};

// tests/sql/test_missing_features.py compares this list with PostgreSQL's catalog.
constexpr UnsupportedType kUnsupportedTypes[] = {{"anycompatiblemultirange", 4538, 0},
                                                 {"anycompatiblenonarray", 5079, 0},
                                                 {"anycompatiblerange", 5080, 0},

                                                 {"box", 603, 1020},

                                                 {"circle", 718, 719},
                                                 {"cstring", 2275, 1263},
                                                 {"event_trigger", 3838, 0},
                                                 {"fdw_handler", 3115, 0},
                                                 {"gtsvector", 3642, 3644},
                                                 {"index_am_handler", 325, 0},
                                                 {"internal", 2281, 0},
                                                 {"jsonpath", 4072, 4073},
                                                 {"language_handler", 2280, 0},
                                                 {"line", 628, 629},
                                                 {"lseg", 601, 1018},
                                                 {"macaddr", 829, 1040},
                                                 {"macaddr8", 774, 775},
                                                 {"money", 790, 791},
                                                 {"path", 602, 1019},
                                                 {"pg_brin_bloom_summary", 4600, 0},
                                                 {"pg_brin_minmax_multi_summary", 4601, 0},
                                                 {"pg_ddl_command", 32, 0},
                                                 {"pg_dependencies", 3402, 0},
                                                 {"pg_mcv_list", 5017, 0},
                                                 {"pg_ndistinct", 3361, 0},
                                                 {"pg_snapshot", 5038, 5039},
                                                 {"point", 600, 1017},
                                                 {"polygon", 604, 1027},
                                                 {"refcursor", 1790, 2201},
                                                 {"regcollation", 4191, 4192},
                                                 {"regconfig", 3734, 3735},
                                                 {"regdictionary", 3769, 3770},
                                                 {"table_am_handler", 269, 0},
                                                 {"tsm_handler", 3310, 0},
                                                 {"tsquery", 3615, 3645},
                                                 {"tsvector", 3614, 3643},
                                                 {"txid_snapshot", 2970, 2949}};

[[noreturn]] void ThrowUnknownType(Oid type) {
  for (const auto& [name, base_oid, array_oid] : kUnsupportedTypes) {
    if (type == base_oid || (type == array_oid && type != oid::kInvalid))
      ThrowNotSupported(fmt::format("type {}{}", name, type == base_oid ? "" : "[]"));
  }
  ThrowError(sqlstate::kUndefinedObject, "type with OID {} does not exist", type);
}

const TypeInfo& GetTraits(Oid type) {
  static constexpr TypeInfo kEnum{0, "", "", kInteger, 'E', false, 4, 0, 0};
  static constexpr TypeInfo kComposite{0, "", "", kRecord, 'C', false, -1, 0, 0};
  static constexpr TypeInfo kUserArray{0, "", "", kArray, 'A', false, -1, 0, 0};
  if (type >= oid::kFirstUser) {
    if (type % 2 != 0) return kUserArray;
    if (!IsExtensionType(type)) return IsEnumType(type) ? kEnum : kComposite;
  }
  const TypeInfo* info = type >= oid::kFirstUser ? FindExtensionType(type) : FindBuiltinType(type);
  if (info == nullptr) ThrowUnknownType(type);
  return *info;
}

std::string FormatIntervalFields(int mask) {
  if (mask == kIntervalAllFields) return "";
  constexpr std::pair<int, const char*> kFields[] = {
      {kIntervalYear, "year"}, {kIntervalMonth, "month"},   {kIntervalDay, "day"},
      {kIntervalHour, "hour"}, {kIntervalMinute, "minute"}, {kIntervalSecond, "second"}};
  std::string first;
  std::string last;
  for (const auto& [bit, name] : kFields) {
    if ((mask & bit) != 0) (first.empty() ? first : last) = name;
  }
  return " " + first + (last.empty() ? "" : " to " + last);
}

int32_t ClampPrecision(int32_t precision) {
  if (precision < 0)
    ThrowError(sqlstate::kInvalidParameterValue, "precision {} must not be negative", precision);
  return std::min(precision, 6);
}

}  // namespace

std::span<const TypeInfo> GetBuiltinTypes() { return kTypes; }

const TypeInfo* FindBuiltinType(std::string_view name) {
  for (const TypeInfo& info : kTypes) {
    if (info.name == name) return &info;
  }
  return nullptr;
}

const TypeInfo* FindBuiltinType(Oid type) {
  return type < kTypeIndexes.size() && kTypeIndexes[type] != 0 ? &kTypes[kTypeIndexes[type] - 1] : nullptr;
}

const TypeInfo* FindExtensionType(Oid type) {
  const size_t index = (type - oid::kUserEnd) / 2;
  return type % 2 == 0 && index < std::size(kExtensionTypes) ? &kExtensionTypes[index] : nullptr;
}

bool IsUnsupportedTypeName(std::string_view name) {
  return std::ranges::count(kUnsupportedTypes, name, &UnsupportedType::name) > 0;
}

Representation GetRepresentation(Oid type) { return GetTraits(type).representation; }
char GetTypeCategory(Oid type) { return GetTraits(type).category; }
bool IsPreferredType(Oid type) { return GetTraits(type).is_preferred; }
int16_t GetTypeLength(Oid type) { return GetTraits(type).length; }

Oid GetElementType(Oid type) {
  if (type >= oid::kFirstUser) return type % 2 == 0 ? oid::kInvalid : type - 1;
  const TypeInfo* info = FindBuiltinType(type);
  return info == nullptr ? oid::kInvalid : info->element;
}

Oid GetArrayType(Oid type) {
  return type >= oid::kFirstUser && type % 2 == 0 ? type + 1 : GetTraits(type).array;
}

bool IsCollatable(Oid type) {
  return type == oid::kPgNodeTree || GetTypeCategory(IsArrayType(type) ? GetElementType(type) : type) == 'S';
}

bool IsComparable(Oid type) {
  if (IsArrayType(type)) type = GetElementType(type);
  return type != oid::kJson && type != oid::kVoid && type != oid::kXml && type != oid::kLquery &&
         type != oid::kLtxtquery;
}

int32_t EncodeTypmod(Oid type, std::span<const int32_t> modifiers) {
  if (modifiers.empty()) return -1;
  if (IsArrayType(type)) type = GetElementType(type);
  const size_t allowed_count = type == oid::kNumeric || type == oid::kInterval ? 2 : 1;
  if (modifiers.size() > allowed_count) ThrowError(sqlstate::kInvalidParameterValue, "invalid type modifier");
  const int32_t first = modifiers[0];
  switch (type) {
    case oid::kBpchar:
    case oid::kVarchar: {
      constexpr int32_t kMaxLength = 10'485'760;
      const char* name = type == oid::kBpchar ? "char" : "varchar";
      if (first < 1)
        ThrowError(sqlstate::kInvalidParameterValue, "length for type {} must be at least 1", name);
      if (first > kMaxLength) {
        ThrowError(sqlstate::kInvalidParameterValue, "length for type {} cannot exceed {}", name, kMaxLength);
      }
      return first + kTypmodOffset;
    }
    case oid::kBit:
    case oid::kVarbit:
      if (first < 1 || first > kMaxBitCount)
        ThrowError(sqlstate::kInvalidParameterValue, "length for type {} must be between 1 and {}",
                   FormatTypeName(type), kMaxBitCount);
      return first;
    case oid::kNumeric: {
      const int32_t scale = modifiers.size() > 1 ? modifiers[1] : 0;
      if (first < 1 || first > 1000) {
        ThrowError(sqlstate::kInvalidParameterValue, "NUMERIC precision {} must be between 1 and 1000",
                   first);
      }
      if (scale < -1000 || scale > 1000) {
        ThrowError(sqlstate::kInvalidParameterValue, "NUMERIC scale {} must be between -1000 and 1000",
                   scale);
      }
      return ((first << 16) | (scale & 0x7ff)) + kTypmodOffset;
    }
    case oid::kTime:
    case oid::kTimetz:
    case oid::kTimestamp:
    case oid::kTimestamptz:
      return ClampPrecision(first);
    case oid::kInterval:
      if (first <= 0 || first > kIntervalAllFields) {
        ThrowError(sqlstate::kInvalidParameterValue, "invalid INTERVAL type modifier");
      }
      if (modifiers.size() == 1 && first == kIntervalAllFields) return -1;
      return (first << 16) | (modifiers.size() > 1 ? ClampPrecision(modifiers[1]) : kIntervalFullPrecision);
    default:
      ThrowError(sqlstate::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                 FormatTypeName(type));
  }
}

std::string FormatTypeName(Type type, TypeContext* context) {
  if (IsArrayType(type.oid) && type.oid != oid::kInt2Vector && type.oid != oid::kOidVector) {
    return FormatTypeName({GetElementType(type.oid), type.typmod}, context) + "[]";
  }
  const TypeInfo* info = FindBuiltinType(type.oid);
  if (info == nullptr) {
    auto name = context == nullptr ? std::nullopt : context->FindObjectName(oid::kRegtype, type.oid);
    if (name) return *name;
    info = FindExtensionType(type.oid);
    return info != nullptr ? std::string(info->name) : std::to_string(type.oid);
  }
  const std::string_view name = info->sql_name;
  if (type.typmod < 0) return std::string(name);
  switch (type.oid) {
    case oid::kBpchar:
    case oid::kVarchar:
      return fmt::format("{}({})", name, type.typmod - kTypmodOffset);
    case oid::kBit:
    case oid::kVarbit:
      return fmt::format("{}({})", name, type.typmod);
    case oid::kNumeric:
      return fmt::format("numeric({},{})", GetTypmodPrecision(type.typmod), GetTypmodScale(type.typmod));
    case oid::kTime:
    case oid::kTimetz:
    case oid::kTimestamp:
    case oid::kTimestamptz:
      return fmt::format("{}({}){}", name.substr(0, name.find(' ')), type.typmod,
                         name.substr(name.find(' ')));
    case oid::kInterval: {
      const int precision = type.typmod & 0xffff;
      return "interval" + FormatIntervalFields(type.typmod >> 16) +
             (precision == kIntervalFullPrecision ? "" : fmt::format("({})", precision));
    }
    default:
      return std::string(name);
  }
}

}  // namespace tusker::sql
