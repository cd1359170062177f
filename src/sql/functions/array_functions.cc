#include <vector>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/owned_value.h"
#include "sql/types/array.h"
#include "sql/types/compare.h"
#include "sql/types/format.h"
#include "sql/types/value_list.h"

namespace tusker::sql {
namespace {

using namespace oid;

std::optional<ArrayDimension> FindDimension(const ArrayView& array, int64_t number) {
  if (number < 1 || number > std::ssize(array.GetDimensions())) return {};
  return array.GetDimensions()[number - 1];
}

// Of an array that must not have more than one dimension.
int32_t GetLowerBound(const ArrayView& array, SqlState state = sqlstate::kFeatureNotSupported) {
  if (array.GetDimensions().size() > 1) ThrowError(state, "argument must be empty or one-dimensional array");
  return array.GetDimensions().empty() ? 1 : array.GetDimensions()[0].lower_bound;
}

Value MakeList(Oid element_type, std::span<const Value> elements, int32_t lower_bound, memory::Arena& arena) {
  const ArrayDimension dimension{static_cast<int32_t>(elements.size()), lower_bound};
  return MakeArray(element_type, elements, {&dimension, 1}, arena);
}

bool IsNotDistinct(const ArrayView& array, Value left, Value right) {
  if (left.IsNull() || right.IsNull()) return left.IsNull() == right.IsNull();
  return CompareValues(array.GetElementRepresentation(), left, right) == 0;
}

template <bool kIsAppend>
Value AddElement(const FunctionCall& call, const Value* arguments) {
  const Value element = arguments[kIsAppend ? 1 : 0];
  const Oid element_type = GetElementType(call.result_type.oid);
  if (arguments[kIsAppend ? 0 : 1].IsNull()) return MakeArray(element_type, {&element, 1}, call.arena);
  const ArrayView array(arguments[kIsAppend ? 0 : 1]);
  const std::span<Value> elements = call.arena.NewArray<Value>(array.GetElementCount() + 1);
  for (size_t index = 0; index < array.GetElementCount(); ++index)
    elements[index + !kIsAppend] = array.GetElement(index);
  (kIsAppend ? elements.back() : elements.front()) = element;
  return MakeList(element_type, elements, GetLowerBound(array, sqlstate::kDataException), call.arena);
}

Value Concatenate(const FunctionCall& call, Value left, Value right) {
  if (left.IsNull() || right.IsNull()) return left.IsNull() ? right : left;
  const ArrayView first(left);
  const ArrayView second(right);
  if (first.GetElementCount() == 0 || second.GetElementCount() == 0)
    return first.GetElementCount() == 0 ? right : left;
  std::span<const ArrayDimension> outer = first.GetDimensions();
  std::span<const ArrayDimension> inner = second.GetDimensions();
  if (outer.size() < inner.size()) std::swap(outer, inner);
  std::vector<ArrayDimension> dimensions(outer.begin(), outer.end());
  dimensions[0].length += outer.size() == inner.size() ? inner[0].length : 1;
  if (outer.size() == inner.size()) inner = inner.subspan(1);
  if (!std::equal(outer.begin() + 1, outer.end(), inner.begin(), inner.end()))
    ThrowError(sqlstate::kArraySubscriptError, "cannot concatenate incompatible arrays");
  const std::span<Value> elements =
      call.arena.NewArray<Value>(first.GetElementCount() + second.GetElementCount());
  for (size_t index = 0; index < elements.size(); ++index) {
    elements[index] = index < first.GetElementCount() ? first.GetElement(index)
                                                      : second.GetElement(index - first.GetElementCount());
  }
  return MakeArray(first.GetElementType(), elements, dimensions, call.arena);
}

// How many elements of `candidates` occur in `array`. NULL never does.
size_t CountContained(const FunctionCall& call, const ArrayView& array, const ArrayView& candidates) {
  const std::span<Value> elements = array.GetElements(call.arena);
  const auto end =
      std::remove_if(elements.begin(), elements.end(), [](Value value) { return value.IsNull(); });
  const auto is_less = [&](Value left, Value right) {
    return CompareValues(array.GetElementRepresentation(), left, right) < 0;
  };
  std::sort(elements.begin(), end, is_less);
  size_t count = 0;
  for (size_t index = 0; index < candidates.GetElementCount(); ++index) {
    const Value candidate = candidates.GetElement(index);
    count += !candidate.IsNull() && std::binary_search(elements.begin(), end, candidate, is_less);
  }
  return count;
}

bool Contains(const FunctionCall& call, const ArrayView& array, const ArrayView& subset) {
  return CountContained(call, array, subset) == subset.GetElementCount();
}

std::span<Value> FindPositions(const FunctionCall& call, const ArrayView& array, Value element) {
  const int64_t lower_bound = GetLowerBound(array);
  ValueList positions;
  for (size_t index = 0; index < array.GetElementCount(); ++index) {
    if (IsNotDistinct(array, array.GetElement(index), element))
      positions.Append(Value::FromInteger(lower_bound + index), call.arena);
  }
  return positions.GetValues();
}

Value FindPosition(const FunctionCall& call, std::optional<ArrayView> array, Value element,
                   std::optional<int64_t> start) {
  if (!array || array->GetElementCount() == 0) return Value::Null();
  const std::span<Value> positions = FindPositions(call, *array, element);
  if (element.IsNull() && positions.empty()) return Value::Null();
  if (!start && call.argument_types.size() > 2)
    ThrowError(sqlstate::kNullValueNotAllowed, "initial position must not be null");
  for (const Value position : positions) {
    if (position.GetInteger() >= start.value_or(INT64_MIN)) return position;
  }
  return Value::Null();
}

Value RemoveElements(const FunctionCall& call, std::optional<ArrayView> array, Value element) {
  if (!array) return Value::Null();
  const std::span<Value> elements = array->GetElements(call.arena);
  const auto end = std::remove_if(elements.begin(), elements.end(),
                                  [&](Value value) { return IsNotDistinct(*array, value, element); });
  return MakeList(array->GetElementType(), {elements.begin(), end}, GetLowerBound(*array), call.arena);
}

Value ReplaceElements(const FunctionCall& call, std::optional<ArrayView> array, Value element,
                      Value replacement) {
  if (!array) return Value::Null();
  const std::span<Value> elements = array->GetElements(call.arena);
  std::replace_if(
      elements.begin(), elements.end(), [&](Value value) { return IsNotDistinct(*array, value, element); },
      replacement);
  return MakeArray(array->GetElementType(), elements, array->GetDimensions(), call.arena);
}

Value JoinElements(const FunctionCall& call, std::optional<ArrayView> array,
                   std::optional<std::string_view> delimiter, std::optional<std::string_view> null_text) {
  if (!array || !delimiter) return Value::Null();
  ArenaString result;
  std::string_view separator;
  std::string text;
  for (size_t index = 0; index < array->GetElementCount(); ++index) {
    const Value element = array->GetElement(index);
    if (element.IsNull() && !null_text) continue;
    text = element.IsNull() ? *null_text : "";
    if (!element.IsNull()) FormatText(array->GetElementType(), element, call.context, text);
    result.Append(std::exchange(separator, *delimiter), call.arena);
    result.Append(text, call.arena);
  }
  return Value::FromBytes(result.Get());
}

std::optional<std::string> FormatDimensions(const ArrayView& array) {
  std::string text;
  for (const auto [length, lower_bound] : array.GetDimensions())
    text += fmt::format("[{}:{}]", lower_bound, lower_bound + length - 1);
  return text.empty() ? std::nullopt : std::optional(text);
}

Value FillArray(const FunctionCall& call, Value element, std::optional<ArrayView> lengths) {
  if (!lengths) ThrowError(sqlstate::kNullValueNotAllowed, "dimension array cannot be null");
  GetLowerBound(*lengths, sqlstate::kArraySubscriptError);
  std::vector<ArrayDimension> dimensions;
  size_t count = lengths->GetElementCount() == 0 ? 0 : 1;
  for (const Value length : lengths->GetElements(call.arena)) {
    if (length.IsNull()) ThrowError(sqlstate::kNullValueNotAllowed, "dimension values cannot be null");
    dimensions.push_back({static_cast<int32_t>(length.GetInteger()), 1});
    count *= static_cast<uint32_t>(length.GetInteger());
    CheckValueSize(count * sizeof(Value));
  }
  const std::span<Value> elements = call.arena.NewArray<Value>(count);
  std::fill(elements.begin(), elements.end(), element);
  return MakeArray(call.argument_types[0].oid, elements, dimensions, call.arena);
}

Value TrimArray(const FunctionCall& call, Value array, int64_t count) {
  const ArrayDimension dimension = FindDimension(ArrayView(array), 1).value_or(ArrayDimension{0, 1});
  if (count < 0 || count > dimension.length)
    ThrowError(sqlstate::kArraySubscriptError, "number of elements to trim must be between 0 and {}",
               dimension.length);
  const ArraySlice slice{.upper = dimension.lower_bound + dimension.length - 1 - count};
  return GetArraySlice(array, {&slice, 1}, call.arena);
}

RowGenerator* OpenElements(const FunctionCall& call, const Value* arguments) {
  return MakeGenerator(call.arena, [array = ArrayView(arguments[0]), index = size_t{0}](
                                       memory::Arena&, Value* columns) mutable {
    if (index == array.GetElementCount()) return false;
    columns[0] = array.GetElement(index++);
    return true;
  });
}

// information_schema._pg_expandarray: each element and its position from 1.
RowGenerator* OpenNumberedElements(const FunctionCall& call, const Value* arguments) {
  return MakeGenerator(call.arena, [elements = OpenElements(call, arguments), position = 0](
                                       memory::Arena& row_arena, Value* columns) mutable {
    columns[1] = Value::FromInteger(++position);
    return elements->GenerateRow(row_arena, columns);
  });
}

RowGenerator* OpenSubscripts(const FunctionCall& call, const Value* arguments) {
  const ArrayDimension dimension =
      FindDimension(ArrayView(arguments[0]), arguments[1].GetInteger()).value_or(ArrayDimension{0, 1});
  const bool is_reversed = call.argument_types.size() > 2 && arguments[2].GetBool();
  return MakeGenerator(
      call.arena, [dimension, is_reversed, index = 0](memory::Arena&, Value* columns) mutable {
        if (index == dimension.length) return false;
        columns[0] =
            Value::FromInteger(dimension.lower_bound + (is_reversed ? dimension.length - 1 - index : index));
        ++index;
        return true;
      });
}

template <bool kIsNested>
struct ArrayAccumulation {
  void Update(const FunctionCall& call, const Value* arguments) {
    if (kIsNested && arguments[0].IsNull())
      ThrowError(sqlstate::kNullValueNotAllowed, "cannot accumulate null arrays");
    if (kIsNested && ArrayView(arguments[0]).GetElementCount() == 0)
      ThrowError(sqlstate::kArraySubscriptError, "cannot accumulate empty arrays");
    if (kIsNested && !elements.GetValues().empty() &&
        FormatDimensions(ArrayView(arguments[0])) != FormatDimensions(ArrayView(elements.GetValues()[0]))) {
      ThrowError(sqlstate::kArraySubscriptError, "cannot accumulate arrays of different dimensionality");
    }
    elements.Append(arguments[0].CopyTo(call.arena), call.arena);
  }
  Value Finalize(const FunctionCall& call) const {
    if (elements.GetValues().empty()) return Value::Null();
    const Oid element_type = GetElementType(call.result_type.oid);
    return kIsNested ? MakeNestedArray(element_type, elements.GetValues(), call.arena)
                     : MakeArray(element_type, elements.GetValues(), call.arena);
  }

  ValueList elements;
};

template <typename Getter>
constexpr Function DefineDimensionProperty(std::string_view name, Getter /*getter*/) {
  return Define(name, {kAnyArray, kInt4}, kInt4, [](const ArrayView& array, int64_t number) {
    const std::optional<ArrayDimension> dimension = FindDimension(array, number);
    return dimension ? std::optional(Getter()(*dimension)) : std::nullopt;
  });
}

constexpr OutputColumn kNumberedColumns[] = {{"x", kAnyElement}, {"n", kInt4}};

constexpr Function kFunctions[] = {
    DefineDimensionProperty("array_length", [](ArrayDimension dimension) { return dimension.length; }),
    DefineDimensionProperty("array_lower", [](ArrayDimension dimension) { return dimension.lower_bound; }),
    DefineDimensionProperty(
        "array_upper", [](ArrayDimension dimension) { return dimension.lower_bound + dimension.length - 1; }),
    Define<FormatDimensions>("array_dims", {kAnyArray}, kText),
    Define("array_ndims", {kAnyArray}, kInt4,
           [](const ArrayView& array) {
             return array.GetDimensions().empty() ? std::nullopt
                                                  : std::optional(array.GetDimensions().size());
           }),
    Define("cardinality", {kAnyArray}, kInt4, [](const ArrayView& array) { return array.GetElementCount(); }),
    DefineScalar("array_append", {kAnyCompatibleArray, kAnyCompatible}, kAnyCompatibleArray, AddElement<true>)
        .NonStrict(),
    DefineScalar("||", {kAnyCompatibleArray, kAnyCompatible}, kAnyCompatibleArray, AddElement<true>)
        .NonStrict(),
    DefineScalar("array_prepend", {kAnyCompatible, kAnyCompatibleArray}, kAnyCompatibleArray,
                 AddElement<false>)
        .NonStrict(),
    DefineScalar("||", {kAnyCompatible, kAnyCompatibleArray}, kAnyCompatibleArray, AddElement<false>)
        .NonStrict(),
    Define<Concatenate>("array_cat", {kAnyCompatibleArray, kAnyCompatibleArray}, kAnyCompatibleArray)
        .NonStrict(),
    Define<Concatenate>("||", {kAnyCompatibleArray, kAnyCompatibleArray}, kAnyCompatibleArray).NonStrict(),
    Define<Contains>("@>", {kAnyArray, kAnyArray}, kBool),
    Define("<@", {kAnyArray, kAnyArray}, kBool,
           [](const FunctionCall& call, const ArrayView& subset, const ArrayView& array) {
             return Contains(call, array, subset);
           }),
    Define("&&", {kAnyArray, kAnyArray}, kBool,
           [](const FunctionCall& call, const ArrayView& left, const ArrayView& right) {
             return CountContained(call, left, right) > 0;
           }),
    Define<FindPosition>("array_position", {kAnyCompatibleArray, kAnyCompatible}, kInt4).NonStrict(),
    Define<FindPosition>("array_position", {kAnyCompatibleArray, kAnyCompatible, kInt4}, kInt4).NonStrict(),
    Define("array_positions", {kAnyCompatibleArray, kAnyCompatible}, kInt4Array,
           [](const FunctionCall& call, std::optional<ArrayView> array, Value element) {
             return array ? MakeArray(kInt4, FindPositions(call, *array, element), call.arena)
                          : Value::Null();
           })
        .NonStrict(),
    Define<RemoveElements>("array_remove", {kAnyCompatibleArray, kAnyCompatible}, kAnyCompatibleArray)
        .NonStrict(),
    Define<ReplaceElements>("array_replace", {kAnyCompatibleArray, kAnyCompatible, kAnyCompatible},
                            kAnyCompatibleArray)
        .NonStrict(),
    Define<JoinElements>("array_to_string", {kAnyArray, kText}, kText).Stable(),
    Define<JoinElements>("array_to_string", {kAnyArray, kText, kText}, kText).Stable().NonStrict(),
    Define<FillArray>("array_fill", {kAnyElement, kInt4Array}, kAnyArray).NonStrict(),
    Define<TrimArray>("trim_array", {kAnyArray, kInt4}, kAnyArray),
    DefineSet("unnest", {kAnyArray}, kAnyElement, OpenElements),
    DefineSet("_pg_expandarray", {kAnyArray}, kRecord, OpenNumberedElements, kNumberedColumns),
    DefineSet("generate_subscripts", {kAnyArray, kInt4}, kInt4, OpenSubscripts),
    DefineSet("generate_subscripts", {kAnyArray, kInt4, kBool}, kInt4, OpenSubscripts),
    DefineAggregate("array_agg", {kAnyNonArray}, kAnyArray, kAggregate<ArrayAccumulation<false>>).NonStrict(),
    DefineAggregate("array_agg", {kAnyArray}, kAnyArray, kAggregate<ArrayAccumulation<true>>).NonStrict(),
};

}  // namespace

std::span<const Function> GetArrayFunctions() { return kFunctions; }

}  // namespace tusker::sql
