#include "sql/planner/expression_analysis.h"

#include "io/fiber.h"
#include "sql/expression/expression_compiler.h"
#include "sql/functions/cast.h"
#include "sql/planner/simplifier.h"
#include "sql/types/compare.h"

namespace tusker::sql {
namespace {

Comparison Commute(Comparison comparison) {
  switch (comparison) {
    case Comparison::kLess:
      return Comparison::kGreater;
    case Comparison::kLessOrEqual:
      return Comparison::kGreaterOrEqual;
    case Comparison::kGreater:
      return Comparison::kLess;
    case Comparison::kGreaterOrEqual:
      return Comparison::kLessOrEqual;
    default:
      return comparison;
  }
}

// Whether `expression` is NULL when all of `columns` are.
bool PropagatesNull(const BoundExpression& expression, const ColumnSet& columns) {
  io::CheckStackDepth();
  const auto propagates = [&](const BoundExpression* argument) { return PropagatesNull(*argument, columns); };
  switch (expression.kind) {
    case ExpressionKind::kColumn:
      return columns.Contains(expression.index);
    case ExpressionKind::kFunction:
      return expression.function->is_strict &&
             std::any_of(expression.arguments.begin(), expression.arguments.end(), propagates);
    case ExpressionKind::kInList:
      return expression.function->is_strict && propagates(expression.arguments[0]);
    case ExpressionKind::kCast:
    case ExpressionKind::kNot:
      return propagates(expression.arguments[0]);
    default:
      return false;
  }
}

}  // namespace

void SplitConjuncts(BoundExpression* condition, ExpressionList& conjuncts) {
  if (condition == nullptr) return;
  if (condition->kind == ExpressionKind::kAnd || condition->kind == ExpressionKind::kIsTrue) {
    for (BoundExpression* argument : condition->arguments) SplitConjuncts(argument, conjuncts);
  } else if (condition->kind != ExpressionKind::kConstant || !condition->value.IsTrue()) {
    conjuncts.push_back(condition);
  }
}

BoundExpression* StripCasts(BoundExpression* expression) {
  while (expression->kind == ExpressionKind::kCast) {
    const Type source = expression->arguments[0]->type;
    if (GetRepresentation(source.oid) != GetRepresentation(expression->type.oid)) break;
    const std::optional<Cast> cast = FindCast(source, expression->type, CastContext::kExplicit);
    if (cast->conversion != nullptr || cast->typmod_coercion != nullptr) break;
    expression = expression->arguments[0];
  }
  return expression;
}

std::optional<ColumnComparison> MatchComparison(BoundExpression* condition, const ColumnSet& columns) {
  if (condition->kind != ExpressionKind::kFunction || condition->function->comparison == Comparison::kNone) {
    return std::nullopt;
  }
  BoundExpression* left = StripCasts(condition->arguments[0]);
  BoundExpression* right = StripCasts(condition->arguments[1]);
  const bool is_left_subject = columns.IsUsedBy(*left);
  if (is_left_subject == columns.IsUsedBy(*right) || IsVolatile(*condition)) return std::nullopt;
  const Comparison comparison = condition->function->comparison;
  return is_left_subject ? ColumnComparison{left, comparison, right}
                         : ColumnComparison{right, Commute(comparison), left};
}

int CountRowCalls(BoundExpression& expression) {
  io::CheckStackDepth();
  BoundExpression& node = *StripCasts(&expression);
  if (IsRowIndependent(node)) return 0;
  const bool is_call = node.kind == ExpressionKind::kCast || IsSubquery(node) ||
                       (node.function != nullptr && node.function->comparison == Comparison::kNone &&
                        !node.function->name.ends_with("~~"));
  int call_count = is_call ? 1 : 0;
  for (BoundExpression* argument : node.arguments) call_count += CountRowCalls(*argument);
  return call_count;
}

bool RejectsNulls(const BoundExpression& condition, const ColumnSet& columns) {
  io::CheckStackDepth();
  const auto rejects = [&](const BoundExpression* argument) { return RejectsNulls(*argument, columns); };
  switch (condition.kind) {
    case ExpressionKind::kAnd:
      return std::any_of(condition.arguments.begin(), condition.arguments.end(), rejects);
    case ExpressionKind::kOr:
      return std::all_of(condition.arguments.begin(), condition.arguments.end(), rejects);
    case ExpressionKind::kAnyArray:
      return condition.function->is_strict && PropagatesNull(*condition.arguments[0], columns);
    case ExpressionKind::kIsNotNull:
    case ExpressionKind::kIsTrue:
    case ExpressionKind::kIsFalse:
      return PropagatesNull(*condition.arguments[0], columns);
    default:
      return PropagatesNull(condition, columns);
  }
}

std::optional<Value> FindKnownValue(BoundExpression* expression) {
  expression = StripCasts(expression);
  if (expression->kind == ExpressionKind::kConstant || expression->is_literal) return expression->value;
  return std::nullopt;
}

void PinLiterals(PlanningContext& context, const BoundExpression& expression) {
  ContainsExpression(expression, [&](const BoundExpression& node) {
    if (node.is_literal) context.statement.PinLiteral(node);
    return false;
  });
}

}  // namespace tusker::sql
