#include "sql/expression/expression_compiler.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/check.h"
#include "io/fiber.h"
#include "sql/binder/bound_query.h"
#include "sql/expression/call_nodes.h"
#include "sql/expression/collection_nodes.h"
#include "sql/expression/conditional_nodes.h"
#include "sql/expression/lambda_node.h"
#include "sql/functions/cast.h"

namespace tusker::sql {
namespace {

class LeafNode final : public CompiledExpression {
 public:
  explicit LeafNode(const BoundExpression& expression)
      : CompiledExpression(GetSource(expression.kind), expression.index, expression.value) {}

  Value Compute(EvaluationState& /*state*/) const override { TUSKER_UNREACHABLE(); }

 private:
  static Source GetSource(ExpressionKind kind) {
    if (kind == ExpressionKind::kColumn) return Source::kColumn;
    return kind == ExpressionKind::kParameter ? Source::kParameter : Source::kConstant;
  }
};

// The functions of a cast are not known here.
bool DependsOnSession(const BoundExpression& expression) {
  return ContainsExpression(expression, [](const BoundExpression& node) {
    return node.kind == ExpressionKind::kCast ||
           (node.function != nullptr && node.function->volatility != Volatility::kImmutable);
  });
}

// An execution computes its value once.
bool IsUncorrelatedSubquery(const BoundExpression& expression) {
  if (expression.kind == ExpressionKind::kCast) return IsUncorrelatedSubquery(*expression.arguments[0]);
  return expression.subquery != nullptr && expression.arguments.empty() &&
         expression.subquery->outer_columns.empty();
}

const CompiledExpression* MakeCachedNode(memory::Arena& arena, uint32_t cache_index,
                                         const CompiledExpression* expression, bool depends_on_session) {
  return MakeNode(arena, [cache_index, expression, depends_on_session](EvaluationState& state) {
    if (depends_on_session && state.HasSessionChanged()) return expression->Evaluate(state);
    ExpressionCache& cache = state.caches[cache_index];
    if (cache.object == nullptr) {
      cache.value = expression->Evaluate(state).CopyTo(*state.cache_arena);
      cache.object = expression;
    }
    return cache.value;
  });
}

const CompiledExpression* MakeSubqueryNode(memory::Arena& arena, uint32_t subplan_index,
                                           CompiledList operands) {
  return MakeNode(arena, [subplan_index, operands](EvaluationState& state) {
    absl::InlinedVector<Value, 4> values;
    for (const CompiledExpression* operand : operands) values.push_back(operand->Evaluate(state));
    return state.subqueries->RunSubquery(subplan_index, values.data(), state);
  });
}

}  // namespace

bool IsRowIndependent(const BoundExpression& expression) {
  return !ContainsExpression(expression, [](const BoundExpression& node) {
    return node.kind == ExpressionKind::kColumn || node.kind == ExpressionKind::kVariable ||
           IsSubquery(node) ||
           (node.function != nullptr && node.function->volatility == Volatility::kVolatile);
  });
}

const CompiledExpression* ExpressionCompiler::Compile(const BoundExpression& expression, bool uses_caches) {
  io::CheckStackDepth();
  const int depth = ++depth_;
  const absl::Cleanup leave_level = [this] { --depth_; };
  const bool is_cached = uses_caches && IsRowIndependent(expression);
  const CompiledExpression* node = CompileNode(expression, uses_caches && !is_cached);
  if (node->IsLeaf()) return node;
  if (is_cached) node = MakeCachedNode(arena_, cache_count_++, node, DependsOnSession(expression));
  if (depth % io::kLevelsPerStackCheck != 0) return node;
  // A cached plan also runs deep in a recursion, with far less stack than its compilation had.
  return MakeNode(arena_, [node](EvaluationState& state) {
    io::CheckStackDepth();
    return node->Evaluate(state);
  });
}

const CompiledExpression* ExpressionCompiler::CompileNode(const BoundExpression& expression,
                                                          bool uses_caches) {
  switch (expression.kind) {
    case ExpressionKind::kConstant:
    case ExpressionKind::kParameter:
    case ExpressionKind::kColumn:
      return arena_.New<LeafNode>(expression);
    case ExpressionKind::kInList:
      return CompileInList(expression, uses_caches);
    case ExpressionKind::kAnyArray:
    case ExpressionKind::kAllArray:
      return CompileQuantifiedArray(expression, uses_caches);
    default:
      break;
  }
  const List arguments = CompileAll(expression.arguments, uses_caches);
  if (IsSubquery(expression)) return MakeSubqueryNode(arena_, expression.index, arguments);
  switch (expression.kind) {
    case ExpressionKind::kFunction:
      return MakeCallNode(arena_, {expression.function, GetTypes(expression.arguments), expression.type},
                          arguments);
    case ExpressionKind::kCast:
      return CompileCast(expression, arguments);
    case ExpressionKind::kArray:
    case ExpressionKind::kSubscript:
    case ExpressionKind::kSlice:
    case ExpressionKind::kRow:
      return MakeCompositeNode(arena_, expression, arguments);
    default:
      return MakeConditionalNode(
          arena_, expression, arguments,
          expression.function != nullptr ? GetTypes(expression.arguments) : std::span<const Type>());
  }
}

const CompiledExpression* ExpressionCompiler::CompileCast(const BoundExpression& expression, List arguments) {
  Type source = expression.arguments[0]->type;
  const std::optional<Cast> cast = FindCast(
      source, expression.type, expression.is_explicit ? CastContext::kExplicit : CastContext::kAssignment);
  TUSKER_CHECK(cast.has_value());
  const CompiledExpression* node = arguments[0];
  for (const Function* step :
       {expression.function != nullptr ? expression.function : cast->conversion, cast->typmod_coercion}) {
    if (step == nullptr) continue;
    const List operands = arena_.NewArray<const CompiledExpression*>(1);
    operands[0] = node;
    node = MakeCallNode(arena_, {step, {arena_.New<Type>(source), 1}, expression.type}, operands);
    source = expression.type.oid;
  }
  return node;
}

const CompiledExpression* ExpressionCompiler::CompileInList(const BoundExpression& expression,
                                                            bool uses_caches) {
  const auto elements = expression.arguments.subspan(1);
  Quantifier quantifier{{expression.function, GetTypes(expression.arguments.first(2)), oid::kBool}};
  if (uses_caches && expression.function->comparison == Comparison::kEqual &&
      std::all_of(elements.begin(), elements.end(),
                  [](const BoundExpression* element) { return IsRowIndependent(*element); })) {
    quantifier.cache_index = cache_count_++;
    quantifier.depends_on_session = std::ranges::any_of(
        elements, [](const BoundExpression* element) { return DependsOnSession(*element); });
  }
  const CompiledExpression* operand = Compile(*expression.arguments[0], uses_caches);
  return MakeInListNode(arena_, quantifier, operand, CompileAll(elements, uses_caches));
}

const CompiledExpression* ExpressionCompiler::CompileQuantifiedArray(const BoundExpression& expression,
                                                                     bool uses_caches) {
  const BoundExpression& array = *expression.arguments[1];
  const std::span<Type> types = arena_.NewArray<Type>(2);
  types[0] = expression.arguments[0]->type;
  types[1] = GetElementType(array.type.oid);
  Quantifier quantifier{{expression.function, types, oid::kBool},
                        expression.kind == ExpressionKind::kAllArray};
  const Comparison membership_test = quantifier.is_all ? Comparison::kNotEqual : Comparison::kEqual;
  if (uses_caches && expression.function->comparison == membership_test &&
      (IsRowIndependent(array) || IsUncorrelatedSubquery(array))) {
    quantifier.cache_index = cache_count_++;
    quantifier.depends_on_session = DependsOnSession(array);
  }
  const List arguments = CompileAll(expression.arguments, uses_caches);
  return MakeQuantifiedArrayNode(arena_, quantifier, arguments[0], arguments[1]);
}

ExpressionCompiler::List ExpressionCompiler::CompileAll(std::span<BoundExpression* const> expressions,
                                                        bool uses_caches) {
  const List list = arena_.NewArray<const CompiledExpression*>(expressions.size());
  for (size_t index = 0; index < list.size(); ++index)
    list[index] = Compile(*expressions[index], uses_caches);
  return list;
}

std::span<const Type> ExpressionCompiler::GetTypes(std::span<BoundExpression* const> expressions) {
  const std::span<Type> types = arena_.NewArray<Type>(expressions.size());
  for (size_t index = 0; index < types.size(); ++index) types[index] = expressions[index]->type;
  return types;
}

const CompiledExpression* CompileExpression(const BoundExpression& expression, memory::Arena& arena) {
  return ExpressionCompiler(arena).Compile(expression, /*uses_caches=*/false);
}

Value EvaluateOnce(const BoundExpression& expression, FunctionContext& functions, memory::Arena& arena,
                   const Value* parameters) {
  EvaluationState state{functions, &arena, nullptr, parameters};
  return CompileExpression(expression, arena)->Evaluate(state);
}

}  // namespace tusker::sql
