// Expressions in the form that is evaluated. They are immutable, so threads may share them.
#pragma once

#include <cstdint>

#include "memory/arena.h"
#include "sql/binder/bound_expression.h"
#include "sql/functions/function_context.h"
#include "sql/types/value.h"

namespace tusker::sql {

struct VariableBinding;
class SubqueryRunner;

// The result of a subexpression that is the same for every row of a statement. Zeroed memory is empty.
struct ExpressionCache {
  Value value;
  const void* object = nullptr;  // Not null once the cache is filled.
};

// The mutable side of evaluation. Cheap to build on the stack: EvaluationState{functions, &arena, row}.
struct EvaluationState {
  FunctionContext& functions;
  memory::Arena* arena = nullptr;     // For results and temporaries.
  const Value* columns = nullptr;     // By ColumnId.
  const Value* parameters = nullptr;  // By parameter index.

  const VariableBinding* variables = nullptr;
  // Only for expressions of a plan.
  ExpressionCache* caches = nullptr;
  memory::Arena* cache_arena = nullptr;
  SubqueryRunner* subqueries = nullptr;
  const uint32_t* session_version = nullptr;  // See ExecutionContext.
  uint32_t initial_session_version = 0;

  // Whether a stable function may return another value than it did earlier in the execution.
  bool HasSessionChanged() const {
    return session_version != nullptr && *session_version != initial_session_version;
  }
};

class CompiledExpression {
 public:
  // The result may point into state.arena, into a column's or parameter's bytes, or into this expression.
  Value Evaluate(EvaluationState& state) const {
    if (source_ == Source::kColumn) return state.columns[index_];
    if (source_ == Source::kComputed) return Compute(state);
    return source_ == Source::kParameter ? state.parameters[index_] : constant_;
  }

  // Whether Evaluate only returns a column, a parameter or a constant, and so never uses state.arena.
  bool IsLeaf() const { return source_ != Source::kComputed; }

 protected:
  enum class Source : uint8_t { kComputed, kColumn, kParameter, kConstant };

  CompiledExpression() = default;
  CompiledExpression(Source source, uint32_t index, Value constant)
      : source_(source), index_(index), constant_(constant) {}
  ~CompiledExpression() = default;

  virtual Value Compute(EvaluationState& state) const = 0;

 private:
  Source source_ = Source::kComputed;
  uint32_t index_ = 0;
  Value constant_;
};

// Compiles an expression without subqueries. The result lives in `arena`, and points into the bound tree.
const CompiledExpression* CompileExpression(const BoundExpression& expression, memory::Arena& arena);

// Compiles and evaluates an expression without columns or subqueries. The result may point into `arena` or
// into the bound tree.
Value EvaluateOnce(const BoundExpression& expression, FunctionContext& functions, memory::Arena& arena,
                   const Value* parameters = nullptr);

}  // namespace tusker::sql
