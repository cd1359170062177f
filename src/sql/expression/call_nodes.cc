#include "sql/expression/call_nodes.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <functional>

#include "sql/types/compare.h"

namespace tusker::sql {
namespace {

template <size_t kArgumentCount>
class StrictCallNode final : public CompiledExpression {
 public:
  StrictCallNode(const CallSignature& signature, CompiledList arguments) : signature_(signature) {
    std::copy(arguments.begin(), arguments.end(), arguments_.begin());
  }

  Value Compute(EvaluationState& state) const override {
    Value values[kArgumentCount];
    bool has_null = false;
    for (size_t index = 0; index < kArgumentCount; ++index) {
      values[index] = arguments_[index]->Evaluate(state);
      has_null |= values[index].IsNull();
    }
    return has_null ? Value::Null() : signature_.Call(state, values);
  }

 private:
  CallSignature signature_;
  std::array<const CompiledExpression*, kArgumentCount> arguments_;
};

class GeneralCallNode final : public CompiledExpression {
 public:
  GeneralCallNode(const CallSignature& signature, CompiledList arguments)
      : signature_(signature), arguments_(arguments) {}

  Value Compute(EvaluationState& state) const override {
    absl::InlinedVector<Value, 8> values;
    bool has_null = false;
    for (const CompiledExpression* argument : arguments_) {
      has_null |= values.emplace_back(argument->Evaluate(state)).IsNull();
    }
    return has_null && signature_.function->is_strict ? Value::Null() : signature_.Call(state, values.data());
  }

 private:
  CallSignature signature_;
  CompiledList arguments_;
};

// `GetOperand` maps a value to something that `Compare` accepts.
template <auto GetOperand, typename Compare>
class ComparisonNode final : public CompiledExpression {
 public:
  explicit ComparisonNode(CompiledList arguments) : left_(arguments[0]), right_(arguments[1]) {}

  Value Compute(EvaluationState& state) const override {
    const Value left = left_->Evaluate(state);
    const Value right = right_->Evaluate(state);
    if (left.IsNull() || right.IsNull()) return Value::Null();
    return Value::FromBool(Compare()((left.*GetOperand)(), (right.*GetOperand)()));
  }

 private:
  const CompiledExpression* left_;
  const CompiledExpression* right_;
};

template <auto GetOperand>
const CompiledExpression* MakeComparisonNode(memory::Arena& arena, Comparison comparison,
                                             CompiledList arguments) {
  switch (comparison) {
    case Comparison::kEqual:
      return arena.New<ComparisonNode<GetOperand, std::equal_to<>>>(arguments);
    case Comparison::kNotEqual:
      return arena.New<ComparisonNode<GetOperand, std::not_equal_to<>>>(arguments);
    case Comparison::kLess:
      return arena.New<ComparisonNode<GetOperand, std::less<>>>(arguments);
    case Comparison::kLessOrEqual:
      return arena.New<ComparisonNode<GetOperand, std::less_equal<>>>(arguments);
    case Comparison::kGreater:
      return arena.New<ComparisonNode<GetOperand, std::greater<>>>(arguments);
    default:
      return arena.New<ComparisonNode<GetOperand, std::greater_equal<>>>(arguments);
  }
}

}  // namespace

const CompiledExpression* MakeCallNode(memory::Arena& arena, const CallSignature& signature,
                                       CompiledList arguments) {
  const Function& function = *signature.function;
  if (function.comparison != Comparison::kNone) {
    const Representation representation = GetRepresentation(signature.argument_types[0].oid);
    if (representation == Representation::kInteger) {
      return MakeComparisonNode<&Value::GetInteger>(arena, function.comparison, arguments);
    }
    if (representation == Representation::kText) {
      return MakeComparisonNode<&Value::GetBytes>(arena, function.comparison, arguments);
    }
  }
  if (function.is_strict && arguments.size() == 1) return arena.New<StrictCallNode<1>>(signature, arguments);
  if (function.is_strict && arguments.size() == 2) return arena.New<StrictCallNode<2>>(signature, arguments);
  if (function.is_strict && arguments.size() == 3) return arena.New<StrictCallNode<3>>(signature, arguments);
  return arena.New<GeneralCallNode>(signature, arguments);
}

}  // namespace tusker::sql
