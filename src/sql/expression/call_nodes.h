// The compiled forms of function calls and comparisons. Internal to this directory.
#pragma once

#include <span>

#include "sql/expression/compiled_expression.h"
#include "sql/functions/function.h"

namespace tusker::sql {

using CompiledList = std::span<const CompiledExpression*>;

// A scalar function with the types of one call.
struct CallSignature {
  const Function* function = nullptr;
  std::span<const Type> argument_types;
  Type result_type;

  // Requires that no argument is NULL if the function is strict.
  Value Call(EvaluationState& state, const Value* arguments) const {
    return function->scalar({state.functions, *state.arena, argument_types, result_type, function},
                            arguments);
  }
  Value CallBinary(EvaluationState& state, Value left, Value right) const {
    if (function->is_strict && (left.IsNull() || right.IsNull())) return Value::Null();
    const Value arguments[] = {left, right};
    return Call(state, arguments);
  }
};

const CompiledExpression* MakeCallNode(memory::Arena& arena, const CallSignature& signature,
                                       CompiledList arguments);

}  // namespace tusker::sql
