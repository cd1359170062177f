#pragma once

#include <cstdint>
#include <span>

#include "sql/expression/compiled_expression.h"

namespace tusker::sql {

// The executor implements this. The planner sets the `index` of a subquery expression to its subplan's.
class SubqueryRunner {
 public:
  // `operands` are the values of the expression's arguments. Leaves state.arena as it was.
  virtual Value RunSubquery(uint32_t subplan_index, const Value* operands, EvaluationState& state) = 0;

 protected:
  ~SubqueryRunner() = default;
};

// Compiles the expressions of one plan. Results live in the arena, and point into the bound tree.
class ExpressionCompiler {
 public:
  using List = std::span<const CompiledExpression*>;

  explicit ExpressionCompiler(memory::Arena& arena) : arena_(arena) {}

  // If `uses_caches`, parts that are the same for every row are evaluated once per statement, and evaluation
  // needs GetCacheCount() entries in EvaluationState::caches.
  const CompiledExpression* Compile(const BoundExpression& expression, bool uses_caches);
  uint32_t GetCacheCount() const { return cache_count_; }

 private:
  const CompiledExpression* CompileNode(const BoundExpression& expression, bool uses_caches);
  const CompiledExpression* CompileCast(const BoundExpression& expression, List arguments);
  const CompiledExpression* CompileInList(const BoundExpression& expression, bool uses_caches);
  const CompiledExpression* CompileQuantifiedArray(const BoundExpression& expression, bool uses_caches);
  List CompileAll(std::span<BoundExpression* const> expressions, bool uses_caches);
  std::span<const Type> GetTypes(std::span<BoundExpression* const> expressions);

  memory::Arena& arena_;
  uint32_t cache_count_ = 0;
  int depth_ = 0;  // Of the expression that is being compiled.
};

inline bool IsSubquery(const BoundExpression& expression) {
  return expression.kind >= ExpressionKind::kExists;
}

// Whether `expression` has the same value throughout a statement: it has no column, variable, subquery or
// volatile function.
bool IsRowIndependent(const BoundExpression& expression);

}  // namespace tusker::sql
