#include "sql/expression/collection_nodes.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>

#include "common/check.h"
#include "sql/expression/lambda_node.h"
#include "sql/types/array.h"
#include "sql/types/compare.h"
#include "sql/types/record.h"

namespace tusker::sql {
namespace {

// Shorter arrays are searched linearly.
constexpr size_t kMinSortedElementCount = 9;

template <typename GetElement>
Value CompareWithEach(const Quantifier& quantifier, EvaluationState& state, Value operand,
                      size_t element_count, GetElement get_element) {
  bool has_null = false;
  for (size_t index = 0; index < element_count; ++index) {
    const Value result = quantifier.comparison.CallBinary(state, operand, get_element(index));
    if (result.IsNull()) {
      has_null = true;
    } else if (result.GetBool() != quantifier.is_all) {
      return result;
    }
  }
  return has_null ? Value::Null() : Value::FromBool(quantifier.is_all);
}

struct SortedElements {
  Representation representation;
  std::span<Value> values;  // Without NULLs.
  bool has_null = false;

  bool operator()(Value left, Value right) const { return CompareValues(representation, left, right) < 0; }
};

// Requires element_count > 0.
template <typename GetElement>
Value SearchSorted(const Quantifier& quantifier, EvaluationState& state, Value operand, size_t element_count,
                   GetElement get_element) {
  ExpressionCache& cache = state.caches[*quantifier.cache_index];
  if (cache.object == nullptr) {
    auto* sorted = state.cache_arena->New<SortedElements>();
    sorted->representation = GetRepresentation(quantifier.comparison.argument_types[0].oid);
    const std::span<Value> values = state.cache_arena->NewArray<Value>(element_count);
    size_t value_count = 0;
    for (size_t index = 0; index < element_count; ++index) {
      const Value element = get_element(index);
      if (!element.IsNull()) values[value_count++] = element.CopyTo(*state.cache_arena);
    }
    sorted->values = values.first(value_count);
    sorted->has_null = value_count < element_count;
    std::sort(sorted->values.begin(), sorted->values.end(), *sorted);
    cache.object = sorted;
  }
  if (operand.IsNull()) return operand;
  const auto& sorted = *static_cast<const SortedElements*>(cache.object);
  if (std::binary_search(sorted.values.begin(), sorted.values.end(), operand, sorted)) {
    return Value::FromBool(!quantifier.is_all);
  }
  return sorted.has_null ? Value::Null() : Value::FromBool(quantifier.is_all);
}

absl::InlinedVector<Value, 8> EvaluateAll(CompiledList expressions, EvaluationState& state) {
  absl::InlinedVector<Value, 8> values;
  for (const CompiledExpression* expression : expressions) values.push_back(expression->Evaluate(state));
  return values;
}

bool HasNull(std::span<const Value> values) {
  return std::any_of(values.begin(), values.end(), [](Value value) { return value.IsNull(); });
}

Value EvaluateSubscript(CompiledList arguments, EvaluationState& state) {
  const auto values = EvaluateAll(arguments, state);
  if (HasNull(values)) return Value::Null();
  absl::InlinedVector<int64_t, kMaxArrayDimensions> subscripts;
  for (size_t index = 1; index < values.size(); ++index) subscripts.push_back(values[index].GetInteger());
  return GetArrayElement(values[0], subscripts);
}

Value EvaluateSlice(CompiledList arguments, EvaluationState& state) {
  const auto values = EvaluateAll(arguments, state);
  if (HasNull(values)) return Value::Null();
  absl::InlinedVector<ArraySlice, kMaxArrayDimensions> slices;
  for (size_t index = 1; index + 1 < values.size(); index += 2) {
    ArraySlice& slice = slices.emplace_back();
    const int64_t lower = values[index].GetInteger();
    const int64_t upper = values[index + 1].GetInteger();
    if (lower != std::numeric_limits<int32_t>::min()) slice.lower = lower;
    if (upper != std::numeric_limits<int32_t>::max()) slice.upper = upper;
  }
  return GetArraySlice(values[0], slices, *state.arena);
}

Value EvaluateRow(const BoundExpression& row, CompiledList arguments, EvaluationState& state) {
  absl::InlinedVector<RecordField, 8> fields;
  for (size_t index = 0; index < arguments.size(); ++index) {
    fields.push_back({row.field_names != nullptr ? row.field_names[index] : std::string_view(),
                      row.arguments[index]->type.oid, arguments[index]->Evaluate(state)});
  }
  return MakeRecord(fields, *state.arena);
}

}  // namespace

const CompiledExpression* MakeInListNode(memory::Arena& arena, const Quantifier& quantifier,
                                         const CompiledExpression* operand, CompiledList elements) {
  return MakeNode(arena, [quantifier, operand, elements](EvaluationState& state) {
    const Value value = operand->Evaluate(state);
    const auto get_element = [&](size_t index) { return elements[index]->Evaluate(state); };
    if (quantifier.CanUseCache(state) && elements.size() >= kMinSortedElementCount) {
      return SearchSorted(quantifier, state, value, elements.size(), get_element);
    }
    return CompareWithEach(quantifier, state, value, elements.size(), get_element);
  });
}

const CompiledExpression* MakeQuantifiedArrayNode(memory::Arena& arena, const Quantifier& quantifier,
                                                  const CompiledExpression* operand,
                                                  const CompiledExpression* array) {
  return MakeNode(arena, [quantifier, operand, array](EvaluationState& state) {
    const Value value = operand->Evaluate(state);
    const Value array_value = array->Evaluate(state);
    if (array_value.IsNull()) return array_value;
    const ArrayView elements(array_value);
    const auto get_element = [&](size_t index) { return elements.GetElement(index); };
    if (quantifier.CanUseCache(state) && elements.GetElementCount() >= kMinSortedElementCount) {
      return SearchSorted(quantifier, state, value, elements.GetElementCount(), get_element);
    }
    return CompareWithEach(quantifier, state, value, elements.GetElementCount(), get_element);
  });
}

const CompiledExpression* MakeCompositeNode(memory::Arena& arena, const BoundExpression& expression,
                                            CompiledList arguments) {
  switch (expression.kind) {
    case ExpressionKind::kArray: {
      const Oid element_type = GetElementType(expression.type.oid);
      const bool is_nested = !arguments.empty() && expression.arguments[0]->type.oid == expression.type.oid;
      return MakeNode(arena, [element_type, is_nested, arguments](EvaluationState& state) {
        const auto values = EvaluateAll(arguments, state);
        return is_nested ? MakeNestedArray(element_type, values, *state.arena)
                         : MakeArray(element_type, values, *state.arena);
      });
    }
    case ExpressionKind::kSubscript:
      return MakeNode(arena,
                      [arguments](EvaluationState& state) { return EvaluateSubscript(arguments, state); });
    case ExpressionKind::kSlice:
      return MakeNode(arena, [arguments](EvaluationState& state) { return EvaluateSlice(arguments, state); });
    case ExpressionKind::kRow:
      return MakeNode(arena, [row = &expression, arguments](EvaluationState& state) {
        return EvaluateRow(*row, arguments, state);
      });
    default:
      TUSKER_UNREACHABLE();
  }
}

}  // namespace tusker::sql
