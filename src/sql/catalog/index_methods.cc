#include "sql/catalog/index_methods.h"

#include "sql/functions/extensions/extensions.h"
#include "sql/types/range.h"

namespace tusker::sql {
namespace {

using namespace oid;
using enum IndexMethod;

constexpr OperatorClass kOperatorClasses[] = {
    {10000, kBtree, "array_ops", kAnyArray, true},
    {10003, kBtree, "bool_ops", kBool, true},
    {10004, kBtree, "bpchar_ops", kBpchar, true},
    {4219, kBtree, "bpchar_pattern_ops", kBpchar, false},
    {10006, kBtree, "bytea_ops", kBytea, true},
    {10007, kBtree, "char_ops", kChar, true},
    {10009, kBtree, "cidr_ops", kInet, false},
    {3122, kBtree, "date_ops", kDate, true},
    {10069, kBtree, "enum_ops", kAnyEnum, true},
    {10012, kBtree, "float4_ops", kFloat4, true},
    {3123, kBtree, "float8_ops", kFloat8, true},
    {10015, kBtree, "inet_ops", kInet, true},
    {1979, kBtree, "int2_ops", kInt2, true},
    {1978, kBtree, "int4_ops", kInt4, true},
    {3124, kBtree, "int8_ops", kInt8, true},
    {10022, kBtree, "interval_ops", kInterval, true},
    {10088, kBtree, "jsonb_ops", kJsonb, true},
    {10028, kBtree, "name_ops", kName, true},
    {3125, kBtree, "numeric_ops", kNumeric, true},
    {1981, kBtree, "oid_ops", kOid, true},
    {10032, kBtree, "oidvector_ops", kOidVector, true},
    {10036, kBtree, "record_image_ops", kRecord, false},
    {10034, kBtree, "record_ops", kRecord, true},
    {3126, kBtree, "text_ops", kText, true},
    {4217, kBtree, "text_pattern_ops", kText, false},
    {10038, kBtree, "time_ops", kTime, true},
    {3128, kBtree, "timestamp_ops", kTimestamp, true},
    {3127, kBtree, "timestamptz_ops", kTimestamptz, true},
    {10041, kBtree, "timetz_ops", kTimetz, true},
    {10065, kBtree, "uuid_ops", kUuid, true},
    {10044, kBtree, "varchar_ops", kText, false},
    {4218, kBtree, "varchar_pattern_ops", kText, false},
    {10053, kBtree, "xid8_ops", kXid8, true},
    {10059, kHash, "aclitem_ops", kAclitem, true},
    {10001, kHash, "array_ops", kAnyArray, true},
    {10048, kHash, "bool_ops", kBool, true},
    {10005, kHash, "bpchar_ops", kBpchar, true},
    {10058, kHash, "bpchar_pattern_ops", kBpchar, false},
    {10049, kHash, "bytea_ops", kBytea, true},
    {10008, kHash, "char_ops", kChar, true},
    {10054, kHash, "cid_ops", kCid, true},
    {10010, kHash, "cidr_ops", kInet, false},
    {10011, kHash, "date_ops", kDate, true},
    {10070, kHash, "enum_ops", kAnyEnum, true},
    {10013, kHash, "float4_ops", kFloat4, true},
    {10014, kHash, "float8_ops", kFloat8, true},
    {10016, kHash, "inet_ops", kInet, true},
    {10019, kHash, "int2_ops", kInt2, true},
    {10020, kHash, "int4_ops", kInt4, true},
    {10021, kHash, "int8_ops", kInt8, true},
    {10023, kHash, "interval_ops", kInterval, true},
    {10089, kHash, "jsonb_ops", kJsonb, true},
    {10029, kHash, "name_ops", kName, true},
    {10030, kHash, "numeric_ops", kNumeric, true},
    {10031, kHash, "oid_ops", kOid, true},
    {10033, kHash, "oidvector_ops", kOidVector, true},
    {10035, kHash, "record_ops", kRecord, true},
    {10037, kHash, "text_ops", kText, true},
    {10056, kHash, "text_pattern_ops", kText, false},
    {10039, kHash, "time_ops", kTime, true},
    {10046, kHash, "timestamp_ops", kTimestamp, true},
    {10040, kHash, "timestamptz_ops", kTimestamptz, true},
    {10042, kHash, "timetz_ops", kTimetz, true},
    {10066, kHash, "uuid_ops", kUuid, true},
    {10045, kHash, "varchar_ops", kText, false},
    {10057, kHash, "varchar_pattern_ops", kText, false},
    {10052, kHash, "xid8_ops", kXid8, true},
    {10051, kHash, "xid_ops", kXid, true},
    {10064, kGin, "array_ops", kAnyArray, true},
    {10090, kGin, "jsonb_ops", kJsonb, true},
    {10091, kGin, "jsonb_path_ops", kJsonb, false},
    {10132, kBrin, "bpchar_bloom_ops", kBpchar, false},
    {10131, kBrin, "bpchar_minmax_ops", kBpchar, true},
    {10093, kBrin, "bytea_bloom_ops", kBytea, false},
    {10092, kBrin, "bytea_minmax_ops", kBytea, true},
    {10095, kBrin, "char_bloom_ops", kChar, false},
    {10094, kBrin, "char_minmax_ops", kChar, true},
    {10138, kBrin, "date_bloom_ops", kDate, false},
    {10137, kBrin, "date_minmax_multi_ops", kDate, false},
    {10136, kBrin, "date_minmax_ops", kDate, true},
    {10117, kBrin, "float4_bloom_ops", kFloat4, false},
    {10116, kBrin, "float4_minmax_multi_ops", kFloat4, false},
    {10115, kBrin, "float4_minmax_ops", kFloat4, true},
    {10120, kBrin, "float8_bloom_ops", kFloat8, false},
    {10119, kBrin, "float8_minmax_multi_ops", kFloat8, false},
    {10118, kBrin, "float8_minmax_ops", kFloat8, true},
    {10129, kBrin, "inet_bloom_ops", kInet, false},
    {10130, kBrin, "inet_inclusion_ops", kInet, true},
    {10128, kBrin, "inet_minmax_multi_ops", kInet, false},
    {10127, kBrin, "inet_minmax_ops", kInet, false},
    {10103, kBrin, "int2_bloom_ops", kInt2, false},
    {10102, kBrin, "int2_minmax_multi_ops", kInt2, false},
    {10101, kBrin, "int2_minmax_ops", kInt2, true},
    {10106, kBrin, "int4_bloom_ops", kInt4, false},
    {10105, kBrin, "int4_minmax_multi_ops", kInt4, false},
    {10104, kBrin, "int4_minmax_ops", kInt4, true},
    {10100, kBrin, "int8_bloom_ops", kInt8, false},
    {10099, kBrin, "int8_minmax_multi_ops", kInt8, false},
    {10098, kBrin, "int8_minmax_ops", kInt8, true},
    {10147, kBrin, "interval_bloom_ops", kInterval, false},
    {10146, kBrin, "interval_minmax_multi_ops", kInterval, false},
    {10145, kBrin, "interval_minmax_ops", kInterval, true},
    {10097, kBrin, "name_bloom_ops", kName, false},
    {10096, kBrin, "name_minmax_ops", kName, true},
    {10155, kBrin, "numeric_bloom_ops", kNumeric, false},
    {10154, kBrin, "numeric_minmax_multi_ops", kNumeric, false},
    {10153, kBrin, "numeric_minmax_ops", kNumeric, true},
    {10111, kBrin, "oid_bloom_ops", kOid, false},
    {10110, kBrin, "oid_minmax_multi_ops", kOid, false},
    {10109, kBrin, "oid_minmax_ops", kOid, true},
    {10108, kBrin, "text_bloom_ops", kText, false},
    {10107, kBrin, "text_minmax_ops", kText, true},
    {10135, kBrin, "time_bloom_ops", kTime, false},
    {10134, kBrin, "time_minmax_multi_ops", kTime, false},
    {10133, kBrin, "time_minmax_ops", kTime, true},
    {10141, kBrin, "timestamp_bloom_ops", kTimestamp, false},
    {10140, kBrin, "timestamp_minmax_multi_ops", kTimestamp, false},
    {10139, kBrin, "timestamp_minmax_ops", kTimestamp, true},
    {10144, kBrin, "timestamptz_bloom_ops", kTimestamptz, false},
    {10143, kBrin, "timestamptz_minmax_multi_ops", kTimestamptz, false},
    {10142, kBrin, "timestamptz_minmax_ops", kTimestamptz, true},
    {10150, kBrin, "timetz_bloom_ops", kTimetz, false},
    {10149, kBrin, "timetz_minmax_multi_ops", kTimetz, false},
    {10148, kBrin, "timetz_minmax_ops", kTimetz, true},
    {10158, kBrin, "uuid_bloom_ops", kUuid, false},
    {10157, kBrin, "uuid_minmax_multi_ops", kUuid, false},
    {10156, kBrin, "uuid_minmax_ops", kUuid, true},
    {10076, kBtree, "range_ops", kAnyRange, true},
    {10077, kHash, "range_ops", kAnyRange, true},
    {10078, kGist, "range_ops", kAnyRange, true},
    {10080, kBtree, "multirange_ops", kAnyMultirange, true},
    {10082, kGist, "multirange_ops", kAnyMultirange, true},
    {10050, kBtree, "tid_ops", kTid, true},
    {9001, kGin, "gin_trgm_ops", kText, false},
    {9002, kGist, "gist_trgm_ops", kText, false},
    {10002, kBtree, "bit_ops", kBit, true},
    {10043, kBtree, "varbit_ops", kVarbit, true},
    {10017, kGist, "inet_ops", kInet, false},
    {9003, kBtree, "citext_ops", kCitext, true},
    {9004, kBtree, "citext_pattern_ops", kCitext, false},
    {9005, kHash, "citext_ops", kCitext, true},
    {9006, kBtree, "btree_hstore_ops", kHstore, true},
    {9007, kHash, "hash_hstore_ops", kHstore, true},
    {9008, kGin, "gin_hstore_ops", kHstore, true},
    {9009, kGist, "gist_hstore_ops", kHstore, true},
    {9010, kBtree, "ltree_ops", kLtree, true},
    {9011, kGist, "gist_ltree_ops", kLtree, true},
    {9012, kGist, "gist__ltree_ops", kLtree + 1, true},
};

}  // namespace

bool OperatorClass::AcceptsType(Oid key_type) const {
  if (type == kAnyArray) return IsArrayType(key_type);
  if (type == kAnyRange) return IsRangeType(key_type);
  if (type == kAnyMultirange) return IsMultirangeType(key_type);
  if (type == kAnyEnum) return IsEnumType(key_type);
  return type == key_type ||
         (type == kText && (key_type == kVarchar || (key_type == kCitext && !is_default))) ||
         (type == kInet && key_type == kCidr) || (type == kOid && IsOidAliasType(key_type));
}

std::string_view OperatorClass::GetExtensionName() const {
  return name.ends_with("_trgm_ops") ? kTrigramExtensionName : FindExtensionOfType(type);
}

std::span<const OperatorClass> GetOperatorClasses() { return kOperatorClasses; }

const OperatorClass* FindOperatorClass(IndexMethod method, const IndexKey& key) {
  for (const OperatorClass& candidate : kOperatorClasses) {
    if (candidate.method != method) continue;
    if (key.operator_class.empty() ? candidate.is_default && candidate.AcceptsType(key.type_oid)
                                   : candidate.name == key.operator_class)
      return &candidate;
  }
  return nullptr;
}

}  // namespace tusker::sql
