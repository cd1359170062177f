// The description of a function, operator, cast or aggregate. Descriptions are constant data.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <span>
#include <string_view>

#include "memory/arena.h"
#include "sql/functions/function_context.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

struct Function;
struct RoutineSignature;

// Everything about a call but its argument values. Cheap to build on the stack.
struct FunctionCall {
  FunctionContext& context;
  memory::Arena& arena;                  // For the result.
  std::span<const Type> argument_types;  // One per argument, after the casts that resolution asked for.
  Type result_type;
  const Function* function = nullptr;  // Set in calls of scalar and set-returning functions from expressions.
};

// The result may point into call.arena, into an argument's bytes or to constant data.
using ScalarFunction = Value (*)(const FunctionCall& call, const Value* arguments);

// The state is `state_bytes` of zeroed memory, aligned to 8 bytes, and needs no destructor.
struct AggregateFunctions {
  size_t state_bytes;
  // call.arena must live as long as the state. An update copies what it keeps, and uses call.arena for
  // nothing else, so memory grows only for the likes of array_agg.
  void (*update)(const FunctionCall& call, void* state, const Value* arguments);
  // Leaves the state usable. The result may point into the state's memory, and is valid until the next
  // update.
  Value (*finalize)(const FunctionCall& call, const void* state);
  // Optional, for sliding window frames. Undoes the oldest update. If it returns false the state is unusable.
  bool (*remove)(const FunctionCall& call, void* state, const Value* arguments) = nullptr;
};

// The rows of a set-returning function.
class RowGenerator {
 public:
  // Stores one value per output column, or returns false at the end. The values may point into `row_arena`.
  virtual bool GenerateRow(memory::Arena& row_arena, Value* columns) = 0;

 protected:
  ~RowGenerator() = default;
};

// The generator lives in call.arena. That arena, call.context and the bytes of the arguments must outlive it.
using SetFunction = RowGenerator* (*)(const FunctionCall& call, const Value* arguments);

struct OutputColumn {
  std::string_view name;
  Oid type;  // kAnyElement stands for ResolvedFunction::element_type.
  int32_t typmod = -1;
};

// The executor implements kWindow functions, by name.
enum class FunctionKind : uint8_t { kScalar, kAggregate, kSetReturning, kWindow };

enum class Volatility : uint8_t { kImmutable, kStable, kVolatile };

// Marks an operator whose operands have one Representation and whose result follows from CompareValues, so
// that indexes, hashing and sorting can evaluate it.
enum class Comparison : uint8_t { kNone, kEqual, kNotEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual };

inline constexpr size_t kMaxDeclaredArguments = 7;

struct Function {
  std::string_view name;  // Of an operator, its symbol. A prefix operator has one argument.
  std::array<Oid, kMaxDeclaredArguments> argument_types{};
  Oid result_type = oid::kInvalid;
  uint8_t argument_count = 0;
  FunctionKind kind = FunctionKind::kScalar;
  Volatility volatility = Volatility::kImmutable;
  Comparison comparison = Comparison::kNone;
  // The caller must not pass NULL: the result is then NULL, the set is empty, or the aggregate skips the row.
  bool is_strict = true;
  bool is_variadic = false;  // The last argument occurs one or more times. They are passed one by one.

  ScalarFunction scalar = nullptr;
  const AggregateFunctions* aggregate = nullptr;
  SetFunction open_set = nullptr;
  // Of a set-returning function with named columns. With more than one, result_type is record.
  std::span<const OutputColumn> output_columns;
  const RoutineSignature* routine = nullptr;  // Set for a call of a user-defined function.

  template <typename Field>
  constexpr Function With(Field Function::*field, std::type_identity_t<Field> value) const {
    Function copy = *this;
    copy.*field = value;
    return copy;
  }
  constexpr Function Stable() const { return With(&Function::volatility, Volatility::kStable); }
  constexpr Function Volatile() const { return With(&Function::volatility, Volatility::kVolatile); }
  constexpr Function NonStrict() const { return With(&Function::is_strict, false); }
  constexpr Function Variadic() const { return With(&Function::is_variadic, true); }
};

// Builders for tables: constexpr Function kTable[] = {DefineScalar("f", {oid::kText}, oid::kInt4,
// F).Stable()}; The result is strict and immutable.
constexpr Function DefineSignature(FunctionKind kind, std::string_view name,
                                   std::initializer_list<Oid> arguments, Oid result) {
  Function function{.name = name, .result_type = result, .kind = kind};
  for (const Oid type : arguments) function.argument_types[function.argument_count++] = type;
  return function;
}
constexpr Function DefineScalar(std::string_view name, std::initializer_list<Oid> arguments, Oid result,
                                ScalarFunction scalar) {
  return DefineSignature(FunctionKind::kScalar, name, arguments, result).With(&Function::scalar, scalar);
}
constexpr Function DefineAggregate(std::string_view name, std::initializer_list<Oid> arguments, Oid result,
                                   const AggregateFunctions& aggregate) {
  return DefineSignature(FunctionKind::kAggregate, name, arguments, result)
      .With(&Function::aggregate, &aggregate);
}
constexpr Function DefineSet(std::string_view name, std::initializer_list<Oid> arguments, Oid result,
                             SetFunction open_set, std::span<const OutputColumn> columns = {}) {
  return DefineSignature(FunctionKind::kSetReturning, name, arguments, result)
      .With(&Function::open_set, open_set)
      .With(&Function::output_columns, columns);
}

// Adds a table of constant data, unless it was added before. Thread-safe. A signature that is already known
// is overridden.
void RegisterFunctions(std::span<const Function> functions);

}  // namespace tusker::sql
