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

// Compares everything but the values of constants and literals, which it appends to `pairs`.
bool HasSameShape(BoundExpression* expression, BoundExpression* pattern,
                  std::vector<std::pair<BoundExpression*, BoundExpression*>>& pairs) {
  io::CheckStackDepth();
  expression = StripCasts(expression);
  pattern = StripCasts(pattern);
  if (pattern->kind == ExpressionKind::kConstant) {
    pairs.emplace_back(expression, pattern);
    return GetRepresentation(expression->type.oid) == GetRepresentation(pattern->type.oid) &&
           FindKnownValue(expression).has_value();
  }
  if (expression->kind != pattern->kind || expression->function != pattern->function ||
      expression->arguments.size() != pattern->arguments.size()) {
    return false;
  }
  if (expression->kind == ExpressionKind::kColumn) return expression->index == pattern->index;
  if (expression->type != pattern->type || expression->kind == ExpressionKind::kVariable) return false;
  for (size_t index = 0; index < expression->arguments.size(); ++index) {
    if (!HasSameShape(expression->arguments[index], pattern->arguments[index], pairs)) return false;
  }
  return true;
}

// Whether `predicate` is true when `column`, its only column, equals `operand`.
bool IsTrueForValue(PlanningContext& context, BoundExpression* predicate, const BoundExpression& column,
                    BoundExpression* operand) {
  const std::optional<Value> value = FindKnownValue(operand);
  // Elsewhere, equal values can be told apart, as 1.0 and 1.00 can.
  if (!value || !IsKeyDecodable(GetRepresentation(column.type.oid))) return false;
  PinLiterals(context, *operand);
  const BoundExpression* result = Simplify(context, ReplaceColumns(context.arena, predicate, [&](ColumnId) {
                                             return MakeConstant(context.arena, column.type, *value);
                                           }));
  return result->kind == ExpressionKind::kConstant && result->value.IsTrue();
}

bool IsLowerBound(Comparison comparison) { return IsUpperBound(Commute(comparison)); }

bool ImpliesComparison(PlanningContext& context, const ColumnComparison& condition,
                       const ColumnComparison& predicate) {
  const std::optional<Value> value = FindKnownValue(condition.operand);
  const std::optional<Value> limit = FindKnownValue(predicate.operand);
  if (!value || !limit || value->IsNull() || limit->IsNull()) return false;
  if (!MatchesIndexExpression(context, condition.subject, predicate.subject)) return false;
  const bool is_equal = condition.comparison == Comparison::kEqual;
  const bool is_upper =
      IsUpperBound(predicate.comparison) && (is_equal || IsUpperBound(condition.comparison));
  const bool is_lower =
      IsLowerBound(predicate.comparison) && (is_equal || IsLowerBound(condition.comparison));
  if (!is_upper && !is_lower) return false;
  PinLiterals(context, *condition.operand);
  const int order = CompareValues(GetRepresentation(condition.subject->type.oid), *value, *limit);
  if (order != 0) return is_upper ? order < 0 : order > 0;
  const auto is_exclusive = [](Comparison comparison) {
    return comparison == Comparison::kLess || comparison == Comparison::kGreater;
  };
  return is_exclusive(condition.comparison) || !is_exclusive(predicate.comparison);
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

bool MatchesIndexExpression(PlanningContext& context, BoundExpression* expression, BoundExpression* pattern) {
  std::vector<std::pair<BoundExpression*, BoundExpression*>> pairs;
  if (!HasSameShape(expression, pattern, pairs)) return false;
  // Also if the values differ: another literal could match, and must then get a plan of its own.
  for (const auto& [literal, constant] : pairs) PinLiterals(context, *literal);
  return std::all_of(pairs.begin(), pairs.end(), [](const auto& pair) {
    return AreValuesIdentical(pair.second->type.oid, pair.first->value, pair.second->value);
  });
}

bool ImpliesPredicate(PlanningContext& context, BoundExpression* condition, BoundExpression* predicate) {
  io::CheckStackDepth();
  if (MatchesIndexExpression(context, condition, predicate)) return true;
  const auto is_implied = [&](BoundExpression* part) { return ImpliesPredicate(context, condition, part); };
  const auto implies = [&](BoundExpression* part) { return ImpliesPredicate(context, part, predicate); };
  if (predicate->kind == ExpressionKind::kAnd) {
    return std::all_of(predicate->arguments.begin(), predicate->arguments.end(), is_implied);
  }
  if (condition->kind == ExpressionKind::kOr) {
    return std::all_of(condition->arguments.begin(), condition->arguments.end(), implies);
  }
  if (condition->kind == ExpressionKind::kAnd) {
    return std::any_of(condition->arguments.begin(), condition->arguments.end(), implies);
  }
  if (predicate->kind == ExpressionKind::kOr) {
    return std::any_of(predicate->arguments.begin(), predicate->arguments.end(), is_implied);
  }
  ColumnSet columns;
  columns.AddColumnsOf(*predicate);
  if (predicate->kind == ExpressionKind::kIsNotNull &&
      predicate->arguments[0]->kind == ExpressionKind::kColumn) {
    return RejectsNulls(*condition, columns);
  }
  const auto is_only_column = [&](const BoundExpression& subject) {
    return subject.kind == ExpressionKind::kColumn && columns.ToVector() == std::vector{subject.index};
  };
  if (condition->kind == ExpressionKind::kInList && condition->function->comparison == Comparison::kEqual) {
    const BoundExpression& subject = *StripCasts(condition->arguments[0]);
    return is_only_column(subject) &&
           std::all_of(condition->arguments.begin() + 1, condition->arguments.end(),
                       [&](BoundExpression* element) {
                         return IsTrueForValue(context, predicate, subject, element);
                       });
  }
  const std::optional<ColumnComparison> comparison = MatchComparison(condition, columns);
  if (!comparison) return false;
  const std::optional<ColumnComparison> limit = MatchComparison(predicate, columns);
  if (limit && ImpliesComparison(context, *comparison, *limit)) return true;
  return comparison->comparison == Comparison::kEqual && is_only_column(*comparison->subject) &&
         IsTrueForValue(context, predicate, *comparison->subject, comparison->operand);
}

}  // namespace tusker::sql
