// Turns ordinary C++ functions and lambdas into ScalarFunctions, at compile time.
//
// A parameter is int64_t, bool, double, std::string_view, Interval, ArrayView, JsonbView or Value, or a
// std::optional of one, which is empty for NULL and for an argument that the overload lacks. The first may be
// const FunctionCall&. The result is one of those types or std::string, which is copied to the arena.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "sql/functions/function.h"
#include "sql/types/datetime.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace adapter_internal {

template <typename T>
inline constexpr bool kIsOptional = false;
template <typename T>
inline constexpr bool kIsOptional<std::optional<T>> = true;

template <typename T>
T ReadArgument(const FunctionCall& call, const Value* arguments, size_t index) {
  if constexpr (kIsOptional<T>) {
    if (index >= call.argument_types.size() || arguments[index].IsNull()) return std::nullopt;
    return ReadArgument<typename T::value_type>(call, arguments, index);
  } else if constexpr (std::is_integral_v<T>) {
    return static_cast<T>(arguments[index].GetInteger());
  } else if constexpr (std::is_same_v<T, double>) {
    return arguments[index].GetFloat();
  } else if constexpr (std::is_same_v<T, std::string_view>) {
    return arguments[index].GetBytes();
  } else if constexpr (std::is_same_v<T, Interval>) {
    return GetInterval(arguments[index]);
  } else {
    return T(arguments[index]);
  }
}

template <typename T>
Value MakeResult(const FunctionCall& call, const T& result) {
  if constexpr (kIsOptional<T>) {
    return result ? MakeResult(call, *result) : Value::Null();
  } else if constexpr (std::is_integral_v<T>) {
    return Value::FromInteger(static_cast<int64_t>(result));
  } else if constexpr (std::is_floating_point_v<T>) {
    return Value::FromFloat(result);
  } else if constexpr (std::is_same_v<T, std::string>) {
    CheckValueSize(result.size());
    return CopyBytes(call.arena, result);
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    return Value::FromBytes(result);
  } else if constexpr (std::is_same_v<T, Interval>) {
    return MakeInterval(result, call.arena);
  } else if constexpr (std::is_same_v<T, Value>) {
    return result;
  } else {
    return result.GetValue();
  }
}

// A std::string result is assumed to be about as long as the arguments.
template <typename Result>
void ReserveForResult(const FunctionCall& call, const Value* arguments) {
  if constexpr (std::is_same_v<Result, std::string> || std::is_same_v<Result, std::optional<std::string>>) {
    size_t argument_bytes = 0;
    for (size_t index = 0; index < call.argument_types.size(); ++index)
      argument_bytes += arguments[index].GetExternalSize();
    ReserveScratchMemory(std::min(argument_bytes, kMaxValueBytes));
  }
}

template <typename Result, typename... Parameters>
Value Invoke(Result (*function)(Parameters...), const FunctionCall& call, const Value* arguments) {
  ReserveForResult<Result>(call, arguments);
  return [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    return MakeResult(call, function(ReadArgument<std::decay_t<Parameters>>(call, arguments, kIndexes)...));
  }(std::index_sequence_for<Parameters...>());
}

template <typename Result, typename... Parameters>
Value Invoke(Result (*function)(const FunctionCall&, Parameters...), const FunctionCall& call,
             const Value* arguments) {
  ReserveForResult<Result>(call, arguments);
  return [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    return MakeResult(call,
                      function(call, ReadArgument<std::decay_t<Parameters>>(call, arguments, kIndexes)...));
  }(std::index_sequence_for<Parameters...>());
}

}  // namespace adapter_internal

template <auto kFunction>
constexpr Function Define(std::string_view name, std::initializer_list<Oid> arguments, Oid result) {
  return DefineScalar(name, arguments, result, [](const FunctionCall& call, const Value* values) {
    return adapter_internal::Invoke(kFunction, call, values);
  });
}

template <typename Lambda>
constexpr Function Define(std::string_view name, std::initializer_list<Oid> arguments, Oid result, Lambda) {
  return DefineScalar(name, arguments, result, [](const FunctionCall& call, const Value* values) {
    return adapter_internal::Invoke(+Lambda(), call, values);
  });
}

template <size_t... kSizes>
constexpr auto JoinTables(const std::array<Function, kSizes>&... tables) {
  std::array<Function, (kSizes + ...)> joined;
  Function* end = joined.data();
  ((end = std::copy(tables.begin(), tables.end(), end)), ...);
  return joined;
}

// `function`, and the overloads that lack one to `kOptionalCount` of its last arguments.
template <size_t kOptionalCount>
constexpr auto DefineOptionalArguments(Function function) {
  std::array<Function, kOptionalCount + 1> overloads{function};
  for (size_t index = 1; index <= kOptionalCount; ++index) {
    function.argument_types[--function.argument_count] = oid::kInvalid;
    overloads[index] = function;
  }
  return overloads;
}

// A generator from a callable bool(memory::Arena& row_arena, Value* columns).
template <typename Callable>
RowGenerator* MakeGenerator(memory::Arena& arena, Callable callable) {
  struct Generator final : RowGenerator {
    explicit Generator(Callable source) : generate(std::move(source)) {}
    bool GenerateRow(memory::Arena& row_arena, Value* columns) override {
      return generate(row_arena, columns);
    }

    Callable generate;
  };
  return arena.New<Generator>(std::move(callable));
}

// Generates `values`, which outlive it, as rows of `column_count` columns.
inline RowGenerator* MakeListGenerator(memory::Arena& arena, std::span<const Value> values,
                                       size_t column_count = 1) {
  return MakeGenerator(arena, [values, column_count](memory::Arena&, Value* columns) mutable {
    if (values.empty()) return false;
    std::copy_n(values.begin(), column_count, columns);
    values = values.subspan(column_count);
    return true;
  });
}

}  // namespace tusker::sql
