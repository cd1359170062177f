// The functions that fill a row from a JSON object or an hstore.
#include <absl/functional/function_ref.h>

#include "common/error.h"
#include "io/fiber.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/functions/resolve.h"
#include "sql/types/array.h"
#include "sql/types/format.h"
#include "sql/types/hstore.h"
#include "sql/types/record.h"

namespace tusker::sql {
namespace {

using namespace oid;

// The fields of a row, with the values of a base row.
class RowBuilder {
 public:
  // `base` may be NULL if `type` is a composite type.
  RowBuilder(const FunctionCall& call, Oid type, Value base) : call_(call) {
    if (!IsRowType(type))
      ThrowError(sqlstate::kDatatypeMismatch, "first argument of {} must be a row type", call.function->name);
    if (type == kRecord && base.IsNull())
      ThrowNotSupported(fmt::format("{} with a NULL of type record", call.function->name));
    fields_ =
        base.IsNull() ? MakeNullFields(type, call.context, call.arena) : ReadRecordFields(base, call.arena);
    if (type != kRecord) declared_ = call.context.GetCompositeFields(type);
    if (type != kRecord && declared_.size() != fields_.size()) ThrowChangedRowType();
  }

  // `convert` returns the value of a field, from its name, its type and the base row's value.
  Value Build(absl::FunctionRef<Value(std::string_view, Type, Value)> convert) {
    for (size_t index = 0; index < fields_.size(); ++index) {
      RecordField& field = fields_[index];
      const Type type = declared_.empty() ? field.type : declared_[index].type;
      if (type.oid != field.type) ThrowChangedRowType();
      field.value = convert(field.name, type.GetBase(), field.value);
      if (type.domain != kInvalid) call_.context.CheckDomain(type.domain, field.value);
    }
    return MakeRecord(fields_, call_.arena);
  }

 private:
  const FunctionCall& call_;
  std::span<RecordField> fields_;
  std::span<const CompositeField> declared_;
};

// Reads json and jsonb through their own functions, so that a field of type json keeps its text.
class JsonConverter {
 public:
  explicit JsonConverter(const FunctionCall& call) : call_(call), type_(call.argument_types[1].oid) {}

  Value ConvertObject(Oid type, Value base, Value json) {
    if (GetKind(json) != JsonKind::kObject)
      ThrowError(sqlstate::kInvalidParameterValue, "cannot call {} on a value that is no JSON object",
                 call_.function->name);
    const std::span<const Value> members = ListMembers(json, /*is_object=*/true);
    return RowBuilder(call_, type, base).Build([&](std::string_view name, Type field_type, Value value) {
      call_.context.CheckInterrupts();
      for (size_t end = members.size(); end > 0; end -= 2) {
        if (members[end - 2].GetBytes() == name) return Convert(field_type, value, members[end - 1]);
      }
      return value;
    });
  }

  std::span<const Value> ListElements(Value json) {
    if (GetKind(json) != JsonKind::kArray)
      ThrowError(sqlstate::kInvalidParameterValue, "cannot call {} on a non-array", call_.function->name);
    return ListMembers(json, /*is_object=*/false);
  }

 private:
  JsonKind GetKind(Value json) const {
    if (type_.oid == kJsonb) return JsonbView(json).GetKind();
    const char first = TrimSpace(json.GetBytes())[0];
    return first == '{'   ? JsonKind::kObject
           : first == '[' ? JsonKind::kArray
           : first == '"' ? JsonKind::kString
           : first == 'n' ? JsonKind::kNull
                          : JsonKind::kNumber;
  }

  // Of an object, keys and values alternate.
  std::span<const Value> ListMembers(Value json, bool is_object) {
    static const Function* const functions[] = {
        FindFunctions("json_array_elements")[0], FindFunctions("json_each")[0],
        FindFunctions("jsonb_array_elements")[0], FindFunctions("jsonb_each")[0]};
    const Function& function = *functions[(type_.oid == kJsonb ? 2 : 0) + (is_object ? 1 : 0)];
    RowGenerator* generator =
        function.open_set({call_.context, call_.arena, {&type_, 1}, function.result_type, &function}, &json);
    ValueList members{};
    for (Value columns[2]; generator->GenerateRow(call_.arena, columns);) {
      members.Append(columns[0], call_.arena);
      if (is_object) members.Append(columns[1], call_.arena);
    }
    return members.GetValues();
  }

  Value Convert(Type type, Value base, Value json) {
    io::CheckStackDepth();
    const JsonKind kind = GetKind(json);
    if (kind == JsonKind::kNull) return {};
    if (kind != JsonKind::kString && IsRowType(type.oid)) return ConvertObject(type.oid, base, json);
    if (kind != JsonKind::kString && IsArrayType(type.oid))
      return ConvertArray({GetElementType(type.oid), type.typmod}, json);
    if (type.oid == type_.oid) return json;
    if (kind == JsonKind::kString && type.oid != kJson && type.oid != kJsonb) {
      const JsonbView string(type_.oid == kJsonb ? json : ParseJsonb(json.GetBytes(), call_.arena));
      return ParseText(type, string.GetString(), call_.context, call_.arena);
    }
    std::string text;
    FormatText(type_.oid, json, call_.context, text);
    return ParseText(type, call_.arena.Copy(text), call_.context, call_.arena);
  }

  // The first element decides whether the array has another dimension.
  Value ConvertArray(Type element_type, Value json) {
    io::CheckStackDepth();
    if (GetKind(json) != JsonKind::kArray)
      ThrowError(sqlstate::kInvalidTextRepresentation, "expected JSON array");
    const std::span<const Value> members = ListMembers(json, /*is_object=*/false);
    const bool is_nested = !members.empty() && GetKind(members[0]) == JsonKind::kArray;
    const std::span<Value> elements = call_.arena.NewArray<Value>(members.size());
    for (size_t index = 0; index < members.size(); ++index) {
      call_.context.CheckInterrupts();
      elements[index] =
          is_nested ? ConvertArray(element_type, members[index]) : Convert(element_type, {}, members[index]);
      if (is_nested && !std::ranges::equal(ArrayView(elements[index]).GetDimensions(),
                                           ArrayView(elements[0]).GetDimensions()))
        ThrowError(sqlstate::kInvalidTextRepresentation,
                   "malformed JSON array: its sub-arrays have different dimensions");
    }
    return is_nested ? MakeNestedArray(element_type.oid, elements, call_.arena)
                     : MakeArray(element_type.oid, elements, call_.arena);
  }

  const FunctionCall& call_;
  const Type type_;
};

Value PopulateFromJson(const FunctionCall& call, Value base, Value json) {
  return json.IsNull() ? base : JsonConverter(call).ConvertObject(call.argument_types[0].oid, base, json);
}

RowGenerator* OpenPopulatedRows(const FunctionCall& call, const Value* arguments) {
  const std::span<const Value> objects =
      arguments[1].IsNull() ? std::span<const Value>() : JsonConverter(call).ListElements(arguments[1]);
  return MakeGenerator(
      call.arena, [&context = call.context, function = call.function, base = arguments[0], rest = objects,
                   types = std::array{call.argument_types[0], call.argument_types[1]}](
                      memory::Arena& arena, Value* columns) mutable {
        if (rest.empty()) return false;
        columns[0] = PopulateFromJson({context, arena, types, types[0], function}, base, rest[0]);
        rest = rest.subspan(1);
        return true;
      });
}

constexpr Function kFunctions[] = {
    // The third argument, use_json_as_text, has no effect.
    Define<PopulateFromJson>("json_populate_record", {kAnyElement, kJson, kBool}, kAnyElement)
        .Stable()
        .NonStrict(),
    DefineSet("json_populate_recordset", {kAnyElement, kJson, kBool}, kAnyElement, OpenPopulatedRows)
        .Stable()
        .NonStrict(),
    Define<PopulateFromJson>("json_populate_record", {kAnyElement, kJson}, kAnyElement).Stable().NonStrict(),
    Define<PopulateFromJson>("jsonb_populate_record", {kAnyElement, kJsonb}, kAnyElement)
        .Stable()
        .NonStrict(),
    DefineSet("json_populate_recordset", {kAnyElement, kJson}, kAnyElement, OpenPopulatedRows)
        .Stable()
        .NonStrict(),
    DefineSet("jsonb_populate_recordset", {kAnyElement, kJsonb}, kAnyElement, OpenPopulatedRows)
        .Stable()
        .NonStrict(),
};

}  // namespace

Value PopulateFromHstore(const FunctionCall& call, Value base, Value hstore) {
  if (hstore.IsNull()) return base;
  return RowBuilder(call, call.argument_types[0].oid, base)
      .Build([&](std::string_view name, Type type, Value value) {
        const std::optional<JsonbView> member = JsonbView(hstore).FindMember(name);
        if (!member) return value;
        return GetHstoreValue(*member).IsNull()
                   ? Value()
                   : ParseText(type, member->GetString(), call.context, call.arena);
      });
}

std::span<const Function> GetRecordFunctions() { return kFunctions; }

}  // namespace tusker::sql
