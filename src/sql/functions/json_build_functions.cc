// Functions and aggregates that build JSON from SQL values. The jsonb forms parse the text of the json forms.
#include "common/error.h"
#include "io/fiber.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/owned_value.h"
#include "sql/types/array.h"
#include "sql/types/format.h"
#include "sql/types/jsonb.h"
#include "sql/types/record.h"
#include "sql/types/scratch_memory.h"

namespace tusker::sql {
namespace {

using namespace oid;

bool IsContainerType(Oid type) {
  return IsRowType(type) || GetRepresentation(type) == Representation::kArray;
}

void AppendJson(Oid type, Value value, TypeContext& context, std::string& output);

void AppendDimension(const ArrayView& array, size_t depth, size_t& element_index, TypeContext& context,
                     std::string& output) {
  output += '[';
  for (int32_t index = 0; depth < array.GetDimensions().size() && index < array.GetDimensions()[depth].length;
       ++index) {
    if (index > 0) output += ',';
    if (depth + 1 < array.GetDimensions().size()) {
      AppendDimension(array, depth + 1, element_index, context, output);
    } else {
      AppendJson(array.GetElementType(), array.GetElement(element_index++), context, output);
    }
  }
  output += ']';
}

void AppendRecord(Value record, TypeContext& context, std::string& output) {
  io::CheckStackDepth();
  output += '{';
  RecordReader reader(record);
  int number = 1;
  for (RecordField field; reader.ReadField(field); ++number) {
    if (number > 1) output += ',';
    AppendJsonString(field.name.empty() ? fmt::format("f{}", number) : std::string(field.name), output);
    output += ':';
    AppendJson(field.type, field.value, context, output);
  }
  output += '}';
}

std::string FormatScalar(Oid type, Value value, TypeContext& context) {
  if (type == kBool) return value.GetBool() ? "true" : "false";
  std::string text;
  if (GetTypeCategory(type) == 'D') {
    FormatDatetime(type, value.GetInteger(), context, DatetimeStyle::kJson, text);
  } else {
    FormatText(type, value, context, text);
  }
  return text;
}

void AppendJson(Oid type, Value value, TypeContext& context, std::string& output) {
  if (value.IsNull()) {
    output += "null";
  } else if (IsRowType(type)) {
    AppendRecord(value, context, output);
  } else if (type == kHstore) {
    FormatJsonb(JsonbView(value), output);
  } else if (IsContainerType(type)) {
    size_t element_index = 0;
    AppendDimension(ArrayView(value), 0, element_index, context, output);
  } else {
    const std::string text = FormatScalar(type, value, context);
    const bool is_number_type = IsIntegerType(type) || type == kFloat4 || type == kFloat8 || type == kNumeric;
    if (type == kBool || type == kJson || type == kJsonb || (is_number_type && IsDigit(text.back()))) {
      output += text;
    } else {
      AppendJsonString(text, output);
    }
  }
  ReserveScratchMemory(output.size());
}

void AppendPair(const FunctionCall& call, const Value* arguments, size_t index, std::string& output) {
  const Oid key_type = call.argument_types[index].oid;
  if (arguments[index].IsNull())
    ThrowError(sqlstate::kInvalidParameterValue, "argument {}: key must not be null", index + 1);
  if (IsContainerType(key_type) || key_type == kJson || key_type == kJsonb || key_type == kHstore) {
    ThrowError(sqlstate::kInvalidParameterValue, "key value must be scalar, not array, composite, or json");
  }
  AppendJsonString(FormatScalar(key_type, arguments[index], call.context), output);
  output += " : ";
  AppendJson(call.argument_types[index + 1].oid, arguments[index + 1], call.context, output);
}

Value MakeJsonResult(const FunctionCall& call, std::string_view text) {
  return call.result_type.oid == kJsonb ? ParseJsonb(text, call.arena) : CopyBytes(call.arena, text);
}

Value ConvertToJson(const FunctionCall& call, Value value) {
  std::string text;
  AppendJson(call.argument_types[0].oid, value, call.context, text);
  return MakeJsonResult(call, text);
}

Value BuildArray(const FunctionCall& call, const Value* arguments) {
  std::string text = "[";
  for (size_t index = 0; index < call.argument_types.size(); ++index) {
    if (index > 0) text += ", ";
    AppendJson(call.argument_types[index].oid, arguments[index], call.context, text);
  }
  return MakeJsonResult(call, text + ']');
}

Value BuildObject(const FunctionCall& call, const Value* arguments) {
  if (call.argument_types.size() % 2 != 0)
    ThrowError(sqlstate::kInvalidParameterValue, "argument list must have even number of elements");
  std::string text = "{";
  for (size_t index = 0; index < call.argument_types.size(); index += 2) {
    if (index > 0) text += ", ";
    AppendPair(call, arguments, index, text);
  }
  return MakeJsonResult(call, text + '}');
}

// From one array of alternating keys and values, or from an array of each.
Value BuildObjectFromArrays(const FunctionCall& call, const ArrayView& keys,
                            std::optional<ArrayView> values) {
  const std::span<const ArrayDimension> dimensions = keys.GetDimensions();
  const bool is_valid =
      values ? dimensions.size() <= 1 && values->GetDimensions().size() <= 1 &&
                   keys.GetElementCount() == values->GetElementCount()
             : keys.GetElementCount() % 2 == 0 &&
                   (dimensions.size() <= 1 || (dimensions.size() == 2 && dimensions[1].length == 2));
  if (!is_valid) ThrowError(sqlstate::kArraySubscriptError, "the arrays must hold one value for each key");
  std::string text = "{";
  for (size_t index = 0; index < keys.GetElementCount(); index += values ? 1 : 2) {
    if (keys.GetElement(index).IsNull())
      ThrowError(sqlstate::kNullValueNotAllowed, "null value not allowed for object key");
    if (index > 0) text += ", ";
    AppendJsonString(keys.GetElement(index).GetBytes(), text);
    text += " : ";
    AppendJson(kText, values ? values->GetElement(index) : keys.GetElement(index + 1), call.context, text);
  }
  return MakeJsonResult(call, text + '}');
}

void CopyWithoutNulls(JsonScanner& scanner, std::string& buffer, std::string& output) {
  const JsonKind kind = scanner.PeekKind();
  if (kind == JsonKind::kString) return AppendJsonString(scanner.ReadString(buffer), output);
  if (kind < JsonKind::kArray) {
    output += scanner.ReadValue();
    return;
  }
  output += kind == JsonKind::kObject ? '{' : '[';
  const size_t start = output.size();
  for (bool has_member = scanner.EnterContainer(); has_member; has_member = scanner.ContinueContainer(kind)) {
    const std::string_view key = kind == JsonKind::kObject ? scanner.ReadKey(buffer) : "";
    if (kind == JsonKind::kObject && scanner.PeekKind() == JsonKind::kNull) {
      scanner.ReadValue();
      continue;
    }
    if (output.size() > start) output += ',';
    if (kind == JsonKind::kObject) {
      AppendJsonString(key, output);
      output += ':';
    }
    CopyWithoutNulls(scanner, buffer, output);
  }
  output += kind == JsonKind::kObject ? '}' : ']';
}

std::string StripNulls(std::string_view json) {
  JsonScanner scanner(json);
  std::string buffer;
  std::string output;
  CopyWithoutNulls(scanner, buffer, output);
  return output;
}

template <bool kIsObject>
struct JsonAccumulation {
  void Update(const FunctionCall& call, const Value* arguments) {
    std::string member = members.Get().empty() ? "" : ", ";
    if (kIsObject) {
      AppendPair(call, arguments, 0, member);
    } else {
      if (!member.empty() && !arguments[0].IsNull() && IsContainerType(call.argument_types[0].oid))
        member += "\n ";
      AppendJson(call.argument_types[0].oid, arguments[0], call.context, member);
    }
    members.Append(member, call.arena);
  }
  Value Finalize(const FunctionCall& call) const {
    if (members.Get().empty()) return Value::Null();
    ReserveScratchMemory(members.Get().size());
    return MakeJsonResult(
        call, kIsObject ? fmt::format("{{ {} }}", members.Get()) : fmt::format("[{}]", members.Get()));
  }

  ArenaString members;
};

constexpr Function kFunctions[] = {
    Define<ConvertToJson>("to_json", {kAnyElement}, kJson).Stable(),
    Define<ConvertToJson>("to_jsonb", {kAnyElement}, kJsonb).Stable(),
    Define<ConvertToJson>("array_to_json", {kAnyArray}, kJson).Stable(),
    Define<ConvertToJson>("row_to_json", {kRecord}, kJson).Stable(),
    DefineScalar("json_build_array", {}, kJson, BuildArray).Stable(),
    DefineScalar("json_build_array", {kAny}, kJson, BuildArray).Variadic().NonStrict().Stable(),
    DefineScalar("jsonb_build_array", {}, kJsonb, BuildArray).Stable(),
    DefineScalar("jsonb_build_array", {kAny}, kJsonb, BuildArray).Variadic().NonStrict().Stable(),
    DefineScalar("json_build_object", {}, kJson, BuildObject).Stable(),
    DefineScalar("json_build_object", {kAny}, kJson, BuildObject).Variadic().NonStrict().Stable(),
    DefineScalar("jsonb_build_object", {}, kJsonb, BuildObject).Stable(),
    DefineScalar("jsonb_build_object", {kAny}, kJsonb, BuildObject).Variadic().NonStrict().Stable(),
    Define<BuildObjectFromArrays>("json_object", {kTextArray}, kJson),
    Define<BuildObjectFromArrays>("json_object", {kTextArray, kTextArray}, kJson),
    Define<BuildObjectFromArrays>("jsonb_object", {kTextArray}, kJsonb),
    Define<BuildObjectFromArrays>("jsonb_object", {kTextArray, kTextArray}, kJsonb),
    Define<StripNulls>("json_strip_nulls", {kJson}, kJson),
    DefineAggregate("json_agg", {kAnyElement}, kJson, kAggregate<JsonAccumulation<false>>).NonStrict(),
    DefineAggregate("jsonb_agg", {kAnyElement}, kJsonb, kAggregate<JsonAccumulation<false>>).NonStrict(),
    DefineAggregate("json_object_agg", {kAny, kAny}, kJson, kAggregate<JsonAccumulation<true>>).NonStrict(),
    DefineAggregate("jsonb_object_agg", {kAny, kAny}, kJsonb, kAggregate<JsonAccumulation<true>>).NonStrict(),
};

}  // namespace

std::span<const Function> GetJsonBuildFunctions() { return kFunctions; }

}  // namespace tusker::sql
