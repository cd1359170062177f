// The operators and functions of the extension hstore.
#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/types/array.h"
#include "sql/types/format.h"
#include "sql/types/hstore.h"
#include "sql/types/record.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;

Value FetchValue(JsonbView hstore, Text key) {
  const std::optional<JsonbView> member = hstore.FindMember(key);
  return member ? GetHstoreValue(*member) : Value();
}

Value FetchValues(const FunctionCall& call, JsonbView hstore, const ArrayView& keys) {
  const std::span<Value> values = keys.GetElements(call.arena);
  for (Value& value : values) {
    if (!value.IsNull()) value = FetchValue(hstore, value.GetBytes());
  }
  return MakeArray(kText, values, keys.GetDimensions(), call.arena);
}

bool HasKey(JsonbView hstore, Text key) { return hstore.FindMember(key).has_value(); }

template <bool kNeedsAll>
bool HasKeys(JsonbView hstore, const ArrayView& keys) {
  for (size_t index = 0; index < keys.GetElementCount(); ++index) {
    const Value key = keys.GetElement(index);
    if (!key.IsNull() && HasKey(hstore, key.GetBytes()) != kNeedsAll) return !kNeedsAll;
  }
  return kNeedsAll;
}

bool HasPair(JsonbView hstore, Text key, JsonbView value) {
  const std::optional<JsonbView> member = hstore.FindMember(key);
  return member && member->GetValue().GetBytes() == value.GetValue().GetBytes();
}

bool ContainsPairs(JsonbView hstore, JsonbView pairs) {
  for (size_t index = 0; index < pairs.GetSize(); ++index) {
    if (!HasPair(hstore, pairs.GetKey(index), pairs.GetChild(index))) return false;
  }
  return true;
}

Value FilterPairs(const FunctionCall& call, JsonbView hstore, auto is_kept) {
  HstoreBuilder builder(call.arena);
  for (size_t index = 0; index < hstore.GetSize(); ++index) {
    if (is_kept(hstore.GetKey(index), hstore.GetChild(index)))
      builder.AddPair(hstore.GetKey(index), GetHstoreValue(hstore.GetChild(index)));
  }
  return builder.Finish();
}

Value DeleteKey(const FunctionCall& call, JsonbView hstore, Text deleted) {
  return FilterPairs(call, hstore, [&](Text key, JsonbView) { return key != deleted; });
}

template <bool kKeepsListed>
Value FilterKeys(const FunctionCall& call, JsonbView hstore, const ArrayView& keys) {
  HstoreBuilder builder(call.arena);
  for (const Value key : keys.GetElements(call.arena)) {
    if (!key.IsNull()) builder.AddPair(key.GetBytes(), {});
  }
  const JsonbView listed(builder.Finish());
  return FilterPairs(call, hstore, [&](Text key, JsonbView) { return HasKey(listed, key) == kKeepsListed; });
}

Value DeletePairs(const FunctionCall& call, JsonbView hstore, JsonbView deleted) {
  return FilterPairs(call, hstore, [&](Text key, JsonbView value) { return !HasPair(deleted, key, value); });
}

Value Concatenate(const FunctionCall& call, JsonbView left, JsonbView right) {
  JsonbBuilder builder;
  builder.BeginContainer(JsonKind::kObject);
  // Pairs that arrive in order need no sorting.
  const auto get_rank = [](JsonbView hstore, size_t index) {
    return index < hstore.GetSize() ? std::pair(hstore.GetKey(index).size(), hstore.GetKey(index))
                                    : std::pair(SIZE_MAX, Text());
  };
  for (size_t left_index = 0, right_index = 0;
       left_index < left.GetSize() || right_index < right.GetSize();) {
    const auto left_rank = get_rank(left, left_index);
    const auto right_rank = get_rank(right, right_index);
    const bool is_left_first = left_rank < right_rank;
    builder.AddKey(is_left_first ? left_rank.second : right_rank.second);
    builder.AddValue(is_left_first ? left.GetChild(left_index) : right.GetChild(right_index++));
    if (is_left_first || left_rank == right_rank) ++left_index;
  }
  builder.EndContainer();
  return builder.Finish(call.arena);
}

enum class Entries : uint8_t { kKeys, kValues, kBoth };

template <Entries kEntries>
std::span<const Value> ListEntries(const FunctionCall& call, JsonbView hstore) {
  const std::span<Value> entries =
      call.arena.NewArray<Value>(hstore.GetSize() * (kEntries == Entries::kBoth ? 2 : 1));
  Value* next = entries.data();
  for (size_t index = 0; index < hstore.GetSize(); ++index) {
    if (kEntries != Entries::kValues) *next++ = Value::FromBytes(hstore.GetKey(index));
    if (kEntries != Entries::kKeys) *next++ = GetHstoreValue(hstore.GetChild(index));
  }
  return entries;
}

template <Entries kEntries>
Value ConvertToArray(const FunctionCall& call, JsonbView hstore) {
  return MakeArray(kText, ListEntries<kEntries>(call, hstore), call.arena);
}

Value ConvertToMatrix(const FunctionCall& call, JsonbView hstore) {
  const ArrayDimension dimensions[] = {{static_cast<int32_t>(hstore.GetSize()), 1}, {2, 1}};
  return MakeArray(kText, ListEntries<Entries::kBoth>(call, hstore),
                   std::span(dimensions, hstore.GetSize() == 0 ? 0 : 2), call.arena);
}

template <Entries kEntries>
RowGenerator* OpenEntries(const FunctionCall& call, const Value* arguments) {
  return MakeListGenerator(call.arena, ListEntries<kEntries>(call, JsonbView(arguments[0])),
                           kEntries == Entries::kBoth ? 2 : 1);
}

Text RequireKey(Value key) {
  if (key.IsNull()) ThrowError(sqlstate::kNullValueNotAllowed, "null value not allowed for hstore key");
  return key.GetBytes();
}

Value MakePair(const FunctionCall& call, Value key, Value value) {
  if (key.IsNull()) return {};
  HstoreBuilder builder(call.arena);
  builder.AddPair(key.GetBytes(), value);
  return builder.Finish();
}

Value ZipArrays(const FunctionCall& call, std::optional<ArrayView> keys, std::optional<ArrayView> values) {
  if (!keys) return {};
  if (keys->GetDimensions().size() > 1 ||
      (values && !std::ranges::equal(keys->GetDimensions(), values->GetDimensions())))
    ThrowError(sqlstate::kArraySubscriptError,
               "the arrays of keys and values must have one dimension and the same bounds");
  HstoreBuilder builder(call.arena);
  for (size_t index = 0; index < keys->GetElementCount(); ++index)
    builder.AddPair(RequireKey(keys->GetElement(index)), values ? values->GetElement(index) : Value());
  return builder.Finish();
}

Value ConvertRecord(const FunctionCall& call, Value record) {
  HstoreBuilder builder(call.arena);
  RecordReader reader(record);
  for (RecordField field; reader.ReadField(field);) {
    std::string text;
    if (!field.value.IsNull()) FormatText(field.type, field.value, call.context, text);
    builder.AddPair(field.name, field.value.IsNull() ? Value() : CopyBytes(call.arena, text));
  }
  return builder.Finish();
}

bool IsJsonNumber(Text text) {
  const auto consume_digits = [&] {
    const size_t count = std::min(text.find_first_not_of("0123456789"), text.size());
    text.remove_prefix(count);
    return count > 0;
  };
  ConsumePrefix(text, "-");
  if (!ConsumePrefix(text, "0") && !consume_digits()) return false;
  if (ConsumePrefix(text, ".") && !consume_digits()) return false;
  if (!ConsumePrefix(text, "e") && !ConsumePrefix(text, "E")) return text.empty();
  if (!ConsumePrefix(text, "+")) ConsumePrefix(text, "-");
  return consume_digits() && text.empty();
}

// Booleans and numbers lose their quotes.
Value ConvertToLooseJson(const FunctionCall& call, JsonbView hstore) {
  std::string json = "{";
  for (size_t index = 0; index < hstore.GetSize(); ++index) {
    AppendJsonString(hstore.GetKey(index), index > 0 ? json += ", " : json);
    json += ": ";
    const Value value = GetHstoreValue(hstore.GetChild(index));
    const Text text = value.IsNull() ? "" : value.GetBytes();
    if (text == "t" || text == "f") {
      json += text == "t" ? "true" : "false";
    } else if (IsJsonNumber(text)) {
      json += text;
    } else {
      FormatJsonb(hstore.GetChild(index), json);
    }
    ReserveScratchMemory(json.size());
  }
  json += '}';
  return call.result_type.oid == kJsonb ? ParseJsonb(json, call.arena) : CopyBytes(call.arena, json);
}

constexpr OutputColumn kPairColumns[] = {{"key", kText}, {"value", kText}};

constexpr Function kOperators[] = {
    Define<PopulateFromHstore>("#=", {kAnyElement, kHstore}, kAnyElement).Stable().NonStrict(),
    Define<FetchValue>("->", {kHstore, kText}, kText),
    Define<FetchValues>("->", {kHstore, kTextArray}, kTextArray),
    Define<Concatenate>("||", {kHstore, kHstore}, kHstore),
    Define<HasKey>("?", {kHstore, kText}, kBool),
    Define<HasKeys<true>>("?&", {kHstore, kTextArray}, kBool),
    Define<HasKeys<false>>("?|", {kHstore, kTextArray}, kBool),
    Define<ContainsPairs>("@>", {kHstore, kHstore}, kBool),
    Define("<@", {kHstore, kHstore}, kBool,
           [](JsonbView pairs, JsonbView hstore) { return ContainsPairs(hstore, pairs); }),
    Define<DeleteKey>("-", {kHstore, kText}, kHstore),
    Define<FilterKeys<false>>("-", {kHstore, kTextArray}, kHstore),
    Define<DeletePairs>("-", {kHstore, kHstore}, kHstore),
    Define<ConvertToArray<Entries::kBoth>>("%%", {kHstore}, kTextArray),
    Define<ConvertToMatrix>("%#", {kHstore}, kTextArray),
};

constexpr Function kFunctions[] = {
    Define<PopulateFromHstore>("populate_record", {kAnyElement, kHstore}, kAnyElement).Stable().NonStrict(),
    Define<MakePair>("hstore", {kText, kText}, kHstore).NonStrict(),
    Define<ZipArrays>("hstore", {kTextArray, kTextArray}, kHstore).NonStrict(),
    Define<ConvertArrayToHstore>("hstore", {kTextArray}, kHstore),
    Define<ConvertRecord>("hstore", {kRecord}, kHstore).Stable(),
    Define<ConvertToArray<Entries::kKeys>>("akeys", {kHstore}, kTextArray),
    Define<ConvertToArray<Entries::kValues>>("avals", {kHstore}, kTextArray),
    Define<ConvertToArray<Entries::kBoth>>("hstore_to_array", {kHstore}, kTextArray),
    Define<ConvertToMatrix>("hstore_to_matrix", {kHstore}, kTextArray),
    DefineSet("skeys", {kHstore}, kText, OpenEntries<Entries::kKeys>),
    DefineSet("svals", {kHstore}, kText, OpenEntries<Entries::kValues>),
    DefineSet("each", {kHstore}, kRecord, OpenEntries<Entries::kBoth>, kPairColumns),
    Define<ConvertHstoreToJson>("hstore_to_json", {kHstore}, kJson),
    Define("hstore_to_jsonb", {kHstore}, kJsonb, [](Value hstore) { return hstore; }),
    Define<ConvertToLooseJson>("hstore_to_json_loose", {kHstore}, kJson),
    Define<ConvertToLooseJson>("hstore_to_jsonb_loose", {kHstore}, kJsonb),
    Define<FilterKeys<true>>("slice", {kHstore, kTextArray}, kHstore),
    Define<HasKey>("exist", {kHstore, kText}, kBool),
    Define("defined", {kHstore, kText}, kBool,
           [](JsonbView hstore, Text key) { return !FetchValue(hstore, key).IsNull(); }),
    Define<DeleteKey>("delete", {kHstore, kText}, kHstore),
    Define<FilterKeys<false>>("delete", {kHstore, kTextArray}, kHstore),
    Define<DeletePairs>("delete", {kHstore, kHstore}, kHstore),
};

}  // namespace

Value ConvertArrayToHstore(const FunctionCall& call, Value value) {
  const ArrayView array(value);
  const std::span<const ArrayDimension> dimensions = array.GetDimensions();
  if (dimensions.size() > 2 || array.GetElementCount() % 2 != 0 ||
      (dimensions.size() == 2 && dimensions[1].length != 2))
    ThrowError(sqlstate::kArraySubscriptError, "array must have an even number of elements, or two columns");
  HstoreBuilder builder(call.arena);
  for (size_t index = 0; index < array.GetElementCount(); index += 2)
    builder.AddPair(RequireKey(array.GetElement(index)), array.GetElement(index + 1));
  return builder.Finish();
}

std::string ConvertHstoreToJson(Value hstore) {
  std::string json;
  FormatJsonb(JsonbView(hstore), json);
  return json;
}

std::span<const Function> GetHstoreFunctions() { return kFunctions; }
std::span<const Function> GetHstoreOperators() { return kOperators; }

}  // namespace tusker::sql
