// Functions and operators that read json and jsonb. Each is written once, over a Document of either type.
#include <charconv>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/types/array.h"
#include "sql/types/jsonb.h"
#include "sql/types/value_list.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;

struct JsonDocument {
  static constexpr Oid kType = kJson;

  static JsonKind GetKind(Value value) { return JsonScanner(value.GetBytes()).PeekKind(); }

  // Calls visit(key, child) for each member of a container.
  template <typename Visitor>
  static void VisitMembers(Value value, Visitor visit) {
    JsonScanner scanner(value.GetBytes());
    const JsonKind kind = scanner.PeekKind();
    std::string buffer;
    for (bool has_member = scanner.EnterContainer(); has_member;
         has_member = scanner.ContinueContainer(kind)) {
      const Text key = kind == JsonKind::kObject ? scanner.ReadKey(buffer) : "";
      visit(key, Value::FromBytes(scanner.ReadValue()));
    }
  }

  static size_t GetSize(Value value) {
    size_t size = 0;
    VisitMembers(value, [&size](Text, Value) { ++size; });
    return size;
  }

  static Value GetChild(Value value, size_t index) {
    Value result;
    VisitMembers(value, [&](Text, Value child) { result = index-- == 0 ? child : result; });
    return result;
  }

  static Value FindMember(Value value, Text key) {
    Value result;
    if (GetKind(value) == JsonKind::kObject)
      VisitMembers(value, [&](Text name, Value child) { result = name == key ? child : result; });
    return result;
  }

  static Value ConvertToText(Value value, memory::Arena& arena) {
    if (GetKind(value) != JsonKind::kString) return value;
    std::string buffer;
    return CopyBytes(arena, JsonScanner(value.GetBytes()).ReadString(buffer));
  }
};

struct JsonbDocument {
  static constexpr Oid kType = kJsonb;

  static JsonKind GetKind(Value value) { return JsonbView(value).GetKind(); }

  template <typename Visitor>
  static void VisitMembers(Value value, Visitor visit) {
    const JsonbView view(value);
    for (size_t index = 0; index < view.GetSize(); ++index) {
      visit(view.GetKind() == JsonKind::kObject ? view.GetKey(index) : "", view.GetChild(index).GetValue());
    }
  }

  static size_t GetSize(Value value) { return JsonbView(value).GetSize(); }
  static Value GetChild(Value value, size_t index) { return JsonbView(value).GetChild(index).GetValue(); }

  static Value FindMember(Value value, Text key) {
    const std::optional<JsonbView> member = JsonbView(value).FindMember(key);
    return member ? member->GetValue() : Value::Null();
  }

  static Value ConvertToText(Value value, memory::Arena& arena) {
    if (GetKind(value) == JsonKind::kString) return Value::FromBytes(JsonbView(value).GetString());
    std::string text;
    FormatJsonb(JsonbView(value), text);
    return CopyBytes(arena, text);
  }
};

// A negative `index` counts from the end.
template <typename Document>
Value FindElement(Value value, int64_t index) {
  if (Document::GetKind(value) != JsonKind::kArray) return Value::Null();
  const auto size = static_cast<int64_t>(Document::GetSize(value));
  return index >= size || index < -size ? Value::Null()
                                        : Document::GetChild(value, index < 0 ? index + size : index);
}

template <typename Document>
Value FollowPath(Value value, std::span<const Value> path) {
  for (const Value step : path) {
    if (value.IsNull() || step.IsNull()) return Value::Null();
    if (Document::GetKind(value) == JsonKind::kObject) {
      value = Document::FindMember(value, step.GetBytes());
    } else {
      const std::optional<int64_t> index = ParseJsonIndex(step.GetBytes());
      value = index ? FindElement<Document>(value, *index) : Value::Null();
    }
  }
  return value;
}

// As text, a string loses its quotes and JSON's null is NULL.
template <typename Document, Oid kResult>
Value MakeResult(Value value, memory::Arena& arena) {
  if (kResult != kText || value.IsNull()) return value;
  return Document::GetKind(value) == JsonKind::kNull ? Value::Null() : Document::ConvertToText(value, arena);
}

template <typename Document>
void RequireKind(Value value, JsonKind kind) {
  if (Document::GetKind(value) == kind) return;
  ThrowError(sqlstate::kInvalidParameterValue, "expected a JSON {}, but the value is of type {}",
             GetJsonKindName(kind), GetJsonKindName(Document::GetKind(value)));
}

// The rows have a key if the container is an object, and a value of type kResult unless that is kInvalid.
template <typename Document, JsonKind kKind, Oid kResult>
RowGenerator* OpenMembers(const FunctionCall& call, const Value* arguments) {
  RequireKind<Document>(arguments[0], kKind);
  ValueList values;
  Document::VisitMembers(arguments[0], [&](Text key, Value child) {
    if (kKind == JsonKind::kObject) values.Append(CopyBytes(call.arena, key), call.arena);
    if (kResult != kInvalid) values.Append(MakeResult<Document, kResult>(child, call.arena), call.arena);
  });
  return MakeListGenerator(call.arena, values.GetValues(),
                           (kKind == JsonKind::kObject) + (kResult != kInvalid));
}

template <Oid kValueType>
constexpr OutputColumn kPairColumns[] = {{"key", kText}, {"value", kValueType}};

struct ExtractionNames {
  Text member_operator;
  Text path_operator;
  Text path_function;
  Text each_function;
  Text elements_function;
};

template <typename Document, Oid kResult>
constexpr auto DefineExtraction(ExtractionNames names) {
  constexpr Oid kType = Document::kType;
  return std::to_array({
      Define(names.member_operator, {kType, kText}, kResult,
             [](const FunctionCall& call, Value value, Text key) {
               return MakeResult<Document, kResult>(Document::FindMember(value, key), call.arena);
             }),
      Define(names.member_operator, {kType, kInt4}, kResult,
             [](const FunctionCall& call, Value value, int64_t index) {
               // In PostgreSQL, a jsonb scalar is an array of one element to this operator.
               const bool is_scalar = kType == kJsonb && Document::GetKind(value) < JsonKind::kArray &&
                                      (index == 0 || index == -1);
               return MakeResult<Document, kResult>(is_scalar ? value : FindElement<Document>(value, index),
                                                    call.arena);
             }),
      Define(names.path_operator, {kType, kTextArray}, kResult,
             [](const FunctionCall& call, Value value, const ArrayView& path) {
               if (kType == kJson) value = Value::FromBytes(TrimSpace(value.GetBytes()));
               return MakeResult<Document, kResult>(FollowPath<Document>(value, path.GetElements(call.arena)),
                                                    call.arena);
             }),
      DefineScalar(names.path_function, {kType, kText}, kResult,
                   [](const FunctionCall& call, const Value* arguments) {
                     return MakeResult<Document, kResult>(
                         FollowPath<Document>(arguments[0], {arguments + 1, call.argument_types.size() - 1}),
                         call.arena);
                   })
          .Variadic(),
      DefineSet(names.each_function, {kType}, kRecord, OpenMembers<Document, JsonKind::kObject, kResult>,
                kPairColumns<kResult>),
      DefineSet(names.elements_function, {kType}, kResult, OpenMembers<Document, JsonKind::kArray, kResult>,
                std::span(kPairColumns<kResult>).subspan(1)),
  });
}

template <typename Document>
constexpr auto DefineInspection(Text typeof_name, Text length_name, Text keys_name) {
  return std::to_array({
      Define(typeof_name, {Document::kType}, kText,
             [](Value value) { return GetJsonKindName(Document::GetKind(value)); }),
      Define(length_name, {Document::kType}, kInt4,
             [](Value value) {
               RequireKind<Document>(value, JsonKind::kArray);
               return Document::GetSize(value);
             }),
      DefineSet(keys_name, {Document::kType}, kText, OpenMembers<Document, JsonKind::kObject, kInvalid>),
  });
}

constexpr auto kFunctions =
    JoinTables(DefineExtraction<JsonDocument, kJson>(
                   {"->", "#>", "json_extract_path", "json_each", "json_array_elements"}),
               DefineExtraction<JsonDocument, kText>(
                   {"->>", "#>>", "json_extract_path_text", "json_each_text", "json_array_elements_text"}),
               DefineExtraction<JsonbDocument, kJsonb>(
                   {"->", "#>", "jsonb_extract_path", "jsonb_each", "jsonb_array_elements"}),
               DefineExtraction<JsonbDocument, kText>(
                   {"->>", "#>>", "jsonb_extract_path_text", "jsonb_each_text", "jsonb_array_elements_text"}),
               DefineInspection<JsonDocument>("json_typeof", "json_array_length", "json_object_keys"),
               DefineInspection<JsonbDocument>("jsonb_typeof", "jsonb_array_length", "jsonb_object_keys"));

}  // namespace

std::optional<int64_t> ParseJsonIndex(std::string_view text) {
  while (!text.empty() && IsSpace(text[0])) text.remove_prefix(1);
  int32_t index = 0;
  const auto [end, error] = std::from_chars(text.begin() + text.starts_with('+'), text.end(), index);
  return error == std::errc() && end == text.end() ? std::optional(index) : std::nullopt;
}

std::span<const Function> GetJsonAccessFunctions() { return kFunctions; }

}  // namespace tusker::sql
