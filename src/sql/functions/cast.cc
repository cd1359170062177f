#include "sql/functions/cast.h"

#include <cmath>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/types/array.h"
#include "sql/types/bit_string.h"
#include "sql/types/format.h"
#include "sql/types/jsonb.h"
#include "sql/types/multirange.h"
#include "sql/types/numeric.h"
#include "sql/types/record.h"
#include "sql/types/scalar_format.h"

namespace tusker::sql {
namespace {

using namespace oid;
using enum CastContext;

// A conversion serves several pairs of types, and reads the pair from its call.
template <auto kFunction>
constexpr Function kConversion = Define<kFunction>("cast", {kAny}, kAny);
template <auto kFunction>
constexpr Function kStableConversion = kConversion<kFunction>.Stable();

struct Conversion {
  const Function* function;  // Null if the value is unchanged.
  CastContext context;       // The weakest that allows it.
};

int64_t NarrowInteger(const FunctionCall& call, int64_t value) {
  return CheckInteger(call.result_type.oid, value);
}

double ConvertIntegerToFloat(const FunctionCall& call, int64_t value) {
  return call.result_type.oid == kFloat4 ? static_cast<float>(value) : static_cast<double>(value);
}

Value ConvertIntegerToNumeric(int64_t value) { return Value::FromDecimal(value, 0); }

int64_t RoundFloatToInteger(const FunctionCall& call, double value) {
  if (!(std::abs(value) < 1e30)) ThrowIntegerOverflow(call.result_type.oid);
  return CheckInteger(call.result_type.oid, static_cast<Int128>(std::rint(value)));
}

double NarrowFloat(double value) { return CheckFloat(kFloat4, value, std::isinf(value), value == 0); }

Value RoundFloatToNumeric(const FunctionCall& call, double value) {
  return ConvertFloatToNumeric(value, call.argument_types[0].oid == kFloat4 ? 6 : 15, call.arena);
}

int64_t RoundNumericToInteger(const FunctionCall& call, Value value) {
  if (!IsFiniteNumeric(value)) {
    ThrowError(sqlstate::kFeatureNotSupported, "cannot convert {} to {}",
               GetNumericKind(value) == NumericKind::kNan ? "NaN" : "infinity",
               FormatTypeName(call.result_type.oid));
  }
  const std::optional<int64_t> integer = ConvertNumericToInteger(value, call.arena);
  if (!integer) ThrowIntegerOverflow(call.result_type.oid);
  return CheckInteger(call.result_type.oid, *integer);
}

Value ConvertThroughText(const FunctionCall& call, Value value) {
  return ParseText(call.result_type.oid, FormatArgument(call, &value, 0), call.context, call.arena)
      .CopyTo(call.arena);
}

Value ParseString(const FunctionCall& call, std::string_view text) {
  return ParseText(call.result_type.GetBase(), text, call.context, call.arena);
}

Value ParseStringWithoutTypmod(const FunctionCall& call, std::string_view text) {
  if (call.argument_types[0].oid == kBpchar)
    text = GetTypeCategory(call.result_type.oid) == 'S' ? TrimPadding(text) : GetBpcharText(text);
  return ParseText(call.result_type.oid, text, call.context, call.arena);
}

int64_t ConvertIntegerToOid(const FunctionCall& call, int64_t value) {
  if (call.argument_types[0].oid == kInt8 && (value < 0 || value > UINT32_MAX)) {
    ThrowError(sqlstate::kNumericValueOutOfRange, "OID out of range");
  }
  return static_cast<uint32_t>(value);
}

int32_t ConvertOidToInt4(int64_t value) { return static_cast<int32_t>(value); }
uint32_t ConvertXid8ToXid(int64_t value) { return static_cast<uint32_t>(value); }
bool ConvertIntegerToBool(int64_t value) { return value != 0; }
std::string_view ConvertBoolToText(bool value) { return value ? "true" : "false"; }
int8_t ConvertCharToInteger(int64_t value) { return static_cast<int8_t>(value); }

uint8_t ConvertIntegerToChar(int64_t value) {
  if (value != static_cast<int8_t>(value)) ThrowIntegerOverflow(kChar);
  return static_cast<uint8_t>(value);
}

Value ConvertCharToBpchar(const FunctionCall& call, Value value) {
  return value.GetInteger() == 0 ? Value::FromBytes(kEmptyCharByte) : ConvertThroughText(call, value);
}

std::string ConvertInetToText(Value value) {
  std::string text;
  FormatInet(value, InetPrefix::kAlways, text);
  return text;
}

Value ConvertToNetwork(const FunctionCall& call, Value inet) { return ConvertInetToCidr(inet, call.arena); }

// The rightmost bits, or the value with its sign extended.
Value ConvertIntegerToBits(const FunctionCall& call, int64_t value) {
  const size_t bit_count = std::max(call.result_type.typmod, 1);
  ReserveScratchMemory(bit_count);
  std::string digits(bit_count, '0');
  for (auto digit = digits.rbegin(); digit != digits.rend(); ++digit, value >>= 1)
    *digit = static_cast<char>('0' + (value & 1));
  return MakeBitString(digits, call.arena);
}

int64_t ConvertBitsToInteger(const FunctionCall& call, Value value) {
  const Oid type = call.result_type.oid;
  if (GetBitCount(value) > size_t{8} * GetTypeLength(type)) ThrowIntegerOverflow(type);
  uint64_t bits = 0;
  for (const char digit : GetBitDigits(value)) bits = bits << 1 | (digit & 1);
  return type == kInt4 ? static_cast<int32_t>(bits) : static_cast<int64_t>(bits);
}

// Unlike a cast without a function, it tells the planner that the two types compare differently.
Value RelabelValue(Value value) { return value; }

// Between date, time, timetz, timestamp and timestamptz, by way of the local timestamp.
std::optional<int64_t> ConvertDatetime(const FunctionCall& call, int64_t value) {
  const Oid source = call.argument_types[0].oid;
  const Oid target = call.result_type.oid;
  if (source == kTimetz) return UnpackTimetz(value).time_us;
  if (source == kTime) {
    return PackTimetz(
        {value, call.context.GetTimeZone().GetOffsetSecondsAtUtc(call.context.GetTransactionTimestamp())});
  }
  int64_t local = value;
  if (source == kDate) local = ConvertDateToTimestamp(value);
  if (source == kTimestamptz) local = ConvertUtcToLocal(value, call.context.GetTimeZone());
  if (target == kDate) return ConvertTimestampToDate(local);
  if (target == kTimestamp) return local;
  if (target == kTimestamptz) return ConvertLocalToUtc(local, call.context.GetTimeZone());
  if (!IsFiniteTimestamp(local)) return {};
  const int64_t time_us = ModuloFloor(local, kUsPerDay);
  return target == kTime ? time_us
                         : PackTimetz({time_us, static_cast<int32_t>((local - value) / kUsPerSecond)});
}

Interval ConvertTimeToInterval(int64_t time_us) { return {time_us}; }
int64_t ConvertIntervalToTime(Interval interval) { return ModuloFloor(interval.time_us, kUsPerDay); }

Value ConvertJsonbToScalar(const FunctionCall& call, JsonbView value) {
  const JsonKind kind = value.GetKind();
  const Oid target = call.result_type.oid;
  if (target == kBool ? kind != JsonKind::kTrue && kind != JsonKind::kFalse : kind != JsonKind::kNumber) {
    ThrowError(sqlstate::kInvalidParameterValue, "cannot cast jsonb {} to type {}", GetJsonKindName(kind),
               FormatTypeName(target));
  }
  if (target == kBool) return Value::FromBool(kind == JsonKind::kTrue);
  return CastValue(value.GetNumber(), kNumeric, target, kExplicit, call.context, call.arena);
}

Value ConvertRangeToMultirange(const FunctionCall& call, Value range) {
  return MakeMultirange(call.result_type.oid, {&range, 1}, call.arena);
}

Value ConvertArrayToVector(const FunctionCall& call, const ArrayView& array) {
  const std::span<Value> elements = array.GetElements(call.arena);
  if (array.GetDimensions().size() > 1 || std::ranges::any_of(elements, &Value::IsNull))
    ThrowError(sqlstate::kDatatypeMismatch, "array is not a valid {}", FormatTypeName(call.result_type.oid));
  return MakeVector(array.GetElementType(), elements, call.arena);
}

Value ConvertArray(const FunctionCall& call, const ArrayView& array) {
  const Type source = array.GetElementType();
  const Oid target = GetElementType(call.result_type.oid);
  const std::optional<Cast> cast = FindCast(source, target, kExplicit);
  if (!cast)
    ThrowError(sqlstate::kCannotCoerce, "cannot cast type {} to {}", FormatTypeName(source),
               FormatTypeName(target));
  const FunctionCall element_call{call.context, call.arena, {&source, 1}, target};
  const std::span<Value> elements = array.GetElements(call.arena);
  for (Value& element : elements) {
    if (cast->conversion != nullptr && !element.IsNull())
      element = cast->conversion->scalar(element_call, &element);
  }
  return MakeArray(target, elements, array.GetDimensions(), call.arena);
}

Value ConvertRecord(const FunctionCall& call, Value record) {
  const std::span<const CompositeField> declared = call.context.GetCompositeFields(call.result_type.oid);
  const std::span<RecordField> fields = ReadRecordFields(record, call.arena);
  if (fields.size() != declared.size()) {
    ThrowError(sqlstate::kCannotCoerce, "cannot cast a record of {} fields to type {}, which has {}",
               fields.size(), FormatTypeName(call.result_type.oid, &call.context), declared.size());
  }
  for (size_t index = 0; index < fields.size(); ++index) {
    const auto& [name, type] = declared[index];
    const RecordField field = fields[index];
    fields[index] = {name, type.oid,
                     CastValue(field.value, field.value.IsNull() ? type.oid : field.type, type, kAssignment,
                               call.context, call.arena)};
  }
  return MakeRecord(fields, call.arena);
}

template <bool kIsExplicit>
Value CoerceToTypmod(const FunctionCall& call, Value value) {
  return ApplyTypmod(call.result_type, value, kIsExplicit, call.arena);
}

// A number casts implicitly to a type of higher rank. Zero for other types.
int GetNumberRank(Oid type) {
  constexpr Oid kOrder[] = {kInt2, kInt4, kInt8, kNumeric, kFloat4, kFloat8};
  const Oid* position = std::find(std::begin(kOrder), std::end(kOrder), type);
  return position == std::end(kOrder) ? 0 : static_cast<int>(position - kOrder) + 1;
}

const Function* GetNumberConversion(Oid source, Oid target) {
  if (IsIntegerType(source)) {
    if (IsIntegerType(target))
      return GetNumberRank(source) < GetNumberRank(target) ? nullptr : &kConversion<NarrowInteger>;
    return target == kNumeric ? &kConversion<ConvertIntegerToNumeric> : &kConversion<ConvertIntegerToFloat>;
  }
  if (source == kNumeric)
    return IsIntegerType(target) ? &kConversion<RoundNumericToInteger> : &kConversion<ConvertThroughText>;
  if (IsIntegerType(target)) return &kConversion<RoundFloatToInteger>;
  if (target == kNumeric) return &kConversion<RoundFloatToNumeric>;
  return target == kFloat8 ? nullptr : &kConversion<NarrowFloat>;
}

struct PairConversion {
  Oid source;
  Oid target;
  Conversion conversion;
};

constexpr PairConversion kPairConversions[] = {
    {kInt4, kBool, {&kConversion<ConvertIntegerToBool>, kExplicit}},
    {kBool, kInt4, {nullptr, kExplicit}},
    {kChar, kInt4, {&kConversion<ConvertCharToInteger>, kExplicit}},
    {kInt4, kChar, {&kConversion<ConvertIntegerToChar>, kExplicit}},
    {kChar, kBpchar, {&kConversion<ConvertCharToBpchar>, kAssignment}},
    {kChar, kText, {&kConversion<ConvertThroughText>, kImplicit}},
    {kXid8, kXid, {&kConversion<ConvertXid8ToXid>, kExplicit}},
    {kPgNodeTree, kText, {nullptr, kImplicit}},
    {kRegproc, kRegprocedure, {nullptr, kImplicit}},
    {kRegprocedure, kRegproc, {nullptr, kImplicit}},
    {kRegoper, kRegoperator, {nullptr, kImplicit}},
    {kRegoperator, kRegoper, {nullptr, kImplicit}},
    {kText, kRegclass, {&kStableConversion<ParseStringWithoutTypmod>, kImplicit}},
    {kVarchar, kRegclass, {&kStableConversion<ParseStringWithoutTypmod>, kImplicit}},
    {kDate, kTimestamp, {&kConversion<ConvertDatetime>, kImplicit}},
    {kDate, kTimestamptz, {&kStableConversion<ConvertDatetime>, kImplicit}},
    {kTimestamp, kTimestamptz, {&kStableConversion<ConvertDatetime>, kImplicit}},
    {kTimestamp, kDate, {&kConversion<ConvertDatetime>, kAssignment}},
    {kTimestamp, kTime, {&kConversion<ConvertDatetime>, kAssignment}},
    {kTimestamptz, kDate, {&kStableConversion<ConvertDatetime>, kAssignment}},
    {kTimestamptz, kTime, {&kStableConversion<ConvertDatetime>, kAssignment}},
    {kTimestamptz, kTimetz, {&kStableConversion<ConvertDatetime>, kAssignment}},
    {kTimestamptz, kTimestamp, {&kStableConversion<ConvertDatetime>, kAssignment}},
    {kTime, kTimetz, {&kStableConversion<ConvertDatetime>, kImplicit}},
    {kTimetz, kTime, {&kConversion<ConvertDatetime>, kAssignment}},
    {kTime, kInterval, {&kConversion<ConvertTimeToInterval>, kImplicit}},
    {kInterval, kTime, {&kConversion<ConvertIntervalToTime>, kAssignment}},
    {kJson, kJsonb, {&kConversion<ParseStringWithoutTypmod>, kAssignment}},
    {kJsonb, kJson, {&kConversion<ConvertThroughText>, kAssignment}},
    {kCidr, kInet, {nullptr, kImplicit}},
    {kInet, kCidr, {&kConversion<ConvertToNetwork>, kAssignment}},
    {kBit, kVarbit, {nullptr, kImplicit}},
    {kVarbit, kBit, {nullptr, kImplicit}},
    {kInt4, kBit, {&kConversion<ConvertIntegerToBits>, kExplicit}},
    {kInt8, kBit, {&kConversion<ConvertIntegerToBits>, kExplicit}},
    {kBit, kInt4, {&kConversion<ConvertBitsToInteger>, kExplicit}},
    {kBit, kInt8, {&kConversion<ConvertBitsToInteger>, kExplicit}},
    {kXml, kText, {&kConversion<RelabelValue>, kAssignment}},
    {kXml, kVarchar, {&kConversion<RelabelValue>, kAssignment}},
    {kCitext, kText, {&kConversion<RelabelValue>, kImplicit}},
    {kCitext, kVarchar, {&kConversion<RelabelValue>, kImplicit}},
    {kTextArray, kHstore, {&kConversion<ConvertArrayToHstore>, kExplicit}},
    {kHstore, kJson, {&kConversion<ConvertHstoreToJson>, kExplicit}},
    {kHstore, kJsonb, {&kConversion<RelabelValue>, kExplicit}},
};

std::optional<Conversion> FindStringConversion(Oid source, Oid target) {
  const bool is_source_string = GetTypeCategory(source) == 'S';
  const bool is_target_string = GetTypeCategory(target) == 'S';
  if (is_source_string && is_target_string) {
    if (source == kCitext || target == kCitext)
      return Conversion{&kConversion<ParseStringWithoutTypmod>, kAssignment};
    const bool is_unchanged = source != kBpchar && target != kName;
    return Conversion{is_unchanged ? nullptr : &kConversion<ParseStringWithoutTypmod>,
                      source == kName && target != kText ? kAssignment : kImplicit};
  }
  if (is_source_string) {
    return Conversion{IsInputImmutable(target) ? &kConversion<ParseStringWithoutTypmod>
                                               : &kStableConversion<ParseStringWithoutTypmod>,
                      target == kChar && source != kName ? kAssignment : kExplicit};
  }
  if (!is_target_string) return {};
  if (source == kBool && target != kName) return Conversion{&kConversion<ConvertBoolToText>, kAssignment};
  if (source == kInet && target != kName) return Conversion{&kConversion<ConvertInetToText>, kAssignment};
  const bool is_immutable = IsInputImmutable(source) && source != kRecord && source != kInterval &&
                            GetElementType(source) != kInterval;
  return Conversion{is_immutable ? &kConversion<ConvertThroughText> : &kStableConversion<ConvertThroughText>,
                    kAssignment};
}

std::optional<Conversion> FindConversion(Oid source, Oid target) {
  if (source == target) return Conversion{nullptr, kImplicit};
  if (source == kUnknown) {
    if (target == kInterval) return Conversion{&kConversion<ParseString>, kImplicit};
    return Conversion{IsInputImmutable(target) ? &kConversion<ParseStringWithoutTypmod>
                                               : &kStableConversion<ParseStringWithoutTypmod>,
                      kImplicit};
  }
  if (IsCompositeType(source) && target == kRecord) return Conversion{nullptr, kImplicit};
  if (source == kRecord && IsCompositeType(target))
    return Conversion{&kStableConversion<ConvertRecord>, kImplicit};
  if (GetNumberRank(source) != 0 && GetNumberRank(target) != 0) {
    return Conversion{GetNumberConversion(source, target),
                      GetNumberRank(source) < GetNumberRank(target) ? kImplicit : kAssignment};
  }
  for (const PairConversion& pair : kPairConversions) {
    if (pair.source == source && pair.target == target) return pair.conversion;
  }
  const bool is_source_oid = source == kOid || IsOidAliasType(source);
  const bool is_target_oid = target == kOid || IsOidAliasType(target);
  if (is_source_oid && is_target_oid && (source == kOid || target == kOid))
    return Conversion{nullptr, kImplicit};
  if (IsIntegerType(source) && is_target_oid) return Conversion{&kConversion<ConvertIntegerToOid>, kImplicit};
  if (is_source_oid && target == kInt4) return Conversion{&kConversion<ConvertOidToInt4>, kAssignment};
  if (is_source_oid && target == kInt8) return Conversion{nullptr, kAssignment};
  if (source == kJsonb && (target == kBool || GetNumberRank(target) != 0))
    return Conversion{&kConversion<ConvertJsonbToScalar>, kExplicit};
  if (IsMultirangeType(target) && FindRangeType(target)->oid == source)
    return Conversion{&kConversion<ConvertRangeToMultirange>, kExplicit};
  if ((target == kOidVector || target == kInt2Vector) && source == GetArrayType(GetElementType(target)))
    return Conversion{&kConversion<ConvertArrayToVector>, kExplicit};
  if (IsArrayType(source) && IsArrayType(target) && target != kInt2Vector && target != kOidVector) {
    const std::optional<Conversion> element = FindConversion(GetElementType(source), GetElementType(target));
    if (!element) return {};
    const bool is_immutable =
        element->function == nullptr || element->function->volatility == Volatility::kImmutable;
    return Conversion{is_immutable ? &kConversion<ConvertArray> : &kStableConversion<ConvertArray>,
                      element->context};
  }
  return FindStringConversion(source, target);
}

Value SaturateDate(const FunctionCall& call, int64_t date, Oid target) {
  constexpr int64_t kTimestampEndDate = 106'751'983;  // 294277-01-01.
  if (IsFiniteDate(date) && date >= kTimestampEndDate) return Value::FromInteger(INT64_MAX - 1);
  const int64_t timestamp = ConvertDateToTimestamp(date);
  return Value::FromInteger(target == kTimestamp ? timestamp
                                                 : ConvertLocalToUtc(timestamp, call.context.GetTimeZone()));
}

Value ConvertDateSaturating(const FunctionCall& call, const Value* arguments) {
  if (!IsArrayType(call.result_type.oid))
    return SaturateDate(call, arguments[0].GetInteger(), call.result_type.oid);
  const Oid target = GetElementType(call.result_type.oid);
  const ArrayView array(arguments[0]);
  const std::span<Value> elements = array.GetElements(call.arena);
  for (Value& element : elements) {
    if (!element.IsNull()) element = SaturateDate(call, element.GetInteger(), target);
  }
  return MakeArray(target, elements, array.GetDimensions(), call.arena);
}

Value ConvertWithDefaultSettings(const FunctionCall& call, const Value* arguments) {
  FunctionContext default_context;
  return CastValue(arguments[0], call.argument_types[0], call.result_type.oid, kExplicit, default_context,
                   call.arena);
}

}  // namespace

const Function& GetSaturatingDateConversion() {
  static constexpr Function kFunction = DefineScalar("cast", {kDate}, kAny, ConvertDateSaturating);
  return kFunction;
}

const Function& GetDomainCheck() {
  static constexpr Function kFunction = Define("check_domain", {kAny}, kAny,
                                               [](const FunctionCall& call, Value value) {
                                                 call.context.CheckDomain(call.result_type.domain, value);
                                                 return value;
                                               })
                                            .Stable()
                                            .NonStrict();
  return kFunction;
}

const Function& GetImmutableIntervalConversion() {
  static constexpr Function kFunction = DefineScalar("cast", {kAny}, kAny, ConvertWithDefaultSettings);
  return kFunction;
}

std::optional<Cast> FindCast(Type source, Type target, CastContext context) {
  const std::optional<Conversion> conversion = FindConversion(source.oid, target.oid);
  if (!conversion || conversion->context > context) return {};
  Cast cast{.conversion = conversion->function};
  if (target.typmod >= 0 && source.GetBase() != target.GetBase()) {
    cast.typmod_coercion =
        context == kExplicit ? &kConversion<CoerceToTypmod<true>> : &kConversion<CoerceToTypmod<false>>;
  }
  return cast;
}

Value CastValue(Value value, Type source, Type target, CastContext cast_context, FunctionContext& context,
                memory::Arena& arena) {
  const std::optional<Cast> cast = FindCast(source, target, cast_context);
  if (!cast) {
    ThrowError(sqlstate::kCannotCoerce, "cannot cast type {} to {}", FormatTypeName(source.oid, &context),
               FormatTypeName(target.oid, &context));
  }
  for (const Function* step : {cast->conversion, cast->typmod_coercion}) {
    if (step == nullptr || value.IsNull()) continue;
    value = step->scalar({context, arena, {&source, 1}, target}, &value);
    source = target.oid;
  }
  if (target.domain != kInvalid) context.CheckDomain(target.domain, value);
  return value;
}

}  // namespace tusker::sql
