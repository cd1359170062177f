#include "sql/expression/conditional_nodes.h"

#include "common/check.h"
#include "sql/expression/lambda_node.h"
#include "sql/types/compare.h"

namespace tusker::sql {

// Lives on the stack of the kLet that binds it.
struct VariableBinding {
  uint32_t index;
  Value value;
  const VariableBinding* previous;
};

namespace {

// AND is decided by a false argument, and OR by a true one.
template <bool kDecidingValue>
const CompiledExpression* MakeConnective(memory::Arena& arena, CompiledList arguments) {
  return MakeNode(arena, [arguments](EvaluationState& state) {
    bool has_null = false;
    for (const CompiledExpression* argument : arguments) {
      const Value value = argument->Evaluate(state);
      if (value.IsNull()) {
        has_null = true;
      } else if (value.GetBool() == kDecidingValue) {
        return value;
      }
    }
    return has_null ? Value::Null() : Value::FromBool(!kDecidingValue);
  });
}

template <typename Transform>
const CompiledExpression* MakeUnary(memory::Arena& arena, CompiledList arguments, Transform transform) {
  return MakeNode(arena, [argument = arguments[0], transform](EvaluationState& state) {
    return transform(argument->Evaluate(state));
  });
}

const CompiledExpression* MakeIsDistinct(memory::Arena& arena, CallSignature equals, CompiledList arguments) {
  return MakeNode(arena, [equals, arguments](EvaluationState& state) {
    const Value left = arguments[0]->Evaluate(state);
    const Value right = arguments[1]->Evaluate(state);
    if (left.IsNull() || right.IsNull()) return Value::FromBool(left.IsNull() != right.IsNull());
    return Value::FromBool(!equals.CallBinary(state, left, right).IsTrue());
  });
}

const CompiledExpression* MakeNullIf(memory::Arena& arena, CallSignature equals, CompiledList arguments) {
  return MakeNode(arena, [equals, arguments](EvaluationState& state) {
    const Value left = arguments[0]->Evaluate(state);
    return equals.CallBinary(state, left, arguments[1]->Evaluate(state)).IsTrue() ? Value::Null() : left;
  });
}

const CompiledExpression* MakeCoalesce(memory::Arena& arena, CompiledList arguments) {
  return MakeNode(arena, [arguments](EvaluationState& state) {
    for (const CompiledExpression* argument : arguments) {
      if (const Value value = argument->Evaluate(state); !value.IsNull()) return value;
    }
    return Value::Null();
  });
}

// `sign` is 1 for GREATEST and -1 for LEAST.
const CompiledExpression* MakeExtremum(memory::Arena& arena, Type type, int sign, CompiledList arguments) {
  return MakeNode(arena,
                  [representation = GetRepresentation(type.oid), sign, arguments](EvaluationState& state) {
                    Value result;
                    for (const CompiledExpression* argument : arguments) {
                      const Value value = argument->Evaluate(state);
                      if (value.IsNull()) continue;
                      if (result.IsNull() || sign * CompareValues(representation, value, result) > 0)
                        result = value;
                    }
                    return result;
                  });
}

const CompiledExpression* MakeCase(memory::Arena& arena, CompiledList arguments) {
  return MakeNode(arena, [arguments](EvaluationState& state) {
    for (size_t index = 0; index + 1 < arguments.size(); index += 2) {
      if (arguments[index]->Evaluate(state).IsTrue()) return arguments[index + 1]->Evaluate(state);
    }
    return arguments.back()->Evaluate(state);
  });
}

const CompiledExpression* MakeLet(memory::Arena& arena, uint32_t index, CompiledList arguments) {
  return MakeNode(arena, [index, arguments](EvaluationState& state) {
    const VariableBinding binding{index, arguments[0]->Evaluate(state), state.variables};
    struct Scope {
      EvaluationState& state;
      const VariableBinding* outer;
      ~Scope() { state.variables = outer; }
    } const scope{state, std::exchange(state.variables, &binding)};
    return arguments[1]->Evaluate(state);
  });
}

const CompiledExpression* MakeVariable(memory::Arena& arena, uint32_t index) {
  return MakeNode(arena, [index](EvaluationState& state) {
    const VariableBinding* binding = state.variables;
    while (binding->index != index) binding = binding->previous;
    return binding->value;
  });
}

}  // namespace

const CompiledExpression* MakeConditionalNode(memory::Arena& arena, const BoundExpression& expression,
                                              CompiledList arguments, std::span<const Type> argument_types) {
  switch (expression.kind) {
    case ExpressionKind::kAnd:
      return MakeConnective<false>(arena, arguments);
    case ExpressionKind::kOr:
      return MakeConnective<true>(arena, arguments);
    case ExpressionKind::kNot:
      return MakeUnary(arena, arguments, [](Value value) {
        return value.IsNull() ? value : Value::FromBool(!value.GetBool());
      });
    case ExpressionKind::kIsNull:
      return MakeUnary(arena, arguments, [](Value value) { return Value::FromBool(value.IsNull()); });
    case ExpressionKind::kIsNotNull:
      return MakeUnary(arena, arguments, [](Value value) { return Value::FromBool(!value.IsNull()); });
    case ExpressionKind::kIsTrue:
      return MakeUnary(arena, arguments, [](Value value) { return Value::FromBool(value.IsTrue()); });
    case ExpressionKind::kIsFalse:
      return MakeUnary(arena, arguments,
                       [](Value value) { return Value::FromBool(!value.IsNull() && !value.GetBool()); });
    case ExpressionKind::kIsDistinct:
      return MakeIsDistinct(arena, {expression.function, argument_types, oid::kBool}, arguments);
    case ExpressionKind::kNullIf:
      return MakeNullIf(arena, {expression.function, argument_types, oid::kBool}, arguments);
    case ExpressionKind::kCoalesce:
      return MakeCoalesce(arena, arguments);
    case ExpressionKind::kGreatest:
      return MakeExtremum(arena, expression.type, 1, arguments);
    case ExpressionKind::kLeast:
      return MakeExtremum(arena, expression.type, -1, arguments);
    case ExpressionKind::kCase:
      return MakeCase(arena, arguments);
    case ExpressionKind::kLet:
      return MakeLet(arena, expression.index, arguments);
    case ExpressionKind::kVariable:
      return MakeVariable(arena, expression.index);
    default:
      TUSKER_UNREACHABLE();
  }
}

}  // namespace tusker::sql
