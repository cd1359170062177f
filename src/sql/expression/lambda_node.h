// Internal to this directory.
#pragma once

#include <utility>

#include "sql/expression/compiled_expression.h"

namespace tusker::sql {

template <typename Body>
class LambdaNode final : public CompiledExpression {
 public:
  explicit LambdaNode(Body body) : body_(std::move(body)) {}
  Value Compute(EvaluationState& state) const override { return body_(state); }

 private:
  Body body_;
};

// An expression whose value is body(state). `body` captures by value.
template <typename Body>
const CompiledExpression* MakeNode(memory::Arena& arena, Body body) {
  return arena.New<LambdaNode<Body>>(std::move(body));
}

}  // namespace tusker::sql
